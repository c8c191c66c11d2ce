"""Time and memory of a file's import, its repetition, and changes in one region, with a store on SQLite.

python -m benchmarks.catalog_imports [--items 100000] [--regions 50] [--distinct-prices] [--file REUSED]
"""

import argparse
import asyncio
import csv
import gzip
import multiprocessing
import os
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from operator import attrgetter
from pathlib import Path

import numpy as np
import psutil

from benchmarks.serving.cluster import FIRST_ITEM_ID, ITEM_FIELDS, create_catalog
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.readers.file_imports import ImportChecks, read_import
from splitrank.catalog.readers.options import CatalogOptions
from splitrank.catalog.writer import CatalogWriter
from splitrank.runtime.workers import start_processes
from splitrank.store.sqlite import SqliteStore


def write_catalog(path: Path, item_count: int, region_count: int, has_distinct_prices: bool) -> None:
    """Every item has a price in each region: a conversion of its default price, or a random one."""
    rng = np.random.default_rng(1)
    catalog, get_fields = create_catalog(item_count), attrgetter(*ITEM_FIELDS)
    with gzip.open(path, "wt", compresslevel=1, newline="") as file:
        writer = csv.writer(file)
        writer.writerow([*ITEM_FIELDS, *(f"offers.R{index}.price" for index in range(region_count))])
        for start in range(0, item_count, 100_000):
            for item in catalog.create_items(np.arange(start, min(start + 100_000, item_count))):
                factors = 1.01 + (
                    rng.random(region_count) if has_distinct_prices else np.arange(region_count) / 100
                )
                writer.writerow([*get_fields(item), *(f"{each:.2f}" for each in float(item.price) * factors)])


def measure_memory() -> int:
    """Return the bytes of all processes, without mapped files, which the kernel can evict."""
    sizes = []
    for pid in (os.getpid(), *(each.pid for each in multiprocessing.active_children())):
        with suppress(psutil.NoSuchProcess):
            memory = psutil.Process(pid).memory_info()
            sizes.append(memory.rss - memory.shared)
    return sum(sizes)


def report_progress(stage: str, _fraction: float) -> None:
    print(f"  {time.strftime('%X')} {stage}: {measure_memory() >> 20} MiB", flush=True)


@contextmanager
def measure_stage(name: str) -> Iterator[None]:
    start_time, start_cpu_time = time.monotonic(), sum(os.times()[:4])
    sizes, has_ended = [measure_memory()], threading.Event()

    def sample_memory() -> None:
        while not has_ended.wait(0.1):
            sizes.append(measure_memory())

    threading.Thread(target=sample_memory, daemon=True).start()
    yield
    has_ended.set()
    print(
        f"{name}: {time.monotonic() - start_time:.2f} s, {sum(os.times()[:4]) - start_cpu_time:.2f} CPU s,"
        f" at most {max(sizes) >> 20} MiB",
        flush=True,
    )


async def measure_catalog(directory: Path, path: Path, item_count: int, has_regions: bool) -> None:
    store = SqliteStore(directory / "store.sqlite3")
    writer = CatalogWriter(store, directory / "cache")
    for name in ("first import", "unchanged import"):
        with measure_stage(name), start_processes(directory) as workers:
            source = read_import(path, CatalogOptions(), ImportChecks(), workers, print)
            report_progress("Read", 0)
            await writer.import_items(source, report_progress)
            del source

    def create_sale(index: int) -> ItemPatch:
        sale = {"sale_price": "0.50"}
        return ItemPatch(str(FIRST_ITEM_ID + index), {"offers": {"R0": sale}} if has_regions else sale)

    indexes = np.random.default_rng(1).permutation(item_count).tolist()
    with measure_stage("200 single changes"):
        for index in indexes[:200]:
            await writer.apply_changes([create_sale(index)], [])
    patches = list(map(create_sale, indexes[200:50_200]))
    with measure_stage(f"sale of {len(patches)} items"):
        await writer.apply_changes(patches, [])
    await store.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=100_000)
    parser.add_argument("--regions", type=int, default=50)
    parser.add_argument("--distinct-prices", action="store_true")
    parser.add_argument("--file", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        if not (path := arguments.file or Path(name) / "catalog.csv.gz").exists():
            write_catalog(path, arguments.items, arguments.regions, arguments.distinct_prices)
        asyncio.run(measure_catalog(Path(name), path, arguments.items, arguments.regions > 0))


if __name__ == "__main__":
    main()
