"""Reading a catalog file of any supported format."""

import dataclasses
import operator
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.item import CatalogError, CatalogItem, Offer
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.readers import flat, merchant_xml
from splitrank.catalog.readers.context import ReadContext, list_path_columns, normalize_path
from splitrank.catalog.readers.dropped_values import DroppedValues
from splitrank.catalog.readers.file_patches import PatchBuilder
from splitrank.catalog.readers.file_tail import RowOrder
from splitrank.catalog.readers.folding import fold_listings
from splitrank.catalog.readers.formats import (
    ITEM_ID_NAMES,
    TABLE_READERS,
    detect_format,
    find_catalog_columns,
)
from splitrank.catalog.readers.listings import Exclusion, Listing
from splitrank.catalog.readers.options import SHOP_FORMATS, CatalogFormat, CatalogOptions
from splitrank.catalog.readers.pricing import PriceEvidence, PriceTable
from splitrank.catalog.readers.sparse_tables import (
    find_object_columns,
    list_omitted_fields,
    record_row_fields,
)
from splitrank.catalog.readers.summaries import FileSummary, count_parents, join_names
from splitrank.catalog.readers.synonym_columns import SynonymColumns
from splitrank.catalog.readers.woocommerce_columns import check_unknown_columns
from splitrank.tables.columns import Row, declare_fields, select_columns
from splitrank.tables.delimited import ColumnType, Table, TableError, normalize_name
from splitrank.tables.files import open_table


