"""What the compiler and the loader both know about kernels."""

import typing
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

KERNELS: set[Callable[..., Any]] = set()


class RecordArgument:
    """What an entry point reads of a `Record`."""

    __slots__ = ("address", "dtype")
    address: int
    dtype: np.dtype[Any]


@dataclass(frozen=True, slots=True, kw_only=True)
class Signature:
    symbol: str
    parameters: tuple[np.dtype[Any], ...]
    result: np.dtype[Any] | None


def read_signature(function: Callable[..., Any]) -> Signature:
    """Return the signature of an entry point, from its annotations."""
    annotations = typing.get_type_hints(function, include_extras=True)
    result = annotations.pop("return")
    return Signature(
        symbol=f"{function.__module__}.{function.__name__}",
        parameters=tuple(np.dtype(getattr(each, "__metadata__", [each])[0]) for each in annotations.values()),
        result=None if result is type(None) else np.dtype(result),
    )
