"""Every change of the catalog. Each is one atomic commit, and any number of processes may attempt them."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitrank.catalog.blobs import BlobReference, BlobStore, MissingBlobError
from splitrank.catalog.delta import PoolChanges
from splitrank.catalog.encoder import compute_numbering_key
from splitrank.catalog.grouping import check_items, compute_integer_key
from splitrank.catalog.head import (
    EPOCH_SHIFT,
    CatalogHead,
    ChangeEntry,
    ChangeLog,
    Space,
    commit_head,
    read_head,
)
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.leases import hold_lease
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.snapshot import ReportProgress
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.view import SpaceView
from splitrank.model.weights import carry_over_weights, create_initial_weights, decode_weights, encode_weights
from splitrank.store.interface import Store

_COMMIT_LEASE_KEY = "catalog/leases/commit"
_SNAPSHOT_LEASE_KEY = "catalog/leases/snapshot"  # Taken before the commit lease, and held much longer.
_MAX_ATTEMPT_COUNT = 5
_MAX_ITEM_NUMBER = 2**32 - 1
_MAX_USAGE_FRACTION = 0.7


class CatalogSummary(msgspec.Struct, frozen=True, kw_only=True):
    revision: int
    item_count: int
    feature_spaces: tuple[bytes, ...]  # Newest first.
    stored_bytes: int


def _ignore_progress(stage: str, fraction: float) -> None:
    pass


def _summarize_head(head: CatalogHead) -> CatalogSummary:
    return CatalogSummary(
        revision=head.revision,
        item_count=head.item_count,
        feature_spaces=tuple(space.feature_space for space in head.spaces),
        stored_bytes=sum(blob.size for blob in head.list_blobs()),
    )


class CatalogWriter:
    """Items must be in the normal form that `validate_item` returns."""

    def __init__(self, store: Store, cache_directory: Path) -> None:
        self._store = store
        self._builder = RevisionBuilder(BlobStore(store, cache_directory))
        self._commit_lock = asyncio.Lock()

    async def get_summary(self) -> CatalogSummary | None:
        head = await read_head(self._store)
        return _summarize_head(head) if head else None

    async def import_items(
        self, items: Sequence[CatalogItem], report_progress: ReportProgress | None = None
    ) -> CatalogSummary:
        """Make `items` the whole catalog. Only the first import builds a feature space."""
        report_progress = report_progress or _ignore_progress
        if not items:
            raise CatalogError("a catalog must have at least 1 item, got 0")
        report_progress("Checking items", 0.0)
        await asyncio.to_thread(check_items, items)
        await self._check_store_usage()
        async with hold_lease(self._store, _SNAPSHOT_LEASE_KEY):
            if await read_head(self._store) is None:
                head = await self._build_first_head(items, report_progress)
                if not await commit_head(self._store, None, head):
                    raise CatalogError("another import finished first; repeat this one to replace its items")
                return _summarize_head(head)

        async def apply_differences(head: CatalogHead) -> CatalogHead:
            report_progress("Comparing with the live catalog", 0.0)
            entries = await self._builder.load_entries(head.source)
            upserts, removed_item_ids = await asyncio.to_thread(_find_differences, entries, items)
            del entries
            report_progress("Applying changes", 0.0)
            return await self._build_changed_head(head, upserts, removed_item_ids)

        return _summarize_head(await self._update_head(apply_differences))

    async def apply_changes(self, upserts: Sequence[CatalogItem], removed_item_ids: Iterable[str]) -> int:
        """Add or replace `upserts`, remove the others, and return the revision. Repeating it is harmless."""
        await asyncio.to_thread(check_items, upserts)
        removed = dict.fromkeys(removed_item_ids)
        for item in upserts:
            if item.item_id in removed:
                raise CatalogError(f"item_id {item.item_id!r} is both changed and removed")
        head = await self._update_head(lambda head: self._build_changed_head(head, upserts, removed))
        return head.revision

    async def reencode(self, report_progress: ReportProgress | None = None) -> bytes:
        """Add a feature space, which later changes keep current, and return its tag."""
        await self._check_store_usage()
        async with hold_lease(self._store, _SNAPSHOT_LEASE_KEY):
            old_head, entries = await self._load_listed_entries()
            served_spaces = filter(None, map(old_head.find_space, old_head.served_feature_spaces))
            weights = carry_over_weights(decode_weights(next(served_spaces, old_head.spaces[0]).weights))
            space = await self._builder.create_space(
                entries, encode_weights(weights), old_head, report_progress or _ignore_progress
            )
            del entries

            async def add_space(head: CatalogHead) -> CatalogHead:
                # The newest two may have been served since maintenance last looked.
                kept_tags = {*head.served_feature_spaces, *(old.feature_space for old in head.spaces[:2])}
                kept_spaces = [old for old in head.spaces if old.feature_space in kept_tags]
                return replace(head, spaces=(*await self._catch_up([space], old_head, head), *kept_spaces))

            await self._update_head(add_space)
        return space.feature_space

    async def compact(self) -> None:
        """Replace snapshots and deltas with new snapshots. Tags, item numbers and the revision are kept."""
        await self._check_store_usage()
        async with hold_lease(self._store, _SNAPSHOT_LEASE_KEY):
            old_head, entries = await self._load_listed_entries()
            source = await self._builder.put_source(entries)
            spaces = [
                await self._builder.rebuild_space(space, entries, old_head, _ignore_progress)
                for space in old_head.spaces
            ]
            del entries

            async def replace_snapshots(head: CatalogHead) -> CatalogHead:
                kept_spaces = [space for space in spaces if head.find_space(space.feature_space)]
                return replace(
                    head,
                    source=(source, *_list_later_source(old_head, head)),
                    spaces=tuple(await self._catch_up(kept_spaces, old_head, head)),
                    snapshot_item_number=old_head.next_item_number,
                    changed_item_count=head.changed_item_count - old_head.changed_item_count,
                )

            await self._update_head(replace_snapshots)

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

    async def record_served_space(self, feature_space: bytes) -> None:
        """Keep `feature_space`, the space served before it and newer ones; drop the others."""

        async def drop_spaces(head: CatalogHead) -> CatalogHead:
            tags = [space.feature_space for space in head.spaces]
            if feature_space not in tags:
                return head
            next_index = tags.index(feature_space) + 1
            earlier_tags = head.served_feature_spaces or tags[next_index:]
            served = tuple(dict.fromkeys([feature_space, *earlier_tags]))[:2]
            kept_tags = {*tags[: next_index + 1], *served}
            spaces = tuple(space for space in head.spaces if space.feature_space in kept_tags)
            return replace(head, spaces=spaces, served_feature_spaces=served)

        await self._update_head(drop_spaces)

    async def start_epoch(self, epoch: int) -> None:
        """After a restore, continue above every revision of earlier epochs, whose pools devices replace."""

        async def raise_revision(head: CatalogHead) -> CatalogHead:
            revision = max(head.revision + 1, epoch << EPOCH_SHIFT)
            return replace(head, revision=revision, change_log=ChangeLog(revision))

        await self._update_head(raise_revision)

    async def _update_head(self, build_head: Callable[[CatalogHead], Awaitable[CatalogHead]]) -> CatalogHead:
        async with self._commit_lock, hold_lease(self._store, _COMMIT_LEASE_KEY):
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

    async def _check_store_usage(self) -> None:
        usage_fraction = await self._store.get_usage_fraction()
        if usage_fraction > _MAX_USAGE_FRACTION:
            raise CatalogError(
                f"the store is {usage_fraction:.0%} full, and a catalog snapshot needs it below "
                f"{_MAX_USAGE_FRACTION:.0%}; raise its quota"
            )

    async def _load_listed_entries(self) -> tuple[CatalogHead, list[SourceEntry]]:
        head = await self._require_head()
        entries = await self._builder.load_entries(head.source)
        return head, [entry for entry in entries.values() if entry.item]

    async def _catch_up(
        self, spaces: Sequence[Space], old_head: CatalogHead, head: CatalogHead
    ) -> list[Space]:
        """Apply to `spaces`, built from `old_head`, what was committed while they were being built."""
        entries = list((await self._builder.load_entries(_list_later_source(old_head, head))).values())
        return [await self._builder.apply_entries(space, entries, PoolChanges()) for space in spaces]

    async def _build_first_head(
        self, items: Sequence[CatalogItem], report_progress: ReportProgress
    ) -> CatalogHead:
        entries = await asyncio.to_thread(_number_items, items, 0)
        head = CatalogHead(
            revision=1,
            item_count=len(items),
            next_item_number=len(items),
            snapshot_item_number=len(items),
            source=(),
            spaces=(),
            change_log=ChangeLog(oldest_revision=1),
        )
        weights = encode_weights(create_initial_weights())
        space = await self._builder.create_space(entries, weights, head, report_progress)
        return replace(head, source=(await self._builder.put_source(entries),), spaces=(space,))

    async def _build_changed_head(
        self, head: CatalogHead, upserts: Sequence[CatalogItem], removed_item_ids: Iterable[str]
    ) -> CatalogHead:
        view = await self._builder.load_view(head.spaces[0])
        removals, updates, additions = await asyncio.to_thread(
            _create_entries, view, upserts, removed_item_ids, head.next_item_number
        )
        entries = removals + updates + additions
        if not entries:
            return head
        pool_changes = PoolChanges()
        spaces = [await self._builder.apply_entries(space, entries, pool_changes) for space in head.spaces]
        evicted, prices = pool_changes.evicted_item_numbers, pool_changes.price_changes
        change_entry = ChangeEntry(head.revision + 1, tuple(evicted), tuple(prices.values()))
        return replace(
            head,
            revision=change_entry.revision,
            item_count=head.item_count + len(additions) - len(removals),
            next_item_number=head.next_item_number + len(additions),
            changed_item_count=head.changed_item_count + len(entries),
            source=await self._builder.append_source(head.source, entries),
            spaces=tuple(spaces),
            change_log=head.change_log.append_entry(change_entry),
        )


def _list_later_source(old_head: CatalogHead, head: CatalogHead) -> list[BlobReference]:
    """Return deltas that hold every change since `old_head`, and possibly earlier ones."""
    if head.source[0] != old_head.source[0] or len(head.spaces) > len(old_head.spaces):
        raise CatalogError("another process rebuilt the catalog meanwhile; try again")
    return [blob for blob in head.source if blob not in old_head.source]


def _number_items(items: Sequence[CatalogItem], first_number: int) -> list[SourceEntry]:
    if first_number + len(items) > _MAX_ITEM_NUMBER:
        raise CatalogError(f"a cluster numbers at most {_MAX_ITEM_NUMBER} items in its lifetime")
    ordered = sorted(items, key=compute_numbering_key)
    return [SourceEntry(item.item_id, number, item) for number, item in enumerate(ordered, first_number)]


def _create_entries(
    view: SpaceView, upserts: Sequence[CatalogItem], removed_item_ids: Iterable[str], next_item_number: int
) -> tuple[list[SourceEntry], list[SourceEntry], list[SourceEntry]]:
    """Return the entries of removed, updated and added items. Removing an unlisted item does nothing."""
    removals = [
        SourceEntry(item_id, location[0], None)
        for item_id in removed_item_ids
        if (location := view.find_listed_item(compute_integer_key(item_id)))
    ]
    updates, added_items = [], []
    for item in upserts:
        if location := view.find_listed_item(compute_integer_key(item.item_id)):
            updates.append(SourceEntry(item.item_id, location[0], item))
        else:
            added_items.append(item)
    return removals, updates, _number_items(added_items, next_item_number)


def _find_differences(
    entries: dict[str, SourceEntry], items: Sequence[CatalogItem]
) -> tuple[list[CatalogItem], list[str]]:
    """Return the upserts and removals that turn `entries` into `items`. Consumes `entries`."""
    upserts = [item for item in items if not (entry := entries.pop(item.item_id, None)) or entry.item != item]
    return upserts, [entry.item_id for entry in entries.values() if entry.item]
