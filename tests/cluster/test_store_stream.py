"""Gateway nodes follow the store through one stream each, also from afar and through failures."""

import asyncio
import itertools
import math
from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.clocks import override_clock
from fixtures.virtual_shop import open_shop
from splitrank.access.gateway_nodes import revoke_gateway_node
from splitrank.access.records import AccessRecords
from splitrank.gateway.freshness import LEASE_SECONDS
from splitrank.gateway.witnesses import WitnessSurvey
from splitrank.membership.proxied_store import ProxiedStore, list_store_nodes
from splitrank.membership.store_stream import RemoteClock, StreamClient
from splitrank.runtime.secrets import SecretFiles
from splitrank.simulation.virtual.machines import get_node_host

virtual_time = pytest.mark.virtual_time


@pytest.fixture
def counts(monkeypatch):
    """Of the gateway nodes' requests to proxies by port offset, of their pushed reads, and of surveys."""
    counts = Counter()

    def count_calls(owner, name, get_key):
        function = getattr(owner, name)

        def call_function(*arguments):
            counts[get_key(*arguments)] += 1
            return function(*arguments)

        monkeypatch.setattr(owner, name, call_function)

    count_calls(
        ProxiedStore,
        "_send_request",
        lambda _, node, port, request: "supervisor" if port == node.store_report_port else "follower",
    )
    count_calls(StreamClient, "_adopt_read", lambda *_: "read")
    count_calls(WitnessSurvey, "_ask_node", lambda *_: "survey")
    return counts


def get_first_store_node(shop):
    name = list_store_nodes(shop.nodes[3].config)[0].name
    return next(node for node in shop.nodes if node.config.name == name)


@virtual_time
@pytest.mark.parametrize("round_trip_seconds", [0, 0.15])
async def test_gateway_node_sends_only_heartbeats_and_delays_no_sync(tmp_path, counts, round_trip_seconds):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        node = shop.nodes[3]
        get_node_host(node).distance_seconds = round_trip_seconds / 2
        await asyncio.sleep(15)
        counts.clear()
        await asyncio.sleep(15)
        assert counts.keys() == {"follower", "read"} and counts["follower"] < 30 and counts["read"] == 45
        for index in range(4):
            revision = await shop.recall_item(f"item-{index}")
            syncs = asyncio.create_task(shop.sync_repeatedly(node, 2, 0.1))
            await asyncio.sleep(LEASE_SECONDS)
            assert await shop.sync(node) == revision
            results, max_latency = await syncs
            assert max(results) == revision and max_latency < 2 * round_trip_seconds + 0.01


@virtual_time
@pytest.mark.parametrize("role", ["follower", "supervisor", "machine"])
async def test_recall_reaches_a_gateway_node_whose_store_node_is_silent(tmp_path, counts, role):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        store_node = get_first_store_node(shop)
        if role == "machine":
            get_node_host(store_node).is_connected = False
        else:
            shop.get_process(store_node, role).suspend()
        await asyncio.sleep(4)
        counts.clear()
        revision = await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        results, max_latency = await shop.sync_repeatedly(shop.nodes[3], 3)
        assert results == {revision} and max_latency < 0.05 and counts["read"] >= 9


@virtual_time
async def test_outage_lowers_the_requests_to_store_nodes_and_its_end_is_pushed(tmp_path, counts):
    async with open_shop(tmp_path, gateway_node_count=2) as shop:
        counts.clear()
        await asyncio.sleep(30)
        normal_count = counts["follower"] + counts["supervisor"]
        processes = [
            shop.get_process(node, role)
            for node, role in itertools.product(shop.nodes[:3], ["etcd", "supervisor"])
        ]
        for process in processes:
            process.suspend()
        await asyncio.sleep(15)
        counts.clear()
        await asyncio.sleep(30)
        assert counts["follower"] + counts["supervisor"] <= normal_count
        for process in processes:
            process.resume()
        revision = await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        assert await asyncio.gather(*map(shop.sync, shop.nodes[3:])) == [revision] * 2


@virtual_time
async def test_gateway_node_polls_if_a_firewall_closes_the_stream(tmp_path, counts, monkeypatch):
    monkeypatch.setattr("splitrank.membership.store_stream.get_stream_port", lambda node: 1)
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        revision = await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        results, max_latency = await shop.sync_repeatedly(shop.nodes[3], 3)
        assert results == {revision} and max_latency < 0.05 and counts["supervisor"] and not counts["read"]


@virtual_time
async def test_stream_of_a_revoked_gateway_node_ends(tmp_path, counts):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        files = SecretFiles(shop.nodes[0].config.secrets_directory)
        await revoke_gateway_node(
            AccessRecords(shop.operator.stores.control, files), shop.nodes[3].config.name
        )
        await asyncio.sleep(1.5)
        assert counts.pop("read")
        await asyncio.sleep(10)
        assert not counts["read"]


seconds = st.floats(0.001, 10)


@given(
    st.lists(st.tuples(seconds, seconds, seconds), min_size=1), st.floats(-1e6, 1e6), st.floats(-5e-4, 5e-4)
)
def test_remote_time_is_never_converted_to_a_later_one(steps, offset_seconds, drift):
    """Each step has a ping's delay, a stop of the remote clock, and the time until a read begins."""
    clock, now, remote_time, reads = RemoteClock(), 0.0, offset_seconds, []
    for ping_seconds, stop_seconds, read_seconds in steps:
        clock.record_sample(now, remote_time := remote_time + ping_seconds * (1 + drift))
        now += ping_seconds + read_seconds
        reads.append((now, remote_time := remote_time + read_seconds * (1 + drift)))
        now += stop_seconds
        with override_clock(get_monotonic_time=lambda time=now + 1: time):
            assert all(clock.convert_time(remote) <= local + 1e-6 for local, remote in reads)
            assert -math.inf < reads[-1][0] - ping_seconds - 0.02 <= clock.convert_time(remote_time)
