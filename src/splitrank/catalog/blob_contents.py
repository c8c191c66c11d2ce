"""Where a blob's content is: in chunks among the store's records, or in one of its files.

A process without access to files asks for chunks in both cases, and the one that answers it reads the file.
"""

from splitrank.files.client import FileStore
from splitrank.files.entries import CATALOG_KEY_PREFIX, FileEntry, get_entry_range, get_pending_range
from splitrank.files.format import Content
from splitrank.files.holders import FileUnavailableError
from splitrank.store.interface import MAX_COMMIT_BYTES, Store, get_prefix_range

CHUNK_PREFIX = "catalog/chunks/"
CHUNK_BYTES = MAX_COMMIT_BYTES // 4
_MAX_CACHED_ENTRY_COUNT = 64


def get_chunk_range(blob_name: str) -> tuple[str, str]:
    return get_prefix_range(f"{CHUNK_PREFIX}{blob_name}/")


def get_chunk_key(blob_name: str, offset: int) -> str:
    return f"{CHUNK_PREFIX}{blob_name}/{offset:012x}"


def get_file_key(blob_name: str) -> str:
    return CATALOG_KEY_PREFIX + blob_name


def list_content_ranges(blob_name: str) -> list[tuple[str, str]]:
    """Return the ranges whose deletion deletes the blob's content."""
    key = get_file_key(blob_name)
    return [get_chunk_range(blob_name), get_entry_range(key, f"{key}\0"), get_pending_range(f"{key}.")]


def split_into_chunks(blob_name: str, content: Content, start_offset: int = 0) -> dict[str, bytes]:
    """`content` is the part of the blob from `start_offset`."""
    return {
        get_chunk_key(blob_name, start_offset + offset): bytes(content[offset : offset + CHUNK_BYTES])
        for offset in range(0, len(content), CHUNK_BYTES)
    }


class ChunkReader:
    def __init__(self, store: Store) -> None:
        self._store, self._files = store, FileStore(store)
        self._entries: dict[str, FileEntry] = {}  # By blob name.

    async def get_range(self, start_key: str, end_key: str, limit: int) -> list[tuple[str, bytes]]:
        """Replaces `Store.get_range`. A range from a chunk to the end of its blob may be read from a file."""
        blob_name, _, offset_text = start_key.removeprefix(CHUNK_PREFIX).partition("/")
        try:
            offset = int(offset_text, 16)
        except ValueError:
            offset = -1
        is_blob_range = (start_key, end_key) == (
            get_chunk_key(blob_name, offset),
            get_chunk_range(blob_name)[1],
        )
        if not (is_blob_range and offset >= 0 and limit and self._files.is_readable):
            return await self._store.get_range(start_key, end_key, limit)
        if (entry := self._entries.get(blob_name)) is None:
            # Chunks are read first, because one commit replaces them by a file, and never the reverse.
            if chunks := await self._store.get_range(start_key, end_key, limit):
                return chunks
            entry = await self._read_entry(blob_name)
        while entry and offset < entry.size:
            try:
                content = await self._files.read_range(
                    entry, offset, min(limit * CHUNK_BYTES, entry.size - offset)
                )
                return list(split_into_chunks(blob_name, content, offset).items())
            except FileUnavailableError:
                if (latest_entry := await self._read_entry(blob_name)) == entry:
                    raise
                entry = latest_entry  # The blob was deleted, or a restore has written it again.
        return await self._store.get_range(start_key, end_key, limit)

    async def _read_entry(self, blob_name: str) -> FileEntry | None:
        if len(self._entries) >= _MAX_CACHED_ENTRY_COUNT:
            self._entries.clear()
        self._entries.pop(blob_name, None)
        if entry := await self._files.get_entry(get_file_key(blob_name)):
            self._entries[blob_name] = entry
        return entry
