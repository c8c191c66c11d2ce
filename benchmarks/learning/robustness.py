"""The share of the training gain that is left with late uploads or colluding devices, before the gate.

    python -m benchmarks.learning.robustness CATALOG EVENTS --seed 0
    python -m benchmarks.learning.robustness --attacks

Uploads are projected as in `splitrank evaluate --uploads`. Quality is the tap AUC if
the log has impressions, and otherwise the hit rate of each session's first targets. Without a log, it is the
tap rate of simulated shoppers over whole sessions. Attackers know the test sessions and add no noise.
"""

import argparse
from collections.abc import Callable
from functools import cache
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np

from benchmarks.alternatives.update_rules import RULES
from benchmarks.feed.shop import Shop
from benchmarks.learning.population import (
    ATTACK_NORM,
    ATTACKER_FRACTION,
    BUFFER_SIZE,
    ITEM_COUNT,
    USER_COUNT,
    print_result,
    read_dataset,
    record_cohort,
)
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.impressions import ImpressionLists
from splitrank.evaluation.projection import ExampleSample, plan_buffers, sample_examples
from splitrank.evaluation.replay import Fleet
from splitrank.evaluation.scoring import TILE_COUNT
from splitrank.evaluation.sequences import Span
from splitrank.model.examples import MAX_RETRIEVAL_LIST_COUNT, ExampleBatch, build_examples
from splitrank.model.rank_quality import rank_targets
from splitrank.model.training import score_batch
from splitrank.model.weights import LOWER_BOUNDS, UPPER_BOUNDS, create_starting_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.simulation.workload import CatalogConfig

_TEST_SESSION_COUNT = 12_000
_PROBED_SESSION_COUNT = 5000
_PROBE_STEP = 0.25
_FINAL_VERSION_COUNT = 20


class Source(NamedTuple):
    sample: ExampleSample
    measure_quality: Callable  # The mean over a list of models.
    probe_qualities: Callable  # A quick estimate for each of many models, which guides the attackers.


def create_meter(sequences, session_count, seed):
    """Return a function from weights to their quality on test sessions."""
    if (lists := ImpressionLists(sequences, session_count, seed)).pair_count:
        return lambda weights: lists.compute_auc(score_batch(weights, lists.batch))
    spans = np.random.default_rng(seed).permutation(sequences.test_sessions)[:session_count]
    batches = [each for span in spans for each in build_examples(sequences.create_session(Span(*span)))]
    batch = ExampleBatch(*map(np.concatenate, zip(*batches, strict=True)))
    item_counts = np.array([len(set(sequences.item_indexes[start:end])) for _, start, end in spans])
    target_count = (item_counts - 1).clip(max=MAX_RETRIEVAL_LIST_COUNT).sum()
    return lambda weights: np.count_nonzero(rank_targets(weights, batch) < TILE_COUNT) / target_count


def open_sequences(sequences, seed):
    meter, probe = (
        create_meter(sequences, count, seed) for count in (_TEST_SESSION_COUNT, _PROBED_SESSION_COUNT)
    )
    return Source(
        sample_examples(sequences, Random(seed)),
        lambda models: np.mean(list(map(meter, models))),
        lambda models: np.array(list(map(probe, models))),
    )


def open_log(arguments):
    dataset = read_dataset(arguments.catalog, arguments.events, is_validation=arguments.validation)
    evaluator = Evaluator(has_user_history=arguments.user_history)
    return open_sequences(
        evaluator.create_sequences(dataset, Fleet(evaluator.create_server(dataset))), arguments.seed
    )


def open_simulation(seed):
    cohort = record_cohort(Shop(CatalogConfig(item_count=ITEM_COUNT, category_count=100), seed), USER_COUNT)
    return Source(
        ExampleSample(cohort.examples, 1.0), cohort.measure_tap_rate, cohort.meter.measure_qualities
    )


def list_long_lags():
    """At a version every 5 minutes: a median of 1 hour, and up to the staleness limit of a day."""
    random = Random(0)
    return sorted(min(1 + int(random.lognormvariate(np.log(12), 1.5)), 288) for _ in range(1800))[50::100]


