"""A holder's rules for one directory: which copies it accepts, and which it may delete."""

import math
from collections.abc import AsyncIterable, AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from splitrank.environment import get_monotonic_time
from splitrank.files.directory import FileDirectory
from splitrank.files.entries import (
    ENTRY_PREFIX,
    HOLD_PREFIX,
    PENDING_PREFIX,
    STORE_ID_KEY,
    FileEntry,
    decode_entry,
    get_key_range,
    is_listed,
    scan_prefix,
)
from splitrank.files.format import Content
from splitrank.files.holders import PART_BYTES, Holder, SpacePriority
from splitrank.store.interface import Store, StoreUnavailableError, get_prefix_range

# Free space that files leave. Below URGENT, they also leave room for one copy of the store's records, which
# a defragmentation or a reseed needs.
RESERVED_BYTES = {SpacePriority.LOW: 3 << 30, SpacePriority.NORMAL: 1 << 30, SpacePriority.URGENT: 256 << 20}
_DELETIONS_PER_COMMIT = 16
_MAX_USAGE_AGE_SECONDS = 2.0


class FileList(NamedTuple):
    """A name that was on a disk before this list was read, and is not in it, is very probably garbage."""

    store_id: bytes | None
    pending: Mapping[str, bytes]  # Attempt identifiers, by name.
    entries: Mapping[str, FileEntry]  # By name.


async def read_file_list(store: Store) -> FileList:
    """A file only moves from pending to listed, so this order of reads finds every one that stays."""
    if (store_id := await store.get_value(STORE_ID_KEY)) is None:
        return FileList(None, {}, {})
    pending = {
        key.removeprefix(PENDING_PREFIX): value async for key, value in scan_prefix(store, PENDING_PREFIX)
    }
    entries = [decode_entry(value) async for _, value in scan_prefix(store, ENTRY_PREFIX)]
    return FileList(store_id, pending, {entry.name: entry for entry in entries})


async def delete_foreign_copies(store: Store, path: Path) -> None:
    """Delete the files of other stores. Call this only when their member in `path.parent` may be erased."""
    _, entries = await (directory := FileDirectory(path)).list_copies()
    store_id = await store.get_value(STORE_ID_KEY) if entries else None
    names = [name for name, entry in entries.items() if bytes.fromhex(entry.store_id) != store_id]
    await directory.delete_copies(names)


async def _split_content(content: Content) -> AsyncIterator[Content]:
    for offset in range(0, len(content), PART_BYTES):
        yield memoryview(content)[offset : offset + PART_BYTES]


class CopyKeeper(Holder):
    """Its rules need no state, so several processes may run one on the same directory."""

    def __init__(self, name: str, store: Store, directory: FileDirectory) -> None:
        self.name = name
        self.store = store
        self.directory = directory
        self._record_bytes, self._usage_time = 0, -math.inf

    async def read_range(self, entry: FileEntry, offset: int, length: int) -> bytes:
        return await self.directory.read_range(entry, offset, length)

    async def store_copy(self, entry: FileEntry, content: Content, priority: SpacePriority) -> None:
        await self.receive_copy(entry, _split_content(content), priority)

    async def _estimate_record_bytes(self) -> int:
        if (now := get_monotonic_time()) > self._usage_time + _MAX_USAGE_AGE_SECONDS:
            self._record_bytes = int(await self.store.get_usage_fraction() * self.store.quota_bytes)
            self._usage_time = now
        return self._record_bytes

    async def receive_copy(
        self, entry: FileEntry, parts: AsyncIterable[Content], priority: SpacePriority
    ) -> None:
        async def check_entry() -> None:
            """A suspended writer must not bring back content that an erasure has deleted."""
            if await self.store.get_value(entry.pending_key) is None and not is_listed(
                entry, await self.store.get_value(entry.store_key)
            ):
                raise StoreUnavailableError(f"the file {entry.key} was deleted before it arrived")

        reserved_bytes = RESERVED_BYTES[priority]
        if priority is not SpacePriority.URGENT:
            reserved_bytes += await self._estimate_record_bytes()
        await self.directory.write_copy(entry, parts, reserved_bytes, check_entry)

    async def _read_file_list(self) -> FileList:
        return await read_file_list(self.store)

    async def purge_copies(self) -> bool:
        try:
            _, local_entries = await self.directory.list_copies()
            return await self.delete_garbage(local_entries, await self._read_file_list())
        except OSError as error:
            raise StoreUnavailableError(f"cannot delete from {self.directory.path}: {error}") from error

    async def delete_garbage(self, local_entries: Mapping[str, FileEntry], file_list: FileList) -> bool:
        """Delete those of `local_entries` that have no record. Return False if a backup holds some.

        The files of another store are kept: this one may be empty only because no volume was mounted.
        """
        garbage: dict[FileEntry, list[str]] = {}
        for name, entry in local_entries.items():
            is_own = file_list.store_id == bytes.fromhex(entry.store_id)
            if is_own and entry.name not in file_list.pending and entry.name not in file_list.entries:
                garbage.setdefault(entry, []).append(name)
        # A backup whose hold starts after this read takes its snapshot after `file_list` too.
        if garbage and await self.store.get_range(*get_prefix_range(HOLD_PREFIX), 1):
            return False
        entries = list(garbage)
        for start in range(0, len(entries), _DELETIONS_PER_COMMIT):
            await self._confirm_deletion(batch := entries[start : start + _DELETIONS_PER_COMMIT])
            # The final names are last, because a temporary file may be renamed at any time.
            names = [name for entry in batch for name in garbage[entry] if name != entry.name]
            await self.directory.delete_copies(names + [entry.name for entry in batch])
        return True

    async def _confirm_deletion(self, entries: Sequence[FileEntry]) -> None:
        """One commit shows that the files' own store has no record of them, and has no write barrier."""
        error = StoreUnavailableError(f"the deletion of the file {entries[0].key} is not confirmed yet")
        expected: dict[str, bytes | None] = {STORE_ID_KEY: bytes.fromhex(entries[0].store_id)}
        for entry in entries:
            if entry.store_key not in expected:
                expected[entry.store_key] = await self.store.get_value(entry.store_key)
            expected[entry.pending_key] = None
            # If this node became the only survivor, its member could otherwise list a file that it lacks.
            local_value = await self.store.get_local_value(entry.store_key)
            if is_listed(entry, expected[entry.store_key]) or is_listed(entry, local_value):
                raise error
        # The barrier stops only a commit that writes, so this one deletes a record that is absent.
        if not await self.store.commit(
            expected=expected, puts={}, deleted_ranges=[get_key_range(entries[0].pending_key)]
        ):
            raise error
