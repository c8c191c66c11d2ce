"""When each slot of a region's library last changed, and how that follows from one view to the next."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.categories import CategoryIndex, index_categories
from splitrank.candidates.change_counts import Tally, tally_changes
from splitrank.candidates.frames import Change, FrameEncoder, Plan, SlotRevisions
from splitrank.catalog.view import DEFAULT_REGION, RETIREMENTS, Availability, CatalogView, ItemNumbers
from splitrank.model.arrays import MaskArray
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT
from splitrank.protocol.tables import NO_SLOT

OFFER_CHANGES = [Change.AVAILABILITY, Change.PRICE, Change.ASSIGNMENT]
DETAIL_UNIT_BYTES = 20
# Each occurs about once for each DETAIL_UNIT_BYTES of its row.
DETAIL_CHANGES = [*[Change.WHOLE_ITEM] * 4, *[Change.ITEM] * 2, Change.PRIORS, Change.RELATED]
_TALLIED_CHANGES = OFFER_CHANGES, DETAIL_CHANGES


class StepSummary(NamedTuple):
    block_revisions: NDArray[np.uint64]  # The latest of each block's changed slots.
    tallies: list[Tally]  # Of the changes in offers, and in details.


def summarize_slots(revisions: SlotRevisions, slots: NDArray[np.uint16], since_revision: int) -> StepSummary:
    indexes, block_revisions = slots.astype(np.intp), np.zeros(MAX_BLOCK_COUNT, np.uint64)
    table = np.stack([row.take(indexes) for row in revisions])
    np.maximum.at(block_revisions, indexes // BLOCK_SIZE, table.max(axis=0))
    return StepSummary(
        block_revisions, [tally_changes(table[each], since_revision) for each in _TALLIED_CHANGES]
    )


class LibraryStep(NamedTuple):
    """A region's library at one view, and what has changed since the previous one."""

    previous: FrameEncoder | None
    encoder: FrameEncoder
    categories: CategoryIndex
    slot_revisions: SlotRevisions
    changed_items: ItemNumbers  # Of the whole catalog.
    changed_slots: NDArray[np.uint16]
    is_available: MaskArray  # For each of `changed_slots`.
    summary: StepSummary
    shared_steps: dict[int, "LibraryStep"]  # By starting revision: those that other regions have needed.

    def find_slots(self, changes: list[Change], since_revision: int) -> NDArray[np.intp]:
        """Return the slots that have had one of `changes` after `since_revision`."""
        masks = [self.slot_revisions[change] > since_revision for change in dict.fromkeys(changes)]
        return np.flatnonzero(np.logical_or.reduce(masks))

    def select_revisions(self, slots: NDArray[np.integer]) -> NDArray[np.uint64]:
        """Return a row for each Change, and a column for each of `slots`."""
        return np.stack([row[slots] for row in self.slot_revisions])


def has_default_plan(view: CatalogView, region: str) -> bool:
    """A region that has returned to the default plan has its items, but other revisions."""
    return not (view.get_plan_region(region) or view.get_chain(RETIREMENTS + region).tables)


def _create_step(
    previous: FrameEncoder | None,
    encoder: FrameEncoder,
    categories: CategoryIndex,
    slot_revisions: SlotRevisions,
    changed_items: ItemNumbers,
    slots: NDArray[np.uint16],
) -> LibraryStep:
    is_available = encoder.get_availabilities(slots) == Availability.AVAILABLE
    summary = summarize_slots(slot_revisions, slots, previous.revision if previous else 0)
    return LibraryStep(
        previous, encoder, categories, slot_revisions, changed_items, slots, is_available, summary, {}
    )


def _list_changed_slots(
    previous: FrameEncoder, encoder: FrameEncoder, changed_items: ItemNumbers
) -> NDArray[np.uint16]:
    """A plan rewrites the rows of the items whose relatives it moves, so `changed_items` has those."""
    plan, views, region = encoder.plan, (previous.view, encoder.view), encoder.region
    if (
        len(
            {
                (view.get_plan_region(region), view.get_chain(RETIREMENTS + region).max_revision)
                for view in views
            }
        )
        > 1
        or previous.first_revision != encoder.first_revision
        or len(changed_items) > len(plan.item_numbers)
    ):
        return plan.sorted_slots
    is_changed, slots = plan.revisions > previous.revision, plan.find_slots(changed_items)
    is_changed[slots[slots != NO_SLOT]] = True
    is_changed[len(previous.plan.item_numbers) :] = True
    return plan.sorted_slots[is_changed[plan.sorted_slots]]


