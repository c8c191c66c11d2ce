"""One product, as the readers produce it and the index consumes it."""

import math
from bisect import bisect_left
from collections.abc import Iterator
from enum import StrEnum
from operator import attrgetter
from typing import TYPE_CHECKING, Self

import msgspec
from msgspec.structs import replace

from splitrank.errors import SplitRankError


class CatalogError(SplitRankError):
    """A catalog file or change that cannot be applied. Nothing was changed."""


class CatalogBusyError(CatalogError):
    """Other changes took precedence. The same request may succeed later."""


class Offer(msgspec.Struct, frozen=True, gc=False, omit_defaults=True, forbid_unknown_fields=True):
    """The price, sale and availability of an item in one region. The fields are those of CatalogItem."""

    region: str
    price: str = ""  # Empty: the item's own price and currency apply and, without `sale_price`, its sale.
    currency: str = ""
    sale_price: str = ""
    sale_start: int | None = None
    sale_end: int | None = None
    available: bool | None = None  # None: the item's own availability applies.
    expiration_date: int | None = None  # The item's own applies too.
    has_derived_sale: bool = False
    is_sold_out: bool = False  # `available` became false in a variant's row, so it says nothing of others.
    own_stock: tuple[bool | None] | None = None  # As in CatalogItem.


FieldKey = tuple[str, str]  # A field's name and its region, which is "" for the default row.

DEFAULT_OFFER = Offer("")
SALE_DATES = ("sale_start", "sale_end")
SALE_FIELDS = ("sale_price", *SALE_DATES)
PRICE_FIELDS = ("price", "currency", *SALE_FIELDS, "has_derived_sale")
LIMIT_FIELDS = ("regions", "expiration_date")
# Of CatalogItem and Offer. They are not part of an upsert.
INTERNAL_FIELDS = (
    "passed_expiration_date", "has_derived_sale", "variants", "variant_period", "implied_fields",
    "row_fields", "is_sold_out", "shared_prices", "own_stock", "request_digest", "variant_rows",
)  # fmt: skip
# In `row_fields`, it precedes a column that changed the meaning of a price or a quantity of the product.
MODIFIER_PREFIX = "modifier."

_get_region = attrgetter("region")


class Unlisting(StrEnum):
    """Why a variant is not sold, apart from a status field such as `published`."""

    REMOVAL = "removal"  # By its SKU. A price of its own ends it, as do `skus` that have it.
    NO_PRICE = "price"  # A price of its own ends it.
    ROW = "row"  # Its last row was left out, for example as expired.


PRICE_UNLISTINGS = frozenset({Unlisting.REMOVAL.value, Unlisting.NO_PRICE.value})


class _OfferRows(msgspec.Struct, frozen=True, gc=False):
    """A default row, which is the struct's own fields, and a row for each region with exceptions."""

    if TYPE_CHECKING:

        @property
        def offers(self) -> tuple[Offer, ...]: ...
        @property
        def currency(self) -> str: ...

    def get_offer(self, region: str) -> Offer:
        """Return the exceptions for `region`, which may be none."""
        offers = self.offers
        index = bisect_left(offers, region, key=_get_region)
        return offers[index] if index < len(offers) and offers[index].region == region else Offer(region)

    def get_row(self, region: str) -> Self | Offer:
        return self.get_offer(region) if region else self

    def get_currency(self, region: str) -> str:
        return self.get_offer(region).currency or self.currency


