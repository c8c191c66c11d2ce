"""Single-change requests and a sale through the admin API of a three-node cluster, as a device sees them.

python -m benchmarks.catalog_changes [--items 200000] [--rate 200] [--seconds 30] [--only "64 clients"]
"""

import argparse
import asyncio
import random
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path

import aiohttp
import numpy as np

from fixtures.cluster import run_cluster
from splitrank.candidates.replica import ADOPTION_INTERVAL_SECONDS
from splitrank.device import BackgroundRunner, Device, MemoryStorage
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig


async def measure_changes(directory: Path, arguments: argparse.Namespace) -> None:
    items = SyntheticCatalog(CatalogConfig(item_count=arguments.items, category_count=200), 1).create_items()
    rng = random.Random(1)
    async with (
        run_cluster(directory, items, node_count=3, settings={"gateway": {"worker_count": 1}}) as (
            cluster,
            operator,
        ),
        aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {cluster.secret_files.admin_credential.read_text()}"},
            connector=aiohttp.TCPConnector(limit=0),
        ) as session,
    ):

        async def send_upserts(node_count: int, upserts: list[dict] | None = None) -> tuple[int, float]:
            upserts = upserts or [
                {"item_id": rng.choice(items).item_id, "price": f"{rng.uniform(5, 99):.2f}"}
            ]
            url, start = rng.choice(cluster.nodes[:node_count]).config.admin_url, time.monotonic()
            async with session.post(f"{url}/v1/catalog/changes", json={"upserts": upserts}) as response:
                return response.status, time.monotonic() - start

        async def send_in_sequence() -> list[tuple[int, float]]:
            return [await send_upserts(1) for _ in range(500)]

        async def send_from_clients() -> list[tuple[int, float]]:
            return [
                result
                for each in await asyncio.gather(*(send_in_sequence() for _ in range(8)))
                for result in each
            ]

        async def send_from_many_clients(node_count: int) -> list[tuple[int, float]]:
            results, end_time = [], time.monotonic() + arguments.seconds

            async def send_until_end() -> None:
                while time.monotonic() < end_time:
                    results.append(await send_upserts(node_count))

            await asyncio.gather(*(send_until_end() for _ in range(64)))
            return results

        async def send_at_rate(node_count: int) -> list[tuple[int, float]]:
            tasks, start = [], time.monotonic()
            for count in range(arguments.rate * arguments.seconds):
                await asyncio.sleep(start + count / arguments.rate - time.monotonic())
                tasks.append(asyncio.create_task(send_upserts(node_count)))
            return await asyncio.gather(*tasks)

        async def send_sale() -> list[tuple[int, float]]:
            sale = {"sale_price": "1.00", "sale_end": "2100-01-01T00:00:00Z"}
            return [
                await send_upserts(
                    1, [sale | {"item_id": item.item_id} for item in items if item.sales_rank <= 50_000]
                )
            ]

        async def send_during_sale() -> list[tuple[int, float]]:
            upserts = [
                {"item_id": item.item_id, "sale_price": "2.00"}
                for item in rng.sample(items, min(len(items), 50_000))
            ]
            sale, results = asyncio.create_task(send_upserts(1, upserts)), []
            while not sale.done():
                results.append(await send_upserts(1))
            print("sale of 50,000 random items: status {} after {:.1f} s".format(*sale.result()))
            return results

        for name, send_requests in {
            "one request at a time": send_in_sequence,
            "eight requests at a time": send_from_clients,
            "64 clients to one node": partial(send_from_many_clients, 1),
            "64 clients to three nodes": partial(send_from_many_clients, 3),
            "open loop to one node": partial(send_at_rate, 1),
            "open loop to three nodes": partial(send_at_rate, 3),
            "one request at a time during that sale": send_during_sale,
            "sale of 50,000 items": send_sale,
        }.items():
            if arguments.only not in name:
                continue
            start, first_revision = time.monotonic(), (await operator.catalog.get_summary()).revision
            statuses, latencies = zip(*await send_requests(), strict=True)
            print(
                f"{name}: {len(statuses) / (time.monotonic() - start):.0f} requests/s, "
                f"{dict(Counter(statuses))}, "
                f"p50, p99 and max {np.percentile(latencies, [50, 99, 100]).round(3)} s, "
                f"{(await operator.catalog.get_summary()).revision - first_revision} commits",
                flush=True,
            )
        await asyncio.sleep(ADOPTION_INTERVAL_SECONDS + 2)
        device = Device(
            gateways=cluster.gateway_urls, token=operator.issue_token("a"), storage=MemoryStorage()
        )
        with BackgroundRunner(device):
            device.start_session()
            await asyncio.to_thread(device.wait_for_slate, 60)
            print("prices of 100 tiles:", Counter(tile.price for tile in device.get_next_tiles(100)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=200)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--only", default="", help="a part of the names of the loads to run")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_changes(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
