"""Naming the values that a product's rows state, but that the product cannot hold."""

from collections import Counter
from collections.abc import Iterable
from operator import attrgetter

from splitrank.catalog.item import CatalogItem
from splitrank.catalog.readers.listings import Listing
from splitrank.tables.prices import unmark_number

_FIELDS = ("title", "category", "brand", "image", "url", "sales_rank", "vector", "attributes")
_REGIONAL = "A region has only its own prices and availability, so these values of regional rows were ignored"
_VARIANT = "A product has one description, so these other values of its rows were ignored"
_INVALID_COUNT = "A count must be a whole number, so these values were ignored"

_get_values = attrgetter(*_FIELDS)


class DroppedValues:
    def __init__(self) -> None:
        self._counts: Counter[tuple[str, str]] = Counter()  # By cause and field.
        self._examples: dict[tuple[str, str], tuple[int, object]] = {}  # The first line and its value.

    def compare_rows(self, product: CatalogItem, listings: Iterable[Listing]) -> None:
        kept_values = _get_values(product)
        for listing in listings:
            for field, value, kept_value in zip(_FIELDS, _get_values(listing.item), kept_values, strict=True):
                if not value or value == kept_value:
                    continue
                if field == "attributes":
                    for name, text in sorted({*value}.difference(kept_value)):
                        self._add_value(listing, f"attributes.{name}", text)
                elif listing.region or field != "sales_rank":  # A product's rank follows from its variants'.
                    self._add_value(listing, field, value)

    def add_invalid_count(self, field: str, line_number: int, text: str) -> None:
        self._count_value((_INVALID_COUNT, field), line_number, unmark_number(text))

    def _add_value(self, listing: Listing, field: str, value: object) -> None:
        self._count_value((_REGIONAL if listing.region else _VARIANT, field), listing.line_number, value)

    def _count_value(self, key: tuple[str, str], line_number: int, value: object, count: int = 1) -> None:
        self._counts[key] += count
        if key not in self._examples or line_number < self._examples[key][0]:
            self._examples[key] = line_number, value

    def list_warnings(self) -> list[str]:
        descriptions: dict[str, list[str]] = {_REGIONAL: [], _VARIANT: [], _INVALID_COUNT: []}
        for (cause, field), count in self._counts.items():
            line_number, value = self._examples[cause, field]
            example = "" if isinstance(value, bytes) else f"{str(value)[:60]!r} "
            descriptions[cause].append(f"{field} in {count} rows, such as {example}on line {line_number}")
        return [f"{cause}: {'; '.join(each)}." for cause, each in descriptions.items() if each]


def join_dropped_values(parts: Iterable[DroppedValues]) -> DroppedValues:
    joined = DroppedValues()
    for part in parts:
        for key, (line_number, value) in part._examples.items():
            joined._count_value(key, line_number, value, part._counts[key])
    return joined
