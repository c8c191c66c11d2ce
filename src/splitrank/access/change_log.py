"""The bounded log of who changed what."""

import asyncio
import contextlib
import getpass
import logging
import math
import os
from collections import Counter, deque
from collections.abc import AsyncIterator
from contextvars import ContextVar
from enum import StrEnum
from typing import Literal, NamedTuple

import msgspec

from splitrank.access.authorization import confirm_authorization
from splitrank.access.formats import Scope
from splitrank.environment import get_unix_time
from splitrank.errors import SplitRankError
from splitrank.runtime.authorization import clear_authorization
from splitrank.store.interface import Store, StoreUnavailableError

MAX_ENTRY_COUNT = 10_000  # Of the largest rings.
CHANGES_PREFIX = "changes/"
_FORMAT = 1
_MAX_DETAIL_BYTES = 4000
_MAX_STORED_ENTRY_BYTES = 8192  # Two pages of the store's file.
_QUOTA_SHARE = 0.01  # Of each of the largest rings.
_FLUSH_INTERVAL_SECONDS = 1.0
_PAGE_LENGTH = 100

current_actor: ContextVar[str] = ContextVar("current_actor")
current_scope: ContextVar[Scope | None] = ContextVar("current_scope", default=None)  # That the request needs.
logger = logging.getLogger(__name__)


class Stream(StrEnum):
    COMMANDS = "commands"
    ITEMS = "items"


class _Ring(NamedTuple):
    """A sequence of entries with its own limit, so that an entry displaces only those of its kind."""

    name: str
    size_fraction: float  # Of the largest ring.

    def get_key(self, sequence: int | None = None) -> str:
        return f"{CHANGES_PREFIX}{_FORMAT}/{self.name}/" + (
            "count" if sequence is None else f"{sequence:016}"
        )

    def get_capacity(self, store: Store) -> int:
        max_count = min(MAX_ENTRY_COUNT, _QUOTA_SHARE * store.quota_bytes / _MAX_STORED_ENTRY_BYTES)
        return math.ceil(self.size_fraction * max_count)

    @property
    def attempts(self) -> "_Ring":
        """The ring of this one's unfinished and failed commands."""
        return _Ring(f"{self.name}-attempts", 0.05)


_COMMAND_RING, _ITEM_RING = _Ring(Stream.COMMANDS, 1), _Ring(Stream.ITEMS, 1)
_RING_BY_SCOPE: dict[Scope | None, _Ring] = {
    scope: _Ring(scope, 0.2) for scope in (Scope.TOKENS, Scope.CATALOG, Scope.OPERATION)
}


class LogEntry(msgspec.Struct, frozen=True):
    time: float  # Unix time on the clock of `node`.
    actor: str  # "credential:NAME" or "user:LOGIN".
    node: str
    action: str
    detail: str
    # A command that stays "started" was interrupted. It and a failed one may have been applied.
    outcome: Literal["started", "done", "failed"] = "done"


def _get_actor() -> str:
    if actor := current_actor.get(""):
        return actor
    try:
        return f"user:{os.environ.get('SUDO_USER') or getpass.getuser()}"
    except (KeyError, OSError):  # A container's user may have no name.
        return f"user:{os.getuid()}"


def _truncate_detail(detail: str) -> str:
    if len(encoded := detail.encode()) <= _MAX_DETAIL_BYTES:
        return detail
    return encoded[:_MAX_DETAIL_BYTES].decode(errors="ignore") + "…"


async def _append_entry(store: Store, ring: _Ring, entry: LogEntry, replaced_key: str) -> str:
    """Return the entry's key."""
    count_key = ring.get_key()
    while True:
        count_value = await store.get_value(count_key)
        count = int(count_value or 0) + 1
        key, first_sequence = ring.get_key(count - 1), count - ring.get_capacity(store)
        deleted_ranges = [(ring.get_key(0), ring.get_key(first_sequence))] if first_sequence > 0 else []
        if replaced_key:
            deleted_ranges.append((replaced_key, replaced_key + "\0"))
        if await store.commit(
            expected={count_key: count_value},
            puts={count_key: b"%d" % count, key: msgspec.msgpack.encode(entry)},
            deleted_ranges=deleted_ranges,
        ):
            return key


def _list_rings(stream: Stream | None = None) -> list[_Ring]:
    rings = [] if stream is Stream.ITEMS else [_COMMAND_RING, *_RING_BY_SCOPE.values()]
    return rings + [ring.attempts for ring in rings] + ([] if stream is Stream.COMMANDS else [_ITEM_RING])


async def _read_ring(store: Store, ring: _Ring, length: int) -> list[LogEntry]:
    """Return the entries that have one of the ring's last `length` sequence numbers."""
    count, entries = int(await store.get_value(ring.get_key()) or 0), []
    start_key = ring.get_key(max(count - length, 0))
    while count and (page := await store.get_range(start_key, ring.get_key(count), _PAGE_LENGTH)):
        entries += [msgspec.msgpack.decode(value, type=LogEntry) for _, value in page]
        start_key = page[-1][0] + "\0"
    return entries


async def read_entries(store: Store, limit: int, stream: Stream | None = None) -> list[LogEntry]:
    """Return the last `limit` entries, oldest first."""
    # A ring of attempts has a gap for each command that succeeded, so it is read whole.
    length = max(limit, _COMMAND_RING.attempts.get_capacity(store))
    entries = [entry for ring in _list_rings(stream) for entry in await _read_ring(store, ring, length)]
    return sorted(entries, key=lambda entry: entry.time)[-limit:]


