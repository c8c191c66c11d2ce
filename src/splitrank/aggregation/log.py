"""A shard's log in the store: its head, its segments and their seals.

Every append or seal is one commit that compares and sets the head. A new batch is a segment of its own;
sealing replaces a run of them by one segment, which keeps the key count and the rebuild time low.
"""

import contextlib
from bisect import bisect_right
from collections.abc import AsyncIterator, Sequence
from itertools import accumulate

import msgspec

from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.aggregation.uploads import UploadTable, concatenate_tables
from splitrank.aggregation.version_records import VersionRecord
from splitrank.environment import get_random
from splitrank.errors import SplitRankError
from splitrank.protocol.framing import Message
from splitrank.store.fencing import FencedStore, fence_store, register_log_incarnation
from splitrank.store.stores import Stores

MAX_SEGMENT_BATCH_COUNT = 1024
_MAX_SEAL_BYTES = 256 << 10
_SEQUENCE_END = 10**16 - 1
_PAGE_BYTES = 2 << 20
_MAX_PAGE_LENGTH = 64
_MAX_ERASURE_RANGE_COUNT = 1024


class MissingBatchError(SplitRankError):
    """The log lacks a requested batch, normally because retention has deleted it."""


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


class Segment(Message, frozen=True):
    """Consecutive batches, stored under the sequence of the last."""

    first_sequence: int
    batch_sizes: list[int]
    uploads: UploadTable

    def __post_init__(self) -> None:
        if min(self.batch_sizes, default=0) < 1 or sum(self.batch_sizes) != len(self.uploads):
            raise ValueError(f"batch_sizes must be positive and add up to {len(self.uploads)}")

    @property
    def last_sequence(self) -> int:
        return self.first_sequence + len(self.batch_sizes) - 1

    def slice_batches(self, after: int, through: int) -> "Segment":
        """Return the batches with a sequence in (after, through], of which there must be at least one."""
        start = max(after + 1 - self.first_sequence, 0)
        batch_sizes = self.batch_sizes[start : through + 1 - self.first_sequence]
        if len(batch_sizes) == len(self.batch_sizes):
            return self
        start_row = sum(self.batch_sizes[:start])
        uploads = self.uploads.slice_rows(start_row, start_row + sum(batch_sizes))
        return Segment(self.first_sequence + start, batch_sizes, uploads)


class BaseSum(Message, frozen=True):
    """The total of some uploads on one base version."""

    base_version: int
    delta_count: int
    comparison_count: int
    comparison_win_count: int
    integer_sum: list[int]
    training_delta_count: int = 0


class Seal(Message, frozen=True):
    """The totals of one sealed segment."""

    first_sequence: int
    last_sequence: int
    base_sums: list[BaseSum]


class Erasures(Message, frozen=True):
    """The segments that erasure has rewritten, from which aggregators correct their indexes."""

    count: int = 0
    latest_ranges: tuple[tuple[int, int], ...] = ()  # Each holds the batches in (after, through].


def merge_segments(segments: Sequence[Segment]) -> Segment:
    return Segment(
        segments[0].first_sequence,
        [size for segment in segments for size in segment.batch_sizes],
        concatenate_tables([segment.uploads for segment in segments]),
    )


