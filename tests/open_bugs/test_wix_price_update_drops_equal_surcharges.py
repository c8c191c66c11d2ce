"""A Wix update with only the price is accepted, and drops the surcharge if all variants have the same."""

import pytest

from fixtures.running_shop import run_shop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="only differing prices reveal a surcharge"),
]

EXPORT = """handleId,fieldType,name,sku,price,surcharge,visible,inventory
hat,Product,Hat,,20,,true,InStock
hat,Variant,,HAT-S,,5,true,InStock
hat,Variant,,HAT-M,,5,true,InStock
"""


async def test_wix_price_without_its_surcharges_is_refused_or_keeps_them(tmp_path):
    async with run_shop(tmp_path) as shop:
        await shop.import_file(EXPORT)
        is_accepted = await shop.submit_file("update", "handleId,fieldType,price\nhat,Product,22\n")
        assert await shop.read_prices() == {"hat": "27" if is_accepted else "25"}
