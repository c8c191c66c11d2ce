"""Each kind of process is suspended in turn. Run with `-s` to see how long each reaction takes."""

import contextlib
import subprocess
import sys
import time

import aiohttp
import psutil
import pytest

from fixtures.admin import read_metric
from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.cluster.children import list_process_slots
from splitrank.cluster.launcher import LocalCluster
from splitrank.membership.probes import probe_gateway
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message
from splitrank.runtime.progress import get_progress_time
from splitrank.simulation.harness.resources import get_process_role
from splitrank.store.interface import StoreUnavailableError

pytestmark = pytest.mark.slow

STALL_WARNING = "The {} process hangs or keeps exiting: node-3"


async def get_status(operator):
    """The store does not answer during an election."""
    while True:
        with contextlib.suppress(StoreUnavailableError):
            return await operator.get_status()


async def wait_until_healthy(operator):
    async def is_healthy():
        status = await get_status(operator)
        return not status.warnings and all(node.state == "ready" for node in status.nodes)

    await wait_until(is_healthy)


@pytest.mark.parametrize(
    ("role", "expected_warning", "metric_name"),
    [
        ("supervisor", STALL_WARNING, "splitrank_process_stalled"),
        ("follower", STALL_WARNING, "splitrank_process_stalled"),
        ("aggregator", STALL_WARNING, "splitrank_process_stalled"),
        ("gateway", "gateway worker that does not answer: node-3", "splitrank_gateway_ready"),
        ("etcd", "Stop no other store node", "splitrank_store_members_not_voting"),
        ("control", "Down, or cut off from the store: node-3", None),
    ],
)
async def test_suspended_process_is_reported_and_restarted(tmp_path, role, expected_warning, metric_name):
    async with run_cluster(tmp_path, node_count=3) as (cluster, operator):
        node = cluster.nodes[2]
        await wait_until_healthy(operator)
        processes = {get_process_role(process): process for process in node.list_processes()}
        labels = {"role": role} if metric_name == "splitrank_process_stalled" else {}
        healthy_value = read_metric(node.config, metric_name, **labels)
        # Without its supervisor the process stays suspended, so the report cannot race with the restart.
        if role != "etcd":  # The supervisor is what observes etcd.
            processes["supervisor"].suspend()
        processes[role].suspend()
        start_time = time.monotonic()

        async def is_reported():
            status = await get_status(operator)
            has_warning = any(expected_warning.format(role) in warning for warning in status.warnings)
            has_metric = not metric_name or read_metric(node.config, metric_name, **labels) != healthy_value
            return has_warning and has_metric and status.nodes[2].state != "ready"

        await wait_until(is_reported)
        print(f"{role}: reported after {time.monotonic() - start_time:.1f} s")

        processes["supervisor"].resume()
        if role != "supervisor":
            start_time = time.monotonic()
            await wait_until(lambda: not psutil.pid_exists(processes[role].pid))
            print(f"{role}: killed after {time.monotonic() - start_time:.1f} s")
        await wait_until_healthy(operator)


async def test_gateway_refuses_devices_while_its_follower_hangs(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator):
        processes = {get_process_role(process): process for process in cluster.nodes[0].list_processes()}
        request = encode_message(SyncRequest(token=parse_token(operator.issue_token("phone"))))
        for role in ("supervisor", "follower"):
            processes[role].suspend()
        await operator.roll_back(1)

        async def is_unready():
            health = await probe_gateway(cluster.config, cluster.config.address)
            return health and "stopped following the store" in health.detail

        await wait_until(is_unready)
        async with aiohttp.request("POST", cluster.gateway_urls[0] + SYNC_PATH, data=request) as response:
            assert (await response.json())["code"] == "retry_elsewhere"
        processes["supervisor"].resume()
        await cluster.wait_until_ready()


async def test_every_process_of_the_node_command_records_progress(tmp_path):
    cluster = LocalCluster.create(tmp_path)
    (node,) = cluster.nodes
    slots = list_process_slots(node.config)
    with subprocess.Popen([sys.executable, "-m", "splitrank", "node", node.config_path]) as process:
        try:
            await wait_until(lambda: all(get_progress_time(slot.progress_path) for slot in slots))
        finally:
            process.terminate()
