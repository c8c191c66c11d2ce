"""Rebuilds of members on whole nodes, in virtual time."""

import asyncio

import pytest

from fixtures.waiting import wait_until
from splitrank.cluster.etcd.group import EtcdGroup
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.membership.placement import get_group_directory
from tests.simulation.test_resume import start_cluster

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]


async def test_two_empty_disks_of_five_leave_at_least_four_voters(tmp_path, monkeypatch):
    async def remove_and_count(group, member_id):
        await remove_member(group, member_id)
        voter_counts.append(sum(member.is_voter for member in await group.list_members()))

    async def promote_slowly(group, member_id):
        await asyncio.sleep(3)
        await promote_learner(group, member_id)

    remove_member, promote_learner, voter_counts = EtcdGroup.remove_member, EtcdGroup.promote_learner, []
    monkeypatch.setattr(EtcdGroup, "promote_learner", promote_slowly)
    monkeypatch.setattr(EtcdGroup, "remove_member", remove_and_count)
    async with start_cluster(tmp_path, 5) as (faults, _):
        for machines, is_staggered in ((faults.machines[1:3], False), (faults.machines[3:], True)):
            expected_count = len(voter_counts) + is_staggered
            async with machines[0].keep_stopped(is_silent=True):
                machines[0].erase_disk()
                async with machines[1].keep_stopped(is_silent=True):
                    machines[1].erase_disk()
                await wait_until(lambda expected_count=expected_count: len(voter_counts) == expected_count)
            await asyncio.wait_for(faults.procedures.wait_for_store(), 30)
    assert voter_counts == [4] * 4


async def test_learner_that_installs_a_snapshot_does_not_wait_for_its_first_proposal(tmp_path):
    """Half of the simulated learners get a snapshot, after which etcd would be silent for 7 s."""
    async with start_cluster(tmp_path) as (faults, operator):
        machine = faults.machines[1]

        def has_snapshot():
            return any(get_group_directory(machine.node.config, 0).rglob("*.snap"))

        async def has_joined():
            return (await fetch_member_statuses(operator.config))[1].state.startswith("follower")

        async def has_joined_or_snapshot():
            return has_snapshot() or await has_joined()

        while not has_snapshot():
            await faults.procedures.wait_for_store()
            async with machine.keep_stopped(is_silent=True):
                machine.erase_disk()
            await wait_until(has_joined_or_snapshot)
        await wait_until(has_joined, 4)
