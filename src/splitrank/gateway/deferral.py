"""When the syncs that an overloaded worker refuses should return. See journal/bug-overload-collapse.md."""

from splitrank.environment import get_random
from splitrank.protocol.refusals import Refusal, RefusalCode

_MIN_WAIT_SECONDS = 2.5  # A device takes a wait of up to 2 s for a brief fault, and restarts its backoff.
_MIN_BACKLOG_SECONDS = 1.0
_AVERAGING_REQUEST_COUNT = 256


def create_surge_schedule() -> "RetrySchedule":
    """While sessions start too fast, few should return."""
    return RetrySchedule(0.2, 75.0)


def create_backlog_schedule() -> "RetrySchedule":
    """Afterwards, enough should return to use all spare capacity."""
    return RetrySchedule(0.75, 120.0)


class RetrySchedule:
    """Spaces retries by the worker's measured speed, so a wait is long only if many syncs were refused."""

    def __init__(self, capacity_fraction: float = 0.25, max_wait_seconds: float = 120.0) -> None:
        """Retries arrive at `capacity_fraction` of the worker's speed, unless they would wait too long."""
        self._capacity_fraction, self._max_wait_seconds = capacity_fraction, max_wait_seconds
        self.request_seconds = 0.0  # A moving average.
        self._averaged_count = 0
        self._last_retry_time = 0.0

    def record_requests(self, request_count: int, elapsed_seconds: float) -> None:
        if request_count:
            self._averaged_count = min(self._averaged_count + request_count, _AVERAGING_REQUEST_COUNT)
            weight = min(request_count / self._averaged_count, 1)
            self.request_seconds += weight * (elapsed_seconds / request_count - self.request_seconds)

    def has_backlog(self, now: float) -> bool:
        return self._last_retry_time - now > _MIN_BACKLOG_SECONDS

    def create_refusal(self, sync_count: int, now: float) -> Refusal:
        """The syncs share one wait, which each device's own jitter spreads."""
        wait_seconds = max(self._last_retry_time - now, 0)
        wait_seconds += sync_count * self.request_seconds / self._capacity_fraction
        if wait_seconds <= self._max_wait_seconds:
            self._last_retry_time = now + wait_seconds
        else:
            wait_seconds = self._max_wait_seconds * get_random().uniform(0.5, 1)
        wait_seconds = max(wait_seconds, _MIN_WAIT_SECONDS)
        return Refusal(RefusalCode.OVERLOADED, "syncs are being deferred", int(wait_seconds * 1000))
