"""Encoding the shop's candidates for one shopper, and exchanging a shopper's views for candidates.

Nothing is stored: the cursor that a device passes to the shop's backend says what it holds.
See journal/personal-slates.md.
"""

import re
import zlib
from collections.abc import Sequence
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.frames import Plan
from splitrank.candidates.item_rows import CATALOG, describe_catalog, get_availability, write_item
from splitrank.candidates.ordered_items import OrderIndex
from splitrank.catalog.expired_offers import list_offer_ends
from splitrank.catalog.product_pages import MAX_PAGE_ITEM_COUNT, list_related_pairs
from splitrank.catalog.view import AVAILABILITIES, DEFAULT_REGION, ITEMS, PRICES, Availability, CatalogView
from splitrank.compilation import entry_point
from splitrank.compilation.buffers import WRITER, write_little_endian, write_slice
from splitrank.compilation.entry_points import load_kernels
from splitrank.compilation.memory import (
    INT64,
    SPAN,
    UINT32,
    Fields,
    Record,
    define_record,
    locate_buffer,
    view_array,
)
from splitrank.errors import SplitRankError
from splitrank.model.arrays import IndexArray, count_earlier_occurrences
from splitrank.protocol.digests import compute_digest, compute_item_key
from splitrank.protocol.displays import decode_item_id
from splitrank.protocol.items import NO_ITEM_NUMBER
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, PriceSchedule
from splitrank.protocol.personal_slates import MAX_PERSONAL_ITEM_COUNT, PersonalSlate, create_end_schedule
from splitrank.protocol.rows import RowItem, RowKind, encode_item
from splitrank.protocol.tables import DERIVED_BUCKETS, VECTOR_SIZE

DEFAULT_CANDIDATE_COUNT = 50
MAX_VIEW_COUNT = 1000
_MAX_SEED_COUNT = 64
_SEED_WEIGHT = 6  # Of a viewed item, relative to its best related one.
_HALF_WEIGHT_INDEX = 6  # Of a related item in its list.
_LIBRARY_FACTOR = 0.25  # A device retrieves the library's items by itself.
_MAX_ROWS_PER_ITEM = 2  # A device that has accumulated more gets the whole slate again.
# The device's part, and then the list's digest, the revision and the number of rows that it holds.
_CURSOR_PATTERN = re.compile(r"\d+\.(?:([0-9a-f]{16})\.(\d{1,16})\.(\d{1,4}))?", re.ASCII)
_EMPTY_ITEM = encode_item(
    RowItem(NO_ITEM_NUMBER, DERIVED_BUCKETS, bytes(2), b"3" * VECTOR_SIZE, "", "", "", (0, 0), b"")
)
# By the number of candidates with a higher score. The scale of a shop's scores is unknown.
_SCORE_BYTES = np.round(
    255 * (1 - np.log1p(np.arange(MAX_PERSONAL_ITEM_COUNT)) / np.log(MAX_PERSONAL_ITEM_COUNT))
).astype(np.uint8)


