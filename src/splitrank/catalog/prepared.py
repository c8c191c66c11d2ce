"""A large delta, which is encoded while other changes commit and then corrected for those that it meets."""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from splitrank.catalog import indexing
from splitrank.catalog.blobs import BlobReference
from splitrank.catalog.differences import count_listing_changes
from splitrank.catalog.encoder import ItemEncoder
from splitrank.catalog.head import CatalogHead, raise_format
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.revisions import (
    SMALL_DELTA_BYTES,
    RevisionBuilder,
    mark_withdrawal,
    upgrade_format,
)
from splitrank.catalog.segments import Segment, estimate_size, merge_segments
from splitrank.catalog.shop_vectors import check_embedding_versions
from splitrank.catalog.source import (
    SourceEntry,
    SourceTable,
    create_source_table,
    find_last_entries,
    join_source_tables,
)
from splitrank.catalog.view import CatalogView
from splitrank.catalog.withdrawals import has_withdrawal


@dataclass(frozen=True, kw_only=True)
class EncodedDelta:
    """Changed entries, with what a commit must know about them without decoding them."""

    source: SourceTable
    segment: Segment
    listing_change: int
    format_version: int  # That the head needs for them.
    has_withdrawal: bool
    recalled: list[SourceEntry]


def encode_delta(
    head: CatalogHead,
    view: CatalogView,
    encoders: Mapping[bytes, ItemEncoder],
    stored: Mapping[str, SourceEntry],
    entries: Sequence[SourceEntry],
) -> EncodedDelta:
    """`stored` must have the stored entry of each of `entries`."""
    return EncodedDelta(
        source=create_source_table(entries),
        segment=indexing.index_changes(view, encoders, indexing.list_changes(stored, entries)),
        listing_change=count_listing_changes(stored, entries),
        format_version=upgrade_format(head, entries).format_version,
        has_withdrawal=has_withdrawal(stored, entries),
        recalled=[entry for entry in entries if entry.item and entry.item.is_recalled],
    )


def join_deltas(deltas: Sequence[EncodedDelta]) -> EncodedDelta:
    """`deltas` have different items."""
    return EncodedDelta(
        source=join_source_tables([each.source for each in deltas]),
        segment=merge_segments(each.segment for each in deltas),
        listing_change=sum(each.listing_change for each in deltas),
        format_version=max(each.format_version for each in deltas),
        has_withdrawal=any(each.has_withdrawal for each in deltas),
        recalled=[entry for each in deltas for entry in each.recalled],
    )


@dataclass(frozen=True, kw_only=True)
class PreparedDelta:
    builder: RevisionBuilder
    base_view: CatalogView
    encoded: EncodedDelta
    source_blob: BlobReference | None  # None for a small one, which the commit merges with other deltas.

    async def append_revision(
        self,
        head: CatalogHead,
        base: Mapping[str, SourceEntry],
        current: Mapping[str, SourceEntry],
        conflicts: Mapping[str, CatalogItem | None],
    ) -> CatalogHead:
        """`conflicts` has the final state of each item that has changed meanwhile, or None to remove it.

        `base` has the entries of those that `base_view` holds, and `current` of those that `head` holds.
        """
        encoded = self.encoded
        superseded = await asyncio.to_thread(find_last_entries, [encoded.source], conflicts)
        corrected, next_number = [], head.next_item_number
        for item_id, item in conflicts.items():
            entry, base_entry = current.get(item_id) or superseded.get(item_id), base.get(item_id)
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
        item_count = head.item_count + encoded.listing_change + count_listing_changes(current, corrected)
        item_count -= count_listing_changes(base, superseded.values())
        head = replace(head, item_count=item_count, next_item_number=next_number)
        encoders, view = await self.builder.load_encoders(head), await self.builder.load_view(head)

        def correct_segment() -> Segment:
            # A row of such an item is that of this delta if it has one, and otherwise that of `head`.
            changes = [indexing.list_changes(old, corrected) for old in (superseded, current)]
            corrections = [indexing.index_changes(self.base_view, encoders, each) for each in changes]
            segment = merge_segments([encoded.segment, *corrections])
            check_embedding_versions(view, segment)
            return segment

        segment = await asyncio.to_thread(correct_segment)
        if self.source_blob:
            recalled = [entry for entry in encoded.recalled if entry.item_id not in conflicts]
            head = await self.builder.bind_recalls(head, recalled)
            head = replace(
                raise_format(head, encoded.format_version), source=(*head.source, self.source_blob)
            )
        else:
            corrected[:0] = (each for each in encoded.source.read_entries() if each.item_id not in conflicts)
        head = mark_withdrawal(head, encoded.has_withdrawal)
        return await self.builder.append_revision(head, segment, corrected, current)


async def upload_delta(
    builder: RevisionBuilder, base_view: CatalogView, encoded: EncodedDelta
) -> PreparedDelta:
    source = await asyncio.to_thread(msgspec.msgpack.encode, encoded.source)
    await builder.blobs.wait_for_space([len(source), estimate_size(encoded.segment)])
    blob = await builder.blobs.put_blob(source) if len(source) >= SMALL_DELTA_BYTES else None
    return PreparedDelta(builder=builder, base_view=base_view, encoded=encoded, source_blob=blob)
