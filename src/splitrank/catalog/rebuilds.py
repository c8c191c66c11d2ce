"""Rebuilds: the long operations, which read or rewrite the whole catalog.

A rebuild prepares a segment without blocking changes. Its commit adds the rows for the changes made
meanwhile, and fails if another rebuild was committed first.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from splitrank.catalog import indexing
from splitrank.catalog.announcements import announce_blob
from splitrank.catalog.committer import BuildHead, Committer
from splitrank.catalog.compaction import merge_chains
from splitrank.catalog.encoder import ItemEncoder, compute_feature_space, fit_encoder, serialize_encoder
from splitrank.catalog.expired_offers import list_items_without_ends
from splitrank.catalog.head import COMMIT_LEASE_KEY, REBUILD_LEASE_KEY, CatalogHead, Space, commit_head
from splitrank.catalog.item import CatalogBusyError, DescribedItem
from splitrank.catalog.plans import create_snapshot
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.segments import (
    Segment,
    encode_segment,
    merge_segments,
)
from splitrank.catalog.sku_index import index_sku_changes, repair_sku_index
from splitrank.catalog.source import (
    SourceEntry,
    SourceTable,
    apply_entries,
    create_source_table,
    merge_sources,
    sample_entries,
)
from splitrank.catalog.view import PRIORS, SKUS, CatalogView
from splitrank.environment import get_random, get_unix_time
from splitrank.store.interface import Store
from splitrank.store.leases import hold_lease
from splitrank.store.quota import allow_reserved_space, wait_for_space

_ANNOUNCEMENT_TIMEOUT_SECONDS = 60.0  # Of a compaction, during which changes continue.

ReportProgress = Callable[[str, float], None]


class RebuildBase(NamedTuple):
    """The state from which a rebuild starts."""

    head: CatalogHead
    view: CatalogView
    entries: dict[str, SourceEntry]  # Without removed items.


def ignore_progress(stage: str, fraction: float) -> None:
    pass


def is_rebuilt(base_head: CatalogHead, head: CatalogHead) -> bool:
    return (head.catalog_id, head.rebuild_count) != (base_head.catalog_id, base_head.rebuild_count)


def _count_rebuild(base_head: CatalogHead, head: CatalogHead) -> CatalogHead:
    if is_rebuilt(base_head, head):
        raise CatalogBusyError("another process rebuilt the catalog meanwhile; try again")
    return replace(head, rebuild_count=head.rebuild_count + 1)


def forget_new_items(head: CatalogHead) -> CatalogHead:
    return replace(head, new_item_numbers=(head.next_item_number,) * 2, new_item_period_start=get_unix_time())


def exclude_priors(segment: Segment, later: Mapping[str, SourceEntry]) -> Segment:
    """Leave out the priors that were computed from the earlier state of an item."""
    if PRIORS not in segment:
        return segment
    is_outdated = np.isin(segment[PRIORS].keys, [entry.item_number for entry in later.values()])
    return segment | {PRIORS: segment[PRIORS].select_rows(~is_outdated)}


class Rebuilder:
    def __init__(self, store: Store, builder: RevisionBuilder, committer: Committer) -> None:
        self._store = store
        self._blobs = builder.blobs
        self._builder = builder
        self._committer = committer

    @asynccontextmanager
    async def hold_rebuild_lease(self) -> AsyncIterator[None]:
        async with hold_lease(self._store, REBUILD_LEASE_KEY), self._blobs.delete_uncommitted_blobs():
            yield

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
                    encoders = await self._builder.load_encoders(head)
                    source = await asyncio.to_thread(create_source_table, entries.values())
                    segment = await asyncio.to_thread(indexing.index_catalog, encoders, [*entries.values()])
                    new_head = await self.save_snapshots(head, source, segment, ignore_progress)
                    await commit_head(self._store, encoded, new_head)
        return head

    @asynccontextmanager
    async def read_catalog(
        self, read_sources: Callable[[Sequence[SourceTable]], object]
    ) -> AsyncIterator[tuple[CatalogHead, CatalogView]]:
        """Start a rebuild. A thread calls `read_sources` with the snapshot, and then with the deltas."""
        await self.migrate()
        await wait_for_space(self._store, 0)  # Before minutes of work.
        async with self.hold_rebuild_lease():
            # The snapshots are loaded first: they take longer than a replaced delta is kept.
            _, head = await self._committer.require_head()
            await self._builder.load_view(replace(head, index=head.index[:1]))
            await asyncio.to_thread(read_sources, await self._builder.load_tables(head.source[:1]))
            _, base_head = await self._committer.require_head()
            _count_rebuild(head, base_head)
            view = await self._builder.load_view(base_head)
            await asyncio.to_thread(read_sources, await self._builder.load_tables(base_head.source[1:]))
            yield base_head, view

    @asynccontextmanager
    async def start_rebuild(self) -> AsyncIterator[RebuildBase]:
        entries: dict[str, SourceEntry] = {}
        async with self.read_catalog(
            lambda tables: apply_entries(entries, merge_sources(tables).values())
        ) as state:
            yield RebuildBase(*state, entries)

    async def commit_rebuild(
        self,
        base: RebuildBase,
        build_head: Callable[[CatalogHead, Mapping[str, SourceEntry]], Awaitable[CatalogHead]],
    ) -> None:
        """`build_head` also gets the entries that have changed since `base`."""

        async def add_later_entries(head: CatalogHead) -> CatalogHead:
            return await build_head(
                head, await self._builder.load_later_entries(base.head, base.entries, head)
            )

        await self.commit_head(base.head, add_later_entries)

    async def commit_head(self, base_head: CatalogHead, build_head: BuildHead) -> None:
        """Fail if another rebuild has been committed since `base_head`."""
        await self._committer.update_head(lambda head: build_head(_count_rebuild(base_head, head)))

    async def create_space(
        self, entries: Iterable[SourceEntry], report_progress: ReportProgress
    ) -> tuple[Space, ItemEncoder]:
        return await self.fit_space([each.item for each in entries if each.item], report_progress)

    async def fit_space(
        self, items: Sequence[DescribedItem], report_progress: ReportProgress
    ) -> tuple[Space, ItemEncoder]:
        """Fit an encoder with a random seed, so that the tag and the vectors differ from all earlier ones."""
        report_progress("Fitting the encoder", 0.0)
        encoder = await asyncio.to_thread(fit_encoder, items, get_random().randbytes(16))
        serialized = await asyncio.to_thread(serialize_encoder, encoder)
        blob = await self._blobs.put_blob(serialized)
        return Space(feature_space=compute_feature_space(serialized), encoder=blob), encoder

    async def save_snapshots(
        self, head: CatalogHead, table: SourceTable, segment: Segment, report_progress: ReportProgress
    ) -> CatalogHead:
        """`table` and `segment` have all items."""

        def encode_snapshots() -> tuple[bytes, bytes]:
            report_progress("Planning the libraries", 0.0)
            index = encode_segment(create_snapshot(segment, head.revision))
            return msgspec.msgpack.encode(table), index

        source, index = await asyncio.to_thread(encode_snapshots)
        report_progress("Saving the catalog", 0.0)
        await self._blobs.wait_for_space([len(source), len(index)])
        return replace(
            forget_new_items(head),
            catalog_id=get_random().randbytes(4),
            has_sku_index=True,
            source=(await self._blobs.put_blob(source),),
            index=(await self._blobs.put_blob(index),),
            spaces=tuple(replace(space, segments=()) for space in head.spaces),
        )

    async def compact(self, is_full: bool = True) -> None:
        """Merge blobs: all of them, or only as far as needed. The content and the revision are kept."""
        await self.migrate()
        async with self.hold_rebuild_lease():
            _, base_head = await self._committer.require_head()
            with allow_reserved_space():  # It frees more than it writes.
                source, index, histories = await merge_chains(self._blobs, base_head, is_full)
                if index.merged != index.original:
                    await announce_blob(self._store, index.merged[-1], _ANNOUNCEMENT_TIMEOUT_SECONDS)

            async def replace_blobs(head: CatalogHead) -> CatalogHead:
                return replace(
                    _count_rebuild(base_head, head),
                    source=source.append_later_deltas(head.source),
                    index=index.append_later_deltas(head.index),
                    histories=histories.append_later_deltas(head.histories),
                )

            await self._committer.update_head(replace_blobs)

    async def index_skus(self) -> None:
        """Index the SKUs that an earlier release stored, or that have become or ceased to be an `item_id`."""
        head, _ = await self.load_view()
        (table,) = await self._builder.load_tables(head.source[:1])
        if head.has_sku_index:
            sample = await asyncio.to_thread(sample_entries, table, 500)
            if not any(entry.item and entry.item.skus for entry in sample):
                return
        async with self.start_rebuild() as base:
            view, entries = base.view, base.entries.values()
            item_ids = await asyncio.to_thread(indexing.find_item_ids, view, entries)
            outdated_ids = await asyncio.to_thread(indexing.find_outdated_displays, view, entries, item_ids)

            def index_outdated(entries: Mapping[str, SourceEntry]) -> Segment:
                outdated = [entry for item_id, entry in entries.items() if item_id in outdated_ids]
                return indexing.index_descriptions(view.display_dictionary, outdated, item_ids)

            segment = await asyncio.to_thread(index_outdated, base.entries)
            segment |= await asyncio.to_thread(repair_sku_index, view, entries)

            async def append_rows(head: CatalogHead, later: Mapping[str, SourceEntry]) -> CatalogHead:
                head = replace(head, has_sku_index=True)
                if not (outdated_ids or SKUS in segment):
                    return head
                later_skus = index_sku_changes(indexing.list_changes(base.entries, later.values()))
                rows = merge_segments([segment, index_outdated(later), later_skus])
                return await self._builder.append_revision(head, rows)

            await self.commit_rebuild(base, append_rows)

    async def index_offer_ends(self) -> None:
        """Index the expiration dates that an earlier release stored, so that devices get them."""
        _, view = await self.load_view()
        if not (item_numbers := set((await asyncio.to_thread(list_items_without_ends, view)).tolist())):
            return
        async with self.start_rebuild() as base:
            segment = await asyncio.to_thread(indexing.index_offer_ends, base.entries.values(), item_numbers)

            async def append_rows(head: CatalogHead, later: Mapping[str, SourceEntry]) -> CatalogHead:
                later_numbers = [base.entries[name].item_number for name in later if name in base.entries]
                current = {
                    name: table.select_rows(~np.isin(table.keys, later_numbers))
                    for name, table in segment.items()
                }
                rows = merge_segments([current, indexing.index_offer_ends(later.values(), item_numbers)])
                return await self._builder.append_revision(head, rows) if rows else head

            await self.commit_rebuild(base, append_rows)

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
        async with self.start_rebuild() as base:
            item_ids = await asyncio.to_thread(indexing.find_item_ids, base.view, base.entries.values())
            index_descriptions = partial(indexing.index_descriptions, dictionary, item_ids=item_ids)
            segment = await asyncio.to_thread(index_descriptions, base.entries.values())
            segment |= indexing.index_dictionary(dictionary)
            await self.commit_rebuild(
                base,
                lambda head, later: self._builder.append_revision(
                    head, merge_segments([segment, index_descriptions(later.values())])
                ),
            )
