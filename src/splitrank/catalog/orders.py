"""The rows that follow from an order history, or from the shop's own table of related items."""

import re
from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.demand import compute_popularities, estimate_demand
from splitrank.catalog.identifiers import find_item_indexes
from splitrank.catalog.item import CatalogError
from splitrank.catalog.related_items import find_related_items
from splitrank.catalog.segments import Segment, create_table, merge_tables
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.view import PRIORS, RELATED, RELATED_DTYPE, SUPPLIED, CatalogView, ItemNumbers
from splitrank.protocol.tables import MAX_RELATED_COUNT

Orders = Iterable[tuple[str, str]]  # A buyer (or an order) and an item identifier, in time order.
RelatedItems = Mapping[str, Sequence[str]]  # By item identifier, best first.

_MAX_REPORTED_ID_COUNT = 100
_LIST_ELEMENT = re.compile(r"[^,;|]+")


class RelationCounts(msgspec.Struct, frozen=True):
    item_count: int  # Items that have related items from this source.
    unknown_count: int  # Distinct identifiers that are not in the catalog, and were skipped.
    unknown_item_ids: list[str]  # The first of them.


def _find_numbers(stored: Mapping[str, SourceEntry], item_ids: Iterable[str]) -> dict[str, int | None]:
    items = [entry.item for entry in stored.values() if entry.item]
    item_ids = list(dict.fromkeys(item_ids))
    indexes = find_item_indexes(items, item_ids).tolist()
    if indexes and max(indexes) < 0:
        raise CatalogError(
            f"none of the {len(item_ids)} item identifiers, such as {item_ids[0][:80]!r}, is in the "
            "catalog; use the identifiers that `splitrank catalog check` shows, or import a catalog with SKUs"
        )
    return {
        item_id: None if index < 0 else stored[items[index].item_id].item_number
        for item_id, index in zip(item_ids, indexes, strict=True)
    }


def _replace_related_rows(
    view: CatalogView,
    name: str,
    item_numbers: ItemNumbers,
    references: NDArray[np.integer],
    numbers_by_id: Mapping[str, int | None],
) -> tuple[Segment, RelationCounts]:
    rows = np.zeros(len(item_numbers), RELATED_DTYPE)
    rows["references"], rows["is_set"] = references, references.any(axis=1)
    chain = view.get_chain(name)
    cleared = create_table(old_keys := chain.list_keys(), np.zeros(len(old_keys), RELATED_DTYPE))
    table = merge_tables([cleared, create_table(item_numbers, rows)])
    old, new = chain.get_rows(table.keys, RELATED_DTYPE)["references"], table.columns["references"]
    is_changed = (old != new).any(axis=1)
    if name == RELATED:  # Derived rows vary by chance, and every device downloads each one that changes.
        common_counts = sum((old == column[:, None]).any(axis=1) & (column > 0) for column in new.T)
        is_changed &= 2 * common_counts <= np.maximum(np.count_nonzero(old, 1), np.count_nonzero(new, 1))
    unknown_ids = [item_id for item_id, number in numbers_by_id.items() if number is None]
    counts = RelationCounts(int(rows["is_set"].sum()), len(unknown_ids), unknown_ids[:_MAX_REPORTED_ID_COUNT])
    return {name: table.select_rows(is_changed)}, counts


def index_orders(
    orders: Orders, view: CatalogView, stored: Mapping[str, SourceEntry]
) -> tuple[Segment, RelationCounts]:
    """Replace the related items of the previous history, and the popularity of items without a sales rank."""
    orders = list(orders)
    if not orders:
        raise CatalogError("an order history must have at least 1 order, got 0")
    numbers_by_id = _find_numbers(stored, (item_id for _, item_id in orders))
    buyers: dict[str, int] = {}
    purchases = [
        (buyers.setdefault(buyer, len(buyers)), number)
        for buyer, item_id in dict.fromkeys(orders)
        if (number := numbers_by_id[item_id]) is not None
    ]
    buyer_indexes, purchased_numbers = np.array(purchases).T
    item_numbers = np.sort(np.array([entry.item_number for entry in stored.values()], np.uint32))
    item_indexes = item_numbers.searchsorted(np.asarray(purchased_numbers, np.uint32))
    related_indexes = find_related_items(buyer_indexes, item_indexes, len(item_numbers))
    references = np.where(related_indexes < 0, 0, item_numbers[related_indexes] + 1)
    segment, counts = _replace_related_rows(view, RELATED, item_numbers, references, numbers_by_id)

    records = view.get_records(item_numbers)
    buyer_counts = np.bincount(item_indexes, minlength=len(records))
    records["popularity"] = compute_popularities(estimate_demand(records, buyer_counts))
    ranked_numbers = [entry.item_number for entry in stored.values() if entry.item and entry.item.sales_rank]
    priors = create_table(item_numbers, records[["popularity", "typical_price_bucket"]])
    return segment | {PRIORS: priors.select_rows(~np.isin(item_numbers, ranked_numbers))}, counts


def index_related_items(
    related_items: RelatedItems, view: CatalogView, stored: Mapping[str, SourceEntry]
) -> tuple[Segment, RelationCounts]:
    """Replace the previous table. An item's row in it takes precedence over the order history."""
    related_items = {  # A cell may hold a list.
        key: [each for text in others for each in ([text] if text in stored else _LIST_ELEMENT.findall(text))]
        for key, others in related_items.items()
    }
    item_ids = (item_id for key, others in related_items.items() for item_id in (key, *others))
    numbers_by_id = _find_numbers(stored, item_ids)
    rows: dict[int, dict[int, None]] = {}  # The rows of a product's variants are joined.
    for item_id, others in related_items.items():
        if (number := numbers_by_id[item_id]) is not None:
            for other in map(numbers_by_id.get, others):
                if other is not None and other != number:
                    rows.setdefault(number, {})[other + 1] = None
    padded_rows = [[*row, *[0] * MAX_RELATED_COUNT][:MAX_RELATED_COUNT] for row in rows.values()]
    references = np.array(padded_rows, np.uint32).reshape(-1, MAX_RELATED_COUNT)
    item_numbers = np.fromiter(rows, np.uint32)
    return _replace_related_rows(view, RELATED + SUPPLIED, item_numbers, references, numbers_by_id)
