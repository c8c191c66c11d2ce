"""Merging the large blobs of a chain, while changes continue."""

import asyncio
from collections.abc import Callable, Sequence
from typing import NamedTuple

from splitrank.catalog.blobs import BlobStore
from splitrank.catalog.head import CatalogHead
from splitrank.catalog.histories import compact_histories, merge_history_blobs
from splitrank.catalog.revisions import (
    SMALL_DELTA_BYTES,
    Chain,
    find_merge_start,
    merge_index_blobs,
    merge_source_blobs,
)
from splitrank.catalog.segments import decode_segment, encode_segment
from splitrank.catalog.source import compact_sources, decode_source
from splitrank.catalog.view import compact_segments
from splitrank.environment import get_unix_time

MAX_DELTA_FRACTION = 0.3  # Of the snapshot's size.

Merge = Callable[[Sequence[memoryview]], bytes]


class MergedChain(NamedTuple):
    original: Chain
    merged: Chain

    def append_later_deltas(self, chain: Chain) -> Chain:
        """Rows are states, so it is harmless if a later delta repeats rows of a merged one."""
        if self.merged == self.original:
            return chain
        return self.merged + tuple(blob for blob in chain if blob not in self.original)


def _count_leading_blobs(chain: Chain) -> int:
    """Return how many precede the small deltas at its end."""
    return max((count for count, blob in enumerate(chain, 1) if blob.size >= SMALL_DELTA_BYTES), default=0)


def find_compaction_start(chain: Chain) -> int | None:
    """Return the index from which on `chain` should be merged, or None if it needs no compaction."""
    sizes = [blob.size for blob in chain]
    if sum(sizes[1:]) > MAX_DELTA_FRACTION * sum(sizes[:1]) + SMALL_DELTA_BYTES:
        return 0
    del sizes[_count_leading_blobs(chain) :]
    return start if (start := find_merge_start(sizes)) < len(sizes) - 1 else None


async def merge_chains(blobs: BlobStore, head: CatalogHead, is_full: bool) -> tuple[MergedChain, ...]:
    """Return the source, the index and the histories. Only a merge with the snapshot drops removed items."""
    # Changes soon replace the small deltas, so they are read before any long download or merge.
    small_blobs = [
        blob for blob in (*head.source, *head.index, *head.histories) if blob.size < SMALL_DELTA_BYTES
    ]
    loaded = {blob: await blobs.get_blob(blob) for blob in small_blobs}

    async def merge_chain(chain: Chain, merge_deltas: Merge, merge_all: Merge) -> MergedChain:
        start = 0 if is_full and chain else find_compaction_start(chain)
        if start is None:
            return MergedChain(chain, chain)
        if start:  # Without the last deltas, gateways keep their checkpoint and its packs.
            chain = chain[: _count_leading_blobs(chain)]
        contents = [loaded.get(blob) or await blobs.get_blob(blob) for blob in chain[start:]]
        content = await asyncio.to_thread(merge_deltas if start else merge_all, contents)
        return MergedChain(chain, (*chain[:start], await blobs.put_blob(content)))

    def compact_index(contents: Sequence[memoryview]) -> bytes:
        return encode_segment(compact_segments([*map(decode_segment, contents)], head.feature_spaces))

    return (
        await merge_chain(
            head.source, merge_source_blobs, lambda each: compact_sources([*map(decode_source, each)])
        ),
        await merge_chain(head.index, merge_index_blobs, compact_index),
        await merge_chain(
            head.histories,
            merge_history_blobs,
            lambda each: compact_histories(each, head.min_source_version, get_unix_time()),
        ),
    )
