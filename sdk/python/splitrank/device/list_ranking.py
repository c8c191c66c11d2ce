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
from splitrank.model.features import prepare_candidates
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.items import ITEM_DTYPE, NO_ITEM_NUMBER, ItemArray
from splitrank.protocol.sku_lists import compute_sku_code, decode_sku_codes, strip_sku_marks

DEFAULT_ORDER_WEIGHT = 0.125  # With version 1, the latest category then outweighs about 500 positions.
MAX_ORDER_WEIGHT = 100


def _create_records(candidates: CandidateSet, items: Sequence[ParsedItem]) -> ItemArray:
    records = np.frombuffer(bytearray().join(each.item.tobytes() for each in items), ITEM_DTYPE)
    records["item_number"] = NO_ITEM_NUMBER - 1  # Otherwise each would be a revisit of every such item.
    rows_by_id = candidates.find_rows_by_code(records["identifier_code"])
    indexes = [index for index, each in enumerate(items) if each.name in rows_by_id]
    rows = np.array([rows_by_id[items[index].name] for index in indexes], np.intp)
    records[indexes] = candidates.pool.get_items(rows)
    return records


def _match_hidden_items(
    candidates: CandidateSet, hidden_items: Sequence[ExcludedItem], items: Sequence[ParsedItem]
) -> list[bool]:
    keys, sku_codes = {each.key for each in hidden_items}, set[int]()
    numbers = {each.item_number for each in hidden_items} - {None, NO_ITEM_NUMBER}
    for row in np.flatnonzero(
        np.isin(candidates.get_column("item_number"), np.array(list(numbers)))
    ).tolist():
        if compute_item_key((display := candidates.get_display(row)).item_id) in keys:
            sku_codes.update(decode_sku_codes(display.item_id, display.sku_list))
    for sku_code in {each.sku_code for each in hidden_items} - {0}:  # These were hidden before they arrived.
        if len(rows := candidates.find_sku_rows(sku_code)) == 1:
            keys.add(compute_item_key(candidates.get_display(rows.popitem()[1]).item_id))

    def is_hidden_sku(name: str) -> bool:
        return compute_sku_code(strip_sku_marks(name)) in sku_codes and candidates.find_row(name) is None

    return [compute_item_key(name) in keys or bool(sku_codes and is_hidden_sku(name)) for name, _ in items]


def rank_given_items(feed: Feed, items: Sequence[ParsedItem], order_weight: float) -> list[int]:
    """Return the indexes of `items` in their new order."""
    scores = np.zeros(len(items))
    with feed.lock_candidates() as candidates:
        if items and (scorer := feed.create_scorer(feed.behaviour.history)):
            records = _create_records(candidates, items)
            scores += scorer.score_candidates(prepare_candidates(records, records["popularity"]))
            scores -= order_weight * np.log1p(np.arange(len(items)))
        is_hidden = np.array(_match_hidden_items(candidates, feed.behaviour.hidden_items, items))
    return list(np.lexsort(np.stack([-scores, is_hidden])).tolist())
