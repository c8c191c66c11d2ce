"""The priority of a connection before its handshake, by its source address. See journal/surge-collapse.md."""

import contextlib
import mmap
import os
import zlib
from pathlib import Path

# After a reset, a session's first sync waits 30 s or more if the device has a library.
# So only a new installation, a scrolling device or an app up to 0.5.0 is RETRYING.
UNKNOWN, RETRYING, SCROLLING = range(PRIORITY_COUNT := 3)

_SLOTS_PER_WORKER = 1 << 19
_TICKS_PER_SECOND, _TICK_MASK = 16, (1 << 24) - 1
_SYNC_FLAG, _CHECKSUM_SHIFT = 1 << 24, 25
_MIN_AGE_TICKS = 4  # An address that many devices share always has a younger entry.
_MAX_RESET_AGE_TICKS = 30 * _TICKS_PER_SECOND
_MAX_LEAD_TICKS = 60 * _TICKS_PER_SECOND


def _map_file(path: Path | None, size: int) -> mmap.mmap:
    """Fall back to private memory. The blocks are allocated, so a full file system causes no SIGBUS."""
    if path:
        with contextlib.suppress(OSError), path.open("a+b") as file:
            os.posix_fallocate(file.fileno(), 0, size)
            return mmap.mmap(file.fileno(), size)
    return mmap.mmap(-1, size)


def _compute_age_ticks(entry: int, now: float) -> int:
    """The result is negative if `entry` is later than `now`. Ticks wrap after 12 days."""
    return (int(now * _TICKS_PER_SECOND) - entry + _MAX_LEAD_TICKS & _TICK_MASK) - _MAX_LEAD_TICKS


class SourceHistory:
    """When each address last had a sync answered, or else a connection reset.

    A node's workers share the file at `path`, because a device's next connection may reach another one.
    An entry has 7 bits of the address's checksum. A collision or a race only changes one priority.
    """

    def __init__(self, path: Path | None, *, worker_count: int, max_sync_age_seconds: float) -> None:
        self._entries = memoryview(_map_file(path, 4 * _SLOTS_PER_WORKER * worker_count)).cast("I")
        self._max_sync_age_ticks = int(max_sync_age_seconds * _TICKS_PER_SECOND)

    def get_priority(self, host: str, now: float) -> int:
        checksum = zlib.crc32(host.encode())
        entry = self._entries[checksum % len(self._entries)]
        age_ticks = _compute_age_ticks(entry, now)
        if not entry or (entry ^ checksum) >> _CHECKSUM_SHIFT or age_ticks < _MIN_AGE_TICKS:
            return UNKNOWN
        if entry & _SYNC_FLAG:
            return SCROLLING if age_ticks <= self._max_sync_age_ticks else UNKNOWN
        return RETRYING if age_ticks <= _MAX_RESET_AGE_TICKS else UNKNOWN

    def record_sync(self, host: str, now: float) -> None:
        self._set_entry(zlib.crc32(host.encode()), _SYNC_FLAG, now)

    def record_reset(self, host: str, accept_time: float) -> None:
        """It replaces no recent sync, so a flood cannot take a scrolling device's priority."""
        checksum = zlib.crc32(host.encode())
        entry = self._entries[checksum % len(self._entries)]
        if not entry & _SYNC_FLAG or _compute_age_ticks(entry, accept_time) > self._max_sync_age_ticks:
            self._set_entry(checksum, 0, accept_time)

    def _set_entry(self, checksum: int, flag: int, now: float) -> None:
        tick = int(now * _TICKS_PER_SECOND) & _TICK_MASK
        self._entries[checksum % len(self._entries)] = (
            checksum >> _CHECKSUM_SHIFT << _CHECKSUM_SHIFT | flag | tick
        )
