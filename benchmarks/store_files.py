"""Catalog blobs as chunks and as files, and the refill of an empty disk, on three local nodes.

Usage: python -m benchmarks.store_files [BLOB_MEBIBYTES [FILE_COUNT]]
"""

import asyncio
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from splitrank.catalog.blobs import PENDING, BlobStore, delete_blob
from splitrank.cluster.launcher import LocalCluster
from splitrank.files.client import FileStore
from splitrank.membership.connections import open_stores
from splitrank.membership.placement import get_files_directory
from splitrank.simulation.server_faults.injector import ServerFaults
from splitrank.store.interface import Store

_FILE_BYTES = 8 << 20
_REPETITION_COUNT = 3


def measure_cpu_seconds(cluster: LocalCluster) -> float:
    processes = [process for node in cluster.nodes for process in node.list_processes()]
    return time.process_time() + sum(sum(process.cpu_times()[:2]) for process in processes)


async def measure_blob(cluster: LocalCluster, store: Store, directory: Path, content: bytes) -> str:
    latencies = []

    async def commit_repeatedly() -> None:
        while True:
            start_time = time.monotonic()
            await store.commit(expected={}, puts={"benchmark": b""})
            latencies.append(time.monotonic() - start_time)
            await asyncio.sleep(0.02)

    committer = asyncio.create_task(commit_repeatedly())
    start_time, start_cpu_seconds = time.monotonic(), measure_cpu_seconds(cluster)
    reference = await BlobStore(store, directory).put_blob(content)
    seconds, cpu_seconds = time.monotonic() - start_time, measure_cpu_seconds(cluster) - start_cpu_seconds
    committer.cancel()
    await delete_blob(store, reference.marker_key, PENDING)
    return f"{seconds:.2f} s, {cpu_seconds:.2f} s of CPU time, slowest other commit {max(latencies):.3f} s"


async def measure_refill(faults: ServerFaults, file_count: int) -> str:
    source, directory = (get_files_directory(machine.node.config, 0) for machine in faults.machines[1:])
    async with faults.machines[2].keep_stopped():
        faults.machines[2].erase_disk()
        directory.parent.mkdir(parents=True)
        start_time = time.monotonic()
        subprocess.run(["cp", "-r", "--reflink=never", source, directory], check=True)
        subprocess.run(["sync", *directory.iterdir()], check=True)
        copy_seconds = time.monotonic() - start_time
        shutil.rmtree(directory.parent)
    while not list(directory.glob("test*")):
        await asyncio.sleep(0.01)
    start_time = time.monotonic()
    while sum(path.suffix != ".tmp" for path in directory.glob("test*")) < file_count:
        await asyncio.sleep(0.05)
    return f"{time.monotonic() - start_time:.2f} s, against {copy_seconds:.2f} s for a synchronized copy"


async def main(blob_mebibytes: int = 64, file_count: int = 64) -> None:
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        settings = {"gateway": {"worker_count": 1}}
        faults = ServerFaults(directory / "cluster", node_count=3, kinds=(), settings=settings)
        await stack.enter_async_context(faults)
        store = (await stack.enter_async_context(await open_stores(faults.cluster.config))).control
        await faults.procedures.wait_for_store()
        content = os.urandom(blob_mebibytes << 20)
        for kind, BlobStore.min_file_bytes in [("file", 0), ("chunks", sys.maxsize)] * _REPETITION_COUNT:
            await asyncio.sleep(5)
            print(f"{kind}: {await measure_blob(faults.cluster, store, directory / 'cache', content)}")
        for index in range(file_count):
            await FileStore(store).put_file(f"test/{index}", os.urandom(_FILE_BYTES))
        await FileStore(store).purge_files()
        for _ in range(_REPETITION_COUNT):
            await faults.procedures.wait_for_store()
            print(f"refill of {file_count} files of 8 MiB: {await measure_refill(faults, file_count)}")


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
