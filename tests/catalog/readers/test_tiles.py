"""From a file, through `splitrank catalog` and a running cluster, to the tiles of a device."""

import asyncio
import subprocess
import sys
import time
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from fixtures.cluster import run_cluster
from splitrank.catalog.item import CatalogItem
from splitrank.device import BackgroundRunner, Device, DeviceOptions, MemoryStorage, create_tls_context
from splitrank.device.clock import Clock

pytestmark = pytest.mark.slow

TIME_ZONE = "Asia/Tokyo"


class ShiftedClock(Clock):
    offset_seconds = 0.0

    def get_unix_time(self):
        return time.time() + self.offset_seconds


def list_tiles(device):
    device.start_session()
    tiles = {tile.item_id: tile for tile in device.get_next_tiles(10)}
    device.end_session()
    return tiles


def check_tiles(directory, gateways):
    def run_command(*arguments):
        command = [sys.executable, "-m", "splitrank", *arguments, "--config", directory / "node-1/node.toml"]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def sync_device(region, is_current):
        token, options = run_command("token", "phone", "--region", region), DeviceOptions(clock=clock)
        for _ in range(60):
            device = Device(gateways=gateways, token=token, storage=MemoryStorage(), options=options)
            with BackgroundRunner(device, create_tls_context(directory / "node-1/secrets/ca.crt")):
                device.start_session()
                assert device.wait_for_slate(30)
            if is_current(list_tiles(device)):
                return device
            time.sleep(0.5)
        pytest.fail(f"region {region} did not receive the change")

    clock, path = ShiftedClock(), directory / "feed.tsv"
    sale_day = datetime.now(ZoneInfo(TIME_ZONE)).replace(hour=0, minute=0, second=0) + timedelta(days=2)
    path.write_text(
        "id\tregion\ttitle\tlink\tprice\tsale_price\tsale_price_effective_date\tavailability\trating\tcost\n"
        f"lamp\t\tLamp\thttps://x.test/lamp\t30 USD\t20 USD\t{sale_day:%F/%F}\tin_stock\t4.5\t11\n"
        "lamp\tDE\t\t\t28 EUR\n"
        "rug\t\tRug\t\t80 USD\t\t\tin_stock\n"
        "rug\tDE\t\t\t\t\t\tout_of_stock\n"
        "vase\t\tVase\t\t12 USD\t10 USD\t\tout_of_stock\n"
    )
    run_command("catalog", "import", path, "--time-zone", TIME_ZONE)

    device = sync_device("US", lambda tiles: tiles.keys() == {"lamp", "rug"})
    lamp = list_tiles(device)["lamp"]
    assert (lamp.url, lamp.currency, lamp.attributes) == ("https://x.test/lamp", "USD", {"rating": "4.5"})
    for hours, expected_price in ((-0.1, "30"), (0.1, "20"), (23.9, "20"), (24.1, "30")):
        clock.offset_seconds = sale_day.timestamp() + 3600 * hours - time.time()
        lamp = list_tiles(device)["lamp"]
        assert (lamp.price, lamp.regular_price) == (expected_price, "30")

    clock.offset_seconds = 0
    path.write_text("id,stock,price\nvase,3,9\n")  # Below the stored sale price.
    run_command("catalog", "update", path)
    tiles = list_tiles(sync_device("DE", lambda tiles: "vase" in tiles))
    prices = {tile.title: f"{tile.price} {tile.currency}" for tile in tiles.values()}
    assert prices == {"Lamp": "28 EUR", "Vase": "9 USD"}

    path.write_text("id,title,list_price,price\nlamp,Lamp,40,30\nvase,Vase,15,9\n")
    run_command("catalog", "import", path)
    path.write_text("id,list_price\nlamp,45\n")
    with pytest.raises(subprocess.CalledProcessError):
        run_command("catalog", "update", path)


async def test_fields_of_a_file_reach_the_tiles_of_each_region(tmp_path):
    async with run_cluster(tmp_path, [CatalogItem("lamp", "Earlier title")]) as (cluster, _):
        await asyncio.to_thread(check_tiles, tmp_path, cluster.gateways)
