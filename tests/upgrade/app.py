"""An app that runs on the Python SDK of either release. It prints one JSON line for each event."""

import json
import sys
import threading
import time
from contextlib import nullcontext
from random import Random

from splitrank.device import (
    BackgroundRunner,
    Device,
    DeviceOptions,
    Observer,
    PrivacyLimits,
    SqliteStorage,
    create_tls_context,
)
from splitrank.protocol.messages import OutcomeStatus

settings = json.loads(sys.argv[1])
event_types, output_lock = [], threading.Lock()


def print_event(event_type, **values):
    with output_lock:
        print(json.dumps({"type": event_type, **values}))
    event_types.append(event_type)


class EventPrinter(Observer):
    def on_install(self, cache):
        print_event("install")

    def on_train(self, upload, cache, clipped_delta):
        print_event("queued", uploadId=upload.upload_id.hex())

    def on_acknowledgment(self, upload_id):
        print_event("acknowledged", uploadId=upload_id.hex())

    def on_outcome(self, upload_id, outcome):
        status = OutcomeStatus(outcome.status).name.lower()
        print_event("outcome", uploadId=upload_id.hex(), status=status, version=outcome.version)


class BoundedRandom(Random):
    """With a model of 0.1.0, a draw below 0.1 selects a comparison. Each test chooses one of the cases."""

    def random(self):
        min_draw, max_draw = settings["drawRange"]
        return min_draw + (max_draw - min_draw) * super().random()


def wait_until(is_complete):
    deadline = time.monotonic() + settings["timeoutSeconds"]
    while not is_complete():
        if time.monotonic() > deadline:
            sys.exit(f"step {step} timed out: {device.client.last_error}")
        time.sleep(0.02)


device = Device(
    gateways=settings["gateways"],
    token=settings["token"],
    storage=SqliteStorage(settings["storagePath"]),
    has_consent=True,
    options=DeviceOptions(
        random_source=BoundedRandom(),
        observer=EventPrinter(),
        privacy_limits=PrivacyLimits(daily_epsilon=settings["dailyEpsilon"]),
    ),
)
with (
    BackgroundRunner(device, create_tls_context(settings["caPath"]))
    if settings["isOnline"]
    else nullcontext()
):
    for step in settings["steps"]:
        event_types.clear()
        if step == "sync":
            device.request_sync()
            wait_until(lambda: "install" in event_types)
        elif step == "fail_sync":
            device.request_sync()
            wait_until(lambda: device.client.last_error)
            print_event("error", error=device.client.last_error)
        elif step == "upload":
            device.allow_background_upload()
            wait_until(lambda: "acknowledged" in event_types)
        else:
            device.start_session()
            tiles = device.get_next_tiles(1000)
            print_event("tiles", tiles=[[t.item_id, t.category, t.price, t.is_reranked] for t in tiles])
            for tile in reversed(tiles) if step == "browse" else ():
                (device.record_tap if tile.category == settings["category"] else device.record_skip)(tile)
            device.end_session()
