"""The access records, in the store and in each store node's copy of them.

The copy outlives the node's data directory, and serves while the store is down. Two states of a record are
merged entry by entry, so neither a restore nor an outdated copy undoes a change.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitrank.access.authorization import confirm_authorization
from splitrank.access.formats import REVOKED_PREFIX, get_content_format
from splitrank.environment import get_unix_time
from splitrank.runtime.files import get_file_stamp, write_atomically
from splitrank.runtime.secrets import SecretFiles, compute_receipt_key_digest
from splitrank.store.compatibility import ClusterFormat, require_cluster_format
from splitrank.store.follower import KeyFollower
from splitrank.store.interface import CorruptRecordError, Store, StoreFormatError, StoreReader
from splitrank.store.records import decode_record, encode_record

ACCESS_FORMAT = 2
ACCESS_PREFIX = "access/"
REVISIONS_KEY = ACCESS_PREFIX + "revisions"  # Each record's revision by name.
_POLL_INTERVAL_SECONDS = 0.5
_BUCKETS_PER_READ = 16  # Of revoked devices. Full ones then have over a megabyte.
_RECONCILIATION_INTERVAL_SECONDS = 60.0

logger = logging.getLogger(__name__)


class ConfirmedTime(msgspec.Struct, frozen=True, array_like=True, order=True):
    """A Unix time that advances no faster than cluster time, so a clock's forward step deletes no entry."""

    unix_time: float = 0.0  # Zero if unknown.
    cluster_time: float = 0.0


class AccessRecord(msgspec.Struct, frozen=True, array_like=True):
    format: int = ACCESS_FORMAT
    revision: int = 0  # Increases, and is at least the Unix time of the change in microseconds.
    content: bytes = b""
    # The revision of the record of format 1 from which this one descends. That format kept no trace of a
    # removed entry, so its earlier revisions are superseded instead of merged.
    migrated_revision: int = 0
    confirmed_time: ConfirmedTime = ConfirmedTime()  # Release 0.3.0 ignores it, and its changes reset it.

    def advance_confirmed_time(self, cluster_time: float) -> "AccessRecord":
        previous, unix_time = self.confirmed_time, get_unix_time()
        if previous.unix_time:
            unix_time = min(unix_time, previous.unix_time + max(cluster_time - previous.cluster_time, 0))
        elif self.revision:
            unix_time = min(unix_time, self.revision / 1e6)
        return replace(self, confirmed_time=ConfirmedTime(unix_time, cluster_time))


def _decode_access_record(name: str, value: bytes | None) -> AccessRecord:
    record = AccessRecord() if value is None else msgspec.msgpack.decode(value, type=AccessRecord)
    if record.format == 1:
        content = get_content_format(name).migrate_content(record.content)
        return AccessRecord(ACCESS_FORMAT, record.revision, content, record.revision)
    if record.format != ACCESS_FORMAT:
        raise StoreFormatError(f"an access record has format {record.format}; upgrade SplitRank on this node")
    return record


def decode_revisions(value: bytes | None) -> dict[str, int]:
    if value is None:
        return {}
    return msgspec.msgpack.decode(
        msgspec.msgpack.decode(value, type=AccessRecord).content, type=dict[str, int]
    )


def merge_records(name: str, *records: AccessRecord) -> AccessRecord:
    migrated_revision = max(record.migrated_revision for record in records)
    contents = [
        record.content
        for record in records
        if not record.revision == record.migrated_revision < migrated_revision
    ]
    revision, confirmed_time = max((record.revision, record.confirmed_time) for record in records)
    content_format = get_content_format(name, min(confirmed_time.unix_time, get_unix_time()))
    content = content_format.merge_contents(list(dict.fromkeys(contents)))
    return AccessRecord(ACCESS_FORMAT, revision, content, migrated_revision, confirmed_time)


async def list_record_names(store: StoreReader) -> list[str]:
    return sorted(decode_revisions(await store.get_value(REVISIONS_KEY)))


async def read_stored_record(store: StoreReader, name: str) -> AccessRecord:
    return _decode_access_record(name, await store.get_value(ACCESS_PREFIX + name))


def _get_checksum_key(files: SecretFiles, name: str) -> str:
    """The receipt key identifies the cluster, so another cluster's copy fails its checksum."""
    return compute_receipt_key_digest(files) + name


def load_copy(files: SecretFiles, name: str) -> AccessRecord:
    for key in (_get_checksum_key(files, name), name):  # Format 1 used the name alone.
        with contextlib.suppress(FileNotFoundError, CorruptRecordError):
            return _decode_access_record(
                name, decode_record(key, (files.access_directory / name).read_bytes())
            )
    return AccessRecord()


@functools.lru_cache(maxsize=1024)
def _load_copy_revision(files: SecretFiles, name: str, stamp: object) -> int:
    return load_copy(files, name).revision


