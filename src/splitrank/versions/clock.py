"""Cluster time: a counter in the store, in scaled seconds, from which cadence and staleness are judged.

A process advances it by compare-and-set, and only by the monotonic time for which it has seen the value
unchanged. So it never runs faster than real time, whatever any wall clock says, and it survives restarts.
"""

from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.environment import get_monotonic_time
from splitrank.protocol.framing import Message
from splitrank.store.interface import Store, StoreReader
from splitrank.store.prepared_commits import commit_after_prepared

CLOCK_KEY = "versions/clock"
_MAX_STEP_SECONDS = 60.0  # Wall time. Bounds the effect of a jump of the monotonic clock.


class ClusterTime(Message, frozen=True):
    seconds: float
    version: int  # Changed by each publication, so that earlier time is never added after it.


async def read_cluster_time(store: StoreReader, time_scale: float = 1.0) -> float | None:
    """Return it in wall seconds, or None before the first version."""
    value = await store.get_value(CLOCK_KEY)
    return None if value is None else decode_versioned(value, ClusterTime).seconds / time_scale


class ClockDriver:
    def __init__(self, store: Store, time_scale: float) -> None:
        self._store = store
        self._time_scale = time_scale
        self._observed_value: bytes | None = None
        self._observed_at = 0.0
        self.previous_time = self.latest_time = 0.0  # The cluster times before and after the latest advance.

    async def observe_clock(self) -> bool:
        """Return whether the clock has a value that is unchanged since the last call."""
        value = await self._store.get_value(CLOCK_KEY)
        if value == self._observed_value:
            return value is not None
        self._observed_value, self._observed_at = value, get_monotonic_time()
        return False

    async def advance_clock(self) -> float | None:
        """Return the new cluster time, or None if another process is driving the clock."""
        if not await self.observe_clock() or self._observed_value is None:
            return None
        now = get_monotonic_time()
        observed = decode_versioned(self._observed_value, ClusterTime)
        seconds = observed.seconds + min(now - self._observed_at, _MAX_STEP_SECONDS) * self._time_scale
        value = encode_versioned(ClusterTime(seconds, observed.version))
        # This also finishes the version of a writer that failed between its two steps.
        expected = {CLOCK_KEY: self._observed_value}
        if not await commit_after_prepared(self._store, expected=expected, puts={CLOCK_KEY: value}):
            return None
        self._observed_value, self._observed_at = value, now
        self.previous_time, self.latest_time = observed.seconds, seconds
        return seconds
