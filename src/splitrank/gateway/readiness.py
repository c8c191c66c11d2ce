"""The readiness of a node's other processes, because a health check reaches only one worker."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from splitrank.environment import get_monotonic_time
from splitrank.membership.probes import AGGREGATOR_LOADING_REASON
from splitrank.runtime.progress import get_progress_time, record_progress

READINESS_INTERVAL_SECONDS = 0.25
_MAX_RECORD_AGE_SECONDS = 5.0
_ADMIN_START_TIMEOUT_SECONDS = 30.0  # After that, a broken control process must not keep devices away.
_AGGREGATOR_STALL_SECONDS = 30.0  # Likewise for an aggregator that is broken, or has no store.


class SharedReadiness:
    """Each worker has one of `paths`. It records progress there while ready, and otherwise deletes it."""

    def __init__(self, paths: Sequence[Path], worker_index: int) -> None:
        self._own_path = paths[worker_index]
        self._paths = paths

    def record_readiness(self, is_ready: bool) -> None:
        with contextlib.suppress(OSError):  # The other workers then report this one.
            if is_ready:
                record_progress(self._own_path)
            else:
                self._own_path.unlink(missing_ok=True)

    def get_unready_reason(self) -> str:
        """Return why a worker should get no traffic, or an empty string.

        It reads this worker's own record too, so that every worker gives the same answer.
        """
        now = get_monotonic_time()
        for record_time in map(get_progress_time, self._paths):
            if not record_time:
                return "a worker of this gateway is catching up with the store"
            if now - record_time > _MAX_RECORD_AGE_SECONDS:
                return "a worker of this gateway does not answer"
        return ""


class AdminReadiness:
    """The control process creates `path` once the admin port listens."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._deadline = get_monotonic_time() + _ADMIN_START_TIMEOUT_SECONDS

    def get_unready_reason(self) -> str:
        if get_monotonic_time() < self._deadline and not self._path.exists():
            return "this node's admin listener is catching up with the store"
        self._deadline = 0.0
        return ""


class AggregatorReadiness:
    """The aggregator records progress at `loading_path`, and creates `ready_path` once it can append.

    A rolling restart must wait for that, or it would stop the only other aggregator of a shard.
    """

    def __init__(self, loading_path: Path, ready_path: Path) -> None:
        self._loading_path = loading_path
        self._ready_path = ready_path
        self._start_time = get_monotonic_time()

    def get_unready_reason(self) -> str:
        if self._ready_path.exists():
            return ""
        progress_time = max(self._start_time, get_progress_time(self._loading_path))
        is_stalled = get_monotonic_time() > progress_time + _AGGREGATOR_STALL_SECONDS
        return "" if is_stalled else AGGREGATOR_LOADING_REASON
