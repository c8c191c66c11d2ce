"""Immutable blobs: chunks or files of the store, addressed by digest, and verified copies in memory.

Each blob has a marker key, written before its content and deleted with it. A head is committed only if the
markers of its new blobs still exist, so garbage collection can never leave a head with a missing blob.
"""

import asyncio
import hashlib
import logging
import math
import mmap
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from contextlib import asynccontextmanager, nullcontext, suppress
from contextvars import ContextVar
from functools import partial
from pathlib import Path
from typing import IO, Any, ClassVar, TypeVar

import msgspec

from splitrank.catalog.blob_contents import (
    CHUNK_BYTES,
    ChunkReader,
    get_chunk_key,
    get_chunk_range,
    get_file_key,
    list_content_ranges,
    split_into_chunks,
)
from splitrank.catalog.blob_memory import BlobMemory
from splitrank.config.node import NodeConfig
from splitrank.environment import get_environment, get_machine_time, get_monotonic_time, get_random
from splitrank.errors import SplitRankError
from splitrank.files.client import FileStore
from splitrank.files.holders import FileLostError
from splitrank.runtime.files import get_file_stamp, sync_directory
from splitrank.runtime.resources import get_core_count
from splitrank.store.interface import (
    CorruptRecordError,
    Store,
    StoreUnavailableError,
)
from splitrank.store.quota import StoreFullError, has_spare_space, wait_for_space

MARKER_PREFIX = "catalog/blobs/"
PENDING = b"pending"
COMMITTED = b"committed"
MIN_THREADED_BYTES = 1 << 16  # A smaller blob is hashed and decoded before a busy core would start a thread.

_CHUNKS_PER_COMMIT = 3
_CHUNKS_PER_READ = 2
_CONCURRENT_READ_COUNT = 8
_MIN_CONCURRENT_BYTES = 64 << 20  # Smaller blobs mostly go to serving nodes, where a burst would delay syncs.
_MAX_INLINE_BYTES = 2048
_MAX_PREFERRED_CHUNKED_BYTES = 32 << 20  # Up to this size, chunks are preferred to a file that a node lacks.
MIN_CACHED_BYTES = 1 << 16  # A smaller blob is cheaper to read from the store than to share.
_DOWNLOAD_LOCK_TIMEOUT_SECONDS = 30  # Since the last progress of its holder.
_CACHE_TIMEOUT_SECONDS = 2  # For one operation on the cache, plus its bytes at the next rate.
_MIN_CACHE_BYTES_PER_SECOND = 20 << 20
_RETRY_TIMEOUT_SECONDS = 10
_PACED_BYTES_PER_CORE_SECOND = 8 << 20  # Costs the store and the reader about 15% of a core.
_MAX_PACING_SECONDS = 10  # For one blob. Well below the time for which a replaced blob is kept.

_Result = TypeVar("_Result")

logger = logging.getLogger(__name__)


class MissingBlobError(SplitRankError):
    """A blob was garbage-collected after the head that refers to it was replaced."""


class BlobReference(msgspec.Struct, frozen=True, array_like=True):
    digest: str
    nonce: str  # Distinguishes uploads of equal content, so that a deleted marker is never recreated.
    size: int
    content: bytes = b""  # A tiny blob is stored in its reference, and has no marker or chunks.

    @property
    def name(self) -> str:
        return f"{self.digest}-{self.nonce}"

    @property
    def marker_key(self) -> str:
        return MARKER_PREFIX + self.name


_uploads: ContextVar[set[BlobReference]] = ContextVar("uploads")


async def delete_blob(store: Store, marker_key: str, state: bytes) -> None:
    """Do nothing unless the marker has `state`."""
    deleted_ranges = [
        (marker_key, marker_key + "\0"),
        *list_content_ranges(marker_key.removeprefix(MARKER_PREFIX)),
    ]
    await store.commit(expected={marker_key: state}, puts={}, deleted_ranges=deleted_ranges)


def get_cache_directory(config: NodeConfig) -> Path:
    return config.data_directory / "catalog"


def _compute_digest(content: bytes | mmap.mmap) -> str:
    return hashlib.sha256(content).hexdigest()[:32]


async def _retry_call(call_store: Callable[[], Awaitable[_Result]]) -> _Result:
    """Outlast a leader election, which would otherwise discard minutes of work on a large catalog."""
    deadline = get_monotonic_time() + _RETRY_TIMEOUT_SECONDS
    while get_monotonic_time() < deadline:
        with suppress(StoreUnavailableError):
            return await call_store()
        await asyncio.sleep(0.2)
    return await call_store()


