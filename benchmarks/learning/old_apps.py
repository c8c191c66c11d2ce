"""What held-out orders serve to a fleet of 0.2.0 apps, which send no votes, with and without attackers.

    python -m benchmarks.learning.old_apps CATALOG EVENTS --seed 211

The apps train from the served weights. Each rule has the final gain over version 1, and the least one.
"""

import argparse
from functools import cache
from itertools import product
from pathlib import Path

import numpy as np

from benchmarks.learning.population import (
    ATTACK_NORM,
    ATTACKER_FRACTION,
    BUFFER_SIZE,
    create_federation,
    print_result,
    read_dataset,
)
from benchmarks.learning.robustness import compute_descent, list_attacks, open_sequences, train_versions
from benchmarks.learning.validated_weights import find_adaptive_direction, list_adaptive_attacks
from splitrank.catalog.held_out import build_validation_set
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.gating import ROUND_COUNT, Cohorts
from splitrank.evaluation.replay import Fleet
from splitrank.model.update_rule import INITIAL_OPTIMIZER_STATE, fold_deltas
from splitrank.versions.gate import Release, advance_gate, open_gate
from splitrank.versions.validation_set import Validator

_VERSIONS_PER_ROUND = 8
_VERSION_COUNT = ROUND_COUNT * _VERSIONS_PER_ROUND


def serve_weights(seed, estimate_delta, validator, attack, *, is_import_late, release):
    """Yield each version's served weights. With `is_import_late`, the first round has no orders."""
    federation = create_federation(seed)
    weights, state, gate = federation.weights, INITIAL_OPTIMIZER_STATE, open_gate(1, federation.weights)
    for index in range(1, _VERSION_COUNT + 1):
        delta, fraction = estimate_delta(gate.weights.tobytes()), ATTACKER_FRACTION if attack else 0
        if attack:
            delta = (1 - fraction) * delta + fraction * ATTACK_NORM * attack(delta, index)
        federation.project_uploads(delta, BUFFER_SIZE, 1)
        total = federation.sum_buffer()[-1]._replace(validated_count=round((1 - fraction) * BUFFER_SIZE))
        weights, state = fold_deltas(weights, state, [total], federation.rule, validated_weights=gate.weights)
        gate = advance_gate(
            gate,
            index + 1,
            weights,
            (),
            None if is_import_late and index <= _VERSIONS_PER_ROUND else validator,
            ends_round=index % _VERSIONS_PER_ROUND == 0,
            release=release,
        )
        yield gate.weights


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("events", type=Path)
    parser.add_argument("--seed", type=int, default=211)
    arguments = parser.parse_args()
    dataset, seed = read_dataset(arguments.catalog, arguments.events, is_validation=False), arguments.seed
    server = Evaluator().create_server(dataset)
    sequences = Evaluator().create_sequences(dataset, Fleet(server))
    validator = Validator(build_validation_set(server.catalog.view, server.catalog.feature_space))
    source, federation = open_sequences(sequences, seed), create_federation(seed)
    initial_quality = source.measure_quality([federation.weights])

    @cache
    def measure_gain(encoded_weights):
        return source.measure_quality([np.frombuffer(encoded_weights, np.float32)]) - initial_quality

    @cache
    def estimate_delta(encoded_weights):
        fleet = create_federation(seed)
        fleet.weights_by_version[1] = np.frombuffer(encoded_weights, np.float32)
        return np.mean([source.sample.estimate_mean_delta(fleet, 1) for _ in range(3)], axis=0)

    honest = train_versions(federation, source.sample, _VERSION_COUNT * [BUFFER_SIZE], ())[-1]
    descent = compute_descent(source.probe_qualities, honest)
    reports = Cohorts(sequences, validator, seed).build_examples(3)
    attacks = list_attacks(source, honest, descent)
    attacks |= list_adaptive_attacks(find_adaptive_direction(descent, honest, reports, validator))
    for scenario, is_import_late, release in product(attacks, (False, True), (Release.V0_3, Release.V0_5)):
        options = {"is_import_late": is_import_late, "release": release}
        versions = serve_weights(seed, estimate_delta, validator, attacks[scenario], **options)
        gains = [measure_gain(weights.tobytes()) for weights in versions]
        print_result(seed=seed, scenario=scenario, **options, final=gains[-1], worst=min(gains))


if __name__ == "__main__":
    main()
