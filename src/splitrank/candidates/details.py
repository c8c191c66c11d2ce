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

from splitrank.candidates.fields import encode_prefix, encode_price_schedule
from splitrank.candidates.frames import Change, FrameEncoder
from splitrank.candidates.steps import DETAIL_CHANGES, LibraryStep
from splitrank.protocol.messages import BLOCK_SIZE
from splitrank.protocol.rows import encode_rows
from splitrank.protocol.tables import ItemTable

INDEX_BITS = 18
_ROW_KINDS = (
    (Change.WHOLE_ITEM, FrameEncoder.read_whole_items),
    (Change.ITEM, FrameEncoder.read_edits),
    (Change.PRIORS, FrameEncoder.read_priors),
    (Change.RELATED, FrameEncoder.read_related),
)

RowCache = dict[
    int, tuple[bytes, bytes]
]  # A row and its schedule's field, by the index bits of its position.


class DetailLog(NamedTuple):
    content: bytes
    first_position: int  # It has every row from this position on.
    positions: list[int]
    offsets: list[int]  # Of each row in `content`, and then of its end.
    schedules: bytes  # The `price_schedules` fields of the rows.
    total_offsets: list[int]  # Each of `offsets` plus the row's offset in `schedules`.

    def count_bytes(self, position: int) -> int:
        return self.total_offsets[-1] - self.total_offsets[bisect_left(self.positions, position)]

    def read_rows(self, position: int, max_bytes: int) -> tuple[bytes, int | None, int]:
        """Return the fields of the rows from `position` that fit, the next position, and the bytes left."""
        offsets = self.total_offsets
        start = bisect_left(self.positions, position)
        end = bisect_right(offsets, offsets[start] + max_bytes, start + 1) - 1
        remaining_bytes = offsets[-1] - offsets[end]
        rows = self.content[self.offsets[start] : self.offsets[end]]
        schedules = self.schedules[offsets[start] - self.offsets[start] : offsets[end] - self.offsets[end]]
        fields = encode_prefix("rows", len(rows)) + rows + schedules
        return fields, self.positions[end] if remaining_bytes else None, remaining_bytes


def discard_rows(rows: RowCache, slots: NDArray[np.uint16]) -> None:
    for kind in range(len(_ROW_KINDS)) if rows else ():
        for slot in slots.tolist():
            rows.pop(kind << 16 | slot, None)


def _encode_scheduled_rows(table: ItemTable) -> list[tuple[bytes, bytes]]:
    fields = [b""] * table.row_count
    if table.price_schedules and table.attributes is not None:
        item_numbers = table.attributes["item_number"].tolist()
        fields = list(map(encode_price_schedule, item_numbers, table.price_schedules))
    return list(zip(encode_rows(table), fields, strict=True))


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
            rows.update(dict.fromkeys(missing, (b"", b"")))
            if len(slots := encoder.select_visible(np.array(missing) & 0xFFFF)):
                encoded_rows = _encode_scheduled_rows(read_table(encoder, slots))
                rows.update(zip((slots | kind << 16).tolist(), encoded_rows, strict=True))
        pairs = zip(revisions[change][is_changed].tolist(), indexes, strict=True)
        positions += [revision << INDEX_BITS | index for revision, index in pairs]
    positions.sort()
    entries = [rows[position & (1 << INDEX_BITS) - 1] for position in positions]
    contents, schedules = [row for row, _ in entries], b"".join([field for _, field in entries])
    offsets = total_offsets = list(accumulate(map(len, contents), initial=0))
    if schedules:
        total_offsets = list(accumulate((len(row) + len(field) for row, field in entries), initial=0))
    first_position = since_revision + 1 << INDEX_BITS
    return DetailLog(b"".join(contents), first_position, positions, offsets, schedules, total_offsets)
