"""Identifiers of one kind that equal those of another, as when a shop has several number sequences."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import Protocol

from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers.files import CatalogFile
from splitrank.catalog.readers.options import MERCHANT_FORMATS, CatalogFormat
from splitrank.catalog.readers.summaries import get_group_column, get_id_column
from splitrank.tables.columns import is_sku_column


class FindItems(Protocol):
    def __call__(self, item_ids: Collection[str], skus: Collection[str] = ()) -> Sequence[CatalogItem]:
        """Return at least the stored items with one of `item_ids` or `skus`. Only `skus` need a scan.

        Also return those with an `item_id` or a SKU that shares a spreadsheet key with one of `skus`.
        """


def list_offer_ids(item: CatalogItem) -> set[str]:
    """Return the identifiers that name one variant of `item`."""
    return item.list_variant_names() if item.has_variants else set(item.skus)


def format_id_option(catalog: CatalogFile) -> str:
    return f"--column 'item_id={catalog.columns.get('item_id') or catalog.columns['sku']}'"


def _find_other_owners(names: Collection[str], find_items: FindItems) -> Mapping[str, Sequence[str]]:
    """Return the products that have one of `names` as a SKU or an offer's `id`, but not as `item_id`."""
    owner_ids, names = defaultdict(list), {*names}
    for item in find_items((), names) if names else ():
        for name in names.intersection(item.skus) - {item.item_id}:
            owner_ids[name].append(item.item_id)
    return owner_ids


def _create_collision_error(catalog: CatalogFile, name: str, owner_id: str) -> CatalogError:
    return CatalogError(
        f"{catalog.path}: {name[:80]!r} is the item_id of one product, and a SKU or an offer of"
        f" {owner_id[:80]!r}; add the column that identified the products in the last import, or pass"
        f" {format_id_option(catalog)} if the rows name products by their item_id"
    )


def find_offer_groups(
    catalog: CatalogFile, find_items: FindItems, layout: FileLayout, *, names_products: bool
) -> list[tuple[str, str]]:
    """Return each `id` of a Merchant row without a group, with each stored product that has this offer."""
    references = catalog.missing_parents
    items = {item.item_id: item for item in find_items(references) if item.item_id in references}
    own_ids = {key for key, item in items.items() if key in list_offer_ids(item)}
    pairs = [(key, key) for key in own_ids if items[key].has_variants]
    group_ids = {key for key, item in items.items() if item.skus and not names_products} - own_ids
    names = references - items.keys() | group_ids
    for item in find_items((), names) if names else ():
        pairs += [(name, item.item_id) for name in list_offer_ids(item) & names]
    if layout.has_sku_column or not layout.id_column:  # A stored SKU need not be an offer's `id`.
        for name, item_id in sorted(pairs):
            if name in group_ids:
                raise _create_collision_error(catalog, name, item_id)
    elif layout.format in MERCHANT_FORMATS and not layout.has_parent_rows:
        offer_ids = {name for name, _ in pairs}
        if unknown_ids := {key for key in group_ids - offer_ids if items[key].has_variants}:
            raise CatalogError(  # The offer is new or was left out.
                f"{catalog.path}: {min(unknown_ids)[:80]!r} is a stored item_group_id, but no stored offer;"
                f" add the offer's item_group_id, or pass {format_id_option(catalog)} for the whole group"
            )
    return pairs


def check_identifier_kinds(catalog: CatalogFile, find_items: FindItems, layout: FileLayout) -> None:
    """Refuse a row whose identifier equals a stored `item_id`, but is from another kind of column."""
    if catalog.format not in (CatalogFormat.CSV, CatalogFormat.WOOCOMMERCE, *MERCHANT_FORMATS):
        return
    id_column, group_column = (
        get_id_column(catalog.columns),
        get_group_column(catalog.format, catalog.columns),
    )
    names_skus = (is_sku_column(id_column) and id_column != layout.id_column) or bool(catalog.sku_ids)
    stores_skus = "sku" in layout.id_column
    names_offers = (
        catalog.format == CatalogFormat.CSV
        and id_column == layout.id_column
        and bool(layout.group_column or layout.format in MERCHANT_FORMATS)
        and not (group_column or layout.has_parent_rows or layout.has_sku_column)
    )
    if not (names_offers or (names_skus and not stores_skus) or (stores_skus and id_column == "id")):
        return
    items = {key: CatalogItem(key) for key in catalog.exclusions} | {
        item.item_id: item for item in catalog.items + catalog.unavailable_items
    }
    if catalog.sku_ids and not stores_skus:
        items = {key: item for key, item in items.items() if key in catalog.sku_ids and key.isdecimal()}
    if group_column and "sku" not in group_column:  # The rows of variants name their products by that column.
        rows = {key: catalog.patch_builder.get_rows(item) for key, item in items.items()}
        items = {
            key: item
            for key, item in items.items()
            if not any(
                each.listing.has_parent for each in (*rows[key].variants, *rows[key].unlisted_variants)
            )
        }
    stored_items = {item.item_id: item for item in find_items(items) if item.item_id in items}
    if stores_skus and id_column == "id":
        _check_stored_skus(catalog, items, stored_items, layout)
        return
    names = {
        key for key, item in stored_items.items() if key not in item.skus and (item.skus or not names_offers)
    }
    if owner_ids := _find_other_owners(names, find_items):
        raise _create_collision_error(catalog, name := min(owner_ids), min(owner_ids[name]))
    if names and names_skus and layout.has_distinct_skus:  # The SKU is that of a draft or a new product.
        raise CatalogError(
            f"{catalog.path}: {min(names)[:80]!r} is the item_id of a product, but not its SKU; add the"
            f" column {layout.id_column!r}, or pass {format_id_option(catalog)} if the rows name products by"
            " their item_id"
        )


def _check_stored_skus(
    catalog: CatalogFile,
    items: Mapping[str, CatalogItem],
    stored_items: Mapping[str, CatalogItem],
    layout: FileLayout,
) -> None:
    """The last import had only SKUs, so each stored `item_id` is one. The rows of `catalog` have an `id`."""
    for key, stored in sorted(stored_items.items()):
        skus = {*items[key].skus}
        is_woocommerce_id = layout.format == CatalogFormat.WOOCOMMERCE and key.isdecimal()
        if skus.isdisjoint((key, *stored.skus)) and (skus or is_woocommerce_id):
            raise CatalogError(
                f"{catalog.path}: the last import identified products by SKU, and the ID {key[:80]!r} equals"
                f" one; import a file with both columns, or pass {format_id_option(catalog)} if the IDs are"
                " those SKUs"
            )
