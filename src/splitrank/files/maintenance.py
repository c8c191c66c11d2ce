"""A holder's background work: following the list of files, fetching, repairing, scrubbing and deleting."""

import asyncio
import contextlib
import logging
import math
import zlib
from collections import Counter
from collections.abc import AsyncIterable, Callable, Hashable, Iterator
from functools import partial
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
    SHARD_KEY_PREFIX,
    FileEntry,
    get_key_range,
    parse_name,
    scan_prefix,
)
from splitrank.files.format import Content, DamagedFileError
from splitrank.files.holders import FileLostError, Holder, HolderSet, SpacePriority, get_space_priority
from splitrank.files.inventory import FileInventory, SavedListFile
from splitrank.files.keeper import CopyKeeper, FileList, read_file_list
from splitrank.files.reading import CopyReader
from splitrank.files.scrubbing import CopyScrubber
from splitrank.runtime.events import discard_future, wait_for_event
from splitrank.runtime.files import get_file_stamp
from splitrank.store.follower import DECODING_ERRORS
from splitrank.store.interface import Store, StoreUnavailableError
from splitrank.store.quota import StoreFullError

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
_REMEDY_BY_KEY_PREFIX = {
    SHARD_KEY_PREFIX: "`splitrank store recover --accept-data-loss`",
    CATALOG_KEY_PREFIX: "`splitrank catalog import FILE --accept-data-loss`",
}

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
        super().__init__(
            name, store, FileDirectory(path, lambda: not self._list_peers(includes_leaving=False))
        )
        self._scrub_cycle_seconds = min(
            check_interval_seconds * _CHECK_INTERVALS_PER_SCRUB_CYCLE, self.max_scrub_cycle_seconds
        )
        self._holders = holders
        self._get_topology_revision = get_topology_revision
        self._entries: dict[str, FileEntry] = {}  # By name.
        self._absent_names: set[str] = set()
        self._lost_names: set[str] = set()  # At the last fetch, no holder had a valid copy.
        self._scrubber = CopyScrubber(self.directory, self._record_fault)
        self._saved_list = SavedListFile(path.with_suffix(".list"), self.directory.guard)
        self._volume_identity = _get_directory_identity(path.parent)
        self._listed_stamp: object = None  # Of the directory, before the last refresh listed it.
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
        if (identity := _get_directory_identity(self.directory.path.parent)) != self._volume_identity:
            self._volume_identity = identity
            self.reset_verification()
        return self._get_topology_revision(), identity

    def reset_verification(self) -> None:
        """Call this on any evidence of a damaged disk. The holder is incomplete until it has reread it."""
        self._scrubber.reset_verification()
        self._saved_list.forget_names()
        self._is_refresh_due.set()

    def _get_lacking_names(self) -> set[str]:
        return self._absent_names | (self._scrubber.damaged_names & self._entries.keys())

    def count_lacking_files(self) -> int:
        return len(self._get_lacking_names())

    def _describe_lack(self, lacking_names: set[str]) -> str:
        lost_keys = [self._entries[name].key for name in lacking_names & self._lost_names]
        remedies = [
            remedy
            for prefix, remedy in _REMEDY_BY_KEY_PREFIX.items()
            if any(key.startswith(prefix) for key in lost_keys)
        ]
        cause = f": {self._fetch_error}" if self._fetch_error else ""
        advice = f"; unless a volume is not mounted, run {' and '.join(remedies)}" if remedies else ""
        return f"it lacks valid copies of {len(lacking_names)} of {len(self._entries)} files{cause}{advice}"

    def get_problem(self) -> str:
        """Return "" if this holder is complete: it has written or verified a copy of every listed file."""
        if is_outdated := self._refreshed_state != self._get_state():
            self._is_refresh_due.set()
        elif self._holders and not (self._arrival_count or self._receiving_counts):
            with contextlib.suppress(OSError):
                if get_file_stamp(self.directory.path) != self._listed_stamp:  # A copy may be gone.
                    self._is_refresh_due.set()
        if lacking_names := self._get_lacking_names():
            return self._describe_lack(lacking_names)
        if is_outdated:
            return "it has not checked its files yet" + (
                f": {self._refresh_error}" if self._refresh_error else ""
            )
        if unverified_names := self._scrubber.select_unverified(self._entries):
            return f"it has yet to verify {len(unverified_names)} of {len(self._entries)} files"
        return ""

    async def read_inventory(self) -> FileInventory:
        """This needs no quorum."""
        self._get_state()
        saved_list, (copy_names, _) = await self._saved_list.load_list(), await self._scrubber.list_copies()
        unverified_names = self._scrubber.select_unverified(copy_names)
        return FileInventory(
            saved_list, frozenset(self._scrubber.verified_names), frozenset(unverified_names)
        )

    async def find_problem(self) -> str:
        """Like `get_problem`, for a command on SQLite, which runs no holder. It repairs what it can."""
        state = self._get_state()
        await self._adopt_list(await self._read_file_list(), set())
        await self._scrubber.verify_new_copies()
        await self._fetch_lacking_copies(retry_seconds=0)
        await self._adopt_list(await self._read_file_list(), set())  # Those files may have been deleted.
        self._refreshed_state = state
        return self.get_problem() if self.count_lacking_files() else ""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_list())
            tasks.create_task(self._scrubber.run())
            tasks.create_task(self._scrub_copies())
            tasks.create_task(self._fetch_copies())

    async def read_range(self, entry: FileEntry, offset: int, length: int) -> bytes:
        try:
            return await super().read_range(entry, offset, length)
        except DamagedFileError as error:
            self._scrubber.record_failed_read(entry, error)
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
        self._lost_names.discard(entry.name)
        self._scrubber.record_written_copy(entry.name)

    async def _read_file_list(self) -> FileList:
        """The list is saved before any copy that it lacks is deleted."""
        read_time, file_list = get_monotonic_time(), await read_file_list(self.store)
        if self._holders and file_list.store_id:
            await self._saved_list.save_names(file_list.entries, read_time)
        return file_list

    async def purge_copies(self) -> bool:
        try:
            return await super().purge_copies()
        except BaseException:
            self._refreshed_state = None
            self._is_refresh_due.set()
            raise

    def _record_fault(self, entry: FileEntry) -> None:
        if entry.name not in self._entries or entry.name in self._absent_names:
            return
        if entry.name in self._scrubber.damaged_names:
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
            copy_names, _ = await self._scrubber.list_copies()
        self._entries = dict(file_list.entries)
        self._absent_names = self._entries.keys() - copy_names
        self._lost_names &= self._entries.keys()
        self._scrubber.select_unverified(self._entries.keys() & copy_names)
        if self._get_lacking_names():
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
        self._listed_stamp = get_file_stamp(self.directory.path)
        copy_names, local_entries = await self._scrubber.list_copies()
        if state != self._fenced_state:
            # Under the write barrier this fails, but copies must be fetched all the same.
            with contextlib.suppress(StoreUnavailableError):
                await self._invalidate_answers()
                self._fenced_state = state
        await self._adopt_list(file_list := await self._read_file_list(), copy_names)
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
        await self.directory.delete_copies(abandoned_names)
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

    def _list_peers(self, *, includes_leaving: bool) -> list[Holder]:
        holders = self._holders.list_known_holders(includes_leaving=includes_leaving) if self._holders else ()
        return [each for each in holders if each.name != self.name]

    async def _fetch_copy(self, entry: FileEntry) -> None:
        peers = self._list_peers(includes_leaving=True)
        offset = zlib.crc32(entry.name.encode()) % max(len(peers), 1)
        # A damaged copy has valid pages too, and the page cache may have all of them.
        sources = [*peers[offset:], *peers[:offset], self.directory]
        # A recovery from this node alone needs the catalog, which its cache would otherwise hold anyway.
        is_urgent = entry.name in self._scrubber.damaged_names or entry.key.startswith(CATALOG_KEY_PREFIX)
        priority = SpacePriority.URGENT if is_urgent else get_space_priority(entry.key)
        reader = CopyReader(sources, [*self._list_peers(includes_leaving=False), self.directory])
        read_parts = partial(reader.read_parts, entry, checks_digest=False)  # The writer does.
        try:
            await self.receive_copy(entry, read_parts(), priority)
        except StoreFullError:
            await reader.read_range(entry, 0, min(entry.size, 1))  # Free space would not help a lost file.
            if priority is not SpacePriority.LOW or not await self._has_group_reached_reserve(entry):
                raise
            await self.receive_copy(entry, read_parts(), SpacePriority.NORMAL)

    async def _has_group_reached_reserve(self, entry: FileEntry) -> bool:
        """Return whether no majority accepts a new file like `entry`, which this disk has just refused.

        Then the records grow instead, into the reserve, and no disk of the others' size could be rebuilt.
        """
        peers = self._list_peers(includes_leaving=False)
        answers = await asyncio.gather(*(peer.is_known_full(entry, SpacePriority.LOW) for peer in peers))
        return 2 * answers.count(False) <= len(peers) + 1

    async def _fetch_lacking_copies(self, retry_seconds: float = _MIN_RETRY_SECONDS) -> None:
        """Make one attempt for each."""

        async def fetch_in_order(names: Iterator[str]) -> None:
            for name in names:
                is_lacking = name in self._absent_names or name in self._scrubber.damaged_names
                try:
                    if is_lacking and name in self._entries:
                        await self._fetch_copy(self._entries[name])
                except _ERRORS as error:
                    if self._holders and not self._fetch_error:
                        logger.warning("cannot fetch a file yet: %s", error)
                    self._fetch_error = str(error)
                    self._lost_names.discard(name)
                    if isinstance(error, FileLostError):
                        self._lost_names.add(name)
                    await asyncio.sleep(retry_seconds)

        names = iter(sorted(self._get_lacking_names()))  # The catalog's precede those of the shards.
        await asyncio.gather(*(fetch_in_order(names) for _ in range(_CONCURRENT_FETCH_COUNT)))

    async def _fetch_copies(self) -> None:
        retry_seconds = _MIN_RETRY_SECONDS
        while True:
            if not (lacking_names := self._get_lacking_names()):
                self._fetch_error, retry_seconds = "", _MIN_RETRY_SECONDS
                self._is_fetch_due.clear()
                await self._is_fetch_due.wait()
                continue
            await self._fetch_lacking_copies()
            if lacking_names & self._get_lacking_names():
                self._is_refresh_due.set()  # The file may have been deleted.
                await asyncio.sleep(retry_seconds)
                retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)

    async def _scrub_copies(self) -> None:
        """The order is random, so that frequent restarts leave no file unchecked."""
        while await self._has_entries.wait():
            entries = get_random().sample(list(self._entries.values()), len(self._entries))
            for entry in entries:
                await asyncio.sleep(self._scrub_cycle_seconds / len(entries))
                with contextlib.suppress(StoreUnavailableError):
                    if entry.name in self._entries:
                        await self._scrubber.verify_copy(entry)
