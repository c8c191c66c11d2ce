"""Holds a number of devices per server core through a feature space change and the loss of a node.

Usage: python -m benchmarks.devices_per_core --devices-per-core N... [--release PYTHON]

Each node, etcd included, runs on its own cores of this machine, and the load generator on the rest: about
two for each server core. The catalog is re-encoded on the server cores, at idle priority.
Five seconds after the new space is published, the busiest node is paused for good: it neither answers nor
closes its connections. The exit status is 0 only if the devices were well served in the last run.
"""

import argparse
import asyncio
import contextlib
import csv
import itertools
import json
import math
import pickle
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from operator import attrgetter
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.serving.cluster import (
    RELEASE_ITEM_FIELDS,
    create_items,
    describe_machine,
    get_memory_mib,
    pin_command,
)
from benchmarks.serving.fleet import run_fleet
from benchmarks.serving.history import CatalogChanger, record_history
from benchmarks.serving.load import LoadPlan
from benchmarks.serving.protocol_1 import Protocol1
from benchmarks.serving.results import LAG_KINDS, SYNC_KINDS, LoadResult
from benchmarks.serving.verification import DeviceProtocol
from splitrank.cluster.launcher import LocalCluster, LocalNode
from splitrank.runtime.resources import get_available_cores, raise_open_file_limit
from splitrank.simulation.harness.resources import get_process_role

MAX_SLATE_P99_MS = 100
MAX_ADOPTION_P99_SECONDS = 120
_START_DELAY_SECONDS = 6
_RAMP_SECONDS = 75
_WINDOW_SECONDS = 10
_LOSS_DELAY_SECONDS = 5
_FAILOVER_SECONDS = 76  # By then every device has synced, and those of the lost node have reconnected.
_MAX_REENCODING_SECONDS = 200
_MIN_REENCODING_SECONDS_PER_ITEM = 20e-6  # So much of a re-encoding overlaps the ramp.
_CREATE_CLUSTER = """
import sys, pathlib
from splitrank.cluster.launcher import LocalCluster
settings = {"gateway": {"tls_enabled": sys.argv[3] == "False", "worker_count": 1, "niceness": 10}}
LocalCluster.create(pathlib.Path(sys.argv[1]), node_count=int(sys.argv[2]), settings=settings)
"""


def summarize_result(result: LoadResult, start: int, end: int, release_time: float | None) -> dict[str, Any]:
    events = sorted({event for event, _ in result.counts})
    adoption_p99, is_adopted = None, True
    if release_time is not None:
        adoption_times = result.adoption_times or [math.inf]
        adoption_p99 = float(np.quantile(adoption_times, 0.99, method="higher")) - release_time
        # After 80 s, every device has had a sync since the release.
        is_adopted = adoption_p99 <= MAX_ADOPTION_P99_SECONDS and end - release_time >= 80
    slate_p99_ms = result.get_latency_ms(SYNC_KINDS, start, end, 0.99)
    is_degraded = result.get_rate("degraded_slate", start, end) > 0.01 * result.get_rate("slate", start, end)
    is_passing = slate_p99_ms <= MAX_SLATE_P99_MS and is_adopted and not (is_degraded or result.wrong_answers)
    return {
        "is_well_served_without_release" if release_time is None else "is_well_served": is_passing,
        "slate_ms": {
            f"p{100 * fraction:g}": result.get_latency_ms(SYNC_KINDS, start, end, fraction)
            for fraction in (0.5, 0.99, 0.999)
        },
        f"slate_p99_ms_by_{_WINDOW_SECONDS}_s": [
            result.get_latency_ms(SYNC_KINDS, second, min(second + _WINDOW_SECONDS, end), 0.99)
            for second in range(start, end, _WINDOW_SECONDS)
        ],
        "upload_p99_ms": result.get_latency_ms(("upload",), start, end, 0.99),
        "adoption_p99_s": None if adoption_p99 is None else round(adoption_p99, 1),
        "rates_per_s": {event: round(result.get_rate(event, start, end), 1) for event in events},
        "generator_lag_p99_ms": result.get_latency_ms(LAG_KINDS, start, end, 0.99),
        "wrong_answers": result.wrong_answers,
    }


async def measure_utilizations(nodes: Sequence[LocalNode], seconds: float) -> list[Counter[str]]:
    """Return the cores that each node's processes keep busy, by role."""

    def read_cpu_seconds(node: LocalNode) -> Counter[str]:
        counts: Counter[str] = Counter()
        for process in node.list_processes():
            counts[get_process_role(process)] += sum(process.cpu_times()[:4]) / seconds
        return counts

    initial_counts = list(map(read_cpu_seconds, nodes))
    await asyncio.sleep(seconds)
    return [read_cpu_seconds(node) - counts for node, counts in zip(nodes, initial_counts, strict=True)]


