"""Erasing devices from every record that links them to uploads: the shard logs and the quality reports."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable
from itertools import starmap

from splitrank.aggregation.erasure import LogEraser
from splitrank.aggregation.erasure_bounds import ErasureBounds
from splitrank.aggregation.final_batches import erase_device_digests
from splitrank.aggregation.heads import check_shard_count
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.segments import SEQUENCE_END
from splitrank.aggregation.version_records import RecordCache, read_latest_record
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.files.client import FileStore
from splitrank.protocol.token_format import compute_shard
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.prepared_commits import finish_prepared_commit
from splitrank.store.stores import Stores
from splitrank.versions.quality import anonymize_reports
from splitrank.versions.releases import publish_now

_BACKUP_TIMEOUT_SECONDS = 600.0
_POLL_INTERVAL_SECONDS = 1.0


class HeldHistoryError(StoreUnavailableError):
    """The uploads are erased, but their old values remain until the next compaction, or in old files."""


async def group_by_shard(
    config: NodeConfig, stores: Stores, device_ids: Iterable[bytes]
) -> dict[int, list[bytes]]:
    if record := await read_latest_record(stores.control):
        check_shard_count(config.aggregation, record)
    ids_by_shard = defaultdict(list)
    for device_id in sorted(device_ids):
        ids_by_shard[compute_shard(device_id, config.aggregation.shard_count)].append(device_id)
    return ids_by_shard


async def erase_uploads(config: NodeConfig, stores: Stores, device_ids: Collection[bytes]) -> Counter[bytes]:
    """Return the number of erased uploads by device."""

    async def find_last_sequences(log: ShardLog, ids: list[bytes]) -> dict[bytes, int]:
        bounds = ErasureBounds(log)
        await bounds.record_device_bound(ids)
        await bounds.merge_expired_bounds()
        return dict.fromkeys(ids, SEQUENCE_END)

    upload_counts = await erase_through_bounds(config, stores, device_ids, find_last_sequences)
    await _delete_old_values(stores)
    return upload_counts


async def erase_through_bounds(
    config: NodeConfig,
    stores: Stores,
    device_ids: Collection[bytes],
    find_last_sequences: Callable[[ShardLog, list[bytes]], Awaitable[dict[bytes, int]]],
) -> Counter[bytes]:
    """`find_last_sequences` returns the last batch to erase of each device of one shard."""
    records = RecordCache(stores.control)
    erasers: dict[int, LogEraser] = {}
    last_sequences: dict[int, dict[bytes, int]] = {}  # By shard and device.

    async def erase_shard(shard: int, ids: list[bytes]) -> None:
        log = ShardLog(stores, shard)
        last_sequences[shard] = await find_last_sequences(log, ids)
        erasers[shard] = LogEraser(log, last_sequences[shard], records)
        await erasers[shard].erase_uploads()

    ids_by_shard = await group_by_shard(config, stores, device_ids)
    # An unavailable shard does not interrupt the others.
    for error in await asyncio.gather(*starmap(erase_shard, ids_by_shard.items()), return_exceptions=True):
        if error:
            raise error
    await finish_prepared_commit(stores.control)  # It may hold reports.
    latest = await read_latest_record(stores.control)
    if latest and any(
        each.last_comparison_sequence > latest.log_ends[shard] for shard, each in erasers.items()
    ):
        await publish_now(config, stores)  # A publisher that read the report earlier can no longer list it.
    await anonymize_reports(stores.control, last_sequences)
    await erase_device_digests(stores.control, last_sequences)
    return sum((eraser.upload_counts for eraser in erasers.values()), Counter())


async def try_deleting_old_values(stores: Stores) -> bool:
    """Return False if a backup holds some. etcd keeps overwritten values until it compacts its history."""
    are_deleted = [await store.reclaim_space() for store in stores.groups]
    try:
        are_deleted += [await FileStore(store).purge_files() for store in stores.groups]
    except StoreUnavailableError as error:
        raise HeldHistoryError(f"the old files still exist, so repeat the erasure: {error}") from error
    return all(are_deleted)


async def _delete_old_values(stores: Stores) -> None:
    """Wait for the backups that are running, and end those that were interrupted."""
    deadline = get_monotonic_time() + _BACKUP_TIMEOUT_SECONDS
    while not await try_deleting_old_values(stores):
        if get_monotonic_time() > deadline:
            raise HeldHistoryError(
                f"a backup has kept the old values readable for {_BACKUP_TIMEOUT_SECONDS:g} s; "
                "repeat the erasure once it has ended"
            )
        await asyncio.gather(
            asyncio.sleep(_POLL_INTERVAL_SECONDS),
            *(store.release_abandoned_snapshots() for store in stores.groups),
            *(FileStore(store).release_abandoned_holds() for store in stores.groups),
        )
