"""Reading the file of an update, whose rows may have a meaning only together with the stored variants."""

import dataclasses
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.item import PRICE_FIELDS, CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.products.compact_form import expand_item
from splitrank.catalog.products.descriptions import PARENT_PRICE_MARK
from splitrank.catalog.readers.file_patches import omits_parent_row
from splitrank.catalog.readers.files import CatalogFile, read_catalog
from splitrank.catalog.readers.identifier_kinds import (
    FindItems,
    check_identifier_kinds,
    find_offer_groups,
    format_id_option,
    list_offer_ids,
)
from splitrank.catalog.readers.modifier_columns import check_shop_rows, check_woocommerce_stock
from splitrank.catalog.readers.options import MERCHANT_FORMATS, SHOP_FORMATS, CatalogFormat, CatalogOptions
from splitrank.catalog.readers.summaries import get_group_column, get_id_column
from splitrank.catalog.rules import has_description
from splitrank.catalog.spreadsheet_ids import check_similar_ids, check_similar_skus, list_spreadsheet_keys
from splitrank.tables.delimited import normalize_name

_PRODUCT_ID_NAMES = frozenset(map(normalize_name, ("item_id", "product_id", "handle")))
_PLAIN_FORMATS = (CatalogFormat.CSV, CatalogFormat.MERCHANT_TSV)


def read_partial_catalog(
    path: Path, options: CatalogOptions, find_items: FindItems, layout: FileLayout
) -> CatalogFile:
    """Leave out or refuse the rows that are wrong beside the stored items. `layout` is the last import's."""
    find_items = _expand_variants(find_items)
    catalog = _read_rows(path, options, find_items, layout)
    items = catalog.items + catalog.unavailable_items
    stored_items = {item.item_id: item for item in find_items({item.item_id for item in items})}
    catalog = dataclasses.replace(catalog, stored_items=stored_items)
    if layout.status_columns or layout.draft_columns:
        catalog = _skip_drafts(catalog, layout)
        items = catalog.items + catalog.unavailable_items
    if not options.allows_similar_ids:
        _check_similar_ids(path, catalog, stored_items, find_items)
    for item in items:
        if (stored := stored_items.get(item.item_id)) and catalog.format in SHOP_FORMATS:
            check_shop_rows(catalog, item, stored, layout)
        if stored and "regions" not in stored.implied_fields:
            _record_regional_description(catalog, item, stored)
    unpriced_ids = {
        item.item_id
        for item in (items if layout.format and not layout.lacks_prices else ())
        if item.item_id not in stored_items
        and has_description(item)
        and catalog.patch_builder.may_omit_prices(item, has_parent_rows=layout.has_parent_rows)
    }
    return dataclasses.replace(_drop_items(catalog, unpriced_ids), unpriced_ids=tuple(sorted(unpriced_ids)))


def _expand_variants(find_items: FindItems) -> FindItems:
    """Return a function whose items have rows if they have several variants, also if those are equal."""

    def find_expanded_items(item_ids: Collection[str], skus: Collection[str] = ()) -> Sequence[CatalogItem]:
        items = find_items(item_ids, skus)
        return [expand_item(each) if len(each.skus) > 1 and not each.has_variants else each for each in items]

    return find_expanded_items


def _record_regional_description(catalog: CatalogFile, item: CatalogItem, stored: CatalogItem) -> None:
    """Without a default row, a regional row only fills the fields that `stored` lacks."""
    rows = catalog.patch_builder.get_rows(item)
    listings = [*rows.parents, *(variant.listing for variant in rows.variants)]
    if all(each.region for each in listings):
        names = {*catalog.patch_builder.create_update_patch(item).fallbacks} - {*stored.implied_fields}
        kept_values = {name: value for name in names if (value := getattr(stored, name))}
        catalog.dropped_values.compare_rows(replace(item, **kept_values), [replace(listings[0], item=item)])


