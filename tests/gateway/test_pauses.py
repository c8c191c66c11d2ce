import asyncio
import time

import pytest

from fixtures.clocks import override_clock
from splitrank.candidates.pending_withdrawal import MAX_DELAYED_SYNC_COUNT
from splitrank.gateway.pauses import PauseGuard
from splitrank.protocol.refusals import RefusalError
from splitrank.store.interface import StoreUnavailableError


async def raise_store_error():
    raise StoreUnavailableError("no member answered")


@pytest.mark.parametrize("read_head", [raise_store_error, lambda: asyncio.sleep(1e6)], ids=["error", "hang"])
async def test_syncs_resume_after_a_pause_although_the_store_is_down(monkeypatch, read_head):
    monkeypatch.setattr("splitrank.gateway.pauses.READ_TIMEOUT_SECONDS", 0.01)
    guard, now = PauseGuard(read_head), time.monotonic()
    with override_clock(get_monotonic_time=lambda: now):
        assert guard.admit_sync() is None
        now += 0.4
        assert guard.admit_sync() is None
        now += 0.6
        (read,) = {guard.admit_sync() for _ in range(MAX_DELAYED_SYNC_COUNT)}
        with pytest.raises(RefusalError, match="removal or recall"):
            guard.admit_sync()
        await read
        assert guard.admit_sync() is None
