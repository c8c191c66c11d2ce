"""Imports: replacing the whole catalog, its order history or its related items."""

import asyncio
from collections import ChainMap
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from splitrank.catalog import indexing
from splitrank.catalog.committer import Committer
from splitrank.catalog.differences import (
    ChangeResult,
    Differences,
    count_listing_changes,
    has_descriptions,
    rebase_entry,
    resolve_changes,
)
from splitrank.catalog.head import CatalogHead, commit_head, read_head
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.orders import Orders, RelatedItems, RelationCounts, index_orders, index_related_items
from splitrank.catalog.patches import create_patch
from splitrank.catalog.planner import Planner
from splitrank.catalog.rebuilds import (
    RebuildBase,
    Rebuilder,
    ReportProgress,
    exclude_priors,
    forget_new_items,
    ignore_progress,
)
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.segments import (
    Segment,
    estimate_size,
    merge_segments,
)
from splitrank.catalog.source import SourceEntry, encode_source
from splitrank.catalog.validation import check_unique_ids
from splitrank.catalog.view import CatalogView
from splitrank.store.interface import Store
from splitrank.store.quota import wait_for_space

_MAX_NEW_FRACTION = 1 / 3  # An import that adds more is a new catalog, whose items do not count as new.


class Importer:
    def __init__(
        self,
        store: Store,
        builder: RevisionBuilder,
        committer: Committer,
        rebuilder: Rebuilder,
        planner: Planner,
    ) -> None:
        self._store = store
        self._builder = builder
        self._committer = committer
        self._rebuilder = rebuilder
        self._planner = planner

    async def import_items(
        self,
        items: Sequence[CatalogItem],
        report_progress: ReportProgress | None = None,
        *,
        field_paths: Collection[str] | None = None,
        check_replacement: Callable[[int], None] | None = None,
    ) -> ChangeResult:
        """Make `items` the whole catalog. Only the first import builds a feature space.

        With `field_paths`, the other fields of a stored item keep their values. `check_replacement` gets the
        item count of the catalog that would be replaced, and may raise. Changes that are committed during
        the import take precedence over it.
        """
        report_progress = report_progress or ignore_progress
        if not any(item.is_listed for item in items):
            raise CatalogError("a catalog must have at least 1 item that is available, got 0")
        report_progress("Checking items", 0.0)
        await asyncio.to_thread(check_unique_ids, (item.item_id for item in items))
        if await read_head(self._store) is None:
            async with self._rebuilder.hold_rebuild_lease():
                if await read_head(self._store) is None:
                    return await self._import_first_items(items, report_progress)
        report_progress("Comparing with the live catalog", 0.0)
        async with self._rebuilder.start_rebuild() as base:
            if check_replacement:
                check_replacement(base.head.item_count)
            differences = await asyncio.to_thread(
                resolve_changes,
                base.entries,
                items if field_paths is None else (create_patch(item, field_paths) for item in items),
                base.entries.keys() - {item.item_id for item in items},
                requires_description=has_descriptions(base.entries.values()),
            )
            if unknown_ids := differences.unknown_item_ids:
                raise CatalogError(
                    f"{len(unknown_ids)} new items, such as {unknown_ids[0]!r}, would be blank tiles: the "
                    "file has no title, category or image column; `splitrank catalog update` skips such items"
                )
            if not differences.change_count:
                return differences.create_result(base.head.revision)
            await self._import_differences(base, differences, report_progress)
        report_progress("Planning the libraries", 0.0)
        return differences.create_result((await self._planner.plan_libraries()).revision)

    async def import_orders(self, orders: Orders) -> RelationCounts:
        return await self._import_relations(partial(index_orders, orders))

    async def import_related_items(self, related_items: RelatedItems) -> RelationCounts:
        return await self._import_relations(partial(index_related_items, related_items))

    async def _import_first_items(
        self, items: Sequence[CatalogItem], report_progress: ReportProgress
    ) -> ChangeResult:
        differences = await asyncio.to_thread(resolve_changes, {}, items, (), requires_description=False)
        entries = await asyncio.to_thread(differences.list_entries, 0)
        head = CatalogHead(
            revision=1,
            item_count=count_listing_changes({}, entries),
            next_item_number=len(items),
            source=(),
            spaces=((await self._rebuilder.create_space(entries, report_progress))[0],),
        )
        if not await commit_head(
            self._store, None, await self._rebuilder.create_snapshots(head, entries, report_progress)
        ):
            raise CatalogError("another import finished first; repeat this one to replace its items")
        return differences.create_result(head.revision)

    async def _import_differences(
        self, base: RebuildBase, differences: Differences, report_progress: ReportProgress
    ) -> None:
        added_count = len(differences.added_items)

        async def reserve_numbers(head: CatalogHead) -> CatalogHead:
            return replace(head, next_item_number=head.next_item_number + added_count)

        first_number = (await self._committer.update_head(reserve_numbers)).next_item_number - added_count
        entries = await asyncio.to_thread(differences.list_entries, first_number)
        index_changes = partial(
            indexing.index_changes, base.view, await self._builder.load_encoders(base.head)
        )

        def index_entries() -> Segment:
            report_progress("Encoding items", 0.0)
            return index_changes(indexing.list_changes(base.entries, entries))

        segment = await asyncio.to_thread(index_entries)
        source = await asyncio.to_thread(encode_source, entries)
        report_progress("Saving the catalog", 0.0)
        await wait_for_space(self._store, len(source) + estimate_size(segment))
        source_blob = await self._builder.blobs.put_blob(source)

        async def append_entries(head: CatalogHead, later: Mapping[str, SourceEntry]) -> CatalogHead:
            conflicts = {entry.item_id: entry for entry in entries if entry.item_id in later}
            rebased = [
                rebase_entry(later[key], base.entries.get(key), entry) for key, entry in conflicts.items()
            ]
            # A row of such an item is that of the import if it has one, and otherwise that of the change.
            corrections = [index_changes(indexing.list_changes(old, rebased)) for old in (conflicts, later)]
            item_count = head.item_count + count_listing_changes(ChainMap(dict(later), base.entries), entries)
            item_count += count_listing_changes(conflicts, rebased)
            head = replace(head, item_count=item_count, source=(*head.source, source_blob))
            if added_count > _MAX_NEW_FRACTION * item_count:
                head = forget_new_items(head)
            rows = await asyncio.to_thread(merge_segments, [segment, *corrections])
            return await self._builder.append_revision(head, rows, rebased)

        await self._rebuilder.commit_rebuild(base, append_entries)

    async def _import_relations(
        self,
        index_relations: Callable[[CatalogView, Mapping[str, SourceEntry]], tuple[Segment, RelationCounts]],
    ) -> RelationCounts:
        async with self._rebuilder.start_rebuild() as base:
            segment, counts = await asyncio.to_thread(index_relations, base.view, base.entries)
            await self._rebuilder.commit_rebuild(
                base,
                lambda head, later: self._builder.append_revision(head, exclude_priors(segment, later)),
            )
        await self._planner.plan_libraries()
        return counts
