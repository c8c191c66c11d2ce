"""The related items of the latest product page, which lead the next tiles even if the library lacks them."""

import json
import zlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np

from splitrank.device.behaviour import PageState
from splitrank.device.cache import SyncState
from splitrank.device.candidates import CandidateSet, decode_item_numbers
from splitrank.device.tiles import create_price_fields
from splitrank.protocol.items import NO_ITEM_NUMBER, create_external_item
from splitrank.protocol.price_schedules import Prices
from splitrank.protocol.related_item import RelatedItem
from splitrank.protocol.rules import CampaignRule

MAX_RELATED_TILE_COUNT = 4
_MAX_RELATED_ITEM_COUNT = 32
PAGE_TIMEOUT_SECONDS = 300  # No sync corrects the price of such an item.


def parse_related_items(values: Sequence[str | Mapping[str, Any]]) -> list[RelatedItem]:
    try:
        items = msgspec.convert(values, list[str | RelatedItem])[:_MAX_RELATED_ITEM_COUNT]
    except msgspec.ValidationError as error:
        raise ValueError(
            f"items must be item identifiers or related items of the admin API: {error}"
        ) from None
    return [RelatedItem(item_id=item) if isinstance(item, str) else item for item in items]


def _decompress_items(content: bytes) -> list[RelatedItem]:
    """Return the complete lines of `content`, which may be truncated."""
    try:
        lines = zlib.decompressobj().decompress(content).split(b"\n")[:-1]
        return [msgspec.convert(json.loads(line), RelatedItem) for line in lines]
    except (zlib.error, ValueError):
        return []


def create_record(item: RelatedItem, price: str = "") -> np.void:
    """Return the features of an item outside the library. `price` replaces the one that it came with."""
    price = price or item.sale_price or item.regular_price
    record = create_external_item(item.item_id, item.category, item.brand, price)
    record["item_number"], record["popularity"] = item.item_number, item.popularity or record["popularity"]
    return record


def can_show_absent_item(item: RelatedItem, candidates: CandidateSet, rules: Sequence[CampaignRule]) -> bool:
    """Return False if it lacks its fields, was just ordered, is in one of `rules` or may have been withdrawn.

    `rules` are the running campaigns. The device holds each item that one of them may place.
    """
    withdrawals = candidates.cache.withdrawals
    return not (
        item.item_number == NO_ITEM_NUMBER
        or candidates.is_ordered(item.item_number)
        or any(item.item_number in decode_item_numbers(rule.item_numbers) for rule in rules)
        or withdrawals.may_be_withdrawn(item.item_number, item.catalog_revision or withdrawals.start_revision)
    )


class ProductPage:
    """Without `items`, it continues the `state` that an earlier run has stored."""

    def __init__(self, state: PageState, items: Sequence[RelatedItem] | None = None) -> None:
        self.state = state
        self.is_restored = items is None
        self._items = _decompress_items(state.compressed_items) if items is None else items

    def set_library(self, library_id: bytes) -> None:
        """Discard the items if they may have another region's prices."""
        code = zlib.crc32(library_id)
        if self.state.library_code in (0, code):
            self.state = self.state._replace(library_code=code)
        else:
            self.state, self._items = PageState(), ()

    def is_current(self, unix_time: float) -> bool:
        return abs(unix_time - self.state.unix_time) < PAGE_TIMEOUT_SECONDS and bool(self._items)

    def list_untaken_items(self) -> Sequence[RelatedItem]:
        return self._items[self.state.taken_count :]

    def list_pending_items(self, unix_time: float) -> Sequence[RelatedItem]:
        is_open = self.is_current(unix_time) and self.state.tile_count < MAX_RELATED_TILE_COUNT
        return self.list_untaken_items() if is_open else ()

    def take_items(self, unix_time: float) -> Iterator[RelatedItem]:
        """Yield each item at most once, over all calls."""
        for item in self.list_pending_items(unix_time):
            self.state = self.state._replace(taken_count=self.state.taken_count + 1)
            yield item

    def record_tile(self) -> None:
        self.state = self.state._replace(tile_count=self.state.tile_count + 1)

    def read_fields(self, item: RelatedItem, state: SyncState, server_time: float) -> dict[str, Any]:
        """Return the fields of a Tile that describe an item outside the library."""
        prices = Prices(item.regular_price, item.currency, item.sale_price, 0, item.sale_end)
        fields = msgspec.structs.asdict(item)
        fields |= create_price_fields(prices, item.price_schedule, item.offer_end, state, server_time)
        record = create_record(item, fields["price"])
        for name in ("item_number", "popularity", "sale_end", "price_schedule", "offer_end"):
            del fields[name]
        return fields | {
            "price_time": self.state.unix_time,
            "can_show_image": bool(item.image),
            "preview": "",
            "is_in_library": False,
            "item": record,
            "server_score": int(record["popularity"]),
        }


def create_page(items: Sequence[RelatedItem], unix_time: float) -> ProductPage:
    # Unlike msgspec, the module json accepts text with unpaired surrogates.
    lines = "".join(json.dumps(msgspec.structs.asdict(item)) + "\n" for item in items)
    return ProductPage(PageState(float(unix_time), compressed_items=zlib.compress(lines.encode())), items)