class BlobStore:
    _download_rate: ClassVar[float] = math.inf  # Bytes a second.
    # Smaller blobs stay chunks, so that a removal or a price needs only etcd. A simulation lowers it.
    min_file_bytes: ClassVar[int] = 1 << 20

    @classmethod
    def pace_downloads(cls) -> None:
        """Slow down every download of this process, because gateway workers serve devices on its cores."""
        cls._download_rate = _PACED_BYTES_PER_CORE_SECOND * get_core_count()

    def __init__(self, store: Store, cache_directory: Path) -> None:
        self._store = store
        self._files, self._chunk_reader = FileStore(store), ChunkReader(store)
        self._cache_directory = cache_directory
        self.is_urgent = False  # While true, no download that this instance runs or waits for is paced.
        self._late_calls: list[asyncio.Future[Any]] = []  # Those on the cache that have timed out.
        self._synced_stamps: set[object] = set()  # Of the cached files that `sync_cache` has made durable.

    @asynccontextmanager
    async def delete_uncommitted_blobs(self) -> AsyncIterator[set[BlobReference]]:
        """Collect the blobs that the body uploads, and afterwards delete those that are still pending."""
        uploads: set[BlobReference] = set()
        token = _uploads.set(uploads)
        try:
            yield uploads
        finally:
            _uploads.reset(token)
            with suppress(SplitRankError):  # Garbage collection deletes the rest.
                for marker_key in sorted(reference.marker_key for reference in uploads):
                    await delete_blob(self._store, marker_key, PENDING)

    async def put_blob(self, content: bytes) -> BlobReference:
        """Upload `content` as a pending blob."""
        if len(content) <= _MAX_INLINE_BYTES:
            return BlobReference("", get_random().randbytes(4).hex(), len(content), content)
        digest = await asyncio.to_thread(_compute_digest, content)
        reference = BlobReference(digest, get_random().randbytes(4).hex(), len(content))
        marker = {reference.marker_key: PENDING}
        if not (is_file := await _retry_call(partial(self._is_written_as_file, len(content)))):
            await _retry_call(partial(wait_for_space, self._store, len(content)))
        _uploads.get(set()).add(reference)
        # A failed comparison here means that an attempt with an unknown outcome has created the marker.
        await _retry_call(partial(self._store.commit, expected=dict.fromkeys(marker), puts=marker))
        if is_file:
            try:
                # Any node whose member has the head then has the blob, even if it is the only survivor.
                if len(content) <= _MAX_PREFERRED_CHUNKED_BYTES and await has_spare_space(
                    self._store, len(content)
                ):
                    await self._write_file(reference, content, needs_all_holders=True)
                else:
                    await _retry_call(partial(self._write_file, reference, content, needs_all_holders=False))
                return reference
            except (StoreFullError, StoreUnavailableError) as error:
                logger.warning("a catalog blob is stored in records, because %s", error)
            await _retry_call(partial(wait_for_space, self._store, len(content)))
        await self._write_chunks(reference, content)
        if len(content) >= MIN_CACHED_BYTES:
            await self._call_cache(self._write_cached_file, reference, content)
        return reference

    async def _is_written_as_file(self, size: int) -> bool:
        return size >= self.min_file_bytes and await self._files.is_writable()

    async def wait_for_space(self, sizes: Collection[int]) -> None:
        """Wait until the store's quota has room for all of the blobs of `sizes` that need it."""
        chunk_sizes = [size for size in sizes if not await self._is_written_as_file(size)]
        await wait_for_space(self._store, sum(chunk_sizes))

    async def _write_file(self, reference: BlobReference, content: bytes, needs_all_holders: bool) -> None:
        key, marker = get_file_key(reference.name), {reference.marker_key: PENDING}
        # An attempt with an unknown outcome may have listed the file.
        if not (
            await self._files.put_file(key, content, expected=marker, rejects_stragglers=needs_all_holders)
            or await self._files.get_entry(key)
        ):
            raise MissingBlobError(f"the upload of catalog blob {reference.name} timed out; repeat it")

    async def _write_chunks(self, reference: BlobReference, content: bytes) -> None:
        marker = {reference.marker_key: PENDING}
        for offset in (offsets := range(0, len(content), _CHUNKS_PER_COMMIT * CHUNK_BYTES)):
            if offset:  # Other writers may have taken the space meanwhile.
                await _retry_call(partial(wait_for_space, self._store, len(content) - offset))
            chunks = split_into_chunks(
                reference.name, memoryview(content)[offset : offset + offsets.step], offset
            )
            if not await _retry_call(partial(self._store.commit, expected=marker, puts=chunks)):
                raise MissingBlobError(f"the upload of catalog blob {reference.name} timed out; repeat it")

    async def move_chunks_to_file(self, reference: BlobReference) -> bool:
        """Return True once a committed blob is where `put_blob` would write it, and False if that must wait.

        Every holder must take the file, so that the blob ends with as many copies as its chunks had.
        """
        if reference.content or reference.size < self.min_file_bytes or not self._files.is_readable:
            return True
        if not await self._files.is_writable():
            return False
        key, chunk_range = get_file_key(reference.name), get_chunk_range(reference.name)
        return not await self._store.get_range(*chunk_range, 1) or bool(
            await self._files.put_file(
                key,
                await self.get_blob(reference),
                replaces=await self._files.get_entry(key),
                expected={reference.marker_key: COMMITTED},
                deleted_ranges=[chunk_range],
                requires_all_holders=True,
            )
        )

    async def get_blob(self, reference: BlobReference) -> memoryview:
        """Return the verified content. One process of a node downloads it, and the others map its copy."""
        if reference.content:
            return memoryview(reference.content)
        if reference.size < MIN_CACHED_BYTES:
            return memoryview(bytes(await self._download_blob(reference)))
        lock_file = await self._lock_download(reference)
        try:
            content = await self._call_cache(self._map_cached_file, reference)
            if content is None:
                downloaded = await self._download_blob(reference, lock_file)
                await self._call_cache(self._write_cached_file, reference, downloaded)
                content = downloaded
                if cached := await self._call_cache(self._map_cached_file, reference):
                    content = cached
                    await asyncio.to_thread(downloaded.close)
            return memoryview(content)
        finally:
            if lock_file:
                lock_file.close()

    async def get_cached_blob(self, reference: BlobReference) -> memoryview | None:
        """Like `get_blob`, but return None instead of reading the store."""
        with await self._lock_download(reference) or nullcontext():
            content = await self._call_cache(self._map_cached_file, reference)
        return memoryview(content) if content else None

    async def is_blob_lost(self, reference: BlobReference) -> bool:
        """Return whether the store lacks the blob, whatever the cache has. It may have just been replaced."""
        try:
            if not reference.content:
                (await self._download_blob(reference)).close()
        except (FileLostError, MissingBlobError):
            return True
        return False

    async def prefetch_blob(self, reference: BlobReference) -> None:
        if reference.size >= _MIN_CONCURRENT_BYTES and not self._get_cache_path(reference).exists():
            await self.get_blob(reference)

    def prune_cache(self, references: Collection[BlobReference], min_age_seconds: float) -> None:
        """Delete the cached files of all other blobs. Processes that have mapped one are unaffected."""
        digests = {reference.digest for reference in references}
        for path in self._cache_directory.glob("*.*"):
            with suppress(FileNotFoundError):
                age_seconds = abs(get_machine_time() - path.stat().st_mtime)
                if path.name.partition(".")[0] not in digests and age_seconds >= min_age_seconds:
                    path.unlink()

    def sync_cache(self, references: Collection[BlobReference]) -> None:
        """Make the cached files of `references` durable, so that no download follows a power loss."""
        stamps: set[object] = set()
        for reference in references:
            path = self._get_cache_path(reference)
            with suppress(OSError):  # The next call tries again.
                if (stamp := get_file_stamp(path)) and stamp not in self._synced_stamps:
                    with path.open("rb") as file:
                        os.fsync(file.fileno())
                    sync_directory(self._cache_directory)
                stamps.add(stamp)
        self._synced_stamps = stamps

    def _get_cache_path(self, reference: BlobReference) -> Path:
        return self._cache_directory / f"{reference.digest}.blob"

    async def _call_cache(
        self, function: Callable[..., _Result], reference: BlobReference, *arguments: object
    ) -> _Result | None:
        """Return None after a timeout, and without a call until the late one has returned.

        The caller may hold the commit lease, which its event loop would renew while the disk hangs.
        """
        self._late_calls = [call for call in self._late_calls if not call.done()]
        if self._late_calls:
            return None
        call = asyncio.get_running_loop().run_in_executor(None, function, reference, *arguments)
        timeout_seconds = _CACHE_TIMEOUT_SECONDS + reference.size / _MIN_CACHE_BYTES_PER_SECOND
        await asyncio.wait([call], timeout=timeout_seconds)
        if call.done():
            return call.result()
        logger.warning(
            "the catalog cache in %s has not responded for %.0f s; blobs are read from the store meanwhile",
            self._cache_directory,
            timeout_seconds,
        )
        self._late_calls.append(call)
        return None

    async def _download_blob(self, reference: BlobReference, lock_file: IO[bytes] | None = None) -> mmap.mmap:
        """Report progress to the processes that wait for `lock_file`, by extending it."""
        content = mmap.mmap(-1, reference.size, flags=mmap.MAP_PRIVATE)
        end_key = get_chunk_range(reference.name)[1]
        rate = max(self._download_rate, reference.size / _MAX_PACING_SECONDS)
        offsets = range(0, reference.size, _CHUNKS_PER_READ * CHUNK_BYTES)
        read_chunks = partial(self._chunk_reader.get_range, end_key=end_key, limit=_CHUNKS_PER_READ)
        is_concurrent = reference.size >= _MIN_CONCURRENT_BYTES and rate == math.inf
        read_count = _CONCURRENT_READ_COUNT if is_concurrent else 1
        for index in range(0, len(offsets), read_count):
            is_paced = index and not (
                self.is_urgent or (not self._late_calls and self._get_urgency_path(reference).exists())
            )
            await asyncio.sleep(offsets.step / rate if is_paced else 0)
            keys = [get_chunk_key(reference.name, each) for each in offsets[index : index + read_count]]
            for chunks in await asyncio.gather(*(_retry_call(partial(read_chunks, key)) for key in keys)):
                if not chunks:
                    raise MissingBlobError(
                        f"catalog blob {reference.name} was replaced while it was being read"
                    )
                for _, chunk in chunks:
                    content.write(chunk)
            if lock_file:
                with suppress(OSError):
                    lock_file.write(b".")
        is_small = reference.size < MIN_THREADED_BYTES
        digest = _compute_digest(content) if is_small else await asyncio.to_thread(_compute_digest, content)
        if digest != reference.digest:
            raise CorruptRecordError(f"catalog blob {reference.name} does not match its digest")
        return content

    async def _lock_download(self, reference: BlobReference) -> IO[bytes] | None:
        """The lock only saves duplicate downloads, so a paused holder or a full disk is not waited for."""
        if (lock_file := await self._call_cache(self._open_lock_file, reference)) is None:
            return None
        deadline = get_monotonic_time() + _DOWNLOAD_LOCK_TIMEOUT_SECONDS
        while get_monotonic_time() < deadline:
            try:
                get_environment().lock_file(lock_file)
                break
            except BlockingIOError:
                if self.is_urgent:
                    with suppress(OSError):
                        self._get_urgency_path(reference).touch()
                await asyncio.sleep(0.02)
            if lock_file.tell() != lock_file.seek(0, os.SEEK_END):
                deadline = get_monotonic_time() + _DOWNLOAD_LOCK_TIMEOUT_SECONDS
        return lock_file

    def _open_lock_file(self, reference: BlobReference) -> IO[bytes] | None:
        try:
            self._cache_directory.mkdir(parents=True, exist_ok=True)
            return (self._cache_directory / f"{reference.digest}.lock").open("ab", buffering=0)
        except OSError:
            return None

    def _get_urgency_path(self, reference: BlobReference) -> Path:
        """A process that waits for another's download creates this file to end its pacing."""
        return self._cache_directory / f"{reference.digest}.urgent"

    def _map_cached_file(self, reference: BlobReference) -> mmap.mmap | None:
        """A store node needs no cached file if it has a copy of the blob's file."""
        paths = [self._get_cache_path(reference)]
        if reference.size >= self.min_file_bytes:
            with suppress(OSError):
                paths[:0] = self._files.list_local_paths(get_file_key(reference.name))
        memory = BlobMemory(self._cache_directory, reference.digest, reference.size, _compute_digest)
        for path in paths:
            with suppress(OSError, ValueError), path.open("rb") as file:  # It may be absent or truncated.
                if content := memory.map_shared_copy() or memory.map_new_copy(file):
                    return content
        return None

    def _write_cached_file(self, reference: BlobReference, content: bytes | mmap.mmap) -> None:
        """No fsync, for which the caller would wait: every load verifies the file. See `sync_cache`."""
        temporary_path = self._cache_directory / f"{reference.digest}.{get_random().randbytes(4).hex()}"
        try:
            self._cache_directory.mkdir(parents=True, exist_ok=True)
            temporary_path.write_bytes(content)
            temporary_path.replace(temporary_path.with_suffix(".blob"))
        except OSError as error:
            logger.warning("cannot cache a catalog blob in %s: %s", self._cache_directory, error.strerror)
            with suppress(OSError):
                temporary_path.unlink()
