"""Time, memory and store size of the catalog, and what its changes cost a gateway worker's event loop.

python -m benchmarks.catalog --items 1000000 [--etcd]
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import random
import resource
import statistics
import tempfile
import time
from collections.abc import Awaitable
from multiprocessing.connection import Connection
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import TypeVar

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from splitrank.candidates.replica import CatalogReplica
from splitrank.catalog.writer import CatalogWriter
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.store_node import run_store_services
from splitrank.config.node import NodeConfig
from splitrank.membership.connections import open_stores
from splitrank.model.weights import create_initial_weights, encode_weights
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.tokens import TokenClaims
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig
from splitrank.store.interface import StoreUnavailableError

REQUEST_COUNT = 100_000
_PROCESSES = multiprocessing.get_context("spawn")
_Result = TypeVar("_Result")


async def follow_catalog(config: NodeConfig, connection: Connection, all_claims: list[TokenClaims]) -> None:
    """Act as a gateway worker with an empty disk: build slates without pause, and report on request."""
    replica = CatalogReplica((await open_stores(config)).control, config.data_directory / "gateway")
    task = asyncio.create_task(replica.run())
    index, longest_stall = None, 0.0
    while True:
        start = time.perf_counter()
        await asyncio.sleep(0.001)
        longest_stall = max(longest_stall, time.perf_counter() - start - 0.001)
        for claims in all_claims[:100] if index else ():
            index.build_slate(claims, 0)
        if connection.poll():
            if (request := connection.recv()) is None:
                break
            index, start = None, time.perf_counter()
            while not ((index := replica.get_index(request[0])) and index.revision >= request[1]):
                tick = time.perf_counter()
                await asyncio.sleep(0.001)
                longest_stall = max(longest_stall, time.perf_counter() - tick - 0.001)
            delay, costs = time.perf_counter() - start, []
            for _ in range(3):
                start = time.thread_time()
                for counter, claims in enumerate(all_claims):
                    index.build_slate(claims, counter)
                costs.append(round((time.thread_time() - start) / len(all_claims) * 1e6, 1))
            memory = psutil.Process().memory_info()
            connection.send(
                f"served after {delay:.2f} s, longest stall {longest_stall * 1e3:.1f} ms, slate {costs} µs, "
                f"private {(memory.rss - memory.shared) >> 20} MiB, mapped {memory.shared >> 20} MiB"
            )
            longest_stall = 0.0
    task.cancel()


def run_worker(config: NodeConfig, connection: Connection, all_claims: list[TokenClaims]) -> None:
    uvloop.run(follow_catalog(config, connection, all_claims))


def run_store(configs: list[NodeConfig], should_stop: Event) -> None:
    async def supervise_members() -> None:
        tasks = [asyncio.create_task(run_store_services(config)) for config in configs]
        await asyncio.to_thread(should_stop.wait)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    asyncio.run(supervise_members())


async def measure_catalog(item_count: int, config: NodeConfig, should_rebuild: bool) -> None:
    knobs = CatalogConfig(item_count=item_count, category_count=200)
    catalog = SyntheticCatalog(knobs, seed=1, reserve_count=item_count // 100 + 1000)
    items, rng = catalog.create_items(), random.Random(1)
    # Orders are uniform over the catalog, the worst case for CPU caches; 40% of devices have none.
    orders = (rng.choices(items, k=rng.randint(1, 5) * (rng.random() >= 0.4)) for _ in range(REQUEST_COUNT))
    all_claims = [
        TokenClaims(rng.randbytes(16), b"US", b"".join(compute_item_key(item.item_id) for item in ordered))
        for ordered in orders
    ]
    store = (await open_stores(config)).control
    writer = CatalogWriter(store, config.data_directory / "writer")
    while True:
        with contextlib.suppress(StoreUnavailableError):
            await writer.get_summary()
            break
        await asyncio.sleep(0.5)
    connection, worker_connection = multiprocessing.Pipe()
    worker = _PROCESSES.Process(target=run_worker, args=(config, worker_connection, all_claims))
    worker.start()

    async def measure_step(name: str, operation: Awaitable[_Result]) -> _Result:
        start, cpu_start = time.perf_counter(), time.process_time()
        result = await operation
        seconds, cpu_seconds = time.perf_counter() - start, time.process_time() - cpu_start
        summary = await writer.get_summary()
        connection.send((summary.feature_spaces[0], summary.revision))
        print(
            f"{name}: {seconds:.2f} s, {cpu_seconds:.2f} CPU s, "
            f"peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB, "
            f"store {summary.stored_bytes >> 20} MiB\n  worker: {connection.recv()}",
            flush=True,
        )
        return result

    async def apply_mixed_changes(count: int, first_new_index: int) -> None:
        """Add, remove and reprice `count` items each."""
        chosen = rng.sample(items, 2 * count)
        added = catalog.create_items(np.arange(count) + item_count + first_new_index)
        repriced = [replace(item, price="9.99") for item in chosen[:count]]
        await writer.apply_changes(added + repriced, [item.item_id for item in chosen[count:]])

    async def apply_small_changes() -> None:
        durations = []
        for index in range(100):
            start = time.perf_counter()
            await apply_mixed_changes(3, 3 * index)
            durations.append(time.perf_counter() - start)
        print(
            f"one change of 9 items: median {statistics.median(durations):.3f} s, max {max(durations):.3f} s"
        )

    try:
        await measure_step("first import", writer.import_items(items))
        summary = await writer.get_summary()
        await measure_step("100 changes of 9 items", apply_small_changes())
        await measure_step("one change of 1% of the items", apply_mixed_changes(item_count // 300, 1000))
        weights = encode_weights(create_initial_weights())
        await measure_step("planning pages", writer.apply_model(summary.feature_spaces[0], weights))
        if should_rebuild:
            await measure_step("import with 1% changed", writer.import_items(items))
            reranked = [replace(item, sales_rank=item.sales_rank + 1) for item in items]
            await measure_step("import with every sales rank changed", writer.import_items(reranked))
            await measure_step("compaction", writer.compact())
            await measure_step("re-encoding", writer.reencode())
    finally:
        connection.send(None)
        worker.join()
        await store.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument(
        "--skip-rebuilds", action="store_true", help="omit the steps that read every item again"
    )
    parser.add_argument("--etcd", action="store_true", help="use three local etcd members instead of SQLite")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        configs = [
            node.config
            for node in LocalCluster.create(Path(directory), node_count=3 if arguments.etcd else 1).nodes
        ]
        should_stop = _PROCESSES.Event()
        store_process = _PROCESSES.Process(target=run_store, args=(configs, should_stop))
        store_process.start()
        try:
            asyncio.run(measure_catalog(arguments.items, configs[0], not arguments.skip_rebuilds))
        finally:
            should_stop.set()
            store_process.join()


if __name__ == "__main__":
    main()
