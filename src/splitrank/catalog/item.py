"""One product, as the readers produce it and the index consumes it."""

import math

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


DEFAULT_OFFER = Offer("")
SALE_DATES = ("sale_start", "sale_end")
SALE_FIELDS = ("sale_price", *SALE_DATES)
PRICE_FIELDS = ("price", "currency", *SALE_FIELDS, "has_derived_sale")
# Of CatalogItem and Offer. They are not part of an upsert.
INTERNAL_FIELDS = (
    "passed_expiration_date", "has_derived_sale", "variants", "variant_period", "implied_fields",
    "row_fields", "is_sold_out", "shared_prices", "own_stock", "request_digest", "unlisted_variants",
    "unlisted_by",
)  # fmt: skip


class CatalogItem(msgspec.Struct, frozen=True, gc=False, omit_defaults=True, forbid_unknown_fields=True):
    """Text fields hold no control characters; an empty one is unknown."""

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
    # Each has offer fields, `regions`, and its identifiers in `skus`. The item has the cheapest one's prices.
    variants: "tuple[CatalogItem, ...]" = ()
    # Unix times between which that choice holds, and that between the item's sale and a regional one; 0 is
    # unbounded. An equal tuple would not count as the default, and so be encoded, which 0.3.0 refuses.
    variant_period: tuple[int, int] | None = None
    implied_fields: tuple[str, ...] = ()  # Those with a value from a fallback, which another may replace.
    # Reader fields that the last import's rows had without a column. The next import counts them as columns.
    # It also has the marks of parent_fields.py.
    row_fields: tuple[str, ...] = ()
    shared_prices: tuple[tuple[str, str], ...] = ()  # Field names and regions; see shared_prices.py.
    own_stock: tuple[bool | None] | None = None  # A variant's `available` before it took its product's.
    request_digest: bytes = b""  # Of the last change, if it restated prices that its own edit then replaced.
    # The remaining fields were added with catalog format 7. See unlisted_variants.py.
    unlisted_variants: "tuple[CatalogItem, ...]" = ()
    unlisted_by: tuple[
        str, ...
    ] = ()  # Of such a variant: the status fields that unlist it, such as `published`.

    @property
    def is_listed(self) -> bool:
        """Whether the item is available by default or in some region."""
        return self.is_offer_available() or any(map(self.is_offer_available, self.offers))

    @property
    def needs_format_6(self) -> bool:
        has_marks = self.has_derived_sale or self.implied_fields or self.row_fields or self.shared_prices
        has_marked_offer = any(offer.has_derived_sale or offer.is_sold_out for offer in self.offers)
        return bool(has_marks or has_marked_offer or self.variants or self.variant_period)

    @property
    def needs_format_7(self) -> bool:
        return bool(self.unlisted_variants)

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

    def get_offer(self, region: str) -> Offer:
        """Return the exceptions for `region`, which may be none."""
        return next((offer for offer in self.offers if offer.region == region), None) or Offer(region)

    def resolve_offer(self, region: str) -> Offer:
        """Return the offer that applies in `region`, with the item's own values filled in."""
        regional = self.get_offer(region)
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
