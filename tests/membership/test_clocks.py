"""One node's wrong clock starts no sale, ends no campaign, and does not stop the rotation of ticket seeds."""

import asyncio
import contextlib
import time
from datetime import UTC, datetime
from random import Random

import aiohttp
import msgspec
import pytest

from fixtures.admin import create_headers
from fixtures.clocks import override_clock
from fixtures.cluster import create_items
from fixtures.virtual_shop import open_shop
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.cli.common import run_operator
from splitrank.cluster.deployment import create_node_configs
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import NodeAddress
from splitrank.environment import correct_clock, get_unix_time
from splitrank.gateway.variants import SettingsFollower
from splitrank.membership.clocks import MajorityClock
from splitrank.membership.heartbeats import Heartbeat, MembershipFollower, get_heartbeat_key, send_heartbeat
from splitrank.membership.ticket_seeds import TICKET_SEEDS_KEY, decode_seeds, rotate_ticket_seeds
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.rules import MAX_RULE_COUNT
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message
from splitrank.simulation.server_faults.injector import ServerFaults
from splitrank.simulation.virtual.machines import get_node_host
from splitrank.store.sqlite import SqliteStore


def shift_clock(seconds):
    return override_clock(get_unix_time=lambda: time.time() + seconds)


@pytest.mark.parametrize(
    "offsets",
    [
        {"a": 7200, "b": 0, "c": 0},
        {"a": -7200, "b": 0, "c": 0},
        {"a": 0, "b": 7200, "c": 0},
        {"a": 0, "b": 7200},
        {"a": 0, "gateway-1": 7200, "gateway-2": 7200},
    ],
)
async def test_node_uses_the_time_of_most_store_nodes(tmp_path, offsets):
    config = create_node_configs([NodeAddress(name, host=name) for name in "abc"], {})[0]
    async with SqliteStore(tmp_path / "store") as store:
        follower = MembershipFollower(config, store)
        for second in range(2):
            for name, offset in reversed(offsets.items()):
                unix_time = 1.8e9 + second + offset
                with override_clock(get_unix_time=unix_time.__float__, get_monotonic_time=second.__float__):
                    await send_heartbeat(store, name, is_ready=True)
                    if name == config.name:
                        await follower.poll_store()
                        with correct_clock(follower.clock.offset_seconds):
                            served_time = get_unix_time()
                        assert not follower.clock.is_settled or served_time == pytest.approx(1.8e9, abs=3)
    assert served_time == pytest.approx(1.8e9, abs=3)


