"""The codebook against the Gaussian mechanism at epsilon 2, 4 and 8: noise, and quality on a real event log.

python -m benchmarks.learning.mechanisms CATALOG EVENTS --seeds 0 1 2
"""

import argparse
import itertools
from pathlib import Path
from random import Random

import numpy as np
from msgspec.structs import replace

from benchmarks.learning.population import print_result, read_dataset
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.replay import Fleet, Server
from splitrank.evaluation.scoring import compute_hit_rate
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, compute_delta_scale, randomize_delta, sum_payloads
from splitrank.protocol.versions import Mechanism, PrivacyParameters

NOISE_TRIAL_COUNT = 5000
TARGET_COUNT = 10_000


def measure_noise(privacy: PrivacyParameters, seed: int) -> dict[str, float]:
    """Return the gain and the variance per coordinate of one decoded upload of a unit vector."""
    random, privacy = Random(seed), replace(privacy, clip_norm=1.0)
    delta = np.random.default_rng(seed).standard_normal(WEIGHT_COUNT)
    delta /= np.linalg.norm(delta)
    device_ids = (random.randbytes(16) for _ in range(NOISE_TRIAL_COUNT))
    uploads = [(device_id, randomize_delta(delta, privacy, device_id, 1, random)) for device_id in device_ids]
    decoded = compute_delta_scale(privacy) * np.array(
        [sum_payloads([each], privacy, 1, WEIGHT_COUNT) for each in uploads]
    )
    return {
        "gain": (decoded @ delta).mean(),
        "variance": decoded.var(axis=0).mean(),
        "bytes": len(uploads[0][1]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("events", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    arguments = parser.parse_args()
    dataset = read_dataset(arguments.catalog, arguments.events)
    targets = dataset.sample_targets(TARGET_COUNT, seed=0)
    for seed, epsilon, mechanism in itertools.product(arguments.seeds, (2.0, 4.0, 8.0), Mechanism):
        privacy = replace(DEFAULT_PRIVACY, mechanism=mechanism, epsilon=epsilon)
        evaluator, server = (
            Evaluator(seed=seed, privacy=privacy),
            Server(dataset.items, dataset.training_purchases),
        )
        federation, _ = evaluator.train_model(dataset, server)
        models = [federation.weights_by_version[3], federation.weights]
        (early, final), _ = evaluator.rank_targets(Fleet(server), targets, models)
        print_result(
            seed=seed,
            epsilon=epsilon,
            mechanism=mechanism.name,
            hit_rate_after_2_versions=compute_hit_rate(early),
            hit_rate_at_10=compute_hit_rate(final),
            **measure_noise(privacy, seed),
        )


if __name__ == "__main__":
    main()
