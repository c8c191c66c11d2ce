"""The leadership leaves a node whose link is slow, but too fast for an election."""

import asyncio

import pytest

from fixtures.waiting import wait_until
from splitrank.aggregation.log import ShardLog
from splitrank.cluster.etcd.slow_links import select_closer_leader
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.environment.virtual.runner import get_current_process
from splitrank.simulation.virtual.machines import get_node_host
from splitrank.store.etcd_client import MemberConnection
from tests.admin.test_lost_files import send_upload
from tests.simulation.test_resume import start_cluster


@pytest.mark.parametrize(
    ("delays", "expected"),
    [
        ({"A": 0.4, "B": 0.01, "C": 0.0}, "B"),
        ({"A": 0.0, "B": 0.0, "C": 0.4}, None),
        ({"A": 0.1, "B": 0.0, "C": 0.0}, None),
        ({"A": 0.2, "B": 0.1, "C": 0.1}, None),
        ({"A": 0.4, "B": 0.0}, None),
        ({"A": 0.4, "B": 0.4, "C": 0.0, "D": 0.0, "E": 0.0}, "C"),
        ({"A": 0.3, "B": 0.3, "C": 0.3, "D": 0.0, "E": 0.0}, None),
    ],
)
def test_leader_moves_only_to_a_node_that_is_much_closer_to_a_quorum(delays, expected):
    round_trips = {name: {other: delays[name] + delays[other] for other in delays} for name in delays}
    assert select_closer_leader("A", delays, round_trips) == expected


@pytest.mark.slow
@pytest.mark.virtual_time
@pytest.mark.parametrize("distance_seconds", [0, 0.2, 0.45])
async def test_leader_with_slow_commits_hands_over_only_if_its_link_is_slow(
    tmp_path, monkeypatch, distance_seconds
):
    async def delay_probe(member):
        """The simulated Raft's messages take no time."""
        await asyncio.sleep(0.4)
        await commit_probe(member)

    async def find_leader():
        states = [status.state for status in await fetch_member_statuses(operator.config)]
        return faults.machines[states.index("leader")] if "leader" in states else None

    commit_probe = MemberConnection.commit_probe
    async with start_cluster(tmp_path) as (faults, operator):
        leader = await wait_until(find_leader)
        monkeypatch.setattr(MemberConnection, "commit_probe", delay_probe)
        get_node_host(leader.node).distance_seconds = distance_seconds
        await asyncio.sleep(12)
        get_node_host(leader.node).distance_seconds = 0
        assert (await wait_until(find_leader) is leader) == (distance_seconds == 0)


@pytest.mark.slow
@pytest.mark.virtual_time
async def test_shard_leaves_an_aggregator_whose_slow_link_makes_it_late(tmp_path, monkeypatch):
    def delay_method(owner, name):
        """The simulated Raft's messages take no time."""
        method = getattr(owner, name)

        async def call_later(*arguments):
            await asyncio.sleep(1.6 if get_current_process().host is slow_host else 0)
            return await method(*arguments)

        monkeypatch.setattr(owner, name, call_later)

    async def send_uploads(numbers, timeout_seconds):
        uploads = asyncio.gather(*(send_upload(operator, number, 1) for number in numbers))
        assert {response.status for _, response in await asyncio.wait_for(uploads, timeout_seconds)} == {200}

    async with start_cluster(tmp_path) as (faults, operator):
        await faults.cluster.wait_until_ready()
        statuses = await fetch_member_statuses(operator.config)
        slow_host = get_node_host(faults.machines[1 if statuses[1].state == "follower" else 2].node)
        slow_host.distance_seconds = 0.1
        delay_method(MemberConnection, "commit_probe")
        delay_method(ShardLog, "append_batch")
        await send_uploads(range(16), 20)
        for start in range(16, 80, 16):  # No gateway returns to it.
            await asyncio.sleep(4)
            await send_uploads(range(start, start + 16), 1.4)
