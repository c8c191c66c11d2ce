"""Encoding the shop's candidates for one shopper, and exchanging a shopper's views for candidates.

Nothing is stored: the cursor that a device passes to the shop's backend says what it holds.
See journal/personal-slates.md.
"""

import re
import zlib
from collections import Counter
from collections.abc import Sequence
from functools import cached_property
from typing import Annotated

import msgspec
import numpy as np

from splitrank.candidates.frames import Change, ChangedSlots, FrameEncoder, Plan
from splitrank.catalog.product_pages import MAX_PAGE_ITEM_COUNT, list_related_pairs
from splitrank.catalog.sku_index import find_item_numbers
from splitrank.catalog.view import DEFAULT_REGION, ITEMS, Availability, CatalogView
from splitrank.errors import SplitRankError
from splitrank.model.arrays import count_earlier_occurrences
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.displays import decode_display
from splitrank.protocol.messages import MAX_RESPONSE_BYTES
from splitrank.protocol.personal_slates import MAX_PERSONAL_ITEM_COUNT, PersonalSlate
from splitrank.protocol.sync_body import MAX_PROMOTED_UPDATE_COUNT

DEFAULT_CANDIDATE_COUNT = 50
MAX_VIEW_COUNT = 1000
_MAX_SEED_COUNT = 64  # The latest distinct viewed items.
_SEED_WEIGHT = 6  # Of a viewed item, relative to its best related one.
_HALF_WEIGHT_INDEX = 6  # Of a viewed item among the seeds, and of a related item in its list.
_LIBRARY_FACTOR = 0.25  # A device retrieves the library's items by itself.
_MAX_TEXT_BYTES = 200_000  # Of a slate's display fields with the codes of their SKUs.
_TABLES_PER_UPDATE = 2
_CURSOR_PATTERN = re.compile(r"\d+\.(?:([0-9a-f]{16})\.(\d{1,16})\.(\d))?", re.ASCII)
_NO_SLOTS = np.zeros(0, np.intp)
# By the number of candidates with a higher score. The scale of a shop's scores is unknown.
_SCORE_BYTES = np.round(
    255 * (1 - np.log1p(np.arange(MAX_PERSONAL_ITEM_COUNT)) / np.log(MAX_PERSONAL_ITEM_COUNT))
).astype(np.uint8)


