"""The attention network of release 0.2.0, which adjusted the scores of the best candidates.

    python -m benchmarks.alternatives.attention_network CATALOG EVENTS

It prints the hit rate of the SDK's feed on validation targets, without and with the network. The network is
fitted without privacy noise, so the linear weights are those of 50 million uploads.
See journal/sequence-model.md.

It compares candidate `c` with each event `e` among the first `anchor_count` anchors and the newest
`skip_count` skips, newest first. docs/contributor/model.md defines the kernels. The 12 inputs `x` are:

    0-3  the kernels category, department and brand, and 2 * identifier
    4    (c.price_bucket - e.price_bucket) / 16, clamped to [-1.5, 1.5]; 0 if either is unknown
    5    (c.popularity - e.popularity) / 32
    6-8  the absolute values of inputs 4 and 5, and the kernel similarity
    9-11 (e.popularity - 160) / 48; 1 if e.category is unknown; and 1

    output = sum over events e and units u of strength(e) * V[e][u] * max(W[u] . x, 0); a skip has strength 1
    ramp = clamp(8 * (linear score - the 33rd best linear score), 0, 1), or 1 without 33 candidates
    adjustment = ramp * (output - the mean output, weighted by ramp)

In the weights, `W` and then `V` follow the category biases, row by row. The prior of `V` is 0. That of `W[u]`
is (b - 127.5) / 192 for the first 12 bytes `b` of SHAKE-128("splitrank unit" || u8 u).

Every function accepts leading axes of lists.
"""

import sys
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
from numpy.typing import NDArray
from scipy.special import softmax

from benchmarks.learning.population import train_on_log
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.scoring import compute_hit_rate
from splitrank.evaluation.sequences import Span
from splitrank.model.arrays import FloatArray, IndexArray
from splitrank.model.columns import CATEGORY, POPULARITY, ItemColumns, unpack_items
from splitrank.model.examples import build_examples
from splitrank.model.history import (
    EVENT_DTYPE,
    EventArray,
    History,
    join_events,
)
from splitrank.model.library_index import IDENTIFIER_CLOSENESS
from splitrank.model.ranking import Scorer
from splitrank.model.shapes import Dimensions, get_layout
from splitrank.model.training import score_batch
from splitrank.model.weights import WEIGHT_COUNT, Weights
from splitrank.protocol.versions import ModelShape

