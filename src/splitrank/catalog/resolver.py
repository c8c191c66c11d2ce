"""Applying operations one at a time. Every writer's SKUs and source versions are resolved here.

A change by SKU enters the history of its product, and that of the SKU. A product that gets the SKU takes from
the latter the changes that have found no product, and those that have overtaken it. A late change also goes
to the SKU's former products. Each product ignores it, unless it has the SKU at that version.
"""

import dataclasses
from collections import ChainMap
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from splitrank.catalog.histories import HistoryEntry, encode_history
from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.import_histories import apply_import, follows_import, list_later_skus
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.sku_changes import (
    can_name_sku,
    choose_product,
    find_release_versions,
    list_stated_skus,
    mark_redirections,
    record_release,
    redirect_operation,
)
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.source_versions import (
    RECENT_SECONDS,
    AcceptedChange,
    History,
    Operation,
    Outcome,
    apply_change,
    cancel_awaiting_changes,
    find_earlier_state,
    get_replacing_skus,
    is_superseded,
    record_redirection,
)
from splitrank.catalog.stored_items import StoredItems

_MAX_DECODED_HISTORY_COUNT = 256


class Step(NamedTuple):
    operation: Operation  # With the product in place of a SKU.
    old_item: CatalogItem | None
    outcome: Outcome


class _Adoption(NamedTuple):
    operation: Operation  # On the product.
    import_count: int


def _list_new_statements(
    operation: Operation, item: CatalogItem | None, history: History, outcome: Outcome
) -> Collection[str]:
    """Return the SKUs whose statement takes effect with `operation`. That of an absent item had none."""
    if outcome.history is history:  # It is superseded, or the item has no versions.
        return ()
    upserts = [] if item else [each.upsert for each in history.changes]
    return {sku for upsert in (*upserts, operation.upsert) for sku in list_stated_skus(upsert)}


