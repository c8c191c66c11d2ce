"""An app on the Python SDK. It reads one JSON command a line, and answers each with one JSON line."""

import json
import sys
import time
from collections import deque
from operator import attrgetter
from random import Random

from splitrank.device import BackgroundRunner, Device, DeviceOptions, Observer, PrivacyLimits, SqliteStorage


class _ConstantJitter(Random):
    def random(self):
        return 0.5


class _UploadLog(Observer):
    """Each event is a Unix time, a kind, an upload identifier and that kind's values."""

    def __init__(self):
        self.device, self._events = None, deque()

    def _add_event(self, kind, upload_id, *values):
        self._events.append((time.time(), kind, upload_id.hex(), *values))

    def on_train(self, upload, *_):
        self._add_event("queued", upload.upload_id, upload.base_version, upload.kind, upload.payload.hex())

    def on_acknowledgment(self, upload_id):
        self._add_event(
            "acknowledged", upload_id, self.device.client.uploader.queue.receipts[-1].receipt.hex()
        )

    def on_upload_refusal(self, upload_id, refusal):
        self._add_event("refused", upload_id, refusal.code)

    def on_outcome(self, upload_id, outcome):
        self._add_event("outcome", upload_id, outcome.status, outcome.version)

    def pop_events(self, _):
        return [self._events.popleft() for _ in range(len(self._events))]


def browse_feed(device, is_active):
    durations = []

    def time_call(function, *arguments):
        start = time.thread_time()
        result = function(*arguments)
        durations.append(time.thread_time() - start)
        return result

    if is_active:
        for index in range(300):  # Fills the behaviour record.
            (device.hide_item if index % 10 else device.record_order)(f"sku-{700 + index}")
        time_call(device.record_view, "sku-1")
        time_call(device.hide_item, "sku-2")
        time_call(device.record_order, "sku-3")
    for _ in range(40 if is_active else 0):
        for index, tile in enumerate(time_call(device.get_next_tiles, 4)):
            time_call(device.record_dwell, tile, 3000 * index)
    tiles = time_call(device.get_next_tiles, 1)
    return {
        "is_reranked": [tile.is_reranked for tile in tiles],
        "image_urls": device.get_prefetch_urls(),
        "longest_call_seconds": max(durations),
    }


def list_tiles(device):
    """Return None without a slate, or if a response was installed meanwhile."""
    state, tiles = device.client.cache.state, device.get_next_tiles(40)
    if not tiles or device.client.cache.state is not state:
        return None
    rows = list(
        map(
            attrgetter("item_id", "title", "category", "brand", "image", "regular_price", "sale_price"), tiles
        )
    )
    cursor = state.model_version, state.catalog_revision, getattr(state, "detail_lag", 0)
    return *cursor, all(tile.is_reranked for tile in tiles), tiles[0].feature_space.hex(), rows


def main():
    urls, token, directory, has_consent, daily_epsilon = json.loads(sys.argv[1])
    limits, upload_log = PrivacyLimits(daily_epsilon=daily_epsilon), _UploadLog()
    options = DeviceOptions(privacy_limits=limits, random_source=_ConstantJitter(), observer=upload_log)
    storage = SqliteStorage(f"{directory}/feed.db")
    device = Device(gateways=urls, token=token, storage=storage, has_consent=has_consent, options=options)
    upload_log.device = device
    commands = {"browse_feed": browse_feed, "list_tiles": list_tiles, "pop_events": upload_log.pop_events}
    with BackgroundRunner(device, drain_timeout_seconds=0):
        for line in sys.stdin:
            name, *arguments = json.loads(line)
            result = commands[name](device, *arguments) if name in commands else getattr(device, name)()
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
