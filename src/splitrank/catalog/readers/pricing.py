"""Turning the price texts of a listing into a regular price, a sale and a currency."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from decimal import Decimal
from functools import cache
from operator import attrgetter
from typing import TypeVar

from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem, Offer
from splitrank.catalog.readers.listings import (
    Exclusion,
    Listing,
    PriceAdjustment,
    RegionalListing,
)
from splitrank.catalog.validation import MAX_SALE_TIME, clean_price
from splitrank.tables.currencies import Currencies, find_currencies, get_currency_code, round_amount
from splitrank.tables.prices import (
    Price,
    PriceText,
    is_ambiguous_price,
    is_unknown_price,
    may_have_ambiguous_price,
    parse_currency_prices,
    unmark_number,
)

_Priced = TypeVar("_Priced", CatalogItem, Offer)

_get_region = attrgetter("region")


@dataclass(slots=True)
class PriceEvidence:
    """What some prices of a file tell about its other prices, and what they depend on themselves."""

    separators: dict[Currencies, set[str]] = field(default_factory=dict)
    currencies: dict[str, Currencies] = field(
        default_factory=dict
    )  # By region; empty if its prices disagree.
    regions: set[str] = field(default_factory=set)  # Of the prices that were read by this evidence.
    has_ambiguous_price: bool = False  # Likewise.

    def add_currencies(self, region: str, currencies: Currencies) -> None:
        self.currencies[region] = self.currencies.get(region, currencies) & currencies

    def add_evidence(self, other: "PriceEvidence") -> None:
        for currencies, separators in other.separators.items():
            self.separators.setdefault(currencies, set()).update(separators)
        for region, currencies in other.currencies.items():
            self.add_currencies(region, currencies)

    def is_outdated(self, whole: "PriceEvidence") -> bool:
        """Whether its prices may read differently by `whole`, which includes it."""
        return (self.has_ambiguous_price and self.separators != whole.separators) or any(
            self.currencies.get(region) != whole.currencies.get(region) for region in self.regions
        )


class PriceTable:
    """A file's prices, which decide together on the decimal separator.

    Call `add_listing` for each listing, then `parse_texts`, and then `create_item`.
    """

    def __init__(
        self, decimal_separator: str | None, default_currencies: Mapping[str, str], evidence: PriceEvidence
    ) -> None:
        """`evidence` is that of the file's other parts, and gets that of this one."""
        self._evidence = evidence
        self._decimal_separator = decimal_separator
        self._default_currencies = default_currencies
        # The first line of each text, by region, currency cell and whether an invalid text is an error.
        self._first_lines: dict[tuple[str, str, bool], dict[str, int]] = defaultdict(lambda: {"": 0})
        self._default_lines = self._first_lines["", "", True]
        self._unlisted_texts: dict[tuple[str, str], set[str]] = defaultdict(set)  # They decide nothing.
        self._is_plain = True  # Whether every available listing has one price, in normal form.
        self._prices: dict[tuple[str, str], dict[str, Price]] = defaultdict(
            dict
        )  # By region and currency cell.
        self._shared_currencies = evidence.currencies
        self._find_candidates = cache(self._intersect_currencies)
        self._choose_plain_currency = cache(self._find_plain_currency)
        self.invalid_lines: dict[
            str, int
        ] = {}  # The first line of each sold-out row's text that is no price.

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
        elif listing.is_variant and listing.identifiers:
            for region, source, texts in _list_price_texts(listing):
                self._unlisted_texts[region, source.currency].update(texts)

    def _add_texts(
        self, line_number: int, region: str, offer: CatalogItem | Offer, compare_at: str, is_available: bool
    ) -> None:
        first_lines = self._first_lines[region, offer.currency, is_available]
        first_lines.setdefault(offer.price, line_number)
        if offer.sale_price or compare_at:
            first_lines.setdefault(offer.sale_price, line_number)
            first_lines.setdefault(compare_at, line_number)

    def parse_texts(self) -> None:
        """Regions whose currency is implied alike share their parsed texts."""
        grouped_lines: dict[tuple[Currencies, bool], dict[str, int]] = defaultdict(dict)
        for (region, cell, is_available), first_lines in self._first_lines.items():
            grouped_lines[self._find_implied_currencies(region, cell), is_available] |= first_lines
        merged_lines: dict[bool, dict[PriceText, int]] = {True: {}, False: {}}
        for (currencies, is_available), first_lines in grouped_lines.items():
            merged_lines[is_available] |= {(text, currencies): line for text, line in first_lines.items()}
        for key, line in merged_lines[False].items():
            if is_ambiguous_price(key[0]):
                merged_lines[True].setdefault(key, line)
        unlisted_lines = {
            (text, self._find_implied_currencies(*key)): 0
            for key, texts in self._unlisted_texts.items()
            for text in texts
        }
        optional_lines = unlisted_lines | merged_lines[False]
        evidence, texts_of_part = self._evidence, {text for text, _ in (*merged_lines[True], *optional_lines)}
        evidence.regions.update(
            [key[0] for key in self._first_lines], [key[0] for key in self._unlisted_texts]
        )
        evidence.has_ambiguous_price = may_have_ambiguous_price(texts_of_part)
        prices = parse_currency_prices(
            merged_lines[True], self._decimal_separator, optional_lines, evidence.separators
        )
        for key, line in merged_lines[False].items():
            if not (prices[key].number or is_unknown_price(key[0])):
                self.invalid_lines.setdefault(unmark_number(key[0]), line)
        by_text: dict[Currencies, dict[str, Price]] = defaultdict(dict)
        for (text, currencies), price in prices.items():
            by_text[currencies][text] = price
        for region, cell in (*(key[:2] for key in self._first_lines), *self._unlisted_texts):
            self._prices[region, cell] = by_text[self._find_implied_currencies(region, cell)]
        named_texts = {text for (text, _), price in prices.items() if price.currencies}
        for (region, cell, _), first_lines in self._first_lines.items():
            named = {self._prices[region, cell][text].currencies for text in first_lines.keys() & named_texts}
            for currencies in filter(None, {find_currencies(cell), *named}):
                evidence.add_currencies(region, currencies)
        for region, code in self._default_currencies.items():
            self._shared_currencies[region] = frozenset([code])
        if self._shared_currencies or any(price.number != text for (text, _), price in prices.items()):
            self._is_plain = False

    def _find_implied_currencies(self, region: str, cell: str) -> Currencies:
        return find_currencies(cell or self._default_currencies.get(region, ""))

    def list_currency_candidates(
        self, offer: CatalogItem | Offer, region: str, compare_at: str
    ) -> Currencies:
        """Return the currencies that the texts of `offer` can mean; none if they name no currency."""
        if not self._shared_currencies:
            return frozenset()
        prices = self._prices[region, offer.currency]
        return self._find_candidates(
            region,
            offer.currency,
            prices[offer.price].currencies,
            prices[offer.sale_price].currencies,
            prices[compare_at].currencies,
        )

    def _intersect_currencies(self, region: str, cell: str, *named: Currencies) -> Currencies:
        stated = [each for each in (find_currencies(cell), *named) if each]
        candidates = frozenset.intersection(*stated) if stated else frozenset()
        if stated and not candidates:
            raise CatalogError("the price, the sale price and the currency name different currencies")
        default_code = self._default_currencies.get(region)
        if not default_code or get_currency_code(candidates):
            return candidates
        if candidates and default_code not in candidates:
            raise CatalogError(
                f"the price has no currency code, and its symbol does not mean {default_code}; add the code"
            )
        return frozenset([default_code])

    def has_invalid_text(self, offer: CatalogItem | Offer, compare_at: str) -> bool:
        return not self.invalid_lines.keys().isdisjoint((offer.price, offer.sale_price, compare_at))

    def create_item(self, listing: Listing) -> CatalogItem:
        return listing.item if self._is_plain and listing.exclusion is None else self._resolve_item(listing)

    def create_unlisted_item(self, listing: Listing) -> CatalogItem | None:
        """Return None if a price of `listing` is invalid, which an unpublished row's may be."""
        for region, source, texts in _list_price_texts(listing):
            prices = self._prices[region, source.currency]
            if not all(text in prices and (prices[text].number or is_unknown_price(text)) for text in texts):
                return None
        try:
            self.list_currency_candidates(listing.item, "", listing.compare_at_price)
            for each in listing.regional_listings:
                self.list_currency_candidates(each.offer, each.offer.region, each.compare_at_price)
            return self._resolve_item(listing)
        except CatalogError:
            return None

    def _resolve_item(self, listing: Listing) -> CatalogItem:
        try:
            item = self._resolve_prices(listing.item, "", listing.compare_at_price, listing.adjustment)
            if listing.exclusion is None and not listing.regional_listings:
                return item
            offers = sorted(
                filter(None, map(self._resolve_offer, listing.regional_listings)), key=_get_region
            )
        except CatalogError as error:
            raise CatalogError(f"line {listing.line_number}: {error}") from None
        return replace(item, available=listing.exclusion is None, offers=tuple(offers))

    def _resolve_offer(self, listing: RegionalListing) -> Offer | None:
        offer = listing.offer
        price = self._prices[offer.region, offer.currency][offer.price]
        if price.number and not (offer.sale_price or listing.compare_at_price):  # The common case.
            currency = self._choose_plain_currency(offer.region, offer.currency, price.currencies)
            return replace(offer, price=price.number, currency=currency)
        offer = self._resolve_prices(offer, offer.region, listing.compare_at_price, None)
        return None if offer == Offer(offer.region) else offer

    def _resolve_prices(
        self, offer: _Priced, region: str, compare_at: str, adjustment: PriceAdjustment | None
    ) -> _Priced:
        prices = self._prices[region, offer.currency]
        price, compare_at_text = prices[offer.price].number, compare_at
        if not (offer.sale_price or compare_at or adjustment or self._shared_currencies):
            return offer if price == offer.price else replace(offer, price=price)
        sale_price, compare_at = prices[offer.sale_price].number, prices[compare_at].number
        start, end = offer.sale_start, offer.sale_end
        has_derived_sale = False
        if adjustment and price:
            code = get_currency_code(self.list_currency_candidates(offer, region, compare_at_text))
            price, sale_price = _adjust_price(price, adjustment, code)
            has_derived_sale = bool(sale_price)
        if price and compare_at and float(compare_at) > float(price) > 0:
            if not 0 < float(sale_price or 0) <= float(price):
                sale_price = price
                start, end = (None, None) if offer.sale_price else (start, end)
            if float(sale_price) == float(price):
                price, has_derived_sale = compare_at, not (start or end)
        if sale_price or offer.sale_price:
            is_valid = (start or 0) < (end or MAX_SALE_TIME) and 0 < float(sale_price or 0) < float(
                price or "inf"
            )
            if not is_valid:
                sale_price, start, end, has_derived_sale = "", None, None, False
        currency = ""
        if price or (not region and (sale_price or offer.currency)):
            currency = self._choose_currency(
                region, self.list_currency_candidates(offer, region, compare_at_text)
            )
        return replace(
            offer,
            price=price,
            currency=currency,
            sale_price=sale_price,
            sale_start=start,
            sale_end=end,
            has_derived_sale=has_derived_sale,
        )

    def _find_plain_currency(self, region: str, cell: str, named: Currencies) -> str:
        if not self._shared_currencies:
            return cell
        return self._choose_currency(region, self._find_candidates(region, cell, named))

    def _choose_currency(self, region: str, candidates: Currencies) -> str:
        """Other rows can make a price ambiguous, but never give it a currency."""
        shared = self._shared_currencies.get(region)
        if (code := get_currency_code(candidates)) or shared is None:
            return code
        # An offer without a currency is displayed in the item's.
        if (candidates and not candidates & shared) or self._shared_currencies.get("", shared) != shared:
            raise CatalogError(
                "the price has no currency code, and other prices are in another currency;"
                f" add the code, or pass --currency {region and region + '='}CODE"
            )
        return ""


def _list_price_texts(listing: Listing) -> list[tuple[str, CatalogItem | Offer, tuple[str, ...]]]:
    """Return the region, the offer and the amounts of each of the prices of `listing`."""
    sources: list[tuple[str, CatalogItem | Offer, str]] = [("", listing.item, listing.compare_at_price)]
    sources += [(each.offer.region, each.offer, each.compare_at_price) for each in listing.regional_listings]
    return [(region, each, (each.price, each.sale_price, text)) for region, each, text in sources]


def _adjust_price(price: str, adjustment: PriceAdjustment, currency: str) -> tuple[str, str]:
    """Return the regular price and the sale price."""
    regular_price = Decimal(price) + adjustment.surcharge
    clean_price("the sum of price and surcharge", f"{regular_price:f}")
    discount = adjustment.discount_amount + regular_price * adjustment.discount_percent / 100
    sale_price = round_amount(regular_price - discount, currency)
    if discount and Decimal(sale_price) <= 0:
        return "0", ""
    return f"{regular_price:f}", sale_price if discount else ""
