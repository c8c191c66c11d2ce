"""Each fault has the effect that its name claims, as seen from inside the machine, and is repaired."""

import asyncio
import contextlib
import errno
import os
import sys
import time

import psutil
import pytest

from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.simulation.server_faults import injector
from splitrank.simulation.server_faults.injector import (
    SERVER_FAULT_KINDS,
    FaultNotExercisedError,
    ServerFaults,
)
from splitrank.simulation.workload import TimelineEvent

pytestmark = pytest.mark.slow

# Exits with 0 once a datagram has arrived, and with 1 after a timeout.
RECEIVE_DATAGRAM = """
import socket
receiver = socket.socket(type=socket.SOCK_DGRAM); receiver.bind(("", 9)); receiver.settimeout(2)
print(flush=True); receiver.recv(1)
"""
SEND_DATAGRAM = "import socket, sys; socket.socket(type=socket.SOCK_DGRAM).sendto(b'x', (sys.argv[1], 9))"


@contextlib.asynccontextmanager
async def hold_fault(faults, kind, **fields):
    """Yield the first target. The fault may still be taking effect."""
    record_count = len(faults.records)
    task = asyncio.create_task(faults.inject(TimelineEvent(0, kind, **fields)))
    await wait_until(lambda: task.done() or len(faults.records) > record_count)
    if task.done() and isinstance(task.exception(), FaultNotExercisedError):
        pytest.skip(str(task.exception()))
    name = faults.records[-1].node_names[0]
    yield next(machine for machine in faults.machines if machine.node.config.name == name)
    await faults.repair_all()
    await task


async def start_python(machine, script, *arguments):
    return await asyncio.create_subprocess_exec(
        *(*machine.node.command_prefix, sys.executable, "-c", script, *arguments),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.DEVNULL,
        env=os.environ | machine.node.environment,
    )


async def is_delivered(source, destination):
    receiver = await start_python(destination, RECEIVE_DATAGRAM)
    await receiver.stdout.readline()
    sender = await start_python(source, SEND_DATAGRAM, destination.node.config.address.host)
    assert await sender.wait() == 0  # A partition is silent.
    return await receiver.wait() == 0


async def wait_for_store(faults):
    async def is_voting():
        return all(status.is_voting for status in await fetch_member_statuses(faults.cluster.config))

    await wait_until(is_voting)


@pytest.mark.covers("partition", "partition_one_way")
async def test_partitions_drop_packets_in_the_stated_directions(tmp_path):
    async with ServerFaults(tmp_path, node_count=3, kinds={"partition", "partition_one_way"}) as faults:
        for kind, expected in [
            ("partition", [False, False, True]),
            ("partition_one_way", [False, True, True]),
        ]:
            async with hold_fault(faults, kind) as target:
                first, second = (machine for machine in faults.machines if machine is not target)
                await wait_until(lambda target=target, first=first: is_blocked(target, first))
                links = [(target, second), (first, target), (second, first)]
                assert await asyncio.gather(*(is_delivered(*link) for link in links)) == expected
            assert await is_delivered(target, first)
        await wait_for_store(faults)
        bridge_address = faults.cluster.config.address.host.rpartition(".")[0] + ".254"
    assert bridge_address not in str(psutil.net_if_addrs())


async def is_blocked(source, destination):
    return not await is_delivered(source, destination)


@pytest.mark.covers("server_clock_step", "disk_full", "disk_slow", "power_loss")
async def test_disk_and_clock_faults(tmp_path):
    async with ServerFaults(tmp_path, node_count=1, kinds=SERVER_FAULT_KINDS) as faults:
        with pytest.raises(FaultNotExercisedError, match="one node"):
            await faults.inject(TimelineEvent(0, "partition"))
        async with hold_fault(faults, "server_clock_step", factor=-86400) as machine:
            output, _ = await (await start_python(machine, "import time; print(time.time())")).communicate()
            assert float(output) - time.time() == pytest.approx(-86400, abs=600)

        async with hold_fault(faults, "disk_full"):
            directory = machine.disks.namespace.resolve_path(machine.node.config.data_directory / "store")

            def is_disk_full():
                try:
                    (directory / "large").write_bytes(bytes(1 << 20))
                except OSError as error:
                    return error.errno == errno.ENOSPC

            await wait_until(is_disk_full)
        assert not is_disk_full()

        def write_file(name, is_synchronized):
            start_time = time.monotonic()
            with (directory / name).open("wb", buffering=0) as file:
                file.write(b"content")
                if is_synchronized:
                    os.fsync(file.fileno())
            return time.monotonic() - start_time

        async def is_write_delayed():
            return await asyncio.to_thread(write_file, "synchronized", True) > 0.2

        async with hold_fault(faults, "disk_slow", factor=500):
            await wait_until(is_write_delayed)

        async with machine.keep_stopped():
            machine.erase_disk()
        assert directory.stat().st_dev != tmp_path.stat().st_dev  # The image is still mounted.
        assert not (directory / "synchronized").exists()

        write_file("synchronized", True)
        write_file("unsynchronized", False)
        await faults.inject(TimelineEvent(0, "power_loss", duration_s=0))
        assert (directory / "synchronized").read_bytes() == b"content"
        assert not (directory / "unsynchronized").exists() or not (directory / "unsynchronized").read_bytes()
        assert machine.node.is_running

        async with machine.keep_stopped():
            await machine.disks.namespace.run_command("umount", machine.node.config.data_directory / "store")
            with pytest.raises(FaultNotExercisedError, match="no longer on the harness's own image"):
                machine.disks.cut_power()  # Unchecked, it would reach the image of the data directory.


