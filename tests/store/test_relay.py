import asyncio
import random
import tempfile
from collections import Counter
from pathlib import Path

import pytest

from fixtures.waiting import wait_until
from splitrank.errors import SplitRankError
from splitrank.store.interface import CorruptRecordError, StoreUnavailableError
from splitrank.store.relay import RelayedStore, StoreRelay
from splitrank.store.sqlite import SqliteStore


class SlowStore(SqliteStore):
    """Returns each value some time after it was read."""

    async def get_value(self, key):
        if key == "corrupt":
            raise CorruptRecordError("bad checksum")
        value = await super().get_value(key)
        await asyncio.sleep(0.05)
        return value

    async def get_range(self, *arguments):
        self.call_counts["get_range"] += 1
        return await super().get_range(*arguments)

    async def wait_for_change(self, *arguments):
        self.call_counts["wait_for_change"] += 1
        return await super().wait_for_change(*arguments)


@pytest.fixture
async def relay(tmp_path):
    with tempfile.TemporaryDirectory() as directory:  # `tmp_path` may be too long for a socket.
        async with SlowStore(tmp_path / "store", 1 << 30) as store:
            store.call_counts, store.socket_path = Counter(), Path(directory) / "socket"
            task = asyncio.create_task(
                StoreRelay(store, immutable_prefixes=("chunks/",)).serve(store.socket_path)
            )
            await wait_until(store.socket_path.exists)
            yield store, RelayedStore(store.socket_path), task
            task.cancel()


async def test_store_calls_do_not_grow_with_the_number_of_workers(relay):
    store, client, _ = relay
    value = random.Random(0).randbytes(500_000)

    async def follow_key():
        return await client.wait_for_change("key", None, 120), await client.get_range("a", "z", 10)

    followers = asyncio.gather(*(follow_key() for _ in range(40)))
    await wait_until(lambda: store.call_counts)
    await store.commit(expected={}, puts={"key": value})
    assert await followers == [(value, [("key", value)])] * 40
    assert store.call_counts["wait_for_change"] == 1 and store.call_counts["get_range"] <= 5


async def test_immutable_range_does_not_wait_for_the_interval_after_an_equal_read(relay, monkeypatch):
    """Each worker of a node reads the chunk of a removal, and its syncs wait until it has."""
    store, client, _ = relay
    monkeypatch.setattr("splitrank.store.relay._READ_INTERVAL_SECONDS", {"get_range": 3600})
    await store.commit(expected={}, puts={"chunks/1": b"content"})
    async with asyncio.timeout(60):
        for _ in range(2):
            assert await client.get_range("chunks/", "chunks0", 1) == [("chunks/1", b"content")]


async def test_merged_read_sees_every_commit_that_preceded_it(relay):
    store, client, _ = relay
    reads = []
    for number in range(30):
        await store.commit(expected={}, puts={"key": bytes([number])})
        reads.append(asyncio.create_task(client.get_value("key")))
        await asyncio.sleep(0.01)
    assert all(value[0] >= number for number, value in enumerate(await asyncio.gather(*reads)))


@pytest.mark.slow
async def test_errors_keep_their_type_and_a_lost_relay_is_an_unavailable_store(relay):
    store, client, task = relay
    assert await client.get_value("absent") is None
    with pytest.raises(CorruptRecordError, match="bad checksum"):
        await client.get_value("corrupt")
    assert await client.get_usage_fraction() == await store.get_usage_fraction()
    with pytest.raises(SplitRankError, match="may only put"):
        await client.commit(expected={}, puts={}, deleted_ranges=[("a", "z")])
    store.socket_path.unlink()
    with pytest.raises(StoreUnavailableError):
        await client.get_value("key")
    with pytest.raises(SplitRankError, match="was deleted"):
        await task
