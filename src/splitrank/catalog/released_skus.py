"""The SKUs that a removal releases. A display omits each SKU while it is another item's `item_id`."""

from collections import defaultdict

import numpy as np

from splitrank.catalog.returning_items import match_stored_keys
from splitrank.catalog.sku_index import PRODUCT_MASK, SkuIndex
from splitrank.catalog.view import ITEMS, REMOVALS, SKUS, CatalogView, ItemNumbers
from splitrank.protocol.displays import decode_display

_MAX_OWNER_COUNT = 8


def find_released_skus(view: CatalogView, removed_numbers: ItemNumbers) -> dict[int, list[str]]:
    """Return, by product, its SKUs that identified `removed_numbers`. `view` includes the removals."""
    tables, mask = view.get_chain(SKUS).tables, np.uint64(PRODUCT_MASK)
    keys = view.get_chain(REMOVALS).get_rows(removed_numbers, np.dtype([("item_key", "<u8")]))["item_key"]
    is_sku = np.zeros(len(keys), np.bool_)
    for table in tables:
        is_sku |= table.keys.searchsorted(keys | mask, "right") > table.keys.searchsorted(keys & ~mask)
    is_sku[is_sku] = ~match_stored_keys(view, keys[is_sku])  # The same change may add the item again.
    contents = view.get_chain(ITEMS).get_contents(removed_numbers[is_sku])
    sku_index, skus = SkuIndex(reversed(tables)), defaultdict[int, list[str]](list)
    for key, content in zip(keys[is_sku].tolist(), contents, strict=True):
        for item_number in sku_index.find_item_numbers(key, _MAX_OWNER_COUNT) if content else ():
            skus[item_number].append(decode_display(content, view.display_dictionary).item_id)
    return skus