@dataclass(frozen=True, slots=True, kw_only=True)
class CatalogFile:
    path: Path = dataclasses.field(compare=False)
    format: CatalogFormat
    items: list[CatalogItem]
    unavailable_items: list[CatalogItem]  # Out of stock in every region. They are in `exclusions` too.
    exclusions: dict[str, Exclusion]  # Why each product was left out, by item_id.
    regional_count: int  # Of the products that have regional rows only.
    columns: dict[str, str]  # The column that supplied each field.
    ignored_columns: list[str]
    has_assumed_utc: bool
    patch_builder: PatchBuilder = dataclasses.field(compare=False)
    dropped_values: DroppedValues = dataclasses.field(compare=False)
    row_order: RowOrder | None = dataclasses.field(default=None, compare=False)  # Of a table.
    has_checked_end: bool = True  # Whether the format itself shows a truncation, as XML and gzip do.
    unterminated_price: tuple[str, str] | None = (
        None  # The item_id and the text, if the file ends in a price.
    )
    stock_warning: str = ""
    sparse_fields: tuple[str, ...] = ()  # As in FileLayout.
    orphan_ids: tuple[str, ...] = ()  # The new products that an update skips for lack of their own rows.
    draft_ids: tuple[str, ...] = ()  # Those that it skips for lack of `missing_status_column`.
    missing_status_column: str = ""
    unpriced_ids: tuple[str, ...] = ()  # Those that it skips for lack of a price.
    stored_items: Mapping[str, CatalogItem] = dataclasses.field(default_factory=dict)  # In an update.
    excluded_parents: Sequence[CatalogItem] = ()
    sku_ids: frozenset[str] = frozenset()  # The identifiers that are SKUs, because their `ID` is empty.
    missing_parents: frozenset[str] = frozenset()  # Keys for `CatalogOptions.stored_parent_ids`.

    @property
    def excluded_count(self) -> int:
        return len(self.exclusions)

    def create_import_patch(self, item: CatalogItem, stored: CatalogItem | None) -> ItemPatch:
        """Return what an import changes in `stored`. `item` is one of this file's."""
        if stored and self.unterminated_price and self.unterminated_price[0] == item.item_id:
            _check_last_price(self.unterminated_price[1], stored)
        return self.patch_builder.create_import_patch(item, stored)

    def create_patches(self) -> list[ItemPatch]:
        """Return the changes of a partial file, except for `list_removed_ids`."""
        patches = (
            self.patch_builder.create_update_patch(item, self.stored_items.get(item.item_id))
            for item in self.items + self.unavailable_items
        )
        removals = map(self.patch_builder.create_removal_patch, self.list_unlisted_ids())
        return [*patches, *filter(None, removals)]

    def summarize(self) -> FileSummary:
        all_items = self.items + self.unavailable_items
        has_groups = "item_group_id" in self.columns
        parents = (  # Of each group; None if it has no row of its own.
            next((each.item for each in rows.parents if not each.region), None)
            for rows in map(self.patch_builder.get_rows, all_items if has_groups else ())
            if any(each.listing.has_parent for each in rows.variants)
        )
        blank_ids = [item.item_id for item in self.items if not (item.title or item.category or item.image)]
        return FileSummary(
            path=self.path,
            format=self.format,
            columns=self.columns,
            ignored_columns=self.ignored_columns,
            sparse_fields=self.sparse_fields,
            has_checked_end=self.has_checked_end,
            counts=Counter(
                all=len(self.items),
                ranked=sum(bool(item.sales_rank) for item in self.items),
                priced=sum(bool(item.price or item.offers) for item in self.items),
                blank=len(blank_ids),
                regional=self.regional_count,
                distinct_skus=sum(item.item_id not in item.skus for item in self.items if item.skus),
                expired=operator.countOf(self.exclusions.values(), Exclusion.EXPIRED),
            ),
            blank_id=min(blank_ids, default=""),
            orphan_names=[name for name, each in self.exclusions.items() if each is Exclusion.PARENT_MISSING],
            parent_counts=count_parents(parents),
            excluded_parent_counts=count_parents(self.excluded_parents if has_groups else ()),
            vector_sizes={len(item.vector) for item in all_items if item.vector},
            invalid_price_lines=dict(self.patch_builder.get_invalid_price_lines()),
            has_assumed_utc=self.has_assumed_utc,
            stock_warning=self.stock_warning,
            dropped_values=self.dropped_values,
            row_order=self.row_order,
        )

    def list_unlisted_ids(self) -> list[str]:
        """Return the products that are unpublished, hidden or expired, or whose listed variants are."""
        other_exclusions = (Exclusion.OUT_OF_STOCK, Exclusion.PARENT_MISSING)
        return [item_id for item_id, each in self.exclusions.items() if each not in other_exclusions]

    def list_removed_ids(self) -> list[str]:
        """Return the products that a partial file removes with all of their variants."""
        return [
            each for each in self.list_unlisted_ids() if not self.patch_builder.create_removal_patch(each)
        ]

    def record_drafts(self, layout: FileLayout) -> FileLayout:
        """Return `layout` with the products that this partial file unpublishes. No draft is stored."""
        if not (item_ids := self.list_removed_ids()):
            return layout
        return layout.add_drafts(item_ids, self.summarize().list_status_columns())

    def list_warnings(self, *, is_partial: bool) -> list[str]:
        warnings = self.summarize().list_warnings(is_partial=is_partial)
        if self.orphan_ids:
            warnings.append(
                f"Skipped the variants of {join_names(self.orphan_ids)}: a new product needs its own row."
            )
        if self.draft_ids:
            warnings.append(
                f"Skipped {join_names(self.draft_ids)}, which may be unpublished: a new product needs the"
                f" column {self.missing_status_column!r}."
            )
        if self.unpriced_ids:
            warnings.append(
                f"Skipped {join_names(self.unpriced_ids)}: drafts are not stored, so a new product needs its"
                " price, or its variants' rows with theirs, in the same file."
            )
        return warnings


def _check_last_price(text: str, stored: CatalogItem) -> None:
    """Refuse a price at the very end of a file if it is the start of the stored one, as 12 is of 129.00."""
    number = text.strip().replace(",", ".")
    items = [stored, *stored.variants]
    offers: list[CatalogItem | Offer] = [*items, *(offer for each in items for offer in each.offers)]
    prices = [
        price for offer in offers for price in (offer.price, offer.sale_price) if price.startswith(number)
    ]
    if number and prices and all(float(price) != float(number) for price in prices):
        raise CatalogError(
            f"the file ends in {text!r}, which is the start of the stored price {prices[0]} of"
            f" {stored.item_id[:80]!r}; if it is not truncated, add a final line break"
        )


@contextmanager
def name_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (CatalogError, TableError) as error:
        raise CatalogError(f"{path}: {error}") from error


def read_catalog(path: Path, options: CatalogOptions | None = None) -> CatalogFile:
    """Return the products of `path`, or raise a CatalogError that names the line and the cause."""
    options = options or CatalogOptions()
    with open_catalog_table(path, options) as opened:
        catalog = opened[1].read_rows(opened[0], PriceEvidence()) if opened else _read_feed(path, options)
    if not catalog.items and not catalog.exclusions:
        raise CatalogError(f"{path}: the file has no products")
    check_columns(path, options, catalog.format, catalog.columns, catalog.ignored_columns)
    return catalog


