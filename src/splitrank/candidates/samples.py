"""Kernels that encode the groups of explored and of new items, and cache them for one snapshot."""

import numpy as np

from splitrank.candidates.item_groups import ITEM_SOURCE, write_groups
from splitrank.candidates.layout import SNAPSHOT, Workspace
from splitrank.compilation import kernel
from splitrank.compilation.buffers import write_slice
from splitrank.compilation.memory import SPAN, Fields, Record, copy_bytes, define_record, view_array

SAMPLE_SCORE = 24  # On the scale of popularity.
# At a time, all devices share this many groups of each kind, so that they stay cached.
_WINDOW_GROUP_COUNT = 32
_WINDOW_SECONDS = 60
_LARGE_PRIME = 2**31 - 1  # As a stride, it visits every item of a range once before repeating.
_CACHE_BYTES, _ENTRY_COUNT = 2 << 20, 4096

_ENTRY = define_record("owner", "turn", "start", "end")
# Without collisions for 32 regions. When `content` is full, a new generation invalidates every entry.
_CACHE = define_record("generation", "end", entries=SPAN, content=SPAN)


def create_sample_cache() -> Record:
    """Pages that no group reaches take no memory."""
    entries, content = np.zeros(_ENTRY_COUNT, _ENTRY), np.empty(_CACHE_BYTES, np.uint8)
    return Record(_CACHE, generation=1, entries=entries, content=content)


def clear_sample_cache(cache: Record) -> None:
    """Each snapshot reuses the memory, because faulting in a huge page can delay syncs by 15 ms."""
    cache.set_fields(generation=cache.fields["generation"] + 1, end=0)


@kernel
def _encode_sample(writer: Fields, slates: Fields, items: Fields, whole_count: int, turn: int) -> None:
    source, item_count = view_array(slates.items, ITEM_SOURCE)[0], int(items.end - items.start)
    count = min(int(items.group_size), item_count)
    for index in range(count):
        position = (turn * int(items.group_size) + index) % item_count
        source.item_numbers[index] = items.start + position * _LARGE_PRIME % item_count
    write_groups(writer, source, count, SAMPLE_SCORE, count, whole_count)


@kernel
def write_sample(work: Workspace, slates: Fields, is_new: int, whole_count: int, step: int) -> None:
    """Append the groups of explored or of new items to the scratch buffer."""
    # The window slides by one group at a time, so that its groups are not all encoded at once.
    first_turn = work.server_time * _WINDOW_GROUP_COUNT // _WINDOW_SECONDS
    turn = first_turn + (step - first_turn) % _WINDOW_GROUP_COUNT
    cache, scratch = view_array(view_array(work.snapshot, SNAPSHOT)[0].samples, _CACHE)[0], work.scratch
    kind = work.region_index << 2 | is_new << 1 | int(whole_count > 0)
    entry = view_array(cache.entries, _ENTRY)[
        (kind * _WINDOW_GROUP_COUNT + turn % _WINDOW_GROUP_COUNT) % _ENTRY_COUNT
    ]
    if entry.owner == cache.generation << 32 | kind and entry.turn == turn:
        write_slice(scratch, cache.content, entry.start, entry.end)
        return
    start = scratch.end
    _encode_sample(scratch, slates, slates.samples[is_new], whole_count, turn)
    length = scratch.end - start
    if cache.end + length > cache.content.length:
        cache.generation, cache.end = cache.generation + 1, 0
    copy_bytes(cache.content, cache.end, scratch.buffer, start, length)
    entry.owner, entry.turn = cache.generation << 32 | kind, turn
    entry.start, entry.end = cache.end, cache.end + length
    cache.end += length
