"""The state of the supervised etcd members, for the operator."""

import asyncio

import msgspec

from splitrank.cluster.etcd.reports import ReportClient
from splitrank.config.node import NodeConfig
from splitrank.membership.placement import get_group_count
from splitrank.membership.topology import get_topology


class MemberStatus(msgspec.Struct, frozen=True):
    group_index: int
    node_name: str
    state: str  # "leader", "follower", "learner", "unreachable", or what the supervisor is doing and why.
    is_leaving: bool = False

    @property
    def is_voting(self) -> bool:
        return self.state in ("leader", "follower")


async def fetch_member_statuses(config: NodeConfig) -> list[MemberStatus]:
    """Return nothing for SQLite or an external etcd."""
    if config.store.backend != "etcd" or config.store.external_endpoints:
        return []
    client = ReportClient(config)
    try:
        groups = await asyncio.gather(*map(client.fetch_reports, range(get_group_count(config))))
    finally:
        await client.close()
    removed_names = get_topology(config).removed_names
    return [
        MemberStatus(
            group_index, node_name, report.state if report else "unreachable", node_name in removed_names
        )
        for group_index, reports in enumerate(groups)
        for node_name, report in reports.items()
    ]


async def is_node_voting(config: NodeConfig) -> bool:
    """Return whether every member of this node votes, so that a rolling restart can take the next node."""
    statuses = await fetch_member_statuses(config)
    return all(status.is_voting for status in statuses if status.node_name == config.name)
