"""The cost of waiting, with a member whose watches report nothing."""

import asyncio
from types import SimpleNamespace

import pytest

from splitrank.environment import get_monotonic_time
from splitrank.store.etcd_watches import READ_INTERVAL_SECONDS, KeyWatcher
from splitrank.store.interface import CorruptRecordError

pytestmark = pytest.mark.virtual_time


class SilentMember:
    has_read_defect = False

    def __init__(self):
        self.values, self.corrupt_keys = {}, set()
        self.read_count = self.started_watch_count = self.cancelled_watch_count = 0
        self.watch = SimpleNamespace(Watch=self.start_watch)
        self.watcher = KeyWatcher(self.read_keys, None, str.encode)

    def start_watch(self, requests, metadata):
        self.started_watch_count += 1
        return self

    async def __aiter__(self):
        yield await asyncio.Future()

    def cancel(self):
        self.cancelled_watch_count += 1

    async def read_keys(self, keys):
        self.read_count += 1
        if self.corrupt_keys.intersection(keys):
            raise CorruptRecordError("corrupt")
        return self, 1, dict(self.values)

    async def wait_repeatedly(self, key, count):
        return {await self.watcher.wait_for_change(key, None, 5) for _ in range(count)}


async def test_waits_share_one_read_and_keep_their_watches_only_while_they_continue():
    member, start_time = SilentMember(), get_monotonic_time()
    await asyncio.gather(*(member.wait_repeatedly(f"key-{index}", 10) for index in range(8)))
    assert member.read_count == 8 + round((get_monotonic_time() - start_time) / READ_INTERVAL_SECONDS)
    assert (member.started_watch_count, member.cancelled_watch_count) == (8, 0)
    await member.wait_repeatedly("key-0", 2)
    assert (member.started_watch_count, member.cancelled_watch_count) == (8, 7)


@pytest.mark.parametrize("is_other_key_corrupt", [False, True])
async def test_change_without_an_event_is_found_within_the_interval(is_other_key_corrupt):
    member = SilentMember()
    waits = [asyncio.create_task(member.watcher.wait_for_change(key, None, 300)) for key in ("key", "other")]
    await asyncio.sleep(10.1)
    member.values["key"], member.corrupt_keys = b"1", {"other"} if is_other_key_corrupt else set()
    await asyncio.sleep(READ_INTERVAL_SECONDS)
    assert waits[0].result() == b"1"
    assert (waits[1].done() and isinstance(waits[1].exception(), CorruptRecordError)) == is_other_key_corrupt


@pytest.mark.parametrize("timeout", [0, 1, 2, 2.5, 5])
async def test_only_a_long_timeout_ends_early(timeout):
    member = SilentMember()
    for delay_seconds in (0, 0.7, 1.9):
        await asyncio.sleep(delay_seconds)
        start_time = get_monotonic_time()
        assert await member.watcher.wait_for_change("key", None, timeout) is None
        early_seconds = timeout - (get_monotonic_time() - start_time)
        assert -0.01 < early_seconds < (READ_INTERVAL_SECONDS if timeout > READ_INTERVAL_SECONDS else 0.01)
