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
from splitrank.model.history import (
    EVENT_DTYPE,
    MAX_ANCHOR_COUNT,
    EventArray,
    History,
    find_anchors,
    join_events,
)
from splitrank.model.library_index import IDENTIFIER_CLOSENESS
from splitrank.model.weights import WEIGHT_COUNT, Weights, WeightSpec
from splitrank.protocol.items import ItemArray, unpack_vectors

INPUT_COUNT = 12
SHORTLIST_LENGTH = 32
_RAMP_SLOPE = 8  # A candidate's adjustment fades in, so that rounding at the cutoff cannot change a score.
_BYTE_DIFFERENCES = np.arange(256, dtype=np.float32) - np.arange(256, dtype=np.float32)[:, None]
_PRICE_DIFFERENCES = np.pad(np.clip(_BYTE_DIFFERENCES[1:, 1:] / 16, -1.5, 1.5), (1, 0))
_CLOSENESS_INPUTS = (IDENTIFIER_CLOSENESS / 8).astype(np.float32)
_PADDING_EVENTS = np.zeros(MAX_ANCHOR_COUNT, EVENT_DTYPE)


class Dimensions(NamedTuple):
    """The sizes that feature schema 2 leaves open. The defaults are the linear model."""

    unit_count: int = 0
    anchor_count: int = 0
    skip_count: int = 0
    reports_items: int = 0


LINEAR_DIMENSIONS = Dimensions()
MAX_DIMENSIONS = Dimensions(32, MAX_ANCHOR_COUNT, 4, 1)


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


def select_context(history: History, dimensions: Dimensions) -> EventArray:
    """Return the events that the network attends to. A missing one has the strength 0, and a skip 1."""
    anchors = history.interests.take(
        list(find_anchors(history.interests).values())[: dimensions.anchor_count]
    )
    skips = history.skips[::-1][: dimensions.skip_count].copy()
    skips["strength"] = 1
    return join_events(
        anchors,
        _PADDING_EVENTS[len(anchors) : dimensions.anchor_count],
        skips,
        _PADDING_EVENTS[len(skips) : dimensions.skip_count],
    )


def _compute_inputs(items: ItemArray, context: EventArray) -> FloatArray:
    candidate, event = items[..., None, :], context["item"][..., None]
    inputs = np.empty((INPUT_COUNT, *context.shape, items.shape[-1]), np.float32)
    for index, name in enumerate(("category", "department", "brand")):
        inputs[index] = np.logical_and(candidate[name] == event[name], event[name])
    distances = np.abs(candidate["identifier_code"].astype(np.intp) - event["identifier_code"])
    inputs[3] = _CLOSENESS_INPUTS.take(distances, mode="clip")
    inputs[4] = _PRICE_DIFFERENCES[event["price_bucket"], candidate["price_bucket"]]
    popularities = event["popularity"].astype(np.float32)
    inputs[5] = (candidate["popularity"] - popularities) / 32
    np.abs(inputs[4:6], out=inputs[6:8])
    vectors = unpack_vectors(np.concatenate([context["item"]["vector"], items["vector"]], axis=-2))
    event_count = context.shape[-1]
    inputs[8] = vectors[..., :event_count, :] @ vectors[..., event_count:, :].mT
    inputs[9] = (popularities - 160) / 48
    inputs[10] = event["category"] == 0
    inputs[11] = 1
    inputs *= context["strength"][..., None]
    return inputs.transpose(*range(1, context.ndim + 1), 0, -1)


def _split_layers(weights: Weights, event_count: int) -> tuple[FloatArray, FloatArray]:
    """Return the hidden weights by unit and input, and the output weights by event and unit."""
    output_start = WEIGHT_COUNT + (len(weights) - WEIGHT_COUNT) // (INPUT_COUNT + event_count) * INPUT_COUNT
    hidden = weights[WEIGHT_COUNT:output_start].reshape(-1, INPUT_COUNT)
    return hidden, weights[output_start:].reshape(event_count, len(hidden))


def run_network(weights: Weights, scores: FloatArray, items: ItemArray, context: EventArray) -> NetworkPass:
    """`scores` are the linear ones, with -inf for an absent candidate."""
    length = scores.shape[-1]
    shortlist, cutoffs = np.arange(scores.size).reshape(scores.shape), np.full(1, -1e30, np.float32)
    if length > SHORTLIST_LENGTH:
        best = scores.argpartition(-SHORTLIST_LENGTH - 1)[..., -SHORTLIST_LENGTH - 1 :] + shortlist[..., :1]
        shortlist, cutoffs = best[..., 1:], np.maximum(scores.take(best[..., :1]), cutoffs)
    ramps = np.minimum(np.maximum(_RAMP_SLOPE * (scores.take(shortlist) - cutoffs), 0), 1)
    shares = ramps / (ramps.sum(axis=-1, keepdims=True) + 1e-30)
    hidden, output = _split_layers(weights, context.shape[-1])
    inputs = _compute_inputs(items.take(shortlist), context)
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
