"""Time a backup and a restore of a store whose bulk is files, against a plain copy of those files.

    python -m benchmarks.backup --gibibytes 2 --node-count 3

The plain copy is `cp -r` and `sync`, once for the backup and once for each node of the restore, because all
nodes share this machine's disk. Every source is dropped from the page cache first.
"""

import argparse
import asyncio
import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from fixtures.cluster import create_items
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.files.client import FileStore

FILE_BYTES = 8 << 20


def ignore_progress(stage, fraction):
    pass


def evict_pages(*paths):
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def measure_seconds(seconds, name):
    start_time = time.perf_counter()
    yield
    seconds[name] = time.perf_counter() - start_time


async def run_benchmark(directory, file_count, node_count):
    seconds, backup_path, content = {}, directory / "backup", os.urandom(FILE_BYTES)
    async with (
        LocalCluster.create(directory / "old", node_count=node_count) as cluster,
        open_operator(cluster.config) as operator,
    ):
        await operator.import_catalog(create_items())
        files = FileStore(operator.stores.control)
        entries = [await files.put_file(f"benchmark/{index}", content) for index in range(file_count)]
        paths = [files.get_local_path(entry) for entry in entries]
        evict_pages(*paths)
        with measure_seconds(seconds, "copy"):
            subprocess.run(["cp", "-r", "--reflink=never", paths[0].parent, directory / "copy"], check=True)
            subprocess.run(["sync", *(directory / "copy").iterdir()], check=True)
        shutil.rmtree(directory / "copy")
        evict_pages(*paths)
        with measure_seconds(seconds, "backup"):
            await create_backup(operator, backup_path, ignore_progress)
    shutil.rmtree(directory / "old", ignore_errors=True)
    async with (
        LocalCluster.create(directory / "new", node_count=node_count) as cluster,
        open_operator(cluster.config) as operator,
    ):
        evict_pages(backup_path)
        with measure_seconds(seconds, "restore"):
            await restore_backup(operator, backup_path, ignore_progress)
        restored = await FileStore(operator.stores.control).list_entries(
            "benchmark/", "benchmark0", file_count
        )
        assert [entry.digest for entry in restored] == [entry.digest for entry in entries]
    print(", ".join(f"{name} {value:.2f} s" for name, value in seconds.items()))
    print(f"backup: {seconds['backup'] / seconds['copy']:.2f} copies")
    print(f"restore: {seconds['restore'] / seconds['copy'] / node_count:.2f} copies a node")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gibibytes", type=float, default=2.0)
    parser.add_argument("--node-count", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        file_count = int(arguments.gibibytes * 2**30 / FILE_BYTES)
        asyncio.run(run_benchmark(Path(directory), file_count, arguments.node_count))


if __name__ == "__main__":
    main()
