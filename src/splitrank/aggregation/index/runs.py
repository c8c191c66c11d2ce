"""Runs: the index of consecutive segment files, which takes 4 bytes of memory for each upload.

A run is a function of its files' content, and is named by their digests. So a saved run is either valid for
the files that the log lists now, or is never opened, whatever has happened to the store or to this disk.

| Part of a saved run | In memory |
|---|---|
| `_HEADER`, the erased rows, each batch's first row number, and the `FingerprintTable` | Yes |
| The row number of each slot, as `u32` | No |
"""

import asyncio
import contextlib
import logging
import struct
from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.index import fingerprints
from splitrank.aggregation.index.fingerprints import (
    FINGERPRINT_BYTES,
    FingerprintTable,
    RowHashes,
    build_table,
    compute_row_hashes,
    compute_salt,
)
from splitrank.aggregation.log_files import LogFiles, SegmentFile
from splitrank.aggregation.uploads import ERASED_KIND, RowArray
from splitrank.environment import get_environment
from splitrank.files.disk_guard import DiskGuard
from splitrank.files.entries import compute_content_digest
from splitrank.files.format import DamagedFileError, read_local_range, write_local_file
from splitrank.protocol.messages import UploadKind

logger = logging.getLogger(__name__)

_FORMAT = 2
_STALL_SECONDS = 2.0  # Of a lookup's reads, after which gateways prefer another aggregator.
_ROWS_PER_BUCKET = 4
_ROW_NUMBER = struct.Struct("<I")
_HEADER = struct.Struct("<II")  # The number of erased rows, and the highest base version of a comparison.


def count_rows(files: Sequence[SegmentFile]) -> int:
    return sum(file.layout.row_count for file in files)


def compute_run_name(files: Sequence[SegmentFile]) -> str:
    """The file format seeds each checksum with this name, so no other run passes for this one."""
    inputs = [_FORMAT, fingerprints.FINGERPRINT_MASK, [(file.entry.digest, file.layout) for file in files]]
    digest = compute_content_digest(msgspec.msgpack.encode(inputs))
    return f"{files[0].layout.first_sequence}-{files[-1].layout.last_sequence}-{digest}"


def _count_buckets(row_count: int) -> int:
    return row_count // _ROWS_PER_BUCKET + 1


def _list_part_types(files: Sequence[SegmentFile], erased_count: int) -> list[tuple[np.dtype, int]]:
    """Return the type and the length of each array that stays in memory. Each is aligned."""
    row_count = count_rows(files)
    return [
        (np.dtype("<u8"), erased_count),
        (np.dtype("<u4"), files[-1].layout.last_sequence + 1 - files[0].layout.first_sequence),
        (np.dtype("<u4"), _count_buckets(row_count) + 1),
        (np.dtype("u1"), FINGERPRINT_BYTES * row_count),
    ]


class RowLocation(NamedTuple):
    file: SegmentFile
    row_number: int  # In that file.
    sequence: int


class Run:
    """Its resident part was verified once and is not mapped, so later damage to the disk cannot reach it."""

    def __init__(self, files: Sequence[SegmentFile], path: Path, resident_part: bytes) -> None:
        self.files = files
        self.path = path
        self.first_sequence = files[0].layout.first_sequence
        self.last_sequence = files[-1].layout.last_sequence
        self.row_count = count_rows(files)
        self.is_damaged = False
        self.unsaved_row_numbers: NDArray[np.uint32] | None = None
        self._file_starts = list(accumulate((file.layout.row_count for file in files), initial=0))
        erased_count, self.max_comparison_version = _HEADER.unpack_from(resident_part)
        memory = np.frombuffer(resident_part, np.uint8).copy()  # NumPy asks for huge pages.
        parts, self._row_numbers_offset = [], _HEADER.size
        for dtype, length in _list_part_types(files, erased_count):
            parts.append(np.frombuffer(memory, dtype, length, self._row_numbers_offset))
            self._row_numbers_offset += parts[-1].nbytes
        # Each erased row is the 32 bits that it keeps of its `upload_id`, above its row number. Ascending.
        self.erased_rows, self._batch_starts = parts[:2]
        self.table = FingerprintTable(compute_salt(self.first_sequence), *parts[2:])

    def read_row_number(self, slot: int) -> int | None:
        """This blocks. Return None, and mark the run for a rebuild, if its file is unreadable."""
        if self.unsaved_row_numbers is not None:
            return int(self.unsaved_row_numbers[slot])
        offset = self._row_numbers_offset + _ROW_NUMBER.size * slot
        try:
            return int.from_bytes(read_local_range(self.path, offset, _ROW_NUMBER.size), "little")
        except DamagedFileError:
            self.is_damaged = True
            return None

    def list_erased_rows(self, upload_prefix: int) -> list[int]:
        bounds = np.array([upload_prefix << 32, upload_prefix << 32 | 0xFFFFFFFF], np.uint64)
        return self.erased_rows[slice(*self.erased_rows.searchsorted(bounds))].astype(np.uint32).tolist()  # type: ignore[no-any-return]

    def locate_row(self, row_number: int) -> RowLocation:
        file_index = bisect_right(self._file_starts, row_number) - 1
        batch_index = int(self._batch_starts.searchsorted(np.uint32(row_number), side="right")) - 1
        return RowLocation(
            self.files[file_index],
            row_number - self._file_starts[file_index],
            self.first_sequence + batch_index,
        )


