"""Time, memory and store size of the catalog, and what its changes cost a gateway worker's event loop.

python -m benchmarks.catalog --items 1000000 [--etcd]
"""

import argparse
import asyncio
import contextlib
import gc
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

from fixtures.catalog import DATAGRAM_LIMIT, create_model
from splitrank.candidates.assembler import SyncAssembler
from splitrank.candidates.encoding_budget import EncodingPendingError
from splitrank.candidates.pack_listing import PackLister
from splitrank.candidates.replica import CatalogReplica
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.writer import CatalogWriter
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.store_node import run_store_services
from splitrank.config.node import NodeConfig
from splitrank.membership.connections import open_stores
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.messages import MAX_PACK_BYTES, SyncRequest
from splitrank.protocol.tokens import TokenClaims
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig
from splitrank.store.interface import StoreUnavailableError

REQUEST_COUNT = 100_000
SYNCS_PER_SECOND = 2000
_PROCESSES = multiprocessing.get_context("spawn")
_Result = TypeVar("_Result")


async def follow_catalog(config: NodeConfig, connection: Connection, all_claims: list[TokenClaims]) -> None:
    """Act as a gateway worker with an empty disk, and report on request.

    Four syncs in five follow one 45 to 75 s earlier, and the others one at any earlier time.
    One in seven fills its library.
    """
    replica = CatalogReplica((await open_stores(config)).control, config.data_directory / "gateway")
    task, rng = asyncio.create_task(replica.run()), random.Random(1)
    answer_sync = SyncAssembler(PackLister(replica.packs)).answer_sync
    index = model = expected = None
    revisions, durations, sizes, stalls = [], [], [], []  # `revisions` has one element for each sync.
    gc.freeze()
    while True:
        start = time.thread_time()
        await asyncio.sleep(2 / SYNCS_PER_SECOND)
        for claims in rng.choices(all_claims, k=2) if index else ():
            revisions.append(index.revision)
            age = (
                rng.uniform(45, 75) * SYNCS_PER_SECOND
                if rng.random() < 0.8
                else rng.random() * len(revisions)
            )
            block_count = 255 if rng.random() > 1 / 7 else rng.randrange(100)
            request = SyncRequest(
                token=b"",
                model_version=1,
                feature_space=index.feature_space,
                slate_counter=len(revisions),
                library_id=index.state.catalog_id + claims.region,
                catalog_revision=revisions[max(len(revisions) - 1 - int(age), 0)],
                block_count=block_count,
                vector_block_count=block_count,
                max_pack_bytes=MAX_PACK_BYTES,
            )
            sync_start = time.thread_time()
            with contextlib.suppress(EncodingPendingError):
                inputs = request, claims, model, b"", int(time.time()), DATAGRAM_LIMIT
                size = len(answer_sync(index, *inputs))
                sizes += [size] * (block_count == 255)
            durations.append(time.thread_time() - sync_start)
        stalls.append(time.thread_time() - start)
        if not expected and len(stalls) % 16 == 0 and connection.poll():
            if (expected := connection.recv()) is None:
                break
            request_time, delay = time.perf_counter(), None
        if expected and (latest := replica.get_index(expected[0])) and latest.revision >= expected[1]:
            if delay is None:
                index, model, delay = latest, create_model(expected[0]), time.perf_counter() - request_time
            if time.perf_counter() > request_time + delay + 5:
                start = time.thread_time()
                request = replace(
                    request, catalog_revision=index.revision, block_count=255, vector_block_count=255
                )
                for claims in all_claims:
                    answer_sync(index, request, claims, model, b"", 0, DATAGRAM_LIMIT)
                saturated_cost = (time.thread_time() - start) / len(all_claims)
                memory = psutil.Process().memory_info()
                connection.send(
                    f"served after {delay:.2f} s, longest stall {max(stalls) * 1e3:.1f} CPU ms, "
                    f"sync median {np.median(durations) * 1e6:.1f} µs "
                    f"and mean {np.mean(durations) * 1e6:.1f} µs, "
                    f"{saturated_cost * 1e6:.1f} µs without pauses, "
                    f"{np.mean(sizes):.0f} B with a full library, "
                    f"private {(memory.rss - memory.shared) >> 20} MiB, mapped {memory.shared >> 20} MiB"
                )
                expected, durations, sizes, stalls = None, [], [], []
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

    async def apply_single_changes() -> None:
        """200 requests a second for 90 s. An item's chance is inversely proportional to its sales rank."""
        chosen = rng.choices(items, [1 / item.sales_rank for item in items], k=18_000)
        async with asyncio.TaskGroup() as tasks:
            start = time.monotonic()
            for count, item in enumerate(chosen):
                await asyncio.sleep(start + count / 200 - time.monotonic())
                values = {"price": f"{rng.randrange(200)}.99"} if count % 2 else {"available": count % 6 > 0}
                tasks.create_task(writer.apply_changes([ItemPatch(item.item_id, values)], []))

    try:
        await measure_step("first import", writer.import_items(items))
        summary = await writer.get_summary()
        await measure_step("100 changes of 9 items", apply_small_changes())
        await measure_step("one change of 1% of the items", apply_mixed_changes(item_count // 300, 1000))
        await measure_step("200 changes a second", apply_single_changes())
        best_sellers = [item for item in items if item.sales_rank <= 50_000]
        sale = [
            ItemPatch(item.item_id, {"sale_price": f"{0.8 * float(item.price):.2f}"}) for item in best_sellers
        ]
        await measure_step("sale of the 50,000 best sellers", writer.apply_changes(sale, []))
        purchases = rng.choices(items, [1 / (100 + item.sales_rank) for item in items], k=item_count)
        orders = [(str(index // 3), item.item_id) for index, item in enumerate(purchases)]
        await measure_step("order history of one purchase for each item", writer.import_orders(orders))
        await measure_step("planning libraries", writer.plan_libraries(8))
        weights = create_initial_weights()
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
