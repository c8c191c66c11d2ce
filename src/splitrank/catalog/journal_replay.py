"""Which items the entries of the journal reach after an import, and where they belong in their histories."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence

from msgspec.structs import replace

from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.journal import JournalEntry, replay_operations
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.sku_changes import list_stated_skus, redirect_operation, restore_sku_operation
from splitrank.catalog.source_versions import (
    AcceptedChange,
    History,
    Operation,
    apply_upserts,
    complete_item,
    mark_new_prices,
)


def merge_journal(
    item: CatalogItem | None,
    journal: Sequence[JournalEntry],
    changes: Sequence[AcceptedChange],
    history: History,
    current_item: CatalogItem | None,
    rules: ChangeRules,
) -> CatalogItem | None:
    """Return `item` with the entries of `journal` that it lacks. No change may apply twice.

    `item` and `history` are the result of the import and of the versioned `changes` that follow it.
    """
    if not changes:
        return replay_operations(item, journal, current_item, rules)
    if len(changes) <= history.recent_count:  # These include the changes of SKUs that the import has moved.
        changes = [replace(each, uses_edit=True) for each in history.changes[history.older_count :]]
    upserts = [
        (index, mark_new_prices(each.patch) if each.patch else each.item)
        for index, each in enumerate(changes)
        if each.is_unversioned
    ]
    missing_entries: dict[int, list[JournalEntry]] = {}  # By the index of the change that they precede.
    for entry in reversed(journal):
        if upserts and upserts[-1][1] == entry.operation.upsert:
            upserts.pop()
        else:
            missing_entries.setdefault(upserts[-1][0] + 1 if upserts else 0, []).insert(0, entry)
    if not missing_entries:
        return item
    draft, start_index = history.base, 0
    for index in sorted(missing_entries):
        draft = apply_upserts(draft, changes, rules, start_index, index)
        draft, start_index = replay_operations(draft, missing_entries[index], current_item, rules), index
    return complete_item(apply_upserts(draft, changes, rules, start_index), rules)


class SkuOwners:
    """The products of SKUs at a position of the journal. `product_ids` has those of the import, by name."""

    def __init__(self, product_ids: Mapping[str, Sequence[str]]) -> None:
        self._owner_ids: dict[str, set[str]] = defaultdict(set)
        self._skus: dict[str, set[str]] = defaultdict(set)  # By `item_id`.
        for name, owner_ids in product_ids.items():
            for product_id in owner_ids:
                self._add_skus(product_id, [normalize_sku(name)])

    def _add_skus(self, product_id: str, skus: Sequence[str]) -> None:
        self._skus[product_id].update(skus)
        for sku in skus:
            self._owner_ids[sku].add(product_id)

    def record_operation(self, operation: Operation) -> None:
        upsert = operation.upsert
        if not isinstance(upsert, ItemPatch) or (upsert.values.get("skus") and not upsert.variants):
            for sku in self._skus.pop(operation.item_id, ()):
                self._owner_ids[sku].discard(operation.item_id)
        self._add_skus(operation.item_id, list_stated_skus(upsert))

    def find_product(self, name: str) -> str | None:
        owner_ids = self._owner_ids.get(normalize_sku(name), ())
        return next(iter(owner_ids)) if len(owner_ids) == 1 else None


def list_targets(operation: Operation, item_ids: Collection[str], owners: SkuOwners) -> Iterator[Operation]:
    """Yield `operation`, and what its name means after the import. A product ignores a SKU that it lacks."""
    yield operation
    name = operation.name
    if (
        target_id := name if name in item_ids else owners.find_product(name)
    ) and target_id != operation.item_id:
        named = operation if name == operation.item_id else restore_sku_operation(operation)
        yield named if target_id == name else redirect_operation(named, target_id)
