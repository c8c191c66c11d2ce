"""When to send: the sync timer and retry backoff. Both depend on presence and responses only."""

import math
from random import Random

from splitrank.device.clock import Clock
from splitrank.device.exchange import Request

SYNC_JITTER_FRACTION = 0.25
MIN_SYNC_INTERVAL_SECONDS = 1.0
MAX_SYNC_INTERVAL_SECONDS = 3600.0
MAX_UPLOAD_POSTPONEMENT_SECONDS = 600.0

_MAX_RECONNECTION_DELAY_SECONDS = 1.0
_MAX_RETRY_AFTER_SECONDS = 3600.0
_MIN_POSTPONEMENT_SECONDS = 10.0


class Schedule:
    """The earliest monotonic time of the next attempt of one kind of request."""

    __slots__ = ("_clock", "_random", "due_time", "failure_count", "in_flight", "is_backing_off")

    def __init__(self, clock: Clock, random_source: Random) -> None:
        self._clock = clock
        self._random = random_source
        self.due_time = -math.inf
        self.failure_count = 0
        self.is_backing_off = False  # Meaningful while `failure_count` is positive.
        self.in_flight: Request | None = None

    @property
    def is_after_backoff(self) -> bool:
        """Whether the next attempt is a retry that had to wait."""
        return self.failure_count > 0 and self.is_backing_off

    def advance_to_now(self) -> bool:
        """Move an expired `due_time` to the present, and return whether it had expired."""
        now = self._clock.get_monotonic_time()
        self.due_time = max(self.due_time, now)
        return self.due_time == now

    def record_success(self, interval_seconds: float | None, start_time: float | None = None) -> None:
        """Schedule the next request a jittered `interval_seconds` after `start_time` (default: now)."""
        self.in_flight = None
        self.failure_count = 0
        self.due_time = self._clock.get_monotonic_time() if start_time is None else start_time
        if interval_seconds is not None:
            mean_seconds = min(max(interval_seconds, MIN_SYNC_INTERVAL_SECONDS), MAX_SYNC_INTERVAL_SECONDS)
            self.due_time += mean_seconds * self._random.uniform(
                1 - SYNC_JITTER_FRACTION, 1 + SYNC_JITTER_FRACTION
            )

    def record_failure(
        self, *, initial_backoff_seconds: float, max_backoff_seconds: float, retry_after_seconds: float | None
    ) -> None:
        """Schedule a retry, with exponential backoff in wall seconds.

        `retry_after_seconds` is None if another gateway may succeed; then the first retry is immediate.
        """
        self.in_flight = None
        self.failure_count += 1
        self.is_backing_off = retry_after_seconds is not None or self.failure_count > 1
        if not self.is_backing_off:
            delay_seconds = 0.0
        else:
            exponent = min(self.failure_count - (2 if retry_after_seconds is None else 1), 16)
            backoff_seconds = min(initial_backoff_seconds * 2**exponent, max_backoff_seconds)
            delay_seconds = max(
                backoff_seconds * self._random.uniform(0.5, 1.0),
                min(retry_after_seconds or 0.0, _MAX_RETRY_AFTER_SECONDS) * self._random.uniform(1.0, 1.5),
            )
        self.due_time = self._clock.get_monotonic_time() + delay_seconds * self._clock.time_scale

    def postpone_request(self, max_delay_seconds: float) -> None:
        """Wait for up to `max_delay_seconds` of device time, because the gateways are overloaded."""
        delay_seconds = self._random.uniform(_MIN_POSTPONEMENT_SECONDS, max_delay_seconds)
        self.due_time = max(self.due_time, self._clock.get_monotonic_time() + delay_seconds)
        self.failure_count = max(self.failure_count, 1)

    def shorten_backoff(self) -> None:
        """Retry within a second. The jitter spreads out devices that leave a tunnel together."""
        if self.failure_count:
            delay_seconds = (
                self._random.uniform(0.0, _MAX_RECONNECTION_DELAY_SECONDS) * self._clock.time_scale
            )
            self.due_time = min(self.due_time, self._clock.get_monotonic_time() + delay_seconds)
            self.failure_count = 0
