"""A holder's background work: following the list of files, fetching, repairing, scrubbing and deleting."""

import asyncio
import contextlib
import logging
import math
import os
import zlib
from collections import Counter
from collections.abc import AsyncIterable, Callable, Hashable, Iterator
from pathlib import Path
from typing import ClassVar

from splitrank.environment import get_monotonic_time, get_random
from splitrank.errors import SplitRankError
from splitrank.files.client import get_transfer_timeout
from splitrank.files.directory import FileDirectory
from splitrank.files.entries import (
    CATALOG_KEY_PREFIX,
    CHANGE_KEY,
    HOLD_PREFIX,
    PENDING_PREFIX,
    FileEntry,
    get_key_range,
    parse_name,
    scan_prefix,
)
from splitrank.files.format import Content, DamagedFileError
from splitrank.files.holders import FileUnavailableError, HolderSet, SpacePriority
from splitrank.files.keeper import CopyKeeper, FileList, read_file_list
from splitrank.files.reading import CopyReader
from splitrank.runtime.events import discard_future, wait_for_event
from splitrank.store.follower import DECODING_ERRORS
from splitrank.store.interface import Store, StoreUnavailableError

REFRESH_INTERVAL_SECONDS = 60.0  # Without a new file. Deletions of entries are noticed at this interval.
PENDING_TIMEOUT_SECONDS = 600.0  # Plus the timeout of the file's transfer.
HOLD_TIMEOUT_SECONDS = 120.0  # A hold that has not been renewed for this long is deleted.
_HELD_REFRESH_INTERVAL_SECONDS = 5.0
_MIN_REFRESH_INTERVAL_SECONDS = 0.25
_BULK_REFRESH_INTERVAL_SECONDS = 2.0  # While files arrive in quick succession, as in a restore.
_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS = 0.25, 5.0
_RETRY_SECONDS_PER_ENTRY = 0.001  # Each attempt may read the whole list.
_CONCURRENT_FETCH_COUNT = 3
_CHECK_INTERVALS_PER_SCRUB_CYCLE = 3  # A new file waits for at most two cycles.
_ERRORS = (SplitRankError, OSError, *DECODING_ERRORS)

logger = logging.getLogger(__name__)


def _get_directory_identity(path: Path) -> tuple[int, int] | None:
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_dev, status.st_ino


