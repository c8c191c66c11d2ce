"""Write a synthetic shop's catalog and event log, to time `splitrank evaluate` at scale.

    python -m benchmarks.learning.large_log DIRECTORY --taps-per-session 5

One event in 50 is a purchase, and the others are taps. Item identifiers carry no information.
"""

import argparse
import csv
from pathlib import Path

import numpy as np

from splitrank.simulation.sampling import create_random
from splitrank.simulation.shop.shoppers import PreferenceModel, ShopperSession
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import BehaviourConfig, CatalogConfig

CATALOG_COLUMNS = ("item_id", "title", "category", "brand", "price")
_CONSIDERED_ITEMS_PER_TAP = 8
_PURCHASE_PROBABILITY = 0.02
_USER_COUNT = 20_000
_START_TIME = np.datetime64("2026-01-01T00:00:00")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--items", type=int, default=50_000)
    parser.add_argument("--events", type=int, default=1_000_000)
    parser.add_argument("--taps-per-session", type=float, default=5.0)
    arguments = parser.parse_args()
    catalog = SyntheticCatalog(CatalogConfig(item_count=arguments.items), seed=1)
    items, model = catalog.create_items(), PreferenceModel(catalog.inventory, BehaviourConfig(), seed=1)
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with (arguments.directory / "catalog.csv").open("w", newline="") as file:
        rows = ([getattr(item, name) for name in CATALOG_COLUMNS] for item in items)
        csv.writer(file).writerows([CATALOG_COLUMNS, *rows])

    random, generator = create_random("large log"), np.random.default_rng(1)
    events, session_index = [], 0
    while len(events) < arguments.events:
        session_index += 1
        shopper = ShopperSession(model, session_index, 0)
        tap_count = generator.geometric(1 / arguments.taps_per_session)
        categories = random.choices(
            [shopper.intent, random.choice(shopper.profile.interests), model.draw_popular_category(random)],
            k=tap_count * _CONSIDERED_ITEMS_PER_TAP,
        )
        considered = np.reshape(
            [model.draw_popular_item(random, each) for each in categories], (tap_count, -1)
        )
        utilities = shopper.compute_utilities(considered.ravel()).reshape(considered.shape)
        choices = np.argmax(utilities + generator.gumbel(size=considered.shape), axis=1)
        for tap_index, item_index in enumerate(considered[np.arange(tap_count), choices]):
            events.append((10 * session_index + 37 * tap_index, session_index, items[item_index].item_id))
    with (arguments.directory / "events.csv").open("w") as file:
        file.write("user_id,session_id,timestamp,item_id,event,dwell_ms\n")
        for seconds, session_id, item_id in sorted(events[: arguments.events]):
            event = "purchase" if random.random() < _PURCHASE_PROBABILITY else "tap"
            file.write(
                f"{session_id % _USER_COUNT},{session_id},{_START_TIME + seconds}Z,{item_id},{event},\n"
            )


if __name__ == "__main__":
    main()
