"""Segments: the stored form of one feature space's index. A snapshot and a delta have the same format.

Every item is in exactly one group of related items. Pages are copies of the best sellers, dealt into
ready-made slates. Decoding a segment copies nothing: its large fields are views of the mapped file.
"""

import struct
from bisect import bisect_left
from collections.abc import Mapping, Sequence
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

GROUP_DTYPE = np.dtype(
    [
        ("offset", "<u8"),
        ("length", "<u4"),
        ("region_set", "<u4"),
        ("item_count", "u1"),
        ("top_popularity", "u1"),
    ]
)
GROUP_ROW = struct.Struct("<QIIBB")
# An order of the item is answered from the `related_count` groups that start at `related_start`.
LOCATION_DTYPE = np.dtype(
    [("item_number", "<u4"), ("group_id", "<u4"), ("related_start", "<u4"), ("related_count", "<u4")]
)
LOCATION_ROW = struct.Struct("<IIII")
REMOVED_GROUP_ID = 2**32 - 1
OTHER_REGION = ""  # Stands for every region that no item names.
_MAX_EXCESS_COUNT = 7  # One less than the smallest filler.

Location = tuple[int, int, int, int]
EncodedGroup = tuple[memoryview, int, int, int]  # Content, region set, item count and top popularity.


class Page(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    """A little more than one slate of items, in order of priority. A slate takes one core and some fillers.

    One large group compresses better than several small ones, so the cores are prefixes of several lengths.
    """

    cores: tuple[tuple[memoryview, int], ...]  # Encoded groups and their item counts, longest first.
    fillers: tuple[tuple[memoryview, int], ...]  # Disjoint groups of the items after the longest core.
    item_numbers: bytes  # Little-endian u32.
    source_group_ids: bytes  # Little-endian u32: the group that holds each item.

    @property
    def item_count(self) -> int:
        return len(self.item_numbers) // 4

    @cached_property
    def selections(self) -> dict[int, tuple[memoryview, ...]]:
        """A cache of `select_groups`, by its argument."""
        return {}

    def select_groups(self, item_count: int) -> tuple[memoryview, ...]:
        """Return a core and fillers with at least `item_count` items, if the page has them, and few more."""
        groups, missing_count = [], item_count
        filler_count = sum(count for _, count in self.fillers)
        sufficient_cores = [
            core for core in self.cores if core[1] + filler_count >= item_count
        ] or self.cores[:1]
        fitting_cores = [core for core in sufficient_cores if core[1] <= item_count + _MAX_EXCESS_COUNT]
        for group, count in fitting_cores[:1] or sufficient_cores[-1:]:
            groups.append(group)
            missing_count -= count
        for group, count in self.fillers:
            filler_count -= count
            if missing_count > 0 and (
                count <= missing_count + _MAX_EXCESS_COUNT or filler_count < missing_count
            ):
                groups.append(group)
                missing_count -= count
        self.selections[item_count] = tuple(groups)
        return self.selections[item_count]

    @cached_property
    def overlapping_group_ids(self) -> frozenset[int]:
        return frozenset(memoryview(self.source_group_ids).cast("I"))


class Layout(msgspec.Struct, frozen=True, kw_only=True):
    """What a snapshot fixes for its deltas."""

    feature_space: bytes
    display_dictionary: bytes
    first_new_group_id: int  # This group and later ones hold items added since the previous snapshot.
    related_ranges: dict[int, tuple[int, int]]  # For the orders of an added item, by category bucket.


class Segment(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    layout: Layout | None  # Present in a snapshot.
    region_sets: tuple[tuple[str, ...], ...]  # Appended to those of earlier segments.
    pages: dict[str, list[Page | None]]  # By region; None keeps the page of an earlier segment.
    group_ids: memoryview  # Ascending u32.
    group_rows: memoryview
    group_data: memoryview
    item_keys: memoryview  # Ascending u64.
    locations: memoryview
    key_directory: memoryview  # u32: index of the first key with each value of the top bits.
    key_shift: int

    @cached_property
    def _key_tables(self) -> tuple[memoryview, memoryview]:
        return self.item_keys.cast("Q"), self.key_directory.cast("I")

    def find_location(self, item_key: int) -> Location | None:
        keys, directory = self._key_tables
        bucket = item_key >> self.key_shift
        end = directory[bucket + 1]
        index = bisect_left(keys, item_key, directory[bucket], end)
        if index < end and keys[index] == item_key:
            return LOCATION_ROW.unpack_from(self.locations, index * LOCATION_ROW.size)
        return None

    def get_group(self, row_index: int) -> EncodedGroup:
        offset, length, region_set, item_count, top_popularity = GROUP_ROW.unpack_from(
            self.group_rows, row_index * GROUP_ROW.size
        )
        return self.group_data[offset : offset + length], region_set, item_count, top_popularity


def create_segment(
    *,
    layout: Layout | None = None,
    region_sets: Sequence[tuple[str, ...]] = (),
    pages: dict[str, list[Page | None]] | None = None,
    groups: Mapping[int, EncodedGroup] | None = None,
    item_keys: Sequence[int] | NDArray[np.uint64] = (),
    locations: Sequence[Location] | NDArray[np.void] = (),
) -> Segment:
    """Of equal `item_keys`, the first is kept."""
    sorted_groups = sorted((groups or {}).items())
    rows = np.array([(0, len(group[0]), *group[1:]) for _, group in sorted_groups], GROUP_DTYPE)
    rows["offset"] = np.cumsum(rows["length"], dtype=np.uint64) - rows["length"]
    sorted_keys, order = np.unique(np.asarray(item_keys, np.uint64), return_index=True)
    bucket_bits = max(len(sorted_keys).bit_length() - 2, 1)
    bucket_sizes = np.bincount(
        (sorted_keys >> (64 - bucket_bits)).astype(np.intp), minlength=1 << bucket_bits
    )
    return Segment(
        layout=layout,
        region_sets=tuple(region_sets),
        pages=pages or {},
        group_ids=_view_bytes(np.array([group_id for group_id, _ in sorted_groups], "<u4")),
        group_rows=_view_bytes(rows),
        group_data=memoryview(b"".join(group[0] for _, group in sorted_groups)),
        item_keys=_view_bytes(sorted_keys),
        locations=_view_bytes(np.asarray(locations if len(locations) else [], LOCATION_DTYPE)[order]),
        key_directory=_view_bytes(np.cumsum(np.append(0, bucket_sizes)).astype("<u4")),
        key_shift=64 - bucket_bits,
    )


def _view_bytes(array: NDArray[np.generic]) -> memoryview:
    return memoryview(array.tobytes())


def encode_segment(segment: Segment) -> bytes:
    return msgspec.msgpack.encode(segment)


def decode_segment(blob: bytes | memoryview) -> Segment:
    return msgspec.msgpack.decode(blob, type=Segment)


def merge_pages(segments: Sequence[Segment]) -> dict[str, list[Page | None]]:
    pages: dict[str, list[Page | None]] = {}
    for segment in segments:
        for region, new_pages in segment.pages.items():
            old_pages = dict(enumerate(pages.get(region, ())))
            pages[region] = [page or old_pages.get(index) for index, page in enumerate(new_pages)]
    return pages


def merge_deltas(deltas: Sequence[Segment]) -> Segment:
    """Return one delta with the effect of `deltas`, which are ordered from oldest to newest."""
    return create_segment(
        region_sets=[region_set for delta in deltas for region_set in delta.region_sets],
        pages=merge_pages(deltas),
        groups={
            group_id: delta.get_group(row_index)
            for delta in deltas
            for row_index, group_id in enumerate(delta.group_ids.cast("I"))
        },
        item_keys=np.frombuffer(b"".join(delta.item_keys for delta in reversed(deltas)), "<u8"),
        locations=np.frombuffer(b"".join(delta.locations for delta in reversed(deltas)), LOCATION_DTYPE),
    )
