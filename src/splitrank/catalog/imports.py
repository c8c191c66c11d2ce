"""Imports: replacing the whole catalog, its order history, its view log or its related items."""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from contextvars import ContextVar
from functools import partial

from msgspec.structs import replace

from splitrank.catalog.blobs import COMMITTED, BlobReference, delete_blob
from splitrank.catalog.changes import load_lookup
from splitrank.catalog.committer import Committer
from splitrank.catalog.differences import (
    ChangeResult,
)
from splitrank.catalog.head import FORMAT_VERSION, CatalogHead, commit_head, raise_format, read_head
from splitrank.catalog.held_out import Source, invalidate_validation_set
from splitrank.catalog.histories import Histories
from splitrank.catalog.import_parts import (
    ComparedPart,
    ImportBase,
    encode_parts,
    join_results,
    sample_added_items,
)
from splitrank.catalog.import_sources import ImportSource, ItemList
from splitrank.catalog.imported_files import LaterChanges, PreparedImport
from splitrank.catalog.indexing import create_empty_index, index_dictionary
from splitrank.catalog.item import CatalogBusyError, CatalogError, CatalogItem
from splitrank.catalog.journal import Journal, cancel_earlier_imports, get_import_number
from splitrank.catalog.orders import (
    RelatedItems,
    RelationCounts,
    Sequences,
    index_related_items,
    index_sequences,
)
from splitrank.catalog.planner import Planner
from splitrank.catalog.prepared import EncodedDelta, upload_delta
from splitrank.catalog.rebuilds import (
    Rebuilder,
    ReportProgress,
    exclude_priors,
    forget_new_items,
    ignore_progress,
)
from splitrank.catalog.recalls import Recalls
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.segments import (
    Segment,
)
from splitrank.catalog.sequence_delta import SequenceDelta
from splitrank.catalog.source import SourceEntry, SourceTable
from splitrank.catalog.source_versions import check_source_version
from splitrank.catalog.stored_items import StoredItems
from splitrank.catalog.view import CatalogView
from splitrank.store.interface import Store

