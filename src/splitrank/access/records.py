"""The records of credentials and revoked devices, in the store and in each node's copy of them.

The copy outlives the node's data directory. It serves while the store is down, and it undoes the effect of a
restore on these records, because the higher revision of a record always wins. See journal/access-control.md.
"""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

import msgspec

from splitrank.environment import get_unix_time
from splitrank.runtime.files import write_atomically
from splitrank.store.follower import KeyFollower
from splitrank.store.interface import (
    CorruptRecordError,
    Store,
    StoreFormatError,
    StoreReader,
)
from splitrank.store.records import decode_record, encode_record

ACCESS_FORMAT = 1
ACCESS_PREFIX = "access/"
# Each record's revision by name. It sorts after the records, so that a restore writes it last.
_REVISIONS_KEY = ACCESS_PREFIX + "revisions"
_POLL_INTERVAL_SECONDS = 0.5
_RECONCILIATION_INTERVAL_SECONDS = 60.0


class AccessRecord(msgspec.Struct, frozen=True, array_like=True):
    format: int = ACCESS_FORMAT
    revision: int = 0  # Increases, and is at least the Unix time of the change in microseconds.
    content: bytes = b""


def _decode_access_record(value: bytes | None) -> AccessRecord:
    record = AccessRecord() if value is None else msgspec.msgpack.decode(value, type=AccessRecord)
    if record.format != ACCESS_FORMAT:
        raise StoreFormatError(f"an access record has format {record.format}; upgrade SplitRank on this node")
    return record


def _decode_revisions(value: bytes | None) -> dict[str, int]:
    return msgspec.msgpack.decode(_decode_access_record(value).content, type=dict[str, int]) if value else {}


async def _commit_record(
    store: Store, name: str, record: AccessRecord, revisions_value: bytes | None
) -> bool:
    revisions = msgspec.msgpack.encode(_decode_revisions(revisions_value) | {name: record.revision})
    records = {ACCESS_PREFIX + name: record, _REVISIONS_KEY: AccessRecord(content=revisions)}
    return await store.commit(
        expected={_REVISIONS_KEY: revisions_value},
        puts={key: msgspec.msgpack.encode(value) for key, value in records.items()},
    )


class AccessRecords:
    """Reads and writes the records of `store`, given the node's copy in `directory`."""

    def __init__(self, store: Store, directory: Path) -> None:
        self._store = store
        self._directory = directory

    def load_copy(self, name: str) -> AccessRecord:
        with contextlib.suppress(FileNotFoundError, CorruptRecordError):
            return _decode_access_record(decode_record(name, (self._directory / name).read_bytes()))
        return AccessRecord()

    def save_copy(self, name: str, record: AccessRecord) -> None:
        if record.revision > self.load_copy(name).revision:
            self._directory.mkdir(0o700, exist_ok=True)
            write_atomically(self._directory / name, encode_record(name, msgspec.msgpack.encode(record)))

    async def list_names(self) -> list[str]:
        """Return the names of the records in the store."""
        return sorted(_decode_revisions(await self._store.get_value(_REVISIONS_KEY)))

    async def read_record(self, name: str) -> AccessRecord:
        stored = _decode_access_record(await self._store.get_value(ACCESS_PREFIX + name))
        return max(stored, self.load_copy(name), key=lambda record: record.revision)

    async def update_record(self, name: str, update_content: Callable[[bytes], bytes]) -> None:
        while True:
            revisions_value = await self._store.get_value(_REVISIONS_KEY)
            record = await self.read_record(name)
            revision = max(record.revision + 1, int(get_unix_time() * 1e6))
            record = AccessRecord(revision=revision, content=update_content(record.content))
            if await _commit_record(self._store, name, record, revisions_value):
                return

    async def reconcile_copies(self) -> None:
        """Bring the store and the node's copy to the higher revision of each record."""
        revisions = _decode_revisions(await self._store.get_value(_REVISIONS_KEY))
        for name in sorted(revisions.keys() | {path.name for path in self._directory.glob("[a-z]*")}):
            copy = self.load_copy(name)
            if copy.revision < revisions.get(name, 0):
                await asyncio.to_thread(self.save_copy, name, await self.read_record(name))
            elif copy.revision > revisions.get(name, 0):
                await self._restore_record(name, copy)

    async def reconcile_and_wait(self) -> None:
        """Reconcile the copies, and return once the store's records have changed."""
        value = await self._store.get_value(_REVISIONS_KEY)
        await self.reconcile_copies()
        await self._store.wait_for_change(_REVISIONS_KEY, value, _RECONCILIATION_INTERVAL_SECONDS)

    async def _restore_record(self, name: str, copy: AccessRecord) -> None:
        while True:
            value = await self._store.get_value(_REVISIONS_KEY)
            is_current = _decode_revisions(value).get(name, 0) >= copy.revision
            if is_current or await _commit_record(self._store, name, copy, value):
                return


class AccessFollower(KeyFollower):
    """Calls `apply_record` with each newer revision of the records whose name starts with `name_prefix`."""

    def __init__(
        self, store: StoreReader, name_prefix: str, apply_record: Callable[[str, AccessRecord], None]
    ) -> None:
        super().__init__(store, _REVISIONS_KEY)
        self._name_prefix = name_prefix
        self._apply_record = apply_record
        self._revisions: dict[str, int] = {}

    def offer_record(self, name: str, record: AccessRecord) -> None:
        if record.revision > self._revisions.get(name, 0):
            self._revisions[name] = record.revision
            self._apply_record(name, record)

    async def _adopt_value(self, value: bytes | None) -> None:
        for name, revision in _decode_revisions(value).items():
            if name.startswith(self._name_prefix) and revision > self._revisions.get(name, 0):
                self.offer_record(
                    name, _decode_access_record(await self._store.get_value(ACCESS_PREFIX + name))
                )

    async def _wait_until_read_due(self) -> None:
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
