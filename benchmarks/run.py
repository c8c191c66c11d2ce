"""Measures SplitRank and its peers alternately, and writes benchmarks/results/latest.json.

Usage: make bench [ARGS="--items 1000000 --seconds 10 --rounds 3"]

Every rate is per server CPU second, over plaintext keep-alive connections. A ratio is SplitRank's median
rate divided by the peer's. The well-served devices per core are then compared with those of release 0.1.0,
on the reference fleet, until the whole has taken about 40 minutes.
"""

import asyncio
import contextlib
import json
import math
import os
import statistics
import sys
import tempfile
import time
from argparse import Namespace
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.devices_per_core import CapacityBenchmark
from benchmarks.peers.nginx import configure_static_nginx
from benchmarks.serving.cluster import PEER_PYTHON, REPOSITORY, create_items, describe_machine, run_cluster
from benchmarks.serving.saturation import get_free_port, run_server
from benchmarks.slates import WARMUP_SECONDS, create_sync_load, measure_node, parse_arguments
from benchmarks.uploads import measure_flower_updates, measure_splitrank_uploads
from splitrank.catalog.encoder import encode_catalog
from splitrank.protocol.digests import compute_item_key

_RESULTS_PATH = REPOSITORY / "benchmarks" / "results" / "latest.json"
_FLOWER_PYTHON = REPOSITORY / ".venv-peers" / "flower" / "bin" / "python"
_RELEASE_PYTHON = REPOSITORY / ".tools" / "release" / ".venv" / "bin" / "python"
_LAST_TRIAL_START_SECONDS = 36 * 60
_INITIAL_DEVICES_PER_CORE = {"current": 28_000, "release": 21_000}
_RATIOS = {
    "slates_vs_fastapi_faiss": ("splitrank_slates", "fastapi_faiss_slates"),
    "slates_vs_nginx": ("splitrank_slates", "nginx_slates"),
    "uploads_vs_flower": ("splitrank_uploads", "flower_uploads"),
}


class Measurements:
    def __init__(self) -> None:
        self.rates: defaultdict[str, list[int]] = defaultdict(list)
        self.response_bytes: dict[str, int] = {}

    def add_rate(self, name: str, rate: float) -> None:
        self.rates[name].append(round(rate))
        print(f"{name:22} {rate:10,.0f} per server CPU second", file=sys.stderr)


def write_peer_catalog(path: Path, item_count: int) -> None:
    items = create_items(item_count)
    keys = np.frombuffer(b"".join(compute_item_key(item.item_id) for item in items), np.uint64)
    np.savez(path, records=encode_catalog(items), keys=keys)