@pytest.mark.parametrize("seed", range(200))
def test_settled_time_is_right_whichever_minority_of_clocks_is_wrong(seed):
    """The wrong clocks agree with each other. Nodes start within 2 s. Later, only one sends heartbeats."""
    rng = Random(seed)
    names = [f"node-{index}" for index in range(rng.choice([1, 3, 5, 7]))]
    wrong_names = {"gateway", *rng.sample(names, len(names) // 2)}
    error_seconds, own_name = rng.choice([-1800, 30, 86400]), rng.choice([*names, "gateway"])
    start_seconds = {name: rng.randrange(3) for name in names}
    survivor_name = rng.choice(names)
    clock, heartbeat_times = MajorityClock(own_name), {}

    def read_clock(name):
        return 1.8e9 + second + error_seconds * (name in wrong_names)

    with override_clock(get_unix_time=lambda: read_clock(own_name), get_monotonic_time=lambda: second):
        for second in range(40):
            for name in names:
                if start_seconds[name] <= second and (second < 15 or name == survivor_name):
                    if name in heartbeat_times:
                        clock.record_sample(name, read_clock(name), second - rng.random())
                    heartbeat_times[name] = read_clock(name)
            clock.record_poll(names, heartbeat_times)
            assert clock.is_settled or second < 5
            with correct_clock(clock.offset_seconds):
                assert not clock.is_settled or get_unix_time() == pytest.approx(1.8e9 + second, abs=1.01)


async def test_node_whose_clock_is_ahead_serves_a_running_campaign_and_the_true_time(tmp_path):
    """Devices start and end sales by the served time."""
    names = "abc"
    config = create_node_configs([NodeAddress(name, host=name) for name in names], {})[0]
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        end = datetime.fromtimestamp(time.time() + 3600, UTC)
        await operator.feed.set_campaign("short", item_ids=["a"], end=end)
        store = operator.stores.control
        membership, settings = MembershipFollower(config, store), SettingsFollower(store)
        await settings.refresh()
        for _ in range(2):
            for name in names[1:]:
                await send_heartbeat(store, name, is_ready=True)
            with shift_clock(7200):
                await membership.poll_store()
                with correct_clock(membership.clock.offset_seconds):
                    served_time = get_unix_time()
    assert "short" in settings.get_settings(served_time).settings.campaigns
    assert served_time == pytest.approx(time.time(), abs=60)


async def test_campaign_survives_a_clock_that_was_ahead_and_ended_ones_make_room(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        editor, follower = operator.feed, SettingsFollower(operator.stores.control)
        await editor.set_campaign(
            "short", item_ids=["a"], end=datetime.fromtimestamp(time.time() + 3600, UTC)
        )
        with shift_clock(7200):
            await editor.set_campaign("other", item_ids=["b"])
            assert list((await editor.read_settings()).campaigns) == ["other"]
        await follower.refresh()
        for offset, expected_names in [(7200, ["other"]), (0, ["other", "short"])]:
            assert list(follower.get_settings(time.time() + offset).settings.campaigns) == expected_names
        with shift_clock(7200):
            for index in range(MAX_RULE_COUNT - 1):
                await editor.set_campaign(f"later-{index}", item_ids=["c"])
        assert "short" not in (await editor.read_settings()).campaigns


async def test_seeds_rotate_daily_after_a_clock_was_ahead(tmp_path):
    async with SqliteStore(tmp_path / "store") as store:
        for day in (0, 100, 0, 1, 2):
            with shift_clock(day * 86401):
                await rotate_ticket_seeds(store)
        assert len(decode_seeds(await store.get_value(TICKET_SEEDS_KEY))) == 4
        for day in (100, 2) * 5:  # Two nodes disagree.
            with shift_clock(day * 86401):
                await rotate_ticket_seeds(store, lambda: None)
        assert len(decode_seeds(await store.get_value(TICKET_SEEDS_KEY))) == 5


@pytest.mark.virtual_time
@pytest.mark.parametrize("restarted_roles", [("follower", "gateway"), ()], ids=["processes", "node"])
async def test_restart_during_an_outage_keeps_the_majority_time(tmp_path, restarted_roles):
    async with open_shop(tmp_path, gateway_node_count=2) as shop:
        node = shop.nodes[-1]
        await asyncio.sleep(3)  # Each node saves its snapshot.
        for store_node in shop.nodes[:3]:
            get_node_host(store_node).is_connected = False
        get_node_host(node).clock_skew_seconds += 7200
        await asyncio.sleep(10)
        for role in restarted_roles:
            shop.get_process(node, role).exit(1)
        if not restarted_roles:
            await node.kill()
            await node.start()

        async def read_served_time():
            with contextlib.suppress(ConnectionRefusedError):
                if (response := await shop.post_sync(node, shop.encode_sync("phone"), "")).status == 200:
                    return decode_sync_body(response.body).response.unix_time
            return None

        assert await wait_until(read_served_time) == pytest.approx(get_unix_time(), abs=3)


@pytest.mark.slow
async def test_admin_api_and_syncs_of_a_node_whose_clock_is_ahead_use_the_majority_time(tmp_path):
    async with (
        ServerFaults(tmp_path, node_count=3, kinds={"server_clock_step"}) as faults,
        open_operator(faults.cluster.config) as operator,
        aiohttp.ClientSession() as session,
    ):
        await operator.import_catalog(create_items(20))
        await operator.feed.set_campaign(
            "short", item_ids=["a"], end=datetime.fromtimestamp(time.time() + 3600, UTC)
        )
        await faults.cluster.wait_until_ready()
        machine, store = faults.machines[0], operator.stores.control
        headers = create_headers(faults.cluster.secret_files.admin_credential.read_text())
        campaigns_url = f"http://127.0.0.1:{machine.node.config.address.admin_port}/v1/campaigns"
        request = encode_message(SyncRequest(token=parse_token(operator.issue_token("phone"))))

        async def has_stepped():
            value = await store.get_value(get_heartbeat_key(machine.node.config.name))
            return value and msgspec.msgpack.decode(value, type=Heartbeat).sent_at > time.time() + 3600

        async def lists_campaign():
            return "short" in await (await session.get(campaigns_url, headers=headers)).json()

        async def serves_majority_time():
            response = await session.post(faults.cluster.gateway_urls[0] + SYNC_PATH, data=request)
            body = await response.read()
            return response.ok and abs(decode_sync_body(body).response.unix_time - time.time()) < 60

        revoked_request = encode_message(SyncRequest(token=parse_token(operator.issue_token("revoked"))))

        async def is_refused(body):
            return (
                b"revoked"
                in await (await session.post(faults.cluster.gateway_urls[0] + SYNC_PATH, data=body)).read()
            )

        async with machine.offset_clock(7200):
            for condition in (has_stepped, lists_campaign, serves_majority_time):
                await wait_until(condition)
            with shift_clock(7200):
                settings = await asyncio.to_thread(
                    run_operator, machine.node.config_path, lambda operator: operator.feed.read_settings()
                )
            assert "short" in settings.campaigns
            await operator.revoke_devices(["revoked"], 1 / 24)
            await operator.revoke_devices(["phone"])
            await wait_until(lambda: is_refused(request))
            assert await is_refused(revoked_request)
