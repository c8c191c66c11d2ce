"""The rows that follow from an order history, a view log, or the shop's own table of related items."""

import re
from collections.abc import Hashable, Iterable, Mapping, Sequence
from typing import NamedTuple, get_args

import msgspec
import numpy as np

from splitrank.catalog.appends import add_occasions, compute_rows_digest, index_digests, read_digests
from splitrank.catalog.demand import compute_popularities, estimate_demand
from splitrank.catalog.held_out import Source, hold_out_sequences
from splitrank.catalog.identifiers import find_item_indexes
from splitrank.catalog.item import CatalogError
from splitrank.catalog.item_pairs import count_pairs
from splitrank.catalog.related_items import (
    find_library_items,
    get_sequence_counts,
    index_pairs,
    read_pairs,
    replace_rows,
)
from splitrank.catalog.segments import Segment, create_table
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.view import (
    HELD_OUT,
    MAX_PAIR_COUNT,
    PAIRS,
    PRIORS,
    RELATED,
    RELATED_DTYPE,
    SINGLE_KEY,
    SUPPLIED,
    CatalogView,
)
from splitrank.model.arrays import IndexArray
from splitrank.protocol.tables import MAX_RELATED_COUNT
from splitrank.tables.related_items import RelatedTable
from splitrank.tables.rows import ItemRows

Sequences = Iterable[tuple[Hashable, str]]  # A buyer or a session, and an item identifier, in time order.
RelatedItems = Mapping[str, Sequence[str]]  # By item identifier, best first.

_MAX_REPORTED_ID_COUNT = 100
_LIST_ELEMENT = re.compile(r"[^,;|]+")


class RelationCounts(msgspec.Struct, frozen=True):
    item_count: int  # Items that have related items from this source.
    unknown_count: int  # Distinct identifiers that are not in the catalog, and were skipped.
    unknown_item_ids: list[str]  # The first of them.
    fitted_version: int | None = None  # If the import has published weights.
    is_repeated: bool = False  # The rows of an append were already counted, so nothing changed.


def _find_numbers(
    stored: Mapping[str, SourceEntry], item_ids: Iterable[str], *, names_skus: bool = False
) -> dict[str, int | None]:
    items = [entry.item for entry in stored.values() if entry.item]
    item_ids = list(dict.fromkeys(item_ids))
    indexes = find_item_indexes(items, item_ids, names_skus=names_skus).tolist()
    if indexes and max(indexes) < 0:
        raise CatalogError(
            f"none of the {len(item_ids)} item identifiers, such as {item_ids[0][:80]!r}, is in the "
            "catalog; use the identifiers that `splitrank catalog check` shows, or import a catalog with SKUs"
        )
    return {
        item_id: None if index < 0 else stored[items[index].item_id].item_number
        for item_id, index in zip(item_ids, indexes, strict=True)
    }


def _count_relations(item_count: int, numbers_by_id: Mapping[str, int | None]) -> RelationCounts:
    unknown_ids = [item_id for item_id, number in numbers_by_id.items() if number is None]
    return RelationCounts(item_count, len(unknown_ids), unknown_ids[:_MAX_REPORTED_ID_COUNT])


class _NumberedRows(NamedTuple):
    sequences: IndexArray  # Of each distinct row of a known item.
    numbers: IndexArray
    numbers_by_id: dict[str, int | None]
    digest: bytes


def _number_rows(source: Source, rows: Sequences, stored: Mapping[str, SourceEntry]) -> _NumberedRows:
    sequence_indexes: dict[Hashable, int] = {}
    id_indexes: dict[str, int] = {}
    keys = np.fromiter(
        (
            sequence_indexes.setdefault(name, len(sequence_indexes)) << 32
            | id_indexes.setdefault(item_id, len(id_indexes))
            for name, item_id in rows
        ),
        np.intp,
    )
    if not len(keys):
        raise CatalogError(f"the {source} must name at least 1 item, got 0")
    numbers_by_id = _find_numbers(
        stored, id_indexes, names_skus=isinstance(rows, ItemRows) and rows.names_skus
    )
    numbers = np.array([-1 if each is None else each for each in numbers_by_id.values()])[keys & 0xFFFFFFFF]
    sequences, numbers = keys[numbers >= 0] >> 32, numbers[numbers >= 0]
    first_rows = np.sort(np.unique(sequences << 32 | numbers, return_index=True)[1])
    digest = compute_rows_digest(sequence_indexes, id_indexes, keys)
    return _NumberedRows(sequences[first_rows], numbers[first_rows], numbers_by_id, digest)


