"""How to read a catalog file. Imports nothing heavy, because the command line declares these options."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import StrEnum

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.delimited import DEFAULT_ENCODING


class CatalogFormat(StrEnum):
    CSV = "csv"
    SHOPIFY = "shopify"
    WOOCOMMERCE = "woocommerce"
    MERCHANT_TSV = "merchant_tsv"
    MERCHANT_XML = "merchant_xml"


@dataclass(frozen=True, slots=True, kw_only=True)
class CatalogOptions:
    format: CatalogFormat | None = None  # None recognizes the format from the content.
    columns: Mapping[str, str] = field(default_factory=dict)  # Column name by field; "" ignores the field.
    decimal_separator: str | None = None
    encoding: str = DEFAULT_ENCODING  # An XML file declares its own.

    def __post_init__(self) -> None:
        if self.decimal_separator not in (None, ".", ","):
            raise CatalogError(f"decimal_separator must be '.' or ',', got {self.decimal_separator!r}")