def read_library(
    view: CatalogView,
    revision: int,
    region: str,
    feature_space: bytes,
    default: LibraryStep | None = None,
    previous: FrameEncoder | None = None,
) -> LibraryStep:
    """`default` is the default region's step at `view`. A region with its plan shares its memory.

    With `previous`, the step names only the slots that have changed since then.
    """
    default = default if has_default_plan(view, region) else None
    plan = default.encoder.plan if default else Plan(*view.get_plan(region))
    encoder, slots = FrameEncoder(view, revision, region, feature_space, plan), plan.sorted_slots
    if default:
        revisions = encoder.read_slot_revisions(
            slots, default.slot_revisions, encoder.list_regional_changes()
        )
    else:
        revisions = encoder.read_slot_revisions(slots)
    categories = default.categories if default else index_categories(encoder)
    changed_items: ItemNumbers = np.zeros(0, np.uint32)
    if previous:
        changed_items = encoder.list_changed_items(previous.revision)
        slots = _list_changed_slots(previous, encoder, changed_items)
    return _create_step(previous, encoder, categories, revisions, changed_items, slots)


def _share_default_step(
    last_step: LibraryStep, encoder: FrameEncoder, default: LibraryStep
) -> LibraryStep | None:
    """Return the default region's changes since `last_step`, unless one of the region's overrides differs."""
    previous, revisions = last_step.encoder, default.slot_revisions
    if default.encoder.plan is not previous.plan or any(
        chain.max_revision > previous.revision for chain in encoder.list_override_chains()
    ):
        return None
    if not (step := default.shared_steps.get(previous.revision)):
        changed_items = default.encoder.list_changed_items(previous.revision)
        slots = previous.plan.find_slots(changed_items)
        step = _create_step(
            previous, default.encoder, default.categories, revisions, changed_items, slots[slots != NO_SLOT]
        )
        default.shared_steps[previous.revision] = step._replace(previous=None)
    if encoder.has_overrides(step.changed_items):
        return None
    slots, revisions = step.changed_slots, list(revisions)
    for change in encoder.list_regional_changes():
        row = last_step.slot_revisions[change].copy()  # It also has the revisions of unset overrides.
        row[slots] = np.maximum(row[slots], revisions[change][slots])
        revisions[change] = row
    return step._replace(previous=previous, encoder=encoder, slot_revisions=revisions)


def compute_step(
    last_step: LibraryStep, view: CatalogView, revision: int, default: LibraryStep | None = None
) -> LibraryStep:
    """`default` is as in `read_library`."""
    _, previous, categories, revisions, *_ = last_step
    region, plan = previous.region, previous.plan
    encoder = FrameEncoder(view, revision, region, previous.feature_space, plan)
    default = default if has_default_plan(view, region) else None
    has_new_plan = view.get_plan_revision(region) > previous.revision
    if default and not has_new_plan and (step := _share_default_step(last_step, encoder, default)):
        return step
    changed_items = encoder.list_changed_items(previous.revision)
    if has_new_plan or len(changed_items) > len(plan.item_numbers):
        return read_library(view, revision, region, previous.feature_space, default, previous)
    slots, changes = plan.find_slots(changed_items), list(Change)
    slots = slots[slots != NO_SLOT]
    if default:
        changes = encoder.list_regional_changes()
        revisions = [(revisions if each in changes else default.slot_revisions)[each] for each in Change]
    revisions = encoder.read_slot_revisions(slots, revisions, changes)
    return _create_step(previous, encoder, categories, revisions, changed_items, slots)


def generate_steps(
    last_steps: Iterable[LibraryStep], view: CatalogView, revision: int
) -> Iterator[LibraryStep]:
    steps: dict[str, LibraryStep] = {}
    for step in sorted(last_steps, key=lambda step: step.encoder.region):
        steps[step.encoder.region] = compute_step(step, view, revision, steps.get(DEFAULT_REGION))
        yield steps[step.encoder.region]
