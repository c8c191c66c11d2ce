"""The slate: the items that the server chose for this device, with their scores."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

import numpy as np
from numpy.typing import NDArray

from splitrank.device.block_records import BLOCK_PARTS, decode_library, encode_part
from splitrank.device.library import Library
from splitrank.protocol.framing import Message, decode_frame, encode_frame
from splitrank.protocol.messages import BLOCK_SIZE
from splitrank.protocol.steps import run_steps
from splitrank.protocol.tables import NO_SLOT, ItemTable

_MAX_SERVER_SCORE = 510


@dataclass(frozen=True, slots=True, eq=False)
class Slate:
    """In wire order."""

    slots: NDArray[np.uint16]  # Of the device's library. NO_SLOT stands for the next item of `inline_items`.
    server_scores: NDArray[np.int32]
    inline_items: Library
    promoted_slot_count: int = 0  # The leading blocks of `inline_items` hold the campaigns' items instead.
    # By item number, best first. Only a feed's copy has these, and the personal slate's blocks.
    personal_offsets: Mapping[int, int] = field(default_factory=dict)


class _SlateRecord(Message, frozen=True):
    slots: bytes
    server_scores: bytes
    inline_blocks: list[list[bytes]]
    promoted_slot_count: int = 0


def _compute_scores(group: ItemTable, library: Library) -> NDArray[np.int32]:
    assert group.score_offsets is not None
    popularities = np.zeros(group.row_count, "<i4")
    if group.slots is not None:
        is_held = group.slots < library.slot_count
        popularities[is_held] = library.columns["popularity"][group.slots[is_held]]
    elif group.priors is not None:
        popularities += group.priors["popularity"]
    return np.asarray((popularities + group.score_offsets).clip(0, _MAX_SERVER_SCORE), "<i4")


def create_slate(groups: Sequence[ItemTable], promoted_items: Library, library: Library) -> Slate:
    slots, scores, inline_tables = [np.zeros(0, "<u2")], [np.zeros(0, "<i4")], []
    inline_count = promoted_items.slot_count
    for group in groups:
        scores.append(_compute_scores(group, library))
        slots.append(np.full(group.row_count, NO_SLOT, "<u2") if group.slots is None else group.slots)
        if group.slots is None:
            inline_tables.append(replace(group, slots=np.arange(group.row_count, dtype="<u2") + inline_count))
            inline_count += group.row_count
    inline_items = promoted_items.resize_blocks(-(-inline_count // BLOCK_SIZE))
    return Slate(
        np.concatenate(slots),
        np.concatenate(scores),
        run_steps(inline_items.apply_updates(inline_tables)),
        promoted_items.slot_count,
    )


def encode_slate(slate: Slate) -> bytes:
    inline_blocks = [
        [encode_part(slate.inline_items, part, index) for part in BLOCK_PARTS]
        for index in range(slate.inline_items.block_count)
    ]
    return encode_frame(
        _SlateRecord(
            slate.slots.tobytes(), slate.server_scores.tobytes(), inline_blocks, slate.promoted_slot_count
        )
    )


def decode_slate(encoded: bytes, dictionary: bytes) -> Slate:
    record = decode_frame(encoded, _SlateRecord)
    inline_items = decode_library(record.inline_blocks, dictionary)
    return Slate(
        np.frombuffer(record.slots, "<u2"),
        np.frombuffer(record.server_scores, "<i4"),
        inline_items,
        record.promoted_slot_count,
    )
