"""The store of a single node: one SQLite file, shared by the node's processes."""

import asyncio
import contextlib
import fcntl
import functools
import os
import pickle
import sqlite3
import subprocess
import sys
import threading
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from splitrank.config.store import DEFAULT_QUOTA_BYTES
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.runtime.files import sync_directory
from splitrank.store.interface import CorruptRecordError, Store, StoreUnavailableError
from splitrank.store.records import (
    SNAPSHOT_PAGE_SIZE,
    STORE_FORMAT_VERSION,
    decode_record,
    encode_record,
    validate_commit,
)

_POLL_INTERVAL_SECONDS = 0.1  # Each watch costs about 0.4% of a core.
_LOCK_TIMEOUT_SECONDS = 10.0
_MAX_IDLE_WAL_BYTES = 16 << 20  # The log grows past this during a backup, and is truncated afterwards.

_Result = TypeVar("_Result")


def is_corruption_error(error: SplitRankError) -> bool:
    # The sqlite3 module gives no name to its own error for a key that is not UTF-8.
    error_name = getattr(error.__cause__, "sqlite_errorname", str(error.__cause__))
    return error_name.startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB", "Could not decode"))


def _decode_row(key: object, record: object) -> bytes:
    """SQLite stores the type of each column in the row, without a checksum."""
    if not (isinstance(key, str) and isinstance(record, bytes)):
        raise CorruptRecordError(f"the record {key!r} has a corrupt header; see docs/operator/recovery.md")
    return decode_record(key, record)


def _open_immutable_database(path: Path) -> sqlite3.Connection:
    return sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro&immutable=1", uri=True)


def _open_database_for_reads(path: Path) -> sqlite3.Connection:
    """Take no write lock if the file is in use, which its write-ahead log shows."""
    return (
        sqlite3.connect(path)
        if path.exists() and path.with_name(f"{path.name}-wal").exists()
        else _open_database(path)
    )


def _open_database(path: Path) -> sqlite3.Connection:
    path.parent.mkdir(parents=True, exist_ok=True)
    # The switch to WAL mode ignores the busy timeout, so processes take turns to open the file.
    with path.with_name(f"{path.name}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        # The records hold device identifiers. SQLite gives its other files the mode of this one.
        if not path.exists():
            path.touch(0o600)
        for suffix in ("", "-wal", "-shm"):
            with contextlib.suppress(FileNotFoundError):
                path.with_name(path.name + suffix).chmod(0o600)
        connection = sqlite3.connect(path, timeout=_LOCK_TIMEOUT_SECONDS, isolation_level=None)
        connection.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;"
            f"PRAGMA journal_size_limit = {_MAX_IDLE_WAL_BYTES};"
            "CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, record BLOB NOT NULL);"
        )
        if connection.execute("PRAGMA user_version").fetchone()[0] != STORE_FORMAT_VERSION:
            connection.execute(f"PRAGMA user_version = {STORE_FORMAT_VERSION}")
        # The WAL may hold a killed process's unsynchronized commit. A write would fail on a full disk.
        with path.with_name(f"{path.name}-wal").open("rb") as wal_file:
            os.fsync(wal_file.fileno())
    sync_directory(path.parent)
    sync_directory(path.parent.parent)
    return connection


