"""An update of quantities changes the availability of products whose shop does not go by quantity."""

import pytest

from fixtures.running_shop import run_shop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="the stock policy of the import is not stored"
    ),
]

SHOPIFY_EXPORT = """Handle,Title,Option1 Value,Variant Inventory Tracker,Variant Inventory Qty,\
Variant Inventory Policy,Variant Price
hat,Hat,S,shopify,0,continue,20
cap,Cap,S,shopify,3,deny,10
"""
SHOPIFY_UPDATE = "Handle,Option1 Value,Variant Inventory Qty\nhat,S,0\ncap,S,2\n"
WOOCOMMERCE_EXPORT = """ID,Type,SKU,Name,Published,Visibility in catalog,In stock?,Stock,Regular price
1,simple,HAT,Hat,1,visible,0,,20
2,simple,CAP,Cap,1,visible,1,3,10
"""
WOOCOMMERCE_UPDATE = "ID,SKU,Name,Stock\n1,HAT,Hat,\n2,CAP,Cap,2\n"


@pytest.mark.parametrize(
    ("export", "update", "expected_prices"),
    [
        (SHOPIFY_EXPORT, SHOPIFY_UPDATE, {"hat": "20", "cap": "10"}),
        (WOOCOMMERCE_EXPORT, WOOCOMMERCE_UPDATE, {"2": "10"}),
    ],
    ids=["shopify", "woocommerce"],
)
async def test_unchanged_quantity_keeps_the_availability(tmp_path, export, update, expected_prices):
    async with run_shop(tmp_path) as shop:
        await shop.import_file(export)
        await shop.submit_file("update", update)  # It may be refused as incomplete.
        assert await shop.read_prices() == expected_prices
