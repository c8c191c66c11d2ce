"""Delaying syncs while a gateway worker loads a committed removal or recall."""

import asyncio

from splitrank.candidates.encoding_budget import EncodingPendingError
from splitrank.environment import get_monotonic_time

GRACE_SECONDS = 0.4  # Most adoptions take less, and delay no sync.
# Beyond these limits, a sync gets the older revision: the store may be down, and each delayed device retries.
TIMEOUT_SECONDS = 5.0
MAX_DELAYED_SYNC_COUNT = 512


class PendingWithdrawal:
    """Exists from when a worker reads a new `withdrawal_revision` until it serves that revision."""

    def __init__(self, revision: int) -> None:
        self.revision = revision
        self._delay_start_time = get_monotonic_time() + GRACE_SECONDS
        self._delayed_count = 0
        loop = asyncio.get_running_loop()
        self._release: asyncio.Future[None] = loop.create_future()
        self._timer = loop.call_later(TIMEOUT_SECONDS, self.release_syncs)

    def admit_sync(self) -> None:
        """Raise EncodingPendingError if the sync must wait for `revision`."""
        if (
            not self._release.done()
            and self._delayed_count < MAX_DELAYED_SYNC_COUNT
            and get_monotonic_time() >= self._delay_start_time
        ):
            self._delayed_count += 1
            raise EncodingPendingError(self._release)

    def release_syncs(self) -> None:
        self._timer.cancel()
        if not self._release.done():
            self._release.set_result(None)
