"""Segments: named tables of sorted keys and columns. The index is a log-structured chain of them.

A row is the state of its key as of its `revision`, and replaces the rows of that key in earlier segments.
Decoding a segment copies nothing: its columns are views of the mapped file.
"""

import io
import struct
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import IndexArray, MaskArray

PENDING_REVISION = 2**63

_HEADER_LENGTH = struct.Struct("<Q")
_ALIGNMENT = 8  # NumPy copies a whole unaligned array before it searches it.
_JOIN_BATCH_SIZE = 10_000
_MIN_SORTED_KEY_COUNT = 512  # A search for ascending keys is several times as fast.
_MIN_SCANNED_KEY_COUNT = 4096

Keys = NDArray[np.unsignedinteger]


@dataclass(frozen=True, eq=False)
class Table:
    """With the columns `offset` and `length`, each row also has that part of `content`."""

    keys: Keys  # Strictly ascending.
    columns: dict[str, NDArray[Any]]
    content: bytes | memoryview = b""

    @cached_property
    def max_revision(self) -> int:
        return int(self.columns["revision"].max(initial=0))

    @cached_property
    def min_revision(self) -> int:
        return int(self.columns["revision"].min())

    def select_rows(self, selection: IndexArray | MaskArray) -> "Table":
        columns = {name: column[selection] for name, column in self.columns.items()}
        return Table(self.keys[selection], columns, self.content)

    def get_contents(self, indexes: IndexArray | slice) -> list[bytes]:
        offsets, lengths = (self.columns[name][indexes].tolist() for name in ("offset", "length"))
        return [
            bytes(self.content[start : start + size]) for start, size in zip(offsets, lengths, strict=True)
        ]


Segment = dict[str, Table]


def _keep_last_rows(table: Table) -> Table:
    return table.select_rows(len(table.keys) - 1 - np.unique(table.keys[::-1], return_index=True)[1])


def _compute_offsets(lengths: NDArray[np.integer]) -> NDArray[np.uint64]:
    return np.cumsum(lengths, dtype=np.uint64) - lengths.astype(np.uint64)


def create_table(keys: Keys, rows: NDArray[np.void] | None, contents: Sequence[bytes] | None = None) -> Table:
    """Each field of `rows` becomes a column. Of equal keys, the last is kept."""
    columns = (
        {}
        if rows is None
        else {name: rows[name].astype(_find_narrow_type(rows[name])) for name in rows.dtype.names or ()}
    )
    if contents is not None:
        lengths = np.fromiter(map(len, contents), np.uint32, len(contents))
        columns |= {"offset": _compute_offsets(lengths), "length": lengths}
    return _keep_last_rows(Table(keys, columns, b"".join(contents or ())))


def merge_tables(tables: Sequence[Table]) -> Table:
    if len(tables) == 1:
        return tables[0]
    columns = {name: np.concatenate([table.columns[name] for table in tables]) for name in tables[0].columns}
    if "offset" in columns:
        starts = _compute_offsets(np.array([len(table.content) for table in tables]))
        columns["offset"] = columns["offset"] + np.repeat(starts, [len(table.keys) for table in tables])
    keys = np.concatenate([table.keys for table in tables])
    return _keep_last_rows(Table(keys, columns, b"".join(table.content for table in tables)))


def group_tables(segments: Iterable[Segment]) -> dict[str, list[Table]]:
    """Return the tables of each name that have rows, oldest first."""
    tables: dict[str, list[Table]] = {}
    for segment in segments:
        for name, table in segment.items():
            if len(table.keys):
                tables.setdefault(name, []).append(table)
    return tables


def merge_segments(segments: Iterable[Segment]) -> Segment:
    return {name: merge_tables(tables) for name, tables in group_tables(segments).items()}


def assign_revision(segment: Segment, revision: int) -> Segment:
    """Give `revision` to the rows that have none, or have PENDING_REVISION."""

    def assign_to_table(table: Table) -> Table:
        revisions = np.full(len(table.keys), revision, np.min_scalar_type(revision))
        revisions = np.minimum(revisions, table.columns.get("revision", revisions))
        return Table(table.keys, table.columns | {"revision": revisions}, table.content)

    return {name: assign_to_table(table) for name, table in segment.items() if len(table.keys)}


