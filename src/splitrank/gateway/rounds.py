"""When a transport serves its next batch of requests, and in which order."""

import asyncio
from collections.abc import Callable

from splitrank.compilation import kernel
from splitrank.environment import get_monotonic_time
from splitrank.gateway.admission import AdmissionController

DRAIN_TIMEOUT_SECONDS = 5.0  # For the requests in progress when a worker stops.
_LATE_SECONDS = 0.03  # A device repeats a sync at another gateway after 40 ms more than its round trip.
# A task advances by one step in each iteration of the loop. If each had a long round, loading a withdrawal
# would outlast the freshness lease. See journal/stalls.md.
_LONG_ROUND_SECONDS = 0.005
_FREE_ITERATION_COUNT = 4  # After a long round. Without a ready task, they take microseconds.


@kernel
def select_queue_end(oldest_delay: float) -> int:
    """Return the index of the oldest entry, or of the newest if that is late: in order, all would be late."""
    return -1 if oldest_delay > _LATE_SECONDS else 0


class RoundScheduler:
    """Starts a round as soon as `descriptor` is readable. A busy worker instead starts one in each period."""

    def __init__(
        self,
        descriptor: int,
        serve_round: Callable[[], bool],
        admission: AdmissionController,
        period_seconds: float,
    ) -> None:
        """`serve_round` returns whether work remains."""
        self.recent_sources: set[object] = set()  # The transport adds each new client's address.
        self.is_coalescing = self.has_work = False
        self._next_round: asyncio.Handle | None = None
        self._descriptor = descriptor
        self._serve_round = serve_round
        self._admission = admission
        self.period_seconds = period_seconds
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(descriptor, self._run_round)

    def request_round(self) -> None:
        self._next_round = self._next_round or self._loop.call_soon(self._run_round)

    def update_mode(self) -> None:
        """Call it every second."""
        was_coalescing, source_count = self.is_coalescing, len(self.recent_sources)
        self.is_coalescing = self._admission.should_coalesce(source_count, is_coalescing=was_coalescing)
        self.recent_sources.clear()
        if self.is_coalescing:
            self._loop.remove_reader(self._descriptor)
            self.request_round()
        elif was_coalescing:
            self._loop.add_reader(self._descriptor, self._run_round)

    def close(self) -> None:
        self._loop.remove_reader(self._descriptor)
        self._cancel_round()

    def _cancel_round(self) -> None:
        if self._next_round:
            self._next_round.cancel()
            self._next_round = None

    def _defer_round(self, iteration_count: int) -> None:
        if iteration_count:
            self._next_round = self._loop.call_soon(self._defer_round, iteration_count - 1)
        else:
            self._next_round = self._loop.call_soon(self._run_round)

    def _run_round(self) -> None:
        self._cancel_round()
        long_round_time = get_monotonic_time() + max(_LONG_ROUND_SECONDS, self.period_seconds)
        self.has_work, period = True, self.period_seconds
        # Periods start at multiples of their length, so that one wake-up serves both transports.
        next_time = (int(self._loop.time() / period + 0.2) + 1) * period  # Timers can fire early.
        try:
            self.has_work = self._serve_round()
        finally:
            if self.is_coalescing and (pause_seconds := self._admission.budget.pause_seconds):
                self._cancel_round()
                self._next_round = self._loop.call_later(pause_seconds, self._run_round)
            elif (self.has_work or self.is_coalescing) and get_monotonic_time() > long_round_time:
                self._cancel_round()
                self._defer_round(_FREE_ITERATION_COUNT)
            elif self.has_work:
                self.request_round()
            elif self.is_coalescing and not self._next_round:
                self._next_round = self._loop.call_at(next_time, self._run_round)
