"""Loads an object file into this process, and calls its functions."""

import ctypes
import pickle
from typing import Any

import llvmlite.binding as llvm
import numpy as np

from splitrank.compilation.native import NATIVE_FUNCTIONS
from splitrank.compilation.signatures import Signature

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
    engine = llvm.create_mcjit_compiler(llvm.parse_assembly(""), create_target_machine())
    for object_code in object_files:
        engine.add_object_file(llvm.ObjectFileRef.from_data(object_code))
    engine.finalize_object()
    return engine


class _RaisedException(ctypes.Structure):
    """The first fields of Numba's `excinfo`. The pickle is a constant of the object file."""

    _fields_ = (("pickle_address", ctypes.c_void_p), ("pickle_size", ctypes.c_int32))


class CompiledFunction:
    """In Numba's calling convention, two output parameters receive the result and the exception."""

    def __init__(self, engine: Any, signature: Signature) -> None:
        self._engine = engine
        self._signature = signature
        self._record_dtypes = {index: each for index, each in enumerate(signature.parameters) if each.names}
        self._result_type = np.ctypeslib.as_ctypes_type(
            np.int64 if signature.result is None else signature.result
        )
        prototype = ctypes.PYFUNCTYPE(
            ctypes.c_int32,
            ctypes.POINTER(self._result_type),
            ctypes.POINTER(ctypes.c_void_p),
            *(
                ctypes.c_void_p if each.names else np.ctypeslib.as_ctypes_type(each)
                for each in signature.parameters
            ),
        )
        self._function = prototype(engine.get_function_address(signature.symbol))

    def __call__(self, *arguments: Any) -> Any:
        values = list(arguments)
        if len(values) != len(self._signature.parameters):  # ctypes ignores additional arguments.
            raise TypeError(f"{self._signature.symbol} takes {len(self._signature.parameters)} arguments")
        for index, dtype in self._record_dtypes.items():
            record = values[index]
            record_dtype = getattr(record, "dtype", None)
            if (record_dtype is not dtype and record_dtype != dtype) or isinstance(record, np.ndarray):
                raise TypeError(f"argument {index} of {self._signature.symbol} is not a record of its dtype")
            # The interpreter passes a Record, and an interpreted kernel its fields.
            is_fields = isinstance(record, np.void)
            values[index] = np.frombuffer(record, np.uint8).ctypes.data if is_fields else record.address
        result, exception_address = self._result_type(), ctypes.c_void_p()
        if self._function(result, exception_address, *values) > 0 and exception_address.value:
            raised = _RaisedException.from_address(exception_address.value)
            exception_type, exception_arguments, location = pickle.loads(
                ctypes.string_at(raised.pickle_address, raised.pickle_size)
            )
            exception = exception_type(*exception_arguments)
            exception.add_note(f"raised by the kernel {location[0] if location else self._signature.symbol}")
            raise exception
        return None if self._signature.result is None else result.value
