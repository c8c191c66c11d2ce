"""The attention network, which adjusts the scores of the best candidates.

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

import hashlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import FloatArray, IndexArray
from splitrank.model.columns import CATEGORY, POPULARITY, ItemColumns, unpack_items
from splitrank.model.history import (
    EVENT_DTYPE,
    MAX_ANCHOR_COUNT,
    EventArray,
    History,
    join_events,
)
from splitrank.model.library_index import IDENTIFIER_CLOSENESS
from splitrank.model.weights import WEIGHT_COUNT, Weights, WeightSpec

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


class Dimensions(NamedTuple):
    """The sizes that feature schema 2 leaves open. The defaults are the linear model."""

    unit_count: int = 0
    anchor_count: int = 0
    skip_count: int = 0
    reports_items: int = 0


LINEAR_DIMENSIONS = Dimensions()
MAX_DIMENSIONS = Dimensions(32, MAX_ANCHOR_COUNT, 4, 1)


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


def list_network_specs(dimensions: Dimensions) -> list[WeightSpec]:
    """Output weights start at 0, so a new unit or event changes no score until it is trained."""
    units = range(dimensions.unit_count)
    events = [f"anchor_{index}" for index in range(dimensions.anchor_count)]
    events += [f"skip_{index}" for index in range(dimensions.skip_count)]
    return [
        *(
            WeightSpec(f"unit_{unit}_input_{index}", (byte - 127.5) / 192)
            for unit in units
            for index, byte in enumerate(hashlib.shake_128(b"splitrank unit%c" % unit).digest(INPUT_COUNT))
        ),
        *(WeightSpec(f"{event}_unit_{unit}") for event in events for unit in units),
    ]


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
