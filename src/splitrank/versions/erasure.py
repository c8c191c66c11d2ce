"""Erasing devices from every record that links them to uploads: the shard logs and the quality reports."""

import asyncio
from collections import defaultdict
from collections.abc import Collection

from splitrank.aggregation.erasure import LogEraser
from splitrank.aggregation.final_batches import erase_device_digests
from splitrank.aggregation.heads import check_shard_count
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.version_records import RecordCache, read_latest_record
from splitrank.config.node import NodeConfig
from splitrank.files.client import FileStore
from splitrank.protocol.token_format import compute_shard
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.prepared_commits import finish_prepared_commit
from splitrank.store.stores import Stores
from splitrank.versions.quality import anonymize_reports
from splitrank.versions.releases import publish_now


class HeldHistoryError(StoreUnavailableError):
    """The uploads are erased, but their old values remain until the next compaction, or in old files."""


async def erase_uploads(config: NodeConfig, stores: Stores, device_ids: Collection[bytes]) -> int:
    """Return the number of erased uploads."""
    if record := await read_latest_record(stores.control):
        check_shard_count(config.aggregation, record)
    ids_by_shard = defaultdict(list)
    for device_id in sorted(device_ids):
        ids_by_shard[compute_shard(device_id, config.aggregation.shard_count)].append(device_id)
    records = RecordCache(stores.control)
    erasers = {shard: LogEraser(ShardLog(stores, shard), ids, records) for shard, ids in ids_by_shard.items()}
    # An unavailable shard does not interrupt the others.
    for error in await asyncio.gather(
        *map(LogEraser.erase_uploads, erasers.values()), return_exceptions=True
    ):
        if error:
            raise error
    await finish_prepared_commit(stores.control)  # It may hold reports.
    latest = await read_latest_record(stores.control)
    if latest and any(
        each.last_comparison_sequence > latest.log_ends[shard] for shard, each in erasers.items()
    ):
        await publish_now(config, stores)  # A publisher that read the report earlier can no longer list it.
    await anonymize_reports(stores.control, device_ids)
    await erase_device_digests(stores.control, device_ids)
    # etcd keeps overwritten values readable until it compacts its history.
    are_deleted = [await store.reclaim_space() for store in stores.groups]
    try:
        are_deleted += [await FileStore(store).purge_files() for store in stores.groups]
    except StoreUnavailableError as error:
        raise HeldHistoryError(f"the old files still exist, so repeat the erasure: {error}") from error
    if not all(are_deleted):
        raise HeldHistoryError(
            "a backup keeps the old values readable; repeat the erasure once it has ended, "
            "or two minutes after both its interruption and the last election of a store leader"
        )
    return sum(eraser.upload_count for eraser in erasers.values())
