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

from splitrank.compilation.errors import CompilationError
from splitrank.compilation.machine_code import describe_processor
from splitrank.compilation.native import NativeFunction
from splitrank.compilation.signatures import KERNELS, read_signature

# No worker imports the first two.
_COMPILER_FILE_NAMES = "compiler.py", "lowering.py", "machine_code.py", "wrappers.py"


class Fingerprinter:
    def __init__(self) -> None:
        self._digests: dict[int, tuple[object, str]] = {}  # By `id`. Each value stays alive with its digest.
        self._toolchain = (
            sys.version,
            *map(importlib.metadata.version, ("numba", "llvmlite", "numpy")),
            *describe_processor(),
            *(Path(__file__).with_name(name).read_bytes() for name in _COMPILER_FILE_NAMES),
        )

    def compute_fingerprint(self, entry_points: Sequence[Callable[..., Any]]) -> str:
        signatures = map(read_signature, entry_points)
        parameters = tuple((each.symbol, each.parameters, each.result) for each in signatures)
        return self._compute_digest((self._toolchain, parameters, tuple(entry_points)))

    def _compute_digest(self, value: object) -> str:
        if id(value) not in self._digests:
            description = repr((type(value).__qualname__, self._describe_value(value)))
            self._digests[id(value)] = value, hashlib.sha256(description.encode()).hexdigest()
        return self._digests[id(value)][1]

    def _describe_value(self, value: Any) -> object:
        match value:
            case enum.Enum():
                return value.value
            case None | int() | float() | str() | bytes() | NativeFunction():
                return value
            case np.dtype():
                fields = tuple((name, *field) for name, field in value.fields.items()) if value.fields else ()
                return value.str, self._compute_digest((fields, value.subdtype))
            case np.ndarray() | np.generic():
                return self._compute_digest((value.dtype, value.shape, value.tobytes()))
            case tuple():
                return getattr(value, "_fields", ()), list(map(self._compute_digest, value))
            case frozenset():
                return sorted(map(self._compute_digest, value))
            case types.ModuleType():
                return value.__name__
            case types.CodeType():
                names = value.co_varnames, value.co_names
                return value.co_code, value.co_exceptiontable, names, self._compute_digest(value.co_consts)
            case enum.EnumType():
                return self._compute_digest(tuple(value.__members__.items()))
            case _ if getattr(value, "function", None) in KERNELS:  # An EntryPoint.
                return self._compute_digest(value.function)
            case types.FunctionType() if value in KERNELS:
                cells = tuple(cell.cell_contents for cell in value.__closure__ or ())
                variables = tuple(_list_global_values(value.__code__, value.__globals__))
                return value.__name__, self._compute_digest(
                    (value.__code__, value.__defaults__, cells, variables)
                )
            case _ if callable(value):
                return getattr(value, "__module__", ""), value.__name__, getattr(value, "_fields", ())
            case _:
                raise CompilationError(f"a kernel cannot use a global variable of {type(value)}")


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
