"""Loads an object file into this process, and calls its functions."""

import ctypes
from collections.abc import Callable
from typing import Any

import llvmlite.binding as llvm

from splitrank.compilation.native import NATIVE_FUNCTIONS
from splitrank.compilation.signatures import Signature
from splitrank.compilation.wrappers import PYTHON_FUNCTIONS, create_wrapper_state

_METH_FASTCALL = 0x80
_create_builtin = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_void_p, ctypes.py_object, ctypes.c_void_p)(
    ("PyCFunction_NewEx", ctypes.pythonapi)
)

llvm.initialize_native_target()
llvm.initialize_native_asmprinter()


def describe_processor() -> tuple[str, str, str]:
    return llvm.get_process_triple(), llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten()


def create_target_machine() -> Any:
    triple, name, features = describe_processor()
    return llvm.Target.from_triple(triple).create_target_machine(name, features, opt=3, jit=True)


def load_object_files(object_files: list[bytes]) -> Any:
    """Return the execution engine that owns the code."""
    for function in NATIVE_FUNCTIONS:
        llvm.add_symbol(function.symbol, function.address)
    for name in PYTHON_FUNCTIONS:
        llvm.add_symbol(name, ctypes.cast(ctypes.pythonapi[name], ctypes.c_void_p).value)
    engine = llvm.create_mcjit_compiler(llvm.parse_assembly(""), create_target_machine())
    for object_code in object_files:
        engine.add_object_file(llvm.ObjectFileRef.from_data(object_code))
    engine.finalize_object()
    return engine


class _MethodDefinition(ctypes.Structure):
    """CPython's PyMethodDef."""

    _fields_ = (
        ("name", ctypes.c_char_p),
        ("address", ctypes.c_void_p),
        ("flags", ctypes.c_int),
        ("documentation", ctypes.c_char_p),
    )


def create_compiled_function(engine: Any, signature: Signature) -> Callable[..., Any]:
    """Return the wrapper of an entry point as a built-in function, which keeps `engine` alive."""
    address = engine.get_function_address(signature.symbol)
    definition = _MethodDefinition(signature.symbol.encode(), address, _METH_FASTCALL, None)
    # A built-in function reads its definition before it releases its `self`, and not afterwards.
    state = *create_wrapper_state(signature), definition, engine
    function: Callable[..., Any] = _create_builtin(ctypes.addressof(definition), state, None)
    return function
