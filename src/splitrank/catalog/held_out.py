"""The sequences of views or orders that an import holds out, so that they can validate weights.

Only item numbers and the boundaries of sequences are stored: no visitor, buyer or time.
"""

import asyncio
from typing import Literal, get_args

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.segments import Segment, create_table
from splitrank.catalog.view import DEFAULT_REGION, HELD_OUT, SINGLE_KEY, Availability, CatalogView
from splitrank.config.store import DEFAULT_QUOTA_BYTES
from splitrank.environment import get_unix_time
from splitrank.model.arrays import MaskArray, count_earlier_occurrences
from splitrank.model.examples import MAX_RETRIEVAL_LIST_COUNT
from splitrank.protocol.items import NO_ITEM_NUMBER
from splitrank.protocol.tables import NO_SLOT
from splitrank.store.compatibility import ClusterFormat, read_cluster_format
from splitrank.store.interface import Store
from splitrank.versions.validation_records import read_validation_head, save_validation_set
from splitrank.versions.validation_set import RegionalValidationSet, ValidationSet

Source = Literal["views", "orders"]  # The first that has sequences validates.

HELD_OUT_FRACTION = 0.2
MIN_SEQUENCE_COUNT = 100  # Fewer could not show a gain.
MAX_SEQUENCE_COUNT = 4000
_MAX_LIBRARY_COUNT = 256  # A library's index is one byte.
_MAX_FULL_LIBRARY_COUNT = 4  # Each takes up to 2 MB in each of the retained sets.
_MAX_SET_SLOT_COUNT = 100_000  # Of more libraries than that, unless they have mostly separate items.
_QUOTA_BYTES_PER_SLOT = 10_000  # The retained sets of such libraries then take at most 7% of the quota.
_REFRESH_INTERVAL_SECONDS = 86400.0
_MAX_SEQUENCE_LENGTH = 1 + MAX_RETRIEVAL_LIST_COUNT


def hold_out_sequences(
    source: Source, sequence_indexes: NDArray[np.integer], item_numbers: NDArray[np.integer]
) -> tuple[Segment, MaskArray]:
    """Return the table that replaces the held-out sequences of `source`, and the mask of the other rows.

    The rows are in time order. Whatever else is derived from them must use the mask, or validation would
    favour the features that were computed from its own targets.
    """
    rows = np.flatnonzero(
        count_earlier_occurrences(sequence_indexes.astype(np.intp) << 32 | item_numbers) == 0
    )
    eligible = np.flatnonzero(np.bincount(sequence_indexes[rows]) > 1)
    count = min(int(HELD_OUT_FRACTION * len(eligible)), MAX_SEQUENCE_COUNT)
    held_out = eligible[
        np.linspace(0, len(eligible) - 1, count * (count >= MIN_SEQUENCE_COUNT), dtype=np.intp)
    ]
    is_held_out = np.isin(sequence_indexes, held_out)
    rows = rows[is_held_out[rows]]
    positions = count_earlier_occurrences(sequence_indexes[rows].astype(np.intp))
    rows, positions = rows[positions < _MAX_SEQUENCE_LENGTH], positions[positions < _MAX_SEQUENCE_LENGTH]
    padded = np.full((len(held_out), _MAX_SEQUENCE_LENGTH), NO_ITEM_NUMBER, "<u4")
    padded[held_out.searchsorted(sequence_indexes[rows]), positions] = item_numbers[rows]
    return {HELD_OUT + source: create_table(SINGLE_KEY, None, [padded.tobytes()])}, ~is_held_out


def invalidate_validation_set(view: CatalogView) -> Segment:
    """Return the row whose revision makes `refresh_validation_set` replace the set, if `view` has one."""
    return {HELD_OUT: create_table(SINGLE_KEY, None)} if view.get_max_revision(HELD_OUT) else {}


