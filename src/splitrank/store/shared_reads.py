"""One periodic read of the followed keys, which is pushed to every subscriber. See journal/shared-reads.md.

Invariant: each value of a `SharedRead` is from a linearizable read that began at or after its `start_time`.
The stream is only a cheaper way to such a read. A subscriber that gets none reads the store itself.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Collection, Sequence
from contextlib import suppress
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.runtime.ticks import get_tick_delay
from splitrank.store.interface import (
    RANGE_POLL_SECONDS,
    VALUE_POLL_SECONDS,
    Entries,
    Poll,
    Store,
    get_range_poll_delay,
)
from splitrank.store.views import StoreView

MAX_READ_AGE_SECONDS = VALUE_POLL_SECONDS + 0.3  # It allows for a round trip of 0.25 s.
_MAX_SPEEDUP = 5
_MAX_EXACT_TIMEOUT_SECONDS = 2.0  # See `wait_for_change`.


class SharedRead(msgspec.Struct, frozen=True, array_like=True):
    start_time: float  # On the sender's monotonic clock.
    values: dict[str, bytes | None]  # In a stream, only those that differ from the previous message's.
    ranges: dict[str, Entries]  # By prefix. They are read once in RANGE_POLL_SECONDS, and otherwise absent.
    source_name: str = ""  # On a gateway node, the store node that sent it.


def complete_read(previous: SharedRead | None, message: SharedRead) -> SharedRead:
    """Return the whole read. `previous` is the result for the stream's previous message."""
    return replace(message, values=previous.values | message.values) if previous else message


class ReadFeed:
    """The latest shared read of one process."""

    def __init__(self) -> None:
        self.latest: SharedRead | None = None
        self._previous: SharedRead | None = None
        self._difference = b""  # The message from `_previous` to `latest`.
        self._range_time = -math.inf
        self._changed = asyncio.Event()
        self._expiry_timer: asyncio.TimerHandle | None = None

    def get_live_read(self) -> SharedRead | None:
        """Return `latest` unless the next read is overdue."""
        read = self.latest
        return read if read and get_monotonic_time() < read.start_time + MAX_READ_AGE_SECONDS else None

    def publish_read(self, read: SharedRead) -> None:
        """Subscribers count the polls in which a heartbeat is unchanged, so early ranges are dropped."""
        if read.ranges and read.start_time < self._range_time + RANGE_POLL_SECONDS / 2:
            read = replace(read, ranges={})
        elif read.ranges:
            self._range_time = read.start_time
        self._previous, self.latest, self._difference = self.latest, read, b""
        self._notify_waiters()

    def _notify_waiters(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()
        if self._expiry_timer:
            self._expiry_timer.cancel()
        if read := self.get_live_read():
            delay_seconds = max(read.start_time + MAX_READ_AGE_SECONDS - get_monotonic_time(), 0.001)
            self._expiry_timer = asyncio.get_running_loop().call_later(delay_seconds, self._notify_waiters)

    async def wait_for_read(self, timeout: float = 0.0) -> SharedRead | None:
        """Return the next read, or None once it is overdue and `timeout` has passed."""
        known_read, deadline = self.latest, get_monotonic_time() + timeout
        while self.latest is known_read:
            if self.get_live_read():
                await self._changed.wait()
                continue
            try:
                async with asyncio.timeout(deadline - get_monotonic_time()):
                    await self._changed.wait()
            except TimeoutError:
                return None
        return self.latest

    async def generate_messages(self) -> AsyncIterator[bytes]:
        """Yield each later read, encoded for `complete_read`. A slow consumer skips to the latest one."""
        sent_read, skipped_read = None, self.latest
        while True:
            while (read := self.latest) is (sent_read or skipped_read) or read is None:
                await self._changed.wait()
            if sent_read is None or sent_read is not self._previous:
                message = msgspec.msgpack.encode(read)
            elif not (message := self._difference):
                old_values = sent_read.values
                values = {key: value for key, value in read.values.items() if old_values.get(key, 0) != value}
                message = self._difference = msgspec.msgpack.encode(replace(read, values=values))
            sent_read = read
            yield message

    async def poll_store(
        self, store: Store, keys: Sequence[str], prefixes: Sequence[str], time_scale: float = 1.0
    ) -> NoReturn:
        """All nodes read at the same times, so they adopt the same revisions, and etcd merges their reads."""
        interval_seconds = VALUE_POLL_SECONDS / min(max(int(time_scale), 1), _MAX_SPEEDUP)
        range_time = -math.inf
        while True:
            start_time = get_monotonic_time()
            has_ranges = start_time > range_time - interval_seconds / 2
            with suppress(SplitRankError):  # If one record is the cause, subscribers still read the others.
                values, ranges = await store.read_together(keys, prefixes if has_ranges else ())
                self.publish_read(SharedRead(start_time, values, ranges))
            if has_ranges:
                range_time = get_monotonic_time() + get_range_poll_delay()
            await asyncio.sleep(get_tick_delay(interval_seconds))

    async def copy_reads(self, source: "ReadFeed", keys: Collection[str]) -> NoReturn:
        """Publish the reads of `source`, with only the values of `keys`."""
        while True:
            if read := await source.wait_for_read(RANGE_POLL_SECONDS):
                self.publish_read(replace(read, values={key: read.values[key] for key in keys}))


class FollowedStore(StoreView):
    """Answers polls and waits from `feed` while it is live, and otherwise from `store`."""

    def __init__(self, store: Store, feed: ReadFeed) -> None:
        super().__init__(store)
        self._feed = feed

    async def poll_value(self, key: str) -> Poll[bytes | None]:
        read = await self._feed.wait_for_read(get_tick_delay(VALUE_POLL_SECONDS))
        if read and key in read.values:
            return Poll(read.values[key], read.start_time)
        return await self._read_value_now(key)

    async def poll_range(self, prefix: str) -> Poll[Entries]:
        due_time = get_monotonic_time() + get_range_poll_delay()
        while read := await self._feed.wait_for_read(due_time - get_monotonic_time()):
            if prefix in read.ranges:
                return Poll(read.ranges[prefix], read.start_time)
            if read.start_time > due_time + RANGE_POLL_SECONDS:
                break
        return await self._read_range_now(prefix)

    async def wait_for_change(self, key: str, known_value: bytes | None, timeout: float) -> bytes | None:
        """A read that began before the call is only a hint, since `known_value` may be from a later one."""
        call_time = get_monotonic_time()
        read = self._feed.get_live_read() if timeout > _MAX_EXACT_TIMEOUT_SECONDS else None
        if not (read and key in read.values):
            return await self._store.wait_for_change(key, known_value, timeout)
        while read:
            value = read.values[key]
            if read.start_time >= call_time:
                if value != known_value or get_monotonic_time() + MAX_READ_AGE_SECONDS > call_time + timeout:
                    return value
            elif value != known_value and (value := await self.get_value(key)) != known_value:
                return value
            read = await self._feed.wait_for_read()
        remaining_seconds = int(call_time + timeout - get_monotonic_time())  # Equal calls are merged.
        return await self._store.wait_for_change(key, known_value, max(remaining_seconds, 0))
