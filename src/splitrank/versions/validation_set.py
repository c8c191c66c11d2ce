"""Held-out sequences of views or orders, with all that is needed to rank them as a device would. No I/O.

A regional catalog's set has the libraries of four regions, or of more while they total at most 100,000 slots.
Libraries with mostly separate items may total a slot for each 10,000 bytes of `store.quota_bytes`. Each
sequence uses one that shows the most of its items, and is left out if none shows two.
"""

from collections.abc import Iterator
from functools import lru_cache
from itertools import islice
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.model.arrays import IndexArray
from splitrank.model.examples import ExampleBatch, Examples, Session, build_examples
from splitrank.model.features import compute_bias_indexes, compute_features, prepare_candidates
from splitrank.model.history import EVENT_DTYPE, EventKind, History
from splitrank.model.library_index import LibraryIndex
from splitrank.model.rank_quality import compute_qualities
from splitrank.model.retrieval import Pool
from splitrank.model.training import score_batch
from splitrank.model.weights import FEATURE_COUNT, FLOAT16, WEIGHT_COUNT, Weights
from splitrank.protocol.framing import Message
from splitrank.protocol.items import ITEM_DTYPE

_SAMPLED_LIST_LENGTH = 32
_AUC_FACTOR = 0.25  # The AUC decides where retrieval finds few targets, and otherwise the hit rate does.
_MAX_RETRIEVAL_LIST_COUNT = 5000  # About 24 KB each.
_MIN_DECISIVE_COUNT = 1000
_SEQUENCES_PER_CHUNK = 128
_MIN_FEATURE_VALUE = 1e-3  # Above the rounding error of a feature that is 0.


def _create_pool(library_items: bytes, related_slots: bytes) -> Pool:
    items, no_rows = np.frombuffer(library_items, ITEM_DTYPE), np.zeros(0, np.intp)
    library = LibraryIndex(items, np.frombuffer(related_slots, "<u2").reshape(len(items), -1))
    return Pool(library, items[:0], no_rows, no_rows, np.ones(len(items), np.bool_))