def _check_similar_ids(
    path: Path, catalog: CatalogFile, stored_items: Mapping[str, CatalogItem], find_items: FindItems
) -> None:
    """Refuse a row that would add a second product or variant, and leave the first at its old price."""
    items = catalog.items + catalog.unavailable_items
    for item in items:
        if stored := stored_items.get(item.item_id):
            check_similar_skus(path, item, stored)
    new_ids = {item.item_id for item in items if item.item_id not in stored_items and has_description(item)}
    if not (new_ids := set(filter(list_spreadsheet_keys, new_ids))):
        return
    may_name_skus = catalog.format in MERCHANT_FORMATS or "sku" in catalog.columns.get("item_id", "").lower()
    other_items = (
        item
        for item in find_items((), new_ids)
        if item.item_id not in stored_items and item.item_id not in catalog.exclusions
    )
    names = (name for item in other_items for name in (item.item_id, *item.skus * may_name_skus))
    check_similar_ids(path, new_ids, sorted(names))


def _read_rows(path: Path, options: CatalogOptions, find_items: FindItems, layout: FileLayout) -> CatalogFile:
    """Read `path` a second time if it has variants whose products only the stored catalog identifies."""
    if "item_id" not in options.columns:
        options = dataclasses.replace(options, parent_fields={layout.format: layout.parent_fields})
    if layout.format == CatalogFormat.WOOCOMMERCE and "availability" not in options.columns:
        options = dataclasses.replace(options, has_woocommerce_stock=True)
    catalog = read_catalog(path, dataclasses.replace(options, stored_parent_ids={}))
    if (
        normalize_name(name := catalog.columns.get("price", "")) in layout.other_price_columns
        and "price" not in options.columns
        and not (normalize_name(name) == "regularprice" and "sale_price" in catalog.columns)
    ):
        raise CatalogError(
            f"{path}: the last import took the selling price from another column than {name!r}; add that"
            f" column, or pass --column 'price={name}' to sell at these prices"
        )
    item_ids = {*(item.item_id for item in catalog.items), *catalog.exclusions}
    id_name = normalize_name(catalog.columns.get("item_id", ""))
    if "item_id" not in options.columns:
        check_identifier_kinds(catalog, find_items, layout)
    if options.has_woocommerce_stock and normalize_name(catalog.columns.get("availability", "")) == "stock":
        check_woocommerce_stock(catalog, find_items)
    if (
        catalog.format in (CatalogFormat.CSV, CatalogFormat.WOOCOMMERCE)
        and id_name not in _PRODUCT_ID_NAMES
        and "item_id" not in options.columns
        and (not id_name or catalog.columns.keys().isdisjoint(("item_group_id", "type", "parent")))
    ):
        stored_items = {item.item_id: item for item in find_items(item_ids)}
        _check_product_ids(path, catalog, stored_items)
        _check_additions(path, catalog, stored_items, find_items)
    if catalog.missing_parents and (parent_ids := _find_parent_ids(catalog, options, find_items, layout)):
        catalog = read_catalog(path, dataclasses.replace(options, stored_parent_ids=parent_ids))
    if "item_group_id" in catalog.columns and "item_id" not in options.columns:
        stored_items = {
            item.item_id: item
            for item in find_items({*(item.item_id for item in catalog.items), *catalog.exclusions})
        }
        _check_groups(path, catalog, stored_items, find_items)
        if layout.has_parent_rows and (
            layout.format == catalog.format
            or layout.group_column == get_group_column(catalog.format, catalog.columns)
        ):
            _check_omitted_rows(path, catalog, stored_items, layout)
            catalog = _skip_orphans(catalog, stored_items)
    return catalog


def _has_same_source(catalog: CatalogFile, layout: FileLayout) -> bool:
    """A subset of the columns of a Merchant feed or a WooCommerce export may look like a plain file."""
    return layout.format == catalog.format or (
        catalog.format in _PLAIN_FORMATS
        and layout.format in (*_PLAIN_FORMATS, CatalogFormat.WOOCOMMERCE)
        and layout.id_column == get_id_column(catalog.columns)
    )


def _skip_drafts(catalog: CatalogFile, layout: FileLayout) -> CatalogFile:
    """Leave out the products that are not stored and lack a status. The shop's files list its drafts too."""
    missing_names: dict[str, str] = {}  # By `item_id`.
    import_columns = layout.status_columns if _has_same_source(catalog, layout) else ()
    for item in catalog.items + catalog.unavailable_items:
        stored = catalog.stored_items.get(item.item_id)
        # A stored variant keeps its own status.
        names_variants = catalog.format not in SHOP_FORMATS and item.skus
        if has_description(item) and not (stored and (stored.has_listed_variant or names_variants)):
            fields = catalog.patch_builder.list_reader_fields(item)
            names = [name for field, name in import_columns if field not in fields]
            if layout.may_be_draft(item.item_id) and fields.isdisjoint(dict(layout.draft_columns)):
                names += [name for _, name in layout.draft_columns]
            if names:
                missing_names[item.item_id] = names[0]
    return dataclasses.replace(
        _drop_items(catalog, missing_names),
        draft_ids=tuple(sorted(missing_names)),
        missing_status_column=min(missing_names.values(), default=""),
    )


