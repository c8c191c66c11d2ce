"""A node reports that it is ready only while all of it is, and also during an overload."""

import asyncio
import contextlib
import socket
import subprocess
import sys
import time

import aiohttp
import pytest

from benchmarks.fleet.local import get_slowdown_environment
from fixtures.clocks import override_clock
from fixtures.cluster import create_items, run_cluster
from fixtures.http_client import create_client_hello
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.cli.cluster import _run_local_cluster
from splitrank.cluster.launcher import LocalCluster
from splitrank.gateway.readiness import AdminReadiness, AggregatorReadiness, SharedReadiness
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.membership.probes import NodeState, is_gateway_ready, probe_gateway
from splitrank.runtime.progress import record_progress
from splitrank.simulation.harness.resources import get_process_role

pytestmark = pytest.mark.slow

# The process neither listens nor records progress until `path` exists.
START_BARRIER = """
import os, sys, time
if sys.orig_argv[-2] == {role!r} and os.environ["SPLITRANK_ROLE_INDEX"] == {role_index!r}:
    while not os.path.exists({path!r}):
        time.sleep(0.05)
"""


def block_process_start(cluster, directory, role, role_index):
    """Return the path whose creation lets the process start."""
    path = directory / "start"
    source = START_BARRIER.format(role=role, role_index=str(role_index), path=str(path))
    (directory / "sitecustomize.py").write_text(source)
    cluster.nodes[0].environment = {"PYTHONPATH": str(directory)}
    return path


async def import_catalog(cluster):
    async with open_operator(cluster.config) as operator:
        await operator.import_catalog(create_items(40))


