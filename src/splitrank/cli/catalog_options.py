"""The options of every command that reads a catalog file."""

import functools
import inspect
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any
from zoneinfo import ZoneInfo

import typer

from splitrank.catalog.readers.options import CatalogFormat, CatalogOptions
from splitrank.errors import SplitRankError
from splitrank.tables.delimited import DEFAULT_ENCODING

if TYPE_CHECKING:
    from splitrank.catalog.readers.files import CatalogFile

ColumnsOption = Annotated[
    list[str] | None,
    typer.Option("--column", metavar="FIELD=NAME", help="The catalog column that holds a field. Repeatable."),
]
EncodingOption = Annotated[
    str, typer.Option("--encoding", help="Text encoding, such as cp1252 or shift_jis.")
]
TimeZoneOption = Annotated[
    str | None, typer.Option(help="Of the file's dates, such as Europe/Berlin.  [default: UTC]")
]
TimestampFormatOption = Annotated[
    str | None, typer.Option(help="A strptime pattern, such as '%d/%m/%Y %H:%M'.")
]
ValidStatusesOption = Annotated[
    list[str] | None, typer.Option("--valid-status", help="A status of orders that count. Repeatable.")
]
VoidStatusesOption = Annotated[
    list[str] | None, typer.Option("--void-status", help="A status of orders to ignore. Repeatable.")
]


def parse_time_zone(name: str | None) -> ZoneInfo | None:
    try:
        return None if name is None else ZoneInfo(name)
    except (KeyError, ValueError, OSError):
        raise SplitRankError(
            f"--time-zone must be an IANA name such as Europe/Berlin, got {name!r}"
        ) from None


def parse_columns(option: str, assignments: list[str] | None) -> dict[str, str]:
    if invalid := [assignment for assignment in assignments or () if "=" not in assignment]:
        raise SplitRankError(f"{option} must have the form FIELD=NAME, got {invalid[0]!r}")
    return dict(assignment.split("=", 1) for assignment in assignments or ())


def _create_catalog_options(
    *,
    catalog_format: Annotated[
        CatalogFormat | None, typer.Option("--format", help="The catalog's format.  [default: recognized]")
    ] = None,
    columns: ColumnsOption = None,
    decimal_separator: Annotated[
        str | None, typer.Option(help="Of the catalog's prices: '.' or ','.  [default: recognized]")
    ] = None,
    encoding: EncodingOption = DEFAULT_ENCODING,
    time_zone: TimeZoneOption = None,
    currencies: Annotated[
        list[str] | None,
        typer.Option("--currency", metavar="[REGION=]CODE", help="Of prices that name none. Repeatable."),
    ] = None,
    url_template: Annotated[
        str, typer.Option(help="Of items without a URL, such as https://shop.example/products/{item_id}.")
    ] = "",
) -> CatalogOptions:
    assignments = (assignment.upper().rpartition("=") for assignment in currencies or ())
    return CatalogOptions(
        format=catalog_format,
        columns=parse_columns("--column", columns),
        decimal_separator=decimal_separator,
        encoding=encoding,
        time_zone=parse_time_zone(time_zone),
        currencies={region.strip(): code.strip() for region, _, code in assignments},
        url_template=url_template,
    )


def add_catalog_options(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the `catalog_options` parameter of `command` with the command-line options that define it."""
    option_parameters = inspect.signature(_create_catalog_options).parameters

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        catalog_options = _create_catalog_options(**{name: arguments.pop(name) for name in option_parameters})
        command(**arguments, catalog_options=catalog_options)

    parameters = {**inspect.signature(command).parameters, **option_parameters}
    del parameters["catalog_options"]
    run_command.__signature__ = inspect.Signature(list(parameters.values()))  # type: ignore[attr-defined]
    run_command.__annotations__ = {name: parameter.annotation for name, parameter in parameters.items()}
    return run_command


def read_catalog_file(path: Path, options: CatalogOptions) -> "CatalogFile":
    """Read `path`, and print its warnings to standard error."""
    from splitrank.catalog.readers.files import read_catalog

    catalog = read_catalog(path, options)
    print_warnings(catalog, is_partial=False)
    return catalog


def print_warnings(catalog: "CatalogFile", *, is_partial: bool) -> None:
    for warning in catalog.list_warnings(is_partial=is_partial):
        print_warning(warning)


def describe_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{count} {name.replace('_', ' ')}" for name, count in counts.most_common()) or "none"


def print_warning(warning: str) -> None:
    typer.echo(f"warning: {warning}", err=True)
