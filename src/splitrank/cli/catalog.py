"""Commands that read catalog files and change the live catalog."""

import asyncio
import time
from collections import Counter
from collections.abc import Collection
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitrank.catalog.item import CatalogError, CatalogItem, get_current_price
from splitrank.catalog.readers.options import CatalogOptions
from splitrank.cli import previews
from splitrank.cli.catalog_options import (
    ColumnsOption,
    EncodingOption,
    TimestampFormatOption,
    TimeZoneOption,
    ValidStatusesOption,
    VoidStatusesOption,
    add_catalog_options,
    describe_counts,
    parse_columns,
    parse_time_zone,
    print_warning,
    print_warnings,
    read_catalog_file,
)
from splitrank.cli.common import (
    DEFAULT_CONFIG_PATH,
    ConfigOption,
    JsonOption,
    console,
    error_console,
    lower_priority,
    print_json,
    print_table,
    run_operator,
    show_progress,
)
from splitrank.tables.delimited import DEFAULT_ENCODING

if TYPE_CHECKING:
    from splitrank.admin.operator import Operator
    from splitrank.catalog.differences import ChangeResult
    from splitrank.catalog.orders import RelationCounts
    from splitrank.catalog.readers.files import CatalogFile
    from splitrank.catalog.readers.import_review import ImportSummary

app = typer.Typer(
    name="catalog",
    help="Check, import and change the catalog.\n\nExample: splitrank catalog import products.csv",
    no_args_is_help=True,
)
app.add_typer(previews.app)

FileArgument = Annotated[
    Path, typer.Argument(help="A file, or - for standard input; see docs/backend/catalog-files.md.")
]
SourceVersionOption = Annotated[
    int | None,
    typer.Option(metavar="N", help="The version in the shop's own system. Higher ones take precedence."),
]
SimilarIdsOption = Annotated[
    bool,
    typer.Option("--allow-similar-ids", help="Accept a new identifier such as 123 beside a stored 00123."),
]
AppendOption = Annotated[
    bool,
    typer.Option("--append", help="Add to the earlier files, which must lack these rows. Safe to repeat."),
]

_SAMPLE_SIZE = 10
_SAMPLE_COLUMNS = ("item_id", "title", "category", "brand", "price")


def _read_partial_file(path: Path, options: CatalogOptions, config: Path) -> "CatalogFile":
    from splitrank.catalog.readers.partial_files import read_partial_catalog

    def find_items(item_ids: Collection[str], skus: Collection[str] = ()) -> list[CatalogItem]:
        return run_operator(config, lambda operator: operator.catalog.find_products(item_ids, skus))

    layout = run_operator(config, lambda operator: operator.catalog.get_file_layout())
    catalog = read_partial_catalog(path, options, find_items, layout)
    print_warnings(catalog, is_partial=True)
    return catalog


def _print_ignored_columns(names: list[str]) -> None:
    if names:
        console.print(f"Ignored the columns {', '.join(map(repr, names))}; see --column.")


def _print_result(result: "ChangeResult") -> None:
    if result.added_count or result.updated_count or result.removed_count:
        console.print(
            f"Revision {result.revision}: added {result.added_count}, updated {result.updated_count},"
            f" removed {result.removed_count}, unchanged {result.unchanged_count}."
        )
    else:
        console.print(f"Nothing changed; the catalog stays at revision {result.revision}.")
    if result.recalled_item_ids:
        console.print(f"Recalled, so stored but not shown: {_describe_ids(result.recalled_item_ids)}")
    if result.pending_item_ids:
        console.print(
            f"Not in the catalog yet: {_describe_ids(result.pending_item_ids)}. The change applies if a"
            " running import adds them or, with --source-version, once they are added."
        )
    if result.outdated_item_ids:
        console.print(
            f"Skipped the fields that a newer change has set: {_describe_ids(result.outdated_item_ids)}"
        )
    if result.item_ids_by_sku:
        console.print(f"Named by a SKU: {_describe_ids(sorted({*result.item_ids_by_sku.values()}))}")