def check_columns(
    path: Path,
    options: CatalogOptions,
    catalog_format: CatalogFormat,
    columns: Mapping[str, str],
    ignored_columns: Sequence[str],
) -> None:
    if columns.keys() <= {"item_id", "variant_id"} and ignored_columns and not options.format:
        raise CatalogError(
            f"{path}: only the identifier is recognized, not {ignored_columns[0][:80]!r}; name the"
            f" columns, as in --column title=NAME, or pass --format {catalog_format} to ignore them"
        )


def _list_overrides(options: CatalogOptions) -> dict[str, str]:
    return {normalize_path(field) or field: name for field, name in options.columns.items()}


def _read_feed(path: Path, options: CatalogOptions) -> CatalogFile:
    overrides = _list_overrides(options)
    path_columns = list_path_columns(overrides)
    feed = merchant_xml.Feed({**flat.COLUMN_NAMES, **path_columns}, overrides)
    context = ReadContext(
        CatalogFormat.MERCHANT_XML, options, feed.columns, list(path_columns), has_row_fields=True
    )

    def read_rows() -> Iterator[tuple[int, Row]]:
        for line_number, row, context.row_fields in feed.read_rows(path):
            yield line_number, row

    listings = flat.read_listings(read_rows(), context)
    return _create_catalog(path, listings, context, options, feed.ignored_names, PriceEvidence())


@dataclass(frozen=True, slots=True, kw_only=True)
class TablePlan:
    """How to read the rows of a table. It follows from the header and the first rows."""

    path: Path
    options: CatalogOptions
    format: CatalogFormat
    header: list[str]
    sparse_prefixes: tuple[str, ...]  # As in Table.
    object_paths: dict[int, str]  # By column.
    indexes: dict[str, int]  # The column of each field.
    paths: list[str]  # The fields of attributes and offers.
    has_checked_end: bool

    @property
    def columns(self) -> dict[str, str]:
        return {field: self.header[index].strip() for field, index in self.indexes.items()}

    def _find_synonyms(self) -> SynonymColumns:
        indexes = {} if self.format in SHOP_FORMATS else self.indexes
        return SynonymColumns(Table(self.header, iter(())), indexes, _list_overrides(self.options))

    def list_ignored_indexes(self) -> list[int]:
        used_indexes = {*self.indexes.values(), *self._find_synonyms().fields_by_index}
        return [index for index in range(len(self.header)) if index not in used_indexes]

    def list_ignored_columns(self) -> list[str]:
        return [name for index in self.list_ignored_indexes() if (name := self.header[index]).strip()]

    def read_rows(self, table: Table, evidence: PriceEvidence) -> CatalogFile:
        """`table` has all rows of its products, and `evidence` is that of the file's other products."""
        options, indexes = self.options, self.indexes
        column_names, read_listings, defaults = TABLE_READERS[self.format]
        is_update = options.stored_parent_ids is not None
        has_row_fields = is_update and bool(self.sparse_prefixes)
        context = ReadContext(self.format, options, self.columns, self.paths, has_row_fields=has_row_fields)
        rows = iter(table)
        if self.format == CatalogFormat.WOOCOMMERCE:
            rows = check_unknown_columns(table, indexes, _list_overrides(options))
        if not (is_update or self.format in SHOP_FORMATS):
            context.omitted_fields = list_omitted_fields(
                self.sparse_prefixes, self.columns, options.previous_sparse_fields, options.columns
            )
        if (synonyms := self._find_synonyms()).fields_by_index:
            rows = synonyms.merge_cells(rows)
        if has_row_fields:
            rows = record_row_fields(rows, indexes, self.object_paths, context)
        listings = read_listings(
            select_columns(rows, [*column_names, *self.paths], indexes, defaults), context
        )
        last_line, last_item_id = 0, ""

        def record_last_item() -> Iterator[Listing]:
            nonlocal last_line, last_item_id
            for listing in listings:
                if listing.line_number > last_line:
                    last_line, last_item_id = listing.line_number, listing.item.item_id
                yield listing

        row_order = RowOrder(self.columns)
        recorded = row_order.record_listings(record_last_item())
        catalog = _create_catalog(
            self.path, recorded, context, options, self.list_ignored_columns(), evidence
        )
        row_order.finish(catalog.list_unlisted_ids())
        ends_in_price = any(
            name.endswith("price") and indexes[name] == len(self.header) - 1 for name in indexes
        )
        last_cell = table.unterminated_cell if ends_in_price else None
        return dataclasses.replace(
            catalog,
            stock_warning=synonyms.warning,
            sparse_fields=tuple(
                sorted(field for field, name in self.columns.items() if name.startswith(self.sparse_prefixes))
            ),
            row_order=row_order,
            has_checked_end=self.has_checked_end,
            unterminated_price=(last_item_id, last_cell) if last_cell else None,
        )


