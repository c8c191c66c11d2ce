"""Imports: replacing the whole catalog, its order history, its view log or its related items."""

import asyncio
import dataclasses
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from contextvars import ContextVar
from functools import partial

from msgspec.structs import replace

from splitrank.catalog.committer import Committer
from splitrank.catalog.differences import (
    ChangeResult,
    Differences,
    StoredItems,
    count_listing_changes,
)
from splitrank.catalog.head import FORMAT_VERSION, CatalogHead, commit_head, raise_format, read_head
from splitrank.catalog.held_out import Source, invalidate_validation_set
from splitrank.catalog.imported_files import CreatePatch, ImportedFile, LaterChanges, PreparedImport
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.journal import Journal, cancel_earlier_imports, get_import_number
from splitrank.catalog.orders import (
    RelatedItems,
    RelationCounts,
    Sequences,
    index_related_items,
    index_sequences,
)
from splitrank.catalog.planner import Planner
from splitrank.catalog.prepared import prepare_delta
from splitrank.catalog.rebuilds import (
    RebuildBase,
    Rebuilder,
    ReportProgress,
    exclude_priors,
    forget_new_items,
    ignore_progress,
)
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.rules import ChangeRules, has_description
from splitrank.catalog.segments import (
    Segment,
)
from splitrank.catalog.sequence_delta import SequenceDelta
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.source_versions import check_source_version
from splitrank.catalog.validation import check_unique_ids
from splitrank.catalog.view import CatalogView
from splitrank.store.interface import Store

_MAX_NEW_FRACTION = 1 / 3  # An import that adds more is a new catalog, whose items do not count as new.
_MAX_UNVALIDATED_FRACTION = 0.1  # An import that changes more of the items replaces the validation set.
_LATE_FIRST_IMPORT = "another import finished first; repeat this one to replace its items"

CheckDifferences = Callable[[Mapping[str, SourceEntry], Differences], None]  # With the stored entries.

_is_first_import: ContextVar[bool] = ContextVar("is_first_import", default=False)


@asynccontextmanager
async def _mark_first_import() -> AsyncIterator[None]:
    """An import that began without a catalog has no journal, so it must not replace one."""
    token = _is_first_import.set(True)
    try:
        yield
    finally:
        _is_first_import.reset(token)


