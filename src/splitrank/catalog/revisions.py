"""Preparing the next head. Each method uploads pending blobs, invisible until the head is committed."""

import asyncio
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from splitrank.catalog.announcements import announce_blob
from splitrank.catalog.blobs import MIN_CACHED_BYTES, MIN_THREADED_BYTES, BlobReference, BlobStore
from splitrank.catalog.encoder import ItemEncoder, deserialize_encoder
from splitrank.catalog.head import (
    FORMAT_VERSION,
    RELEASE_0_3_FORMAT_VERSION,
    RELEASE_0_4_FORMAT_VERSION,
    CatalogHead,
    can_raise_format,
    raise_format,
)
from splitrank.catalog.histories import Histories, HistoryEntry, find_histories, merge_history_blobs
from splitrank.catalog.plans import complete_delta
from splitrank.catalog.recalls import (
    ItemFinder,
    Recall,
    Recalls,
    decode_recalls,
    encode_recall_names,
    encode_recalls,
)
from splitrank.catalog.rules import ChangeRules, has_descriptions
from splitrank.catalog.segments import Segment, decode_segment, encode_segment, merge_segments
from splitrank.catalog.source import (
    SourceEntry,
    SourceTable,
    decode_source,
    drop_equal_entries,
    encode_source,
    merge_sources,
)
from splitrank.catalog.view import RETIREMENTS, CatalogView
from splitrank.catalog.withdrawals import has_withdrawal
from splitrank.store.interface import Store

Chain = tuple[BlobReference, ...]  # A snapshot, then deltas from oldest to newest.

# A commit merges only deltas below this size, which bounds its latency. Compaction merges the others.
SMALL_DELTA_BYTES = 1 << 17
_RETIREMENT_FORMAT_VERSION = 5
_ANNOUNCEMENT_TIMEOUT_SECONDS = 12.0  # Other changes wait meanwhile. A paced download takes up to 10 s.
_MERGE_RATIO = 2  # Each delta is at least this many times larger than the next, so chains are logarithmic.
_NO_ENTRIES: Mapping[str, SourceEntry] = {}

_Decoded = TypeVar("_Decoded")
_Blobs = Sequence[bytes | memoryview]


def merge_source_blobs(blobs: _Blobs) -> bytes:
    return encode_source([*merge_sources(map(decode_source, blobs)).values()])


def merge_index_blobs(blobs: _Blobs) -> bytes:
    return encode_segment(merge_segments(map(decode_segment, blobs)))


def upgrade_format(head: CatalogHead, entries: Iterable[SourceEntry]) -> CatalogHead:
    """Return `head` with a format that has every field of `entries`."""
    if head.format_version >= FORMAT_VERSION:
        return head
    items = [entry.item for entry in entries if entry.item]
    if any(item.needs_format_7 for item in items):
        return raise_format(head, FORMAT_VERSION)
    if any(item.needs_format_6 for item in items):
        return raise_format(head, RELEASE_0_4_FORMAT_VERSION)
    needs_format_5 = any(item.skus or item.list_expiration_dates() for item in items)
    return raise_format(head, RELEASE_0_3_FORMAT_VERSION) if needs_format_5 else head


def mark_withdrawal(head: CatalogHead, is_withdrawal: bool) -> CatalogHead:
    """`is_withdrawal` describes the revision after `head`."""
    return replace(head, withdrawal_revision=head.revision + 1) if is_withdrawal else head


def find_merge_start(sizes: Sequence[int], max_size: float = float("inf")) -> int:
    """Return the index from which on the deltas of a chain with these `sizes` should be merged."""
    start = len(sizes) - 1
    while start > 1 and sizes[start - 1] < min(_MERGE_RATIO * sum(sizes[start:]), max_size):
        start -= 1
    return start


