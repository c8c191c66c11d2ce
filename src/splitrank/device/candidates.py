"""The pool unpacked for ranking. Built once per sync, off the event path."""

import logging
from dataclasses import dataclass

import numpy as np

from splitrank.device.cache import Cache
from splitrank.device.pool import Slate, decode_sync_response
from splitrank.model.features import Candidates, prepare_candidates
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.groups import DisplayFields, compute_server_scores, decode_display_block
from splitrank.protocol.items import ITEM_DTYPE, ItemArray

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True, eq=False)
class CandidateList:
    """The pool's distinct, listed items in server order: the newest slate first, each by descending score."""

    cache: Cache
    candidates: Candidates
    displays: list[DisplayFields]


def _unpack_slate(slate: Slate) -> tuple[ItemArray, list[int], list[DisplayFields | None]]:
    """Return items, server scores and display fields in wire order; None for those of an invalid block."""
    response, groups = decode_sync_response(slate.body)
    items = np.frombuffer(bytearray(groups.items.tobytes()), ITEM_DTYPE)
    displays: list[DisplayFields | None] = []
    for block, item_count in zip(groups.display_blocks, groups.item_counts, strict=True):
        try:
            displays += decode_display_block(block, item_count, response.display_dictionary)
        except ProtocolError as error:
            _logger.warning("skipping an item group: %s", error)
            displays += [None] * item_count
    for change in slate.price_changes:
        for index in np.flatnonzero(slate.item_numbers == change.item_number).tolist():
            items["price_bucket"][index] = change.price_bucket
            if display := displays[index]:
                displays[index] = display._replace(price=change.price)
    return items, compute_server_scores(groups, response.group_scores).tolist(), displays


def build_candidate_list(cache: Cache) -> CandidateList:
    records: list[bytes] = []
    server_scores: list[int] = []
    displays: dict[int, DisplayFields] = {}
    for slate in cache.slates:
        items, slate_scores, slate_displays = _unpack_slate(slate)
        item_numbers, evicted = slate.item_numbers.tolist(), set(slate.evicted_item_numbers)
        indexes = []
        for index in sorted(range(len(items)), key=slate_scores.__getitem__, reverse=True):
            item_number, display = item_numbers[index], slate_displays[index]
            if display and item_number not in evicted and item_number not in displays:
                displays[item_number] = display
                indexes.append(index)
        records.append(items.take(indexes).tobytes())
        server_scores += [slate_scores[index] for index in indexes]
    all_items = np.frombuffer(b"".join(records), ITEM_DTYPE)
    candidates = prepare_candidates(all_items, np.array(server_scores, np.int32))
    return CandidateList(cache, candidates, list(displays.values()))
