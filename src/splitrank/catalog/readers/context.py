"""What all formats share while a file is read, including the columns of attributes and regional offers."""

import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from operator import itemgetter
from urllib.parse import quote

from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, Offer
from splitrank.catalog.readers.dropped_values import DroppedValues
from splitrank.catalog.readers.listings import Listing, RegionalListing
from splitrank.catalog.readers.options import SHOP_FORMATS, CatalogFormat, CatalogOptions
from splitrank.catalog.readers.values import check_currency, parse_flag
from splitrank.catalog.validation import (
    MAX_ATTRIBUTE_COUNT,
    MAX_SALE_TIME,
    clean_regions,
    clean_text,
    clean_url,
)
from splitrank.tables.columns import ColumnNames, Row
from splitrank.tables.currencies import CURRENCY_CODES
from splitrank.tables.delimited import TableError, normalize_name
from splitrank.tables.timestamps import TimeParser

# Devices receive every attribute, so any other column, such as a cost or a custom label, must be named.
_PUBLIC_ATTRIBUTES: ColumnNames = {
    "attributes.rating": ("rating", "average_rating", "avg_rating", "star_rating", "product_review_average"),
    "attributes.review_count": (
        "review_count",
        "reviews_count",
        "rating_count",
        "product_review_count",
        "Product rating count (product.metafields.reviews.rating_count)",
    ),
    "attributes.badge": ("badge", "ribbon"),
}
_OFFER_FIELDS = (
    "price", "currency", "sale_price", "sale_start", "sale_end", "available", "compare_at_price", "included",
)  # fmt: skip
PARENT_COLUMNS = ("parent_id", "parent_sku")
DATABASE_NULLS = frozenset({"NULL", "\\N"})
_MIN_UNIX_TIME = 2 * 86400  # After the end of 1970-01-01 in every time zone.
_PATH = re.compile(r"attributes\.(.+)|offers\.(.+)\.([^.]+)", re.IGNORECASE)


def normalize_path(name: str) -> str | None:
    """Return the normal form of `attributes.NAME` or `offers.REGION.FIELD`, or None for another name."""
    if not (match := _PATH.fullmatch(name.strip())):
        return None
    if match[1]:
        return f"attributes.{clean_text('attribute name', match[1])}"
    fields = {normalize_name(field): field for field in _OFFER_FIELDS} | {"availability": "available"}
    if not (field := fields.get(normalize_name(match[3]))):
        raise CatalogError(f"{name[:80]!r} must end in one of {', '.join(_OFFER_FIELDS)}")
    return f"offers.{clean_regions((match[2],))[0]}.{field}"


def list_path_columns(names: Iterable[str]) -> ColumnNames:
    """Return the public attributes, and the paths among `names`."""
    return {**_PUBLIC_ATTRIBUTES} | {path: (name,) for name in names if (path := normalize_path(name))}


