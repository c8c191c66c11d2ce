"""A shard's log in the store: its head, its segments and their seals.

Every append or seal is one commit that compares and sets the head. A new batch is a segment of its own;
sealing replaces a run of them by one segment, which keeps the key count and the rebuild time low. Filing
later moves sealed segments into a file, in one commit. So a reader that misses a batch in the store's records
and then in its files knows that the log lacks it.
"""

import asyncio
import contextlib
from bisect import bisect_right
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from itertools import accumulate
from typing import cast

from msgspec.structs import replace

from splitrank.aggregation.encoding import FILED_FORMAT, decode_versioned, encode_versioned
from splitrank.aggregation.log_files import LogFiles, SegmentFile, decode_file_entry
from splitrank.aggregation.segment_files import SegmentFileReader, decode_segment_file, encode_segment_file
from splitrank.aggregation.segments import SEQUENCE_END, MissingBatchError, Segment
from splitrank.aggregation.uploads import UploadTable
from splitrank.aggregation.version_records import VersionRecord
from splitrank.environment import get_random
from splitrank.files.entries import FileEntry, get_key_range, get_pending_range
from splitrank.files.holders import FileLostError, FileUnavailableError, SpacePriority
from splitrank.protocol.framing import Message, omit_empty_last_field
from splitrank.store.fencing import FencedStore, fence_store, register_log_incarnation
from splitrank.store.stores import Stores

MAX_SEGMENT_BATCH_COUNT = 1024
_MAX_SEAL_BYTES = 256 << 10
_PAGE_BYTES = 2 << 20
_MAX_PAGE_LENGTH = 64
_MAX_ERASURE_RANGE_COUNT = 1024
# In place of the last filed segment. A release without files fails on it, instead of skipping their rows.
_FILED_MARKER = bytes([FILED_FORMAT])


class Head(Message, frozen=True):
    """No field ever decreases, so a head never returns to an earlier value."""

    epoch: int = 0
    sequence: int = 0  # Of the last batch.
    sealed_sequence: int = 0
    deleted_sequence: int = 0  # Batches up to this one no longer take part in deduplication.
    upload_count: int = 0  # Since the cluster was created.
    staleness_floor: int = 0
    expiry_floor: int = 0


EMPTY_HEAD = Head()


class BaseSum(Message, frozen=True):
    """The total of some uploads on one base version."""

    base_version: int
    delta_count: int
    comparison_count: int
    comparison_win_count: int
    integer_sum: list[int]
    training_delta_count: int = 0
    # The number of counters by payload. Encode a BaseSum with `omit_empty_last_field`.
    counters: dict[bytes, int] = {}  # noqa: RUF012


class Seal(Message, frozen=True):
    """The totals of one sealed segment."""

    first_sequence: int
    last_sequence: int
    base_sums: list[BaseSum]


class Rewrites(Message, frozen=True):
    """What erasure and filing have done. Each of their commits compares and changes this record."""

    erasure_count: int = 0
    # The batches in (after, through] of the latest erasures, from which aggregators correct their tails.
    erased_ranges: tuple[tuple[int, int], ...] = ()
    filed_sequence: int = 0

    def encode(self) -> bytes:
        """A release without files refuses the last field, so it cannot index or erase a log with files."""
        fields = self if self.filed_sequence else (self.erasure_count, self.erased_ranges)
        return encode_versioned(cast(Message, fields))

    def add_erasure(self, segments: Sequence[Segment]) -> "Rewrites":
        erased_range = segments[0].first_sequence - 1, segments[-1].last_sequence
        erased_ranges = (*self.erased_ranges, erased_range)[-_MAX_ERASURE_RANGE_COUNT:]
        return Rewrites(self.erasure_count + 1, erased_ranges, self.filed_sequence)


class _EndedEpochs(Message, frozen=True):
    last_sequences: dict[int, int]  # By epoch.


