"""The product's gate on a finished training run, whose uploads are taken to arrive over eight days."""

from collections.abc import Iterable, Iterator
from itertools import pairwise

import numpy as np

from splitrank.evaluation.federation import Federation
from splitrank.evaluation.sequences import Span, UserSequences
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.model.examples import Examples, build_examples
from splitrank.model.rank_quality import MAX_COMPARED_TARGET_COUNT, compare_rankings
from splitrank.model.training_log import MAX_PENDING_COUNT
from splitrank.privacy.randomizer import randomize_comparison
from splitrank.protocol.versions import BaseTally
from splitrank.versions.gate import Gate, advance_gate, get_cohort_fraction, open_gate
from splitrank.versions.validation_set import Validator

ROUND_COUNT = 8
_MAX_ROUND_REPORT_COUNT = 2500


class Cohorts:
    """The training uploads that are comparisons: in each round, the first of each user in its cohort."""

    def __init__(self, sequences: UserSequences, validator: Validator | None, seed: int) -> None:
        self._sequences = sequences
        uploads, generator = sequences.training_uploads, np.random.default_rng(seed)
        self.is_comparison: MaskArray = np.zeros(len(uploads), np.bool_)
        self._spans: list[IndexArray] = []
        compared_ends = np.arange(len(sequences.events))  # By the index of a user's first event.
        for indexes in np.array_split(np.arange(len(uploads)), ROUND_COUNT)[1:]:
            indexes = generator.permutation(indexes[np.unique(uploads[indexes, 0], return_index=True)[1]])
            indexes = indexes[
                : min(round(get_cohort_fraction(validator) * len(indexes)), _MAX_ROUND_REPORT_COUNT)
            ]
            self.is_comparison[indexes] = True
            users, _, ends = uploads[indexes].T
            starts = np.maximum(compared_ends[users], ends - MAX_PENDING_COUNT)
            self._spans.append(np.column_stack([users, starts, ends]))
            compared_ends[users] = ends

    def build_examples(self, trial_index: int) -> Iterator[Examples]:
        """Yield the examples of each comparison. The first round has none, and no `trial_index`."""
        for span in self._spans[trial_index].tolist():
            yield build_examples(self._sequences.create_session(Span(*span)), MAX_COMPARED_TARGET_COUNT)


def tally_comparisons(
    gate: Gate, version: int, reports: Iterable[Examples], federation: Federation, attacker_fraction: float
) -> BaseTally:
    """Return the votes on the candidate of `gate`, if it has one. An attacker always reports a win."""
    wins = []
    if gate.candidate is not None:
        for examples in reports:
            difference = compare_rankings(gate.candidate, gate.weights, examples)
            (is_win,) = randomize_comparison(difference, federation.privacy, federation.random)
            wins.append(is_win or federation.random.random() < attacker_fraction)
    return BaseTally(version, 0, len(wins), sum(wins))


def replay_gate(
    federation: Federation, cohorts: Cohorts, validator: Validator | None, attacker_fraction: float = 0.0
) -> dict[int, Gate]:
    """Return the gate of each version."""
    gates = {1: open_gate(1, federation.weights_by_version[1])}
    round_ends = np.linspace(1, federation.version, ROUND_COUNT + 1).round().astype(int).tolist()
    for trial_index, (start, end) in enumerate(pairwise(round_ends), -1):
        for version in range(start + 1, end + 1):
            parent, weights = gates[version - 1], federation.weights_by_version[version]
            reports = cohorts.build_examples(trial_index) if version == end else ()
            tally = tally_comparisons(parent, version - 1, reports, federation, attacker_fraction)
            gates[version] = advance_gate(
                parent, version, weights, [tally], validator, ends_round=version == end
            )
    return gates
