"""A price update of a plain file or a Merchant feed shows the products that the import left out."""

import pytest

from fixtures.running_shop import run_shop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="only shop exports record their status columns"
    ),
]

FEED = '<rss xmlns:g="http://base.google.com/ns/1.0"><channel>{}</channel></rss>\n'
ITEM = "<item><g:id>{}</g:id><title>Hat</title><g:price>{} USD</g:price>{}</item>"


@pytest.mark.parametrize(
    ("catalog", "update"),
    [
        ("id,title,price,published\nhat,Hat,10,no\ncap,Cap,10,yes\n", "id,title,price\nhat,Hat,12\n"),
        (
            FEED.format(ITEM.format("hat", 10, "<g:pause>all</g:pause>") + ITEM.format("cap", 10, "")),
            FEED.format(ITEM.format("hat", 12, "")),
        ),
    ],
    ids=["csv", "xml"],
)
async def test_update_without_the_status_of_the_import_publishes_no_product(tmp_path, catalog, update):
    async with run_shop(tmp_path) as shop:
        await shop.import_file(catalog)
        await shop.submit_file("update", update)
        assert await shop.read_prices() == {"cap": "10"}
