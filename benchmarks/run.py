"""Measures SplitRank and its peers alternately, and writes benchmarks/results/latest.json.

Usage: make bench [ARGS="--items 1000000 --seconds 10 --rounds 3"]

Every rate is per server CPU second, over plaintext keep-alive connections. A ratio is SplitRank's median
rate divided by the peer's. The well-served devices per core are then compared with those of release 0.2.0,
on the reference fleet, for the rest of `--minutes`. A run with the same `--directory` continues that search.
"""

import argparse
import asyncio
import contextlib
import json
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.capacity_search import find_bounds, search_capacities
from benchmarks.peers.nginx import configure_static_nginx
from benchmarks.serving.cluster import PEER_PYTHON, REPOSITORY, create_items, describe_machine, run_cluster
from benchmarks.serving.saturation import get_free_port, run_server
from benchmarks.slates import WARMUP_SECONDS, create_sync_load, measure_node, parse_arguments
from benchmarks.uploads import measure_flower_updates, measure_splitrank_uploads
from splitrank.catalog.encoder import encode_catalog
from splitrank.protocol.digests import compute_item_key

_RESULTS_PATH = REPOSITORY / "benchmarks" / "results" / "latest.json"
_FLOWER_PYTHON = REPOSITORY / ".venv-peers" / "flower" / "bin" / "python"
_RELEASE_PYTHON = REPOSITORY / "build" / "release-0.2.0" / "venv" / "bin" / "python"
_RATIOS = {
    "slates_vs_fastapi_faiss": ("splitrank_slates", "fastapi_faiss_slates"),
    "slates_vs_nginx": ("splitrank_slates", "nginx_slates"),
    "uploads_vs_flower": ("splitrank_uploads", "flower_uploads"),
}


class Measurements(msgspec.Struct):
    initial_load_average: float
    rates: dict[str, list[int]] = {}
    response_bytes: dict[str, int] = {}

    def add_rate(self, name: str, rate: float) -> None:
        self.rates.setdefault(name, []).append(round(rate))
        print(f"{name:22} {rate:10,.0f} per server CPU second", file=sys.stderr)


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
        for _ in range(arguments.rounds):
            for name in ("splitrank_slates", *peers):
                result = await (
                    load.measure(*peers[name], arguments.seconds)
                    if name in peers
                    else measure_node(cluster, load, arguments.seconds)
                )
                measurements.add_rate(name, result.requests_per_cpu_second)
                measurements.response_bytes[name] = result.bytes_per_response


async def measure_rates(directory: Path, arguments: argparse.Namespace) -> Measurements:
    directory.mkdir(parents=True, exist_ok=True)
    path, seconds = (
        directory / f"rates-{arguments.items}-{arguments.seconds}-{arguments.rounds}.json",
        arguments.seconds,
    )
    if path.exists():
        print(f"continuing the run that wrote {path}", file=sys.stderr)
        return msgspec.json.decode(path.read_bytes(), type=Measurements)
    measurements = Measurements(round(os.getloadavg()[0], 1))
    await measure_slates(directory, arguments, measurements)
    for _ in range(arguments.rounds):
        measurements.add_rate("splitrank_uploads", await measure_splitrank_uploads(directory, seconds))
        measurements.add_rate("flower_uploads", await measure_flower_updates(_FLOWER_PYTHON, seconds))
    path.write_bytes(msgspec.json.encode(measurements))
    return measurements


async def measure_capacities(directory: Path, item_count: int, deadline: float) -> dict[str, Any]:
    searches = await search_capacities(directory, item_count, _RELEASE_PYTHON, ["reference"], deadline)
    return {
        "devices_per_core": {search.name: find_bounds(search.trials)[0] for search in searches},
        "trials": {search.name: search.list_results() for search in searches},
    }


async def main() -> None:
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--minutes", type=float, default=42, help="the time limit")
    arguments = parse_arguments(__doc__, parser)
    deadline = time.monotonic() + 60 * arguments.minutes
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = arguments.directory or Path(temporary_name)
        measurements = await measure_rates(directory, arguments)
        medians = {name: statistics.median(rates) for name, rates in measurements.rates.items()}
        ratios = {name: round(medians[ours] / medians[peer], 3) for name, (ours, peer) in _RATIOS.items()}
        capacities = {}
        if _RELEASE_PYTHON.exists():
            capacities = await measure_capacities(directory, arguments.items, deadline)
            current_count, release_count = capacities["devices_per_core"].values()
            ratios["devices_per_core_vs_release"] = (
                round(current_count / release_count, 3) if release_count else None
            )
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
        "initial_load_average": measurements.initial_load_average,
    }
    _RESULTS_PATH.parent.mkdir(exist_ok=True)
    _RESULTS_PATH.write_text(json.dumps(results, indent=2) + "\n")
    print(json.dumps(results))


if __name__ == "__main__":
    asyncio.run(main())
