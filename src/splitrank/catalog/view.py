"""The index at one revision: its tables, and how regional rows override default ones.

What changes independently has a table of its own, so a change writes and resends only that.
"""

from collections.abc import Collection, Sequence
from enum import IntEnum
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.segments import Segment, TableChain, create_table, group_tables, merge_segments
from splitrank.protocol.items import ITEM_DTYPE, NO_ITEM_NUMBER, ItemArray
from splitrank.protocol.messages import MAX_EARLIER_WITHDRAWAL_COUNT, MAX_WITHDRAWAL_COUNT
from splitrank.protocol.tables import MAX_RELATED_COUNT, PRIOR_DTYPE

DEFAULT_REGION = ""  # Stands for every region that has no row of its own.

# Tables by item number. A region or a feature space follows a name that ends in a slash.
ITEMS = "items"  # A row's content is the compressed display fields. It is also rewritten with the vectors.
PRIORS = "priors"
POPULARITY_OFFSETS = "priors/offsets"  # Written by release 0.2.0, and added to the popularity in PRIORS.
PRICES = "prices/"
SCHEDULES = "schedules/"  # The content is the price schedule of the row in PRICES, which changes with it.
AVAILABILITIES = "availabilities/"
EXPIRATIONS = "expirations"  # The next date at which the item, an offer or a variant changes; 0 for none.
PASSED_DATES = EXPIRATIONS + "/passed"  # Likewise the last such date before the item's write.
VECTORS = "vectors/"
SKETCHES = "sketches"  # The content follows from the shop's own vector; see shop_vectors.py.
RELATED = "related/"  # From orders, views and titles, unless SUPPLIED overrides it as a region would.
SUPPLIED = "supplied"
PAIRS = "pairs/"  # By source: what related_items.py derives RELATED from.
# If a row has the revision of the item's in ITEMS, only the end of the display changed since `base_revision`.
EDITS = "edits"
LOST_RELATIVES = "lost_relatives"  # Without columns. Rewritten when a related item leaves a library.
REMOVALS = "removals"  # The item key that the number had, for returning_items.py.
# Other tables.
KEYS = "keys"  # By the item key that tokens carry.
SKUS = "skus"  # Likewise; see sku_index.py.
PLANS = "plans/"  # By slot.
RETIREMENTS = "retirements/"  # One row, set while the region has returned from its own plan to the default.
PAGES = "pages/"  # One row, whose content is a PageSets.
DICTIONARY = "dictionary"  # One row, whose content is the display dictionary.
HELD_OUT = "held_out/"  # One row for each source, whose content is its held-out sequences.
# One row, which `compact_segments` writes. Its key is no item's, so a compaction of release 0.4.0 deletes it.
COMPACTION = "compaction"
APPENDS = "appends/"  # Likewise, with the digests of appends.py.
SINGLE_KEY = np.zeros(1, np.uint32)


def _select_fields(*names: str) -> np.dtype[np.void]:
    return np.dtype([(name, ITEM_DTYPE[name]) for name in names])


DESCRIPTION_DTYPE = _select_fields("category", "department", "brand", "identifier_code")
KEY_DTYPE = _select_fields("item_number", "category")
PLAN_DTYPE = _select_fields("item_number")
VECTOR_DTYPE = _select_fields("vector")
OFFSET_DTYPE = np.dtype([("popularity_offset", "i1")])
EXPIRATION_DTYPE = np.dtype([("time", "<u4")])
REVISION_DTYPE = np.dtype([("revision", "<u8")])
# The last revision that was merged, and the last one of a removal that was dropped.
COMPACTION_DTYPE = np.dtype([*REVISION_DTYPE.descr, ("dropped_revision", "<u8")])
EDIT_DTYPE = np.dtype([("base_revision", "<u8"), ("kept_length", "<u2")])
# A regional row without `is_set` records that the default applies again.
OVERRIDE_DTYPE = np.dtype([("is_set", "?")])
SKU_DTYPE = np.dtype([("is_set", "?"), ("item_number", "<u4")])
PRICE_BUCKET_DTYPE = np.dtype([("is_set", "?"), ("price_bucket", "u1")])
PRICE_DTYPE = np.dtype(
    [
        *PRICE_BUCKET_DTYPE.descr,
        *[("price", "S19"), ("currency", "S3"), ("sale_price", "S19"), ("start", "<u4"), ("end", "<u4")],
    ]
)
AVAILABILITY_DTYPE = np.dtype([("is_set", "?"), ("availability", "u1")])
# Each is an item number plus 1, and 0 pads the list.
RELATED_DTYPE = np.dtype([("is_set", "?"), ("references", "<u4", (MAX_RELATED_COUNT,))])
MAX_PAIR_COUNT = 16  # For each item and source.
COUNT_DTYPE = np.dtype([("sequence_count", "<u4")])
PAIR_DTYPE = np.dtype(
    [*COUNT_DTYPE.descr, ("references", "<u4", (MAX_PAIR_COUNT,)), ("weights", "<u4", (MAX_PAIR_COUNT,))]
)
IMPORTED_RELATIONS = {
    PAIRS + "views": PAIR_DTYPE,
    PAIRS + "orders": PAIR_DTYPE,
    RELATED + SUPPLIED: RELATED_DTYPE,
}

