"""The state of the supervised etcd members, for the operator."""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec

from splitrank.cluster.etcd.decision_table import MemberReport
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.config.node import NodeConfig
from splitrank.errors import SplitRankError
from splitrank.membership.connections import create_group_client
from splitrank.membership.placement import get_group_count
from splitrank.membership.topology import get_topology
from splitrank.store.etcd_client import REQUEST_TIMEOUT_SECONDS, MemberConnection, RpcError, describe_error

VOTING_STATES = ("leader", "follower")


class MemberStatus(msgspec.Struct, frozen=True):
    group_index: int
    node_name: str
    state: str  # "leader", "follower", "learner", "unreachable", or what the supervisor is doing and why.
    is_leaving: bool = False

    @property
    def is_voting(self) -> bool:
        return self.state in VOTING_STATES


def get_own_state(report: MemberReport) -> str:
    """A disk is rebuilt only once it also has the group's files."""
    if report.state in VOTING_STATES and report.file_problem:
        return f"{report.state}, but {report.file_problem}"
    return report.state


def _get_state(name: str, reports: Mapping[str, MemberReport | None]) -> str:
    """A member's own state may be that of a second group, or predate its removal."""
    if (report := reports[name]) is None:
        return "unreachable"
    leaders = {key: each for key, each in reports.items() if each and each.state == "leader"}
    for leader_name, leader in leaders.items():
        if report.state == "leader" and leader_name != name:
            return f"leader, but so is {leader_name}"
        if report.state == "follower" and not any(
            each.name == name and each.is_voter for each in leader.members
        ):
            return f"follower, but {leader_name} does not list it as a voter"
    return get_own_state(report)


async def fetch_member_statuses(config: NodeConfig) -> list[MemberStatus]:
    """Return nothing for SQLite or an external etcd."""
    if config.store.backend != "etcd" or config.store.external_endpoints:
        return []
    client = ReportClient(config)
    try:
        groups = await asyncio.gather(
            *(client.fetch_reports(index, includes_log=False) for index in range(get_group_count(config)))
        )
    finally:
        await client.close()
    removed_names = get_topology(config).removed_names
    return [
        MemberStatus(group_index, node_name, _get_state(node_name, reports), node_name in removed_names)
        for group_index, reports in enumerate(groups)
        for node_name in reports
    ]


async def check_group(config: NodeConfig, group_index: int) -> None:
    """Raise unless every member commits a write now, as a voter under the same leader."""

    async def probe_member(member: MemberConnection) -> tuple[int, int]:
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                await member.commit_probe()  # A learner refuses it.
            status = await member.get_status()
        except (RpcError, TimeoutError) as error:
            cause = describe_error(error) or "timeout"
            raise SplitRankError(
                f"stop no node, because {member.url} does not commit writes: {cause}"
            ) from error
        return status.header.cluster_id, status.leader

    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((client := create_group_client(config, group_index)).close)
        if len({await probe_member(member) for member in client.members}) > 1:
            raise SplitRankError(f"stop no node, because store group {group_index} has no single leader")


async def is_node_voting(config: NodeConfig) -> bool:
    """Return whether every member of this node votes, so that a rolling restart can take the next node."""
    statuses = await fetch_member_statuses(config)
    return all(status.is_voting for status in statuses if status.node_name == config.name)
