"""How to read a catalog file. Imports nothing heavy, because the command line declares these options."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import tzinfo
from enum import StrEnum

from splitrank.catalog.item import CatalogError
from splitrank.tables.currencies import CURRENCY_CODES
from splitrank.tables.delimited import DEFAULT_ENCODING


class CatalogFormat(StrEnum):
    CSV = "csv"
    SHOPIFY = "shopify"
    WOOCOMMERCE = "woocommerce"
    WIX = "wix"
    MERCHANT_TSV = "merchant_tsv"
    MERCHANT_XML = "merchant_xml"


SHOP_FORMATS = (CatalogFormat.SHOPIFY, CatalogFormat.WIX, CatalogFormat.WOOCOMMERCE)
MERCHANT_FORMATS = (CatalogFormat.MERCHANT_TSV, CatalogFormat.MERCHANT_XML)


@dataclass(frozen=True, slots=True, kw_only=True)
class CatalogOptions:
    format: CatalogFormat | None = None  # None recognizes the format from the content.
    columns: Mapping[str, str] = field(default_factory=dict)  # Column name by field; "" ignores the field.
    decimal_separator: str | None = None
    encoding: str = DEFAULT_ENCODING  # An XML file declares its own.
    time_zone: tzinfo | None = None  # Of dates that name none. None is UTC.
    currencies: Mapping[str, str] = field(default_factory=dict)  # Of prices that name none, by region or "".
    url_template: str = ""  # Of items without a URL.
    allows_similar_ids: bool = False  # Whether a new identifier may look like a rewritten, stored one.
    # In an update, the `item_id` by a WooCommerce `Parent` without a row, or a Merchant `id` without a group.
    stored_parent_ids: Mapping[str, str] | None = None
    # In an update, those of the last import's `FileLayout`, by its format.
    parent_fields: Mapping[str, tuple[str, ...]] = field(default_factory=dict)
    has_woocommerce_stock: bool = False  # In an update, whether a plain file's `Stock` is from that shop.
    previous_sparse_fields: tuple[str, ...] = ()  # In an import, those of the last layout.

    def __post_init__(self) -> None:
        for code in self.currencies.values():
            if code not in CURRENCY_CODES:
                raise CatalogError(f"currency must be an ISO 4217 code such as EUR, got {code[:40]!r}")
        if self.url_template and "{item_id}" not in self.url_template:
            raise CatalogError(f"url_template must contain {{item_id}}, got {self.url_template[:80]!r}")
