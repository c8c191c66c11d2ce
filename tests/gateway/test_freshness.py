"""No answer lacks a confirmed recall unless the device has no other gateway, and outages stop no feed."""

import asyncio
import itertools
import math
import signal
from random import Random

import pytest

from fixtures.catalog import create_items
from fixtures.seeds import list_seeds
from fixtures.virtual_shop import open_shop
from fixtures.waiting import wait_until
from splitrank.catalog.blobs import BlobStore
from splitrank.catalog.head import read_head
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.writer import CatalogWriter
from splitrank.environment import get_monotonic_time
from splitrank.environment.virtual.runner import get_current_process
from splitrank.gateway.freshness import (
    LEASE_SECONDS,
    LOAD_TIMEOUT_SECONDS,
    READ_TIMEOUT_SECONDS,
    REPLICA_EVIDENCE_SECONDS,
    Freshness,
    FreshnessMonitor,
)
from splitrank.gateway.redirections import RedirectionTable
from splitrank.membership.probes import is_gateway_ready
from splitrank.protocol.datagrams import PROBE_QUERY, TICKETS_QUERY, parse_tickets
from splitrank.protocol.refusals import RefusalCode
from splitrank.simulation.server_faults.procedures import retry_while_unavailable
from splitrank.simulation.virtual.machines import get_node_host

pytestmark = pytest.mark.virtual_time


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("roles", [["follower"], ["follower", "control"]], ids="+".join)
async def test_node_whose_follower_is_paused_serves_no_recalled_item(tmp_path, node_count, roles):
    async with open_shop(tmp_path, node_count) as shop:
        processes = [shop.get_process(shop.nodes[-1], role) for role in roles]
        for process in processes:
            process.suspend()
        revision = await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        async with asyncio.TaskGroup() as group:
            syncs = group.create_task(shop.sync_repeatedly(shop.nodes[-1], 10))
            await asyncio.sleep(8)
            for process in processes:
                process.resume()
        assert syncs.result()[0] == {RefusalCode.RETRY_ELSEWHERE, revision}


async def test_node_whose_follower_is_paused_serves_until_another_node_reports_a_recall(tmp_path):
    async with open_shop(tmp_path) as shop:
        revision = await shop.sync(shop.nodes[2])
        shop.get_process(shop.nodes[2], "follower").suspend()
        results, max_latency = await shop.sync_repeatedly(shop.nodes[2], 5)
        assert results == {revision} and max_latency < 0.05


async def test_node_whose_follower_is_paused_is_no_witness_of_an_outage(tmp_path):
    """Its reads of its own store member fail, although that commits."""
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        # The gateway node reads the store through these processes.
        for node, role in itertools.product(shop.nodes[:3], ("follower", "supervisor")):
            shop.get_process(node, role).suspend()
        await asyncio.sleep(2)
        await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        assert (await shop.sync_repeatedly(shop.nodes[3], 4))[0] == {RefusalCode.RETRY_ELSEWHERE}


async def test_follower_that_was_silent_shows_no_outage_before_it_had_time_to_read():
    """A new follower records its progress before it has connected to the store."""
    follower_time = get_monotonic_time()
    monitor = FreshnessMonitor(lambda: 0.0, lambda: follower_time)
    for delay_seconds, is_running, is_current in [
        (12, False, False),
        (0.1, True, False),
        (READ_TIMEOUT_SECONDS, True, True),
    ]:
        await asyncio.sleep(delay_seconds)
        follower_time = get_monotonic_time() if is_running else follower_time
        monitor.record_outage(get_monotonic_time(), has_witness=True)
        assert (monitor.assess_sync(get_monotonic_time()) is Freshness.CURRENT) == is_current


async def test_returning_node_serves_no_recalled_item_from_a_dropped_feature_space(tmp_path):
    async with open_shop(tmp_path) as shop:
        served_space = (await read_head(shop.operator.stores.control)).feature_spaces[0]
        shop.cut_off(shop.nodes[2:])
        while served_space in (await read_head(shop.operator.stores.control)).feature_spaces:
            await retry_while_unavailable(shop.operator.reencode_catalog)
        revision = await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        get_current_process().network.block_counts.clear()
        revisions = (await shop.sync_repeatedly(shop.nodes[2], 15, 0.1))[0] - {RefusalCode.RETRY_ELSEWHERE}
        assert revisions and min(revisions) >= revision


