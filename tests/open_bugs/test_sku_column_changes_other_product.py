"""An update whose only identifier is a SKU column changes the product with that number as its ID."""

import pytest

from fixtures.running_shop import run_shop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="the SKU column is matched with item_id"),
]

HEADER = "Type,SKU,Name,Published,Visibility in catalog,In stock?,Regular price\n"
EXPORT = f"ID,{HEADER}10,simple,11,Hat,1,visible,1,40\n11,simple,12,Sofa,1,visible,1,900\n"


@pytest.mark.parametrize(
    "update",
    ["SKU,Regular price\n11,45\n", f"{HEADER}simple,11,Hat,0,visible,1,40\n"],
    ids=["price", "unpublishing"],
)
async def test_update_by_sku_spares_the_product_whose_id_equals_that_sku(tmp_path, update):
    async with run_shop(tmp_path) as shop:
        await shop.import_file(EXPORT)
        await shop.submit_file("update", update)  # It may be refused as ambiguous.
        assert (await shop.read_prices()).get("11") == "900"
