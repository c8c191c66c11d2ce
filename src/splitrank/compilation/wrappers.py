"""The machine code through which the interpreter calls an entry point as a built-in function.

A wrapper has CPython's METH_FASTCALL convention. Its `self` is the tuple of `create_wrapper_state`.
With cold caches, a call through ctypes takes several times as long. See journal/worker-cost.md.
"""

import ctypes
import pickle
from functools import partial
from typing import Any, NoReturn

import numpy as np

from splitrank.compilation.signatures import RecordArgument, Signature

PYTHON_FUNCTIONS = {  # The result and the parameters of each.
    "PyBool_FromLong": ("ptr", "i64"),
    "PyErr_Occurred": ("ptr", ""),
    "PyFloat_AsDouble": ("double", "ptr"),
    "PyFloat_FromDouble": ("ptr", "double"),
    "PyLong_AsUnsignedLongLongMask": ("i64", "ptr"),
    "PyLong_FromLongLong": ("ptr", "i64"),
    "PyObject_CallOneArg": ("ptr", "ptr, ptr"),
    "PyObject_GetAttr": ("ptr", "ptr, ptr"),
    "PyObject_IsInstance": ("i32", "ptr, ptr"),
    "PyObject_IsTrue": ("i32", "ptr"),
    "PyTuple_GetItem": ("ptr", "ptr, i64"),
    "Py_DecRef": ("void", "ptr"),
    "Py_NewRef": ("ptr", "ptr"),
}
# Indexes in the state. Each parameter then has two elements: its dtype and its `_locate_record`.
_NONE, _RECORD_TYPE, _DTYPE_NAME, _ADDRESS_NAME, _RAISE_EXCEPTION, _REFUSE_COUNT, _PARAMETERS = range(7)

_HELPERS = f"""
define internal ptr @raise_error(ptr %state, i64 %index, i64 %value) cold noinline {{
  %function = call ptr @PyTuple_GetItem(ptr %state, i64 %index)
  %argument = call ptr @PyLong_FromLongLong(i64 %value)
  %is_null = icmp eq ptr %argument, null
  br i1 %is_null, label %end, label %raise
raise:
  call ptr @PyObject_CallOneArg(ptr %function, ptr %argument)
  call void @Py_DecRef(ptr %argument)
  br label %end
end:
  ret ptr null
}}

define internal ptr @locate_argument(ptr %state, i64 %index, ptr %argument) noinline {{
  %record_type = call ptr @PyTuple_GetItem(ptr %state, i64 {_RECORD_TYPE})
  %instance_result = call i32 @PyObject_IsInstance(ptr %argument, ptr %record_type)
  switch i32 %instance_result, label %failure [i32 0, label %other i32 1, label %record]
record:
  %dtype_name = call ptr @PyTuple_GetItem(ptr %state, i64 {_DTYPE_NAME})
  %dtype = call ptr @PyObject_GetAttr(ptr %argument, ptr %dtype_name)
  %lacks_dtype = icmp eq ptr %dtype, null
  br i1 %lacks_dtype, label %failure, label %compare
compare:
  %expected_dtype = call ptr @PyTuple_GetItem(ptr %state, i64 %index)
  %is_expected = icmp eq ptr %dtype, %expected_dtype
  call void @Py_DecRef(ptr %dtype)
  br i1 %is_expected, label %expected, label %other
expected:
  %address_name = call ptr @PyTuple_GetItem(ptr %state, i64 {_ADDRESS_NAME})
  %record_address = call ptr @PyObject_GetAttr(ptr %argument, ptr %address_name)
  br label %located
other:
  %function_index = add i64 %index, 1
  %function = call ptr @PyTuple_GetItem(ptr %state, i64 %function_index)
  %other_address = call ptr @PyObject_CallOneArg(ptr %function, ptr %argument)
  br label %located
located:
  %address = phi ptr [%record_address, %expected], [%other_address, %other]
  %lacks_address = icmp eq ptr %address, null
  br i1 %lacks_address, label %failure, label %convert
convert:
  %integer = call i64 @PyLong_AsUnsignedLongLongMask(ptr %address)
  call void @Py_DecRef(ptr %address)
  %pointer = inttoptr i64 %integer to ptr
  ret ptr %pointer
failure:
  ret ptr null
}}
"""
# By a dtype's kind: the type of a kernel's parameter, and the instructions from `%objectN` to `%valueN`.
_ARGUMENT_CONVERSIONS = {
    "V": ("ptr", "%value{0} = call ptr @locate_argument(ptr %state, i64 {1}, ptr %object{0})"),
    "i": ("i64", "%value{0} = call i64 @PyLong_AsUnsignedLongLongMask(ptr %object{0})"),
    "f": ("double", "%value{0} = call double @PyFloat_AsDouble(ptr %object{0})"),
    "b": (
        "i8",
        "%truth{0} = call i32 @PyObject_IsTrue(ptr %object{0})\n%value{0} = trunc i32 %truth{0} to i8",
    ),
}
# The instructions from `%output` to `%result`.
_RESULT_CONVERSIONS = {
    "": f"%none = call ptr @PyTuple_GetItem(ptr %state, i64 {_NONE})\n"
    "%result = call ptr @Py_NewRef(ptr %none)",
    "i": "%number = load i64, ptr %output\n%result = call ptr @PyLong_FromLongLong(i64 %number)",
    "f": "%number = load double, ptr %output\n%result = call ptr @PyFloat_FromDouble(double %number)",
    "b": "%octet = load i8, ptr %output\n%number = zext i8 %octet to i64\n"
    "%result = call ptr @PyBool_FromLong(i64 %number)",
}


