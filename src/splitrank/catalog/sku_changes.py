"""Requests that name a product by the SKU of a variant. An `item_id` takes precedence over a SKU."""

from collections.abc import Callable, Collection, Iterable, Sequence

from msgspec.structs import replace

from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS, ItemPatch, Upsert
from splitrank.catalog.products.skus import create_sku_patch
from splitrank.catalog.source_versions import AcceptedChange, History, Operation, get_replacing_skus

_MAX_RELEASE_COUNT = 4


def list_stated_skus(upsert: Upsert | None) -> Sequence[str]:
    """Return the SKUs that `upsert` may give to its product."""
    if isinstance(upsert, ItemPatch):
        return (*(upsert.values.get("skus") or ()), *upsert.added_skus)
    return upsert.skus if upsert else ()


def can_name_sku(upsert: Upsert | None) -> bool:
    """An upsert that describes an item adds it, even if its `item_id` is another product's SKU."""
    return upsert is None or (
        isinstance(upsert, ItemPatch)
        and upsert == ItemPatch(upsert.item_id, upsert.values)
        and not any(map(upsert.values.get, DESCRIPTIVE_FIELDS))
    )


def choose_product(sku: str, items: Iterable[CatalogItem | None]) -> CatalogItem | None:
    """A SKU of several products names none, unless it has been removed from all but one."""
    products = [item for item in items if item and sku in item.skus]
    if len(products) > 1:
        products = [item for item in products if item.has_listed_variant and sku not in item.removed_skus]
    return products[0] if len(products) == 1 else None


def redirect_operation(operation: Operation, product_id: str, release_version: int = 0) -> Operation:
    """Return the operation on a product that its SKU in `operation.item_id` stands for.

    An upsert below the `release_version` of that SKU was meant for its former product.
    """
    values = operation.upsert.values if isinstance(operation.upsert, ItemPatch) else None
    patch = create_sku_patch(product_id, normalize_sku(operation.item_id), values)
    version = operation.source_version
    awaits_sku = values is not None and version is not None and version >= release_version
    return operation._replace(item_id=product_id, upsert=patch, awaits_sku=awaits_sku)


def restore_sku_operation(operation: Operation) -> Operation:
    """Undo `redirect_operation`."""
    patch, name = operation.upsert, operation.name
    assert isinstance(patch, ItemPatch)
    if any(row.is_removal for row in patch.variants):
        return operation._replace(item_id=name, upsert=None)
    row_values = {key: value for row in patch.variants for key, value in row.values.items() if key != "skus"}
    return operation._replace(item_id=name, upsert=ItemPatch(name, {**patch.values, **row_values}))


def mark_redirections(history: History, is_selected: Callable[[AcceptedChange], bool]) -> History:
    """Return the `history` of a SKU after a product has taken the selected changes."""
    changes = (
        replace(each, is_pending=False, is_redirected=True) if is_selected(each) else each
        for each in history.changes
    )
    return replace(history, changes=tuple(changes))


def find_release_versions(history: History, skus: Collection[str]) -> dict[str, int]:
    """Return the version at which the product of `history` has lost each of `skus`. 0 is unknown."""
    versions: dict[str, int] = {}
    for change in history.changes:
        stated_skus = {*list_stated_skus(change.upsert)}
        if change.patch and change.patch.is_import:
            stated_skus.update(*(row.values["skus"] for row in change.patch.variants))
        if not change.patch or get_replacing_skus(change.patch):
            versions = dict.fromkeys(skus, 0 if change.is_unversioned else change.source_version) | versions
        for sku in stated_skus.intersection(versions):
            del versions[sku]
    return versions


def record_release(history: History, product_id: str, source_version: int) -> History:
    """Return the `history` of a SKU after a product has lost it."""
    releases = sorted({*history.releases, (source_version, product_id)})[-_MAX_RELEASE_COUNT:]
    return replace(history, releases=tuple(releases))
