"""An event's time, the first tile's time and the memory of a native host, with a full library and campaigns.

Run `make android-driver ios-driver`, and then: python -m benchmarks.device_native android ios
"""

import argparse
import asyncio
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import psutil

from fixtures.cluster import create_items, run_cluster
from fixtures.native_app import NativeApp, run_app

ITEM_COUNT = 30_000
EVENT_COUNT = 600
ACTIONS = "boost", "bury", "boost", "pin"
CAMPAIGN_ITEM_COUNT = 125


async def time_first_tile(app: NativeApp, gateway_urls: Sequence[str], token: str) -> float:
    """Return the milliseconds to open the device and get its first tiles."""
    start_time = time.perf_counter()
    await app.open_device(gateway_urls, token)
    await app.call("getNextTiles", count=4)
    return 1000 * (time.perf_counter() - start_time)


async def measure_host(host: str, directory: Path) -> None:
    settings = {"gateway": {"sync_interval_seconds": 1}}
    async with run_cluster(directory / "cluster", create_items(ITEM_COUNT), settings=settings) as (
        cluster,
        operator,
    ):
        for index, action in enumerate(ACTIONS):  # The boosts place one tile in six.
            item_ids = [f"item-{number}" for number in range(index, 10_000, 10_000 // CAMPAIGN_ITEM_COUNT)]
            placement = {"boost": {"interval": 12}, "pin": {"positions": [4, 52]}}.get(action, {})
            await operator.set_campaign(f"campaign-{index}", item_ids=item_ids, action=action, **placement)
        gateway_urls, token = cluster.gateway_urls, operator.issue_token("phone")
        async with run_app(host, directory / "app") as app:
            await app.open_device(gateway_urls, token)
            await app.fill_library()
            await app.call("close")
    async with run_app(host, directory / "app", checks_jni=False) as app:
        await app.set_state(is_in_foreground=True)
        process = psutil.Process(app.process.pid)
        initial_memory = process.memory_info()
        first_tile_ms = await time_first_tile(app, gateway_urls, token)
        await app.call("enableSessions")
        medians_ms, p99s_ms = np.percentile(await app.call("timeEvents", count=EVENT_COUNT), [50, 99], axis=0)
        memory = process.memory_info()
        await app.call("close")
        reopening_ms = await time_first_tile(app, gateway_urls, token)  # The runtime's code is now loaded.
    added_megabytes = (memory.rss - initial_memory.rss) / 1e6
    shared_megabytes = (memory.shared - initial_memory.shared) / 1e6
    print(
        f"{host}: event {medians_ms[0]:.2f} ms, p99 {p99s_ms[0]:.2f} ms;"
        f" CPU time {medians_ms[1]:.2f} ms, p99 {p99s_ms[1]:.2f} ms;"
        f" first tile {first_tile_ms:.0f} ms, and {reopening_ms:.0f} ms again in that process;"
        f" {added_megabytes:.0f} MB added, {shared_megabytes:.0f} of them pages of libraries"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+", choices=["android", "ios"])
    for host_name in parser.parse_args().hosts:
        with tempfile.TemporaryDirectory() as directory_name:
            asyncio.run(measure_host(host_name, Path(directory_name)))
