"""Which segment files form each run. No I/O."""

from bisect import bisect_left
from collections.abc import Collection, Iterable, Sequence
from itertools import groupby
from typing import NamedTuple

from splitrank.aggregation.index.runs import compute_run_name, count_rows
from splitrank.aggregation.log_files import SegmentFile

_MAX_RUN_ROW_COUNT = 1 << 22
# A run that straddles the start of a quota's day counts as wholly inside it. With a twelfth of two days, that
# rarely brings a device's bound to its limit, which would cost reads.
_MIN_RUN_COUNT = 12


class FileGroup(NamedTuple):
    files: list[SegmentFile]
    is_saved: bool = False


def group_by_saved_runs(files: Sequence[SegmentFile], names: Collection[str]) -> list[FileGroup]:
    """Group the files that a saved run covers. Each other file is a group of its own."""
    groups, start = [], 0
    while start < len(files):
        ends = [
            end
            for name in names
            if name.startswith(prefix := f"{files[start].layout.first_sequence}-")
            for end in range(start + 1, len(files) + 1)
            if name.startswith(f"{prefix}{files[end - 1].layout.last_sequence}-")
            and name == compute_run_name(files[start:end])
        ]
        groups.append(FileGroup(list(files[start : (start := max(ends, default=start + 1))]), bool(ends)))
    return groups


def group_by_ends(files: Sequence[SegmentFile], last_sequences: Sequence[int]) -> list[FileGroup]:
    """Group the files by the first of the ascending `last_sequences` that they do not exceed."""
    groups = groupby(files, lambda file: bisect_left(last_sequences, file.layout.last_sequence))
    return [FileGroup(list(group)) for _, group in groups]


def merge_groups(groups: Iterable[FileGroup], total_row_count: int) -> list[FileGroup]:
    """Merge unsaved neighbors of similar size, so that a row is indexed about three times in all."""
    max_row_count = min(_MAX_RUN_ROW_COUNT, total_row_count // _MIN_RUN_COUNT)
    merged: list[FileGroup] = []
    for group in groups:
        while merged and not (merged[-1].is_saved or group.is_saved):
            earlier_count, row_count = count_rows(merged[-1].files), count_rows(group.files)
            if 2 * earlier_count > 3 * row_count or earlier_count + row_count > max_row_count:
                break
            group = FileGroup(merged.pop().files + group.files)
        merged.append(group)
    return merged
