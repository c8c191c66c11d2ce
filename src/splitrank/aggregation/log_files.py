"""The segment files of one shard. Each is listed under the sequence of its last batch."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple, TypeVar

from splitrank.aggregation.encoding import decode_versioned
from splitrank.aggregation.segment_files import FileLayout, SegmentFileReader
from splitrank.aggregation.segments import SEQUENCE_END, MissingBatchError
from splitrank.files.client import FileStore
from splitrank.files.entries import FileEntry, get_entry_range, get_key_range
from splitrank.files.holders import FileUnavailableError
from splitrank.store.interface import Store

_PAGE_LENGTH = 512

_Result = TypeVar("_Result")


class SegmentFile(NamedTuple):
    entry: FileEntry
    layout: FileLayout


def decode_file_entry(entry: FileEntry) -> SegmentFile:
    return SegmentFile(entry, decode_versioned(entry.metadata, FileLayout))


class LogFiles:
    def __init__(self, store: Store, key_prefix: str) -> None:
        self.file_store = FileStore(store)
        self._store = store
        self._key_prefix = key_prefix

    def get_key(self, last_sequence: int) -> str:
        return f"{self._key_prefix}{last_sequence:016}"

    def get_entry_range(self, after: int, through: int) -> tuple[str, str]:
        """Return the range whose deletion deletes the files that end in (after, through]."""
        return get_entry_range(self.get_key(after + 1), self.get_key(through + 1))

    async def _read_page(self, after: int, limit: int) -> list[SegmentFile]:
        keys = self.get_key(after + 1), self.get_key(SEQUENCE_END)
        return list(map(decode_file_entry, await self.file_store.list_entries(*keys, limit)))

    async def list_files(self, after: int) -> list[SegmentFile]:
        """Return the files that end after batch `after`, in order."""
        files = page = await self._read_page(after, _PAGE_LENGTH)
        while len(page) == _PAGE_LENGTH:
            files = files + (page := await self._read_page(page[-1].layout.last_sequence, _PAGE_LENGTH))
        return files

    async def find_file(self, sequence: int) -> SegmentFile | None:
        """Return the file that holds batch `sequence`."""
        files = await self._read_page(sequence - 1, 1)
        return files[0] if files and files[0].layout.first_sequence <= sequence else None

    async def delete_file(self, file: SegmentFile) -> None:
        await self._store.commit(expected={}, puts={}, deleted_ranges=[get_key_range(file.entry.store_key)])

    def open_file(self, file: SegmentFile) -> SegmentFileReader:
        return SegmentFileReader(file.layout, partial(self.file_store.read_range, file.entry))

    async def read_current(
        self, file: SegmentFile, read: Callable[[SegmentFileReader], Awaitable[_Result]]
    ) -> _Result:
        """Apply `read` to `file`, or to the file by which an erasure has replaced it."""
        while True:
            try:
                return await read(self.open_file(file))
            except FileUnavailableError as error:
                entry = await self.file_store.get_entry(file.entry.key)
                if entry == file.entry:
                    raise
                first_sequence = file.layout.first_sequence
                if not entry or (file := decode_file_entry(entry)).layout.first_sequence != first_sequence:
                    raise MissingBatchError(f"batch {first_sequence} is no longer in the log") from error
