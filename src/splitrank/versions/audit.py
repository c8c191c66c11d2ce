"""Recomputing a version from the uploads in the log, without trusting the seals."""

import asyncio
from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import replace

from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.segments import MissingBatchError
from splitrank.aggregation.sums import Totals, sum_uploads
from splitrank.aggregation.uploads import ROW_DTYPE, RowArray, compute_device_keys
from splitrank.aggregation.version_records import RecordCache, VersionError
from splitrank.config.aggregation import AggregationConfig
from splitrank.model.shapes import convert_weights, decode_manifest_weights, get_layout
from splitrank.model.update_rule import INITIAL_OPTIMIZER_STATE, FoldResult
from splitrank.model.weights import carry_over_weights, create_starting_weights, encode_weights
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.versions import Manifest, VersionKind
from splitrank.store.interface import Store
from splitrank.store.stores import Stores
from splitrank.versions.counters import compute_counter_digest, get_digest_key
from splitrank.versions.folding import fold_totals
from splitrank.versions.gate import Release
from splitrank.versions.gated_manifests import (
    apply_fold,
    cancel_trial,
    carry_over_training,
    decode_training_weights,
    name_fit_source,
    renew_cohort,
    resume_monitoring,
)
from splitrank.versions.lineage import create_manifest
from splitrank.versions.manifests import require_manifest
from splitrank.versions.validation_records import load_validator
from splitrank.versions.voter_limits import read_applied_limit
from splitrank.versions.voter_share import read_voter_share


