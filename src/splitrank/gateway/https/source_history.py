"""The priority of a connection before its handshake, by its source address. See journal/surge-collapse.md."""

import asyncio
import contextlib
import math
import mmap
import os
import zlib
from pathlib import Path
from typing import NoReturn

import numpy as np

from splitrank.environment import get_monotonic_time
from splitrank.runtime.files import get_max_table_bytes

# After a reset, a session's first sync waits 30 s or more if the device has a library.
# So only a new installation, a scrolling device or an app up to 0.5.0 is RETRYING.
UNKNOWN, RETRYING, SCROLLING = range(PRIORITY_COUNT := 3)

_SYNC_SLOTS_PER_WORKER, _RESET_SLOTS_PER_WORKER = 1 << 19, 1 << 18
_TICKS_PER_SECOND, _TICK_MASK = 16, (1 << 24) - 1  # They wrap after 12 days.
_MAX_LEAD_TICKS = 60 * _TICKS_PER_SECOND
_MIN_AGE_SECONDS = 0.25  # An address that many devices share always has a younger entry.
_MAX_RESET_AGE_SECONDS = 30
_ERASURE_INTERVAL_SECONDS = 1.0
_PARTS_PER_WORKER = 32  # An erasure reads one part, so each entry is read about every 32 s.


def _map_file(path: Path | None, size: int) -> mmap.mmap:
    """Fall back to private memory. The blocks are allocated, so a full file system causes no SIGBUS."""
    if path:
        with contextlib.suppress(OSError), path.open("a+b") as file:
            os.posix_fallocate(file.fileno(), 0, size)
            return mmap.mmap(file.fileno(), size)
    return mmap.mmap(-1, size)


class _TimeTable:
    """Each slot has a time, and 8 bits of the checksum of the address that last used it."""

    def __init__(self, entries: memoryview) -> None:
        self._entries = entries

    def get_age_seconds(self, checksum: int, now: float) -> float:
        """The result is negative for an entry that is later than `now`, and infinite without an entry."""
        entry = self._entries[checksum % len(self._entries)]
        if not entry or entry ^ checksum > _TICK_MASK:
            return math.inf
        ticks = (int(now * _TICKS_PER_SECOND) - entry + _MAX_LEAD_TICKS & _TICK_MASK) - _MAX_LEAD_TICKS
        return ticks / _TICKS_PER_SECOND

    def set_time(self, checksum: int, now: float) -> None:
        tick = int(now * _TICKS_PER_SECOND) & _TICK_MASK
        self._entries[checksum % len(self._entries)] = checksum & ~_TICK_MASK | tick

    def erase_part(self, part_index: int, part_count: int, now: float, max_age_seconds: float) -> None:
        entries = np.asarray(self._entries).reshape(part_count, -1)[part_index]
        ticks = np.uint32(int(now * _TICKS_PER_SECOND) + _MAX_LEAD_TICKS & _TICK_MASK) - entries & _TICK_MASK
        entries[(ticks > _MAX_LEAD_TICKS + max_age_seconds * _TICKS_PER_SECOND) & (entries != 0)] = 0


class SourceHistory:
    """When each address last had a sync answered, and a connection reset.

    A node's workers share the file at `path`, because a device's next connection may reach another one.
    Resets have their own table, so a flood displaces no sync. A collision or a race changes one priority.
    """

    def __init__(self, path: Path | None, *, worker_count: int, max_sync_age_seconds: float) -> None:
        worker_bytes = 4 * (_SYNC_SLOTS_PER_WORKER + _RESET_SLOTS_PER_WORKER)
        worker_count = max(int(min(worker_count, get_max_table_bytes(path) / worker_bytes)), 1)
        sync_count, reset_count = (
            _SYNC_SLOTS_PER_WORKER * worker_count,
            _RESET_SLOTS_PER_WORKER * worker_count,
        )
        entries = memoryview(_map_file(path, 4 * (sync_count + reset_count + 1))).cast("I")
        self._syncs, self._resets = _TimeTable(entries[:sync_count]), _TimeTable(entries[sync_count:-1])
        self._erasure_cursor, self._part_count = entries[-1:], _PARTS_PER_WORKER * worker_count
        self._max_sync_age_seconds = max_sync_age_seconds

    async def run(self) -> NoReturn:
        """An entry identifies an IPv4 address almost uniquely, so it is erased once it gives no priority."""
        while True:
            await asyncio.sleep(_ERASURE_INTERVAL_SECONDS)
            self.erase_expired_entries(get_monotonic_time())

    def erase_expired_entries(self, now: float) -> None:
        """Erase those in the next part of each table. The workers share the cursor."""
        index = self._erasure_cursor[0] = (self._erasure_cursor[0] + 1) % self._part_count
        self._syncs.erase_part(index, self._part_count, now, self._max_sync_age_seconds)
        self._resets.erase_part(index, self._part_count, now, _MAX_RESET_AGE_SECONDS)

    def get_priority(self, host: str, now: float) -> int:
        checksum, priority = zlib.crc32(host.encode()), SCROLLING
        if (age_seconds := self._syncs.get_age_seconds(checksum, now)) > self._max_sync_age_seconds:
            age_seconds = self._resets.get_age_seconds(checksum, now)
            priority = RETRYING if age_seconds <= _MAX_RESET_AGE_SECONDS else UNKNOWN
        return priority if age_seconds >= _MIN_AGE_SECONDS else UNKNOWN

    def claim_priority(self, host: str, now: float) -> int:
        """Like `get_priority`, but only one connection of an address gets it in _MIN_AGE_SECONDS."""
        if priority := self.get_priority(host, now):
            (self._syncs if priority == SCROLLING else self._resets).set_time(zlib.crc32(host.encode()), now)
        return priority

    def record_sync(self, host: str, now: float) -> None:
        self._syncs.set_time(zlib.crc32(host.encode()), now)

    def record_reset(self, host: str, accept_time: float) -> None:
        if self._resets.get_age_seconds(checksum := zlib.crc32(host.encode()), accept_time) > 0:
            self._resets.set_time(checksum, accept_time)
