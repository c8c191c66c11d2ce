"""Uploads through HTTP, the aggregators and three etcd members into a published version.

python -m benchmarks.uploads --rate 12000
python -m benchmarks.uploads --rate 55000 --cores 4 --workers 3 --scrolling 60000
python -m benchmarks.uploads --rate 2000 --pause-node
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import psutil

from benchmarks.serving.cluster import REPOSITORY, describe_machine, run_cluster
from benchmarks.serving.history import record_history
from benchmarks.serving.load import LoadPlan, run_load
from benchmarks.serving.saturation import get_free_port
from benchmarks.upload_load import UploadPlan, UploadResult, run_upload_load
from splitrank.admin.operator import Operator, open_operator
from splitrank.aggregation.version_records import read_latest_record
from splitrank.cluster.launcher import LocalCluster
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.protocol.messages import OutcomeStatus
from splitrank.runtime.resources import get_available_cores
from splitrank.simulation.harness.resources import get_process_role
from splitrank.versions.audit import audit_version
from splitrank.versions.follower import VersionFollower

PEAK_RATE = 12_000
_BASE_VERSION_COUNT = 50
_ITEM_COUNT = 20_000
_RATE_PER_GENERATOR = 20_000
_SCROLLING_SECONDS = 20  # Before the uploads: the first half is the ramp, the second the reference.


def list_idlest_cores() -> list[int]:
    utilizations = psutil.cpu_percent(interval=0.5, percpu=True)
    return sorted(get_available_cores(), key=utilizations.__getitem__)


def get_cpu_seconds_by_role(cluster: LocalCluster) -> Counter[str]:
    cpu_seconds: Counter[str] = Counter()
    for node in cluster.nodes:
        for process in node.list_processes():
            cpu_seconds[get_process_role(process)] += sum(process.cpu_times()[:2])
    cpu_seconds["operator"] = sum(psutil.Process().cpu_times()[:2])  # This process runs the final fold.
    return cpu_seconds


async def verify_outcomes(operator: Operator, result: UploadResult) -> None:
    """Check that the versions count each acknowledged upload once, and that they pass the audit."""
    follower = VersionFollower(operator.stores)
    await follower.refresh()
    for position in result.position_counts:
        if (outcome := await follower.fetch_outcome(position)).status != OutcomeStatus.COUNTED:
            raise RuntimeError(f"{position} has the outcome {outcome}")
    versions = range(_BASE_VERSION_COUNT + 1, follower.latest_version + 1)
    reports = [await audit_version(operator.stores, version) for version in versions]
    expected_count = result.position_counts.total()
    counted_count = sum(report.counted_upload_count for report in reports)
    if counted_count != expected_count or not all(report.is_match for report in reports):
        raise RuntimeError(f"expected {expected_count} counted uploads, got {reports}")


async def measure_uploads(
    directory: Path,
    *,
    rate: float,
    seconds: float,
    node_core_count: int = 1,
    worker_count: int = 1,
    scrolling_count: int = 0,
    pauses_node: bool = False,
    aggregation: dict[str, Any] | None = None,
) -> dict[str, Any]:
    """Count every server process of three nodes, from the first upload to the version that holds the last."""
    settings = {"gateway": {"worker_count": worker_count}, "aggregation": aggregation or {}}
    cores = list_idlest_cores()
    node_cores = [cores[index : 3 * node_core_count : 3] or cores[:1] for index in range(3)]
    loop = asyncio.get_running_loop()
    async with (
        run_cluster(directory, node_cores, _ITEM_COUNT, settings) as cluster,
        open_operator(cluster.nodes[-1].config) as operator,
    ):
        while (await operator.publish()).model.version < _BASE_VERSION_COUNT:
            pass
        history = await record_history(cluster.config)
        generator_count = 1 + int(rate // _RATE_PER_GENERATOR)
        preparation_seconds = 4 + rate * seconds / generator_count * 40e-6
        start_time = time.time() + max(preparation_seconds, 3 + _SCROLLING_SECONDS * bool(scrolling_count))
        plan = UploadPlan(
            ports=[node.config.address.gateway_port for node in cluster.nodes[pauses_node:]],
            secrets_directory=cluster.config.secrets_directory,
            latest_version=_BASE_VERSION_COUNT,
            rate=rate / generator_count,
            seconds=seconds,
            start_time=start_time,
        )
        slate_plan = LoadPlan(
            config=cluster.config,
            history=history,
            item_count=_ITEM_COUNT,
            seed=1,
            start_time=start_time - _SCROLLING_SECONDS,
            end=_SCROLLING_SECONDS + seconds,
            device_count=0,
            ramp_end=0,
            is_pooled=True,
            surge_rate=scrolling_count / 60,
            surge_end=_SCROLLING_SECONDS + seconds,
        )
        with ProcessPoolExecutor(generator_count + 1, multiprocessing.get_context("spawn")) as pool:
            futures = [loop.run_in_executor(pool, run_upload_load, plan) for _ in range(generator_count)]
            slate_future = loop.run_in_executor(pool, run_load, slate_plan) if scrolling_count else None
            await asyncio.sleep(start_time - time.time())
            cpu_seconds_before = get_cpu_seconds_by_role(cluster)
            await asyncio.sleep(seconds / 3)
            if pauses_node:  # A stopped process is silent: its sockets stay open and nothing answers.
                cluster.nodes[0].send_signal(signal.SIGSTOP)
            await asyncio.sleep(start_time + seconds + 0.3 - time.time())
            await operator.publish()
            cpu_seconds = get_cpu_seconds_by_role(cluster) - cpu_seconds_before
            upload_count = sum((await read_latest_record(operator.stores.control)).upload_counts)
            result, *others = await asyncio.gather(*futures)
            slates = await slate_future if slate_future else None
        for other in others:
            result.merge(other)
        await operator.publish()
        await verify_outcomes(operator, result)
    batch_count = len({(position.shard, position.batch_sequence) for position in result.position_counts})
    report = {
        "upload_count": upload_count,
        "appends_per_second": round(batch_count / seconds, 1),
        "uploads_per_cpu_second": round(upload_count / cpu_seconds.total()),
        "cpu_us_per_upload": {
            role: round(1e6 * used / upload_count, 1) for role, used in cpu_seconds.items()
        },
        "ack_ms": {
            name: round(1000 * result.latencies.get_quantile(fraction), 1)
            for name, fraction in (("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1.0))
        },
        "refusal_counts": result.refusal_counts,
        "generator_lag_p99_ms": round(1000 * result.generator_lag.get_quantile(0.99), 1),
    }
    if slates:
        kinds = ("sync", "first_sync")
        report["slate_p99_ms"] = {
            "before": slates.get_latency_ms(kinds, _SCROLLING_SECONDS / 2, _SCROLLING_SECONDS, 0.99),
            "during": slates.get_latency_ms(kinds, _SCROLLING_SECONDS, slate_plan.end, 0.99),
        }
    return report


async def measure_splitrank_uploads(directory: Path, seconds: float) -> float:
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
        for process in reversed(processes):
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=float, default=PEAK_RATE, help="requests a second")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--cores", type=int, default=1, help="cores of each node")
    parser.add_argument("--workers", type=int, default=1, help="gateway workers on each node")
    parser.add_argument("--scrolling", type=int, default=0, help="devices that sync meanwhile, once a minute")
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
            scrolling_count=options.scrolling,
            pauses_node=options.pause_node,
            aggregation=options.aggregation,
        )
        print(json.dumps({"machine": describe_machine(), **asyncio.run(measurement)}))


if __name__ == "__main__":
    main()
