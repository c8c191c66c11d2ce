"""Prices as shops write them: `1.299,00 €`, `$1,299.00`, `15.00 USD`, `CHF 1'299.-`."""

import re
import unicodedata
from collections.abc import Iterable, Mapping
from decimal import Decimal
from typing import NamedTuple

from splitrank.tables.currencies import Currencies, find_currencies
from splitrank.tables.delimited import TableError

_MAX_PRICE_CHARACTERS = 48
_MAX_WHOLE_DIGITS = 12
_MAX_FRACTION_DIGITS = 6
_PRICE = re.compile(r"([^0-9]*?) ?((?:(?<![^\W\d])[.,])?[0-9](?:[0-9.,' ]*[0-9])?)(?:[.,]-{1,2})? ?([^0-9]*)")
_GROUPED_DIGITS = re.compile(r"[1-9][0-9]{0,2}(?:([.,' ])[0-9]{3}(?:\1[0-9]{3})*|(?:,[0-9]{2})+,[0-9]{3})")
_AMBIGUOUS_NUMBER = re.compile(r"[1-9][0-9]{0,2}[.,][0-9]{3}")
_SCIENTIFIC_NOTATION = re.compile(r"[0-9](\.[0-9]{1,17})?[Ee][-+][0-9]{2}")
# The currencies with 0 and with 3 decimals in ISO 4217.
_WHOLE_CURRENCIES = frozenset("BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX VND VUV XAF XOF XPF".split())  # noqa: SIM905
_THOUSANDTH_CURRENCIES = frozenset({"BHD", "IQD", "JOD", "KWD", "LYD", "OMR", "TND"})
_NUMBER_MARK = "0" * 24
_UNKNOWN_PRICES = frozenset({"", "-", "n/a", "na", "null", "none"})


class Price(NamedTuple):
    number: str = ""  # A plain decimal number; empty if unknown.
    currencies: Currencies = frozenset()  # Those that the text's code or symbol can mean.


PriceText = tuple[str, Currencies]  # With the currencies that a column or an option gives it, if any.


def mark_number(text: str) -> str:
    """Return the text of a typed number, whose point is decimal whatever the options and other prices.

    The mark is a run of zeros, so the text keeps its value and `unmark_number` can restore its cents.
    """
    return text + _NUMBER_MARK if "." in text and "E" not in text else text


def unmark_number(text: str) -> str:
    return text.removesuffix(_NUMBER_MARK) if "." in text else text


def parse_prices(first_lines: Mapping[str, int], decimal_separator: str | None) -> dict[str, Price]:
    """As `parse_currency_prices`, for texts that have no currency beside them."""
    lines = {(text, Currencies()): line_number for text, line_number in first_lines.items()}
    return {text: price for (text, _), price in parse_currency_prices(lines, decimal_separator).items()}


def parse_currency_prices(
    first_lines: Mapping[PriceText, int],
    decimal_separator: str | None,
    optional_lines: Mapping[PriceText, int] = {},
    observed_separators: dict[Currencies, set[str]] | None = None,
) -> dict[PriceText, Price]:
    """Return the price of each text in `first_lines`, which gives its line number.

    `1.299` and `1,299` are read as `_choose_separator` says, or refused. A text of `optional_lines` is read
    in the same way, but gives an unknown price instead of an error. `observed_separators` has the decimal
    separators of the file's other prices, and gets those of these.
    """
    if decimal_separator not in (None, ".", ","):
        raise TableError(f"decimal_separator must be '.' or ',', got {decimal_separator!r}")
    prices, ambiguous_numbers = dict.fromkeys(optional_lines, Price()), {}
    observed_separators = {} if observed_separators is None else observed_separators
    for key, line_number in [*first_lines.items(), *optional_lines.items()]:
        text, implied_currencies = key
        if is_unknown_price(text):
            prices[key] = Price()
            continue
        try:
            number, currencies = _split_currency(text)
            if (typed_number := unmark_number(number)) != number:
                prices[key] = Price(_format_number(typed_number, "."), currencies)
                continue
            known_currencies = currencies & implied_currencies or currencies or implied_currencies
            if _AMBIGUOUS_NUMBER.fullmatch(number):
                ambiguous_numbers[key] = number, currencies, known_currencies
                continue
            separator = decimal_separator or _infer_decimal_separator(number)
            prices[key] = Price(_format_number(number, separator), currencies)
        except TableError as error:
            if key not in first_lines:
                continue
            raise TableError(f"line {line_number}: price {unmark_number(text)[:60]!r} {error}") from None
        if key in first_lines and ("." in number or "," in number):
            observed_separators.setdefault(known_currencies, set()).add(separator)
    for key, (number, currencies, known_currencies) in ambiguous_numbers.items():
        if separator := _choose_separator(number, known_currencies, decimal_separator, observed_separators):
            prices[key] = Price(_format_number(number, separator), currencies)
        elif key in first_lines:
            raise TableError(
                f"line {first_lines[key]}: price {key[0]!r} is ambiguous: it has a thousands separator or"
                " three decimals; pass --decimal-separator . or --decimal-separator ,"
            )
    return prices


