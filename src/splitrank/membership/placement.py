"""Which nodes hold the members of each etcd group."""

from splitrank.config.node import NodeAddress, NodeConfig


def get_group_count(config: NodeConfig) -> int:
    return 1 + config.store.log_group_count if config.store.backend == "etcd" else 1


def get_group_nodes(config: NodeConfig, group_index: int) -> list[NodeAddress]:
    """Return consecutive nodes, starting where the previous group ends, so that groups spread evenly."""
    node_count = len(config.nodes)
    member_count = min(config.store.member_count or (5 if node_count >= 5 else 3), node_count)
    return [config.nodes[(group_index * member_count + index) % node_count] for index in range(member_count)]


def get_supervised_groups(config: NodeConfig) -> list[int]:
    """Return the indexes of the groups of which this node runs a member."""
    if config.store.backend != "etcd" or config.store.external_endpoints:
        return []
    return [
        index for index in range(get_group_count(config)) if config.address in get_group_nodes(config, index)
    ]


def get_client_url(node: NodeAddress, group_index: int) -> str:
    return f"https://{node.host}:{node.get_etcd_client_port(group_index)}"


def get_peer_url(node: NodeAddress, group_index: int) -> str:
    return f"https://{node.host}:{node.get_etcd_peer_port(group_index)}"
