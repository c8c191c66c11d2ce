"""A node's connections to the store groups."""

from pathlib import Path
from typing import TYPE_CHECKING

from splitrank.config.node import NodeConfig
from splitrank.membership.placement import get_client_url, get_group_count, get_group_nodes
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.sqlite import SqliteStore
from splitrank.store.stores import Stores

if TYPE_CHECKING:
    from splitrank.store.etcd_client import EtcdClient


def get_sqlite_path(config: NodeConfig) -> Path:
    return config.data_directory / "store" / "store.sqlite3"


def create_group_client(config: NodeConfig, group_index: int) -> "EtcdClient":
    """Prefer this node's own member. Nodes without one spread over the members."""
    from splitrank.store.etcd_client import EtcdClient

    urls = list(config.store.external_endpoints) or [
        get_client_url(node, group_index) for node in get_group_nodes(config, group_index)
    ]
    own_url = get_client_url(config.address, group_index)
    offset = urls.index(own_url) if own_url in urls else config.nodes.index(config.address) % len(urls)
    tls_directory = Path(config.store.external_tls_directory or config.secrets_directory)
    return EtcdClient(urls[offset:] + urls[:offset], SecretFiles(tls_directory))


async def open_stores(config: NodeConfig) -> Stores:
    """Connections are made on first use, so this succeeds while the store is down."""
    quota_bytes = config.store.quota_bytes
    if config.store.backend == "sqlite":
        return Stores((SqliteStore(get_sqlite_path(config), quota_bytes),))
    # Imported here because gRPC takes a quarter of a second to load.
    from splitrank.store.etcd import EtcdStore

    group_indexes = range(get_group_count(config))
    return Stores(
        tuple(EtcdStore(create_group_client(config, index), quota_bytes) for index in group_indexes)
    )