def estimate_size(segment: Segment) -> int:
    """The keys count twice, for the revisions that may be yet to be assigned."""
    return sum(
        2 * table.keys.nbytes + len(table.content) + sum(column.nbytes for column in table.columns.values())
        for table in segment.values()
    )


def _find_narrow_type(column: NDArray[Any]) -> np.dtype[Any]:
    if column.dtype.kind == "S":
        return np.dtype(f"S{np.strings.str_len(column).max(initial=1)}")
    return np.min_scalar_type(int(column.max(initial=0)))


def encode_segment(segment: Segment) -> bytes:
    """Layout: the header's length, the header in MessagePack, and the arrays, each aligned.

    A snapshot has gigabytes, so only one column at a time is copied beside the result.
    """
    layouts = {name: _list_layouts(table) for name, table in segment.items()}
    header = msgspec.msgpack.encode(layouts)
    output = io.BytesIO()
    output.write(_HEADER_LENGTH.pack(len(header)) + header)
    for name, table in segment.items():
        for array_name, (dtype, shape) in layouts[name].items():
            output.write(bytes(-output.tell() % _ALIGNMENT))
            if array_name == "content":
                for start in range(0, len(table.keys) if shape[0] else 0, _JOIN_BATCH_SIZE):
                    output.write(b"".join(table.get_contents(slice(start, start + _JOIN_BATCH_SIZE))))
            else:
                output.write(np.ascontiguousarray(_get_stored_array(table, array_name), dtype).data)
    output.write(bytes(-output.tell() % _ALIGNMENT))
    return output.getvalue()


def _get_stored_array(table: Table, name: str) -> NDArray[Any]:
    """The stored content has no gaps."""
    if name == "offset":
        return _compute_offsets(table.columns["length"])
    return table.keys if name == "keys" else table.columns[name]


def _list_layouts(table: Table) -> dict[str, tuple[str, tuple[int, ...]]]:
    """Return the type and the shape of each stored array."""
    columns = ((name, _get_stored_array(table, name)) for name in table.columns)
    layouts = {name: (_find_narrow_type(column).str, column.shape) for name, column in columns}
    size = int(table.columns["length"].sum(dtype=np.uint64)) if "offset" in table.columns else 0
    return layouts | {"keys": (table.keys.dtype.str, table.keys.shape), "content": ("|u1", (size,))}


_HEADER_DECODER = msgspec.msgpack.Decoder(dict[str, dict[str, tuple[str, tuple[int, ...]]]])


def decode_segment(blob: bytes | memoryview) -> Segment:
    offset = _HEADER_LENGTH.size + _HEADER_LENGTH.unpack_from(blob)[0]
    segment = {}
    for name, layouts in _HEADER_DECODER.decode(blob[_HEADER_LENGTH.size : offset]).items():
        arrays: dict[str, NDArray[Any]] = {}
        for array_name, (dtype, shape) in layouts.items():
            offset += -offset % _ALIGNMENT
            arrays[array_name] = np.ndarray(shape, dtype, blob, offset)
            offset += arrays[array_name].nbytes
        segment[name] = Table(arrays.pop("keys"), arrays, arrays.pop("content").data)
        _ = segment[name].max_revision  # Computed here, because readers run in an event loop.
    return segment