ItemNumbers = NDArray[np.unsignedinteger]
_EMPTY_CHAIN = TableChain()


class Availability(IntEnum):
    HIDDEN = 0  # Removed, or restricted to other regions. None of its fields is sent.
    OUT_OF_STOCK = 1
    AVAILABLE = 2


class CatalogView:
    """Immutable, so any thread may read it."""

    def __init__(self, segments: Sequence[Segment]) -> None:
        self.segments = segments
        self._chains = {name: TableChain(tables) for name, tables in group_tables(segments).items()}

    def get_chain(self, name: str) -> TableChain:
        return self._chains.get(name, _EMPTY_CHAIN)

    def list_suffixes(self, prefix: str) -> set[str]:
        return {name.removeprefix(prefix) for name in self._chains if name.startswith(prefix)}

    def get_max_revision(self, *prefixes: str) -> int:
        return max(
            (chain.max_revision for name, chain in self._chains.items() if name.startswith(prefixes)),
            default=0,
        )

    @cached_property
    def named_regions(self) -> set[str]:
        """Includes those that no item uses any more, whose devices must learn that the defaults apply."""
        return set().union(*map(self.list_suffixes, (PRICES, AVAILABILITIES, PLANS, RETIREMENTS))) - {
            DEFAULT_REGION
        }

    @cached_property
    def planned_regions(self) -> set[str]:
        """Those that have a plan of their own."""
        return {
            region
            for region in self.list_suffixes(PLANS)
            if not len(self.list_overrides(RETIREMENTS + region))
        }

    @cached_property
    def dropped_removal_revision(self) -> int:
        """AVAILABILITIES has a row for every removal after this revision."""
        if row := self.get_chain(COMPACTION).read_row(NO_ITEM_NUMBER, "dropped_revision"):
            return int(row[0])
        if not (table := self.segments[0].get(AVAILABILITIES)):
            return 0
        # Release 0.4.0 kept the removals that a response could list, and the one before them.
        revisions = np.sort(table.columns["revision"][table.columns["availability"] == Availability.HIDDEN])
        return int(revisions[:-MAX_WITHDRAWAL_COUNT].max(initial=0))

    def list_overrides(self, name: str) -> ItemNumbers:
        """Return the keys whose newest row in a regional table is set."""
        chain = self.get_chain(name)
        keys = [table.keys[table.columns["is_set"] > 0] for table in chain.tables]
        unique_keys: ItemNumbers = np.unique(np.concatenate([SINGLE_KEY[:0], *keys]), return_counts=True)[0]
        return unique_keys.compress(chain.get_rows(unique_keys, OVERRIDE_DTYPE)["is_set"])

    def list_used_regions(self) -> set[str]:
        return {
            region
            for region in self.named_regions
            if any(len(self.list_overrides(prefix + region)) for prefix in (PRICES, AVAILABILITIES))
        }

    @cached_property
    def display_dictionary(self) -> bytes:
        return self.get_chain(DICTIONARY).get_contents(SINGLE_KEY)[0]

    def get_regional_rows(
        self, prefix: str, region: str, item_numbers: ItemNumbers, dtype: np.dtype[np.void]
    ) -> NDArray[np.void]:
        rows = self.get_chain(prefix).get_rows(item_numbers, dtype)
        if region and prefix + region in self._chains:
            overrides = self._chains[prefix + region].get_rows(item_numbers, dtype)
            rows[overrides["is_set"]] = overrides[overrides["is_set"]]
        return rows

    def get_price_schedules(self, region: str, item_numbers: ItemNumbers) -> list[str] | None:
        """Return None if none of the items has one."""
        if SCHEDULES not in self._chains:
            return None
        schedules = self._chains[SCHEDULES].get_contents(item_numbers)
        if region and (chain := self._chains.get(SCHEDULES + region)):
            indexes = np.flatnonzero(chain.get_rows(item_numbers, OVERRIDE_DTYPE)["is_set"])
            for index, each in zip(indexes.tolist(), chain.get_contents(item_numbers[indexes]), strict=True):
                schedules[index] = each
        return [each.decode() for each in schedules] if any(schedules) else None

    def find_first_schedule_revision(self, region: str) -> int:
        """Return 0 if `region` has no schedule. A replaced one may count until it is merged."""
        tables = (
            table for each in {DEFAULT_REGION, region} for table in self.get_chain(SCHEDULES + each).tables
        )
        revisions = (table.columns["revision"][table.columns["length"] > 0] for table in tables)
        return min((int(each.min()) for each in revisions if len(each)), default=0)

    def list_changed_items(self, prefix: str, region: str, since_revision: int) -> ItemNumbers:
        item_numbers = self.get_chain(prefix).list_keys(since_revision)
        if prefix == PRIORS and (offsets := self._chains.get(POPULARITY_OFFSETS)):
            return np.concatenate([item_numbers, offsets.list_keys(since_revision)])
        if region and (chain := self._chains.get(prefix + region)):
            is_overridden = chain.get_rows(item_numbers, OVERRIDE_DTYPE)["is_set"]
            return np.concatenate([item_numbers[~is_overridden], chain.list_keys(since_revision)])
        return item_numbers

    def get_availabilities(self, region: str, item_numbers: ItemNumbers) -> NDArray[np.uint8]:
        return self.get_regional_rows(AVAILABILITIES, region, item_numbers, AVAILABILITY_DTYPE)[
            "availability"
        ]

    def get_priors(self, item_numbers: ItemNumbers) -> NDArray[np.void]:
        rows = self.get_chain(PRIORS).get_rows(item_numbers, PRIOR_DTYPE)
        if chain := self._chains.get(POPULARITY_OFFSETS):
            offsets = chain.get_rows(item_numbers, OFFSET_DTYPE)["popularity_offset"]
            rows["popularity"] = (rows["popularity"] + offsets).clip(0, 255)
        return rows

    def get_related_items(self, item_numbers: ItemNumbers) -> NDArray[np.uint32]:
        """Return MAX_RELATED_COUNT item numbers for each item, padded with NO_ITEM_NUMBER."""
        rows = self.get_regional_rows(RELATED, SUPPLIED, item_numbers, RELATED_DTYPE)
        return np.asarray(rows["references"] - np.uint32(1), np.uint32)

    def list_item_numbers(self) -> ItemNumbers:
        """Removed items are included until a compaction."""
        keys = np.sort(self.get_chain(ITEMS).list_keys(), kind="stable")  # It only merges the tables' runs.
        return np.delete(keys, np.flatnonzero(keys[1:] == keys[:-1]))

    def get_records(
        self, item_numbers: ItemNumbers, feature_space: bytes = b"", region: str = DEFAULT_REGION
    ) -> ItemArray:
        records = np.zeros(len(item_numbers), ITEM_DTYPE)
        records["item_number"] = item_numbers
        for rows in (
            self.get_chain(ITEMS).get_rows(item_numbers, DESCRIPTION_DTYPE),
            self.get_priors(item_numbers),
            self.get_chain(VECTORS + feature_space.hex()).get_rows(item_numbers, VECTOR_DTYPE),
            self.get_regional_rows(PRICES, region, item_numbers, PRICE_BUCKET_DTYPE)[["price_bucket"]],
        ):
            for name in rows.dtype.names or ():
                records[name] = rows[name]
        return records

    def get_plan_region(self, region: str) -> str:
        """Regions in which about the same items are available share the default plan."""
        return region if region in self.planned_regions else DEFAULT_REGION

    def get_plan_revision(self, region: str) -> int:
        names = PLANS + self.get_plan_region(region), RETIREMENTS + region
        return max(self.get_chain(name).max_revision for name in names)

    def count_plan_rows(self, region: str) -> int:
        return max((int(table.keys[-1]) + 1 for table in self.get_chain(PLANS + region).tables), default=0)

    def get_plan(self, region: str) -> tuple[NDArray[np.uint32], NDArray[np.uint64]]:
        """Return each slot's item number, and the revision that assigned it."""
        plan_region = self.get_plan_region(region)
        chain, slots = self.get_chain(PLANS + plan_region), np.arange(self.count_plan_rows(plan_region))
        rows = chain.get_rows(slots, np.dtype(PLAN_DTYPE.descr + REVISION_DTYPE.descr))
        rows = rows[rows["item_number"] != NO_ITEM_NUMBER]  # The end of an earlier, longer plan.
        # A retirement reassigns every slot.
        min_revision = self.get_chain(RETIREMENTS + region).max_revision if plan_region != region else 0
        return rows["item_number"].copy(), np.maximum(rows["revision"], min_revision)


