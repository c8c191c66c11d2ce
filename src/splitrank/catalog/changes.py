"""Committing changes of some items: upserts, removals, recalls and expirations."""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from splitrank.catalog import indexing
from splitrank.catalog.blobs import MissingBlobError
from splitrank.catalog.change_queue import ChangeQueue
from splitrank.catalog.committer import Committer
from splitrank.catalog.conflicts import NameGraph, resolve_conflicts
from splitrank.catalog.differences import (
    Change,
    ChangeResult,
    Differences,
    ResolvedBatch,
    count_listing_changes,
    create_change,
    list_operations,
    resolve_batch,
)
from splitrank.catalog.expirations import DueItems
from splitrank.catalog.head import CatalogHead
from splitrank.catalog.item import CatalogBusyError, CatalogError
from splitrank.catalog.journal import Journal, keep_imports
from splitrank.catalog.patches import Upsert
from splitrank.catalog.prepared import encode_delta, upload_delta
from splitrank.catalog.products.upserts import may_unlist_variants
from splitrank.catalog.rebuilds import RebuildBase, Rebuilder, is_rebuilt
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.segments import Segment
from splitrank.catalog.shop_vectors import check_embedding_versions
from splitrank.catalog.sku_changes import list_stated_skus
from splitrank.catalog.source import SourceEntry, find_skus
from splitrank.catalog.source_versions import Operation
from splitrank.catalog.stored_items import CatalogLookup
from splitrank.catalog.vector_dimensions import check_unrecorded_dimension
from splitrank.catalog.view import (
    EXPIRATIONS,
)
from splitrank.environment import get_unix_time
from splitrank.store.interface import Store
from splitrank.store.quota import allow_reserved_space

MAX_SMALL_CHANGE_ITEM_COUNT = 100  # A larger change is prepared while the small ones commit.
_MAX_OPTIMISTIC_ITEM_COUNT = 1000
_MAX_PREPARATION_COUNT = 3
_MAX_REFRESHED_VARIANT_COUNT = 1000  # For one commit. Their price schedules delay the next expiration.

_Outcome = Differences | CatalogError


async def load_lookup(builder: RevisionBuilder, head: CatalogHead) -> CatalogLookup:
    history_tables, tables = await builder.load_history_tables(head), await builder.load_tables(head.source)
    return CatalogLookup(head, await builder.load_view(head), tables, history_tables)


def _prefetch_names(stored: CatalogLookup, changes: Sequence[Change]) -> None:
    """Read in bulk what `changes` are likely to use."""
    stored.load_names(item_id for change in changes for item_id in change.list_item_ids())
    operations = [each for change in changes for each in change.operations]
    stored.load_owners(
        each.name for each in operations if each.name and not (each.upsert and each.name in stored.entries)
    )
    names = [sku for each in operations for sku in list_stated_skus(each.upsert)]
    for each in operations:
        if (
            each.upsert is None
            and each.source_version is not None
            and (entry := stored.entries.get(each.item_id))
        ):
            names += entry.item.skus if entry.item else ()
    stored.load_names(names)


def _list_operations(outcomes: Sequence[_Outcome]) -> list[list[Operation]]:
    return [each.operations for each in outcomes if isinstance(each, Differences)]


def _may_need_format_7(changes: Sequence[Change], stored: CatalogLookup) -> bool:
    """Unlisted variants need it, which a removal by SKU and a product's new `skus` can leave too."""
    return any(
        each.upsert.needs_format_7 or may_unlist_variants(each.upsert)
        if each.upsert
        else each.item_id not in stored.entries
        for change in changes
        for each in change.operations
    )


def _list_recalled_entries(outcomes: Sequence[_Outcome]) -> list[SourceEntry]:
    """Include the states that a later change of the batch replaces. The item numbers are arbitrary."""
    recalled = (each for each in outcomes if isinstance(each, Differences) and each.recalled_item_ids)
    return [
        entry for each in recalled for entry in each.list_entries(0) if entry.item and entry.item.is_recalled
    ]


def _create_results(outcomes: Sequence[_Outcome], head: CatalogHead) -> list[ChangeResult | Exception]:
    return [
        each.create_result(head.revision, is_journaled=bool(head.imports))
        if isinstance(each, Differences)
        else each
        for each in outcomes
    ]


