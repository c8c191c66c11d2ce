"""The options of every command that reads a catalog file."""

from typing import Annotated

import typer

from splitrank.catalog.readers.options import CatalogFormat, CatalogOptions
from splitrank.errors import SplitRankError

FormatOption = Annotated[
    CatalogFormat | None, typer.Option("--format", help="The catalog's format.  [default: recognized]")
]
ColumnsOption = Annotated[
    list[str] | None,
    typer.Option("--column", metavar="FIELD=NAME", help="The catalog column that holds a field. Repeatable."),
]
DecimalSeparatorOption = Annotated[
    str | None,
    typer.Option("--decimal-separator", help="Of the catalog's prices: '.' or ','.  [default: recognized]"),
]
EncodingOption = Annotated[
    str, typer.Option("--encoding", help="Text encoding, such as cp1252 or shift_jis.")
]


def parse_columns(option: str, assignments: list[str] | None) -> dict[str, str]:
    if invalid := [assignment for assignment in assignments or () if "=" not in assignment]:
        raise SplitRankError(f"{option} must have the form FIELD=NAME, got {invalid[0]!r}")
    return dict(assignment.split("=", 1) for assignment in assignments or ())


def create_catalog_options(
    catalog_format: CatalogFormat | None,
    columns: list[str] | None,
    decimal_separator: str | None,
    encoding: str,
) -> CatalogOptions:
    return CatalogOptions(
        format=catalog_format,
        columns=parse_columns("--column", columns),
        decimal_separator=decimal_separator,
        encoding=encoding,
    )
