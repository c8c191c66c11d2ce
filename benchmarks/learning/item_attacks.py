"""The hit rate at 50 million uploads when 5% of the item reports come from colluding devices.

python -m benchmarks.learning.item_attacks CATALOG EVENTS --seed 0
"""

import argparse
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.learning.population import ATTACK_NORM, ATTACKER_FRACTION, print_result, read_dataset
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.replay import Fleet, Server
from splitrank.evaluation.scoring import compute_hit_rate
from splitrank.model.shapes import GROWN_SHAPE
from splitrank.privacy.item_codes import REPORTER_FRACTION
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, compute_noise_variance
from splitrank.protocol.items import compute_report_keys

_UPLOAD_COUNT = 50_000_000
_TARGET_COUNT = 20_000
_REPORT_COUNT = _UPLOAD_COUNT * REPORTER_FRACTION
# The norm of the vector that the attackers add to the z-scores.
_Z_SCORE_NORM = (
    ATTACKER_FRACTION * ATTACK_NORM * (_REPORT_COUNT / compute_noise_variance(DEFAULT_PRIVACY)) ** 0.5
)


def promote_random_items(count, z_scores):
    return np.random.default_rng(0).permutation(len(z_scores)) < count


ATTACKS = {
    "no attack": None,
    "promote 100 items": partial(promote_random_items, 100),
    "promote 10,000 items": partial(promote_random_items, 10_000),
    "demote the most viewed items": lambda z_scores: -z_scores.clip(max=30) * (z_scores > 2),
}


class AttackedServer(Server):
    attack = None  # Maps the honest z-scores of the items to a direction.

    def apply_item_signals(self, z_scores):
        if self.attack:
            keys = compute_report_keys(self.get_records())
            direction = self.attack(z_scores[keys])
            z_scores[keys] += _Z_SCORE_NORM * direction / np.linalg.norm(direction)
        super().apply_item_signals(z_scores)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("events", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--validation", action="store_true")
    arguments = parser.parse_args()
    dataset = read_dataset(arguments.catalog, arguments.events, is_validation=arguments.validation)
    targets = dataset.sample_targets(_TARGET_COUNT, arguments.seed)
    evaluator = Evaluator(seed=arguments.seed, shape=GROWN_SHAPE, projected_upload_count=_UPLOAD_COUNT)
    for name, attack in ATTACKS.items():
        server = AttackedServer(dataset.items, dataset.training_purchases, shape=GROWN_SHAPE)
        server.attack = attack
        weights = evaluator.train_model(dataset, server).weights
        (ranks,), _ = evaluator.rank_targets(Fleet(server), targets, [weights])
        print_result(seed=arguments.seed, scenario=name, hit_rate_at_10=compute_hit_rate(ranks))


if __name__ == "__main__":
    main()
