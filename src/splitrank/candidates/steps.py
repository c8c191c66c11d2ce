"""When each slot of a region's library last changed, and how that follows from one view to the next."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.categories import CategoryIndex
from splitrank.candidates.frames import Change, FrameEncoder, Plan, SlotRevisions
from splitrank.catalog.view import DEFAULT_REGION, RETIREMENTS, Availability, CatalogView, ItemNumbers
from splitrank.model.arrays import MaskArray
from splitrank.protocol.tables import NO_SLOT


class LibraryStep(NamedTuple):
    """A region's library at one view, and what has changed since the previous one."""

    previous: FrameEncoder | None
    encoder: FrameEncoder
    categories: CategoryIndex
    slot_revisions: SlotRevisions
    changed_items: ItemNumbers  # Of the whole catalog.
    changed_slots: NDArray[np.uint16]
    is_available: MaskArray  # For each of `changed_slots`.

    def find_slots(self, changes: list[Change], since_revision: int) -> NDArray[np.intp]:
        """Return the slots that have had one of `changes` after `since_revision`."""
        masks = [self.slot_revisions[change] > since_revision for change in dict.fromkeys(changes)]
        return np.flatnonzero(np.logical_or.reduce(masks))

    def select_revisions(self, slots: NDArray[np.integer] | slice) -> NDArray[np.uint64]:
        """Return a row for each Change, and a column for each of `slots`."""
        return np.stack([row[slots] for row in self.slot_revisions])


def _has_default_plan(view: CatalogView, region: str) -> bool:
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
    return LibraryStep(previous, encoder, categories, slot_revisions, changed_items, slots, is_available)


def read_library(
    view: CatalogView, revision: int, region: str, feature_space: bytes, default: LibraryStep | None = None
) -> LibraryStep:
    """`default` is the default region's step at `view`. A region with its plan shares its memory."""
    default = default if _has_default_plan(view, region) else None
    plan = default.encoder.plan if default else Plan(*view.get_plan(region))
    encoder, slots = FrameEncoder(view, revision, region, feature_space, plan), plan.sorted_slots
    if default:
        revisions = encoder.read_slot_revisions(
            slots, default.slot_revisions, encoder.list_regional_changes()
        )
    else:
        revisions = encoder.read_slot_revisions(slots)
    categories = default.categories if default else CategoryIndex(encoder)
    return _create_step(None, encoder, categories, revisions, np.zeros(0, np.uint32), slots)


def compute_step(
    last_step: LibraryStep, view: CatalogView, revision: int, default: LibraryStep | None = None
) -> LibraryStep:
    """`default` is as in `read_library`."""
    _, previous, categories, revisions, *_ = last_step
    region, plan = previous.region, previous.plan
    encoder = FrameEncoder(view, revision, region, previous.feature_space, plan)
    changed_items = encoder.list_changed_items(previous.revision)
    if view.get_plan_revision(region) > previous.revision or len(changed_items) > len(plan.item_numbers):
        step = read_library(view, revision, region, previous.feature_space, default)
        return step._replace(previous=previous, changed_items=changed_items)
    slots, changes = plan.find_slots(changed_items), list(Change)
    slots = slots[slots != NO_SLOT]
    if default and _has_default_plan(view, region):
        changes = encoder.list_regional_changes()
        revisions = [(revisions if each in changes else default.slot_revisions)[each] for each in Change]
    revisions = encoder.read_slot_revisions(slots, revisions, changes)
    return _create_step(previous, encoder, categories, revisions, changed_items, slots)


def compute_steps(last_steps: Iterable[LibraryStep], view: CatalogView, revision: int) -> list[LibraryStep]:
    steps: dict[str, LibraryStep] = {}
    for step in sorted(last_steps, key=lambda step: step.encoder.region):
        steps[step.encoder.region] = compute_step(step, view, revision, steps.get(DEFAULT_REGION))
    return list(steps.values())
