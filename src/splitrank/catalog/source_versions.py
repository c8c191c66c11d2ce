"""Source versions: the changes of an item have the result of their versions' order, whatever their delivery.

An item's history has its recent changes with the state before them, so a late change is inserted at its
version and the item is computed again. Of the older changes, it has each that is the last to set some field.
A change that belongs among those is applied to that state, followed by the newer ones. If one of them has
copied prices or kept a sale, it is applied to the state before the last such one.
See journal/catalog-source-versions.md.
"""

import dataclasses
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from operator import attrgetter
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from splitrank.catalog.item import PRICE_FIELDS, SALE_DATES, SALE_FIELDS, CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch, Upsert, VariantMode, list_values_by_region
from splitrank.catalog.products.repetitions import drop_restated_prices, is_repetition
from splitrank.catalog.rules import ChangeRules, has_description
from splitrank.catalog.validation import check_item

MAX_SOURCE_VERSION = 2**63 - 1
MAX_RECENT_COUNT = 16
RECENT_SECONDS = 86400.0
MAX_HISTORY_LENGTH = 8192  # Twice the variants of an item. Beyond it, the oldest versions count as outdated.

FieldPath = tuple[object, ...]  # Of a field. Setting a path also sets every path that starts with it.
_VARIANTS = "variants"  # The variant's identifiers follow it, or None for all variants.
_EFFECT = "effect"  # Starts a path that is no field, but something that only a like change repeats.
_EMPTY_PATCH = ItemPatch("", {})
_PATCH_OPTIONS = [
    name for name in ItemPatch.__struct_fields__[2:] if name not in ("variants", "has_new_prices")
]


class Operation(NamedTuple):
    item_id: str
    upsert: Upsert | None  # None removes the item.
    source_version: int | None = None
    name: str = ""  # The identifier as the request has it, if that may be a SKU. See sku_changes.py.
    awaits_sku: bool = False  # See AcceptedChange.


