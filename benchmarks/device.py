"""The Python SDK's costs with a full library. Run: python -m benchmarks.device --help"""

import gc
import multiprocessing
import tempfile
import time
import tracemalloc
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.device_scenario import (
    EVENTS_PER_SYNC,
    LARGEST_LIBRARY_BYTES,
    SYNCS_PER_SESSION,
    Shop,
    create_parser,
    draw_events,
)
from fixtures.scripted_gateway import GATEWAYS, VirtualClock, create_token
from splitrank.device import Device, DeviceOptions, PrivacyLimits, SqliteStorage
from splitrank.device.exchange import Response
from splitrank.device.runner import run_steps_in_background
from splitrank.protocol.messages import SyncRequest
from splitrank.protocol.steps import run_steps
from splitrank.protocol.wire import decode_request

SESSION_COUNT = 15
EVENTS_PER_SESSION = EVENTS_PER_SYNC * SYNCS_PER_SESSION
TILES_PER_ORDER = 2
IDLE_SECONDS = 0.016  # The CPU's caches go cold meanwhile, as they do between an app's events.


class CountingStorage(SqliteStorage):
    written_bytes = 0

    def commit(self, changes):
        self.written_bytes += sum(map(len, filter(None, changes.values())))
        super().commit(changes)


def create_device(storage, is_largest):
    limits = {"max_library_bytes": LARGEST_LIBRARY_BYTES} if is_largest else {}
    options = DeviceOptions(clock=VirtualClock(), privacy_limits=PrivacyLimits(daily_epsilon=1e9), **limits)
    return Device(gateways=GATEWAYS, token=create_token(), storage=storage, has_consent=True, options=options)


def sync_device(device, shop, run=run_steps):
    """Return the seconds that `device` takes to verify, store and activate the next response."""
    client = device.client
    client.clock.now += 100
    client.request_sync()
    request = client.poll_request()
    body = shop.answer_sync(decode_request(request.body, SyncRequest))
    start_time = time.perf_counter()
    run(client.handle_response_in_steps(request, Response(200, body, GATEWAYS[0])))
    assert not client.last_error, client.last_error
    seconds = time.perf_counter() - start_time
    client.clock.now += 2
    while client.packs.get_next_reference():
        request = client.poll_request()
        client.handle_response(request, Response(200, shop.read_pack(request.path), GATEWAYS[0]))
    return seconds


def print_durations(label, durations):
    median, p99, maximum = 1000 * np.percentile(durations, [50, 99, 100])
    print(f"{label:<52} median {median:7.2f} ms  p99 {p99:7.2f}  max {maximum:7.2f}  n={len(durations)}")


def fill_library(device, shop):
    durations, block_count = [], -1
    while block_count < (block_count := device.client.cache.library.block_count):
        durations.append(sync_device(device, shop, run_steps_in_background))
    print_durations("install during the fill", durations)


def cache_images(device):
    byte_counts = {}
    while urls := device.get_prefetch_urls(is_metered=False):
        for url in urls:
            device.record_cached_image(url, byte_counts.setdefault(url, 15_000))
    return byte_counts


def record_event(device, tile, kind, dwell_ms):
    if kind == "dwell":
        device.record_dwell(tile, dwell_ms)
    elif kind == "tap":
        device.record_tap(tile)
    elif kind == "view":
        device.record_view(tile.item_id)
    else:
        device.hide_item(tile.item_id)


def time_event(device, tile, event):
    start_time = time.perf_counter()
    record_event(device, tile, *event)
    tiles = device.get_next_tiles(TILES_PER_ORDER)
    return time.perf_counter() - start_time, tiles


