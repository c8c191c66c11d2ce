"""The related items that a backend sends with a product page. See journal/ranked-product-pages.md."""

from typing import Any, get_args

import numpy as np

from splitrank.catalog.expired_offers import list_offer_ends
from splitrank.catalog.held_out import Source
from splitrank.catalog.item_pairs import Pairs, score_pairs
from splitrank.catalog.related_items import get_sequence_counts
from splitrank.catalog.sku_codes import read_displays
from splitrank.catalog.sku_index import find_item_number
from splitrank.catalog.view import (
    AVAILABILITIES,
    ITEMS,
    OVERRIDE_DTYPE,
    PAIR_DTYPE,
    PAIRS,
    PRICE_DTYPE,
    PRICES,
    RELATED,
    SUPPLIED,
    Availability,
    CatalogView,
    ItemNumbers,
)
from splitrank.environment import get_unix_time
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.model.library_index import IDENTIFIER_CLOSENESS, PRICE_AFFINITIES, compute_affinities
from splitrank.protocol.displays import decode_display
from splitrank.protocol.items import NO_ITEM_NUMBER
from splitrank.protocol.price_schedules import Prices, apply_schedule, encode_schedule, list_schedule_times
from splitrank.protocol.related_item import RelatedItem

MAX_PAGE_ITEM_COUNT = 16
_NUMBER_RADIUS = 32
_MIN_EXCESS_PAIR_SHARE = 0.05


def _list_paired_items(view: CatalogView, item_numbers: ItemNumbers) -> IndexArray:
    """Return keys, each of an index into `item_numbers` and of a paired item's number, best first."""
    sources = get_args(Source)
    rows = np.stack([view.get_chain(PAIRS + each).get_rows(item_numbers, PAIR_DTYPE) for each in sources], 1)
    is_used = rows["references"] > 0
    keys = is_used.nonzero()[0] << 32 | rows["references"][is_used] - 1
    keys, indexes = np.unique(keys, return_inverse=True)
    targets = keys.astype(np.uint32)
    counts = np.sum([get_sequence_counts(view, source, targets) for source in sources], axis=0)
    weights = np.bincount(indexes, rows["weights"][is_used]).astype(np.float64)
    scores = score_pairs(Pairs(np.zeros_like(counts), np.arange(len(counts)), weights), counts)
    return np.asarray(keys[np.argsort(-scores, kind="stable")])


def _has_supplied_row(view: CatalogView, item_numbers: ItemNumbers) -> MaskArray:
    return view.get_chain(RELATED + SUPPLIED).get_rows(item_numbers, OVERRIDE_DTYPE)["is_set"]


def list_related_pairs(view: CatalogView, item_numbers: ItemNumbers) -> tuple[IndexArray, ItemNumbers]:
    """Return indexes into `item_numbers`, and their related items of the whole catalog, best first.

    The row of RELATED prefers the library's items, so it comes last unless the shop supplied it.
    """
    paired, related = _list_paired_items(view, item_numbers), view.get_related_items(item_numbers)
    is_used = related != NO_ITEM_NUMBER
    keys = np.append(
        paired[~_has_supplied_row(view, item_numbers)[paired >> 32]],
        is_used.nonzero()[0] << 32 | related[is_used],
    )
    keys = keys[np.sort(np.unique(keys, return_index=True)[1])]
    return keys >> 32, keys.astype(np.uint32)


