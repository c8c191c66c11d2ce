"""Letting a slow command publish: each fold and each clock tick would otherwise fail its compare-and-set."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from splitrank.errors import SplitRankError
from splitrank.store.interface import Store
from splitrank.store.leases import hold_lease

RELEASE_LEASE_KEY = (
    "versions/leases/release"  # While it is held, publishers neither fold nor advance the clock.
)
_LEASE_DELAY_SECONDS = 0.5  # Most commands finish sooner, and never take the lease.


@asynccontextmanager
async def defer_publishers(store: Store) -> AsyncIterator[None]:
    """The body never waits for the lease, so a paused command cannot delay a rollback."""

    async def hold_release_lease() -> None:
        await asyncio.sleep(_LEASE_DELAY_SECONDS)
        with suppress(SplitRankError):
            while True:
                async with hold_lease(store, RELEASE_LEASE_KEY) as renewal:
                    await renewal

    task = asyncio.create_task(hold_release_lease())
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])
