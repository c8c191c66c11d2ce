import time

from fixtures.clocks import override_clock
from splitrank.cluster.deployment import create_node_configs
from splitrank.config.node import NodeAddress
from splitrank.membership.heartbeats import (
    MAX_MISSED_HEARTBEATS,
    MembershipFollower,
    get_heartbeat_key,
    send_heartbeat,
)
from splitrank.store.interface import get_prefix_range
from splitrank.store.sqlite import SqliteStore


async def test_liveness_follows_heartbeats_and_not_clocks(tmp_path):
    config = create_node_configs([NodeAddress(name, host=name) for name in "abc"], {})[0]
    store = SqliteStore(tmp_path / "store.sqlite3")
    follower = MembershipFollower(config, store)

    async def poll_live_names():
        await follower.poll_store()
        return [node.name for node in follower.live_nodes]

    async def send_with_wrong_clock(name):
        with override_clock(get_unix_time=time.monotonic):
            await send_heartbeat(store, name, is_ready=True)

    await send_heartbeat(store, "a", is_ready=True)
    await send_with_wrong_clock("b")
    await send_heartbeat(store, "c", is_ready=False)
    assert await poll_live_names() == ["a"]
    for _ in range(MAX_MISSED_HEARTBEATS):
        await send_with_wrong_clock("b")
        assert "b" in await poll_live_names()
    assert await poll_live_names() == ["b"]
    for _ in range(MAX_MISSED_HEARTBEATS):
        assert await poll_live_names() == ["b"]  # The last view outlives the last heartbeat.
    address = NodeAddress("joined", host="d", weight=0.5)
    await send_heartbeat(store, "a", is_ready=True)
    await send_heartbeat(store, "joined", is_ready=True, address=address)
    assert await poll_live_names() == ["a", "joined"]
    assert follower.live_nodes[1] == address
    await store.commit(expected={}, puts={}, deleted_ranges=[get_prefix_range(get_heartbeat_key("joined"))])
    assert await poll_live_names() == ["a"]
    await store.close()
