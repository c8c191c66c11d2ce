"""The pool unpacked for ranking. Built once per sync, off the event path."""

import logging

import numpy as np

from splitrank.device.cache import Cache
from splitrank.device.pool import decode_sync_response
from splitrank.model.features import prepare_candidates
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.groups import DisplayFields, compute_server_scores, decode_display_block
from splitrank.protocol.items import ITEM_DTYPE

_logger = logging.getLogger(__name__)


class CandidateList:
    """The pool's distinct, listed items in server order: the newest slate first, each by descending score."""

    __slots__ = ("_blocks", "_locations", "_prices", "cache", "candidates")

    def __init__(self, cache: Cache) -> None:
        self.cache = cache
        self._blocks: list[tuple[bytes, int, bytes]] = []  # Arguments of `decode_display_block`.
        self._prices: dict[tuple[int, int], str] = {}  # By block and index in the block.
        records, scores, locations = [b""], [np.empty(0, np.int32)], [np.empty((0, 2), np.int32)]
        for slate in cache.slates:
            response, groups = decode_sync_response(slate.body)
            items = np.frombuffer(bytearray(groups.items.data), ITEM_DTYPE)
            counts = np.array(groups.item_counts)
            block_indexes = np.repeat(np.arange(len(counts)), counts)
            offsets = np.arange(len(items)) - (np.cumsum(counts) - counts)[block_indexes]
            slate_locations = np.stack([block_indexes + len(self._blocks), offsets], axis=1, dtype=np.int32)
            for change in slate.price_changes:
                for index in np.flatnonzero(slate.item_numbers == change.item_number):
                    items["price_bucket"][index] = change.price_bucket
                    self._prices[tuple(slate_locations[index].tolist())] = change.price
            server_scores = compute_server_scores(groups, response.group_scores)
            order = np.argsort(-server_scores, kind="stable")
            if slate.evicted_item_numbers:
                order = order[~np.isin(slate.item_numbers[order], slate.evicted_item_numbers)]
            records.append(items.take(order).tobytes())
            scores.append(server_scores[order])
            locations.append(slate_locations[order])
            self._blocks += [
                (block, count, response.display_dictionary)
                for block, count in zip(groups.display_blocks, groups.item_counts, strict=True)
            ]
        all_items = np.frombuffer(b"".join(records), ITEM_DTYPE)
        first_indexes = np.sort(np.unique(all_items["item_number"], return_index=True)[1])
        self.candidates = prepare_candidates(
            all_items.take(first_indexes), np.concatenate(scores)[first_indexes]
        )
        self._locations = np.concatenate(locations)[first_indexes]

    def get_display_fields(self, index: int) -> DisplayFields | None:
        """Inflate one item's group. Return None if its display block is invalid."""
        block_index, offset = map(int, self._locations[index])
        block = self._inflate_block(block_index)
        if not block:
            return None
        price = self._prices.get((block_index, offset))
        return block[offset] if price is None else block[offset]._replace(price=price)

    def list_image_urls(self) -> list[str]:
        blocks = [self._inflate_block(block_index) for block_index in range(len(self._blocks))]
        images = (blocks[index][offset].image for index, offset in self._locations.tolist() if blocks[index])
        return list(dict.fromkeys(filter(None, images)))

    def _inflate_block(self, block_index: int) -> list[DisplayFields]:
        try:
            return decode_display_block(*self._blocks[block_index])
        except ProtocolError as error:
            _logger.warning("skipping an item group: %s", error)
            return []
