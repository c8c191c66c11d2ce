"""A Wix update matches variants without a SKU by position, although hidden ones are not counted."""

import pytest

from fixtures.running_shop import run_shop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="hidden variants shift the positions"),
]

EXPORT = """handleId,fieldType,name,productOptionDescription1,sku,price,surcharge,visible,inventory
hat,Product,Hat,S;M;L,,20,,true,InStock
hat,Variant,,S,,,,{},InStock
hat,Variant,,M,,,10,true,InStock
hat,Variant,,L,,,20,true,InStock
"""
HIDING_UPDATE = """handleId,fieldType,productOptionDescription1,sku,visible
hat,Product,S;M;L,,true
hat,Variant,S,,false
hat,Variant,M,,true
hat,Variant,L,,true
"""
STOCK_UPDATE = """handleId,fieldType,productOptionDescription1,sku,inventory
hat,Product,S;M;L,,InStock
hat,Variant,S,,InStock
hat,Variant,M,,OutOfStock
hat,Variant,L,,InStock
"""


@pytest.mark.parametrize(
    ("is_small_visible", "update", "expected_price"),
    [("true", HIDING_UPDATE, "30"), ("false", STOCK_UPDATE, "40")],
    ids=["hiding", "stock"],
)
async def test_wix_update_changes_the_variant_of_its_row(tmp_path, is_small_visible, update, expected_price):
    async with run_shop(tmp_path) as shop:
        await shop.import_file(EXPORT.format(is_small_visible))
        if await shop.submit_file("update", update):  # It may be refused as ambiguous.
            assert await shop.read_prices() == {"hat": expected_price}
