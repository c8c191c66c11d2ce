"""A large delta, which is encoded while other changes commit and then corrected for those that it meets."""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from splitrank.catalog import indexing
from splitrank.catalog.blobs import BlobReference
from splitrank.catalog.differences import count_listing_changes
from splitrank.catalog.head import CatalogHead
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.rebuilds import RebuildBase, ReportProgress, ignore_progress
from splitrank.catalog.revisions import SMALL_DELTA_BYTES, RevisionBuilder, mark_withdrawals, upgrade_format
from splitrank.catalog.segments import Segment, estimate_size, merge_segments
from splitrank.catalog.source import SourceEntry, encode_source
from splitrank.store.interface import Store


@dataclass(frozen=True, kw_only=True)
class PreparedDelta:
    builder: RevisionBuilder
    base: RebuildBase
    entries: dict[str, SourceEntry]
    segment: Segment
    source_blob: BlobReference | None  # None for a small one, which the commit merges with other deltas.
    listing_change: int

    async def append_revision(
        self,
        head: CatalogHead,
        current: Mapping[str, SourceEntry],
        conflicts: Mapping[str, CatalogItem | None],
    ) -> CatalogHead:
        """`conflicts` has the final state of each item that has changed since `base`, or None to remove it.

        `current` has the entries of those that `head` holds.
        """
        superseded = {item_id: self.entries[item_id] for item_id in conflicts if item_id in self.entries}
        corrected, next_number = [], head.next_item_number
        for item_id, item in conflicts.items():
            entry, base_entry = (
                current.get(item_id) or superseded.get(item_id),
                self.base.entries.get(item_id),
            )
            is_number_retired = (
                item_id not in current
                and entry
                and base_entry
                and entry.item_number == base_entry.item_number
            )
            if entry and not (item and is_number_retired):
                corrected.append(SourceEntry(item_id, entry.item_number, item))
            elif item:
                corrected.append(SourceEntry(item_id, next_number, item))
                next_number += 1
        corrected = [
            each for each in corrected if each.item_id in superseded or each != current.get(each.item_id)
        ]
        item_count = head.item_count + self.listing_change + count_listing_changes(current, corrected)
        item_count -= count_listing_changes(self.base.entries, superseded.values())
        head = replace(head, item_count=item_count, next_item_number=next_number)
        encoders = await self.builder.load_encoders(head)

        def correct_segment() -> Segment:
            # A row of such an item is that of this delta if it has one, and otherwise that of `head`.
            changes = [indexing.list_changes(old, corrected) for old in (superseded, current)]
            corrections = [indexing.index_changes(self.base.view, encoders, each) for each in changes]
            return merge_segments([self.segment, *corrections])

        if self.source_blob:
            unchanged = [entry for item_id, entry in self.entries.items() if item_id not in conflicts]
            head = await self.builder.bind_recalls(mark_withdrawals(head, unchanged), unchanged)
            head = replace(
                upgrade_format(head, self.entries.values()), source=(*head.source, self.source_blob)
            )
        segment = await asyncio.to_thread(correct_segment)
        others = (
            [] if self.source_blob else [each for key, each in self.entries.items() if key not in conflicts]
        )
        return await self.builder.append_revision(head, segment, others + corrected)


async def prepare_delta(
    store: Store,
    builder: RevisionBuilder,
    base: RebuildBase,
    entries: Sequence[SourceEntry],
    report_progress: ReportProgress = ignore_progress,
) -> PreparedDelta:
    """`base.entries` must have the stored entry of each of `entries`."""
    encoders = await builder.load_encoders(base.head)

    def encode_entries() -> tuple[Segment, bytes, int]:
        report_progress("Encoding items", 0.0)
        segment = indexing.index_changes(base.view, encoders, indexing.list_changes(base.entries, entries))
        return segment, encode_source(entries), count_listing_changes(base.entries, entries)

    segment, source, listing_change = await asyncio.to_thread(encode_entries)
    report_progress("Saving the catalog", 0.0)
    await builder.blobs.wait_for_space([len(source), estimate_size(segment)])
    return PreparedDelta(
        builder=builder,
        base=base,
        entries={entry.item_id: entry for entry in entries},
        segment=segment,
        source_blob=await builder.blobs.put_blob(source) if len(source) >= SMALL_DELTA_BYTES else None,
        listing_change=listing_change,
    )