def _skip_orphans(catalog: CatalogFile, stored_ids: Collection[str]) -> CatalogFile:
    """Leave out the variants of a product that is neither stored nor in the file. It may be a draft."""
    orphan_ids = {
        item.item_id
        for item in catalog.items + catalog.unavailable_items
        if item.item_id not in stored_ids and omits_parent_row(catalog.patch_builder.get_rows(item))
    }
    return dataclasses.replace(_drop_items(catalog, orphan_ids), orphan_ids=tuple(sorted(orphan_ids)))


def _drop_items(catalog: CatalogFile, item_ids: Collection[str]) -> CatalogFile:
    return dataclasses.replace(
        catalog,
        items=[item for item in catalog.items if item.item_id not in item_ids],
        unavailable_items=[item for item in catalog.unavailable_items if item.item_id not in item_ids],
    )


def _check_omitted_rows(
    path: Path, catalog: CatalogFile, stored_items: Mapping[str, CatalogItem], layout: FileLayout
) -> None:
    """Refuse a row whose meaning depends on a row of its product that the file omits."""
    for item in catalog.items + catalog.unavailable_items:
        if not ((stored := stored_items.get(item.item_id)) and (variants := stored.variants)):
            continue
        rows = catalog.patch_builder.get_rows(item)
        (listing, _), *others = rows.variants
        if omits_parent_row(rows):
            patches = catalog.patch_builder.create_update_patch(item).variants
            patches = tuple(each for each in patches if not each.is_removal)
            if not (
                names := [name for each in patches for name in _list_cleared_fields(variants, each, layout)]
            ):
                continue
            cause = (
                f"an empty {names[0]} of a variant may stand for that of {item.item_id[:80]!r}; add its row"
            )
        elif others or rows.excluded_variants or listing.has_parent or listing.region:
            continue
        elif listing.has_quantity or ((item.price or item.sale_price) and not _can_share_price(stored, item)):
            cause = f"the variants of {item.item_id[:80]!r} may not share its price or stock; add their rows"
        else:
            continue
        raise CatalogError(f"{path}: {cause}, or pass {format_id_option(catalog)} to apply it as it is")


def _can_share_price(stored: CatalogItem, item: CatalogItem) -> bool:
    """Whether all variants have the prices of their product's row, which `item` replaces. 0 is no price."""
    prices = {(each.price, each.sale_price) for each in stored.variants}
    return (
        PARENT_PRICE_MARK in stored.row_fields
        and len(prices) == 1
        and float(item.price or item.sale_price) > 0
    )


def _list_cleared_fields(stored: Sequence[CatalogItem], patch: ItemPatch, layout: FileLayout) -> list[str]:
    """Return the fields that a variant may have inherited, and that its `patch` leaves empty."""
    variants = [each for each in stored if not {*each.skus}.isdisjoint(patch.values["skus"])]
    return [
        name
        for region, values in {"": patch.values, **(patch.values.get("offers") or {})}.items()
        for name in ("price", "sale_price", "regions", "expiration_date")
        if name in values
        and not values[name]
        and (region or layout.has_parent_prices or name not in PRICE_FIELDS)
        and all(getattr(each.get_row(region), name) for each in variants or stored)
    ]


def _check_groups(
    path: Path, catalog: CatalogFile, stored_items: Mapping[str, CatalogItem], find_items: FindItems
) -> None:
    """Refuse a row that would add an offer which one other product has, and would keep at its old price."""
    group_ids: dict[str, str] = {}  # By the identifier of each row that adds an offer.
    for item in catalog.items + catalog.unavailable_items:
        stored = stored_items.get(item.item_id)
        known_names = {stored.item_id, *stored.skus} if stored else set()
        for listing, variant in catalog.patch_builder.get_rows(item).variants:
            name = listing.row_id.partition(" (")[0] if listing.has_parent else item.item_id
            if name not in known_names and (variant.price if stored else has_description(item)):
                group_ids[name] = item.item_id
    owners = [
        (name, item.item_id)
        for item in (find_items(group_ids, group_ids) if group_ids else ())
        for name in group_ids.keys() & (list_offer_ids(item) if item.skus else {item.item_id})
    ]
    counts, removed_ids = Counter(name for name, _ in owners), set(catalog.list_removed_ids())
    for name, item_id in sorted(owners):
        if counts[name] == 1 and item_id != group_ids[name] and item_id not in removed_ids:
            raise CatalogError(
                f"{path}: {name[:80]!r} belongs to the product {item_id[:80]!r}; import the whole catalog"
                f" to move it to {group_ids[name][:80]!r}, or pass {format_id_option(catalog)} to keep both"
            )