async def measure_slates(directory: Path, arguments: Namespace, measurements: Measurements) -> None:
    """All three servers share one core. The two that are not being measured are idle."""
    print(f"importing {arguments.items:,} items and building the peers' indexes", file=sys.stderr)
    catalog_path, core = directory / "peer-catalog.npz", arguments.server_core
    directory.mkdir(exist_ok=True)
    write_peer_catalog(catalog_path, arguments.items)
    async with contextlib.AsyncExitStack() as stack:
        cluster = await stack.enter_async_context(
            run_cluster(directory / "cluster", [[core]], arguments.items, {})
        )
        load = await create_sync_load(cluster, directory, arguments.items, arguments.client_cores)
        await measure_node(cluster, load, WARMUP_SECONDS)
        slate = sorted(load.sample_responses, key=len)[len(load.sample_responses) // 2]
        faiss_port, nginx_port = get_free_port(), get_free_port()
        faiss_command = [PEER_PYTHON, "-m", "benchmarks.peers.fastapi_faiss", faiss_port, catalog_path]
        peers = {}
        for name, port, command in (
            (
                "fastapi_faiss_slates",
                faiss_port,
                [*faiss_command, cluster.secret_files.token_keys, len(slate)],
            ),
            ("nginx_slates", nginx_port, configure_static_nginx(directory, nginx_port, slate)),
        ):
            peers[name] = (
                f"http://127.0.0.1:{port}",
                [await stack.enter_async_context(run_server(command, port, core))],
            )
            await load.measure(*peers[name], WARMUP_SECONDS)
        for _ in range(arguments.rounds):
            for name in ("splitrank_slates", *peers):
                result = await (
                    load.measure(*peers[name], arguments.seconds)
                    if name in peers
                    else measure_node(cluster, load, arguments.seconds)
                )
                measurements.add_rate(name, result.requests_per_cpu_second)
                measurements.response_bytes[name] = result.bytes_per_response


class CapacitySearch:
    """Takes growing steps until a passing and a failing load are known, and then bisects."""

    def __init__(self, initial_count: int) -> None:
        self.trials: list[dict[str, Any]] = []
        self.passing_count, self.failing_count = 0, math.inf
        self.next_count = initial_count

    def add_trial(self, trial: dict[str, Any]) -> None:
        self.trials.append(trial)
        step = 1.12**2 ** (len(self.trials) - 1)
        if trial["is_well_served"]:
            self.passing_count = self.next_count
        else:
            self.failing_count, step = self.next_count, 1 / step
        product = self.passing_count * self.failing_count
        self.next_count = int(
            round(math.sqrt(product) if 0 < product < math.inf else self.next_count * step, -2)
        )


async def measure_capacities(directory: Path, item_count: int, deadline: float) -> dict[str, CapacitySearch]:
    searches = {name: CapacitySearch(count) for name, count in _INITIAL_DEVICES_PER_CORE.items()}
    benchmarks = {
        name: CapacityBenchmark(directory=directory / name, item_count=item_count, release_python=python)
        for name, python in (("current", None), ("release", _RELEASE_PYTHON))
    }
    await asyncio.gather(*(benchmark.prepare_cluster() for benchmark in benchmarks.values()))
    for name, search in [*searches.items()] * 5:
        is_precise = search.failing_count <= 1.07 * search.passing_count
        if not search.passing_count or (time.monotonic() < deadline and not is_precise):
            search.add_trial(await benchmarks[name].run_trial(search.next_count))
            print(name, json.dumps(search.trials[-1]), file=sys.stderr)
    return searches


def summarize_searches(searches: dict[str, CapacitySearch]) -> dict[str, Any]:
    return {
        "download_kib_per_scroll_minute": max(
            trial["download_kib_per_scroll_minute"] for trial in searches["current"].trials
        ),
        "devices_per_core": {name: search.passing_count for name, search in searches.items()},
        "slate_p99_ms_by_devices_per_core": {  # JSON has no infinity.
            name: {trial["devices_per_core"]: min(trial["slate_ms"]["p99"], 1e6) for trial in search.trials}
            for name, search in searches.items()
        },
    }


async def main() -> None:
    arguments, measurements = parse_arguments(__doc__), Measurements()
    initial_load_average = os.getloadavg()[0]
    deadline = time.monotonic() + _LAST_TRIAL_START_SECONDS
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = arguments.directory or Path(temporary_name)
        await measure_slates(directory, arguments, measurements)
        for _ in range(arguments.rounds):
            measurements.add_rate(
                "splitrank_uploads", await measure_splitrank_uploads(directory, arguments.seconds)
            )
            measurements.add_rate(
                "flower_uploads", await measure_flower_updates(_FLOWER_PYTHON, arguments.seconds)
            )
        medians = {name: statistics.median(rates) for name, rates in measurements.rates.items()}
        ratios = {name: round(medians[ours] / medians[peer], 3) for name, (ours, peer) in _RATIOS.items()}
        capacities = {}
        if _RELEASE_PYTHON.exists():
            capacities = summarize_searches(
                await measure_capacities(Path(temporary_name), arguments.items, deadline)
            )
            current_count, release_count = capacities["devices_per_core"].values()
            ratios["devices_per_core_vs_release"] = round(current_count / (release_count or math.inf), 3)
        else:
            print(f"{_RELEASE_PYTHON} is missing; `make bench-setup` needs the Git history", file=sys.stderr)
    results = {
        "ratios": ratios,
        **capacities,
        "rates_per_server_cpu_second": measurements.rates,
        "response_bytes": measurements.response_bytes,
        "item_count": arguments.items,
        "seconds_per_round": arguments.seconds,
        "machine": describe_machine(),
        "initial_load_average": round(initial_load_average, 1),
    }
    _RESULTS_PATH.parent.mkdir(exist_ok=True)
    _RESULTS_PATH.write_text(json.dumps(results, indent=2) + "\n")
    print(json.dumps(results))


if __name__ == "__main__":
    asyncio.run(main())
