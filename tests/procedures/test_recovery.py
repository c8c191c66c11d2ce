"""Recoveries and restores whose steps are interrupted, omitted or spread over different groups."""

import asyncio
import shutil
import signal

import pytest

from fixtures.waiting import wait_until
from splitrank.cluster.etcd.decision_table import OVERRIDE_COMMAND
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.store.fencing import FencedError, fence_store
from tests.procedures import procedures
from tests.procedures.machines import deploy_cluster, start_command
from tests.procedures.traffic import run_traffic

pytestmark = pytest.mark.slow

RECOVER = ("store", "recover", "--accept-data-loss")


async def wait_for_override_request(node):
    async def is_waiting():
        return any(OVERRIDE_COMMAND in status.state for status in await fetch_member_statuses(node.config))

    await wait_until(is_waiting)


async def erase_disks(nodes):
    await asyncio.gather(*(node.kill() for node in nodes))
    for node in nodes:
        shutil.rmtree(node.config.data_directory)


async def test_saved_files_that_list_a_replaced_node_start_by_themselves(tmp_path, monkeypatch):
    monkeypatch.setattr(procedures, "save_topology", lambda _: None)
    async with deploy_cluster(tmp_path) as machines, run_traffic(machines) as traffic:
        await procedures.replace_lost_machine(machines, traffic)
        await procedures.restore_backup(machines, traffic, loses_machines=True)


async def test_saved_files_that_lack_a_removal_start_with_the_override(tmp_path, monkeypatch):
    monkeypatch.setattr(procedures, "save_topology", lambda _: None)
    async with deploy_cluster(tmp_path, node_count=5) as machines:
        await procedures.remove_store_node(machines, None)
        await machines.run_command("store", "backup", tmp_path / "backup")
        await machines.destroy_nodes(machines.nodes)
        for directory in sorted(machines.saved_directory.iterdir()):
            await machines.install_node(directory)
        await wait_for_override_request(machines.nodes[0])
        await machines.run_command(*RECOVER)
        await machines.run_command("store", "remove-node", "node-2")
        await machines.run_command("store", "restore", tmp_path / "backup")
        await machines.wait_until_ready()


async def test_recover_that_was_suspended_does_not_act_in_a_later_outage(tmp_path):
    async with deploy_cluster(tmp_path) as machines, run_traffic(machines) as traffic:
        first, *others = machines.nodes
        await asyncio.gather(*(node.kill() for node in machines.nodes))
        connections = asyncio.Queue()
        async with await asyncio.start_server(
            lambda _, writer: connections.put_nowait(writer.close()),
            "127.0.0.1",
            first.config.address.store_report_port,
        ):
            command = await start_command(*RECOVER, "--config", first.config_path)
            await connections.get()  # The command has begun to poll.
            command.send_signal(signal.SIGSTOP)
        try:
            min_suspension = asyncio.create_task(asyncio.sleep(6))
            await asyncio.gather(*(node.start() for node in machines.nodes))
            await machines.wait_until_ready()
            await first.kill()
            await traffic.write_everything(index=1)
            await asyncio.gather(*(node.kill() for node in others))
            await first.start()
            await wait_for_override_request(first)
            await min_suspension
        finally:
            command.send_signal(signal.SIGCONT)
        assert await command.wait() == 1
        await asyncio.gather(*(node.start() for node in others))


async def test_recover_with_a_majority_returns_in_the_new_epoch(tmp_path):
    async with (
        deploy_cluster(tmp_path) as machines,
        run_traffic(machines),
        machines.open_operator() as operator,
    ):
        await asyncio.gather(*(node.kill() for node in machines.nodes))
        await asyncio.gather(*(node.start() for node in machines.nodes[:2]))
        await machines.destroy_nodes(machines.nodes[2:])
        for node in machines.nodes:
            await wait_until(
                lambda node=node: OVERRIDE_COMMAND in node.log_path.read_text().rpartition("starting;")[2]
            )
        await machines.run_command(*RECOVER)
        assert (await operator.publish()).epoch > 100_000


async def test_log_group_that_outlives_its_base_versions_is_fenced_and_restorable(tmp_path):
    """The control group is on nodes 1, 2 and 3, and the log group on nodes 4, 5 and 6."""
    settings = ["store.member_count=3"]
    async with deploy_cluster(tmp_path, 6, 1, settings) as machines, run_traffic(machines) as traffic:
        survivor, *lost_nodes = machines.nodes[:3]
        async with machines.open_operator() as operator:
            log_writer = await fence_store(operator.stores.groups[1])
            with traffic.allow_loss():
                await procedures.stop_up_to_date_node(survivor)
                await traffic.write_lost_data(index=1)
                await erase_disks(lost_nodes)
                await survivor.start()
                await machines.run_command(*RECOVER)
            with pytest.raises(FencedError):
                await log_writer.commit(expected={}, puts={"key": b""})
        await machines.run_command("store", "backup", tmp_path / "last-copy.backup")
        await asyncio.gather(*(node.start() for node in lost_nodes))
        await machines.wait_until_ready()
        await procedures.restore_backup(machines, traffic)


async def test_log_group_that_lost_every_disk_is_recovered(tmp_path):
    settings = ["store.member_count=3"]
    async with deploy_cluster(tmp_path, 6, 1, settings) as machines, run_traffic(machines) as traffic:
        with traffic.allow_loss():
            await traffic.write_everything()  # Folds the earlier uploads.
            await erase_disks(machines.nodes[3:])
            await asyncio.gather(*(node.start() for node in machines.nodes[3:]))
            await machines.run_command(*RECOVER)
