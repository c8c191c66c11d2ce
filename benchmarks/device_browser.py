"""Event to new order of the TypeScript SDK in throttled Chromium. Run: python -m benchmarks.device_browser"""

import asyncio
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.device import print_durations
from fixtures.browser import launch_chromium
from fixtures.cluster import run_cluster
from splitrank.demo.storefront.server import serve_storefront
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig

PAGE_LOAD_COUNT = 5
MEASURE_SESSION = """async () => {
  const { Device, MemoryStorage } = await import("/splitrank.js");
  const identity = await (await fetch("/identity", { method: "POST" })).json();
  const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
  let resolveInstall;
  const onEvent = ({ type }) => type === "install" && resolveInstall();
  const device = await Device.open({ ...identity, storage: new MemoryStorage(), hasConsent: true, onEvent });
  const sync = () => new Promise((resolve) => ((resolveInstall = resolve), device.requestSync()));
  await sync();
  for (const tile of device.getNextTiles(64)) device.recordTap(tile), device.recordSkip(tile);
  await sync();
  await sync();
  device.startSession();
  const orderMs = [];
  let tiles = device.getNextTiles(2);
  for (let index = 0; index < 200; index++) {
    await pause(16);
    const startTime = performance.now();
    device.recordDwell(tiles[0], index % 3 ? 3000 : 100);
    tiles = device.getNextTiles(2);
    orderMs.push(performance.now() - startTime);
  }
  const poolSize = 402 + device.getNextTiles(1000).length;
  const startTime = performance.now();
  await device.close();
  return { orderMs, poolSize, trainingMs: performance.now() - startTime };
}"""


async def measure_page(browser, url, throttling_rate):
    async with await browser.new_context() as context:
        page = await context.new_page()
        await page.goto(url + "storefront.css")  # Any document of the origin that runs no script.
        session = await context.new_cdp_session(page)
        await session.send("Emulation.setCPUThrottlingRate", {"rate": throttling_rate})
        return await page.evaluate(MEASURE_SESSION)


async def main():
    catalog = SyntheticCatalog(CatalogConfig(item_count=50_000, category_count=100), 1)
    with tempfile.TemporaryDirectory() as directory:
        async with (
            run_cluster(Path(directory), catalog.create_items()) as (cluster, operator),
            serve_storefront(operator, cluster.gateways) as url,
            launch_chromium() as browser,
        ):
            for rate in (1, 4):
                results = [await measure_page(browser, url, rate) for _ in range(PAGE_LOAD_COUNT)]
                pool_size = min(result["poolSize"] for result in results)
                for label, name in (
                    (f"event to new order ({pool_size} items)", "orderMs"),
                    ("training", "trainingMs"),
                ):
                    print_durations(
                        f"{rate}x: {label}", np.ravel([result[name] for result in results]) / 1000
                    )


if __name__ == "__main__":
    asyncio.run(main())
