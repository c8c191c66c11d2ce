"""Consecutive batches of a shard's log."""

from collections.abc import Sequence

from splitrank.aggregation.uploads import UploadTable, concatenate_tables
from splitrank.errors import SplitRankError
from splitrank.protocol.framing import Message

SEQUENCE_END = 10**16 - 1


class MissingBatchError(SplitRankError):
    """The log lacks a requested batch, normally because retention has deleted it."""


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


def merge_segments(segments: Sequence[Segment]) -> Segment:
    return Segment(
        segments[0].first_sequence,
        [size for segment in segments for size in segment.batch_sizes],
        concatenate_tables([segment.uploads for segment in segments]),
    )
