"""The dimension of the shop's own vectors. It is a property of the catalog, which an import may change."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.encoder import ItemEncoder
from splitrank.catalog.item import CatalogError
from splitrank.catalog.segments import Segment, assign_revision, create_table
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.stored_items import StoredItems
from splitrank.catalog.view import ITEMS, REVISION_DTYPE, SKETCHES, CatalogView, ItemNumbers
from splitrank.protocol.displays import decode_item_id

# By item number; it changes with SKETCHES. Releases up to 0.5.0 write no rows, and store only vectors with
# the dimension of the feature spaces. That is `space_dimension`, or 0 if none was fitted to vectors.
DIMENSIONS = "dimensions"
_DIMENSION_DTYPE = np.dtype([("dimension", "<u4"), ("space_dimension", "<u4")])
_SKETCH_DTYPE = np.dtype([("length", "<u4"), *REVISION_DTYPE.descr])


def index_dimensions(entries: Sequence[SourceEntry], encoders: Iterable[ItemEncoder]) -> Segment:
    """`encoders` has the newest first."""
    rows = np.zeros(len(entries), _DIMENSION_DTYPE)
    rows["dimension"] = [len(entry.item.vector) // 4 if entry.item else 0 for entry in entries]
    rows["space_dimension"] = next(filter(None, (len(each.shop_projection) for each in encoders)), 0)
    item_numbers = np.array([entry.item_number for entry in entries], np.uint32)
    return {DIMENSIONS: create_table(item_numbers, rows)} if entries else {}


def _find_mode(dimensions: NDArray[np.integer]) -> int:
    """Return the most frequent one but 0, or else 0."""
    return int(np.bincount(dimensions[dimensions > 0], minlength=1).argmax())


def _find_kept_dimension(view: CatalogView, changed_numbers: ItemNumbers, space_dimension: int) -> int:
    """Return that of most vectors of the other items, or 0 if they have none."""
    sketches = view.get_chain(SKETCHES)
    if not sketches.tables:  # Release 0.4.0 left no record of which items have a vector.
        return space_dimension if 2 * len(changed_numbers) < len(view.list_item_numbers()) else 0
    numbers = sketches.list_keys()
    numbers = numbers[~np.isin(numbers, changed_numbers)]
    sketch_rows = sketches.get_rows(numbers, _SKETCH_DTYPE)
    rows = view.get_chain(DIMENSIONS).get_rows(
        numbers, np.dtype(_DIMENSION_DTYPE.descr + REVISION_DTYPE.descr)
    )
    is_current = rows["revision"] >= sketch_rows["revision"]
    return _find_mode(np.where(is_current, rows["dimension"], space_dimension * (sketch_rows["length"] > 0)))


def check_dimensions(view: CatalogView, changes: Segment) -> None:
    """Raise CatalogError if `changes` has a vector of another dimension than the catalog would have."""
    if not (table := changes.get(DIMENSIONS)) or not (dimensions := table.columns["dimension"]).any():
        return
    # A single vector is no switch of the model, even if it replaces the only one.
    changed_numbers = table.keys if np.count_nonzero(dimensions) > 1 else table.keys[:0]
    expected = _find_kept_dimension(view, changed_numbers, int(table.columns["space_dimension"].max()))
    expected = expected or _find_mode(dimensions)
    _require_dimension(view, changes, expected)


def check_unrecorded_dimension(view: CatalogView, changes: Segment, stored: StoredItems) -> None:
    """As `check_dimensions`, for the vectors that release 0.5.0 added to a catalog that began without any."""
    table, sketches = changes.get(DIMENSIONS), view.get_chain(SKETCHES)
    if not (table and table.columns["dimension"].any()) or table.columns["space_dimension"].any():
        return
    numbers = np.setdiff1d(sketches.list_keys(), table.keys)
    numbers = numbers[sketches.get_rows(numbers, _SKETCH_DTYPE)["length"] > 0]
    for display in view.get_chain(ITEMS).get_contents(numbers[:1]):
        stored.load_names([item_id := decode_item_id(display, view.display_dictionary)])
        if (entry := stored.entries.get(item_id)) and entry.item and entry.item.vector:
            _require_dimension(view, assign_revision(changes, 1), len(entry.item.vector) // 4)


def _require_dimension(view: CatalogView, changes: Segment, expected: int) -> None:
    table = changes[DIMENSIONS]
    dimensions = table.columns["dimension"]
    if len(indexes := np.flatnonzero((dimensions > 0) & (dimensions != expected))):
        view = CatalogView([*view.segments, changes])
        (display,) = view.get_chain(ITEMS).get_contents(table.keys[indexes[:1]])
        item_id = decode_item_id(display, view.display_dictionary)
        raise CatalogError(
            f"item {item_id!r}: vector must have {expected} coordinates like the catalog's others, "
            f"got {dimensions[indexes[0]]}; to change the dimension, import the whole catalog"
        )
