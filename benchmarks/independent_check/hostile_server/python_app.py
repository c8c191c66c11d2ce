"""An app on the Python SDK. It reads one JSON command a line, and answers each with one JSON line."""

import json
import sys
import time
from random import Random

from splitrank.device import BackgroundRunner, Device, DeviceOptions, PrivacyLimits, SqliteStorage


class _ConstantJitter(Random):
    def random(self):
        return 0.5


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


def main():
    url, token, directory, has_consent, daily_epsilon = json.loads(sys.argv[1])
    limits = PrivacyLimits(daily_epsilon=daily_epsilon)
    options = DeviceOptions(privacy_limits=limits, random_source=_ConstantJitter())
    storage = SqliteStorage(f"{directory}/feed.db")
    device = Device(gateways=[url], token=token, storage=storage, has_consent=has_consent, options=options)
    with BackgroundRunner(device, drain_timeout_seconds=0):
        for line in sys.stdin:
            name, *arguments = json.loads(line)
            result = browse_feed(device, *arguments) if name == "browse_feed" else getattr(device, name)()
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
