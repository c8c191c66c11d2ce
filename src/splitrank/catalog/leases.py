"""Advisory mutual exclusion between processes. It prevents starvation; safety never depends on it."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from splitrank.environment import get_monotonic_time, get_random
from splitrank.store.fencing import FencedError
from splitrank.store.interface import Store, StoreUnavailableError

LEASE_TIMEOUT_SECONDS = 10.0
HOLDER_BYTES = 8  # The prefix of a lease's value that renewals keep.
COMMIT_LEASE_KEY = "catalog/leases/commit"
REBUILD_LEASE_KEY = "catalog/leases/snapshot"  # Taken before the commit lease, and held much longer.


@asynccontextmanager
async def hold_lease(store: Store, key: str) -> AsyncIterator[asyncio.Task[None]]:
    """Wait until `key` is released or stops being renewed. The yielded task ends if the lease is lost."""
    holder = get_random().randbytes(HOLDER_BYTES)
    value = await store.get_value(key)
    deadline = get_monotonic_time() + LEASE_TIMEOUT_SECONDS
    while True:
        timeout = deadline - get_monotonic_time() if value else 0
        if timeout <= 0 and await store.commit(expected={key: value}, puts={key: holder}):
            break
        new_value = await store.wait_for_change(key, value, max(timeout, 0.05))
        if new_value != value:
            value, deadline = new_value, get_monotonic_time() + LEASE_TIMEOUT_SECONDS

    async def replace_value(new_value: bytes) -> bool:
        value = await store.get_value(key)
        is_held = value is not None and value.startswith(holder)
        with suppress(FencedError):
            return is_held and await store.commit(expected={key: value}, puts={key: new_value})
        return False

    async def renew_lease() -> None:
        while True:
            await asyncio.sleep(LEASE_TIMEOUT_SECONDS / 4)
            with suppress(StoreUnavailableError):
                if not await replace_value(holder + get_random().randbytes(8)):
                    return

    renewal = asyncio.create_task(renew_lease())
    try:
        yield renewal
    finally:
        renewal.cancel()
        with suppress(StoreUnavailableError):
            await replace_value(b"")
