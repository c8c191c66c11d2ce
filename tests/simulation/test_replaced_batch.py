"""A resume from a log group's old disks, after a fold by release 0.4.0, which recorded no digest."""

import asyncio
import contextlib
import shutil

import pytest

from fixtures.aggregation import create_table, create_upload, intercept_stores, is_writing
from fixtures.cluster import create_items
from splitrank.admin.operator import open_operator
from splitrank.aggregation.log import ShardLog
from splitrank.cluster.etcd.resumption import resume_groups
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.environment.virtual.process import VirtualProcess
from splitrank.environment.virtual.runner import get_current_process
from splitrank.membership.connections import open_stores
from splitrank.membership.placement import get_group_directory
from splitrank.protocol.refusals import RefusalCode
from splitrank.simulation.server_faults.procedures import retry_while_unavailable
from splitrank.simulation.virtual.machines import VirtualFaults, get_node_host
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from tests.admin.test_lost_files import send_upload

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]

SETTINGS = {
    "gateway": {"worker_count": 1},
    "aggregation": {"shard_count": 1, "min_publish_interval_seconds": 1800},
    "store": {"log_group_count": 1},
}


async def append_uncommitted_batch(faults, leader):
    async def append_batch():
        async def cut_off_commit(name, keywords, call):
            if not is_writing(keywords, "/segments/"):
                return await call()
            async with faults.cut_off_nodes([leader.node.config.name]):
                try:  # As if its comparisons had been read just before.
                    return await stores.groups[1].commit(expected={}, puts=keywords["puts"])
                finally:
                    await leader.node.kill()

        async with await open_stores(leader.node.config) as stores:
            head = await (log := ShardLog(intercept_stores(stores, cut_off_commit), 0)).read_head()
            with pytest.raises(StoreUnavailableError):
                await log.append_batch(head, head, create_table([create_upload(1)]))

    process = VirtualProcess(get_current_process().table, get_node_host(leader.node), "writer")
    await process.start_program(append_batch).wait_for_exit()
    process.main_task.result()


@pytest.mark.parametrize("is_batch_replaced", [True, False])
async def test_retry_of_a_folded_upload_is_not_accepted_again(tmp_path, is_batch_replaced):
    async with (
        VirtualFaults(tmp_path / "cluster", node_count=3, kinds=(), settings=SETTINGS) as faults,
        open_operator(faults.cluster.config) as operator,
    ):
        await operator.import_catalog(create_items(20))
        await faults.procedures.wait_for_store()
        await faults.cluster.wait_until_ready()
        statuses = await fetch_member_statuses(operator.config)
        (leader_name,) = (
            each.node_name for each in statuses if (each.group_index, each.state) == (1, "leader")
        )
        leader, *followers = sorted(faults.machines, key=lambda each: each.node.config.name != leader_name)
        survivors, lost = (leader, followers[0]), followers[1]
        directories = [get_group_directory(each.node.config, 1) for each in survivors]
        if is_batch_replaced:
            shutil.copytree(directories[1], tmp_path / "1")
            await append_uncommitted_batch(faults, leader)
            shutil.copytree(directories[0], tmp_path / "0")
            await leader.node.start()
            await faults.procedures.wait_for_store()
        _, response = await send_upload(operator, 1, 1)
        assert response.status == 200
        await retry_while_unavailable(operator.publish)
        digest_range = get_prefix_range("versions/latest/folded-batches")
        await operator.stores.control.commit(expected={}, puts={}, deleted_ranges=[digest_range])
        await asyncio.sleep(3)

        await lost.destroy()
        async with contextlib.AsyncExitStack() as stack:
            for index, machine in enumerate(survivors):
                await stack.enter_async_context(machine.keep_stopped(is_silent=True))
                if is_batch_replaced:
                    shutil.rmtree(directories[index])
                    shutil.copytree(tmp_path / str(index), directories[index])
        assert await resume_groups(operator.config, [lost.node.config.name], 120)
        _, retry_response = await send_upload(operator, 1, 1)
        if is_batch_replaced:
            assert retry_response.status != 200 and retry_response.refusal.code == RefusalCode.EXPIRED
        else:
            assert retry_response.body == response.body
