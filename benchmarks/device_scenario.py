"""The shop and the shopper of the device benchmarks, so that both SDKs do the same work."""

import argparse
from pathlib import Path
from random import Random

import numpy as np
from msgspec.structs import replace

from fixtures.catalog import create_claims, create_model
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.readers.files import read_catalog
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.previews import PACK_LENGTH, compute_image_key, encode_pack
from splitrank.protocol.rules import MAX_RULE_COUNT, MAX_RULE_ITEM_COUNT, CampaignRule, FeedRules, RuleAction
from splitrank.protocol.tables import MAX_SLOT_COUNT
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig

EVENTS_PER_SYNC = 100
SYNCS_PER_SESSION = 2
LARGEST_LIBRARY_BYTES = 20_000_000
PREVIEW_COUNT, PREVIEW_BYTES = 40_000, 380  # They nearly fill the default space for previews.
EVENT_WEIGHTS = {"dwell": 90, "tap": 5, "view": 4, "hide": 1}  # A quarter of the dwells are skips.
ACTIONS = (RuleAction.BOOST, RuleAction.BURY, RuleAction.BOOST, RuleAction.PIN)


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("catalog_file", nargs="?", type=Path, help="default: a synthetic catalog")
    parser.add_argument("--largest", action="store_true", help=f"hold {MAX_SLOT_COUNT} items of any size")
    parser.add_argument(
        "--campaign-count", type=int, default=4, choices=range(MAX_RULE_COUNT + 1), metavar="N"
    )
    return parser


def draw_events(count):
    """Return the kind and the dwell time in milliseconds of each event."""
    random = Random(0)
    kinds = random.choices(list(EVENT_WEIGHTS), EVENT_WEIGHTS.values(), k=count)
    return [(kind, round(random.lognormvariate(6.8, 0.8))) for kind in kinds]


class Shop:
    def __init__(self, arguments):
        self._random = random = Random(0)
        self._items = items = (
            read_catalog(arguments.catalog_file).items
            if arguments.catalog_file
            else SyntheticCatalog(CatalogConfig(item_count=80_000, category_count=300), 1).create_items()
        )
        related_items = {
            item.item_id: [each.item_id for each in random.sample(items, 8)] for item in items[::4]
        }
        self._catalog = LocalCatalog(
            items, related_items=related_items, slot_count=MAX_SLOT_COUNT if arguments.largest else None
        )
        feature_space = self._catalog.feature_space
        self._model = create_model(feature_space, create_initial_weights() + 0.01)  # No trained weight is 0.
        entries = sorted(self._catalog.entries.values(), key=lambda entry: entry.item.sales_rank or np.inf)
        self._best_seller_numbers = [
            entry.item_number for entry in entries[:10_000]
        ]  # The library has these.
        keys = [compute_image_key(entry.item.image) for entry in entries[:PREVIEW_COUNT] if entry.item.image]
        self.preview_packs = [
            encode_pack(dict.fromkeys(keys[start : start + PACK_LENGTH], bytes(PREVIEW_BYTES)))
            for start in range(0, len(keys), PACK_LENGTH)
        ]
        count = arguments.campaign_count
        self._rules = FeedRules(
            campaigns=tuple(self._create_campaign(index, count) for index in range(count))
        )

    def _create_campaign(self, index, campaign_count):
        """Together, they have as many items as the protocol allows, and place a tile in six."""
        item_count = min(MAX_RULE_ITEM_COUNT // campaign_count, len(self._items) // 8)
        item_numbers = self._random.sample(self._best_seller_numbers, item_count)
        return CampaignRule(
            campaign_id=index + 1,
            action=ACTIONS[index % len(ACTIONS)],
            item_numbers=np.array(item_numbers, "<u4").tobytes(),
            interval=3 * campaign_count,
            positions=(index + 1, 4 * index + 40),
            label="Sponsored",
            daily_cap=60_000,
        )

    def answer_sync(self, request):
        return self._catalog.answer_sync(request, create_claims(), self._model, rules=self._rules)

    def read_pack(self, path):
        return self._catalog.read_pack(path)

    def change_prices(self, item_count):
        items = self._random.sample(self._items, min(item_count, len(self._items)))
        self._catalog.apply_changes(
            [replace(item, price=f"{self._random.randrange(9, 99)}.99") for item in items]
        )
