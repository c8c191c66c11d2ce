"""Commands that read catalog files and change the live catalog."""

from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.delimited import DEFAULT_ENCODING
from splitrank.catalog.readers.options import CatalogOptions
from splitrank.cli.catalog_options import (
    ColumnsOption,
    DecimalSeparatorOption,
    EncodingOption,
    FormatOption,
    create_catalog_options,
)
from splitrank.cli.common import (
    DEFAULT_CONFIG_PATH,
    ConfigOption,
    JsonOption,
    console,
    print_json,
    print_table,
    run_operator,
    show_progress,
)

if TYPE_CHECKING:
    from splitrank.admin.operator import Operator
    from splitrank.catalog.readers.files import CatalogFile
    from splitrank.catalog.writer import CatalogSummary

app = typer.Typer(
    name="catalog",
    help="Check, import and change the catalog.\n\nExample: splitrank catalog import products.csv",
    no_args_is_help=True,
)

FileArgument = Annotated[Path, typer.Argument(help="A catalog file; see docs/catalog-files.md.")]

_SAMPLE_SIZE = 10
_SAMPLE_COLUMNS = ("item_id", "title", "category", "brand", "price")


def _read_file(
    path: Path, options: CatalogOptions, report_progress: Callable[[str, float], None]
) -> "CatalogFile":
    from splitrank.catalog.readers.files import read_catalog

    report_progress(f"Reading {path}", 0)
    return read_catalog(path, options)


def _describe_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{count} {name.replace('_', ' ')}" for name, count in counts.most_common()) or "none"


@app.command("check")
def check_catalog(
    path: FileArgument,
    catalog_format: FormatOption = None,
    columns: ColumnsOption = None,
    decimal_separator: DecimalSeparatorOption = None,
    encoding: EncodingOption = DEFAULT_ENCODING,
    as_json: JsonOption = False,
) -> None:
    """Read the file and show what an import would take from it. Needs no cluster and changes nothing.

    Example: splitrank catalog check products.csv --json
    """
    from splitrank.catalog.grouping import check_items

    with show_progress() as report_progress:
        catalog = _read_file(
            path,
            create_catalog_options(catalog_format, columns, decimal_separator, encoding),
            report_progress,
        )
        check_items(catalog.items)
    exclusion_counts = Counter(map(str, catalog.exclusions.values()))
    missing_counts = +Counter(
        {name: sum(not getattr(item, name) for item in catalog.items) for name in (*_SAMPLE_COLUMNS, "image")}
    )
    sample = [
        {name: getattr(item, name) for name in (*_SAMPLE_COLUMNS, "image", "sales_rank", "regions")}
        | {"vector_dimension": len(item.vector) // 4}
        for item in catalog.items[:_SAMPLE_SIZE]
    ]
    if as_json:
        print_json(
            {
                "format": catalog.format,
                "item_count": len(catalog.items),
                "excluded_count": catalog.excluded_count,
                "exclusion_counts": exclusion_counts,
                "missing_counts": missing_counts,
                "columns": catalog.columns,
                "ignored_columns": catalog.ignored_columns,
                "sample": sample,
            }
        )
        return
    console.print(f"{path}: {len(catalog.items)} items, read as {catalog.format}")
    console.print(f"Left out: {_describe_counts(exclusion_counts)}")
    console.print(f"Empty fields: {_describe_counts(missing_counts)}")
    if catalog.columns:
        console.print("Columns: " + ", ".join(f"{field}={name!r}" for field, name in catalog.columns.items()))
    print_table(_SAMPLE_COLUMNS, ([item[name] for name in _SAMPLE_COLUMNS] for item in sample))


@app.command("import")
def import_catalog(
    path: FileArgument,
    allow_shrink: Annotated[
        bool, typer.Option("--allow-shrink", help="Accept a file with under half of the current item count.")
    ] = False,
    catalog_format: FormatOption = None,
    columns: ColumnsOption = None,
    decimal_separator: DecimalSeparatorOption = None,
    encoding: EncodingOption = DEFAULT_ENCODING,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Make the file the whole catalog: items that it lacks are removed. The feature space is kept.

    Example: splitrank catalog import products.csv
    """
    with show_progress() as report_progress:
        catalog = _read_file(
            path,
            create_catalog_options(catalog_format, columns, decimal_separator, encoding),
            report_progress,
        )

        async def import_items(operator: "Operator") -> "tuple[CatalogSummary | None, CatalogSummary]":
            current = await operator.catalog.get_summary()
            if current is not None and 2 * len(catalog.items) < current.item_count and not allow_shrink:
                raise CatalogError(
                    f"{path} has {len(catalog.items)} items and would replace {current.item_count}; use "
                    "`splitrank catalog update` for a partial file, or pass --allow-shrink"
                )
            return current, await operator.import_catalog(catalog.items, report_progress)

        previous, summary = run_operator(config, import_items)
    console.print(
        f"Imported {summary.item_count} items (revision {summary.revision});"
        f" left out {catalog.excluded_count}"
    )
    if previous is not None and summary.item_count > 2 * previous.item_count:
        console.print(
            f"The catalog grew from {previous.item_count} items, and its feature space predates the new ones:"
            " run `splitrank catalog reencode`."
        )


@app.command("update")
def update_items(
    path: FileArgument,
    catalog_format: FormatOption = None,
    columns: ColumnsOption = None,
    decimal_separator: DecimalSeparatorOption = None,
    encoding: EncodingOption = DEFAULT_ENCODING,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Add or replace the file's available products, remove its unavailable ones, and keep all others.

    Example: splitrank catalog update changed-products.csv
    """
    with show_progress() as report_progress:
        catalog = _read_file(
            path,
            create_catalog_options(catalog_format, columns, decimal_separator, encoding),
            report_progress,
        )
        report_progress("Applying the changes", 0)
        revision = run_operator(
            config,
            lambda operator: operator.apply_catalog_changes(
                upserts=catalog.items, removed_item_ids=list(catalog.exclusions)
            ),
        )
    console.print(
        f"Revision {revision} holds the {len(catalog.items)} items; left out {catalog.excluded_count}"
    )


@app.command("remove")
def remove_items(item_ids: list[str], config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Remove items. Devices drop them at their next sync.

    Example: splitrank catalog remove sku-1 sku-2
    """
    revision = run_operator(
        config, lambda operator: operator.apply_catalog_changes(removed_item_ids=item_ids)
    )
    console.print(f"Revision {revision} lists none of these items.")


@app.command("reencode")
def reencode_catalog(config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Build a new feature space from the current items, and publish a version in it.

    Example: splitrank catalog reencode
    """
    with show_progress() as report_progress:
        model = run_operator(config, lambda operator: operator.reencode_catalog(report_progress)).model
    console.print(f"Published version {model.version} in feature space {model.feature_space.hex()}.")
