"""Saving a cache with few writes, and loading what is intact of it."""

import logging
import zlib
from collections.abc import Mapping
from itertools import accumulate, takewhile
from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from splitrank.device.block_records import BLOCK_PARTS, decode_library, encode_part, find_changed_blocks
from splitrank.device.cache import Cache, SyncState, get_usable_weights
from splitrank.device.migration import FORMAT_1_KEYS, load_format_1_cache
from splitrank.device.options import DeviceOptions
from splitrank.device.records import read_record
from splitrank.device.slate import decode_slate, encode_slate
from splitrank.protocol.framing import Message, encode_frame
from splitrank.protocol.rules import COUNTER_RULES_DIGEST_SIZE
from splitrank.protocol.steps import Steps
from splitrank.protocol.versions import Model

_STATE_KEY = "state"
_MODEL_KEY = "model"
_SLATE_KEY = "slate"
_DICTIONARY_KEY = "dictionary"
PERSONALIZED_KEYS = (_STATE_KEY, _SLATE_KEY, *FORMAT_1_KEYS)

_logger = logging.getLogger(__name__)


class RecordSummary(Message, frozen=True):
    checksum: int = 0
    size: int = 0


_BlockSummary = Annotated[
    tuple[RecordSummary, ...], Meta(min_length=len(BLOCK_PARTS), max_length=len(BLOCK_PARTS))
]


class StateRecord(Message, frozen=True):
    """Its checksums tie the records of one commit together, so that no others are ever combined."""

    state: SyncState = SyncState()
    dictionary: RecordSummary = RecordSummary()
    slate: RecordSummary = RecordSummary()
    blocks: tuple[_BlockSummary, ...] = ()

    def get_block_sizes(self) -> list[int]:
        return [sum(summary.size for summary in block) for block in self.blocks]

    def count_fitting_blocks(self, max_bytes: int) -> int:
        """Return how many blocks fit in `max_bytes`, if each further one is as large as the largest."""
        sizes = self.get_block_sizes()
        free_bytes = max(max_bytes - self.dictionary.size - self.slate.size, 0)
        if sum(sizes) > free_bytes:
            return sum(total <= free_bytes for total in accumulate(sizes))
        # Without a block of margin, a slightly larger one would be downloaded and dropped at every sync.
        return len(sizes) + max((free_bytes - sum(sizes)) // max([1, *sizes]) - 1, 0)


def encode_cache_changes(
    previous: Cache, stored: StateRecord, cache: Cache
) -> Steps[tuple[dict[str, bytes | None], StateRecord]]:
    """Return the changes that turn `previous`, whose records `stored` lists, into `cache`."""
    changes: dict[str, bytes | None] = {} if stored.slate.size else dict.fromkeys(FORMAT_1_KEYS)

    def put_record(key: str, value: bytes) -> RecordSummary:
        changes[key] = value
        return RecordSummary(zlib.crc32(value), len(value))

    library, dictionary = cache.held_library, stored.dictionary
    if cache.model is not None and cache.model is not previous.model:
        put_record(_MODEL_KEY, encode_frame(cache.model))
    if library.dictionary != previous.library.dictionary or len(library.dictionary) != dictionary.size:
        dictionary = put_record(_DICTIONARY_KEY, library.dictionary)
    parts = []
    for part_index, part in enumerate(BLOCK_PARTS):
        changed_indexes = find_changed_blocks(previous.held_library, library, part)
        summaries = []
        for index in range(library.block_count):
            if index in changed_indexes:
                summaries.append(put_record(part.get_key(index), encode_part(library, part, index)))
                yield
            else:
                summaries.append(stored.blocks[index][part_index])
        parts.append(summaries)
        changes.update(dict.fromkeys(map(part.get_key, range(library.block_count, len(stored.blocks)))))
    slate = put_record(_SLATE_KEY, encode_slate(cache.slate) if cache.slate else b"")
    record = StateRecord(cache.state, dictionary, slate, tuple(zip(*parts, strict=True)))
    changes[_STATE_KEY] = encode_frame(record)
    return changes, record


def load_state_record(records: Mapping[str, bytes]) -> StateRecord:
    """If the record is lost, return one that lists the orphaned blocks, for the next install to delete."""
    if record := read_record(records, _STATE_KEY, StateRecord):
        return record
    orphan_count = sum(key.startswith(f"{BLOCK_PARTS[0].name}/") for key in records)
    return StateRecord(blocks=((RecordSummary(),) * len(BLOCK_PARTS),) * orphan_count)


def load_cache(records: Mapping[str, bytes], stored: StateRecord, options: DeviceOptions) -> Cache:
    """Verify every record now, so that no request depends on which items are shown later.

    Either of two records preserves the highest version.
    """

    def read_verified(key: str, summary: RecordSummary) -> bytes:
        value = records.get(key, b"")
        if RecordSummary(zlib.crc32(value), len(value)) == summary:
            return value
        _logger.warning("ignoring the corrupt device record %r", key)
        return b""

    model = read_record(records, _MODEL_KEY, Model)
    state, slate, blocks = stored.state, None, []
    dictionary = read_verified(_DICTIONARY_KEY, stored.dictionary)
    if not state.model_version:
        state, slate = load_format_1_cache(records)
    elif len(dictionary) == stored.dictionary.size:
        if encoded := read_verified(_SLATE_KEY, stored.slate):
            slate = decode_slate(encoded, dictionary)
        all_blocks = (
            [read_verified(part.get_key(index), each) for part, each in zip(BLOCK_PARTS, block, strict=True)]
            for index, block in enumerate(stored.blocks[: state.block_count])
        )
        blocks = list(takewhile(all, all_blocks)) if options.keeps_items else []
    if len(state.rules.digest) == COUNTER_RULES_DIGEST_SIZE and not state.rules.counters:
        # An earlier SDK has stored them. A digest that no gateway has makes it send the rules again.
        state = replace(state, rules=replace(state.rules, digest=b"\0"))
    if model is not None and model.version < state.model_version:
        model = None
    cache = Cache(
        state=replace(state, model_version=model.version) if model else state,
        model=model,
        weights=get_usable_weights(
            model and (state.rules.frozen_model or model), state.feature_space, options.max_feature_schema
        ),
        slate=slate,
    ).replace_library(decode_library(blocks, dictionary))
    return cache.limit_blocks(len(blocks)) if options.keeps_items else cache
