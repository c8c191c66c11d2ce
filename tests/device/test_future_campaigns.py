"""A campaign that has not started leaves a product page's related items outside the library in the feed."""

import msgspec
import pytest
from msgspec.structs import replace

from fixtures.cluster import create_items
from fixtures.running_shop import run_shop
from fixtures.waiting import wait_until
from splitrank.admin.lookup_api import CatalogLookups
from splitrank.device import DeviceOptions

pytestmark = pytest.mark.slow


async def test_related_items_lead_the_feed_until_their_burial_starts(tmp_path):
    items = [replace(item, sales_rank=rank) for rank, item in enumerate(create_items(4000), 1)]
    related_ids = [f"item-{index}" for index in range(3900, 3904)]
    async with run_shop(tmp_path, items) as shop:
        await shop.operator.import_related_items({"item-1": related_ids})
        await shop.run_command("campaign", "set", "later", "bury", *related_ids, "--start", "2099-01-01")
        async with shop.open_device(options=DeviceOptions(max_library_item_count=1024)) as device:
            await wait_until(lambda: device.client.cache.state.rules.campaigns)
            pages = await CatalogLookups(shop.operator).describe_pages(["item-1"], "")
            device.set_related_items(msgspec.to_builtins(pages["item-1"]))
            assert {tile.item_id for tile in device.get_next_tiles(4)} == set(related_ids)
