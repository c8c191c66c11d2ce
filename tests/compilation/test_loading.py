"""Real processes compile, cache and load the kernels of a small module."""

import contextlib
import os
import subprocess
import sys
import time

import psutil
import pytest

from splitrank.compilation.cache import DIRECTORY_VARIABLE

pytestmark = pytest.mark.slow

CALLEE = """
from splitrank.compilation import kernel
import constants

@kernel
def scale_value(value):
    return value * constants.FACTOR
"""
CALLER = """
import sys
from typing import Annotated

import numpy as np
from callee import scale_value
from splitrank.compilation import entry_point
from splitrank.compilation.memory import SPAN, UINT8, Fields, Record, define_record, view_array

if "numba" in sys.modules:
    with open("compilations", "a") as file:
        file.write("x")

STATE = define_record("total", values=SPAN)
state = Record(STATE, values=np.uint8([200, 100]))

class OddError(Exception):
    pass

@entry_point
def add_value(state: Annotated[Fields, STATE], index: int) -> int:
    if index == 3:
        raise OddError("three")
    values = view_array(state.values, UINT8)
    state.total += scale_value(int(values[index]) - int(values[0]))
    return state.total
"""
CONVERSIONS = """
@entry_point
def halve_value(value: float, is_enabled: bool) -> float:
    return value / 2 if is_enabled else value

@entry_point
def is_negative(value: int) -> bool:
    return value < 0

@entry_point
def store_total(state: Annotated[Fields, STATE], total: int) -> None:
    state.total = total
"""
PRINT_RESULT = "print(add_value(state, 1))"


class Project:
    def __init__(self, directory):
        self.directory, self.cache = directory, directory / "cache"
        for name, source in {"constants": "FACTOR = 2", "callee": CALLEE, "caller": CALLER}.items():
            (directory / f"{name}.py").write_text(source)

    def start_program(self, program, **variables):
        variables = {DIRECTORY_VARIABLE: str(self.cache), "NUMBA_DISABLE_JIT": "0"} | variables
        return subprocess.Popen(
            [sys.executable, "-B", "-c", f"from caller import *\n{program}"],
            cwd=self.directory,
            env=os.environ | variables,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run_program(self, program=PRINT_RESULT, **variables):
        return self.start_program(program, **variables).communicate()[0].strip()

    def count_compilations(self):
        path = self.directory / "compilations"
        return len(path.read_text()) if path.exists() else 0


@pytest.fixture
def project(tmp_path):
    return Project(tmp_path)


def test_one_of_several_processes_compiles_and_none_imports_numba(project):
    processes = [
        project.start_program("print(add_value(state, 1), 'numba' in sys.modules)") for _ in range(4)
    ]
    assert [each.communicate()[0] for each in processes] == ["-200 False\n"] * 4
    assert project.count_compilations() == 1


def test_changed_constant_of_a_callee_is_compiled_again(project):
    assert project.run_program() == "-200"
    (project.directory / "constants.py").write_text("FACTOR = 3")
    assert project.run_program() == "-300"
    (project.directory / "callee.py").write_text("# A comment.\n" + CALLEE)
    assert project.run_program() == "-300"
    assert project.count_compilations() == 2


def test_source_that_changed_after_the_import_is_refused(project):
    output = project.run_program(f"open('constants.py', 'w').write('FACTOR = 3')\n{PRINT_RESULT}")
    assert "caller or a dependency has changed since this process imported it" in output


@pytest.mark.parametrize("is_disabled", ["0", "1"])
def test_exceptions_reach_the_caller(project, is_disabled):
    program = """
for index in (2, -3, 3, 1):
    try:
        print(add_value(state, index))
    except (IndexError, OddError) as error:
        print(type(error).__name__)
"""
    output = project.run_program(program, NUMBA_DISABLE_JIT=is_disabled, NUMBA_BOUNDSCHECK="0")
    assert output.split() == ["IndexError", "IndexError", "OddError", "-200"]
    assert project.count_compilations() == (is_disabled == "0")


def test_record_of_another_layout_is_refused(project):
    output = project.run_program("add_value(Record(define_record('total')), 0)")
    assert "TypeError: argument 0 of caller.add_value is not a record of its dtype" in output


def test_kernel_that_allocates_is_refused(project):
    (project.directory / "callee.py").write_text(
        "import numpy as np" + CALLEE.replace("constants.FACTOR", "len(np.zeros(value))")
    )
    assert "CompilationError: the compiler of the kernels exited with status 1" in project.run_program()


def test_calls_are_interpreted_until_the_background_load_ends(project):
    program = """
import asyncio, fcntl, os
from splitrank.compilation.entry_points import start_loading_kernels

async def main():
    os.mkdir("cache", 0o700)
    with open("cache/.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        loading = start_loading_kernels()
        print(add_value(state, 1), bool(add_value.compiled_function))
    await loading
    print(add_value(state, 1), bool(add_value.compiled_function))

asyncio.run(main())
"""
    assert project.run_program(program).split() == ["-200", "False", "-400", "True"]


def test_compiler_exits_with_its_parent(project):
    (project.directory / "constants.py").write_text(
        "import signal, sys\nFACTOR = 2\nif 'numba' in sys.modules:\n    signal.pause()"
    )
    with project.start_program(PRINT_RESULT) as parent:
        while not (
            compilers := [each for each in psutil.Process(parent.pid).children() if "-P" in each.cmdline()]
        ):
            assert parent.poll() is None
            time.sleep(0.02)
        parent.kill()
    with contextlib.suppress(psutil.NoSuchProcess):
        while compilers[0].status() != psutil.STATUS_ZOMBIE:
            time.sleep(0.02)
    assert not list(project.cache.glob("[0-9a-f]*"))


def test_arguments_and_results_are_converted_without_a_leak(project):
    (project.directory / "caller.py").write_text(CALLER + CONVERSIONS)
    program = """
assert halve_value(3, True) == 1.5 and halve_value(np.float32(3), []) == 3.0
assert (is_negative(-(2**63)), is_negative(np.uint8(200)), is_negative(2**64 - 1)) == (True, False, True)
assert store_total(state, 2**40) is None and state.fields.total == 2**40
equal_state = Record(define_record("total", values=SPAN))
store_total(equal_state, 5), store_total(state.fields, 6)
assert (equal_state.fields.total, state.fields.total) == (5, 6)
invalid_calls = [
    (halve_value, "3", True), (halve_value, 3, np.zeros(2)), (is_negative, 1.5), (is_negative,),
    (is_negative, 1, 2), (store_total, state.array, 1), (store_total, None, 1), (add_value, state, 3),
]
def call_functions():
    store_total(state, 1), store_total(equal_state, 1), halve_value(3, True), is_negative(1)
    for function, *arguments in invalid_calls:
        try:
            function(*arguments)
        except (TypeError, ValueError, OddError) as error:
            yield type(error).__name__
print(*call_functions())
objects = None, True, False, state, STATE, state.address, equal_state.address
counts = [*map(sys.getrefcount, objects), sys.getallocatedblocks()]
for _ in range(2000):
    list(call_functions())
new_counts = [*map(sys.getrefcount, objects), sys.getallocatedblocks()]
print(max(abs(new - old) for new, old in zip(new_counts, counts)) < 1000)
"""
    expected = ["TypeError", "ValueError", *["TypeError"] * 5, "OddError", "True"]
    assert project.run_program(program).split() == expected
