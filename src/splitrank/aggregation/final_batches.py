"""The uploads in the last batches of each ended epoch, which verify the receipts for those batches.

A leader that is cut off keeps a batch that the majority then replaces by another with the same sequence. If
the majority's disks are lost or old, a recovery cannot tell that batch from an acknowledged one, and keeps
it. The position in a receipt then does not show which of the two was counted, but its upload tag does. A
receipt from before a cluster's upgrade has no tag, and is verified by a digest of its device.
"""

import contextlib
import re
import zlib
from collections.abc import AsyncIterator, Callable, Iterable, Mapping
from typing import NamedTuple

from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.segments import MissingBatchError
from splitrank.aggregation.uploads import ERASED_KIND, ROW_STRUCT, UploadTable
from splitrank.aggregation.version_records import LATEST_KEY, MAX_VERSION, RecordCache, VersionRecord
from splitrank.files.holders import FileLostError
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import Message, MessageT
from splitrank.protocol.receipts import UPLOAD_TAG_SIZE, LogPosition, compute_upload_tag
from splitrank.store.fencing import FENCE_PREFIX
from splitrank.store.interface import Store, StoreReader

_PREFIX = f"{LATEST_KEY}/final-batches/"
_TAGS_PREFIX = f"{LATEST_KEY}/final-tags/"  # Apart, because a node that predates a field refuses its record.
_FOLDED_KEY = f"{LATEST_KEY}/folded-batches"  # For each shard in a log group, a digest of the last one.
# In a log group, by the key of a batch: a resume kept it without knowing that it was committed.
_UNCOMMITTED_PREFIX = f"{FENCE_PREFIX}uncommitted/"
_SEGMENT_KEY_PATTERN = re.compile(rb"shards/[0-9]{4}/segments/[0-9]{16}")
# An append follows a committed head, so normally only a shard's last batch can be uncommitted.
_MAX_BATCH_COUNT = 4
_PAGE_LENGTH = 8
_MAX_EARLIER_FOLD_COUNT = 64  # Each may cost the read of a file.
_ERASED_DIGEST_MASK = 0xFF  # These bits identify no device, and still show most losses.


class FinalBatch(NamedTuple):
    """A set is empty if it was not recorded."""

    # Each upload's base version, and the CRC-32 of its device identifier.
    device_digests: frozenset[tuple[int, int]] = frozenset()
    upload_tags: frozenset[bytes] = frozenset()


FinalBatches = dict[tuple[int, int, int], FinalBatch]  # By epoch, shard and sequence.


class _ShardBatches(Message, frozen=True):
    epoch: int
    shard: int
    uploads_by_sequence: dict[int, list[tuple[int, int]]]


class _ShardTags(Message, frozen=True):
    epoch: int
    shard: int
    tags_by_sequence: dict[int, list[bytes]]


class _FoldedBatches(Message, frozen=True):
    digests: dict[int, bytes]


def is_batch_replaced(
    batches: FinalBatches, position: LogPosition, device_id: bytes, upload_tag: bytes
) -> bool | None:
    """Return whether the log kept another batch at `position` than the one with this device's upload.

    Return None if that is unknown, because the receipt has no tag and the digests are truncated or missing.
    """
    if (batch := batches.get((position.epoch, position.shard, position.batch_sequence))) is None:
        return False
    if upload_tag and batch.upload_tags:
        return upload_tag not in batch.upload_tags
    digest = zlib.crc32(device_id)
    if (position.base_version, digest) in batch.device_digests:
        return False
    may_match = (position.base_version, digest & _ERASED_DIGEST_MASK) in batch.device_digests
    return None if may_match or not batch.device_digests else True


def _list_upload_tags(uploads: UploadTable) -> list[bytes]:
    """An erased row begins with the digest from which its tag was cut."""
    return sorted(
        device_id[:UPLOAD_TAG_SIZE] if kind == ERASED_KIND else compute_upload_tag(device_id, upload_id)
        for device_id, upload_id, _, kind in ROW_STRUCT.iter_unpack(uploads.packed_rows)
    )


async def compute_batch_digest(log: ShardLog, sequence: int) -> bytes:
    """An erasure does not change it, and it identifies no device."""
    (segment,) = [each async for each in log.read_segments(sequence - 1, sequence)]
    return compute_digest(b"".join(_list_upload_tags(segment.uploads)))


async def _read_folded_digests(store: StoreReader) -> dict[int, bytes]:
    value = await store.get_value(_FOLDED_KEY)
    return decode_versioned(value, _FoldedBatches).digests if value else {}


async def encode_folded_batches(store: StoreReader, digests: Mapping[int, bytes]) -> dict[str, bytes]:
    """Return the writes for a version whose log ranges end with the batches of `digests`, by shard."""
    if not digests:
        return {}
    return {_FOLDED_KEY: encode_versioned(_FoldedBatches({**await _read_folded_digests(store), **digests}))}


async def _is_digest_of_earlier_fold(log: ShardLog, parent: VersionRecord, digest: bytes) -> bool:
    records, sequence, fold_count = RecordCache(log.control_store), parent.log_ends[log.shard], 0
    for version in reversed(range(parent.epoch or 1, parent.version)):
        if (log_end := (await records.require_record(version)).log_ends[log.shard]) < sequence:
            if (fold_count := fold_count + 1) > _MAX_EARLIER_FOLD_COUNT or not log_end:
                break
            if await compute_batch_digest(log, sequence := log_end) == digest:
                return True
    return False