@contextmanager
def open_catalog_table(path: Path, options: CatalogOptions) -> Iterator[tuple[Table, TablePlan] | None]:
    """Yield None for an XML feed. Each error, also of the body, names `path`."""
    with name_errors(path):
        overrides = _list_overrides(options)
        if options.format == CatalogFormat.MERCHANT_XML or (
            options.format is None and merchant_xml.is_xml_file(path)
        ):
            yield None
            return
        id_column = overrides.get("item_id")
        id_names = {normalize_name(id_column)} if id_column else ITEM_ID_NAMES
        with open_table(
            path,
            lambda names: not id_names.isdisjoint(names),
            header_description=f"the column {id_column!r}"
            if id_column
            else "an item_id column (name it with --column item_id=NAME)",
            encoding=options.encoding,
        ) as table:
            yield table, _plan_table(path, options, table)


def _plan_table(path: Path, options: CatalogOptions, table: Table) -> TablePlan:
    catalog_format, overrides = options.format or detect_format(table), _list_overrides(options)
    path_columns = list_path_columns([*table.header, *overrides])
    column_names = {**TABLE_READERS[catalog_format][0], **path_columns}
    indexes = find_catalog_columns(table, catalog_format, column_names, overrides)
    is_update = options.stored_parent_ids is not None
    object_paths = find_object_columns(table, indexes.values())
    plan = TablePlan(
        path=path,
        options=options,
        format=catalog_format,
        header=[
            "" if kind is ColumnType.OBJECT or (kind is ColumnType.NULL and index in object_paths) else name
            for index, (name, kind) in enumerate(zip(table.header, table.types, strict=True))
        ],
        sparse_prefixes=table.sparse_prefixes,
        object_paths=object_paths,
        indexes=indexes,
        paths=[field for field in path_columns if field in indexes],
        has_checked_end=table.has_checked_end,
    )
    # WooCommerce's reader inspects the unknown columns.
    indexes_to_skip = () if catalog_format == CatalogFormat.WOOCOMMERCE else plan.list_ignored_indexes()
    unread_indexes = set(indexes_to_skip) - plan.object_paths.keys()
    declare_fields(table, indexes, unread_indexes=unread_indexes, marks_absent_cells=is_update)
    return plan


def _create_catalog(
    path: Path,
    listings: Iterable[Listing],
    context: ReadContext,
    options: CatalogOptions,
    ignored_names: Iterable[str],
    evidence: PriceEvidence,
) -> CatalogFile:
    header_code = context.find_header_currency()
    currencies = ({"": header_code} if header_code else {}) | dict(options.currencies)
    price_table = PriceTable(options.decimal_separator, currencies, evidence)
    products = fold_listings(
        listings,
        price_table,
        context.times.current_time,
        context.dropped_values,
        checks_parent_rows=not (context.has_parent_column or "item_group_id" in options.columns),
        may_nest_groups=context.has_parent_column,
    )
    return CatalogFile(
        path=path,
        format=context.format,
        items=products.items,
        unavailable_items=products.unavailable_items,
        exclusions=products.exclusions,
        dropped_values=context.dropped_values,
        excluded_parents=products.excluded_parents,
        regional_count=sum(
            bool(rows.variants) and all(each.listing.region for each in rows.variants)
            for rows in products.rows.values()
        ),
        columns=dict(context.columns),
        ignored_columns=[name for name in ignored_names if name.strip()],
        # An earlier time has passed in every time zone.
        has_assumed_utc=context.times.latest_assumed_time > context.times.current_time - 12 * 3600,
        patch_builder=PatchBuilder(
            context.format,
            dict.fromkeys(context.omitted_fields, "") | dict(context.columns),
            price_table,
            products.rows,
            options.parent_fields.get(context.format, ()),
            has_row_fields=context.has_row_fields,
        ),
        sku_ids=frozenset(context.sku_ids),
        missing_parents=frozenset(context.missing_parents),
    )
