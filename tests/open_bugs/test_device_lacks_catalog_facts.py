"""Wrong or missing tiles that follow from what a response omits."""

from random import Random

import msgspec
import pytest

from fixtures.catalog import create_item, create_items
from fixtures.catalog_phone import CatalogPhone
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.product_pages import describe_related_items

COLLIDING_SKUS = "8a9e0b75eccc318e", "c4c2e7143c8d44b7"  # They have one CRC-32.


def open_phone(catalog):
    phone = CatalogPhone(catalog)
    phone.open_feed()
    return phone


def list_next_ids(phone):
    return sorted(tile.item_id for tile in phone.device.get_next_tiles(9))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SKUs that exceed the display fields have only codes"
)
def test_unknown_name_with_the_code_of_one_of_300_long_skus_hides_nothing():
    random = Random(0)
    skus = sorted([COLLIDING_SKUS[0], *(random.randbytes(8).hex() for _ in range(299))])
    phone = open_phone(LocalCatalog([create_item(0, skus=tuple(skus)), create_item(1)]))
    phone.device.hide_item(COLLIDING_SKUS[1])
    assert list_next_ids(phone) == ["item-0", "item-1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a response lists at most 8,256 items")
def test_unchanged_tile_outside_the_library_survives_9000_stock_changes():
    catalog = LocalCatalog(create_items(11_000), related_items={"item-1": ["item-10999"]}, slot_count=1024)
    phone = open_phone(catalog)
    phone.device.set_related_items(msgspec.to_builtins(describe_related_items(catalog.view, "item-1")))
    (tile,) = phone.device.get_next_tiles(1)
    catalog.apply_changes([ItemPatch(f"item-{index}", {"available": False}) for index in range(1100, 10_100)])
    phone.sync_again()
    assert phone.device.refresh_tile(tile)