def _format_wrapper(kernel_name: str, signature: Signature) -> str:
    """In Numba's calling convention, two output parameters receive the result and the exception."""
    conversions, types = "", []
    for index, dtype in enumerate(signature.parameters):
        value_type, instructions = _ARGUMENT_CONVERSIONS[dtype.kind]
        types.append(value_type)
        conversions += f"""
  %slot{index} = getelementptr ptr, ptr %arguments, i64 {index}
  %object{index} = load ptr, ptr %slot{index}
  {instructions.format(index, _PARAMETERS + 2 * index)}
  %error{index} = call ptr @PyErr_Occurred()
  %is_valid{index} = icmp eq ptr %error{index}, null
  br i1 %is_valid{index}, label %converted{index}, label %invalid
converted{index}:"""
    values = "".join(f", {each} %value{index}" for index, each in enumerate(types))
    return f"""
declare i32 @"{kernel_name}"({", ".join(["ptr", "ptr", *types])})

define ptr @"{signature.symbol}"(ptr %state, ptr %arguments, i64 %count) {{
  %output = alloca i64
  %exception = alloca ptr
  store ptr null, ptr %exception
  %has_count = icmp eq i64 %count, {len(types)}
  br i1 %has_count, label %convert, label %refuse
convert:{conversions}
  %status = call i32 @"{kernel_name}"(ptr %output, ptr %exception{values})
  %has_failed = icmp sgt i32 %status, 0
  br i1 %has_failed, label %raise, label %return
return:
  {_RESULT_CONVERSIONS["" if signature.result is None else signature.result.kind]}
  ret ptr %result
raise:
  %address = load i64, ptr %exception
  call ptr @raise_error(ptr %state, i64 {_RAISE_EXCEPTION}, i64 %address)
  br label %invalid
refuse:
  call ptr @raise_error(ptr %state, i64 {_REFUSE_COUNT}, i64 %count)
  br label %invalid
invalid:
  ret ptr null
}}
"""


def format_wrappers(signatures: dict[str, Signature]) -> str:
    """Return an LLVM module that defines each `symbol`. The keys are the names of Numba's functions."""
    declarations = (f"declare {each[0]} @{name}({each[1]})" for name, each in PYTHON_FUNCTIONS.items())
    return "\n".join([*declarations, _HELPERS, *map(_format_wrapper, signatures, signatures.values())])


class _RaisedException(ctypes.Structure):
    """The first fields of Numba's `excinfo`. The pickle is a constant of the object file."""

    _fields_ = (("pickle_address", ctypes.c_void_p), ("pickle_size", ctypes.c_int32))


def _raise_exception(signature: Signature, address: int) -> NoReturn:
    raised = _RaisedException.from_address(address)
    exception_type, arguments, location = pickle.loads(
        ctypes.string_at(raised.pickle_address, raised.pickle_size)
    )
    exception = exception_type(*arguments)
    exception.add_note(f"raised by the kernel {location[0] if location else signature.symbol}")
    raise exception


def _refuse_count(signature: Signature, argument_count: int) -> NoReturn:
    raise TypeError(f"{signature.symbol} takes {len(signature.parameters)} arguments, got {argument_count}")


def _locate_record(signature: Signature, index: int, record: Any) -> int:
    """Return the address of an argument, unless it is a Record with the parameter's own dtype object."""
    if not isinstance(record, RecordArgument | np.void) or record.dtype != signature.parameters[index]:
        raise TypeError(f"argument {index} of {signature.symbol} is not a record of its dtype")
    # The interpreter passes a Record, and an interpreted kernel its fields.
    if isinstance(record, RecordArgument):
        return record.address
    return int(np.frombuffer(record, np.uint8).ctypes.data)


def create_wrapper_state(signature: Signature) -> tuple[object, ...]:
    state: list[object] = [None, RecordArgument, "dtype", "address"]
    state += partial(_raise_exception, signature), partial(_refuse_count, signature)
    for index, dtype in enumerate(signature.parameters):
        state += dtype, partial(_locate_record, signature, index)
    return tuple(state)