class Variant(_OfferRows, frozen=True, gc=False, array_like=True, omit_defaults=True):
    """What the shop has stated for one variant. The fields up to `implied_fields` are those of CatalogItem.

    The order of the fields is part of catalog format 7. New ones go last.
    """

    skus: tuple[str, ...] = ()  # Its identifiers, which include option values and WooCommerce IDs.
    price: str = ""
    currency: str = ""
    available: bool = True  # Its own stock.
    offers: tuple[Offer, ...] = ()
    sale_price: str = ""
    has_derived_sale: bool = False
    sale_start: int | None = None
    sale_end: int | None = None
    expiration_date: int | None = None
    regions: tuple[str, ...] = ()
    implied_fields: tuple[str, ...] = ()
    # Where the whole product was hidden after this variant's last restock. "" stands for its default row.
    hidden_regions: tuple[str, ...] = ()
    unlisted_by: tuple[str, ...] = ()  # Status fields and Unlisting values. Only without any is it sold.
    is_placeholder: bool = False  # It stands for a product that was added again without its variants.
    # Release 0.5.0 skips the next fields, and drops them when it writes the product.
    own_fields: tuple[FieldKey, ...] = ()  # The shared prices that it lacks, and limits that it alone got.
    copied_regions: tuple[str, ...] = ()  # Where it has the price of the variants that it was added to.

    @property
    def is_listed(self) -> bool:
        return not self.unlisted_by

    @property
    def has_price(self) -> bool:
        return bool(self.price or self.sale_price or any(offer.price for offer in self.offers))

    @property
    def awaits_regional_price(self) -> bool:
        """Whether it is unlisted until it gets a price, in a product that has regional rows only."""
        return bool(self.implied_fields) and not PRICE_UNLISTINGS.isdisjoint(self.unlisted_by)

    def has_stock(self, region: str = "") -> bool:
        available = self.get_offer(region).available
        return self.available if available is None else available

    def is_shown(self, region: str) -> bool:
        """Whether it has stock in `region` that no change of the whole product hides."""
        is_default = self.get_offer(region).available is None
        is_hidden = region in self.hidden_regions or (is_default and "" in self.hidden_regions)
        return self.has_stock(region) and not is_hidden

    def list_withdrawals(self) -> Iterator[str]:
        """Yield the regions in which something other than its stock hides it."""
        yield from self.hidden_regions
        yield from (each.region for each in self.offers if each.available is False and not each.is_sold_out)

    def create_item(self) -> "CatalogItem":
        """Return the item that it would be alone."""
        offers = self.offers
        if regions := [region for region in self.hidden_regions if region]:
            hidden = (replace(self.get_offer(each), available=False, is_sold_out=False) for each in regions)
            by_region = {offer.region: offer for offer in (*offers, *hidden)}
            offers = tuple(by_region[region] for region in sorted(by_region))
        return CatalogItem(
            "",
            skus=self.skus,
            price=self.price,
            currency=self.currency,
            available=self.available and "" not in self.hidden_regions,
            offers=offers,
            sale_price=self.sale_price,
            has_derived_sale=self.has_derived_sale,
            sale_start=self.sale_start,
            sale_end=self.sale_end,
            expiration_date=self.expiration_date,
            regions=self.regions,
            implied_fields=self.implied_fields,
        )


