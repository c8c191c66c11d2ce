"""The rules that accept, acknowledge again or refuse each upload. No I/O.

Upload identifiers are compared in full, devices by 64 bits of their digest, and payloads by CRC-32, which is
exact for 1-byte payloads.

`max_pending_uploads_per_device` bounds one device's share of a version, and `max_daily_uploads_per_device`
its share of a day. Both count positions in the log, not rates, so they hold across failovers, and later
versions always release them.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.index.tail import Matches
from splitrank.aggregation.log import Head
from splitrank.aggregation.uploads import (
    COMPARISON_CHECKSUMS,
    ROW_STRUCT,
    RowArray,
    UploadTable,
    compute_device_keys,
)
from splitrank.aggregation.version_records import VersionRecord
from splitrank.model.quality_signal import is_in_cohort
from splitrank.privacy.randomizer import validate_payload
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.versions import ModelShape, PrivacyParameters


class UploadStatus(IntEnum):
    """Where several apply to an upload, the highest holds."""

    ACCEPTED = 0
    RATE_LIMITED = 1
    STORE_FULL = 2
    MALFORMED = 3
    UNKNOWN_VERSION = 4
    STALE = 5
    CONFLICT = 6
    DUPLICATE = 7
    EXPIRED = 8
    UNREADABLE = 9  # Only in a log with files, so no gateway of a release without them gets it.


class Quota(NamedTuple):
    """A device may have at most `upload_count` uploads in the batches after `after_sequence`."""

    after_sequence: int
    upload_count: int


class PayloadFormat(NamedTuple):
    privacy: PrivacyParameters
    weight_count: int


class Policy(NamedTuple):
    head: Head  # With the floors under which the verdicts will be committed.
    record_by_version: Mapping[int, VersionRecord]  # Holds each published base version of the table.
    quotas: tuple[Quota, ...]
    is_store_full: bool
    revoked_rows: Sequence[int] = ()  # Their devices have no quota.
    lost_versions: Sequence[int] = ()  # Base versions of the table above the floors that an epoch skipped.
    accepts_counters: bool = False


class Classification(NamedTuple):
    verdicts: NDArray[np.uint8]
    sequences: NDArray[np.int64]  # The batch of an accepted upload, or of a duplicate's original.


def _is_payload_valid(kind: int, payload: bytes, payload_format: PayloadFormat) -> bool:
    try:
        validate_payload(UploadKind(kind), payload, *payload_format)
    except (ProtocolError, ValueError):
        return False
    return True


def _classify_contents(uploads: UploadTable, policy: Policy) -> NDArray[np.uint8]:
    """Return the verdicts that follow from base version and payload alone."""
    rows = uploads.rows
    base_versions, base_indices = np.unique(rows["base_version"], return_inverse=True)
    records = list(map(policy.record_by_version.get, base_versions.tolist()))
    formats = [PayloadFormat(record.privacy, record.weight_count) if record else None for record in records]
    format_numbers = {payload_format: number for number, payload_format in enumerate(set(formats))}
    row_numbers = np.array([format_numbers[each] for each in formats], np.intp)[base_indices]
    verdicts = np.zeros(len(rows), np.uint8)
    for payload_format, number in format_numbers.items():
        mask = row_numbers == number
        if payload_format is None:
            verdicts[mask] = UploadStatus.UNKNOWN_VERSION
            continue
        contents = list(zip(rows["kind"][mask].tolist(), uploads.select_rows(mask).payloads, strict=True))
        if invalid := {
            content for content in set(contents) if not _is_payload_valid(*content, payload_format)
        }:
            verdicts[mask] = [UploadStatus.MALFORMED * (content in invalid) for content in contents]
    # An earlier release may fold the uploads on its own versions, and would omit this kind.
    if ungated_versions := [record.version for record in records if record and not record.has_gate]:
        is_training_delta = rows["kind"] == UploadKind.TRAINING_DELTA
        verdicts[is_training_delta & np.isin(rows["base_version"], ungated_versions)] = UploadStatus.MALFORMED
    if not policy.accepts_counters:  # A node of an earlier release would omit them.
        is_counter = rows["kind"] == UploadKind.COUNTER
        verdicts[is_counter & (verdicts == UploadStatus.ACCEPTED)] = UploadStatus.MALFORMED
    if policy.lost_versions:
        verdicts[np.isin(rows["base_version"], policy.lost_versions)] = UploadStatus.STALE
    # Version numbers start at 1, so base version 0 is unknown whatever the floors are.
    is_positive = rows["base_version"] > 0
    verdicts[is_positive & (rows["base_version"] < policy.head.staleness_floor)] = UploadStatus.STALE
    verdicts[is_positive & (rows["base_version"] < policy.head.expiry_floor)] = UploadStatus.EXPIRED
    return verdicts


def _classify_comparisons(
    rows: RowArray, matches: Matches, policy: Policy, verdicts: NDArray[np.uint8]
) -> None:
    """Refuse the new comparisons of devices that are outside the cohort, or have one in this round."""
    (row_indices,) = ((rows["kind"] == UploadKind.COMPARISON) & (verdicts == UploadStatus.ACCEPTED)).nonzero()
    if not len(row_indices):
        return
    first_ids: dict[bytes, bytes] = {}
    last_base_versions = np.zeros(len(rows), np.uint32)
    is_comparison = np.isin(matches.entries["checksum"], COMPARISON_CHECKSUMS)
    np.maximum.at(last_base_versions, matches.row_indices, is_comparison * matches.entries["base_version"])
    unpacked_rows = ROW_STRUCT.iter_unpack(rows[row_indices].tobytes())
    for index, (device_id, upload_id, version, _) in zip(row_indices.tolist(), unpacked_rows, strict=True):
        base = policy.record_by_version[version]
        has_cohort = base.cohort_seed or base.shape != ModelShape(1)  # Apps of 0.1.0 drew by themselves.
        if has_cohort and not is_in_cohort(device_id, version, base.cohort_seed, base.cohort_fraction):
            verdicts[index] = UploadStatus.MALFORMED
        elif base.round_version and (
            last_base_versions[index] >= base.round_version
            or first_ids.setdefault(device_id, upload_id) != upload_id
        ):
            verdicts[index] = UploadStatus.RATE_LIMITED


def _classify_repeated_devices(
    rows: RowArray,
    checksums: NDArray[np.uint32],
    allowances: NDArray[np.int64],
    verdicts: NDArray[np.uint8],
    comparison_verdicts: NDArray[np.uint8],
) -> None:
    """Judge, in table order, the rows of each device that appears more than once."""
    device_keys = compute_device_keys(rows)
    sorted_keys = np.sort(device_keys)
    repeated_keys = sorted_keys[1:][sorted_keys[1:] == sorted_keys[:-1]]
    if not len(repeated_keys):
        return
    (row_indices,) = (np.isin(device_keys, repeated_keys) & (verdicts < UploadStatus.CONFLICT)).nonzero()
    accepted_contents: dict[tuple[int, ...], tuple[int, int]] = {}
    accepted_counts: Counter[int] = Counter()
    for row_index, device_key, upload_id, *content in zip(
        row_indices.tolist(),
        device_keys[row_indices].tolist(),
        rows["upload_id"][row_indices].tolist(),
        rows["base_version"][row_indices].tolist(),
        checksums[row_indices].tolist(),
        strict=True,
    ):
        if (original := accepted_contents.get((device_key, *upload_id))) is not None:
            verdicts[row_index] = (
                UploadStatus.DUPLICATE if original == tuple(content) else UploadStatus.CONFLICT
            )
        elif verdicts[row_index] == UploadStatus.ACCEPTED:
            if accepted_counts[device_key] >= allowances[row_index]:
                verdicts[row_index] = UploadStatus.RATE_LIMITED
            elif comparison_verdicts[row_index] == UploadStatus.ACCEPTED:
                accepted_counts[device_key] += 1
                accepted_contents[device_key, *upload_id] = (content[0], content[1])


def classify_uploads(uploads: UploadTable, matches: Matches, policy: Policy) -> Classification:
    """Return the verdicts that hold if the accepted rows become the batch after `policy.head`."""
    rows, checksums = uploads.rows, uploads.compute_payload_checksums()
    allowances = np.minimum.reduce(
        [
            quota.upload_count
            - np.bincount(matches.row_indices[matches.sequences > quota.after_sequence], minlength=len(rows))
            for quota in policy.quotas
        ]
    )
    allowances[list(policy.revoked_rows)] = 0
    verdicts = _classify_contents(uploads, policy)
    verdicts[(verdicts == UploadStatus.ACCEPTED) & policy.is_store_full] = UploadStatus.STORE_FULL
    verdicts[(verdicts == UploadStatus.ACCEPTED) & (allowances <= 0)] = UploadStatus.RATE_LIMITED

    is_retry = (matches.entries["upload_id"] == rows["upload_id"][matches.row_indices]).all(axis=1)
    is_retry &= matches.sequences > policy.head.deleted_sequence
    retry_indices, originals = matches.row_indices[is_retry], matches.entries[is_retry]
    is_identical = originals["base_version"] == rows["base_version"][retry_indices]
    is_identical &= originals["checksum"] == checksums[retry_indices]
    retry_verdicts = np.where(is_identical, UploadStatus.DUPLICATE, UploadStatus.CONFLICT)
    verdicts[retry_indices] = np.maximum(verdicts[retry_indices], retry_verdicts)
    sequences = np.full(len(rows), policy.head.sequence + 1, np.int64)
    sequences[retry_indices] = matches.sequences[is_retry]
    for row_index, sequence, is_equal in matches.erased_originals:
        if sequence > policy.head.deleted_sequence:
            verdicts[row_index] = max(
                verdicts[row_index], UploadStatus.DUPLICATE if is_equal else UploadStatus.CONFLICT
            )
            sequences[row_index] = sequence
    for row_index in matches.unreadable_rows:
        if verdicts[row_index] < UploadStatus.CONFLICT:  # No row of the log can change a higher verdict.
            verdicts[row_index] = UploadStatus.UNREADABLE

    # The quotas precede the rules for comparisons, also where earlier rows of this table use them up.
    comparison_verdicts = verdicts.copy()
    _classify_comparisons(rows, matches, policy, comparison_verdicts)
    _classify_repeated_devices(rows, checksums, allowances, verdicts, comparison_verdicts)
    return Classification(
        np.where(verdicts == UploadStatus.ACCEPTED, comparison_verdicts, verdicts), sequences
    )
