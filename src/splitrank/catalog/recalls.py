"""Recalls, and the products that each one hides. A recall's name is an item identifier or a SKU."""

import asyncio
from collections.abc import Collection, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from splitrank.catalog.blobs import BlobReference
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.source import SourceEntry, SourceTable, find_entries, find_skus, scan_for_skus
from splitrank.tables.rows import strip_zero_fraction


class Recall(msgspec.Struct, frozen=True, array_like=True):
    # The products that have had the name as a SKU. They stay hidden if they lose it, or are added again.
    item_ids: frozenset[str] = frozenset()
    # The products that had the name as a SKU while it was recalled as another product's `item_id`.
    exempt_item_ids: frozenset[str] = frozenset()


class Recalls:
    """Immutable."""

    def __init__(self, by_name: Mapping[str, Recall]) -> None:
        self.by_name = by_name
        # An import renames a product that an earlier release took from a `parent_id` such as 10.0.
        new_names = ({strip_zero_fraction(name)} - each.exempt_item_ids for name, each in by_name.items())
        self.item_ids = frozenset(by_name).union(
            *new_names, *(recall.item_ids for recall in by_name.values())
        )

    def _list_recalled_skus(self, item: CatalogItem) -> list[str]:
        return [
            sku
            for sku in item.skus
            if (recall := self.by_name.get(sku)) and item.item_id not in recall.exempt_item_ids
        ]

    def hides_item(self, item: CatalogItem) -> bool:
        return item.item_id in self.item_ids or bool(self.by_name and self._list_recalled_skus(item))

    def bind_items(self, entries: Iterable[SourceEntry]) -> "Recalls":
        """Add each of `entries` to the recalls of its SKUs. Return `self` if that changes nothing."""
        added_ids: dict[str, set[str]] = {}
        for item in (entry.item for entry in entries if entry.item):
            for sku in self._list_recalled_skus(item):
                if item.item_id != sku and item.item_id not in self.by_name[sku].item_ids:
                    added_ids.setdefault(sku, set()).add(item.item_id)
        changed = {
            sku: replace(self.by_name[sku], item_ids=self.by_name[sku].item_ids | item_ids)
            for sku, item_ids in added_ids.items()
        }
        return Recalls({**self.by_name, **changed}) if changed else self

    def add_names(self, names: Iterable[str], entries: Mapping[str, SourceEntry]) -> "Recalls":
        """`entries` are the stored items that have one of `names` as their `item_id` or as a SKU."""
        recalls = {name: Recall(self.by_name.get(name, Recall()).item_ids) for name in names}
        for item_id, skus in find_skus(entries.values(), frozenset(recalls)).items():
            for sku in skus:
                recall = recalls[sku]
                if sku != item_id and sku in entries and item_id not in recall.item_ids:
                    recalls[sku] = replace(recall, exempt_item_ids=recall.exempt_item_ids | {item_id})
        for name, recall in recalls.items():
            if name in entries and (item_id := strip_zero_fraction(name)) != name and item_id in entries:
                recalls[name] = replace(recall, exempt_item_ids=recall.exempt_item_ids | {item_id})
        return Recalls({**self.by_name, **recalls}).bind_items(entries.values())

    def match_items(self, names: Iterable[str], entries: Mapping[str, SourceEntry]) -> dict[str, list[str]]:
        """Return, by name, the items whose recall may start or end with it. `entries` are as above."""
        item_ids = {
            name: [name, strip_zero_fraction(name), *sorted(self.by_name.get(name, Recall()).item_ids)]
            for name in names
        }
        for item_id, skus in sorted(find_skus(entries.values(), frozenset(item_ids)).items()):
            for sku in skus:
                item_ids[sku].append(item_id)
        return item_ids

    def remove_names(self, names: Collection[str]) -> "Recalls":
        return Recalls({name: recall for name, recall in self.by_name.items() if name not in names})


class ItemFinder:
    """Finds the items that have one of `names` as their `item_id` or a SKU. It scans each blob only once."""

    def __init__(self, names: Iterable[str]) -> None:
        self.names = frozenset(names)
        self._item_ids = set(self.names)
        self._scanned_blobs: set[BlobReference] = set()

    async def find_entries(self, tables: Mapping[BlobReference, SourceTable]) -> dict[str, SourceEntry]:
        for blob, table in tables.items():
            if blob not in self._scanned_blobs:
                self._item_ids.update(await asyncio.to_thread(scan_for_skus, table, self.names))
        self._scanned_blobs = set(tables)
        return await asyncio.to_thread(find_entries, [*tables.values()], [*self._item_ids])


def encode_recalls(recalls: Recalls) -> bytes:
    return msgspec.msgpack.encode(recalls.by_name, order="deterministic")


def encode_recall_names(recalls: Recalls) -> bytes:
    """Return the blob of catalog format 5, which has no products."""
    return msgspec.msgpack.encode(sorted(recalls.by_name))


def decode_recalls(blob: bytes | memoryview) -> Recalls | ItemFinder:
    """For a blob of catalog format 5, return the finder of the products that its names hide."""
    decoded = msgspec.msgpack.decode(blob, type=dict[str, Recall] | list[str])
    return Recalls(decoded) if isinstance(decoded, dict) else ItemFinder(decoded)
