"""Finding the time on which most store nodes agree. See journal/majority-time.md."""

from collections.abc import Collection, Mapping, Sequence

from splitrank.environment import get_machine_time, get_monotonic_time, get_unix_time
from splitrank.environment.clock import TOLERANCE_SECONDS

_MAX_SAMPLE_AGE_SECONDS = 8.0
_SAMPLE_ERROR_SECONDS = 1.5  # A smaller change of the offset is ignored, so that time does not jitter.
_SAMPLING_POLL_COUNT = 3  # From the first sample. By then, each live node's heartbeat has changed.
_MAX_POLL_COUNT = 10  # Of a store in which no heartbeat changes.


def _count_agreeing(times: Collection[float], time: float) -> int:
    return sum(abs(each - time) <= TOLERANCE_SECONDS for each in times)


def _find_majority(votes: Sequence[float], voter_count: int) -> float | None:
    """Return a time on which most voters agree: this machine's if possible. A sample errs only forward."""
    candidates = [get_machine_time(), *sorted(votes)]
    return next((each for each in candidates if 2 * _count_agreeing(votes, each) > voter_count), None)


def select_latest_time(heartbeat_times: Sequence[float]) -> float:
    """Return this process's Unix time if most of `heartbeat_times` agree with it, or else the latest time."""
    own_time = get_unix_time()
    is_confirmed = 2 * _count_agreeing(heartbeat_times, own_time) > len(heartbeat_times)
    return own_time if is_confirmed else max([own_time, *heartbeat_times])


class MajorityClock:
    """Only store nodes vote. Without a majority, as in an outage, the last majority's time continues."""

    def __init__(self, node_name: str) -> None:
        self._node_name = node_name
        self._samples: dict[str, tuple[float, float]] = {}  # A Unix and a monotonic time, by node name.
        self._poll_count = self._sampled_poll_count = 0
        self._has_majority = False  # At the last poll.
        self.offset_seconds: float | None = None  # See `ClockCorrection`.
        self.is_settled = False

    def record_sample(self, node_name: str, unix_time: float, monotonic_time: float) -> None:
        """A store node's clock showed `unix_time` shortly after this process's `monotonic_time`."""
        self._samples[node_name] = unix_time, monotonic_time

    def record_peer_time(self, unix_time: float) -> None:
        """Adopt the majority's time from a running node, because this one has started during an outage."""
        if self.offset_seconds is None:
            self.offset_seconds = unix_time - get_monotonic_time()

    def record_store_times(self, machine_times: Sequence[float], store_node_count: int) -> None:
        """Adopt the majority of the clocks that store nodes have just reported during an outage."""
        if (time := _find_majority(machine_times, store_node_count)) is not None:
            self.record_peer_time(time)

    def record_poll(self, store_names: Collection[str], heartbeat_times: Mapping[str, float]) -> None:
        """`heartbeat_times` are those of the nodes' last heartbeats, which may be old, by node name."""
        self._poll_count += 1
        self._sampled_poll_count += bool(self._samples)
        if not (other_names := set(store_names) - {self._node_name}):
            self.offset_seconds, self._has_majority, self.is_settled = None, True, True
            return
        is_sampled = self._sampled_poll_count >= _SAMPLING_POLL_COUNT or self._poll_count >= _MAX_POLL_COUNT
        now, machine_time = get_monotonic_time(), get_machine_time()
        own_votes = [machine_time] * (self._node_name in store_names)
        votes = own_votes + [
            unix_time + now - monotonic_time
            for name, (unix_time, monotonic_time) in self._samples.items()
            if name in other_names and now - monotonic_time <= _MAX_SAMPLE_AGE_SECONDS
        ]
        # Samples expire one by one in an outage, so only most of all store nodes overrule an earlier result.
        counts_running_nodes = is_sampled and self.offset_seconds is None and votes != own_votes
        time = _find_majority(votes, len(votes if counts_running_nodes else store_names))
        if time is None and not self.is_settled:
            votes = own_votes + [heartbeat_times[name] for name in other_names & heartbeat_times.keys()]
            time = machine_time if 2 * _count_agreeing(votes, machine_time) > len(store_names) else None
        self._has_majority = time is not None
        self.is_settled |= self._has_majority or is_sampled
        if time is not None and (
            self.offset_seconds is None or abs(time - now - self.offset_seconds) > _SAMPLE_ERROR_SECONDS
        ):
            self.offset_seconds = time - now

    def get_majority_time(self) -> float | None:
        """Return this process's Unix time, or None if the last poll found no majority."""
        return get_unix_time() if self._has_majority else None
