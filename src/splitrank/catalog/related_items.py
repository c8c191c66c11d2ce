"""The derived related items: for each item, the best of its pairs from orders, views and content.

An import stores its own pairs, so that it can be replaced without the other. Content is the shop's vector, or
else the title. It is compared only within the libraries, so that cost does not grow with the catalog.
"""

from collections.abc import Iterable
from typing import get_args

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.held_out import Source
from splitrank.catalog.item_pairs import Pairs, compare_titles, join_pairs, score_pairs, sum_pairs
from splitrank.catalog.returning_items import list_renumbered_items
from splitrank.catalog.segments import Segment, Table, assign_revision, create_table, merge_tables
from splitrank.catalog.shop_vectors import compare_sketches
from splitrank.catalog.view import (
    COUNT_DTYPE,
    ITEMS,
    MAX_PAIR_COUNT,
    PAIR_DTYPE,
    PAIRS,
    RELATED,
    RELATED_DTYPE,
    SINGLE_KEY,
    SKETCHES,
    CatalogView,
    ItemNumbers,
)
from splitrank.model.arrays import IndexArray, MaskArray, count_earlier_occurrences, create_triangular_kernel
from splitrank.protocol.displays import decode_display
from splitrank.protocol.items import POPULARITY_PER_DOUBLING, PRICE_BUCKETS_PER_DOUBLING
from splitrank.protocol.tables import MAX_RELATED_COUNT

_MAX_STORED_ITEM_COUNT = 1 << 18  # For each source: those in the most sequences.
_WEIGHT_UNIT = 1 / 8
_TITLE_WEIGHT = 0.1  # One sequence of two otherwise unseen items scores 0.075.
_TITLE_PAIR_COUNT = 32
_TITLE_POPULARITY_EXPONENT = 0.05
_PRICE_FACTORS = (1 + create_triangular_kernel(PRICE_BUCKETS_PER_DOUBLING)) / 1.75  # About 1 for a best pair.
_PRIOR_TITLE_WEIGHT = 20  # Titles count in full until pairs show otherwise.
_TITLE_SAMPLE_SIZE = 32
_ABSENT_TARGET_FACTOR = 1e-3
_MIN_KEPT_SCORE_FRACTION = 0.5
_COMPLEMENT_COUNT = 2
_MIN_COMPLEMENT_WEIGHT = 1.5  # One buyer adds at most 1.
_COMPLEMENT_FACTOR = 1e6


def replace_rows(view: CatalogView, name: str, item_numbers: ItemNumbers, rows: NDArray[np.void]) -> Table:
    """Return the changes after which the table `name` has `rows`, and zeros for every other item."""
    chain = view.get_chain(name)
    cleared = create_table(old_keys := chain.list_keys(), np.zeros(len(old_keys), rows.dtype))
    table = merge_tables([cleared, create_table(item_numbers, rows)])
    new_rows = np.zeros(len(table.keys), rows.dtype)
    new_rows[table.keys.searchsorted(item_numbers)] = rows
    return table.select_rows(chain.get_rows(table.keys, rows.dtype) != new_rows)


def find_library_items(view: CatalogView, item_numbers: ItemNumbers) -> MaskArray:
    is_held = np.zeros(len(item_numbers), np.bool_)
    for region in view.planned_regions:
        indexes = _find_indexes(item_numbers, view.get_plan(region)[0])
        is_held[indexes[indexes >= 0]] = True
    return is_held


def get_sequence_counts(view: CatalogView, source: Source, item_numbers: ItemNumbers) -> IndexArray:
    return (
        view.get_chain(PAIRS + source).get_rows(item_numbers, COUNT_DTYPE)["sequence_count"].astype(np.intp)
    )


def count_sequence_rows(view: CatalogView, source: Source) -> int:
    item_numbers = np.unique(view.get_chain(PAIRS + source).list_keys())
    return int(get_sequence_counts(view, source, item_numbers).sum())


def find_sequence_items(view: CatalogView, item_numbers: ItemNumbers) -> MaskArray:
    """Return which items occur in the imported orders or views."""
    return np.asarray(sum(get_sequence_counts(view, source, item_numbers) for source in get_args(Source)) > 0)


