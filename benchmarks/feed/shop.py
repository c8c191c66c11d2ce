"""A synthetic shop behind the real catalog writer and replica, without sockets."""

import asyncio
from dataclasses import dataclass
from pathlib import Path

from splitrank.candidates.index import CandidateIndex
from splitrank.candidates.replica import CatalogReplica
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.writer import CatalogWriter
from splitrank.model.weights import Weights, encode_weights
from splitrank.simulation.shop.shoppers import PreferenceModel
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import BehaviourConfig, CatalogConfig
from splitrank.store.interface import Store
from splitrank.store.sqlite import SqliteStore


async def load_index(store: Store, cache_directory: Path, feature_space: bytes) -> CandidateIndex:
    replica = CatalogReplica(store, cache_directory)
    task = asyncio.create_task(replica.run())
    while (index := replica.get_index(feature_space)) is None:
        await asyncio.sleep(0.005)
    task.cancel()
    return index


@dataclass
class Shop:
    """`directory` keeps the imported catalog, so that later runs with the same config and seed reuse it."""

    directory: Path
    config: CatalogConfig
    seed: int

    def __post_init__(self) -> None:
        config = self.config
        self.directory /= (
            f"{config.item_count}-{config.category_count}-{config.category_zipf_exponent}-{self.seed}"
        )
        self.catalog = SyntheticCatalog(config, self.seed)
        self.preferences = PreferenceModel(self.catalog.inventory, BehaviourConfig(), self.seed)
        self.feature_space = b""

    def create_items(self) -> list[CatalogItem]:
        return self.catalog.create_items()

    def open_index(self, weights: Weights) -> CandidateIndex:
        """Return the index with its pages planned for `weights`."""

        async def plan_and_load() -> CandidateIndex:
            store = SqliteStore(self.directory / "store.sqlite3")
            writer = CatalogWriter(store, self.directory / "cache")
            if not await writer.get_summary():
                await writer.import_items(self.create_items())
            summary = await writer.get_summary()
            self.feature_space = summary.feature_spaces[0]
            await writer.start_epoch(0)  # A new revision, so that pages are planned by the current code.
            await writer.apply_model(self.feature_space, encode_weights(weights))
            index = await load_index(store, self.directory / "cache", self.feature_space)
            await store.close()
            return index

        return asyncio.run(plan_and_load())
