"""Every change of the catalog. Each is one atomic commit, and any number of processes may attempt them."""

import asyncio
from collections import ChainMap
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager, nullcontext, suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitrank.catalog.blobs import BlobStore, MissingBlobError
from splitrank.catalog.delta import PoolChanges
from splitrank.catalog.differences import (
    ChangeResult,
    Differences,
    count_listing_changes,
    rebase_entry,
    resolve_changes,
)
from splitrank.catalog.head import (
    EPOCH_SHIFT,
    CatalogHead,
    ChangeEntry,
    ChangeLog,
    commit_head,
    read_head,
    read_served_space,
)
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.leases import hold_lease
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS, Upsert, create_patch
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.snapshot import ReportProgress
from splitrank.catalog.source import SourceEntry, apply_entries, find_entries
from splitrank.catalog.validation import check_unique_ids, clean_item_id
from splitrank.model.weights import carry_over_weights, create_initial_weights, decode_weights, encode_weights
from splitrank.store.interface import Store
from splitrank.store.quota import allow_reserved_space, retry_when_full, wait_for_space

MAX_DELTA_IMPORT_COUNT = 100_000

_COMMIT_LEASE_KEY = "catalog/leases/commit"
SNAPSHOT_LEASE_KEY = "catalog/leases/snapshot"  # Taken before the commit lease, and held much longer.
_MAX_ATTEMPT_COUNT = 5
_DESCRIPTION_SAMPLE_SIZE = 256


class CatalogSummary(msgspec.Struct, frozen=True, kw_only=True):
    revision: int
    item_count: int
    feature_spaces: tuple[bytes, ...]  # Newest first.
    stored_bytes: int


class _Base(NamedTuple):
    """The state from which a snapshot is built."""

    head: CatalogHead
    entries: dict[str, SourceEntry]  # Without removed items.
    delta_entries: dict[str, SourceEntry]  # Merged deltas repeat these among later changes.


def _ignore_progress(stage: str, fraction: float) -> None:
    pass


def _summarize_head(head: CatalogHead) -> CatalogSummary:
    return CatalogSummary(
        revision=head.revision,
        item_count=head.item_count,
        feature_spaces=head.feature_spaces,
        stored_bytes=sum(blob.size for blob in head.list_blobs()),
    )


def _has_descriptions(entries: Iterable[SourceEntry]) -> bool:
    """Some shops send identifiers alone, and their apps look up what to display."""
    items = [entry.item for entry in islice(entries, _DESCRIPTION_SAMPLE_SIZE) if entry.item]
    return any(getattr(item, field) for item in items for field in DESCRIPTIVE_FIELDS)


