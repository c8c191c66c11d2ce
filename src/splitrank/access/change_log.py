"""The bounded log of who changed what."""

import asyncio
import contextlib
import getpass
import logging
import os
from collections import Counter
from collections.abc import AsyncIterator
from contextvars import ContextVar
from enum import StrEnum
from typing import Literal

import msgspec

from splitrank.environment import get_unix_time
from splitrank.errors import SplitRankError
from splitrank.store.interface import Store

MAX_ENTRY_COUNT = 10_000  # Of each stream.
_FORMAT = 1
_MAX_DETAIL_LENGTH = 4000
_FLUSH_INTERVAL_SECONDS = 1.0
_PAGE_LENGTH = 100

current_actor: ContextVar[str] = ContextVar("current_actor")
logger = logging.getLogger(__name__)


class Stream(StrEnum):
    """Each has its own limit, so that frequent changes of items displace no command."""

    COMMANDS = "commands"
    ITEMS = "items"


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
    return detail if len(detail) <= _MAX_DETAIL_LENGTH else detail[:_MAX_DETAIL_LENGTH] + "…"


def _get_key(stream: Stream, sequence: int | None = None) -> str:
    return f"changes/{_FORMAT}/{stream}/" + ("count" if sequence is None else f"{sequence:016}")


async def _append_entry(store: Store, stream: Stream, entry: LogEntry) -> str:
    """Return the entry's key."""
    count_key = _get_key(stream)
    while True:
        count_value = await store.get_value(count_key)
        count = int(count_value or 0) + 1
        key, first_key = _get_key(stream, count - 1), _get_key(stream, max(count - MAX_ENTRY_COUNT, 0))
        if await store.commit(
            expected={count_key: count_value},
            puts={count_key: b"%d" % count, key: msgspec.msgpack.encode(entry)},
            deleted_ranges=[(_get_key(stream, 0), first_key)] if count > MAX_ENTRY_COUNT else [],
        ):
            return key


async def read_entries(store: Store, limit: int, stream: Stream | None = None) -> list[LogEntry]:
    """Return the last `limit` entries, oldest first."""
    entries = []
    for each in [stream] if stream else Stream:
        count = int(await store.get_value(_get_key(each)) or 0)
        for start in range(max(count - limit, 0), count, _PAGE_LENGTH):
            page = await store.get_range(
                _get_key(each, start), _get_key(each, start + _PAGE_LENGTH), _PAGE_LENGTH
            )
            entries += [msgspec.msgpack.decode(value, type=LogEntry) for _, value in page]
    return sorted(entries, key=lambda entry: entry.time)[-limit:]


class ChangeLog:
    """A failure to write an entry goes to the process's log, and never fails the change."""

    def __init__(self, node_name: str) -> None:
        self._node_name = node_name
        self._is_buffering = False
        self._details: dict[tuple[Store, str], str] = {}  # By fenced store and actor.
        self._request_counts: Counter[tuple[Store, str]] = Counter()

    def _create_entry(self, actor: str, action: str, detail: str) -> LogEntry:
        return LogEntry(get_unix_time(), actor, self._node_name, action, _truncate_detail(detail))

    async def _write_entry(self, store: Store, stream: Stream, entry: LogEntry, key: str = "") -> str:
        try:
            if not key:
                return await _append_entry(store, stream, entry)
            await store.commit(expected={}, puts={key: msgspec.msgpack.encode(entry)})
        except SplitRankError as error:
            if entry.outcome == "done":
                command = f"{entry.action} {entry.detail}".strip()
                logger.warning(
                    "%r by %s succeeded, but the change log may lack it: %s", command, entry.actor, error
                )
        return key

    @contextlib.asynccontextmanager
    async def record_command(self, store: Store, action: str, detail: str) -> AsyncIterator[None]:
        """The entry is written first, so that a command that is killed leaves one."""
        entry = self._create_entry(_get_actor(), action, detail)
        key = await self._write_entry(
            store, Stream.COMMANDS, msgspec.structs.replace(entry, outcome="started")
        )
        try:
            yield
        except Exception:
            if key:
                await self._write_entry(
                    store, Stream.COMMANDS, msgspec.structs.replace(entry, outcome="failed"), key
                )
            raise
        await self._write_entry(store, Stream.COMMANDS, entry, key)

    async def record_result(self, store: Store, action: str, detail: str = "") -> None:
        await self._write_entry(store, Stream.COMMANDS, self._create_entry(_get_actor(), action, detail))

    async def record_item_change(self, store: Store, detail: str) -> None:
        key = store, _get_actor()
        self._details[key] = _truncate_detail(
            f"{self._details[key]}; {detail}" if key in self._details else detail
        )
        self._request_counts[key] += 1
        if not self._is_buffering:
            await self._flush_item_changes()

    async def _flush_item_changes(self) -> None:
        details, counts = self._details, self._request_counts
        self._details, self._request_counts = {}, Counter()
        for (store, actor), detail in details.items():
            prefix = f"{count} requests: " if (count := counts[store, actor]) > 1 else ""
            await self._write_entry(
                store, Stream.ITEMS, self._create_entry(actor, "catalog change", prefix + detail)
            )

    async def buffer_item_changes(self) -> None:
        """Until cancelled, merge each actor's changes of items into one entry a second."""
        self._is_buffering = True
        try:
            while True:
                await asyncio.sleep(_FLUSH_INTERVAL_SECONDS)
                await self._flush_item_changes()
        finally:
            self._is_buffering = False
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._flush_item_changes(), _FLUSH_INTERVAL_SECONDS)
