"""Cell values that several formats share."""

import re
from contextlib import suppress
from functools import lru_cache

import numpy as np

from splitrank.catalog.item import CatalogError
from splitrank.catalog.validation import (
    check_sales_rank,
    check_vector,
    clean_category,
    clean_regions,
    clean_text,
)
from splitrank.tables.currencies import find_currencies
from splitrank.tables.delimited import normalize_name
from splitrank.tables.prices import unmark_number
from splitrank.tables.rows import check_precision

_IN_STOCK_WORDS = (
    "instock available preorder presale backorder onbackorder limitedavailability lowstock buildtoorder"
    " availablefororder auflager verfügbar lieferbar vorbestellt"
)
_OUT_OF_STOCK_WORDS = (
    "outofstock soldout unavailable notavailable nichtauflager nichtverfügbar nichtlieferbar ausverkauft"
    " vergriffen"
)
_TRUE_WORDS = (
    "true yes y t x on wahr vrai verdadero ja active enabled published publish visible live continue"
    " public catalog catalogsearch unlimited aktiv"
)
_FALSE_WORDS = (
    "false no n f off falsch faux falso nein inactive disabled unpublished draft pending private archived"
    " unlisted hidden deleted deny discontinued staging search notvisibleindividually inaktiv entwurf"
)
_STOCK_FLAGS = dict.fromkeys(_IN_STOCK_WORDS.split(), True) | dict.fromkeys(
    _OUT_OF_STOCK_WORDS.split(), False
)
_FLAGS = _STOCK_FLAGS | dict.fromkeys(_TRUE_WORDS.split(), True) | dict.fromkeys(_FALSE_WORDS.split(), False)
# The category that WordPress, Shopify or Wix gives to a product that has none.
# fmt: off
_DEFAULT_CATEGORIES = frozenset(map(normalize_name, (
    "Uncategorized", "Uncategorised", "Unkategorisiert", "Nicht kategorisiert", "Non classé",
    "Sin categorizar", "Sin categoría", "Sem categoria", "Senza categoria", "Geen categorie",
    "Ongecategoriseerd", "Bez kategorii", "Nezařazené", "Okategoriserad", "Ukategoriseret", "Ukategorisert",
    "Без категории", "Без рубрики", "未分類", "未分类", "All Products",
)))
# fmt: on
_NUMBER = re.compile(r"'?([-+]?[0-9]+(?:[.,'\s][0-9]+)*)")  # Exports put an apostrophe before a minus sign.
_GROUPED_INTEGER = re.compile(r"([0-9]{1,3}(?:[.,'\s][0-9]{3})+|[0-9]{1,12})(?:[.,]0{1,2})?")
_REGION = re.compile(r"""[^\s,;|"'\[\]{}()]+""")  # A list may be a JSON or PostgreSQL array.
_PERCENTILE = re.compile(r"[0-9]{1,2}([.,][0-9]+)?|100([.,]0+)?")
_NOMINAL_ITEM_COUNT = 100_000  # A fixed scale, so that a partial file gives the same ranks as a whole one.


def parse_item_id(text: str, field: str = "item_id") -> str:
    item_id = clean_text("item_id", text)
    if not item_id:
        raise CatalogError(f"{field} is empty")
    return check_precision(field, item_id)


@lru_cache(maxsize=1 << 12)
def parse_flag(field: str, text: str) -> bool | None:
    """Read a yes or no word, a status or a quantity (true if positive). Return None for a blank cell."""
    if not text.strip():
        return None
    if match := _NUMBER.fullmatch(text.strip().replace("\N{MINUS SIGN}", "-")):
        return not match[1].startswith("-") and any(digit in "123456789" for digit in match[1])
    flag = _FLAGS.get(normalize_name(text))
    if flag is None:
        raise CatalogError(
            f"{field} must be true, false, a status or a quantity, got {text[:40]!r};"
            f" pass --column {field}= to ignore the column"
        )
    return flag


def is_false_flag(text: str) -> bool:
    """For a cell of an unpublished row, which may hold anything."""
    with suppress(CatalogError):
        return parse_flag("", text) is False
    return False


def parse_stock_word(text: str) -> bool | None:
    """Return None unless `text` is about stock, as "sold out" is."""
    return _STOCK_FLAGS.get(normalize_name(text))


def is_false_word(text: str) -> bool:
    return _FLAGS.get(normalize_name(text)) is False


@lru_cache(maxsize=1 << 14)
def choose_category(*texts: str) -> str:
    """Return the first of `texts` that names a category."""
    categories = (clean_category(text) for text in texts)
    return next((name for name in categories if name and normalize_name(name) not in _DEFAULT_CATEGORIES), "")


def _parse_integer(text: str) -> int | None:
    if len(text) < 10 and text.isdecimal():
        return int(text)
    if (number := unmark_number(text)) != text:
        return int(number.partition(".")[0]) if re.fullmatch(r"[0-9]{1,12}\.0*", number) else None
    if len(text) < 32 and (match := _GROUPED_INTEGER.fullmatch(text.strip())):
        return int(re.sub(r"\D", "", match[1]))
    return None


def parse_sales_rank(text: str) -> int | None:
    if not text.strip():
        return None
    if (sales_rank := _parse_integer(text)) is None:
        raise CatalogError(f"sales_rank must be a positive integer, got {unmark_number(text)[:40]!r}")
    return check_sales_rank(sales_rank)


def convert_percentile(text: str) -> int | None:
    """Return a nominal sales rank for Google Merchant's `popularity_rank`, whose best value is 100."""
    if not text.strip():
        return None
    if not _PERCENTILE.fullmatch(text.strip()):
        raise CatalogError(
            f"popularity_rank must be from 0 to 100, got {text[:40]!r}; if 1 is the best seller, pass"
            " --column sales_rank=popularity_rank"
        )
    return round((100.05 - float(text.replace(",", "."))) / 100 * _NOMINAL_ITEM_COUNT)


def parse_units_sold(text: str) -> int | None:
    """A cell that is no count, such as "1k+", is unknown."""
    return _parse_integer(text)


def convert_units_sold(unit_count: int | None) -> int | None:
    """Return a nominal sales rank by Zipf's law."""
    return None if unit_count is None else max(_NOMINAL_ITEM_COUNT // (1 + unit_count), 1)


def parse_vector(text: str) -> bytes:
    """Read numbers in optional brackets. Commas separate them, unless spaces, semicolons or bars do."""
    spaced = text.strip().strip("[](){}").replace(";", " ").replace("|", " ")
    has_decimal_commas = "," in spaced and re.search(r"[0-9] +[-+0-9]", spaced)
    numbers = spaced.replace(",", "." if has_decimal_commas else " ").split()
    try:
        with np.errstate(over="ignore"):
            return check_vector(np.array(numbers, "<f4").tobytes())
    except ValueError:
        raise CatalogError(f"vector must be a list of numbers, got {text[:40]!r}") from None


def split_regions(text: str) -> list[str]:
    return _REGION.findall(text)


@lru_cache(maxsize=1 << 12)
def parse_regions(text: str) -> tuple[str, ...]:
    return clean_regions(tuple(split_regions(text)))


@lru_cache(maxsize=1 << 10)
def check_currency(text: str) -> str:
    if text.strip() and not find_currencies(text):
        raise CatalogError(
            f"currency must be an ISO 4217 code such as EUR, got {text[:40]!r};"
            " pass --column currency= to ignore the column"
        )
    return text.strip()
