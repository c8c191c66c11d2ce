"""The time on which most nodes agree, so that one wrong clock starts no sale and ends no campaign."""

from splitrank.environment import get_monotonic_time, get_unix_time

_TOLERANCE_SECONDS = 10.0  # It exceeds the delay of a sampled heartbeat.
_MAX_SAMPLE_AGE_SECONDS = 8.0


class MajorityClock:
    def __init__(self) -> None:
        self._samples: dict[str, tuple[float, float]] = {}  # A Unix and a monotonic time, by node name.

    def record_sample(self, node_name: str, unix_time: float, monotonic_time: float) -> None:
        """Another node's clock showed `unix_time` shortly after this process's `monotonic_time`."""
        self._samples[node_name] = unix_time, monotonic_time

    def get_majority_time(self) -> float | None:
        """Return the Unix time of a clock with which most agree, preferably this node's; otherwise None."""
        now, times = get_monotonic_time(), [get_unix_time()]
        for unix_time, monotonic_time in self._samples.values():
            if (age_seconds := now - monotonic_time) <= _MAX_SAMPLE_AGE_SECONDS:
                times.append(unix_time + age_seconds)
        for time in times:
            if 2 * sum(abs(other - time) <= _TOLERANCE_SECONDS for other in times) > len(times):
                return time
        return None

    def get_unix_time(self) -> float:
        return self.get_majority_time() or get_unix_time()