def is_unknown_price(text: str) -> bool:
    return text.strip().casefold() in _UNKNOWN_PRICES


def is_ambiguous_price(text: str) -> bool:
    try:
        return bool(_AMBIGUOUS_NUMBER.fullmatch(_split_currency(text)[0]))
    except TableError:
        return False


def may_have_ambiguous_price(texts: Iterable[str]) -> bool:
    """A quick test, which is true whenever `is_ambiguous_price` is for one of `texts`."""
    return bool(re.search(r"[.,]\d{3}(?!\d)", unicodedata.normalize("NFKC", "\n".join(texts))))


def _choose_separator(
    number: str,
    currencies: Currencies,
    decimal_separator: str | None,
    observed: Mapping[Currencies, set[str]],
) -> str:
    """Return the decimal separator of a `number` such as `1.299`, or "" if it is ambiguous.

    It is `decimal_separator`, or the one on which the other prices in `currencies` agree. A file may have
    each currency in its own notation, so the prices in other currencies never give a number three decimals.
    """
    other_separator = "." if "," in number else ","
    separators = set().union(
        *(observed[each] for each in observed if each & currencies or not (each and currencies))
    )
    separators = {decimal_separator} if decimal_separator else separators
    if currencies and currencies <= _WHOLE_CURRENCIES:
        is_padded = number.endswith(".000") and separators == {"."} and "." in observed.get(currencies, ())
        return "." if is_padded else other_separator  # A database column may have three decimals.
    if not separators and set().union(*observed.values()) == {other_separator}:
        return "" if currencies <= _THOUSANDTH_CURRENCIES else other_separator
    return separators.pop() if len(separators) == 1 else ""


def _split_currency(text: str) -> tuple[str, Currencies]:
    normalized = unicodedata.normalize("NFKC", text).replace("\N{RIGHT SINGLE QUOTATION MARK}", "'").strip()
    if _SCIENTIFIC_NOTATION.fullmatch(normalized):  # Padded, so that its point is never ambiguous.
        return f"{Decimal(normalized):.{_MAX_FRACTION_DIGITS + 1}f}", frozenset()
    match = _PRICE.fullmatch(normalized) if len(unmark_number(normalized)) <= _MAX_PRICE_CHARACTERS else None
    candidates = [find_currencies(word) for word in f"{match[1]} {match[3]}".split()] if match else []
    currencies = frozenset.intersection(*candidates) if candidates else frozenset()
    if not match or (candidates and not currencies):
        raise TableError("is not one non-negative number with an optional currency")
    if match[3].strip() == "\N{CENT SIGN}":
        raise TableError("is in cents; write it in the main unit of its currency")
    return match[2], currencies


def _infer_decimal_separator(number: str) -> str:
    last, other = (",", ".") if number.rfind(",") > number.rfind(".") else (".", ",")
    return other if number.count(last) > 1 else last


def _format_number(number: str, decimal_separator: str) -> str:
    whole, _, fraction = number.partition(decimal_separator)
    is_whole_valid = not whole or whole.isdigit() or _GROUPED_DIGITS.fullmatch(whole)
    if not is_whole_valid or (fraction and not fraction.isdigit()):
        raise TableError(f"is not a number with the decimal separator {decimal_separator!r}")
    whole = re.sub(r"[^0-9]", "", whole).lstrip("0") or "0"
    if len(whole) > _MAX_WHOLE_DIGITS:
        raise TableError(f"has more than {_MAX_WHOLE_DIGITS} digits before the decimal separator")
    if len(fraction) > _MAX_FRACTION_DIGITS:  # Binary floating-point residue, as in 19.989999999999998.
        return f"{float(f'{whole}.{fraction}'):.{_MAX_FRACTION_DIGITS}f}".rstrip("0").rstrip(".")
    return f"{whole}.{fraction}" if fraction else whole
