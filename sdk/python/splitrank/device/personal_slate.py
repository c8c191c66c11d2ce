"""The held personal slate, and the rows that it adds to a cache. protocol/personal_slates.py specifies it."""

import zlib
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np

from splitrank.device.cache import Cache
from splitrank.device.library import Library, create_library
from splitrank.protocol.framing import Message, ProtocolError
from splitrank.protocol.items import NO_ITEM_NUMBER
from splitrank.protocol.messages import BLOCK_SIZE
from splitrank.protocol.personal_slates import SCORE_UNIT, PersonalSlate, parse_personal_slate
from splitrank.protocol.steps import run_steps

PERSONAL_SLATE_KEY = "personal_slate"


class PersonalSlateRecord(Message, frozen=True):
    device_id: bytes
    slate: PersonalSlate


class PersonalSlateStatus(NamedTuple):
    cursor: str  # For the shop's backend. Empty without consent, and from `reset` until the next token.
    item_count: int  # Of the slate's items, those that can be shown now.
    needs_renewal: bool  # It has a cursor, and either no slate from this session or withheld items.


def merge_personal_slate(held: PersonalSlate | None, cursor: str, text: str) -> PersonalSlate | None:
    """Return the slate after `text`, or None if that was not requested with `cursor`."""
    try:
        slate = parse_personal_slate(text)
    except (TypeError, ValueError, ProtocolError) as error:
        raise ValueError(f"slate must be the unchanged text from the admin API: {error}") from None
    if not cursor or slate.request_cursor != cursor:
        return None
    if not (slate.is_update and held):
        return slate
    rows, schedules = held.rows + slate.rows, held.price_schedules + slate.price_schedules
    return msgspec.structs.replace(slate, rows=rows, price_schedules=schedules, scores=held.scores)


class PersonalItems:
    """The decoded items of one slate, for the dictionary and the tag of the latest cache."""

    def __init__(self, slate: PersonalSlate | None = None) -> None:
        self.slate = slate
        self.is_outdated = True  # As of the latest `add_rows`.
        self._decoded: tuple[bytes, Library] | None = None

    def add_rows(self, cache: Cache) -> Cache:
        """Return `cache` for a feed, with the items as further inline blocks. It must not be stored."""
        slate, self.is_outdated = self.slate, True
        if not (
            slate
            and cache.slate
            and slate.library_id == cache.state.library_id
            and slate.dictionary_checksum == zlib.crc32(cache.library.dictionary)
        ):
            return cache
        items, inline_items = self._decode_items(slate, cache), cache.slate.inline_items
        numbers, is_shown = items.columns["item_number"], items.columns["availability"] == 1
        for each in (cache.library, inline_items):
            is_shown &= ~np.isin(numbers, each.columns["item_number"])
        withdrawn_slots = [
            slot
            for slot in np.flatnonzero(is_shown).tolist()
            if cache.withdrawals.may_be_withdrawn(int(numbers[slot]), slate.catalog_revision)
        ]
        is_shown[withdrawn_slots], self.is_outdated = False, bool(withdrawn_slots)
        columns = {**items.columns, "availability": is_shown.astype(np.uint8)}
        joined_items = Library(
            {name: np.concatenate([each, columns[name]]) for name, each in inline_items.columns.items()},
            {name: each + items.texts[name] for name, each in inline_items.texts.items()},
            items.dictionary,
        )
        offsets: dict[int, int] = {}
        for number, score in zip(numbers.tolist(), slate.scores, strict=False):
            offsets.setdefault(number, SCORE_UNIT * score)
        offsets.pop(NO_ITEM_NUMBER, None)
        return replace(cache, slate=replace(cache.slate, inline_items=joined_items, personal_offsets=offsets))

    def _decode_items(self, slate: PersonalSlate, cache: Cache) -> Library:
        if self._decoded is None or self._decoded[0] != cache.feature_space:
            tables = slate.decode_tables()
            if slate.feature_space != cache.feature_space:
                tables = [replace(table, vectors=None) for table in tables]
            items = create_library(cache.library.dictionary).resize_blocks(
                -(-len(slate.scores) // BLOCK_SIZE)
            )
            items = run_steps(items.apply_updates(tables))
            items.columns["availability"][len(slate.scores) :] = 0  # Retrieval would never reach these rows.
            self._decoded = cache.feature_space, items
        return self._decoded[1]