class ShardLog:
    def __init__(self, stores: Stores, shard: int) -> None:
        self.shard = shard
        self.control_store = stores.control
        self.store = self._unfenced_store = stores.get_shard_store(shard)
        self.key_prefix = f"shards/{shard:04}/"
        self._head_key = f"{self.key_prefix}head"
        self._rewrites_key = f"{self.key_prefix}erasures"
        self._epochs_key = f"{self.key_prefix}ended-epochs"
        self._barrier_key = f"{self.key_prefix}barrier"

    @property
    def files(self) -> LogFiles:
        return LogFiles(self.store, self.key_prefix)

    async def renew_fence(self) -> None:
        """Make later commits fail if the store group is erased or restored after this call."""
        self.store = await fence_store(self._unfenced_store)

    async def register_fence(self) -> None:
        """Call this after `renew_fence`, and before the first append."""
        if isinstance(self.store, FencedStore) and self._unfenced_store is not self.control_store:
            await register_log_incarnation(self.control_store, self.store, self.shard)

    async def check_fence(self) -> None:
        if isinstance(self.store, FencedStore):
            await self.store.check_incarnation()

    def get_segment_key(self, sequence: int) -> str:
        return f"{self.key_prefix}segments/{sequence:016}"

    def _get_seal_key(self, sequence: int) -> str:
        return f"{self.key_prefix}seals/{sequence:016}"

    def _get_key_ranges(self, after: int, through: int) -> list[tuple[str, str]]:
        return [(get(after + 1), get(through + 1)) for get in (self.get_segment_key, self._get_seal_key)]

    async def read_head(self) -> Head:
        value = await self.store.get_value(self._head_key)
        return EMPTY_HEAD if value is None else decode_versioned(value, Head)

    async def read_segments(self, after: int, through: int) -> AsyncIterator[Segment]:
        """Yield exactly the batches in (after, through], even while they are being sealed or filed.

        A listed file that is unreadable raises StoreUnavailableError, and never MissingBatchError.
        """
        page_length = 8
        while after < through:
            # etcd walks its index over the whole key range whatever the limit, so the range is bounded too.
            end = min(after + page_length * MAX_SEGMENT_BATCH_COUNT, through + MAX_SEGMENT_BATCH_COUNT)
            start_key, page_start = self.get_segment_key(after + 1), after
            entries = await self.store.get_range(start_key, self.get_segment_key(end + 1), page_length)
            for _, value in entries:
                segment = None if value == _FILED_MARKER else decode_versioned(value, Segment)
                if segment is None or segment.first_sequence > after + 1 or after >= through:
                    break
                yield segment.slice_batches(after, through)
                after = segment.last_sequence
            if after > page_start:
                page_length = min(_PAGE_BYTES // max(len(value) for _, value in entries), _MAX_PAGE_LENGTH)
                continue
            while after < through and (file := await self.files.find_file(after + 1)):
                for segment in await self.files.read_current(file, SegmentFileReader.read_segments):
                    if after < min(segment.last_sequence, through):
                        yield segment.slice_batches(after, through)
                        after = segment.last_sequence
                        await asyncio.sleep(0)  # The caller may compute for each segment.
            if after == page_start:
                raise MissingBatchError(f"batch {after + 1} of shard {self.shard} is no longer in the log")

    async def _read_next_segments(self, after: int, limit: int) -> list[Segment]:
        keys = self.get_segment_key(after + 1), self.get_segment_key(SEQUENCE_END)
        while entries := await self.store.get_range(*keys, limit):
            if values := [value for _, value in entries if value != _FILED_MARKER]:
                return [decode_versioned(value, Segment) for value in values]
            keys = f"{entries[-1][0]}\0", keys[1]
        return []

    async def read_next_segment(self, after: int) -> Segment | None:
        """Return the whole stored segment that holds the first unfiled, retained batch after `after`."""
        return next(iter(await self._read_next_segments(after, 1)), None)

    async def read_stored_segments(self, through: int) -> AsyncGenerator[Segment]:
        """Yield whole unfiled segments up to batch `through`, with the expired batches that they hold."""
        after = 0
        while after < through and (segments := await self._read_next_segments(after, 8)):
            for segment in segments:
                yield segment
            after = segment.last_sequence

    async def read_barrier(self) -> bytes | None:
        return await self.store.get_value(self._barrier_key)

    async def replace_barrier(self) -> None:
        """Make every append fail whose `barrier` was read before this call."""
        await self.store.commit(expected={}, puts={self._barrier_key: get_random().randbytes(16)})

    async def read_rewrites(self) -> Rewrites:
        value = await self.store.get_value(self._rewrites_key)
        return Rewrites() if value is None else decode_versioned(value, Rewrites)

    def _expect_rewrites(self, rewrites: Rewrites) -> dict[str, bytes | None]:
        return {self._rewrites_key: None if rewrites == Rewrites() else rewrites.encode()}

    async def replace_segment(
        self, head: Head, barrier: bytes | None, rewrites: Rewrites, parts: Sequence[Segment]
    ) -> bool:
        """Replace a segment, which was read after the other arguments, by `parts` with the same batches.

        They count as sealed from then on, so that no aggregator writes its own copy over them. A segment that
        is already sealed is replaced whatever the head is, so appends cannot starve an erasure. Retention may
        have deleted it meanwhile, and then deletes it again. `barrier` excludes an erasure that missed it.
        """
        expected = {self._barrier_key: barrier, **self._expect_rewrites(rewrites)}
        puts = {self.get_segment_key(part.last_sequence): encode_versioned(part) for part in parts}
        puts[self._rewrites_key] = rewrites.add_erasure(parts).encode()
        if (through := parts[-1].last_sequence) > head.sealed_sequence:
            expected[self._head_key] = encode_versioned(head)
            puts[self._head_key] = encode_versioned(replace(head, sealed_sequence=through))
        return await self.store.commit(expected=expected, puts=puts)

    async def file_segments(
        self,
        rewrites: Rewrites,
        segments: Sequence[Segment],
        folded_sequence: int,
        requires_all_holders: bool,
    ) -> bool:
        """Move the first unfiled segments, which are sealed and were read after `rewrites`, into a file.

        Retention deletes the first of them before any other. So its comparison keeps deleted rows, which an
        erasure no longer finds, from returning. Folded seals go too, because only a fold reads them.
        """
        layout, content = await asyncio.to_thread(encode_segment_file, segments)
        first_key, last_key = (self.get_segment_key(segments[index].last_sequence) for index in (0, -1))
        entry = await self.files.file_store.put_file(
            self.files.get_key(layout.last_sequence),
            content,
            metadata=encode_versioned(layout),
            expected={**self._expect_rewrites(rewrites), first_key: encode_versioned(segments[0])},
            puts={
                self._rewrites_key: replace(rewrites, filed_sequence=layout.last_sequence).encode(),
                last_key: _FILED_MARKER,
            },
            deleted_ranges=[
                (self.get_segment_key(0), last_key),
                (self._get_seal_key(0), self._get_seal_key(folded_sequence + 1)),
            ],
            priority=SpacePriority.LOW,
            requires_all_holders=requires_all_holders,
        )
        return entry is not None

    async def replace_file(self, file: SegmentFile, segments: Sequence[Segment]) -> bool:
        """Replace `file` by `segments` with the same batches, unless its entry has changed."""
        layout, content = await asyncio.to_thread(encode_segment_file, segments)
        rewrites = await self.read_rewrites()
        entry = await self.files.file_store.put_file(
            file.entry.key,
            content,
            metadata=encode_versioned(layout),
            replaces=file.entry,
            expected=self._expect_rewrites(rewrites),
            puts={self._rewrites_key: rewrites.add_erasure(segments).encode()},
            priority=SpacePriority.URGENT,
        )
        return entry is not None

    async def cancel_pending_files(self) -> None:
        """Make every file fail that is being sent, so that holders may delete their copies of it."""
        await self.store.commit(expected={}, puts={}, deleted_ranges=[get_pending_range(self.key_prefix)])

    async def _write_segments(self, segments: Sequence[Segment]) -> None:
        for segment in segments:
            puts = {self.get_segment_key(segment.last_sequence): encode_versioned(segment)}
            await self.store.commit(expected={}, puts=puts)

    async def write_file_as_segments(self, entry: FileEntry, content: bytes) -> None:
        """Restore a backup's file as records. Call `unfile_segments` afterwards, with an earlier batch."""
        await self._write_segments(decode_segment_file(decode_file_entry(entry).layout, content))

    async def read_seals(self, after: int, through: int) -> AsyncIterator[Seal]:
        """Yield the seals that lie wholly in (after, through]. They need not cover that range."""
        start_key, end_key = self._get_seal_key(after + 1), self._get_seal_key(through + 1)
        while start_key < end_key and (entries := await self.store.get_range(start_key, end_key, 32)):
            for _, value in entries:
                seal = decode_versioned(value, Seal)
                if seal.first_sequence > after:
                    yield seal
            start_key = self._get_seal_key(seal.last_sequence + 1)

    async def _commit(
        self,
        head: Head,
        next_head: Head,
        puts: dict[str, bytes],
        deleted_ranges: list[tuple[str, str]],
        expected: dict[str, bytes | None],
    ) -> Head | None:
        """Return `next_head` once it has replaced `head`, or None if `head` is out of date."""
        is_committed = await self.store.commit(
            expected={self._head_key: None if head == EMPTY_HEAD else encode_versioned(head), **expected},
            puts={self._head_key: encode_versioned(next_head), **puts},
            deleted_ranges=deleted_ranges,
        )
        return next_head if is_committed else None

    async def delete_segments(self, through: int) -> None:
        """Delete the segments that end by batch `through`, which is at most the head's `deleted_sequence`."""
        ranges = [*self._get_key_ranges(0, through), self.files.get_entry_range(0, through)]
        await self.store.commit(expected={}, puts={}, deleted_ranges=ranges)

    async def append_batch(
        self, head: Head, next_head: Head, uploads: UploadTable, barrier: bytes | None = None
    ) -> Head | None:
        """Append `uploads`, if any, together with the floors and the retention of `next_head`.

        With nothing to write, a linearizable read establishes that `head` is current.
        """
        puts = {}
        if len(uploads):
            sequence = head.sequence + 1
            next_head = replace(next_head, sequence=sequence, upload_count=head.upload_count + len(uploads))
            puts[self.get_segment_key(sequence)] = encode_versioned(
                Segment(sequence, [len(uploads)], uploads)
            )
        elif next_head == head:
            return head if await self.read_head() == head else None
        return await self._commit(head, next_head, puts, [], {self._barrier_key: barrier})

    async def seal_segment(self, head: Head, segment: Segment, base_sums: list[BaseSum]) -> Head | None:
        """Replace the batches of `segment` by `segment`, and store its totals."""
        first, last = segment.first_sequence, segment.last_sequence
        puts = {self.get_segment_key(last): encode_versioned(segment)}
        seal = encode_versioned(Seal(first, last, list(map(omit_empty_last_field, base_sums))))
        if len(seal) <= _MAX_SEAL_BYTES:  # Without a seal, the publisher decodes the segment.
            puts[self._get_seal_key(last)] = seal
        replaced_ranges = [(self.get_segment_key(first), self.get_segment_key(last))] if first < last else []
        next_head = replace(head, sealed_sequence=last)
        return await self._commit(head, next_head, puts, replaced_ranges, {})

    async def delete_lost_files(self, *, requires_answers: bool = False) -> None:
        """Delete the files that no holder has, so that the log lacks their batches. Only an epoch may.

        With `requires_answers`, raise FileUnavailableError while a silent holder may have the only copy.
        """
        for file in await self.files.list_files(0):
            try:
                await self.files.open_file(file).read_range(0, 1)
            except FileLostError:
                await self.files.delete_file(file)
            except FileUnavailableError:
                if requires_answers:
                    raise

    async def _cut_files(self, end: int) -> None:
        """Delete the files that end after batch `end`, and store their batches through `end` as segments.

        The last file goes first, so a repetition after an interruption cuts at the same batch.
        """
        files = await self.files.list_files(0)
        while files and files[-1].layout.last_sequence > end:
            after = (file := files.pop()).layout.first_sequence - 1
            with contextlib.suppress(FileLostError):
                await self._write_segments([segment async for segment in self.read_segments(after, end)])
            await self.files.delete_file(file)
        if (rewrites := await self.read_rewrites()).filed_sequence > end:
            puts, deleted_ranges = {}, [get_key_range(self._rewrites_key)]
            if files:
                rewrites = replace(rewrites, filed_sequence=files[-1].layout.last_sequence)
                marker_key = self.get_segment_key(rewrites.filed_sequence)
                puts, deleted_ranges = {self._rewrites_key: rewrites.encode(), marker_key: _FILED_MARKER}, []
            await self.store.commit(expected={}, puts=puts, deleted_ranges=deleted_ranges)

    async def unfile_segments(self, after: int) -> None:
        """Turn the files that begin after batch `after` into records. Every writer must be fenced."""
        for file in await self.files.list_files(after):
            await self._write_segments(await self.files.open_file(file).read_segments())
        await self._cut_files(after)

    async def _has_every_file(self, after: int) -> bool:
        """Return whether the listed files have every filed batch after `after`."""
        for file in await self.files.list_files(0):
            if file.layout.first_sequence <= after + 1:
                after = max(after, file.layout.last_sequence)
        return after >= (await self.read_rewrites()).filed_sequence

    async def read_ended_epochs(self) -> dict[int, int]:
        """Return the last sequence of each. Releases before 0.5.0 recorded none."""
        value = await self.store.get_value(self._epochs_key)
        return {} if value is None else decode_versioned(value, _EndedEpochs).last_sequences

    async def start_epoch(self, epoch: int, parent: VersionRecord, *, keeps_uploads: bool = False) -> Head:
        """Cut a restored log after the last batch that continues `parent`. Every aggregator must be fenced.

        The log and the versions may be from different moments. So the head may be behind `parent`, and a
        batch may have a base version that was lost, or belong to a lost epoch. With `keeps_uploads`, the
        floors stay as they are, provided that the log has every batch that a retry could repeat.
        """
        head, ended_epochs = await self.read_head(), await self.read_ended_epochs()
        end, upload_count = parent.log_ends[self.shard], parent.upload_counts[self.shard]
        await self.delete_lost_files(requires_answers=keeps_uploads)
        keeps_uploads &= head.deleted_sequence <= end <= head.sequence
        keeps_uploads = keeps_uploads and await self._has_every_file(head.deleted_sequence)
        max_end = SEQUENCE_END
        if head.epoch < parent.epoch or (head.epoch > parent.epoch and ended_epochs):
            max_end = ended_epochs.get(parent.epoch, end)
            keeps_uploads &= parent.epoch in ended_epochs
        # Only a log without a record of its epochs needs its rows to show which epoch they are from. In any
        # other, a base version before `parent.epoch` is that of a late upload after a resume, however old.
        is_epoch_unknown = head.epoch > parent.epoch and not ended_epochs
        min_base_version = min(parent.epoch, parent.expiry_floor) if is_epoch_unknown else 0
        with contextlib.suppress(MissingBatchError, FileLostError):
            async for segment in self.read_segments(end, max_end):
                base_versions = segment.uploads.rows["base_version"]
                is_lost = (base_versions < min_base_version) | (base_versions > parent.version)
                row_count = is_lost.argmax() if is_lost.any() else len(is_lost)
                batch_count = bisect_right(list(accumulate(segment.batch_sizes)), row_count)
                end, upload_count = end + batch_count, upload_count + sum(segment.batch_sizes[:batch_count])
                if end < segment.last_sequence:
                    break
        await self._cut_files(end)
        next_head = Head(epoch, end, end, end, upload_count, epoch, epoch)
        if keeps_uploads:
            next_head = replace(
                head, epoch=epoch, sequence=end, sealed_sequence=end, upload_count=upload_count
            )
        ended_epochs = {key: value for key, value in ended_epochs.items() if key < parent.epoch}
        if (last := await self.read_next_segment(end)) and last.first_sequence <= end:
            puts = {self.get_segment_key(end): encode_versioned(last.slice_batches(0, end))}
        else:
            puts = {}
        puts[self._epochs_key] = encode_versioned(_EndedEpochs({**ended_epochs, parent.epoch: end}))
        await self.store.commit(
            expected={},
            puts={self._head_key: encode_versioned(next_head), **puts},
            deleted_ranges=self._get_key_ranges(end, SEQUENCE_END - 1),
        )
        return next_head
