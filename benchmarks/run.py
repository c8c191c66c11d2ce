"""Measures SplitRank and its peers alternately, and writes benchmarks/results/latest.json.

Usage: make bench [ARGS="--directory PATH --stages prepare rates capacity capacity"]

Each stage takes under 15 minutes on 32 cores. A run with the same `--directory` keeps the earlier results.

prepare   Counts the bytes on the wire, and prepares the clusters of `capacity`.
rates     Slates and uploads per server CPU second. A ratio is SplitRank's median rate divided by the peer's.
capacity  Continues the search for the most well-served devices per core, beside that of release 0.4.0.
"""

import argparse
import asyncio
import contextlib
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.capacity_search import find_bounds, find_confirmed_count, search_capacities
from benchmarks.fleet.population import record_population
from benchmarks.peers.nginx import configure_static_nginx
from benchmarks.serving.cluster import PEER_PYTHON, REPOSITORY, create_items, describe_machine, run_cluster
from benchmarks.serving.saturation import get_free_port, run_server
from benchmarks.slates import (
    WARMUP_SECONDS,
    create_sync_load,
    measure_datagrams,
    measure_node,
    parse_arguments,
)
from benchmarks.uploads import measure_flower_updates, measure_splitrank_uploads
from splitrank.catalog.encoder import encode_catalog
from splitrank.protocol.digests import compute_item_key

_RESULTS_PATH = REPOSITORY / "benchmarks" / "results" / "latest.json"
_FLOWER_PYTHON = REPOSITORY / ".venv-peers" / "flower" / "bin" / "python"
_RELEASE_PYTHON = REPOSITORY / "build" / "release-0.4.0" / "venv" / "bin" / "python"
_STAGE_SECONDS = 890
_TRANSPORTS = ("reference", "fallback")
_RATIOS = {
    "slates_vs_fastapi_faiss": ("splitrank_slates", "fastapi_faiss_slates"),
    "datagram_slates_vs_fastapi_faiss": ("splitrank_datagram_slates", "fastapi_faiss_slates"),
    "slates_vs_nginx": ("splitrank_slates", "nginx_slates"),
    "uploads_vs_flower": ("splitrank_uploads", "flower_uploads"),
}


class Measurements(msgspec.Struct):
    initial_load_average: float
    rates: dict[str, list[int]] = {}
    response_bytes: dict[str, int] = {}

    def add_rate(self, name: str, rate: float) -> None:
        self.rates.setdefault(name, []).append(round(rate))
        print(f"{name:26} {rate:10,.0f} per server CPU second", file=sys.stderr)


def write_peer_catalog(path: Path, item_count: int) -> None:
    items = create_items(item_count)
    keys = np.frombuffer(b"".join(compute_item_key(item.item_id) for item in items), np.uint64)
    np.savez(path, records=encode_catalog(items), keys=keys)


async def measure_slates(directory: Path, arguments: argparse.Namespace, measurements: Measurements) -> None:
    """All three servers share one core. The two that are not being measured are idle."""
    print(f"importing {arguments.items:,} items and building the peers' indexes", file=sys.stderr)
    catalog_path, core = directory / "peer-catalog.npz", arguments.server_core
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
        population = await record_population(cluster.config, create_items(arguments.items))
        for _ in range(arguments.rounds):
            rate = await measure_datagrams(cluster, population, arguments.seconds)
            measurements.add_rate("splitrank_datagram_slates", rate)
            for name in ("splitrank_slates", *peers):
                result = await (
                    load.measure(*peers[name], arguments.seconds)
                    if name in peers
                    else measure_node(cluster, load, arguments.seconds)
                )
                measurements.add_rate(name, result.requests_per_cpu_second)
                measurements.response_bytes[name] = result.bytes_per_response


async def measure_rates(directory: Path, arguments: argparse.Namespace) -> dict[str, Any]:
    measurements, seconds = Measurements(round(os.getloadavg()[0], 1)), arguments.seconds
    await measure_slates(directory, arguments, measurements)
    for _ in range(arguments.rounds):
        measurements.add_rate("splitrank_uploads", await measure_splitrank_uploads(directory, seconds))
        measurements.add_rate("flower_uploads", await measure_flower_updates(_FLOWER_PYTHON, seconds))
    medians = {name: statistics.median(rates) for name, rates in measurements.rates.items()}
    return {
        "ratios": {name: round(medians[ours] / medians[peer], 3) for name, (ours, peer) in _RATIOS.items()},
        "rates_per_server_cpu_second": measurements.rates,
        "response_bytes": measurements.response_bytes,
        "seconds_per_round": seconds,
        "initial_load_average": measurements.initial_load_average,
    }


async def measure_capacities(directory: Path, arguments: argparse.Namespace) -> dict[str, Any]:
    deadline = time.monotonic() + _STAGE_SECONDS
    searches = await search_capacities(directory, arguments.items, arguments.release, _TRANSPORTS, deadline)
    counts = {search.name: find_confirmed_count(search.trials) for search in searches}
    # Without a confirmed load of 0.4.0, its lowest failed load makes each ratio a lower bound.
    release_count = counts.get("release") or (
        find_bounds(searches[-1].trials)[1] if arguments.release else math.inf
    )
    ratio = round(counts["reference"] / release_count, 3)
    return {
        "ratios": {"devices_per_core_vs_release": ratio} if release_count < math.inf else {},
        "devices_per_core": counts,
        "trials": {search.name: search.list_results() for search in searches},
    }


async def prepare_and_count_bytes(directory: Path, arguments: argparse.Namespace) -> dict[str, Any]:
    command = [sys.executable, "-m", "benchmarks.download_bytes", "--items", str(arguments.items)]
    output, _ = await asyncio.gather(
        asyncio.to_thread(subprocess.check_output, command, cwd=REPOSITORY),
        search_capacities(directory, arguments.items, arguments.release, _TRANSPORTS, deadline=0),
    )
    return {name: value for name, value in json.loads(output).items() if name.endswith("per_scroll_minute")}


async def main() -> None:
    stages = {"prepare": prepare_and_count_bytes, "rates": measure_rates, "capacity": measure_capacities}
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--stages", choices=stages, nargs="+", default=[*stages, "capacity"])
    parser.add_argument("--release", type=Path, default=_RELEASE_PYTHON, help="the interpreter of 0.4.0")
    arguments = parse_arguments(__doc__, parser)
    if not arguments.release.exists():
        print(f"{arguments.release} is missing; `make bench-setup` needs the Git history", file=sys.stderr)
        arguments.release = None
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = arguments.directory or Path(temporary_name)
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"results-{arguments.items}.json"
        results = json.loads(path.read_text()) if path.exists() else {"ratios": {}}
        results |= {"item_count": arguments.items, "machine": describe_machine()}
        for name in arguments.stages:
            figures = await stages[name](directory, arguments)
            results |= figures | {"ratios": results["ratios"] | figures.get("ratios", {})}
            path.write_text(json.dumps(results))
    _RESULTS_PATH.write_text(json.dumps(results, indent=2) + "\n")
    print(json.dumps(results))


if __name__ == "__main__":
    asyncio.run(main())
