"""Entry points, and whether they run machine code or are interpreted."""

import os
import threading
from collections.abc import Callable
from typing import Any

import numpy as np

IS_JIT_DISABLED = os.environ.get("NUMBA_DISABLE_JIT", "0") not in ("", "0")

# By the name of their module. Those of one module are compiled into one object file.
ENTRY_POINTS: dict[str, list["EntryPoint"]] = {}
_loading = threading.Lock()


class EntryPoint:
    """Its first call waits for the compiler, except after `interpret_until_loaded`."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self.function = function
        self.compiled_function: Callable[..., Any] | None = None
        self.waits_for_compiler = not IS_JIT_DISABLED
        ENTRY_POINTS.setdefault(function.__module__, []).append(self)

    def __call__(self, *arguments: Any) -> Any:
        if self.compiled_function is None and self.waits_for_compiler:
            load_kernels()
        if self.compiled_function is not None:
            return self.compiled_function(*arguments)
        result = self.function(*(each if np.isscalar(each) else each.fields for each in arguments))
        return result.item() if isinstance(result, np.generic) else result


def interpret_until_loaded() -> None:
    """Let no call wait for `load_kernels`. Both forms of a kernel work on the same memory."""
    for entry_points in ENTRY_POINTS.values():
        for entry_point in entry_points:
            entry_point.waits_for_compiler = False


def load_kernels() -> None:
    """Load the machine code of all imported entry points, and compile what the cache lacks."""
    if IS_JIT_DISABLED:
        return
    from splitrank.compilation.prerequisites import check_platform

    check_platform()
    from splitrank.compilation.loader import load_modules

    with _loading:
        modules = ENTRY_POINTS.copy().items()
        load_modules([name for name, entry_points in modules if not entry_points[-1].compiled_function])
