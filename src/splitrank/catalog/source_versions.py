"""Source versions: the changes of an item have the result of their versions' order, whatever their delivery.

An item's history has its recent changes with the state before them, so a late change is inserted at its
version and the item is computed again. Of the older changes, it has each that is the last to set some field.
A change that belongs among those is applied to that state, followed by the newer ones.
See journal/catalog-source-versions.md.
"""

import dataclasses
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from operator import attrgetter
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from splitrank.catalog.item import SALE_DATES, CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch, Upsert, VariantMode
from splitrank.catalog.products.repetitions import drop_restated_prices
from splitrank.catalog.rules import ChangeRules, has_description
from splitrank.catalog.validation import check_item

MAX_SOURCE_VERSION = 2**63 - 1
MAX_RECENT_COUNT = 16
RECENT_SECONDS = 86400.0
MAX_HISTORY_LENGTH = 8192  # Twice the variants of an item. Beyond it, the oldest versions count as outdated.

_Path = tuple[object, ...]  # Of a field. Setting a path also sets every path that starts with it.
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
    is_redirected: bool = False  # A SKU's operation that its product has taken. It only enters the history.


class AcceptedChange(msgspec.Struct, frozen=True, array_like=True):
    source_version: int  # For a change without one, the highest that its item had.
    unix_time: float
    import_count: int  # It takes precedence over the imports with a number up to this.
    item: CatalogItem | None = None
    patch: ItemPatch | None = None
    is_pending: bool = (
        False  # It has found no item. Its name may be a SKU of a product that is yet to arrive.
    )

    @property
    def upsert(self) -> Upsert | None:
        return self.item or self.patch


class History(msgspec.Struct, frozen=True, array_like=True):
    changes: tuple[AcceptedChange, ...] = ()  # By version.
    min_version: int = 0  # Lower versions are outdated.
    recent_count: int = 0  # Of the last `changes`, between which none has been dropped.
    base: CatalogItem | None = None  # The state before those, if there are any. It may lack a description.

    @property
    def older_count(self) -> int:
        return len(self.changes) - self.recent_count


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
    upsert: Upsert | None, source_version: int, unix_time: float, import_count: int
) -> AcceptedChange:
    if isinstance(upsert, CatalogItem):
        return AcceptedChange(source_version, unix_time, import_count, item=upsert)
    return AcceptedChange(source_version, unix_time, import_count, patch=upsert)


def _list_value_paths(values: Mapping[str, Any]) -> Iterator[_Path]:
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


def _list_paths(upsert: Upsert | None) -> Iterator[_Path]:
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


def _is_set(path: _Path, paths: set[_Path]) -> bool:
    if path[:1] == (_VARIANTS,) and path[1] is not None and _is_set((_VARIANTS, None, *path[2:]), paths):
        return True
    return any(path[:length] in paths for length in range(len(path) + 1))


def _is_overwritten(upsert: Upsert | None, later_paths: set[_Path]) -> bool:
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


def _collect_paths(changes: Iterable[AcceptedChange]) -> set[_Path]:
    return {path for change in changes for path in _list_paths(change.upsert)}


def _sets_only(upsert: Upsert | None, paths: set[_Path]) -> bool:
    return all(_is_set(path, paths) for path in _list_paths(upsert))


def _drop_overwritten_changes(history: History) -> History:
    """Keep those of the older changes that are the last of them to set a path."""
    kept, later_paths = [], set[_Path]()
    for change in reversed(history.changes[: history.older_count]):
        if not _sets_only(change.upsert, later_paths):
            kept.append(change)
        later_paths.update(_list_paths(change.upsert))
    min_version = max([history.min_version, *(each.source_version + 1 for each in kept[MAX_HISTORY_LENGTH:])])
    changes = (*reversed(kept[:MAX_HISTORY_LENGTH]), *history.changes[history.older_count :])
    return replace(history, changes=changes, min_version=min_version)


def _apply_upserts(
    draft: CatalogItem | None, changes: Iterable[AcceptedChange], rules: ChangeRules
) -> CatalogItem | None:
    """The result may lack a description."""
    for change in changes:
        draft_rules = dataclasses.replace(rules, requires_description=False, unix_time=change.unix_time)
        patched = draft_rules.apply_upsert(draft, upsert) if (upsert := change.upsert) else None
        # The rows of variants create no draft: whether the shop sells them was removed with their product.
        has_variants = change.patch and change.patch.variants
        if not (patched and has_variants and rules.requires_description and not has_description(patched)):
            draft = patched
    return draft


def _complete_item(draft: CatalogItem | None, rules: ChangeRules) -> CatalogItem | None:
    return draft and rules.apply_upsert(None, check_item(draft))


def replay_changes(
    item: CatalogItem | None, changes: Sequence[AcceptedChange], rules: ChangeRules
) -> CatalogItem | None:
    """Return `item` after `changes`. Those of an absent item count too, if another one describes it."""
    return _complete_item(_apply_upserts(item, changes, rules), rules)


def _restore_base(item: CatalogItem | None, history: History, rules: ChangeRules, is_used: bool) -> History:
    """Return `history` with a `base` from which its recent changes lead to `item`."""
    if history.recent_count:
        recent = history.changes[history.older_count :]
        with suppress(CatalogError):
            if not is_used or replay_changes(history.base, recent, rules) == _complete_item(item, rules):
                return history
    return replace(history, recent_count=0, base=item or _apply_upserts(None, history.changes, rules))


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
    """If `changes[start:end]` remove the last variant, make the last a removal, which no older one undoes."""
    new_base = _apply_upserts(base, changes[start:end], rules)
    if base and not new_base:
        changes[end - 1] = replace(changes[end - 1], patch=None)
    return new_base