class _RunBuilder:
    """Its methods block. NumPy releases the GIL for most of their work."""

    def __init__(self, files: Sequence[SegmentFile]) -> None:
        self._files = files
        self._hashes = RowHashes(*np.empty((2, count_rows(files)), np.uint32))
        self._erased_parts: list[NDArray[np.uint64]] = []
        self._batch_starts: list[NDArray[np.int64]] = []
        self._row_count = self._max_comparison_version = 0

    def add_file(self, rows: RowArray, batch_sizes: list[int]) -> None:
        start, self._row_count = self._row_count, self._row_count + len(rows)
        hashes = compute_row_hashes(rows, compute_salt(self._files[0].layout.first_sequence))
        for column, values in zip(self._hashes, hashes, strict=True):
            column[start : self._row_count] = values
        self._batch_starts.append(np.cumsum([start, *batch_sizes[:-1]]))
        kinds = rows["kind"].copy()
        (indices,) = (kinds == ERASED_KIND).nonzero()
        self._erased_parts.append(rows["upload_id"][indices, 0] << 32 | (indices + start).astype(np.uint64))
        versions = rows["base_version"][kinds == UploadKind.COMPARISON]
        self._max_comparison_version = int(versions.max(initial=self._max_comparison_version))

    def save_run(self, path: Path) -> Run:
        *table, row_numbers = build_table(self._hashes, _count_buckets(self._row_count))
        erased_rows = np.sort(np.concatenate(self._erased_parts))
        header = _HEADER.pack(len(erased_rows), self._max_comparison_version)
        parts: list[NDArray[Any]] = [
            erased_rows,
            np.concatenate(self._batch_starts).astype(np.uint32),
            *table,
        ]
        resident_part = b"".join([header, *(part.data for part in parts)])
        run = Run(self._files, path, resident_part)
        try:
            write_local_file(path, resident_part + row_numbers.data)
        except OSError as error:
            logger.warning("cannot save %s, so it stays in memory: %s", path, error)
            run.unsaved_row_numbers = row_numbers
        return run


def _load_run(files: Sequence[SegmentFile], path: Path) -> Run | None:
    with contextlib.suppress(DamagedFileError):
        erased_count, _ = _HEADER.unpack(read_local_range(path, 0, _HEADER.size))
        size = sum(dtype.itemsize * length for dtype, length in _list_part_types(files, erased_count))
        return Run(files, path, read_local_range(path, 0, _HEADER.size + size))
    return None


class RunDirectory:
    """A node's saved runs. They are never synchronized, and any of them may be lost or damaged."""

    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / "index"
        self.guard = DiskGuard(data_directory, _STALL_SECONDS)
        self._build_lock = asyncio.Lock()  # A build needs 40 bytes a row for a moment.

    def _list_names(self, shard: int) -> list[str]:
        try:
            return [path.name for path in (self._path / str(shard)).iterdir()]
        except OSError:
            return []

    async def list_names(self, shard: int) -> list[str]:
        return await self.guard.run_call(self._list_names, shard)

    async def load_run(self, shard: int, files: Sequence[SegmentFile]) -> Run | None:
        return await self.guard.run_call(_load_run, files, self._path / str(shard) / compute_run_name(files))

    async def build_run(self, shard: int, files: Sequence[SegmentFile], log_files: LogFiles) -> Run:
        async with self._build_lock:
            builder = _RunBuilder(files)
            for reader in map(log_files.open_file, files):
                rows = await reader.read_rows()
                await asyncio.to_thread(builder.add_file, rows, await reader.read_batch_sizes())
            return await self.guard.run_call(
                builder.save_run, self._path / str(shard) / compute_run_name(files)
            )

    async def delete_runs(self, shard: int, retained_runs: Sequence[Run] = ()) -> None:
        """A run that names a replaced file may hold the fingerprints of an erased device."""

        def delete_files() -> None:
            for name in sorted({*self._list_names(shard)} - {run.path.name for run in retained_runs}):
                with contextlib.suppress(OSError):
                    get_environment().disk.delete_file(self._path / str(shard) / name)

        await self.guard.run_call(delete_files)
