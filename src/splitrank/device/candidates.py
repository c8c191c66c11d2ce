"""The pool unpacked for ranking. Built once per sync, off the event path."""

import logging
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from splitrank.device.cache import Cache
from splitrank.device.pool import decode_sync_response
from splitrank.model.features import Candidates, prepare_candidates
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.groups import DisplayFields, compute_server_scores, decode_display_block
from splitrank.protocol.items import ITEM_DTYPE, ItemArray

MAX_SLATE_TEXT_LENGTH = 4 << 20

_logger = logging.getLogger(__name__)


class _UnpackedSlate(NamedTuple):
    """In wire order, and without later catalog changes."""

    items: ItemArray
    server_scores: list[int]
    displays: list[DisplayFields | None]  # None for the items of an invalid display block.


@dataclass(frozen=True, slots=True, eq=False)
class CandidateList:
    """The pool's distinct, listed items in server order: the newest slate first, each by descending score."""

    cache: Cache
    candidates: Candidates
    displays: list[DisplayFields]
    unpacked_slates: dict[bytes, _UnpackedSlate]  # By response body, for the next list to reuse.


def _unpack_slate(body: bytes) -> _UnpackedSlate:
    response, groups = decode_sync_response(body)
    displays: list[DisplayFields | None] = []
    text_length = 0
    for block, item_count in zip(groups.display_blocks, groups.item_counts, strict=True):
        try:
            group_displays = decode_display_block(block, item_count, response.display_dictionary)
            text_length += sum(len("".join(display)) for display in group_displays)
            is_within_limit = text_length <= MAX_SLATE_TEXT_LENGTH
            displays += group_displays if is_within_limit else [None] * item_count
        except ProtocolError as error:
            _logger.warning("skipping an item group: %s", error)
            displays += [None] * item_count
    return _UnpackedSlate(
        groups.items, compute_server_scores(groups, response.group_scores).tolist(), displays
    )


def build_candidate_list(cache: Cache, previous: CandidateList | None = None) -> CandidateList:
    reusable = previous.unpacked_slates if previous else {}
    unpacked_slates = {
        each.body: reusable.get(each.body) or _unpack_slate(each.body) for each in cache.slates
    }
    records = bytearray()
    server_scores: list[int] = []
    displays: dict[int, DisplayFields] = {}
    price_buckets: dict[int, int] = {}  # By candidate index.
    for slate in cache.slates:
        items, slate_scores, slate_displays = unpacked_slates[slate.body]
        item_numbers, evicted = slate.item_numbers.tolist(), set(slate.evicted_item_numbers)
        price_changes = {change.item_number: change for change in slate.price_changes}
        indexes = []
        for index in sorted(range(len(items)), key=slate_scores.__getitem__, reverse=True):
            item_number, display = item_numbers[index], slate_displays[index]
            if display and item_number not in evicted and item_number not in displays:
                if change := price_changes.get(item_number):
                    price_buckets[len(displays)] = change.price_bucket
                    display = display._replace(price=change.price)
                displays[item_number] = display
                indexes.append(index)
        records += items.take(indexes).tobytes()
        server_scores += [slate_scores[index] for index in indexes]
    all_items = np.frombuffer(records, ITEM_DTYPE)
    all_items["price_bucket"][list(price_buckets)] = list(price_buckets.values())
    candidates = prepare_candidates(all_items, np.array(server_scores, np.int32))
    return CandidateList(cache, candidates, list(displays.values()), unpacked_slates)
