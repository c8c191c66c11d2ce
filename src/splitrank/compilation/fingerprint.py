"""The cache key: a digest of everything that determines the machine code.

It describes the objects in memory, not their source files, which an upgrade may have replaced.
"""

import dis
import enum
import hashlib
import importlib.metadata
import sys
import types
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from splitrank.compilation.native import NativeFunction
from splitrank.compilation.signatures import KERNELS, read_signature

_COMPILER_FILE_NAMES = ("compiler.py", "lowering.py", "machine_code.py")  # A worker does not import them all.


def compute_fingerprint(entry_points: Sequence[Callable[..., Any]]) -> str:
    from splitrank.compilation.machine_code import describe_processor

    description = [sys.version, *map(importlib.metadata.version, ("numba", "llvmlite")), np.__version__]
    description += describe_processor()
    description += [Path(__file__).with_name(name).read_text() for name in _COMPILER_FILE_NAMES]
    visited: set[object] = set()
    for function in entry_points:
        signature = read_signature(function)
        description += _describe(
            (signature.symbol, signature.parameters, signature.result, function), visited
        )
    return hashlib.sha256(repr(description).encode()).hexdigest()


def _describe(value: object, visited: set[object]) -> Iterator[str]:
    yield type(value).__qualname__
    match value:
        case enum.Enum():
            yield repr(value.value)
        case None | int() | float() | str() | bytes() | np.dtype() | NativeFunction():
            yield repr(value)
        case np.ndarray() | np.generic():
            yield repr((value.dtype, value.shape, value.tobytes()))
        case tuple():
            yield repr((len(value), getattr(value, "_fields", ())))
            for element in value:
                yield from _describe(element, visited)
        case frozenset():
            yield repr(sorted(map(repr, value)))
        case types.ModuleType():
            yield value.__name__
        case types.CodeType():
            yield value.co_code.hex()
            yield from _describe((value.co_varnames, value.co_names, value.co_consts), visited)
        case type() if issubclass(value, enum.Enum):
            yield from _describe(tuple(value.__members__.items()), visited)
        case _ if callable(value):
            yield from _describe_callable(value, visited)
        case _:
            raise TypeError(f"a kernel cannot use a global variable of {type(value)}")


def _describe_callable(value: Any, visited: set[object]) -> Iterator[str]:
    yield f"{getattr(value, '__module__', '')}.{value.__name__}"
    yield from _describe((getattr(value, "_fields", ()),), visited)
    function = getattr(value, "__wrapped__", value)
    if function in KERNELS and function not in visited:
        visited.add(function)
        cells = tuple(cell.cell_contents for cell in function.__closure__ or ())
        variables = tuple(_list_global_values(function.__code__, function.__globals__))
        yield from _describe((function.__code__, function.__defaults__, cells, variables), visited)


def _list_global_values(code: types.CodeType, namespace: dict[str, Any]) -> Iterator[object]:
    """Yield each global variable that `code` reads, and each attribute of a module or class."""
    value: object = None
    for instruction in dis.get_instructions(code):
        if instruction.opname == "LOAD_GLOBAL":
            yield (value := namespace.get(instruction.argval))
        elif instruction.opname in ("LOAD_ATTR", "LOAD_METHOD") and isinstance(
            value, types.ModuleType | type
        ):
            yield (value := getattr(value, instruction.argval))
        elif instruction.opname != "EXTENDED_ARG":
            value = None
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _list_global_values(constant, namespace)
