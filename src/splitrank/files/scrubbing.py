"""The evidence that a directory's copies are valid: reads of the disk itself, past the page cache.

It is only in memory, so a process trusts no copy that it has neither written nor read. A restart therefore
finds earlier damage again, and an old disk cannot bring back a verdict.
"""

import asyncio
import logging
from collections.abc import Callable, Collection
from typing import NoReturn

from splitrank.environment import get_random
from splitrank.files.directory import FileDirectory
from splitrank.files.entries import FileEntry
from splitrank.files.format import DamagedFileError
from splitrank.store.interface import StoreUnavailableError

_RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class CopyScrubber:
    def __init__(self, directory: FileDirectory, report_fault: Callable[[FileEntry], None]) -> None:
        """`report_fault` is called for a copy that is absent or newly in `damaged_names`."""
        self._directory = directory
        self._report_fault = report_fault
        self.verified_names: set[str] = set()
        self.damaged_names: set[str] = set()
        self._is_verification_due = asyncio.Event()
        self._is_verification_due.set()

    def reset_verification(self) -> None:
        """Read every copy again now. A read that is in progress does not count."""
        self.verified_names = set()
        self._is_verification_due.set()

    def select_unverified(self, names: Collection[str]) -> set[str]:
        """Return those of the copies `names` that have no verdict yet, and schedule their verification."""
        if unverified_names := set(names) - self.verified_names - self.damaged_names:
            self._is_verification_due.set()
        return unverified_names

    def record_written_copy(self, name: str) -> None:
        self.verified_names.add(name)
        self.damaged_names.discard(name)

    def record_failed_read(self, entry: FileEntry, error: DamagedFileError) -> None:
        if isinstance(error.__cause__, FileNotFoundError):
            self.verified_names.discard(entry.name)
            self._report_fault(entry)
        elif entry.name not in self.damaged_names:
            logger.error("the copy of the file %s is damaged: %s", entry.key, error)
            if entry.name in self.verified_names:  # The same fault may have damaged any other copy.
                self.reset_verification()
            self.damaged_names.add(entry.name)
            self._report_fault(entry)

    async def list_copies(self) -> tuple[set[str], dict[str, FileEntry]]:
        """Like `FileDirectory.list_copies`, and drop the verdicts of the copies that are gone."""
        known_names = self.verified_names | self.damaged_names
        copy_names, entries = await self._directory.list_copies()
        self.verified_names -= (deleted_names := known_names - copy_names)
        self.damaged_names -= deleted_names
        return copy_names, entries

    async def verify_copy(self, entry: FileEntry) -> None:
        """Raise StoreUnavailableError if there is no verdict. A stalled disk only delays it."""
        verified_names = self.verified_names
        try:
            await self._directory.verify_copy(entry)
        except DamagedFileError as error:
            self.record_failed_read(entry, error)
        else:
            verified_names.add(entry.name)
            if verified_names is self.verified_names:
                self.damaged_names.discard(entry.name)

    async def verify_new_copies(self) -> None:
        """The order is random, so that the holders together cover the files sooner."""
        copy_names, entries = await self.list_copies()
        names = sorted(copy_names - self.verified_names - self.damaged_names)
        errors = []
        for name in get_random().sample(names, len(names)):
            try:
                await self.verify_copy(entries[name])
            except StoreUnavailableError as error:
                errors.append(error)
        if errors:
            raise errors[0]

    async def run(self) -> NoReturn:
        """This needs no quorum, because a copy's name has its size and digest."""
        while True:
            await self._is_verification_due.wait()
            self._is_verification_due.clear()
            try:
                await self.verify_new_copies()
            except (StoreUnavailableError, OSError) as error:
                logger.debug("cannot verify the files in %s: %s", self._directory.path, error)
                self._is_verification_due.set()
                await asyncio.sleep(_RETRY_SECONDS)
