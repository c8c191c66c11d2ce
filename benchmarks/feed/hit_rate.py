"""The hit rates of `splitrank evaluate`, optionally with a catalog whose text has a realistic size.

python -m benchmarks.feed.hit_rate CATALOG EVENTS --seeds 0 1 2 [--server-views] [--titles OTHER_CATALOG]

With --titles, an item without a title gets a random one of that catalog, which says nothing about it. Every
item gets a URL and an image, and with --handles, its title's slug as its identifier.
"""

import argparse
import json
from collections import Counter
from dataclasses import replace
from pathlib import Path
from random import Random

import msgspec

from splitrank.catalog.readers.files import read_catalog
from splitrank.evaluation.dataset import build_dataset
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.event_log import read_event_log
from splitrank.evaluation.replay import NEW_DEVICE_SYNC_COUNT, Fleet
from splitrank.evaluation.scoring import compute_hit_rate, rank_by_item_knn
from splitrank.evaluation.sequences import UserSequences
from splitrank.protocol.displays import compute_slug


def add_text(items, titles, has_handles):
    random, slug_counts, described = Random(0), Counter(), list(items)
    for index in random.sample(range(len(items)), len(items)):  # A handle's suffix must not follow the file.
        item = items[index]
        slug = compute_slug(title := item.title or random.choice(titles))
        handle = f"{slug}--{slug_counts[slug]}" if slug_counts[slug] else slug
        slug_counts[slug] += 1
        described[index] = msgspec.structs.replace(
            item,
            item_id=handle if has_handles else item.item_id,
            title=title,
            url=f"https://shop.example/products/{handle}",
            image=f"https://images.shop.example/products/{random.getrandbits(64):016x}.jpg",
        )
    return described


def measure_hit_rates(dataset, evaluator, target_count):
    targets, server = dataset.sample_targets(target_count, evaluator.seed), evaluator.create_server(dataset)
    federation, gates = evaluator.train_model(dataset, server)
    weights, fleet = gates[federation.version].weights, Fleet(server)

    def score_model(fleet, weights, **options):
        return compute_hit_rate(evaluator.rank_targets(fleet, targets, [weights], **options)[0][0])

    return {
        "new_device": score_model(Fleet(server, NEW_DEVICE_SYNC_COUNT), weights),
        "returning_device": score_model(fleet, weights),
        "with_picture": score_model(fleet, weights, needs_picture=True),
        "returning_user": score_model(
            fleet, weights, sequences=UserSequences(dataset, fleet, has_history=True)
        ),
        "cloud_item_knn": compute_hit_rate(list(rank_by_item_knn(dataset, targets))),
        "library_item_count": fleet.count_library_items(),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("events", type=Path)
    parser.add_argument("--titles", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--targets", type=int, default=20_000)
    for name in ("--handles", "--server-views", "--displayed-tiles", "--validation"):
        parser.add_argument(name, action="store_true")
    arguments = parser.parse_args()
    items = read_catalog(arguments.catalog).items
    dataset = build_dataset(
        items, read_event_log(arguments.events, items), is_validation=arguments.validation
    )
    if arguments.titles:
        titles = [item.title for item in read_catalog(arguments.titles).items if item.title]
        dataset = replace(dataset, items=add_text(items, titles, arguments.handles))
    for seed in arguments.seeds:
        evaluator = Evaluator(
            seed=seed, has_server_views=arguments.server_views, has_displayed_tiles=arguments.displayed_tiles
        )
        figures = measure_hit_rates(dataset, evaluator, arguments.targets)
        print(
            json.dumps({"seed": seed} | {name: round(each, 4) for name, each in figures.items()}), flush=True
        )


if __name__ == "__main__":
    main()
