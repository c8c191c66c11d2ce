import asyncio
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitrank.aggregation.schedule import SendSchedule
from splitrank.aggregation.transport import WARM_AGGREGATOR_COUNT, list_aggregators
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.config.store import StoreConfig
from splitrank.environment import get_monotonic_time, get_unix_time


def create_config(node_count=3, time_scale=1):
    nodes = tuple(NodeAddress(f"node-{index}", f"127.0.0.{index}") for index in range(1, node_count + 1))
    return NodeConfig("node-1", nodes, Path(), Path(), time_scale=time_scale, store=StoreConfig("etcd"))


@given(st.floats(0, 4e9), st.floats(0, 0.6))
def test_gateways_share_send_times_and_the_wait_is_bounded(arrival_time, offset):
    send_times = list(SendSchedule(create_config()).generate_send_times(arrival_time))
    assert 0 < send_times[0] - arrival_time < 0.154
    assert send_times[-1] - arrival_time < 0.604
    *_, other_time = SendSchedule(create_config()).generate_send_times(arrival_time + offset)
    assert other_time - send_times[-1] in (0, pytest.approx(0.6, abs=1e-4))
    assert (
        list(SendSchedule(create_config(time_scale=60)).generate_send_times(arrival_time)) == send_times[:1]
    )


@pytest.mark.virtual_time
@pytest.mark.parametrize(
    ("has_recent_loss", "is_busy", "expected_interval_count"),
    [(False, False, 4), (True, False, 1), (True, True, 4)],
)
async def test_small_batch_is_not_held_after_a_loss(has_recent_loss, is_busy, expected_interval_count):
    await asyncio.sleep(600.05 - get_unix_time() % 600)  # Just after a send time of small batches.
    queued_at = get_monotonic_time()
    await SendSchedule(create_config(), lambda: is_busy).wait_until_due(
        queued_at, [None], lambda: has_recent_loss
    )
    assert get_monotonic_time() - queued_at == pytest.approx(0.15 * expected_interval_count - 0.05, abs=0.005)


@pytest.mark.parametrize("node_count", [8, 11, 16])
def test_no_node_of_a_large_cluster_keeps_two_shards_warm(node_count):
    config = create_config(node_count)
    warm_nodes = [
        node for shard in range(4) for node in list_aggregators(config, shard)[:WARM_AGGREGATOR_COUNT]
    ]
    assert len(set(warm_nodes)) == 8
