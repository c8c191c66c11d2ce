"""Repeating the listed erasures in a new epoch, each only up to its bound. See journal/erasure-bounds.md."""

import contextlib
from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from splitrank.access.formats import DEVICE_DTYPE
from splitrank.access.records import AccessRecords, read_stored_record
from splitrank.access.revocations import list_erased_devices, read_erased_revisions
from splitrank.aggregation.erasure_bounds import ErasureBounds
from splitrank.aggregation.log import ShardLog
from splitrank.config.node import NodeConfig
from splitrank.environment import get_unix_time
from splitrank.store.interface import Store
from splitrank.store.stores import Stores
from splitrank.versions.erasure import (
    HeldHistoryError,
    erase_through_bounds,
    group_by_shard,
    try_deleting_old_values,
)

# The Unix time of the last repetition, in the microseconds that the list's revisions count.
_REPETITION_TIME_KEY = "recovery/erasures-repeated-at"
_REPEATED_PREFIX = "recovery/repeated-erasures/"  # By bucket: each `listed_at` that a repetition covered.


async def record_erasure_bounds(config: NodeConfig, stores: Stores, device_ids: Collection[bytes]) -> None:
    """Call this before a reinstatement, because the erasure may have failed before it recorded a bound."""
    for shard, ids in (await group_by_shard(config, stores, device_ids)).items():
        await ErasureBounds(ShardLog(stores, shard)).record_device_bound(ids)


async def bound_listed_erasures(stores: Stores, shard_count: int) -> dict[int, int]:
    """Record a bound for every erasure that a log lacks. Return the last batch of each shard."""
    revisions = await read_erased_revisions(stores.control)
    return {
        shard: await ErasureBounds(ShardLog(stores, shard)).record_bound(revisions)
        for shard in range(shard_count)
    }


async def _read_listing_revisions(store: Store, bucket_name: str) -> NDArray[np.uint64]:
    record = await read_stored_record(store, bucket_name)
    listed_at = np.frombuffer(record.content, DEVICE_DTYPE)["listed_at"]
    return np.unique(listed_at[listed_at > 0])


async def has_late_erasure(store: Store, checked_revisions: dict[str, int]) -> bool:
    """Return whether a node's copy of the list has brought an erasure that the last repetition lacked.

    `checked_revisions` has the buckets that need no other check, and is updated.
    """
    if (repetition_time := await store.get_value(_REPETITION_TIME_KEY)) is None:
        return False
    for name, revision in sorted((await read_erased_revisions(store)).items() - checked_revisions.items()):
        listed_at = await _read_listing_revisions(store, name)
        repeated = np.frombuffer(await store.get_value(_REPEATED_PREFIX + name) or b"", "<u8")
        if not np.isin(listed_at[listed_at < int(repetition_time)], repeated).all():
            return True
        checked_revisions[name] = revision
    return False


async def repeat_erasures(config: NodeConfig, stores: Stores, records: AccessRecords) -> None:
    """Erase the listed devices again. One that may upload again keeps the uploads after its erasure."""
    start_time = get_unix_time()
    # Before the list is read, so that these precede the reinstatement of a device that it shows as refused.
    head_sequences = await bound_listed_erasures(stores, config.aggregation.shard_count)
    puts = {
        _REPEATED_PREFIX + name: (await _read_listing_revisions(stores.control, name)).tobytes()
        for name in sorted(await read_erased_revisions(stores.control))
    } | {_REPETITION_TIME_KEY: b"%d" % (start_time * 1e6)}
    erasures = await list_erased_devices(records)

    async def find_last_sequences(log: ShardLog, ids: list[bytes]) -> dict[bytes, int]:
        ended = {each: erasures[each][:2] for each in ids if not erasures[each].is_in_force}
        return dict.fromkeys(ids, head_sequences[log.shard]) | await ErasureBounds(log).find_sequences(ended)

    if erasures:
        await erase_through_bounds(config, stores, erasures, find_last_sequences)
        with contextlib.suppress(HeldHistoryError):  # A backup that the failure ended must not delay this.
            await try_deleting_old_values(stores)
    for key, value in puts.items():
        await stores.control.commit(expected={}, puts={key: value})