def _shorten_recent_changes(history: History, rules: ChangeRules) -> History:
    changes, base, older_count = [*history.changes], history.base, history.older_count
    while older_count < len(changes) and (
        len(changes) - older_count > MAX_RECENT_COUNT
        or changes[older_count].unix_time < rules.unix_time - RECENT_SECONDS
    ):
        if base and (patch := changes[older_count].patch):
            patch = _end_relabeled_sales(base, patch)
            if "price" in patch.values and drop_restated_prices(base, patch) == patch:
                patch = replace(patch, has_new_prices=True)  # Applied again, it would find its own prices.
            changes[older_count] = replace(changes[older_count], patch=patch)
        try:
            base, older_count = (
                _advance_base(base, changes, older_count, older_count + 1, rules),
                older_count + 1,
            )
        except CatalogError:  # An outdated `base` must not refuse the item's later changes.
            base, older_count = None, len(changes)
    if older_count == history.older_count:
        return history
    history = History(tuple(changes), history.min_version, len(changes) - older_count, base)
    return _drop_overwritten_changes(history)


def _insert_change(
    item: CatalogItem | None, history: History, index: int, change: AcceptedChange, rules: ChangeRules
) -> tuple[CatalogItem | None, History]:
    is_last = item is not None and index == len(history.changes)
    history = _restore_base(item, history, rules, not is_last)
    changes = [*history.changes[:index], change, *history.changes[index:]]
    base, older_count = history.base, history.older_count
    if is_older := index < older_count:
        older_count += 1
        base = _advance_base(base, changes, index if base else 0, older_count, rules)
    if is_last:
        draft = _apply_upserts(item, [change], rules)
    else:
        draft = _apply_upserts(base, changes[older_count:], rules)
    new_item = draft and rules.apply_upsert(item if is_last else None, check_item(draft))
    if item or new_item:
        changes = [replace(each, is_pending=False) for each in changes]
    history = History(tuple(changes), history.min_version, len(changes) - older_count, base)
    return new_item, _shorten_recent_changes(
        _drop_overwritten_changes(history) if is_older else history, rules
    )


def _find_index(history: History, source_version: int) -> int:
    return bisect_left(history.changes, source_version, key=attrgetter("source_version"))


def is_superseded(history: History, operation: Operation) -> bool:
    """Whether `operation` is a repetition, or so old that a later change has replaced all of its effects."""
    if (version := operation.source_version) is None:
        return False
    index = _find_index(history, version)
    end_index = max(history.older_count, _find_index(history, version + 1))
    return version < history.min_version or _sets_only(
        operation.upsert, _collect_paths(history.changes[index:end_index])
    )


def apply_change(
    item: CatalogItem | None, history: History, operation: Operation, rules: ChangeRules, import_count: int
) -> Outcome:
    """An operation without a version follows all that have arrived, of which `history` must have one.

    Of two upserts with one version, the first to arrive wins. A removal beats both, because it often has the
    version of the row that was deleted.
    """
    if is_superseded(history, operation):
        return Outcome(item, history, True)
    upsert, changes = operation.upsert, history.changes
    if (version := operation.source_version) is not None:
        index = _find_index(history, version if upsert else version + 1)
    elif upsert and item is None and not rules.apply_upsert(None, upsert):
        return Outcome(None, history)
    else:
        index, version = len(changes), changes[-1].source_version
    later_paths = _collect_paths(changes[index:])
    is_outdated = _is_overwritten(upsert, later_paths)
    change = create_accepted_change(upsert, version, rules.unix_time, 0 if is_outdated else import_count)
    if operation.is_redirected:
        changes = (*changes[:index], change, *changes[index:])
        recent_count = min(history.recent_count + (index >= history.older_count), MAX_RECENT_COUNT)
        return Outcome(None, _drop_overwritten_changes(History(changes, history.min_version, recent_count)))
    try:
        new_item, history = _insert_change(item, history, index, replace(change, is_pending=True), rules)
    except CatalogError:
        if not _sets_only(upsert, later_paths):
            raise
        return Outcome(item, history, True)
    rows = (row for each in changes[index:] if each.patch for row in each.patch.variants)
    was_removed = not (item or new_item) and any(row.is_removal for row in rows)  # With its last variant.
    return Outcome(new_item, history, is_outdated or was_removed)


def list_changes_after_import(
    history: History, import_number: int, source_version: int | None
) -> list[AcceptedChange]:
    """Return the changes that take precedence over an import, which may have a `source_version`."""
    if source_version is None:
        return [each for each in history.changes if each.import_count >= import_number]
    return [each for each in history.changes if each.source_version > source_version]


def apply_import(
    item: CatalogItem | None, history: History, operation: Operation, rules: ChangeRules, import_number: int
) -> Outcome:
    """Without a version, an import follows the changes that were accepted before its registration.

    With one, it is in no history, because the whole catalog then refuses the versions up to it.
    """
    later = list_changes_after_import(history, import_number, operation.source_version)
    changes, index = history.changes, 0
    if operation.source_version is None:
        index = max((i for i, each in enumerate(changes, 1) if each.import_count < import_number), default=0)
    version = changes[index - 1].source_version if index else 0
    change = create_accepted_change(operation.upsert, version, rules.unix_time, import_number)
    try:
        new_item = replay_changes(item, [*changes[: 0 if item else index], change, *later], rules)
    except CatalogError:  # The file is not refused for fields that are invalid only with those of a change.
        imported = replay_changes(item, [change], rules)
        new_item = item if later and item else imported
    if new_item != item:
        changes = (*changes[:index], change, *changes[index:]) if index else changes
        changes = tuple(replace(each, is_pending=False) for each in changes)
        history = _drop_overwritten_changes(History(changes, history.min_version))
    return Outcome(new_item, history, bool(later))