class AcceptedChange(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    source_version: int  # For a change without one, the highest that its item had.
    unix_time: float
    import_count: int  # It takes precedence over the imports with a number up to this.
    item: CatalogItem | None = None
    patch: ItemPatch | None = None
    is_pending: bool = False  # It has found no item. Its name may be a SKU of a later product.
    # Release 0.5.0 ignores the next fields.
    is_redirected: bool = False  # In the history of a SKU: a product has taken it.
    is_unversioned: bool = False
    awaits_sku: bool = False  # If its product lacks its SKU, it applies once a later change adds that.
    edit: ItemPatch | None = None  # `patch` without the prices that it only restated, if there were any.
    uses_edit: bool = False  # The state that `patch` was compared with is gone, so that is not repeated.

    @property
    def upsert(self) -> Upsert | None:
        return self.item or self.patch

    @property
    def named_sku(self) -> str:
        return self.patch.variants[0].values["skus"][0] if self.patch and self.patch.is_named_by_sku else ""


class History(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    changes: tuple[AcceptedChange, ...] = ()  # By version.
    min_version: int = 0  # Lower versions are outdated.
    recent_count: int = 0  # Of the last `changes`, between which none has been dropped.
    base: CatalogItem | None = None  # The state before those, if there are any. It may lack a description.
    # Release 0.5.0 ignores the next fields.
    releases: tuple[
        tuple[int, str], ...
    ] = ()  # The last products that lost this SKU, each after its version.
    removal_time: float = 0.0  # When an item of this name was removed, which a product had as a SKU too.
    # The version of the last older change whose effect depended on prices or sales, and the state before it.
    checkpoint: tuple[int, CatalogItem] | None = None

    @property
    def older_count(self) -> int:
        return len(self.changes) - self.recent_count

    @property
    def release_version(self) -> int:
        return self.releases[-1][0] if self.releases else 0


class Outcome(NamedTuple):
    item: CatalogItem | None
    history: History
    is_outdated: bool = False  # Whether a newer change has set some or all of the operation's fields.


def check_source_version(source_version: int | None) -> int | None:
    if source_version is not None and not 0 <= source_version <= MAX_SOURCE_VERSION:
        raise CatalogError(f"source_version must be in [0, {MAX_SOURCE_VERSION}], got {source_version}")
    return source_version


def restore_tuples(patch: ItemPatch) -> ItemPatch:
    """MessagePack decodes the tuples among a patch's values as lists."""

    def convert_lists(values: Mapping[str, Any]) -> dict[str, Any]:
        return {name: tuple(each) if isinstance(each, list) else each for name, each in values.items()}

    variants = tuple(map(restore_tuples, patch.variants))
    return replace(
        patch, values=convert_lists(patch.values), fallbacks=convert_lists(patch.fallbacks), variants=variants
    )


def create_accepted_change(
    operation: Operation, source_version: int, unix_time: float, import_count: int
) -> AcceptedChange:
    upsert = operation.upsert
    return AcceptedChange(
        source_version,
        unix_time,
        import_count,
        item=upsert if isinstance(upsert, CatalogItem) else None,
        patch=upsert if isinstance(upsert, ItemPatch) else None,
        is_unversioned=operation.source_version is None,
        awaits_sku=operation.awaits_sku,
    )


def clear_pending_marks(changes: Iterable[AcceptedChange]) -> tuple[AcceptedChange, ...]:
    return tuple(replace(each, is_pending=False) if each.is_pending else each for each in changes)


def find_edit(item: CatalogItem | None, patch: ItemPatch) -> ItemPatch | None:
    """Return `patch` without the prices that it only restates of `item`, or None if it has none."""
    if item is None:
        return None
    if is_repetition(item, patch):
        names = (*PRICE_FIELDS, "offers")
        return replace(patch, values={name: each for name, each in patch.values.items() if name not in names})
    edit = drop_restated_prices(item, patch)
    return None if edit is patch or edit == patch else edit


def mark_new_prices(patch: ItemPatch) -> ItemPatch:
    """Return `patch` such that its prices count, even if an item already shows them."""
    return patch if patch.variants or patch.is_import else replace(patch, has_new_prices=True)


def _list_value_paths(values: Mapping[str, Any]) -> Iterator[FieldPath]:
    for name, value in values.items():
        if name == "offers" and value is not None:
            for region, offer in value.items():
                yield from (
                    (name, region, *path) for path in ([()] if offer is None else _list_value_paths(offer))
                )
        elif name == "attributes" and value is not None:
            yield from ((name, key) for key in value)
        else:
            yield (name,)
    if not values.get("sale_price", True):
        yield from ((name,) for name in SALE_DATES)


def _list_paths(upsert: Upsert | None) -> Iterator[FieldPath]:
    if not isinstance(upsert, ItemPatch):
        yield ()
        return
    yield (_EFFECT, "upsert")
    yield from _list_value_paths(upsert.values)
    if upsert.values.get("available") is False:
        yield (_EFFECT, "hides_offers")
    for name in _PATCH_OPTIONS:
        if (value := getattr(upsert, name)) != getattr(_EMPTY_PATCH, name):
            parts = value if isinstance(value, tuple | Mapping) and value else [value]
            yield from ((_EFFECT, name, part) for part in parts)
    for variant in upsert.variants:
        skus = None if upsert.variant_mode is VariantMode.REMOVE else variant.values["skus"]
        yield from ((_VARIANTS, skus, *path) for path in _list_paths(variant) if path != ("skus",))


def _is_set(path: FieldPath, paths: set[FieldPath]) -> bool:
    if path[:1] == (_VARIANTS,) and path[1] is not None and _is_set((_VARIANTS, None, *path[2:]), paths):
        return True
    return any(path[:length] in paths for length in range(len(path) + 1))


def is_overwritten(upsert: Upsert | None, later_paths: set[FieldPath]) -> bool:
    """A field of a whole product and that of one of its variants count as the same."""
    if not isinstance(upsert, ItemPatch):
        return bool(later_paths)
    product_paths = {path[2:] for path in later_paths if path[:1] == (_VARIANTS,)}
    return any(
        _is_set(path[2:] if path[0] == _VARIANTS else path, later_paths)
        or _is_set(path, later_paths)
        or _is_set(path, product_paths)
        for path in _list_paths(upsert)
        if _EFFECT not in path[:3:2]
    )


def collect_paths(changes: Iterable[AcceptedChange]) -> set[FieldPath]:
    return {path for change in changes for path in _list_paths(change.upsert)}


def _sets_only(upsert: Upsert | None, paths: set[FieldPath]) -> bool:
    return all(_is_set(path, paths) for path in _list_paths(upsert))


def drop_overwritten_changes(history: History) -> History:
    """Keep those of the older changes that are the last of them to set a path."""
    kept, later_paths = [], set[FieldPath]()
    for change in reversed(history.changes[: history.older_count]):
        if not _sets_only(change.upsert, later_paths):
            kept.append(change)
        later_paths.update(_list_paths(change.upsert))
    min_version = max([history.min_version, *(each.source_version + 1 for each in kept[MAX_HISTORY_LENGTH:])])
    changes = (*reversed(kept[:MAX_HISTORY_LENGTH]), *history.changes[history.older_count :])
    return replace(history, changes=changes, min_version=min_version)


def _apply_upsert(
    draft: CatalogItem | None, change: AcceptedChange, rules: ChangeRules
) -> CatalogItem | None:
    upsert = (
        mark_new_prices(change.edit or change.patch) if change.uses_edit and change.patch else change.upsert
    )
    if upsert is None:
        return None
    draft_rules = dataclasses.replace(rules, requires_description=False, unix_time=change.unix_time)
    patched = draft_rules.apply_upsert(draft, upsert)
    # The rows of variants create no draft: whether the shop sells them was removed with their product.
    has_variants = change.patch and change.patch.variants
    return draft if patched and has_variants and not _is_described(patched, rules) else patched


def _is_described(draft: CatalogItem, rules: ChangeRules) -> bool:
    return has_description(draft) or not rules.requires_description


def get_replacing_skus(patch: ItemPatch) -> Sequence[str]:
    """Return the `skus` of `patch` if they replace the product's. Those of an update's rows do not."""
    is_partial = patch.variants and patch.variant_mode is not VariantMode.REMOVE
    return () if is_partial else patch.values.get("skus") or ()


def _find_first_awaiting(changes: Sequence[AcceptedChange], end_index: int, skus: set[str]) -> int:
    """Return the index of the first change that awaits one of `skus`, or `end_index` if none does.

    A removal of the product, or a list of its variants without that SKU, supersedes such a change.
    """
    first_index = end_index
    for index in reversed(range(end_index)):
        if not (skus and (patch := (change := changes[index]).patch)):
            break
        if change.awaits_sku and change.named_sku in skus:
            first_index = index
        elif stated_skus := get_replacing_skus(patch):
            skus = skus.intersection(stated_skus)
    return first_index


def apply_upserts(
    draft: CatalogItem | None,
    changes: Sequence[AcceptedChange],
    rules: ChangeRules,
    start_index: int = 0,
    end_index: int | None = None,
) -> CatalogItem | None:
    """Apply `changes[start_index:end_index]`. The result may lack a description."""
    for index in range(start_index, len(changes) if end_index is None else end_index):
        old, change = draft, changes[index]
        draft = _apply_upsert(old, change, rules)
        old_skus = old.skus if old and _is_described(old, rules) else ()
        if not draft or draft.skus == old_skus:
            continue
        if (first_index := _find_first_awaiting(changes, index, {*draft.skus}.difference(old_skus))) < index:
            for each in (*changes[first_index:index], _settle_edit(old, change)):
                draft = _apply_upsert(draft, each, rules)
    return draft


def _settle_edit(draft: CatalogItem | None, change: AcceptedChange) -> AcceptedChange:
    """Return `change` such that it means in any state what it means for `draft`."""
    if change.uses_edit or not change.patch:
        return change
    return replace(change, edit=find_edit(draft, change.patch), uses_edit=True)


def complete_item(draft: CatalogItem | None, rules: ChangeRules) -> CatalogItem | None:
    return draft and rules.apply_upsert(None, check_item(draft))


def restore_base(item: CatalogItem | None, history: History, rules: ChangeRules, *, is_used: bool) -> History:
    """Return `history` with a `base` from which its recent changes lead to `item`."""
    if history.recent_count:
        with suppress(CatalogError):
            if not is_used or complete_item(item, rules) == complete_item(
                apply_upserts(history.base, history.changes, rules, history.older_count), rules
            ):
                return history
    return replace(history, recent_count=0, base=item or apply_upserts(None, history.changes, rules))


def _end_relabeled_sales(item: CatalogItem, patch: ItemPatch) -> ItemPatch:
    """State that a price in another currency ends the sale, so that no older sale starts after it."""

    def end_sale(values: Mapping[str, Any] | None, region: str) -> Any:
        old, new = item.resolve_offer(region).currency, (values or {}).get("currency")
        return {"sale_price": None, **values} if values and old and new and old != new else values

    values = end_sale(patch.values, "")
    if offers := values.get("offers"):
        values = {**values, "offers": {region: end_sale(each, region) for region, each in offers.items()}}
    return replace(patch, values=values)


def _advance_base(
    base: CatalogItem | None, changes: list[AcceptedChange], start: int, end: int, rules: ChangeRules
) -> CatalogItem | None:
    """A change that removes the last variant is made a removal, which no older one undoes."""
    for index in range(start, end):
        old_base, base = base, apply_upserts(base, changes, rules, index, index + 1)
        if old_base and not base:
            changes[index] = replace(changes[index], patch=None, edit=None)
    return base


def _depends_on_prices(old: CatalogItem, new: CatalogItem | None, patch: ItemPatch | None) -> bool:
    """A new variant copies the others' prices, and a sale keeps or clears the dates of the last one."""
    if not (patch and new) or new == old:
        return False
    rows = (values for each in (patch, *patch.variants) for values in list_values_by_region(each).values())
    return not {*new.skus} - new.removed_skus <= {*old.skus} - old.removed_skus or any(
        values.get(name) for values in rows for name in SALE_FIELDS
    )


def shorten_recent_changes(history: History, rules: ChangeRules) -> History:
    changes, base, older_count = [*history.changes], history.base, history.older_count
    checkpoint = history.checkpoint
    while older_count < len(changes) and (
        len(changes) - older_count > MAX_RECENT_COUNT
        or changes[older_count].unix_time < rules.unix_time - RECENT_SECONDS
    ):
        old_base, change = base, changes[older_count]
        if base and (change := _settle_edit(base, change)).patch:
            patch, edit = (each and _end_relabeled_sales(base, each) for each in (change.patch, change.edit))
            changes[older_count] = replace(change, patch=patch, edit=edit)
        try:
            base, older_count = (
                _advance_base(base, changes, older_count, older_count + 1, rules),
                older_count + 1,
            )
        except CatalogError:  # An outdated `base` must not refuse the item's later changes.
            base, older_count = None, len(changes)
        if not (old_base and base and change.patch and not change.patch.is_import):
            checkpoint = None
        elif _depends_on_prices(old_base, base, change.patch):
            checkpoint = change.source_version, old_base
    if older_count == history.older_count:
        return history
    recent_count = len(changes) - older_count
    history = replace(
        history, changes=tuple(changes), recent_count=recent_count, base=base, checkpoint=checkpoint
    )
    return drop_overwritten_changes(history)


def _insert_older_change(
    base: CatalogItem | None, changes: list[AcceptedChange], index: int, end: int, rules: ChangeRules
) -> CatalogItem | None:
    """`base` is the state after `changes[:end]` except `changes[index]`, and is all that is left of them.

    The newer ones are applied again, which may have another effect than at first. So that is avoided if the
    late change is superseded, or commutes with them.
    """
    new_base = _advance_base(base, changes, index if base else 0, end, rules)
    with suppress(CatalogError):
        if base and new_base and (repeated := apply_upserts(base, changes, rules, index + 1, end)) != base:
            if new_base == repeated:
                return base
            if new_base == _apply_upsert(repeated, changes[index], rules):
                return _apply_upsert(base, changes[index], rules)
    return new_base


def _insert_among_older_changes(
    history: History, changes: list[AcceptedChange], index: int, rules: ChangeRules
) -> History:
    """Return `history` with the `base` and the `checkpoint` of `changes`, which has one more at `index`."""
    end, checkpoint = history.older_count + 1, history.checkpoint
    if checkpoint and index <= (start := _find_index(history, checkpoint[0])) < history.older_count:
        version, state = checkpoint
        with suppress(CatalogError):  # A dropped change may have had an effect that the others lack.
            if apply_upserts(state, history.changes, rules, start, history.older_count) == history.base:
                new_state = _insert_older_change(state, changes, index, start + 1, rules)
                base = _advance_base(new_state, changes, start + 1, end, rules)
                return replace(history, base=base, checkpoint=new_state and (version, new_state))
        checkpoint = None
    base = _insert_older_change(history.base, changes, index, end, rules)
    return replace(history, base=base, checkpoint=checkpoint)


def _insert_change(
    item: CatalogItem | None, history: History, index: int, change: AcceptedChange, rules: ChangeRules
) -> tuple[CatalogItem | None, History]:
    is_last = item is not None and index == len(history.changes)
    history = restore_base(item, history, rules, is_used=not is_last)
    changes = [*history.changes[:index], change, *history.changes[index:]]
    if is_older := index < history.older_count:
        history = _insert_among_older_changes(history, changes, index, rules)
    base, older_count = history.base, history.older_count + is_older
    if is_last:
        draft = apply_upserts(item, changes, rules, index)
    else:
        draft = apply_upserts(base, changes, rules, older_count)
    new_item = draft and rules.apply_upsert(item if is_last else None, check_item(draft))
    marked = clear_pending_marks(changes) if item or new_item else tuple(changes)
    history = replace(history, changes=marked, recent_count=len(changes) - older_count, base=base)
    return new_item, shorten_recent_changes(drop_overwritten_changes(history) if is_older else history, rules)


def _find_index(history: History, source_version: int) -> int:
    return bisect_left(history.changes, source_version, key=attrgetter("source_version"))


def _find_insertion_index(history: History, upsert: Upsert | None, source_version: int) -> int:
    """Within one version, a product's upserts come first, then those of its SKUs, and then the removals.

    A removal often has the version of the deleted row. Of two like upserts, the first to arrive wins.
    """
    index, end_index = _find_index(history, source_version), _find_index(history, source_version + 1)
    if upsert is None:
        return end_index
    if not (isinstance(upsert, ItemPatch) and upsert.is_named_by_sku):
        return index
    if upsert.variants[0].is_removal:
        return end_index
    while index < end_index and (each := history.changes[index]).upsert:
        if each.named_sku or each.is_unversioned:
            break
        index += 1
    return index


def find_earlier_state(
    item: CatalogItem, history: History, source_version: int, rules: ChangeRules
) -> CatalogItem | None:
    """Return `item` before its recent changes above `source_version`."""
    if history.recent_count and (index := _find_index(history, source_version + 1)) < len(history.changes):
        with suppress(CatalogError):
            return apply_upserts(history.base, history.changes, rules, history.older_count, index)
    return item


def is_superseded(history: History, operation: Operation) -> bool:
    """Whether `operation` is a repetition, or so old that a later change has replaced all of its effects."""
    if (version := operation.source_version) is None:
        return False
    index = _find_index(history, version)
    end_index = max(history.older_count, _find_index(history, version + 1))
    # A whole item sets every field, but precedes the changes of its SKUs with the same version.
    is_row = isinstance(operation.upsert, ItemPatch) and operation.upsert.is_named_by_sku
    later = (
        each
        for each in history.changes[index:end_index]
        if not (is_row and each.item and each.source_version == version and not each.is_unversioned)
    )
    return version < history.min_version or _sets_only(operation.upsert, collect_paths(later))


def record_redirection(
    history: History, operation: Operation, rules: ChangeRules, import_count: int
) -> History:
    """Add an operation that a product has taken to the history of its SKU, for a product that gets that."""
    assert operation.source_version is not None
    index = _find_insertion_index(history, operation.upsert, operation.source_version)
    change = create_accepted_change(operation, operation.source_version, rules.unix_time, import_count)
    changes = (*history.changes[:index], replace(change, is_redirected=True), *history.changes[index:])
    recent_count = min(history.recent_count + (index >= history.older_count), MAX_RECENT_COUNT)
    return drop_overwritten_changes(replace(history, changes=changes, recent_count=recent_count, base=None))


def cancel_awaiting_changes(
    item: CatalogItem, history: History, sku: str, is_foreign: Callable[[int], bool], rules: ChangeRules
) -> Outcome:
    """Undo the recent changes of `sku` that were meant for another product, as their versions show."""
    changes = tuple(
        replace(each, awaits_sku=False)
        if each.awaits_sku and each.named_sku == sku and is_foreign(each.source_version)
        else each
        for each in history.changes
    )
    if changes != history.changes:
        with suppress(CatalogError):
            new_history = replace(restore_base(item, history, rules, is_used=True), changes=changes)
            draft = apply_upserts(new_history.base, changes, rules, new_history.older_count)
            return Outcome(complete_item(draft, rules), new_history)
    return Outcome(item, history)


def apply_change(
    item: CatalogItem | None, history: History, operation: Operation, rules: ChangeRules, import_count: int
) -> Outcome:
    """An operation without a version follows all that have arrived, of which `history` must have one."""
    if is_superseded(history, operation):
        return Outcome(item, history, True)
    upsert, changes = operation.upsert, history.changes
    if (version := operation.source_version) is not None:
        index = _find_insertion_index(history, upsert, version)
    elif upsert and item is None and not rules.apply_upsert(None, upsert):
        return Outcome(None, history)
    else:
        index, version = len(changes), changes[-1].source_version
    later_paths = collect_paths(changes[index:])
    unix_time = min([rules.unix_time, *(each.unix_time for each in changes[index:])])  # It was made by then.
    change = create_accepted_change(operation, version, unix_time, import_count)
    change = replace(change, is_pending=True, edit=change.patch and find_edit(item, change.patch))
    try:
        new_item, history = _insert_change(item, history, index, change, rules)
    except CatalogError as error:
        if _sets_only(upsert, later_paths):
            return Outcome(item, history, True)
        if operation.source_version is None:
            raise
        # No later change can show whether it is invalid, or only needs one that is still to arrive.
        raise CatalogError(
            f"{error}; if source_version {version} depends on a delayed change, repeat it after that one"
        ) from None
    rows = (row for each in changes[index:] if each.patch for row in each.patch.variants)
    was_removed = not (item or new_item) and any(row.is_removal for row in rows)  # With its last variant.
    return Outcome(new_item, history, is_overwritten(upsert, later_paths) or was_removed)
