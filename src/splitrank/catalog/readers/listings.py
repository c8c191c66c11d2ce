"""The rows of every format in one shape. Prices and currencies are still the file's text."""

from decimal import Decimal
from enum import StrEnum

import msgspec

from splitrank.catalog.item import CatalogItem, Offer

MAX_ROW_COUNT = 20_000_000
# The first field changes the meaning of the second, and only their joint result is stored.
MODIFIED_FIELDS = {
    "surcharge": "price",
    "pre_order_enabled": "availability",
    "backorders": "availability",
    "inventory_tracker": "inventory_quantity",
    "inventory_policy": "inventory_quantity",
}


class Exclusion(StrEnum):
    UNPUBLISHED = "unpublished"
    HIDDEN = "hidden"
    EXPIRED = "expired"
    OUT_OF_STOCK = "out_of_stock"
    PARENT_MISSING = "parent_missing"  # A variation whose product is not in the file.


class PriceAdjustment(msgspec.Struct, frozen=True, gc=False):
    """The discounts apply to the sum of the price and `surcharge`."""

    surcharge: Decimal = Decimal(0)
    discount_amount: Decimal = Decimal(0)
    discount_percent: Decimal = Decimal(0)


class RegionalListing(msgspec.Struct, frozen=True, gc=False):
    offer: Offer
    compare_at_price: str = ""
    excludes_product: bool = False  # In this region, with all of its variants.
    is_row: bool = False  # False if it comes from columns such as `offers.DE.price`.
    row_fields: frozenset[str] = frozenset()  # As in Listing.
    is_withdrawal: bool = (
        False  # `offer` is unavailable by its status or its product's row, and not by stock.
    )


class Listing(msgspec.Struct, gc=False):
    """One row. Rows with equal `item.item_id` describe one product."""

    line_number: int
    item: CatalogItem
    is_variant: bool = True  # False for a row with product attributes only: a parent or an extra image.
    exclusion: Exclusion | None = None  # Excludes this variant or, if `is_variant` is false, the product.
    row_id: str = ""  # If not empty, rows of the product that have it and the same `region` must be equal.
    compare_at_price: str = ""  # If it is higher, it is the regular price and `item.price` a sale price.
    adjustment: PriceAdjustment | None = None
    regional_listings: tuple[RegionalListing, ...] = ()
    region: str = ""  # If not empty, the row holds only this region's offer of the variant `row_id`.
    identifiers: tuple[str, ...] = ()  # By which a later file can name this variant.
    has_unique_identifiers: bool = False  # Then they stand for an empty `row_id`.
    row_fields: frozenset[str] = frozenset()  # The reader fields that this row has, but not every row.
    has_parent: bool = False  # Whether the row names its product in `item_group_id`.
    has_quantity: bool = False  # Whether its availability is a number.
    units_sold: int | None = None
    statuses: tuple[tuple[str, bool], ...] = ()  # As in ItemPatch.
    may_have_variants: bool = False  # Of a product's own row, whose prices are then in other rows.
    is_sold_out: bool = False  # Of a row that has another `exclusion`.
    lacks_variants: bool = False  # Of a product's own row. If it is the only row, the shop has no variant.
    keeps_stock: bool = False  # Its empty quantity means that the shop does not count it.
    modifier_fields: tuple[str, ...] = ()  # Those of MODIFIED_FIELDS that do not have their default.


def create_orphan_listing(line_number: int, parent_id: str) -> Listing:
    """The listing is not under `parent_id`, which `catalog update` would remove."""
    return Listing(line_number, CatalogItem(f"variation of {parent_id}"), exclusion=Exclusion.PARENT_MISSING)
