"""The outcome of an upload, from its receipt and the published versions. See `protocol.receipts`."""

import numpy as np

from splitrank.aggregation.final_batches import is_batch_replaced
from splitrank.aggregation.version_records import PAGE_LENGTH, RecordCache, VersionRecord
from splitrank.candidates.layout import Fragment
from splitrank.compilation import kernel
from splitrank.compilation.buffers import WRITER, write_bytes, write_slice
from splitrank.compilation.crypto import create_mac, verify_mac
from splitrank.compilation.fragments import (
    FragmentKey,
    FragmentTable,
    find_fragment,
    report_miss,
    require_fragment,
)
from splitrank.compilation.integers import MAX_INT64, bisect_range, get_integer, read_little_endian
from splitrank.compilation.memory import SPAN, Fields, Record, Span, define_record, view_array
from splitrank.protocol import receipts
from splitrank.protocol.digests import DIGEST_SIZE
from splitrank.protocol.messages import OutcomeStatus
from splitrank.protocol.receipts import HISTORY_ID_SIZE, RECEIPT_SIZE, UPLOAD_TAG_SIZE
from splitrank.versions.follower import VersionFollower

_PENDING, _COUNTED, _STALE, _LOST, _INVALID_RECEIPT = map(int, OutcomeStatus)
# A receipt has the position, possibly a marker and a `history_id`, the MAC, and possibly an upload tag.
_POSITION_END = receipts.POSITION.size
_MARKER_END = _POSITION_END + len(receipts.HISTORY_MARKER)
_HISTORY_END = _MARKER_END + HISTORY_ID_SIZE
_MARKER = int.from_bytes(receipts.HISTORY_MARKER, "little")
_NO_HISTORY_ID = -1
_UNKNOWN_REPLACEMENT = -1
_MAX_PAGE_BYTES = 16 << 20

_VERSION = define_record("version", "epoch", "range_epoch", "min_base_version")
_VERSION_PAGE = define_record(
    "shard_count", versions=SPAN, log_ends=SPAN
)  # The ends are by shard, then version.
OUTCOMES = define_record(
    "latest_version",
    "history_id",
    "is_established",  # During its first day, a cluster may be replaced by a restore of another history.
    "unverified_epoch",
    "last_final_epoch",  # Of the recorded final batches, or -1.
    mac=SPAN,
    short_mac=SPAN,  # For a receipt with a `history_id`.
    pages=SPAN,
    batch_fragments=SPAN,
    signed_content=SPAN,  # WRITER.
)


def _create_page(records: list[VersionRecord]) -> Record:
    shard_count = len(records[-1].log_ends)
    log_ends = np.array([(*each.log_ends, *[0] * shard_count)[:shard_count] for each in records], np.int64)
    versions = [(each.version, each.epoch, each.range_epoch, each.min_base_version) for each in records]
    return Record(
        _VERSION_PAGE,
        shard_count=shard_count,
        versions=np.array(versions, _VERSION),
        log_ends=log_ends.T.copy(),
    )


class OutcomeTable:
    """Owns the `record` that the kernels take as `outcomes`. They answer from memory."""

    def __init__(self, versions: VersionFollower, receipt_key: bytes, batch_fragments: FragmentTable) -> None:
        self._versions, self._batch_fragments = versions, batch_fragments
        self._pages = FragmentTable(_MAX_PAGE_BYTES)
        self._inputs: tuple[object, ...] = ()
        self._records: RecordCache | None = None
        self.record = Record(
            OUTCOMES,
            mac=create_mac(receipt_key, RECEIPT_SIZE - _POSITION_END),
            short_mac=create_mac(receipt_key, RECEIPT_SIZE - _HISTORY_END),
            pages=self._pages.record,
            batch_fragments=batch_fragments.record,
            signed_content=Record(WRITER, buffer=np.zeros(DIGEST_SIZE + RECEIPT_SIZE, np.uint8)),
        )

    def follow_versions(self) -> None:
        versions = self._versions
        if (inputs := (versions.latest_record, versions.unverified_epoch, versions.records)) == self._inputs:
            return
        if versions.records is not self._records:
            self._pages.clear_fragments()
        self._inputs, self._records, latest = inputs, versions.records, versions.latest_record
        self.record.set_fields(
            latest_version=versions.latest_version,
            history_id=int.from_bytes(versions.history_id, "little")
            if versions.history_id
            else _NO_HISTORY_ID,
            is_established=bool(latest and (latest.epoch or latest.aged_version)),
            unverified_epoch=versions.unverified_epoch,
            last_final_epoch=max((epoch for epoch, _, _ in versions.final_batches), default=-1),
        )

    def add_page(self, key: FragmentKey) -> None:
        """If it is not cached, outcomes are pending while it is loaded."""
        kind, page_index, version, _ = key
        if records := self._versions.records.get_cached_page(version):
            self._pages.add_fragment((kind, page_index, 0, 0), _create_page(records))
        else:
            self._versions.start_loading_page(page_index)
            self._batch_fragments.add_fragment((kind, page_index, 0, 0), b"")

    def add_replacement(self, key: FragmentKey, device_id: bytes, receipt: bytes) -> None:
        position, batches = receipts.parse_receipt(receipt), self._versions.final_batches
        assert position
        is_replaced = is_batch_replaced(batches, position, device_id, receipts.parse_upload_tag(receipt))
        replacement = _UNKNOWN_REPLACEMENT if is_replaced is None else is_replaced
        self._batch_fragments.add_fragment(key, np.array([replacement], np.int64))


