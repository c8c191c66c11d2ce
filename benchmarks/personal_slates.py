"""The server CPU time and the download of personal slates and product pages, on a real gateway node.

    python -m benchmarks.personal_slates [--items 1000000] [--devices 5000]

The reference shop goes through a day of changes. Each device renews a slate of 50 items in five sessions,
and before the last one half of its list is replaced. Its backend exchanges 40 views once a day.
A download is the gzipped slate plus HTTP_OVERHEAD_BYTES, for the shop's own response on an open connection.
"""

import argparse
import asyncio
import gzip
import tempfile
import time
from pathlib import Path
from random import Random

import aiohttp
import numpy as np

from benchmarks.fleet.population import OperatorCommands, import_shop
from benchmarks.fleet.shop import SHOPS
from benchmarks.serving.cluster import get_cpu_seconds, list_items_by_rank
from benchmarks.serving.history import CatalogChanger
from splitrank.access.credentials import Scope
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.protocol.personal_slates import parse_personal_slate

LIST_LENGTH, VIEW_COUNT = 50, 40
SESSION_COUNT, SESSION_SECONDS = 5, 250
DEVICE_SHARE = 0.5
HTTP_OVERHEAD_BYTES = 500
CONCURRENCY = 8
SETTLING_SECONDS = 8  # For the gateway worker to adopt a revision, which is no cost of these requests.


async def measure_requests(name, nodes, send_request, count):
    """Return the CPU seconds of each request, over all processes of `nodes`, beyond those of idle nodes."""
    roots, indexes = [node.list_processes()[:1] for node in nodes], iter(range(count))

    async def measure_usage(awaitable):
        """Return the duration, and then each node's CPU time."""
        before = [time.monotonic(), *map(get_cpu_seconds, roots)]
        await awaitable
        return np.subtract([time.monotonic(), *map(get_cpu_seconds, roots)], before)

    async def send_requests():
        for index in indexes:
            await send_request(index)

    await asyncio.sleep(SETTLING_SECONDS)
    idle = await measure_usage(asyncio.sleep(SETTLING_SECONDS))
    busy = await measure_usage(asyncio.gather(*(send_requests() for _ in range(CONCURRENCY))))
    _, store, gateway = (busy - idle * busy[0] / idle[0]) / count
    print(
        f"{name}: {1e6 * gateway:.0f} µs of the gateway node, {1e6 * store:.0f} µs of the store node",
        flush=True,
    )
    return store + gateway


async def measure_day(session, nodes, changer, items, device_count):
    random, regions = Random(0), SHOPS["reference"].regions

    def draw_item_ids(count):
        """The ranks are uniform in their logarithm, from 100 on."""
        return [items[int(100 * (len(items) / 100) ** random.random())].item_id for _ in range(count)]

    device_regions = [
        each.name for each in random.choices(regions, [each.share for each in regions], k=device_count)
    ]
    lists, cursors, sizes = (
        [draw_item_ids(LIST_LENGTH) for _ in range(device_count)],
        ["0."] * device_count,
        [],
    )

    async def renew_slate(index):
        candidates = [{"item_id": each, "score": -rank} for rank, each in enumerate(lists[index])]
        body = {"candidates": candidates, "region": device_regions[index], "cursor": cursors[index]}
        text = (await (await session.post("/v1/catalog/personal-slate", json=body)).json())["slate"]
        cursors[index] = f"0.{parse_personal_slate(text).cursor}"
        sizes.append(len(gzip.compress(text.encode())) + HTTP_OVERHEAD_BYTES)

    async def exchange_views(index):
        body = {"views": draw_item_ids(VIEW_COUNT), "region": device_regions[index]}
        assert (await (await session.post("/v1/catalog/candidates", json=body)).json())["candidates"]

    async def fetch_page(index):
        query = {"item_id": items[index].item_id, "region": device_regions[index]}
        await (await session.get("/v1/catalog/related-items", params=query)).read()

    await measure_requests("warm-up", nodes, renew_slate, device_count)
    sizes.clear()
    seconds = 0.0
    for number in range(1, SESSION_COUNT + 1):
        await changer.apply_past_changes(remaining_days=1 - number / SESSION_COUNT)
        for each in lists if number == SESSION_COUNT else ():
            each[::2] = draw_item_ids(LIST_LENGTH // 2)
        seconds += await measure_requests(f"session {number}", nodes, renew_slate, device_count)
        print(f"  {sum(sizes[-device_count:]) / device_count:.0f} bytes")
    exchange_seconds = await measure_requests("exchange of views", nodes, exchange_views, device_count)
    await measure_requests("product page", nodes, fetch_page, device_count)
    scrolling_seconds = SESSION_COUNT * SESSION_SECONDS / DEVICE_SHARE
    print(f"With slates on {DEVICE_SHARE:.0%} of the devices:")
    print(f"  download: {60 * sum(sizes) / device_count / 1024 / scrolling_seconds:.2f} KiB a minute")
    for name, each in (("renewals", seconds), ("exchanges", exchange_seconds)):
        print(f"  {name}: {100_000 * each / scrolling_seconds:.3f} cores for 100,000 scrolling devices")


async def main(item_count, device_count):
    shop, items = SHOPS["reference"], list_items_by_rank(item_count)
    with tempfile.TemporaryDirectory() as directory:
        settings = {"store": {"backend": "etcd"}}
        async with (
            LocalCluster.create(Path(directory), settings=settings) as cluster,
            open_operator(cluster.config) as operator,
        ):
            await import_shop(OperatorCommands(cluster.nodes[0].config_path), shop, items)
            secret = (await operator.create_credential("backend", [Scope.METRICS])).secret
            await (node := await cluster.add_gateway_node()).start()
            await cluster.wait_until_ready(600)
            async with aiohttp.ClientSession(
                node.config.admin_url, headers={"Authorization": f"Bearer {secret}"}, raise_for_status=True
            ) as session:
                changer = CatalogChanger(cluster.config, item_count, shop.create_offers)
                await measure_day(session, cluster.nodes, changer, items, device_count)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--devices", type=int, default=5000)
    arguments = parser.parse_args()
    asyncio.run(main(arguments.items, arguments.devices))
