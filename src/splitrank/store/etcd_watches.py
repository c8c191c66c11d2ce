"""Waiting for changes of etcd keys, at a cost that does not grow with their number."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import NamedTuple

from aetcd import rpc

from splitrank.environment import get_monotonic_time
from splitrank.runtime.events import discard_future
from splitrank.store.etcd_client import REQUIRE_LEADER, MemberConnection, RpcError

# A watch on a silent member reports nothing, so the watched keys are read at this interval.
READ_INTERVAL_SECONDS = 2.0

_logger = logging.getLogger(__name__)

# The member that answered, its revision, and the values of the keys that exist.
KeyValues = tuple[MemberConnection, int, Mapping[str, bytes]]


class _Watch(NamedTuple):
    member: MemberConnection
    value: bytes | None  # At the revision that precedes the watch.
    task: asyncio.Task[None]


async def _wait_for_event(member: MemberConnection, key: bytes, start_revision: int) -> None:
    """Return when `key` may have changed since `start_revision`."""
    request = rpc.WatchRequest(create_request={"key": key, "start_revision": start_revision})
    call = member.watch.Watch(iter([request]), metadata=REQUIRE_LEADER)
    try:
        async for response in call:
            if response.events or response.canceled:
                return
    except RpcError as error:
        _logger.debug("the watch on %s ended: %s", member.url, error.details())
        await asyncio.sleep(0.1)
    finally:
        call.cancel()


class KeyWatcher:
    """A watch outlives the call that started it, and all waiting calls share one periodic read.

    An event is only a hint: every returned value is from a read that began after the call.
    """

    def __init__(
        self,
        read_keys: Callable[[Sequence[str]], Awaitable[KeyValues]],
        get_value: Callable[[str], Awaitable[bytes | None]],
        encode_key: Callable[[str], bytes],
    ) -> None:
        """`read_keys` may be stale on a member with etcd's read defect, and `get_value` never is."""
        self._read_keys = read_keys
        self._get_value = get_value
        self._encode_key = encode_key
        self._watches: dict[str, _Watch] = {}
        self._next_read: asyncio.Task[KeyValues] | None = None
        self._next_keys: set[str] = set()
        self._previous_keys: set[str] = set()

    async def wait_for_change(self, key: str, known_value: bytes | None, timeout: float) -> bytes | None:
        """A `timeout` above READ_INTERVAL_SECONDS ends early, with the last shared read before it."""
        deadline, is_long = get_monotonic_time() + timeout, timeout > READ_INTERVAL_SECONDS
        watch = self._watches.get(key)
        if not (is_long and watch and not watch.task.done() and watch.value == known_value):
            watch = None
        while True:
            shared_values = watch and await self._wait_for_shared_read(key, watch, deadline)
            member, revision, values = shared_values or await self._read_keys([key])
            if (value := values.get(key)) != known_value and member.has_read_defect is not False:
                value = await self._get_value(key)  # It may be an older one.
            margin_seconds = READ_INTERVAL_SECONDS if shared_values and is_long else 0.0
            if value != known_value or get_monotonic_time() + margin_seconds >= deadline:
                return value
            watch = self._start_watch(key, member, revision, value)

    def close(self) -> None:
        for task in filter(None, (self._next_read, *(watch.task for watch in self._watches.values()))):
            discard_future(task)

    def _start_watch(self, key: str, member: MemberConnection, revision: int, value: bytes | None) -> _Watch:
        watch = self._watches.get(key)
        if watch is None or watch.task.done() or (watch.member, watch.value) != (member, value):
            if watch:
                discard_future(watch.task)
            task = asyncio.create_task(_wait_for_event(member, self._encode_key(key), revision + 1))
            watch = self._watches[key] = _Watch(member, value, task)
        return watch

    async def _wait_for_shared_read(self, key: str, watch: _Watch, deadline: float) -> KeyValues | None:
        """Return None after an event or `deadline`, or if the read fails, which another key may cause."""
        self._next_keys.add(key)
        if self._next_read is None:
            self._next_read = asyncio.create_task(self._read_watched_keys())
            self._next_read.add_done_callback(lambda done: done.cancelled() or done.exception())
        read, timeout = self._next_read, max(deadline - get_monotonic_time(), 0)
        await asyncio.wait([watch.task, read], timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        if watch.task.done() or not read.done() or read.cancelled() or read.exception():
            return None
        return read.result()

    async def _read_watched_keys(self) -> KeyValues:
        await asyncio.sleep(READ_INTERVAL_SECONDS)
        keys, self._next_keys, self._next_read = self._next_keys, set(), None
        for key in sorted(self._watches.keys() - keys - self._previous_keys):
            discard_future(self._watches.pop(key).task)
        self._previous_keys = keys
        return await self._read_keys(sorted(keys))