class RevisionBuilder:
    """Keeps the blobs that it last decoded, so that a small change reads only what is new."""

    def __init__(self, store: Store, cache_directory: Path) -> None:
        self._store = store
        self.blobs = BlobStore(store, cache_directory)
        self._decoded: dict[BlobReference, Any] = {}

    def release_unused_blobs(self, head: CatalogHead, kept_blobs: Iterable[BlobReference] = ()) -> None:
        used = {*head.list_blobs(), *kept_blobs}
        self._decoded = {blob: decoded for blob, decoded in self._decoded.items() if blob in used}

    async def _load_blob(self, blob: BlobReference, decode: Callable[[memoryview], _Decoded]) -> _Decoded:
        decoded: _Decoded | None = self._decoded.get(blob)
        if decoded is None:
            content = await self.blobs.get_blob(blob)
            decoded = (
                decode(content)
                if blob.size < MIN_THREADED_BYTES
                else await asyncio.to_thread(decode, content)
            )
            self._decoded[blob] = decoded
        return decoded

    async def load_segment(self, blob: BlobReference) -> Segment:
        return await self._load_blob(blob, decode_segment)

    async def preload_segment(self, blob: BlobReference) -> None:
        """Load it only if this node's disk has it."""
        if content := await self.blobs.get_cached_blob(blob):
            self._decoded[blob] = await asyncio.to_thread(decode_segment, content)

    async def load_view(self, head: CatalogHead) -> CatalogView:
        """Small blobs are read concurrently, because a withdrawal waits for each read of the store."""
        blobs = [each for each in head.index if not each.content and each.size < MIN_CACHED_BYTES]
        if len(missing_blobs := [each for each in blobs if each not in self._decoded]) > 1:
            for result in await asyncio.gather(
                *map(self.load_segment, missing_blobs), return_exceptions=True
            ):
                if isinstance(result, BaseException):
                    raise result
        return CatalogView([await self.load_segment(blob) for blob in head.index])

    async def load_encoders(self, head: CatalogHead) -> dict[bytes, ItemEncoder]:
        return {
            space.feature_space: await self._load_blob(space.encoder, deserialize_encoder)
            for space in head.spaces
        }

    async def load_tables(self, references: Sequence[BlobReference]) -> list[SourceTable]:
        return [await self._load_blob(blob, decode_source) for blob in references]

    async def load_entries(self, references: Sequence[BlobReference]) -> dict[str, SourceEntry]:
        return await asyncio.to_thread(merge_sources, await self.load_tables(references))

    async def find_items(self, head: CatalogHead, finder: ItemFinder) -> dict[str, SourceEntry]:
        return await finder.find_entries(
            dict(zip(head.source, await self.load_tables(head.source), strict=True))
        )

    async def load_recalls(self, head: CatalogHead) -> Recalls:
        stored = await self._load_blob(head.recalls, decode_recalls) if head.recalls else Recalls({})
        if isinstance(stored, Recalls):
            return stored
        entries = await self.find_items(head, stored)
        return Recalls(dict.fromkeys(sorted(stored.names), Recall())).bind_items(entries.values())

    async def _can_store_products(self, head: CatalogHead) -> bool:
        return await can_raise_format(self._store, head, RELEASE_0_4_FORMAT_VERSION)

    async def save_recalls(self, head: CatalogHead, recalls: Recalls) -> CatalogHead:
        """While a node runs an earlier release, store only the names, so that no recall is refused."""
        if await self._can_store_products(head):
            format_version, content = RELEASE_0_4_FORMAT_VERSION, encode_recalls(recalls)
        else:
            format_version, content = RELEASE_0_3_FORMAT_VERSION, encode_recall_names(recalls)
        return replace(raise_format(head, format_version), recalls=await self.blobs.put_blob(content))

    async def bind_recalls(self, head: CatalogHead, entries: Iterable[SourceEntry]) -> CatalogHead:
        """Store the products of the recalled SKUs. Call it before `entries` are appended to `head.source`."""
        if not (head.recalls and await self._can_store_products(head)):
            return head
        recalled = [entry for entry in entries if entry.item and entry.item.is_recalled]
        recalls = (await self.load_recalls(head)).bind_items(recalled)
        is_stored = recalls is await self._load_blob(head.recalls, decode_recalls)
        return head if is_stored else await self.save_recalls(head, recalls)

    async def load_rules(self, head: CatalogHead, *, may_raise_format: bool = False) -> ChangeRules:
        """`may_raise_format` spends a read on whether the nodes can read the optional fields."""
        (snapshot,) = await self.load_tables(head.source[:1])
        return ChangeRules(
            requires_description=has_descriptions(entry.item for entry in snapshot.read_entries()),
            recalls=await self.load_recalls(head),
            has_format_6=head.format_version >= RELEASE_0_4_FORMAT_VERSION
            or (may_raise_format and await self._can_store_products(head)),
            has_format_7=head.format_version >= FORMAT_VERSION
            or (may_raise_format and await can_raise_format(self._store, head, FORMAT_VERSION)),
        )

    async def load_later_entries(
        self, base_head: CatalogHead, base_entries: Mapping[str, SourceEntry], head: CatalogHead
    ) -> dict[str, SourceEntry]:
        """Return the entries that were written since `base_head` and differ from `base_entries`."""
        return drop_equal_entries(await self.load_new_entries(base_head, head), base_entries)

    async def load_new_entries(self, base_head: CatalogHead, head: CatalogHead) -> dict[str, SourceEntry]:
        """Return those of the blobs that were written since `base_head`."""
        return await self.load_entries([blob for blob in head.source if blob not in base_head.source])

    async def load_history_tables(self, head: CatalogHead) -> list[SourceTable]:
        """The newest blobs are loaded first, because they are soon replaced."""
        return (await self.load_tables(head.histories[::-1]))[::-1]

    async def load_histories(self, head: CatalogHead, item_ids: Collection[str] | None = None) -> Histories:
        """Return those of `item_ids`, or all."""
        tables = await self.load_history_tables(head)
        entries = await asyncio.to_thread(find_histories, tables, item_ids) if tables else {}
        return Histories(entries, head.min_source_version, head.import_count)

    async def load_later_histories(
        self,
        base_head: CatalogHead,
        base: Histories,
        head: CatalogHead,
        item_ids: Collection[str] | None = None,
    ) -> dict[str, HistoryEntry]:
        """Return those of `item_ids`, or all, that were written since `base_head` and differ from `base`."""
        blobs = tuple(blob for blob in head.histories if blob not in base_head.histories)
        entries = (await self.load_histories(replace(head, histories=blobs), item_ids)).entries
        return {item_id: entry for item_id, entry in entries.items() if entry != base.entries.get(item_id)}

    async def append_histories(self, head: CatalogHead, entries: Collection[HistoryEntry]) -> CatalogHead:
        if not entries:
            return head
        content = await asyncio.to_thread(encode_source, entries)
        histories = await self.append_delta(head.histories, content, merge_history_blobs)
        return replace(raise_format(head, FORMAT_VERSION), histories=histories)

    async def append_revision(
        self,
        head: CatalogHead,
        segment: Segment,
        entries: Sequence[SourceEntry] = (),
        stored: Mapping[str, SourceEntry] = _NO_ENTRIES,
    ) -> CatalogHead:
        """`stored` has the entries of `head` that `entries` replace."""
        view, revision = await self.load_view(head), head.revision + 1
        # Only maintenance raises the format for a retirement, because it can wait for outdated nodes.
        allows_retirement = head.format_version >= _RETIREMENT_FORMAT_VERSION
        segment = await asyncio.to_thread(
            complete_delta, view, segment, revision, head.item_count, allows_retirement
        )
        if entries:
            head = await self.bind_recalls(mark_withdrawal(head, has_withdrawal(stored, entries)), entries)
            content = await asyncio.to_thread(encode_source, entries)
            head = replace(
                upgrade_format(head, entries),
                source=await self.append_delta(head.source, content, merge_source_blobs),
            )
        return await self.append_segment(replace(head, revision=revision), segment)

    async def append_segment(self, head: CatalogHead, segment: Segment) -> CatalogHead:
        if not segment:
            return head
        if any(name.startswith(RETIREMENTS) for name in segment):
            head = replace(head, format_version=max(head.format_version, _RETIREMENT_FORMAT_VERSION))
        content = await asyncio.to_thread(encode_segment, segment)
        index = await self.append_delta(head.index, content, merge_index_blobs)
        await announce_blob(self._store, index[-1], _ANNOUNCEMENT_TIMEOUT_SECONDS)
        return replace(head, index=index)

    async def append_delta(
        self, chain: Chain, content: bytes, merge_blobs: Callable[[_Blobs], bytes]
    ) -> Chain:
        """Append `content`, merged with the newest small deltas that are not much larger than it."""
        sizes = [*(blob.size for blob in chain), len(content)]
        start = (
            find_merge_start(sizes, SMALL_DELTA_BYTES) if len(content) < 8 * SMALL_DELTA_BYTES else len(chain)
        )
        if older := [await self.blobs.get_blob(reference) for reference in chain[start:]]:
            content = await asyncio.to_thread(merge_blobs, [*older, content])
        return (*chain[:start], await self.blobs.put_blob(content))