def _check_product_ids(path: Path, catalog: CatalogFile, stored_items: Mapping[str, CatalogItem]) -> None:
    """Refuse a plain row that may not mean all variants of its product."""
    if catalog.format != CatalogFormat.CSV:
        return
    items = catalog.items + catalog.unavailable_items
    unpriced_ids = {item.item_id for item in items if not (item.price or item.sale_price)}
    for item_id, item in stored_items.items():
        if (
            not catalog.columns.keys().isdisjoint(("price", "sale_price"))
            and "region" not in catalog.columns
            and item_id in unpriced_ids
            and _has_variation_ids(item)
        ):
            raise CatalogError(
                f"{path}: the empty price of {item_id[:80]!r} would clear those of its variations;"
                f" export the Type and Parent columns too, or pass {format_id_option(catalog)}"
            )
        if "variant_id" not in catalog.columns and len(item.variants) > 1 and item_id in list_offer_ids(item):
            raise CatalogError(
                f"{path}: {item_id[:80]!r} names both a product and one of its variants; pass"
                f" {format_id_option(catalog)} for products, or --format merchant_tsv for variants"
            )


def _check_additions(
    path: Path, catalog: CatalogFile, stored_ids: Collection[str], find_items: FindItems
) -> None:
    """Refuse a row that would add a second tile for a stored SKU."""
    items = catalog.items + catalog.unavailable_items
    added = [item for item in items if item.item_id not in stored_ids and has_description(item)]
    item_ids, skus = {item.item_id for item in added}, {sku for item in added for sku in item.skus}
    if normalize_name(catalog.columns.get("item_id", "")) == "id":
        item_ids |= {f"id:{item_id}" for item_id in item_ids}  # Of WooCommerce variations.
    for item in find_items((), item_ids | skus) if added else ():
        if names := item_ids & {*item.skus, *list_offer_ids(item)} or (
            _has_variation_ids(item) and skus.intersection(item.skus)
        ):
            raise CatalogError(
                f"{path}: {min(names)[:80]!r} belongs to the product {item.item_id[:80]!r}; add a column"
                f" that names that product, or pass {format_id_option(catalog)} to add another"
            )


def _has_variation_ids(item: CatalogItem) -> bool:
    return any(name.startswith("id:") for name in item.list_variant_names())


def _find_parent_ids(
    catalog: CatalogFile, options: CatalogOptions, find_items: FindItems, layout: FileLayout
) -> dict[str, str]:
    """Return the `item_id` by each of `catalog.missing_parents` that names exactly one stored product."""
    references = catalog.missing_parents
    if catalog.format in MERCHANT_FORMATS:
        pairs = find_offer_groups(catalog, find_items, layout, names_products="item_id" in options.columns)
    elif catalog.format == CatalogFormat.CSV:
        names = references - {item.item_id for item in find_items(references)}
        items = find_items((), names) if names else ()
        pairs = [(name, item.item_id) for item in items for name in list_offer_ids(item) & names]
    else:
        skus = frozenset(name for name in references if not name.startswith("id:"))
        items = find_items([name.removeprefix("id:") for name in references], skus)
        pairs = [
            (name, item.item_id) for item in items for name in _list_parent_references(item) & references
        ]
    counts = Counter(name for name, _ in pairs)
    return {name: item_id for name, item_id in pairs if counts[name] == 1}


def _list_parent_references(item: CatalogItem) -> set[str]:
    """Return the values of a WooCommerce `Parent` that name `item`. A simple product has none."""
    return (
        {f"id:{item.item_id}" if _has_variation_ids(item) else item.item_id, *item.skus}
        if item.has_variants
        else set()
    )