def _list_related_removals(merged: Segment) -> ItemNumbers:
    """Return the numbers in REMOVALS that an imported relation holds, which their items would get back."""
    if REMOVALS not in merged:
        return SINGLE_KEY[:0]
    numbers = merged[REMOVALS].keys
    is_related = np.zeros(len(numbers), np.bool_)
    for name, dtype in IMPORTED_RELATIONS.items():
        if table := merged.get(name):
            rows = TableChain([table]).get_rows(numbers, dtype)
            is_related |= (rows != np.zeros(1, dtype)) | np.isin(numbers + 1, table.columns["references"])
    return numbers[is_related]


def compact_segments(segments: Sequence[Segment], feature_spaces: Collection[bytes]) -> Segment:
    """Merge a whole chain, without retired plans, the vectors of other spaces and removed items."""
    kept_vectors = {VECTORS + tag.hex() for tag in feature_spaces}
    view = CatalogView(segments)
    retired_regions = view.list_suffixes(PLANS) - view.planned_regions
    retired_names = {prefix + region for region in retired_regions for prefix in (PLANS, PAGES)}
    merged = merge_segments(
        {
            name: table
            for name, table in segment.items()
            if name in kept_vectors or not (name.startswith((VECTORS, COMPACTION)) or name in retired_names)
        }
        for segment in segments
    )
    no_keys = np.zeros(0, np.uint32)
    visible = [
        t.keys[t.columns["availability"] > 0] for n, t in merged.items() if n.startswith(AVAILABILITIES)
    ]
    planned = [table.columns["item_number"] for name, table in merged.items() if name.startswith(PLANS)]
    stored_numbers = np.concatenate([no_keys, *visible])
    related_numbers, dropped_revision = _list_related_removals(merged), view.dropped_removal_revision
    for name, table in merged.items():
        if name == REMOVALS:
            merged[name] = table.select_rows(np.isin(table.keys, related_numbers))
        elif name == PRIORS or name in IMPORTED_RELATIONS:
            merged[name] = table.select_rows(np.isin(table.keys, np.append(stored_numbers, related_numbers)))
        elif name == SKUS:
            merged[name] = table.select_rows(table.columns["is_set"] > 0)
        elif name == KEYS:
            merged[name] = table.select_rows(np.isin(table.columns["item_number"], stored_numbers))
        elif (
            name == AVAILABILITIES
        ):  # A device of any age must learn that an item of its library was removed.
            is_kept = np.isin(table.keys, np.concatenate([stored_numbers, *planned]))
            # Responses list the latest removals of other items.
            others, revisions = np.flatnonzero(~is_kept), table.columns["revision"]
            order = np.argsort(revisions[others], kind="stable")
            is_kept[others[order[-MAX_EARLIER_WITHDRAWAL_COUNT:]]] = True
            dropped_revision = max(dropped_revision, int(revisions[~is_kept].max(initial=0)))
            merged[name] = table.select_rows(is_kept)
        elif name != PAIRS and not name.startswith(
            (PLANS, RETIREMENTS, PAGES, DICTIONARY, HELD_OUT, APPENDS)
        ):
            merged[name] = table.select_rows(np.isin(table.keys, stored_numbers))
    row = np.array([(view.get_max_revision(""), dropped_revision)], COMPACTION_DTYPE)
    return merged | {COMPACTION: create_table(np.array([NO_ITEM_NUMBER], np.uint32), row)}
