"""Building a version from its parent, and the compare-and-set that publishes it."""

import logging
import time
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.aggregation import metrics
from splitrank.aggregation.encoding import decode_message, encode_message
from splitrank.aggregation.heads import check_shard_count
from splitrank.aggregation.version_records import (
    LATEST_KEY,
    RESTORED_KEY,
    RecordCache,
    VersionError,
    VersionRecord,
    get_record_key,
    read_latest_record,
)
from splitrank.config.aggregation import AggregationConfig
from splitrank.model.quality_signal import COMPARISON_FRACTION, QUALITY_WINDOW, select_reference_version
from splitrank.model.update_rule import INITIAL_OPTIMIZER_STATE, create_update_rule
from splitrank.model.weights import FEATURE_SCHEMA, encode_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.versions import Manifest, Mechanism, Model, VersionKind
from splitrank.store.interface import Store
from splitrank.versions.clock import CLOCK_KEY, ClusterTime
from splitrank.versions.manifests import get_manifest_key, read_manifests, require_manifest

logger = logging.getLogger(__name__)


class Version(NamedTuple):
    manifest: Manifest
    record: VersionRecord


def check_feature_schema(manifest: Manifest) -> Manifest:
    """Return `manifest` if this release has the priors, bounds and weight layout that it was made with."""
    if manifest.model.feature_schema != FEATURE_SCHEMA:
        raise VersionError(
            f"version {manifest.model.version} has feature schema {manifest.model.feature_schema}, but this "
            f"release has {FEATURE_SCHEMA}; run the SplitRank release that published it"
        )
    return manifest


async def read_parent(settings: AggregationConfig, store: Store, key: str = LATEST_KEY) -> Version:
    if (record := await read_latest_record(store, key)) is None:
        raise VersionError("no version is published yet; import a catalog with `splitrank catalog import`")
    check_shard_count(settings, record)
    return Version(check_feature_schema(await require_manifest(store, record.version)), record)


def create_manifest(
    settings: AggregationConfig,
    parent: Manifest | None,
    kind: VersionKind,
    feature_space: bytes,
    weights: NDArray[np.floating],
) -> Manifest:
    """Return the successor of `parent` with an empty log range, which needs no shard to be available."""
    version = 1 if parent is None else parent.model.version + 1
    encoded_weights = encode_weights(weights)
    raises_floor = kind in (VersionKind.ROLLBACK, VersionKind.FEATURE_SPACE)
    model = Model(
        version=version,
        feature_space=feature_space,
        feature_schema=FEATURE_SCHEMA,
        weights=encoded_weights,
        weights_digest=compute_digest(encoded_weights),
        privacy=replace(
            DEFAULT_PRIVACY, mechanism=Mechanism[settings.mechanism.upper()], epsilon=settings.epsilon
        ),
        reference_version=0,
        reference_weights=b"",
        comparison_fraction=0.0,
    )
    return Manifest(
        model=model,
        kind=kind,
        parent_version=version - 1,
        source_version=0,
        epoch=0 if parent is None else parent.epoch,
        min_base_version=version if parent is None or raises_floor else parent.min_base_version,
        log_ends=(0,) * settings.shard_count if parent is None else parent.log_ends,
        tallies=(),
        update_rule=create_update_rule(settings.buffer_size),
        optimizer_state=INITIAL_OPTIMIZER_STATE,
        published_at=time.time(),
    )


async def _advance_floors(record: VersionRecord, aged_before: float, records: RecordCache) -> VersionRecord:
    """Return `record` with the floors that follow from the versions published up to `aged_before`."""
    aged = None
    version = record.aged_version + 1
    while (newer := await records.fetch_successor(version)) and newer.cluster_time <= aged_before:
        aged, version = newer, newer.version + 1
    if aged is None:
        return record
    expiry_floor = max(record.expiry_floor, aged.staleness_floor)
    return replace(
        record,
        aged_version=aged.version,
        aged_log_ends=aged.log_ends,
        staleness_floor=max(record.staleness_floor, aged.version),
        expiry_floor=expiry_floor,
        # A version's range holds only lower base versions.
        expired_log_ends=(await records.require_record(expiry_floor)).log_ends
        if expiry_floor < record.version
        else record.expired_log_ends,
    )


def _create_record(
    manifest: Manifest, parent: VersionRecord | None, upload_counts: tuple[int, ...], cluster_time: float
) -> VersionRecord:
    zeros = (0,) * len(manifest.log_ends)
    return VersionRecord(
        version=manifest.model.version,
        epoch=manifest.epoch,
        range_epoch=parent.epoch if parent else 0,
        min_base_version=manifest.min_base_version,
        log_ends=manifest.log_ends,
        upload_counts=upload_counts,
        privacy=manifest.model.privacy,
        cluster_time=cluster_time,
        aged_version=parent.aged_version if parent else 0,
        aged_log_ends=parent.aged_log_ends if parent else zeros,
        # An epoch is its first version's number. Uploads on earlier ones may have been counted and lost.
        staleness_floor=max(
            parent.staleness_floor if parent else 0, manifest.min_base_version, manifest.epoch
        ),
        expiry_floor=max(parent.expiry_floor if parent else 0, manifest.epoch),
        expired_log_ends=parent.expired_log_ends if parent else zeros,
    )


async def _attach_reference(manifest: Manifest, store: Store) -> Manifest:
    """Return `manifest` with the known-good version that devices compare it with, if it has one."""
    first_version = max(manifest.parent_version - QUALITY_WINDOW + 1, 1)
    window = await read_manifests(store, first_version, QUALITY_WINDOW)
    if not (reference_version := select_reference_version(manifest.kind, window)):
        return manifest
    model = replace(
        manifest.model,
        reference_version=reference_version,
        reference_weights=(await require_manifest(store, reference_version)).model.weights,
        comparison_fraction=COMPARISON_FRACTION,
    )
    return replace(manifest, model=model)


async def commit_version(
    settings: AggregationConfig,
    store: Store,
    manifest: Manifest,
    parent: VersionRecord | None,
    upload_counts: tuple[int, ...],
) -> Manifest | None:
    """Return what was published, or None if `parent` is superseded. This is a version's only commit point."""
    manifest = await _attach_reference(manifest, store)
    version = manifest.model.version
    is_restore = manifest.kind is VersionKind.RESTORE
    expected_latest = None if parent is None or is_restore else encode_message(parent)
    records = RecordCache(store)
    while await store.get_value(LATEST_KEY) == expected_latest:
        clock_value = await store.get_value(CLOCK_KEY)
        clock_seconds = 0.0 if clock_value is None else decode_message(clock_value, ClusterTime).seconds
        cluster_time = max(clock_seconds, parent.cluster_time if parent else 0.0)
        record = _create_record(manifest, parent, upload_counts, cluster_time)
        record = await _advance_floors(record, cluster_time - settings.staleness_limit_seconds, records)
        if await store.commit(
            expected={LATEST_KEY: expected_latest, CLOCK_KEY: clock_value, get_manifest_key(version): None},
            puts={
                LATEST_KEY: encode_message(record),
                CLOCK_KEY: encode_message(ClusterTime(cluster_time, version)),
                get_record_key(version): encode_message(record),
                get_manifest_key(version): encode_message(manifest),
            },
            deleted_ranges=[(RESTORED_KEY, f"{RESTORED_KEY}0")] if is_restore else [],
        ):
            metrics.count_publication(manifest)
            logger.info("published version %d (%s)", version, manifest.kind)
            return manifest
        if expected_latest is None and await store.get_value(get_manifest_key(version)) is not None:
            break
    return None
