"""How much of the training's gain in taps the gate on views serves, with punctual and with late uploads.

    python -m benchmarks.learning.gate_losses --seed 101 [--catalog FILE] [--price-aversion 5] [--late]

Each repetition trains with new privacy noise. With --late, it trains again with 30% of the uploads three
versions late. A gain is that of the expected taps in whole sessions of held-out shoppers.
"""

import argparse
from dataclasses import replace
from functools import cache
from itertools import product
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from benchmarks.learning.population import create_federation, print_result
from benchmarks.learning.recording import record_users
from benchmarks.learning.robustness import train_versions
from splitrank.catalog.held_out import build_validation_set
from splitrank.catalog.readers.files import read_catalog
from splitrank.evaluation.projection import ExampleSample
from splitrank.evaluation.replay import Fleet, Server
from splitrank.model.weights import create_starting_weights
from splitrank.simulation.shop.inventory import create_inventory
from splitrank.simulation.shop.shoppers import PreferenceModel
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.shop.web_sessions import generate_views
from splitrank.simulation.workload import BehaviourConfig, CatalogConfig
from splitrank.versions.gate import Release, advance_gate, open_gate
from splitrank.versions.validation_set import Validator

_LATE_COHORTS = ((3, 0.3),)


def open_shop(arguments):
    """Return the shop, its devices and the validator of its view log."""
    if arguments.catalog:
        items = read_catalog(arguments.catalog).items
        items = [items[index] for index in Server(items).item_numbers.argsort()]
        inventory = create_inventory(items, arguments.seed)
    else:
        catalog = SyntheticCatalog(CatalogConfig(item_count=20_000), arguments.seed)
        items, inventory = catalog.create_items(), catalog.inventory
    behaviour = BehaviourConfig(
        session_median_sim_s=80, session_sigma=0.4, price_aversion=arguments.price_aversion
    )
    web_inventory = replace(inventory, item_zipf_exponent=0.0) if arguments.uniform_views else inventory
    indexes = {item.item_id: index for index, item in enumerate(items)}
    views = generate_views(PreferenceModel(web_inventory, behaviour, arguments.seed))
    server = Server(items, views=[(int(session), indexes[item_id]) for session, item_id in views])
    if server.item_numbers.tolist() != list(range(len(items))):
        raise SystemExit("the catalog's item numbers must equal its item indexes")
    shop = SimpleNamespace(
        seed=arguments.seed, preferences=PreferenceModel(inventory, behaviour, arguments.seed)
    )
    return (
        shop,
        Fleet(server),
        Validator(build_validation_set(server.catalog.view, server.catalog.feature_space)),
    )


def serve_weights(versions, validator, release):
    gate = open_gate(1, versions[0])
    for version, weights in enumerate(versions[1:], 2):
        gate = advance_gate(gate, version, weights, (), validator, ends_round=False, release=release)
    return gate.weights


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--catalog", type=Path)
    parser.add_argument("--price-aversion", type=float, default=0.0)
    parser.add_argument("--uniform-views", action="store_true")
    parser.add_argument("--versions", type=int, default=10)
    parser.add_argument("--repetitions", type=int, default=1)
    parser.add_argument("--users", type=int, default=100, help="held-out users")
    parser.add_argument("--late", action="store_true")
    arguments = parser.parse_args()
    (shop, fleet, validator), initial_weights = open_shop(arguments), create_starting_weights()
    sample = ExampleSample(record_users(shop, fleet, initial_weights, range(120)).examples, 1.0)

    @cache
    def count_taps(encoded_weights):
        weights = np.frombuffer(encoded_weights, np.float32)
        users = (range(user, user + 1) for user in range(10**6, 10**6 + arguments.users))
        return np.array([sum(record_users(shop, fleet, weights, each).tap_probabilities) for each in users])

    initial_taps = count_taps(initial_weights.tobytes())
    for repetition, is_late in product(range(arguments.repetitions), range(1 + arguments.late)):
        federation = create_federation(1000 * arguments.seed + 2 * repetition + is_late)
        versions = train_versions(federation, sample, arguments.versions * [1000], is_late * _LATE_COHORTS)
        models = {
            "ungated": versions[-1],
            "release_0_5": serve_weights(versions, validator, Release.V0_5),
            "served": serve_weights(versions, validator, Release.V0_5_1),
        }
        gains = {
            name: (count_taps(weights.tobytes()) - initial_taps) / initial_taps.mean()
            for name, weights in models.items()
        }
        print_result(
            seed=arguments.seed,
            is_late=bool(is_late),
            **{name: each.mean() for name, each in gains.items()},
            standard_error=gains["served"].std() / arguments.users**0.5,
        )


if __name__ == "__main__":
    main()
