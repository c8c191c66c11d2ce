"""A device whose pool is cut off from the store gets a recall from the other pool."""

import asyncio
import contextlib
import itertools
import socket
from random import Random

import aiohttp
import pytest

from fixtures.networked_cluster import partition_machines, run_networked_cluster
from fixtures.syncing_device import open_device
from fixtures.waiting import wait_until
from splitrank.cluster.joining import format_join_credential, join_cluster
from splitrank.cluster.launcher import LocalNode
from splitrank.config.node import NodeAddress
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message

STORE_INDEXES, GATEWAY_INDEXES = range(3), range(3, 5)
POOL_HOST, BASE_PORT = "eu.feed.example", 7400


class ShortestBackoffs(Random):
    """The third attempt is then 4 s too early to be answered, so a busy machine cannot delay it that far."""

    def uniform(self, low, high):
        return low


async def start_gateway_nodes(directory, network, cluster):
    for index in GATEWAY_INDEXES:
        config_path = await join_cluster(
            directory / f"gateway-{index}",
            cluster.config.nodes,
            format_join_credential(cluster.secret_files),
            NodeAddress(f"gateway-{index}", network.get_host(index), BASE_PORT, pool="eu"),
            core_count=1,
            settings={"gateway": {"worker_count": 1, "initial_backoff_ms": 6000}},
        )
        cluster.nodes.append(node := LocalNode(config_path))
        node.command_prefix = network.get_command_prefix(index)
        await node.start()
    await cluster.wait_until_ready()


async def wait_for_redirection(gateway_url, operator):
    """Return once the node refuses other devices' first attempts because it is cut off."""
    names = (f"other-{index}" for index in itertools.count())

    async def is_redirected():
        request = encode_message(SyncRequest(token=parse_token(operator.issue_token(next(names)))))
        async with aiohttp.request("POST", gateway_url + SYNC_PATH, data=request) as response:
            return b"cut off from the store" in await response.read()

    await wait_until(is_redirected)


@pytest.mark.slow
async def test_device_with_the_name_of_its_isolated_pool_gets_a_recall(tmp_path, monkeypatch):
    async with run_networked_cluster(tmp_path, 5, locations=[("us", "")]) as (network, cluster, operator):
        await start_gateway_nodes(tmp_path, network, cluster)
        pool_address, resolve_host = network.get_host(GATEWAY_INDEXES[0]), socket.getaddrinfo
        monkeypatch.setattr(
            socket,
            "getaddrinfo",
            lambda host, *rest, **options: resolve_host(
                pool_address if host == POOL_HOST else host, *rest, **options
            ),
        )
        url = f"http://{POOL_HOST}:{BASE_PORT}"
        token = operator.issue_token("phone")

        async def lists_both_pools():
            with open_device([url], token) as device:
                await device.run_sync()
                urls = [each.url for each in device.device.client.gateways.listed]
            return len(urls) == 3 and sorted(urls[:2]) == cluster.gateway_urls[3:]

        await wait_until(lists_both_pools)
        with contextlib.ExitStack() as stack:
            # On a busy machine, one device may give up on a late answer, and so reach the other pool.
            tokens = [operator.issue_token(f"phone-{index}") for index in range(4)]
            phones = [
                stack.enter_context(open_device([url], each, random_source=ShortestBackoffs()))
                for each in tokens
            ]
            for phone in phones:
                await phone.run_sync()
            await partition_machines(network, STORE_INDEXES, GATEWAY_INDEXES)
            await operator.set_recalls(["item-0"], is_recalled=True)
            await asyncio.sleep(1)  # A sync from then on must have the recall.
            for gateway_url in cluster.gateway_urls[3:]:
                await wait_for_redirection(gateway_url, operator)
            for tiles in await asyncio.gather(*(phone.run_sync() for phone in phones)):
                assert "item-0" not in tiles
