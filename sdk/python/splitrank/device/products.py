"""Resolving a name that the app gives, an `item_id` or a SKU, to a product.

The device knows the products of its rows, and those of its latest tiles that were tapped or lay outside the
library. A code only locates a product, whose text confirms the match. A name means the first of these:

1. The available product with that `item_id`.
2. The one product with that SKU among the available rows or, if they have none, among the tiles.
3. The unavailable product with that `item_id`, or else the only one with that SKU.

The server lists no SKU that is then an `item_id`. So an unavailable item has been removed if a newer product
lists its `item_id`, but may be only sold out if an older one does. That one's SKU does not count.
"""

from collections import OrderedDict
from collections.abc import Iterator, Sequence
from enum import IntEnum
from typing import NamedTuple

from splitrank.device.behaviour import ExcludedItem
from splitrank.device.candidates import CandidateSet
from splitrank.device.tiles import Tile
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.displays import DisplayFields
from splitrank.protocol.items import NO_ITEM_NUMBER
from splitrank.protocol.related_item import RelatedItem
from splitrank.protocol.sku_lists import (
    compute_sku_code,
    decode_sku_codes,
    decode_skus,
    list_marked_names,
    strip_sku_marks,
)

_MAX_TILE_COUNT = 128
_MAX_SKU_ROW_COUNT = 8  # Otherwise a hostile server could make one name slow, and time it.


class Source(IntEnum):
    UNAVAILABLE_ROW = 0
    TILE = 1
    AVAILABLE_ROW = 2


class Product(NamedTuple):
    display: DisplayFields | Tile
    item_number: int
    source: Source = Source.TILE
    row: int | None = None

    def create_exclusion(self) -> ExcludedItem:
        return ExcludedItem(compute_item_key(self.display.item_id), self.item_number)


def hash_name(name: str) -> ExcludedItem:
    """Return the form in which a name is stored until its product is known."""
    return ExcludedItem(compute_item_key(name), None, compute_sku_code(strip_sku_marks(name)))


def read_product(candidates: CandidateSet, row: int) -> Product:
    source = Source.AVAILABLE_ROW if candidates.is_in_stock[row] else Source.UNAVAILABLE_ROW
    return Product(candidates.get_display(row), candidates.get_item_number(row), source, row)


class ProductFinder:
    def __init__(self, candidates: CandidateSet) -> None:
        self.candidates = candidates
        self._tiles: OrderedDict[str, tuple[Product, frozenset[int]]] = OrderedDict()  # With their SKU codes.

    def add_tile(self, tile: Tile) -> None:
        codes = frozenset(decode_sku_codes(tile.item_id, tile.sku_list))
        self._tiles[tile.item_id] = Product(tile, tile.item_number), codes
        self._tiles.move_to_end(tile.item_id)
        if len(self._tiles) > _MAX_TILE_COUNT:
            self._tiles.popitem(last=False)

    def clear_tiles(self) -> None:
        self._tiles.clear()

    def find_product(self, name: str, sku_rows: Sequence[int] | None = None) -> Product | None:
        """`sku_rows` saves the search for the rows with the SKU code of `name`."""
        product = self._find_by_id(name)
        if product and product.source > Source.UNAVAILABLE_ROW:
            return product
        owners = self.list_sku_owners(hash_name(name), sku_rows)
        is_preferred = len(owners) == 1 and (not product or owners[0].source > product.source)
        return owners[0] if is_preferred else product

    def find_related_row(self, item: RelatedItem) -> int | None:
        """An element from the admin API names its product by `item_id` and number, and others by a name."""
        if item.item_number != NO_ITEM_NUMBER:
            return self.candidates.find_row(item.item_id, item.item_number)
        product = self.find_product(item.item_id)
        return product.row if product else None

    def has_name(self, product: Product, name: ExcludedItem) -> bool:
        return name.key == compute_item_key(product.display.item_id) or (
            name.sku_code > 0 and self.has_sku(product, name)
        )

    def has_sku(self, product: Product, name: ExcludedItem) -> bool:
        """`name` is from `hash_name`. A list with only codes cannot confirm the match."""
        item_id, sku_list = product.display.item_id, product.display.sku_list
        if (skus := decode_skus(item_id, sku_list)) is None:
            return name.sku_code in decode_sku_codes(item_id, sku_list)
        skus = (sku for sku in skus if compute_sku_code(sku) == name.sku_code)
        texts = (each for sku in skus for each in list_marked_names(sku))
        if (text := next((each for each in texts if compute_item_key(each) == name.key), None)) is None:
            return False
        item = self._find_by_id(text)
        return not item or (item.source == Source.UNAVAILABLE_ROW and item.item_number < product.item_number)

    def list_sku_owners(self, name: ExcludedItem, sku_rows: Sequence[int] | None = None) -> list[Product]:
        """Return the products of the best source among those that have the SKU `name`."""
        if sku_rows is None:
            sku_rows = self.candidates.find_sku_rows([name.sku_code]).get(name.sku_code, [])
        item_ids = dict.fromkeys(self.list_sku_item_ids(name.sku_code, sku_rows))
        owners = [each for each in map(self._find_by_id, item_ids) if each and self.has_sku(each, name)]
        source = max((each.source for each in owners), default=None)
        return [each for each in owners if each.source == source]

    def list_sku_item_ids(self, sku_code: int, sku_rows: Sequence[int]) -> Iterator[str]:
        """Yield the `item_id` of each product that may have a SKU with `sku_code`, some repeatedly."""
        yield from map(self.candidates.get_item_id, sku_rows[:_MAX_SKU_ROW_COUNT])
        yield from (item_id for item_id, (_, codes) in self._tiles.items() if sku_code in codes)

    def _find_by_id(self, item_id: str) -> Product | None:
        tile = self._tiles[item_id][0] if item_id in self._tiles else None
        row = self.candidates.find_row(item_id, tile.item_number if tile else 0)
        return tile if row is None else read_product(self.candidates, row)