def _assign_regions(
    view: CatalogView, item_numbers: NDArray[np.uint32], max_library_count: int, quota_bytes: int
) -> dict[str, MaskArray]:
    """Return the sequences of each region, which are those of which it shows the most items, at least two."""

    def score_sequences(region: str) -> NDArray[np.int16]:
        """The number of items in stock breaks ties."""
        availabilities = view.get_availabilities(region, item_numbers).reshape(-1, _MAX_SEQUENCE_LENGTH)
        counts = (availabilities > 0).sum(axis=1)
        scores = (availabilities == Availability.AVAILABLE).sum(axis=1) + (_MAX_SEQUENCE_LENGTH + 1) * counts
        return np.where(counts > 1, scores, 0).astype(np.int16)

    regions = [DEFAULT_REGION, *sorted(view.list_used_regions() | view.planned_regions - {DEFAULT_REGION})]
    scores = {region: score_sequences(region) for region in regions if len(view.get_plan(region)[0])}
    item_count = len(np.unique(np.concatenate([view.get_plan(region)[0] for region in regions])))
    max_slot_count = max(_MAX_SET_SLOT_COUNT, min(2 * item_count, quota_bytes // _QUOTA_BYTES_PER_SLOT))
    masks: dict[str, MaskArray] = {}
    best_scores = np.zeros(len(item_numbers) // _MAX_SEQUENCE_LENGTH, np.int16)
    while len(masks) < min(max_library_count, len(scores)):
        region = max(scores, key=lambda each: int((scores[each] - best_scores).clip(0).sum()))
        slot_count = sum(len(view.get_plan(each)[0]) for each in (*masks, region))
        is_full = len(masks) >= _MAX_FULL_LIBRARY_COUNT and slot_count > max_slot_count
        if is_full or not (is_better := scores[region] > best_scores).any():
            break
        masks = {each: mask & ~is_better for each, mask in masks.items()} | {region: is_better}
        best_scores = np.maximum(best_scores, scores[region])
    return masks


def _copy_library(view: CatalogView, region: str, feature_space: bytes) -> tuple[bytes, bytes]:
    plan = view.get_plan(region)[0]
    related, order = view.get_related_items(plan), plan.argsort()
    slots = order.take(plan.searchsorted(related, sorter=order), mode="clip")
    related_slots = np.where(plan[slots] == related, slots, NO_SLOT).astype("<u2")
    return view.get_records(plan, feature_space, region).tobytes(), related_slots.tobytes()


def build_validation_set(
    view: CatalogView,
    feature_space: bytes,
    max_library_count: int = _MAX_LIBRARY_COUNT,
    quota_bytes: int = DEFAULT_QUOTA_BYTES,
) -> ValidationSet | None:
    for source in get_args(Source):
        item_numbers = np.frombuffer(view.get_chain(HELD_OUT + source).get_contents(SINGLE_KEY)[0], "<u4")
        if not len(item_numbers):
            continue
        masks = _assign_regions(view, item_numbers, max_library_count, quota_bytes)
        rows: list[tuple[int, int, bytes]] = []
        for library_index, (region, mask) in enumerate(masks.items()):
            is_visible = view.get_availabilities(region, item_numbers).reshape(len(mask), -1) > 0
            records = view.get_records(item_numbers, feature_space, region).reshape(is_visible.shape)
            rows += [
                (index, library_index, records[index][is_visible[index]].tobytes())
                for index in np.flatnonzero(mask).tolist()
            ]
        if len(rows) >= MIN_SEQUENCE_COUNT:
            _, library_indexes, sequences = zip(*sorted(rows), strict=True)
            first, *others = (_copy_library(view, region, feature_space) for region in masks)
            if not others:
                return ValidationSet(source, feature_space, *first, sequences)
            return RegionalValidationSet(
                source, feature_space, *first, sequences, tuple(others), bytes(library_indexes)
            )
    return None


async def refresh_validation_set(
    store: Store, view: CatalogView, feature_space: bytes, time_scale: float
) -> None:
    """Replace the stored set after an import or a re-encoding, and otherwise daily."""
    if not (revision := view.get_max_revision(HELD_OUT)):
        return
    head = await read_validation_head(store)
    is_due = abs(get_unix_time() - head.created_at) * time_scale > _REFRESH_INTERVAL_SECONDS
    if is_due or head.feature_space != feature_space or revision >= head.held_out_revision:
        library_count = (
            1 if await read_cluster_format(store) < ClusterFormat.RELEASE_0_4 else _MAX_LIBRARY_COUNT
        )
        validation_set = await asyncio.to_thread(
            build_validation_set, view, feature_space, library_count, store.quota_bytes
        )
        await save_validation_set(store, validation_set, feature_space, revision + 1, head.number)
