"""Folding the unfolded part of every available shard log into the next version."""

import asyncio
import logging
from collections.abc import Sequence

from msgspec.structs import replace

from splitrank.aggregation.log import BaseSum, Head, ShardLog
from splitrank.aggregation.sums import Totals, sum_log_range
from splitrank.aggregation.version_records import RecordCache
from splitrank.config.aggregation import AggregationConfig
from splitrank.errors import SplitRankError
from splitrank.model.update_rule import create_update_rule
from splitrank.protocol.versions import Manifest, VersionKind
from splitrank.store.stores import Stores
from splitrank.versions.lineage import Version, create_manifest

logger = logging.getLogger(__name__)


async def fold_logs(
    settings: AggregationConfig, stores: Stores, parent: Version, heads: Sequence[Head | None]
) -> tuple[Manifest, tuple[int, ...]]:
    """Return the manifest that covers each readable log up to its head, and its `upload_counts`."""
    records = RecordCache(stores.control)
    log_ends, upload_counts = list(parent.record.log_ends), list(parent.record.upload_counts)

    async def sum_shard(shard: int, head: Head) -> list[BaseSum]:
        try:
            base_sums = await sum_log_range(ShardLog(stores, shard), log_ends[shard], head.sequence, records)
        except SplitRankError as error:
            logger.warning("shard %d is left for a later version: %s", shard, error)
            return []
        log_ends[shard], upload_counts[shard] = head.sequence, head.upload_count
        return base_sums

    totals = Totals()
    for base_sums in await asyncio.gather(
        *(sum_shard(shard, head) for shard, head in enumerate(heads) if head)
    ):
        totals.add_sums(base_sums)
    result = await totals.fold_into(parent.manifest, create_update_rule(settings.buffer_size), records)
    manifest = create_manifest(
        settings, parent.manifest, VersionKind.FOLD, parent.manifest.model.feature_space, result.weights
    )
    manifest = replace(
        manifest,
        log_ends=tuple(log_ends),
        tallies=totals.list_tallies(),
        optimizer_state=result.optimizer_state,
    )
    return manifest, tuple(upload_counts)
