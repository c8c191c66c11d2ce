"""Where an import belongs among the changes of an item's history. See source_versions.py."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.sku_changes import list_stated_skus
from splitrank.catalog.source_versions import (
    AcceptedChange,
    FieldPath,
    History,
    Operation,
    Outcome,
    apply_upserts,
    clear_pending_marks,
    collect_paths,
    complete_item,
    create_accepted_change,
    drop_overwritten_changes,
    is_overwritten,
    restore_base,
    shorten_recent_changes,
)


def follows_import(change: AcceptedChange, import_number: int, source_version: int | None) -> bool:
    if source_version is None:
        return change.import_count >= import_number
    return change.source_version > source_version


def _drop_overwritten_values(patch: ItemPatch, later_paths: set[FieldPath]) -> ItemPatch:
    def select_values(values: Mapping[str, Any], skus: object = None) -> dict[str, Any]:
        def is_kept(single_value: Mapping[str, Any]) -> bool:
            single = ItemPatch("", single_value)
            if skus is not None:
                single = ItemPatch("", {}, variants=(ItemPatch("", {**single_value, "skus": skus}),))
            return not is_overwritten(single, later_paths)

        kept = {name: value for name, value in values.items() if is_kept({name: value})}
        for name in ("offers", "attributes"):
            if values.get(name) and name not in kept:
                kept[name] = {key: each for key, each in values[name].items() if is_kept({name: {key: each}})}
        if "price" in values and "price" not in kept:
            kept.pop("currency", None)
        return kept

    rows = (
        replace(row, values=select_values(row.values, skus := row.values["skus"]) | {"skus": skus})
        for row in patch.variants
    )
    return replace(patch, values=select_values(patch.values), variants=tuple(rows))


def _repeat_late_changes(
    item: CatalogItem | None, earlier: Sequence[AcceptedChange], import_number: int
) -> Iterator[AcceptedChange]:
    """Yield what is left of those that arrived during the import, after newer ones that preceded it."""
    for index, change in enumerate(earlier):
        if change.import_count < import_number:
            continue
        paths = collect_paths(each for each in earlier[index + 1 :] if each.import_count < import_number)
        repeated = replace(change, source_version=earlier[-1].source_version, is_unversioned=True, edit=None)
        if change.patch and () not in paths:
            yield replace(repeated, patch=_drop_overwritten_values(change.edit or change.patch, paths))
        elif change.upsert is None and item is None:
            yield repeated


def _count_preceding_changes(history: History, import_number: int, source_version: int | None) -> int:
    follows = (follows_import(each, import_number, source_version) for each in history.changes)
    return max((count for count, is_later in enumerate(follows, 1) if not is_later), default=0)


def split_changes(
    item: CatalogItem | None, history: History, import_number: int, source_version: int | None
) -> tuple[Sequence[AcceptedChange], list[AcceptedChange]]:
    """Return the changes that precede an import, and those that take precedence over it.

    An import with a `source_version` has none of the former, because it holds them.
    """
    changes, index = history.changes, _count_preceding_changes(history, import_number, source_version)
    earlier = changes[:index] if source_version is None else ()
    later = (*_repeat_late_changes(item, earlier, import_number), *changes[index:])
    return earlier, [replace(each, uses_edit=True) for each in later]


def list_later_skus(
    history: History, import_number: int, source_version: int | None, rules: ChangeRules
) -> dict[str, int]:
    """Return the SKUs that a product has got from the changes that follow an import, and at which versions.

    Their former product has them until the import, so their own changes may have missed this one.
    """
    changes, older_count = history.changes, history.older_count
    indexes = [
        index for index, each in enumerate(changes) if follows_import(each, import_number, source_version)
    ]
    later = (changes[index] for index in reversed(indexes))
    skus = {sku: each.source_version for each in later for sku in list_stated_skus(each.upsert)}
    with suppress(CatalogError):
        if skus and (earlier := apply_upserts(history.base, changes, rules, older_count, indexes[0])):
            return {sku: skus[sku] for sku in skus.keys() - earlier.skus}
    return skus


def _rewind_item(
    item: CatalogItem | None, history: History, operation: Operation, rules: ChangeRules, import_number: int
) -> CatalogItem | None:
    """Return `item` before the changes that follow an import, or as it is if `history` lacks that state."""
    index = _count_preceding_changes(history, import_number, operation.source_version)
    if not (item and history.older_count <= index < len(history.changes)):
        return item
    if restore_base(item, history, rules, is_used=True) is not history:
        return item
    state = apply_upserts(history.base, history.changes, rules, history.older_count, index)
    # The reader has made the patch for `item`. One without `variants` cannot remove those of `state`.
    is_single_row = isinstance(operation.upsert, ItemPatch) and not operation.upsert.variants
    return item if is_single_row and state and len(state.variant_rows or state.skus) > 1 else state


def apply_import(
    item: CatalogItem | None, history: History, operation: Operation, rules: ChangeRules, import_number: int
) -> Outcome:
    """Without a version, an import follows the changes that were accepted before its registration.

    With one, it is in no history, because the whole catalog then refuses the versions up to it.
    """
    earlier, later = split_changes(item, history, import_number, operation.source_version)
    version = earlier[-1].source_version if earlier else 0
    change = create_accepted_change(operation, version, rules.unix_time, import_number)
    preceding = [*earlier, change]
    try:
        state = _rewind_item(item, history, operation, rules, import_number)
        imported = apply_upserts(state, preceding, rules, len(earlier) if item else 0)
        new_item = complete_item(apply_upserts(imported, [*preceding, *later], rules, len(preceding)), rules)
    except CatalogError:  # The file is not refused for fields that are invalid only with those of a change.
        imported = apply_upserts(item, [change], rules)
        new_item = item if later and item else complete_item(imported, rules)
    is_repetition = earlier and earlier[-1].is_unversioned and earlier[-1].upsert == change.upsert
    if later:
        # The changes of a SKU that the import takes away go to its new product, and must not await it here.
        lost_skus = {*(item.skus if item else ())}.difference(new_item.skus if new_item else ())
        later = [replace(each, awaits_sku=False) if each.named_sku in lost_skus else each for each in later]
        changes = (*(preceding if earlier else ()), *later)
        new_history = replace(
            history, changes=changes, recent_count=len(later), base=imported, checkpoint=None
        )
        new_history = drop_overwritten_changes(new_history)
    elif earlier and not (is_repetition and new_item == item):
        new_history = restore_base(item, history, rules, is_used=False)
        new_history = replace(new_history, changes=(*preceding,), recent_count=new_history.recent_count + 1)
    else:
        return Outcome(new_item, history)
    if item or new_item:
        new_history = replace(new_history, changes=clear_pending_marks(new_history.changes))
    new_history = shorten_recent_changes(new_history, rules)
    return Outcome(new_item, history if new_history == history else new_history, bool(later))
