"""Uploads wait for no lost machine, although heartbeats cannot show the loss before an election."""

import asyncio
import contextlib

import pytest

from fixtures.aggregation import create_device_id, create_upload
from fixtures.virtual_shop import open_shop
from splitrank.aggregation.client import UploadClient
from splitrank.aggregation.transport import list_aggregators
from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.environment.virtual.runner import get_current_process
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.simulation.virtual.machines import get_node_host

pytestmark = pytest.mark.virtual_time


@contextlib.asynccontextmanager
async def open_upload_client(directory):
    """Yield the shop, the preferred node of shard 0, and a function that returns an upload's duration."""
    async with open_shop(directory) as shop, contextlib.AsyncExitStack() as stack:
        config = shop.nodes[0].config
        membership = MembershipFollower(config, shop.operator.stores.control)
        stack.callback(asyncio.create_task(membership.run()).cancel)
        stack.push_async_callback((client := UploadClient(config, membership)).close)

        async def measure_upload():
            await asyncio.sleep(-get_unix_time() % 0.6 + 0.58)  # Just before small batches are sent.
            start_time = get_monotonic_time()
            await client.submit_upload(*create_upload(device_id=create_device_id(0)))
            return get_monotonic_time() - start_time

        await measure_upload()
        name = list_aggregators(config, 0)[0].name
        yield shop, next(node for node in shop.nodes if node.config.name == name), measure_upload


async def test_unreachable_aggregator_is_left_although_its_node_sends_heartbeats(tmp_path):
    async with open_upload_client(tmp_path) as (_, node, measure_upload):
        process = get_current_process()
        process.network.block_counts[process.host.address, get_node_host(node).address] += 1
        assert await measure_upload() < 1.2


async def test_paused_aggregator_of_a_reachable_machine_is_waited_for(tmp_path):
    async with open_upload_client(tmp_path) as (shop, node, measure_upload):
        (aggregator := shop.get_process(node, "aggregator")).suspend()
        asyncio.get_running_loop().call_later(3.5, aggregator.resume)
        assert await measure_upload() > 2.3


async def test_slow_link_is_no_loss_once_an_exchange_has_shown_it(tmp_path):
    async with open_upload_client(tmp_path) as (shop, node, measure_upload):
        for other in shop.nodes:
            if other is not node:
                shop.get_process(other, "aggregator").suspend()
        for distance_seconds in (0.2, 0.35, 0.6):
            get_current_process().host.distance_seconds = distance_seconds
            assert await measure_upload() < 2 * distance_seconds + 0.2
        get_current_process().host.distance_seconds = 0
