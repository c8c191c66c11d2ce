"""Two WooCommerce products with one SKU, such as translations: the last gets all variations."""

import pytest

from fixtures.running_shop import run_shop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="Parent resolves to the last row with that SKU"
    ),
]

EXPORT = """ID,Type,SKU,Name,Published,Visibility in catalog,In stock?,Regular price,Parent
1,variable,HAT,Hat,1,visible,1,,
2,variation,HAT-S,Hat S,1,visible,1,20,HAT
3,variable,HAT,Hut,1,visible,1,,
4,variation,HAT-S,Hut S,1,visible,1,25,HAT
"""


async def test_parent_that_names_two_products_is_refused_or_gives_each_its_variations(tmp_path):
    async with run_shop(tmp_path) as shop:
        if await shop.submit_file("import", EXPORT, "--allow-shrink"):
            assert await shop.read_prices() == {"1": "20", "3": "25"}
