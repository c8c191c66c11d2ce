"""A gateway node's lookups are at most a second old while it reaches the store, also across an ocean."""

import asyncio

import aiohttp
import pytest

from fixtures.admin import create_headers
from fixtures.cluster import create_items
from fixtures.delaying_proxy import DelayingProxy
from fixtures.waiting import wait_until
from splitrank.access.formats import Scope
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import PORTS_PER_NODE
from splitrank.membership.proxied_store import get_stream_port

ROUND_TRIP_SECONDS = 0.26


@pytest.mark.slow
async def test_distant_gateway_node_omits_a_recalled_related_item(tmp_path):
    proxy = DelayingProxy("127.0.0.2")
    cluster = LocalCluster.create(tmp_path, hosts=[proxy.host], settings={"store": {"backend": "etcd"}})
    address = cluster.config.address
    async with (
        proxy.serve_ports(range(address.base_port, address.base_port + PORTS_PER_NODE)),
        cluster,
        open_operator(cluster.config) as operator,
    ):
        await operator.import_catalog(create_items(20))
        await operator.import_related_items({"item-0": ["item-1", "item-2"]})
        secret = (await operator.create_credential("backend", [Scope.METRICS])).secret
        await (node := await cluster.add_gateway_node()).start()
        await cluster.wait_until_ready()

        async def fetch_related_ids():
            url = f"{node.config.admin_url}/v1/catalog/related-items?item_id=item-0"
            async with aiohttp.request("GET", url, headers=create_headers(secret)) as response:
                return [each["item_id"] for each in (await response.json())["item-0"]] if response.ok else []

        async def has_related_item():
            return "item-1" in await fetch_related_ids()

        await wait_until(has_related_item)
        ports = address.store_report_port, get_stream_port(address)
        proxy.delays_by_port = dict.fromkeys(ports, ROUND_TRIP_SECONDS / 2)
        await operator.set_recalls(["item-1"], is_recalled=True)
        await asyncio.sleep(5)
        assert "item-1" not in await wait_until(fetch_related_ids)
