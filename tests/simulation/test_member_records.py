"""A restart of whole nodes whose records of the members differ, in virtual time."""

import asyncio
import contextlib

import pytest

from fixtures.waiting import wait_until
from splitrank.cluster.etcd.process import EtcdProcess
from splitrank.simulation.server_faults.procedures import retry_while_unavailable
from tests.simulation.test_resume import start_cluster

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]


async def test_five_nodes_restart_after_an_eviction_that_one_has_not_recorded_and_two_lost_disks(tmp_path):
    async with start_cluster(tmp_path, 5, absent_member_timeout_seconds=3) as (faults, operator):
        first, second, third, evicted, last = faults.machines
        path = EtcdProcess(first.node.config, 0).directory / "members.json"
        await asyncio.sleep(3)
        earlier_record = path.read_bytes()
        async with contextlib.AsyncExitStack() as stack:
            await stack.enter_async_context(evicted.keep_stopped(is_silent=True))
            await wait_until(lambda: len(EtcdProcess(last.node.config, 0).load_members()) == 4)
            await asyncio.sleep(3)
            for machine in (last, first, second, third):
                await stack.enter_async_context(machine.keep_stopped(is_silent=True))
            path.write_bytes(earlier_record)
            second.erase_disk()
            third.erase_disk()
        async with asyncio.timeout(120):
            await faults.procedures.wait_for_store()
        assert not (await retry_while_unavailable(operator.set_controls)).is_training_enabled
        assert await operator.get_latest_version() < 1000  # No epoch has started.
