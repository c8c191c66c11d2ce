"""Device storage: a small key-value store with atomic, durable commits."""

import glob
import logging
import os
import re
import sqlite3
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from functools import cached_property
from pathlib import Path
from typing import Protocol
from weakref import WeakValueDictionary, finalize

from splitrank.errors import SplitRankError

# The one record that backups must leave out. A device that has other records but not this one was restored,
# and treats its privacy budget as spent.
BUDGET_KEY = "budget"
# Records that precede the commits of an erasure. A device that loads one repeats that erasure.
PENDING_LOGOUT_KEY = "pending_logout"  # The digest of the token that was logged out; empty up to 0.5.0.
PENDING_WITHDRAWAL_KEY = "pending_withdrawal"
ERASURE_KEYS = (PENDING_LOGOUT_KEY, PENDING_WITHDRAWAL_KEY)

_CORRUPTION_MARKER_KEY = "discarded"
_CORRUPTION_ERROR_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_CREATE_TABLE = "CREATE TABLE IF NOT EXISTS {}.records (key TEXT PRIMARY KEY, value BLOB NOT NULL)"

_logger = logging.getLogger(__name__)

Changes = Mapping[str, bytes | None]  # None deletes the record.


class StorageError(SplitRankError):
    """Device storage cannot be read or written."""


class StorageTakenError(StorageError):
    """Another process holds the storage, or has written to it since this one lost its lock files."""


class Storage(Protocol):
    """If it has another Storage as the attribute `previews`, previews are kept there between runs."""

    def load(self) -> Mapping[str, bytes]:
        """Return every record. Called once, before any commit."""

    def commit(self, changes: Changes) -> None:
        """Durably apply all of `changes`, or none of them and raise StorageError."""


class MemoryStorage:
    """Storage that outlives a `Device` object but not the process."""

    def __init__(self, records: Mapping[str, bytes] | None = None) -> None:
        self.records = dict(records or {})

    @cached_property
    def previews(self) -> Storage:
        return MemoryStorage()

    def load(self) -> Mapping[str, bytes]:
        return dict(self.records)

    def commit(self, changes: Changes) -> None:
        for key, value in changes.items():
            if value is None:
                self.records.pop(key, None)
            else:
                self.records[key] = value

    def create_backup(self) -> dict[str, bytes]:
        """Return the records that a phone backup would hold."""
        return {key: value for key, value in self.records.items() if key != BUDGET_KEY}