class AuditReport(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    kind: VersionKind
    is_match: bool
    mismatches: list[str]
    counted_upload_count: int
    stale_upload_count: int
    max_uploads_per_device: int
    published_digest: str  # Of the training weights, like the next.
    recomputed_digest: str


def _count_duplicates(rows: RowArray) -> int:
    identifiers = np.column_stack([rows["device_id"], rows["upload_id"]])
    hashes = np.bitwise_xor.reduce(identifiers, axis=1)
    sorted_hashes = np.sort(hashes)
    suspects = identifiers[np.isin(hashes, sorted_hashes[1:][sorted_hashes[1:] == sorted_hashes[:-1]])]
    return len(suspects) - len(np.unique(suspects, axis=0))


async def _recompute_weights(
    store: Store, manifest: Manifest, parent: Manifest, totals: Totals, records: RecordCache
) -> FoldResult:
    layout = get_layout(manifest.shape)
    match manifest.kind:
        case VersionKind.FOLD | VersionKind.RESTORE:
            return await fold_totals(totals, parent, manifest.update_rule, records)
        case VersionKind.INITIAL:
            is_earlier_release = isinstance(manifest.training_state, bytes)
            weights = layout.priors if is_earlier_release else create_starting_weights()
        case VersionKind.FEATURE_SPACE:
            weights = carry_over_weights(decode_training_weights(parent), layout.specs)
        case VersionKind.ROLLBACK | VersionKind.SHAPE:
            source = await require_manifest(store, manifest.source_version or manifest.parent_version)
            weights = convert_weights(decode_manifest_weights(source), source.shape, manifest.shape)
        case VersionKind.OVERRIDE:
            weights = decode_training_weights(manifest)
    return FoldResult(weights, INITIAL_OPTIMIZER_STATE)


async def _check_gate(
    store: Store, manifest: Manifest, parent: Manifest, training: FoldResult, release: Release
) -> bool:
    """Return whether the model and the recorded decision follow from `training`."""
    if isinstance(manifest.training_state, bytes):  # Earlier releases served every fold.
        return True
    kind, validation, validator = manifest.kind, manifest.training.validation, None
    if validation.set_name and not (validator := await load_validator(store, validation.set_name)):
        raise VersionError(
            f"cannot audit version {manifest.model.version}: later validation sets have replaced its own"
        )
    predecessor = None if kind is VersionKind.INITIAL else parent
    expected = create_manifest(
        AggregationConfig(), predecessor, kind, manifest.model.feature_space, training.weights, manifest.shape
    )
    model = replace(expected.model, version=manifest.model.version, privacy=manifest.model.privacy)
    expected = replace(expected, model=model, tallies=manifest.tallies)
    if kind in (VersionKind.FOLD, VersionKind.RESTORE):
        ends_round = validation.round_version == manifest.model.version
        voter_share = voter_limit = 1.0
        if ends_round and release > Release.V0_3:
            voter_limit = await read_applied_limit(store, manifest.model.version)
            voter_share = await read_voter_share(store, parent, manifest, voter_limit)
        expected = await asyncio.to_thread(
            apply_fold,
            expected,
            parent,
            training,
            validator,
            ends_round=ends_round,
            voter_share=voter_share,
            voter_limit=voter_limit,
            release=release,
        )
        if expected.model.reference_weights and manifest.model.cohort_seed != parent.model.cohort_seed:
            expected = renew_cohort(expected)
    elif kind is VersionKind.FEATURE_SPACE:
        if release is Release.V0_3:  # It dropped the reference.
            parent = replace(parent, model=replace(parent.model, reference_weights=b""))
        expected = carry_over_training(expected, parent)
    elif kind is VersionKind.ROLLBACK and release > Release.V0_3:
        expected = resume_monitoring(expected, await require_manifest(store, manifest.source_version))
    elif kind is VersionKind.OVERRIDE and validation.accepted_by in ("views", "orders"):
        expected = name_fit_source(expected, validation.accepted_by)
    if expected.model.candidate_weights and not validation.trial_version:
        expected = cancel_trial(expected)
    # These two depend on the machine's linear algebra library in their last digits.
    measurements = {"gain": validation.gain, "standard_error": validation.standard_error}
    return (
        expected.model == manifest.model
        and replace(expected.training.validation, **measurements) == validation
    )


async def _check_gate_of_any_release(
    store: Store, manifest: Manifest, parent: Manifest, training: FoldResult
) -> bool:
    """A manifest does not name the release that published it, but no earlier one applies a voter limit."""
    has_voter_limit = await read_applied_limit(store, manifest.model.version) != 1.0
    for release in [max(Release)] if has_voter_limit else reversed(Release):
        if await _check_gate(store, manifest, parent, training, release):
            return True
    return False


async def audit_version(
    stores: Stores, version: int, report_progress: Callable[[int, int], None] = lambda done, total: None
) -> AuditReport:
    """Compare `version` bit for bit with its recomputation. Progress is reported in uploads."""
    manifest = await require_manifest(stores.control, version)
    parent = await require_manifest(stores.control, manifest.parent_version or version)
    records, totals = RecordCache(stores.control), Totals()
    expected_count = sum(tally.upload_count for tally in manifest.tallies)
    upload_count = stale_count = duplicate_count = max_device_count = 0
    for shard, (after, through) in enumerate(zip(parent.log_ends, manifest.log_ends, strict=True)):
        packed_rows = bytearray()
        try:
            async for segment in ShardLog(stores, shard).read_segments(after, through):
                totals.add_sums(await sum_uploads(segment.uploads, records))
                packed_rows += segment.uploads.packed_rows
                upload_count += len(segment.uploads)
                report_progress(upload_count, expected_count)
        except MissingBatchError as error:
            raise MissingBatchError(
                f"cannot audit version {version}: {error}; retention deletes expired uploads"
            ) from error
        rows = np.frombuffer(packed_rows, ROW_DTYPE)
        stale_count += int((rows["base_version"] < manifest.min_base_version).sum())
        duplicate_count += _count_duplicates(rows)
        device_counts = np.unique(compute_device_keys(rows), return_counts=True)[1]
        max_device_count = max(max_device_count, int(device_counts.max(initial=0)))
    result = await _recompute_weights(stores.control, manifest, parent, totals, records)
    weights = encode_weights(result.weights, get_layout(manifest.shape).weight_count)
    counter_digest = await stores.control.get_value(get_digest_key(version))
    checks = {
        "the weights differ": weights == manifest.training.weights,
        "the weights digest differs": compute_digest(manifest.model.weights) == manifest.model.weights_digest,
        "the optimizer state differs": result.optimizer_state == manifest.training.optimizer_state,
        "the validation differs": await _check_gate_of_any_release(stores.control, manifest, parent, result),
        "the tallies differ": totals.list_tallies() == manifest.tallies,
        "the counters differ": compute_counter_digest(totals.list_sums()) == counter_digest,
        f"{duplicate_count} uploads appear more than once": duplicate_count == 0,
    }
    return AuditReport(
        version=version,
        kind=manifest.kind,
        is_match=all(checks.values()),
        mismatches=[mismatch for mismatch, holds in checks.items() if not holds],
        counted_upload_count=upload_count - stale_count,
        stale_upload_count=stale_count,
        max_uploads_per_device=max_device_count,
        published_digest=compute_digest(manifest.training.weights).hex(),
        recomputed_digest=compute_digest(weights).hex(),
    )
