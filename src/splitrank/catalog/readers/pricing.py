"""Turning the price texts of a listing into a regular price, a sale and a currency."""

from collections import defaultdict
from collections.abc import Mapping
from decimal import ROUND_HALF_UP, Decimal
from typing import TypeVar

from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem, Offer
from splitrank.catalog.patches import check_sale_currency
from splitrank.catalog.readers.listings import Exclusion, Listing, PriceAdjustment
from splitrank.catalog.validation import MAX_SALE_TIME, clean_price
from splitrank.tables.currencies import Currencies, find_currencies, get_currency_code
from splitrank.tables.prices import Price, parse_prices

_Priced = TypeVar("_Priced", CatalogItem, Offer)


def get_current_price(offer: CatalogItem | Offer, unix_time: float) -> str:
    is_on_sale = offer.sale_price and (offer.sale_start or 0) <= unix_time < (offer.sale_end or MAX_SALE_TIME)
    return offer.sale_price if is_on_sale else offer.price


class PriceTable:
    """A file's prices, which decide together on the decimal separator and on a missing currency.

    Call `add_listing` for each listing, then `parse_texts`, and then `create_item`.
    """

    def __init__(self, decimal_separator: str | None, default_currencies: Mapping[str, str]) -> None:
        self._decimal_separator = decimal_separator
        self._default_currencies = default_currencies
        # The first line of each text, by region and by whether an invalid text is an error.
        self._first_lines: dict[tuple[str, bool], dict[str, int]] = defaultdict(dict)
        self._default_lines = self._first_lines["", True] = {"": 0}
        self._currency_cells: set[tuple[str, str]] = set()  # With their region.
        self._is_plain = True  # Whether every available listing has one price, in normal form.
        self._prices: dict[str, Price] = {}
        self._shared_currencies: dict[str, Currencies] = {}  # By region; empty if its prices disagree.
        self._currency_codes: dict[tuple[object, ...], str] = {}

    def add_listing(self, listing: Listing) -> None:
        item, line_number = listing.item, listing.line_number
        has_one_text = not (
            item.sale_price
            or item.currency
            or listing.compare_at_price
            or listing.regional_listings
            or listing.adjustment
        )
        if has_one_text and listing.exclusion is None:  # The common case.
            self._default_lines.setdefault(item.price, line_number)
        elif listing.exclusion is None or listing.exclusion is Exclusion.OUT_OF_STOCK:
            self._is_plain &= has_one_text
            self._add_texts(line_number, "", item, listing.compare_at_price, not listing.exclusion)
            for regional in listing.regional_listings:
                offer = regional.offer
                is_available = offer.available is not False
                self._add_texts(line_number, offer.region, offer, regional.compare_at_price, is_available)

    def _add_texts(
        self, line_number: int, region: str, offer: CatalogItem | Offer, compare_at: str, is_available: bool
    ) -> None:
        first_lines = self._first_lines[region, is_available]
        first_lines.setdefault(offer.price, line_number)
        first_lines.setdefault(offer.sale_price, line_number)
        first_lines.setdefault(compare_at, line_number)
        if offer.currency:
            self._currency_cells.add((region, offer.currency))

    def parse_texts(self) -> None:
        merged_lines: dict[bool, dict[str, int]] = {True: {}, False: {}}
        for (_, is_available), first_lines in self._first_lines.items():
            merged_lines[is_available] |= first_lines
        self._prices = parse_prices(merged_lines[True], self._decimal_separator, merged_lines[False])
        observed = {(region, find_currencies(cell)) for region, cell in self._currency_cells} | {
            (region, self._prices[text].currencies)
            for (region, _), first_lines in self._first_lines.items()
            for text in first_lines
        }
        for region, currencies in observed:
            if currencies:
                self._shared_currencies[region] = self._shared_currencies.get(region, currencies) & currencies
        for region, code in self._default_currencies.items():
            self._shared_currencies[region] = frozenset([code])
        if self._shared_currencies or any(price.number != text for text, price in self._prices.items()):
            self._is_plain = False

    def create_item(self, listing: Listing) -> CatalogItem:
        if self._is_plain and listing.exclusion is None:
            return listing.item
        try:
            item = self._resolve_prices(listing.item, "", listing.compare_at_price, listing.adjustment)
            if listing.exclusion is None and not listing.regional_listings:
                return item
            offers = [
                self._resolve_prices(regional.offer, regional.offer.region, regional.compare_at_price, None)
                for regional in sorted(listing.regional_listings, key=lambda regional: regional.offer.region)
            ]
            offers = [_inherit_currency(offer, item) for offer in offers]
        except CatalogError as error:
            raise CatalogError(f"line {listing.line_number}: {error}") from None
        offers = [offer for offer in offers if offer != Offer(offer.region)]
        return replace(item, available=listing.exclusion is None, offers=tuple(offers))

    def _resolve_prices(
        self, offer: _Priced, region: str, compare_at: str, adjustment: PriceAdjustment | None
    ) -> _Priced:
        price, currencies = self._prices[offer.price]
        if not (offer.sale_price or compare_at or adjustment or self._shared_currencies):
            return offer if price == offer.price else replace(offer, price=price)
        sale_price, sale_currencies = self._prices[offer.sale_price]
        compare_at, compare_at_currencies = self._prices[compare_at]
        start, end = offer.sale_start, offer.sale_end
        if adjustment and price:
            price, sale_price = _adjust_price(price, adjustment)
        if price and compare_at and float(compare_at) > float(price) > 0:
            if not 0 < float(sale_price or 0) <= float(price):
                sale_price, start, end = price, None, None
            if float(sale_price) == float(price):
                price = compare_at
        if sale_price:
            start, end = max(start or 0, 0), MAX_SALE_TIME if end is None else min(end, MAX_SALE_TIME)
            if start >= end or not 0 < float(sale_price) < float(price or "inf"):
                sale_price = ""
        currency = ""
        if (
            price
            or (sale_price and (sale_currencies or offer.currency or region in self._default_currencies))
            or (not region and (sale_price or offer.currency))
        ):
            key = (region, offer.currency, currencies, sale_currencies, compare_at_currencies)
            if key not in self._currency_codes:
                self._currency_codes[key] = self._choose_currency(*key)
            currency = self._currency_codes[key]
        return replace(
            offer,
            price=price,
            currency=currency,
            sale_price=sale_price,
            sale_start=start if sale_price and start else None,
            sale_end=end if sale_price and end != MAX_SALE_TIME else None,
        )

    def _choose_currency(self, region: str, cell: str, *price_currencies: Currencies) -> str:
        stated = [currencies for currencies in (find_currencies(cell), *price_currencies) if currencies]
        candidates = frozenset.intersection(*stated) if stated else None
        if candidates is not None and not candidates:
            raise CatalogError("the price, the sale price and the currency name different currencies")
        if candidates and (code := get_currency_code(candidates)):
            return code
        if (shared := self._shared_currencies.get(region)) is None:
            return ""
        candidates = shared & (candidates or shared)
        code = get_currency_code(candidates)
        # An offer without a currency would be displayed in the item's.
        if not candidates or (region and not code and self._shared_currencies.get("", shared) != shared):
            raise CatalogError(
                "the price has no currency code, and other prices are in another currency;"
                f" add the code, or pass --currency {region and region + '='}CODE"
            )
        return code


def _inherit_currency(offer: Offer, item: CatalogItem) -> Offer:
    """A regional sale without a regional price reduces the item's price, and so must have its currency."""
    if offer.price or not (offer.currency and item.price):
        return offer
    check_sale_currency(item.item_id, offer.currency, item.currency)
    return replace(offer, currency="")


def _adjust_price(price: str, adjustment: PriceAdjustment) -> tuple[str, str]:
    """Return the regular price and the sale price."""
    regular_price = Decimal(price) + adjustment.surcharge
    clean_price("the sum of price and surcharge", f"{regular_price:f}")
    discount = adjustment.discount_amount + regular_price * adjustment.discount_percent / 100
    sale_price = (regular_price - discount).quantize(Decimal("0.01"), ROUND_HALF_UP)
    if discount and sale_price <= 0:
        return "0", ""
    return f"{regular_price:f}", f"{sale_price:f}" if discount else ""
