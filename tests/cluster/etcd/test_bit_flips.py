"""One seeded bit flips in the database of a running member."""

import contextlib
from random import Random

import pytest

from fixtures.etcd import EtcdCluster, write_value
from fixtures.waiting import wait_until
from splitrank.membership.connections import open_stores
from splitrank.store.interface import StoreUnavailableError

pytestmark = pytest.mark.slow

KEY, VALUE = "target", b"the value of the target"
STORED_KEY = f"splitrank/{KEY}".encode()


async def flip_bit(cluster, index, field, rng):
    """A record is the key, three one-byte integers with their tags, and the value."""
    path = cluster.get_store_directory(index) / "group-0/member/snap/db"
    await write_value(cluster, "zz", b"evicts the read buffer")
    await wait_until(lambda: b"evicts the read buffer" in path.read_bytes())
    (process,) = cluster.list_processes(index)
    process.suspend()
    content = path.read_bytes()
    start = content.index(STORED_KEY)
    record = content[start : content.index(VALUE, start) + len(VALUE)]
    offsets = {
        "key": rng.randrange(len(STORED_KEY)),
        "revision": len(STORED_KEY) + 3,
        "value": -rng.randrange(1, len(VALUE)),
    }
    flipped = bytearray(record)
    flipped[offsets[field]] ^= 1 << rng.randrange(7)
    with path.open("r+b") as file:
        file.write(content.replace(record, flipped))
    process.resume()


@pytest.mark.parametrize("is_leader", [True, False])
@pytest.mark.parametrize("field", ["key", "value", "revision"])
async def test_flipped_bit_changes_no_answer_and_its_member_is_rebuilt(tmp_path, field, is_leader):
    async with EtcdCluster(tmp_path) as cluster:
        index = (await cluster.find_leader() + (not is_leader)) % 3
        old_members = set((await cluster.fetch_reports())[index].members)
        async with await open_stores(cluster.configs[index]) as stores:
            assert await stores.control.commit(expected={}, puts={KEY: VALUE})
            await flip_bit(cluster, index, field, Random(f"{field} {is_leader}"))
            with contextlib.suppress(StoreUnavailableError):  # Its outcome may be unknown, but not refused.
                assert await stores.control.commit(expected={KEY: VALUE, "a": None}, puts={"a": b"applied"})
        for config in cluster.configs:
            async with await open_stores(config) as stores:  # Each prefers its own member.
                assert await stores.control.get_range("a", "z", 9) == [("a", b"applied"), (KEY, VALUE)]

        async def list_new_voters():
            members = set((await cluster.fetch_reports())[index].members) - old_members
            return [member.name for member in members if member.is_voter]

        assert await wait_until(list_new_voters) == [cluster.configs[index].name]


async def test_rebuild_does_not_copy_a_corrupt_leader(tmp_path):
    async def is_follower_removed():
        return len((await cluster.fetch_reports())[leader].members) == 2

    async with EtcdCluster(tmp_path, settings={"store": {"absent_member_timeout_seconds": 2}}) as cluster:
        await write_value(cluster, KEY, VALUE)
        leader = await cluster.find_leader()
        await flip_bit(cluster, leader, "value", Random(0))
        await cluster.kill(follower := (leader + 1) % 3)
        await wait_until(is_follower_removed)
        cluster.start(follower)

        async def get_decision():
            report = (await cluster.fetch_reports())[follower]
            return report and (report.is_running or "differ" in report.state) and report.state

        assert "differ" in await wait_until(get_decision)
        await cluster.wait_until_healthy()
        assert await cluster.stores.control.get_value(KEY) == VALUE
