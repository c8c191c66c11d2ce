"""Telling a worker that has stopped following the store from a store that is down."""

from collections.abc import Callable, Sequence

from splitrank.store.follower import KeyFollower

_MAX_MISSED_COMMIT_COUNT = 10


class StalenessDetector:
    """During an outage nothing changes, so a worker keeps serving. Otherwise it must not serve old state.

    `get_heartbeat_time` returns when this node last committed a heartbeat, which shows that the store works.
    """

    def __init__(self, followers: Sequence[KeyFollower], get_heartbeat_time: Callable[[], float]) -> None:
        self._followers = followers
        self._get_heartbeat_time = get_heartbeat_time
        self._heartbeat_time = 0.0
        self._missed_commit_count = 0

    def detect_staleness(self) -> bool:
        """Call it once in each heartbeat interval."""
        previous_time, self._heartbeat_time = self._heartbeat_time, self._get_heartbeat_time()
        if not any(follower.is_stalled for follower in self._followers):
            self._missed_commit_count = 0
        elif self._heartbeat_time != previous_time:
            self._missed_commit_count += 1
        return self._missed_commit_count >= _MAX_MISSED_COMMIT_COUNT
