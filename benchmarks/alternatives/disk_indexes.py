"""Deduplication indexes that survive a restart, for one shard. See journal/store-at-scale.md.

python -m benchmarks.alternatives.disk_indexes KIND DIRECTORY [UPLOAD_COUNT]

KIND is checkpoint, sqlite, lmdb (needs `pip install lmdb`), or runs16, runs24 or runs32 for fingerprint runs.
Each device has one upload in each quarter of the log, and 1% of the requests are retries of a random upload.
Every verdict is checked. A cold batch starts with the index's files and the log absent from the page cache.
"""

import mmap
import os
import sqlite3
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import google_crc32c
import numpy as np
import psutil

from benchmarks.upload_log import PEAK_BATCH_SIZE, UPLOADS_PER_DEVICE

ROW_DTYPE = np.dtype([("device", ">u8"), ("upload", ">u8"), ("rest", "V24")])  # A log's 40 bytes.
DAILY_LIMIT = 4
_RUN_LENGTH = 1 << 22
_BUCKET_BITS = 20
_BLOCK_BYTES = 4096
_BATCH_COUNTS = {"warm": 400, "cold": 20}


def mix_bits(numbers: np.ndarray) -> np.ndarray:
    """SplitMix64, in place of a digest."""
    values = numbers.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return values ^ (values >> np.uint64(31))


