"""Committing what is derived from the items: libraries, pages and the range of new items."""

import asyncio
import math
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from splitrank.catalog.category_codes import CATEGORY_CODES, index_missing_category_codes
from splitrank.catalog.committer import Committer
from splitrank.catalog.head import CatalogHead
from splitrank.catalog.pages import plan_pages
from splitrank.catalog.plans import list_plan_regions, plan_libraries, repair_libraries
from splitrank.catalog.rebuilds import (
    RebuildBase,
    Rebuilder,
)
from splitrank.catalog.related_items import relate_items
from splitrank.catalog.returning_items import renumber_relations
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.catalog.segments import PENDING_REVISION, Segment, assign_revision, create_table, estimate_size
from splitrank.catalog.view import (
    AVAILABILITIES,
    ITEMS,
    OFFSET_DTYPE,
    PAIRS,
    PLANS,
    POPULARITY_OFFSETS,
    PRIORS,
    RELATED,
    RETIREMENTS,
    CatalogView,
)
from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.model.weights import Weights
from splitrank.store.compatibility import ClusterFormat, read_cluster_format
from splitrank.store.interface import Store
from splitrank.store.quota import allow_reserved_space

_MAX_ATTEMPT_COUNT = 3
_MAX_BATCH_COST = 3_000_000  # In items times plans. Repairs wait for one batch.
_MAX_REPAIR_DUTY_CYCLE = 1 / 3


class Planner:
    def __init__(
        self, store: Store, builder: RevisionBuilder, committer: Committer, rebuilder: Rebuilder
    ) -> None:
        self._store = store
        self._builder = builder
        self._committer = committer
        self._rebuilder = rebuilder
        self._repaired_revision, self._repair_due_at = 0, -math.inf

    async def plan_libraries(self, swap_count: int = 0, stock_revision: int = 0) -> CatalogHead | None:
        """See `plans.plan_libraries`. Return None if concurrent commits invalidated every attempt."""
        is_upgraded = await read_cluster_format(self._store) >= ClusterFormat.RELEASE_0_3
        await self._append_plans(
            lambda view, revision: assign_revision(index_missing_category_codes(view), revision)
        )
        base_head, view = await self._rebuilder.load_view()
        regions = await asyncio.to_thread(list_plan_regions, view)
        batch_size, head = max(_MAX_BATCH_COST // max(base_head.item_count, 1), 1), None
        for start in range(0, len(regions), batch_size):
            if len(regions) > batch_size:
                await self.repair_libraries()
            plan_batch = partial(
                plan_libraries,
                swap_count=swap_count,
                stock_revision=stock_revision,
                allows_retirement=is_upgraded,
                selected_regions=regions[start : start + batch_size] if len(regions) > batch_size else None,
            )
            if not (head := await self._append_plans(plan_batch)):
                return None
        return head

    async def repair_libraries(self) -> None:
        """See `plans.repair_libraries`. It does nothing if the items are unchanged, or it ran just now."""
        start_time = get_monotonic_time()
        revision = (await self._rebuilder.load_view())[1].get_max_revision(AVAILABILITIES, ITEMS, PRIORS)
        if revision != self._repaired_revision and start_time >= self._repair_due_at:
            if await self._append_plans(repair_libraries):
                self._repaired_revision = revision
            self._repair_due_at = start_time + (get_monotonic_time() - start_time) / _MAX_REPAIR_DUTY_CYCLE

    async def relate_items(self, *, is_exact: bool = False) -> CatalogHead:
        """See `related_items.relate_items`."""
        await self.renumber_relations()
        base_head, base_view = await self._rebuilder.load_view()
        segment = await asyncio.to_thread(relate_items, base_view, PENDING_REVISION, is_exact=is_exact)
        if segment:
            await self._builder.blobs.wait_for_space([estimate_size(segment)])
        head = await self._append_segment(base_head, base_view, segment, (PAIRS,))
        return head or (await self._committer.require_head())[1]

    async def renumber_relations(self) -> None:
        """It is a rebuild, because an import of relations writes only the rows that differ from its base."""

        async def append_rows(head: CatalogHead, _: object) -> CatalogHead:
            segment = await asyncio.to_thread(renumber_relations, await self._builder.load_view(head))
            return await self._builder.append_revision(head, segment) if segment else head

        if segment := await asyncio.to_thread(renumber_relations, (await self._rebuilder.load_view())[1]):
            await self._builder.blobs.wait_for_space([estimate_size(segment)])
            async with self._rebuilder.hold_rebuild_lease():
                await self._rebuilder.commit_rebuild(
                    RebuildBase(*await self._rebuilder.load_view(), {}), append_rows
                )

    async def apply_model(self, feature_space: bytes, weights: Weights) -> None:
        """Plan the pages for the current libraries and the model with `weights`."""

        def create_pages(view: CatalogView, revision: int) -> Segment:
            return assign_revision(
                plan_pages(view, feature_space, weights, sorted(view.planned_regions)), revision
            )

        await self._append_plans(create_pages)

    async def clear_popularity_offsets(self) -> None:
        """Set the offsets of release 0.2.0 to 0 in a new revision, so that devices drop them too."""

        def create_zeros(view: CatalogView, revision: int) -> Segment:
            chain = view.get_chain(POPULARITY_OFFSETS)
            keys = chain.list_keys()
            keys = keys[chain.get_rows(keys, OFFSET_DTYPE)["popularity_offset"] != 0]
            table = create_table(keys, np.zeros(len(keys), OFFSET_DTYPE))
            return assign_revision({POPULARITY_OFFSETS: table}, revision)

        await self._append_plans(create_zeros)

    async def start_new_item_period(self) -> None:
        started_at = (await self._rebuilder.migrate()).new_item_period_start

        async def advance_numbers(head: CatalogHead) -> CatalogHead:
            if head.new_item_period_start != started_at:
                return head
            numbers = head.new_item_numbers[1], head.next_item_number
            return replace(head, new_item_numbers=numbers, new_item_period_start=get_unix_time())

        await self._committer.update_head(advance_numbers)

    async def _append_plans(
        self, create_segment: Callable[[CatalogView, int], Segment]
    ) -> CatalogHead | None:
        """A plan stays valid through changes of items. It is redone if plans or related items changed."""
        input_names = PLANS, RETIREMENTS, RELATED
        for _ in range(_MAX_ATTEMPT_COUNT):
            base_head, base_view = await self._rebuilder.load_view()
            segment = await asyncio.to_thread(create_segment, base_view, PENDING_REVISION)
            with allow_reserved_space():  # The slots of removed items must be reassigned in a full store too.
                if head := await self._append_segment(base_head, base_view, segment, input_names):
                    return head
        return None

    async def _append_segment(
        self, base_head: CatalogHead, base_view: CatalogView, segment: Segment, input_names: tuple[str, ...]
    ) -> CatalogHead | None:
        """Discard `segment` and return None if the tables `input_names` have changed since `base_view`."""
        is_discarded = False

        async def append_segment(head: CatalogHead) -> CatalogHead:
            nonlocal is_discarded
            revisions = {
                view.get_max_revision(*input_names)
                for view in (base_view, await self._builder.load_view(head))
            }
            if is_discarded := len(revisions) > 1 or head.catalog_id != base_head.catalog_id:
                return head
            head = replace(
                head,
                revision=head.revision
                + any(
                    name.startswith((PLANS, RELATED, RETIREMENTS, PRIORS, CATEGORY_CODES)) for name in segment
                ),
            )
            return await self._builder.append_segment(head, assign_revision(segment, head.revision))

        head = await self._committer.update_head(append_segment) if segment else base_head
        return None if is_discarded else head
