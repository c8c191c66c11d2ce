"""An update of a product's own row neither starts nor ends a sale if its regular price stays."""

import pytest

from fixtures.running_shop import run_shop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="the restated price is dropped, and then the sale"
    ),
]

HEADER = "id,sku,parent_id,title,price,sale_price\n"
VARIANTS = "2,HAT-S,1,Hat S,,\n3,HAT-M,1,Hat M,,\n"


@pytest.mark.parametrize(("old_sale", "new_sale"), [("", "25"), ("25", "")], ids=["start", "end"])
async def test_sale_in_the_row_of_a_product_applies_to_its_variants(tmp_path, old_sale, new_sale):
    async with run_shop(tmp_path) as shop:
        await shop.import_file(f"{HEADER}1,HAT,,Hat,40,{old_sale}\n{VARIANTS}")
        if not await shop.submit_file("update", f"{HEADER}1,HAT,,Hat,40,{new_sale}\n"):
            raise RuntimeError("the update was refused")
        assert await shop.read_prices() == {"1": new_sale or "40"}
