"""The event path: behaviour in, tiles out. It touches neither storage nor the network."""

import math
import threading
from array import array
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from itertools import islice
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitrank.device.behaviour import Behaviour, EventCounts, ExcludedItem, PageState, Reservation
from splitrank.device.cache import Cache
from splitrank.device.campaigns import CampaignPlanner, Placement
from splitrank.device.candidates import NO_CANDIDATES, CandidateSet, build_candidate_set
from splitrank.device.clock import BootTime, Clock, KnownTime
from splitrank.device.counters import SessionTiles
from splitrank.device.display_bitmap import (
    BITS_PER_TILE,
    DISPLAY_BITMAP_SIZE,
    add_tiles,
    has_identifier,
    match_codes,
    match_numbers,
    shorten_key,
)
from splitrank.device.images import ImagePlanner
from splitrank.device.moved_offers import find_moved_prices
from splitrank.device.observer import Observer, Ranking
from splitrank.device.page_candidates import PageCandidates, PageEntry, join_entries
from splitrank.device.product_page import ProductPage, can_show_absent_item, create_page
from splitrank.device.products import Product, ProductFinder, Source, hash_name, read_product
from splitrank.device.surface_filter import match_term_rows
from splitrank.device.terms import format_category_term
from splitrank.device.tiles import Tile, create_price_fields, read_catalog_fields, remove_prices
from splitrank.device.trainers import SessionExamples
from splitrank.model.arrays import FloatArray, IndexArray, MaskArray, has_true_element
from splitrank.model.examples import MAX_SESSION_EVENT_COUNT
from splitrank.model.history import EventArray, EventKind, History, create_event
from splitrank.model.ranking import (
    MAX_RESERVED_TILE_GAP,
    DisplayState,
    RankedPool,
    Scorer,
    rank_rows,
    select_tiles,
)
from splitrank.model.retrieval import list_server_order, retrieve_rows
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.related_item import RelatedItem
from splitrank.protocol.rules import CampaignRule, RuleAction
from splitrank.protocol.sku_lists import decode_sku_codes, may_have_sku

MAX_DISPLAYED_COUNT = 100_000  # A longer session may repeat its oldest tiles.
UNREPEATED_TILE_COUNT = 40  # This many leading tiles of a session avoid those of the previous session.
MAX_REPEAT_COUNT = 4  # Among those tiles, for a category of interest that has no others.
RESERVATION_WINDOW_COUNT = 12  # The reserved tiles are among this many after their event.
MAX_CARRIED_TILE_COUNT = 400  # Otherwise a series of short sessions would avoid ever more tiles.
MAX_RENUMBERED_COUNT = 16  # Repeats found by key. Each can cost a ranking, so further ones are found by code.
MAX_SELECTION_COUNT = 128  # Tiles from one ranking, whose time is quadratic in their number.
MAX_HIDDEN_COUNT = 256
MAX_ORDERED_COUNT = 16
MAX_VIEWED_COUNT = 256
MAX_CLOCK_DRIFT_SECONDS = 60
MAX_UNCONFIRMED_SECONDS = 300  # For which a tile stays valid after the slate that carried its item.


def _validate_tile(tile: object) -> None:
    if not isinstance(tile, Tile):
        raise TypeError(f"tile must be a Tile from get_next_tiles, got {type(tile).__name__}")


def _create_exclusion(name: str, product: Product | None) -> ExcludedItem:
    """The name of an unavailable product stays unresolved, because another product may take it over."""
    return (
        product.create_exclusion()
        if product and product.source != Source.UNAVAILABLE_ROW
        else hash_name(name)
    )