def index_sequences(
    source: Source,
    rows: Sequences,
    view: CatalogView,
    stored: Mapping[str, SourceEntry],
    is_append: bool = False,
) -> tuple[Segment, RelationCounts]:
    """Replace or add to the pairs of `source`, and set the popularity of items without a sales rank."""
    sequences, numbers, numbers_by_id, rows_digest = _number_rows(source, rows, stored)
    digest = add_occasions(rows_digest, rows.occasion_digest) if isinstance(rows, ItemRows) else rows_digest
    digests = read_digests(view, source) if is_append else []
    if digest in digests or rows_digest in digests:  # Release 0.5.0 stored the digests of the rows alone.
        return {}, RelationCounts(0, 0, [], is_repeated=True)
    segment, is_kept = hold_out_sequences(source, sequences, numbers)
    if is_append and (is_kept.all() or view.get_chain(HELD_OUT + source).get_contents(SINGLE_KEY)[0]):
        segment, is_kept = {}, np.ones_like(is_kept)
    segment |= index_digests(source, [*digests, digest])
    item_numbers = np.sort(np.array([entry.item_number for entry in stored.values()], np.uint32))
    items = item_numbers.searchsorted(numbers[is_kept].astype(np.uint32))
    counts = np.bincount(items, minlength=len(item_numbers))
    earlier_pairs, earlier_counts = read_pairs(view, item_numbers, [source] * is_append)
    counts += earlier_counts
    other_counts = (
        get_sequence_counts(view, each, item_numbers) for each in get_args(Source) if each != source
    )

    records = view.get_records(item_numbers)
    ranked_numbers = [entry.item_number for entry in stored.values() if entry.item and entry.item.sales_rank]
    is_unranked = ~np.isin(item_numbers, ranked_numbers)
    popularities = compute_popularities(estimate_demand(records, counts + sum(other_counts)))
    records["popularity"][is_unranked] = popularities[is_unranked]
    priors = create_table(item_numbers, records[["popularity", "typical_price_bucket"]])
    segment[PRIORS] = priors.select_rows(is_unranked)

    # The libraries will be planned again, and will then hold about these items.
    held_count = np.count_nonzero(find_library_items(view, item_numbers))
    is_held = records["popularity"] >= np.sort(records["popularity"])[-held_count]
    pairs = count_pairs(sequences[is_kept], items, is_held, MAX_PAIR_COUNT, (earlier_pairs, earlier_counts))
    segment |= index_pairs(view, source, item_numbers, counts, pairs)
    if is_append:  # The rows of removed items wait for their return.
        table = segment[PAIRS + source]
        segment[PAIRS + source] = table.select_rows(np.isin(table.keys, item_numbers))
    return segment, _count_relations(len(np.unique(pairs.sources)), numbers_by_id)


def index_related_items(
    related_items: RelatedItems, view: CatalogView, stored: Mapping[str, SourceEntry]
) -> tuple[Segment, RelationCounts]:
    """Replace the previous table. An item's row in it takes precedence over the derived one."""
    sort_keys = related_items.sort_keys if isinstance(related_items, RelatedTable) else {}
    pairs = [  # A cell may hold a list.
        (sort_keys[key][index] if sort_keys else (), key, other_id)
        for key, others in related_items.items()
        for index, text in enumerate(others)
        for other_id in ([text] if text in stored else _LIST_ELEMENT.findall(text))
    ]
    names = [*related_items, *(other_id for _, _, other_id in pairs)]
    flags = related_items.names_skus if isinstance(related_items, RelatedTable) else (False, False)
    numbers_by_flag = {flag: _find_numbers(stored, names, names_skus=flag) for flag in set(flags)}
    numbers_by_id, other_numbers_by_id = (numbers_by_flag[flag] for flag in flags)
    rows: dict[int, dict[int, None]] = {}  # The rows of a product's variants are merged, best first.
    for _, item_id, other_id in sorted(pairs, key=lambda pair: pair[0]):
        number, other = numbers_by_id[item_id], other_numbers_by_id[other_id]
        if number is not None and other is not None and other != number:
            rows.setdefault(number, {})[other + 1] = None
    padded_rows = [[*row, *[0] * MAX_RELATED_COUNT][:MAX_RELATED_COUNT] for row in rows.values()]
    table_rows = np.array([(True, row) for row in padded_rows], RELATED_DTYPE)
    table = replace_rows(view, RELATED + SUPPLIED, np.fromiter(rows, np.uint32), table_rows)
    return {RELATED + SUPPLIED: table}, _count_relations(len(rows), numbers_by_id)
