"""The readiness of a node's other processes, because a health check reaches only one worker."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from splitrank.environment import get_monotonic_time
from splitrank.runtime.progress import get_progress_time, record_progress

READINESS_INTERVAL_SECONDS = 0.25
_MAX_RECORD_AGE_SECONDS = 5.0
_ADMIN_START_TIMEOUT_SECONDS = 30.0  # After that, a broken control process must not keep devices away.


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