def measure_fill(device, shop):
    """Fill the library on another thread, as BackgroundRunner does. An event's wait for the GIL counts."""
    sync_device(device, shop)
    durations, events, tiles = [], iter(draw_events(100_000)), device.get_next_tiles(TILES_PER_ORDER)
    with ThreadPoolExecutor(1) as executor:
        fill = executor.submit(fill_library, device, shop)
        while not fill.done():
            due_time = time.perf_counter() + IDLE_SECONDS
            time.sleep(IDLE_SECONDS)
            _, tiles = time_event(device, tiles[0], next(events))
            durations.append(time.perf_counter() - due_time)
    fill.result()
    print_durations("event to new order during the fill", durations)


def measure_sessions(device, shop):
    durations, events = defaultdict(list), iter(draw_events(SESSION_COUNT * EVENTS_PER_SESSION))
    for tile in device.get_next_tiles(64):  # Fills both sequences of the history.
        device.record_tap(tile)
        device.record_skip(tile)
        device.hide_item(tile.item_id)
    for _ in range(SESSION_COUNT):
        device.start_session()
        tiles = device.get_next_tiles(TILES_PER_ORDER)
        for index in range(EVENTS_PER_SESSION):
            if follows_sync := index % EVENTS_PER_SYNC == 0:
                shop.change_prices(200)
                sync_device(device, shop)
            time.sleep(IDLE_SECONDS)
            seconds, tiles = time_event(device, tiles[0], next(events))
            durations["event to new order"].append(seconds)
            if follows_sync:
                durations["the same, first after an install"].append(seconds)
        start_time = time.perf_counter()
        device.end_session()
        durations["train, randomize and save"].append(time.perf_counter() - start_time)
    assert tiles[0].is_reranked and len(device.client.uploader.queue.queued) == SESSION_COUNT
    for label, values in durations.items():
        print_durations(label, values)


def measure_installs(device, storage, shop):
    for change_count in (10, 1000):
        durations, storage.written_bytes = [], 0
        for _ in range(20):
            shop.change_prices(change_count)
            durations.append(sync_device(device, shop))
        kilobytes = storage.written_bytes // len(durations) // 1000
        print_durations(f"install after {change_count} price changes ({kilobytes} KB written)", durations)


def time_first_tile(path, is_largest, image_sizes):
    start_time = time.perf_counter()
    device = create_device(SqliteStorage(path), is_largest)
    device.set_cached_images(image_sizes)
    device.start_session()
    assert device.get_next_tiles(1)[0].is_reranked
    return time.perf_counter() - start_time


def measure_memory(path, is_largest, shop):
    tracemalloc.start()
    device = create_device(SqliteStorage(path), is_largest)
    device.get_next_tiles(100)
    sync_device(device, shop)
    gc.collect()
    print("memory: {:.1f} MB, at most {:.1f} MB".format(*np.divide(tracemalloc.get_traced_memory(), 1e6)))
    tracemalloc.stop()


def measure_device(shop, path, is_largest):
    storage = CountingStorage(path)
    storage.previews.load()
    storage.previews.commit({f"{index}.pack": pack for index, pack in enumerate(shop.preview_packs)})
    device = create_device(storage, is_largest)
    gc.freeze()  # The catalog's objects are not the device's, and would lengthen its garbage collections.
    device.set_metered(False)
    measure_fill(device, shop)
    image_sizes = cache_images(device)
    measure_sessions(device, shop)
    measure_installs(device, storage, shop)
    storage.close()
    megabytes = sum(each.stat().st_size for each in path.parent.iterdir()) / 1e6
    print(f"storage: {megabytes:.2f} MB for {device.client.cache.library.slot_count} slots")
    with multiprocessing.get_context("spawn").Pool(1, maxtasksperchild=1) as pool:
        durations = pool.starmap(time_first_tile, [(path, is_largest, image_sizes)] * 9, 1)
    print_durations("first tile in a new process, after imports", durations)
    measure_memory(path, is_largest, shop)


if __name__ == "__main__":
    arguments = create_parser(__doc__).parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measure_device(Shop(arguments), Path(directory) / "device.db", arguments.largest)
