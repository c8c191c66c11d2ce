"""The cost of a long list of erased devices: `python -m benchmarks.erasures --devices 1000000`."""

import argparse
import asyncio
import os
import tempfile
import time
import tracemalloc
from pathlib import Path

from fixtures.aggregation import create_table, create_upload
from fixtures.cluster import run_cluster
from splitrank.access.revocations import RevocationFollower, record_erasures
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.revoked_devices import RevokedDevices


async def print_duration(label, awaitable):
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    await awaitable
    seconds, cpu_seconds = time.perf_counter() - start_time, time.process_time() - start_cpu_time
    print(f"{label}: {1000 * seconds:,.1f} ms, CPU {1000 * cpu_seconds:,.1f} ms")


async def measure_erasures(directory, device_count):
    async with run_cluster(directory, settings={"store": {"backend": "etcd"}}) as (cluster, operator):
        stores, uploads = operator.stores, create_table([create_upload() for _ in range(1000)])
        device_ids = [os.urandom(16) for _ in range(device_count)]
        await print_duration(
            "fill the list", record_erasures(operator.get_access_records(stores), device_ids, 30)
        )
        await print_duration("erase 10,000", operator.erase_devices([f"a{index}" for index in range(10_000)]))
        worker = RevocationFollower(stores.control)
        aggregator = RevokedDevices(ShardLog(stores, 0), cluster.config.aggregation.shard_count)

        async def refresh_aggregator():
            aggregator.barrier = None
            await aggregator.follow_barrier()
            await aggregator.find_rows(uploads)

        followers = {"worker": worker.refresh, "shard": refresh_aggregator}
        for name, refresh in followers.items():
            tracemalloc.start()
            await print_duration(f"{name}, first load (traced)", refresh())
            print(f"{name}, memory: {tracemalloc.get_traced_memory()[0] / 1e6:.2f} MB")
            tracemalloc.stop()
        for index in range(3):
            await print_duration("erase 1", operator.erase_devices([f"b{index}"]))
            for name, refresh in followers.items():
                await print_duration(f"{name}, update", refresh())
        await print_duration("look up 1,000 uploads", aggregator.find_rows(uploads))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=1_000_000)
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(measure_erasures(Path(temporary_directory), parser.parse_args().devices))