class Candidate(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    item_id: Annotated[str, msgspec.Meta(min_length=1)]
    score: Annotated[float, msgspec.Meta(description="Higher is better. Only the order matters.")]


class _ItemEncoder(FrameEncoder):
    has_related_items = False  # They would refer to the slate's slots.


class SlateCatalog:
    """One revision of the catalog. Only one thread uses it at a time."""

    def __init__(
        self,
        view: CatalogView,
        revision: int,
        feature_space: bytes,
        catalog_id: bytes,
        history_id: bytes = b"",
        previous: "SlateCatalog | None" = None,
    ) -> None:
        self.view, self.revision, self.feature_space = view, revision, feature_space
        self._catalog_id, self._history_id = catalog_id, history_id
        self._plans: dict[tuple[str, int], Plan] = {}
        if previous and previous._history_id == history_id:
            self._plans = previous._plans

    @cached_property
    def _dictionary_checksum(self) -> int:
        return zlib.crc32(self.view.display_dictionary)

    def _get_plan(self, region: str) -> Plan:
        key = self.view.get_plan_region(region), self.view.get_plan_revision(region)
        if key not in self._plans:
            self._plans = {each: plan for each, plan in self._plans.items() if each[0] != key[0]}
            self._plans[key] = Plan(*self.view.get_plan(region))
        return self._plans[key]

    def list_candidates(
        self, views: Sequence[str], region: str = DEFAULT_REGION, count: int = DEFAULT_CANDIDATE_COUNT
    ) -> list[Candidate]:
        """Return available items for a shopper who has viewed `views`, the most recent first."""
        seeds = [*Counter(each for each in find_item_numbers(self.view, views) if each is not None).items()]
        if not seeds:
            return []
        seed_numbers, view_counts = np.array(seeds[:_MAX_SEED_COUNT]).T
        seed_weights = np.sqrt(view_counts) / (1 + np.arange(len(view_counts)) / _HALF_WEIGHT_INDEX)
        sources, targets = list_related_pairs(self.view, seed_numbers.astype(np.uint32))
        ranks = count_earlier_occurrences(sources)
        weights = seed_weights[sources] / (1 + ranks / _HALF_WEIGHT_INDEX) * (ranks < MAX_PAGE_ITEM_COUNT)
        numbers, indexes = np.unique(np.append(seed_numbers, targets).astype(np.uint32), return_inverse=True)
        scores = np.bincount(indexes, np.append(_SEED_WEIGHT * seed_weights, weights)).astype(np.float64)
        plan = self._get_plan(region)
        scores[plan.find_slots(numbers) < len(plan.item_numbers)] *= _LIBRARY_FACTOR
        scores *= self.view.get_availabilities(region, numbers) == Availability.AVAILABLE
        best = np.argsort(-scores, kind="stable")[: min(count, np.count_nonzero(scores))]
        displays = self.view.get_chain(ITEMS).get_contents(numbers[best])
        return [
            Candidate(decode_display(display, self.view.display_dictionary).item_id, round(score, 4))
            for display, score in zip(displays, scores[best].tolist(), strict=True)
        ]

    def create_slate(
        self, candidates: Sequence[Candidate], region: str, cursor: str
    ) -> tuple[PersonalSlate, list[str]]:
        """Return what the device with `cursor` lacks, and the identifiers that name no item.

        An item that several candidates name, such as by its SKUs, gets their highest score.
        """
        if not (match := _CURSOR_PATTERN.fullmatch(cursor)):
            raise SplitRankError(f"cursor must be that of the device's personal slate status, got {cursor!r}")
        ordered = sorted(candidates, key=lambda each: -each.score)
        found_numbers = find_item_numbers(self.view, [each.item_id for each in ordered])
        costs: dict[int, float] = {}
        unknown_ids = []
        for candidate, number in zip(ordered, found_numbers, strict=True):
            if number is None:
                unknown_ids.append(candidate.item_id)
            else:
                costs.setdefault(number, -candidate.score)
        numbers, values = np.array([*costs], np.uint32), np.array([*costs.values()])
        scores, library_id = (
            _SCORE_BYTES[values.searchsorted(values)].tobytes(),
            self._catalog_id + region.encode(),
        )
        identity = (library_id, self._history_id, self._dictionary_checksum, self.feature_space)
        digest = compute_digest(b"%b%b%r" % (numbers.tobytes(), scores, identity))[:8].hex()

        plan = Plan(numbers, np.zeros(len(numbers), np.uint64))
        encoder = _ItemEncoder(self.view, self.revision, region, self.feature_space, plan)
        slots, revision, table_count = np.arange(len(numbers)), self.revision, 0
        is_update = match[1] == digest and int(match[3]) + _TABLES_PER_UPDATE <= MAX_PROMOTED_UPDATE_COUNT
        if is_update:
            held_revision, table_count = int(match[2]), int(match[3])
            changes = Change.ITEM, Change.AVAILABILITY, Change.PRICE
            revisions = encoder.read_slot_revisions(slots.astype(np.uint16), changes=changes)
            slots, revision = slots[np.max(revisions, axis=0) > held_revision], max(revision, held_revision)
        frames = encoder.encode_overlay(
            ChangedSlots(slots, *[_NO_SLOTS] * 4), MAX_RESPONSE_BYTES, _MAX_TEXT_BYTES
        )
        slate = PersonalSlate(
            request_cursor=cursor,
            cursor=f"{digest}.{revision}.{table_count + frames.frame_count}",
            library_id=library_id,
            dictionary_checksum=self._dictionary_checksum,
            catalog_revision=revision,
            is_update=is_update,
            scores=b"" if is_update else scores,
            tables=frames.content,
        )
        return slate, unknown_ids