class Candidate(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    item_id: Annotated[str, msgspec.Meta(min_length=1)]
    score: Annotated[float, msgspec.Meta(description="Higher is better. Only the order matters.")]


_ROW_JOB = define_record(
    writer=WRITER,
    catalog=SPAN,
    item_numbers=(UINT32, MAX_PERSONAL_ITEM_COUNT),
    slots=(INT64, MAX_PERSONAL_ITEM_COUNT),
    empty_item=SPAN,
)


@entry_point
def _write_rows(job: Annotated[Fields, _ROW_JOB], count: int) -> int:
    """Write the rows of the first `count` slots and item numbers, and return their length."""
    catalog, writer = view_array(job.catalog, CATALOG)[0], job.writer
    writer.end = 0
    for index in range(count):
        item_number = int(job.item_numbers[index])
        write_little_endian(writer, 3, int(job.slots[index]) << 8 | RowKind.AVAILABLE_ITEM.value)
        if get_availability(catalog, item_number) == Availability.AVAILABLE:
            write_item(writer, catalog, item_number)
        else:
            write_slice(writer, job.empty_item, 0, job.empty_item.length)
    return int(writer.end)


def _follow_changes(
    view: CatalogView, revisions: NDArray[np.uint64], since_revision: int
) -> NDArray[np.uint64]:
    """Return, by item number, the last revision of its description, or of an offer in any region.

    It may change `revisions`, which are those as of `since_revision`.
    """
    names = [
        ITEMS,
        *(prefix + each for prefix in (AVAILABILITIES, PRICES) for each in view.list_suffixes(prefix)),
    ]
    for table in (table for name in names for table in view.get_chain(name).tables):
        if (missing_count := int(table.keys[-1]) + 1 - len(revisions)) > 0:
            revisions = np.pad(revisions, (0, missing_count + len(revisions) // 16))
        if table.max_revision > since_revision:
            revisions[table.keys] = np.maximum(revisions[table.keys], table.columns["revision"])
    return revisions


def _select_seeds(viewed_numbers: Sequence[int]) -> tuple[IndexArray, NDArray[np.number]]:
    """Return the items with the most recent and frequent views, and their weights."""
    numbers, indexes = np.unique(viewed_numbers, return_inverse=True)
    weights = np.bincount(indexes, (1 + np.arange(len(indexes)) / 4) ** -0.5)
    best = np.argsort(-weights, kind="stable")[:_MAX_SEED_COUNT]
    return numbers[best], weights[best]


class SlateCatalog:
    """One revision of the catalog. Creating it can take long, and only one thread uses it at a time."""

    revision: int
    _history_id: bytes

    def __init__(
        self,
        view: CatalogView,
        revision: int,
        feature_space: bytes,
        catalog_id: bytes,
        history_id: bytes = b"",
        previous: "SlateCatalog | None" = None,
    ) -> None:
        load_kernels()
        if previous and not (previous._history_id == history_id and previous.revision <= revision):
            previous = None
        self.view, self.revision, self.feature_space = view, revision, feature_space
        self._catalog_id, self._history_id = catalog_id, history_id
        self._dictionary_checksum = zlib.crc32(view.display_dictionary)
        has_same_keys = previous and previous._keys.sources == OrderIndex.list_sources(view)
        self._keys: OrderIndex = previous._keys if previous and has_same_keys else OrderIndex(view)
        self._plans: dict[tuple[str, int], Plan] = previous._plans if previous else {}
        self._item_revisions: NDArray[np.uint64] = _follow_changes(
            view,
            *((previous._item_revisions, previous.revision) if previous else (np.zeros(1, np.uint64), 0)),
        )
        self._catalogs = {
            each: describe_catalog(view, each, feature_space)
            for each in (DEFAULT_REGION, *view.named_regions)
        }
        self._output = np.empty(MAX_RESPONSE_BYTES, np.uint8)  # Pages that no row reaches take no memory.
        self._job = Record(_ROW_JOB, empty_item=_EMPTY_ITEM)
        self._job.fields.writer.buffer = locate_buffer(self._output)

    def _find_item_numbers(self, item_ids: Sequence[str]) -> list[int]:
        """Return -1 for an unknown one."""
        return self._keys.find_numbers(b"".join(map(compute_item_key, item_ids)))

    def _encode_rows(self, region: str, slots: IndexArray, item_numbers: NDArray[np.uint32]) -> bytes:
        job, count = self._job, len(slots)
        job.set_fields(catalog=self._catalogs.get(region) or self._catalogs[DEFAULT_REGION])
        job.fields["slots"][:count], job.fields["item_numbers"][:count] = slots, item_numbers
        return self._output[: _write_rows(job, count)].tobytes()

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
        viewed_numbers = [number for number in self._find_item_numbers(views) if number >= 0]
        if not viewed_numbers:
            return []
        seed_numbers, seed_weights = _select_seeds(viewed_numbers)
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
            Candidate(decode_item_id(display, self.view.display_dictionary), round(score, 4))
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
        found_numbers = self._find_item_numbers([each.item_id for each in ordered])
        costs: dict[int, float] = {}
        unknown_ids = []
        for candidate, number in zip(ordered, found_numbers, strict=True):
            if number < 0:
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

        slots, revision, row_count = np.arange(len(numbers)), self.revision, 0
        is_update = match[1] == digest and int(match[3]) <= _MAX_ROWS_PER_ITEM * len(numbers)
        if is_update:
            held_revision, row_count = int(match[2]), int(match[3])
            # A device that is ahead of this revision has nothing to learn from it.
            is_changed = (self._item_revisions.take(numbers) > held_revision) & (held_revision < revision)
            slots, numbers, revision = slots[is_changed], numbers[is_changed], max(revision, held_revision)
        schedules = self.view.get_price_schedules(region, numbers) or [""] * len(numbers)
        ends = list_offer_ends(self.view, region, numbers)
        entries = (
            *map(PriceSchedule, numbers.tolist(), schedules),
            *map(create_end_schedule, numbers.tolist(), ends),
        )
        slate = PersonalSlate(
            request_cursor=cursor,
            cursor=f"{digest}.{revision}.{row_count + len(slots)}",
            library_id=library_id,
            dictionary_checksum=self._dictionary_checksum,
            feature_space=self.feature_space,
            catalog_revision=revision,
            is_update=is_update,
            scores=b"" if is_update else scores,
            rows=self._encode_rows(region, slots, numbers),
            price_schedules=tuple(each for each in entries if each.schedule or is_update),
        )
        return slate, unknown_ids