async def test_node_that_reaches_other_gateways_but_not_the_store_becomes_unready(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        node = shop.nodes[3]
        for role in ("supervisor", "follower", "control"):
            shop.get_process(node, role).suspend()
        await wait_until(lambda: is_gateway_ready(node.config), 1)
        await asyncio.sleep(25)
        assert not await is_gateway_ready(node.config)


@pytest.mark.parametrize("isolated_indexes", [[2], [3], [2, 3]], ids=str)
async def test_isolated_node_answers_only_a_device_that_found_no_other_gateway(tmp_path, isolated_indexes):
    async with open_shop(tmp_path, gateway_node_count=2, worker_count=2) as shop:
        node, old_revision = shop.nodes[isolated_indexes[-1]], await shop.sync(shop.nodes[0])
        shop.cut_off([shop.nodes[index] for index in isolated_indexes])
        revision = await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        assert (await shop.sync_repeatedly(node, 20, 0.5))[0] == {RefusalCode.RETRY_ELSEWHERE}
        assert await shop.sync(shop.nodes[0]) == revision
        results = [await shop.sync(node, "phone", 7)]
        await shop.wait_for_return()
        results += [await shop.sync(node, "phone", counter) for counter in (7, 7, 7, 8)]
        assert results == [RefusalCode.RETRY_ELSEWHERE, *[old_revision] * 3, RefusalCode.RETRY_ELSEWHERE]
        assert await is_gateway_ready(node.config)  # A balancer must keep the last running node.


@pytest.mark.parametrize("probe_delay_seconds", [0.1, -0.1])
async def test_probe_beside_a_late_datagram_does_not_show_that_no_other_gateway_runs(
    tmp_path, probe_delay_seconds
):
    """A sync waits for the lease's renewal, so it is late, and the device may probe the same gateway."""
    async with open_shop(tmp_path, worker_count=2) as shop:
        node, old_revision = shop.nodes[2], await shop.sync(shop.nodes[0])
        response = await shop.post_sync(node, shop.encode_sync("phone"), TICKETS_QUERY)
        tickets = parse_tickets(response.headers["splitrank-tickets"])
        shop.cut_off([node])
        await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)

        async def send_later(delay_seconds, sync):
            await asyncio.sleep(delay_seconds)
            return await sync

        results = await asyncio.gather(
            send_later(-probe_delay_seconds, shop.sync_by_datagram(node, tickets[0], "phone", 7)),
            send_later(probe_delay_seconds, shop.sync(node, "phone", 7, PROBE_QUERY)),
        )
        assert results == [RefusalCode.RETRY_ELSEWHERE] * 2
        await shop.wait_for_return()
        assert await shop.sync_by_datagram(node, tickets[1], "phone", 7) == old_revision
        results = [await shop.sync(node, "phone", each, PROBE_QUERY) for each in (7, 8)]
        assert results == [old_revision, RefusalCode.RETRY_ELSEWHERE]


async def test_last_running_node_answers_the_fifth_probe_from_a_network_that_blocks_udp(tmp_path):
    async with open_shop(tmp_path) as shop:
        old_revision, refusal = await shop.sync(shop.nodes[0]), RefusalCode.RETRY_ELSEWHERE
        shop.cut_off([shop.nodes[2]])
        await asyncio.sleep(LEASE_SECONDS)
        results = []
        for _ in range(5):
            results.append(await shop.sync(shop.nodes[2], "phone", 7, PROBE_QUERY))
            await shop.wait_for_return()
        assert results == [*[refusal] * 4, old_revision]
        assert await shop.sync(shop.nodes[2], "phone", 8) == refusal


