"""Assembling slates from pre-encoded groups: the hot path of a sync. journal/slates.md has its costs."""

from bisect import bisect_right

import numpy as np

from splitrank.catalog.grouping import MAX_GROUP_SIZE
from splitrank.catalog.head import CatalogHead
from splitrank.catalog.pages import CORE_SIZES, SLATE_SIZE
from splitrank.catalog.segments import OTHER_REGION, Page
from splitrank.catalog.view import SpaceView
from splitrank.protocol.messages import NO_CATALOG_CHANGES, CatalogChanges
from splitrank.protocol.tokens import TokenClaims

# Group scores, on the scale of popularity. The groups of a page have 0.
PERSONAL_SCORE = 64
NEW_ITEM_SCORE = 24
EXPLORATION_SCORE = 24
PERSONAL_GROUP_COUNT = 4
PERSONAL_WALK_LENGTH = 16  # Groups of best sellers that a device cycles through for one order.
_MAX_NEW_GROUP_COUNT = 6
_MIN_CORE_SIZE = min(CORE_SIZES)
_LARGE_PRIME = 2**31 - 1  # As a stride, it visits every group of a range once before repeating.
_REPLACE_POOL = CatalogChanges(replace_pool=True, evicted_item_numbers=b"", price_changes=())

Slate = tuple[bytes, list[memoryview]]  # The score of each group, and the encoded groups.


class CandidateIndex:
    """One feature space at one catalog revision. A slate is a pure function of the claims and counter."""

    def __init__(self, view: SpaceView, head: CatalogHead) -> None:
        self.revision = head.revision
        self.display_dictionary = view.layout.display_dictionary
        self._view = view
        self._pages = {region.encode(): pages for region, pages in view.pages.items()}
        self._other_pages = view.pages[OTHER_REGION]
        self._segments = view.segments
        self._first_new_group_id = view.layout.first_new_group_id
        self._new_group_count = view.group_count - self._first_new_group_id
        # New items get at least their share of the catalog.
        new_share = self._new_group_count * MAX_GROUP_SIZE / max(head.item_count, 1)
        slot_count = int(np.ceil(new_share * SLATE_SIZE / MAX_GROUP_SIZE))
        self._new_slots = range(min(slot_count, self._new_group_count, _MAX_NEW_GROUP_COUNT))
        self._change_log = head.change_log
        self._change_revisions = [entry.revision for entry in head.change_log.entries]
        self._changes_by_start = {len(self._change_revisions): NO_CATALOG_CHANGES}

    def build_slate(self, claims: TokenClaims, slate_counter: int) -> Slate:
        """Return new items, relatives of the orders, an exploration group and a page of best sellers."""
        page = self._get_page(claims, slate_counter)
        step = int.from_bytes(claims.device_id[4:8], "little") + slate_counter
        overlapping = page.overlapping_group_ids
        scores_by_group: dict[int, int] = {}
        for slot in self._new_slots:
            position = (step * len(self._new_slots) + slot) * _LARGE_PRIME % self._new_group_count
            scores_by_group[self._first_new_group_id + position] = NEW_ITEM_SCORE
        if claims.order_keys:
            self._add_personal_groups(claims.order_keys, slate_counter, overlapping, scores_by_group)
        if self._first_new_group_id:
            scores_by_group.setdefault(step * _LARGE_PRIME % self._first_new_group_id, EXPLORATION_SCORE)

        get_group = self._view.get_group
        scores, groups = [], []
        missing_count = SLATE_SIZE
        for group_id, score in scores_by_group.items():
            if group_id in overlapping or missing_count <= _MIN_CORE_SIZE:
                continue
            group, region_set, item_count, _ = get_group(group_id)
            if item_count and (
                not region_set or claims.region.decode() in self._view.region_sets[region_set]
            ):
                scores.append(score)
                groups.append(group)
                missing_count -= item_count
        groups += page.selections.get(missing_count) or page.select_groups(missing_count)
        return bytes(scores).ljust(len(groups), b"\0"), groups

    def build_generic_slate(self, claims: TokenClaims, slate_counter: int) -> Slate:
        """Return only the page of `build_slate`."""
        page = self._get_page(claims, slate_counter)
        groups = page.selections.get(SLATE_SIZE) or page.select_groups(SLATE_SIZE)
        return bytes(len(groups)), list(groups)

    def get_changes(self, since_revision: int) -> CatalogChanges:
        if not self._change_log.oldest_revision <= since_revision <= self.revision:
            return _REPLACE_POOL
        start = bisect_right(self._change_revisions, since_revision)
        changes = self._changes_by_start.get(start)
        if changes is None:
            entries = self._change_log.entries[start:]
            evicted = {number for entry in entries for number in entry.evicted_item_numbers}
            prices = {change.item_number: change for entry in entries for change in entry.price_changes}
            changes = self._changes_by_start[start] = CatalogChanges(
                replace_pool=False,
                evicted_item_numbers=np.array(sorted(evicted), "<u4").tobytes(),
                price_changes=tuple(change for number, change in prices.items() if number not in evicted),
            )
        return changes

    def _get_page(self, claims: TokenClaims, slate_counter: int) -> Page:
        pages = self._pages.get(claims.region, self._other_pages)
        return pages[(claims.device_id[8] + slate_counter) % len(pages)]

    def _add_personal_groups(
        self,
        order_keys: bytes,
        slate_counter: int,
        overlapping: frozenset[int],
        scores_by_group: dict[int, int],
    ) -> None:
        """Orders take turns; each walks through the best sellers of the ordered item's cluster."""
        keys = memoryview(order_keys).cast("Q")
        order_count = len(keys)
        first_turn = slate_counter * PERSONAL_GROUP_COUNT
        end_turn = first_turn + PERSONAL_GROUP_COUNT
        for order_turn in range(first_turn, min(first_turn + order_count, end_turn)):
            key = keys[order_turn % order_count]
            for segment in self._segments:
                if location := segment.find_location(key):
                    break
            if not location or not location[3]:
                continue
            _, _, start, count = location
            for turn in range(order_turn, end_turn, order_count):
                position = turn // order_count % PERSONAL_WALK_LENGTH
                group_id = start + position % count
                if group_id in overlapping or group_id in scores_by_group:
                    group_id = start + (position + PERSONAL_WALK_LENGTH + 1) % count
                scores_by_group[group_id] = PERSONAL_SCORE
