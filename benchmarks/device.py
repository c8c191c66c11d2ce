"""Costs of a device with a full library. Run: python -m benchmarks.device [CATALOG_FILE]

Without a file, it uses a synthetic catalog. The server offers as many items as the SDK's defaults accept.
"""

import gc
import multiprocessing
import sys
import tempfile
import time
import tracemalloc
from pathlib import Path
from random import Random

import msgspec
import numpy as np

from fixtures.catalog import create_grown_model
from fixtures.scripted_gateway import GATEWAYS, VirtualClock, create_token
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.readers.files import read_catalog
from splitrank.device import Device, DeviceOptions, PrivacyLimits, SqliteStorage
from splitrank.device.exchange import Response
from splitrank.protocol.messages import SyncRequest
from splitrank.protocol.tables import MAX_SLOT_COUNT
from splitrank.protocol.tokens import TokenClaims
from splitrank.protocol.wire import decode_request
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig

SESSION_COUNT = 60
EVENTS_PER_SESSION = 250
TILES_PER_ORDER = 2


class CountingStorage(SqliteStorage):
    written_bytes = 0

    def commit(self, changes):
        self.written_bytes += sum(map(len, filter(None, changes.values())))
        super().commit(changes)


def create_device(storage):
    options = DeviceOptions(clock=VirtualClock(), privacy_limits=PrivacyLimits(daily_epsilon=1e9))
    return Device(gateways=GATEWAYS, token=create_token(), storage=storage, has_consent=True, options=options)


def sync_device(device, catalog):
    """Return the seconds that `device` takes to verify, store and activate the next response."""
    client, model = device.client, create_grown_model(catalog.feature_space)
    client.clock.now += 100
    client.request_sync()
    request = client.poll_request()
    claims = TokenClaims(bytes(16), b"", b"")
    body = catalog.answer_sync(decode_request(request.body, SyncRequest), claims, model)
    start_time = time.perf_counter()
    client.handle_response(request, Response(200, body, GATEWAYS[0]))
    assert not client.last_error, client.last_error
    return time.perf_counter() - start_time


def print_durations(label, durations):
    median, p99, maximum = 1000 * np.percentile(durations, [50, 99, 100])
    print(f"{label:<52} median {median:7.2f} ms  p99 {p99:7.2f}  max {maximum:7.2f}  n={len(durations)}")


def measure_sessions(device, catalog):
    random = Random(0)
    order_durations, training_durations = [], []
    while urls := device.get_prefetch_urls(is_metered=False):
        for url in urls:
            device.record_cached_image(url, 15_000)
    for tile in device.get_next_tiles(64):  # Fills both sequences of the history.
        device.record_tap(tile)
        device.record_skip(tile)
    for _ in range(SESSION_COUNT):
        device.start_session()
        tiles = device.get_next_tiles(TILES_PER_ORDER)
        sync_device(device, catalog)
        for _ in range(EVENTS_PER_SESSION):
            dwell_ms = random.lognormvariate(6.8, 0.8)
            start_time = time.perf_counter()
            device.record_dwell(tiles[0], dwell_ms)
            tiles = device.get_next_tiles(TILES_PER_ORDER)
            order_durations.append(time.perf_counter() - start_time)
        start_time = time.perf_counter()
        device.end_session()
        training_durations.append(time.perf_counter() - start_time)
    assert tiles[0].is_reranked and len(device.client.uploader.queue.queued) == SESSION_COUNT
    print_durations("event to new order", order_durations)
    print_durations(f"train, randomize and save after {EVENTS_PER_SESSION} events", training_durations)


def measure_installs(device, storage, catalog, items):
    random = Random(0)
    for change_count in (10, 1000):
        durations, storage.written_bytes = [], 0
        for index in range(20):
            changed_items = random.sample(items, min(change_count, len(items)))
            catalog.apply_changes(
                [msgspec.structs.replace(item, price=f"{index}.95") for item in changed_items]
            )
            durations.append(sync_device(device, catalog))
        kilobytes = storage.written_bytes // len(durations) // 1000
        print_durations(f"install after {change_count} price changes ({kilobytes} KB written)", durations)


def time_first_tile(path):
    start_time = time.perf_counter()
    device = create_device(SqliteStorage(path))
    device.start_session()
    assert device.get_next_tiles(1)[0].is_reranked
    return time.perf_counter() - start_time


def measure_memory(path, catalog):
    tracemalloc.start()
    device = create_device(SqliteStorage(path))
    device.get_next_tiles(100)
    sync_device(device, catalog)
    gc.collect()
    print("memory: {:.1f} MB, at most {:.1f} MB".format(*np.divide(tracemalloc.get_traced_memory(), 1e6)))
    tracemalloc.stop()


def measure_device(items, path):
    catalog, storage = LocalCatalog(items, slot_count=MAX_SLOT_COUNT), CountingStorage(path)
    device = create_device(storage)
    gc.freeze()  # The catalog's objects are not the device's, and would lengthen its garbage collections.
    print_durations("install during the fill", [sync_device(device, catalog) for _ in range(150)][:40])
    measure_sessions(device, catalog)
    measure_installs(device, storage, catalog, items)
    storage.close()
    megabytes = sum(each.stat().st_size for each in path.parent.iterdir()) / 1e6
    print(f"storage: {megabytes:.2f} MB for {device.client.cache.library.slot_count} slots")
    with multiprocessing.get_context("spawn").Pool(1, maxtasksperchild=1) as pool:
        print_durations(
            "first tile in a new process, after imports", pool.map(time_first_tile, [path] * 9, 1)
        )
    measure_memory(path, catalog)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        measure_device(
            read_catalog(Path(sys.argv[1])).items
            if sys.argv[1:]
            else SyntheticCatalog(CatalogConfig(item_count=80_000, category_count=1000), 0).create_items(),
            Path(directory) / "device.db",
        )