def scale_to_clip_norm(direction):
    return DEFAULT_PRIVACY.clip_norm * direction / np.linalg.norm(direction)


def compute_descent(probe_qualities, weights):
    """Return the direction in which the quality falls fastest."""
    below, above = (
        probe_qualities(np.float32((weights + step * np.eye(len(weights))).clip(LOWER_BOUNDS, UPPER_BOUNDS)))
        for step in (-_PROBE_STEP, _PROBE_STEP)
    )
    return below - above


def list_attacks(source, honest, descent):
    """An attack maps the honest mean delta and the version to the attackers' delta."""
    return {
        "no attack": None,
        "5% invert their own deltas": lambda mean, _: -mean / source.sample.fraction,
        "5% invert the mean delta": lambda mean, _: scale_to_clip_norm(-mean),
        "5% undo what was learned": lambda *_: scale_to_clip_norm(create_starting_weights() - honest),
        "5% take the steepest loss": lambda *_: scale_to_clip_norm(descent),
    }


def train_versions(federation, sample, buffer_sizes, late_cohorts, attack=None):
    """A late cohort is a lag and a share of the uploads."""
    seed = federation.random.random()

    @cache
    def get_mean_delta(version):
        federation.random.seed(f"{seed} {version}")
        return sample.estimate_mean_delta(federation, version)

    for size in buffer_sizes:
        for index, (lag, share) in enumerate(
            [(0, 1 - sum(share for _, share in late_cohorts)), *late_cohorts]
        ):
            mean_delta = get_mean_delta(base_version := max(federation.version - lag, 1))
            if attack:
                mean_delta = mean_delta + ATTACKER_FRACTION * (
                    ATTACK_NORM * attack(mean_delta, base_version) - mean_delta
                )
            federation.random.seed(f"{seed} {federation.version} {index}")  # Compared runs get equal noise.
            federation.project_uploads(mean_delta, round(share * size), base_version)
        federation.publish_version()
    return list(federation.weights_by_version.values())


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("catalog", type=Path, nargs="?")
    parser.add_argument("events", type=Path, nargs="?")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--uploads", type=int, default=60_000)
    parser.add_argument("--rules", nargs="+", choices=RULES, default=["shipped"])
    parser.add_argument("--attacks", action="store_true", help="instead of late uploads")
    parser.add_argument("--user-history", action="store_true", help="devices know their earlier sessions")
    parser.add_argument("--validation", action="store_true")
    arguments = parser.parse_args()
    if arguments.catalog and not arguments.events:
        parser.error("catalog requires events")
    return arguments


def main():
    arguments = parse_arguments()
    source = open_log(arguments) if arguments.events else open_simulation(arguments.seed)
    initial_quality = source.measure_quality([create_starting_weights()])

    @cache
    def measure_training(rule, late_cohorts, attack):
        federation = RULES[rule](DEFAULT_PRIVACY, BUFFER_SIZE, Random(arguments.seed))
        buffer_sizes = plan_buffers(arguments.uploads, BUFFER_SIZE)
        models = train_versions(federation, source.sample, buffer_sizes, late_cohorts, attack)
        return source.measure_quality(models[-_FINAL_VERSION_COUNT:]) - initial_quality, models[-1]

    def run_scenario(name, *late_cohorts, attack=None):
        fresh_gain, _ = measure_training("shipped", tuple((0, share) for _, share in late_cohorts), None)
        for rule in arguments.rules:
            gain, _ = measure_training(rule, late_cohorts, attack)
            print_result(
                seed=arguments.seed, rule=rule, scenario=name, gain=gain, gain_ratio=gain / fresh_gain
            )

    if not arguments.attacks:
        run_scenario("30% at N-3", (3, 0.3))
        run_scenario("90% at N-3", (3, 0.9))
        run_scenario("90% hours late", *((lag, 0.05) for lag in list_long_lags()))
        return
    _, honest = measure_training("shipped", (), None)
    for name, attack in list_attacks(source, honest, compute_descent(source.probe_qualities, honest)).items():
        run_scenario(name, attack=attack)


if __name__ == "__main__":
    main()