class ShardLog:
    def __init__(self, stores: Stores, shard: int) -> None:
        self.shard = shard
        self.control_store = stores.control
        self.store = self._unfenced_store = stores.get_shard_store(shard)
        self._prefix = f"shards/{shard:04}/"
        self._head_key = f"{self._prefix}head"
        self._erasures_key = f"{self._prefix}erasures"
        self._barrier_key = f"{self._prefix}barrier"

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

    def _get_segment_key(self, sequence: int) -> str:
        return f"{self._prefix}segments/{sequence:016}"

    def _get_seal_key(self, sequence: int) -> str:
        return f"{self._prefix}seals/{sequence:016}"

    def _get_key_ranges(self, after: int, through: int) -> list[tuple[str, str]]:
        return [(get(after + 1), get(through + 1)) for get in (self._get_segment_key, self._get_seal_key)]

    async def read_head(self) -> Head:
        value = await self.store.get_value(self._head_key)
        return EMPTY_HEAD if value is None else decode_versioned(value, Head)

    async def read_segments(self, after: int, through: int) -> AsyncIterator[Segment]:
        """Yield exactly the batches in (after, through], even while they are being sealed."""
        page_length = 8
        while after < through:
            # etcd walks its index over the whole key range whatever the limit, so the range is bounded too.
            end = min(after + page_length * MAX_SEGMENT_BATCH_COUNT, through + MAX_SEGMENT_BATCH_COUNT)
            start_key = self._get_segment_key(after + 1)
            entries = await self.store.get_range(start_key, self._get_segment_key(end + 1), page_length)
            for _, value in entries or [(start_key, b"")]:
                segment = decode_versioned(value, Segment) if value else None
                if segment is None or segment.first_sequence > after + 1:
                    raise MissingBatchError(
                        f"batch {after + 1} of shard {self.shard} is no longer in the log"
                    )
                yield segment.slice_batches(after, through)
                after = segment.last_sequence
                if after >= through:
                    return
            page_length = min(_PAGE_BYTES // max(len(value) for _, value in entries), _MAX_PAGE_LENGTH)

    async def _read_next_segments(self, after: int, limit: int) -> list[Segment]:
        keys = self._get_segment_key(after + 1), self._get_segment_key(_SEQUENCE_END)
        return [decode_versioned(value, Segment) for _, value in await self.store.get_range(*keys, limit)]

    async def read_next_segment(self, after: int) -> Segment | None:
        """Return the whole stored segment that holds the first retained batch after `after`."""
        return next(iter(await self._read_next_segments(after, 1)), None)

    async def read_stored_segments(self, through: int) -> AsyncIterator[Segment]:
        """Yield whole segments up to batch `through`, with the expired batches that they still hold."""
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

    async def read_erasures(self) -> Erasures:
        value = await self.store.get_value(self._erasures_key)
        return Erasures() if value is None else decode_versioned(value, Erasures)

    async def replace_segment(
        self, head: Head, barrier: bytes | None, erasures: Erasures, parts: Sequence[Segment]
    ) -> bool:
        """Replace a segment, which was read after the other arguments, by `parts` with the same batches.

        They count as sealed from then on, so that no aggregator writes its own copy over them. A segment that
        is already sealed is replaced whatever the head is, so appends cannot starve an erasure. Retention may
        have deleted it meanwhile, and then deletes it again. `barrier` excludes an erasure that missed it.
        """
        after, through = parts[0].first_sequence - 1, parts[-1].last_sequence
        ranges = (*erasures.latest_ranges, (after, through))[-_MAX_ERASURE_RANGE_COUNT:]
        expected = {
            self._barrier_key: barrier,
            self._erasures_key: encode_versioned(erasures) if erasures.count else None,
        }
        puts = {self._get_segment_key(part.last_sequence): encode_versioned(part) for part in parts}
        puts[self._erasures_key] = encode_versioned(Erasures(erasures.count + 1, ranges))
        if through > head.sealed_sequence:
            expected[self._head_key] = encode_versioned(head)
            puts[self._head_key] = encode_versioned(msgspec.structs.replace(head, sealed_sequence=through))
        return await self.store.commit(expected=expected, puts=puts)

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
        await self.store.commit(expected={}, puts={}, deleted_ranges=self._get_key_ranges(0, through))

    async def append_batch(
        self, head: Head, next_head: Head, uploads: UploadTable, barrier: bytes | None = None
    ) -> Head | None:
        """Append `uploads`, if any, together with the floors and the retention of `next_head`.

        With nothing to write, a linearizable read establishes that `head` is current.
        """
        puts = {}
        if len(uploads):
            sequence = head.sequence + 1
            next_head = msgspec.structs.replace(
                next_head, sequence=sequence, upload_count=head.upload_count + len(uploads)
            )
            puts[self._get_segment_key(sequence)] = encode_versioned(
                Segment(sequence, [len(uploads)], uploads)
            )
        elif next_head == head:
            return head if await self.read_head() == head else None
        return await self._commit(head, next_head, puts, [], {self._barrier_key: barrier})

    async def seal_segment(self, head: Head, segment: Segment, base_sums: list[BaseSum]) -> Head | None:
        """Replace the batches of `segment` by `segment`, and store its totals."""
        first, last = segment.first_sequence, segment.last_sequence
        puts = {self._get_segment_key(last): encode_versioned(segment)}
        seal = encode_versioned(Seal(first, last, base_sums))
        if len(seal) <= _MAX_SEAL_BYTES:  # Without a seal, the publisher decodes the segment.
            puts[self._get_seal_key(last)] = seal
        replaced_ranges = (
            [(self._get_segment_key(first), self._get_segment_key(last))] if first < last else []
        )
        next_head = msgspec.structs.replace(head, sealed_sequence=last)
        return await self._commit(head, next_head, puts, replaced_ranges, {})

    async def start_epoch(self, epoch: int, parent: VersionRecord) -> Head:
        """Cut a restored log after the last batch that continues `parent`. Every aggregator must be fenced.

        The log and the versions may be from different moments. So the head may be behind `parent`, and a
        batch may have a base version that was lost.
        """
        end, upload_count = parent.log_ends[self.shard], parent.upload_counts[self.shard]
        with contextlib.suppress(MissingBatchError):
            async for segment in self.read_segments(end, _SEQUENCE_END):
                base_versions = segment.uploads.rows["base_version"]
                is_lost = (base_versions < parent.epoch) | (base_versions > parent.version)
                row_count = is_lost.argmax() if is_lost.any() else len(is_lost)
                batch_count = bisect_right(list(accumulate(segment.batch_sizes)), row_count)
                end, upload_count = end + batch_count, upload_count + sum(segment.batch_sizes[:batch_count])
                if end < segment.last_sequence:
                    break
        next_head = Head(epoch, end, end, end, upload_count, epoch, epoch)
        if (last := await self.read_next_segment(end)) and last.first_sequence <= end:
            puts = {self._get_segment_key(end): encode_versioned(last.slice_batches(0, end))}
        else:
            puts = {}
        await self.store.commit(
            expected={},
            puts={self._head_key: encode_versioned(next_head), **puts},
            deleted_ranges=self._get_key_ranges(end, _SEQUENCE_END - 1),
        )
        return next_head
