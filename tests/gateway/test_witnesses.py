"""Only the store's voters show an outage, and neither an election nor a lost node stops the feed."""

import asyncio
import itertools
import math
import signal
from random import Random

import msgspec
import pytest

from fixtures.seeds import list_seeds
from fixtures.virtual_shop import open_shop
from splitrank.catalog.head import read_head
from splitrank.catalog.patches import ItemPatch
from splitrank.cluster.etcd.resumption import resume_groups
from splitrank.config.gateway import GatewayConfig
from splitrank.device.clock import Clock
from splitrank.device.gateways import GatewayList
from splitrank.device.networks import NetworkHistory
from splitrank.device.scheduler import RequestType, Scheduler
from splitrank.environment import get_monotonic_time
from splitrank.environment.virtual.runner import get_current_process
from splitrank.gateway.freshness import LEASE_SECONDS
from splitrank.gateway.redirections import RedirectionTable, compute_return_seconds
from splitrank.gateway.replica_reads import ReplicaRead
from splitrank.gateway.witnesses import WitnessSurvey, compute_outage_time
from splitrank.membership.probes import is_gateway_ready
from splitrank.protocol.messages import GatewayAddress
from splitrank.protocol.refusals import RefusalCode
from splitrank.runtime.ticks import sleep_until_tick
from splitrank.simulation.virtual.machines import get_node_host
from splitrank.store.interface import VALUE_POLL_SECONDS

pytestmark = pytest.mark.virtual_time

_REFUSAL = RefusalCode.RETRY_ELSEWHERE


@pytest.fixture
def release_0_5_reports(monkeypatch):
    create_report = WitnessSurvey.create_report

    def create_old_report(survey, *, is_ready):
        report = create_report(survey, is_ready=is_ready)
        age_seconds = report.replica_age_seconds if report.member_names else 0.0
        return msgspec.structs.replace(
            report, replica_age_seconds=age_seconds, member_names=None, voter_sets=()
        )

    monkeypatch.setattr(WitnessSurvey, "create_report", create_old_report)


async def check_partition(shop, isolated_indexes):
    nodes = [shop.nodes[index] for index in isolated_indexes]
    shop.cut_off(nodes)
    await asyncio.sleep(4)
    revision = await shop.recall_item()
    await asyncio.sleep(LEASE_SECONDS)
    results = await asyncio.gather(*(shop.sync_repeatedly(node, 4, 0.5) for node in shop.nodes))
    assert [each for each, _ in results] == [{_REFUSAL if node in nodes else revision} for node in shop.nodes]


@pytest.mark.parametrize(
    ("node_count", "gateway_node_count", "isolated_indexes"),
    [(3, 2, [2, 3, 4]), (3, 4, [3, 4, 5, 6]), (5, 0, [2, 3, 4])],
    ids=["voter_and_gateway_nodes", "gateway_nodes", "store_nodes_without_a_member"],
)
async def test_most_nodes_without_most_voters_serve_no_recalled_item(
    tmp_path, node_count, gateway_node_count, isolated_indexes
):
    async with open_shop(
        tmp_path, node_count, gateway_node_count, store_settings={"member_count": 3}
    ) as shop:
        await check_partition(shop, isolated_indexes)


async def test_report_of_release_0_5_counts_only_from_a_voter(tmp_path, release_0_5_reports):
    async with open_shop(tmp_path, 4, 1, store_settings={"member_count": 3}) as shop:
        await check_partition(shop, [2, 3, 4])
        get_current_process().network.block_counts.clear()
        await asyncio.sleep(8)
        revision = await shop.sync(shop.nodes[4])
        for node, role in itertools.product(shop.nodes[:3], ("supervisor", "etcd")):
            shop.get_process(node, role).suspend()
        assert (await shop.sync_repeatedly(shop.nodes[4], 4))[0] == {revision}


async def test_refused_connections_show_no_outage(tmp_path):
    """The gateway node sees what a rejecting firewall shows it, while the members commit."""
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        for node in shop.nodes[:3]:
            shop.get_process(node, "supervisor").suspend()
            for role in ("follower", "gateway"):
                shop.get_process(node, role).send_signal(signal.SIGKILL)
        await asyncio.sleep(2)
        await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        assert (await shop.sync_repeatedly(shop.nodes[3], 4))[0] == {_REFUSAL}


