"""Every change of the catalog. Each is one atomic commit, and any number of processes may attempt them.

A long operation, called a rebuild, prepares a segment without blocking changes. Its commit adds the rows for
the changes made meanwhile, and fails if another rebuild was committed first.
"""

import asyncio
import os
import time
from collections import ChainMap
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.catalog import indexing
from splitrank.catalog.blobs import BlobStore
from splitrank.catalog.change_queue import ChangeQueue
from splitrank.catalog.committer import Committer
from splitrank.catalog.compaction import merge_chains
from splitrank.catalog.differences import (
    Change,
    ChangeResult,
    Differences,
    count_listing_changes,
    create_change,
    has_descriptions,
    rebase_entry,
    resolve_batch,
    resolve_changes,
)
from splitrank.catalog.encoder import ItemEncoder, compute_feature_space, fit_encoder, serialize_encoder
from splitrank.catalog.head import EPOCH_SHIFT, CatalogHead, Space, commit_head, read_head, read_served_space
from splitrank.catalog.item import CatalogBusyError, CatalogError, CatalogItem
from splitrank.catalog.item_signals import index_item_signals
from splitrank.catalog.leases import COMMIT_LEASE_KEY, REBUILD_LEASE_KEY, hold_lease
from splitrank.catalog.orders import Orders, RelatedItems, RelationCounts, index_orders, index_related_items
from splitrank.catalog.pages import plan_pages
from splitrank.catalog.patches import Upsert, create_patch
from splitrank.catalog.plans import create_snapshot, plan_libraries
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.segments import (
    PENDING_REVISION,
    Segment,
    assign_revision,
    encode_segment,
    estimate_size,
    merge_segments,
)
from splitrank.catalog.source import SourceEntry, apply_entries, encode_source, find_entries, sample_entries
from splitrank.catalog.validation import check_unique_ids
from splitrank.catalog.view import PLANS, PRIORS, RELATED, CatalogView
from splitrank.model.weights import Weights
from splitrank.store.interface import Store
from splitrank.store.quota import allow_reserved_space, wait_for_space

ReportProgress = Callable[[str, float], None]

_MAX_NEW_FRACTION = 1 / 3  # An import that adds more is a new catalog, whose items do not count as new.
_MAX_OPTIMISTIC_ITEM_COUNT = 1000


class CatalogSummary(msgspec.Struct, frozen=True, kw_only=True):
    revision: int
    item_count: int
    feature_spaces: tuple[bytes, ...]  # Newest first.
    stored_bytes: int


class _Base(NamedTuple):
    """The state from which a rebuild starts."""

    head: CatalogHead
    view: CatalogView
    entries: dict[str, SourceEntry]  # Without removed items.


def _ignore_progress(stage: str, fraction: float) -> None:
    pass


def _count_rebuild(base_head: CatalogHead, head: CatalogHead) -> CatalogHead:
    if (head.catalog_id, head.rebuild_count) != (base_head.catalog_id, base_head.rebuild_count):
        raise CatalogBusyError("another process rebuilt the catalog meanwhile; try again")
    return replace(head, rebuild_count=head.rebuild_count + 1)


def _forget_new_items(head: CatalogHead) -> CatalogHead:
    return replace(head, new_item_numbers=(head.next_item_number,) * 2, new_item_period_start=time.time())


