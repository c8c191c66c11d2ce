"""Folding the unfolded part of every available shard log into the next version.

It needs no aggregator: it adds up the seals, which are stored sums of a segment's uploads by base version,
and decodes the batches that no seal covers. An unavailable shard keeps its `log_ends` and is folded later.
"""

import asyncio
import logging
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from splitrank.aggregation.log import BaseSum, Head, ShardLog
from splitrank.aggregation.sums import Totals, sum_log_range
from splitrank.aggregation.version_records import RecordCache
from splitrank.config.aggregation import AggregationConfig
from splitrank.errors import SplitRankError
from splitrank.model.shapes import convert_delta_sum, decode_manifest_weights, has_item_reports
from splitrank.model.update_rule import DeltaSum, FoldResult, create_update_rule, fold_deltas
from splitrank.privacy.randomizer import compute_delta_scale
from splitrank.protocol.versions import Manifest, UpdateRule, VersionKind
from splitrank.store.stores import Stores
from splitrank.versions.lineage import Draft, Version, create_manifest
from splitrank.versions.quality import list_reports

logger = logging.getLogger(__name__)


async def fold_totals(totals: Totals, parent: Manifest, rule: UpdateRule, records: RecordCache) -> FoldResult:
    """Return the weights after `parent`, leaving out the uploads below its `min_base_version`."""
    delta_sums = []
    for total in totals.list_sums():
        if parent.min_base_version <= total.base_version <= parent.model.version:
            base = await records.require_record(total.base_version)
            integer_sum = convert_delta_sum(np.array(total.integer_sum, np.int64), base.shape, parent.shape)
            lag = parent.model.version - base.version
            has_reports = has_item_reports(base.shape, base.privacy)
            scale = compute_delta_scale(base.privacy, has_item_reports=has_reports)
            delta_sums.append(DeltaSum(lag, total.delta_count, integer_sum, scale))
    weights = decode_manifest_weights(parent)
    return fold_deltas(weights, parent.optimizer_state, delta_sums, rule, parent.shape)


async def fold_logs(
    settings: AggregationConfig, stores: Stores, parent: Version, heads: Sequence[Head | None]
) -> Draft:
    """Return the version that covers each readable log up to its head."""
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
    result = await fold_totals(totals, parent.manifest, create_update_rule(settings.buffer_size), records)
    manifest = create_manifest(
        settings, parent.manifest, VersionKind.FOLD, parent.manifest.model.feature_space, result.weights
    )
    manifest = replace(
        manifest,
        log_ends=tuple(log_ends),
        tallies=totals.list_tallies(),
        optimizer_state=result.optimizer_state,
    )
    return Draft(manifest, tuple(upload_counts), await list_reports(stores, parent.manifest, manifest))
