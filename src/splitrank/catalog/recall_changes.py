"""Starting and lifting recalls. Concurrent requests share a commit, and one scan for their SKUs.

The SKU index cannot replace the scan: two products of one SKU may share a row there.
"""

import asyncio
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from splitrank.catalog.blobs import MissingBlobError
from splitrank.catalog.change_queue import ChangeQueue
from splitrank.catalog.changes import ChangeWriter
from splitrank.catalog.committer import Committer
from splitrank.catalog.differences import Change, ChangeResult, Differences, RecallResult
from splitrank.catalog.head import CatalogHead
from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.item import CatalogError
from splitrank.catalog.rebuilds import Rebuilder
from splitrank.catalog.recalls import ItemFinder
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.source import SourceEntry, find_entries
from splitrank.catalog.validation import clean_item_id
from splitrank.store.interface import Store

MAX_RECALL_COUNT = 100_000


def _create_result(
    result: ChangeResult,
    item_ids_by_name: Mapping[str, Sequence[str]],
    stored: Mapping[str, SourceEntry],
    *,
    is_recalled: bool,
) -> RecallResult:
    item_ids = dict.fromkeys(each for ids in item_ids_by_name.values() for each in ids if each in stored)
    hidden_ids = [each for each in item_ids if (item := stored[each].item) and item.is_recalled]
    result = replace(
        result,
        unknown_item_ids=[name for name, ids in item_ids_by_name.items() if stored.keys().isdisjoint(ids)],
        recalled_item_ids=hidden_ids,
    )
    exempt_ids = sorted(item_ids.keys() - hidden_ids) if is_recalled else []
    return RecallResult(**msgspec.structs.asdict(result), exempt_item_ids=exempt_ids)


class RecallWriter:
    def __init__(
        self,
        store: Store,
        builder: RevisionBuilder,
        committer: Committer,
        rebuilder: Rebuilder,
        changes: ChangeWriter,
    ) -> None:
        self._builder = builder
        self._committer = committer
        self._rebuilder = rebuilder
        self._changes = changes
        self._queues = {
            is_recalled: ChangeQueue(store, partial(self._commit_requests, is_recalled=is_recalled))
            for is_recalled in (False, True)
        }

    async def list_recalls(self) -> list[str]:
        _, head = await self._committer.require_head()
        return sorted((await self._builder.load_recalls(head)).by_name)

    async def set_recalls(self, item_ids: Iterable[str], *, is_recalled: bool) -> RecallResult:
        """Start or lift recalls, by item identifier or SKU. They also apply to items that are added later."""
        result = await self._queues[is_recalled].submit_change(Change((), [*map(clean_item_id, item_ids)]))
        assert isinstance(result, RecallResult)
        return result

    async def _commit_requests(self, requests: Sequence[Change], *, is_recalled: bool) -> list[RecallResult]:
        skus = {name: normalize_sku(name) or name for each in requests for name in each.refreshed_item_ids}
        builder, finder = self._builder, ItemFinder([*skus, *skus.values()])
        results: list[RecallResult] = []

        async def change_recalls(head: CatalogHead) -> CatalogHead:
            old, entries = await builder.load_recalls(head), await builder.find_items(head, finder)
            # Unless a name is an `item_id`, it also stands for the SKU as that is stored.
            aliases = {name: name if name in entries else sku for name, sku in skus.items()}
            names = dict.fromkeys([*aliases, *aliases.values()])
            new = old.add_names(names, entries) if is_recalled else old.remove_names(names)
            if (count := len(new.by_name)) > MAX_RECALL_COUNT:
                raise CatalogError(f"a catalog has at most {MAX_RECALL_COUNT} recalls, got {count}")
            if new.by_name != old.by_name:
                head = await builder.save_recalls(head, new)
            matched_ids = old.match_items(names, entries)
            matches = [
                {name: [*matched_ids[name], *matched_ids[aliases[name]]] for name in each.refreshed_item_ids}
                for each in requests
            ]
            refreshes = [Change((), _join_lists(each.values())) for each in matches]
            head, outcomes = await self._changes.append_changes(head, refreshes)
            tables = await builder.load_tables(head.source)
            stored = await asyncio.to_thread(find_entries, tables, _join_lists(matched_ids.values()))
            results.clear()
            for outcome, each in zip(outcomes, matches, strict=True):
                if not isinstance(outcome, Differences):
                    raise outcome
                result = outcome.create_result(head.revision)
                results.append(_create_result(result, each, stored, is_recalled=is_recalled))
            return head

        head = await self._rebuilder.migrate()
        with suppress(MissingBlobError):  # Other commits then wait only for the scan of later blobs.
            await builder.find_items(head, finder)
        await self._committer.commit_next_head(change_recalls)
        return results


def _join_lists(lists: Iterable[Sequence[str]]) -> Collection[str]:
    return dict.fromkeys(item_id for each in lists for item_id in each)
