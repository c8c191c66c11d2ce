"""The content of a worker's small blobs, of which its node has no cached file."""

from collections.abc import Awaitable, Callable, Iterable

from splitrank.catalog.blob_contents import get_chunk_key
from splitrank.catalog.blobs import MIN_CACHED_BYTES, BlobReference
from splitrank.store.interface import Entries, Store
from splitrank.store.views import StoreView


class SmallBlobCache(StoreView):
    """Each is one immutable chunk, which its reader verifies."""

    def __init__(self, store: Store) -> None:
        super().__init__(store)
        self.chunks: dict[str, bytes] = {}  # By key. Those of the last `keep_blobs`, or imported ones.
        self._read_chunks: dict[str, bytes] = {}  # Since then. A corrupt one must be read again.

    async def get_range(self, start_key: str, end_key: str, limit: int) -> Entries:
        if start_key in self.chunks:
            return [(start_key, self.chunks[start_key])]
        entries = await super().get_range(start_key, end_key, limit)
        if len(entries) == 1 and len(entries[0][1]) < MIN_CACHED_BYTES:
            self._read_chunks.update(entries)
        return entries

    async def fetch_blobs(
        self, blobs: Iterable[BlobReference], find_value: Callable[[str], Awaitable[bytes | None]]
    ) -> None:
        """Read the small ones that are missing with `find_value`, instead of from the store."""
        for blob in blobs:
            key = get_chunk_key(blob.name, 0)
            is_missing = not blob.content and blob.size < MIN_CACHED_BYTES and key not in self.chunks
            if is_missing and (chunk := await find_value(key)):
                self.chunks[key] = chunk

    def keep_blobs(self, blobs: Iterable[BlobReference]) -> None:
        """Call it once `blobs` are loaded."""
        chunks, self._read_chunks = self.chunks | self._read_chunks, {}
        self.chunks = {key: chunks[key] for blob in blobs if (key := get_chunk_key(blob.name, 0)) in chunks}
