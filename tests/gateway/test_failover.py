"""After an isolated gateway's refusal, a device tries its other gateways at once, and then says so."""

import asyncio
from random import Random

import msgspec
import pytest

from fixtures.scripted_gateway import GATEWAYS, VirtualClock, VirtualPhone
from fixtures.seeds import list_seeds
from fixtures.virtual_shop import open_shop
from splitrank.device.networks import NetworkHistory
from splitrank.device.scheduler import RequestType, Scheduler
from splitrank.gateway.freshness import LEASE_SECONDS
from splitrank.gateway.redirections import RedirectionTable
from splitrank.protocol.messages import FAILOVER_LEVEL, PROTOCOL_LEVEL, Failover, SyncRequest
from splitrank.protocol.refusals import IsolationError, RefusalCode
from splitrank.protocol.wire import decode_request
from splitrank.simulation.virtual.machines import get_node_host

_ISOLATION = 503, msgspec.json.encode(IsolationError("refused").refusal)


def run_sync(node_names, tables, *, has_ticket=False):
    """Return the node that answers, and the elapsed seconds. A name starts with the node's condition."""
    clock = VirtualClock()
    (scheduler := Scheduler(clock, Random(0), NetworkHistory(clock))).request(RequestType.SYNC)
    while clock.now < 300:
        if not (attempt := scheduler.poll(has_ticket=has_ticket, has_slate=True)):
            clock.now = scheduler.get_due_time()
            continue
        name = node_names[attempt.gateway_index % len(node_names)]
        if name in tables and not tables[name].admit_sync(
            bytes(16), 0, level=FAILOVER_LEVEL + attempt.failover
        ):
            scheduler.record_isolation(attempt, len(node_names))
        elif name.startswith(("stopped", "proxied")):
            scheduler.record_failure(attempt, 0.0 if name.startswith("proxied") else None)
        elif not name.startswith("silent"):
            return name, clock.now
    return None, clock.now


@pytest.mark.parametrize("seed", list_seeds(3))
def test_isolated_node_answers_soon_and_only_if_no_gateway_is_current(tmp_path, seed):
    """A name that repeats is another URL of its node. The gateways' estimate of the return is always due."""
    rng, conditions = Random(seed), ["isolated", "isolated", "silent", "stopped", "proxied", "current"]
    for index in range(300):
        names = [
            "isolated-0",
            *(f"{rng.choice(conditions)}-{rng.randrange(2)}" for _ in range(rng.randrange(6))),
        ]
        tables = {
            each: RedirectionTable(tmp_path / f"{index}-{each}") for each in names if "isolated" in each
        }
        name, seconds = run_sync(names, tables, has_ticket=rng.random() < 0.5)
        expected = "current" if any("current" in each for each in names) else "isolated"
        assert name and name.startswith(expected), names
        assert seconds == 0 or any(each.startswith(("silent", "proxied")) for each in names), names


@pytest.mark.parametrize("silent_count", [3, 5])
@pytest.mark.parametrize(("has_ticket", "max_seconds"), [(True, 4), (False, 12)])
def test_silent_store_nodes_share_one_timeout(tmp_path, silent_count, has_ticket, max_seconds):
    tables = {f"isolated-{index}": RedirectionTable(tmp_path / str(index)) for index in range(3)}
    name, seconds = run_sync([*tables, *["silent"] * silent_count], tables, has_ticket=has_ticket)
    assert name in tables and seconds < max_seconds


@pytest.mark.parametrize(("node_count", "current_count"), [(3, 0), (8, 0), (100, 0), (3, 2)])
def test_isolated_nodes_behind_a_load_balancer_cost_no_backoff(tmp_path, node_count, current_count):
    """Each attempt reaches a random node. A current one answers at once, and an isolated one the eighth."""
    rng, phone, paths = (
        Random(node_count),
        VirtualPhone(),
        [tmp_path / str(each) for each in range(node_count)],
    )
    tables = [RedirectionTable(path, has_load_balancer=True) for path in paths[current_count:]]
    refusal = 503, msgspec.json.encode(IsolationError("refused", is_balanced=True).refusal)
    serve_request, attempts = phone.answer, []

    def answer_request(path, body):
        attempts.append(index := rng.randrange(node_count) - current_count)
        level = decode_request(body, SyncRequest).protocol_level
        is_answered = index < 0 or tables[index].admit_sync(bytes(16), 0, level=level)
        return serve_request(path, body) if is_answered else refusal

    phone.answer = answer_request
    phone.device.request_sync()
    phone.run_for(0)
    assert phone.device.client.cache.state.slate_counter == 1
    assert attempts[-1] < 0 if current_count else len(attempts) == 8


