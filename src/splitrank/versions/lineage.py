"""Building a version from its parent, and the compare-and-set that publishes it."""

import logging
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.aggregation import metrics
from splitrank.aggregation.encoding import (
    AGGREGATION_FORMAT,
    HISTORY_FORMAT,
    UPLOAD_TAG_FORMAT,
    decode_versioned,
    encode_versioned,
)
from splitrank.aggregation.heads import check_shard_count
from splitrank.aggregation.version_records import (
    FIRST_TAGGED_VERSION_KEY,
    HISTORY_ID_KEY,
    LATEST_KEY,
    RecordCache,
    VersionError,
    VersionRecord,
    get_record_key,
    read_latest_record,
)
from splitrank.config.aggregation import AggregationConfig
from splitrank.environment import get_random, get_unix_time
from splitrank.model.quality_signal import COMPARISON_FRACTION
from splitrank.model.shapes import DEFAULT_SHAPE, convert_weights, decode_manifest_weights, get_layout
from splitrank.model.update_rule import INITIAL_OPTIMIZER_STATE, create_update_rule
from splitrank.model.weights import encode_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import omit_empty_last_field
from splitrank.protocol.receipts import HISTORY_ID_SIZE
from splitrank.protocol.versions import Manifest, Mechanism, Model, ModelShape, TrainingState, VersionKind
from splitrank.store.compatibility import ClusterFormat, read_cluster_format, require_cluster_format
from splitrank.store.fencing import RESTORING_KEY, read_staged_writes
from splitrank.store.interface import Store, get_prefix_range
from splitrank.store.prepared_commits import commit_in_two_steps
from splitrank.versions.clock import CLOCK_KEY, ClusterTime
from splitrank.versions.counters import FoldedCounters, encode_counter_changes
from splitrank.versions.gate import open_gate
from splitrank.versions.gated_manifests import create_cohort_seed
from splitrank.versions.manifests import get_manifest_key, require_manifest
from splitrank.versions.pacing import wait_until_unix_time
from splitrank.versions.quality import ALERT_KEY, get_reports_key, list_expired_ranges

# Returns a commit condition that holds only while the catalog has a feature space; None if it lacks it.
SpaceConditionReader = Callable[[Store, bytes], Awaitable[Mapping[str, bytes | None] | None]]

_UPGRADE_VERSION_KEY = f"{LATEST_KEY}/upgrade-version"

logger = logging.getLogger(__name__)


class Version(NamedTuple):
    manifest: Manifest
    record: VersionRecord


class Draft(NamedTuple):
    """A version that awaits its publication."""

    manifest: Manifest
    upload_counts: tuple[int, ...]
    packed_reports: bytes = b""
    conditions: Mapping[str, bytes | None] = {}  # The stored values that the draft was decided on.
    encoded_alert: bytes | None = None  # None keeps the stored one.
    puts: Mapping[str, bytes] = {}  # Other records that are published with it.
    keeps_floors: bool = False  # For the first version of an epoch: no earlier upload expires with it.
    counters: FoldedCounters | None = None


async def read_parent(settings: AggregationConfig, store: Store) -> Version:
    if (record := await read_latest_record(store)) is None:
        raise VersionError(
            "no version is published yet; run `splitrank catalog import FILE --new-cluster`, or "
            "`splitrank store restore`"
        )
    check_shard_count(settings, record)
    return Version(await require_manifest(store, record.version), record)


def create_manifest(
    settings: AggregationConfig,
    parent: Manifest | None,
    kind: VersionKind,
    feature_space: bytes,
    weights: NDArray[np.floating],
    shape: ModelShape | None = None,
) -> Manifest:
    """Return the successor of `parent` that serves `weights`. Its log range is empty."""
    version = 1 if parent is None else parent.model.version + 1
    shape = shape or (parent.shape if parent else DEFAULT_SHAPE)
    training_weights, gate = (
        encode_weights(weights, get_layout(shape).weight_count),
        open_gate(version, weights.astype(np.float32)),
    )
    encoded_weights = encode_weights(gate.weights, len(weights))
    raises_floor = kind in (VersionKind.ROLLBACK, VersionKind.FEATURE_SPACE)
    min_base_version = version if parent is None or raises_floor else parent.min_base_version
    model = Model(
        version=version,
        feature_space=feature_space,
        feature_schema=shape.feature_schema,
        dimensions=shape.dimensions,
        weights=encoded_weights,
        weights_digest=compute_digest(encoded_weights),
        privacy=replace(
            DEFAULT_PRIVACY, mechanism=Mechanism[settings.mechanism.upper()], epsilon=settings.epsilon
        ),
        reference_version=0,
        reference_weights=b"",
        comparison_fraction=0.0,
        reset_version=min_base_version,
        cohort_seed=create_cohort_seed(version, training_weights),
    )
    if parent and kind is VersionKind.OVERRIDE:  # Devices compare it with the last weights that were trusted.
        is_monitored = bool(parent.model.reference_weights)
        model = replace(
            model,
            reference_version=parent.model.reference_version if is_monitored else parent.model.version,
            reference_weights=parent.model.reference_weights or parent.model.weights,
            comparison_fraction=COMPARISON_FRACTION,
        )
    return Manifest(
        model=model,
        kind=kind,
        parent_version=version - 1,
        source_version=0,
        epoch=0 if parent is None else parent.epoch,
        min_base_version=min_base_version,
        log_ends=(0,) * settings.shard_count if parent is None else parent.log_ends,
        tallies=(),
        update_rule=create_update_rule(settings.buffer_size),
        training_state=TrainingState(INITIAL_OPTIMIZER_STATE, training_weights, gate.validation),
        published_at=get_unix_time(),
    )


