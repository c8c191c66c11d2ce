"""The share of tiles with a picture, through both SDKs and a running node, on a metered network.

A first session scrolls a row of four tiles every half second for a minute, and shows interest in a rare
category every 10 s. Then the device syncs once on each of seven days. No photo is prefetched.
Run: python -m benchmarks.pictures CATALOG_FILE
"""

import argparse
import asyncio
import json
import statistics
import subprocess
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from random import Random

from msgspec.structs import replace

from fixtures.cluster import run_cluster
from fixtures.image_host import LOOPBACK_LIMITS, serve_images
from splitrank.catalog.readers.files import read_catalog
from splitrank.demo.storefront.server import STATIC_DIRECTORY
from splitrank.device import BackgroundRunner, Device, DeviceOptions, MemoryStorage
from splitrank.device.clock import Clock
from splitrank.previews.publishing import publish_previews

COMMAND = ["node", Path(__file__).parents[1] / "sdk/typescript/benchmark/pictures.js"]
RARE_CATEGORY_SIZES = range(10, 50)
VISIT_SECONDS = 5


class DayClock(Clock):
    day_count = 0

    def get_unix_time(self):
        return super().get_unix_time() + 86400 * self.day_count


async def run_python_device(cluster, token, rare_items, random):
    options, results = DeviceOptions(clock=DayClock()), defaultdict(list)
    device = Device(gateways=cluster.gateway_urls, token=token, storage=MemoryStorage(), options=options)

    async def scroll_rows(name, row_count, pause_seconds):
        for row in range(row_count):
            if row % 20 == 10:
                item_id, category = random.choice(rare_items)
                device.record_view(item_id, category=category)
            await asyncio.sleep(pause_seconds)
            for tile in device.get_next_tiles(4):
                device.record_dwell(tile, random.lognormvariate(6.3, 1.0))
                for key in (name, f"{name}, rare")[: 1 + (10 <= row % 20 < 13)]:
                    results[key].append(int(bool(tile.preview)))

    with BackgroundRunner(device):
        device.start_session()
        await asyncio.to_thread(device.wait_for_slate, 60)
        device.get_next_tiles(8)  # The first screen.
        await scroll_rows("first session", 120, 0.5)
        for options.clock.day_count in range(7):
            device.request_sync()
            await asyncio.sleep(VISIT_SECONDS)
        await scroll_rows("week", 100, 0)
    return results


async def run_typescript_devices(cluster, operator, device_count, rare_items, row_count=120, day_count=7):
    settings = {
        "bundle": str(STATIC_DIRECTORY / "splitrank.js"),
        "gateways": cluster.gateway_urls,
        "tokens": [operator.issue_token(f"typescript-{index}") for index in range(device_count)],
        "rareItems": rare_items,
        "rowCount": row_count,
        "dayCount": day_count,
        "visitSeconds": VISIT_SECONDS,
    }
    return json.loads(
        await asyncio.to_thread(subprocess.check_output, COMMAND, input=json.dumps(settings).encode())
    )


async def measure_shares(arguments, directory):
    async with serve_images() as host:
        items = [
            replace(each, image=f"{host.url}/photos/{each.item_id}")
            for each in read_catalog(arguments.catalog).items
        ]
        sizes = Counter(item.category for item in items)
        rare_items = [
            (each.item_id, each.category) for each in items if sizes[each.category] in RARE_CATEGORY_SIZES
        ]
        async with run_cluster(directory, items) as (cluster, operator):
            report = await publish_previews(operator, limits=LOOPBACK_LIMITS)
            print(
                f"{report.preview_count} previews, {report.byte_count / report.preview_count:.0f} bytes each"
            )
            await asyncio.sleep(3)
            python_devices = (
                run_python_device(cluster, operator.issue_token(f"python-{index}"), rare_items, Random(index))
                for index in range(arguments.devices)
            )
            results = await asyncio.gather(
                asyncio.gather(*python_devices),
                run_typescript_devices(cluster, operator, arguments.devices, rare_items),
            )
    for sdk_name, devices in zip(("Python", "TypeScript"), results, strict=True):
        shares = {
            key: statistics.fmean(value for each in devices for value in each[key]) for key in devices[0]
        }
        print(sdk_name, "; ".join(f"{key}: {share:.1%}" for key, share in shares.items()))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("--devices", type=int, default=6)
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(measure_shares(parser.parse_args(), Path(temporary_directory)))