@pytest.mark.parametrize("fault", ["killed", "silent"])
async def test_feed_outlasts_the_store_nodes_for_a_device_that_has_tried_the_others(tmp_path, fault):
    """A gateway node cannot tell this from a partition, so it refuses each sync once."""
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        survivor, revision = shop.nodes[3], await shop.sync(shop.nodes[3])
        for node in shop.nodes[:3]:
            if fault == "silent":
                get_node_host(node).is_connected = False
            for _ in range(2 * (fault == "killed")):
                await node.kill()
        await asyncio.sleep(LEASE_SECONDS)
        for slate_counter in range(6):
            assert await shop.sync(survivor, "phone", slate_counter) == _REFUSAL
            await shop.wait_for_return()
            start_time = get_monotonic_time()
            assert await shop.sync(survivor, "phone", slate_counter) == revision
            assert get_monotonic_time() - start_time < 0.05
            await asyncio.sleep(5)
        assert await is_gateway_ready(survivor.config)


async def test_device_that_was_answered_in_one_isolation_is_redirected_in_the_next(tmp_path):
    async with open_shop(tmp_path) as shop:
        node, revision = shop.nodes[2], await shop.sync(shop.nodes[2])
        for slate_counter in (7, 8):
            shop.cut_off([node])
            await asyncio.sleep(4)
            for expected in (_REFUSAL, revision):
                assert await shop.sync(node, "phone", slate_counter) == expected
                await shop.wait_for_return()
            get_current_process().network.block_counts.clear()
            await asyncio.sleep(8)


@pytest.mark.parametrize("seed", list_seeds(3))
@pytest.mark.parametrize("listed_count", [2, 3, 4])
async def test_device_whose_app_has_another_url_of_a_node_first_tries_every_gateway(
    tmp_path, listed_count, seed
):
    """The SDK's own list and scheduler choose the order and the times."""
    rng, urls = Random(seed), [f"https://node-{index}" for index in range(listed_count)]
    for index, aliased_url in enumerate(urls * 10):
        return_seconds = compute_return_seconds(GatewayConfig(), listed_count)
        tables = {
            url: RedirectionTable(
                tmp_path / f"{index}-{url[-1]}", get_return_seconds=lambda *_, each=return_seconds: each
            )
            for url in urls
        }
        (gateways := GatewayList(["https://app"], rng)).set_listed(map(GatewayAddress, urls))
        (clock := Clock()).get_monotonic_time = get_monotonic_time
        (scheduler := Scheduler(clock, rng, NetworkHistory(clock, None))).request(RequestType.SYNC)
        tried_urls = []
        while True:
            await asyncio.sleep(scheduler.get_due_time() - get_monotonic_time())
            if attempt := scheduler.poll(has_ticket=False, has_slate=True):
                url = gateways.rotate(attempt.gateway_index)[0].url
                tried_urls.append(url := url if url in tables else aliased_url)
                if tables[url].admit_sync(bytes(16), 0):
                    break
                scheduler.record_failure(attempt)
        assert {*tried_urls} == {*urls} and len(tried_urls) <= listed_count + 2


async def test_new_installation_with_one_url_gets_a_slate_within_4_s_in_an_outage(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=3) as shop:
        survivor, revision = shop.nodes[3], await shop.sync(shop.nodes[3])
        for node in shop.nodes[:3]:
            get_node_host(node).is_connected = False
        await asyncio.sleep(LEASE_SECONDS)
        await shop.sync(survivor)
        for device in map(str, range(5)):
            for delay_seconds, expected in [(0, _REFUSAL), (0, _REFUSAL), (1 / 3, _REFUSAL), (1, revision)]:
                await asyncio.sleep(delay_seconds)  # A third of the longest backoff.
                assert await shop.sync(survivor, device) == expected


async def test_store_node_that_has_not_started_is_no_voter(tmp_path):
    async with open_shop(tmp_path) as shop:
        await shop.faults.procedures.add_store_machine(shop.faults.machines[1], is_replacement=True)
        await asyncio.sleep(3)
        shop.cut_off(shop.nodes[2:])
        await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        assert (await shop.sync_repeatedly(shop.nodes[2], 4))[0] == {_REFUSAL}


async def test_node_that_a_resume_has_removed_shows_no_outage(tmp_path):
    """After an eviction, its member is one of two voters, and it never learns of the resume."""
    async with open_shop(tmp_path, store_settings={"absent_member_timeout_seconds": 5}) as shop:
        lost_node = shop.nodes[1]
        async with shop.faults.machines[2].keep_stopped(is_silent=True):
            await asyncio.sleep(20)
            shop.cut_off([lost_node])
            get_node_host(lost_node).is_connected = False  # For the operator too.
            await asyncio.sleep(5)
        await asyncio.sleep(10)
        await resume_groups(shop.operator.config, [lost_node.config.name], 120)
        await shop.recall_item()
        get_node_host(lost_node).is_connected = True
        await asyncio.sleep(LEASE_SECONDS)
        assert (await shop.sync_repeatedly(lost_node, 4))[0] == {_REFUSAL}


