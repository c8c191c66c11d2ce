"""Compares whole nodes with a small and a large catalog: slates per CPU second, memory, disk and start time.

Usage: python -m benchmarks.catalog_sizes [--items 1000000] [--seconds 10] [--rounds 3] [--directory REUSED]

The large catalog has 10 times `--items`. Both nodes share one core and are measured alternately.
"""

import asyncio
import contextlib
import json
import statistics
import tempfile
import time
from argparse import Namespace
from collections import defaultdict
from pathlib import Path

from benchmarks.serving.cluster import get_memory_mib, get_supervisors, run_cluster
from benchmarks.slates import WARMUP_SECONDS, create_sync_load, measure_node, parse_arguments
from splitrank.cluster.launcher import LocalCluster

_SIZE_FACTOR = 10


async def measure_restart_seconds(cluster: LocalCluster) -> float:
    """Kill the only node, and return the time from its start until it serves slates."""
    await cluster.nodes[0].kill()
    start_time = time.monotonic()
    await cluster.start()
    await cluster.wait_until_ready(timeout=600)
    return round(time.monotonic() - start_time, 1)


def get_disk_mib(directory: Path) -> int:
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*")) >> 20


async def compare_sizes(directory: Path, arguments: Namespace) -> dict[int, dict[str, list[float]]]:
    """Return, for each item count, each figure's value in every round."""
    nodes = {}
    figures: dict[int, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    async with contextlib.AsyncExitStack() as stack:
        for item_count in (arguments.items, _SIZE_FACTOR * arguments.items):
            size_directory = directory / str(item_count)
            cluster = await stack.enter_async_context(
                run_cluster(size_directory, [[arguments.server_core]], item_count, {})
            )
            load = await create_sync_load(cluster, size_directory, item_count, arguments.client_cores)
            nodes[item_count] = cluster, load
        for _ in range(arguments.rounds):
            for item_count, (cluster, load) in nodes.items():
                restart_seconds = await measure_restart_seconds(cluster)
                await measure_node(cluster, load, WARMUP_SECONDS)
                result = await measure_node(cluster, load, arguments.seconds)
                for name, value in {
                    **vars(result),
                    "restart_seconds": restart_seconds,
                    "memory_mib": get_memory_mib(get_supervisors(cluster)),
                    "data_directory_mib": get_disk_mib(cluster.config.data_directory),
                }.items():
                    figures[item_count][name].append(value)
    return figures


async def main() -> None:
    arguments = parse_arguments(__doc__)
    with tempfile.TemporaryDirectory() as temporary_name:
        figures = await compare_sizes(arguments.directory or Path(temporary_name), arguments)
    small_rate, large_rate = (statistics.median(each["requests_per_cpu_second"]) for each in figures.values())
    print(json.dumps({"by_item_count": figures, "cost_ratio": round(small_rate / large_rate, 3)}))


if __name__ == "__main__":
    asyncio.run(main())
