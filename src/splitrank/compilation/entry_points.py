"""Entry points, and whether they run machine code or are interpreted."""

import asyncio
import concurrent.futures
import os
import threading
from collections.abc import Callable
from typing import Any

import numpy as np

IS_JIT_DISABLED = os.environ.get("NUMBA_DISABLE_JIT", "0") not in ("", "0")

_entry_points: list["EntryPoint"] = []
_loading = threading.Lock()


class EntryPoint:
    """Its first call waits for `load_kernels`, unless that was started in the background."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self.function = function
        self.compiled_function: Callable[..., Any] | None = None
        self.waits_for_compiler = not IS_JIT_DISABLED
        _entry_points.append(self)

    def __call__(self, *arguments: Any) -> Any:
        if self.compiled_function is None and self.waits_for_compiler:
            load_kernels()
        if self.compiled_function is not None:
            return self.compiled_function(*arguments)
        result = self.function(*(each if np.isscalar(each) else each.fields for each in arguments))
        return result.item() if isinstance(result, np.generic) else result


def is_interpreted() -> bool:
    """Return whether a call of some entry point would be interpreted now."""
    return any(not (each.compiled_function or each.waits_for_compiler) for each in _entry_points)


def list_entry_points(module_name: str) -> list[Callable[..., Any]]:
    """They are compiled into one object file."""
    return [each.function for each in _entry_points if each.function.__module__ == module_name]


def load_kernels() -> None:
    """Load the machine code of all imported entry points, and compile what the cache lacks."""
    with _loading:
        pending = [each for each in _entry_points if each.compiled_function is None]
        if pending and not IS_JIT_DISABLED:
            from splitrank.compilation.loader import load_modules  # This imports LLVM.

            names = dict.fromkeys(each.function.__module__ for each in pending)
            functions = load_modules({name: list_entry_points(name) for name in names})
            for each in pending:
                each.compiled_function = functions[each.function]


def start_loading_kernels() -> "asyncio.Future[None]":
    """Calls are interpreted until the future is done. Both forms of a kernel work on the same memory."""
    for each in _entry_points:
        each.waits_for_compiler = False
    future = concurrent.futures.Future[None]()
    future.set_running_or_notify_cancel()

    def load_in_thread() -> None:
        try:
            load_kernels()
        except Exception as error:
            future.set_exception(error)
        else:
            future.set_result(None)

    threading.Thread(target=load_in_thread, daemon=True).start()  # An executor would delay the exit.
    return asyncio.wrap_future(future)
