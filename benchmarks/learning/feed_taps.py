"""The taps of simulated shoppers under the weights that the gate serves, with and without a view log.

    python -m benchmarks.learning.feed_taps --seed 1 [--views] [--attack] [--rounds 8]

Unlike a log, these shoppers see the tiles that the served weights choose, and prefer the first of a viewport.
Each line compares whole sessions with those of version 1. The first follows 1,000 uploads, as in the demo.
"""

import argparse

import numpy as np

from benchmarks.feed.shop import Shop
from benchmarks.learning.population import ATTACKER_FRACTION, create_federation, print_result
from benchmarks.learning.recording import QualityMeter, record_users
from benchmarks.learning.robustness import compute_descent, train_versions
from benchmarks.learning.validated_weights import find_adaptive_direction, list_adaptive_attacks
from splitrank.catalog.held_out import build_validation_set
from splitrank.evaluation.gating import tally_comparisons
from splitrank.evaluation.projection import ExampleSample
from splitrank.evaluation.replay import Fleet, Server
from splitrank.simulation.shop.shoppers import PreferenceModel
from splitrank.simulation.shop.web_sessions import generate_views
from splitrank.simulation.workload import BehaviourConfig, CatalogConfig
from splitrank.versions.gate import advance_gate, open_gate
from splitrank.versions.validation_set import Validator

_ROUND_USER_COUNT = 400


def create_server(shop, has_views):
    items = shop.catalog.create_items()
    indexes = {item.item_id: index for index, item in enumerate(items)}
    views = generate_views(shop.preferences) if has_views else ()
    return Server(items, views=[(int(session), indexes[item_id]) for session, item_id in views])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--users", type=int, default=600, help="held-out users")
    parser.add_argument("--views", action="store_true")
    parser.add_argument("--attack", action="store_true", help="5%% of the devices adapt to the gate")
    arguments = parser.parse_args()
    shop = Shop(CatalogConfig(item_count=20_000), arguments.seed)
    behaviour = BehaviourConfig(session_median_sim_s=80, session_sigma=0.4)
    shop.preferences = PreferenceModel(shop.catalog.inventory, behaviour, arguments.seed)
    fleet, federation = Fleet(create_server(shop, arguments.views)), create_federation(arguments.seed)
    validation_set = build_validation_set(fleet.server.catalog.view, fleet.server.catalog.feature_space)
    validator, gate = validation_set and Validator(validation_set), open_gate(1, federation.weights)

    def count_taps(weights):
        users = (range(user, user + 1) for user in range(10**6, 10**6 + arguments.users))
        return np.array([sum(record_users(shop, fleet, weights, each).tap_probabilities) for each in users])

    initial_taps, attack = count_taps(gate.weights), None
    for index in range(arguments.rounds):
        users = range(index * _ROUND_USER_COUNT, (index + 1) * _ROUND_USER_COUNT)
        recording, start = record_users(shop, fleet, gate.weights, users), federation.version
        if arguments.attack and attack is None:
            descent = compute_descent(QualityMeter(recording.states).measure_qualities, gate.weights)
            direction = find_adaptive_direction(descent, gate.weights, recording.examples, validator)
            attack = list_adaptive_attacks(direction)["5% adapt to the gate"]
        sizes = 8 * [750] if index else 5 * [200]
        train_versions(federation, ExampleSample(recording.examples, 1.0), sizes, (), attack)
        attacker_fraction = ATTACKER_FRACTION * arguments.attack
        for version in range(start + 1, federation.version + 1):
            ends_round, weights = version == federation.version, federation.weights_by_version[version]
            reports = recording.examples if ends_round else ()
            tally = tally_comparisons(gate, version - 1, reports, federation, attacker_fraction)
            gate = advance_gate(gate, version, weights, [tally], validator, ends_round=ends_round)
        if index in (0, arguments.rounds - 1):
            gains = (count_taps(gate.weights) - initial_taps) / initial_taps.mean()
            print_result(
                **vars(arguments),
                uploads=federation.upload_counts[federation.version],
                accepted_by=gate.validation.accepted_by,
                tap_gain=gains.mean(),
                standard_error=gains.std() / len(gains) ** 0.5,
            )


if __name__ == "__main__":
    main()