def _mark_refreshes(head: CatalogHead, changes: Sequence[Change]) -> CatalogHead:
    """Gateways adopt an expiration or another cheapest variant as early as a removal."""
    is_due = any(change.refreshed_item_ids for change in changes)
    return replace(head, withdrawal_revision=head.revision) if is_due else head


class ChangeWriter:
    def __init__(
        self,
        store: Store,
        builder: RevisionBuilder,
        committer: Committer,
        rebuilder: Rebuilder,
        journal: Journal,
    ) -> None:
        self._store = store
        self._builder = builder
        self._committer = committer
        self._rebuilder = rebuilder
        self._journal = journal
        self._small_changes = ChangeQueue(store, self._commit_small_changes)
        self._large_changes = ChangeQueue(store, self._commit_large_changes)
        self._large_removals = ChangeQueue(store, self._commit_large_changes)

    async def apply_changes(self, upserts: Sequence[Upsert], removed_item_ids: Iterable[str]) -> ChangeResult:
        """Add or change `upserts`, and remove the others. Repeating it is harmless."""
        return await self.submit_change(create_change(list_operations(upserts, removed_item_ids)))

    async def submit_change(self, change: Change) -> ChangeResult:
        if change.item_count <= MAX_SMALL_CHANGE_ITEM_COUNT:
            return await self._small_changes.submit_change(change)
        return await (self._large_changes if change.upserts else self._large_removals).submit_change(change)

    async def reset_source_versions(self) -> None:
        """Accept every version again. The items keep their fields, and a running import fails."""

        async def clear_histories(head: CatalogHead, _: object) -> CatalogHead:
            return replace(keep_imports(head, ()), histories=(), min_source_version=0)

        await self._rebuilder.migrate()
        async with self._rebuilder.hold_rebuild_lease():
            base = RebuildBase(*await self._rebuilder.load_view(), {})
            await self._rebuilder.commit_rebuild(base, clear_histories)

    async def expire_items(self) -> None:
        """Apply the dates that have passed since an item's last write, and undo those of a wrong clock."""
        due_items = DueItems()
        while True:
            head, view = await self._rebuilder.load_view()
            if view.get_max_revision(EXPIRATIONS):
                tables = await self._builder.load_tables(head.source)
                await asyncio.to_thread(due_items.find_due_items, view, tables, get_unix_time())
            if item_ids := due_items.take_item_ids(get_unix_time(), _MAX_REFRESHED_VARIANT_COUNT):
                with allow_reserved_space():
                    await self._commit_large_changes([Change((), item_ids)])
            if due_items.is_empty:
                return

    async def _load_items(self, head: CatalogHead, changes: Sequence[Change]) -> CatalogLookup:
        stored = await load_lookup(self._builder, head)
        await asyncio.to_thread(_prefetch_names, stored, changes)
        return stored

    async def append_changes(
        self, head: CatalogHead, changes: Sequence[Change]
    ) -> tuple[CatalogHead, list[_Outcome]]:
        builder = self._builder
        stored, view = await self._load_items(head, changes), await builder.load_view(head)
        encoders = await builder.load_encoders(head)
        rules = await builder.load_rules(head, may_raise_format=_may_need_format_7(changes, stored))

        def index_changes() -> tuple[ResolvedBatch, Segment]:
            batch = resolve_batch(stored, changes, head.next_item_number, rules)
            item_changes = indexing.list_changes(stored.entries, batch.entries)
            check_embedding_versions(view, segment := indexing.index_changes(view, encoders, item_changes))
            check_unrecorded_dimension(view, segment, stored)
            return batch, segment

        (outcomes, entries, histories, next_number, _), segment = await asyncio.to_thread(index_changes)
        item_count = head.item_count + count_listing_changes(stored.entries, entries)
        new_head = replace(head, item_count=item_count, next_item_number=next_number)
        if recalled := _list_recalled_entries(outcomes):
            new_head = await builder.bind_recalls(new_head, recalled)
        if entries:
            head = _mark_refreshes(
                await builder.append_revision(new_head, segment, entries, stored.entries), changes
            )
        head = await builder.append_histories(head, histories.values())
        return await self._journal.append_changes(head, _list_operations(outcomes), rules.unix_time), outcomes

    async def _commit_small_changes(self, changes: Sequence[Change]) -> list[ChangeResult | Exception]:
        outcomes: list[_Outcome] = []

        async def change_items(head: CatalogHead) -> CatalogHead:
            if head.index:
                head, outcomes[:] = await self.append_changes(head, changes)
            return head

        is_optimistic = sum(change.item_count for change in changes) <= _MAX_OPTIMISTIC_ITEM_COUNT
        while not (
            head := await self._committer.commit_next_head(change_items, is_optimistic=is_optimistic)
        ).index:
            await self._rebuilder.migrate()
        return _create_results(outcomes, head)

    async def _commit_large_changes(self, changes: Sequence[Change]) -> list[ChangeResult | Exception]:
        """If rebuilds keep invalidating the preparation, the changes are committed while others wait."""
        for _ in range(_MAX_PREPARATION_COUNT):
            with suppress(CatalogBusyError, MissingBlobError):
                async with self._builder.blobs.delete_uncommitted_blobs():
                    return await self._prepare_and_commit(changes)
        return await self._commit_small_changes(changes)

    async def _prepare_and_commit(self, changes: Sequence[Change]) -> list[ChangeResult | Exception]:
        """The commit resolves again the operations that depend on what has changed meanwhile."""
        builder = self._builder
        base_head, view = await self._rebuilder.load_view()
        stored = await self._load_items(base_head, changes)
        may_raise_format = _may_need_format_7(changes, stored)
        base_rules = await builder.load_rules(base_head, may_raise_format=may_raise_format)
        batch = await asyncio.to_thread(resolve_batch, stored, changes, 0, base_rules)
        if batch.next_number:
            first_number = await self._committer.reserve_item_numbers(batch.next_number)
            batch = await asyncio.to_thread(resolve_batch, stored, changes, first_number, base_rules)
        graph = await asyncio.to_thread(NameGraph, batch.name_groups)
        recalled = await asyncio.to_thread(_list_recalled_entries, batch.outcomes)
        encoders = await builder.load_encoders(base_head)
        encoded = await asyncio.to_thread(
            encode_delta, base_head, view, encoders, stored.entries, batch.entries
        )
        await asyncio.to_thread(check_embedding_versions, view, encoded.segment)
        await asyncio.to_thread(check_unrecorded_dimension, view, encoded.segment, stored)
        delta = await upload_delta(builder, view, encoded)
        outcomes: list[_Outcome] = []

        async def append_delta(head: CatalogHead) -> CatalogHead:
            if is_rebuilt(base_head, head):
                raise CatalogBusyError("the catalog was rebuilt during the preparation")
            if batch.histories and head.import_count != base_head.import_count:
                raise CatalogBusyError("an import began during the preparation")
            rules = await builder.load_rules(head, may_raise_format=may_raise_format)
            later = await builder.load_later_entries(base_head, stored.entries, head)
            changed_recalls = rules.recalled_item_ids ^ base_rules.recalled_item_ids
            changed_names = {
                *later,
                *(sku for entry in later.values() if entry.item for sku in entry.item.skus),
                *await builder.load_later_histories(base_head, stored.histories, head),
                *changed_recalls,
                *find_skus([*batch.entries, *recalled], changed_recalls),
            }
            current = await load_lookup(builder, head)
            resolved = await asyncio.to_thread(
                resolve_conflicts, changes, batch, graph, changed_names, current, rules
            )
            outcomes[:] = resolved.outcomes
            if batch.entries or resolved.has_changed_item:
                head = await builder.bind_recalls(
                    head, await asyncio.to_thread(_list_recalled_entries, outcomes)
                )
                await asyncio.to_thread(stored.load_names, resolved.items)
                head = await delta.append_revision(head, stored.entries, current.entries, resolved.items)
                head = _mark_refreshes(head, changes)
            head = await builder.append_histories(head, resolved.histories.values())
            return await self._journal.append_changes(head, _list_operations(outcomes), base_rules.unix_time)

        head = await self._committer.commit_next_head(append_delta)
        return _create_results(outcomes, head)
