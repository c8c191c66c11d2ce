"""A library's details as rows in the order of their revisions, so that a device's share is one slice.

A position is a revision, and an index of INDEX_BITS that orders the rows of that revision. A device skips
every row before its position, so a row's position must depend neither on the gateway nor on the device's
blocks. A row always holds its slot's current values, and moves only forward, when its part of them changes.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.fields import (
    encode_offer_end,
    encode_price_schedule,
    encode_sku_codes,
    list_offsets,
)
from splitrank.candidates.frames import Change, FrameEncoder
from splitrank.candidates.steps import DETAIL_CHANGES, LibraryStep
from splitrank.compilation.integers import MAX_INT64
from splitrank.compilation.memory import SPAN, Record, define_record
from splitrank.protocol.displays import split_display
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

# A row and the fields that accompany it, by the index of its position.
RowCache = dict[int, tuple[bytes, bytes]]

DETAIL_LOG = define_record(
    "since_revision",  # It has every row after this revision.
    "min_used_revision",  # The earliest one that a response has needed.
    revisions=SPAN,  # This and the next are the rows' positions.
    indexes=SPAN,
    content=SPAN,
    offsets=SPAN,  # Of each row in `content`, and then of its end.
    schedules=SPAN,  # The `price_schedules`, `offer_ends` and `sku_codes` fields of the rows.
    total_offsets=SPAN,  # Each of `offsets` plus the row's offset in `schedules`.
)


def discard_rows(rows: RowCache, slots: NDArray[np.integer]) -> None:
    for kind in range(len(_ROW_KINDS)) if rows else ():
        for slot in slots.tolist():
            rows.pop(kind << 16 | slot, None)


def omit_whole_items(rows: RowCache) -> RowCache:
    """Return the rows that are valid in every feature space."""
    return {index: row for index, row in rows.items() if index >> 16}


def _encode_scheduled_rows(table: ItemTable) -> list[tuple[bytes, bytes]]:
    fields = [b""] * table.row_count
    if table.price_schedules and table.attributes is not None:
        item_numbers = table.attributes["item_number"].tolist()
        fields = list(map(encode_price_schedule, item_numbers, table.price_schedules))
    if table.offer_ends is not None and table.attributes is not None:
        ends = map(encode_offer_end, table.attributes["item_number"].tolist(), table.offer_ends.tolist())
        fields = [schedule + end for schedule, end in zip(fields, ends, strict=True)]
    if table.displays and table.slots is not None:
        displays = list(table.displays)
        for index, slot in enumerate(table.slots.tolist()):
            if not (table.kept_lengths and table.kept_lengths[index]):
                displays[index], digits = split_display(displays[index])
                fields[index] += encode_sku_codes(slot, digits)
        table = replace(table, displays=displays)
    return list(zip(encode_rows(table), fields, strict=True))


def _encode_kind(encoder: FrameEncoder, kind: int, indexes: list[int]) -> RowCache:
    """A hidden item has an empty row."""
    encoder, rows = replace(encoder, omits_buckets=True), dict.fromkeys(indexes, (b"", b""))
    if len(slots := encoder.select_visible(np.array(indexes) & 0xFFFF)):
        encoded_rows = _encode_scheduled_rows(_ROW_KINDS[kind][1](encoder, slots))
        rows.update(zip((slots | kind << 16).tolist(), encoded_rows, strict=True))
    return rows


def encode_details(step: LibraryStep, rows: RowCache, since_revision: int, block_count: int) -> Record:
    """Add the missing ones to `rows`."""
    changed_slots = step.find_slots(DETAIL_CHANGES, since_revision)
    changed_slots = changed_slots[changed_slots < block_count * BLOCK_SIZE]
    revisions, parts = step.select_revisions(changed_slots), []
    for kind, (change, _) in enumerate(_ROW_KINDS):
        is_changed = revisions[change] > since_revision
        if kind:
            is_changed &= revisions[change] > revisions[Change.WHOLE_ITEM]
        indexes = changed_slots[is_changed] | kind << 16
        if missing := [index for index in indexes.tolist() if index not in rows]:
            rows.update(_encode_kind(step.encoder, kind, missing))
        parts.append([revisions[change][is_changed].astype(np.int64), indexes])
    positions = np.concatenate(parts, axis=1)
    row_revisions, indexes = positions.take(positions[0].argsort(kind="stable"), axis=1)
    entries = list(map(rows.__getitem__, indexes.tolist()))
    contents, schedules = [row for row, _ in entries], [field for _, field in entries]
    offsets = list_offsets(contents)
    return Record(
        DETAIL_LOG,
        since_revision=since_revision,
        min_used_revision=MAX_INT64,
        revisions=row_revisions,
        indexes=indexes,
        content=b"".join(contents),
        offsets=offsets,
        schedules=b"".join(schedules),
        total_offsets=offsets + list_offsets(schedules) if any(schedules) else offsets,
    )
