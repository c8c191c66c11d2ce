"""Tells Numba how to compile calls of kernels and of native functions. Only the compiler imports it."""

from types import FunctionType
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils, types
from numba.core.registry import CPUDispatcher, cpu_target
from numba.extending import intrinsic, typeof_impl

from splitrank.compilation.entry_points import EntryPoint
from splitrank.compilation.memory import prefetch_address, view_array
from splitrank.compilation.native import NativeFunction

_OPTIONS = {
    "nopython": True,
    "boundscheck": True,
    "_nrt": False,
    "no_cpython_wrapper": True,
    "no_cfunc_wrapper": True,
}
_NATIVE_TYPES: dict[str, Any] = {"p": numba.int64, "i": numba.int32}


class KernelDispatcher(CPUDispatcher):
    def __init__(self, function: Any) -> None:
        # Numba's `int` keeps the width and the signedness of an integer, and Python's does not.
        namespace = function.__globals__ | {"int": np.int64}
        copy = FunctionType(function.__code__, namespace, None, function.__defaults__, function.__closure__)
        super().__init__(copy, targetoptions=dict(_OPTIONS))
        cpu_target.typing_context.insert_global(function, types.Dispatcher(self))

    def get_call_template(self, args: Any, kws: Any) -> Any:
        """Compile a kernel once for all integer constants, not once for each."""
        return super().get_call_template(
            tuple(map(_generalize_type, args)), {name: _generalize_type(each) for name, each in kws.items()}
        )


def _generalize_type(argument_type: Any) -> Any:
    return numba.int64 if isinstance(argument_type, types.IntEnumMember) else types.unliteral(argument_type)


@typeof_impl.register(EntryPoint)
def _get_entry_point_type(entry_point: EntryPoint, context: Any) -> Any:
    return cpu_target.typing_context.resolve_value_type(entry_point.function)


@typeof_impl.register(NativeFunction)
def _get_native_function_type(function: NativeFunction, context: Any) -> Any:
    result, *parameters = (_NATIVE_TYPES[code] for code in function.signature)
    return types.ExternalFunction(function.symbol, result(*parameters))


@intrinsic
def _view_array(typing_context: Any, span: Any, dtype: Any) -> Any:
    array_type = types.Array(dtype.dtype, 1, "C")

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address, length = (
            context.get_getattr(span, name)(context, builder, span, arguments[0], name)
            for name in ("address", "length")
        )
        array = context.make_array(array_type)(context, builder)
        size = context.get_constant(numba.intp, context.get_abi_sizeof(array.data.type.pointee))
        data, shape = builder.inttoptr(address, array.data.type), [builder.udiv(length, size)]
        context.populate_array(array, data=data, shape=shape, strides=[size], itemsize=size, meminfo=None)
        return array._getvalue()

    return array_type(span, dtype), generate_code


@intrinsic
def _prefetch_address(typing_context: Any, address: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer, int32 = builder.inttoptr(arguments[0], cgutils.voidptr_t), cgutils.int32_t
        function_type = ir.FunctionType(ir.VoidType(), [pointer.type, int32, int32, int32])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        builder.call(function, [pointer, int32(0), int32(3), int32(1)])  # A read of data, into every cache.

    return numba.none(numba.int64), generate_code


cpu_target.typing_context.refresh()
for _function, _intrinsic in ((view_array, _view_array), (prefetch_address, _prefetch_address)):
    cpu_target.typing_context.insert_global(
        _function, cpu_target.typing_context.resolve_value_type(_intrinsic)
    )
