"""Local training on one session, and the comparison of two versions on it."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from splitrank.model.features import Candidates, FloatArray, compute_features, prepare_candidates
from splitrank.model.history import EventArray, History
from splitrank.model.weights import WEIGHT_COUNT, Weights

MAX_SESSION_EVENT_COUNT = 512  # A device keeps, and training uses, at most the first this many.


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Session:
    """The training examples of one session, all from one feature space."""

    history: History  # Before the first event.
    events: EventArray
    slate: Candidates  # The negatives if `events` holds only taps; otherwise unused, and may be empty.


def _iterate_examples(session: Session) -> Iterator[FloatArray]:
    events = session.events[:MAX_SESSION_EVENT_COUNT]
    displayed = prepare_candidates(events["item"], events["server_score"])
    for index in np.flatnonzero(events["strength"] > 0)[:16]:
        features = compute_features(displayed, session.history.add_events(events[:index]))
        yield features[:, index:] - features[:, [index]]


def train_session(weights: Weights, session: Session) -> NDArray[np.float64]:
    """Return the unclipped weight delta for `session`; zero if it holds no example."""
    delta = np.zeros(WEIGHT_COUNT)
    for differences in _iterate_examples(session):
        scores = weights @ differences
        probabilities = np.exp(scores - scores.max())
        delta -= differences @ probabilities / probabilities.sum()
    return delta


def compare_models(weights: Weights, reference_weights: Weights, session: Session) -> float:
    """Return the ranking quality of `weights` on `session` minus that of `reference_weights`."""
    return sum(
        float(np.mean(reference_weights @ differences > 0) - np.mean(weights @ differences > 0))
        for differences in _iterate_examples(session)
    )
