"""Holds a number of devices per server core through a feature space change and the loss of a node.

Usage: python -m benchmarks.devices_per_core --devices-per-core 47000 [--pooled] [--nodes 4]

Each node, etcd included, runs on its own cores of this machine, and the load generator on the rest: about
two for each server core. The catalog is re-encoded on the server cores, at idle priority.
Five seconds after the new space is published, the first node is paused for good: it neither answers nor
closes its connections. The exit status is 0 only if the devices were well served.
"""

import argparse
import asyncio
import contextlib
import json
import math
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.serving.cluster import (
    describe_machine,
    get_cpu_seconds,
    get_memory_mib,
    get_supervisors,
    pin_command,
    run_cluster,
)
from benchmarks.serving.fleet import run_fleet
from benchmarks.serving.load import LoadPlan, LoadResult
from splitrank.cluster.launcher import LocalCluster, LocalNode
from splitrank.runtime.resources import get_available_cores, raise_open_file_limit

MAX_SLATE_P99_MS = 100
MAX_ADOPTION_P99_SECONDS = 120
SYNC_KINDS = ("sync", "first_sync")
_START_DELAY_SECONDS = 10
_WINDOW_SECONDS = 10
_SETTLING_SECONDS = 8  # The ramp opens connections several times faster than the steady state.
_LOSS_DELAY_SECONDS = 5
_FAILOVER_SECONDS = 60  # In one sync interval, the lost node's devices reconnect to the others.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--devices-per-core", type=int, default=47_000)
    parser.add_argument("--pooled", action="store_true", help="plaintext connections shared between devices")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--workers", type=int, help="for each node; default: enough for all connections")
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--ramp-seconds", type=int, default=120)
    parser.add_argument("--seconds", type=int, default=160, help="measured; must cover re-encoding and 80 s")
    return parser.parse_args()


async def measure_utilization(nodes: list[LocalNode], seconds: float) -> float:
    supervisors = [node.list_processes()[0] for node in nodes]
    cpu_seconds = get_cpu_seconds(supervisors)
    await asyncio.sleep(seconds)
    core_count = sum(len(node.cores) for node in nodes)
    return round((get_cpu_seconds(supervisors) - cpu_seconds) / seconds / core_count, 2)


async def release_and_lose_node(cluster: LocalCluster, plan: LoadPlan, cores: list[int]) -> dict[str, float]:
    """Run the timeline, and return its times and the servers' resource use."""
    await asyncio.sleep(plan.start_time + plan.ramp_end + _SETTLING_SECONDS - time.time())
    steady_utilization = await measure_utilization(cluster.nodes, _WINDOW_SECONDS)
    command = ["chrt", "--idle", 0, Path(sys.executable).with_name("splitrank"), "catalog", "reencode"]
    process = await asyncio.create_subprocess_exec(
        *pin_command([*command, "--config", cluster.nodes[0].config_path], cores), stdout=sys.stderr
    )
    if await process.wait():
        raise RuntimeError("re-encoding failed")
    release_time = time.time() - plan.start_time
    await asyncio.sleep(_LOSS_DELAY_SECONDS)
    cluster.nodes[0].send_signal(signal.SIGSTOP)
    return {
        "release_s": round(release_time, 1),
        "steady_utilization": steady_utilization,
        "utilization_after_loss": await measure_utilization(cluster.nodes[1:], _FAILOVER_SECONDS),
        "memory_mib_per_node": get_memory_mib(get_supervisors(cluster)[-1:]),
    }


def summarize_result(
    result: LoadResult, start: int, end: int, release_time: float | None
) -> dict[str, object]:
    events = sorted({event for event, _ in result.counts})
    adoption_p99, is_adopted = None, True
    if release_time is not None:
        adoption_times = result.adoption_times or [math.inf]
        adoption_p99 = float(np.quantile(adoption_times, 0.99, method="higher")) - release_time
        # After 80 s, every device has had a sync since the release.
        is_adopted = adoption_p99 <= MAX_ADOPTION_P99_SECONDS and end - release_time >= 80
    slate_p99_ms = result.get_latency_ms(SYNC_KINDS, start, end, 0.99)
    is_degraded = result.get_rate("changes_only", start, end) > 0.01 * result.get_rate("slate", start, end)
    is_passing = slate_p99_ms <= MAX_SLATE_P99_MS and is_adopted and not (is_degraded or result.wrong_answers)
    return {
        "is_well_served_without_release" if release_time is None else "is_well_served": is_passing,
        "slate_ms": {
            f"p{100 * fraction:g}": result.get_latency_ms(SYNC_KINDS, start, end, fraction)
            for fraction in (0.5, 0.99, 0.999)
        },
        f"slate_p99_ms_by_{_WINDOW_SECONDS}_s": [
            result.get_latency_ms(SYNC_KINDS, second, second + _WINDOW_SECONDS, 0.99)
            for second in range(start, end, _WINDOW_SECONDS)
        ],
        "upload_p99_ms": result.get_latency_ms(("upload",), start, end, 0.99),
        "adoption_p99_s": None if adoption_p99 is None else round(adoption_p99, 1),
        "rates_per_s": {event: round(result.get_rate(event, start, end), 1) for event in events},
        "generator_lag_p99_ms": round(1000 * (result.generator_lag.get_quantile(0.99) or 0), 1),
        "wrong_answers": result.wrong_answers,
    }


async def main() -> int:
    arguments = parse_arguments()
    cores = get_available_cores()[::-1]
    server_core_count = arguments.nodes * arguments.cores_per_node
    server_cores, client_cores = cores[:server_core_count], cores[server_core_count:]
    device_count = arguments.devices_per_core * server_core_count
    connections_per_survivor = 0 if arguments.pooled else device_count / (arguments.nodes - 1)
    worker_count = arguments.workers or max(
        arguments.cores_per_node, math.ceil(connections_per_survivor / (0.9 * raise_open_file_limit()))
    )
    settings = {"gateway": {"tls_enabled": not arguments.pooled, "worker_count": worker_count}}
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
        node_cores = np.reshape(server_cores, (arguments.nodes, -1)).tolist()
        cluster = await stack.enter_async_context(
            run_cluster(directory, node_cores, arguments.items, settings)
        )
        plan = LoadPlan(
            gateways=cluster.gateways,
            secrets_directory=cluster.secret_files.directory,
            item_count=arguments.items,
            seed=1,
            start_time=time.time() + _START_DELAY_SECONDS,
            end=arguments.ramp_seconds + arguments.seconds,
            device_count=device_count,
            ramp_end=arguments.ramp_seconds - _SETTLING_SECONDS,
            is_pooled=arguments.pooled,
        )
        result, timeline = await asyncio.gather(
            run_fleet(plan, client_cores), release_and_lose_node(cluster, plan, server_cores)
        )
    summary = summarize_result(result, arguments.ramp_seconds, int(plan.end), timeline["release_s"])
    print(
        json.dumps(
            {"machine": describe_machine(), **vars(arguments), "workers": worker_count, **timeline, **summary}
        )
    )
    return 0 if summary["is_well_served"] else 1


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
