"""Tabs learn of each other's impressions only from a message, which arrives in a later task."""

import pytest

from fixtures.browser import launch_chromium
from fixtures.cluster import run_cluster
from splitrank.demo.storefront.server import serve_storefront

pytestmark = pytest.mark.slow

# Each device has its own connection and channels, like a tab.
COUNT_PINNED_TILES = """async (options) => {
  const { Device, IndexedDbStorage } = await import("/splitrank.js");
  const openDevice = () => Device.open({ ...options, storage: new IndexedDbStorage() });
  const devices = [await openDevice(), await openDevice()];
  devices.forEach((device) => device.startSession());
  const deadline = performance.now() + 120_000;
  while (devices.some((device) => device.client.feed.pool.campaigns.length === 0)) {
    if (performance.now() > deadline) throw new Error("no sync has brought the campaign");
    devices[0].requestSync();
    await new Promise((resolve) => setTimeout(resolve, 500));
  }
  return devices.flatMap((device) => device.getNextTiles(4)).filter((tile) => tile.label).length;
}"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="getNextTiles cannot wait for other tabs")
async def test_tabs_that_rank_at_the_same_moment_keep_the_daily_cap(tmp_path):
    async with (
        launch_chromium() as browser,
        run_cluster(tmp_path) as (cluster, operator),
        serve_storefront(operator, cluster.gateways) as url,
    ):
        await operator.set_campaign(
            "capped", item_ids=["item-207"], action="pin", positions=[1], label="Sponsored", daily_cap=1
        )
        page = await browser.new_page()
        await page.goto(url + "storefront.css", timeout=120_000)
        options = {"gateways": cluster.gateway_urls, "token": operator.issue_token("browser")}
        assert await page.evaluate(COUNT_PINNED_TILES, options) == 1
