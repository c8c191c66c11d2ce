"""What the app displays."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from splitrank.device.cache import SyncState
from splitrank.device.candidates import CandidateSet
from splitrank.protocol.price_schedules import Prices, apply_schedule, find_change_time


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Tile:
    """The text fields are plain text from the shop's catalog; all but `item_id` may be empty."""

    item_id: str
    title: str
    category: str
    brand: str
    image: str
    url: str
    attributes: Mapping[str, str]
    sku_list: str = field(default="", repr=False)  # For `decode_sku_codes`.
    price: str  # `sale_price` during a sale, and otherwise `regular_price`.
    regular_price: str
    sale_price: str  # Empty unless a sale is running.
    currency: str
    sale_end_time: float | None  # Unix time on the device's clock, like `price_time`.
    price_time: float  # When the price and the availability were last known to be current; 0 if unknown.
    # When the price changes or the item expires without a sync, on the server's clock.
    price_change_time: int | None = field(default=None, repr=False)
    can_show_image: bool  # If False, show `preview`: a request for `image` would reveal this tile.
    preview: str  # A small copy of `image` as a data URL; empty if the device holds none.
    label: str  # Of the campaign that placed this tile, such as "Sponsored". The app must display it.
    is_reranked: bool  # False for server order.
    model_version: int
    position: int  # Index in the result of `get_next_tiles`.
    surface: str = ""  # The name of a surface, "similar" or "complementary". Empty in the home feed.
    fixed_fields: tuple[str, ...] = field(default=(), repr=False)  # Of `item`. A skip says nothing of them.
    item: np.void = field(repr=False)  # The ITEM_DTYPE record.
    server_score: int = field(repr=False)
    feature_space: bytes = field(repr=False)
    is_in_library: bool = field(repr=False)  # False if only a slate or a campaign carried the item.
    catalog_revision: int = field(default=0, repr=False)  # At which the item was last known to be available.
    library_id: bytes = field(default=b"", repr=False)  # It identifies the region of the prices.
    reset_count: int = field(repr=False)  # Of the feed, when it returned this tile.

    @property
    def item_number(self) -> int:
        return int(self.item["item_number"])


def remove_prices(tile: Tile) -> Tile:
    return replace(tile, price="", regular_price="", sale_price="", sale_end_time=None)


def read_catalog_fields(candidates: CandidateSet, row: int, unix_time: float) -> dict[str, Any]:
    """Return the fields of a Tile from `item_id` to `price_change_time`."""
    (library, slot), state = candidates.locate_row(row), candidates.cache.state
    display, server_time = library.get_display(slot), unix_time + state.clock_offset_seconds
    price_fields = create_price_fields(
        *library.get_prices(slot), candidates.get_offer_end(row), state, server_time
    )
    return display._asdict() | {"attributes": dict(display.attributes)} | price_fields


def create_price_fields(
    prices: Prices, schedule: str, offer_end: float, state: SyncState, server_time: float
) -> dict[str, Any]:
    """Return the fields of a Tile from `price` to `price_change_time`. An `offer_end` of 0 is none."""
    change_time = find_change_time(prices, schedule, server_time)
    if 0 < offer_end < (change_time or math.inf):
        change_time = int(offer_end)
    prices = apply_schedule(prices, schedule, server_time)
    sale_price = prices.sale_price if prices.is_on_sale(server_time) else ""
    has_sale_end = sale_price and prices.sale_end
    return {
        "price": sale_price or prices.price,
        "regular_price": prices.price,
        "sale_price": sale_price,
        "currency": prices.currency,
        "sale_end_time": prices.sale_end - state.clock_offset_seconds if has_sale_end else None,
        "price_time": state.price_time,
        "price_change_time": change_time,
    }
