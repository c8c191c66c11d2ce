"""Ordering a list that the app has, such as search results.

An item that the device holds has its own features, and any other those of the app's description. Its server
score is its popularity. The item at index `i` has the model's score minus `order_weight` ln(1 + i), and the
lower index wins a tie. Without a usable model, every score is 0. Hidden items and their SKUs
follow all others.
"""

from collections.abc import Sequence

import numpy as np

from splitrank.device.behaviour import ExcludedItem
from splitrank.device.candidates import CandidateSet
from splitrank.device.feed import Feed
from splitrank.device.given_items import ParsedItem
from splitrank.device.products import ProductFinder, hash_name
from splitrank.model.features import prepare_candidates
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.items import ITEM_DTYPE, NO_ITEM_NUMBER, ItemArray

DEFAULT_ORDER_WEIGHT = 0.125  # With version 1, the latest category then outweighs about 500 positions.
MAX_ORDER_WEIGHT = 100


def _create_records(candidates: CandidateSet, items: Sequence[ParsedItem]) -> ItemArray:
    records = np.frombuffer(bytearray().join(each.item.tobytes() for each in items), ITEM_DTYPE)
    records["item_number"] = NO_ITEM_NUMBER - 1  # Otherwise each would be a revisit of every such item.
    rows_by_id = candidates.find_rows_by_id([each.name for each in items], records["identifier_code"])
    indexes = [index for index, each in enumerate(items) if each.name in rows_by_id]
    rows = np.array([rows_by_id[items[index].name] for index in indexes], np.intp)
    records[indexes] = candidates.pool.get_items(rows)
    return records


def _match_hidden_items(
    products: ProductFinder, hidden_items: Sequence[ExcludedItem], items: Sequence[ParsedItem]
) -> list[bool]:
    if not hidden_items:
        return [False] * len(items)
    names, keys = [hash_name(each.name) for each in items], {each.key for each in hidden_items}
    unresolved = [each for each in hidden_items if each.sku_code]
    rows_by_code = products.candidates.find_sku_rows([each.sku_code for each in (*names, *unresolved)])
    for each in unresolved:
        if len(owners := products.list_sku_owners(each, rows_by_code.get(each.sku_code, []))) == 1:
            keys.add(owners[0].create_exclusion().key)

    def is_hidden_sku(name: str, sku_code: int) -> bool:
        rows = rows_by_code.get(sku_code, [])
        if keys.isdisjoint(map(compute_item_key, products.list_sku_item_ids(sku_code, rows))):
            return False
        product = products.find_product(name, rows)
        return product is not None and product.create_exclusion().key in keys

    return [
        name.key in keys or is_hidden_sku(item.name, name.sku_code)
        for item, name in zip(items, names, strict=True)
    ]


def rank_given_items(feed: Feed, items: Sequence[ParsedItem], order_weight: float) -> list[int]:
    """Return the indexes of `items` in their new order."""
    scores = np.zeros(len(items))
    with feed.lock_candidates() as candidates:
        if items and (scorer := feed.create_scorer(feed.behaviour.history)):
            records = _create_records(candidates, items)
            scores += scorer.score_candidates(prepare_candidates(records, records["popularity"]))
            scores -= order_weight * np.log1p(np.arange(len(items)))
        is_hidden = np.array(_match_hidden_items(feed.products, feed.behaviour.hidden_items, items))
    return list(np.lexsort(np.stack([-scores, is_hidden])).tolist())
