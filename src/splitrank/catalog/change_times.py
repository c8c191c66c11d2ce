"""When each change was committed by this machine's clock, so that a starting import needs no other clock.

A node observes the head, and shares its observations with the commands on its machine through a file.
"""

import asyncio
import math
import os
import struct
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from splitrank.catalog.head import HEAD_KEY, decode_head
from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.store.interface import StoreReader

_FILE_NAME = "change-times"  # Without a dot, so that `BlobStore.prune_cache` keeps it.
_SLOT = struct.Struct("<3d")
_SLOT_COUNT = 4096
_POLL_INTERVAL_SECONDS = 0.25
_MIN_WATCH_INTERVAL_SECONDS = 0.05
_WATCH_TIMEOUT_SECONDS = 5.0
_EMPTY_JOURNAL = -1.0


class Observation(NamedTuple):
    commit_time: float  # Of the journal's last record. It only identifies that record.
    first_time: float  # The record was committed before this time.
    last_time: float  # Every later record was committed after this time.


class ChangeObserver:
    """The file is a ring of observations, with monotonic times. It is not synced to the disk."""

    def __init__(self, store: StoreReader, cache_directory: Path) -> None:
        self._store = store
        self._path = cache_directory / _FILE_NAME
        self._slot = 0
        self._observation = Observation(0.0, 0.0, 0.0)

    async def run(self) -> None:
        with suppress(OSError):
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._path.unlink()  # Monotonic times are not comparable across a reboot.
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_head())
            tasks.create_task(self._poll_head())

    async def _poll_head(self) -> None:
        while True:
            with suppress(SplitRankError):
                read_time = get_monotonic_time()
                self._record_head(await self._store.get_value(HEAD_KEY), read_time)
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _watch_head(self) -> None:
        """A watch reports a change sooner than a poll, but it may lag, so it gives no `last_time`."""
        value = None
        while True:
            try:
                value = await self._store.wait_for_change(HEAD_KEY, value, _WATCH_TIMEOUT_SECONDS)
                self._record_head(value, -math.inf)
            except SplitRankError:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            await asyncio.sleep(_MIN_WATCH_INTERVAL_SECONDS)

    def _record_head(self, value: bytes | None, read_time: float) -> None:
        head = decode_head(value) if value else None
        commit_time = head.last_commit_time if head and head.journal_length else _EMPTY_JOURNAL
        if commit_time != self._observation.commit_time:
            self._slot = (self._slot + 1) % _SLOT_COUNT
            self._observation = Observation(commit_time, get_monotonic_time(), read_time)
        elif read_time > self._observation.last_time:
            self._observation = self._observation._replace(last_time=read_time)
        with suppress(OSError), open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            os.pwrite(file.fileno(), _SLOT.pack(*self._observation), self._slot * _SLOT.size)


def read_observations(cache_directory: Path) -> list[Observation]:
    """Return those of this machine's node, with Unix times. Release 0.3.0 identifies no record."""
    try:
        content = (cache_directory / _FILE_NAME).read_bytes()
    except OSError:
        return []
    now = get_monotonic_time()
    offset = get_unix_time() - now
    slots = _SLOT.iter_unpack(content[: len(content) - len(content) % _SLOT.size])
    return [
        Observation(commit_time, first_time + offset, last_time + offset)
        for commit_time, first_time, last_time in slots
        if commit_time and max(first_time, last_time) <= now
    ]


def bound_earlier_count(
    observations: Sequence[Observation], commit_times: Sequence[float], start_time: float
) -> tuple[int, int]:
    """Return the least and the greatest number of records that were committed before `start_time`.

    `commit_times` are those of a journal that was read after `observations`, so it lacks only older records.
    """
    counts = {commit_time: count for count, commit_time in enumerate(commit_times, 1)}
    earlier = (counts.get(each.commit_time, 0) for each in observations if each.first_time <= start_time)
    later = (counts.get(each.commit_time, 0) for each in observations if each.last_time >= start_time)
    return max(earlier, default=0), min(later, default=len(commit_times))