class CatalogItem(_OfferRows, frozen=True, gc=False, omit_defaults=True, forbid_unknown_fields=True):
    """Text fields hold no control characters; an empty one is unknown.

    With `variant_rows`, its prices, availability and regions are only derived, by `resolve_item`.
    """

    item_id: str
    title: str = ""
    category: str = ""  # A path joined by CATEGORY_SEPARATOR.
    brand: str = ""
    price: str = ""  # The regular price, as a plain decimal number such as "1299.00".
    image: str = ""
    sales_rank: int | None = None  # 1 is the best seller.
    vector: bytes = b""  # The shop's own embedding, as little-endian float32.
    regions: tuple[str, ...] = ()  # Upper-case codes of the regions that may see the item; empty for all.
    url: str = ""
    currency: str = ""  # An ISO 4217 code.
    sale_price: str = ""  # Applies in [sale_start, sale_end).
    sale_start: int | None = None  # Unix time in seconds; None is unbounded.
    sale_end: int | None = None
    available: bool = True  # An unavailable item is stored, but not served.
    attributes: tuple[tuple[str, str], ...] = ()  # Free-form names and values, sorted by name.
    offers: tuple[Offer, ...] = ()  # Regional exceptions, sorted by region.
    skus: tuple[str, ...] = ()  # Other identifiers, by which orders name the variants. No device gets them.
    expiration_date: int | None = None  # The Unix time from which the item is not served.
    # `ChangeRules.restrict_item` derives these two at each write, so the index depends on no clock.
    passed_expiration_date: int = 0  # The latest one, of the item or of an offer.
    is_recalled: bool = False
    # The next fields were added with catalog format 6.
    has_derived_sale: bool = False  # `sale_price` was given as the price, and `price` as a compare-at price.
    # `variant_rows` as nodes of release 0.4.0 read and write them; see products/format_6.py.
    format_6_variants: "tuple[CatalogItem, ...]" = msgspec.field(default=(), name="variants")
    # Unix times between which the cheapest variant stays the same, as does the choice between the item's sale
    # and a regional one; 0 is unbounded. An equal tuple would be encoded, which 0.3.0 refuses.
    variant_period: tuple[int, int] | None = None
    implied_fields: tuple[str, ...] = ()  # Those with a value from a fallback, which another may replace.
    # Reader fields that the last import's rows had without a column. The next import counts them as columns.
    # It also has the marks of products/descriptions.py, and those with MODIFIER_PREFIX.
    row_fields: tuple[str, ...] = ()
    shared_prices: tuple[FieldKey, ...] = ()  # See products/shared_prices.py.
    own_stock: tuple[bool | None] | None = None  # Of a hidden variant; see products/compact_form.py.
    request_digest: bytes = b""  # Of the last change, if it restated prices that its own edit then replaced.
    # Added with catalog format 7. It may be empty if all variants are equal; see products/compact_form.py.
    variant_rows: tuple[Variant, ...] = ()
    embedding_version: str = ""  # Names the model that computed `vector`.

    @property
    def has_variants(self) -> bool:
        return bool(self.variant_rows or self.format_6_variants)

    @property
    def has_listed_variant(self) -> bool:
        """If false, the item is stored only for its variants' return. An item without variants is its own."""
        return not self.variant_rows or any(each.is_listed for each in self.variant_rows)

    @property
    def variants(self) -> "tuple[CatalogItem, ...]":
        """The listed variants. Each call converts them."""
        return self.format_6_variants or tuple(
            each.create_item() for each in self.variant_rows if each.is_listed
        )

    @property
    def removed_skus(self) -> set[str]:
        removed = (each for each in self.variant_rows if Unlisting.REMOVAL in each.unlisted_by)
        return {sku for each in removed for sku in each.skus}

    @property
    def has_implied_regions(self) -> bool:
        """Whether `regions` only follows from the regions of its rows."""
        return "regions" in self.implied_fields

    @property
    def is_listed(self) -> bool:
        """Whether the item is available by default or in some region."""
        return self.is_offer_available() or any(map(self.is_offer_available, self.offers))

    @property
    def needs_format_6(self) -> bool:
        has_marks = self.has_derived_sale or self.implied_fields or self.row_fields or self.shared_prices
        has_marked_offer = any(
            each.has_derived_sale or each.is_sold_out or each.own_stock for each in self.offers
        )
        return bool(
            has_marks or has_marked_offer or self.own_stock or self.has_variants or self.variant_period
        )

    @property
    def needs_format_7(self) -> bool:
        return bool(self.variant_rows or self.embedding_version)

    def is_offer_available(self, offer: Offer = DEFAULT_OFFER) -> bool:
        has_expired = self.passed_expiration_date and any(
            date and date <= self.passed_expiration_date
            for date in (self.expiration_date, offer.expiration_date)
        )
        is_in_stock = self.available if offer.available is None else offer.available
        return is_in_stock and not (self.is_recalled or has_expired)

    def list_expiration_dates(self) -> list[int]:
        dates = (
            [offer.expiration_date for offer in self.offers if offer.expiration_date] if self.offers else []
        )
        return [*dates, self.expiration_date] if self.expiration_date else dates

    def list_variant_names(self) -> set[str]:
        """Return the identifiers of the stored variants, also of the unlisted ones."""
        return {name for each in self.variant_rows or self.format_6_variants for name in each.skus}

    def resolve_offer(self, region: str) -> Offer:
        """Return the offer that applies in `region`, with the item's own values filled in."""
        return self.complete_offer(self.get_offer(region))

    def complete_offer(self, regional: Offer) -> Offer:
        region = regional.region
        sale = regional if regional.price or regional.sale_price else self
        if self.variant_period and self.sale_price and regional.sale_price and not regional.price:
            sale = _choose_next_sale(self, regional, self.variant_period[0])
        price = regional.price or self.price
        if price and sale.sale_price and float(sale.sale_price) >= float(price):
            sale = Offer(region)  # A partial update has lowered the regular price.
        return Offer(
            region,
            price,
            regional.currency or self.currency,
            sale.sale_price,
            sale.sale_start,
            sale.sale_end,
            self.is_offer_available(regional) and (not self.regions or region in self.regions),
            has_derived_sale=sale.has_derived_sale,
        )


def _choose_next_sale(item: CatalogItem, regional: Offer, unix_time: int) -> CatalogItem | Offer:
    """Return the sale that applies first from `unix_time` on. Between its dates, the regional one does."""
    start, item_end = regional.sale_start or 0, item.sale_end or math.inf
    if (regional.sale_end or math.inf) <= unix_time:
        return item
    if max(unix_time, item.sale_start or 0) >= min(start, item_end):
        return regional
    if start < item_end and float(item.sale_price) < float(regional.sale_price):
        return replace(item, sale_end=start)  # An offline device must not keep the lower price.
    return item


def get_current_price(offer: CatalogItem | Offer, unix_time: float) -> str:
    is_on_sale = (
        offer.sale_price
        and (offer.sale_start or 0) <= unix_time < (offer.sale_end or math.inf)
        and float(offer.sale_price) < float(offer.price or math.inf)
    )
    return offer.sale_price if is_on_sale else offer.price


class ItemDescription(msgspec.Struct, frozen=True, gc=False):
    """The fields of a stored CatalogItem that determine a feature space. Decoding skips the others."""

    item_id: str
    title: str = ""
    category: str = ""
    brand: str = ""
    price: str = ""
    vector: bytes = b""
    embedding_version: str = ""


DescribedItem = CatalogItem | ItemDescription
