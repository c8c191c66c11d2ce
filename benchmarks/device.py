"""Device costs: event to new order, install, training and memory. Run: python -m benchmarks.device"""

import gc
import tempfile
import time
import tracemalloc
from pathlib import Path
from random import Random

import numpy as np

from fixtures.scripted_gateway import GATEWAYS, ScriptedGateway, VirtualClock, create_token
from splitrank.device import Device, DeviceOptions, MemoryStorage, PrivacyLimits, SqliteStorage
from splitrank.device.client import ProtocolClient
from splitrank.device.exchange import Response
from splitrank.device.pool import MAX_SLATE_COUNT

SESSION_COUNT = 200
EVENTS_PER_SESSION = 100
TILES_PER_ORDER = 2

clock = VirtualClock()
gateway = ScriptedGateway(clock)
options = DeviceOptions(clock=clock, privacy_limits=PrivacyLimits(daily_epsilon=1e9))


def create_client(client_type, storage):
    return client_type(
        gateways=GATEWAYS, token=create_token(), storage=storage, has_consent=True, options=options
    )


def install_slate(client):
    """Return the seconds that `client` takes to verify, store and activate its next slate."""
    clock.now += 100
    client.set_uploads_paused(True)
    client.request_sync()
    request = client.poll_request()
    response = Response(*gateway.answer(request.path, request.body), GATEWAYS[0])
    start_time = time.perf_counter()
    client.handle_response(request, response)
    return time.perf_counter() - start_time


def print_durations(label, durations):
    median, p99, maximum = 1000 * np.percentile(durations, [50, 99, 100])
    print(
        f"{label:<48} median {median:7.3f} ms  p99 {p99:7.3f} ms  max {maximum:7.3f} ms  n={len(durations)}"
    )


def measure_sessions():
    random = Random(0)
    order_durations, training_durations = [], []
    for _ in range(SESSION_COUNT):
        device = create_client(Device, MemoryStorage())
        for _ in range(MAX_SLATE_COUNT):
            install_slate(device.client)
        for tile in device.get_next_tiles(64):  # Fills both sequences of the history.
            device.record_tap(tile)
            device.record_skip(tile)
        device.start_session()
        tiles = device.get_next_tiles(TILES_PER_ORDER)
        for _ in range(EVENTS_PER_SESSION):
            dwell_ms = random.lognormvariate(6.8, 0.8)
            start_time = time.perf_counter()
            device.record_dwell(tiles[0], dwell_ms)
            tiles = device.get_next_tiles(TILES_PER_ORDER)
            order_durations.append(time.perf_counter() - start_time)
        start_time = time.perf_counter()
        device.end_session()
        training_durations.append(time.perf_counter() - start_time)
        assert tiles[0].is_reranked and len(device.client.uploader.queue.queued) == 1
    print_durations("event to new order (900 items, full history)", order_durations)
    print_durations(f"train, randomize, queue ({EVENTS_PER_SESSION} events)", training_durations)


def measure_installs(directory):
    for label, client in [
        ("install, protocol client, memory", create_client(ProtocolClient, MemoryStorage())),
        ("install, full device, memory", create_client(Device, MemoryStorage()).client),
        (
            "install, full device, SQLite",
            create_client(Device, SqliteStorage(directory / "device.db")).client,
        ),
    ]:
        print_durations(label, [install_slate(client) for _ in range(300)][MAX_SLATE_COUNT:])


def measure_memory():
    for client_type in (ProtocolClient, Device):
        tracemalloc.start()
        clients = [create_client(client_type, MemoryStorage()) for _ in range(20)]
        for client in clients * MAX_SLATE_COUNT:
            install_slate(getattr(client, "client", client))
        gc.collect()
        kib = tracemalloc.get_traced_memory()[0] / len(clients) / 1024
        print(f"memory of a {client_type.__name__} with a full pool: {kib:.0f} KiB")
        tracemalloc.stop()


if __name__ == "__main__":
    measure_sessions()
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_installs(Path(temporary_directory))
    measure_memory()
