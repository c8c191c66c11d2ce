"""The bounded log of who changed what."""

import asyncio
import contextlib
import getpass
import itertools
import logging
import math
import os
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Sequence
from contextvars import ContextVar
from enum import StrEnum
from typing import Literal, NamedTuple

import msgspec

from splitrank.access.authorization import confirm_authorization
from splitrank.access.formats import Scope
from splitrank.environment import get_unix_time
from splitrank.errors import SplitRankError
from splitrank.runtime.authorization import clear_authorization
from splitrank.runtime.batching import Batcher
from splitrank.store.interface import MAX_COMMIT_OPERATIONS, Store, StoreUnavailableError

MAX_ENTRY_COUNT = 10_000  # Of each ring.
CHANGES_PREFIX = "changes/"
_FORMAT = 1
_MAX_DETAIL_BYTES = 4000
_MAX_STORED_ENTRY_BYTES = 8192  # Two pages of the store's file.
_MAX_SHORT_DETAIL_BYTES = 200
_MAX_STORED_SHORT_ENTRY_BYTES = 1024
_QUOTA_SHARE = 0.01  # Of each ring's whole entries, and again of its shortened ones.
_MAX_BATCH_LENGTH = MAX_COMMIT_OPERATIONS // 3 - 2  # An entry may replace one, and shorten another.
_ATTEMPT_FRACTION = 0.05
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
    has_attempts: bool = False  # Those are replaced in place, so none is shortened.

    def get_key(self, sequence: int | None = None) -> str:
        return f"{CHANGES_PREFIX}{_FORMAT}/{self.name}/" + (
            "count" if sequence is None else f"{sequence:016}"
        )

    def get_whole_capacity(self, store: Store) -> int:
        """Return the number of latest entries that keep their whole detail."""
        return self._count_entries(store, _MAX_STORED_ENTRY_BYTES)

    def get_capacity(self, store: Store) -> int:
        return self._count_entries(
            store, _MAX_STORED_ENTRY_BYTES if self.has_attempts else _MAX_STORED_SHORT_ENTRY_BYTES
        )

    def _count_entries(self, store: Store, entry_bytes: int) -> int:
        max_count = min(MAX_ENTRY_COUNT, _QUOTA_SHARE * store.quota_bytes / entry_bytes)
        return math.ceil(max_count * (_ATTEMPT_FRACTION if self.has_attempts else 1))

    @property
    def attempts(self) -> "_Ring":
        """The ring of this one's unfinished and failed commands."""
        return _Ring(f"{self.name}-attempts", has_attempts=True)


_COMMAND_RING, _ITEM_RING = _Ring(Stream.COMMANDS), _Ring(Stream.ITEMS)
_RING_BY_SCOPE: dict[Scope | None, _Ring] = {
    scope: _Ring(scope) for scope in (Scope.TOKENS, Scope.CATALOG, Scope.OPERATION)
}


class LogEntry(msgspec.Struct, frozen=True):
    time: float  # Unix time.
    actor: str  # "credential:NAME" or "user:LOGIN".
    node: str
    action: str
    detail: str
    # A command that stays "started" was interrupted. It and a failed one may have been applied.
    outcome: Literal["started", "done", "failed"] = "done"


_ENTRY_DECODER = msgspec.msgpack.Decoder(LogEntry)


def _get_actor() -> str:
    if actor := current_actor.get(""):
        return actor
    try:
        return f"user:{os.environ.get('SUDO_USER') or getpass.getuser()}"
    except (KeyError, OSError):  # A container's user may have no name.
        return f"user:{os.getuid()}"


def _truncate_detail(detail: str, max_bytes: int = _MAX_DETAIL_BYTES) -> str:
    if len(encoded := detail.encode()) <= max_bytes + len("…".encode()):
        return detail
    return encoded[:max_bytes].decode(errors="ignore") + "…"


def _shorten_entry(entry: LogEntry) -> LogEntry:
    return msgspec.structs.replace(entry, detail=_truncate_detail(entry.detail, _MAX_SHORT_DETAIL_BYTES))


class _Write(NamedTuple):
    entry: LogEntry
    replaced_key: str  # Of the command's "started" entry, or empty.


async def _shorten_old_entries(store: Store, ring: _Ring, old_count: int, count: int) -> dict[str, bytes]:
    """Return the puts for the entries that leave the ring's whole ones as it grows to `count`."""
    start = max(old_count - ring.get_whole_capacity(store), count - ring.get_capacity(store), 0)
    if (end := count - ring.get_whole_capacity(store)) <= start:
        return {}
    return {
        key: short_value
        for key, value in await store.get_range(ring.get_key(start), ring.get_key(end), end - start)
        if (short_value := msgspec.msgpack.encode(_shorten_entry(_ENTRY_DECODER.decode(value)))) != value
    }


