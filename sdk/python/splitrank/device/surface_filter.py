"""The filter of a surface, and the rows that it may accept.

An item must satisfy every field. A field with a list accepts any of its values. Case and white space are
ignored. `category` includes subcategories. The price bounds are inclusive, apply to the price that the tile
shows, and reject an item without one.
"""

import math
import reprlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from splitrank.device.cache import EMPTY_SLATE
from splitrank.device.candidates import CandidateSet
from splitrank.device.given_items import parse_price
from splitrank.device.terms import (
    format_attribute_term,
    format_brand_term,
    format_category_term,
    list_terms,
)
from splitrank.device.tiles import Tile
from splitrank.model.arrays import MaskArray
from splitrank.protocol.digests import normalize_text
from splitrank.protocol.items import compute_price_bucket, normalize_category
from splitrank.protocol.price_schedules import apply_schedule

_FIELD_NAMES = ("category", "brand", "min_price", "max_price", "attributes")
_MAX_TERM_COUNT = 256


def _parse_terms(name: str, values: object, format_term: Callable[[str], str]) -> set[str]:
    elements = values if isinstance(values, Sequence | set) and not isinstance(values, str) else [values]
    texts = [normalize_text(each) if isinstance(each, str) else "" for each in elements]
    texts = list(map(normalize_category, texts)) if name == "category" else texts
    if not (texts and all(texts)):
        raise TypeError(f"filter.{name} must be one or more non-empty strings, got {reprlib.repr(values)}")
    return set(map(format_term, texts))


def match_term_rows(candidates: CandidateSet, clauses: Sequence[Iterable[str]]) -> MaskArray:
    """Return which rows have a term from each of `clauses`."""
    libraries = candidates.cache.library, (candidates.cache.slate or EMPTY_SLATE).inline_items
    return np.concatenate([each.match_terms(clauses) for each in libraries])[: len(candidates.pool.is_listed)]


class RowMatches(NamedTuple):
    candidates: CandidateSet
    is_match: MaskArray
    start_time: float = -math.inf  # No price of `candidates` changes between these server times.
    end_time: float = math.inf

    def is_current(self, candidates: CandidateSet, server_time: float) -> bool:
        return self.candidates is candidates and self.start_time <= server_time < self.end_time


class ItemFilter:
    def __init__(self, fields: Mapping[str, Any]) -> None:
        if not (isinstance(fields, Mapping) and isinstance(fields.get("attributes") or {}, Mapping)):
            raise TypeError(f"filter and its attributes must be mappings, got {reprlib.repr(fields)}")
        if unknown_names := [name for name in fields if name not in _FIELD_NAMES]:
            raise ValueError(f"filter has no field {unknown_names[0]!r}; it has {', '.join(_FIELD_NAMES)}")
        self.fixed_fields: tuple[str, ...] = ()
        self._clauses = [  # An item must have one term of each.
            _parse_terms(
                f"attributes.{name}", each, partial(format_attribute_term, normalize_text(str(name)))
            )
            for name, each in (fields.get("attributes") or {}).items()
        ]
        if (category := fields.get("category")) is not None:
            self._clauses.append(_parse_terms("category", category, format_category_term))
            self.fixed_fields += ("category", "department")
        if (brand := fields.get("brand")) is not None:
            self._clauses.append(_parse_terms("brand", brand, format_brand_term))
            self.fixed_fields += ("brand",)
        if (term_count := sum(map(len, self._clauses))) > _MAX_TERM_COUNT:
            raise ValueError(f"filter must have at most {_MAX_TERM_COUNT} values, got {term_count}")
        low, high = (parse_price(fields.get(name), f"filter.{name}") for name in ("min_price", "max_price"))
        self._min_price, self._max_price = float(low or 0), float(high or math.inf)
        self._has_price_range = bool(low or high)
        if self._min_price > self._max_price:
            raise ValueError(f"filter.min_price must not exceed max_price, got {low} and {high}")

    def match_tile(self, tile: Tile) -> bool:
        terms = list_terms(tile.category, tile.brand, tile.attributes.items())
        has_terms = not any(clause.isdisjoint(terms) for clause in self._clauses)
        return has_terms and (not self._has_price_range or self._match_price(tile.price))

    def match_rows(self, candidates: CandidateSet, server_time: float) -> RowMatches:
        """A crafted collision can make it accept a row that `match_tile` rejects."""
        cache, is_match = candidates.cache, candidates.pool.is_listed.copy()
        libraries = cache.library, (cache.slate or EMPTY_SLATE).inline_items
        if self._clauses:
            is_match &= match_term_rows(candidates, self._clauses)
        if not self._has_price_range:
            return RowMatches(candidates, is_match)
        buckets = np.concatenate([each.compute_price_buckets(server_time) for each in libraries])
        low, high = (compute_price_bucket(str(each)) for each in (self._min_price, self._max_price))
        needs_price = (buckets == low) | (buckets == high)
        for library, first_row in zip(libraries, (0, cache.library.slot_count), strict=True):
            needs_price[first_row:][library.list_scheduled_slots()] = True
        is_match &= (needs_price | (low < buckets) & (buckets < high))[: len(is_match)]
        for row in np.flatnonzero(is_match & needs_price[: len(is_match)]).tolist():
            library, slot = candidates.locate_row(row)
            prices = apply_schedule(*library.get_prices(slot), server_time)
            is_match[row] = self._match_price(
                prices.sale_price if prices.is_on_sale(server_time) else prices.price
            )
        times = [each for library in libraries for each in library.list_price_change_times()]
        start_time = max((each for each in times if each <= server_time), default=-math.inf)
        end_time = min((each for each in times if each > server_time), default=math.inf)
        return RowMatches(candidates, is_match, start_time, end_time)

    def _match_price(self, price: str) -> bool:
        return bool(price) and self._min_price <= float(price) <= self._max_price
