"""Slates per server CPU second on one core: a whole SplitRank node, alone or alternately with other servers.

Usage: python -m benchmarks.slates [--items 1000000] [--seconds 10] [--rounds 3] [--directory REUSED]
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from random import Random

from msgspec.structs import replace

from benchmarks.fleet.load import LoadPlan, run_load
from benchmarks.fleet.local import measure_utilizations
from benchmarks.fleet.population import Population, record_population
from benchmarks.fleet.scenarios import MAX_SLATE_P99_MS
from benchmarks.serving.cluster import create_items, get_supervisors, run_cluster
from benchmarks.serving.history import record_history
from benchmarks.serving.saturation import SaturationLoad, SaturationResult, fetch_responses
from benchmarks.serving.verification import WrongAnswerError, draw_token, verify_sync_response
from splitrank.cluster.launcher import LocalCluster
from splitrank.protocol.messages import SyncRequest
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.wire import decode_request, encode_message
from splitrank.runtime.resources import get_available_cores
from splitrank.runtime.secrets import load_token_keys

DEVICE_COUNT = 200_000
_DATAGRAM_DEVICE_COUNT = 400_000
WARMUP_SECONDS = 3  # Faults in the index.


def parse_arguments(description: str | None, *parents: argparse.ArgumentParser) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, parents=parents)
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="keeps the imported catalog between runs")
    arguments = parser.parse_args()
    arguments.directory = arguments.directory and arguments.directory.absolute()
    *other_cores, arguments.server_core = get_available_cores()
    arguments.client_cores = other_cores[-2:] or [arguments.server_core]
    return arguments


async def create_sync_load(
    cluster: LocalCluster, directory: Path, item_count: int, client_cores: Sequence[int]
) -> SaturationLoad:
    """Return the periodic syncs of DEVICE_COUNT devices that have the current model and a full library."""
    rng, token_keys = Random(0), load_token_keys(cluster.secret_files.token_keys)
    cursor = (await record_history(cluster.config)).fill_cursors[-1]
    requests = (
        replace(cursor, token=draw_token(token_keys, rng, item_count), slate_counter=rng.randrange(1, 100))
        for _ in range(DEVICE_COUNT)
    )
    return SaturationLoad(directory, list(map(encode_message, requests)), client_cores)


def count_slate_rows(request: SyncRequest, body: bytes) -> Counter[int]:
    """Count by group score. Sampled items change with time, and take two groups if only some are held."""
    verify_sync_response(request, body)
    response, _, tables = decode_sync_body(body)
    return Counter(
        group.score
        for group, table in zip(response.groups, tables, strict=True)
        for _ in range(table.row_count)
    )


async def verify_samples(load: SaturationLoad, url: str) -> None:
    """Check the responses that were sampled under load, and that none was degraded by shedding."""
    idle_responses = await fetch_responses(url, load.sample_bodies)
    for body, *responses in zip(load.sample_bodies, load.sample_responses, idle_responses, strict=True):
        loaded, idle = (count_slate_rows(decode_request(body, SyncRequest), each) for each in responses)
        if loaded != idle:
            raise WrongAnswerError(f"rows by group score: {loaded} under load, but {idle} when idle")


async def measure_node(cluster: LocalCluster, load: SaturationLoad, seconds: int) -> SaturationResult:
    result = await load.measure(cluster.gateway_urls[0], get_supervisors(cluster), seconds)
    await verify_samples(load, cluster.gateway_urls[0])
    return result


async def measure_datagrams(cluster: LocalCluster, population: Population, seconds: int) -> float:
    """Return the periodic syncs per CPU second when they arrive as encrypted datagrams, in an open loop."""
    plan = LoadPlan(device_count=_DATAGRAM_DEVICE_COUNT, udp_fraction=1.0, mean_session_seconds=1e9)
    start_time, measured = time.time() + WARMUP_SECONDS, range(WARMUP_SECONDS, WARMUP_SECONDS + seconds)
    cores = sorted(set(get_available_cores()) - set(cluster.nodes[0].cores))
    with tempfile.TemporaryDirectory() as directory:
        async with run_load(plan, population, start_time, Path(directory), cores=cores) as result:
            await asyncio.sleep(start_time + measured.start - time.time())
            (utilizations,) = await measure_utilizations(cluster.nodes, seconds)
            await asyncio.sleep(1)
    if result.wrong_answers or result.get_latency_ms("sync", measured, 0.9) > MAX_SLATE_P99_MS:
        raise WrongAnswerError(f"the node shed load or gave wrong answers: {result.wrong_answers}")
    return result.get_rate("slate", measured) / sum(utilizations.values())


async def main() -> None:
    arguments = parse_arguments(__doc__)
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = arguments.directory or Path(temporary_name)
        async with run_cluster(
            directory / "cluster", [[arguments.server_core]], arguments.items, {}
        ) as cluster:
            load = await create_sync_load(cluster, directory, arguments.items, arguments.client_cores)
            await measure_node(cluster, load, WARMUP_SECONDS)
            results = [await measure_node(cluster, load, arguments.seconds) for _ in range(arguments.rounds)]
            population = await record_population(cluster.config, create_items(arguments.items))
            datagram_rate = await measure_datagrams(cluster, population, arguments.seconds)
    print(f"{datagram_rate:.0f} slates per CPU second in datagrams. Over plaintext HTTP:")
    print(*results, sep="\n")
    print(f"{statistics.median(each.requests_per_cpu_second for each in results)} slates per CPU second")


if __name__ == "__main__":
    asyncio.run(main())