def _list_adjacent_items(view: CatalogView, item_number: int) -> ItemNumbers:
    """Return the items of its category with close identifiers, if the views show that shoppers browse those.

    An import numbers its items in the order of their identifiers.
    """
    numbers = np.arange(
        max(item_number - _NUMBER_RADIUS, 0), item_number + _NUMBER_RADIUS + 1, dtype=np.uint32
    )
    references = view.get_chain(PAIRS + "views").get_rows(numbers, PAIR_DTYPE)["references"].astype(np.intp)
    distances = np.abs(references - 1 - numbers[:, None])[references > 0]
    chance = 2 * _NUMBER_RADIUS / (1 + max(int(each.keys[-1]) for each in view.get_chain(ITEMS).tables))
    if np.count_nonzero(distances <= _NUMBER_RADIUS) <= (_MIN_EXCESS_PAIR_SHARE + 2 * chance) * len(
        distances
    ):
        return numbers[:0]
    records = view.get_records(numbers)
    item = records[item_number - int(numbers[0])]
    offsets = records["identifier_code"].astype(np.intp) - int(item["identifier_code"])
    records = records[
        (records["category"] == item["category"])
        & (IDENTIFIER_CLOSENESS.take(np.abs(offsets), mode="clip") > 0)
    ]
    affinities = (
        compute_affinities(item, records) + PRICE_AFFINITIES[item["price_bucket"], records["price_bucket"]]
    )
    return np.asarray(records["item_number"][np.argsort(-affinities, kind="stable")])


def _list_page_items(view: CatalogView, item_number: int) -> ItemNumbers:
    key = np.array([item_number], np.uint32)
    parts = [list_related_pairs(view, key)[1]]
    if not _has_supplied_row(view, key).any():
        parts.append(_list_adjacent_items(view, item_number))
    numbers = dict.fromkeys(np.concatenate(parts).tolist())
    return np.array([each for each in numbers if each != item_number], np.uint32)


def _describe_prices(offer: np.void, schedule: str, unix_time: float) -> dict[str, Any]:
    """Return the price fields of a RelatedItem. `offer` has PRICE_DTYPE.

    Apps up to release 0.5.0 ignore `price_schedule`, so the other fields have the prices at `unix_time`.
    """
    texts = (offer[name].decode() for name in ("price", "currency", "sale_price"))
    stored = Prices._make((*texts, int(offer["start"]), int(offer["end"])))
    times = sorted({each for each in (stored.sale_start, *list_schedule_times(schedule)) if each > unix_time})
    entries, prices = [], apply_schedule(stored, schedule, unix_time)
    is_on_sale = prices.is_on_sale(unix_time)
    previous = prices if is_on_sale else Prices(prices.price, prices.currency)
    fields = {
        "regular_price": prices.price,
        "sale_price": previous.sale_price,
        "currency": prices.currency,
        "sale_end": previous.sale_end,
    }
    for time in times:
        if (prices := apply_schedule(stored, schedule, time)) != previous:
            entries.append((time, previous := prices))
    return fields | {"price_schedule": encode_schedule(entries)}


def describe_related_items(
    view: CatalogView, item_id: str, region: str = "", head_revision: int = 0
) -> list[RelatedItem]:
    """Return those that are available in `region`, best first. `item_id` may be a SKU, or unknown.

    They name at least `head_revision`, because devices withhold the offers from before the current epoch.
    """
    if (number := find_item_number(view, item_id)) is None:
        return []
    item_numbers = _list_page_items(view, number)
    item_numbers = item_numbers[view.get_availabilities(region, item_numbers) == Availability.AVAILABLE]
    item_numbers = item_numbers[:MAX_PAGE_ITEM_COUNT]
    popularities = view.get_priors(item_numbers)["popularity"].tolist()
    revision = max(head_revision, view.get_max_revision(AVAILABILITIES, PRICES))
    offers = view.get_regional_rows(PRICES, region, item_numbers, PRICE_DTYPE)
    schedules = view.get_price_schedules(region, item_numbers) or [""] * len(item_numbers)
    contents, ends, items = read_displays(view, item_numbers), list_offer_ends(view, region, item_numbers), []
    for item_number, offer, schedule, end, content, popularity in zip(
        item_numbers.tolist(), offers, schedules, ends, contents, popularities, strict=True
    ):
        display = decode_display(content, view.display_dictionary)
        fields: dict[str, Any] = display._asdict() | {"attributes": dict(display.attributes)}
        fields |= _describe_prices(offer, schedule, get_unix_time()) | {"offer_end": end}
        items.append(
            RelatedItem(
                **fields, item_number=item_number, catalog_revision=revision, popularity=max(popularity, 1)
            )
        )
    return items
