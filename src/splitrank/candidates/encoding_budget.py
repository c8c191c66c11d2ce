"""Limits on the time that a gateway spends on cache misses."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from splitrank.environment import get_cpu_time, get_monotonic_time

_BURST_SECONDS = 0.25

_Result = TypeVar("_Result")


class EncodingPendingError(Exception):
    """The sync needs more encoding than an event loop can wait for. Repeat it once `future` is done."""

    def __init__(self, future: asyncio.Future[Any]) -> None:
        self.future = future


class EncodingBudget:
    """A token bucket of time. While it is empty, overlays are coarser."""

    def __init__(self, time_fraction: float = 0.05) -> None:
        self.executor: ThreadPoolExecutor | None = None  # None while the budget is not enforced.
        self._time_fraction = time_fraction
        self._refill_time = 0.0

    def start_enforcing(self) -> None:
        self.executor, self._refill_time = ThreadPoolExecutor(1, "overlays"), 0.0

    def get_wait_seconds(self) -> float:
        """Return the time until the bucket is no longer empty, which may be negative."""
        return self._refill_time - get_monotonic_time() - _BURST_SECONDS / self._time_fraction

    @property
    def is_exhausted(self) -> bool:
        return self.executor is not None and self.get_wait_seconds() > 0

    def yield_to_event_loop(self) -> None:
        if self.executor:
            raise EncodingPendingError(asyncio.ensure_future(asyncio.sleep(0)))

    def start_encoding(self, encode: Callable[[], _Result]) -> asyncio.Future[_Result]:
        return asyncio.get_running_loop().run_in_executor(self.executor, self.run_encoding, encode)

    def run_encoding(self, encode: Callable[[], _Result]) -> _Result:
        start_time = get_cpu_time()
        result = encode()
        cost_seconds = (get_cpu_time() - start_time) / self._time_fraction
        self._refill_time = max(self._refill_time, get_monotonic_time()) + cost_seconds
        return result