async def run_command(*command: object, cores: Sequence[int] = ()) -> None:
    process = await asyncio.create_subprocess_exec(*pin_command(command, cores), stdout=sys.stderr)
    try:
        if await process.wait():
            raise RuntimeError(f"{command} failed")
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()


@dataclass(kw_only=True)
class CapacityBenchmark:
    """Prepares one cluster, and starts each run from a copy of it."""

    directory: Path
    item_count: int = 1_000_000
    node_count: int = 4
    cores_per_node: int = 1
    is_pooled: bool = False
    release_python: Path | None = (
        None  # The interpreter of an installation of 0.1.0, to measure that instead.
    )

    def __post_init__(self) -> None:
        cores = get_available_cores()[::-1]
        # On a small machine the nodes share cores, so that the generator keeps up.
        core_count = min(self.node_count * self.cores_per_node, max(len(cores) // 4, 1))
        self.server_cores, self.client_cores = cores[:core_count], cores[core_count:] or cores
        self._history_path = self.directory / "history.pickle"
        self._python = self.release_python or Path(sys.executable)
        self._protocol = Protocol1() if self.release_python else DeviceProtocol()

    def _open_cluster(self, name: str) -> LocalCluster:
        cluster = LocalCluster(self.directory / name)
        for index, node in enumerate(cluster.nodes):
            cores = self.server_cores[index % len(self.server_cores) :: self.node_count]
            # The shell replaces the interpreter that the launcher appends.
            node.command_prefix = pin_command(
                ["sh", "-c", 'shift; exec "$0" "$@"', self._python], cores if name == "run" else ()
            )
        return cluster

    async def prepare_cluster(self) -> None:
        """Do nothing if `directory` already has a prepared cluster."""
        if self._history_path.exists():
            return
        self.directory.mkdir(parents=True, exist_ok=True)
        catalog_path, field_names = self.directory / "catalog.csv", (*RELEASE_ITEM_FIELDS, "url")
        with catalog_path.open("w", newline="") as file:
            csv.writer(file).writerows(
                [field_names, *map(attrgetter(*field_names), create_items(self.item_count))]
            )
        template_directory = self.directory / "template"
        await run_command(
            self._python, "-P", "-c", _CREATE_CLUSTER, template_directory, self.node_count, self.is_pooled
        )
        async with self._open_cluster("template") as cluster:
            command = self._python.with_name("splitrank"), "catalog", "import", catalog_path
            await run_command(*command, "--config", cluster.nodes[0].config_path)
            await cluster.wait_until_ready(timeout=600)
            revisions = None  # 0.1.0 answers an old revision like the current one, with a whole slate.
            if not self.release_python:
                revisions = await CatalogChanger(cluster.config, self.item_count).change_prices_of_a_day()
            history = await record_history(cluster.config, revisions, self._protocol)
        self._history_path.write_bytes(pickle.dumps(history))

    async def run_trial(
        self, devices_per_core: int, reconnect_fraction: float = 0.5, worker_count: int = 0
    ) -> dict[str, Any]:
        device_count = devices_per_core * len(self.server_cores)
        connection_count = 0 if self.is_pooled else (1 - reconnect_fraction) * device_count
        worker_count = worker_count or max(
            self.cores_per_node,
            math.ceil(connection_count / (self.node_count - 1) / (0.85 * raise_open_file_limit())),
        )
        shutil.rmtree(self.directory / "run", ignore_errors=True)
        await asyncio.to_thread(shutil.copytree, self.directory / "template", self.directory / "run")
        for path in (self.directory / "run").glob("*/node.toml"):
            path.write_text(path.read_text().replace("worker_count = 1", f"worker_count = {worker_count}"))
        async with self._open_cluster("run") as cluster:
            changer = CatalogChanger(cluster.config, self.item_count)
            await cluster.wait_until_ready(timeout=600)
            plan = LoadPlan(
                config=cluster.config,
                history=pickle.loads(self._history_path.read_bytes()),
                protocol=self._protocol,
                item_count=self.item_count,
                seed=1,
                start_time=time.time() + _START_DELAY_SECONDS,
                end=_RAMP_SECONDS + _MAX_REENCODING_SECONDS + 2 * _FAILOVER_SECONDS,
                stop_path=self.directory / "run" / "stop",
                device_count=device_count,
                ramp_end=_RAMP_SECONDS,
                reconnect_fraction=reconnect_fraction,
                is_pooled=self.is_pooled,
            )
            result, timeline = await asyncio.gather(
                run_fleet(plan, self.client_cores), self._run_timeline(cluster, plan, changer)
            )
            for node in cluster.nodes:
                node.send_signal(signal.SIGKILL)
        # The verdict covers a fixed time around the release, so that a slow re-encoding cannot dilute it.
        release_time, end = timeline["release_s"], timeline.pop("end")
        start = max(_RAMP_SECONDS, int(release_time) - 2 * _WINDOW_SECONDS)
        steady_byte_rate = result.get_rate("http_bytes", _RAMP_SECONDS, int(release_time) - 1)
        return {
            "devices_per_core": devices_per_core,
            "reconnect_fraction": reconnect_fraction,
            "workers_per_node": worker_count,
            "download_kib_per_scroll_minute": round(60 * steady_byte_rate / device_count / 1024, 2),
            "slate_p99_ms_before_release": result.get_latency_ms(
                SYNC_KINDS, _RAMP_SECONDS, release_time, 0.99
            ),
            **timeline,
            **summarize_result(result, start, end, release_time),
        }

    async def _run_timeline(
        self, cluster: LocalCluster, plan: LoadPlan, changer: CatalogChanger
    ) -> dict[str, Any]:
        def average_roles(counters: list[Counter[str]]) -> dict[str, float]:
            core_count = len(self.server_cores) * len(counters) / self.node_count
            return {role: round(cores / core_count, 3) for role, cores in sum(counters, Counter()).items()}

        async def measure_steady_state() -> list[Counter[str]]:
            await asyncio.sleep(plan.start_time + plan.ramp_end - time.time())
            return await measure_utilizations(cluster.nodes, _WINDOW_SECONDS)

        async def reencode_catalog() -> None:
            lead_seconds = self.item_count * _MIN_REENCODING_SECONDS_PER_ITEM - _WINDOW_SECONDS
            await asyncio.sleep(plan.start_time + plan.ramp_end - lead_seconds - time.time())
            command = "chrt", "--idle", 0, self._python.with_name("splitrank"), "catalog", "reencode"
            with contextlib.suppress(
                TimeoutError, RuntimeError
            ):  # Then no device adopts a release, and the run fails.
                async with asyncio.timeout(_MAX_REENCODING_SECONDS + lead_seconds):
                    await run_command(
                        *command, "--config", cluster.nodes[0].config_path, cores=self.server_cores
                    )

        assert plan.stop_path
        changes = asyncio.create_task(changer.run())
        try:
            steady, _ = await asyncio.gather(measure_steady_state(), reencode_catalog())
            release_time = time.time() - plan.start_time
            await asyncio.sleep(_LOSS_DELAY_SECONDS)
            survivors = list(cluster.nodes)
            survivors.pop(int(np.argmax([each.total() for each in steady]))).send_signal(signal.SIGSTOP)
            changer.config = survivors[0].config
            after_loss = await measure_utilizations(survivors, _FAILOVER_SECONDS)
            return {
                "release_s": round(release_time, 1),
                "end": int(time.time() - plan.start_time),
                "steady_utilization": average_roles(steady),
                "utilization_after_loss": average_roles(after_loss),
                "memory_mib_per_node": get_memory_mib(survivors[0].list_processes()[:1]),
            }
        finally:
            changes.cancel()
            plan.stop_path.touch()


async def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--devices-per-core", type=int, nargs="+", required=True)
    parser.add_argument(
        "--reconnect-fraction", type=float, nargs="+", default=[0.5], help="one, or one a run"
    )
    parser.add_argument("--release", type=Path, help="the interpreter of an installation of 0.1.0")
    parser.add_argument("--pooled", action="store_true", help="plaintext connections shared between devices")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--cores-per-node", type=int, default=1)
    parser.add_argument(
        "--workers", type=int, default=0, help="for each node; default: enough for all connections"
    )
    parser.add_argument("--items", type=int, default=1_000_000)
    arguments = parser.parse_args()
    print(describe_machine())
    with tempfile.TemporaryDirectory() as directory:
        benchmark = CapacityBenchmark(
            directory=Path(directory),
            item_count=arguments.items,
            node_count=arguments.nodes,
            cores_per_node=arguments.cores_per_node,
            is_pooled=arguments.pooled,
            release_python=arguments.release and arguments.release.absolute(),
        )
        await benchmark.prepare_cluster()
        for count, fraction in zip(arguments.devices_per_core, itertools.cycle(arguments.reconnect_fraction)):
            report = await benchmark.run_trial(count, fraction, arguments.workers)
            print(json.dumps(report), flush=True)
    return 0 if report["is_well_served"] else 1


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