def test_gateways_that_always_refuse_get_a_bounded_number_of_attempts_without_backoff():
    phone = VirtualPhone()
    phone.answer = lambda path, body: _ISOLATION
    phone.device.start_session()
    phone.run_for(0)
    failovers = [
        decode_request(each.body, SyncRequest).protocol_level - FAILOVER_LEVEL for _, each in phone.sent
    ]
    assert failovers == [Failover.NONE, *[Failover.IN_PROGRESS] * 2, *[Failover.COMPLETE] * 13]
    assert {each.gateways[0] for _, each in phone.sent[:3]} == {*GATEWAYS}
    phone.run_for(40)
    assert len(phone.sent) < 16 + 40
    phone.go_online()
    phone.run_for(100)
    assert decode_request(phone.sent[-1][1].body, SyncRequest).protocol_level == FAILOVER_LEVEL


@pytest.mark.virtual_time
async def test_gateway_follows_the_failover_of_a_device_instead_of_its_own_estimate(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        survivor, revision = shop.nodes[3], await shop.sync(shop.nodes[3])
        for node in shop.nodes[:3]:
            get_node_host(node).is_connected = False
        await asyncio.sleep(LEASE_SECONDS)

        async def send_sync(device, failover):
            return await shop.sync(survivor, device, 7, protocol_level=FAILOVER_LEVEL + failover)

        for device in ("slow", "fast"):
            assert (
                await shop.post_sync(survivor, shop.encode_sync(device, 7), "")
            ).refusal.is_isolated is True
        assert await send_sync("fast", Failover.COMPLETE) == revision
        await shop.wait_for_return()
        assert await send_sync("slow", Failover.IN_PROGRESS) == RefusalCode.RETRY_ELSEWHERE


@pytest.mark.virtual_time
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


@pytest.mark.virtual_time
@pytest.mark.parametrize("level", [PROTOCOL_LEVEL, FAILOVER_LEVEL])
@pytest.mark.parametrize(("next_counter", "pause_seconds"), [(8, 0), (8, 70), (7, 210)])
async def test_answer_in_an_outage_admits_no_first_attempt_of_a_later_sync(
    tmp_path, level, next_counter, pause_seconds
):
    """The other gateways may have recovered since. With the same counter, the answer was lost."""
    table, complete_level = RedirectionTable(tmp_path / "table"), level + Failover.COMPLETE * (level > 2)
    assert [table.admit_sync(bytes(16), 7, level=each) for each in (level, complete_level)] == [False, True]
    await asyncio.sleep(pause_seconds)
    assert not table.admit_sync(bytes(16), next_counter, level=level)


def test_new_session_of_a_refused_device_starts_its_failover_again(tmp_path):
    table = RedirectionTable(tmp_path / "table")
    assert not any(table.admit_sync(bytes(16), 7, level=FAILOVER_LEVEL) for _ in range(10))


def test_background_sync_reports_no_failover_that_was_complete_an_hour_ago():
    clock = VirtualClock()
    (scheduler := Scheduler(clock, Random(0), NetworkHistory(clock))).request(RequestType.SYNC)
    scheduler.record_isolation(scheduler.poll(has_ticket=False, has_slate=True), 3)
    while (due_time := scheduler.get_due_time()) < 3600:  # The device has lost its network.
        clock.now = max(clock.now, due_time)
        scheduler.poll(has_ticket=False, has_slate=True)
    clock.now = 3600.0
    scheduler.request(RequestType.SYNC)
    assert scheduler.poll(has_ticket=False, has_slate=True).failover is Failover.NONE