def create_reshaped_manifest(settings: AggregationConfig, parent: Manifest, shape: ModelShape) -> Manifest:
    weights = convert_weights(decode_manifest_weights(parent), parent.shape, shape)
    return create_manifest(settings, parent, VersionKind.SHAPE, parent.model.feature_space, weights, shape)


async def _advance_floors(record: VersionRecord, aged_before: float, records: RecordCache) -> VersionRecord:
    """Return `record` with the floors that follow from the versions published up to `aged_before`."""
    aged = None
    version = record.aged_version + 1
    while (newer := await records.fetch_successor(version)) and newer.cluster_time <= aged_before:
        aged, version = newer, newer.version + 1
    if aged is None:
        return record
    staleness_floor = max(record.staleness_floor, aged.version)
    expiry_floor = max(record.expiry_floor, aged.staleness_floor)
    oldest = await records.fetch_successor(staleness_floor) or record
    # The log must keep a round's comparisons for as long as a device can send another one in that round.
    retention_floor = min(expiry_floor, oldest.round_version or expiry_floor)
    return replace(
        record,
        aged_version=aged.version,
        aged_log_ends=aged.log_ends,
        staleness_floor=staleness_floor,
        expiry_floor=expiry_floor,
        # A version's range holds only lower base versions.
        expired_log_ends=(await records.require_record(retention_floor)).log_ends
        if retention_floor < record.version
        else record.expired_log_ends,
    )


async def has_aged_uploads(
    settings: AggregationConfig, store: Store, record: VersionRecord, cluster_time: float
) -> bool:
    """Return whether a successor of `record` would release uploads from their devices' daily quotas."""
    if record.aged_log_ends == record.log_ends:
        return False
    aged_before = cluster_time - settings.staleness_limit_seconds
    return (
        await _advance_floors(record, aged_before, RecordCache(store))
    ).aged_log_ends != record.aged_log_ends


def _create_record(draft: Draft, parent: VersionRecord | None, cluster_time: float) -> VersionRecord:
    manifest = draft.manifest
    zeros = (0,) * len(manifest.log_ends)
    # An epoch is its first version's number. Uploads on earlier ones may have been counted and lost.
    min_floor = manifest.epoch if manifest.kind is VersionKind.RESTORE and not draft.keeps_floors else 0
    return VersionRecord(
        version=manifest.model.version,
        epoch=manifest.epoch,
        range_epoch=parent.epoch if parent else 0,
        min_base_version=manifest.min_base_version,
        log_ends=manifest.log_ends,
        upload_counts=draft.upload_counts,
        privacy=manifest.model.privacy,
        cluster_time=cluster_time,
        aged_version=parent.aged_version if parent else 0,
        aged_log_ends=parent.aged_log_ends if parent else zeros,
        staleness_floor=max(parent.staleness_floor if parent else 0, manifest.min_base_version, min_floor),
        expiry_floor=max(parent.expiry_floor if parent else 0, min_floor),
        expired_log_ends=parent.expired_log_ends if parent else zeros,
        shape=manifest.shape,
        weight_count=get_layout(manifest.shape).weight_count,
        cohort_seed=manifest.model.cohort_seed,
        cohort_fraction=manifest.model.comparison_fraction,
        round_version=manifest.training.validation.round_version if manifest.model.candidate_weights else 0,
    )


async def require_manifest_readers(store: Store) -> None:
    await require_cluster_format(store, ClusterFormat.RELEASE_0_3, "publishing a version")