@pytest.mark.covers("old_disk", "empty_disk")
async def test_node_returns_with_an_old_or_an_empty_disk(tmp_path):
    async with ServerFaults(tmp_path, node_count=3, kinds={"old_disk", "empty_disk"}) as faults:
        await wait_for_store(faults)
        for machine in faults.machines:
            (machine.node.config.data_directory / "store" / "earlier").touch()
        async with hold_fault(faults, "old_disk") as machine:
            node = machine.node
            await wait_until(lambda: list(node.config_path.parent.glob("old-store-*")))
            await wait_until(lambda: node.list_processes()[0].status() != psutil.STATUS_STOPPED)
            (node.config.data_directory / "store" / "later").touch()
        assert {"earlier", "later"} & set(os.listdir(node.config.data_directory / "store")) == {"earlier"}
        async with hold_fault(faults, "empty_disk") as machine:
            await wait_until(lambda: not (machine.node.config.data_directory / "store" / "earlier").exists())
        await wait_for_store(faults)


@pytest.mark.covers("rolling_restart", "random", "busiest", "upload_receiver", "aggregator", "publisher")
async def test_targets_select_their_machines_and_a_rolling_restart_stops_one_at_a_time(tmp_path, monkeypatch):
    async with ServerFaults(tmp_path, node_count=3, kinds={"rolling_restart"}) as faults:
        nodes = faults.cluster.nodes
        async with open_operator(faults.cluster.config) as operator:
            await operator.import_catalog([CatalogItem("item")])
        await faults.cluster.wait_until_ready()
        assert all(injector._measure_cpu_seconds(machine) > 0 for machine in faults.machines)
        monkeypatch.setattr(injector, "_measure_cpu_seconds", lambda machine: machine.index == 1)
        for target in ("upload_receiver", "aggregator", "publisher", "busiest", "busiest", "random"):
            await faults.inject(TimelineEvent(0, "process_pause", duration_s=0, target=target))
        names = [name for record in faults.records for name in record.node_names]
        assert len(set(names[:3])) == 3 and names[3] == names[4] == nodes[1].config.name != names[5]

        process_ids = {node.process.pid for node in nodes}
        restart = asyncio.create_task(faults.inject(TimelineEvent(0, "rolling_restart", target="all")))
        while not restart.done():
            assert sum(node.is_running for node in nodes) >= 2
            await asyncio.sleep(0.02)
        await restart
        assert process_ids.isdisjoint(node.process.pid for node in nodes)


@pytest.mark.covers("process_kill", "process_pause", "machine_loss")
async def test_overlapping_faults_end_only_with_the_last(tmp_path):
    async with ServerFaults(tmp_path, node_count=1, kinds={"process_kill", "process_pause"}) as faults:
        async with hold_fault(faults, "process_pause") as machine:
            await faults.inject(TimelineEvent(0, "process_kill", duration_s=0))
            supervisor = machine.node.list_processes()[0]
            await wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
        await wait_until(lambda: supervisor.status() != psutil.STATUS_STOPPED)
        await faults.inject(TimelineEvent(0, "machine_loss"))
        assert not machine.node.is_running
        assert not [path for path in machine.node.config.data_directory.rglob("*") if path.is_file()]
        assert [record.end_time is None for record in faults.records] == [False, False, True]


@pytest.mark.covers("gateway_join", "store_node_addition", "store_node_replacement")
async def test_nodes_join_and_leave_the_running_cluster(tmp_path):
    kinds, settings = {"gateway_join", "store_node_addition", "store_node_replacement"}, {"time_scale": 60}
    async with ServerFaults(tmp_path, node_count=3, kinds=kinds, settings=settings) as faults:
        config = faults.cluster.config
        async with open_operator(config) as operator:
            await operator.import_catalog([CatalogItem("item")])

        async def has_voters(names):
            statuses = await fetch_member_statuses(config)
            return {status.node_name: status.is_voting for status in statuses} == dict.fromkeys(names, True)

        async with hold_fault(faults, "gateway_join") as machine:
            await wait_until(lambda: injector.is_gateway_ready(machine.node.config))
            process = machine.node.process
        assert machine.node.config.is_gateway_node and process.returncode == 0

        names = {"node-1", "node-2", "node-3", "node-4"}
        async with hold_fault(faults, "store_node_addition") as machine:
            await wait_until(lambda: has_voters(names))
        names.remove(machine.node.config.name)
        await wait_until(lambda: has_voters(names))

        await faults.inject(TimelineEvent(0, "store_node_replacement", duration_s=0))
        names ^= set(faults.records[-1].node_names)
        assert len(names) == 3 and {"node-1", "node-5"} < names
        await wait_until(lambda: has_voters(names))