def _print_skipped_ids(item_ids: list[str]) -> None:
    if item_ids:
        console.print(
            f"Skipped {_describe_ids(item_ids)}: a new item needs a title, category or image, and a new"
            " variant a price."
        )


def _describe_ids(item_ids: list[str]) -> str:
    other_count = len(item_ids) - _SAMPLE_SIZE
    return ", ".join(map(repr, item_ids[:_SAMPLE_SIZE])) + f" and {other_count} more" * (other_count > 0)


@app.command("check")
@add_catalog_options
def check_catalog(
    path: FileArgument,
    as_json: JsonOption = False,
    *,
    catalog_options: CatalogOptions,
) -> None:
    """Read the file and show what an import would take from it. Needs no cluster and changes nothing.

    Example: splitrank catalog check products.csv --json
    """
    from splitrank.catalog.patches import describe_item
    from splitrank.catalog.readers.import_review import ImportReview

    with show_progress() as report_progress:
        report_progress(f"Reading {path}", 0)
        catalog = read_catalog_file(path, catalog_options)
        review = ImportReview(catalog)
        review.check_first_import()
    items = [item for item in catalog.items if item.item_id not in review.exclusions]
    exclusion_counts = review.count_exclusions()
    missing_counts = +Counter(
        {name: sum(not getattr(item, name) for item in items) for name in (*_SAMPLE_COLUMNS, "image")}
    )
    sample = [
        {name: getattr(item, name) for name in (*_SAMPLE_COLUMNS, "image", "sales_rank", "regions")}
        | {name: value for name, value in describe_item(item).items() if name != "vector"}
        | {"price": get_current_price(item, time.time()), "regular_price": item.price}
        | {"vector_dimension": len(item.vector) // 4}
        for item in items[:_SAMPLE_SIZE]
    ]
    if as_json:
        print_json(
            {
                "format": catalog.format,
                "item_count": review.item_count,
                "excluded_count": len(review.exclusions),
                "exclusion_counts": exclusion_counts,
                "missing_counts": missing_counts,
                "columns": catalog.columns,
                "ignored_columns": catalog.ignored_columns,
                "sample": sample,
            }
        )
        return
    console.print(f"{path}: {review.item_count} items, read as {catalog.format}")
    console.print(f"Left out: {describe_counts(exclusion_counts)}")
    console.print(f"Empty fields: {describe_counts(missing_counts)}")
    if catalog.columns:
        console.print("Columns: " + ", ".join(f"{field}={name!r}" for field, name in catalog.columns.items()))
    _print_ignored_columns(catalog.ignored_columns)
    print_table(_SAMPLE_COLUMNS, ([item[name] for name in _SAMPLE_COLUMNS] for item in sample))


@app.command("import")
@add_catalog_options
def import_catalog(
    path: FileArgument,
    allow_shrink: Annotated[
        bool,
        typer.Option(
            "--allow-shrink",
            help="Accept a file that halves the catalog, or lacks the last import's last rows.",
        ),
    ] = False,
    allow_similar_ids: SimilarIdsOption = False,
    is_new_cluster: Annotated[
        bool, typer.Option("--new-cluster", help="Required for the first import, and refused for any other.")
    ] = False,
    accept_data_loss: Annotated[
        bool,
        typer.Option(
            "--accept-data-loss",
            help="If the store has lost a file of the catalog, keep only its recalls and feature spaces.",
        ),
    ] = False,
    source_version: SourceVersionOption = None,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
    *,
    catalog_options: CatalogOptions,
) -> None:
    """Make the file the whole catalog: items that it lacks are removed. The feature space is kept.

    Example: splitrank catalog import products.csv
    """
    from splitrank.catalog.blobs import get_cache_directory
    from splitrank.catalog.file_layout import FileLayout
    from splitrank.catalog.readers.file_imports import ImportChecks, read_import
    from splitrank.catalog.readers.listings import Exclusion
    from splitrank.runtime.workers import start_processes

    lower_priority(config)

    async def import_file(operator: "Operator") -> tuple["ImportSummary", "ChangeResult"]:
        if is_new_cluster and await operator.get_latest_version():
            raise CatalogError("--new-cluster is only for a cluster's first import; repeat this without it")
        writer = (await operator.start_command()).catalog
        async with writer.start_import():
            report_progress(f"Reading {path}", 0)
            checks = ImportChecks(
                layout=await writer.get_file_layout() if await writer.get_summary() else FileLayout(),
                allows_shrink=allow_shrink,
                allows_similar_ids=allow_similar_ids,
            )
            with start_processes(get_cache_directory(operator.config)) as workers:
                source = await asyncio.to_thread(
                    read_import, path, catalog_options, checks, workers, print_warning
                )
                result = await operator.import_catalog(
                    source,
                    report_progress,
                    may_start_cluster=is_new_cluster,
                    source_version=source_version,
                    accepts_data_loss=accept_data_loss,
                )
        return source.summary, result

    with show_progress() as report_progress:
        summary, result = run_operator(config, import_file)
    counts = summary.exclusion_counts
    console.print(
        f"Imported {summary.item_count} items (revision {result.revision}); left out {counts.total()}"
    )
    if counts:
        console.print(f"Left out: {describe_counts(counts)}")
    _print_result(result)
    _print_skipped_ids(result.unknown_item_ids)
    if unavailable_count := counts[Exclusion.OUT_OF_STOCK]:
        console.print(f"The revision includes {unavailable_count} out of stock, stored but not shown.")
    _print_ignored_columns(summary.file.ignored_columns)
    if 0 < 2 * summary.previous_count < summary.item_count:
        console.print(
            f"The catalog grew from {summary.previous_count} items, and its feature space predates the new"
            " ones: run `splitrank catalog reencode`."
        )


@app.command("update")
@add_catalog_options
def update_items(
    path: FileArgument,
    allow_similar_ids: SimilarIdsOption = False,
    source_version: SourceVersionOption = None,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
    *,
    catalog_options: CatalogOptions,
) -> None:
    """Add, change or unlist the file's products. Other products and absent columns keep their values.

    Example: splitrank catalog update changed-products.csv
    """
    with show_progress() as report_progress:
        report_progress(f"Reading {path}", 0)
        catalog = _read_partial_file(
            path, replace(catalog_options, allows_similar_ids=allow_similar_ids), config
        )
        report_progress("Applying the changes", 0)
        patches = catalog.create_patches()
        if removed_ids := catalog.list_removed_ids():
            run_operator(config, lambda operator: operator.catalog.update_file_layout(catalog.record_drafts))
        result = run_operator(
            config,
            lambda operator: operator.apply_catalog_changes(
                patches, removed_ids, source_version=source_version
            ),
        )
    _print_result(result)
    categories = {
        each.item_id: each.fallbacks["category"] for each in patches if "category" in each.fallbacks
    }
    if categories and "category" not in catalog.columns:
        items = run_operator(config, lambda operator: operator.catalog.find_items(categories))
        if kept_ids := sorted(key for key, item in items.items() if item.category != categories[key]):
            console.print(
                f"Kept the category of {_describe_ids(kept_ids)}: the file has only a fallback column."
                " To replace it, pass --column category=NAME."
            )
    unlisted_ids = set(catalog.list_unlisted_ids())
    removals = (each for patch in patches for each in patch.variants if each.is_removal)
    removed_skus = {sku for each in removals for sku in each.values["skus"]}
    if unmatched_skus := [sku for sku in result.unknown_item_ids if sku in removed_skus]:
        console.print(
            f"Not unlisted: {_describe_ids(unmatched_skus)}. No stored variant has such an identifier. To"
            " unlist a whole product, use a file without a SKU column, or `catalog remove`."
        )
    unknown_ids = [item_id for item_id in result.unknown_item_ids if item_id not in removed_skus]
    _print_skipped_ids([item_id for item_id in unknown_ids if item_id not in unlisted_ids])
    if absent_ids := [item_id for item_id in unknown_ids if item_id in unlisted_ids]:
        console.print(f"Left out, and not in the catalog: {_describe_ids(absent_ids)}")
    _print_ignored_columns(catalog.ignored_columns)


@app.command("remove")
def remove_items(
    item_ids: list[str],
    source_version: SourceVersionOption = None,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Remove items until a file or a change adds them again. For a lasting removal, see `catalog recall`.

    A variant's SKU removes that variant, and hides its product only with the last one.

    Example: splitrank catalog remove sku-1 sku-2
    """
    result = run_operator(
        config,
        lambda operator: operator.apply_catalog_changes(
            (), item_ids, source_version=source_version, allows_skus=True
        ),
    )
    _print_result(result)
    if result.unknown_item_ids:
        console.print(f"Not in the catalog: {_describe_ids(result.unknown_item_ids)}")


@app.command("reset-source-versions")
def reset_source_versions(config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Forget every source version, so that the shop can number its changes anew. The items stay as they are.

    Example: splitrank catalog reset-source-versions
    """
    run_operator(config, lambda operator: operator.reset_source_versions())
    console.print("Forgot the source versions; the next change of each item is accepted with any.")


@app.command("recall")
def recall_items(item_ids: list[str], config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Hide items in every region, through all later imports and changes, until `catalog lift-recall`.

    Example: splitrank catalog recall sku-1 sku-2
    """
    result = run_operator(config, lambda operator: operator.set_recalls(item_ids, is_recalled=True))
    console.print(f"Recalled {_describe_ids(item_ids)} (revision {result.revision}).")
    if product_ids := [each for each in result.recalled_item_ids if each not in item_ids]:
        console.print(f"Hidden for a recalled SKU: {_describe_ids(product_ids)}")
    if result.exempt_item_ids:
        console.print(
            "Not hidden, because the SKU that matches is also another product's item_id: "
            f"{_describe_ids(result.exempt_item_ids)}. To hide such a product, recall its own item_id."
        )
    if result.unknown_item_ids:
        console.print(f"Not in the catalog, and hidden if added: {_describe_ids(result.unknown_item_ids)}")


@app.command("lift-recall")
def lift_recalls(item_ids: list[str], config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Show recalled items again, with their current fields.

    Example: splitrank catalog lift-recall sku-1
    """
    result = run_operator(config, lambda operator: operator.set_recalls(item_ids, is_recalled=False))
    console.print(f"Lifted the recall of {result.updated_count} stored items (revision {result.revision}).")
    if result.recalled_item_ids:
        console.print(f"Still hidden by another recall: {_describe_ids(result.recalled_item_ids)}")
    if result.unknown_item_ids:
        console.print(f"Not in the catalog, and shown if added: {_describe_ids(result.unknown_item_ids)}")


@app.command("recalls")
def list_recalls(config: ConfigOption = DEFAULT_CONFIG_PATH, as_json: JsonOption = False) -> None:
    """List the recalled items.

    Example: splitrank catalog recalls
    """
    item_ids = run_operator(config, lambda operator: operator.catalog.list_recalls())
    if as_json:
        print_json(item_ids)
    else:
        console.print("\n".join(item_ids) or "No item is recalled.")


@app.command("show")
def show_items(item_ids: list[str], config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Print the stored fields of items as JSON.

    Example: splitrank catalog show sku-1
    """
    from splitrank.catalog.patches import describe_item
    from splitrank.catalog.validation import clean_item_id

    if not (items := run_operator(config, lambda operator: operator.catalog.find_items(item_ids))):
        raise CatalogError(f"the catalog lacks {_describe_ids(item_ids)}")
    print_json(list(map(describe_item, items.values())))
    if unknown_item_ids := [item_id for item_id in item_ids if clean_item_id(item_id) not in items]:
        error_console.print(f"warning: the catalog lacks {_describe_ids(unknown_item_ids)}")


def _print_relation_counts(counts: "RelationCounts", *, is_append: bool = False) -> None:
    if counts.is_repeated:
        console.print("Nothing changed: these rows have already been counted.")
        return
    source = "this file and the earlier ones" if is_append else "this file"
    console.print(f"{counts.item_count} items have related items from {source}.")
    if counts.fitted_version:
        console.print(f"Published version {counts.fitted_version}, whose weights are fitted to this shop.")
    if counts.unknown_count:
        examples = _describe_ids(counts.unknown_item_ids[:3])
        console.print(
            f"Skipped {counts.unknown_count} identifiers that the catalog lacks, such as {examples}."
        )


@app.command("import-orders")
def import_orders(
    path: Annotated[
        Path, typer.Argument(help="One row for each purchase: item_id, and user_id or order_id.")
    ],
    is_append: AppendOption = False,
    columns: ColumnsOption = None,
    valid_statuses: ValidStatusesOption = None,
    void_statuses: VoidStatusesOption = None,
    encoding: EncodingOption = DEFAULT_ENCODING,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Derive related items, and the popularity of items without a sales rank, from an order history.

    Example: splitrank catalog import-orders orders.csv
    """
    from splitrank.tables.orders import OrderOptions, read_purchases

    options = OrderOptions(
        columns=parse_columns("--column", columns),
        encoding=encoding,
        valid_statuses=valid_statuses or (),
        void_statuses=void_statuses or (),
        report_warning=print_warning,
    )
    orders = read_purchases(path, options)
    counts = run_operator(config, lambda operator: operator.import_orders(orders, is_append=is_append))
    _print_relation_counts(counts, is_append=is_append)


@app.command("import-views")
def import_views(
    path: Annotated[
        Path, typer.Argument(help="One row for each product view: item_id, and session_id or visitor_id.")
    ],
    is_append: AppendOption = False,
    columns: ColumnsOption = None,
    view_events: Annotated[
        list[str] | None, typer.Option("--view-event", help="An event value that means a view. Repeatable.")
    ] = None,
    timestamp_format: TimestampFormatOption = None,
    time_zone: TimeZoneOption = None,
    encoding: EncodingOption = DEFAULT_ENCODING,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Derive related items and popularity from a web site's view log. No visitor is stored.

    Example: splitrank catalog import-views views.csv.gz
    """
    from splitrank.tables.events import VIEW_EVENTS, EventOptions, read_views

    options = EventOptions(
        columns=parse_columns("--column", columns),
        encoding=encoding,
        timestamp_format=timestamp_format,
        time_zone=parse_time_zone(time_zone),
        tap_events=view_events or VIEW_EVENTS,
        report_warning=print_warning,
    )
    with show_progress() as report_progress:
        report_progress("Reading", 0)
        views = read_views(path, options)
        report_progress("Relating the items", 0)
        counts = run_operator(config, lambda operator: operator.import_views(views, is_append=is_append))
    _print_relation_counts(counts, is_append=is_append)


@app.command("import-related")
def import_related_items(
    path: Annotated[Path, typer.Argument(help="One row for each pair: item_id and related_item_id.")],
    columns: ColumnsOption = None,
    encoding: EncodingOption = DEFAULT_ENCODING,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Replace the shop's own table of related items, which takes precedence over the derived one.

    Example: splitrank catalog import-related related.csv
    """
    from splitrank.tables.related_items import read_related_items
    from splitrank.tables.rows import TableOptions

    related_items = read_related_items(
        path,
        TableOptions(
            columns=parse_columns("--column", columns), encoding=encoding, report_warning=print_warning
        ),
    )
    _print_relation_counts(
        run_operator(config, lambda operator: operator.import_related_items(related_items))
    )


@app.command("clear-related")
def clear_related_items(config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Delete the table of `catalog import-related`.

    Example: splitrank catalog clear-related
    """
    run_operator(config, lambda operator: operator.import_related_items(None))
    console.print("Deleted the shop's own table of related items.")


@app.command("reencode")
def reencode_catalog(config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Build a new feature space from the current items, and publish a version in it.

    Example: splitrank catalog reencode
    """
    lower_priority(config)
    with show_progress() as report_progress:
        model = run_operator(config, lambda operator: operator.reencode_catalog(report_progress)).model
    console.print(f"Published version {model.version} in feature space {model.feature_space.hex()}.")