class CatalogWriter:
    """Items and patches must be in the normal form that `validate_item` and `validate_patch` return."""

    def __init__(self, store: Store, cache_directory: Path) -> None:
        self._store = store
        self._blobs = BlobStore(store, cache_directory)
        self._builder = RevisionBuilder(self._blobs)
        self._committer = Committer(store, self._builder)
        self._changes = ChangeQueue(store, self._commit_changes)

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

    async def load_view(self) -> tuple[CatalogHead, CatalogView]:
        head = await self.migrate()
        self._builder.release_unused_blobs(head)
        return head, await self._builder.load_view(head)

    async def migrate(self) -> CatalogHead:
        """Return the head, after building its index if it has format 3. All else is kept."""
        _, head = await self._committer.require_head()
        while not head.index:
            await wait_for_space(self._store, 0)  # The lease would delay garbage collection.
            async with (
                hold_lease(self._store, REBUILD_LEASE_KEY),
                hold_lease(self._store, COMMIT_LEASE_KEY),  # Each change by a 0.1.0 node would restart it.
                self._blobs.delete_uncommitted_blobs(),
            ):
                encoded, head = await self._committer.require_head()
                if not head.index:
                    entries = apply_entries({}, (await self._builder.load_entries(head.source)).values())
                    new_head = await self._create_snapshots(head, list(entries.values()), _ignore_progress)
                    await commit_head(self._store, encoded, new_head)
        return head

    async def apply_changes(self, upserts: Sequence[Upsert], removed_item_ids: Iterable[str]) -> ChangeResult:
        """Add or change `upserts`, and remove the others. Repeating it is harmless."""
        return await self._changes.submit_change(create_change(upserts, removed_item_ids))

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
        report_progress = report_progress or _ignore_progress
        if not any(item.is_listed for item in items):
            raise CatalogError("a catalog must have at least 1 item that is available, got 0")
        report_progress("Checking items", 0.0)
        await asyncio.to_thread(check_unique_ids, (item.item_id for item in items))
        if await read_head(self._store) is None:
            async with hold_lease(self._store, REBUILD_LEASE_KEY), self._blobs.delete_uncommitted_blobs():
                if await read_head(self._store) is None:
                    return await self._import_first_items(items, report_progress)
        report_progress("Comparing with the live catalog", 0.0)
        async with self._start_rebuild() as base:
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
        return differences.create_result((await self.plan_libraries()).revision)

    async def import_orders(self, orders: Orders) -> RelationCounts:
        return await self._import_relations(partial(index_orders, orders))

    async def import_related_items(self, related_items: RelatedItems) -> RelationCounts:
        return await self._import_relations(partial(index_related_items, related_items))

    async def reencode(self, report_progress: ReportProgress | None = None) -> bytes:
        """Add a feature space, which later changes keep current, and return its tag."""
        report_progress = report_progress or _ignore_progress
        async with self._start_rebuild() as base:
            space, encoder = await self._create_space(base.entries.values(), report_progress)
            index_vectors = partial(indexing.index_vectors, space.feature_space, encoder)

            def index_space() -> Segment:
                report_progress("Encoding items", 0.0)
                return index_vectors(base.entries.values()) | indexing.index_typical_prices(
                    base.view, encoder
                )

            segment = await asyncio.to_thread(index_space)

            async def add_space(head: CatalogHead, later: Mapping[str, SourceEntry]) -> CatalogHead:
                rows = merge_segments([_exclude_priors(segment, later), index_vectors(later.values())])
                head = await self._update_served_spaces(await self._builder.append_revision(head, rows))
                kept_tags = {*head.served_feature_spaces, *head.feature_spaces[:2]}
                return replace(
                    head, spaces=(space, *(s for s in head.spaces if s.feature_space in kept_tags))
                )

            await self._commit_rebuild(base, add_space)
        return space.feature_space

    async def compact(self, is_full: bool = True) -> None:
        """Merge blobs: all of them, or only as far as needed. The content and the revision are kept."""
        await self.migrate()
        async with hold_lease(self._store, REBUILD_LEASE_KEY), self._blobs.delete_uncommitted_blobs():
            _, base_head = await self._committer.require_head()
            with allow_reserved_space():  # It frees more than it writes.
                source, index = await merge_chains(self._blobs, base_head, is_full)

            async def replace_blobs(head: CatalogHead) -> CatalogHead:
                return replace(
                    _count_rebuild(base_head, head),
                    source=source.append_later_deltas(head.source),
                    index=index.append_later_deltas(head.index),
                )

            await self._committer.update_head(replace_blobs)

    async def improve_dictionary(self) -> None:
        """Replace a display dictionary that no longer suits the snapshot. Every device then refills."""
        head, view = await self.load_view()
        (table,) = await self._builder.load_tables(head.source[:1])
        dictionary = await asyncio.to_thread(
            lambda: indexing.find_better_dictionary(
                view.display_dictionary, sample_entries(table, 500), head.item_count
            )
        )
        if dictionary is None:
            return
        index_descriptions = partial(indexing.index_descriptions, dictionary)
        async with self._start_rebuild() as base:
            segment = await asyncio.to_thread(index_descriptions, base.entries.values())
            segment |= indexing.index_dictionary(dictionary)
            await self._commit_rebuild(
                base,
                lambda head, later: self._builder.append_revision(
                    head, merge_segments([segment, index_descriptions(later.values())])
                ),
            )

    async def plan_libraries(self, swap_count: int = 0) -> CatalogHead:
        """See `plans.plan_libraries`."""
        return await self._append_plans(lambda view, revision: plan_libraries(view, revision, swap_count))

    async def apply_model(self, feature_space: bytes, weights: Weights) -> None:
        """Plan the pages for the current libraries and the model with `weights`."""

        def create_pages(view: CatalogView, revision: int) -> Segment:
            return assign_revision(
                plan_pages(view, feature_space, weights, view.list_suffixes(PLANS)), revision
            )

        await self._append_plans(create_pages)

    async def apply_item_signals(self, z_scores: NDArray[np.floating], max_row_count: int) -> None:
        """See `index_item_signals`."""
        await self._append_plans(
            lambda view, revision: assign_revision(
                index_item_signals(view, z_scores, max_row_count), revision
            )
        )

    async def start_new_item_period(self) -> None:
        started_at = (await self.migrate()).new_item_period_start

        async def advance_numbers(head: CatalogHead) -> CatalogHead:
            if head.new_item_period_start != started_at:
                return head
            numbers = head.new_item_numbers[1], head.next_item_number
            return replace(head, new_item_numbers=numbers, new_item_period_start=time.time())

        await self._committer.update_head(advance_numbers)

    async def record_served_space(self) -> None:
        """Keep the latest version's space, the space served before it and newer ones; drop the others."""
        await self.migrate()
        await self._committer.update_head(self._update_served_spaces)

    async def _update_served_spaces(self, head: CatalogHead) -> CatalogHead:
        feature_space, tags = await read_served_space(self._store), head.feature_spaces
        if feature_space is None or feature_space not in tags:
            return head
        next_index = tags.index(feature_space) + 1
        earlier_tags = head.served_feature_spaces or tags[next_index:]
        served = tuple(dict.fromkeys([feature_space, *earlier_tags]))[:2]
        kept_tags = {*tags[: next_index + 1], *served}
        spaces = tuple(space for space in head.spaces if space.feature_space in kept_tags)
        return replace(head, spaces=spaces, served_feature_spaces=served)

    async def start_epoch(self, epoch: int) -> None:
        """After a restore, continue above every revision of earlier epochs. Every device then refills."""

        async def raise_revision(head: CatalogHead) -> CatalogHead:
            if head.epoch >= epoch:
                return head
            revision = max(head.revision + 1, epoch << EPOCH_SHIFT)
            return replace(head, revision=revision, epoch=epoch, catalog_id=os.urandom(4))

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

    @asynccontextmanager
    async def _start_rebuild(self) -> AsyncIterator[_Base]:
        await self.migrate()
        await wait_for_space(self._store, 0)  # Before minutes of work.
        async with hold_lease(self._store, REBUILD_LEASE_KEY), self._blobs.delete_uncommitted_blobs():
            # The snapshots are loaded first: they take longer than a replaced delta is kept.
            _, head = await self._committer.require_head()
            await self._builder.load_view(replace(head, index=head.index[:1]))
            entries = await self._builder.load_entries(head.source[:1])
            _, base_head = await self._committer.require_head()
            _count_rebuild(head, base_head)
            view = await self._builder.load_view(base_head)
            delta_entries = await self._builder.load_entries(base_head.source[1:])
            yield _Base(base_head, view, apply_entries(entries, delta_entries.values()))

    async def _commit_rebuild(
        self,
        base: _Base,
        build_head: Callable[[CatalogHead, Mapping[str, SourceEntry]], Awaitable[CatalogHead]],
    ) -> None:
        """`build_head` also gets the entries that have changed since `base`."""

        async def add_later_entries(head: CatalogHead) -> CatalogHead:
            head = _count_rebuild(base.head, head)
            entries = await self._builder.load_entries([b for b in head.source if b not in base.head.source])
            later = {
                item_id: entry
                for item_id, entry in entries.items()
                if (entry if entry.item else None) != base.entries.get(item_id)
            }
            return await build_head(head, later)

        await self._committer.update_head(add_later_entries)

    async def _append_plans(self, create_segment: Callable[[CatalogView, int], Segment]) -> CatalogHead:
        """A plan stays valid through changes of items. It is discarded if plans or related items changed."""
        base_head, base_view = await self.load_view()
        segment = await asyncio.to_thread(create_segment, base_view, PENDING_REVISION)

        async def append_segment(head: CatalogHead) -> CatalogHead:
            revisions = {
                view.get_max_revision(PLANS, RELATED)
                for view in (base_view, await self._builder.load_view(head))
            }
            if len(revisions) > 1 or head.catalog_id != base_head.catalog_id:
                return head
            head = replace(
                head, revision=head.revision + any(name.startswith((PLANS, PRIORS)) for name in segment)
            )
            return await self._builder.append_segment(head, assign_revision(segment, head.revision))

        if not segment:
            return base_head
        with allow_reserved_space():  # The slots of removed items must be reassigned in a full store too.
            return await self._committer.update_head(append_segment)

    async def _create_space(
        self, entries: Iterable[SourceEntry], report_progress: ReportProgress
    ) -> tuple[Space, ItemEncoder]:
        """Fit an encoder with a random seed, so that the tag and the vectors differ from all earlier ones."""
        report_progress("Fitting the encoder", 0.0)
        encoder = await asyncio.to_thread(
            fit_encoder, [each.item for each in entries if each.item], os.urandom(16)
        )
        serialized = await asyncio.to_thread(serialize_encoder, encoder)
        blob = await self._blobs.put_blob(serialized)
        return Space(feature_space=compute_feature_space(serialized), encoder=blob), encoder

    async def _create_snapshots(
        self, head: CatalogHead, entries: Sequence[SourceEntry], report_progress: ReportProgress
    ) -> CatalogHead:
        encoders = await self._builder.load_encoders(head)

        def encode_snapshots() -> tuple[bytes, bytes]:
            report_progress("Encoding items", 0.0)
            segment = indexing.index_catalog(encoders, entries)
            report_progress("Planning the libraries", 0.0)
            return encode_source(entries), encode_segment(create_snapshot(segment, head.revision))

        source, index = await asyncio.to_thread(encode_snapshots)
        report_progress("Saving the catalog", 0.0)
        await wait_for_space(self._store, len(source) + len(index))
        return replace(
            _forget_new_items(head),
            catalog_id=os.urandom(4),
            source=(await self._blobs.put_blob(source),),
            index=(await self._blobs.put_blob(index),),
            spaces=tuple(replace(space, segments=()) for space in head.spaces),
        )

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
            spaces=((await self._create_space(entries, report_progress))[0],),
        )
        if not await commit_head(
            self._store, None, await self._create_snapshots(head, entries, report_progress)
        ):
            raise CatalogError("another import finished first; repeat this one to replace its items")
        return differences.create_result(head.revision)

    async def _import_differences(
        self, base: _Base, differences: Differences, report_progress: ReportProgress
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
        source_blob = await self._blobs.put_blob(source)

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
                head = _forget_new_items(head)
            rows = await asyncio.to_thread(merge_segments, [segment, *corrections])
            return await self._builder.append_revision(head, rows, rebased)

        await self._commit_rebuild(base, append_entries)

    async def _import_relations(
        self,
        index_relations: Callable[[CatalogView, Mapping[str, SourceEntry]], tuple[Segment, RelationCounts]],
    ) -> RelationCounts:
        async with self._start_rebuild() as base:
            segment, counts = await asyncio.to_thread(index_relations, base.view, base.entries)
            await self._commit_rebuild(
                base,
                lambda head, later: self._builder.append_revision(head, _exclude_priors(segment, later)),
            )
        await self.plan_libraries()
        return counts


def _exclude_priors(segment: Segment, later: Mapping[str, SourceEntry]) -> Segment:
    """Leave out the priors that were computed from the earlier state of an item."""
    if PRIORS not in segment:
        return segment
    is_outdated = np.isin(segment[PRIORS].keys, [entry.item_number for entry in later.values()])
    return segment | {PRIORS: segment[PRIORS].select_rows(~is_outdated)}