@pytest.mark.parametrize("lost_index", range(3))
async def test_loss_of_any_store_node_delays_no_sync_under_a_stream_of_recalls(tmp_path, lost_index):
    """One of them is the leader, and each is the first store node of a gateway node."""
    async with open_shop(tmp_path, gateway_node_count=4, item_count=100) as shop:
        lost_node, confirmations = shop.nodes[lost_index], []

        async def recall_items():
            for index in itertools.count():
                if index == 12:  # No worker has read the last recall yet.
                    get_node_host(lost_node).is_connected = False
                confirmations.append((await shop.recall_item(f"item-{index}"), get_monotonic_time()))
                await asyncio.sleep(0.02 if index == 11 else 0.25)

        async def check_sync(node, delay_seconds):
            await asyncio.sleep(delay_seconds)
            start_time = get_monotonic_time()
            revisions = [each for each, time in confirmations if time < start_time - LEASE_SECONDS]
            result = await shop.sync(node)
            is_current = isinstance(result, int) and result >= max(revisions, default=0)
            is_timely = get_monotonic_time() - start_time < 0.05
            return None if is_current and is_timely else (node.config.name, delay_seconds, result, is_timely)

        recalls = asyncio.create_task(recall_items())
        survivors = [node for node in shop.nodes if node is not lost_node]
        failures = await asyncio.gather(
            *(check_sync(node, 2 + step / 5) for node in survivors for step in range(45))
        )
        recalls.cancel()
        assert len(confirmations) > 20 and not list(filter(None, failures))


async def test_recall_just_before_an_outage_is_loaded_from_a_member(tmp_path):
    """The delta of so many removals is not part of the head."""
    async with open_shop(tmp_path, gateway_node_count=1, item_count=300) as shop:
        await sleep_until_tick(VALUE_POLL_SECONDS)
        await asyncio.sleep(0.02)  # The next read of the head comes too late.
        removed_ids = [f"item-{index}" for index in range(2, 290)]
        revision = (await shop.operator.apply_catalog_changes([], removed_ids)).revision
        assert not (await read_head(shop.operator.stores.control)).index[-1].content
        await asyncio.sleep(0.1)
        for node, role in itertools.product(shop.nodes[:2], ("supervisor", "etcd")):
            shop.get_process(node, role).suspend()
        await asyncio.sleep(LEASE_SECONDS)
        for results, max_latency in await asyncio.gather(
            *(shop.sync_repeatedly(each, 3) for each in shop.nodes)
        ):
            assert results == {revision} and max_latency < 0.5


async def test_gateway_node_follows_a_price_as_soon_as_another_store_node_reads_it(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=4) as shop:
        for index, node in enumerate(shop.nodes[:3]):
            for role in ("follower", "supervisor"):
                shop.get_process(node, role).suspend()
            await asyncio.sleep(1)
            result = await shop.operator.apply_catalog_changes(
                [ItemPatch("item-1", {"price": f"{index + 1}"})], []
            )
            await asyncio.sleep(1)
            assert await asyncio.gather(*map(shop.sync, shop.nodes[3:])) == [result.revision] * 4
            for role in ("follower", "supervisor"):
                shop.get_process(node, role).resume()
            await asyncio.sleep(12)


@pytest.mark.parametrize("seed", list_seeds(3))
async def test_no_majority_can_commit_before_the_outage_time(seed):
    rng = Random(seed)
    for _ in range(300):
        names = [f"node-{index}" for index in range(7)]
        voter_sets = [tuple(rng.sample(names, rng.randint(1, 5))) for _ in range(2)]
        votes = [
            ReplicaRead(
                rng.random(), 0, tuple(rng.sample(names, rng.randint(1, 3))), (rng.choice(voter_sets),)
            )
            for _ in range(rng.randint(1, 5))
        ]

        listed_names = rng.sample(names, rng.choice([0, 3, 5]))

        def is_blocked(time, votes=votes, listed_names=listed_names):
            covered = {name for vote in votes if vote.start_time >= time for name in vote.member_names}
            return all(
                covered.intersection(majority)
                for vote in votes
                for voters in (*vote.voter_sets, listed_names)
                for majority in itertools.combinations(voters, len(voters) // 2 + 1)
            )

        expected = max((vote.start_time for vote in votes if is_blocked(vote.start_time)), default=-math.inf)
        assert compute_outage_time(votes, listed_names) == expected