class Resolver:
    """It has three layers: `stored`, the accepted changes, and the operations of the current change."""

    def __init__(self, stored: StoredItems, rules: ChangeRules, import_number: int | None) -> None:
        self.rules = rules
        self.is_import = import_number is not None
        self.accepted_entries: dict[str, SourceEntry] = {}
        self.accepted_histories: dict[str, HistoryEntry] = {}
        self.items: dict[str, CatalogItem | None] = {}  # Those that the current change has reached.
        self.used_names: list[str] = []  # That the last operation has read or written, starting with its own.
        self.name_groups: list[list[str]] = []  # Likewise for every operation, except in an import.
        self._stored = stored
        self._import_number = import_number
        self._decoded_histories: dict[str, History] = {}  # The last ones that the current change has set.
        self._encoded_histories: dict[str, HistoryEntry] = {}  # Its earlier ones.
        entries = ChainMap(self._encoded_histories, self.accepted_histories, stored.histories.entries)
        self._histories = (
            stored.histories if self.is_import else dataclasses.replace(stored.histories, entries=entries)
        )
        self._new_owner_ids: dict[str, set[str]] = {}  # By SKU.
        self._removed_ids: set[str] = set()  # That the current change removes without a version.

    def get_entry(self, item_id: str) -> SourceEntry | None:
        """Return the entry before the current change."""
        entry = self.accepted_entries.get(item_id) or self._stored.entries.get(item_id)
        return entry if entry and entry.item else None

    def refresh_item(self, item_id: str) -> bool:
        """Apply the recalls and the time. Return whether the item exists."""
        self._start_operation(item_id)
        if item := self._get_item(item_id):
            self.items[item_id] = self.rules.restrict_item(item)
        return item is not None

    def apply_operation(self, operation: Operation) -> Step:
        self._start_operation(operation.item_id)
        if operation.name:
            operation = self._resolve_name(operation)
        item_id = operation.item_id
        old, history = self._get_item(item_id), self._get_history(item_id)
        outcome = self._apply_to_item(old, history, operation)
        old_skus, skus = old.skus if old else (), outcome.item.skus if outcome.item else ()
        stated_skus = () if self.is_import else _list_new_statements(operation, old, history, outcome)
        new_skus = {*skus}.difference(old_skus) if skus != old_skus else set()
        later_skus: dict[str, int] = {}
        if outcome.is_outdated and stated_skus:  # The product may have had them for longer than was known.
            new_skus = {*skus}
        elif self._import_number is not None and history.changes:
            later_skus = list_later_skus(history, self._import_number, operation.source_version, self.rules)
            new_skus.update(later_skus)
        if new_skus and (adoptions := self._adopt_changes(new_skus, operation, later_skus)):
            outcome = self._apply_with_adoptions(old, history, operation, adoptions)
        self._store_outcome(item_id, history, outcome)
        if not self.is_import:
            for sku in sorted(new_skus) if outcome.history.changes else ():
                products = self._list_products(sku) if self._get_history(sku).changes else ()
                for owner_id in sorted({item_id, *(each.item_id for each in products)}):
                    self._cancel_awaiting_changes(owner_id, sku)
            if operation.upsert is None and operation.source_version is None:
                self._removed_ids.add(item_id)
            # A late operation may state a SKU that its product has lost since.
            lost_skus = {*old_skus, *stated_skus} - {item_id}
            if lost_skus := lost_skus.difference(outcome.item.skus if outcome.item else ()):
                self._release_skus(item_id, lost_skus)
            if operation.name not in ("", item_id) and normalize_sku(operation.name) not in old_skus:
                outcome = outcome._replace(is_outdated=True)
        return Step(operation, old, outcome)

    def reassign_changes(
        self, sku: str, imported_ids: Sequence[str], is_later: Callable[[AcceptedChange], bool]
    ) -> None:
        """Correct the products that the later changes of `sku` reach, after an import gave it to those."""
        self._start_operation(sku)
        if self._get_item(sku):
            return
        owner_ids = sorted(each.item_id for each in self._list_products(sku))
        for item_id in sorted({*imported_ids}.difference(owner_ids)):
            self._release_skus(item_id, [sku])
        for item_id in owner_ids:
            self._cancel_awaiting_changes(item_id, sku)
        if product := self._find_product(sku):
            is_imported = product.item_id in imported_ids

            def is_adopted(change: AcceptedChange) -> bool:
                return (change.is_pending or (is_imported and change.is_redirected)) and is_later(change)

            self._adopt_into(product.item_id, self._take_changes(sku, product.item_id, is_adopted))

    def encode_histories(self) -> dict[str, HistoryEntry]:
        """Return those that the current change has changed."""
        for name, history in self._decoded_histories.items():
            self._encoded_histories[name] = encode_history(name, history)
        self._decoded_histories.clear()
        return self._encoded_histories

    def finish_change(self, entries: Iterable[SourceEntry], histories: Mapping[str, HistoryEntry]) -> None:
        """Accept `entries` and `histories`, and discard the rest of the current change."""
        self.accepted_entries.update((entry.item_id, entry) for entry in entries)
        self.accepted_histories.update(histories)
        for layer in (self.items, self._removed_ids, self._decoded_histories, self._encoded_histories):
            layer.clear()

    def _start_operation(self, name: str) -> None:
        self.used_names = [name]
        if not self.is_import:
            self.name_groups.append(self.used_names)
            self._stored.load_names(self.used_names)

    def _use_name(self, name: str) -> None:
        if name != self.used_names[0]:
            self.used_names.append(name)
            self._stored.load_names([name])

    def _get_item(self, item_id: str) -> CatalogItem | None:
        self._use_name(item_id)
        if item_id in self.items:
            return self.items[item_id]
        return entry.item if (entry := self.get_entry(item_id)) else None

    def _get_history(self, name: str) -> History:
        self._use_name(name)
        return self._decoded_histories.get(name) or self._histories.get_history(name)

    def _set_history(self, name: str, history: History) -> None:
        if len(self._decoded_histories) >= _MAX_DECODED_HISTORY_COUNT:
            self.encode_histories()
        self._decoded_histories[name] = history

    def _store_outcome(self, item_id: str, old_history: History, outcome: Outcome) -> None:
        if not self.is_import and outcome.item and (skus := outcome.item.skus):
            old = self._get_item(item_id)
            for sku in {*skus}.difference(old.skus if old else ()):
                self._new_owner_ids.setdefault(sku, set()).add(item_id)
                self.used_names.append(sku)
        self.items[item_id] = outcome.item
        if outcome.history is not old_history:
            self._set_history(item_id, outcome.history)

    def _list_owner_ids(self, sku: str) -> set[str]:
        """Some of them may have lost `sku`."""
        self._use_name(sku)
        return {*self._stored.list_owner_ids(sku), *self._new_owner_ids.get(sku, ())}

    def _list_products(self, sku: str) -> list[CatalogItem]:
        return [item for item in map(self._get_item, self._list_owner_ids(sku)) if item and sku in item.skus]

    def _find_product(self, name: str) -> CatalogItem | None:
        sku = normalize_sku(name)
        return choose_product(sku, self._list_products(sku))

    def _list_earlier_owners(self, sku: str, version: int) -> list[CatalogItem]:
        """Return those products of `sku` that had it at `version`, in their states at that version."""
        items = self._list_products(sku)
        states = (
            find_earlier_state(each, self._get_history(each.item_id), version, self.rules) for each in items
        )
        return [each for each in states if each and sku in each.skus]

    def _find_earlier_product(self, name: str, version: int) -> CatalogItem | None:
        """Return the product that a shared SKU named at `version`, before the others got it."""
        product = choose_product(sku := normalize_sku(name), self._list_earlier_owners(sku, version))
        return product and self._get_item(product.item_id)

    def _resolve_name(self, operation: Operation) -> Operation:
        """A repeated operation on an item must not reach a product that has its identifier as a SKU."""
        name, rules = operation.name, self.rules
        is_plain_removal = operation.upsert is None and operation.source_version is None
        if self._get_item(name):
            product = self._find_product(name) if is_plain_removal and rules.has_format_7 else None
            if product and product.item_id != name:
                self._set_history(name, replace(self._get_history(name), removal_time=rules.unix_time))
            return operation
        product = self._find_product(name)
        if operation.source_version is not None:
            return self._redirect_versioned(operation, operation.source_version, product)
        if not product:
            if operation.upsert:
                self._check_product_is_kept(normalize_sku(name))
            return operation
        removal_time = self._get_history(name).removal_time if is_plain_removal else 0.0
        is_repetition = removal_time > max(rules.unix_time - RECENT_SECONDS, 0)
        return operation if is_repetition else redirect_operation(operation, product.item_id)

    def _redirect_versioned(
        self, operation: Operation, version: int, product: CatalogItem | None
    ) -> Operation:
        name, import_count = operation.name, self._histories.import_count
        if product:  # Release 0.5.0 has left some changes pending.
            self._adopt_into(
                product.item_id, self._take_changes(name, product.item_id, lambda each: each.is_pending)
            )
        if len(self._list_products(normalize_sku(name))) > 1:
            product = self._find_earlier_product(name, version) or product
        history = self._get_history(name)
        former_ids = [item_id for release_version, item_id in history.releases if version < release_version]
        product_ids = dict.fromkeys([product.item_id, *former_ids] if product else former_ids)
        if not product_ids or is_superseded(history, operation):
            return operation
        self._set_history(name, record_redirection(history, operation, self.rules, import_count))
        first, *others = (
            redirect_operation(operation, each, history.release_version) for each in product_ids
        )
        for each in others:
            self._adopt_into(each.item_id, [_Adoption(each, import_count)])
        return first

    def _check_product_is_kept(self, sku: str) -> None:
        """Only versions can order the removal of a product and an upsert of its SKU."""
        entries = filter(None, map(self.get_entry, self._list_owner_ids(sku)))
        product = choose_product(sku, (entry.item for entry in entries))
        if product and product.item_id in self._removed_ids:
            raise CatalogError(f"item_id {product.item_id!r} is both changed and removed")

    def _apply_to_item(self, item: CatalogItem | None, history: History, operation: Operation) -> Outcome:
        if self._import_number is not None:
            if history.changes:
                return apply_import(item, history, operation, self.rules, self._import_number)
        elif operation.source_version is not None or (
            history.changes and (item or operation.upsert or not self._is_sku(operation.item_id, history))
        ):
            return apply_change(item, history, operation, self.rules, self._histories.import_count)
        upsert = operation.upsert
        return Outcome(self.rules.apply_upsert(item, upsert) if upsert else None, history)

    def _is_sku(self, name: str, history: History) -> bool:
        """A removal that is reported as skipped must not stay in the history of a SKU."""
        return any(each.is_redirected for each in history.changes) or bool(
            self._list_products(normalize_sku(name))
        )

    def _adopt_changes(
        self, skus: Collection[str], operation: Operation, later_skus: Mapping[str, int]
    ) -> list[_Adoption]:
        """Return the changes of `skus` that apply to the product to which `operation` gives them.

        `later_skus` has the version of each that it gets only after an import.
        """
        number, version = self._import_number, operation.source_version
        if self.is_import and not self._histories.entries:
            return []

        min_versions = {
            sku: later_skus[sku] for sku in later_skus.keys() - list_stated_skus(operation.upsert)
        }

        def is_adopted(sku: str, change: AcceptedChange) -> bool:
            if number is not None:
                is_later = follows_import(change, number, version)
                is_later &= change.is_pending or change.source_version >= min_versions.get(sku, 0)
            else:
                is_later = version is not None and change.source_version >= version
            if not change.is_pending:
                return change.is_redirected and is_later
            # A removal has no effect before `operation`, unless that only completes the product.
            return change.upsert is not None or is_later or (number is None and version is not None)

        return [
            adoption
            for sku in sorted(skus)
            if sku != operation.item_id and (self.is_import or not self._get_item(sku))
            for adoption in self._take_changes(sku, operation.item_id, partial(is_adopted, sku))
        ]

    def _take_changes(
        self, sku: str, product_id: str, is_selected: Callable[[AcceptedChange], bool]
    ) -> list[_Adoption]:
        history = self._get_history(sku)
        if not (
            changes := [each for each in history.changes if is_selected(each) and can_name_sku(each.upsert)]
        ):
            return []
        if any(each.is_pending for each in changes):
            self._set_history(sku, mark_redirections(history, changes.__contains__))
        operations = (Operation(sku, each.upsert, each.source_version) for each in changes)
        return [
            _Adoption(redirect_operation(operation, product_id, history.release_version), change.import_count)
            for operation, change in zip(operations, changes, strict=True)
        ]

    def _apply_adoptions(self, outcome: Outcome, adoptions: Iterable[_Adoption]) -> Outcome:
        item, history, _ = outcome
        for operation, import_count in sorted(adoptions, key=lambda each: each.operation.source_version or 0):
            with suppress(CatalogError):  # It was accepted for an unknown item, and may not suit this one.
                item, history, _ = apply_change(item, history, operation, self.rules, import_count)
        return outcome._replace(item=item, history=history)

    def _apply_with_adoptions(
        self, item: CatalogItem | None, history: History, operation: Operation, adoptions: Sequence[_Adoption]
    ) -> Outcome:
        """They apply in the order of their versions. An import finds its own position among them."""
        earlier, later, version = list[_Adoption](), list[_Adoption](), operation.source_version
        for each in adoptions:
            is_later = (
                not self.is_import and version is not None and (each.operation.source_version or 0) >= version
            )
            (later if is_later else earlier).append(each)
        item, history, _ = self._apply_adoptions(Outcome(item, history), earlier)
        return self._apply_adoptions(self._apply_to_item(item, history, operation), later)

    def _adopt_into(self, product_id: str, adoptions: Sequence[_Adoption]) -> None:
        if adoptions:
            old = Outcome(self._get_item(product_id), self._get_history(product_id))
            self._store_outcome(product_id, old.history, self._apply_adoptions(old, adoptions))

    def _cancel_awaiting_changes(self, item_id: str, sku: str) -> None:
        sku_history = self._get_history(sku)
        release_version = sku_history.release_version

        def is_foreign(version: int) -> bool:
            return version < release_version or any(
                each.item_id != item_id for each in self._list_earlier_owners(sku, version)
            )

        if (release_version or sku_history.changes) and (item := self._get_item(item_id)):
            history = self._get_history(item_id)
            self._store_outcome(
                item_id, history, cancel_awaiting_changes(item, history, sku, is_foreign, self.rules)
            )

    def _release_skus(self, former_id: str, skus: Collection[str]) -> None:
        versions = find_release_versions(self._get_history(former_id), skus)
        for sku in sorted(skus):
            if not self._get_item(sku):
                self._release_sku(former_id, sku, versions.get(sku, 0))

    def _release_sku(self, former_id: str, sku: str, version: int) -> None:
        """`version` is 0 if it is unknown."""

        def is_earlier(change: AcceptedChange) -> bool:
            if change.source_version >= version:
                return False
            if not change.is_redirected:
                return change.is_pending
            # If only a later import gave the SKU to this product, its file has superseded the change.
            return change.import_count >= self._histories.import_count or any(
                sku in (get_replacing_skus(each.patch) if each.patch else list_stated_skus(each.item))
                for each in self._get_history(former_id).changes
                if not each.is_unversioned
            )

        def is_later(change: AcceptedChange) -> bool:  # It may have arrived while the SKU was shared.
            return change.is_pending or (change.is_redirected and 0 < version <= change.source_version)

        history = self._get_history(sku)
        is_new = (version, former_id) not in history.releases
        if is_new and version > history.min_version:
            self._set_history(sku, record_release(history, former_id, version))
        if not history.changes:
            return
        if is_new and (product := self._find_product(sku)):
            self._cancel_awaiting_changes(product.item_id, sku)
            self._adopt_into(product.item_id, self._take_changes(sku, product.item_id, is_later))
        elif is_new:  # Several products may have got it since.
            for change in filter(is_later, history.changes):
                if owner := self._find_earlier_product(sku, change.source_version):
                    self._adopt_into(owner.item_id, self._take_changes(sku, owner.item_id, change.__eq__))
        self._adopt_into(former_id, self._take_changes(sku, former_id, is_earlier))
