"""A node's connections to the store groups."""

import zlib
from pathlib import Path
from typing import TYPE_CHECKING

from splitrank.config.node import ConfigError, NodeConfig
from splitrank.files.local import attach_local_holder
from splitrank.membership.fixed_settings import check_fixed_settings
from splitrank.membership.placement import (
    get_client_url,
    get_files_directory,
    get_group_count,
    get_group_nodes,
)
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import Store
from splitrank.store.shared_reads import ReadFeed
from splitrank.store.sqlite import SqliteStore
from splitrank.store.stores import Stores

if TYPE_CHECKING:
    from splitrank.store.etcd import EtcdStore
    from splitrank.store.etcd_client import EtcdClient


def get_sqlite_path(config: NodeConfig) -> Path:
    return config.data_directory / "store" / "store.sqlite3"


def create_group_client(config: NodeConfig, group_index: int, *, is_member: bool = False) -> "EtcdClient":
    """Prefer this node's own member. Nodes without one spread over the members.

    With `is_member`, this node's member stays the first even once it has left the group.
    """
    from splitrank.store.etcd_client import EtcdClient

    own_url = get_client_url(config.address, group_index)

    def list_urls() -> list[str]:
        urls = list(config.store.external_endpoints) or [
            get_client_url(node, group_index) for node in get_group_nodes(config, group_index)
        ]
        if is_member and own_url not in urls:
            urls.append(own_url)
        offset = urls.index(own_url) if own_url in urls else zlib.crc32(config.name.encode()) % len(urls)
        return urls[offset:] + urls[:offset]

    return EtcdClient(
        list_urls, SecretFiles(Path(config.store.external_tls_directory or config.secrets_directory))
    )


def require_etcd(config: NodeConfig) -> None:
    if config.store.backend != "etcd":
        raise ConfigError(
            'a cluster on SQLite has exactly one node; see "Backup and restore" in docs/operator/recovery.md'
        )


def open_topology_store(config: NodeConfig) -> Store:
    """Return the control group, writable even while it waits for new members after a recovery."""
    from splitrank.store.etcd import EtcdStore

    require_etcd(config)
    return EtcdStore(create_group_client(config, 0), config.store.quota_bytes, obeys_barrier=False)


def open_group_store(config: NodeConfig, group_index: int, control: Store | None = None) -> "EtcdStore":
    """`control` is required for a log group. An external etcd has no files: its nodes' disks may not last."""
    # Imported here because gRPC takes a quarter of a second to load.
    from splitrank.membership.file_holders import GroupHolderSet
    from splitrank.store.etcd import EtcdStore

    store = EtcdStore(create_group_client(config, group_index), config.store.quota_bytes)
    if not config.store.external_endpoints:
        store.file_holders = GroupHolderSet(config, group_index, control or store)
    return store


async def open_stores(
    config: NodeConfig, *, is_command: bool = False, feed: ReadFeed | None = None
) -> Stores:
    """Connections are made on first use, so this succeeds while the store is down.

    A gateway node sends its calls to the source of `feed`.
    """
    quota_bytes = config.store.quota_bytes
    if config.store.backend == "sqlite":
        store = SqliteStore(get_sqlite_path(config), quota_bytes, is_command=is_command)
        return Stores((attach_local_holder(store, get_files_directory(config, 0)),))
    if config.is_gateway_node:
        from splitrank.membership.proxied_store import ProxiedStore

        return Stores((ProxiedStore(config, feed),))
    check_fixed_settings(config)
    control = open_group_store(config, 0)
    log_indexes = range(1, get_group_count(config))
    return Stores((control, *(open_group_store(config, index, control) for index in log_indexes)))
