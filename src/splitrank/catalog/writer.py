"""Every change of the catalog. Each is one atomic commit, and any number of processes may attempt them."""

import asyncio
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitrank.catalog import indexing
from splitrank.catalog.blobs import BlobStore
from splitrank.catalog.change_queue import ChangeQueue
from splitrank.catalog.committer import Committer
from splitrank.catalog.differences import (
    Change,
    ChangeResult,
    Differences,
    count_listing_changes,
    create_change,
    has_descriptions,
    resolve_batch,
)
from splitrank.catalog.head import EPOCH_SHIFT, CatalogHead, read_head
from splitrank.catalog.imports import Importer
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import Upsert
from splitrank.catalog.planner import Planner
from splitrank.catalog.rebuilds import (
    Rebuilder,
)
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.segments import (
    Segment,
)
from splitrank.catalog.source import SourceEntry, find_entries
from splitrank.catalog.spaces import SpaceWriter
from splitrank.environment import get_random
from splitrank.store.interface import Store

_MAX_OPTIMISTIC_ITEM_COUNT = 1000


class CatalogSummary(msgspec.Struct, frozen=True, kw_only=True):
    revision: int
    item_count: int
    feature_spaces: tuple[bytes, ...]  # Newest first.
    stored_bytes: int


class CatalogWriter:
    """Items and patches must be in the normal form that `validate_item` and `validate_patch` return."""

    def __init__(self, store: Store, cache_directory: Path) -> None:
        self._store = store
        self._builder = builder = RevisionBuilder(BlobStore(store, cache_directory))
        self._committer = committer = Committer(store, builder)
        self._changes = ChangeQueue(store, self._commit_changes)

        rebuilder = Rebuilder(store, builder, committer)
        self.load_view = rebuilder.load_view
        self.migrate = rebuilder.migrate
        self.compact = rebuilder.compact
        self.improve_dictionary = rebuilder.improve_dictionary

        planner = Planner(builder, committer, rebuilder)
        self.plan_libraries = planner.plan_libraries
        self.apply_model = planner.apply_model
        self.clear_popularity_offsets = planner.clear_popularity_offsets
        self.start_new_item_period = planner.start_new_item_period

        importer = Importer(store, builder, committer, rebuilder, planner)
        self.import_items = importer.import_items
        self.import_orders = importer.import_orders
        self.import_related_items = importer.import_related_items

        spaces = SpaceWriter(store, builder, committer, rebuilder)
        self.reencode = spaces.reencode
        self.record_served_space = spaces.record_served_space

    async def get_summary(self) -> CatalogSummary | None:
        if (head := await read_head(self._store)) is None:
            return None
        return CatalogSummary(
            revision=head.revision,
            item_count=head.item_count,
            feature_spaces=head.feature_spaces,
            stored_bytes=sum(blob.size for blob in head.list_blobs()),
        )

    async def find_items(self, item_ids: Iterable[str]) -> dict[str, CatalogItem]:
        _, head = await self._committer.require_head()
        tables = await self._builder.load_tables(head.source)
        entries = find_entries(tables, create_change((), item_ids).removed_item_ids)
        return {item_id: entry.item for item_id, entry in entries.items() if entry.item}

    async def apply_changes(self, upserts: Sequence[Upsert], removed_item_ids: Iterable[str]) -> ChangeResult:
        """Add or change `upserts`, and remove the others. Repeating it is harmless."""
        return await self._changes.submit_change(create_change(upserts, removed_item_ids))

    async def start_epoch(self, epoch: int) -> None:
        """After a restore, continue above every revision of earlier epochs. Every device then refills."""

        async def raise_revision(head: CatalogHead) -> CatalogHead:
            if head.epoch >= epoch:
                return head
            revision = max(head.revision + 1, epoch << EPOCH_SHIFT)
            return replace(head, revision=revision, epoch=epoch, catalog_id=get_random().randbytes(4))

        await self.migrate()
        await self._committer.update_head(raise_revision)

    async def _commit_changes(self, changes: Sequence[Change]) -> list[ChangeResult | Exception]:
        item_ids = {item_id for change in changes for item_id in change.list_item_ids()}
        outcomes: list[Differences | CatalogError] = []

        async def change_items(head: CatalogHead) -> CatalogHead:
            if not head.index:
                return head
            tables, view = await self._builder.load_tables(head.source), await self._builder.load_view(head)
            encoders = await self._builder.load_encoders(head)

            def index_changes() -> tuple[CatalogHead, Segment, list[SourceEntry]]:
                stored = find_entries(tables, item_ids)
                requires_description = len(stored) < len(item_ids) and has_descriptions(
                    tables[0].read_entries()
                )
                outcomes[:], entries, next_number = resolve_batch(
                    stored, changes, head.next_item_number, requires_description
                )
                item_count = head.item_count + count_listing_changes(stored, entries)
                segment = indexing.index_changes(view, encoders, indexing.list_changes(stored, entries))
                return replace(head, item_count=item_count, next_item_number=next_number), segment, entries

            new_head, segment, entries = await asyncio.to_thread(index_changes)
            return await self._builder.append_revision(new_head, segment, entries) if entries else head

        is_optimistic = len(item_ids) <= _MAX_OPTIMISTIC_ITEM_COUNT
        while not (
            head := await self._committer.commit_next_head(change_items, is_optimistic=is_optimistic)
        ).index:
            await self.migrate()
        return [
            each.create_result(head.revision) if isinstance(each, Differences) else each for each in outcomes
        ]
