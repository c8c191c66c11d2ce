"""From noisy sums of item reports to offsets of popularity. See journal/item-signals.md.

The sums have a half-life of three days. Once they hold `growth_upload_count` reports, the offsets are
estimated hourly. At most 256 change in an hour, because every device downloads each change.
"""

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.indexing import MIN_PRIOR_CHANGE
from splitrank.catalog.segments import Segment, create_table
from splitrank.catalog.view import OFFSET_DTYPE, POPULARITY_OFFSETS, PRIORS, CatalogView
from splitrank.protocol.items import NO_ITEM_NUMBER, POPULARITY_PER_DOUBLING, ItemArray, compute_report_keys
from splitrank.protocol.tables import PRIOR_DTYPE

_POPULARITY_PER_LEVEL = 14  # A level is about a factor of e in interest.
# The lower limit is tight because an item with less exposure draws fewer reports that could restore it.
_MIN_OFFSET, _MAX_OFFSET = -16, 64
_LEVELS = np.linspace(-9, 9, 145)  # The inverse hyperbolic sine of twice a z-score.
_Z_SCORES = np.sinh(_LEVELS) / 2
_SPREADS = np.hypot(1, 0.15 * _Z_SCORES)  # The noise, widened to the spacing of the levels.
_LIKELIHOODS = np.exp(-0.5 * ((_Z_SCORES[:, None] - _Z_SCORES) / _SPREADS) ** 2) / _SPREADS
_ITERATION_COUNT = 200
_MIN_EXTERNAL_Z_SCORE = 4
_NULL_PSEUDO_COUNT = 16  # Items without a signal that are added to each band, so that noise moves nothing.


def _estimate_levels(z_scores: NDArray[np.floating]) -> NDArray[np.float64]:
    """Return posterior means under the distribution of levels that best explains all of `z_scores`."""
    bins = ((_Z_SCORES[1:] + _Z_SCORES[:-1]) / 2).searchsorted(z_scores)
    counts, prior = np.bincount(bins, minlength=len(_LEVELS)), np.ones(len(_LEVELS))
    for _ in range(_ITERATION_COUNT):
        posteriors = _LIKELIHOODS * (prior + 1e-9)
        posteriors /= posteriors.sum(axis=1, keepdims=True)
        prior = counts @ posteriors + _NULL_PSEUDO_COUNT * (_LEVELS == 0)
    return np.asarray((posteriors @ _LEVELS)[bins])


def estimate_offsets(z_scores: NDArray[np.floating], popularities: NDArray[np.uint8]) -> NDArray[np.int8]:
    """Compare each item with those of about the same popularity, so that ranks keep their scale."""
    bands, offsets = popularities // POPULARITY_PER_DOUBLING, np.zeros(len(z_scores))
    for band in np.flatnonzero(np.bincount(bands)):
        levels = _estimate_levels(z_scores[bands == band])
        offsets[bands == band] = _POPULARITY_PER_LEVEL * (levels - levels.mean())
    return np.asarray(np.rint(offsets).clip(_MIN_OFFSET, _MAX_OFFSET), np.int8)


def _combine_scores(z_scores: NDArray[np.floating], records: ItemArray) -> NDArray[np.floating]:
    """Add the reports of devices that did not hold the item, where they stand out from their own noise."""
    external_records = records.copy()
    external_records["item_number"] = NO_ITEM_NUMBER
    keys, indexes, counts = np.unique(
        compute_report_keys(external_records), return_inverse=True, return_counts=True
    )
    external_scores = (z_scores[keys] / counts)[indexes]
    external_scores[external_scores < _MIN_EXTERNAL_Z_SCORE] = 0
    return np.asarray(z_scores[compute_report_keys(records)] + external_scores)


def index_item_signals(view: CatalogView, z_scores: NDArray[np.floating], max_row_count: int) -> Segment:
    """Return the offsets that changed most. `z_scores` is by report key; if empty, offsets become 0."""
    item_numbers = view.list_item_numbers()
    stored = view.get_chain(POPULARITY_OFFSETS).get_rows(item_numbers, OFFSET_DTYPE)["popularity_offset"]
    rows = np.zeros(len(item_numbers), OFFSET_DTYPE)
    if len(z_scores):
        popularities = view.get_chain(PRIORS).get_rows(item_numbers, PRIOR_DTYPE)["popularity"]
        item_scores = _combine_scores(z_scores, view.get_records(item_numbers))
        rows["popularity_offset"] = estimate_offsets(item_scores, popularities)
    changes = np.abs(rows["popularity_offset"] - stored)
    indexes = np.flatnonzero(changes >= (MIN_PRIOR_CHANGE if len(z_scores) else 1))
    indexes = indexes[np.argsort(-changes[indexes], kind="stable")[:max_row_count]]
    return {POPULARITY_OFFSETS: create_table(item_numbers[indexes], rows[indexes])} if len(indexes) else {}
