"""A WooCommerce product that an update changes from variable to simple keeps its variations."""

import pytest

from fixtures.running_shop import run_shop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="the simple row is read as that of a parent"
    ),
]

HEADER = "ID,Type,SKU,Name,Published,Visibility in catalog,In stock?,Sale price,Regular price,Parent\n"
OTHER_ROW = "9,simple,CAP,Cap,1,visible,1,,10,\n"
VARIABLE_ROWS = "1,variable,HAT,Hat,1,visible,1,,,\n2,variation,HAT-S,Hat S,1,visible,1,,20,HAT\n"
SIMPLE_ROW = "1,simple,HAT,Hat,1,visible,1,,30,\n"


async def test_simple_product_outlasts_the_removal_of_its_former_variation(tmp_path):
    async with run_shop(tmp_path) as shop:
        await shop.import_file(HEADER + OTHER_ROW + VARIABLE_ROWS)
        if not await shop.submit_file("update", HEADER + SIMPLE_ROW):
            raise RuntimeError("the update was refused")
        await shop.run_command("catalog", "remove", "HAT-S")
        assert await shop.read_prices() == {"1": "30", "9": "10"}
