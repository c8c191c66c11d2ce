"""The quality signal's records in the store: which device sent each comparison report of a small version.

They are kept apart from the manifests, which are public, and only for the signal's window.
"""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.uploads import compute_device_keys, convert_device_ids
from splitrank.aggregation.version_records import MAX_VERSION, RecordCache, VersionRecord
from splitrank.environment import get_random
from splitrank.model.quality_signal import (
    MAX_LISTED_DELTA_COUNT,
    MAX_LISTED_REPORT_COUNT,
    QUALITY_WINDOW,
    REPORT_DTYPE,
    QualitySignal,
    StoredAlert,
    assess_quality,
)
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.versions import Manifest
from splitrank.store.interface import Store
from splitrank.store.stores import Stores
from splitrank.versions.manifests import require_manifest

ALERT_KEY = "versions/alert"  # A StoredAlert, or no bytes.
_RETAINED_VERSION_COUNT = QUALITY_WINDOW + 8  # A reader may be a few versions behind.


def get_reports_key(version: int) -> str:
    return f"versions/reports/{version:010}"


async def list_expired_ranges(store: Store, manifest: Manifest) -> list[tuple[str, str]]:
    """Return the key ranges that the publication of `manifest` deletes. An epoch skips version numbers."""
    last, count = manifest, _RETAINED_VERSION_COUNT
    while last.epoch and (epoch_count := last.model.version - last.epoch + 1) < count:
        first = last if epoch_count == 1 else await require_manifest(store, last.epoch)
        last, count = await require_manifest(store, first.parent_version), count - epoch_count
    first_version = last.model.version - count + 1
    return [(get_reports_key(0), get_reports_key(first_version))] if first_version > 1 else []


def _select_repeated_reports(reports: NDArray[np.void]) -> NDArray[np.void]:
    """Return the reports of the devices that sent the most, if they sent several, in their order."""
    _, indexes, counts = np.unique(reports["device_key"], return_inverse=True, return_counts=True)
    rows = np.lexsort((indexes, -counts[indexes]))[:MAX_LISTED_REPORT_COUNT]
    return reports[np.sort(rows[counts[indexes[rows]] > 1])]


async def list_reports(stores: Stores, parent: Manifest, manifest: Manifest) -> bytes:
    """Return the comparison reports in the log range of `manifest`, as rows of REPORT_DTYPE.

    Of a version with many, only those of devices that sent several are listed. A trial has none of these.
    """
    report_count = sum(tally.comparison_count for tally in manifest.tallies)
    delta_count = sum(tally.delta_count for tally in manifest.tallies)
    is_large = report_count > MAX_LISTED_REPORT_COUNT
    if (
        not report_count
        or delta_count > MAX_LISTED_DELTA_COUNT
        or (is_large and not parent.model.reference_weights)
    ):
        return b""
    packed_reports = b""
    for shard, (after, through) in enumerate(zip(parent.log_ends, manifest.log_ends, strict=True)):
        async for segment in ShardLog(stores, shard).read_segments(after, through):
            comparisons = segment.uploads.select_rows(segment.uploads.rows["kind"] == UploadKind.COMPARISON)
            reports = np.empty(len(comparisons), REPORT_DTYPE)
            reports["device_key"] = compute_device_keys(comparisons.rows)
            reports["base_version"] = comparisons.rows["base_version"]
            reports["is_win"] = [payload[0] for payload in comparisons.payloads]
            packed_reports += reports[reports["base_version"] >= parent.min_base_version].tobytes()
    if is_large:
        return _select_repeated_reports(np.frombuffer(packed_reports, REPORT_DTYPE)).tobytes()
    return packed_reports


async def _fetch_parent_record(records: RecordCache, reports_key: str) -> VersionRecord:
    record = await records.require_record(int(reports_key.rpartition("/")[2]))
    if record.version == record.epoch:
        return await records.require_record(
            (await require_manifest(records.store, record.epoch)).parent_version
        )
    return await records.require_record(record.version - 1)


async def anonymize_reports(store: Store, last_sequences: Mapping[int, Mapping[bytes, int]]) -> None:
    """Give the listed reports of each device one random key, which leaves the signal unchanged.

    `last_sequences` is by shard and device. A version whose log range begins after it keeps its key.
    """
    replacements = {
        key: (get_random().getrandbits(32), shard, sequence)
        for shard, sequences in sorted(last_sequences.items())
        for key, sequence in zip(
            convert_device_ids(sequences).astype(np.uint32).tolist(), sequences.values(), strict=True
        )
    }
    records = RecordCache(store)
    key_range = get_reports_key(0), get_reports_key(MAX_VERSION + 1)
    value: bytes | None
    for key, value in await store.get_range(*key_range, 2 * _RETAINED_VERSION_COUNT):
        while value:
            reports = np.frombuffer(value, REPORT_DTYPE).copy()
            for index, device_key in enumerate(reports["device_key"].tolist()):
                if device_key in replacements:
                    random_key, shard, last_sequence = replacements[device_key]
                    if last_sequence > (await _fetch_parent_record(records, key)).log_ends[shard]:
                        reports["device_key"][index] = random_key
            if reports.tobytes() == value or await store.commit(
                expected={key: value}, puts={key: reports.tobytes()}
            ):
                break
            value = await store.get_value(key)


async def read_packed_reports(store: Store, manifests: Sequence[Manifest]) -> bytes:
    if not manifests:
        return b""
    start_key = get_reports_key(manifests[0].model.version)
    end_key = get_reports_key(manifests[-1].model.version + 1)
    return b"".join(value for _, value in await store.get_range(start_key, end_key, len(manifests)))


async def read_stored_alert(store: Store) -> StoredAlert | None:
    value = await store.get_value(ALERT_KEY)
    return msgspec.msgpack.decode(value, type=StoredAlert) if value else None


def encode_alert(stored_alert: StoredAlert | None) -> bytes:
    return msgspec.msgpack.encode(stored_alert) if stored_alert else b""


async def read_quality_signal(store: Store, manifests: Sequence[Manifest]) -> QualitySignal:
    """Return the signal of the last of `manifests`, which are the latest QUALITY_WINDOW."""
    return assess_quality(
        manifests, await read_packed_reports(store, manifests), await read_stored_alert(store)
    )
