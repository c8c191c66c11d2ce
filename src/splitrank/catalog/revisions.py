"""Preparing the next head. Each method uploads pending blobs, invisible until the head is committed."""

import asyncio
import os
from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from splitrank.catalog.blobs import BlobReference, BlobStore
from splitrank.catalog.delta import PoolChanges, build_delta
from splitrank.catalog.encoder import ItemEncoder, deserialize_encoder, fit_encoder, serialize_encoder
from splitrank.catalog.head import CatalogHead, Space
from splitrank.catalog.pages import plan_pages
from splitrank.catalog.segments import Segment, create_segment, decode_segment, encode_segment, merge_deltas
from splitrank.catalog.snapshot import ReportProgress, build_snapshot
from splitrank.catalog.source import SourceEntry, SourceTable, decode_source, encode_source, merge_sources
from splitrank.catalog.view import SpaceView, load_segments
from splitrank.model.weights import FEATURE_SCHEMA, decode_weights
from splitrank.protocol.digests import compute_digest

_MERGE_RATIO = 2  # Each delta is at least this many times larger than the next, so chains are logarithmic.

_MergeBlobs = Callable[[list[bytes | memoryview]], bytes]


class RevisionBuilder:
    """Keeps the segments and encoders that it last used, so that a small change reads only what is new."""

    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._segments: dict[BlobReference, Segment] = {}
        self._encoders: dict[BlobReference, ItemEncoder] = {}
        self._tables: dict[BlobReference, SourceTable] = {}

    def release_unused_blobs(self, head: CatalogHead) -> None:
        used = set(head.list_blobs())
        self._segments = {blob: segment for blob, segment in self._segments.items() if blob in used}
        self._tables = {blob: table for blob, table in self._tables.items() if blob in used}
        self._encoders = {blob: encoder for blob, encoder in self._encoders.items() if blob in used}

    async def load_view(self, space: Space) -> SpaceView:
        segments = await load_segments(self._blobs, space.segments, self._segments)
        self._segments.update(segments)
        return SpaceView(list(segments.values()))

    async def load_tables(self, references: Sequence[BlobReference]) -> list[SourceTable]:
        tables = [
            self._tables.get(blob) or await asyncio.to_thread(decode_source, await self._blobs.get_blob(blob))
            for blob in references
        ]
        self._tables.update(zip(references, tables, strict=True))
        return tables

    async def load_entries(self, references: Sequence[BlobReference]) -> dict[str, SourceEntry]:
        return await asyncio.to_thread(merge_sources, await self.load_tables(references))

    async def put_source(self, entries: Sequence[SourceEntry]) -> BlobReference:
        return await self._blobs.put_blob(await asyncio.to_thread(encode_source, entries))

    async def append_source(
        self, source: tuple[BlobReference, ...], entries: Sequence[SourceEntry]
    ) -> tuple[BlobReference, ...]:
        if not entries:
            return source
        content = await asyncio.to_thread(encode_source, entries)
        return await self._append_delta(
            source, content, lambda blobs: encode_source([*merge_sources(map(decode_source, blobs)).values()])
        )

    async def create_space(
        self,
        entries: Sequence[SourceEntry],
        weights: bytes,
        head: CatalogHead,
        report_progress: ReportProgress,
    ) -> Space:
        """Fit an encoder with a random seed, so that the tag and the vectors differ from all earlier ones."""
        report_progress("Fitting the encoder", 0.0)
        items = [entry.item for entry in entries if entry.item]
        serialized = await asyncio.to_thread(lambda: serialize_encoder(fit_encoder(items, os.urandom(16))))
        space = Space(
            feature_space=compute_digest(FEATURE_SCHEMA.to_bytes(4, "little") + serialized),
            encoder=await self._blobs.put_blob(serialized),
            segments=(),
            weights=weights,
            planned_revision=head.revision,
        )
        return await self.rebuild_space(space, entries, head, report_progress)

    async def rebuild_space(
        self, space: Space, entries: Sequence[SourceEntry], head: CatalogHead, report_progress: ReportProgress
    ) -> Space:
        """Return `space` with one snapshot of `entries`, the items of `head`."""
        entries = [entry for entry in entries if entry.is_listed]
        build = partial(
            build_snapshot,
            [entry.item for entry in entries if entry.item],
            [entry.item_number for entry in entries],
            encoder=await self._load_encoder(space),
            feature_space=space.feature_space,
            weights=decode_weights(space.weights),
            first_new_item_number=head.snapshot_item_number,
            report_progress=report_progress,
        )
        content = await asyncio.to_thread(lambda: encode_segment(build()))
        report_progress("Saving the index", 0.0)
        return replace(space, segments=(await self._blobs.put_blob(content),), planned_revision=head.revision)

    async def update_space(
        self, space: Space, entries: Sequence[SourceEntry], pool_changes: PoolChanges
    ) -> Space:
        if not entries:
            return space
        entries = [entry if entry.is_listed else replace(entry, item=None) for entry in entries]
        view, encoder = await self.load_view(space), await self._load_encoder(space)
        weights = decode_weights(space.weights)
        delta = await asyncio.to_thread(build_delta, view, encoder, weights, entries, pool_changes)
        return await self._append_segment(space, delta)

    async def replan_space(self, space: Space, weights: bytes, revision: int) -> Space:
        pages = await asyncio.to_thread(plan_pages, await self.load_view(space), decode_weights(weights))
        space = await self._append_segment(space, create_segment(pages=pages))
        return replace(space, weights=weights, planned_revision=revision)

    async def _load_encoder(self, space: Space) -> ItemEncoder:
        encoder = self._encoders.get(space.encoder)
        if encoder is None:
            encoder = await asyncio.to_thread(deserialize_encoder, await self._blobs.get_blob(space.encoder))
            self._encoders[space.encoder] = encoder
        return encoder

    async def _append_segment(self, space: Space, delta: Segment) -> Space:
        def merge_blobs(blobs: list[bytes | memoryview]) -> bytes:
            return encode_segment(merge_deltas([decode_segment(blob) for blob in blobs]))

        return replace(
            space, segments=await self._append_delta(space.segments, encode_segment(delta), merge_blobs)
        )

    async def _append_delta(
        self, chain: tuple[BlobReference, ...], content: bytes, merge_blobs: _MergeBlobs
    ) -> tuple[BlobReference, ...]:
        """Append `content`, merged with the newest deltas that are not much larger than it."""
        kept_count, merged_size = len(chain), len(content)
        while kept_count > 1 and chain[kept_count - 1].size < _MERGE_RATIO * merged_size:
            kept_count -= 1
            merged_size += chain[kept_count].size
        if older := [await self._blobs.get_blob(reference) for reference in chain[kept_count:]]:
            content = await asyncio.to_thread(merge_blobs, [*older, content])
        return (*chain[:kept_count], await self._blobs.put_blob(content))
