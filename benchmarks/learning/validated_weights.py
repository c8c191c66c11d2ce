"""The quality of the served weights under attacks, and the share of the training gain that the gate keeps.

    python -m benchmarks.learning.validated_weights CATALOG EVENTS --seed 0 [--no-orders] [--validation]

Each line compares with version 1. `ungated` is the gain of the last training weights, `final` that of the
last served weights, and `worst` the least of any served weights. `max_drop` is the greatest loss against
weights that were served earlier. Held-out views only validate here, and give no related items.
Attackers know the test sessions and the gate's data, and always report a win of the candidate.
"""

import argparse
from dataclasses import replace
from functools import cache
from itertools import islice
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.learning.population import (
    ATTACKER_FRACTION,
    BUFFER_SIZE,
    create_federation,
    print_result,
    read_dataset,
)
from benchmarks.learning.robustness import (
    compute_descent,
    list_attacks,
    open_sequences,
    scale_to_clip_norm,
    train_versions,
)
from splitrank.catalog.held_out import build_validation_set, hold_out_sequences
from splitrank.catalog.segments import assign_revision
from splitrank.catalog.view import CatalogView
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.gating import Cohorts, replay_gate
from splitrank.evaluation.projection import plan_buffers
from splitrank.evaluation.replay import Fleet
from splitrank.model.examples import ExampleBatch
from splitrank.model.rank_quality import compute_qualities
from splitrank.versions.gate import get_cohort_fraction
from splitrank.versions.validation_set import Validator

_PROBED_REPORT_COUNT = 800
_HONEST_VERSION_COUNT = 20


class CachedCohorts(Cohorts):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        build_examples = self.build_examples
        self.build_examples = cache(lambda trial_index: list(build_examples(trial_index)))


def create_validators(dataset, server):
    catalog, starts = server.catalog, dataset.session_starts[: dataset.training_session_count + 1]
    session_indexes = np.repeat(np.arange(len(starts) - 1), np.diff(starts))
    views, _ = hold_out_sequences(
        "views", session_indexes, server.item_numbers[dataset.tapped_items[: starts[-1]]]
    )
    yield None
    for view in (catalog.view, CatalogView([*catalog.view.segments, assign_revision(views, 1)])):
        if validation_set := build_validation_set(view, catalog.feature_space):
            yield Validator(validation_set)


def find_adaptive_direction(descent, honest, reports, validator):
    """Return the steepest loss among the directions in which the gate's own measure does not fall."""
    batches = [batch for examples in islice(reports, _PROBED_REPORT_COUNT) for batch in examples]
    batches = [batch for batch in batches if batch.labels.shape[1] == batches[0].labels.shape[1]]
    batch = ExampleBatch(*map(np.concatenate, zip(*batches, strict=True)))

    def measure_as_gate(weights):
        return (
            validator.measure_gain(weights, honest).mean
            if validator
            else compute_qualities(weights, batch).sum()
        )

    gate_descent = compute_descent(lambda models: np.array(list(map(measure_as_gate, models))), honest)
    return descent - gate_descent * max(descent @ gate_descent, 0) / (gate_descent @ gate_descent)


def list_adaptive_attacks(direction):
    delta = scale_to_clip_norm(direction)
    return {
        "5% adapt to the gate": lambda *_: delta,
        "5% adapt after a good model": lambda mean, version: (
            mean if version <= _HONEST_VERSION_COUNT else delta
        ),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("events", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--uploads", type=int, default=60_000)
    parser.add_argument("--no-orders", action="store_true")
    parser.add_argument("--validation", action="store_true")
    arguments = parser.parse_args()
    dataset = read_dataset(arguments.catalog, arguments.events, is_validation=arguments.validation)
    dataset = replace(dataset, training_purchases=[]) if arguments.no_orders else dataset
    server = Evaluator().create_server(dataset)
    sequences = Evaluator().create_sequences(dataset, Fleet(server))
    source = open_sequences(sequences, arguments.seed)
    initial_quality = source.measure_quality([create_federation(0).weights])

    @cache
    def measure_gain(encoded_weights):
        return source.measure_quality([np.frombuffer(encoded_weights, np.float32)]) - initial_quality

    def train_federation(attack, delta_fraction, **rule_fields):
        federation = create_federation(arguments.seed)
        federation.rule = msgspec.structs.replace(federation.rule, **rule_fields)
        buffer_sizes = [delta_fraction * size for size in plan_buffers(arguments.uploads, BUFFER_SIZE)]
        train_versions(federation, source.sample, buffer_sizes, (), attack)
        return federation

    released = train_federation(None, 1, weight_decay=0.018, annealing_rate=0.05).weights
    print_result(
        seed=arguments.seed, version_1=initial_quality, gain_of_previous_rule=measure_gain(released.tobytes())
    )
    honest = train_federation(None, 1).weights
    descent = compute_descent(source.probe_qualities, honest)
    for validator in create_validators(dataset, server):
        cohorts = CachedCohorts(sequences, validator, arguments.seed)
        direction = find_adaptive_direction(descent, honest, cohorts.build_examples(3), validator)
        attacks = list_attacks(source, honest, descent) | list_adaptive_attacks(direction)
        for scenario, attack in attacks.items():
            federation = train_federation(attack, 1 - get_cohort_fraction(validator))
            gates = replay_gate(federation, cohorts, validator, ATTACKER_FRACTION if attack else 0)
            gains = np.array([measure_gain(gate.weights.tobytes()) for gate in gates.values()])
            print_result(
                seed=arguments.seed,
                gate=validator.source if validator else "comparisons",
                scenario=scenario,
                ungated=measure_gain(federation.weights.tobytes()),
                final=gains[-1],
                worst=gains.min(),
                max_drop=(np.maximum.accumulate(gains) - gains).max(),
            )


if __name__ == "__main__":
    main()