class AccessRecords:
    """Reads and writes the records of `store`, given the copy in a store node's `files`.

    Only a writer with `read_cluster_time` confirms that entries have expired. Every change compares one key,
    so the writers of a process share `lock`.
    """

    def __init__(
        self,
        store: Store,
        files: SecretFiles,
        read_cluster_time: Callable[[StoreReader], Awaitable[float | None]] | None = None,
        read_unix_time: Callable[[Store], Awaitable[float]] | None = None,
        lock: asyncio.Lock | None = None,
    ) -> None:
        self.store = store
        self.files = files
        self._read_cluster_time = read_cluster_time
        self._read_unix_time = read_unix_time
        self._lock = lock or asyncio.Lock()

    async def read_unix_time(self) -> float:
        """Return the time from which the duration of a new entry counts."""
        return await self._read_unix_time(self.store) if self._read_unix_time else get_unix_time()

    def _get_copy_path(self, name: str) -> Path:
        return self.files.access_directory / name

    def save_copy(self, name: str, record: AccessRecord) -> None:
        """`record` includes the copy as it was read. A later revision is another process's, and stays."""
        if record.revision > load_copy(self.files, name).revision:
            self.files.access_directory.mkdir(0o700, exist_ok=True)
            encoded = encode_record(_get_checksum_key(self.files, name), msgspec.msgpack.encode(record))
            write_atomically(self._get_copy_path(name), encoded)

    async def read_record(self, name: str) -> AccessRecord:
        return merge_records(name, await read_stored_record(self.store, name), load_copy(self.files, name))

    async def update_record(
        self, name: str, update_content: Callable[[bytes, int], bytes], *merged_records: AccessRecord
    ) -> None:
        """Store `update_content(content, next_revision)`. The node's copy gets it too, if the disk allows."""
        await require_cluster_format(self.store, ClusterFormat.RELEASE_0_3, "this change of access")
        async with self._lock:
            record = await self._commit_record(name, update_content, merged_records)
        try:
            await asyncio.to_thread(self.save_copy, name, record)
        except OSError as error:
            logger.warning(
                "the change is stored, but %s lacks it for now: %s", self.files.access_directory, error
            )

    async def _commit_record(
        self, name: str, update_content: Callable[[bytes, int], bytes], merged_records: Sequence[AccessRecord]
    ) -> AccessRecord:
        while True:
            revisions_value = await self.store.get_value(REVISIONS_KEY)
            await confirm_authorization()  # A later revocation fails the commit's comparison.
            stored = await read_stored_record(self.store, name)
            cluster_time = await self._read_cluster_time(self.store) if self._read_cluster_time else None
            if cluster_time is not None:
                stored = stored.advance_confirmed_time(cluster_time)
            record = merge_records(name, stored, load_copy(self.files, name), *merged_records)
            revision = max(record.revision + 1, int(get_unix_time() * 1e6))
            content = update_content(record.content, revision)
            record = replace(record, revision=revision, content=content, confirmed_time=stored.confirmed_time)
            revisions = msgspec.msgpack.encode(decode_revisions(revisions_value) | {name: revision})
            puts = {
                ACCESS_PREFIX + name: msgspec.msgpack.encode(record),
                REVISIONS_KEY: msgspec.msgpack.encode(AccessRecord(content=revisions)),
            }
            if await self.store.commit(expected={REVISIONS_KEY: revisions_value}, puts=puts):
                return record

    async def merge_record(self, name: str, *records: AccessRecord) -> None:
        await self.update_record(name, lambda content, _: content, *records)

    async def reconcile_copies(self) -> None:
        """Bring the store and the node's copy to the merge of both."""
        revisions = decode_revisions(await self.store.get_value(REVISIONS_KEY))
        copy_names = {path.name for path in self.files.access_directory.glob("[a-z]*")}
        for name in sorted(revisions.keys() | copy_names):
            stamp = get_file_stamp(self._get_copy_path(name))
            if _load_copy_revision(self.files, name, stamp) == revisions.get(name, 0):
                continue
            copy, stored = load_copy(self.files, name), await read_stored_record(self.store, name)
            if merge_records(name, stored, copy) == merge_records(name, stored):
                await asyncio.to_thread(self.save_copy, name, stored)
            else:
                await self.merge_record(name)

    async def reconcile_and_wait(self) -> None:
        """Reconcile the copies, and return once the store's records have changed."""
        value = await self.store.get_value(REVISIONS_KEY)
        await self.reconcile_copies()
        await self.store.wait_for_change(REVISIONS_KEY, value, _RECONCILIATION_INTERVAL_SECONDS)


class AccessFollower(KeyFollower):
    """Calls `apply_record` with each new revision of the records whose name has one of `name_prefixes`."""

    def __init__(
        self,
        store: StoreReader,
        name_prefixes: tuple[str, ...],
        apply_record: Callable[[str, AccessRecord], None],
    ) -> None:
        super().__init__(store, REVISIONS_KEY)
        self._name_prefixes = name_prefixes
        self._apply_record = apply_record
        self._revisions: dict[str, int] = {}

    async def _adopt_value(self, value: bytes | None) -> None:
        revisions = decode_revisions(value)
        if REVOKED_PREFIX in self._name_prefixes and not self.has_polled:
            unread_names = revisions.keys() - self._revisions.keys()
            await self._read_buckets(sorted(name for name in unread_names if name.startswith(REVOKED_PREFIX)))
        for name, revision in revisions.items():
            if name.startswith(self._name_prefixes) and revision != self._revisions.get(name):
                self._adopt_record(name, await read_stored_record(self._store, name))

    def _adopt_record(self, name: str, record: AccessRecord) -> None:
        self._apply_record(name, record)
        self._revisions[name] = record.revision

    async def _read_buckets(self, sorted_names: Sequence[str]) -> None:
        """A starting worker serves nothing before it has all, and a call for each takes a busy store 9 s."""
        for start in range(0, len(sorted_names), _BUCKETS_PER_READ):
            names = sorted_names[start : start + _BUCKETS_PER_READ]
            start_key, end_key = ACCESS_PREFIX + names[0], f"{ACCESS_PREFIX}{names[-1]}\0"
            for key, value in await self._store.get_range(start_key, end_key, len(names)):
                if (name := key.removeprefix(ACCESS_PREFIX)) in names:
                    self._adopt_record(name, _decode_access_record(name, value))

    async def _wait_until_read_due(self) -> None:
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