class ValidationSet(Message, frozen=True):
    """A copy of one state of the catalog, so that a later audit can repeat a decision."""

    source: str  # "views" or "orders".
    feature_space: bytes
    library_items: bytes  # An ITEM_DTYPE record for each slot.
    related_slots: bytes  # Equally many little-endian uint16 for each slot.
    sequences: tuple[bytes, ...]  # ITEM_DTYPE records in time order.

    def select_sequences(self, selection: slice) -> "ValidationSet":
        return replace(self, sequences=self.sequences[selection])

    def _list_pools(self) -> list[Pool]:
        """Return the pool of each sequence."""
        return [_create_pool(self.library_items, self.related_slots)] * len(self.sequences)

    def create_sessions(self) -> Iterator[Session]:
        for sequence, pool in zip(self.sequences, self._list_pools(), strict=True):
            events = np.zeros(len(sequence) // ITEM_DTYPE.itemsize, EVENT_DTYPE)
            events["item"] = np.frombuffer(sequence, ITEM_DTYPE)
            events["kind"], events["strength"] = EventKind.VIEW, 1
            events["server_score"] = events["item"]["popularity"]
            yield Session(history=History(), events=events, pool=pool)


class RegionalValidationSet(ValidationSet, frozen=True):
    """Each sequence is ranked in the library of its region. Release 0.3.0 cannot read these fields."""

    other_libraries: tuple[tuple[bytes, bytes], ...] = ()  # Each has `library_items` and `related_slots`.
    library_indexes: bytes = b""  # Of each sequence. 0 is the first library, and so is no bytes.

    def select_sequences(self, selection: slice) -> ValidationSet:
        return replace(
            self, sequences=self.sequences[selection], library_indexes=self.library_indexes[selection]
        )

    def _list_pools(self) -> list[Pool]:
        pools = [
            _create_pool(*each) for each in ((self.library_items, self.related_slots), *self.other_libraries)
        ]
        return [pools[index] for index in self.library_indexes or bytes(len(self.sequences))]


class Gain(NamedTuple):
    mean: float
    standard_error: float


class _Chunk(NamedTuple):
    batch: ExampleBatch
    sequence_indexes: IndexArray  # Of each list.


def _build_sampled_lists(session: Session, generator: np.random.Generator) -> Examples:
    """Return, for each item but the first, a list that has it first and then random items of the library."""
    events, library, lists = session.events, session.pool.library, []
    labels = np.eye(1, _SAMPLED_LIST_LENGTH, dtype=np.float32)[0]
    for index in range(1, len(events)):
        items = library.items[generator.integers(len(library.items), size=len(labels))]
        items[0] = events["item"][index]
        candidates = prepare_candidates(items, items["popularity"])
        features = compute_features(candidates, events[:index], events[:0], library)
        is_present = (events["item"]["item_number"][:index, None] != candidates.item_numbers).all(axis=0)
        lists.append((features, compute_bias_indexes(candidates), labels, is_present, items))
    return [ExampleBatch(*map(np.array, zip(*lists, strict=True)))]


def _join_examples(examples_by_sequence: dict[int, Examples]) -> Iterator[_Chunk]:
    if batches := {index: batch for index, examples in examples_by_sequence.items() for batch in examples}:
        batch = ExampleBatch(*map(np.concatenate, zip(*batches.values(), strict=True)))
        features = (batch.features * batch.is_present[:, None]).astype(FLOAT16)
        list_counts = [len(each.labels) for each in batches.values()]
        yield _Chunk(batch._replace(features=features), np.repeat(list(batches), list_counts))


class Validator:
    """Measures weights on a validation set. Building it takes seconds.

    Every item of a sequence but the first is a target. Its value is the quality of its retrieval list, if it
    has one, plus a quarter of the share of random items that it outscores.
    """

    def __init__(self, validation_set: ValidationSet, name: str = "") -> None:
        self.name, self.source = name, validation_set.source
        # Orders differ from taps, and a small set misses most gains, so comparisons may overrule either.
        self.is_decisive = self.source == "views" and len(validation_set.sequences) >= _MIN_DECISIVE_COUNT
        self._retrieved: list[_Chunk] = []
        self._sampled: list[_Chunk] = []
        sessions, generator = enumerate(validation_set.create_sessions()), np.random.default_rng(0)
        while sum(len(each.sequence_indexes) for each in self._retrieved) < _MAX_RETRIEVAL_LIST_COUNT and (
            chunk := list(islice(sessions, _SEQUENCES_PER_CHUNK))
        ):
            self._retrieved += _join_examples({index: build_examples(each) for index, each in chunk})
            self._sampled += _join_examples(
                {index: _build_sampled_lists(each, generator) for index, each in chunk}
            )
        self._target_counts = np.bincount(np.concatenate([each.sequence_indexes for each in self._sampled]))
        # A sequence has no skips, for example, so it says nothing of their weights.
        self.is_observed = np.ones(WEIGHT_COUNT, np.bool_)
        self.is_observed[:FEATURE_COUNT] = False
        for batch, _ in (*self._retrieved, *self._sampled):
            self.is_observed[:FEATURE_COUNT] |= (abs(batch.features) > _MIN_FEATURE_VALUE).any(axis=(0, 2))
        self._get_values = lru_cache(8)(self._compute_values)

    def _compute_values(self, encoded_weights: bytes) -> NDArray[np.float64]:
        """Return the total value of each sequence's targets."""
        weights, values = np.frombuffer(encoded_weights, np.float32), np.zeros(len(self._target_counts))
        for batch, sequence_indexes in self._retrieved:
            np.add.at(values, sequence_indexes, compute_qualities(weights, batch))
        for batch, sequence_indexes in self._sampled:
            scores = score_batch(weights, batch)
            np.add.at(
                values, sequence_indexes, _AUC_FACTOR * np.sign(scores[:, :1] - scores[:, 1:]).mean(1) / 2
            )
        return values

    def measure_gain(self, weights: Weights, other_weights: Weights) -> Gain:
        """Return the mean value of a target under `weights` minus that under `other_weights`."""
        differences = self._get_values(weights.tobytes()) - self._get_values(other_weights.tobytes())
        mean = differences.sum() / (target_count := self._target_counts.sum())
        return Gain(
            float(mean), float(np.linalg.norm(differences - mean * self._target_counts) / target_count)
        )
