"""The hit rate of a returning device against the size of its library, and against its image budget.

python -m benchmarks.learning.library_curves CATALOG EVENTS --seed 0
"""

import argparse
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.learning.population import print_result
from splitrank.catalog.readers.files import read_catalog
from splitrank.device.clock import Clock
from splitrank.device.images import ImagePlanner, ImageSpending
from splitrank.device.options import ImagePolicy
from splitrank.evaluation.dataset import Target, build_dataset
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.event_log import read_event_log
from splitrank.evaluation.replay import Fleet, Server
from splitrank.evaluation.scoring import compute_hit_rate
from splitrank.model.weights import Weights
from splitrank.protocol.tables import MAX_SLOT_COUNT

BLOCK_COUNTS = (4, 16, 40, 80, 160, 255)
CACHE_MEGABYTES = (10, 30, 100, 300, 1000)
IMAGE_BYTES = 20_000
TARGET_COUNT = 20_000


def measure_image_budget(
    fleet: Fleet, targets: list[Target], weights: Weights, cache_bytes: int
) -> dict[str, float]:
    """The cache is filled as the SDK directs. A hit with an image is one whose own image is cached."""
    policy = ImagePolicy(
        unmetered_daily_bytes=2 * cache_bytes, cache_bytes=cache_bytes, max_image_bytes=IMAGE_BYTES
    )
    planner, candidates = ImagePlanner(policy, ImageSpending(), Clock()), fleet.get_device(0).candidates
    planner.set_candidates(candidates)
    while urls := planner.list_urls(is_metered=False):
        for url in urls:
            planner.record_image(url, IMAGE_BYTES, is_cached=True)
    library_mask = planner.get_image_mask(candidates)[: candidates.cache.library.slot_count]
    results = []
    for target in targets:
        device = fleet.get_device(target.session_index, target.recent_orders)
        has_image = np.pad(library_mask, (0, len(device.candidates.pool.inline_items)))
        rows = device.select_rows(target, weights, has_image)
        is_hit = np.isin(rows, device.find_rows([target.item_index]))
        results.append((is_hit.any(), has_image[rows[is_hit]].any(), has_image[rows].mean()))
    names = ("hit_rate_at_10", "hit_rate_with_image", "tile_fraction_with_image")
    return dict(zip(names, np.mean(results, axis=0), strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("events", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    items = [
        replace(item, image=item.image or f"/{item.item_id}.jpg")
        for item in read_catalog(arguments.catalog).items
    ]
    dataset = build_dataset(items, read_event_log(arguments.events, items))
    evaluator, targets = Evaluator(seed=arguments.seed), dataset.sample_targets(TARGET_COUNT, arguments.seed)
    server = Server(items, dataset.training_purchases)
    weights = evaluator.train_model(dataset, server)[0].weights
    fleet = Fleet(server)
    for megabytes in CACHE_MEGABYTES:
        print_result(
            cache_megabytes=megabytes, **measure_image_budget(fleet, targets, weights, megabytes * 10**6)
        )
    server = Server(items, dataset.training_purchases, MAX_SLOT_COUNT)
    server.publish_weights(weights)
    for block_count in BLOCK_COUNTS:
        fleet = Fleet(server, max_block_count=block_count)
        (ranks,), held_fraction = evaluator.rank_targets(fleet, targets, [weights])
        print_result(
            library_item_count=fleet.count_library_items(),
            hit_rate_at_10=compute_hit_rate(ranks),
            target_on_device_fraction=held_fraction,
        )


if __name__ == "__main__":
    main()