@kernel
def _has_version(page: Span, version: int) -> bool:
    """Return whether the page has `version` or its successor."""
    if not page.length:
        return False
    return bool(view_array(view_array(page, _VERSION_PAGE)[0].versions, _VERSION)[-1].version >= version)


@kernel
def find_outcome(
    miss: Fields, outcomes: Fields, epoch: int, shard: int, sequence: int, base_version: int
) -> tuple[int, int]:
    """Return the fields of the Outcome at a LogPosition."""
    version = base_version + 1
    while version <= outcomes.latest_version:
        found = find_fragment(outcomes.pages, Fragment.VERSION_PAGE, version // PAGE_LENGTH, 0, 0)
        if not _has_version(found, version):
            if find_fragment(
                outcomes.batch_fragments, Fragment.VERSION_PAGE, version // PAGE_LENGTH, 0, 0
            ).address:
                break
            report_miss(miss, Fragment.VERSION_PAGE, version // PAGE_LENGTH, version, 0)
        page = view_array(found, _VERSION_PAGE)[0]
        if shard >= page.shard_count:
            return _INVALID_RECEIPT, 0
        records = view_array(page.versions, _VERSION)
        start = shard * len(records)
        index = bisect_range(page.log_ends, sequence - 1, start, start + len(records)) - start
        if index < len(records):
            if records[index].range_epoch != epoch:
                return _LOST, 0
            return _STALE if base_version < records[index].min_base_version else _COUNTED, records[
                index
            ].version
        if records[-1].epoch > epoch:
            return _LOST, 0
        version = records[-1].version + 1
    return _PENDING, 0


@kernel
def _is_signed(outcomes: Fields, mac: Span, device_id: Span, receipt: Span, mac_offset: int) -> bool:
    writer = view_array(outcomes.signed_content, WRITER)[0]
    writer.end = 0
    write_bytes(writer, device_id)
    write_slice(writer, receipt, 0, mac_offset)
    write_slice(writer, receipt, RECEIPT_SIZE, receipt.length)
    return verify_mac(mac, writer.buffer, writer.end, receipt, mac_offset)


@kernel
def _read_history_id(outcomes: Fields, device_id: Span, receipt: Span) -> tuple[int, bool]:
    """Also return whether this cluster's key signed the receipt for the device."""
    history_id = _NO_HISTORY_ID
    if read_little_endian(receipt, _POSITION_END, _MARKER_END - _POSITION_END) == _MARKER:
        history_id = read_little_endian(receipt, _MARKER_END, HISTORY_ID_SIZE)
        if _is_signed(outcomes, outcomes.short_mac, device_id, receipt, _HISTORY_END):
            return history_id, True
    if _is_signed(outcomes, outcomes.mac, device_id, receipt, _POSITION_END):
        return _NO_HISTORY_ID, True
    return history_id, False


@kernel
def resolve_receipt(
    miss: Fields, outcomes: Fields, device_id: Span, receipt: Span, job_index: int, receipt_index: int
) -> tuple[int, int]:
    """Return the fields of its Outcome."""
    if receipt.length != RECEIPT_SIZE and receipt.length != RECEIPT_SIZE + UPLOAD_TAG_SIZE:
        return _INVALID_RECEIPT, 0
    epoch, shard = read_little_endian(receipt, 0, 4), read_little_endian(receipt, 4, 2)
    sequence, base_version = read_little_endian(receipt, 6, 8), read_little_endian(receipt, 14, 4)
    history_id, is_signed = _read_history_id(outcomes, device_id, receipt)
    # An outcome follows from public manifests, so it reveals nothing if the signing key is unknown.
    if not is_signed and epoch > outcomes.unverified_epoch:
        return _INVALID_RECEIPT, 0
    if history_id != outcomes.history_id:
        return _LOST if outcomes.is_established else _PENDING, 0
    replacement = 0
    if epoch <= outcomes.last_final_epoch:
        table = outcomes.batch_fragments
        replacement = get_integer(
            require_fragment(miss, table, Fragment.REPLACED_BATCH, job_index, receipt_index, 0), 0
        )
        if replacement > 0:
            return _LOST, 0
    sequence = sequence if sequence >= 0 else MAX_INT64
    status, version = find_outcome(miss, outcomes, epoch, shard, sequence, base_version)
    if replacement == _UNKNOWN_REPLACEMENT and status in (_COUNTED, _STALE):
        return _PENDING, 0
    return status, version