async def test_node_is_not_ready_before_its_last_worker(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", settings={"gateway": {"worker_count": 2}})
    start_path = block_process_start(cluster, tmp_path, "gateway", 1)
    await import_catalog(cluster)

    async def is_first_worker_ready():
        health = await probe_gateway(cluster.config, cluster.config.address)
        return health and "no catalog was imported" not in health.detail and health

    async with cluster:
        assert (await wait_until(is_first_worker_ready)).state is NodeState.STARTING
        start_path.touch()
        await cluster.wait_until_ready()


def test_no_worker_is_ready_before_its_own_record(tmp_path):
    first, second = (SharedReadiness([tmp_path / "0", tmp_path / "1"], index) for index in range(2))
    first.record_readiness(True)
    assert first.get_unready_reason() == second.get_unready_reason() != ""
    second.record_readiness(True)
    assert first.get_unready_reason() == second.get_unready_reason() == ""


def test_broken_control_process_delays_readiness_only_for_a_limited_time(tmp_path):
    readiness = AdminReadiness(tmp_path / "absent")
    assert readiness.get_unready_reason()
    with override_clock(get_monotonic_time=lambda: time.monotonic() + 30):
        assert not readiness.get_unready_reason()


async def test_node_is_not_ready_while_a_worker_is_absent(tmp_path):
    async with run_cluster(tmp_path, settings={"gateway": {"worker_count": 2}}) as (cluster, _):
        supervisor, *children = cluster.nodes[0].list_processes()
        supervisor.suspend()
        next(each for each in children if get_process_role(each) == "gateway").kill()

        async def is_reported():
            health = await probe_gateway(cluster.config, cluster.config.address)
            return health and "does not answer" in health.detail

        await wait_until(is_reported)
        supervisor.resume()
        await cluster.wait_until_ready()


@pytest.mark.parametrize("has_catalog", [False, True])
async def test_up_reports_running_only_once_the_admin_port_accepts(tmp_path, capsys, has_catalog):
    cluster = LocalCluster.create(tmp_path / "cluster")
    start_path = block_process_start(cluster, tmp_path, "control", 0)
    if has_catalog:
        await import_catalog(cluster)

    async def get_settled_health():
        health = await probe_gateway(cluster.config, cluster.config.address)
        return health and not (has_catalog and "no catalog was imported" in health.detail) and health

    command = asyncio.create_task(_run_local_cluster(cluster, None))
    try:
        assert (await wait_until(get_settled_health)).state is NodeState.STARTING
        await asyncio.sleep(0.5)
        assert "Running." not in capsys.readouterr().out
        start_path.touch()
        await wait_until(lambda: "Running." in capsys.readouterr().out)
        socket.create_connection(("127.0.0.1", cluster.config.address.admin_port)).close()
    finally:
        start_path.touch()
        command.cancel()
        await asyncio.wait([command])


async def test_health_checks_succeed_while_connections_of_devices_are_reset(tmp_path):
    cluster = LocalCluster.create(tmp_path, settings={"gateway": {"tls_enabled": True}})
    cluster.nodes[0].environment = get_slowdown_environment(50)
    await import_catalog(cluster)
    address, client_hello, reset_counts = cluster.config.address, create_client_hello(), [0] * 400

    async def repeat_handshake(index):
        while True:
            try:
                reader, writer = await asyncio.open_connection(address.host, address.gateway_port)
                with contextlib.closing(writer):
                    writer.write(client_hello)
                    await reader.read(1)
            except ConnectionResetError:
                reset_counts[index] += 1

    async with cluster:
        await cluster.wait_until_ready()
        async with asyncio.TaskGroup() as group:
            floods = [group.create_task(repeat_handshake(index)) for index in range(len(reset_counts))]
            await wait_until(lambda: sum(reset_counts) > 100)
            for _ in range(10):
                url = f"https://{address.host}:{address.health_port}/readyz"
                async with aiohttp.ClientSession() as session, session.get(url, ssl=False) as response:
                    assert response.status == 200
            for flood in floods:
                flood.cancel()


# The aggregator of a restarted node reads no batch until `path` exists.
SLOW_LOG = """
import asyncio, os, sys
if sys.orig_argv[-2] == "aggregator":
    from splitrank.aggregation.log import ShardLog
    read_segments = ShardLog.read_segments
    async def read_later(*arguments):
        while not os.path.exists({path!r}):
            await asyncio.sleep(0.05)
        async for segment in read_segments(*arguments):
            yield segment
    ShardLog.read_segments = read_later
"""


async def test_rolling_restart_waits_for_an_aggregator_that_is_loading(tmp_path):
    async def run_store_status():
        arguments = ("-m", "splitrank", "store", "status", "--config", str(node.config_path))
        process = await asyncio.create_subprocess_exec(
            sys.executable, *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        return " ".join((await process.communicate())[0].decode().split()), process.returncode

    async def is_listed_for_devices():
        await membership.poll_store()
        health = membership.get_health(node.config.name)
        return membership.is_ready(node.config.name) and "aggregator" in health.detail

    async def get_status_of_voting_members():
        output, exit_status = await run_store_status()
        return (exit_status == 0 or "aggregator" in output) and (output, exit_status)

    async with run_cluster(tmp_path / "cluster", create_items(40), node_count=3) as (cluster, operator):
        membership, node = MembershipFollower(cluster.config, operator.stores.control), cluster.nodes[1]
        (tmp_path / "sitecustomize.py").write_text(SLOW_LOG.format(path=str(tmp_path / "start")))
        await node.drain()
        node.environment = {"PYTHONPATH": str(tmp_path)}
        await node.start()
        await wait_until(is_listed_for_devices)
        assert not await is_gateway_ready(node.config)
        output, exit_status = await wait_until(get_status_of_voting_members)
        assert exit_status == 1 and "on node-2 cannot append" in output
        (tmp_path / "start").touch()
        await cluster.wait_until_ready()
        assert (await wait_until(get_status_of_voting_members))[1] == 0


def test_aggregator_delays_readiness_only_while_it_makes_progress(tmp_path):
    start_time, readiness = time.monotonic(), AggregatorReadiness(tmp_path / "loading", tmp_path / "ready")
    for offset_seconds, has_progress, is_ready in [(0, False, False), (200, True, False), (231, False, True)]:
        with override_clock(get_monotonic_time=lambda seconds=offset_seconds: start_time + seconds):
            if has_progress:
                record_progress(tmp_path / "loading")
            assert (not readiness.get_unready_reason()) is is_ready
