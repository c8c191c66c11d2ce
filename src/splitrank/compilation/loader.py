"""Gives entry points their machine code, from the cache or from a compiler process."""

import os
import subprocess
import sys
from collections.abc import Callable
from typing import Any

import msgspec

from splitrank.compilation.cache import read_or_compile
from splitrank.compilation.errors import CompilationError
from splitrank.compilation.fingerprint import Fingerprinter
from splitrank.compilation.machine_code import create_compiled_function, load_object_files
from splitrank.compilation.memory_files import create_memory_file
from splitrank.compilation.signatures import read_signature


def load_modules(
    modules: dict[str, list[Callable[..., Any]]],
) -> dict[Callable[..., Any], Callable[..., Any]]:
    """`modules` has the entry points of each module, by its name."""
    fingerprinter = Fingerprinter()
    names = {fingerprinter.compute_fingerprint(functions): name for name, functions in modules.items()}
    engine = load_object_files(
        read_or_compile(list(names), lambda missing: _run_compiler({each: names[each] for each in missing}))
    )
    return {
        function: create_compiled_function(engine, read_signature(function))
        for functions in modules.values()
        for function in functions
    }


def _run_compiler(module_names: dict[str, str]) -> dict[str, bytes]:
    """Both dictionaries are by fingerprint. The compiler exits when its standard input closes."""
    # Numba's variables, such as NUMBA_BOUNDSCHECK, would change the code but not its fingerprint.
    environment = {name: value for name, value in os.environ.items() if not name.startswith("NUMBA_")}
    environment.pop("PROMETHEUS_MULTIPROC_DIR", None)  # The compiler imports the modules' metrics too.
    environment |= {"PYTHONPATH": os.pathsep.join(sys.path), "OPENBLAS_NUM_THREADS": "1"}
    with (
        open(create_memory_file("compiler-errors"), "w+", errors="replace") as errors,
        subprocess.Popen(
            [sys.executable, "-P", "-m", "splitrank.compilation.compiler", msgspec.json.encode(module_names)],
            env=environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=errors,
        ) as compiler,
    ):
        assert compiler.stdout
        output = compiler.stdout.read()
        if status := compiler.wait():
            errors.seek(0)
            raise CompilationError(
                f"the compiler of the kernels exited with status {status}: {errors.read()}"
            )
    return msgspec.msgpack.decode(output, type=dict[str, bytes])
