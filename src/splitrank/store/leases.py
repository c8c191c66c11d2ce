"""Advisory mutual exclusion between processes. It prevents starvation; safety never depends on it."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from splitrank.environment import get_monotonic_time, get_random
from splitrank.runtime.authorization import clear_authorization
from splitrank.store.fencing import FencedError
from splitrank.store.interface import Store, StoreUnavailableError

LEASE_TIMEOUT_SECONDS = 10.0
HOLDER_BYTES = 8  # The prefix of a lease's value that renewals keep.


async def _wait_for_release(store: Store, key: str, value: bytes | None) -> bytes | None:
    """Return the value of `key`, last read as `value`, once it is released or has stopped being renewed."""
    deadline = get_monotonic_time() + LEASE_TIMEOUT_SECONDS
    while value and (timeout := deadline - get_monotonic_time()) > 0:
        if (new_value := await store.wait_for_change(key, value, max(timeout, 0.05))) != value:
            value, deadline = new_value, get_monotonic_time() + LEASE_TIMEOUT_SECONDS
    return value


async def _replace_lease(store: Store, key: str, value: bytes | None, new_value: bytes) -> None:
    while not await store.commit(
        expected={key: await _wait_for_release(store, key, value)}, puts={key: new_value}
    ):
        value = await store.get_value(key)


async def yield_to_holder(store: Store, key: str) -> None:
    """Wait until `key` is not held, without taking it."""
    if value := await store.get_value(key):
        await _replace_lease(store, key, value, b"")


@asynccontextmanager
async def hold_lease(store: Store, key: str) -> AsyncIterator[asyncio.Task[None]]:
    """Wait until `key` is released or stops being renewed. The yielded task ends if the lease is lost."""
    holder = get_random().randbytes(HOLDER_BYTES)
    await _replace_lease(store, key, await store.get_value(key), holder)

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
