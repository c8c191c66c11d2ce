"""Where the members of each etcd group are, by this node's latest topology."""

from pathlib import Path

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.membership.topology import get_topology


def get_group_count(config: NodeConfig) -> int:
    return 1 + config.store.log_group_count if config.store.backend == "etcd" else 1


def get_group_nodes(config: NodeConfig, group_index: int) -> list[NodeAddress]:
    topology = get_topology(config)
    nodes = {node.name: node for node in topology.nodes}
    return [nodes[name] for name in (topology.groups[group_index] if topology.groups else nodes)]


def get_supervised_groups(config: NodeConfig) -> list[int]:
    """Return the indexes of the groups of which this node runs a member."""
    return [index for index, names in enumerate(get_topology(config).groups) if config.name in names]


def get_group_directory(config: NodeConfig, group_index: int) -> Path:
    return config.data_directory / "store" / f"group-{group_index}"


def get_files_directory(config: NodeConfig, group_index: int) -> Path:
    if config.store.backend == "sqlite":
        return config.data_directory / "store" / "files"
    return get_group_directory(config, group_index) / "files"


def get_client_url(node: NodeAddress, group_index: int) -> str:
    return f"https://{node.host}:{node.get_etcd_client_port(group_index)}"


def get_peer_url(node: NodeAddress, group_index: int) -> str:
    return f"https://{node.host}:{node.get_etcd_peer_port(group_index)}"
