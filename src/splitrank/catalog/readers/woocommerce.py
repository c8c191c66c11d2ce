"""WooCommerce product exports. A variation names its product in `Parent`, by SKU or as `id:123`."""

import html
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers.context import ReadContext
from splitrank.catalog.readers.listings import Exclusion, Listing, create_orphan_listing
from splitrank.catalog.readers.values import choose_category, is_false_flag, parse_flag, parse_item_id
from splitrank.catalog.readers.woocommerce_columns import COLUMN_NAMES
from splitrank.catalog.validation import clean_image, clean_skus, clean_text, clean_url
from splitrank.tables.columns import Row
from splitrank.tables.delimited import normalize_name
from splitrank.tables.prices import is_unknown_price

_FORMULA_ESCAPE = re.compile(r"^'(?=[=+\-@])")
_LIST_SEPARATOR = re.compile(r"(?<!\\),")
_ZERO_FRACTION = re.compile(r"[.,]0+$")  # Of an integer that a spreadsheet saved as a decimal.
_URL_FIELDS = frozenset({"url"})  # Every export has the column, but only external products use it.
_PENDING_REVIEW = "2"
_STATUSES = {is_listed: (("published", is_listed),) for is_listed in (False, True)}
_BRAND_NAMES = frozenset({"brand", "brands", "marke", "marque", "marca", "merk"})
_ATTRIBUTE_FIELDS = {
    name: name.replace("_name", "_values") for name in COLUMN_NAMES if name.endswith("_name")
}


def read_listings(rows: Iterable[tuple[int, Row]], context: ReadContext) -> Iterator[Listing]:
    item_ids: dict[str, set[str]] = defaultdict(set)  # By each form of reference.
    simple_ids: set[str] = set()  # A product that is no longer variable keeps its variations in the export.
    variations: list[Listing] = []  # Resolved last, because a variation may precede its product.

    def convert_row(line_number: int, row: Row) -> list[Listing]:
        cells = dict(
            zip(COLUMN_NAMES, (cell and _FORMULA_ESCAPE.sub("", cell.strip()) for cell in row), strict=True)
        )
        kind = normalize_name(cells["type"])
        if "variation" in kind or (cells["parent"] and not kind):
            reference = cells["parent"] or cells["sku"] or f"line {line_number}"
            return [_create_listing(line_number, reference, True, cells, context)]
        product_id = _ZERO_FRACTION.sub("", cells["item_id"])
        item_id = parse_item_id(product_id or cells["sku"], "ID")
        if not product_id and context.has_field("item_id"):
            context.sku_ids.add(item_id)
        for reference in (cells["sku"], f"id:{product_id}"):
            item_ids[reference].add(item_id)
        listing = _create_listing(line_number, item_id, False, cells, context)
        listing.may_have_variants = not kind.startswith(("simple", "external", "grouped"))
        if not listing.may_have_variants:
            simple_ids.add(item_id)
            listing.lacks_variants = True
        return [listing]

    for listing in context.convert_rows(rows, convert_row):
        if listing.is_variant:
            variations.append(listing)
        else:
            yield listing
    # A product's own row replaces all of its variants, so a partial match of them would remove the others.
    listed_ids = set().union(*item_ids.values())
    priced_references = {each.item.item_id for each in variations if not is_unknown_price(each.item.price)}
    for variation in variations:
        reference = variation.item.item_id
        prices = (variation.item.price, variation.item.sale_price)
        if reference in priced_references and all(map(is_unknown_price, prices)):
            variation.exclusion = Exclusion.HIDDEN  # WooCommerce does not sell it.
        item_id, *other_ids = sorted(item_ids.get(reference, set()) - simple_ids) or [""]
        if other_ids:
            raise CatalogError(
                f"line {variation.line_number}: Parent {reference[:80]!r} is the SKU of the products"
                f" {item_id} and {other_ids[0]}; export one language, or name the product as in id:{item_id}"
            )
        if reference not in item_ids and variation.identifiers:
            stored_id = context.find_stored_parent(reference)
            item_id = "" if stored_id in listed_ids else stored_id
        if item_id:
            yield replace(variation, item=replace(variation.item, item_id=item_id))
        else:
            yield create_orphan_listing(variation.line_number, reference)


def _split_list(text: str) -> list[str]:
    return [html.unescape(value.replace("\\,", ",")) for value in _LIST_SEPARATOR.split(text)]


def _create_listing(
    line_number: int, item_id: str, is_variant: bool, cells: Mapping[str, str], context: ReadContext
) -> Listing:
    exclusion = None
    published = _ZERO_FRACTION.sub("", cells["published"])
    if published == _PENDING_REVIEW or parse_flag("published", published) is False:
        exclusion = Exclusion.UNPUBLISHED
    elif not is_variant and cells["visibility"].casefold() in ("hidden", "search"):
        exclusion = Exclusion.HIDDEN
    elif parse_flag("availability", cells["availability"]) is False:
        exclusion = Exclusion.OUT_OF_STOCK
    brands = (
        cells[field] for name, field in _ATTRIBUTE_FIELDS.items() if cells[name].casefold() in _BRAND_NAMES
    )
    sale_price, start, end = context.parse_sale(cells["sale_price"], cells["sale_start"], cells["sale_end"])
    item = CatalogItem(
        item_id=item_id,
        title=clean_text("title", html.unescape(cells["title"])),
        category=choose_category(*sorted(_split_list(cells["category"]), key=lambda path: -path.count(">"))),
        brand=clean_text("brand", _split_list(cells["brand"] or next(brands, ""))[0]),
        price=cells["price"],
        image=clean_image(re.split(r",\s+|,(?=http)", cells["image"], maxsplit=1)[0]),
        url=clean_url(cells["url"]),
        sale_price=sale_price,
        sale_start=start,
        sale_end=end,
        skus=clean_skus({cells["sku"]} - {item_id}),
    )
    listing = Listing(line_number, item, is_variant, exclusion, row_id="" if is_variant else item_id)
    if is_variant:
        variation_id = _ZERO_FRACTION.sub("", cells["item_id"])
        listing.identifiers = (*item.skus, f"id:{variation_id}") if variation_id else item.skus
        listing.has_unique_identifiers = bool(variation_id)
        listing.is_sold_out = is_false_flag(cells["availability"])
        if context.has_field("published"):
            listing.statuses = _STATUSES[exclusion is not Exclusion.UNPUBLISHED]
    if cells["backorders"].casefold() in ("1", "notify") or cells["availability"].casefold() == "backorder":
        listing.modifier_fields = ("backorders",)
    if item.url:
        listing.row_fields = _URL_FIELDS
    return listing