class SqliteStorage:
    """Two SQLite files that commit together. Exclude `budget_path` from the phone's backups.

    `load` locks them against other processes until `close`, garbage collection or the end of the process.
    """

    def __init__(self, path: Path | str, budget_path: Path | str | None = None) -> None:
        self.path = Path(path).resolve()
        self._paths = {"main": self.path, "budget": Path(budget_path or f"{path}.budget").resolve()}
        self._release_locks: Callable[[], object] | None = None
        self._locks = ExitStack()
        self._lock_inodes: list[int] = []  # Empty unless the locks are held.
        self._records: dict[str, bytes] = {}  # As committed, to refill a file that is lost while it is open.
        self._is_incomplete = False

    @cached_property
    def previews(self) -> "SqliteStorage":
        return SqliteStorage(f"{self._paths['budget']}.previews")

    def load(self) -> Mapping[str, bytes]:
        if previous := _lock_holders.get((os.getpid(), self.path)):
            previous.close()
        with self._translate_errors(), ExitStack() as locks:
            locks.callback(self._locks.close)
            self._acquire_locks()
            records = {key: value for path in self._paths.values() for key, value in _load_file(path)}
            self._records = dict(records)
            records |= {key: value for key in ERASURE_KEYS for value in self._list_marker_values(key)}
            self._release_locks = finalize(self, locks.pop_all().close)
        _lock_holders[os.getpid(), self.path] = self
        return records

    def close(self) -> None:
        """Let another process open the storage. Close the device's runner first."""
        if self._release_locks is not None:
            self._release_locks()
            self._release_locks = None
            self.previews.close()

    def mark_erasure(self, key: str, value: bytes = b"") -> None:
        """Store one of ERASURE_KEYS in the name of an empty file, which needs no free block or commit."""
        self._check_open()
        with self._translate_errors():
            self.path.parent.mkdir(parents=True, exist_ok=True)
            self._get_marker_path(key, value).touch(mode=0o600)
            self._delete_markers(key, kept_value=value)

    def commit(self, changes: Changes) -> None:
        self._check_open()
        with self._translate_errors():
            if not self._lock_inodes or self._lock_inodes != self._list_lock_inodes():
                self._restore_locks()
            self._is_incomplete |= not all(
                path.exists() and path.stat().st_size for path in self._paths.values()
            )
            if not self._is_incomplete:
                try:
                    self._write_records(changes)
                except sqlite3.DatabaseError as error:
                    if error.sqlite_errorcode & 0xFF not in _CORRUPTION_ERROR_CODES:
                        raise
                    self._is_incomplete = True
            if self._is_incomplete:
                for path in self._paths.values():
                    _load_file(path)  # It replaces a file that is missing or corrupt.
                self._write_records({**self._records, **changes})
                self._is_incomplete = False
            self._records = {
                key: value for key, value in {**self._records, **changes}.items() if value is not None
            }
            for key in ERASURE_KEYS:
                if key in changes and changes[key] is None:
                    self._delete_markers(key)

    def _restore_locks(self) -> None:
        """Lock new files. Overwriting another process's records would undo its debits and logouts."""
        self._is_incomplete = True
        self._acquire_locks()
        lock_inodes, self._lock_inodes = (
            self._lock_inodes,
            [],
        )  # After an error, the next commit checks again.
        stored = {key: value for path in self._paths.values() for key, value in _load_file(path)}
        stored.pop(_CORRUPTION_MARKER_KEY, None)
        if not stored.items() <= self._records.items():
            self._write_records(
                {BUDGET_KEY: b""}
            )  # It lacks this process's debits, so it must count as spent.
            self.close()
            raise StorageTakenError(f"another process has replaced the device storage {self.path}")
        self._lock_inodes = lock_inodes

    def _acquire_locks(self) -> None:
        self._lock_inodes = []
        self._locks.close()
        for path in self._paths.values():
            _lock_file(path, self._locks)
        self._lock_inodes = self._list_lock_inodes()

    def _list_lock_inodes(self) -> list[int]:
        return [path.stat().st_ino for path in map(_get_lock_path, self._paths.values()) if path.exists()]

    def _write_records(self, changes: Changes) -> None:
        with closing(sqlite3.connect(self._paths["main"])) as connection:
            # A transaction over attached files is atomic with the default rollback journal, not with WAL.
            connection.execute("ATTACH DATABASE ? AS budget", (str(self._paths["budget"]),))
            connection.execute("PRAGMA secure_delete = ON")
            for schema in self._paths:
                connection.execute(f"PRAGMA {schema}.synchronous = EXTRA")
                connection.execute(_CREATE_TABLE.format(schema))
            with connection:
                for key, value in changes.items():
                    table = "budget.records" if key == BUDGET_KEY else "main.records"
                    if value is None:
                        connection.execute(f"DELETE FROM {table} WHERE key = ?", (key,))
                    else:
                        connection.execute(f"REPLACE INTO {table} VALUES (?, ?)", (key, value))

    def _get_marker_path(self, key: str, value: bytes = b"") -> Path:
        return Path(f"{self.path}.{key}{value.hex()}")

    def _list_marker_values(self, key: str) -> list[bytes]:
        prefix = self._get_marker_path(key).name
        suffixes = [
            path.name.removeprefix(prefix) for path in self.path.parent.glob(f"{glob.escape(prefix)}*")
        ]
        return [bytes.fromhex(suffix) for suffix in suffixes if re.fullmatch("([0-9a-f]{2})*", suffix)]

    def _delete_markers(self, key: str, kept_value: bytes | None = None) -> None:
        for value in self._list_marker_values(key):
            if value != kept_value:
                self._get_marker_path(key, value).unlink(missing_ok=True)

    def _check_open(self) -> None:
        if self._release_locks is None or _lock_holders.get((os.getpid(), self.path)) is not self:
            raise StorageError(f"the device storage {self.path} is closed, or was opened by another process")

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, OSError) as error:
            raise StorageError(
                f"cannot use the device storage {self.path}: {error}; "
                "check the directory's permissions and free space"
            ) from error


_lock_holders: WeakValueDictionary[tuple[int, Path], SqliteStorage] = WeakValueDictionary()


def _get_lock_path(path: Path) -> Path:
    return Path(f"{path}.lock")


def _lock_file(path: Path, locks: ExitStack) -> None:
    """Hold a transaction on an empty database beside `path`: a portable lock that needs no free space."""
    path.parent.mkdir(parents=True, exist_ok=True)
    connection = sqlite3.connect(_get_lock_path(path), timeout=0, check_same_thread=False)
    locks.callback(connection.close)
    try:
        connection.executescript("PRAGMA journal_mode = OFF; BEGIN EXCLUSIVE")
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode != sqlite3.SQLITE_BUSY:
            raise
        raise StorageTakenError(
            f"the device storage {path} is in use by another process; "
            "that process must exit or call SqliteStorage.close() first"
        ) from None


def _load_file(path: Path) -> list[tuple[str, bytes]]:
    """Return the records of one file. A corrupt file is replaced by one with a marker record."""
    Path(f"{path}.corrupt").unlink(missing_ok=True)  # Releases up to 0.3.0 kept this copy of the history.
    path.touch(mode=0o600)
    try:
        with closing(sqlite3.connect(path)) as connection:
            connection.text_factory = lambda encoded: encoded.decode(errors="replace")
            connection.execute(_CREATE_TABLE.format("main"))
            if connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]:
                return connection.execute(
                    "SELECT key, value FROM records WHERE typeof(value) = 'blob'"
                ).fetchall()
    except UnicodeDecodeError:
        pass  # SQLite's error message quotes the corrupt schema.
    except sqlite3.DatabaseError as error:
        if error.sqlite_errorcode & 0xFF not in _CORRUPTION_ERROR_CODES:
            raise
    _logger.warning("device storage %s is corrupt; replacing it", path)
    path.unlink()
    path.touch(mode=0o600)
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(_CREATE_TABLE.format("main"))
        connection.execute("INSERT INTO records VALUES (?, x'')", (_CORRUPTION_MARKER_KEY,))
    return [(_CORRUPTION_MARKER_KEY, b"")]