class CatalogWriter:
    """Items must be in the normal form that `validate_item` returns."""

    def __init__(self, store: Store, cache_directory: Path) -> None:
        self._store = store
        self._blobs = BlobStore(store, cache_directory)
        self._builder = RevisionBuilder(self._blobs)
        self._commit_lock = asyncio.Lock()

    async def get_summary(self) -> CatalogSummary | None:
        head = await read_head(self._store)
        return _summarize_head(head) if head else None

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
        async with self._begin_snapshot():
            if await read_head(self._store) is None:
                return await self._import_first_items(items, report_progress)
            report_progress("Comparing with the live catalog", 0.0)
            base = await self._read_base()
            if check_replacement:
                check_replacement(base.head.item_count)
            upserts = items if field_paths is None else (create_patch(item, field_paths) for item in items)
            removed_ids = base.entries.keys() - {item.item_id for item in items}
            return await self._import_differences(base, upserts, removed_ids, report_progress)

    async def apply_changes(self, upserts: Sequence[Upsert], removed_item_ids: Iterable[str]) -> ChangeResult:
        """Add or change `upserts`, and remove the others. Repeating it is harmless."""
        await asyncio.to_thread(check_unique_ids, (item.item_id for item in upserts))
        removed = dict.fromkeys(map(clean_item_id, removed_item_ids))
        for item in upserts:
            if item.item_id in removed:
                raise CatalogError(f"item_id {item.item_id!r} is both changed and removed")
        item_ids = [*removed, *(item.item_id for item in upserts)]
        differences = Differences()

        async def change_items(head: CatalogHead) -> CatalogHead:
            nonlocal differences
            tables = await self._builder.load_tables(head.source)
            stored = await asyncio.to_thread(find_entries, tables, item_ids)
            has_descriptions = _has_descriptions(tables[0].read_entries())
            differences = await asyncio.to_thread(
                resolve_changes, stored, upserts, removed, requires_description=has_descriptions
            )
            entries = await asyncio.to_thread(differences.list_entries, head.next_item_number)
            return await self._apply_entries(head, stored, entries)

        with nullcontext() if upserts else allow_reserved_space():
            head = await self._update_head(change_items)
        return differences.create_result(head.revision)

    async def reencode(self, report_progress: ReportProgress | None = None) -> bytes:
        """Add a feature space, which later changes keep current, and return its tag."""
        async with self._begin_snapshot():
            base = await self._read_base()
            old_head = base.head
            served_spaces = filter(None, map(old_head.find_space, old_head.served_feature_spaces))
            weights = carry_over_weights(decode_weights(next(served_spaces, old_head.spaces[0]).weights))
            space = await self._builder.create_space(
                list(base.entries.values()),
                encode_weights(weights),
                old_head,
                report_progress or _ignore_progress,
            )

            async def add_space(head: CatalogHead) -> CatalogHead:
                head = await self._update_served_spaces(head)
                # The newest two may have been served since maintenance last looked.
                kept_tags = {*head.served_feature_spaces, *(old.feature_space for old in head.spaces[:2])}
                kept_spaces = [old for old in head.spaces if old.feature_space in kept_tags]
                later_entries = await self._load_later_entries(base, head)
                new_space = await self._builder.update_space(space, later_entries, PoolChanges())
                return replace(head, spaces=(new_space, *kept_spaces))

            await self._update_head(add_space)
        return space.feature_space

    async def compact(self) -> None:
        """Replace snapshots and deltas with new snapshots. Tags, item numbers and the revision are kept."""
        async with self._begin_snapshot():
            await self._replace_snapshots(await self._read_base(), [], _ignore_progress)

    async def apply_model(self, feature_space: bytes, weights: bytes) -> None:
        """Plan the pages of `feature_space` for the current items and the model with `weights`."""

        async def replan_pages(head: CatalogHead) -> CatalogHead:
            spaces = [
                await self._builder.replan_space(space, weights, head.revision)
                if space.feature_space == feature_space
                and (space.weights, space.planned_revision) != (weights, head.revision)
                else space
                for space in head.spaces
            ]
            return replace(head, spaces=tuple(spaces))

        await self._update_head(replan_pages)

    async def record_served_space(self) -> None:
        """Keep the latest version's space, the space served before it and newer ones; drop the others."""
        await self._update_head(self._update_served_spaces)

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
        """After a restore, continue above every revision of earlier epochs, whose pools devices replace."""

        async def raise_revision(head: CatalogHead) -> CatalogHead:
            revision = epoch << EPOCH_SHIFT
            if head.epoch >= epoch:
                return head
            revision = max(head.revision + 1, revision)
            return replace(head, revision=revision, epoch=epoch, change_log=ChangeLog(revision))

        await self._update_head(raise_revision)

    async def _update_head(self, build_head: Callable[[CatalogHead], Awaitable[CatalogHead]]) -> CatalogHead:
        return await retry_when_full(self._store, lambda: self._commit_next_head(build_head))

    async def _commit_next_head(
        self, build_head: Callable[[CatalogHead], Awaitable[CatalogHead]]
    ) -> CatalogHead:
        async with (
            self._commit_lock,
            hold_lease(self._store, _COMMIT_LEASE_KEY),
            self._blobs.discard_blobs_on_failure(),
        ):
            for _ in range(_MAX_ATTEMPT_COUNT):
                old_head = await self._require_head()
                with suppress(MissingBlobError):
                    head = await build_head(old_head)
                    if head == old_head or await commit_head(self._store, old_head, head):
                        self._builder.release_unused_blobs(head)
                        return head
        raise CatalogError(
            f"other writers changed the catalog {_MAX_ATTEMPT_COUNT} times meanwhile; try again"
        )

    async def _require_head(self) -> CatalogHead:
        head = await read_head(self._store)
        if head is None:
            raise CatalogError("the cluster has no catalog; run `splitrank catalog import` first")
        return head

    @asynccontextmanager
    async def _begin_snapshot(self) -> AsyncIterator[None]:
        await wait_for_space(self._store, 0)  # Before minutes of work.
        async with hold_lease(self._store, SNAPSHOT_LEASE_KEY), self._blobs.discard_blobs_on_failure():
            yield

    async def _read_base(self) -> _Base:
        head = await self._require_head()
        delta_entries = await self._builder.load_entries(head.source[1:])
        snapshot_entries = await self._builder.load_entries(head.source[:1])
        return _Base(head, apply_entries(snapshot_entries, delta_entries.values()), delta_entries)

    async def _load_later_entries(self, base: _Base, head: CatalogHead) -> list[SourceEntry]:
        """Return the changes that were committed between `base` and `head`."""
        if (
            head.source[0] != base.head.source[0]
            or head.import_count != base.head.import_count
            or not all(base.head.find_space(space.feature_space) for space in head.spaces)
        ):
            raise CatalogError("another process rebuilt the catalog meanwhile; try again")
        entries = await self._builder.load_entries(
            [blob for blob in head.source if blob not in base.head.source]
        )
        return [entry for key, entry in entries.items() if entry != base.delta_entries.get(key)]

    async def _import_first_items(
        self, items: Sequence[CatalogItem], report_progress: ReportProgress
    ) -> ChangeResult:
        differences = await asyncio.to_thread(resolve_changes, {}, items, (), requires_description=False)
        entries = await asyncio.to_thread(differences.list_entries, 0)
        head = CatalogHead(
            revision=1,
            item_count=count_listing_changes({}, entries),
            next_item_number=len(items),
            snapshot_item_number=len(items),
            source=(),
            spaces=(),
            change_log=ChangeLog(oldest_revision=1),
        )
        weights = encode_weights(create_initial_weights())
        space = await self._builder.create_space(entries, weights, head, report_progress)
        head = replace(head, source=(await self._builder.put_source(entries),), spaces=(space,))
        if not await commit_head(self._store, None, head):
            raise CatalogError("another import finished first; repeat this one to replace its items")
        return differences.create_result(head.revision)

    async def _import_differences(
        self, base: _Base, upserts: Iterable[Upsert], removed_ids: set[str], report_progress: ReportProgress
    ) -> ChangeResult:
        has_descriptions = _has_descriptions(base.entries.values())
        differences = await asyncio.to_thread(
            resolve_changes, base.entries, upserts, removed_ids, requires_description=has_descriptions
        )
        if unknown_ids := differences.unknown_item_ids:
            raise CatalogError(
                f"{len(unknown_ids)} new items, such as {unknown_ids[0]!r}, would be blank tiles: the file "
                "has no title, category or image column; `splitrank catalog update` skips such items"
            )
        if not differences.change_count:
            return differences.create_result(base.head.revision)
        added_count = len(differences.added_items)

        async def reserve_numbers(head: CatalogHead) -> CatalogHead:
            return replace(head, next_item_number=head.next_item_number + added_count)

        first_number = (await self._update_head(reserve_numbers)).next_item_number - added_count
        entries = await asyncio.to_thread(differences.list_entries, first_number)

        async def apply_delta(head: CatalogHead) -> CatalogHead:
            report_progress("Applying changes", 0.0)
            later = {entry.item_id: entry for entry in await self._load_later_entries(base, head)}
            rebased_entries = [
                rebase_entry(later[entry.item_id], base.entries.get(entry.item_id), entry)
                if entry.item_id in later
                else entry
                for entry in entries
            ]
            head = await self._apply_entries(head, ChainMap(later, base.entries), rebased_entries)
            return replace(head, import_count=head.import_count + 1)

        # Snapshots are cheaper than a large delta, and other changes need not wait for them.
        if len(entries) > MAX_DELTA_IMPORT_COUNT:
            head = await self._replace_snapshots(base, entries, report_progress)
        else:
            head = await self._update_head(apply_delta)
        return differences.create_result(head.revision)

    async def _replace_snapshots(
        self, base: _Base, imported_entries: Sequence[SourceEntry], report_progress: ReportProgress
    ) -> CatalogHead:
        is_import = bool(imported_entries)
        stored = apply_entries(dict(base.entries), imported_entries)
        entries = list(stored.values())
        source = await self._builder.put_source(entries)
        spaces = [
            await self._builder.rebuild_space(space, entries, base.head, report_progress)
            for space in base.head.spaces
        ]

        async def catch_up(head: CatalogHead) -> CatalogHead:
            later_entries = [
                rebase_entry(entry, base.entries.get(entry.item_id), stored.get(entry.item_id))
                for entry in await self._load_later_entries(base, head)
            ]
            revision = head.revision + is_import
            return replace(
                head,
                revision=revision,
                import_count=head.import_count + is_import,
                change_log=ChangeLog(revision) if is_import else head.change_log,
                item_count=count_listing_changes({}, entries) + count_listing_changes(stored, later_entries),
                snapshot_item_number=head.next_item_number if is_import else base.head.next_item_number,
                changed_item_count=len(later_entries),
                source=await self._builder.append_source((source,), later_entries),
                spaces=tuple(
                    [
                        await self._builder.update_space(space, later_entries, PoolChanges())
                        for space in spaces
                        if head.find_space(space.feature_space)
                    ]
                ),
            )

        return await self._update_head(catch_up)

    async def _apply_entries(
        self, head: CatalogHead, stored_entries: Mapping[str, SourceEntry], entries: Sequence[SourceEntry]
    ) -> CatalogHead:
        if not entries:
            return head
        pool_changes = PoolChanges()
        spaces = [await self._builder.update_space(space, entries, pool_changes) for space in head.spaces]
        evicted, prices = pool_changes.evicted_item_numbers, pool_changes.price_changes
        change_entry = ChangeEntry(head.revision + 1, tuple(evicted), tuple(prices.values()))
        return replace(
            head,
            revision=change_entry.revision,
            item_count=head.item_count + count_listing_changes(stored_entries, entries),
            next_item_number=max(head.next_item_number, max(entry.item_number for entry in entries) + 1),
            changed_item_count=head.changed_item_count + len(entries),
            source=await self._builder.append_source(head.source, entries),
            spaces=tuple(spaces),
            change_log=head.change_log.append_entry(change_entry),
        )
