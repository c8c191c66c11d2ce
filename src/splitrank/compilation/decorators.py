"""`kernel` and `entry_point`. Importing a module that uses them imports neither Numba nor LLVM."""

from collections.abc import Callable
from typing import Any, TypeVar

from splitrank.compilation.entry_points import EntryPoint
from splitrank.compilation.signatures import KERNELS

_Result = TypeVar("_Result")
_Function = TypeVar("_Function", bound=Callable[..., Any])


def kernel(function: _Function) -> _Function:
    """Let other kernels call `function`. A call from the interpreter is interpreted.

    Compiled code checks every index, allocates nothing, and raises exceptions with constant arguments only.
    The values of global variables are constants.
    """
    KERNELS.add(function)
    return function


def entry_point(function: Callable[..., _Result]) -> Callable[..., _Result]:
    """Define a kernel whose machine code the interpreter calls, with positional arguments.

    Each parameter is annotated with `int`, `float`, `bool` or `Annotated[Fields, dtype]` for a `Record`.
    The result is an `int`, a `float`, a `bool` or None. The call holds the GIL.
    """
    return EntryPoint(kernel(function))
