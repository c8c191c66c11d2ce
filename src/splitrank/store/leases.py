"""Advisory mutual exclusion between processes. It prevents starvation; safety never depends on it."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from splitrank.environment import get_monotonic_time, get_random
from splitrank.runtime.authorization import clear_authorization
from splitrank.store.fencing import FencedError
from splitrank.store.interface import Store, StoreUnavailableError, get_prefix_range

LEASE_TIMEOUT_SECONDS = 10.0
HOLDER_BYTES = 8  # The prefix of a lease's value that renewals keep.
_HANDOVER_TIMEOUT_SECONDS = 1.0  # An earlier waiter that has not taken a free lease by then is skipped.
_MAX_QUEUE_BYTES = 64 * HOLDER_BYTES


async def _wait_for_release(store: Store, key: str, value: bytes | None) -> bytes | None:
    """Return the value of `key`, last read as `value`, once it is released or has stopped being renewed."""
    deadline = get_monotonic_time() + LEASE_TIMEOUT_SECONDS
    while value and (timeout := deadline - get_monotonic_time()) > 0:
        if (new_value := await store.wait_for_change(key, value, max(timeout, 0.05))) != value:
            value, deadline = new_value, get_monotonic_time() + LEASE_TIMEOUT_SECONDS
    return value


async def _join_queue(store: Store, queue_key: str, holder: bytes) -> bytes:
    """Return the concatenated waiters, oldest first, once they include `holder`."""
    while holder not in ((queue := await store.get_value(queue_key)) or b""):
        new_queue = ((queue or b"") + holder)[-_MAX_QUEUE_BYTES:]
        await store.commit(expected={queue_key: queue}, puts={queue_key: new_queue})
    return queue or b""


async def _acquire_lease(store: Store, key: str, holder: bytes) -> None:
    """Waiters go first, because a process that has just released `key` would win every race for it."""
    queue_key, value = f"{key}/queue", await store.get_value(key)
    if not value and await store.commit(expected={key: value, queue_key: None}, puts={key: holder}):
        return
    while True:
        await _join_queue(store, queue_key, holder)
        value = await _wait_for_release(store, key, await store.get_value(key))
        queue = await _join_queue(store, queue_key, holder)
        earlier_waiters, _, later_waiters = queue.partition(holder)
        if earlier_waiters and await store.wait_for_change(key, value, _HANDOVER_TIMEOUT_SECONDS) != value:
            continue
        if await store.commit(
            expected={key: value, queue_key: queue},
            puts={key: holder} | ({queue_key: later_waiters} if later_waiters else {}),
            deleted_ranges=[] if later_waiters else [get_prefix_range(queue_key)],
        ):
            return


async def yield_to_holder(store: Store, key: str) -> None:
    """Wait until `key` is not held, without taking it."""
    while value := await store.get_value(key):
        if await store.commit(expected={key: await _wait_for_release(store, key, value)}, puts={key: b""}):
            return


@asynccontextmanager
async def hold_lease(store: Store, key: str) -> AsyncIterator[asyncio.Task[None]]:
    """Wait until `key` is released or stops being renewed. The yielded task ends if the lease is lost."""
    holder = get_random().randbytes(HOLDER_BYTES)
    await _acquire_lease(store, key, holder)

    async def replace_value(new_value: bytes) -> bool:
        value = await store.get_value(key)
        is_held = value is not None and value.startswith(holder)
        with suppress(FencedError), clear_authorization():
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