async def _append_entries(target: tuple[Store, _Ring], writes: Sequence[_Write]) -> list[str]:
    """Return the entries' keys."""
    store, ring = target
    count_key = ring.get_key()
    while True:
        count_value = await store.get_value(count_key)
        count = (old_count := int(count_value or 0)) + len(writes)
        keys, first_sequence = (
            list(map(ring.get_key, range(old_count, count))),
            count - ring.get_capacity(store),
        )
        puts = await _shorten_old_entries(store, ring, old_count, count)
        for sequence, (entry, _) in enumerate(writes, old_count):
            if sequence >= first_sequence:  # A commit cannot put a key that it deletes.
                is_whole = sequence >= count - ring.get_whole_capacity(store)
                puts[ring.get_key(sequence)] = msgspec.msgpack.encode(
                    entry if is_whole else _shorten_entry(entry)
                )
        deleted_ranges = [(ring.get_key(0), ring.get_key(first_sequence))] if first_sequence > 0 else []
        deleted_ranges += [(key, key + "\0") for _, key in writes if key]
        puts[count_key] = b"%d" % count
        if await store.commit(expected={count_key: count_value}, puts=puts, deleted_ranges=deleted_ranges):
            return keys


def _list_rings(stream: Stream | None = None) -> list[_Ring]:
    rings = [] if stream is Stream.ITEMS else [_COMMAND_RING, *_RING_BY_SCOPE.values()]
    return rings + [ring.attempts for ring in rings] + ([] if stream is Stream.COMMANDS else [_ITEM_RING])


async def _read_ring(store: Store, ring: _Ring, length: int) -> list[LogEntry]:
    """Return the entries that have one of the ring's last `length` sequence numbers."""
    count, entries = int(await store.get_value(ring.get_key()) or 0), []
    start_key = ring.get_key(max(count - length, 0))
    while count and (page := await store.get_range(start_key, ring.get_key(count), _PAGE_LENGTH)):
        entries += [_ENTRY_DECODER.decode(value) for _, value in page]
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
        distinct_entries = {
            _shorten_entry(each): each for each in sorted(entries, key=lambda each: len(each.detail))
        }
        entries = sorted(distinct_entries.values(), key=lambda entry: entry.time)[-ring.get_capacity(store) :]
        whole_count = ring.get_whole_capacity(store)
        entries[:-whole_count] = map(_shorten_entry, entries[:-whole_count])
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
        self._unwritten: defaultdict[tuple[Store, _Ring], list[_Write]] = defaultdict(list)
        self._batcher = Batcher(_append_entries, _MAX_BATCH_LENGTH)

    def _create_entry(self, actor: str, action: str, detail: str) -> LogEntry:
        return LogEntry(get_unix_time(), actor, self._node_name, action, _truncate_detail(detail))

    async def _write_entry(self, store: Store, ring: _Ring, entry: LogEntry, key: str = "") -> str:
        """`key` is that of the command's "started" entry, which `entry` replaces."""
        try:
            with clear_authorization():
                if entry.outcome != "failed":
                    return await self._batcher.submit_item((store, ring), _Write(entry, key))
                await store.commit(expected={}, puts={key: msgspec.msgpack.encode(entry)})
        except SplitRankError as error:
            if entry.outcome == "done":
                if self._is_buffering and isinstance(error, StoreUnavailableError):
                    self._unwritten[store, ring].append(_Write(entry, key))
                else:
                    _report_unwritten_entry(entry, error)
        except asyncio.CancelledError:
            if entry.outcome == "done":
                self._unwritten[store, ring].append(_Write(entry, key))
            raise
        return key

    async def _repeat_failed_writes(self) -> None:
        for target, writes in list(self._unwritten.items()):
            count = len(writes)  # More may arrive.
            try:
                # A timeout may hide a commit.
                stored = set(map(_shorten_entry, await _read_ring(*target, MAX_ENTRY_COUNT)))
                missing = [each for each in writes[:count] if _shorten_entry(each.entry) not in stored]
                for start in range(0, len(missing), _MAX_BATCH_LENGTH):
                    await _append_entries(target, missing[start : start + _MAX_BATCH_LENGTH])
            except StoreUnavailableError:
                return
            except SplitRankError as error:
                for entry, _ in writes[:count]:
                    _report_unwritten_entry(entry, error)
            del writes[:count]
            if not writes:
                del self._unwritten[target]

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
            for entry, _ in itertools.chain(*self._unwritten.values()):
                _report_unwritten_entry(entry, "this node is stopping")
