"""A Merchant update of one offer changes the product whose item_group_id equals the offer's id."""

import pytest

from fixtures.running_shop import run_shop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="g:id is matched with the stored groups first"
    ),
]

FEED = '<rss xmlns:g="http://base.google.com/ns/1.0"><channel>{}</channel></rss>\n'
OFFER = (
    "<item><g:id>{}</g:id><g:item_group_id>{}</g:item_group_id><title>{}</title>"
    "<g:price>{} USD</g:price><g:availability>in_stock</g:availability></item>"
)
OFFERS = [(7, 1, "Hat", 10), (8, 1, "Hat", 20), (20, 7, "Sofa", 500), (21, 7, "Sofa", 600)]


@pytest.mark.parametrize(
    ("element", "expected_price"),
    [("<g:price>12 USD</g:price>", "12"), ("<g:availability>out_of_stock</g:availability>", "20")],
    ids=["price", "stock"],
)
async def test_merchant_row_without_a_group_updates_the_stored_variant(tmp_path, element, expected_price):
    async with run_shop(tmp_path) as shop:
        await shop.import_file(FEED.format("".join(OFFER.format(*each) for each in OFFERS)))
        is_accepted = await shop.submit_file("update", FEED.format(f"<item><g:id>7</g:id>{element}</item>"))
        assert await shop.read_prices() == {"1": expected_price if is_accepted else "10", "7": "500"}
