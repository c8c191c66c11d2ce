"""A library's details as rows in the order of their revisions, so that a device's share is one slice.

A position is a revision, followed by INDEX_BITS that order the rows of that revision. A device skips every
row before its position, so a row's position must depend neither on the gateway nor on the device's blocks.
A row always holds its slot's current values, and moves only forward, when its own part of them changes.
"""

from bisect import bisect_left, bisect_right
from dataclasses import replace
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.frames import Change, FrameEncoder
from splitrank.candidates.steps import DETAIL_CHANGES, LibraryStep
from splitrank.protocol.messages import BLOCK_SIZE
from splitrank.protocol.rows import encode_rows

INDEX_BITS = 18
_ROW_KINDS = (
    (Change.WHOLE_ITEM, FrameEncoder.read_whole_items),
    (Change.ITEM, FrameEncoder.read_edits),
    (Change.PRIORS, FrameEncoder.read_priors),
    (Change.RELATED, FrameEncoder.read_related),
)

RowCache = dict[int, bytes]  # By the index bits of the row's position.


class DetailLog(NamedTuple):
    content: bytes
    first_position: int  # It has every row from this position on.
    positions: list[int]
    offsets: list[int]  # Of each row in `content`, and then of its end.

    def read_rows(self, position: int, max_bytes: int) -> tuple[bytes, int | None, int]:
        """Return the rows from `position` that fit, the next row's position, and the bytes that remain."""
        offsets = self.offsets
        start = bisect_left(self.positions, position)
        end = bisect_right(offsets, offsets[start] + max_bytes, start + 1) - 1
        remaining_bytes = offsets[-1] - offsets[end]
        rows = self.content[offsets[start] : offsets[end]]
        return rows, self.positions[end] if remaining_bytes else None, remaining_bytes


def discard_rows(rows: RowCache, slots: NDArray[np.uint16]) -> None:
    for kind in range(len(_ROW_KINDS)) if rows else ():
        for slot in slots.tolist():
            rows.pop(kind << 16 | slot, None)


def encode_details(step: LibraryStep, rows: RowCache, since_revision: int, block_count: int) -> DetailLog:
    """Add the missing ones to `rows`."""
    encoder = replace(step.encoder, omits_buckets=True)
    changed_slots = step.find_slots(DETAIL_CHANGES, since_revision)
    changed_slots = changed_slots[changed_slots < block_count * BLOCK_SIZE]
    revisions, positions = step.select_revisions(changed_slots), list[int]()
    for kind, (change, read_table) in enumerate(_ROW_KINDS):
        is_changed = revisions[change] > since_revision
        if kind:
            is_changed &= revisions[change] > revisions[Change.WHOLE_ITEM]
        indexes = (changed_slots[is_changed] | kind << 16).tolist()
        if missing := [index for index in indexes if index not in rows]:
            rows.update(dict.fromkeys(missing, b""))
            if len(slots := encoder.select_visible(np.array(missing) & 0xFFFF)):
                rows.update(
                    zip((slots | kind << 16).tolist(), encode_rows(read_table(encoder, slots)), strict=True)
                )
        pairs = zip(revisions[change][is_changed].tolist(), indexes, strict=True)
        positions += [revision << INDEX_BITS | index for revision, index in pairs]
    positions.sort()
    contents = [rows[position & (1 << INDEX_BITS) - 1] for position in positions]
    offsets = list(accumulate(map(len, contents), initial=0))
    return DetailLog(b"".join(contents), since_revision + 1 << INDEX_BITS, positions, offsets)
