"""WooCommerce product exports. A variation names its product in `Parent`, by SKU or as `id:123`."""

import html
import re
from collections.abc import Iterable, Iterator

import msgspec

from splitrank.catalog.item import CatalogItem
from splitrank.catalog.readers.columns import ColumnNames, Row, convert_rows
from splitrank.catalog.readers.listings import Exclusion, Listing
from splitrank.catalog.readers.values import choose_category, choose_price, parse_flag, parse_item_id
from splitrank.catalog.validation import clean_text

_ATTRIBUTE_COUNT = 8  # A brand is looked for among this many product attributes.

# WooCommerce translates the header but not the values. English, German, French and Spanish:
# fmt: off
COLUMN_NAMES: ColumnNames = {
    "item_id": ("ID",),
    "sku": ("Artikelnummer", "UGS"),
    "type": ("Typ", "Tipo"),
    "parent": ("Übergeordnetes Produkt", "Superior"),
    "title": ("Name", "Nom", "Nombre"),
    "category": ("Categories", "Kategorien", "Catégories", "Categorías"),
    "brand": ("Brands", "Marken", "Marques", "Marcas"),
    "image": ("Images", "Bilder", "Imágenes"),
    "price": ("Regular price", "Regulärer Preis", "Tarif régulier", "Precio normal"),
    "sale_price": ("Angebotspreis", "Tarif promo", "Precio rebajado"),
    "sale_start": ("Date sale price starts", "Datum, an dem Angebotspreis beginnt", "Date de début de promo",
                   "Día en que empieza el precio rebajado"),
    "sale_end": ("Date sale price ends", "Datum, an dem Angebotspreis endet", "Date de fin de promo",
                 "Día en que termina el precio rebajado"),
    "published": ("Veröffentlicht", "Publié", "Publicado"),
    "visibility": ("Visibility in catalog", "Visibility in catalogue", "Sichtbarkeit im Katalog",
                   "Visibilité dans le catalogue", "Visibilidad en el catálogo"),
    "availability": ("In stock?", "Vorrätig?", "En stock ?", "¿En inventario?", "¿Existencias?"),
} | {f"attribute_{n}_{part}": () for n in range(1, _ATTRIBUTE_COUNT + 1) for part in ("name", "values")}
# fmt: on

_FORMULA_ESCAPE = re.compile(r"^'(?=[=+\-@])")
_LIST_SEPARATOR = re.compile(r"(?<!\\),")


def read_listings(rows: Iterable[tuple[int, Row]]) -> Iterator[Listing]:
    item_ids: dict[str, str] = {}  # By each form of reference.
    variations: list[Listing] = []  # Resolved last, because a variation may precede its product.

    def convert_row(line_number: int, row: Row) -> Iterator[Listing]:
        row = [_FORMULA_ESCAPE.sub("", cell.strip()) for cell in row]
        product_id, sku, product_type, parent = row[:4]
        product_id = product_id.removesuffix(".0")  # An integer that a spreadsheet saved as a decimal.
        if "variation" in product_type.casefold():
            variations.append(_create_listing(line_number, parent or f"line {line_number}", True, row[4:]))
            return
        item_id = parse_item_id(product_id or sku, "ID")
        item_ids.update({sku: item_id, f"id:{product_id}": item_id})
        yield _create_listing(line_number, item_id, False, row[4:])

    yield from convert_rows(rows, convert_row)
    for variation in variations:
        if item_id := item_ids.get(variation.item.item_id):
            variation.item = msgspec.structs.replace(variation.item, item_id=item_id)
        else:
            # Not under the parent's identifier, which `catalog update` would remove.
            variation.item = CatalogItem(f"variation of {variation.item.item_id}")
            variation.exclusion = Exclusion.PARENT_MISSING
        yield variation


def _split_list(text: str) -> list[str]:
    return [html.unescape(value.replace("\\,", ",")) for value in _LIST_SEPARATOR.split(text)]


def _create_listing(line_number: int, item_id: str, is_variant: bool, row: Row) -> Listing:
    name, categories, brands, images, price, sale_price, sale_start, sale_end = row[:8]
    published, visibility, availability, *attributes = row[8:]
    exclusion = None
    if parse_flag("published", published) is False:
        exclusion = Exclusion.UNPUBLISHED
    elif not is_variant and visibility.casefold() in ("hidden", "search"):
        exclusion = Exclusion.HIDDEN
    elif parse_flag("availability", availability) is False:
        exclusion = Exclusion.OUT_OF_STOCK
    attribute_values = dict(zip(map(str.casefold, attributes[::2]), attributes[1::2], strict=True))
    item = CatalogItem(
        item_id=item_id,
        title=clean_text("title", html.unescape(name)),
        category=choose_category(*sorted(_split_list(categories), key=lambda path: -path.count(">"))),
        brand=clean_text("brand", _split_list(brands or attribute_values.get("brand", ""))[0]),
        price=choose_price(price, sale_price, sale_start, sale_end),
        image=clean_text("image", re.split(r",\s+|,(?=http)", images, maxsplit=1)[0]),
    )
    return Listing(line_number, item, is_variant, exclusion, row_id="" if is_variant else item_id)
