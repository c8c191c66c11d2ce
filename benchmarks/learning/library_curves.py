"""The hit rate of a returning device against the size of its library.

python -m benchmarks.learning.library_curves CATALOG EVENTS --seed 0
"""

import argparse
from pathlib import Path

from msgspec.structs import replace

from benchmarks.learning.population import print_result
from splitrank.catalog.readers.files import read_catalog
from splitrank.evaluation.dataset import build_dataset
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.event_log import read_event_log
from splitrank.evaluation.replay import Fleet, Server
from splitrank.evaluation.scoring import compute_hit_rate
from splitrank.protocol.tables import MAX_SLOT_COUNT

BLOCK_COUNTS = (4, 16, 40, 80, 160, 255)
TARGET_COUNT = 20_000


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
