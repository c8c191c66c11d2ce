"""The state of the supervised etcd members, for the operator."""

import asyncio
import contextlib

import msgspec

from splitrank.cluster.etcd.reports import ReportClient
from splitrank.config.node import NodeConfig
from splitrank.errors import SplitRankError
from splitrank.membership.connections import create_group_client
from splitrank.membership.placement import get_group_count
from splitrank.membership.topology import get_topology
from splitrank.store.etcd import EtcdStore
from splitrank.store.fencing import INCARNATION_KEY
from splitrank.store.interface import StoreUnavailableError, get_prefix_range


class MemberStatus(msgspec.Struct, frozen=True):
    group_index: int
    node_name: str
    state: str  # "leader", "follower", "learner", "unreachable", or what the supervisor is doing and why.
    is_leaving: bool = False

    @property
    def is_voting(self) -> bool:
        return self.state in ("leader", "follower")


async def fetch_member_statuses(config: NodeConfig, *, accept_data_loss: bool = False) -> list[MemberStatus]:
    """Return nothing for SQLite or an external etcd.

    With `accept_data_loss`, also tell waiting members to go on with the nodes that answer now.
    """
    if config.store.backend != "etcd" or config.store.external_endpoints:
        return []
    client = ReportClient(config)
    try:
        groups = await asyncio.gather(
            *(
                client.fetch_reports(index, accept_data_loss=accept_data_loss)
                for index in range(get_group_count(config))
            )
        )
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


async def _fence_earlier_writers(config: NodeConfig, group_index: int) -> None:
    """They may have read writes that the recovery lost."""
    async with EtcdStore(create_group_client(config, group_index), obeys_barrier=False) as store:
        await store.commit(expected={}, puts={}, deleted_ranges=[get_prefix_range(INCARNATION_KEY)])


async def override_waiting_members(config: NodeConfig, timeout: float) -> None:
    """Tell each group without a leader to go on with the nodes that answer, and wait for its leader."""
    deadline = asyncio.get_running_loop().time() + timeout
    recovered_groups: set[int] = set()
    while True:
        statuses = await fetch_member_statuses(config, accept_data_loss=True)
        led_groups = {status.group_index for status in statuses if status.state == "leader"}
        if waiting_groups := {status.group_index for status in statuses} - led_groups:
            recovered_groups |= waiting_groups
        else:
            with contextlib.suppress(StoreUnavailableError):
                for group_index in recovered_groups:
                    await _fence_earlier_writers(config, group_index)
                return
        if asyncio.get_running_loop().time() > deadline:
            raise SplitRankError(f"no leader after {timeout:g} s; `splitrank store status` shows the cause")
        await asyncio.sleep(0.5)
