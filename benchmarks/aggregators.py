"""The aggregators of three store nodes under the uploads of many gateway workers, without HTTP.

python -m benchmarks.aggregators --rate 55000
python -m benchmarks.aggregators --rate 12000 --competitors 12 --direct

The store nodes share two cores, and the other cores run the workers' upload clients and their forwarders.
"""

import argparse
import asyncio
import contextlib
import gc
import json
import math
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random

import uvloop
from prometheus_client.multiprocess import MultiProcessCollector

from benchmarks.serving.cluster import run_cluster
from benchmarks.uploads import get_cpu_seconds_by_role
from splitrank.admin.operator import open_operator
from splitrank.aggregation.client import UploadClient
from splitrank.aggregation.forwarding import run_forwarder
from splitrank.aggregation.version_records import read_latest_record
from splitrank.cluster.children import get_metrics_directory, get_pinning_prefix
from splitrank.config.node import NodeConfig
from splitrank.membership.connections import open_stores
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.protocol.messages import UploadKind, UploadRequest
from splitrank.protocol.refusals import RefusalError
from splitrank.runtime.resources import get_available_cores, raise_open_file_limit
from splitrank.simulation.checker.histogram import Histogram

_COMPLETION_SECONDS = 20.0


async def send_uploads(config: NodeConfig, options: argparse.Namespace, node_count: int) -> Histogram:
    """Return the time until each upload's receipt. A refused upload is sent again when the refusal says."""
    store, rng, latencies, tasks = (await open_stores(config)).control, Random(), Histogram(), set()
    membership = MembershipFollower(config, store)
    services, clients = [asyncio.create_task(membership.run())], []
    for index in range(node_count):
        path = None if options.direct else config.data_directory / f"{os.getpid()}-{index}.sock"
        services += [asyncio.create_task(run_forwarder(config, membership, path))] if path else []
        clients += [UploadClient(config, membership, forwarder_path=path) for _ in range(options.workers)]

    async def send_upload(due_time: float) -> None:
        upload = rng.randbytes(16), UploadRequest(b"", rng.randbytes(16), 1, UploadKind.DELTA, b"\x03")
        while True:
            try:
                await rng.choice(clients).submit_upload(*upload)
                return latencies.add(time.time() - due_time)
            except RefusalError as error:
                await asyncio.sleep(error.refusal.retry_after_ms / 1000)

    due_time, rate = options.start_time, options.rate * node_count / options.nodes
    while (due_time := due_time + rng.expovariate(rate)) < options.start_time + options.seconds:
        if due_time > time.time():
            await asyncio.sleep(due_time - time.time() + 0.002)
        tasks.add(task := asyncio.create_task(send_upload(due_time)))
        task.add_done_callback(tasks.discard)
    for _ in (await asyncio.wait(tasks, timeout=_COMPLETION_SECONDS))[1]:
        latencies.add(math.inf)
    return latencies


def run_senders(config: NodeConfig, options: argparse.Namespace, node_count: int) -> Histogram:
    raise_open_file_limit()
    gc.set_threshold(50_000)
    return uvloop.run(send_uploads(config, options, node_count))


async def measure_aggregators(directory: Path, options: argparse.Namespace) -> dict[str, object]:
    store_cores, sender_cores = get_available_cores()[:2], get_available_cores()[2:]
    loop, context, latencies = asyncio.get_running_loop(), multiprocessing.get_context("spawn"), Histogram()
    async with contextlib.AsyncExitStack() as stack:
        cluster = await stack.enter_async_context(run_cluster(directory, [store_cores] * 3, 2000, {}))
        operator = await stack.enter_async_context(open_operator(cluster.config))
        for _ in range(options.competitors):
            command = [*get_pinning_prefix(store_cores), sys.executable, "-c", "while True: pass"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        process_count, options.start_time = len(sender_cores), time.time() + 6
        pool = stack.enter_context(
            ProcessPoolExecutor(process_count, context, os.sched_setaffinity, (0, sender_cores))
        )
        node_counts = [len(range(index, options.nodes, process_count)) for index in range(process_count)]
        futures = [
            loop.run_in_executor(pool, run_senders, cluster.config, options, count) for count in node_counts
        ]
        await asyncio.sleep(options.start_time - time.time())
        cpu_seconds = get_cpu_seconds_by_role(cluster)
        for result in await asyncio.gather(*futures):
            latencies.merge(result)
        cpu_seconds = get_cpu_seconds_by_role(cluster) - cpu_seconds
        await operator.publish()
        upload_count = sum((await read_latest_record(operator.stores.control)).upload_counts)
        if latencies.get_quantile(1.0) < math.inf and upload_count != latencies.count:
            raise RuntimeError(f"expected {latencies.count} folded uploads, got {upload_count}")
        return {
            "upload_count": upload_count,
            "cpu_us_per_upload": {
                role: round(1e6 * cpu_seconds[role] / upload_count, 1) for role in ("aggregator", "etcd")
            },
            "ack_ms": {f"p{rank}": round(1000 * latencies.get_quantile(rank / 100), 0) for rank in (50, 99)},
            "append_conflict_count": sum(
                metric.samples[0].value
                for node in cluster.nodes
                for metric in MultiProcessCollector(None, str(get_metrics_directory(node.config))).collect()
                if metric.name == "splitrank_log_append_conflicts"
            ),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=float, default=12_000, help="uploads a second")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--nodes", type=int, default=53, help="gateway nodes")
    parser.add_argument("--workers", type=int, default=12, help="on each gateway node")
    parser.add_argument("--direct", action="store_true", help="let workers bypass their node's forwarder")
    parser.add_argument("--competitors", type=int, default=0, help="busy processes on the store's cores")
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(asyncio.run(measure_aggregators(Path(directory) / "cluster", parser.parse_args()))))


if __name__ == "__main__":
    main()
