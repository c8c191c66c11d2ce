"""Stored records: one checksummed frame each, under one format version and with one writer."""

import logging
import threading
from collections.abc import Hashable, Mapping
from weakref import WeakValueDictionary

from splitrank.device.storage import Changes, SqliteStorage, Storage, StorageError, StorageTakenError
from splitrank.protocol.framing import Message, MessageT, ProtocolError, decode_frame, encode_frame

# Format 1 is migrated record by record. Formats 3 and 4 add fields, whose records an older release would
# discard. Release 0.5.0 wrote the fields of format 4 under the number 3.
STORAGE_FORMAT = 4
FORMAT_KEY = "format"
REVOCATION_MESSAGE = "a newer Device has opened this storage, so this one no longer syncs, uploads or saves"

_logger = logging.getLogger(__name__)


class _FormatRecord(Message, frozen=True):
    version: int


FORMAT_RECORD = encode_frame(_FormatRecord(STORAGE_FORMAT))


def read_record(records: Mapping[str, bytes], key: str, record_type: type[MessageT]) -> MessageT | None:
    """Return the record under `key`, or None if it is missing or corrupt."""
    if key not in records:
        return None
    try:
        return decode_frame(records[key], record_type)
    except ProtocolError as error:
        _logger.warning("ignoring the corrupt device record %r: %s", key, error)
        return None


class RecordStore:
    """One client's access to a storage. Opening the storage again in this process revokes it.

    Two writers would each spend a whole privacy budget, and could lower the stored version.
    """

    __slots__ = ("__weakref__", "_lock", "_storage", "is_revoked", "is_taken", "unsaved_markers")

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._lock = threading.Lock()
        self.is_revoked = False
        self.is_taken = False  # By another process, which may have logged out or withdrawn consent.
        self.unsaved_markers: dict[str, bytes] = {}  # Records of erasures. No commit succeeds without them.

    def load(self) -> Mapping[str, bytes]:
        identity = self._storage.path if isinstance(self._storage, SqliteStorage) else id(self._storage)
        with _writers_lock:
            if previous := _writers.get(identity):
                with previous._lock:
                    previous.is_revoked = True
            _writers[identity] = self
            records = self._storage.load()
        record = read_record(records, FORMAT_KEY, _FormatRecord)
        if record is not None and not 1 <= record.version <= STORAGE_FORMAT:
            raise StorageError(
                f"device storage has format {record.version}, and this SDK reads formats 1 to "
                f"{STORAGE_FORMAT}; upgrade the app"
            )
        return records

    def commit(self, changes: Changes) -> None:
        with self._lock:
            if self.is_revoked:
                raise StorageError(REVOCATION_MESSAGE)
            try:
                self._storage.commit({**self.unsaved_markers, **changes})
                self.unsaved_markers.clear()
                self.is_taken = False
            except StorageTakenError:
                self.is_taken = True
                raise
            except OSError as error:
                raise StorageError(f"cannot write the device storage: {error}") from error

    def mark_erasure(self, key: str, value: bytes = b"") -> None:
        """Store `key` from any thread, if the storage can do so without blocking."""
        if isinstance(self._storage, SqliteStorage) and not self.is_revoked:
            try:
                self._storage.mark_erasure(key, value)
            except StorageError as error:
                _logger.warning("cannot create the marker file %r: %s", key, error)

    def try_commit(self, key: str, value: bytes | None) -> bool:
        try:
            self.commit({key: value})
        except StorageError as error:
            _logger.warning("cannot save the device record %r: %s", key, error)
            return False
        return True


_writers: WeakValueDictionary[Hashable, RecordStore] = WeakValueDictionary()
_writers_lock = threading.Lock()
