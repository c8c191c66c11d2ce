"""Folding the unfolded part of every available shard log into the next version.

It needs no aggregator: it adds up the seals, which are stored sums of a segment's uploads by base version,
and decodes the batches that no seal covers. An unavailable shard keeps its `log_ends` and is folded later.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence

import numpy as np
from msgspec.structs import replace

from splitrank.aggregation.final_batches import compute_batch_digest, encode_folded_batches
from splitrank.aggregation.log import BaseSum, Head, ShardLog
from splitrank.aggregation.sums import Totals, sum_log_range
from splitrank.aggregation.version_records import RecordCache
from splitrank.config.aggregation import AggregationConfig
from splitrank.errors import SplitRankError
from splitrank.membership.heartbeats import CONTROLS_KEY, read_controls
from splitrank.model.quality_signal import QUALITY_WINDOW, StoredAlert, accumulate_evidence, assess_quality
from splitrank.model.shapes import DEFAULT_SHAPE, convert_delta_sum, decode_manifest_weights, has_item_reports
from splitrank.model.update_rule import DeltaSum, FoldResult, create_update_rule, fold_deltas
from splitrank.privacy.randomizer import compute_delta_scale
from splitrank.protocol.versions import Manifest, UpdateRule, VersionKind
from splitrank.store.interface import Store
from splitrank.store.stores import Stores
from splitrank.versions.counters import fold_counters
from splitrank.versions.gated_manifests import apply_fold, cancel_trial, decode_training_weights, renew_cohort
from splitrank.versions.lineage import Draft, Version, create_manifest
from splitrank.versions.manifests import count_versions_after, read_last_manifests
from splitrank.versions.outages import is_round_interrupted
from splitrank.versions.quality import encode_alert, list_reports, read_packed_reports, read_stored_alert
from splitrank.versions.validation_records import ValidationHead, load_validator, read_head_and_condition
from splitrank.versions.validation_set import Validator
from splitrank.versions.voter_limits import encode_applied_limit, read_lowest_limit
from splitrank.versions.voter_share import read_voter_share

_MIN_CLEARING_REPORT_COUNT = 100  # An alert takes at least 76.
_MAX_CLEARING_EVIDENCE = 0.25  # Of the alert threshold, for reports that have left the window.

ValidatorLoader = Callable[[Store, str], Awaitable[Validator | None]]

logger = logging.getLogger(__name__)


async def fold_totals(totals: Totals, parent: Manifest, rule: UpdateRule, records: RecordCache) -> FoldResult:
    """Return the training weights after `parent`, without the uploads below its `min_base_version`."""
    delta_sums = []
    for total in totals.list_sums():
        if parent.min_base_version <= total.base_version <= parent.model.version:
            base = await records.require_record(total.base_version)
            integer_sum = convert_delta_sum(np.array(total.integer_sum, np.int64), base.shape, parent.shape)
            lag = await count_versions_after(records.store, base.version, parent)
            has_reports = has_item_reports(base.shape, base.privacy)
            scale = compute_delta_scale(base.privacy, has_item_reports=has_reports)
            validated_count = total.delta_count - total.training_delta_count
            delta_sums.append(DeltaSum(lag, total.delta_count, integer_sum, scale, validated_count))
    weights, optimizer_state = decode_training_weights(parent), parent.training.optimizer_state
    return fold_deltas(
        weights, optimizer_state, delta_sums, rule, parent.shape, decode_manifest_weights(parent)
    )


async def _read_validator(
    store: Store, head: ValidationHead, parent: Manifest, loader: ValidatorLoader
) -> tuple[Validator | None, bool]:
    """Return the validator for the successor of `parent`, and whether the gate may decide."""
    if parent.shape != DEFAULT_SHAPE or not head.set_name:
        return None, parent.shape == DEFAULT_SHAPE
    if head.feature_space != parent.model.feature_space:
        return None, False  # Catalog maintenance replaces the set.
    validator = await loader(store, head.set_name)
    return validator, validator is not None


async def _assess_draft(store: Store, draft: Draft) -> tuple[StoredAlert | None, bool]:
    """Return the evidence with `draft`, which still has the reference, and whether it ends the monitoring."""
    window = await read_last_manifests(store, draft.manifest.parent_version, QUALITY_WINDOW - 1)
    packed_reports = await read_packed_reports(store, window) + draft.packed_reports
    manifests, stored = [*window, draft.manifest], await read_stored_alert(store)
    signal = assess_quality(manifests, packed_reports, stored)
    stored = accumulate_evidence(manifests, draft.packed_reports, stored, signal)
    # A fleet may be too small to send enough reports within the window.
    is_window_full = len(window) == QUALITY_WINDOW - 1 and all(
        each.model.reference_weights and each.kind not in (VersionKind.OVERRIDE, VersionKind.ROLLBACK)
        for each in window
    )
    # Once a whole window brings no new device, the stored evidence can no longer reach the threshold.
    has_evidence = (
        stored
        and stored.evidence > _MAX_CLEARING_EVIDENCE
        and stored.parent_version >= window[0].parent_version
    )
    min_report_count = 1 if is_window_full and not has_evidence else _MIN_CLEARING_REPORT_COUNT
    return stored, signal.evidence == 0 and signal.report_count >= min_report_count


async def _find_unreadable_shards(stores: Stores, parent: Manifest, manifest: Manifest) -> dict[int, str]:
    """Return the error of each shard whose reports cannot be listed. Its sums may be from seals alone."""
    errors = {}
    for shard, log_end in enumerate(manifest.log_ends):
        log_ends = (*parent.log_ends[:shard], log_end, *parent.log_ends[shard + 1 :])
        try:
            await list_reports(stores, parent, replace(manifest, log_ends=log_ends))
        except SplitRankError as error:
            errors[shard] = str(error)
    return errors


async def fold_logs(
    settings: AggregationConfig,
    stores: Stores,
    parent: Version,
    heads: Sequence[Head | None],
    loader: ValidatorLoader = load_validator,
) -> Draft:
    """Return the version that covers each readable log up to its head. A restore validates nothing."""
    records = RecordCache(stores.control)
    log_ends, upload_counts = list(parent.record.log_ends), list(parent.record.upload_counts)
    batch_digests: dict[int, bytes] = {}

    async def sum_shard(shard: int, head: Head) -> list[BaseSum]:
        log = ShardLog(stores, shard)
        try:
            base_sums = await sum_log_range(log, log_ends[shard], head.sequence, records)
            if len(stores.groups) > 1 and head.sequence > log_ends[shard]:
                batch_digests[shard] = await compute_batch_digest(log, head.sequence)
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
    manifest = replace(manifest, log_ends=tuple(log_ends), tallies=totals.list_tallies())
    try:
        packed_reports = await list_reports(stores, parent.manifest, manifest)
    except SplitRankError:
        if not (errors := await _find_unreadable_shards(stores, parent.manifest, manifest)):
            raise
        heads = list(heads)
        for shard, error in errors.items():
            logger.warning("shard %d is left for a later version: %s", shard, error)
            sequence, upload_count = parent.record.log_ends[shard], parent.record.upload_counts[shard]
            heads[shard] = (head := heads[shard]) and replace(
                head, sequence=sequence, upload_count=upload_count
            )
        return await fold_logs(settings, stores, parent, heads, loader)
    validation_head, conditions = await read_head_and_condition(stores.control)
    conditions[CONTROLS_KEY] = await stores.control.get_value(CONTROLS_KEY)
    is_paused = not (await read_controls(stores.control)).is_training_enabled
    is_restore = any(head and head.epoch > parent.record.epoch for head in heads)
    validator, can_decide = (
        (None, False)
        if is_restore
        else await _read_validator(stores.control, validation_head, parent.manifest, loader)
    )
    round_start = await records.require_record(parent.manifest.training.validation.round_version)
    round_seconds = parent.record.cluster_time - round_start.cluster_time
    ends_round = can_decide and not is_paused and round_seconds >= settings.comparison_round_seconds
    ends_trial = ends_round and bool(parent.manifest.model.candidate_weights)
    is_interrupted = ends_trial and await is_round_interrupted(stores.control, round_start.version)
    ends_round &= not is_interrupted
    draft = Draft(
        manifest,
        tuple(upload_counts),
        packed_reports,
        {} if is_restore else conditions,
        puts=await encode_folded_batches(stores.control, batch_digests),
        counters=await fold_counters(totals.list_sums(), manifest.min_base_version, records),
    )
    has_reports = any(tally.comparison_count for tally in manifest.tallies)
    if (ends_round or has_reports) and parent.manifest.model.reference_weights:
        monitored = apply_fold(manifest, parent.manifest, result, None, ends_round=False)
        stored_alert, is_cleared = await _assess_draft(stores.control, draft._replace(manifest=monitored))
        ends_round &= is_cleared
        if has_reports or ends_round:
            draft = draft._replace(encoded_alert=encode_alert(None if ends_round else stored_alert))
    voter_share = voter_limit = 1.0
    if ends_round and ends_trial:
        voter_limit = await read_lowest_limit(
            stores.control, parent.manifest.training.validation.trial_version
        )
        voter_share = await read_voter_share(stores.control, parent.manifest, manifest, voter_limit)
        draft = draft._replace(
            puts={**draft.puts, **encode_applied_limit(manifest.model.version, voter_limit)}
        )
    manifest = await asyncio.to_thread(
        apply_fold,
        manifest,
        parent.manifest,
        result,
        None if is_paused else validator,  # A set that is imported during a pause changes no served weight.
        ends_round=ends_round,
        voter_share=voter_share,
        voter_limit=voter_limit,
    )
    if manifest.model.reference_weights and manifest.model.cohort_seed and not is_restore:
        # Monitoring can last many rounds, and one cohort of a small fleet has too few devices for an alert.
        grandparent = await records.require_record(parent.manifest.parent_version)
        earlier_seconds = max(grandparent.cluster_time - round_start.cluster_time, 0)
        interval = settings.comparison_round_seconds
        if round_seconds // interval > earlier_seconds // interval:
            manifest = renew_cohort(manifest)
    # The log keeps all uploads of a round with a trial, so a trial must not wait indefinitely for a set.
    is_overdue = not can_decide and round_seconds >= 2 * settings.comparison_round_seconds
    # During a pause only attackers would report, and after a restore each device could report again.
    if (is_paused or is_restore or is_overdue or is_interrupted) and manifest.model.candidate_weights:
        manifest = cancel_trial(manifest)
    return draft._replace(manifest=manifest)
