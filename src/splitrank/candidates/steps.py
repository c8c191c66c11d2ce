"""When each slot of a region's library last changed, and how that follows from one view to the next."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.categories import CategoryIndex
from splitrank.candidates.frames import Change, FrameEncoder, Plan, SlotRevisions
from splitrank.catalog.view import Availability, CatalogView, ItemNumbers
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


def read_library(encoder: FrameEncoder) -> LibraryStep:
    slots = encoder.plan.sorted_slots
    return LibraryStep(
        None,
        encoder,
        CategoryIndex(encoder),
        encoder.read_slot_revisions(slots),
        np.zeros(0, np.uint32),
        slots,
        encoder.get_availabilities(slots) == Availability.AVAILABLE,
    )


def compute_step(last_step: LibraryStep, view: CatalogView, revision: int) -> LibraryStep:
    _, previous, categories, slot_revisions, *_ = last_step
    region, plan = previous.region, previous.plan
    if view.get_plan_revision(region) > previous.revision:
        plan = Plan(*view.get_plan(region))
    encoder = FrameEncoder(view, revision, region, previous.feature_space, plan)
    changed_items = encoder.list_changed_items(previous.revision)
    if plan is not previous.plan or len(changed_items) > len(plan.item_numbers):
        return read_library(encoder)._replace(previous=previous, changed_items=changed_items)
    slots = plan.find_slots(changed_items)
    if len(slots := slots[slots != NO_SLOT]):
        slot_revisions = encoder.read_slot_revisions(slots, slot_revisions)
    is_available = encoder.get_availabilities(slots) == Availability.AVAILABLE
    return LibraryStep(previous, encoder, categories, slot_revisions, changed_items, slots, is_available)