async def merge_change_logs(store: Store, backup: Store) -> None:
    """Add the entries of `backup` to `store`, which has no other writer. A repetition adds none twice."""
    for ring in _list_rings():
        entries = [
            entry for each in (backup, store) for entry in await _read_ring(each, ring, MAX_ENTRY_COUNT)
        ]
        entries = sorted(dict.fromkeys(entries), key=lambda entry: entry.time)[-ring.get_capacity(store) :]
        count = int(await store.get_value(ring.get_key()) or 0)
        puts = [
            (ring.get_key(index), msgspec.msgpack.encode(each)) for index, each in enumerate(entries, count)
        ]
        for start in range(0, len(puts), _PAGE_LENGTH):
            await store.commit(expected={}, puts=dict(puts[start : start + _PAGE_LENGTH]))
        await store.commit(
            expected={},
            puts={ring.get_key(): b"%d" % (count + len(puts))},
            deleted_ranges=[(ring.get_key(0), ring.get_key(count))] if count else [],
        )


def _report_unwritten_entry(entry: LogEntry, cause: object) -> None:
    command = f"{entry.action} {entry.detail}".strip()
    logger.warning("%r by %s succeeded, but the change log may lack it: %s", command, entry.actor, cause)


class ChangeLog:
    """A failure to write an entry never fails the change. A node repeats the write after an outage."""

    def __init__(self, node_name: str) -> None:
        self._node_name = node_name
        self._is_buffering = False
        self._details: dict[tuple[Store, str], str] = {}  # By fenced store and actor.
        self._request_counts: Counter[tuple[Store, str]] = Counter()
        self._unwritten: deque[tuple[Store, _Ring, LogEntry, str]] = deque()  # Arguments of `_append_entry`.

    def _create_entry(self, actor: str, action: str, detail: str) -> LogEntry:
        return LogEntry(get_unix_time(), actor, self._node_name, action, _truncate_detail(detail))

    async def _write_entry(self, store: Store, ring: _Ring, entry: LogEntry, key: str = "") -> str:
        """`key` is that of the command's "started" entry, which `entry` replaces."""
        try:
            with clear_authorization():
                if entry.outcome != "failed":
                    return await _append_entry(store, ring, entry, key)
                await store.commit(expected={}, puts={key: msgspec.msgpack.encode(entry)})
        except SplitRankError as error:
            if entry.outcome == "done":
                if self._is_buffering and isinstance(error, StoreUnavailableError):
                    self._unwritten.append((store, ring, entry, key))
                else:
                    _report_unwritten_entry(entry, error)
        except asyncio.CancelledError:
            if entry.outcome == "done":
                self._unwritten.append((store, ring, entry, key))
            raise
        return key

    async def _repeat_failed_writes(self) -> None:
        while self._unwritten:
            store, ring, entry, key = self._unwritten[0]
            try:
                # A timeout may hide a commit.
                if entry not in await _read_ring(store, ring, MAX_ENTRY_COUNT):
                    await _append_entry(store, ring, entry, key)
            except StoreUnavailableError:
                return
            except SplitRankError as error:
                _report_unwritten_entry(entry, error)
            self._unwritten.popleft()

    @contextlib.asynccontextmanager
    async def record_command(self, store: Store, action: str, detail: str) -> AsyncIterator[None]:
        """The entry is written first, so that a command that is killed leaves one."""
        await confirm_authorization()
        entry = self._create_entry(_get_actor(), action, detail)
        ring = _RING_BY_SCOPE.get(current_scope.get(), _COMMAND_RING)
        key = await self._write_entry(store, ring.attempts, msgspec.structs.replace(entry, outcome="started"))
        try:
            yield
        except Exception:
            if key:
                await self._write_entry(
                    store, ring.attempts, msgspec.structs.replace(entry, outcome="failed"), key
                )
            raise
        await self._write_entry(store, ring, entry, key)

    async def record_result(self, store: Store, action: str, detail: str = "") -> None:
        await self._write_entry(store, _COMMAND_RING, self._create_entry(_get_actor(), action, detail))

    async def record_item_change(self, store: Store, detail: str) -> None:
        key = store, _get_actor()
        self._details[key] = _truncate_detail(
            f"{self._details[key]}; {detail}" if key in self._details else detail
        )
        self._request_counts[key] += 1
        if not self._is_buffering:
            await self._flush_item_changes()

    async def _flush_item_changes(self) -> None:
        for store, actor in list(self._details):
            if (detail := self._details.pop((store, actor), None)) is None:
                continue  # A concurrent call has written it.
            count = self._request_counts.pop((store, actor))
            prefix = f"{count} requests: " if count > 1 else ""
            await self._write_entry(
                store, _ITEM_RING, self._create_entry(actor, "catalog change", prefix + detail)
            )

    async def buffer_item_changes(self) -> None:
        """Until cancelled, merge each actor's changes of items into one entry a second."""
        self._is_buffering = True
        try:
            while True:
                await asyncio.sleep(_FLUSH_INTERVAL_SECONDS)
                await self._flush_item_changes()
                await self._repeat_failed_writes()
        finally:
            self._is_buffering = False
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_FLUSH_INTERVAL_SECONDS):
                    await self._flush_item_changes()
                    await self._repeat_failed_writes()
            for _, _, entry, _ in self._unwritten:
                _report_unwritten_entry(entry, "this node is stopping")
