"""The compiler process: loader.py starts it, and reads the object files from its standard output.

Numba alone optimizes each function again with every caller. Here it only translates the functions, and LLVM
optimizes them once, as a whole program.
"""

import ctypes
import gc
import importlib
import os
import sys
import threading
from collections.abc import Callable, Sequence
from typing import Any

import llvmlite.binding as llvm
import msgspec
import numba
from numba.core.codegen import JITCodeLibrary, JITCPUCodegen
from numba.core.errors import NumbaError
from numba.core.registry import cpu_target

from splitrank.compilation.entry_points import list_entry_points
from splitrank.compilation.fingerprint import Fingerprinter
from splitrank.compilation.lowering import KernelDispatcher
from splitrank.compilation.machine_code import create_target_machine
from splitrank.compilation.native import NATIVE_FUNCTIONS
from splitrank.compilation.signatures import KERNELS, read_signature
from splitrank.compilation.wrappers import PYTHON_FUNCTIONS, format_wrappers


class _UnlinkedLibrary(JITCodeLibrary):
    def add_llvm_module(self, module: Any) -> None:
        self._final_module.link_in(module)

    def finalize(self) -> None:
        self._finalized = True

    def get_pointer_to_function(self, name: str) -> int:
        return 0


class _UnlinkedCodegen(JITCPUCodegen):
    _library_class = _UnlinkedLibrary

    def set_env(self, env_name: str, env: Any) -> None:
        """No code runs in this process."""


def _compile_entry_points(
    entry_points: Sequence[Callable[..., Any]], dispatchers: dict[Any, KernelDispatcher]
) -> bytes:
    """Return an object file that exports `entry_points`."""
    signatures, libraries = {}, []
    for function in entry_points:
        signature = read_signature(function)
        parameters = tuple(map(numba.from_dtype, signature.parameters))
        result = numba.none if signature.result is None else numba.from_dtype(signature.result)
        dispatchers[function].compile(result(*parameters))
        compiled: Any = dispatchers[function].overloads[parameters]
        signatures[compiled.fndesc.llvm_func_name] = signature
        libraries.append(compiled.library)
    module = _link_libraries(libraries)
    wrappers = llvm.parse_assembly(format_wrappers(signatures))
    wrappers.triple, wrappers.data_layout = module.triple, module.data_layout
    module.link_in(wrappers)
    symbols = {signature.symbol for signature in signatures.values()}
    for value in (*module.functions, *module.global_variables):
        if value.name not in symbols and not value.is_declaration:
            value.linkage = "internal"
    machine = create_target_machine()
    builder = llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options(speed_level=3))
    builder.getModulePassManager().run(module, builder)
    _check_references(module)
    return bytes(machine.emit_object(module))


def _link_libraries(libraries: list[Any]) -> Any:
    module = cpu_target.target_context.codegen().create_library("kernels")._final_module
    for library in libraries:  # The list grows.
        module.link_in(library._final_module, preserve=True)
        libraries += [each for each in dict.fromkeys(library._linking_libraries) if each not in libraries]
    return module


def _check_references(module: Any) -> None:
    """A worker lacks Numba's runtime and this process's addresses, and LLVM aborts on a missing symbol."""
    bound_symbols = {function.symbol for function in NATIVE_FUNCTIONS} | PYTHON_FUNCTIONS.keys()
    for value in (*module.functions, *module.global_variables):
        if value.name.startswith("numba.dynamic.globals"):
            sys.exit("a kernel uses a global array that is too large to be a constant")
        is_unbound = (
            value.is_declaration and not value.name.startswith("llvm.") and value.name not in bound_symbols
        )
        if is_unbound and not hasattr(ctypes.CDLL("libm.so.6"), value.name):
            sys.exit(f"a kernel needs {value.name}, which is in neither the C library nor native.py")


def _exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


def main() -> None:
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    module_names, fingerprinter = msgspec.json.decode(sys.argv[1]), Fingerprinter()
    for fingerprint, name in module_names.items():
        importlib.import_module(name)
        if fingerprinter.compute_fingerprint(list_entry_points(name)) != fingerprint:
            sys.exit(
                f"{name} or a dependency has changed since this process imported it; restart the process"
            )
    cpu_target.target_context.refresh()
    cpu_target.target_context._internal_codegen = _UnlinkedCodegen("kernels")
    dispatchers = {function: KernelDispatcher(function) for function in KERNELS}
    gc.freeze()
    gc.set_threshold(100_000)
    try:
        files = {
            each: _compile_entry_points(list_entry_points(name), dispatchers)
            for each, name in module_names.items()
        }
    except NumbaError as error:
        sys.exit(str(error))
    sys.stdout.buffer.write(msgspec.msgpack.encode(files))
    sys.stdout.flush()
    os._exit(0)  # This saves freeing Numba's objects.


if __name__ == "__main__":
    main()
