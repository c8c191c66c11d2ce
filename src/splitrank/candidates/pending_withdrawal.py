"""Delaying or refusing syncs while a gateway worker loads a committed removal or recall."""

import asyncio

from splitrank.candidates.encoding_budget import EncodingPendingError
from splitrank.environment import get_monotonic_time
from splitrank.protocol.messages import SyncRequest
from splitrank.protocol.refusals import RefusalCode, RefusalError

GRACE_SECONDS = 0.4  # Most adoptions take less, and delay no sync.
# Beyond these limits, a sync is refused, because each delayed device retries.
TIMEOUT_SECONDS = 5.0
MAX_DELAYED_SYNC_COUNT = 512
# A worker that has not read the head for this long serves its last catalog, as in any outage of the store.
STORE_TIMEOUT_SECONDS = 10.0
_RETRY_AFTER_MS = 1000
_MESSAGE = "this gateway is loading a removal or recall"


def create_overload_refusal() -> RefusalError:
    return RefusalError(RefusalCode.OVERLOADED, _MESSAGE, _RETRY_AFTER_MS)


class PendingWithdrawal:
    """The values of `withdrawal_revision` that a worker has read, but does not serve yet."""

    def __init__(self) -> None:
        self.grace_seconds = GRACE_SECONDS
        self._read_times: dict[int, float] = {}  # The first one of each revision.
        self._last_read_time = 0.0
        # A sync waits only for earlier withdrawals, so that a stream of them cannot starve it.
        self._arrival_times: dict[SyncRequest, float] = {}
        self._delayed_requests: set[SyncRequest] = set()
        self._release: asyncio.Future[None] | None = None
        self._timer: asyncio.TimerHandle | None = None

    @property
    def has_revisions(self) -> bool:
        return bool(self._read_times)

    def add_revision(self, revision: int) -> None:
        self._last_read_time = get_monotonic_time()
        self._read_times.setdefault(revision, self._last_read_time)

    def remove_revisions(self, served_revision: int) -> None:
        self._read_times = {key: time for key, time in self._read_times.items() if key > served_revision}
        self._release_syncs()

    def admit_sync(self, request: SyncRequest) -> None:
        """Raise EncodingPendingError or RefusalError if the answer to `request` would lack a withdrawal."""
        now = get_monotonic_time()
        read_time = next(iter(self._read_times.values()))
        arrival_time = self._arrival_times.get(request, now)
        if (
            arrival_time < read_time + self.grace_seconds
            or now > self._last_read_time + STORE_TIMEOUT_SECONDS
        ):
            return
        if (remaining_seconds := read_time + TIMEOUT_SECONDS - now) <= 0:
            raise RefusalError(RefusalCode.RETRY_ELSEWHERE, _MESSAGE)
        if len(self._delayed_requests) >= MAX_DELAYED_SYNC_COUNT and request not in self._delayed_requests:
            raise create_overload_refusal()
        self._delayed_requests.add(request)
        self._arrival_times[request] = arrival_time
        if self._release is None:
            loop = asyncio.get_running_loop()
            self._release = loop.create_future()
            self._timer = loop.call_later(remaining_seconds, self._release_syncs)
        raise EncodingPendingError(self._release)

    def _release_syncs(self) -> None:
        min_time = get_monotonic_time() - TIMEOUT_SECONDS
        self._arrival_times = {key: time for key, time in self._arrival_times.items() if time > min_time}
        self._delayed_requests.clear()
        if self._release and self._timer:
            self._timer.cancel()
            self._release.set_result(None)
        self._release = None
