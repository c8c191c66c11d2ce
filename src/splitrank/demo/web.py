"""`splitrank demo --web`: a temporary cluster with the storefront in front of it."""

import asyncio
import tempfile
from collections.abc import Sequence
from contextlib import AsyncExitStack
from pathlib import Path

from msgspec.structs import replace
from rich.console import Console

from splitrank.admin.operator import Operator, open_operator
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.launcher import LocalCluster
from splitrank.demo.narration import ShowProgress, create_demo_items
from splitrank.demo.scene import choose_groups, list_demo_orders
from splitrank.demo.storefront.pictures import ShopPictures
from splitrank.demo.storefront.server import serve_storefront
from splitrank.errors import SplitRankError

# One visitor cannot fill a buffer, so a version follows within seconds of any upload, with a small step.
_SETTINGS = {"aggregation": {"min_publish_interval_seconds": 3, "max_publish_interval_seconds": 3}}


async def _add_previews(console: Console, pictures: ShopPictures, operator: Operator, url: str) -> None:
    console.print("Building previews of the photos. The page shows them after its next sync.")
    try:
        report = await pictures.publish_previews(operator, url)
    except SplitRankError as error:
        console.print(f"The demo continues without previews: {error}", markup=False)
    else:
        console.print(f"Built previews of {report.preview_count:,} of {report.image_count:,} photos.")


async def run_web_demo(
    console: Console,
    show_progress: ShowProgress,
    node_count: int,
    shop_items: Sequence[CatalogItem] | None,
    port: int,
    image_hosts: Sequence[str],
) -> None:
    """Serve the storefront until cancelled."""
    # The image URLs of the built-in catalog lead nowhere.
    items = (
        [replace(item, image="") for item in create_demo_items()] if shop_items is None else list(shop_items)
    )
    skipped, dwelled = choose_groups(items)
    async with AsyncExitStack() as stack:
        with show_progress() as report_progress:
            report_progress("Starting the cluster", 0)
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="splitrank-demo-")))
            cluster = LocalCluster.create(directory, node_count=node_count, settings=_SETTINGS)
            await stack.enter_async_context(cluster)
            async with cluster.watch_nodes():
                operator = await stack.enter_async_context(open_operator(cluster.config))
            orders = list_demo_orders(skipped, dwelled) if shop_items is None else []
            pictures = ShopPictures(items, directory / "storefront-previews", image_hosts)
            url = await stack.enter_async_context(
                serve_storefront(operator, cluster.gateways, port, orders, pictures.routes)
            )
            await operator.import_catalog(items, report_progress)
            await cluster.wait_until_ready()
        console.print(f"The storefront is at {url}", style="bold green")
        console.print(f"Scroll past {skipped.name}, and linger on {dwelled.name}. Ctrl-C stops the demo.")
        if orders:
            console.print(
                f"So that both appear early, the visitor has {len(orders)} invented orders. "
                "The feed leaves out ordered products."
            )
        if pictures.urls:
            await _add_previews(console, pictures, operator, url)
        await asyncio.Future()
