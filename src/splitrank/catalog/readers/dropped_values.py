"""Naming the values that a product's rows state, but for which the product has no field of its own."""

from collections import Counter
from collections.abc import Iterable
from operator import attrgetter

from splitrank.catalog.item import CatalogItem
from splitrank.catalog.readers.listings import Listing

_FIELDS = ("title", "category", "brand", "image", "url", "sales_rank", "vector", "attributes")
_CAUSES = {
    True: "A region has only its own prices and availability, so these values of regional rows were ignored",
    False: "A product has one description, so these other values of its rows were ignored",
}

_get_values = attrgetter(*_FIELDS)


class DroppedValues:
    def __init__(self) -> None:
        self._counts: Counter[tuple[bool, str]] = Counter()  # By whether the row is regional, and by field.
        self._examples: dict[tuple[bool, str], tuple[int, object]] = {}  # The first line and its value.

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

    def _add_value(self, listing: Listing, field: str, value: object) -> None:
        key = bool(listing.region), field
        self._counts[key] += 1
        if key not in self._examples or listing.line_number < self._examples[key][0]:
            self._examples[key] = listing.line_number, value

    def list_warnings(self) -> list[str]:
        descriptions: dict[bool, list[str]] = {True: [], False: []}
        for (is_regional, field), count in self._counts.items():
            line_number, value = self._examples[is_regional, field]
            example = "" if isinstance(value, bytes) else f"{str(value)[:60]!r} "
            descriptions[is_regional].append(
                f"{field} in {count} rows, such as {example}on line {line_number}"
            )
        return [f"{_CAUSES[key]}: {'; '.join(each)}." for key, each in descriptions.items() if each]