class ReadContext:
    """Each row ends with one cell for each of `paths`, which `convert_rows` hides from the format."""

    def __init__(
        self,
        catalog_format: CatalogFormat,
        options: CatalogOptions,
        columns: Mapping[str, str],
        paths: Sequence[str],
        *,
        has_row_fields: bool = False,
    ) -> None:
        # If true, a row states only its `row_fields`. The rows of a shop's export have all columns.
        self.has_row_fields = has_row_fields and catalog_format not in SHOP_FORMATS
        self.format = catalog_format
        self.columns = columns  # The column name of each field that the file has.
        self.times = TimeParser(options.time_zone)
        self.row_fields: frozenset[str] = frozenset()  # The elements or keys of the current row.
        self.omitted_fields: frozenset[str] = (
            frozenset()
        )  # An import clears them, as if their columns were empty.
        self._stored_parent_ids = options.stored_parent_ids
        self.missing_parents: set[str] = set()
        self.sku_ids: set[str] = set()  # As in CatalogFile.
        self.has_woocommerce_stock = options.has_woocommerce_stock
        self.dropped_values = DroppedValues()
        self._url_template = options.url_template
        self._path_count = len(paths)
        self._attribute_indexes: dict[str, int] = {}  # Negative, from the end of the row.
        self._offer_indexes: dict[str, dict[str, int]] = {}
        for path, index in sorted(zip(paths, range(-len(paths), 0), strict=True)):
            kind, _, name = path.partition(".")
            if kind == "attributes":
                self._attribute_indexes[name] = index
            else:
                region, _, field = name.rpartition(".")
                self._offer_indexes.setdefault(region, {})[field] = index
        clean_regions(tuple(self._offer_indexes))
        self._offer_getters = {  # Of a row that starts with an empty cell.
            region: itemgetter(*(indexes.get(field, 0) for field in _OFFER_FIELDS))
            for region, indexes in self._offer_indexes.items()
        }
        if (count := len(self._attribute_indexes)) > MAX_ATTRIBUTE_COUNT + len(_PUBLIC_ATTRIBUTES):
            raise CatalogError(f"a file has at most {MAX_ATTRIBUTE_COUNT} attribute columns, got {count}")

    def find_stored_parent(self, reference: str) -> str:
        """Return the `item_id` for a key of `CatalogOptions.stored_parent_ids`, or ""."""
        if self._stored_parent_ids is None:
            return ""
        self.missing_parents.add(reference)
        return self._stored_parent_ids.get(reference, "")

    def has_unique_options(self, identifiers: Sequence[str]) -> bool:
        """Whether no other variant can have these. A file may lack the later option columns."""
        if not (options := [name for name in identifiers if name.startswith("option:")]):
            return False
        has_one_option = "option_value_2" in self.columns and options[0].endswith("//")
        return len(identifiers) > 1 or has_one_option or "option_value_3" in self.columns

    @property
    def has_parent_column(self) -> bool:
        """Whether `item_group_id` refers to a row, whereas groups may be numbered separately."""
        return self.has_column("item_group_id", *PARENT_COLUMNS)

    def has_column(self, field: str, *names: str) -> bool:
        return normalize_name(self.columns.get(field, "")) in map(normalize_name, names)

    def find_header_currency(self) -> str:
        """Return the code in a column name such as "Price (EUR)", or ""."""
        code = normalize_name(self.columns.get("price", "")).upper()[len("price") :]
        return code if code in CURRENCY_CODES else ""

    def convert_rows(
        self, rows: Iterable[tuple[int, Row]], convert_row: Callable[[int, Row], Sequence[Listing]]
    ) -> Iterator[Listing]:
        """Yield the listings of each row, the product's before the variant's. An error names its line."""
        for line_number, row in rows:
            if not DATABASE_NULLS.isdisjoint(row):
                row = tuple("" if cell in DATABASE_NULLS else cell for cell in row)
            try:
                if self._path_count or self._url_template:
                    listings = convert_row(line_number, row[: len(row) - self._path_count])
                    self._add_shared_fields(listings, row)
                    yield from listings
                else:
                    yield from convert_row(line_number, row)
            except (CatalogError, TableError) as error:
                raise CatalogError(f"line {line_number}: {error}") from None

    def _add_shared_fields(self, listings: Sequence[Listing], row: Row) -> None:
        item = listings[0].item
        attributes = [
            (name, value)
            for name, index in self._attribute_indexes.items()
            if row[index] and (value := clean_text("attribute value", row[index]))
        ]
        url = item.url or (
            self._url_template and clean_url(self._url_template.replace("{item_id}", quote(item.item_id, "")))
        )
        for listing in listings if listings[0].region else listings[:1]:
            listing.item = replace(listing.item, attributes=tuple(attributes), url=url)
        if self._offer_getters and (regional_listings := tuple(self._read_offers(("", *row)))):
            if listings[-1].region:
                region = regional_listings[0].offer.region
                raise CatalogError(f"a row with a region must have no value in the offers.{region} columns")
            listings[-1].regional_listings += regional_listings

    def _read_offers(self, row: Row) -> Iterator[RegionalListing]:
        for region, get_cells in self._offer_getters.items():
            if not "".join(cells := get_cells(row)).strip():
                continue
            price, currency, sale_price, start, end, available, compare_at_price, included = cells
            offer = Offer(region, price, currency and check_currency(currency))
            if sale_price or start or end or available:
                offer = Offer(
                    region,
                    price,
                    offer.currency,
                    *self.parse_sale(sale_price, start, end, f"offers.{region}."),
                    parse_flag(f"offers.{region}.available", available),
                )
            is_excluded = bool(included) and parse_flag(f"offers.{region}.included", included) is False
            yield RegionalListing(offer, compare_at_price, is_excluded)

    def has_field(self, field: str) -> bool:
        """Whether the current row has a column or an element for `field`."""
        return field in (self.row_fields if self.has_row_fields else self.columns)

    def parse_sale(
        self, sale_price: str, start: str, end: str, prefix: str = ""
    ) -> tuple[str, int | None, int | None]:
        """Return `sale_price`, `sale_start` and `sale_end`. Dates alone are those of the stored sale."""
        if not sale_price.strip():
            if not (start or end) or self.has_field(f"{prefix}sale_price"):
                return "", None, None
            sale_price = ""
        return sale_price, self.parse_date("sale_start", start), self.parse_date("sale_end", end, is_end=True)

    def parse_date(self, field: str, text: str, *, is_end: bool = False) -> int | None:
        """Exports write a date such as 0001-01-01, 1970-01-01 or 9999-12-31 for none."""
        unix_time = self.times.parse_time(field, text, is_end)
        if unix_time is None or unix_time < _MIN_UNIX_TIME or (is_end and unix_time >= MAX_SALE_TIME):
            return None
        return min(unix_time, MAX_SALE_TIME)
