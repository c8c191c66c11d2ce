"""One node's wrong clock starts no sale, ends no campaign, and does not stop the rotation of ticket seeds."""

import time
from datetime import UTC, datetime

import pytest

from fixtures.clocks import override_clock
from splitrank.admin.operator import open_operator
from splitrank.cluster.deployment import create_node_configs
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import NodeAddress
from splitrank.gateway.variants import SettingsFollower
from splitrank.membership.heartbeats import MembershipFollower, send_heartbeat
from splitrank.membership.ticket_seeds import TICKET_SEEDS_KEY, decode_seeds, rotate_ticket_seeds
from splitrank.protocol.rules import MAX_RULE_COUNT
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
                        served_time = follower.clock.get_unix_time()
    assert served_time == pytest.approx(1.8e9, abs=3)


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
