"""The columns of a WooCommerce export, which translates its header but neither its values nor their order."""

import re
from collections.abc import Collection, Iterator, Mapping

from splitrank.catalog.item import CatalogError
from splitrank.tables.columns import ColumnNames
from splitrank.tables.delimited import Table

_ATTRIBUTE_COUNT = 8  # A brand is looked for among this many product attributes.

# In the exporter's order. English, German, French, Spanish, Dutch, Italian and Russian:
# fmt: off
COLUMN_NAMES: ColumnNames = {
    "item_id": ("ID",),
    "type": ("Typ", "Tipo", "Тип"),
    "sku": ("Artikelnummer", "UGS", "COD", "Артикул"),
    "title": ("Name", "Nom", "Nombre", "Naam", "Nome", "Имя"),
    "published": ("Veröffentlicht", "Publié", "Publicado", "Gepubliceerd", "Pubblicato", "Опубликован"),
    "visibility": ("Visibility in catalog", "Visibility in catalogue", "Sichtbarkeit im Katalog",
                   "Katalogsichtbarkeit", "Visibilité dans le catalogue", "Visibilidad en el catálogo",
                   "Zichtbaarheid in catalogus", "Visibilità nel catalogo", "Видимость в каталоге"),
    "sale_start": ("Date sale price starts", "Datum, an dem Angebotspreis beginnt", "Date de début de promo",
                   "Día en que empieza el precio rebajado", "Startdatum actieprijs"),
    "sale_end": ("Date sale price ends", "Datum, an dem Angebotspreis endet", "Date de fin de promo",
                 "Día en que termina el precio rebajado", "Einddatum actieprijs"),
    "availability": ("In stock?", "Vorrätig?", "En stock ?", "¿En inventario?", "¿Existencias?",
                     "Op voorraad?", "В наличии?", "Наличие"),  # noqa: RUF001
    "backorders": ("Backorders allowed?",),
    "sale_price": ("Angebotspreis", "Tarif promo", "Precio rebajado", "Actieprijs", "Prezzo in offerta"),
    "price": ("Regular price", "Regulärer Preis", "Tarif régulier", "Precio normal", "Reguliere prijs",
              "Prezzo di listino", "Базовая цена"),
    "category": ("Categories", "Kategorien", "Catégories", "Categorías", "Categorieën", "Categorie",
                 "Категории"),
    "image": ("Images", "Bilder", "Imágenes", "Afbeeldingen", "Immagine", "Изображения"),
    "parent": ("Übergeordnetes Produkt", "Superior", "Hoofd", "Genitore"),
    "url": ("External URL", "Externe URL", "URL externe", "URL externa", "URL esterna"),
    "brand": ("Brands", "Marken", "Marques", "Marcas", "Merken"),
} | {f"attribute_{n}_{part}": () for n in range(1, _ATTRIBUTE_COUNT + 1) for part in ("name", "values")}
# fmt: on

_TYPE = re.compile(r"(simple|variable|variation|grouped|external)(, *(downloadable|virtual))*")
_VISIBILITY = re.compile(r"visible|catalog|search|hidden")
# Column indexes of a full export, relative to the visibility and to the weight.
_VISIBILITY_OFFSETS = {
    "title": -3, "published": -2, "visibility": 0, "sale_start": 3, "sale_end": 4, "availability": 7,
}  # fmt: skip
_WEIGHT_OFFSETS = {
    "backorders": -2, "sale_price": 6, "price": 7, "category": 8, "image": 11, "parent": 14, "url": 18,
}  # fmt: skip
_OTHER_ENGLISH_NAME = re.compile(
    r"gtin.*|isfeatured|(short)?description|tax(status|class)|stock|lowstockamount|backordersallowed"
    r"|soldindividually|allowcustomerreviews|purchasenote|tags|shippingclass|groupedproducts|upsells"
    r"|crosssells|buttontext|position|costofgoods|(download|attribute|meta|weight|length|width|height).*|"
)
# By field, the values that would make a tile wrong if their column were ignored.
_SIGNIFICANT_VALUES = {
    "type": r"variation.*",
    "title": rf"(?!{_TYPE.pattern}$).*[^\W\d].*",
    "published": r"'?-1|0|2",
    "visibility": r"hidden|search",
    "sale_start": r"[0-9]+[-./][0-9]+[-./][0-9: ]+",
    "sale_end": r"[0-9]+[-./][0-9]+[-./][0-9: ]+",
    "availability": r"0",
    "price": r"(?![01]$)[0-9][0-9.,]*",
    "sale_price": r"(?![01]$)[0-9][0-9.,]*",
}