class _ConnectionThread:
    """A connection that is opened on first use, and the thread that owns it."""

    def __init__(
        self, path: Path, open_database: Callable[[Path], sqlite3.Connection] = _open_database
    ) -> None:
        self._path = path
        self._open_database = open_database
        self._connection: sqlite3.Connection | None = None
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._file_identity: int | None = None

    def _read_file_identity(self) -> int | None:
        try:
            return self._path.stat().st_ino
        except FileNotFoundError:
            return None

    async def run_query(self, query: Callable[[sqlite3.Connection], _Result]) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, self._run_in_thread, query)

    def _run_in_thread(self, query: Callable[[sqlite3.Connection], _Result]) -> _Result:
        try:
            if self._connection is None:
                self._connection = self._open_database(self._path)
                self._file_identity = self._read_file_identity()
            result = query(self._connection)
            if self._read_file_identity() != self._file_identity:  # A deleted file still accepts commits.
                self._close_in_thread()
                raise OSError("its file was erased or replaced")
            return result
        except (sqlite3.DatabaseError, OSError) as error:
            raise StoreUnavailableError(f"the store {self._path} is unavailable: {error}") from error

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._executor, self._close_in_thread)
        self._executor.shutdown()

    async def close_until(self, resumption: threading.Event) -> None:
        """Close the connection. Later queries wait for `resumption`, and then open another."""
        closing = self._executor.submit(self._close_in_thread)
        self._executor.submit(resumption.wait)
        await asyncio.wrap_future(closing)

    def _close_in_thread(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None


class _ConnectionProcess(_ConnectionThread):
    """Runs picklable queries in a child with its own session, which a suspension of this process spares.

    A process that is suspended inside a transaction blocks every other writer.
    """

    _process: subprocess.Popen[bytes] | None = None

    def _run_in_thread(self, query: Callable[[sqlite3.Connection], _Result]) -> _Result:
        try:
            process = self._process = self._process or subprocess.Popen(
                [
                    sys.executable,
                    "-P",
                    "-c",
                    f"import {__name__} as module; module.serve_queries()",
                    self._path,
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                start_new_session=True,
            )
            assert process.stdin and process.stdout
            pickle.dump(query, process.stdin)
            process.stdin.flush()
            result: _Result | SplitRankError = pickle.load(process.stdout)
        except (OSError, EOFError) as error:
            self._close_in_thread()
            raise StoreUnavailableError(f"the writer process of {self._path} failed: {error}") from error
        if isinstance(result, SplitRankError):
            raise result
        return result

    def _close_in_thread(self) -> None:
        if self._process is not None:
            self._process.communicate()
            self._process = None


def serve_queries() -> None:
    """The main function of a `_ConnectionProcess`. It returns once its parent has closed a pipe or died."""
    connection = _ConnectionThread(Path(sys.argv[1]))
    with contextlib.suppress(EOFError, pickle.UnpicklingError, BrokenPipeError):
        while True:
            try:
                result = connection._run_in_thread(pickle.load(sys.stdin.buffer))
            except SplitRankError as error:
                result = error
            os.write(sys.stdout.fileno(), pickle.dumps(result))
    connection._close_in_thread()


def _read_value(connection: sqlite3.Connection, key: str) -> bytes | None:
    row = connection.execute("SELECT record FROM records WHERE key = ?", (key,)).fetchone()
    return None if row is None else _decode_row(key, row[0])


def _apply_commit(
    expected: Mapping[str, bytes | None],
    rows: Sequence[tuple[str, bytes]],
    deleted_ranges: Sequence[tuple[str, str]],
    connection: sqlite3.Connection,
) -> bool:
    with connection:
        connection.execute("BEGIN IMMEDIATE")
        if any(_read_value(connection, key) != value for key, value in expected.items()):
            return False
        connection.executemany("DELETE FROM records WHERE key >= ? AND key < ?", deleted_ranges)
        connection.executemany("INSERT OR REPLACE INTO records VALUES (?, ?)", rows)
    return True


def _checkpoint_log(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()


class SqliteStore(Store):
    def __init__(
        self,
        path: Path,
        quota_bytes: int = DEFAULT_QUOTA_BYTES,
        *,
        is_read_only: bool = False,
        is_command: bool = False,
    ) -> None:
        """`is_read_only` is for a file that nothing writes, such as a backup.

        `is_command` is for a process that no supervisor restarts if it is suspended.
        """
        open_database = _open_immutable_database if is_read_only else _open_database
        self._create_reader = functools.partial(
            _ConnectionThread, path, _open_database_for_reads if is_command else open_database
        )
        self.quota_bytes = quota_bytes
        # Reads have their own connection, so that they never wait behind an fsync.
        self._reader = self._create_reader()
        self._writer = (_ConnectionProcess if is_command else _ConnectionThread)(path, open_database)

    async def get_value(self, key: str) -> bytes | None:
        return await self._reader.run_query(lambda connection: _read_value(connection, key))

    async def get_range(self, start_key: str, end_key: str, limit: int) -> list[tuple[str, bytes]]:
        def read_range(connection: sqlite3.Connection) -> list[tuple[str, bytes]]:
            rows = connection.execute(
                "SELECT key, record FROM records WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
                (start_key, end_key, limit),
            ).fetchall()
            return [(key, _decode_row(key, record)) for key, record in rows]

        return await self._reader.run_query(read_range)

    async def commit(
        self,
        *,
        expected: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        deleted_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        validate_commit(expected, puts, deleted_ranges)
        rows = [(key, encode_record(key, value)) for key, value in puts.items()]
        return await self._writer.run_query(
            functools.partial(_apply_commit, dict(expected), rows, deleted_ranges)
        )

    async def wait_for_change(self, key: str, known_value: bytes | None, timeout: float) -> bytes | None:
        deadline = get_monotonic_time() + timeout
        while (value := await self.get_value(key)) == known_value and get_monotonic_time() < deadline:
            await asyncio.sleep(min(_POLL_INTERVAL_SECONDS, deadline - get_monotonic_time()))
        return value

    async def read_snapshot(self) -> AsyncIterator[list[tuple[str, bytes]]]:
        reader = self._create_reader()
        try:
            query = "SELECT key, record FROM records ORDER BY key"
            cursor = await reader.run_query(lambda connection: connection.execute(query))
            while rows := await reader.run_query(lambda _: cursor.fetchmany(SNAPSHOT_PAGE_SIZE)):
                yield [(key, _decode_row(key, record)) for key, record in rows]
        finally:
            await reader.close()

    async def get_usage_fraction(self) -> float:
        def read_used_bytes(connection: sqlite3.Connection) -> int:
            query = (
                "SELECT (page_count - freelist_count) * page_size "
                "FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
            )
            return int(connection.execute(query).fetchone()[0])

        return await self._reader.run_query(read_used_bytes) / self.quota_bytes

    async def reclaim_space(self) -> bool:
        """Freed pages are reusable at once; only the write-ahead log needs to be emptied."""
        await self._writer.run_query(_checkpoint_log)
        return True

    @contextlib.asynccontextmanager
    async def release_files(self) -> AsyncIterator[None]:
        """Hold no file open, so that the file system can be unmounted. Queries wait until the exit."""
        resumption = threading.Event()
        try:
            await asyncio.gather(self._reader.close_until(resumption), self._writer.close_until(resumption))
            yield
        finally:
            resumption.set()

    async def close(self) -> None:
        await self._reader.close()
        await self._writer.close()
