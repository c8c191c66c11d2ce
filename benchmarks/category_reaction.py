"""How often a dwell brings its category, on devices that filled their library from a running cluster.

After three skips of another category and one dwell, 3 of the next 12 tiles should have the dwell's category.
Run: python -m benchmarks.category_reaction CATALOG_FILE
"""

import argparse
import asyncio
import contextlib
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from random import Random

from fixtures.cluster import run_cluster
from splitrank.catalog.readers.files import read_catalog
from splitrank.device import Device, DeviceOptions, MemoryStorage
from splitrank.device.runner import ClientRunner
from splitrank.device.transport import Transport

MIN_CATEGORY_SIZE = 10


async def fill_library(device, has_one_sync):
    with contextlib.closing(ClientRunner(device.client, Transport())) as runner:
        while not 0 < (state := device.client.cache.state).block_count == state.total_block_count:
            if has_one_sync and state.slate_counter:
                return
            if state.slate_counter > 200:
                raise RuntimeError(f"the library did not fill: {state}")
            device.request_sync()
            await runner.wait_until_idle()


def count_related_tiles(device, skipped_tiles, target, random):
    """Scroll for a while with mixed events, and then return the result of one trial."""
    device.end_session()
    device.start_session()
    device.hide_item(target.item_id)  # It is from an earlier session, so it could be returned again.
    for _ in range(random.randrange(6)):
        for tile in device.get_next_tiles(4):
            device.record_dwell(tile, random.lognormvariate(6.3, 1.0))
    for tile in skipped_tiles:
        device.record_skip(tile)
    device.record_dwell(target, 6000)
    count = sum(tile.category == target.category for _ in range(3) for tile in device.get_next_tiles(4))
    device.unhide_item(target.item_id)
    return count


async def measure_reactions(arguments, directory):
    items = read_catalog(arguments.catalog).items
    sizes = Counter(item.category for item in items)
    pass_counts = {category: 0 for category, size in sizes.items() if size >= MIN_CATEGORY_SIZE}
    random = Random(arguments.seed)
    async with run_cluster(directory, items) as (cluster, operator):
        for index in range(arguments.devices):
            token = operator.issue_token(f"device-{arguments.seed}-{index}")
            options = DeviceOptions(metered_daily_pack_bytes=0) if arguments.first_sync else DeviceOptions()
            device = Device(gateways=cluster.gateways, token=token, storage=MemoryStorage(), options=options)
            await fill_library(device, arguments.first_sync)
            if not index:  # Every device has this library, so its tiles serve as targets for all.
                tiles = defaultdict(list)
                for tile in device.get_next_tiles(len(items)):
                    tiles[tile.category].append(tile)
                sync_count = device.client.cache.state.slate_counter
                print(f"{sum(map(len, tiles.values()))} of {len(items)} items after {sync_count} syncs")
                skipped = [tile for name in tiles if name.endswith(arguments.skipped) for tile in tiles[name]]
            for category in filter(tiles.get, pass_counts):
                trial = random.sample(skipped, 3), random.choice(tiles[category]), random
                pass_counts[category] += count_related_tiles(device, *trial) >= 3
    for category, count in pass_counts.items():
        if category.endswith(arguments.target) or count < arguments.devices:
            print(f"{category}: {count} of {arguments.devices} devices")
    print(f"{sum(pass_counts.values()) / len(pass_counts) / arguments.devices:.1%} of all trials passed")
    print(f"lowest of {len(pass_counts)} categories: {min(pass_counts.values())} of {arguments.devices}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("--devices", type=int, default=40)
    parser.add_argument(
        "--first-sync", action="store_true", help="use devices that have synced once, without packs"
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--skipped", default="Sports Shoes", help="the end of the skipped category's name")
    parser.add_argument("--target", default="Rain Jacket", help="the end of a category's name to report")
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(measure_reactions(parser.parse_args(), Path(temporary_directory)))
