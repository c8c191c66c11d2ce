"""The fault driver of the independent check gives the store the same time after every fault."""

import asyncio
from types import SimpleNamespace

import pytest

from benchmarks.independent_check import faults
from splitrank.store.interface import StoreUnavailableError


@pytest.mark.virtual_time
@pytest.mark.parametrize(("outage_seconds", "expected_stall_count"), [(75, 0), (95, 1)])
async def test_removal_of_a_node_waits_for_the_store_until_the_recovery_timeout(
    outage_seconds, expected_stall_count
):
    loop, acknowledged, stall_count = asyncio.get_running_loop(), asyncio.Event(), 0
    loop.call_later(outage_seconds, acknowledged.set)

    async def remove_node(_):
        if not acknowledged.is_set():
            await asyncio.sleep(60)
            raise StoreUnavailableError("no etcd member answered")

    cluster = SimpleNamespace(nodes=[], remove_node=remove_node)
    nemesis = faults.Nemesis(
        cluster, SimpleNamespace(history=None, acknowledged=acknowledged), None, None, None, 0
    )
    try:
        await nemesis._remove_store_node(None)
    except TimeoutError:
        stall_count += 1
    assert stall_count == expected_stall_count