async def mark_uncommitted_batches(store: Store, raft_entries: Iterable[bytes]) -> None:
    """Record the batches that `raft_entries` write, before a resume makes them look committed."""
    for key in sorted({key for entry in raft_entries for key in _SEGMENT_KEY_PATTERN.findall(entry)}):
        await store.commit(expected={}, puts={_UNCOMMITTED_PREFIX + key.decode(): b""})


async def has_folded_batches(log: ShardLog, parent: VersionRecord) -> bool:
    """Return whether a log in its own group has the very batches that `parent` folded.

    A fold by a release before 0.5.0 records no digest, and leaves an earlier one in place. Then a batch that
    another follows is known to be committed, and the last one must not be marked as uncommitted.
    """
    head, log_end = await log.read_head(), parent.log_ends[log.shard]
    if not head.deleted_sequence < log_end <= head.sequence:
        return head.deleted_sequence == log_end
    digest = (await _read_folded_digests(log.control_store)).get(log.shard)
    with contextlib.suppress(MissingBatchError, FileLostError):
        if await compute_batch_digest(log, log_end) == digest:
            return True
        if digest is None or await _is_digest_of_earlier_fold(log, parent, digest):
            return head.sequence > log_end or (
                head.upload_count == parent.upload_counts[log.shard]
                and await log.store.get_value(_UNCOMMITTED_PREFIX + log.get_segment_key(log_end)) is None
            )
    return False


async def record_final_batches(log: ShardLog, parent: VersionRecord, last_sequence: int) -> None:
    """Record the batches through `last_sequence`, which ends the epoch of `parent`.

    A batch that was folded is known to have been committed. One with an erased row gets no device digests.
    """
    after = max(parent.log_ends[log.shard], last_sequence - _MAX_BATCH_COUNT)
    record, tags = _ShardBatches(parent.epoch, log.shard, {}), _ShardTags(parent.epoch, log.shard, {})
    async for segment in log.read_segments(after, last_sequence):
        for sequence in range(segment.first_sequence, segment.last_sequence + 1):
            uploads = segment.slice_batches(sequence - 1, sequence).uploads
            tags.tags_by_sequence[sequence] = _list_upload_tags(uploads)
            if ERASED_KIND not in uploads.rows["kind"]:
                record.uploads_by_sequence[sequence] = sorted(
                    (base_version, zlib.crc32(device_id))
                    for device_id, _, base_version, _ in ROW_STRUCT.iter_unpack(uploads.packed_rows)
                )
    suffix = f"{parent.epoch:010}/{log.shard:04}"
    puts = {_PREFIX + suffix: encode_versioned(record)} if record.uploads_by_sequence else {}
    if tags.tags_by_sequence:
        await log.control_store.commit(
            expected={}, puts=puts | {_TAGS_PREFIX + suffix: encode_versioned(tags)}
        )


async def _read_records(
    store: StoreReader, prefix: str, record_type: type[MessageT], end_epoch: int
) -> AsyncIterator[tuple[str, MessageT]]:
    start_key = prefix
    while entries := await store.get_range(start_key, f"{prefix}{end_epoch:010}", _PAGE_LENGTH):
        for key, value in entries:
            yield key, decode_versioned(value, record_type)
        start_key = key + "\0"


async def read_final_batches(store: StoreReader, epoch: int) -> FinalBatches:
    """Return the recorded batches of the epochs before `epoch`."""
    batches = {
        (record.epoch, record.shard, sequence): FinalBatch(frozenset(uploads))
        async for _, record in _read_records(store, _PREFIX, _ShardBatches, epoch)
        for sequence, uploads in record.uploads_by_sequence.items()
    }
    async for _, tag_record in _read_records(store, _TAGS_PREFIX, _ShardTags, epoch):
        for sequence, tags in tag_record.tags_by_sequence.items():
            key = tag_record.epoch, tag_record.shard, sequence
            batches[key] = batches.get(key, FinalBatch())._replace(upload_tags=frozenset(tags))
    return batches


async def erase_device_digests(store: Store, last_sequences: Mapping[int, Mapping[bytes, int]]) -> None:
    """Truncate each device's digests through its batch in `last_sequences`, which is by shard and device."""
    sequences: dict[int, int] = {}  # By digest.
    for device_id, sequence in (item for each in last_sequences.values() for item in each.items()):
        digest = zlib.crc32(device_id)
        sequences[digest] = max(sequence, sequences.get(digest, 0))
    await _truncate_digests(
        store, MAX_VERSION + 1, lambda digest, sequence: sequence <= sequences.get(digest, 0)
    )


async def expire_device_digests(store: Store, latest: VersionRecord) -> None:
    """Truncate every digest once the logs no longer keep the uploads of the earlier epochs."""
    if 0 < latest.epoch < latest.expiry_floor:
        await _truncate_digests(store, latest.epoch, lambda *_: True)


async def _truncate_digests(store: Store, end_epoch: int, is_selected: Callable[[int, int], bool]) -> None:
    """`is_selected` takes a digest and the sequence of its batch."""
    async for key, _ in _read_records(store, _PREFIX, _ShardBatches, end_epoch):
        while value := await store.get_value(key):
            record = decode_versioned(value, _ShardBatches)
            for sequence, uploads in record.uploads_by_sequence.items():
                uploads[:] = sorted(
                    (version, digest & _ERASED_DIGEST_MASK if is_selected(digest, sequence) else digest)
                    for version, digest in uploads
                )
            if (encoded := encode_versioned(record)) == value:
                break
            await store.commit(expected={key: value}, puts={key: encoded})
