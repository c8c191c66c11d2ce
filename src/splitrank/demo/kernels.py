"""A first demo does not wait for the compiler."""

import os
from collections.abc import Awaitable
from typing import TypeVar

from splitrank.compilation.entry_points import start_loading_kernels
from splitrank.gateway.worker import SERVE_INTERPRETED_VARIABLE

_Result = TypeVar("_Result")


async def run_while_compiling(demo: Awaitable[_Result]) -> _Result:
    """This process compiles the worker's kernels, because it outlives each of the demo's clusters."""
    os.environ[SERVE_INTERPRETED_VARIABLE] = "1"
    loading = start_loading_kernels()
    try:
        return await demo
    finally:
        if not loading.cancel():
            loading.result()