async def test_isolated_node_behind_a_balancer_answers_only_the_fifth_attempt(tmp_path):
    """A retry through a balancer may return to the same node, although others are current."""
    async with open_shop(tmp_path, load_balancer_url="https://feed.example.com") as shop:
        old_revision = await shop.sync(shop.nodes[0])
        shop.cut_off([shop.nodes[2]])
        await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        counters, refusal = [6, 6, *[7] * 7, 8], RefusalCode.RETRY_ELSEWHERE
        results = [await shop.sync(shop.nodes[2], "phone", counter) for counter in counters]
        assert results == [*[refusal] * 6, *[old_revision] * 3, refusal]


@pytest.mark.parametrize("fault", ["paused_etcd", "killed_etcd", "silent_leader"])
async def test_outage_that_most_voters_report_delays_no_sync(tmp_path, fault):
    async with open_shop(tmp_path, gateway_node_count=int(fault == "killed_etcd")) as shop:
        store_nodes, survivor = shop.nodes[:3], shop.nodes[-1]
        revision = await shop.sync(survivor)
        match fault:
            case "paused_etcd":
                for node, role in itertools.product(store_nodes, ("supervisor", "etcd")):
                    shop.get_process(node, role).suspend()
            case "killed_etcd":
                for node in store_nodes[:2]:
                    shop.get_process(node, "supervisor").suspend()
                    shop.get_process(node, "etcd").send_signal(signal.SIGKILL)
            case "silent_leader":  # Each node is silent in turn, so one was the leader.
                for node in store_nodes:
                    get_node_host(node).is_connected = False
                    other_node = store_nodes[store_nodes.index(node) - 1]
                    results, max_latency = await shop.sync_repeatedly(other_node, 6, 0.1)
                    assert results == {revision} and max_latency < 0.05
                    get_node_host(node).is_connected = True
                    await asyncio.sleep(15)
                return
        results, max_latency = await shop.sync_repeatedly(survivor, 30)
        assert results == {revision} and max_latency < 0.05