class Feed:
    """Thread-safe. The network thread uses only `install_cache` and `behaviour`, which take no lock."""

    def __init__(self, behaviour: Behaviour, images: ImagePlanner, observer: Observer, clock: Clock) -> None:
        self.behaviour = behaviour
        self.candidates = self._adopted = NO_CANDIDATES
        self.products = ProductFinder(NO_CANDIDATES)
        self._lock = threading.Lock()
        self._images = images
        self._observer = observer
        self._clock = clock
        self._clock_origin = -math.inf  # The Unix time of monotonic time 0, as of the latest sync or start.
        self._boot_time: float | None = None  # Likewise of uptime 0, but only as of a sync in this run.
        self.stored_boot_time: BootTime | None = None  # Of an earlier run.
        self.stored_known_time: KnownTime | None = None  # Likewise.
        self._known_origin = (
            -math.inf
        )  # A lower bound of `_clock_origin` that no later calendar time affects.
        self._examples = SessionExamples(behaviour.feature_space, behaviour.get_consented_history())
        self._reset_count = 0
        self.session_number = 0  # It changes whenever the feed forgets its displayed tiles.
        self._page_candidates = PageCandidates()
        self._set_page(ProductPage(behaviour.page))
        self._campaigns = CampaignPlanner()
        self._verified_items: set[ExcludedItem] = set()  # Their numbers are right in the adopted library.
        self._reserved_term = ""  # Of the reservation's category, if this run has seen its name.
        self._has_reserved_collision = False  # Whether another category was found to have its bucket.
        self._clear_displayed()

    def install_cache(self, cache: Cache) -> None:
        """The work that depends on behaviour is left to the next call on the app's thread."""
        if cache.state.price_time != self.candidates.cache.state.price_time:
            unix_time = max(self._clock.get_unix_time(), cache.state.price_time)
            known_time, stored = unix_time, self.stored_known_time
            if self.candidates is NO_CANDIDATES:  # A start confirms no time.
                is_stored = stored and stored.price_time == cache.state.price_time
                known_time = stored.unix_time if stored and is_stored else cache.state.price_time
            elif (uptime := self._clock.get_uptime()) is not None:
                self._boot_time = unix_time - uptime
            self._known_origin = known_time - self._get_monotonic_seconds()
            self._clock_origin = max(unix_time, known_time) - self._get_monotonic_seconds()
        candidates = build_candidate_set(cache, self._get_sale_time(), self.candidates)
        self._images.set_candidates(candidates)
        self.candidates = candidates
        self._examples.tiles.add_cache(cache)

    def remove_personalization(self) -> None:
        """Delete the slate and the campaigns, and invalidate the tiles that were chosen with them."""
        cache = self.candidates.cache
        self.install_cache(cache.remove_personalization())
        with self._lock:
            self._reset_count += bool(cache.slate and len(cache.slate.slots))

    def start_session(self) -> None:
        self.take_examples()
        with self._lock:
            self._clear_displayed()

    def end_session(self) -> SessionExamples:
        """Views from now on count toward the next session."""
        with self._lock:
            self.behaviour = self.behaviour._replace(viewed_items=())
        return self.take_examples()

    def reset_behaviour(self) -> None:
        with self._lock:
            self._reset_count += 1
            self._page, self._page_candidates = ProductPage(PageState()), PageCandidates()
            self._adopted.pool.library.clear_caches()
            self.products.clear_tiles()
            self._reserved_term, self._has_reserved_collision = "", False
            has_consent = self.behaviour.consented_counts is not None
            self._discard_examples(Behaviour(feature_space=self.behaviour.feature_space), has_consent)
            self._clear_displayed()

    def change_consent(self, has_consent: bool) -> None:
        """The earlier events still rank, but enter no upload."""
        with self._lock:
            self._discard_examples(self.behaviour, has_consent)

    def take_examples(self) -> SessionExamples:
        with self._lock:
            pool = self._adopt_candidates().pool
            examples = self._examples
            examples.pool = pool
            self._restart_examples(self.behaviour, examples.tiles.create_successor())
            return examples

    def record_event(self, tile: Tile, kind: EventKind, dwell_ms: float = 0.0) -> None:
        _validate_tile(tile)
        event = create_event(
            tile.item, kind, dwell_ms=dwell_ms, server_score=tile.server_score, position=tile.position
        )
        with self._lock:
            if tile.reset_count == self._reset_count:
                is_same_space = tile.feature_space == self._adopt_candidates().cache.feature_space
                if not is_same_space:
                    event["item"]["vector"] = 0
                if tile.fixed_fields and event["strength"] == 0:
                    for name in (*tile.fixed_fields, "vector"):  # The vector encodes the fixed fields too.
                        event["item"][name] = 0
                is_example = is_same_space and (kind == EventKind.TAP or not tile.surface)
                if kind == EventKind.TAP:
                    self._examples.tiles.record_tap(tile)
                    self.products.add_tile(tile)
                if kind == EventKind.TAP and (
                    tile.surface or compute_item_key(tile.item_id) not in self._displayed_keys
                ):
                    event["kind"] = EventKind.VIEW  # It did not compete with this session's tiles.
                    self._exclude_viewed(ExcludedItem(compute_item_key(tile.item_id), tile.item_number))
                self._add_event(event, tile.category, is_example=is_example)

    def record_view(
        self, name: str, item: np.void, category: str = "", *, is_cart_addition: bool = False
    ) -> None:
        """`item` and `category` stand in for those of an item that the device does not hold."""
        with self._lock:
            product = self.resolve_name(name)
            if product and product.row is not None:
                item, category = self.get_item(product.row), product.display.category
            event = create_event(item, EventKind.VIEW, server_score=int(item["popularity"]))
            if is_cart_addition:
                item_id = product.display.item_id if product else name
                self._examples.tiles.record_cart_addition(compute_item_key(item_id))
            self._exclude_viewed(_create_exclusion(name, product))
            self._add_event(event, category, is_example=True)

    def set_related_items(self, items: Sequence[RelatedItem]) -> None:
        with self._lock:
            library_id = self._adopt_candidates().cache.state.library_id
            self._set_page(create_page(items, self._clock.get_unix_time()))
            self._page.set_library(library_id)
            self._is_unrepeated: MaskArray | None = None
            self._copy_page_state()

    def exclude_item(self, name: str, *, is_order: bool) -> None:
        with self._lock:
            exclusion = _create_exclusion(name, product := self.resolve_name(name))
            # A sold-out product may return without that variant.
            added = {
                each.key: each for each in (product.create_exclusion() if product else exclusion, exclusion)
            }
            previous = self.behaviour.ordered_items if is_order else self.behaviour.hidden_items
            items = (*(each for each in previous if each.key not in added), *added.values())
            if is_order:
                self.behaviour = self.behaviour._replace(ordered_items=items[-MAX_ORDERED_COUNT:])
            else:
                self.behaviour = self.behaviour._replace(hidden_items=items[-MAX_HIDDEN_COUNT:])
            self._rebuild_masks()

    def unhide_item(self, name: str) -> None:
        with self._lock:
            product, key = self.resolve_name(name), compute_item_key(name)
            items = tuple(
                each
                for each in self.behaviour.hidden_items
                if not (each.key == key or (product and self.products.has_name(product, each)))
            )
            self.behaviour = self.behaviour._replace(hidden_items=items)
            self._rebuild_masks()

    def get_next_tiles(self, count: int) -> list[Tile]:
        tiles: list[Tile] = []
        rankings = []
        with self._lock:
            self._adopt_candidates()
            server_time, scorer = self.get_server_time(), self.create_scorer(self.behaviour.history)
            while len(tiles) < count and has_true_element(self._is_available):
                default = Placement(*self._limit_repeats(min(count - len(tiles), MAX_SELECTION_COUNT)))
                context = len(self._displayed) + 1, self.behaviour.impressions, server_time
                placement = self._campaigns.plan_placement(default, self._is_available, *context)
                entries: list[PageEntry] = []
                if scorer:
                    placement, is_reserved = self._apply_reservation(placement)
                    placement = self._omit_reserved_collisions(placement)
                    if not (is_reserved or placement.rule):
                        if tile := self._take_page_tile(placement, len(tiles)):
                            tiles.append(tile)
                            continue
                        entries = self._page_candidates.list_entries(
                            self._adopted,
                            self._list_running_rules(),
                            self._clock.get_unix_time(),
                            server_time,
                            placement.is_available,
                            self._is_excluded,
                        )
                ranking, rule = self._rank_candidates(placement, scorer, entries), placement.rule
                selected = self._create_tiles(ranking, len(tiles), rule.label if rule else "", entries)
                if sum(map(self._resolve_tile_skus, selected)) or self._detect_reserved_collision(selected):
                    continue
                rows = [row for row in ranking.selected_rows if row >= 0]
                held = [tile for row, tile in zip(ranking.selected_rows, selected, strict=True) if row >= 0]
                if excluded_rows := self._find_excluded_rows(rows, held):
                    self._remove_rows(excluded_rows)
                    continue
                if self._avoid_renumbered_repeats(rows, held):
                    continue
                if rule:
                    impressions = self._campaigns.record_tile(rule, *context)
                    self.behaviour = self.behaviour._replace(impressions=impressions)
                    self.count_tiles(selected, rule.campaign_id)
                self._remove_rows(rows)
                self._display_state = ranking.result.display_state
                self._record_displayed(selected)
                tiles += selected
                rankings.append(ranking)
            self._copy_page_state()
            self.count_tiles(tiles)
        for ranking in rankings:
            self._observer.on_rank(ranking)
        return tiles

    def create_tile(self, row: int) -> Tile:
        """Return the tile of one of the candidates' rows, without displaying it."""
        with self._lock:
            self._adopt_candidates()
            return self._complete_tile(self._read_row(row), 0)

    def refresh_tile(self, tile: Tile) -> Tile | None:
        _validate_tile(tile)
        with self._lock:
            candidates = self._adopt_candidates()
            key, row = compute_item_key(tile.item_id), candidates.find_row(tile.item_id, tile.item_number)
            self._resolve_tile_skus(tile)
            if row is not None:  # The item may have gained a variant since.
                self._resolve_skus(read_product(candidates, row))
            if candidates.is_ordered(tile.item_number if row is None else candidates.get_item_number(row)):
                return None
            excluded = (*self.behaviour.hidden_items, *self.behaviour.ordered_items)
            if tile.reset_count != self._reset_count or any(each.key == key for each in excluded):
                return None
            sku_list = tile.sku_list if row is None else candidates.get_display(row).sku_list
            if may_have_sku(sku_list, (each.sku_code for each in excluded if each.sku_code)):
                return None
            withdrawals = candidates.cache.withdrawals
            is_changed = withdrawals.may_be_withdrawn(tile.item_number, tile.catalog_revision)
            # A personal slate's row is withheld after a change of its price too.
            if row is None or (
                is_changed and row >= candidates.cache.library.slot_count and not candidates.is_in_stock[row]
            ):
                state, now = candidates.cache.state, self._clock.get_unix_time()
                if tile.library_id != state.library_id:
                    return None
                if tile.label:  # The device holds the items of every running campaign.
                    tile = replace(tile, label="")
                server_time = self._get_sale_time() + state.clock_offset_seconds
                if prices := find_moved_prices(state.moved_offers, tile.item_number):
                    fields = create_price_fields(*prices, state, server_time)
                    tile = replace(tile, **fields, catalog_revision=state.catalog_revision)
                    return tile if server_time < (tile.price_change_time or math.inf) else None
                age_seconds = max(state.price_time - tile.price_time, abs(now - tile.price_time))
                has_new_price = (tile.price_change_time or math.inf) <= server_time
                is_withdrawn = withdrawals.may_be_unavailable(tile.item_number, tile.catalog_revision)
                if has_new_price or is_withdrawn or age_seconds > MAX_UNCONFIRMED_SECONDS:
                    return None
                return remove_prices(tile) if is_changed else tile
            if not candidates.is_in_stock[row] or candidates.get_offer_end(row) <= self.get_server_time():
                return None
            return replace(
                tile, **self._read_current_fields(row), label=tile.label and self._find_label(tile)
            )

    @contextmanager
    def lock_candidates(self) -> Iterator[CandidateSet]:
        """Yield the current candidates, for other surfaces. The public methods below need this lock."""
        with self._lock:
            yield self._adopt_candidates()

    def count_tiles(self, tiles: Sequence[Tile], campaign_id: int | None = None) -> None:
        self._examples.tiles.add_tiles(tiles, campaign_id)
        for tile in tiles:
            if not tile.is_in_library:
                self.products.add_tile(tile)

    def get_server_time(self) -> float:
        return self._get_sale_time() + self._adopted.cache.state.clock_offset_seconds

    def list_running_campaigns(self) -> list[tuple[CampaignRule, IndexArray]]:
        server_time = self.get_server_time()
        return [(rule, rows) for rule, rows in self._adopted.campaigns if rule.is_running(server_time)]

    def match_allowed_rows(self) -> MaskArray:
        """Return the listed rows that have not expired, and are not known to be hidden, ordered or viewed."""
        is_allowed = self._is_unexpired.copy()
        is_allowed[self._find_verified_rows(self._list_excluded())] = False
        return is_allowed

    def is_tile_excluded(self, tile: Tile) -> bool:
        self._resolve_tile_skus(tile)
        is_known = compute_item_key(tile.item_id) in self._excluded_keys
        return is_known or may_have_sku(tile.sku_list, self._unresolved_codes)

    def compute_picture_bonuses(self, rows: IndexArray) -> FloatArray:
        if (has_image := self._images.get_image_mask(self._adopted)) is None:
            return np.zeros(len(rows), np.float32)
        return np.float32(self._images.get_image_bonus()) * has_image.take(rows)

    def create_surface_tile(self, row: int, position: int, *, is_reranked: bool, **fields: Any) -> Tile:
        return self._complete_tile(self._read_row(row) | fields, position, is_reranked=is_reranked)

    def get_item(self, row: int) -> np.void:
        item: np.void = self._adopted.pool.get_items(np.array([row]))[0]
        return item

    def resolve_name(self, name: str) -> Product | None:
        """Return the product whose `item_id` or SKU is `name`."""
        self._adopt_candidates()
        if product := self.products.find_product(name):
            self._resolve_skus(product)
        return product

    def _resolve_tile_skus(self, tile: Tile) -> bool:
        return bool(self._unresolved_codes) and self._resolve_skus(Product(tile, tile.item_number))

    def _resolve_skus(self, product: Product) -> bool:
        """Replace the excluded names that are SKUs of this product alone by it. Return whether any was."""
        item_id, sku_list = product.display.item_id, product.display.sku_list
        if not (sku_list and self._unresolved_codes) or product.source == Source.UNAVAILABLE_ROW:
            return False
        if not (codes := self._unresolved_codes.intersection(decode_sku_codes(item_id, sku_list))):
            return False
        names = {
            name
            for name in self._list_excluded()
            if name.sku_code in codes
            and self.products.has_sku(product, name)
            and all(
                each.source != Source.AVAILABLE_ROW or each.display.item_id == item_id
                for each in self.products.list_sku_owners(name)
            )
        }
        if names:
            self.behaviour = self.behaviour.replace_skus(names, product.create_exclusion())
            self._rebuild_masks()
        return bool(names)

    def _list_running_rules(self) -> list[CampaignRule]:
        return [rule for rule, _ in self.list_running_campaigns()]

    def _find_label(self, tile: Tile) -> str:
        """Return the label of a running campaign with the item of `tile`, preferably its present one."""
        rows = self._adopted.find_rows([tile.item_number])
        labels = [
            rule.label
            for rule, rule_rows in self.list_running_campaigns()
            if rule.action != RuleAction.BURY and np.isin(rows, rule_rows).any()
        ]
        return tile.label if tile.label in labels else next(iter(labels), "")

    def get_known_time(self) -> KnownTime:
        """Return a lower bound for the next run. It ignores the calendar, which may be ahead."""
        unix_time = self._get_boot_based_time() or self._known_origin + self._get_monotonic_seconds()
        return KnownTime(unix_time, self.candidates.cache.state.price_time)

    def _get_monotonic_seconds(self) -> float:
        return self._clock.get_monotonic_time() / self._clock.time_scale

    def _get_boot_based_time(self) -> float | None:
        """Return the Unix time that follows from the uptime, if the latest sync was in this boot."""
        if (uptime := self._clock.get_uptime()) is None:
            return None
        if self._boot_time is not None:
            return self._boot_time + uptime
        stored = self.stored_boot_time
        if stored and stored.is_same_boot(self._clock.get_unix_time(), uptime, self._clock.get_boot_id()):
            # Without a boot identifier, a reboot with an earlier calendar time also gets here.
            return max(stored.unix_time + uptime, self._known_origin + self._get_monotonic_seconds())
        return None

    def _get_sale_time(self) -> float:
        """Return the Unix time, without any change of the clock since the latest sync.

        Without an uptime, a clock that was set forward looks like a sleep, which stops monotonic time.
        """
        if (unix_time := self._get_boot_based_time()) is not None:
            return unix_time
        unix_time, min_time = self._clock.get_unix_time(), self._clock_origin + self._get_monotonic_seconds()
        return min_time if min_time > unix_time + MAX_CLOCK_DRIFT_SECONDS else unix_time

    def _read_picture_fields(self, url: str) -> dict[str, Any]:
        return {"can_show_image": self._images.can_show_image(url), "preview": self._images.get_preview(url)}

    def _read_current_fields(self, row: int) -> dict[str, Any]:
        fields = read_catalog_fields(self._adopted, row, self._get_sale_time())
        fields.update(self._read_picture_fields(fields["image"]))
        fields["catalog_revision"] = self._adopted.cache.state.catalog_revision
        fields["library_id"] = self._adopted.cache.state.library_id
        fields["is_in_library"] = row < self._adopted.cache.library.slot_count
        return fields

    def _read_row(self, row: int) -> dict[str, Any]:
        item = self.get_item(row)
        return self._read_current_fields(row) | {"item": item, "server_score": int(item["popularity"])}

    def _complete_tile(
        self, fields: dict[str, Any], position: int, label: str = "", is_reranked: bool = True
    ) -> Tile:
        return Tile(
            **fields,
            label=label,
            is_reranked=is_reranked,
            model_version=self._adopted.cache.model_version,
            position=position,
            feature_space=self._adopted.cache.feature_space,
            reset_count=self._reset_count,
        )

    def _apply_reservation(self, placement: Placement) -> tuple[Placement, bool]:
        """Keep enough positions for the reserved tiles. Return the placement, and whether it is of one.

        Only a pin precedes a tile that cannot wait. One that is merely due interrupts a run of boosts.
        """
        category, tile_count, window_count = self.behaviour.reservation
        is_boost, position = placement.is_usual is not None, len(self._displayed) + 1
        if not (tile_count and window_count) or (placement.rule and not is_boost):
            return placement, False
        free_count = window_count - sum(each < position + window_count for each in placement.pin_positions)
        is_due = category not in self._display_state.categories[-MAX_RESERVED_TILE_GAP:]
        if free_count <= tile_count or (is_boost and is_due and self._campaigns.has_placed(position - 1)):
            is_usual = placement.is_available if placement.is_usual is None else placement.is_usual
            if has_true_element(is_reserved := is_usual & (self._adopted.pool.categories == category)):
                return Placement(is_reserved, 1), True
        elif free_count < tile_count * (MAX_RESERVED_TILE_GAP + 1):  # The usual spacing may be too wide.
            return placement._replace(tile_count=min(placement.tile_count, free_count - tile_count)), False
        return placement, False

    def _detect_reserved_collision(self, tiles: Sequence[Tile]) -> bool:
        """Return whether `tiles` are the first to show that another category has the reserved bucket."""
        category, *counts = self.behaviour.reservation
        if self._has_reserved_collision or not (self._reserved_term and all(counts)):
            return False
        self._has_reserved_collision = any(
            tile.item["category"] == category and format_category_term(tile.category) != self._reserved_term
            for tile in tiles
        )
        return self._has_reserved_collision

    def _omit_reserved_collisions(self, placement: Placement) -> Placement:
        """The tiles of another category with the reserved bucket follow the reserved ones."""
        category, tile_count, window_count = self.behaviour.reservation
        if placement.rule or not (self._has_reserved_collision and tile_count and window_count):
            return placement
        has_term = match_term_rows(self._adopted, [[self._reserved_term]])
        is_available = placement.is_available & (has_term | (self._adopted.pool.categories != category))
        if not has_true_element(is_available):
            return placement
        return placement._replace(
            is_available=is_available, tile_count=min(placement.tile_count, window_count)
        )

    def _take_page_tile(self, placement: Placement, position: int) -> Tile | None:
        """Display the product page's next item, unless the device has a reason to leave it out."""
        library, anchors = self._adopted.pool.library, self.behaviour.history.anchors
        for item in self._page.take_items(self._clock.get_unix_time()):
            if (row := self.products.find_related_row(item)) is not None:
                is_related = any(row in library.find_relatives(*anchor[1:3]).slots for anchor in anchors[:1])
                if is_related and not item.popularity:
                    continue  # The model ranks it. In a ranked list, a worse item would lead instead.
                tile = self._complete_tile(self._read_row(row), position)
                is_allowed = has_true_element(
                    placement.is_available[self._adopted.find_rows([tile.item_number])]
                )
            else:
                tile = self._create_absent_tile(self._page, item, position)
                is_allowed = can_show_absent_item(item, self._adopted, self._list_running_rules())
                is_allowed &= not item.has_expired(self.get_server_time())
            self._resolve_tile_skus(tile)
            if is_allowed and not self._is_excluded(compute_item_key(tile.item_id), tile.sku_list):
                self._page.record_tile()
                self._remove_rows(self.find_item_rows([tile.item_number], [tile.item["identifier_code"]]))
                self._display_state = self._display_state.add_tile(int(tile.item["category"]))
                self._record_displayed([tile])
                return tile
        return None

    def _create_absent_tile(self, page: ProductPage, item: RelatedItem, position: int) -> Tile:
        cache = self._adopted.cache
        fields = page.read_fields(item, cache.state, self.get_server_time())
        revision = item.catalog_revision or cache.withdrawals.start_revision
        fields.update(catalog_revision=revision, library_id=cache.state.library_id)
        if page.is_restored:  # Loading its image in this run would reveal the tile.
            fields.update(self._read_picture_fields(item.image))
        return self._complete_tile(fields, position)

    def _set_page(self, page: ProductPage) -> None:
        self._page = page
        self._page_candidates.add_page(page)

    def _copy_page_state(self) -> None:
        if self.behaviour.page is not self._page.state:
            self.behaviour = self.behaviour._replace(page=self._page.state)

    def _exclude_viewed(self, viewed: ExcludedItem) -> None:
        items = (*(each for each in self.behaviour.viewed_items if each.key != viewed.key), viewed)
        self.behaviour = self.behaviour._replace(viewed_items=items[-MAX_VIEWED_COUNT:])
        self._excluded_keys.add(viewed.key)
        self._unresolved_codes |= {viewed.sku_code} - {0}
        self._remove_excluded_rows([viewed])

    def _discard_examples(self, behaviour: Behaviour, has_consent: bool) -> None:
        behaviour = behaviour._replace(consented_counts=EventCounts() if has_consent else None)
        self._restart_examples(behaviour, SessionTiles(is_complete=False))

    def _restart_examples(self, behaviour: Behaviour, tiles: SessionTiles) -> None:
        self.behaviour = behaviour
        self._examples = SessionExamples(
            behaviour.feature_space, behaviour.get_consented_history(), tiles=tiles
        )
        tiles.add_cache(self.candidates.cache)  # Last, so that no concurrent `install_cache` is missed.

    def _add_event(self, event: EventArray, category: str, *, is_example: bool) -> None:
        if is_example and len(self._examples.events) < MAX_SESSION_EVENT_COUNT:
            self._examples.events.append(event)
        if (state := self._display_state.add_events(event)) is not self._display_state:
            reservation = Reservation(state.reserved_category, state.reserved_count, RESERVATION_WINDOW_COUNT)
            self._display_state, self.behaviour = state, self.behaviour._replace(reservation=reservation)
            self._reserved_term, self._has_reserved_collision = (
                category and format_category_term(category),
                False,
            )
        self.behaviour = self.behaviour.add_event(event)

    def _adopt_candidates(self) -> CandidateSet:
        candidates = self.candidates
        if candidates is not self._adopted:
            if (feature_space := candidates.cache.feature_space) != self.behaviour.feature_space:
                history = self.behaviour.history.drop_vectors()
                behaviour = self.behaviour._replace(history=history, feature_space=feature_space)
                self._restart_examples(behaviour, self._examples.tiles)
            if candidates.cache.state.library_id != self._adopted.cache.state.library_id:
                self._verified_items.clear()
                self._page.set_library(candidates.cache.state.library_id)
                self._page_candidates.set_library(candidates.cache.state.library_id)
                self._copy_page_state()
            self._adopted = self.products.candidates = candidates
            self._campaigns.set_candidates(candidates)
            self._rebuild_masks()
        elif self._next_offer_end < math.inf and self._next_offer_end <= self.get_server_time():
            self._rebuild_masks()
        return candidates

    def _clear_displayed(self) -> None:
        self.session_number += 1
        self._displayed = array("I")
        self._displayed_codes = array("I")  # The `identifier_code` of each of them.
        self._displayed_keys: OrderedDict[bytes, None] = OrderedDict()
        self._campaigns.start_session()
        self._display_state = DisplayState((), *self.behaviour.reservation[:2])
        self._previous = self.behaviour  # For the tiles of the previous session.
        self._repeat_count = self._renumbered_count = 0
        self._repeatable_numbers: list[int] = []
        self._rebuild_masks()

    def _list_excluded(self) -> tuple[ExcludedItem, ...]:
        return *self.behaviour.hidden_items, *self.behaviour.ordered_items, *self.behaviour.viewed_items

    def _rebuild_masks(self) -> None:
        excluded = self._list_excluded()
        self._excluded_keys = {each.key for each in excluded}
        self._unresolved_codes = {each.sku_code for each in excluded} - {0}
        self._recognized_keys: set[bytes] = set()
        self._is_unrepeated = None
        # The candidates stay unchanged, because the downloads of images must not show when this ran.
        self._is_unexpired, self._next_offer_end = self._adopted.match_unexpired_rows(self.get_server_time())
        self._is_available = self._is_unexpired
        self._remove_rows(self.find_item_rows(self._displayed, self._displayed_codes))
        self._verified_items.intersection_update(excluded)
        self._remove_excluded_rows(excluded)

    def find_item_rows(self, item_numbers: Sequence[int], codes: Sequence[int]) -> NDArray[np.int32]:
        """Return the rows with both a number and its code. A restore can give a number to another item."""
        rows = self._adopted.find_rows(item_numbers)
        items = self._adopted.pool.get_items(rows)
        expected = np.array(item_numbers, np.uint64) << 32 | np.array(codes, np.uint64)
        return rows[
            np.isin(items["item_number"].astype(np.uint64) << 32 | items["identifier_code"], expected)
        ]

    def _remove_excluded_rows(self, items: Sequence[ExcludedItem]) -> None:
        """A number locates an item, and its key identifies it. `_find_excluded_rows` finds the others."""
        rows = self._adopted.find_rows(
            [
                each.item_number
                for each in items
                if each.item_number is not None and each not in self._verified_items
            ]
        )
        for row, number in zip(
            rows.tolist(), self._adopted.pool.get_items(rows)["item_number"].tolist(), strict=True
        ):
            key = compute_item_key(self._adopted.get_display(row).item_id)
            self._verified_items.add(ExcludedItem(key, number))
        self._remove_rows(self._find_verified_rows(items))

    def _find_verified_rows(self, items: Sequence[ExcludedItem]) -> NDArray[np.int32]:
        numbers = [number for _, number, _ in self._verified_items.intersection(items) if number is not None]
        return self._adopted.find_rows(numbers)

    def _is_excluded(self, key: bytes, sku_list: str) -> bool:
        is_known = key in self._excluded_keys or key in self._displayed_keys
        return is_known or may_have_sku(sku_list, self._unresolved_codes)

    def _remove_rows(self, rows: list[int] | NDArray[np.int32]) -> None:
        self._is_available = self._is_available.copy()  # A Ranking refers to the previous mask.
        self._is_available[rows] = False

    def _find_excluded_rows(self, rows: Sequence[int], tiles: Sequence[Tile]) -> list[int]:
        """Recognize the items that were hidden or ordered before the device held them, or were renumbered."""
        excluded_rows, selected_keys = [], set()
        for row, tile in zip(rows, tiles, strict=True):
            if (key := compute_item_key(tile.item_id)) in self._recognized_keys:
                # Only a hostile server repeats an item_id, to learn from the time for its copies who hid it.
                excluded_rows += self._adopted.list_rows(tile.item_id)
            elif self._is_excluded(key, tile.sku_list) or key in selected_keys:
                self._recognized_keys.add(key)
                excluded_rows.append(row)
            selected_keys.add(key)
        return excluded_rows

    def _record_displayed(self, tiles: Sequence[Tile]) -> None:
        """A session's tiles are added to the previous session's, and replace them once it has enough."""
        bitmap, previous_count = self.behaviour.display_bitmap, len(self._displayed)
        item_numbers = [tile.item_number for tile in tiles]
        codes = [int(tile.item["identifier_code"]) for tile in tiles]
        keys = [compute_item_key(tile.item_id) for tile in tiles]
        self._page_candidates.record_displayed(keys)
        self._displayed.extend(item_numbers)
        self._displayed_codes.extend(codes)
        self._displayed_keys.update(dict.fromkeys(keys))
        del self._displayed[:-MAX_DISPLAYED_COUNT], self._displayed_codes[:-MAX_DISPLAYED_COUNT]
        while len(self._displayed_keys) > MAX_DISPLAYED_COUNT:
            self._displayed_keys.popitem(last=False)
        max_bit_count = BITS_PER_TILE * MAX_CARRIED_TILE_COUNT
        is_full = not previous_count and int.from_bytes(bitmap).bit_count() > max_bit_count
        if is_full or previous_count < UNREPEATED_TILE_COUNT <= len(self._displayed):
            bitmap = add_tiles(
                bytes(DISPLAY_BITMAP_SIZE), self._displayed, self._displayed_codes, self._displayed_keys
            )
        else:
            bitmap = add_tiles(bitmap, item_numbers, codes, keys)
        state, window_count = (
            self._display_state,
            max(self.behaviour.reservation.window_count - len(tiles), 0),
        )
        self.behaviour = self.behaviour._replace(
            display_bitmap=bitmap,
            has_identifiers=True,
            reservation=Reservation(state.reserved_category, state.reserved_count, window_count),
            short_session_numbers=tuple(map(shorten_key, self._displayed_keys))
            if len(self._displayed) < UNREPEATED_TILE_COUNT
            else (),
        )

    def _limit_repeats(self, count: int) -> tuple[MaskArray, int]:
        """Return the rows to choose from, and for how many of `count` tiles."""
        if (remaining_count := UNREPEATED_TILE_COUNT - len(self._displayed)) > 0:
            if self._is_unrepeated is None:
                self._is_unrepeated = ~self._match_previous_rows()
                self._allow_related_repeats()
                self._is_unrepeated[self._adopted.find_rows(self._repeatable_numbers)] = True
            self._allow_reserved_repeats(self._is_unrepeated)
            if has_true_element(is_available := self._is_available & self._is_unrepeated):
                return is_available, min(count, remaining_count)
        return self._is_available, count

    def _allow_related_repeats(self) -> None:
        """A product page that is opened again has the related items that the previous session displayed."""
        items = self._page.list_pending_items(self._clock.get_unix_time())
        rows = [row for item in items if (row := self.products.find_related_row(item)) is not None]
        if rows:
            self._repeatable_numbers += self._adopted.pool.get_items(np.array(rows))["item_number"].tolist()

    def _match_previous_rows(self) -> MaskArray:
        bitmap = self._previous.display_bitmap
        has_number = match_numbers(bitmap, self._adopted.get_column("item_number"))
        if not self._previous.has_identifiers:
            return has_number
        has_code = match_codes(bitmap, self._adopted.get_column("identifier_code"))
        # Identifiers that differ only after their last number have one code, which may be that of every row.
        if self._renumbered_count > MAX_RENUMBERED_COUNT and has_true_element(self._is_available & ~has_code):
            return has_code
        return has_code & has_number

    def _avoid_renumbered_repeats(self, rows: Sequence[int], tiles: Sequence[Tile]) -> bool:
        """Return whether `tiles` has items of the previous session that `_is_unrepeated` did not yet omit."""
        is_unrepeated, bitmap = self._is_unrepeated, self._previous.display_bitmap
        is_avoiding = self._previous.has_identifiers and len(self._displayed) < UNREPEATED_TILE_COUNT
        if is_unrepeated is None or not is_avoiding:
            return False
        repeated_rows = [
            row
            for row, tile in zip(rows, tiles, strict=True)
            if is_unrepeated[row]
            and tile.item_number not in self._repeatable_numbers
            and has_identifier(bitmap, int(tile.item["identifier_code"]), compute_item_key(tile.item_id))
        ]
        is_unrepeated[repeated_rows] = False
        previous_count = self._renumbered_count
        self._renumbered_count += len(repeated_rows)
        if previous_count <= MAX_RENUMBERED_COUNT < self._renumbered_count:
            self._is_unrepeated = None
        return bool(repeated_rows)

    def _is_older_tile(self, slot: int) -> bool:
        """Return whether an avoided `slot` was displayed before the previous session, and not in it."""
        previous, library = self._previous, self._adopted.pool.library
        if previous.has_identifiers:
            number = shorten_key(compute_item_key(self._adopted.get_display(slot).item_id))
        else:
            number = int(library.items["item_number"][slot])
        return number not in previous.short_session_numbers

    def _allow_reserved_repeats(self, is_unrepeated: MaskArray) -> None:
        """Let the reserved tiles be repeats if their category has too few other items.

        Tiles of sessions before the previous one come first, and do not count toward MAX_REPEAT_COUNT.
        """
        state, library = self._display_state, self._adopted.pool.library
        if not state.reserved_count:
            return
        slots = library.categories.get_slots(state.reserved_category)
        slots = slots[self._is_available[slots]]
        if (missing_count := state.reserved_count - int(is_unrepeated[slots].sum())) > 0:
            avoided = slots[~is_unrepeated[slots]].tolist()
            older_count = missing_count if self._previous.short_session_numbers else 0
            older = list(islice(filter(self._is_older_tile, avoided), older_count))
            repeats = [slot for slot in avoided if slot not in older][
                : min(missing_count - len(older), MAX_REPEAT_COUNT - self._repeat_count)
            ]
            self._repeat_count += len(repeats)
            is_unrepeated[older + repeats] = True
            self._repeatable_numbers += library.items["item_number"][older + repeats].tolist()

    def create_scorer(self, history: History) -> Scorer | None:
        """Return None if the tiles must be in server order."""
        cache, behaviour = self._adopted.cache, self.behaviour
        is_compatible = (
            cache.model is not None
            and cache.model.feature_space == cache.feature_space == behaviour.feature_space
        )
        if not is_compatible or cache.weights is None or not cache.state.is_reranking_enabled:
            return None
        return Scorer(cache.weights, history, self._adopted.pool.library)

    def _rank_candidates(
        self, placement: Placement, scorer: Scorer | None, entries: Sequence[PageEntry]
    ) -> Ranking:
        cache, pool, behaviour = self._adopted.cache, self._adopted.pool, self.behaviour
        is_available, count, rows = placement.is_available, placement.tile_count, placement.rows
        state, has_image = self._display_state, self._images.get_image_mask(self._adopted)
        if scorer is None:
            rows = list_server_order(pool, is_available, count)
            result = RankedPool(rows, pool.get_candidates(rows), list(range(len(rows))), state)
        elif entries:
            result = self._rank_with_pages(
                scorer, retrieve_rows(pool, behaviour.history, is_available), entries, count
            )
        else:
            rows = retrieve_rows(pool, behaviour.history, is_available) if rows is None else rows
            result = rank_rows(scorer, pool, rows, state, count, has_image, self._images.get_image_bonus())
        return Ranking(
            cache=cache,
            pool=pool,
            history=behaviour.history,
            history_feature_space=behaviour.feature_space,
            is_reranked=scorer is not None,
            is_available=is_available,
            has_image=has_image,
            display_state=state,
            result=result,
        )

    def _rank_with_pages(
        self, scorer: Scorer, rows: IndexArray, entries: Sequence[PageEntry], count: int
    ) -> RankedPool:
        rows, candidates, relatedness = join_entries(self._adopted.pool, rows, entries)
        scores = scorer.score_candidates(candidates) + scorer.related_weight * np.array(
            relatedness, np.float32
        )
        scores[rows >= 0] += self.compute_picture_bonuses(rows[rows >= 0])
        if self._images.get_image_mask(self._adopted) is not None:
            absent = [entries[~row] for row in rows[rows < 0].tolist()]
            has_picture = [
                any(self._read_picture_fields(each.item.image).values())
                if each.page.is_restored
                else bool(each.item.image)
                for each in absent
            ]
            scores[rows < 0] += self._images.get_image_bonus() * np.array(has_picture, np.float32)
        return RankedPool(rows, candidates, *select_tiles(scores, candidates, self._display_state, count))

    def _create_tiles(
        self, ranking: Ranking, first_position: int, label: str, entries: Sequence[PageEntry]
    ) -> list[Tile]:
        indexes, candidates = ranking.result.selected_indexes, ranking.result.candidates
        items = candidates.items.take(indexes)  # A copy, so that a tile retains no other candidate.
        tiles = []
        for position, row in enumerate(ranking.selected_rows):
            if row < 0:
                entry = entries[~row]
                tiles.append(self._create_absent_tile(entry.page, entry.item, first_position + position))
                continue
            fields = self._read_current_fields(row)
            fields.update(item=items[position], server_score=int(candidates.server_scores[indexes[position]]))
            tiles.append(self._complete_tile(fields, first_position + position, label, ranking.is_reranked))
        return tiles
