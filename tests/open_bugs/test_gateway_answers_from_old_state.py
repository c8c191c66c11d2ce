"""Wrong answers that the lease on withdrawals does not prevent."""

import asyncio

import pytest

from fixtures.virtual_shop import open_shop
from splitrank.environment.virtual.runner import get_current_process
from splitrank.gateway.freshness import LEASE_SECONDS
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.sync_body import decode_sync_body

pytestmark = pytest.mark.virtual_time


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def fetch_response(shop, node, **fields):
    response = await shop.post_sync(node, shop.encode_sync(**fields), "")
    return decode_sync_body(response.body).response if response.status == 200 else None


@expect_failure("without a failover, an isolated node guesses from the time that all gateways were tried")
async def test_app_of_0_5_gets_no_recalled_item_at_its_own_url_after_a_silent_gateway(tmp_path):
    async with open_shop(tmp_path) as shop:
        shop.cut_off([node := shop.nodes[2]])
        await asyncio.sleep(4)
        await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        results = [await shop.sync(node, "phone", 7)]
        await asyncio.sleep(3)  # The second gateway is silent. The app's own URL precedes the third.
        results.append(await shop.sync(node, "phone", 7))
        assert results == [RefusalCode.RETRY_ELSEWHERE] * 2


@expect_failure("a read of the catalog's head renews the lease before the switches have been read")
async def test_switch_from_during_a_partition_applies_to_every_sync_after_it(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        shop.cut_off([node := shop.nodes[3]])
        await shop.operator.set_controls(is_reranking_enabled=False)
        await asyncio.sleep(5)
        get_current_process().network.block_counts.clear()
        switches = []
        while False not in switches:
            if response := await fetch_response(shop, node):
                switches.append(response.is_reranking_enabled)
            await asyncio.sleep(0.05)
        assert switches == [False]
