"""Tiles outside the home feed, from the same history.

They omit hidden, ordered and viewed items as the home feed does, and are selected as ranking.py specifies,
without reserved tiles. Campaigns place none. Buried items come last on a surface, and are otherwise omitted.

- A surface retrieves as the home feed does, among the items that its filter accepts.
- Similar tiles are scored as if a view of their item were the latest event. The candidates are the item's
  related slots, 64 of its neighbours, and the slots that are two steps away, in ascending order. Each must
  have the item's category. If that is unknown, it must be at most two steps away or have the item's brand or,
  without a brand, a close identifier. Once none is left, the 64 most popular slots of that category or brand
  are the candidates.
- Complementary tiles are at most two steps away from one of the cart's last 8 items, and have the known
  category of none of its items. The mean of the two most popular slots of its category stands for an item
  that the device lacks. The 192 with the greatest total relatedness `r` are scored, and each gains 2 ln(r).

Without a usable model, the tiles are in the order of the candidates, which on a surface is server order.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from splitrank.device.behaviour import Behaviour
from splitrank.device.candidates import CandidateSet
from splitrank.device.feed import MAX_SELECTION_COUNT, Feed
from splitrank.device.given_items import ParsedItem
from splitrank.device.options import validate_count
from splitrank.device.surface_filter import ItemFilter, RowMatches, match_term_rows
from splitrank.device.terms import format_brand_term, format_category_term
from splitrank.device.tiles import Tile
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.model.history import EventKind, History, create_event, find_views
from splitrank.model.ranking import DisplayState, select_tiles
from splitrank.model.retrieval import (
    CANDIDATE_COUNT,
    list_server_order,
    retrieve_rows,
    retrieve_similar_rows,
)
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.items import NO_ITEM_NUMBER
from splitrank.protocol.rules import RuleAction

_MAX_REJECTION_COUNT = 32  # Otherwise a hostile server could make one filter slow, and time it.
_MAX_CART_COUNT = 8
_SUBSTITUTE_COUNT = 2
_RELATEDNESS_WEIGHT = 2


@dataclass(slots=True)
class _ShownItems:
    keys: set[bytes] = field(default_factory=set)
    item_numbers: list[int] = field(default_factory=list)
    codes: list[int] = field(default_factory=list)
    display_state: DisplayState = field(default_factory=DisplayState)

    def add_item(self, key: bytes, item: np.void) -> None:
        self.keys.add(key)
        self.item_numbers.append(int(item["item_number"]))
        self.codes.append(int(item["identifier_code"]))


@dataclass(frozen=True, slots=True, kw_only=True)
class _Query:
    name: str
    history: History
    shown: _ShownItems
    list_rows: Callable[[MaskArray, bool], IndexArray]  # From the available rows, and whether a model ranks.
    fixed_fields: tuple[str, ...] = ()
    accepts_buried: bool = False  # After all other rows.
    bonuses: NDArray[np.float64] | None = None  # By slot.
    match_tile: Callable[[Tile], bool] = lambda _: True


def _select_tiles(feed: Feed, candidates: CandidateSet, query: _Query, count: int) -> list[Tile]:
    pool, shown, scorer = candidates.pool, query.shown, feed.create_scorer(query.history)
    is_available, is_unburied = feed.match_allowed_rows(), pool.is_listed.copy()
    is_available[feed.find_item_rows(shown.item_numbers, shown.codes)] = False
    for rule, rows in feed.list_running_campaigns():
        if rule.action == RuleAction.BURY:
            is_unburied[rows] = False
    tiles: list[Tile] = []
    rejection_count = 0
    for is_eligible in (is_unburied, pool.is_listed)[: 1 + query.accepts_buried]:
        while len(tiles) < count and rejection_count < _MAX_REJECTION_COUNT:
            if not len(rows := query.list_rows(is_available & is_eligible, scorer is not None)):
                break
            listed, max_count = pool.get_candidates(rows), min(count - len(tiles), MAX_SELECTION_COUNT)
            indexes = list(range(len(rows)))[:max_count]
            if scorer:
                scores = scorer.score_candidates(listed) + feed.compute_picture_bonuses(rows)
                scores += 0 if query.bonuses is None else query.bonuses.take(rows)
                indexes, shown.display_state = select_tiles(scores, listed, shown.display_state, max_count)
            is_available[rows[indexes]] = False
            for index in indexes:
                tile = feed.create_surface_tile(
                    int(rows[index]),
                    len(tiles),
                    server_score=int(listed.server_scores[index]),
                    is_reranked=scorer is not None,
                    surface=query.name,
                    fixed_fields=query.fixed_fields,
                )
                key = compute_item_key(tile.item_id)
                if key in shown.keys or not query.match_tile(tile):
                    rejection_count += 1
                elif not feed.is_tile_excluded(tile):
                    tiles.append(tile)
                shown.add_item(key, tile.item)
    feed.count_tiles(tiles)
    return tiles


class Surface:
    """A feed of the items that a filter accepts. It forgets its shown items when the home feed does."""

    def __init__(self, feed: Feed, name: str, item_filter: ItemFilter) -> None:
        """Use `Device.open_surface`."""
        self.name = name
        self._feed = feed
        self._filter = item_filter
        self._session_number = -1
        self._shown = _ShownItems()
        self._matches: RowMatches | None = None

    def get_next_tiles(self, count: int) -> list[Tile]:
        """Return the best `count` tiles that this surface has not returned in this session, or all left."""
        validate_count("count", count)
        with self._feed.lock_candidates() as candidates:
            if self._session_number != self._feed.session_number:
                self._session_number, self._shown = self._feed.session_number, _ShownItems()
            server_time = self._feed.get_server_time()
            if not (self._matches and self._matches.is_current(candidates, server_time)):
                self._matches = self._filter.match_rows(candidates, server_time)
            is_match, history = self._matches.is_match, self._feed.behaviour.history

            def list_rows(is_available: MaskArray, is_reranked: bool) -> IndexArray:
                if is_reranked:
                    return retrieve_rows(candidates.pool, history, is_available & is_match)
                return list_server_order(candidates.pool, is_available & is_match, CANDIDATE_COUNT)

            query = _Query(
                name=self.name,
                history=history,
                shown=self._shown,
                list_rows=list_rows,
                fixed_fields=self._filter.fixed_fields,
                accepts_buried=True,
                match_tile=self._filter.match_tile,
            )
            return _select_tiles(self._feed, candidates, query, count)


def _resolve_item(feed: Feed, given: ParsedItem, shown: _ShownItems) -> ParsedItem:
    """Return `given` with what the device holds of its product, and add it to `shown`."""
    if product := feed.resolve_name(given.name):
        given, display = given._replace(name=product.display.item_id), product.display
        if product.row is not None:
            given = ParsedItem(display.item_id, feed.get_item(product.row), display.category, display.brand)
    shown.add_item(compute_item_key(given.name), given.item)
    return given


def _is_latest_view(behaviour: Behaviour, given: ParsedItem) -> bool:
    latest, item = behaviour.history.interests[-1:], given.item
    names = ["item_number", "identifier_code"]
    if item["item_number"] == NO_ITEM_NUMBER:  # Other identifiers have its code.
        names += [name for name in ("category", "brand") if item[name]]
        if any(each.key != compute_item_key(given.name) for each in behaviour.viewed_items[-1:]):
            return False
    return all(item[name] in latest["item"][name] for name in names) and bool(find_views(latest).all())


def select_similar_tiles(feed: Feed, given: ParsedItem, count: int) -> list[Tile]:
    validate_count("count", count)
    with feed.lock_candidates() as candidates:
        given, history = _resolve_item(feed, given, shown := _ShownItems()), feed.behaviour.history
        if not _is_latest_view(feed.behaviour, given):
            history = history.add_events(create_event(given.item, EventKind.VIEW))
        item, pool = history.interests["item"][-1], candidates.pool
        text, format_term = (
            (given.category, format_category_term) if item["category"] else (given.brand, format_brand_term)
        )
        has_term = match_term_rows(candidates, [[format_term(text)]]) if text else pool.is_listed
        query = _Query(
            name="similar",
            history=history,
            shown=shown,
            list_rows=lambda is_available, _: retrieve_similar_rows(pool, item, is_available, has_term),
            fixed_fields=("category", "department"),
            match_tile=lambda tile: given.category.casefold() in ("", tile.category.casefold()),
        )
        return _select_tiles(feed, candidates, query, count)


def select_complementary_tiles(feed: Feed, cart: Sequence[ParsedItem], count: int) -> list[Tile]:
    validate_count("count", count)
    with feed.lock_candidates() as candidates:
        library, shown = candidates.pool.library, _ShownItems()
        cart, sums = [_resolve_item(feed, each, shown) for each in cart], np.zeros(len(library.items))
        for _, item, category, _ in cart[-_MAX_CART_COUNT:]:
            sources = [item]
            if item["item_number"] == NO_ITEM_NUMBER and item["category"]:
                members = library.categories.get_slots(int(item["category"]))
                members = members[match_term_rows(candidates, [[format_category_term(category)]])[members]]
                sources = list(library.items[members[:_SUBSTITUTE_COUNT]])
            for source in sources:
                relatives = library.find_relatives(int(source["item_number"]), int(source["identifier_code"]))
                np.add.at(sums, relatives.end_slots, relatives.weights / len(sources))
        slots = np.flatnonzero(sums)
        if terms := {format_category_term(each.category) for each in cart if each.category}:
            has_bucket = np.isin(library.items["category"][slots], [each.item["category"] for each in cart])
            slots = slots[~(has_bucket & match_term_rows(candidates, [terms])[slots])]
        slots = slots[np.argsort(-np.floor(1e4 * sums[slots] + 0.5), kind="stable")]
        sums[slots] = _RELATEDNESS_WEIGHT * np.log(sums[slots])
        query = _Query(
            name="complementary",
            history=feed.behaviour.history,
            shown=shown,
            list_rows=lambda is_available, _: slots[is_available[slots]][:CANDIDATE_COUNT],
            bonuses=sums,
        )
        return _select_tiles(feed, candidates, query, count)