def _has_values(table: Table, index: int, pattern: re.Pattern[str]) -> bool:
    """Return whether most of the first rows match. Extensions add product types of their own."""
    matches = [bool(pattern.fullmatch(row[index].strip().casefold())) for row in table.first_rows]
    return 2 * sum(matches) > len(matches)


def has_type_column(table: Table) -> bool:
    return any(_has_values(table, index, _TYPE) for index in range(min(2, len(table.header))))


def find_columns_by_order(table: Table) -> dict[str, int]:
    """Return the column indexes of an export that has all columns, in any language, or else nothing."""
    header = table.header
    has_units = "".join("1" if name.strip().endswith((")", "\uff09")) else "0" for name in header)
    weight_index = has_units.find("1111")  # Weight, length, width and height.
    visibility_index = 7 if "gtin" in "".join(table.normalized_header[3:4]) else 6
    if not (
        weight_index - visibility_index in (11, 12)  # Early releases have no low stock amount.
        and weight_index + _WEIGHT_OFFSETS["url"] + 2 < len(header)
        and header[weight_index + 4].strip().endswith(("?", "\uff1f", "\u061f", ";"))  # Allows reviews.
        and _has_values(table, 1, _TYPE)
        and _has_values(table, visibility_index, _VISIBILITY)
        and _has_values(table, visibility_index + 5, re.compile("taxable|shipping|none"))
        and _has_values(table, weight_index + _WEIGHT_OFFSETS["url"] + 2, re.compile("'?-?[0-9]+"))
    ):
        return {}
    return (
        {"item_id": 0, "type": 1, "sku": 2}
        | {field: visibility_index + offset for field, offset in _VISIBILITY_OFFSETS.items()}
        | {field: weight_index + offset for field, offset in _WEIGHT_OFFSETS.items()}
    )


def check_unknown_columns(
    table: Table, indexes: Mapping[str, int], ignored_fields: Collection[str]
) -> Iterator[tuple[int, list[str]]]:
    """Yield the rows of `table`, but refuse an unknown column that appears to hold an absent field."""
    order = list(COLUMN_NAMES)
    unknown_indexes = [
        index
        for index, name in enumerate(table.header)
        if index not in indexes.values()
        and not _OTHER_ENGLISH_NAME.fullmatch(table.normalized_header[index])
        and not re.search(r"[0-9:)]", name)  # A measure, an attribute, a download or metadata.
    ]
    checks = []
    for field, pattern in _SIGNIFICANT_VALUES.items():
        if field not in indexes and field not in ignored_fields:
            rank = order.index(field)
            start = max((indexes[name] for name in order[:rank] if name in indexes), default=-1)
            stop = min((indexes[name] for name in order[rank:] if name in indexes), default=len(table.header))
            checks += [
                (field, index, re.compile(pattern))
                for index in unknown_indexes
                if start < index < stop and (field == "availability" or "?" not in table.header[index])
            ]
    for line_number, cells in table:
        for field, index, significant_value in checks:
            if significant_value.fullmatch(cells[index].strip()[:40]):
                raise CatalogError(
                    f"line {line_number}: this looks like a WooCommerce export in an unknown language;"
                    f" the column {table.header[index][:80]!r} may hold {field}; export all columns, or pass"
                    f" --format woocommerce with --column {field}=NAME (or --column {field}= if none does)"
                )
        yield line_number, cells
