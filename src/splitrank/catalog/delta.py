"""Building the delta that applies item changes to one feature space's index."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np

from splitrank.catalog.encoder import ItemEncoder
from splitrank.catalog.grouping import (
    MAX_GROUP_SIZE,
    compute_integer_key,
    create_group,
    get_display_fields,
)
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.pages import repair_pages
from splitrank.catalog.segments import REMOVED_GROUP_ID, EncodedGroup, Location, Segment, create_segment
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.view import SpaceView
from splitrank.model.weights import Weights
from splitrank.protocol.groups import DisplayFields
from splitrank.protocol.items import ITEM_DTYPE
from splitrank.protocol.messages import PriceChange

_Member = tuple[np.void, DisplayFields]


@dataclass(slots=True)
class PoolChanges:
    """What a delta requires of devices that hold its items."""

    evicted_item_numbers: set[int] = field(default_factory=set)
    price_changes: dict[int, PriceChange] = field(default_factory=dict)


def build_delta(
    view: SpaceView,
    encoder: ItemEncoder,
    weights: Weights,
    entries: Sequence[SourceEntry],
    pool_changes: PoolChanges,
) -> Segment:
    """Return the delta that brings `view` to the state in `entries`, and add to `pool_changes`."""
    builder = _DeltaBuilder(view, pool_changes)
    upserts = [entry for entry in entries if entry.item]
    records = encoder.encode_items([entry.item for entry in upserts if entry.item])
    records["item_number"] = [entry.item_number for entry in upserts]
    new_records = {entry.item_id: record for entry, record in zip(upserts, records, strict=True)}
    additions: list[tuple[CatalogItem, np.void]] = []
    entries_by_group = defaultdict(list)
    for entry in entries:
        if location := view.find_listed_item(compute_integer_key(entry.item_id)):
            entries_by_group[location[1]].append(entry)
        elif entry.item:
            additions.append((entry.item, new_records[entry.item_id]))
    for group_id, group_entries in entries_by_group.items():
        additions += builder.update_group(group_id, group_entries, new_records)
    builder.add_items(additions)

    segment = create_segment(
        region_sets=list(builder.region_set_ids)[len(view.region_sets) :],
        groups=builder.groups,
        item_keys=list(builder.locations),
        locations=list(builder.locations.values()),
    )
    pages = repair_pages(SpaceView([*view.segments, segment]), weights, builder.changed_item_numbers)
    return msgspec.structs.replace(segment, pages=pages)


class _DeltaBuilder:
    def __init__(self, view: SpaceView, pool_changes: PoolChanges) -> None:
        self._view = view
        self._pool_changes = pool_changes
        self.region_set_ids = {region_set: index for index, region_set in enumerate(view.region_sets)}
        self.groups: dict[int, EncodedGroup] = {}
        self.locations: dict[int, Location] = {}
        self.changed_item_numbers: list[int] = []

    def update_group(
        self, group_id: int, entries: Sequence[SourceEntry], new_records: dict[str, np.void]
    ) -> list[tuple[CatalogItem, np.void]]:
        """Apply `entries` to the group that holds their items. Return the items that need another group."""
        members = self._read_members(group_id)
        region_set_id = self._view.get_group(group_id)[1]
        moved_items = []
        for entry in entries:
            if entry.item_id not in members:
                raise CatalogError(f"item_id {entry.item_id!r} has the 64-bit key of another item; rename it")
            old_record, old_display = members[entry.item_id]
            item_number = int(old_record["item_number"])
            self.changed_item_numbers.append(item_number)
            item = entry.item
            if (
                item
                and (entry.item_number, item.category) == (item_number, old_display.category)
                and self._get_region_set_id(item) == region_set_id
            ):
                members[entry.item_id] = new_records[entry.item_id], get_display_fields(item)
                self._record_pool_change((old_record, old_display), members[entry.item_id])
                continue
            del members[entry.item_id]
            self._pool_changes.evicted_item_numbers.add(item_number)
            self.locations[compute_integer_key(entry.item_id)] = item_number, REMOVED_GROUP_ID, 0, 0
            if item:
                moved_items.append((item, new_records[entry.item_id]))
        self._write_group(group_id, region_set_id, list(members.values()))
        return moved_items

    def add_items(self, additions: Sequence[tuple[CatalogItem, np.void]]) -> None:
        """Append items to the groups of new items. A trickle of additions fills the last group first."""
        members_by_region_set: dict[int, list[_Member]] = defaultdict(list)
        for item, record in additions:
            members_by_region_set[self._get_region_set_id(item)].append((record, get_display_fields(item)))
        view = self._view
        next_group_id = view.group_count
        recent_group_ids = range(max(view.layout.first_new_group_id, next_group_id - 256), next_group_id)
        last_group_ids = {view.get_group(group_id)[1]: group_id for group_id in recent_group_ids}
        for region_set_id, members in members_by_region_set.items():
            group_ids = []
            last_group_id = last_group_ids.get(region_set_id)
            if last_group_id is not None and last_group_id not in self.groups:
                group_ids.append(last_group_id)
                members[:0] = self._read_members(last_group_id).values()
            for start in range(0, len(members), MAX_GROUP_SIZE):
                group_id = group_ids.pop() if group_ids else next_group_id
                next_group_id = max(next_group_id, group_id + 1)
                group_members = members[start : start + MAX_GROUP_SIZE]
                self._write_group(group_id, region_set_id, group_members)
                for record, display in group_members:
                    related_range = view.layout.related_ranges.get(int(record["category"]), (group_id, 1))
                    location = int(record["item_number"]), group_id, *related_range
                    self.locations[compute_integer_key(display.item_id)] = location

    def _get_region_set_id(self, item: CatalogItem) -> int:
        return self.region_set_ids.setdefault(tuple(sorted(item.regions)), len(self.region_set_ids))

    def _read_members(self, group_id: int) -> dict[str, _Member]:
        records, displays = self._view.decode_group(group_id)
        return {display.item_id: (record, display) for record, display in zip(records, displays, strict=True)}

    def _write_group(self, group_id: int, region_set_id: int, members: Sequence[_Member]) -> None:
        records = np.frombuffer(b"".join(record.data for record, _ in members), ITEM_DTYPE)
        displays = [display for _, display in members]
        self.groups[group_id] = create_group(self._view.layout, records, displays, region_set_id)

    def _record_pool_change(self, old_member: _Member, new_member: _Member) -> None:
        """A pooled copy stays usable after a change of price, which devices apply, or of sales rank."""
        (old_record, old_display), (record, display) = old_member, new_member
        item_number = int(record["item_number"])
        if display._replace(price=old_display.price) != old_display or (
            record["vector"].tobytes() != old_record["vector"].tobytes()
        ):
            self._pool_changes.evicted_item_numbers.add(item_number)
        elif display.price != old_display.price:
            change = PriceChange(item_number, int(record["price_bucket"]), display.price)
            self._pool_changes.price_changes[item_number] = change
