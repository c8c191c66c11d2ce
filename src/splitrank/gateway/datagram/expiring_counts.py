"""A hash table of small counts that expire. It grows, so no flood makes it forget an entry early."""

from typing import Annotated, TypeAlias

import numpy as np

from splitrank.compilation import entry_point, kernel
from splitrank.compilation.integers import get_integer, mix_hash
from splitrank.compilation.memory import INT64, SPAN, Fields, Record, Span, define_record, view_array
from splitrank.environment import get_random

# An entry is 0, or a marker, 54 bits of the key, and the count. Keys are random, so those bits identify them.
_COUNT_BITS = 8
_COUNT_MASK = (1 << _COUNT_BITS) - 1
_MARKER = 1 << 54
_MIN_ENTRY_COUNT = 1024

# Both generations use linear probing, and are at most half full.
_TABLE = define_record("hash_seed", "free_count", current=SPAN, previous=SPAN)
_Table: TypeAlias = Annotated[Fields, _TABLE]


@kernel
def _locate_entry(table: _Table, generation: Span, key: int) -> int:
    entries, short_key = view_array(generation, INT64), key & _MARKER - 1 | _MARKER
    index = mix_hash(table.hash_seed, short_key) & len(entries) - 1
    while entries[index] and entries[index] >> _COUNT_BITS != short_key:
        index = index + 1 & len(entries) - 1
    return index


@kernel
def get_count(counts: Span, key: int) -> int:
    table = view_array(counts, _TABLE)[0]
    entry = get_integer(table.current, _locate_entry(table, table.current, key))
    return (entry or get_integer(table.previous, _locate_entry(table, table.previous, key))) & _COUNT_MASK


@kernel
def _store_count(table: _Table, key: int, count: int) -> None:
    entries, index = view_array(table.current, INT64), _locate_entry(table, table.current, key)
    if not entries[index]:
        if table.free_count <= 0:
            raise RuntimeError("reserve_entries must precede set_count")
        table.free_count -= 1
    entries[index] = (key & _MARKER - 1 | _MARKER) << _COUNT_BITS | min(count, _COUNT_MASK)


@kernel
def set_count(counts: Span, key: int, count: int) -> None:
    _store_count(view_array(counts, _TABLE)[0], key, count)


@entry_point
def _copy_entries(target: _Table, source: _Table) -> None:
    for entry in view_array(source.current, INT64):
        if entry:
            _store_count(target, entry >> _COUNT_BITS, entry & _COUNT_MASK)


class ExpiringCounts:
    """Owns the `record` that the kernels take as `counts`. Its size follows the worker's throughput.

    An entry lasts until its window ends, or with `keeps_previous_window` until the next one does.
    """

    def __init__(self, window_seconds: float, *, keeps_previous_window: bool) -> None:
        self._window_seconds, self._keeps_previous_window = window_seconds, keeps_previous_window
        self._window_end_time = 0.0
        self._hash_seed = get_random().getrandbits(31)
        self._entries = np.zeros(_MIN_ENTRY_COUNT, INT64)
        self.record = Record(_TABLE, hash_seed=self._hash_seed, previous=np.zeros(1, INT64))
        self._free_count = self.record.view_field("free_count")
        self._set_entries(self._entries, _MIN_ENTRY_COUNT // 2)

    def reserve_entries(self, key_count: int, now: float) -> None:
        """Make room for `key_count` further keys."""
        if now >= self._window_end_time:
            self._window_end_time = now + self._window_seconds
            if self._keeps_previous_window:
                self.record.set_fields(previous=self._entries)
            entries = self._allocate_entries(key_count)
            self._set_entries(entries, len(entries) // 2)
        elif self._free_count[0] < key_count:
            entries = self._allocate_entries(key_count)
            larger = Record(_TABLE, hash_seed=self._hash_seed, free_count=len(entries) // 2, current=entries)
            _copy_entries(larger, self.record)
            self._set_entries(entries, larger.fields["free_count"])

    def _allocate_entries(self, key_count: int) -> np.ndarray:
        used_count = len(self._entries) // 2 - self._free_count[0]
        return np.zeros(max(1 << (2 * (used_count + key_count)).bit_length(), _MIN_ENTRY_COUNT), INT64)

    def _set_entries(self, entries: np.ndarray, free_count: int) -> None:
        self._entries = entries
        self.record.set_fields(current=entries, free_count=free_count)