def estimate_related_counts(view: CatalogView, item_numbers: ItemNumbers) -> IndexArray:
    """Return how many related items each item may get. A plan needs that before they are derived from it."""
    sample = view.get_chain(ITEMS).get_contents(item_numbers[:: 1 + len(item_numbers) // _TITLE_SAMPLE_SIZE])
    has_titles = any(decode_display(content, view.display_dictionary).title for content in sample)
    if has_titles or view.get_chain(SKETCHES).tables:
        return np.full(len(item_numbers), MAX_RELATED_COUNT)
    sources = read_pairs(view, item_numbers)[0].sources
    return np.minimum(np.bincount(sources, minlength=len(item_numbers)), MAX_RELATED_COUNT)


def index_pairs(
    view: CatalogView, source: Source, item_numbers: ItemNumbers, sequence_counts: IndexArray, pairs: Pairs
) -> Segment:
    """Replace the stored pairs of `source`. `pairs` are sorted by their source item."""
    indexes = np.flatnonzero(sequence_counts)
    indexes = np.sort(indexes[np.argsort(-sequence_counts[indexes], kind="stable")[:_MAX_STORED_ITEM_COUNT]])
    pairs = pairs.select_pairs(np.isin(pairs.sources, indexes))
    rows, cells = np.zeros(len(indexes), PAIR_DTYPE), _locate_cells(indexes, pairs)
    rows["sequence_count"] = sequence_counts[indexes]
    rows["references"][cells] = item_numbers[pairs.targets] + 1
    rows["weights"][cells] = np.rint(pairs.weights / _WEIGHT_UNIT)
    return {PAIRS + source: replace_rows(view, PAIRS + source, item_numbers[indexes], rows)}


def relate_items(view: CatalogView, revision: int, *, is_exact: bool = False) -> Segment:
    """Return the changed rows of RELATED.

    Every device downloads them, so without `is_exact`, a row stays while it has over half of the best score.
    """
    segment = assign_revision(_migrate_order_rows(view), revision)
    view = CatalogView([*view.segments, segment])
    item_numbers = view.list_item_numbers()
    is_held = find_library_items(view, item_numbers)
    stored_pairs, sequence_counts = read_pairs(view, item_numbers)
    content_pairs = _score_content(view, item_numbers, is_held)
    parts = [stored_pairs._replace(weights=score_pairs(stored_pairs, sequence_counts))]
    if (
        len(content_pairs.sources)
        and (gain := _estimate_content_gain(view, item_numbers, is_held, stored_pairs, content_pairs)) > 0
    ):
        parts.append(content_pairs._replace(weights=gain * content_pairs.weights))
    pairs = sum_pairs(join_pairs(parts), len(item_numbers))
    factors = np.where(is_held[pairs.sources] & ~is_held[pairs.targets], _ABSENT_TARGET_FACTOR, 1)
    pairs = pairs._replace(weights=pairs.weights * factors)
    is_complement = np.isin(
        pairs.sources << 32 | pairs.targets, _find_complements(view, item_numbers, is_held)
    )
    best = pairs.select_best(
        pairs.weights * np.where(is_complement, _COMPLEMENT_FACTOR, 1), MAX_RELATED_COUNT
    )
    best = best.select_best(best.weights, MAX_RELATED_COUNT)
    indexes = np.unique(best.sources)
    rows = np.zeros(len(indexes), RELATED_DTYPE)
    rows["is_set"], rows["references"][_locate_cells(indexes, best)] = True, item_numbers[best.targets] + 1
    table = replace_rows(view, RELATED, item_numbers[indexes], rows)
    if not is_exact:
        old_rows = view.get_chain(RELATED).get_rows(item_numbers[indexes], RELATED_DTYPE)["references"]
        row_indexes, references = indexes.searchsorted(pairs.sources), item_numbers[pairs.targets] + 1
        is_old = sum(column[row_indexes] == references for column in old_rows.T)
        best_scores = np.bincount(indexes.searchsorted(best.sources), best.weights)
        is_kept = np.bincount(row_indexes, pairs.weights * is_old) > _MIN_KEPT_SCORE_FRACTION * best_scores
        is_kept &= ~np.isin(old_rows, list_renumbered_items(view)[0] + 1).any(axis=1)
        table = table.select_rows(~np.isin(table.keys, item_numbers[indexes[is_kept]]))
    return segment | assign_revision({RELATED: table}, revision)


def _find_complements(view: CatalogView, item_numbers: ItemNumbers, is_held: MaskArray) -> IndexArray:
    """Return source << 32 | target for each item's best pairs from orders that cross categories.

    They keep their entries in a row, because complementary tiles need them, and views would displace them.
    """
    pairs, sequence_counts = read_pairs(view, item_numbers, ("orders",))
    pairs = pairs.select_pairs(
        is_held[pairs.sources] & is_held[pairs.targets] & (pairs.weights >= _MIN_COMPLEMENT_WEIGHT)
    )
    sources, targets = (view.get_records(item_numbers[each])["category"] for each in pairs[:2])
    pairs = pairs.select_pairs(sources != targets)
    best = pairs.select_best(score_pairs(pairs, sequence_counts), _COMPLEMENT_COUNT)
    return best.sources << 32 | best.targets


def _migrate_order_rows(view: CatalogView) -> Segment:
    """Release 0.2.0 stored related items without pairs. A row of PAIRS records their conversion."""
    if view.get_chain(PAIRS).tables:
        return {}
    segment = {PAIRS: create_table(SINGLE_KEY, None)}
    if not view.get_chain(PAIRS + "orders").tables:
        item_numbers = view.get_chain(RELATED).list_keys()
        rows = np.zeros(len(item_numbers), PAIR_DTYPE)
        old_rows = view.get_chain(RELATED).get_rows(item_numbers, RELATED_DTYPE)
        rows["references"][:, :MAX_RELATED_COUNT] = old_rows["references"]
        rows["weights"] = np.arange(MAX_PAIR_COUNT, 0, -1)
        segment[PAIRS + "orders"] = create_table(item_numbers, rows)
    return segment


def _find_indexes(item_numbers: ItemNumbers, values: ItemNumbers) -> IndexArray:
    """Return the index of each value in the ascending `item_numbers`, or -1."""
    indexes = item_numbers.searchsorted(values)
    return np.where(item_numbers.searchsorted(values, "right") > indexes, indexes, -1)


def _locate_cells(indexes: IndexArray, pairs: Pairs) -> tuple[IndexArray, IndexArray]:
    """Return each pair's row in a table of the items `indexes`, and its column."""
    sources = pairs.sources
    return indexes.searchsorted(sources), np.arange(len(sources)) - sources.searchsorted(sources)


def read_pairs(
    view: CatalogView, item_numbers: ItemNumbers, sources: Iterable[Source] = get_args(Source)
) -> tuple[Pairs, IndexArray]:
    """Return the pairs of `sources`, each sorted by its source item, and each item's number of sequences."""
    parts, sequence_counts = [], np.zeros(len(item_numbers), np.intp)
    for source in sources:
        chain = view.get_chain(PAIRS + source)
        indexes = np.flatnonzero(np.isin(item_numbers, chain.list_keys()))
        rows = chain.get_rows(item_numbers[indexes], PAIR_DTYPE)
        sequence_counts[indexes] += rows["sequence_count"]
        cells = np.nonzero(rows["references"])
        targets = _find_indexes(item_numbers, rows["references"][cells] - 1)
        pairs = Pairs(indexes[cells[0]], targets, rows["weights"][cells] * _WEIGHT_UNIT)
        parts.append(pairs.select_pairs(targets >= 0))
    return join_pairs(parts), sequence_counts


def _estimate_content_gain(
    view: CatalogView,
    item_numbers: ItemNumbers,
    is_held: MaskArray,
    stored_pairs: Pairs,
    content_pairs: Pairs,
) -> float:
    """Return the share of the stored pairs that content predicts beyond what a device predicts without it.

    A device predicts about the most popular items of the same category and brand.
    """
    indexes = np.flatnonzero(is_held)
    pairs = stored_pairs.select_pairs(
        np.isin(stored_pairs.sources, content_pairs.sources) & is_held[stored_pairs.targets]
    )
    is_content_pair = np.isin(
        pairs.sources << 32 | pairs.targets, content_pairs.sources << 32 | content_pairs.targets
    )
    records = view.get_records(item_numbers[indexes])
    groups, order = (
        records["category"].astype(np.intp) << 16 | records["brand"],
        (~records["popularity"]).argsort(kind="stable"),
    )
    is_popular = np.zeros(len(indexes), np.bool_)
    is_popular[order] = count_earlier_occurrences(groups[order]) < MAX_PAIR_COUNT
    sources, targets = indexes.searchsorted(pairs[:2])
    is_group_pair = (groups[sources] == groups[targets]) & is_popular[targets]
    return float(
        1 - pairs.weights[is_group_pair].sum() / (pairs.weights[is_content_pair].sum() + _PRIOR_TITLE_WEIGHT)
    )


def _score_content(view: CatalogView, item_numbers: ItemNumbers, is_held: MaskArray) -> Pairs:
    indexes = np.flatnonzero(is_held)
    sources, targets, cosines = compare_sketches(view, item_numbers[indexes], MAX_RELATED_COUNT)
    parts = [Pairs(indexes[sources], indexes[targets], _TITLE_WEIGHT * cosines)]
    if len(np.unique(sources)) < len(indexes):
        title_pairs = _score_titles(view, item_numbers, is_held)
        parts.append(title_pairs.select_pairs(~np.isin(title_pairs.sources, indexes[sources])))
    return join_pairs(parts)


def _score_titles(view: CatalogView, item_numbers: ItemNumbers, is_held: MaskArray) -> Pairs:
    contents = view.get_chain(ITEMS).get_contents(item_numbers[is_held])
    displays = (decode_display(content, view.display_dictionary) for content in contents)
    entries = sorted(
        (display.category, display.title.casefold(), index)
        for index, display in zip(np.flatnonzero(is_held).tolist(), displays, strict=True)
        if display.title
    )
    if not entries:
        return join_pairs([])
    indexes = np.array([index for _, _, index in entries])
    records = view.get_records(item_numbers[indexes])
    doublings = records["popularity"] / POPULARITY_PER_DOUBLING
    factors = _TITLE_WEIGHT * 2 ** (_TITLE_POPULARITY_EXPONENT * (doublings - np.median(doublings)))
    sources, targets, weights = compare_titles([title for _, title, _ in entries], factors, _TITLE_PAIR_COUNT)
    # Prices apply only after this selection, so that a sale removes no pair.
    weights *= _PRICE_FACTORS[records["price_bucket"][sources], records["price_bucket"][targets]]
    return Pairs(indexes[sources], indexes[targets], weights)
