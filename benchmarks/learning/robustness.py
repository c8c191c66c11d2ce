"""The share of the training gain that is left with late uploads or colluding devices, on a real log.

    python -m benchmarks.learning.robustness CATALOG EVENTS --seed 0
    python -m benchmarks.learning.robustness CATALOG EVENTS --seed 0 --uploads 50000000 --dimensions 8 2 1 1

Uploads are projected as in `splitrank evaluate --uploads`. Quality is the tap AUC if the log has impressions,
and otherwise the hit rate among the retrieved targets. Attackers know the test sessions and add no noise.
"""

import argparse
from functools import cache
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.alternatives.update_rules import BlindDeltaAveraging, SquareRootWeighting
from benchmarks.learning.late_deltas import draw_heavy_tailed_lag
from benchmarks.learning.poisoning import ATTACKER_FRACTION
from benchmarks.learning.population import (
    BUFFER_SIZE,
    FINAL_VERSION_COUNT,
    compute_worst_regression,
    print_result,
)
from splitrank.catalog.readers.files import read_catalog
from splitrank.evaluation.dataset import build_dataset
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.event_log import EventLogOptions, read_events
from splitrank.evaluation.federation import Federation
from splitrank.evaluation.impressions import ImpressionLists
from splitrank.evaluation.projection import plan_buffers, sample_examples
from splitrank.evaluation.replay import Fleet
from splitrank.evaluation.scoring import TILE_COUNT
from splitrank.evaluation.sequences import Span
from splitrank.model.examples import ExampleBatch, build_examples
from splitrank.model.network import Dimensions
from splitrank.model.shapes import get_layout
from splitrank.model.training import score_batch
from splitrank.privacy.codebook import compute_codeword_count
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.privacy.sampling import compute_keep_threshold
from splitrank.protocol.versions import ModelShape

_EPSILON = DEFAULT_PRIVACY.epsilon
# Skipping randomized response gives an attacker's uploads this mean norm.
_ATTACK_NORM = (
    DEFAULT_PRIVACY.clip_norm * 2**32 / compute_keep_threshold(_EPSILON, compute_codeword_count(_EPSILON))
)
_TEST_SESSION_COUNT = 8000
_PROBE_STEP = 0.25
RULES = {"shipped": Federation, "square-root": SquareRootWeighting, "blind": BlindDeltaAveraging}


def create_meter(sequences, dimensions, seed):
    """Return a function from weights to their quality on test sessions."""
    if (lists := ImpressionLists(sequences, dimensions, _TEST_SESSION_COUNT, seed)).pair_count:
        return lambda weights: lists.compute_auc(score_batch(weights, lists.batch))
    spans = np.random.default_rng(seed).permutation(sequences.test_sessions)[:_TEST_SESSION_COUNT]
    batches = [
        each for span in spans for each in build_examples(sequences.create_session(Span(*span)), dimensions)
    ]
    batch = ExampleBatch(*map(np.concatenate, zip(*batches, strict=True)))

    def measure_hit_rate(weights):
        scores = score_batch(weights, batch)
        return np.mean((scores >= scores[batch.labels > 0][:, None]).sum(axis=1) <= TILE_COUNT)

    return measure_hit_rate


def train_versions(federation, sample, buffer_sizes, late_cohorts, attack=None):
    """A late cohort is a lag and a share of the uploads. `attack` maps the honest mean to a direction."""
    seed = federation.random.random()

    @cache
    def get_mean_delta(version):
        federation.random.seed(f"{seed} {version}")
        return sample.estimate_mean_delta(federation, version)

    for size in buffer_sizes:
        attacker_count = round(ATTACKER_FRACTION * size) if attack else 0
        for index, (lag, share) in enumerate(
            [(0, 1 - sum(share for _, share in late_cohorts)), *late_cohorts]
        ):
            mean_delta = get_mean_delta(base_version := max(federation.version - lag, 1))
            federation.random.seed(f"{seed} {federation.version} {index}")  # Compared runs get equal noise.
            federation.project_uploads(mean_delta, round(share * (size - attacker_count)), base_version)
        if attack:
            direction = attack(get_mean_delta(federation.version))
            federation.project_uploads(
                _ATTACK_NORM * direction / np.linalg.norm(direction), attacker_count, federation.version
            )
        federation.publish_version()
    return list(federation.weights_by_version.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("events", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--uploads", type=int, default=60_000)
    parser.add_argument("--dimensions", type=int, nargs=4, default=())
    parser.add_argument("--rules", nargs="+", choices=RULES, default=["shipped"])
    parser.add_argument("--attacks", action="store_true", help="instead of late uploads")
    parser.add_argument("--validation", action="store_true")
    arguments = parser.parse_args()
    items = read_catalog(arguments.catalog).items
    log = read_events(arguments.events, [item.item_id for item in items], EventLogOptions())
    dataset, evaluator = build_dataset(items, log, is_validation=arguments.validation), Evaluator()
    sequences = evaluator.create_sequences(dataset, Fleet(evaluator.create_server(dataset)))
    shape, dimensions = ModelShape(2, tuple(arguments.dimensions)), Dimensions(*arguments.dimensions)
    sample, layout = sample_examples(sequences, dimensions, Random(arguments.seed)), get_layout(shape)
    measure_quality = create_meter(sequences, dimensions, arguments.seed)

    def measure_training(rule, late_cohorts, attack=None):
        federation = RULES[rule](DEFAULT_PRIVACY, BUFFER_SIZE, Random(arguments.seed), shape)
        buffer_sizes = plan_buffers(arguments.uploads, BUFFER_SIZE)
        models = train_versions(federation, sample, buffer_sizes, late_cohorts, attack)
        qualities = np.array(list(map(measure_quality, models)))
        return (
            qualities[-FINAL_VERSION_COUNT:].mean() - qualities[0],
            compute_worst_regression(qualities),
            models[-1],
        )

    def run_scenario(rule, name, late_cohorts, attack=None):
        gain, regression, _ = measure_training(rule, late_cohorts, attack)
        fresh_gain = measure_fresh_training(tuple(share for _, share in late_cohorts))[0]
        figures = {"gain": gain, "gain_ratio": gain / fresh_gain, "worst_regression": regression}
        print_result(seed=arguments.seed, rule=rule, scenario=name, **figures)

    measure_fresh_training = cache(lambda shares: measure_training("shipped", [(0, each) for each in shares]))
    if not arguments.attacks:
        random = Random(0)
        long_lags = sorted(draw_heavy_tailed_lag(random) for _ in range(1800))[50::100]
        for rule in arguments.rules:
            run_scenario(rule, "30% at N-3", [(3, 0.3)])
            run_scenario(rule, "90% at N-3", [(3, 0.9)])
            run_scenario(rule, "90% hours late", [(lag, 0.05) for lag in long_lags])
        return
    rule, honest = arguments.rules[0], measure_fresh_training(())[2]
    below, above = (
        np.array(
            [
                measure_quality(np.float32(each.clip(layout.lower_bounds, layout.upper_bounds)))
                for each in honest + step * np.eye(len(honest))
            ]
        )
        for step in (-_PROBE_STEP, _PROBE_STEP)
    )
    run_scenario(rule, "5% invert the mean delta", [], np.negative)
    run_scenario(rule, "5% undo what was learned", [], lambda _: layout.priors - honest)
    run_scenario(rule, "5% take the steepest loss", [], lambda _: below - above)


if __name__ == "__main__":
    main()
