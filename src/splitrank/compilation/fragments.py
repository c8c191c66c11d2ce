"""Tables of fragments: immutable bytes or records, which kernels look up and the interpreter builds.

A kernel that misses a fragment raises MissingFragmentError. Its caller builds that, and calls it again.
"""

from typing import Annotated, TypeAlias

import numpy as np

from splitrank.compilation import entry_point, kernel
from splitrank.compilation.integers import mix_hash
from splitrank.compilation.memory import (
    SPAN,
    Buffer,
    Fields,
    Record,
    Span,
    define_record,
    locate_buffer,
    view_array,
)

FragmentKey: TypeAlias = tuple[int, int, int, int]  # A positive kind, and three arguments.

FRAGMENT_KEY = define_record("kind", "first", "second", "third")
# An unused entry has the kind 0. That of a discarded fragment keeps its key, and has the address 0.
_ENTRY = define_record(key=FRAGMENT_KEY, content=SPAN)
_TABLE = define_record(entries=SPAN)  # With linear probing. At most half of the entries are used.
_Table: TypeAlias = Annotated[Fields, _TABLE]
_MIN_ENTRY_COUNT = 16
_OVERHEAD_BYTES = 512  # Of each fragment.
_MIN_KEPT_COUNT = 16


class MissingFragmentError(Exception):
    """The kernel has stored the key in a record of FRAGMENT_KEY."""


@kernel
def _locate_entry(entry_span: Span, kind: int, first: int, second: int, third: int) -> Fields:
    entries = view_array(entry_span, _ENTRY)
    index = mix_hash(mix_hash(mix_hash(kind << 20, first), second), third)
    while True:
        entry = entries[index & len(entries) - 1]
        key = entry.key
        if not key.kind or (key.kind, key.first, key.second, key.third) == (kind, first, second, third):
            return entry
        index += 1


@kernel
def _set_key(key: Fields, kind: int, first: int, second: int, third: int) -> None:
    key.kind, key.first, key.second, key.third = kind, first, second, third


@entry_point
def _store_entry(
    table: _Table, kind: int, first: int, second: int, third: int, address: int, length: int
) -> None:
    entry = _locate_entry(table.entries, kind, first, second, third)
    _set_key(entry.key, kind, first, second, third)
    entry.content.address, entry.content.length = address, length


@entry_point
def _copy_entries(target: _Table, source: _Table) -> None:
    for entry in view_array(source.entries, _ENTRY):
        key, content = entry.key, entry.content
        if content.address:
            _store_entry(target, key.kind, key.first, key.second, key.third, content.address, content.length)


@kernel
def find_fragment(table: Span, kind: int, first: int, second: int, third: int) -> Span:
    """Return a span with the address 0 if `table` lacks the fragment."""
    return _locate_entry(view_array(table, _TABLE)[0].entries, kind, first, second, third).content


@kernel
def report_miss(miss: Fields, kind: int, first: int, second: int, third: int) -> None:
    _set_key(miss, kind, first, second, third)
    raise MissingFragmentError


@kernel
def require_fragment(miss: Fields, table: Span, kind: int, first: int, second: int, third: int) -> Span:
    content = find_fragment(table, kind, first, second, third)
    if not content.address:
        report_miss(miss, kind, first, second, third)
    return content


class FragmentTable:
    """`record` is the value for a span that kernels pass as `table`. It changes only between their calls."""

    def __init__(self, max_bytes: int = 64 << 20) -> None:
        self.record = Record(_TABLE, entries=np.zeros(_MIN_ENTRY_COUNT, _ENTRY))
        self.max_bytes = max_bytes
        self._fragments: dict[FragmentKey, tuple[Buffer, int]] = {}  # With their sizes. The oldest is first.
        self._byte_count = 0
        self._free_count = _MIN_ENTRY_COUNT // 2  # A lower bound.

    def __copy__(self) -> "FragmentTable":
        table = FragmentTable(self.max_bytes)
        table.record.set_fields(entries=view_array(self.record.fields["entries"], _ENTRY).copy())
        table._fragments = self._fragments.copy()
        table._byte_count, table._free_count = self._byte_count, self._free_count
        return table

    @property
    def byte_count(self) -> int:
        return self._byte_count

    def __contains__(self, key: FragmentKey) -> bool:
        return key in self._fragments

    def add_fragment(self, key: FragmentKey, content: Buffer) -> None:
        """Above `max_bytes`, the oldest fragments are discarded, but never the newest few."""
        self.discard_fragment(key)
        while self._byte_count > self.max_bytes and len(self._fragments) > _MIN_KEPT_COUNT:
            self.discard_fragment(next(iter(self._fragments)))
        if not self._free_count:
            self._resize_entries()
        address, length = locate_buffer(content)
        _store_entry(self.record, *key, address, length)
        size = _OVERHEAD_BYTES + (content.count_bytes() if isinstance(content, Record) else length)
        self._fragments[key] = content, size
        self._byte_count += size
        self._free_count -= 1

    def discard_fragment(self, key: FragmentKey) -> None:
        if key in self._fragments:
            _store_entry(self.record, *key, 0, 0)
            self._byte_count -= self._fragments.pop(key)[1]

    def clear_fragments(self) -> None:
        if self._fragments:
            entry_count = self._count_needed_entries()  # It will probably fill again.
            self.record.set_fields(entries=np.zeros(entry_count, _ENTRY))
            self._fragments, self._byte_count, self._free_count = {}, 0, entry_count // 2

    def _count_needed_entries(self) -> int:
        return max(1 << (3 * len(self._fragments)).bit_length(), _MIN_ENTRY_COUNT)

    def _resize_entries(self) -> None:
        entries = np.zeros(self._count_needed_entries(), _ENTRY)
        resized = Record(_TABLE, entries=entries)
        _copy_entries(resized, self.record)
        self.record.set_fields(entries=entries)
        self._free_count = len(entries) // 2 - len(self._fragments)
