"""Answers after a change of the feature space that was prepared while the previous one was served."""

import pytest
from msgspec.structs import replace

from fixtures.catalog import create_item
from fixtures.feed_settings import LocalShop
from splitrank.candidates import details
from splitrank.candidates.region_variants import RegionVariants
from splitrank.candidates.space_warming import warm_space
from splitrank.gateway.variants import VariantSelector


def list_items(phone):
    tiles = phone.device.get_next_tiles(2000)
    return {
        tile.item_id: (tile.title, tile.price, tile.label, tile.item["vector"].tobytes()) for tile in tiles
    }


@pytest.mark.parametrize("has_later_changes", [False, True])
async def test_warm_space_answers_like_a_cold_one(monkeypatch, has_later_changes):
    shop = LocalShop()
    catalog = shop.catalog
    shop.set_campaign("a", "boost", range(1400, 1420), interval=1, label="Ad")
    returning_phone, current_phone = shop.open_phone(), shop.open_phone()
    catalog.apply_changes([create_item(index, brand="Other", title="Lamp") for index in range(10)])
    current_phone.sync_again()
    old_space, new_space = shop.model.feature_space, catalog.reencode()
    served, (settings, controls, *_) = catalog.get_index(old_space), shop.selector.inputs
    selector = VariantSelector(settings, controls, new_space, previous=shop.selector)
    await warm_space(served, shop.selector, catalog.get_index(new_space), selector)
    assert len(catalog.get_index(new_space).warm_rows[""].rows) >= 10
    if has_later_changes:
        catalog.apply_changes([create_item(index, title="Desk", price="3.00") for index in (5, 1405)])
    shop.model, shop.selector = replace(shop.model, version=2, feature_space=new_space), selector
    with monkeypatch.context() as patch:
        if not has_later_changes:
            patch.setattr(RegionVariants, "add_fragment", None)
            patch.setattr(details, "_ROW_KINDS", [(details._ROW_KINDS[0][0], None), *details._ROW_KINDS[1:]])
        returning_phone.sync_again()
    returning_phone.sync_again()
    shop.apply_settings()
    items, expected = list_items(returning_phone), list_items(shop.open_phone())
    assert items.keys() >= {"item-5", "item-1405"}
    assert all(items[item_id] == expected[item_id] for item_id in items.keys() & expected.keys())
    assert items["item-5"][0] == ("Desk" if has_later_changes else "Lamp")
