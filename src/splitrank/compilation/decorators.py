"""`kernel` and `entry_point`. Importing a module that uses them imports neither Numba nor LLVM."""

import functools
from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar, cast

from splitrank.compilation.library import get_library
from splitrank.compilation.signatures import KERNELS

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_Function = TypeVar("_Function", bound=Callable[..., Any])


def kernel(function: _Function) -> _Function:
    """Let other kernels call `function`. A call from the interpreter is interpreted.

    Compiled code checks every index, allocates nothing, and raises exceptions with constant arguments only.
    The values of global variables are constants.
    """
    KERNELS[function] = None
    return function


def entry_point(function: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    """Define a kernel whose machine code the interpreter calls, with positional arguments.

    Each parameter is annotated with `int`, `float`, `bool` or `Annotated[Fields, dtype]` for a record.
    The result is an `int`, a `float`, a `bool` or None. The call holds the GIL.
    """
    library = get_library(function.__module__)
    index = library.add_entry_point(function)

    @functools.wraps(function)
    def call_entry_point(*arguments: Any) -> Any:
        return library.get_functions()[index](*arguments)

    KERNELS[function] = call_entry_point
    return cast("Callable[_Parameters, _Result]", call_entry_point)
