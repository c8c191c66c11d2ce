"""Tap AUC: how often a tapped impression outscores an untapped one that was displayed near it."""

import numpy as np
from numpy.typing import NDArray

from splitrank.evaluation.sequences import Span, UserSequences
from splitrank.model.examples import ExampleBatch, Session, build_examples
from splitrank.model.history import EventKind


class ImpressionLists:
    """The product's impression lists of a sample of the test sessions that have both kinds of impression."""

    def __init__(self, sequences: UserSequences, max_count: int, seed: int) -> None:
        events, spans = sequences.events, sequences.test_sessions
        for kind in (EventKind.TAP, EventKind.DWELL):
            counts = np.concatenate([[0], np.cumsum(events["kind"] == kind)])
            spans = spans[counts[spans[:, 2]] > counts[spans[:, 1]]]
        batches, tap_masks = [], []
        for span in np.random.default_rng(seed).permutation(spans)[:max_count].tolist():
            session = sequences.create_session(Span(*span))
            if (session.events["kind"] == EventKind.DWELL).any():
                batches.append(build_examples(session)[0])
                tap_masks.append(_find_taps(session, batches[-1]))
        self.pair_count = 0
        if batches:
            self.batch = ExampleBatch(*map(np.concatenate, zip(*batches, strict=True)))
            is_tapped = np.concatenate(tap_masks)
            self._is_pair = is_tapped[:, :, None] & (self.batch.is_present & ~is_tapped)[:, None, :]
            self.pair_count = int(self._is_pair.sum())

    def compute_auc(self, scores: NDArray[np.floating]) -> float:
        scores = np.where(self.batch.is_present, scores, 0)
        return float(np.sign(scores[:, :, None] - scores[:, None, :])[self._is_pair].mean() + 1) / 2


def _find_taps(session: Session, batch: ExampleBatch) -> NDArray[np.bool_]:
    tapped_numbers = session.events["item"]["item_number"][session.events["kind"] == EventKind.TAP]
    return np.isin(batch.items["item_number"], tapped_numbers) & batch.is_present


def compute_tap_rates(
    sequences: UserSequences, training_row_count: int, item_count: int
) -> NDArray[np.float64]:
    """Return each item number's tap rate in the raw training impressions, as a cloud recommender sees it."""
    events = sequences.events[sequences.rows < training_row_count]
    tap_counts, other_counts = (
        np.bincount(events["item"]["item_number"][events["kind"] == kind], minlength=item_count)
        for kind in (EventKind.TAP, EventKind.DWELL)
    )
    return np.asarray(
        (tap_counts + 1) / (tap_counts + other_counts + 1 + other_counts.sum() / (tap_counts.sum() + 1))
    )
