"""The entry points of one module, which are compiled, cached and loaded together."""

import functools
import os
import subprocess
import sys
from collections.abc import Callable, Sequence
from typing import Any

from splitrank.compilation.errors import CompilationError

IS_JIT_DISABLED = os.environ.get("NUMBA_DISABLE_JIT", "0") not in ("", "0")


class Library:
    def __init__(self, module_name: str) -> None:
        self.module_name = module_name
        self.entry_points: list[Callable[..., Any]] = []
        self._functions: Sequence[Callable[..., Any]] | None = self.entry_points if IS_JIT_DISABLED else None

    def add_entry_point(self, function: Callable[..., Any]) -> int:
        """Return its index in `get_functions`."""
        self.entry_points.append(function)
        return len(self.entry_points) - 1

    def get_functions(self) -> Sequence[Callable[..., Any]]:
        if self._functions is None:
            self._functions = self._load_functions()
        return self._functions

    def _load_functions(self) -> Sequence[Callable[..., Any]]:
        from splitrank.compilation.cache import read_or_compile
        from splitrank.compilation.fingerprint import compute_fingerprint
        from splitrank.compilation.machine_code import CompiledFunction, load_object_code
        from splitrank.compilation.signatures import read_signature

        fingerprint = compute_fingerprint(self.entry_points)
        engine = load_object_code(read_or_compile(fingerprint, lambda: self._run_compiler(fingerprint)))
        return [CompiledFunction(engine, read_signature(function)) for function in self.entry_points]

    def _run_compiler(self, fingerprint: str) -> bytes:
        # Numba's variables, such as NUMBA_BOUNDSCHECK, would change the code but not its fingerprint.
        environment = {name: value for name, value in os.environ.items() if not name.startswith("NUMBA_")}
        compiler = subprocess.run(
            [sys.executable, "-P", "-m", "splitrank.compilation.compiler", self.module_name, fingerprint],
            env=environment | {"PYTHONPATH": os.pathsep.join(sys.path)},
            stdin=subprocess.DEVNULL,
            capture_output=True,
        )
        if compiler.returncode:
            raise CompilationError(
                f"the compiler of {self.module_name} exited with status {compiler.returncode}:\n"
                + compiler.stderr.decode(errors="replace")
            )
        return compiler.stdout


@functools.cache
def get_library(module_name: str) -> Library:
    return Library(module_name)