class TableChain:
    """The tables of one name in a chain of segments, read as one."""

    def __init__(self, tables: Sequence[Table] = ()) -> None:
        self.tables = tables
        self.max_revision = max((table.max_revision for table in tables), default=0)

    def _locate_rows(self, keys: NDArray[np.integer]) -> Iterator[tuple[Table, IndexArray, IndexArray]]:
        """Yield each table with the indexes of the `keys` whose newest row it has, and of those rows."""
        key_indexes = np.arange(len(keys))
        if len(keys) >= _MIN_SORTED_KEY_COUNT and len(self.tables) > 1:
            keys = keys.take(key_indexes := keys.argsort())
        for table in reversed(self.tables):
            if int(table.keys[-1]) == len(table.keys) - 1:  # Without gaps, each key is its own index.
                row_indexes = keys.astype(np.intp)
            else:
                row_indexes = table.keys.searchsorted(keys.astype(table.keys.dtype, copy=False))
            is_found = table.keys.take(row_indexes, mode="clip") == keys
            if (found_count := np.count_nonzero(is_found)) == len(keys):
                yield table, key_indexes, row_indexes
                return
            if found_count:
                yield table, key_indexes[is_found], row_indexes[is_found]
                keys, key_indexes = keys[~is_found], key_indexes[~is_found]

    def _scan_rows(self, keys: NDArray[np.integer]) -> Iterator[tuple[Table, IndexArray, IndexArray]]:
        """Like `_locate_rows` for strictly ascending `keys`, but with replaced rows too, oldest first.

        It searches a smaller table's keys in `keys`, so a delta costs its own size.
        """
        for table in self.tables:
            if len(table.keys) < len(keys) // 2 and np.can_cast(table.keys.dtype, keys.dtype):
                key_indexes = keys.searchsorted(table.keys.astype(keys.dtype, copy=False))
                row_indexes = np.flatnonzero(keys.take(key_indexes, mode="clip") == table.keys)
                yield table, key_indexes[row_indexes], row_indexes
            else:
                yield from TableChain([table])._locate_rows(keys)

    @cached_property
    def _key_buffers(self) -> list[tuple[Table, memoryview, int, int]]:
        """Each table with its keys, their last index, and the number of absent keys below the last."""
        return [
            (table, table.keys.data, len(table.keys) - 1, int(table.keys[-1]) - len(table.keys) + 1)
            for table in reversed(self.tables)
        ]

    def read_row(self, key: int, *names: str) -> list[Any] | None:
        """Return the columns `names`, then the content if the table has any; or None for an absent key.

        For one key, this is over ten times as fast as `get_rows`.
        """
        for table, keys, last_index, gap_count in self._key_buffers:
            # Keys are distinct, so in a table with few gaps a key is close to its index.
            start, end = key - gap_count if key > gap_count else 0, key if key < last_index else last_index
            if start <= end and keys[index := bisect_left(keys, key, start, end)] == key:
                columns, values = table.columns, []
                for name in names:
                    column = columns[name]
                    values.append(column.item(index) if column.ndim == 1 else column[index].tolist())
                if "offset" in columns:
                    start = columns["offset"].item(index)
                    values.append(bytes(table.content[start : start + columns["length"].item(index)]))
                return values
        return None

    def get_rows(self, keys: NDArray[np.integer], dtype: np.dtype[np.void]) -> NDArray[np.void]:
        """Return the columns that `dtype` names, with zeros for an absent key."""
        rows = np.zeros(len(keys), dtype)
        is_scan = len(keys) >= _MIN_SCANNED_KEY_COUNT and (keys[1:] > keys[:-1]).all()
        for table, key_indexes, row_indexes in self._scan_rows(keys) if is_scan else self._locate_rows(keys):
            for name in dtype.names or ():
                rows[name][key_indexes] = table.columns[name].take(row_indexes, axis=0)
        return rows

    def get_contents(self, keys: NDArray[np.integer]) -> list[bytes]:
        contents = np.full(len(keys), b"", object)
        for table, key_indexes, row_indexes in self._locate_rows(keys):
            contents[key_indexes] = np.fromiter(table.get_contents(row_indexes), object, len(key_indexes))
        return list(contents)

    def list_keys(self, since_revision: int = 0) -> Keys:
        """Return the keys of the rows that are newer than `since_revision`. A key may repeat."""
        parts = [
            table.keys[table.columns["revision"] > since_revision]
            for table in self.tables
            if table.max_revision > since_revision
        ]
        return np.concatenate(parts) if parts else np.zeros(0, np.uint32)
