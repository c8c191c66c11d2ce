"""Three store nodes with default settings and full upload logs, operated under load.

python -m benchmarks.store_scale --uploads 320000000

The run needs 220 bytes of disk for each upload, or 140 without the step `backup`, and eight cores: two for
each node, and two for the load. With fewer, all share them. Every receipt and the final counts are checked.
"""

import argparse
import asyncio
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

import psutil
import uvloop

from benchmarks.serving.cluster import describe_machine, get_cpu_seconds, get_memory_mib
from fixtures.bulk_uploads import BulkLog, UploadLoad
from fixtures.cluster import create_items
from splitrank.admin.operator import Operator, open_operator
from splitrank.aggregation.status import check_aggregators
from splitrank.cluster.children import get_aggregator_readiness_paths
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.cluster.launcher import LocalCluster, LocalNode
from splitrank.errors import SplitRankError
from splitrank.runtime.files import get_file_stamp
from splitrank.versions.erasure import erase_uploads

_PEAK_RATE, _BURST_RATE = 12_000, 55_000
_REBOOT_SECONDS = 30
_POLL_SECONDS = 0.1
_STEPS = ("steady", "burst", "restart", "rolling", "reboot", "disk", "erasure", "backup", "resume")


def list_aggregators(nodes: list[LocalNode]) -> list[psutil.Process]:
    return [each for node in nodes for each in node.list_processes() if "aggregator" in each.cmdline()]


def time_plain_copy(source: Path, destination: Path) -> float:
    start_time = time.monotonic()
    subprocess.run(["cp", "--recursive", "--reflink=never", source, destination], check=False)
    subprocess.run(["sync", "--file-system", destination], check=True)
    seconds = time.monotonic() - start_time
    shutil.rmtree(destination) if destination.is_dir() else destination.unlink()
    return round(seconds, 1)


