"""A library's changes of prices and stock, and its emptied slots, as fields of a compact response."""

from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.fields import list_offsets
from splitrank.candidates.frames import Change, FrameEncoder
from splitrank.candidates.overlays import share_encoding
from splitrank.candidates.steps import OFFER_CHANGES, LibraryStep
from splitrank.catalog.view import PRICE_DTYPE, PRICES, Availability
from splitrank.compilation.integers import MAX_INT64
from splitrank.compilation.memory import SPAN, Record, define_record
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.protocol.framing import read_frame
from splitrank.protocol.integers import MAX_RICE_VALUE, encode_rice_list, encode_slot_list
from splitrank.protocol.messages import BLOCK_SIZE, SyncResponse
from splitrank.protocol.tables import encode_table
from splitrank.protocol.wire import encode_fields

_CHUNK_ROW_COUNT = 512
_MAX_FORMAT_COUNT = 4  # Combinations of a currency and decimal digits in a chunk.
_MAX_PRICE_LENGTH = 11
_MIN_RESTOCKED_COUNT = 64

# An overlay consists of chunks, each for a range of blocks. The first has the emptied slots of all blocks,
# because an item may be related to one that a device lacks. An emptied slot gets no price or availability,
# so any other chunk is valid only together with the first or with its own part of `emptied_fields`.
OFFER_OVERLAY = define_record(
    "revision",  # It holds the state as of this revision.
    "unemptied_revision",  # Every slot that it empties was assigned after this revision.
    content=SPAN,
    first_blocks=SPAN,  # Of each chunk.
    offsets=SPAN,  # Of each chunk in `content`, and then of its end.
    emptied_fields=SPAN,  # For each chunk but the first, the emptied slots of its blocks.
    emptied_offsets=SPAN,
)


def prepare_overlay(
    step: LibraryStep, is_available: MaskArray, since_revision: int
) -> tuple[int, Callable[[], Record]]:
    """Return its row count, and a function that encodes it in any thread."""
    slots, restocks = _select_slots(step, is_available, since_revision)
    is_changed = step.select_revisions(slots) > since_revision
    encode = partial(_encode_offers, step, slots, is_changed, restocks)
    return len(slots), share_encoding(step.encoder, slots, (is_changed.tobytes(), restocks), encode)


def _select_slots(step: LibraryStep, is_available: MaskArray, since_revision: int) -> tuple[IndexArray, bool]:
    """Return the changed slots, and whether they include all unavailable ones because that is shorter.

    Most stockouts during a long absence have ended by its end.
    """
    slots = step.find_slots(OFFER_CHANGES, since_revision)
    if len(slots) <= _MIN_RESTOCKED_COUNT:
        return slots, False
    is_changed = step.slot_revisions[Change.AVAILABILITY] > since_revision
    is_available = is_available[: len(is_changed)]
    added_slots = np.flatnonzero(~is_available & ~is_changed)
    restocks = bool(np.count_nonzero(is_available & is_changed) > len(added_slots) + _MIN_RESTOCKED_COUNT)
    return np.union1d(slots, added_slots) if restocks else slots, restocks


def _parse_prices(prices: NDArray[np.bytes_]) -> tuple[NDArray[np.int64], IndexArray, MaskArray]:
    """Return the units, the decimal digits, and whether those reproduce the text."""
    lengths, points = np.strings.str_len(prices), np.strings.find(prices, b".")
    digits = prices.astype(f"S{_MAX_PRICE_LENGTH}").view(np.int8).reshape(len(prices), -1) - ord("0")
    units = np.zeros(len(prices), np.int64)
    for column in digits.T[: lengths.max()]:
        units = np.where(column >= 0, 10 * units + column, units)
    has_leading_zero = (digits[:, 0] == 0) & (digits[:, 1] >= 0)
    is_exact = (lengths > 0) & (lengths <= _MAX_PRICE_LENGTH) & (units <= MAX_RICE_VALUE) & ~has_leading_zero
    return units, np.where(points < 0, 0, lengths - points - 1), is_exact


