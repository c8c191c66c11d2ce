"""The store groups of a cluster, and which of them holds what."""

from dataclasses import dataclass
from pathlib import Path

from splitrank.config.node import NodeConfig
from splitrank.store.interface import Store
from splitrank.store.placement import get_group_count
from splitrank.store.sqlite import SqliteStore


@dataclass(frozen=True, slots=True)
class Stores:
    groups: tuple[Store, ...]

    @property
    def control(self) -> Store:
        """The group that holds versions, the catalog and membership."""
        return self.groups[0]

    def get_shard_store(self, shard: int) -> Store:
        log_groups = self.groups[1:] or self.groups
        return log_groups[shard % len(log_groups)]

    async def close(self) -> None:
        for store in self.groups:
            await store.close()


def get_sqlite_path(config: NodeConfig) -> Path:
    return config.data_directory / "store" / "store.sqlite3"


async def open_stores(config: NodeConfig) -> Stores:
    """Connections are made on first use, so this succeeds while the store is down."""
    quota_bytes = config.store.quota_bytes
    if config.store.backend == "sqlite":
        return Stores((SqliteStore(get_sqlite_path(config), quota_bytes),))
    # Imported here because gRPC takes a quarter of a second to load.
    from splitrank.store.etcd import EtcdStore
    from splitrank.store.etcd_client import create_group_client

    group_indexes = range(get_group_count(config))
    return Stores(
        tuple(EtcdStore(create_group_client(config, index), quota_bytes) for index in group_indexes)
    )