class FileHolder(CopyKeeper):
    """The one keeper of a directory that also keeps it complete."""

    max_scrub_cycle_seconds: ClassVar[float] = math.inf  # A simulation lowers it.

    def __init__(
        self,
        name: str,
        store: Store,
        path: Path,
        check_interval_seconds: float,
        holders: HolderSet | None = None,
        get_topology_revision: Callable[[], int] = int,
    ) -> None:
        """`holders` is None for a store on SQLite, which has no other copies."""
        super().__init__(name, store, FileDirectory(path))
        self._scrub_cycle_seconds = min(
            check_interval_seconds * _CHECK_INTERVALS_PER_SCRUB_CYCLE, self.max_scrub_cycle_seconds
        )
        self._holders = holders
        self._get_topology_revision = get_topology_revision
        self._entries: dict[str, FileEntry] = {}  # By name.
        self._absent_names: set[str] = set()
        self._damaged_names: set[str] = set()
        self._unlogged_names: set[str] = set()  # Absent copies, which an erasure may have deleted.
        self._receiving_counts: Counter[str] = Counter()
        self._arrival_count = 0  # Since the start of the last refresh.
        self._fenced_state: Hashable = None  # For which earlier answers have been invalidated.
        self._refreshed_state: Hashable = None  # For which a refresh has then finished.
        self._refresh_error = self._fetch_error = ""
        self._first_seen_times: dict[tuple[str, bytes], float] = {}  # Of pending records and holds.
        self._is_refresh_due, self._is_fetch_due, self._has_entries = (asyncio.Event() for _ in range(3))

    def _get_state(self) -> Hashable:
        """A change means that another volume was mounted, or that the holders have changed."""
        return self._get_topology_revision(), _get_directory_identity(self.directory.path.parent)

    def count_lacking_files(self) -> int:
        return len(self._absent_names | self._damaged_names)

    def get_problem(self) -> str:
        """Return "" if this holder is complete: it has a copy of every listed file, with no known damage."""
        if is_outdated := self._refreshed_state != self._get_state():
            self._is_refresh_due.set()
        if lacking_count := self.count_lacking_files():
            cause = f": {self._fetch_error}" if self._fetch_error else ""
            return f"it lacks valid copies of {lacking_count} of {len(self._entries)} files{cause}"
        if is_outdated:
            return "it has not checked its files yet" + (
                f": {self._refresh_error}" if self._refresh_error else ""
            )
        return ""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_list())
            tasks.create_task(self._scrub_copies())
            if self._holders:
                tasks.create_task(self._fetch_copies(self._holders))

    async def read_range(self, entry: FileEntry, offset: int, length: int) -> bytes:
        try:
            return await super().read_range(entry, offset, length)
        except DamagedFileError as error:
            self._record_damage(entry, error)
            raise

    async def receive_copy(
        self, entry: FileEntry, parts: AsyncIterable[Content], priority: SpacePriority
    ) -> None:
        self._receiving_counts[entry.name] += 1
        try:
            await super().receive_copy(entry, parts, priority)
        finally:
            self._receiving_counts -= Counter([entry.name])
        self._arrival_count += 1
        self._absent_names.discard(entry.name)
        self._damaged_names.discard(entry.name)

    async def purge_copies(self) -> bool:
        try:
            return await super().purge_copies()
        except BaseException:
            self._refreshed_state = None
            self._is_refresh_due.set()
            raise

    def _record_damage(self, entry: FileEntry, error: Exception) -> None:
        if entry.name not in self._entries or entry.name in self._absent_names | self._damaged_names:
            return
        if os.path.exists(self.directory.path / entry.name):
            logger.error("the copy of the file %s is damaged: %s", entry.key, error)
            self._damaged_names.add(entry.name)
            self._is_fetch_due.set()
        else:  # Only the next list shows whether it is still needed.
            self._absent_names.add(entry.name)
            self._unlogged_names.add(entry.name)
        self._is_refresh_due.set()  # The whole directory may be gone.

    async def _invalidate_answers(self) -> None:
        """Make every running write ask its holders again, unless it is listed before this call returns.

        Otherwise it could count a copy that this disk has forgotten, or one on a node that is leaving.
        """
        async for key, attempt_id in scan_prefix(self.store, PENDING_PREFIX):
            # A failed comparison means that another holder has done this, or that the write has ended.
            await self.store.commit(expected={key: attempt_id}, puts={key: get_random().randbytes(8)})

    async def _adopt_list(self, file_list: FileList, copy_names: set[str]) -> None:
        if not file_list.entries.keys() <= copy_names:  # Some may have arrived after that listing.
            copy_names, _ = await asyncio.to_thread(self.directory.list_copies)
        self._entries = dict(file_list.entries)
        self._absent_names = self._entries.keys() - copy_names
        self._damaged_names &= self._entries.keys() & copy_names
        if self._absent_names or self._damaged_names:
            self._is_fetch_due.set()
        self._has_entries.set() if self._entries else self._has_entries.clear()

    async def _delete_expired_records(self, file_list: FileList) -> None:
        """Any timeout is safe: the writer or the backup fails."""
        timeouts = {
            (PENDING_PREFIX + name, attempt_id): PENDING_TIMEOUT_SECONDS + get_transfer_timeout(entry)
            for name, attempt_id in file_list.pending.items()
            if (entry := parse_name(name))
        }
        timeouts |= {hold: HOLD_TIMEOUT_SECONDS async for hold in scan_prefix(self.store, HOLD_PREFIX)}
        now = get_monotonic_time()
        self._first_seen_times = {record: self._first_seen_times.get(record, now) for record in timeouts}
        for (key, value), timeout in timeouts.items():
            if now > self._first_seen_times[key, value] + timeout:
                await self.store.commit(expected={key: value}, puts={}, deleted_ranges=[get_key_range(key)])

    async def _refresh_copies(self) -> bool:
        """Return False if a backup holds garbage."""
        state, unlogged_names = self._get_state(), set(self._unlogged_names)
        copy_names, local_entries = await asyncio.to_thread(self.directory.list_copies)
        if state != self._fenced_state:
            # Under the write barrier this fails, but copies must be fetched all the same.
            with contextlib.suppress(StoreUnavailableError):
                await self._invalidate_answers()
                self._fenced_state = state
        await self._adopt_list(file_list := await read_file_list(self.store), copy_names)
        for name in sorted(unlogged_names & self._entries.keys()):
            logger.error("the copy of the file %s is missing", self._entries[name].key)
        self._unlogged_names -= unlogged_names
        if state != self._fenced_state:
            raise StoreUnavailableError("the store commits no write")
        abandoned_names = [
            name
            for name, entry in local_entries.items()
            if name != entry.name and entry.name in self._entries and not self._receiving_counts[entry.name]
        ]
        await asyncio.to_thread(self.directory.delete_copies, abandoned_names)
        if file_list.store_id:
            await self._delete_expired_records(file_list)
        is_purged = await self.delete_garbage(local_entries, file_list)
        self._refreshed_state = state
        return is_purged

    async def _wait_for_change(self, known_value: bytes | None, timeout: float) -> None:
        waits: list[asyncio.Task[object]] = [
            asyncio.create_task(wait_for_event(self._is_refresh_due, timeout))
        ]
        if self._holders:
            waits.append(asyncio.create_task(self.store.wait_for_change(CHANGE_KEY, known_value, timeout)))
        try:
            await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for wait in waits:
                discard_future(wait)

    async def _follow_list(self) -> None:
        while True:
            try:
                self._is_refresh_due.clear()
                is_bulk, self._arrival_count = self._arrival_count > 1, 0
                change = await self.store.get_value(CHANGE_KEY)
                is_purged, self._refresh_error = await self._refresh_copies(), ""
                await asyncio.sleep(_MIN_REFRESH_INTERVAL_SECONDS)
                if is_bulk:  # Otherwise each file would cost a read of the whole list.
                    await wait_for_event(self._is_refresh_due, _BULK_REFRESH_INTERVAL_SECONDS)
                timeout = REFRESH_INTERVAL_SECONDS if is_purged else _HELD_REFRESH_INTERVAL_SECONDS
                await self._wait_for_change(change, timeout)
            except _ERRORS as error:
                logger.debug("cannot check the files in %s: %s", self.directory.path, error)
                self._refresh_error = str(error)
                await asyncio.sleep(_MIN_RETRY_SECONDS + len(self._entries) * _RETRY_SECONDS_PER_ENTRY)

    async def _fetch_copy(self, entry: FileEntry, holders: HolderSet) -> None:
        peers, active_peers = (
            [each for each in holders.list_known_holders(includes_leaving=flag) if each.name != self.name]
            for flag in (True, False)
        )
        offset = zlib.crc32(entry.name.encode()) % max(len(peers), 1)
        sources = [*peers[offset:], *peers[:offset], self.directory]  # A damaged copy has valid pages too.
        # A recovery from this node alone needs the catalog, which its cache would otherwise hold anyway.
        is_urgent = entry.name in self._damaged_names or entry.key.startswith(CATALOG_KEY_PREFIX)
        priority = SpacePriority.URGENT if is_urgent else SpacePriority.NORMAL
        parts = CopyReader(sources, active_peers).read_parts(entry, checks_digest=False)  # The writer does.
        await self.receive_copy(entry, parts, priority)

    async def _fetch_copies(self, holders: HolderSet) -> None:
        async def fetch_in_order(names: Iterator[str]) -> None:
            for name in names:
                try:
                    if name in self._absent_names or name in self._damaged_names:
                        await self._fetch_copy(self._entries[name], holders)
                except _ERRORS as error:
                    if not self._fetch_error:
                        logger.warning("cannot fetch a file yet: %s", error)
                    self._fetch_error = str(error)
                    await asyncio.sleep(_MIN_RETRY_SECONDS)

        retry_seconds = _MIN_RETRY_SECONDS
        while True:
            if not (lacking_names := self._absent_names | self._damaged_names):
                self._fetch_error, retry_seconds = "", _MIN_RETRY_SECONDS
                self._is_fetch_due.clear()
                await self._is_fetch_due.wait()
                continue
            names = iter(sorted(lacking_names))  # The catalog's precede those of the shards.
            await asyncio.gather(*(fetch_in_order(names) for _ in range(_CONCURRENT_FETCH_COUNT)))
            if lacking_names & (self._absent_names | self._damaged_names):
                self._is_refresh_due.set()  # The file may have been deleted.
                await asyncio.sleep(retry_seconds)
                retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)

    async def _scrub_copies(self) -> None:
        """The order is random, so that frequent restarts leave no file unchecked."""
        reader = CopyReader([self.directory], [self.directory])
        while await self._has_entries.wait():
            entries = get_random().sample(list(self._entries.values()), len(self._entries))
            for entry in entries:
                await asyncio.sleep(self._scrub_cycle_seconds / len(entries))
                try:
                    if entry.name in self._entries:
                        async for _ in reader.read_parts(entry):
                            pass
                        self._damaged_names.discard(entry.name)
                except FileUnavailableError:  # Its message would say that no node has a valid copy.
                    self._record_damage(entry, DamagedFileError("it is unreadable or fails a checksum"))