def _encode_prices(encoder: FrameEncoder, slots: IndexArray, first_slot: int) -> list[dict[str, Any]]:
    if not len(slots):
        return [{}]
    item_numbers = encoder.plan.item_numbers[slots]
    rows = encoder.view.get_regional_rows(PRICES, encoder.region, item_numbers, PRICE_DTYPE)
    units, digit_counts, is_regular = _parse_prices(rows["price"])
    is_regular &= np.strings.str_len(rows["sale_price"]) == 0
    if schedules := encoder.view.get_price_schedules(encoder.region, item_numbers):
        is_regular &= [not each for each in schedules]
    messages, is_unsent = list[dict[str, Any]](), np.ones(len(slots), np.bool_)
    while len(messages) < _MAX_FORMAT_COUNT and (is_candidate := is_regular & is_unsent).any():
        currency, digit_count = (column[is_candidate.argmax()] for column in (rows["currency"], digit_counts))
        is_selected = is_candidate & (rows["currency"] == currency) & (digit_counts == digit_count)
        lists = {
            "priced_slots": encode_slot_list(slots[is_selected] - first_slot),
            "prices": encode_rice_list(units[is_selected]),
        }
        messages.append(lists | {"decimal_digits": int(digit_count), "currency": currency.decode()})
        is_unsent &= ~is_selected
    if is_unsent.any():
        messages.append({"table": read_frame(encode_table(encoder.read_prices(slots[is_unsent])))[0]})
    return messages


def _encode_emptied_slots(slots: IndexArray, first_block: int) -> bytes:
    if not len(slots):
        return b""
    slot_list = encode_slot_list(slots - first_block * BLOCK_SIZE)
    return encode_fields(SyncResponse, offers=[{"first_block": first_block, "emptied_slots": slot_list}])


def _encode_offers(step: LibraryStep, slots: IndexArray, is_changed: MaskArray, restocks: bool) -> Record:
    """`is_changed` has a row for each Change, and a column for each of `slots`."""
    encoder, is_emptied = step.encoder, is_changed[Change.ASSIGNMENT]
    availabilities = encoder.get_availabilities(slots)
    has_availability = is_changed[Change.AVAILABILITY] & ~is_emptied
    # An item that returns to a region missed its price changes, and may be shown before its details arrive.
    has_price = is_changed[Change.PRICE] | has_availability & is_changed[Change.WHOLE_ITEM]
    selections = {
        "unavailable_slots": (has_availability | restocks) & (availabilities != Availability.AVAILABLE),
        "available_slots": has_availability & (availabilities == Availability.AVAILABLE) & (not restocks),
    }
    has_price &= ~is_emptied & (availabilities != Availability.HIDDEN)
    first_blocks = sorted({0, *(slots[_CHUNK_ROW_COUNT::_CHUNK_ROW_COUNT] // BLOCK_SIZE).tolist()})
    chunks, emptied_fields = list[bytes](), [b""]
    for start_block, end_block in pairwise([*first_blocks, encoder.plan.block_count]):
        first_slot = start_block * BLOCK_SIZE
        part = slice(*slots.searchsorted((first_slot, end_block * BLOCK_SIZE)))
        messages = _encode_prices(encoder, slots[part][has_price[part]], first_slot)
        for name, mask in selections.items():
            messages[0][name] = encode_slot_list(slots[part][mask[part]] - first_slot)
        if not start_block:
            messages[0]["emptied_slots"] = encode_slot_list(slots[is_emptied])
        else:
            emptied_fields.append(_encode_emptied_slots(slots[part][is_emptied[part]], start_block))
        messages[0]["restocked_end_block"] = end_block * restocks
        offers = [message | {"first_block": start_block} for message in messages]
        chunks.append(encode_fields(SyncResponse, offers=offers))
    first_assignment = int(encoder.plan.revisions[slots[is_emptied]].min(initial=MAX_INT64))
    return Record(
        OFFER_OVERLAY,
        revision=encoder.revision,
        unemptied_revision=first_assignment - 1,
        content=b"".join(chunks),
        first_blocks=np.array(first_blocks, np.int64),
        offsets=list_offsets(chunks),
        emptied_fields=b"".join(emptied_fields),
        emptied_offsets=list_offsets(emptied_fields),
    )
