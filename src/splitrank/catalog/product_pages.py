"""The related items that a backend sends with a product page."""

from typing import Any

import numpy as np

from splitrank.catalog.related_items import list_page_items
from splitrank.catalog.sku_codes import read_displays
from splitrank.catalog.sku_index import find_item_number
from splitrank.catalog.view import (
    AVAILABILITIES,
    PRICE_DTYPE,
    PRICES,
    Availability,
    CatalogView,
)
from splitrank.environment import get_unix_time
from splitrank.protocol.displays import decode_display
from splitrank.protocol.related_item import RelatedItem

MAX_PAGE_ITEM_COUNT = 16


def describe_related_items(view: CatalogView, item_id: str, region: str = "") -> list[RelatedItem]:
    """Return those that are available in `region`, best first. `item_id` may be a SKU, or unknown."""
    if (number := find_item_number(view, item_id)) is None:
        return []
    item_numbers = list_page_items(view, number)
    item_numbers = item_numbers[view.get_availabilities(region, item_numbers) == Availability.AVAILABLE]
    item_numbers = item_numbers[:MAX_PAGE_ITEM_COUNT]
    popularities = view.get_priors(item_numbers)["popularity"].tolist()
    revision = view.get_max_revision(AVAILABILITIES, PRICES)
    offers = view.get_regional_rows(PRICES, region, item_numbers, PRICE_DTYPE)
    contents, items = read_displays(view, item_numbers), []
    for item_number, offer, content, popularity in zip(
        item_numbers.tolist(), offers, contents, popularities, strict=True
    ):
        display = decode_display(content, view.display_dictionary)
        fields: dict[str, Any] = display._asdict() | {"attributes": dict(display.attributes)}
        is_on_sale = offer["start"] <= get_unix_time() < (offer["end"] or np.inf)
        items.append(
            RelatedItem(
                **fields,
                item_number=item_number,
                regular_price=offer["price"].decode(),
                sale_price=offer["sale_price"].decode() if is_on_sale else "",
                currency=offer["currency"].decode(),
                sale_end=int(offer["end"]) if is_on_sale else 0,
                catalog_revision=revision,
                popularity=max(popularity, 1),
            )
        )
    return items
