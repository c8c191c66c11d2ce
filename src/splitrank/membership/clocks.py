"""The time on which most nodes agree, so that one wrong clock starts no sale and ends no campaign."""

import contextvars
from collections.abc import Callable, Sequence
from dataclasses import replace

from splitrank.environment import CURRENT_ENVIRONMENT, get_environment, get_monotonic_time, get_unix_time

_TOLERANCE_SECONDS = 10.0  # It exceeds the delay of a sampled heartbeat.
_MAX_SAMPLE_AGE_SECONDS = 8.0
_SAMPLING_POLL_COUNT = 3  # By then, each live node's heartbeat has changed.


def select_latest_time(heartbeat_times: Sequence[float]) -> float:
    """Return this process's Unix time if most of `heartbeat_times` agree with it, or else the latest time."""
    own_time = get_unix_time()
    agreeing_count = sum(abs(each - own_time) <= _TOLERANCE_SECONDS for each in heartbeat_times)
    return own_time if 2 * agreeing_count > len(heartbeat_times) else max([own_time, *heartbeat_times])


def create_clock_context(convert_time: Callable[[float], float]) -> contextvars.Context:
    """Return a context for tasks whose Unix time is `convert_time` of this process's."""
    environment, context = get_environment(), contextvars.copy_context()
    get_own_time = environment.clock.get_unix_time
    clock = replace(environment.clock, get_unix_time=lambda: convert_time(get_own_time()))
    context.run(CURRENT_ENVIRONMENT.set, replace(environment, clock=clock))
    return context


class MajorityClock:
    def __init__(self) -> None:
        self._samples: dict[str, tuple[float, float]] = {}  # A Unix and a monotonic time, by node name.
        self._poll_count = 0
        self._confirmed_offset: float | None = (
            None  # The last time that others confirmed, minus the monotonic.
        )
        self.is_settled = False  # Until then, this node's clock is in doubt, and samples may be missing.

    def record_poll(self, heartbeat_times: Sequence[float]) -> None:
        """`heartbeat_times` are of the other nodes' last heartbeats, which may be old."""
        self._poll_count += 1
        difference = min((abs(each - get_unix_time()) for each in heartbeat_times), default=0.0)
        self.is_settled |= difference <= _TOLERANCE_SECONDS or self._poll_count >= _SAMPLING_POLL_COUNT

    def record_sample(self, node_name: str, unix_time: float, monotonic_time: float) -> None:
        """Another node's clock showed `unix_time` shortly after this process's `monotonic_time`."""
        self._samples[node_name] = unix_time, monotonic_time

    def get_majority_time(self) -> float | None:
        """Return the Unix time of a clock with which most agree, preferably this node's; otherwise None."""
        return self._select_time(get_unix_time())

    def get_unix_time(self) -> float:
        return self.get_majority_time() or get_unix_time()

    def get_confirmed_time(self) -> float:
        """Like `get_unix_time`, but without other nodes it continues the last time that they confirmed."""
        now, majority_time = get_monotonic_time(), self.get_majority_time()
        has_samples = any(now - time <= _MAX_SAMPLE_AGE_SECONDS for _, time in self._samples.values())
        if has_samples and majority_time is not None:
            self._confirmed_offset = majority_time - now
        return self.get_unix_time() if self._confirmed_offset is None else now + self._confirmed_offset

    def create_context(self) -> contextvars.Context:
        """Return a context for tasks whose Unix time is this clock's. Heartbeats must not use it."""
        return create_clock_context(lambda own_time: self._select_time(own_time) or own_time)

    def limit_time(self, own_time: float) -> float:
        """Return the earlier of `own_time`, by which tokens expire, and the majority's time."""
        return min(own_time, self._select_time(own_time) or own_time)

    def get_offset_seconds(self) -> float:
        """Return the majority's time minus this node's, which is 0 unless this node's clock is wrong."""
        own_time = get_unix_time()
        return (self._select_time(own_time) or own_time) - own_time

    def _select_time(self, own_time: float) -> float | None:
        now, times = get_monotonic_time(), [own_time]
        for unix_time, monotonic_time in list(self._samples.values()):  # Other threads read it too.
            if (age_seconds := now - monotonic_time) <= _MAX_SAMPLE_AGE_SECONDS:
                times.append(unix_time + age_seconds)
        for time in times:
            if 2 * sum(abs(other - time) <= _TOLERANCE_SECONDS for other in times) > len(times):
                return time
        return None