async def _encode_latest_record(store: Store, record: VersionRecord) -> dict[str, bytes]:
    """Return the writes that make `record` the latest, and extend receipts as far as every node allows.

    A gateway node that is stopped or cut off is not registered, and would call a tagged receipt invalid. So
    tags wait until the last version that was published during the upgrade has aged.
    """
    puts, encoded_version = {}, b"%d" % record.version
    if not (is_tagged := await store.get_value(FIRST_TAGGED_VERSION_KEY) is not None):
        has_outdated_node = await read_cluster_format(store) < ClusterFormat.RELEASE_0_4
        if record.version == 1 and not has_outdated_node:
            puts[HISTORY_ID_KEY] = get_random().randbytes(HISTORY_ID_SIZE)
        upgrade_version = int(await store.get_value(_UPGRADE_VERSION_KEY) or 0)
        is_tagged = not has_outdated_node and (
            record.version == 1 or 0 < upgrade_version <= record.aged_version
        )
        if is_tagged:
            puts[FIRST_TAGGED_VERSION_KEY] = encoded_version
        elif has_outdated_node or not upgrade_version:
            puts[_UPGRADE_VERSION_KEY] = encoded_version
    if is_tagged:
        format_version = UPLOAD_TAG_FORMAT
    else:
        has_history_id = HISTORY_ID_KEY in puts or await store.get_value(HISTORY_ID_KEY) is not None
        format_version = HISTORY_FORMAT if has_history_id else AGGREGATION_FORMAT
    return puts | {LATEST_KEY: encode_versioned(record, format_version)}


async def commit_version(
    settings: AggregationConfig,
    store: Store,
    draft: Draft,
    parent: VersionRecord | None,
    read_space_condition: SpaceConditionReader | None = None,
) -> Manifest | None:
    """Return what was published, or None if `parent` or a condition is superseded.

    This is a version's only commit point. The catalog never drops the latest version's feature space. Any
    other needs `read_space_condition`.
    """
    manifest = draft.manifest
    version, feature_space = manifest.model.version, manifest.model.feature_space
    is_restore = manifest.kind is VersionKind.RESTORE
    records = RecordCache(store)
    commit: Callable[..., Awaitable[bool]] = partial(
        commit_in_two_steps, store, immutable_key=get_manifest_key(version)
    )
    await require_manifest_readers(store)
    await wait_until_unix_time(version)
    while True:
        # The stored bytes are compared, because a record of an earlier release has fewer fields.
        latest_value = await store.get_value(LATEST_KEY)
        latest = None if latest_value is None else decode_versioned(latest_value, VersionRecord)
        if latest != (None if is_restore else parent):
            return None
        for key, value in draft.conditions.items():
            if await store.get_value(key) != value:
                return None
        space_condition = await read_space_condition(store, feature_space) if read_space_condition else {}
        if space_condition is None:
            raise VersionError(
                f"the catalog no longer keeps feature space {feature_space.hex()}, because later "
                "re-encodings superseded it; `splitrank versions` shows each version's space"
            )
        clock_value = await store.get_value(CLOCK_KEY)
        clock_seconds = 0.0 if clock_value is None else decode_versioned(clock_value, ClusterTime).seconds
        cluster_time = max(clock_seconds, parent.cluster_time if parent else 0.0)
        record = _create_record(draft, parent, cluster_time)
        record = await _advance_floors(record, cluster_time - settings.staleness_limit_seconds, records)
        puts = {
            CLOCK_KEY: encode_versioned(ClusterTime(cluster_time, version)),
            get_record_key(version): encode_versioned(record),
            get_manifest_key(version): encode_versioned(
                replace(manifest, tallies=tuple(map(omit_empty_last_field, manifest.tallies)))
            ),
        }
        puts |= {**draft.puts, **await _encode_latest_record(store, record)}
        if draft.packed_reports:
            puts[get_reports_key(version)] = draft.packed_reports
        if draft.encoded_alert is not None:
            puts[ALERT_KEY] = draft.encoded_alert
        expected = {LATEST_KEY: latest_value, CLOCK_KEY: clock_value, get_manifest_key(version): None}
        deleted_ranges = await list_expired_ranges(store, manifest)
        if draft.counters:
            counter_puts, expired_days = await encode_counter_changes(store, manifest, draft.counters)
            puts |= counter_puts
            deleted_ranges += expired_days
        if is_restore:  # No other attempt has the number of its epoch, so one step is enough.
            commit = store.commit
            puts |= await read_staged_writes(store)
            deleted_ranges.append(get_prefix_range(RESTORING_KEY))
        if await commit(
            expected={**expected, **space_condition, **draft.conditions},
            puts=puts,
            deleted_ranges=deleted_ranges,
        ):
            metrics.count_publication(manifest)
            logger.info("published version %d (%s)", version, manifest.kind)
            return manifest
        if await store.get_value(get_manifest_key(version)) is not None:
            return None
