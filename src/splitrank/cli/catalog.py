"""Commands that read catalog files and change the live catalog."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.files import read_catalog
from splitrank.cli.common import DEFAULT_CONFIG_PATH, ConfigOption, console, run_operator, show_progress

if TYPE_CHECKING:
    from splitrank.catalog.writer import CatalogSummary
    from splitrank.cluster.operator import Operator

app = typer.Typer(
    name="catalog",
    help="Check, import and change the catalog.\n\nExample: splitrank catalog import products.csv",
    no_args_is_help=True,
)

FileArgument = Annotated[Path, typer.Argument(help="A catalog file; see docs/catalog-files.md.")]


@app.command("import")
def import_catalog(
    path: FileArgument,
    allow_shrink: Annotated[
        bool, typer.Option("--allow-shrink", help="Accept a file with under half of the current item count.")
    ] = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Make the file the whole catalog: items that it lacks are removed. The feature space is kept.

    Example: splitrank catalog import products.csv
    """
    with show_progress() as report_progress:
        report_progress(f"Reading {path}", 0)
        catalog = read_catalog(path)

        async def import_items(operator: "Operator") -> "CatalogSummary":
            current = await operator.catalog.get_summary()
            if current is not None and 2 * len(catalog.items) < current.item_count and not allow_shrink:
                raise CatalogError(
                    f"{path} has {len(catalog.items)} items and would replace {current.item_count}; use "
                    "`splitrank catalog update` for a partial file, or pass --allow-shrink"
                )
            return await operator.import_catalog(catalog.items, report_progress)

        summary = run_operator(config, import_items)
    console.print(
        f"Imported {summary.item_count} items (revision {summary.revision}); left out {catalog.excluded_count}"
    )


@app.command("update")
def update_items(path: FileArgument, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Add or replace the items in the file, and keep all others.

    Example: splitrank catalog update changed-products.csv
    """
    with show_progress() as report_progress:
        report_progress(f"Applying {path}", 0)
        items = read_catalog(path).items
        revision = run_operator(config, lambda operator: operator.apply_catalog_changes(upserts=items))
    console.print(f"Revision {revision} holds the {len(items)} items.")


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
