"""A worker that was cut off answers no sync from the state that it had before."""

import asyncio

import pytest

from fixtures.virtual_shop import open_shop
from splitrank.environment import get_monotonic_time
from splitrank.environment.virtual.runner import get_current_process
from splitrank.gateway.freshness import READ_TIMEOUT_SECONDS, Freshness, FreshnessMonitor
from splitrank.protocol.sync_body import decode_sync_body

pytestmark = pytest.mark.virtual_time


@pytest.mark.parametrize("node_index", [2, 3])
@pytest.mark.parametrize("partition_seconds", [5, 5.4, 25])
async def test_switch_from_during_a_partition_applies_to_every_sync_after_it(
    tmp_path, node_index, partition_seconds
):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        shop.cut_off([node := shop.nodes[node_index]])
        await shop.operator.set_controls(is_reranking_enabled=False)
        await asyncio.sleep(partition_seconds)
        get_current_process().network.block_counts.clear()
        switches = []
        while False not in switches:
            response = await shop.post_sync(node, shop.encode_sync(), "")
            if response.status == 200:
                switches.append(decode_sync_body(response.body).response.is_reranking_enabled)
            await asyncio.sleep(0.05)
        assert switches == [False]


async def test_worker_that_reads_only_other_nodes_defers_its_renewal_once():
    monitor = FreshnessMonitor(lambda: 0.0, get_monotonic_time)
    monitor.record_state_read(state_time := get_monotonic_time())
    monitor.record_read(0, state_time)
    await asyncio.sleep(5)
    results = []
    for _ in range(20):
        monitor.record_peer_read(0, get_monotonic_time(), is_loaded=True)
        monitor.record_state_read(state_time)
        results.append(monitor.assess_sync(get_monotonic_time()))
        await asyncio.sleep(READ_TIMEOUT_SECONDS / 4.5)
    assert results == [Freshness.PENDING] * 5 + [Freshness.CURRENT] * 15