class Importer:
    def __init__(
        self,
        store: Store,
        builder: RevisionBuilder,
        committer: Committer,
        rebuilder: Rebuilder,
        planner: Planner,
        journal: Journal,
    ) -> None:
        self._store = store
        self._builder = builder
        self._committer = committer
        self._rebuilder = rebuilder
        self._planner = planner
        self._journal = journal

    @asynccontextmanager
    async def start_import(self) -> AsyncIterator[None]:
        """Give later changes precedence over an `import_items` in the body, which may first read a file."""
        async with self._journal.register_import() if await read_head(self._store) else _mark_first_import():
            yield

    async def import_items(
        self,
        items: Sequence[CatalogItem],
        report_progress: ReportProgress | None = None,
        *,
        create_patch: CreatePatch | None = None,
        check_replacement: Callable[[int], None] | None = None,
        check_differences: CheckDifferences | None = None,
        source_version: int | None = None,
    ) -> ChangeResult:
        """Make `items` the whole catalog. Only the first import builds a feature space.

        With `create_patch`, a stored item keeps the fields that its patch lacks. `check_replacement` gets the
        item count of the catalog that would be replaced, and may raise. So may `check_differences`, which is
        also called for the first import. Changes that are committed during the import take precedence over
        it, and it fails if an import that began later finishes first. With `source_version`, `items` hold
        all changes up to that version, and those with a higher one take precedence.
        """
        check_source_version(source_version)
        file = ImportedFile(items=items, create_patch=create_patch, source_version=source_version)
        report_progress = report_progress or ignore_progress
        if not any(item.is_listed for item in items):
            raise CatalogError("a catalog must have at least 1 item that is available, got 0")
        report_progress("Checking items", 0.0)
        await asyncio.to_thread(check_unique_ids, (item.item_id for item in items))
        if await read_head(self._store) is None:
            async with self._rebuilder.hold_rebuild_lease():
                if await read_head(self._store) is None:
                    return await self._import_first_items(file, check_differences, report_progress)
        if _is_first_import.get():
            raise CatalogError(_LATE_FIRST_IMPORT)
        report_progress("Comparing with the live catalog", 0.0)
        await self._rebuilder.migrate()
        async with self._journal.register_import(), self._rebuilder.start_rebuild() as base:
            if check_replacement:
                check_replacement(base.head.item_count)
            rules = await self._builder.load_rules(base.head, may_raise_format=True)
            if source_version is not None and file.min_source_version < base.head.min_source_version:
                raise CatalogError(
                    f"source_version {source_version} is below {base.head.min_source_version - 1}, that of an"
                    " earlier import; import a current file, or run `splitrank catalog reset-source-versions`"
                )
            file = dataclasses.replace(file, number=get_import_number(base.head))
            stored = StoredItems(base.entries, await self._builder.load_histories(base.head))
            differences = await asyncio.to_thread(file.resolve_items, stored, rules)
            if (unknown_ids := differences.unknown_item_ids) and not any(map(has_description, items)):
                raise CatalogError(
                    f"{len(unknown_ids)} new items, such as {unknown_ids[0]!r}, would be blank tiles: the "
                    "file has no title, category or image column; `splitrank catalog update` skips such items"
                )
            if check_differences:
                await asyncio.to_thread(check_differences, base.entries, differences)
            if not differences.change_count and file.min_source_version <= base.head.min_source_version:
                await self._journal.confirm_unchanged_import()
                return differences.create_result(base.head.revision)
            await self._import_differences(file, base, stored, rules, differences, report_progress)
        report_progress("Planning the libraries", 0.0)
        await self._planner.plan_libraries()
        head = await self._planner.relate_items()
        marker = invalidate_validation_set(base.view)
        if marker and differences.change_count > _MAX_UNVALIDATED_FRACTION * base.head.item_count:
            head = await self._committer.update_head(partial(self._builder.append_revision, segment=marker))
        return differences.create_result(head.revision)

    async def import_sequences(
        self, source: Source, rows: Sequences, *, is_append: bool = False
    ) -> RelationCounts:
        """Commit the sequences together with the libraries and the related items that follow from them."""
        if is_append:  # The stored pairs of an item that has returned must have its number.
            await self._planner.renumber_relations()
        async with self._rebuilder.start_rebuild() as base:
            segment, counts = await asyncio.to_thread(
                index_sequences, source, rows, base.view, base.entries, is_append
            )
            if counts.is_repeated:
                return counts
            delta = await asyncio.to_thread(SequenceDelta, base.view, source, segment)

            async def append_delta(head: CatalogHead, later: Mapping[str, SourceEntry]) -> CatalogHead:
                view = await self._builder.load_view(head)
                return await self._builder.append_revision(
                    head, await asyncio.to_thread(delta.build_segment, view, later)
                )

            await self._rebuilder.commit_rebuild(base, append_delta)
        return counts

    async def import_related_items(self, related_items: RelatedItems | None) -> RelationCounts:
        """Replace the table. None deletes it; a table without a known pair is refused as a failed export."""

        def index_table(
            view: CatalogView, stored: Mapping[str, SourceEntry]
        ) -> tuple[Segment, RelationCounts]:
            segment, counts = index_related_items(related_items or {}, view, stored)
            if related_items is not None and not counts.item_count:
                raise CatalogError(
                    f"the related items have no pair of items that are in the catalog ({counts.unknown_count}"
                    " identifiers are unknown); `splitrank catalog clear-related` deletes the stored table"
                )
            return segment | invalidate_validation_set(view), counts

        return await self._import_relations(index_table)

    async def _import_first_items(
        self,
        file: ImportedFile,
        check_differences: CheckDifferences | None,
        report_progress: ReportProgress,
    ) -> ChangeResult:
        rules = ChangeRules(requires_description=any(map(has_description, file.items)))
        differences = await asyncio.to_thread(file.resolve_items, StoredItems({}), rules)
        if check_differences:
            await asyncio.to_thread(check_differences, {}, differences)
        entries = await asyncio.to_thread(differences.list_entries, 0)
        head = CatalogHead(
            format_version=FORMAT_VERSION,
            revision=1,
            item_count=count_listing_changes({}, entries),
            next_item_number=len(entries),
            source=(),
            min_source_version=file.min_source_version,
            spaces=((await self._rebuilder.create_space(entries, report_progress))[0],),
        )
        if not await commit_head(
            self._store, None, await self._rebuilder.create_snapshots(head, entries, report_progress)
        ):
            raise CatalogError(_LATE_FIRST_IMPORT)
        return differences.create_result(head.revision)

    async def _import_differences(
        self,
        file: ImportedFile,
        base: RebuildBase,
        stored: StoredItems,
        base_rules: ChangeRules,
        differences: Differences,
        report_progress: ReportProgress,
    ) -> None:
        added_count = len(differences.added_items)
        first_number = await self._committer.reserve_item_numbers(added_count)
        entries = await asyncio.to_thread(differences.list_entries, first_number)
        delta = await prepare_delta(self._store, self._builder, base, entries, report_progress)
        prepared = PreparedImport(
            file=file, base=stored, entries=delta.entries, histories=differences.histories
        )

        async def append_entries(head: CatalogHead, later: Mapping[str, SourceEntry]) -> CatalogHead:
            rules = await self._builder.load_rules(head, may_raise_format=True)
            changes = LaterChanges(
                later,
                await self._builder.load_later_histories(base.head, stored.histories, head),
                rules.recalled_item_ids ^ base_rules.recalled_item_ids,
                await self._journal.read_entries(head),
            )
            current, conflicts, histories = await asyncio.to_thread(prepared.replay_changes, changes, rules)
            head = await delta.append_revision(cancel_earlier_imports(head), current, conflicts)
            head = await self._builder.append_histories(head, histories.values())
            if file.min_source_version > head.min_source_version:
                head = replace(raise_format(head, FORMAT_VERSION), min_source_version=file.min_source_version)
            return forget_new_items(head) if added_count > _MAX_NEW_FRACTION * head.item_count else head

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
        return counts