class StoreBenchmark:
    def __init__(self, cluster: LocalCluster, operator: Operator, directory: Path, upload_count: int) -> None:
        self.report: dict[str, Any] = {}
        self._cluster, self._operator, self._directory = cluster, operator, directory
        config, stores = operator.config, operator.stores
        shard_count = config.aggregation.shard_count
        self._logs = [BulkLog(stores, shard, upload_count // shard_count) for shard in range(shard_count)]
        self._load = UploadLoad(config, stores, self._logs, _PEAK_RATE)

    @contextlib.contextmanager
    def _measure_step(self, name: str, *, has_load: bool = True) -> Iterator[dict[str, Any]]:
        start_time, start_count = time.monotonic(), self._load.count_uploads()
        yield (figures := self.report.setdefault(name, {}))
        figures["seconds"] = round(seconds := time.monotonic() - start_time, 1)
        if has_load:
            figures["longest_gap_seconds"] = round(self._load.get_longest_gap(start_time), 1)
            figures["uploads_per_second"] = round((self._load.count_uploads() - start_count) / seconds)
        print(name, figures, file=sys.stderr, flush=True)

    async def _run_command(self, *arguments: object) -> None:
        command = [
            "-m",
            "splitrank",
            *map(str, arguments),
            "--config",
            str(self._cluster.nodes[0].config_path),
        ]
        process = await asyncio.create_subprocess_exec(sys.executable, *command, stdout=subprocess.DEVNULL)
        if await process.wait():
            raise RuntimeError(f"splitrank {arguments} exited with status {process.returncode}")

    async def _wait_for_members(self) -> None:
        """A member counts as voting only once its node has every file."""
        while not all(status.is_voting for status in await fetch_member_statuses(self._operator.config)):
            await asyncio.sleep(_POLL_SECONDS)

    async def _wait_for_store(self) -> None:
        """Wait as for the success of `splitrank store status`."""
        await self._wait_for_members()
        while True:
            with contextlib.suppress(SplitRankError):
                return await check_aggregators(self._operator.config, self._operator.stores)
            await asyncio.sleep(_POLL_SECONDS)

    def _measure_sizes(self) -> dict[str, int]:
        paths = [path for node in self._cluster.nodes for path in node.config.data_directory.rglob("snap/db")]
        return {
            "uploads": self._load.count_uploads(),
            "etcd_file_mib": max(path.stat().st_size for path in paths) >> 20,
            "aggregators_mib": get_memory_mib(list_aggregators(self._cluster.nodes)),
        }

    async def _measure_rate(self, name: str, rate: int, seconds: float) -> None:
        aggregators, start_count = list_aggregators(self._cluster.nodes), self._load.count_uploads()
        cpu_seconds, self._load.rate = get_cpu_seconds(aggregators), rate
        with self._measure_step(name) as figures:
            await asyncio.sleep(seconds)
            cpu_seconds = get_cpu_seconds(aggregators) - cpu_seconds
            figures["aggregator_us_per_upload"] = round(
                1e6 * cpu_seconds / (self._load.count_uploads() - start_count), 1
            )
            figures |= self._measure_sizes()
        self._load.rate = _PEAK_RATE

    async def measure_steady(self) -> None:
        await self._measure_rate("steady", _PEAK_RATE, 90)

    async def measure_burst(self) -> None:
        await self._measure_rate("burst", _BURST_RATE, 60)

    async def measure_restart(self) -> None:
        """The first node has the most shards."""
        node = self._cluster.nodes[0]
        stamp = get_file_stamp(ready_path := get_aggregator_readiness_paths(node.config)[1])
        with self._measure_step("aggregator_restart"):
            list_aggregators([node])[0].kill()
            while get_file_stamp(ready_path) in (stamp, None):
                await asyncio.sleep(_POLL_SECONDS)

    async def measure_rolling(self) -> None:
        with self._measure_step("rolling_restart"):
            for node in self._cluster.nodes:
                await node.drain()
                await node.start()
                await self._cluster.wait_until_ready()
                await self._wait_for_store()

    async def _measure_return(self, name: str, node: LocalNode) -> None:
        start_time = time.monotonic()
        with self._measure_step(name) as figures:
            await node.start()
            await self._wait_for_members()
            figures["redundancy_seconds"] = round(time.monotonic() - start_time, 1)
            await self._wait_for_store()

    async def measure_reboot(self) -> None:
        await (node := self._cluster.nodes[2]).drain()
        await asyncio.sleep(_REBOOT_SECONDS)
        await self._measure_return("reboot", node)

    async def measure_disk(self) -> None:
        await (node := self._cluster.nodes[2]).kill()
        await asyncio.to_thread(shutil.rmtree, node.config.data_directory)
        source = self._cluster.nodes[1].config.data_directory / "store"
        seconds = await asyncio.to_thread(time_plain_copy, source, self._directory / "copy")
        self.report["new_disk"] = {"plain_copy_seconds": seconds}
        await self._measure_return("new_disk", node)

    async def measure_erasure(self) -> None:
        """Of devices that the load has not reached yet. The larger request is the largest that is allowed."""
        for device_count, offset in ((1, 1), (10_000, 2)):
            device_ids = []
            for log in self._logs[:device_count]:
                numbers = range(
                    log.filled_count // 2 - offset, log.filled_count // 4, -max(log.filled_count // 10_000, 2)
                )
                device_ids += log.list_device_ids(numbers[: max(device_count // len(self._logs), 1)])
            with self._measure_step(f"erasure_of_{device_count}") as figures:
                figures["erased_uploads"] = (
                    await erase_uploads(self._operator.config, self._operator.stores, device_ids)
                ).total()
                figures |= self._measure_sizes()

    async def measure_resume(self) -> None:
        """Every node crashes, and the last never returns. The step lasts until every shard has appended."""
        *survivors, lost_node = self._cluster.nodes
        await asyncio.gather(*(node.kill() for node in self._cluster.nodes))
        self._cluster.nodes.remove(lost_node)
        await asyncio.to_thread(shutil.rmtree, lost_node.config.data_directory)
        for node in survivors:
            await node.start()
        await asyncio.sleep(_REBOOT_SECONDS)
        start_counts = {log: log.next_number for log in self._logs}
        async with asyncio.TaskGroup() as tasks:
            with self._measure_step("resume") as figures:
                start_time = time.monotonic()
                tasks.create_task(self._run_command("store", "resume", "--lost", lost_node.config.name))
                while all(log.next_number == count for log, count in start_counts.items()):
                    await asyncio.sleep(_POLL_SECONDS)
                figures["first_shard_seconds"] = round(time.monotonic() - start_time, 1)
                while any(log.next_number == count for log, count in start_counts.items()):
                    await asyncio.sleep(_POLL_SECONDS)

    async def measure_backup(self) -> None:
        with self._measure_step("backup"):
            await self._run_command("store", "backup", self._directory / "backup")

    async def measure_restore(self) -> None:
        """Call this instead of `run`, on an empty cluster."""
        copy_seconds = time_plain_copy(path := self._directory / "backup", self._directory / "copy")
        await self._wait_for_members()
        with self._measure_step("restore", has_load=False) as figures:
            figures["plain_copy_seconds"] = copy_seconds
            await self._run_command("store", "restore", path)

    @contextlib.asynccontextmanager
    async def _run_load(self) -> AsyncIterator[None]:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._load.run())
            await asyncio.sleep(5)
            yield
            self._load.stop()

    async def run(self, steps: list[str]) -> None:
        await self._operator.import_catalog(create_items())
        await self._cluster.wait_until_ready()
        with self._measure_step("fill", has_load=False):
            await asyncio.gather(*(log.fill_log(writes_files=True) for log in self._logs))
            await self._operator.publish()
            await self._wait_for_store()
        await asyncio.sleep(15)  # The aggregators index the last files.
        async with self._run_load():
            for step in steps:
                await getattr(self, f"measure_{step}")()
        self.report["refusals"] = self._load.refusal_counts


@contextlib.asynccontextmanager
async def start_benchmark(
    directory: Path, name: str, upload_count: int, cores: list[int]
) -> AsyncIterator[StoreBenchmark]:
    """Only the nodes' logs and configuration remain afterwards."""
    cluster = LocalCluster.create(directory / name, node_count=3)
    for index, node in enumerate(cluster.nodes):
        node.cores = cores[2 * index : 2 * index + 2] if len(cores) >= 8 else cores
    async with cluster, open_operator(cluster.config) as operator:
        yield StoreBenchmark(cluster, operator, directory, upload_count)
    for node in cluster.nodes:
        shutil.rmtree(node.config.data_directory)


async def measure_store(directory: Path, upload_count: int, steps: list[str]) -> dict[str, Any]:
    if len(cores := sorted(os.sched_getaffinity(0))) >= 8:
        os.sched_setaffinity(0, cores[6:])
    async with start_benchmark(directory, "cluster", upload_count, cores) as benchmark:
        await benchmark.run(steps)
    report = benchmark.report
    if "backup" in steps:
        async with start_benchmark(directory, "restored", upload_count, cores) as benchmark:
            await benchmark.measure_restore()
    return report | benchmark.report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--uploads", type=int, default=40_000_000)
    parser.add_argument("--steps", nargs="+", choices=_STEPS, default=_STEPS)
    parser.add_argument("--directory", type=Path, help="An empty directory, in which the nodes' logs remain.")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        report = uvloop.run(
            measure_store(arguments.directory or Path(directory), arguments.uploads, arguments.steps)
        )
    print(json.dumps({"machine": describe_machine(), **report}, indent=1))


if __name__ == "__main__":
    main()
