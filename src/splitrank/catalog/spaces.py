"""Adding feature spaces, and dropping those that no version needs."""

import asyncio
from collections.abc import Mapping
from functools import partial
from itertools import compress

import numpy as np
from msgspec.structs import replace

from splitrank.catalog import indexing
from splitrank.catalog.committer import Committer
from splitrank.catalog.head import CatalogHead, read_served_space
from splitrank.catalog.rebuilds import (
    RebuildBase,
    Rebuilder,
    ReportProgress,
    exclude_priors,
    ignore_progress,
)
from splitrank.catalog.revisions import SMALL_DELTA_BYTES, RevisionBuilder
from splitrank.catalog.segments import (
    Segment,
    merge_segments,
)
from splitrank.catalog.shop_vectors import index_sketches
from splitrank.catalog.source import Descriptions, SourceEntry, apply_descriptions, apply_entries
from splitrank.catalog.view import SKETCHES
from splitrank.store.interface import Store


class SpaceWriter:
    def __init__(
        self, store: Store, builder: RevisionBuilder, committer: Committer, rebuilder: Rebuilder
    ) -> None:
        self._store = store
        self._builder = builder
        self._committer = committer
        self._rebuilder = rebuilder

    async def reencode(self, report_progress: ReportProgress | None = None) -> bytes:
        """Add a feature space, which later changes keep current, and return its tag."""
        report_progress = report_progress or ignore_progress
        descriptions: Descriptions = {}
        async with self._rebuilder.read_catalog(partial(apply_descriptions, descriptions)) as (head, view):
            # A commit repeats only the entries of small deltas, so the others are not needed to find changes.
            small_deltas = [blob for blob in head.source[1:] if blob.size < SMALL_DELTA_BYTES]
            entries = apply_entries({}, (await self._builder.load_entries(small_deltas)).values())
            items = [item for _, item in descriptions.values()]
            space, encoder = await self._rebuilder.fit_space(items, report_progress)
            index_vectors = partial(indexing.index_vectors, space.feature_space, encoder)

            def index_space() -> Segment:
                report_progress("Encoding items", 0.0)
                numbers = np.fromiter((number for number, _ in descriptions.values()), np.uint32)
                vectors = indexing.index_item_vectors(space.feature_space, encoder, numbers, items)
                # Catalogs of release 0.4.0 have no sketches.
                missing = [pair for pair in descriptions.values() if pair[1].vector]
                is_missing = ~np.isin([number for number, _ in missing], view.get_chain(SKETCHES).list_keys())
                missing = list(compress(missing, is_missing))
                vectors |= index_sketches([number for number, _ in missing], [item for _, item in missing])
                return vectors | indexing.index_typical_prices(view, encoder)

            base, segment = RebuildBase(head, view, entries), await asyncio.to_thread(index_space)

            async def add_space(head: CatalogHead, later: Mapping[str, SourceEntry]) -> CatalogHead:
                changed = [entry for entry in later.values() if SKETCHES in segment]
                sketches = index_sketches(
                    [each.item_number for each in changed], [each.item for each in changed]
                )
                rows = merge_segments(
                    [exclude_priors(segment, later), index_vectors(later.values()), sketches]
                )
                head = await self._update_served_spaces(await self._builder.append_revision(head, rows))
                kept_tags = {*head.served_feature_spaces, *head.feature_spaces[:2]}
                return replace(
                    head, spaces=(space, *(s for s in head.spaces if s.feature_space in kept_tags))
                )

            await self._rebuilder.commit_rebuild(base, add_space)
        return space.feature_space

    async def record_served_space(self) -> None:
        """Keep the latest version's space, the space served before it and newer ones; drop the others."""
        await self._rebuilder.migrate()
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
