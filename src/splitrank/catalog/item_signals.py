"""From noisy sums of item reports to offsets of popularity. See journal/item-signals.md.

The sums have a half-life of three days. Once they hold `growth_upload_count` reports, the offsets are
estimated hourly. At most 256 change in an hour, because every device downloads each change.
"""

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.demand import list_item_groups
from splitrank.catalog.segments import Segment, create_table
from splitrank.catalog.view import OFFSET_DTYPE, POPULARITY_OFFSETS, PRIORS, CatalogView
from splitrank.protocol.items import NO_ITEM_NUMBER, POPULARITY_PER_DOUBLING, ItemArray, compute_report_keys
from splitrank.protocol.tables import PRIOR_DTYPE

_POPULARITY_PER_LEVEL = 12  # A level is about a factor of e in interest.
_LEVEL_UNIT = 0.15  # The z-score below which a level is linear in it instead of logarithmic.
# It limits what colluding devices can do to an item, and a larger one gains nothing.
_MAX_OFFSET = 32
_MAX_UNRANKED_OFFSET = 64  # In a catalog without sales ranks, the offsets are the only order.
_MIN_OFFSET_CHANGE = 4  # Every device downloads a change.
_Z_SCORES = np.sinh(np.linspace(-9, 9, 145)) / 2
_SPREADS = np.hypot(1, 0.15 * _Z_SCORES)  # The noise, widened to the spacing of the values.
_LIKELIHOODS = np.exp(-0.5 * ((_Z_SCORES[:, None] - _Z_SCORES) / _SPREADS).clip(-20, 20) ** 2) / _SPREADS
_ITERATION_COUNT = 1000
_MIN_EXTERNAL_Z_SCORE = 4
_MIN_LOG_LIKELIHOOD_RATIO = 10  # Against pure noise, which must move nothing.
_FOLD_COUNT = 5
_GROUP_PSEUDO_COUNT = 30
_MAX_POOLED_Z_SCORE = 4  # One item must not lift its whole group.
_MAX_STRATUM_COUNT = 32
_MIN_MEAN_STRATUM_SIZE = 2000


def _compute_posterior_means(z_scores: NDArray[np.floating]) -> NDArray[np.float64]:
    """The prior is the distribution of true values that best explains all of `z_scores`."""
    bins = ((_Z_SCORES[1:] + _Z_SCORES[:-1]) / 2).searchsorted(z_scores)
    counts, prior = np.bincount(bins, minlength=len(_Z_SCORES)), np.ones(len(_Z_SCORES))
    for _ in range(_ITERATION_COUNT):
        prior = prior * (counts / (_LIKELIHOODS @ prior) @ _LIKELIHOODS) + 1e-9
    likelihoods = _LIKELIHOODS @ prior
    null_likelihoods = _LIKELIHOODS[:, len(_Z_SCORES) // 2] * prior.sum()
    if counts @ np.log(likelihoods / null_likelihoods) < _MIN_LOG_LIKELIHOOD_RATIO:
        return np.zeros(len(z_scores))
    return np.asarray((_LIKELIHOODS @ (prior * _Z_SCORES) / likelihoods)[bins])


def _predict_scores(z_scores: NDArray[np.floating], records: ItemArray) -> NDArray[np.float64]:
    """Predict each z-score from those of similar items. In the long tail, only such sums exceed the noise."""
    values, folds = (
        z_scores.clip(-_MAX_POOLED_Z_SCORE, _MAX_POOLED_Z_SCORE),
        records["item_number"] % _FOLD_COUNT,
    )
    all_groups = (records["popularity"] // POPULARITY_PER_DOUBLING, *list_item_groups(records))
    predictions = np.zeros(len(values))
    for fold in range(_FOLD_COUNT):  # An item's own noise must not affect its prediction.
        is_other, fit = folds != fold, np.zeros(len(values))
        for groups in all_groups:
            sums, counts = np.bincount(groups, is_other * (values - fit)), np.bincount(groups, is_other)
            fit += (sums / (counts + _GROUP_PSEUDO_COUNT))[groups]
        predictions += fit * ~is_other
    return predictions


def estimate_offsets(z_scores: NDArray[np.floating], records: ItemArray) -> NDArray[np.int8]:
    """`records` has the popularities without offsets."""
    if not (item_count := len(records)):
        return np.zeros(0, np.int8)
    # A stratum holds items with similar predictions. The first ones are the smallest.
    order, means = np.argsort(-_predict_scores(z_scores, records)), np.zeros(item_count)
    stratum_count = min(1 + item_count // _MIN_MEAN_STRATUM_SIZE, _MAX_STRATUM_COUNT)
    for stratum in np.split(order, item_count * np.arange(1, stratum_count) ** 2 // stratum_count**2):
        means[stratum] = _compute_posterior_means(z_scores[stratum])
    signals = _POPULARITY_PER_LEVEL * np.arcsinh(means / _LEVEL_UNIT)
    # Signals replace the popularities as far as they repeat them, which leaves at least half of their slope.
    deviations = records["popularity"] - records["popularity"].mean()
    slope = signals @ deviations / max(deviations @ deviations, 1)
    offsets = signals - signals.mean() - np.clip(2 * slope, 0, 1) * deviations
    max_offset = _MAX_OFFSET if deviations.any() else _MAX_UNRANKED_OFFSET
    return np.asarray(np.rint(offsets).clip(-_MAX_OFFSET, max_offset), np.int8)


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
        records = view.get_records(item_numbers)
        records["popularity"] = view.get_chain(PRIORS).get_rows(item_numbers, PRIOR_DTYPE)["popularity"]
        rows["popularity_offset"] = estimate_offsets(_combine_scores(z_scores, records), records)
    changes = np.abs(rows["popularity_offset"] - stored)
    indexes = np.flatnonzero(changes >= (_MIN_OFFSET_CHANGE if len(z_scores) else 1))
    indexes = indexes[np.argsort(-changes[indexes], kind="stable")[:max_row_count]]
    return {POPULARITY_OFFSETS: create_table(item_numbers[indexes], rows[indexes])} if len(indexes) else {}
