"""Repeating the listed erasures in a new epoch, each only up to its bound. See journal/erasure-bounds.md."""

import contextlib
from collections.abc import Collection

from splitrank.access.records import AccessRecords
from splitrank.access.revocations import list_erased_devices, read_erased_revisions
from splitrank.aggregation.erasure_bounds import ErasureBounds
from splitrank.aggregation.log import ShardLog
from splitrank.config.node import NodeConfig
from splitrank.store.stores import Stores
from splitrank.versions.erasure import (
    HeldHistoryError,
    erase_through_bounds,
    group_by_shard,
    try_deleting_old_values,
)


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


async def repeat_erasures(config: NodeConfig, stores: Stores, records: AccessRecords) -> None:
    """Erase the listed devices again. One that may upload again keeps the uploads after its erasure."""
    # Before the list is read, so that these precede the reinstatement of a device that it shows as refused.
    head_sequences = await bound_listed_erasures(stores, config.aggregation.shard_count)
    erasures = await list_erased_devices(records)

    async def find_last_sequences(log: ShardLog, ids: list[bytes]) -> dict[bytes, int]:
        ended = {each: erasures[each][:2] for each in ids if not erasures[each].is_in_force}
        return dict.fromkeys(ids, head_sequences[log.shard]) | await ErasureBounds(log).find_sequences(ended)

    if erasures:
        await erase_through_bounds(config, stores, erasures, find_last_sequences)
        with contextlib.suppress(HeldHistoryError):  # A backup that the failure ended must not delay this.
            await try_deleting_old_values(stores)