SHAPE = ModelShape(2, (8, 2, 1, 0))
INPUT_COUNT = 12
SHORTLIST_LENGTH = 32
_RAMP_SLOPE = 8  # A candidate's adjustment fades in, so that rounding at the cutoff cannot change a score.
_PADDING_EVENT = np.zeros(1, EVENT_DTYPE)
_NO_CUTOFF = np.full(1, -1e30, np.float32)
# Inputs 0 to 5 are functions of a clamped difference in the first six fields, so one lookup gives them all.
_DIFFERENCE_TABLES = [
    *[np.array([0, 1, 0])] * 3,
    np.pad(IDENTIFIER_CLOSENESS, (len(IDENTIFIER_CLOSENESS) - 1, 0), "reflect") / 8,
    np.arange(-24, 25) / 16,
    np.arange(-255, 256) / 32,
]
_DIFFERENCE_INPUTS = np.concatenate(_DIFFERENCE_TABLES, dtype=np.float32)
_RADII = np.array([[len(table) // 2] for table in _DIFFERENCE_TABLES])
_CENTRES = (2 * _RADII + 1).cumsum(axis=0) - _RADII - 1
_MIN_INDEXES, _MAX_INDEXES = _CENTRES - _RADII, _CENTRES + _RADII
_UNKNOWN_VALUES = np.array([[0], [0], [0], [-1], [0], [-1]])


class NetworkContext(NamedTuple):
    """The events that the network attends to. A missing one has the strength 0, and a skip 1."""

    items: ItemColumns
    strengths: FloatArray


class NetworkPass(NamedTuple):
    """One evaluation. Every array but `adjustments` covers only the shortlist."""

    adjustments: FloatArray
    shortlist: IndexArray  # Into the flattened scores.
    ramps: FloatArray
    shares: FloatArray  # The ramps divided by their sum.
    inputs: FloatArray  # By event, input and candidate.
    activations: FloatArray  # By event, unit and candidate.


def find_context(history: History, dimensions: Dimensions) -> tuple[IndexArray, FloatArray]:
    """Return the context's indexes into the interests and skips, with -1 if missing, and its strengths."""
    anchors, end = history.anchors[: dimensions.anchor_count], len(history.interests) + len(history.skips)
    events = [(anchor.event_index, anchor.strength) for anchor in anchors]
    events += [(-1, 0)] * (dimensions.anchor_count - len(anchors))
    events += [
        (end - 1 - age, 1) if age < len(history.skips) else (-1, 0) for age in range(dimensions.skip_count)
    ]
    return np.array([each[0] for each in events], np.intp), np.array([each[1] for each in events], np.float32)


def select_context(history: History, dimensions: Dimensions) -> EventArray:
    """Return the context as records, for `unpack_context`."""
    indexes, strengths = find_context(history, dimensions)
    events = join_events(history.interests, history.skips, _PADDING_EVENT).take(indexes)
    events["strength"] = strengths
    return events


def unpack_context(events: EventArray) -> NetworkContext:
    return NetworkContext(unpack_items(events["item"]), events["strength"])


def _compute_inputs(items: ItemColumns, context: NetworkContext) -> FloatArray:
    (event_fields, event_vectors), strengths = context
    candidate, event = items.fields[:6, ..., None, :], event_fields[:6, ..., None]
    inputs = np.empty((INPUT_COUNT, *strengths.shape, candidate.shape[-1]), np.float32)
    indexes = (candidate - event).reshape(6, -1) + _CENTRES
    values = _DIFFERENCE_INPUTS.take(np.minimum(np.maximum(indexes, _MIN_INDEXES), _MAX_INDEXES))
    np.multiply(
        values, np.minimum(candidate, event).reshape(6, -1) > _UNKNOWN_VALUES, inputs[:6].reshape(6, -1)
    )
    np.abs(inputs[4:6], inputs[6:8])
    inputs[8] = event_vectors @ items.vectors.mT
    inputs[9] = (event[POPULARITY] - 160) / 48
    inputs[10] = event[CATEGORY] == 0
    inputs[11] = 1
    inputs *= strengths[..., None]
    return inputs.transpose(*range(1, strengths.ndim + 1), 0, -1)


def _split_layers(weights: Weights, event_count: int) -> tuple[FloatArray, FloatArray]:
    """Return the hidden weights by unit and input, and the output weights by event and unit."""
    output_start = WEIGHT_COUNT + (len(weights) - WEIGHT_COUNT) // (INPUT_COUNT + event_count) * INPUT_COUNT
    hidden = weights[WEIGHT_COUNT:output_start].reshape(-1, INPUT_COUNT)
    return hidden, weights[output_start:].reshape(event_count, len(hidden))


def run_network(
    weights: Weights, scores: FloatArray, items: ItemColumns, context: NetworkContext
) -> NetworkPass:
    """`scores` are the linear ones, with -inf for an absent candidate."""
    length = scores.shape[-1]
    if length > SHORTLIST_LENGTH:
        best = scores.argpartition(-SHORTLIST_LENGTH - 1)[..., -SHORTLIST_LENGTH - 1 :]
        if scores.ndim > 1:
            best += np.arange(0, scores.size, length).reshape(*scores.shape[:-1], 1)
        shortlist, cutoffs = best[..., 1:], np.maximum(scores.take(best[..., :1]), _NO_CUTOFF)
    else:
        shortlist, cutoffs = np.arange(scores.size).reshape(scores.shape), _NO_CUTOFF
    ramps = np.minimum(np.maximum(_RAMP_SLOPE * (scores.take(shortlist) - cutoffs), 0), 1)
    shares = np.divide(ramps, np.add.reduce(ramps, -1, keepdims=True, initial=1e-30))
    hidden, output = _split_layers(weights, context.strengths.shape[-1])
    inputs = _compute_inputs(items.take_items(shortlist), context)
    activations = np.maximum(hidden @ inputs, 0)
    outputs = output.ravel() @ activations.reshape(*scores.shape[:-1], output.size, ramps.shape[-1])
    adjustments = np.zeros(scores.shape, scores.dtype)
    adjustments.put(shortlist, ramps * (outputs - np.vecdot(outputs, shares)[..., None]))
    return NetworkPass(adjustments, shortlist, ramps, shares, inputs, activations)


def compute_network_gradients(
    weights: Weights, network_pass: NetworkPass, score_gradients: FloatArray
) -> tuple[NDArray[np.floating], NDArray[np.floating]]:
    """Return the gradients of the hidden and the output weights, summed over one leading axis of lists."""
    _, shortlist, ramps, shares, inputs, activations = network_pass
    gradients = score_gradients.take(shortlist) * ramps
    gradients = (gradients - shares * gradients.sum(axis=-1, keepdims=True))[:, None, None]
    output = _split_layers(weights, inputs.shape[1])[1]
    hidden_gradient = ((activations > 0) * output[..., None] * gradients) @ inputs.mT
    return hidden_gradient.sum(axis=(0, 1)).ravel(), np.vecdot(activations, gradients).sum(axis=0).ravel()


def collect_lists(sequences, spans, linear_weights):
    """Return the linear scores, items, contexts and labels of the retrieval lists."""
    lists = []
    for session in (sequences.create_session(Span(*span)) for span in spans):
        numbers = session.events["item"]["item_number"].tolist()
        for batch in build_examples(session):
            for scores, items, labels in zip(
                score_batch(linear_weights, batch), batch.items, batch.labels, strict=True
            ):
                earlier = session.events[: numbers.index(items["item_number"][labels.argmax()])]
                context = select_context(session.history.add_events(earlier), Dimensions(*SHAPE.dimensions))
                lists += [(scores, items, context, labels)] * (len(labels) > SHORTLIST_LENGTH)
    return [np.array(each) for each in zip(*lists, strict=True)]


def main():
    sequences, linear_weights = train_on_log(*map(Path, sys.argv[1:]), projected_upload_count=50_000_000)
    weights, generator = get_layout(SHAPE).priors.copy(), np.random.default_rng(0)
    training_lists = collect_lists(sequences, sequences.training_uploads[-20_000:], linear_weights)
    for indexes in generator.integers(len(training_lists[0]), size=(3000, 256)):
        scores, items, contexts, labels = (each[indexes] for each in training_lists)
        network_pass = run_network(weights, scores, unpack_items(items), unpack_context(contexts))
        residuals = labels - softmax(scores + network_pass.adjustments, axis=1)
        weights[WEIGHT_COUNT:] += 2e-4 * np.concatenate(
            compute_network_gradients(weights, network_pass, residuals)
        )

    class NetworkScorer(Scorer):
        def __init__(self, linear_weights, history, library):
            super().__init__(linear_weights, history, library)
            self.context = unpack_context(select_context(history, Dimensions(*SHAPE.dimensions)))

        def score_candidates(self, candidates):
            scores = super().score_candidates(candidates)
            return scores + run_network(weights, scores, candidates.columns, self.context).adjustments

    targets = sequences.dataset.sample_targets(20_000, 0)
    for name, scorer_class in (("linear", Scorer), ("network", NetworkScorer)):
        with patch("splitrank.device.feed.Scorer", scorer_class):
            (ranks,), _ = Evaluator().rank_targets(sequences.fleet, targets, [linear_weights])
        print(name, compute_hit_rate(ranks))


if __name__ == "__main__":
    main()
