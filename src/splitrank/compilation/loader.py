"""Gives entry points their machine code, from the cache or from a compiler process."""

import os
import subprocess
import sys

import msgspec

from splitrank.compilation.cache import read_or_compile
from splitrank.compilation.entry_points import ENTRY_POINTS
from splitrank.compilation.errors import CompilationError
from splitrank.compilation.fingerprint import Fingerprinter
from splitrank.compilation.machine_code import CompiledFunction, load_object_files
from splitrank.compilation.signatures import read_signature


def load_modules(module_names: list[str]) -> None:
    if not module_names:
        return
    fingerprinter = Fingerprinter()
    names = {fingerprinter.compute_fingerprint(ENTRY_POINTS[name]): name for name in module_names}
    object_files = read_or_compile(
        list(names), lambda missing: _run_compiler({each: names[each] for each in missing})
    )
    engine = load_object_files(object_files)
    for name in module_names:
        for entry_point in ENTRY_POINTS[name]:
            entry_point.compiled_function = CompiledFunction(engine, read_signature(entry_point.function))


def _run_compiler(module_names: dict[str, str]) -> dict[str, bytes]:
    """Both dictionaries are by fingerprint. The compiler exits when its standard input closes."""
    # Numba's variables, such as NUMBA_BOUNDSCHECK, would change the code but not its fingerprint.
    environment = {name: value for name, value in os.environ.items() if not name.startswith("NUMBA_")}
    environment.pop("PROMETHEUS_MULTIPROC_DIR", None)  # The compiler imports the modules' metrics too.
    environment |= {"PYTHONPATH": os.pathsep.join(sys.path), "OPENBLAS_NUM_THREADS": "1"}
    with (
        open(os.memfd_create("compiler-errors"), "w+", errors="replace") as errors,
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
