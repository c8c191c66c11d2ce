"""One feature space at one revision: a snapshot seen through its deltas."""

import asyncio
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.blobs import BlobReference, BlobStore
from splitrank.catalog.segments import (
    GROUP_DTYPE,
    REMOVED_GROUP_ID,
    EncodedGroup,
    Location,
    Segment,
    decode_segment,
    merge_pages,
)
from splitrank.protocol.groups import DisplayFields, decode_display_block, decode_groups
from splitrank.protocol.items import ItemArray

_ROW_BITS = 26
_ROW_MASK = (1 << _ROW_BITS) - 1


class SpaceView:
    """Immutable. Its only private table has four bytes for each group; the rest is in the segments."""

    def __init__(self, segments: Sequence[Segment]) -> None:
        assert segments[0].layout is not None
        self.segments = segments
        self.layout = segments[0].layout
        self.region_sets = [region_set for segment in segments for region_set in segment.region_sets]
        self.pages = {region: list(filter(None, pages)) for region, pages in merge_pages(segments).items()}
        group_ids = [np.frombuffer(segment.group_ids, "<u4") for segment in segments]
        self.group_count = max((int(ids[-1]) + 1 for ids in group_ids if len(ids)), default=0)
        addresses = np.arange(self.group_count, dtype=np.uint32)
        for index, ids in enumerate(group_ids[1:], 1):
            addresses[ids] = np.arange(len(ids), dtype=np.uint32) + (index << _ROW_BITS)
        self._group_addresses = addresses.data
        self._newest_segments_first = segments[::-1]

    def get_group(self, group_id: int) -> EncodedGroup:
        """A group whose items were all removed has no content and an item count of 0."""
        address = self._group_addresses[group_id]
        return self.segments[address >> _ROW_BITS].get_group(address & _ROW_MASK)

    def build_group_table(self) -> NDArray[np.void]:
        """Return the GROUP_DTYPE row of every group."""
        table = np.empty(self.group_count, GROUP_DTYPE)
        for segment in self.segments:
            table[np.frombuffer(segment.group_ids, "<u4")] = np.frombuffer(segment.group_rows, GROUP_DTYPE)
        return table

    def find_listed_item(self, item_key: int) -> Location | None:
        for segment in self._newest_segments_first:
            if location := segment.find_location(item_key):
                return None if location[1] == REMOVED_GROUP_ID else location
        return None

    def decode_group(self, group_id: int) -> tuple[ItemArray, list[DisplayFields]]:
        encoded_group, _, item_count, _ = self.get_group(group_id)
        decoded = decode_groups(self.layout.feature_space, bytes(encoded_group), min(item_count, 1))
        dictionary = self.layout.display_dictionary
        blocks = decoded.display_blocks
        return decoded.items, decode_display_block(blocks[0], item_count, dictionary) if blocks else []


async def load_segments(
    blobs: BlobStore, references: Sequence[BlobReference], loaded: Mapping[BlobReference, Segment]
) -> dict[BlobReference, Segment]:
    """Return the segments of `references` in order, reusing those in `loaded`."""
    return {
        reference: loaded.get(reference)
        or await asyncio.to_thread(decode_segment, await blobs.get_blob(reference))
        for reference in references
    }