def create_rows(row_numbers: np.ndarray, upload_count: int) -> np.ndarray:
    rows = np.zeros(len(row_numbers), ROW_DTYPE)
    rows["device"] = mix_bits(row_numbers % (upload_count // UPLOADS_PER_DEVICE))
    rows["upload"] = mix_bits(row_numbers + (1 << 40))
    return rows


def generate_runs(upload_count: int) -> Iterator[tuple[int, np.ndarray]]:
    for start in range(0, upload_count, _RUN_LENGTH):
        yield start, create_rows(np.arange(start, min(start + _RUN_LENGTH, upload_count)), upload_count)


def sort_records(upload_count: int) -> Iterator[tuple[bytes, int]]:
    """Yield each key in order, with its row number: the best case for the build of a B-tree."""
    device_count = upload_count // UPLOADS_PER_DEVICE
    order = mix_bits(np.arange(device_count)).argsort()
    for devices in np.array_split(order, max(device_count >> 16, 1)):
        numbers = (devices[:, None] + device_count * np.arange(UPLOADS_PER_DEVICE)).ravel()
        keys = create_rows(numbers, upload_count).view("V16,V24")["f0"].tolist()
        yield from sorted(zip(keys, numbers.tolist(), strict=True))


def read_block(descriptor: int, offset: int, length: int) -> bytes:
    """Read the aligned blocks around a range, and pay for their checksum."""
    start = offset - offset % _BLOCK_BYTES
    content = os.pread(descriptor, -(-(offset + length - start) // _BLOCK_BYTES) * _BLOCK_BYTES, start)
    google_crc32c.value(content)
    return content[offset - start : offset - start + length]


def open_for_random_reads(path: Path) -> int:
    os.posix_fadvise(descriptor := os.open(path, os.O_RDONLY), 0, 0, os.POSIX_FADV_RANDOM)
    return descriptor


class FingerprintRuns:
    """Memory holds a bucket directory and a few bits of each upload. Only a possible match reads the disk.

    The fingerprints give an upper bound on each device's count, so a device below its limit needs no read.
    """

    def __init__(self, directory: Path, bit_count: int) -> None:
        self._directory, self._device_bits, self._upload_bits = directory, bit_count // 2, bit_count // 2 - 1
        self._entry_bytes = bit_count // 8  # The remaining bit would mark a comparison.
        self._runs: list[tuple[int, np.ndarray, np.ndarray, int]] = []

    def _compute_fingerprints(self, rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        devices, uploads = rows["device"].astype(np.uint64), rows["upload"].astype(np.uint64)
        fingerprints = (devices % (1 << self._device_bits)) << self._upload_bits | uploads % (
            1 << self._upload_bits
        )
        return (devices >> (64 - _BUCKET_BITS)).astype(np.intp), fingerprints.astype("<u4")

    def build(self, upload_count: int) -> None:
        with (self._directory / "log").open("wb") as log:
            for start, rows in generate_runs(upload_count):
                rows.tofile(log)
                buckets, fingerprints = self._compute_fingerprints(rows)
                order = np.sort(buckets << 32 | np.arange(len(rows))).astype("<u4")
                offsets = np.append(0, np.bincount(buckets, minlength=1 << _BUCKET_BITS).cumsum())
                entries = fingerprints[order].view("u1").reshape(-1, 4)[:, : self._entry_bytes]
                resident = offsets.astype("<u4").tobytes() + entries.tobytes() + bytes(4)
                (self._directory / f"{start:012}.resident").write_bytes(resident)
                order.tofile(self._directory / f"{start:012}.rows")

    def open(self) -> None:
        self._log = open_for_random_reads(self._directory / "log")
        for path in sorted(self._directory.glob("*.resident")):
            google_crc32c.value(content := path.read_bytes())
            offsets = np.frombuffer(content, "<u4", (1 << _BUCKET_BITS) + 1)
            entries = np.ndarray(offsets[-1], "<u4", content, offsets.nbytes, self._entry_bytes)
            self._runs.append(
                (int(path.stem), offsets, entries, open_for_random_reads(path.with_suffix(".rows")))
            )

    def _read_row(self, run_index: int, slot: int) -> tuple[int, bytes]:
        start, _, _, descriptor = self._runs[run_index]
        number = start + int.from_bytes(read_block(descriptor, 4 * slot, 4), "little")
        return number, read_block(self._log, number * ROW_DTYPE.itemsize, 16)

    def classify_rows(self, rows: np.ndarray, day_start: int) -> tuple[np.ndarray, np.ndarray]:
        """Return whether each row is a duplicate, and whether its device has reached DAILY_LIMIT."""
        buckets, fingerprints = self._compute_fingerprints(rows)
        row_indices, parts = np.arange(len(rows)), []
        for run_index, (start, offsets, entries, _) in enumerate(self._runs):
            starts = offsets.take(buckets).astype(np.intp)
            lengths = offsets.take(buckets + 1) - starts
            owners = row_indices.repeat(lengths)
            slots = np.arange(len(owners)) + (starts - lengths.cumsum() + lengths).repeat(lengths)
            differences = (entries[slots] ^ fingerprints.take(owners)) & (
                (1 << 8 * self._entry_bytes - 1) - 1
            )
            (hits,) = (differences >> self._upload_bits == 0).nonzero()
            flags = np.full((2, len(hits)), [[run_index], [start + _RUN_LENGTH > day_start]])
            parts.append(np.vstack([owners[hits], slots[hits], differences[hits] == 0, flags]))
        owners, slots, is_equal, run_indices, is_recent = np.hstack(parts)
        may_be_limited = np.bincount(owners, is_recent, len(rows)) >= DAILY_LIMIT
        is_duplicate, counts = np.zeros(len(rows), bool), np.zeros(len(rows), int)
        for hit in (is_equal | (is_recent & may_be_limited[owners])).nonzero()[0].tolist():
            number, key = self._read_row(run_indices[hit], int(slots[hit]))
            own_key = rows[owners[hit]].tobytes()[:16]
            is_duplicate[owners[hit]] |= key == own_key
            counts[owners[hit]] += key[:8] == own_key[:8] and number >= day_start
        return is_duplicate, counts >= DAILY_LIMIT

    def add_rows(self, rows: np.ndarray, first_number: int) -> None:
        """New rows go to the shipped hash table, until they fill a run. The build's cost covers the rest."""


class CheckpointedTables:
    """The shipped chained hash tables, saved as files and mapped."""

    _ENTRY_DTYPE = np.dtype([("device", "u8"), ("upload", "u8"), ("next", "u4"), ("rest", "V20")])

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._tables: list[tuple[int, np.ndarray, np.ndarray]] = []
        self.mappings: list[mmap.mmap] = []

    def build(self, upload_count: int) -> None:
        for start, rows in generate_runs(upload_count):
            entries, heads = np.zeros(len(rows) + 1, self._ENTRY_DTYPE), np.zeros(_RUN_LENGTH, "u4")
            entries["device"][1:], entries["upload"][1:] = rows["device"], rows["upload"]
            keys = np.sort(
                (entries["device"][1:] % _RUN_LENGTH) << 32 | np.arange(1, len(entries), dtype="u8")
            )
            buckets, slots = keys >> 32, keys.astype("u4")
            entries["next"][slots[1:]] = slots[:-1] * (buckets[1:] == buckets[:-1])
            heads[buckets] = slots
            (self._directory / f"{start:012}.table").write_bytes(heads.tobytes() + entries.tobytes())

    def open(self) -> None:
        """A damaged table could cause a double count, so each is verified first."""
        for path in sorted(self._directory.glob("*.table")):
            google_crc32c.value(path.read_bytes())
            with path.open("rb") as file:
                self.mappings.append(content := mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
            content.madvise(mmap.MADV_RANDOM)
            heads = np.frombuffer(content, "u4", _RUN_LENGTH)
            self._tables.append((int(path.stem), heads, np.frombuffer(content, "V40", offset=heads.nbytes)))

    def classify_rows(self, rows: np.ndarray, day_start: int) -> tuple[np.ndarray, np.ndarray]:
        devices, uploads = rows["device"].astype("u8"), rows["upload"].astype("u8")
        is_duplicate, counts = np.zeros(len(rows), bool), np.zeros(len(rows), int)
        for start, heads, table in self._tables:
            owners, slots = np.arange(len(rows)), heads.take((devices % _RUN_LENGTH).astype(np.intp))
            while len(remaining := slots.nonzero()[0]):
                owners, slots = owners[remaining], slots[remaining]
                entries = table.take(slots).view(self._ENTRY_DTYPE)
                is_same_device = entries["device"] == devices[owners]
                is_duplicate[owners] |= is_same_device & (entries["upload"] == uploads[owners])
                counts[owners] += is_same_device & (start + slots > day_start)
                slots = entries["next"]
        return is_duplicate, counts >= DAILY_LIMIT

    def add_rows(self, rows: np.ndarray, first_number: int) -> None:
        """As in FingerprintRuns."""


class BTreeIndex:
    """A key is a device and an upload. Neither library checksums its pages."""

    def _list_device_records(self, device: bytes) -> list[tuple[bytes, int]]:
        raise NotImplementedError

    def classify_rows(self, rows: np.ndarray, day_start: int) -> tuple[np.ndarray, np.ndarray]:
        verdicts = []
        for key in rows.view("V16,V24")["f0"].tolist():
            numbers = dict(self._list_device_records(key[:8]))
            verdicts.append(
                (key in numbers, sum(each >= day_start for each in numbers.values()) >= DAILY_LIMIT)
            )
        return tuple(np.array(verdicts).T)


class SqliteIndex(BTreeIndex):
    def __init__(self, directory: Path) -> None:
        self._path = directory / "index.sqlite3"

    def open(self) -> None:
        self._database = sqlite3.connect(self._path)
        self._database.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF")

    def build(self, upload_count: int) -> None:
        with sqlite3.connect(self._path) as database:
            database.execute("CREATE TABLE uploads (key PRIMARY KEY, number) WITHOUT ROWID")
            database.executemany("INSERT INTO uploads VALUES (?, ?)", sort_records(upload_count))
        database.close()

    def _list_device_records(self, device: bytes) -> list[tuple[bytes, int]]:
        query = "SELECT * FROM uploads WHERE key BETWEEN ? AND ?"
        return self._database.execute(query, (device, device + b"\xff" * 8)).fetchall()

    def add_rows(self, rows: np.ndarray, first_number: int) -> None:
        with self._database:
            records = ((key, first_number) for key in rows.view("V16,V24")["f0"].tolist())
            self._database.executemany("INSERT INTO uploads VALUES (?, ?)", records)


class LmdbIndex(BTreeIndex):
    def __init__(self, directory: Path) -> None:
        self._path, self._database = directory / "index.lmdb", None

    def open(self) -> None:
        import lmdb

        self.close()
        self._database = lmdb.open(str(self._path), 1 << 36, subdir=False, sync=False, readahead=False)

    def close(self) -> None:
        if self._database:
            self._database.close()

    def build(self, upload_count: int) -> None:
        self.open()
        with self._database.begin(write=True) as transaction:
            records = ((key, number.to_bytes(8)) for key, number in sort_records(upload_count))
            transaction.cursor().putmulti(records, append=True)
        self.close()

    def _list_device_records(self, device: bytes) -> list[tuple[bytes, int]]:
        with self._database.begin() as transaction:
            cursor, records = transaction.cursor(), []
            has_record = cursor.set_range(device)
            while has_record and cursor.key().startswith(device):
                records.append((cursor.key(), int.from_bytes(cursor.value())))
                has_record = cursor.next()
            return records

    def add_rows(self, rows: np.ndarray, first_number: int) -> None:
        with self._database.begin(write=True) as transaction:
            keys = rows.view("V16,V24")["f0"].tolist()
            transaction.cursor().putmulti((key, first_number.to_bytes(8)) for key in keys)


def drop_page_cache(directory: Path, index: object) -> None:
    for mapping in getattr(index, "mappings", ()):
        mapping.madvise(mmap.MADV_DONTNEED)
    if isinstance(index, LmdbIndex):  # Mapped pages would stay.
        index.close()
    for path in directory.iterdir():
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    if isinstance(index, LmdbIndex):
        index.open()


def measure_index(kind: str, directory: Path, upload_count: int) -> None:
    index_type = {"checkpoint": CheckpointedTables, "sqlite": SqliteIndex, "lmdb": LmdbIndex}.get(kind)
    index = (
        index_type(directory) if index_type else FingerprintRuns(directory, int(kind.removeprefix("runs")))
    )
    process, rng, start_time = psutil.Process(), np.random.default_rng(1), time.process_time()
    index.build(upload_count)
    file_bytes = sum(path.stat().st_size for path in directory.iterdir() if path.name != "log")
    print(f"{kind}, {upload_count:,} uploads: {file_bytes / upload_count:.1f} bytes on disk each,", end=" ")
    print(f"built in {1e6 * (time.process_time() - start_time) / upload_count:.2f} us each")
    drop_page_cache(directory, index)
    memory, start_time = process.memory_info(), time.monotonic()
    index.open()
    private_bytes = process.memory_info().rss - process.memory_info().shared - memory.rss + memory.shared
    print(
        f"  cold start: {time.monotonic() - start_time:.2f} s, "
        f"{private_bytes / upload_count:.1f} bytes of memory each"
    )
    new_numbers = upload_count + rng.permutation(upload_count // UPLOADS_PER_DEVICE)
    for path in directory.iterdir():
        with path.open("rb") as file:
            while file.read(1 << 24):
                pass
    for state, batch_count in _BATCH_COUNTS.items():
        totals = np.zeros(4)
        for _ in range(batch_count):
            numbers, new_numbers = new_numbers[:PEAK_BATCH_SIZE], new_numbers[PEAK_BATCH_SIZE:]
            is_retry = rng.random(len(numbers)) < 0.01
            rows = create_rows(
                np.where(is_retry, rng.integers(upload_count, size=len(numbers)), numbers), upload_count
            )
            if state == "cold":
                drop_page_cache(directory, index)
            counters = process.io_counters()
            before = time.process_time(), time.monotonic(), counters.read_bytes, counters.write_bytes
            is_duplicate, is_limited = index.classify_rows(rows, upload_count // 2)
            index.add_rows(rows[~is_duplicate], upload_count)
            counters = process.io_counters()
            totals += np.subtract(
                (time.process_time(), time.monotonic(), counters.read_bytes, counters.write_bytes), before
            )
            assert (is_duplicate == is_retry).all() and not is_limited.any()
        cpu_seconds, seconds, read_bytes, written_bytes = totals / (batch_count * PEAK_BATCH_SIZE)
        print(
            f"  {state}, for each upload: {1e6 * cpu_seconds:.1f} us of CPU time, "
            f"{1e6 * seconds:.1f} us in all, "
            f"{read_bytes / _BLOCK_BYTES:.3f} blocks read, {written_bytes / _BLOCK_BYTES:.2f} dirtied"
        )


def main() -> None:
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as directory:
        measure_index(sys.argv[1], Path(directory), int(float(sys.argv[3])) if sys.argv[3:] else 80_000_000)


if __name__ == "__main__":
    main()