_MAX_NEW_FRACTION = 1 / 3  # An import that adds more is a new catalog, whose items do not count as new.
_MAX_UNVALIDATED_FRACTION = 0.1  # An import that changes more of the items replaces the validation set.
_LATE_FIRST_IMPORT = "another import finished first; repeat this one to replace its items"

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
        items: Sequence[CatalogItem] | ImportSource,
        report_progress: ReportProgress | None = None,
        *,
        check_replacement: Callable[[int], None] | None = None,
        source_version: int | None = None,
        accepts_data_loss: bool = False,
    ) -> ChangeResult:
        """Make `items` the whole catalog. Only the first import builds a feature space.

        `check_replacement` gets the item count of the catalog that would be replaced, and may raise. Changes
        that are committed during the import take precedence over it, and it fails if an import that began
        later finishes first. With `source_version`, `items` hold all changes up to that version, and those
        with a higher one take precedence. With `accepts_data_loss`, a catalog of which the store has lost a
        blob is replaced as a whole, except for its recalls and feature spaces.
        """
        check_source_version(source_version)
        source = items if isinstance(items, ImportSource) else ItemList(items)
        report_progress = report_progress or ignore_progress
        report_progress("Checking items", 0.0)
        await asyncio.to_thread(source.check_items)
        if await read_head(self._store) is None:
            async with self._rebuilder.hold_rebuild_lease():
                if await read_head(self._store) is None:
                    return await self._import_first_items(source, source_version, report_progress)
        if _is_first_import.get():
            raise CatalogError(_LATE_FIRST_IMPORT)
        if accepts_data_loss and (lost_blobs := await self._list_lost_blobs()):
            return await self._replace_lost_catalog(source, source_version, lost_blobs, report_progress)
        report_progress("Comparing with the live catalog", 0.0)
        await self._rebuilder.migrate()
        tables: list[SourceTable] = []
        async with self._journal.register_import(), self._rebuilder.read_catalog(tables.extend) as state:
            base_head, base_view = state
            if check_replacement:
                check_replacement(base_head.item_count)
            base = await self._load_base(base_head, tables, source_version)
            parts = await asyncio.to_thread(source.compare_parts, base.compare_part)
            unknown_ids = join_results(parts, 0).unknown_item_ids
            if unknown_ids and not any(part.has_description for part in parts):
                raise CatalogError(
                    f"{len(unknown_ids)} new items, such as {unknown_ids[0]!r}, would be blank tiles: the "
                    "file has no title, category or image column; `splitrank catalog update` skips such items"
                )
            await asyncio.to_thread(source.check_comparison)
            change_count = sum(part.change_count for part in parts)
            has_changes = change_count or any(part.has_changed_history for part in parts)
            if not has_changes and base.min_source_version <= base_head.min_source_version:
                await self._journal.confirm_unchanged_import()
                return join_results(parts, base_head.revision)
            await self._import_parts(source, base, parts, base_head, base_view, report_progress)
        report_progress("Planning the libraries", 0.0)
        await self._planner.plan_libraries()
        head = await self._planner.relate_items()
        marker = invalidate_validation_set(base_view)
        if marker and change_count > _MAX_UNVALIDATED_FRACTION * base_head.item_count:
            head = await self._committer.update_head(partial(self._builder.append_revision, segment=marker))
        return join_results(parts, head.revision)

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

    async def _load_base(
        self, head: CatalogHead, tables: Sequence[SourceTable], source_version: int | None
    ) -> ImportBase:
        if source_version is not None and source_version + 1 < head.min_source_version:
            raise CatalogError(
                f"source_version {source_version} is below {head.min_source_version - 1}, that of an"
                " earlier import; import a current file, or run `splitrank catalog reset-source-versions`"
            )
        return ImportBase(
            rules=await self._builder.load_rules(head, may_raise_format=True),
            source_version=source_version,
            number=get_import_number(head),
            tables=tables,
            history_tables=await self._builder.load_history_tables(head),
            histories=Histories({}, head.min_source_version, head.import_count),
        )

    async def _compare_with_empty_catalog(
        self, source: ImportSource, source_version: int | None, recalls: Recalls
    ) -> tuple[ImportBase, Sequence[ComparedPart]]:
        for requires_description in (True, False):  # Some shops send identifiers alone.
            rules = ChangeRules(requires_description=requires_description, recalls=recalls)
            base = ImportBase(rules=rules, source_version=source_version)
            parts = await asyncio.to_thread(source.compare_parts, base.compare_part)
            if any(part.has_description for part in parts):
                break
        await asyncio.to_thread(source.check_comparison)
        return base, parts

    async def _list_lost_blobs(self) -> list[BlobReference]:
        blobs = (await self._committer.require_head())[1].list_blobs()
        missing_blobs = {blob for blob in blobs if await self._builder.blobs.is_blob_lost(blob)}
        return [
            blob for blob in (await self._committer.require_head())[1].list_blobs() if blob in missing_blobs
        ]

    async def _replace_lost_catalog(
        self,
        source: ImportSource,
        source_version: int | None,
        lost_blobs: Sequence[BlobReference],
        report_progress: ReportProgress,
    ) -> ChangeResult:
        """The items get unused numbers, and the new `catalog_id` makes every device refill its library."""
        builder = self._builder
        async with self._journal.register_import(), self._rebuilder.hold_rebuild_lease():
            _, base_head = await self._committer.require_head()
            empty_head = replace(base_head, item_count=0, source=(), index=(), histories=())
            recalls = await builder.load_recalls(empty_head)
            base, parts = await self._compare_with_empty_catalog(source, source_version, recalls)
            view = CatalogView(
                [await asyncio.to_thread(lambda: create_empty_index(sample_added_items(parts)))]
            )
            first_number = await self._committer.reserve_item_numbers(
                sum(len(part.added_keys) for part in parts)
            )
            encoded = await self._encode_parts(source, parts, first_number, empty_head, view, report_progress)

            async def replace_snapshots(head: CatalogHead) -> CatalogHead:
                is_changed = (head.source, head.recalls) != (base_head.source, base_head.recalls)
                if is_changed or await self._journal.read_entries(head):
                    raise CatalogBusyError("the catalog was changed during this import; repeat it")
                head = replace(
                    raise_format(cancel_earlier_imports(head), FORMAT_VERSION),
                    revision=head.revision + 1,
                    withdrawal_revision=head.revision + 1,
                    item_count=encoded.listing_change,
                    histories=(),
                    min_source_version=base.min_source_version,
                    lost_revisions=(),
                )
                segment = index_dictionary(view.display_dictionary) | encoded.segment
                head = await self._rebuilder.save_snapshots(head, encoded.source, segment, report_progress)
                return await builder.bind_recalls(head, encoded.source.read_entries())

            await self._rebuilder.commit_head(base_head, replace_snapshots)
        _, head = await self._committer.require_head()
        for blob in lost_blobs:  # Otherwise backups fail until garbage collection.
            if blob not in head.list_blobs():
                await delete_blob(self._store, blob.marker_key, COMMITTED)
        return join_results(parts, head.revision)

    async def _import_first_items(
        self, source: ImportSource, source_version: int | None, report_progress: ReportProgress
    ) -> ChangeResult:
        base, parts = await self._compare_with_empty_catalog(source, source_version, Recalls({}))
        sample = await asyncio.to_thread(sample_added_items, parts)
        space, _ = await self._rebuilder.fit_space(sample, report_progress)
        view = CatalogView([await asyncio.to_thread(create_empty_index, sample)])
        del sample
        head = CatalogHead(
            format_version=FORMAT_VERSION,
            revision=1,
            item_count=0,
            next_item_number=sum(len(part.added_keys) for part in parts),
            source=(),
            min_source_version=base.min_source_version,
            spaces=(space,),
        )
        encoded = await self._encode_parts(source, parts, 0, head, view, report_progress)
        head = await self._rebuilder.save_snapshots(
            replace(head, item_count=encoded.listing_change),
            encoded.source,
            index_dictionary(view.display_dictionary) | encoded.segment,
            report_progress,
        )
        if not await commit_head(self._store, None, head):
            raise CatalogError(_LATE_FIRST_IMPORT)
        return join_results(parts, head.revision)

    async def _encode_parts(
        self,
        source: ImportSource,
        parts: Sequence[ComparedPart],
        first_number: int,
        head: CatalogHead,
        view: CatalogView,
        report_progress: ReportProgress,
    ) -> EncodedDelta:
        encoders = await self._builder.load_encoders(head)

        def encode_items() -> EncodedDelta:
            report_progress("Encoding items", 0.0)
            return encode_parts(source.workers, parts, first_number, head, view, encoders)

        return await asyncio.to_thread(encode_items)

    async def _import_parts(
        self,
        source: ImportSource,
        base: ImportBase,
        parts: Sequence[ComparedPart],
        base_head: CatalogHead,
        base_view: CatalogView,
        report_progress: ReportProgress,
    ) -> None:
        builder, added_count = self._builder, sum(len(part.added_keys) for part in parts)
        first_number = await self._committer.reserve_item_numbers(added_count)
        encoded = await self._encode_parts(source, parts, first_number, base_head, base_view, report_progress)
        report_progress("Saving the catalog", 0.0)
        delta = await upload_delta(builder, base_view, encoded)
        histories = await asyncio.to_thread(
            lambda: {each.item_id: each for part in parts for each in part.read_histories()}
        )
        prepared = PreparedImport(
            source=source, base=base, parts=parts, table=encoded.source, histories=histories
        )

        async def append_entries(head: CatalogHead) -> CatalogHead:
            rules = await builder.load_rules(head, may_raise_format=True)
            journal = await self._journal.read_entries(head)
            needs_lookup = head.histories or any(each.operation.name for each in journal)
            changes = LaterChanges(
                await builder.load_new_entries(base_head, head),
                await builder.load_later_histories(base_head, Histories(), head),
                rules.recalled_item_ids ^ base.rules.recalled_item_ids,
                journal,
                await load_lookup(builder, head) if needs_lookup else StoredItems({}),
            )
            replay = await asyncio.to_thread(prepared.replay_changes, changes, rules)
            head = cancel_earlier_imports(head)
            head = await delta.append_revision(head, replay.base, replay.current, replay.items)
            head = await builder.append_histories(head, replay.histories.values())
            if base.min_source_version > head.min_source_version:
                head = replace(raise_format(head, FORMAT_VERSION), min_source_version=base.min_source_version)
            return forget_new_items(head) if added_count > _MAX_NEW_FRACTION * head.item_count else head

        await self._rebuilder.commit_head(base_head, append_entries)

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
