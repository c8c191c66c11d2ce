"""Feed quality before and after federated training, and what the model adds to the server's slates.

python -m benchmarks.feed.quality --seeds 1 2 3
"""

import argparse
import itertools
import json
from collections import Counter
from random import SystemRandom

from benchmarks.feed.sessions import Experiment
from benchmarks.feed.shop import Shop
from splitrank.evaluation.federation import Federation
from splitrank.model.weights import Weights, create_starting_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.simulation.workload import CatalogConfig

BUFFER_SIZE = 1000
FIRST_TRAINING_USER = 1_000_000  # Measured users are held out.


def train_weights(shop: Shop, version_count: int) -> Weights:
    """Fold one buffer of randomized uploads for each version, planning pages for each as a cluster does."""
    federation = Federation(DEFAULT_PRIVACY, BUFFER_SIZE, SystemRandom())
    user_indexes = itertools.count(FIRST_TRAINING_USER)
    for version in range(1, version_count + 1):
        weights = federation.weights
        shop.publish_weights(weights)
        experiment = Experiment(shop, weights)
        sessions = (examples for index in user_indexes for examples in experiment.run_user(index, Counter()))
        for examples in itertools.islice(sessions, BUFFER_SIZE):
            federation.upload_delta(examples.compute_delta(weights, shop.model), version)
    return federation.weights


def measure_weights(
    shop: Shop, weights: Weights, user_count: int, *, is_new_installation: bool
) -> dict[str, float]:
    figures = Experiment(shop, weights, is_new_installation).measure_feed(user_count)
    server_order = Experiment(shop, None, is_new_installation).measure_feed(user_count)
    figures["server_order_lift"] = server_order["feed_lift"]
    figures["server_order_categories_in_8_tiles"] = server_order["categories_in_8_tiles"]
    figures["rerank_lift"] = figures["tap_rate"] / server_order["tap_rate"]
    return {name: round(value, 3) for name, value in figures.items()}


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--categories", type=int, default=100)
    parser.add_argument("--category-skew", type=float, default=1.0)
    parser.add_argument("--users", type=int, default=300, help="measured users, with 3 sessions each")
    parser.add_argument("--versions", type=int, default=8, help="versions to train, of 1,000 uploads each")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    return parser


def open_shop(arguments: argparse.Namespace, seed: int) -> Shop:
    config = CatalogConfig(
        item_count=arguments.items,
        category_count=arguments.categories,
        category_zipf_exponent=arguments.category_skew,
    )
    return Shop(config, seed)


def main() -> None:
    arguments = create_parser(__doc__).parse_args()
    for seed in arguments.seeds:
        shop, initial = open_shop(arguments, seed), create_starting_weights()
        cases = {"new installation": (initial, initial), "initial model": (initial, initial)}
        if arguments.versions:
            learned = train_weights(shop, arguments.versions)
            cases["learned on the device only"] = initial, learned
            cases["learned on the device and in the slates"] = learned, learned
        for case, (server_weights, device_weights) in cases.items():
            shop.publish_weights(server_weights)
            figures = measure_weights(
                shop, device_weights, arguments.users, is_new_installation=case == "new installation"
            )
            print(json.dumps({"seed": seed, "case": case, **figures}), flush=True)


if __name__ == "__main__":
    main()
