"""From noisy sums of item reports to offsets of popularity. See journal/item-signals.md."""

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.indexing import MIN_PRIOR_CHANGE
from splitrank.catalog.segments import Segment, create_table
from splitrank.catalog.view import OFFSET_DTYPE, POPULARITY_OFFSETS, PRIORS, CatalogView
from splitrank.privacy.item_codes import ITEM_BITS
from splitrank.protocol.items import POPULARITY_PER_DOUBLING
from splitrank.protocol.tables import PRIOR_DTYPE

_POPULARITY_PER_LEVEL = 14  # A level is about a factor of e in interest.
# The lower limit is tight because an item with less exposure draws fewer reports that could restore it.
_MIN_OFFSET, _MAX_OFFSET = -16, 64
_LEVELS = np.linspace(-9, 9, 145)  # The inverse hyperbolic sine of twice a z-score.
_Z_SCORES = np.sinh(_LEVELS) / 2
_SPREADS = np.hypot(1, 0.15 * _Z_SCORES)  # The noise, widened to the spacing of the levels.
_LIKELIHOODS = np.exp(-0.5 * ((_Z_SCORES[:, None] - _Z_SCORES) / _SPREADS) ** 2) / _SPREADS
_ITERATION_COUNT = 200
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


def index_item_signals(view: CatalogView, z_scores: NDArray[np.floating], max_row_count: int) -> Segment:
    """Return the offsets that changed most. `z_scores` is by item number; if empty, offsets become 0."""
    item_numbers = view.list_item_numbers()
    stored = view.get_chain(POPULARITY_OFFSETS).get_rows(item_numbers, OFFSET_DTYPE)["popularity_offset"]
    rows = np.zeros(len(item_numbers), OFFSET_DTYPE)
    keys = item_numbers % (1 << ITEM_BITS)
    is_covered = keys < len(z_scores)
    popularities = view.get_chain(PRIORS).get_rows(item_numbers[is_covered], PRIOR_DTYPE)["popularity"]
    rows["popularity_offset"][is_covered] = estimate_offsets(z_scores[keys[is_covered]], popularities)
    changes = np.abs(rows["popularity_offset"] - stored)
    indexes = np.flatnonzero(changes >= (MIN_PRIOR_CHANGE if len(z_scores) else 1))
    indexes = indexes[np.argsort(-changes[indexes], kind="stable")[:max_row_count]]
    return {POPULARITY_OFFSETS: create_table(item_numbers[indexes], rows[indexes])} if len(indexes) else {}
