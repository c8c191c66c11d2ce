"""Uploads in datagrams, through the aggregators and three etcd members into a published version.

python -m benchmarks.uploads --rate 12000
python -m benchmarks.uploads --rate 55000 --cores 4 --workers 3
python -m benchmarks.uploads --rate 2000 --pause-node

Every upload comes from a new device, 30% are on older base versions, and 5% are sent a second time.
"""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

import psutil

from benchmarks.fleet.history import check_histories, fetch_lineage
from benchmarks.fleet.load import COMPLETION_SECONDS, LoadPlan, Surge, run_load
from benchmarks.fleet.local import read_cpu_seconds
from benchmarks.fleet.population import record_population
from benchmarks.serving.cluster import REPOSITORY, create_items, describe_machine, run_cluster
from benchmarks.serving.saturation import get_free_port
from splitrank.admin.operator import open_operator
from splitrank.aggregation.version_records import read_latest_record
from splitrank.cluster.launcher import LocalCluster
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.runtime.resources import get_available_cores
from splitrank.simulation.checker.records import RunSettings
from splitrank.simulation.checker.verdict import evaluate_run

PEAK_RATE = 12_000
_BASE_VERSION_COUNT = 50
_ITEM_COUNT = 20_000
_START_DELAY_SECONDS = 3


def list_idlest_cores() -> list[int]:
    utilizations = psutil.cpu_percent(interval=0.5, percpu=True)
    return sorted(get_available_cores(), key=utilizations.__getitem__)


def get_cpu_seconds_by_role(cluster: LocalCluster) -> Counter[str]:
    cpu_seconds = sum(map(read_cpu_seconds, cluster.nodes), Counter())
    cpu_seconds["operator"] = sum(psutil.Process().cpu_times()[:2])  # This process runs the final fold.
    return cpu_seconds


async def measure_uploads(
    directory: Path,
    *,
    rate: float,
    seconds: int,
    node_core_count: int = 1,
    worker_count: int = 1,
    pauses_node: bool = False,
    aggregation: dict[str, Any] | None = None,
) -> dict[str, Any]:
    """Count every server process of three nodes, from the first upload to the version that holds the last."""
    settings = {
        "gateway": {"worker_count": worker_count, "tls_enabled": True},
        "aggregation": aggregation or {},
    }
    cores = list_idlest_cores()
    node_cores = [cores[index : 3 * node_core_count : 3] or cores[:1] for index in range(3)]
    async with (
        run_cluster(directory, node_cores, _ITEM_COUNT, settings) as cluster,
        open_operator(cluster.nodes[-1].config) as operator,
    ):
        while (await operator.publish()).model.version < _BASE_VERSION_COUNT:
            pass
        population = await record_population(cluster.config, create_items(_ITEM_COUNT))
        del population.gateway_urls[:pauses_node]
        plan = LoadPlan(
            device_count=0,
            warmup_seconds=0,
            measured_seconds=seconds,
            udp_fraction=1.0,
            late_upload_fraction=0.3,
            replay_fraction=0.05,
            surges=(Surge(0, seconds, rate, is_upload=True),),
        )
        start_time = time.time() + _START_DELAY_SECONDS
        async with run_load(
            plan, population, start_time, directory, cores=cores[3 * node_core_count :]
        ) as result:
            await asyncio.sleep(start_time - time.time())
            cpu_seconds_before = get_cpu_seconds_by_role(cluster)
            await asyncio.sleep(seconds / 3)
            if pauses_node:  # A stopped process is silent: its sockets stay open and nothing answers.
                cluster.nodes[0].send_signal(signal.SIGSTOP)
            await asyncio.sleep(start_time + seconds + 0.3 - time.time())
            await operator.publish()
            cpu_seconds = get_cpu_seconds_by_role(cluster) - cpu_seconds_before
            upload_count = sum((await read_latest_record(operator.stores.control)).upload_counts)
            await asyncio.sleep(COMPLETION_SECONDS)
        await operator.publish()
        manifests = await fetch_lineage(population)
    summary = check_histories(directory, RunSettings(start_time, start_time + seconds), manifests)
    verdict = evaluate_run([summary], manifests)
    if result.wrong_answers or verdict.metrics["safety_violation_count"]:
        raise RuntimeError(f"the run broke a promise: {result.wrong_answers} {verdict.checks}")
    return {
        "upload_count": upload_count,
        "uploads_per_cpu_second": round(upload_count / cpu_seconds.total()),
        "cpu_us_per_upload": {
            role: round(1e6 * used / upload_count, 1) for role, used in cpu_seconds.items()
        },
        "ack_p50_p99_max_ms": [
            result.get_latency_ms("upload", range(seconds), each) for each in (0.5, 0.99, 1)
        ],
        "counts": {event: sum(counts.values()) for event, counts in result.counts.items()},
        "generator_lag_p99_ms": result.get_latency_ms("generator_lag", range(seconds)),
    }


async def measure_splitrank_uploads(directory: Path, seconds: int) -> float:
    """Return the uploads saved on three replicas and folded per server CPU second, at the peak rate."""
    with tempfile.TemporaryDirectory(dir=directory) as temporary_directory:
        report = await measure_uploads(Path(temporary_directory) / "cluster", rate=PEAK_RATE, seconds=seconds)
    return float(report["uploads_per_cpu_second"])


async def measure_flower_updates(peer_python: Path, seconds: float, client_count: int = 16) -> float:
    """Return the in-memory updates per CPU second of a Flower server, for a model of the same size."""
    command = [peer_python, "-m", "benchmarks.peers.flower"]
    arguments = [str(value) for value in (get_free_port(), WEIGHT_COUNT, client_count, seconds)]
    environment = {**os.environ, "FLWR_TELEMETRY_ENABLED": "0", "FLWR_DISABLE_UPDATE_CHECK": "1"}
    processes = [
        await asyncio.create_subprocess_exec(
            *command, role, *arguments, cwd=REPOSITORY, env=environment, stdout=asyncio.subprocess.PIPE
        )
        for role in ("server", "clients")
    ]
    try:
        async with asyncio.timeout(seconds + 120):
            return float(await processes[0].stdout.readline())
    finally:
        for process in processes:  # Otherwise one would print the loss of the other as an error.
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        await asyncio.gather(*(process.wait() for process in processes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=float, default=PEAK_RATE, help="distinct uploads a second")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--cores", type=int, default=1, help="cores of each node")
    parser.add_argument("--workers", type=int, default=1, help="gateway workers on each node")
    parser.add_argument("--pause-node", action="store_true", help="stop the first node during the run")
    parser.add_argument("--aggregation", type=json.loads, default={}, help="[aggregation] settings, as JSON")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measurement = measure_uploads(
            Path(directory) / "cluster",
            rate=options.rate,
            seconds=options.seconds,
            node_core_count=options.cores,
            worker_count=options.workers,
            pauses_node=options.pause_node,
            aggregation=options.aggregation,
        )
        print(json.dumps({"machine": describe_machine(), **asyncio.run(measurement)}))


if __name__ == "__main__":
    main()
