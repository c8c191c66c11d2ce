"""Edits: changes that leave an item's features and the start of its display fields as they were.

A new image is the usual one. A device that holds the item then needs only the rest of the display fields.
"""

from os.path import commonprefix

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.segments import Segment, assign_revision, create_table
from splitrank.catalog.view import (
    AVAILABILITIES,
    DESCRIPTION_DTYPE,
    DICTIONARY,
    EDIT_DTYPE,
    EDITS,
    ITEMS,
    REVISION_DTYPE,
    VECTOR_DTYPE,
    VECTORS,
    CatalogView,
    ItemNumbers,
)

_STORED_EDIT_DTYPE = np.dtype(EDIT_DTYPE.descr + REVISION_DTYPE.descr)


def read_edits(view: CatalogView, item_numbers: ItemNumbers) -> NDArray[np.void]:
    """An item whose last change was no edit has that change's revision as its `base_revision`."""
    revisions = view.get_chain(ITEMS).get_rows(item_numbers, REVISION_DTYPE)["revision"]
    rows = view.get_chain(EDITS).get_rows(item_numbers, _STORED_EDIT_DTYPE)
    is_replaced = rows["revision"] != revisions
    rows["base_revision"][is_replaced], rows["kept_length"][is_replaced] = revisions[is_replaced], 0xFFFF
    return rows


def index_edits(view: CatalogView, segment: Segment) -> Segment:
    """Return the rows of EDITS for those changes of `segment` that concern a library's items."""
    if ITEMS not in segment or DICTIONARY in segment or not view.planned_regions:
        return {}
    plans = [view.get_plan(region)[0] for region in view.planned_regions]
    item_numbers = segment[ITEMS].keys[np.isin(segment[ITEMS].keys, np.concatenate(plans))]
    changes = CatalogView([assign_revision(segment, 1)])
    for name, table in segment.items():
        if name.startswith(AVAILABILITIES):  # A region from which the item was hidden needs all of it.
            item_numbers = item_numbers[~np.isin(item_numbers, table.keys)]
        elif name == ITEMS or name.startswith(VECTORS):
            dtype = DESCRIPTION_DTYPE if name == ITEMS else VECTOR_DTYPE
            old, new = (each.get_chain(name).get_rows(item_numbers, dtype) for each in (view, changes))
            item_numbers = item_numbers[old == new]
    rows = read_edits(view, item_numbers)[list(EDIT_DTYPE.names or ())]
    displays = (each.get_chain(ITEMS).get_contents(item_numbers) for each in (view, changes))
    lengths = [len(commonprefix(pair)) for pair in zip(*displays, strict=True)]  # noqa: RUF071
    rows["kept_length"] = np.minimum(rows["kept_length"], lengths)
    return {EDITS: create_table(item_numbers, rows)}