async def test_long_outage_extends_no_lease_beyond_its_end(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        roles = itertools.product(shop.nodes[:3], ("supervisor", "etcd"))
        for process in (processes := [shop.get_process(node, role) for node, role in roles]):
            process.suspend()
        await asyncio.sleep(30)
        shop.cut_off([shop.nodes[3]])
        for process in processes:
            process.resume()
        await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        assert (await shop.sync_repeatedly(shop.nodes[3], 6))[0] == {RefusalCode.RETRY_ELSEWHERE}


async def test_recall_at_the_end_of_a_partition_reaches_every_node(tmp_path):
    """The nodes' connections are still in TCP's backoff when the store commits again."""
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        for index, partition_seconds in enumerate([7, 4, 8, 5, 9, 6, 3]):
            for node in shop.nodes[:2]:
                shop.cut_off([node])
            await asyncio.sleep(partition_seconds)
            get_current_process().network.block_counts.clear()
            revision = await shop.recall_item(f"item-{index}")
            await asyncio.sleep(LEASE_SECONDS)
            results = await asyncio.gather(*map(shop.sync, shop.nodes))
            assert set(results) <= {revision, RefusalCode.RETRY_ELSEWHERE}
            await asyncio.sleep(5)


async def test_node_without_head_reports_is_no_witness_of_an_outage(tmp_path, monkeypatch):
    """A node of release 0.4.0 answers status 404, whether or not it reads the store."""
    monkeypatch.setattr("splitrank.membership.head_reports.HEAD_REPORT_PATH", "/v2/absent")
    monkeypatch.setattr("splitrank.membership.store_stream.STORE_STREAM_PATH", "/v2/absent")  # As there.
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        for node in shop.nodes[:3]:  # A gateway node reads the store through these processes.
            shop.get_process(node, "supervisor").suspend()
        await asyncio.sleep(2)
        await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        assert (await shop.sync_repeatedly(shop.nodes[3], 4))[0] == {RefusalCode.RETRY_ELSEWHERE}


@pytest.mark.parametrize("seed", list_seeds(2))
async def test_no_answer_lacks_a_recall_whatever_happens_to_one_node(tmp_path, seed):
    rng, network = Random(seed), get_current_process().network
    async with open_shop(tmp_path) as shop:
        for index in range(4):
            node, processes = rng.choice(shop.nodes), []
            if rng.random() < 0.4:
                shop.cut_off([node])
            else:
                roles = rng.sample(["follower", "control", "gateway", "etcd"], rng.randint(1, 3))
                processes = [shop.get_process(node, role) for role in roles]
            for process in processes:
                process.suspend_later(rng.randrange(20), rng.uniform(0.3, 7))
            await asyncio.sleep(rng.uniform(0, 3))
            revision = await shop.recall_item(f"item-{index}")
            await asyncio.sleep(LEASE_SECONDS)
            results = await asyncio.gather(*(shop.sync_repeatedly(each, 3, 0.1) for each in shop.nodes))
            for each, (answers, _) in zip(shop.nodes, results, strict=True):
                assert answers <= {revision, RefusalCode.RETRY_ELSEWHERE if each is node else revision}
            network.block_counts.clear()
            await asyncio.sleep(8)


async def test_syncs_wait_for_a_recall_that_follows_a_slow_download(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.gateway.service.MAX_DELAYED_SYNC_COUNT", 4)
    async with open_shop(tmp_path, 1) as shop:
        worker, get_blob = shop.get_process(shop.nodes[0], "gateway"), BlobStore.get_blob
        blocked_stores, end_time = [], math.inf

        async def get_blob_later(blobs, reference):
            while get_current_process() is worker and worker.time() < end_time:
                blocked_stores.append(blobs)
                await asyncio.sleep(0.05)
            return await get_blob(blobs, reference)

        monkeypatch.setattr(BlobStore, "get_blob", get_blob_later)
        old_revision = await shop.sync(shop.nodes[0])
        await shop.operator.apply_catalog_changes([ItemPatch("item-1", {"price": "1"})], [])
        await wait_until(lambda: blocked_stores)
        await asyncio.sleep(2)
        assert await shop.sync(shop.nodes[0]) == old_revision and not blocked_stores[0].is_urgent
        revision = await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        assert blocked_stores[0].is_urgent
        end_time = worker.time() + LOAD_TIMEOUT_SECONDS - 1
        results = await asyncio.gather(*(shop.sync(shop.nodes[0]) for _ in range(5)))
        assert (results.count(revision), results.count(RefusalCode.OVERLOADED)) == (4, 1)
        assert not blocked_stores[0].is_urgent


async def test_short_lapse_at_a_full_worker_refuses_no_sync(tmp_path):
    """A full worker receives 600 syncs in about 0.1 s. Each device must get its own answer."""
    async with open_shop(tmp_path, 1) as shop:
        node, follower = shop.nodes[0], shop.get_process(shop.nodes[0], "follower")
        follower.suspend()
        revision = await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        # The gateway refuses a device that is ahead of it only when it resumes the sync.
        revisions = [revision + 100 if index % 7 == 0 else 0 for index in range(600)]
        syncs = asyncio.gather(*(shop.sync(node, catalog_revision=each) for each in revisions))
        await asyncio.sleep(0.3)
        assert not syncs.done()
        follower.resume()
        assert await syncs == [RefusalCode.RETRY_ELSEWHERE if each else revision for each in revisions]


@pytest.mark.parametrize("operation", ["reencode", "compact"])
async def test_recall_that_follows_a_large_blob_delays_no_sync(tmp_path, monkeypatch, operation):
    """Each large blob takes a store node and a gateway node 4 s to load."""
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        nodes, get_blob = shop.nodes[2:], BlobStore.get_blob
        workers = [shop.get_process(node, "gateway") for node in nodes]
        await shop.operator.import_catalog(create_items(400))
        await asyncio.sleep(10)
        loading_workers = set()

        async def get_blob_slowly(blobs, reference):
            if get_current_process() in workers and reference.size >= 6000:
                loading_workers.add(get_current_process())
                await asyncio.sleep(4)
            return await get_blob(blobs, reference)

        monkeypatch.setattr(BlobStore, "get_blob", get_blob_slowly)
        monkeypatch.setattr("splitrank.catalog.announcements.MIN_ANNOUNCED_BYTES", 6000)
        async with asyncio.TaskGroup() as group:
            runs = [group.create_task(shop.sync_repeatedly(node, 12)) for node in nodes]
            await getattr(CatalogWriter(shop.operator.stores.control, tmp_path / "writer"), operation)()
            revision = await shop.recall_item()
        assert loading_workers == set(workers)
        for results, max_latency in (run.result() for run in runs):
            assert revision in results and max_latency < 0.05


async def test_node_that_stops_during_an_announcement_only_delays_the_commit(tmp_path, monkeypatch):
    async with open_shop(tmp_path) as shop:
        worker, get_blob = shop.get_process(shop.nodes[2], "gateway"), BlobStore.get_blob

        async def get_blob_or_hang(blobs, reference):
            await asyncio.sleep(1000 * (get_current_process() is worker))
            return await get_blob(blobs, reference)

        monkeypatch.setattr(BlobStore, "get_blob", get_blob_or_hang)
        monkeypatch.setattr("splitrank.catalog.announcements.MIN_ANNOUNCED_BYTES", 0)
        start_time = get_monotonic_time()
        await shop.operator.apply_catalog_changes([ItemPatch("item-1", {"price": "1"})], [])
        assert 12 <= get_monotonic_time() - start_time < 14


async def test_sync_is_refused_while_a_recall_cannot_be_loaded_unless_the_store_is_down():
    monitor = FreshnessMonitor(lambda: 0.0, get_monotonic_time)
    for _ in range(2):
        monitor.record_read(1, get_monotonic_time())
        monitor.record_outage(get_monotonic_time(), has_witness=True)
        freshness = monitor.assess_sync(get_monotonic_time())
        await asyncio.sleep(LOAD_TIMEOUT_SECONDS + 1)
    assert freshness is Freshness.BEHIND
    monitor.record_outage(get_monotonic_time(), has_witness=True)
    assert monitor.assess_sync(get_monotonic_time()) is Freshness.CURRENT


async def test_withdrawal_on_one_member_ends_an_outage_until_it_proves_unreadable():
    monitor = FreshnessMonitor(lambda: 0.0, get_monotonic_time)
    for is_current in (False, False, True):
        monitor.record_replica_read(1)
        monitor.record_outage(get_monotonic_time(), has_witness=True)
        assert (monitor.assess_sync(get_monotonic_time()) is Freshness.CURRENT) == is_current
        await asyncio.sleep(0.6 * REPLICA_EVIDENCE_SECONDS)


async def test_delayed_sync_waits_for_earlier_withdrawals_only():
    monitor, syncs = FreshnessMonitor(lambda: 0.0, get_monotonic_time), []
    for revision in (1, 2):
        monitor.record_read(revision, get_monotonic_time())
        syncs.append(asyncio.create_task(monitor.wait_for_renewal(get_monotonic_time())))
        await asyncio.sleep(1)
    monitor.record_revision(1)
    await asyncio.sleep(0.001)
    assert syncs[0].result() is Freshness.CURRENT and not syncs[1].done()
    monitor.record_revision(2)
    assert await syncs[1] is Freshness.CURRENT


async def test_worker_is_stale_only_while_it_stalls_and_heartbeats_commit():
    heartbeat_times = itertools.chain([1] * 1000, itertools.count(2))
    monitor = FreshnessMonitor(heartbeat_times.__next__, get_monotonic_time)
    results = [monitor.detect_staleness(is_stalled=True) for _ in range(1010)]
    assert results == [False] * 1008 + [True] * 2
    assert not monitor.detect_staleness(is_stalled=False)


async def test_node_that_cannot_write_its_table_still_redirects_each_sync_once(tmp_path):
    table = RedirectionTable(tmp_path / "absent" / "table")
    assert [table.admit_sync(bytes(16), each) for each in (0, 0, 1, 1)] == [False, True] * 2
