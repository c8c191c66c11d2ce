"""Late changes whose effect depends on the state that preceded a newer one: sale dates and new variants."""

import pytest

from fixtures.catalog_files import StoredCatalog
from splitrank.catalog.source_versions import MAX_RECENT_COUNT

UNIX_TIME = 3_000_000_000
BEYOND_WINDOW = pytest.mark.xfail(strict=True, reason="the state before an older change is not kept")


@pytest.fixture
def catalog(tmp_path):
    catalog = StoredCatalog(tmp_path, UNIX_TIME)
    catalog.import_file("item_id,variant_id,title,price\np,S,P,20\np,M,P,20\n")
    return catalog


def send_change(catalog, source_version, item_id, **fields):
    catalog.send_request(upserts=[{"item_id": item_id, **fields}], source_version=source_version)


def deliver_changes(catalog, skus, older, newer, *, is_late):
    """Make the `older` change to each of `skus`, and the `newer` one to the product. Return its price."""
    first = [(version, sku, older) for version, sku in enumerate(skus, 1)]
    others = [(3, "p", newer), *((4 + each, "p", {"brand": str(each)}) for each in range(MAX_RECENT_COUNT))]
    for version, item_id, fields in others + first if is_late else first + others:
        send_change(catalog, version, item_id, **fields)
    return catalog.list_prices().get("p")


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(
    ("skus", "older", "newer", "expected"),
    [
        ("SM", {"available": False}, {"skus": ["L"]}, "20"),
        ("SM", {"sale_price": "9"}, {"skus": ["L"], "price": "30"}, "30"),
        ("SM", {"regions": ["DE"]}, {"skus": ["L"]}, "20"),
        ("S", {"sale_price": "9", "sale_start": UNIX_TIME + 10}, {"sale_price": "15"}, "15"),
    ],
    ids=str,
)
def test_order_does_not_matter_beyond_the_window(catalog, is_late, skus, older, newer, expected):
    assert deliver_changes(catalog, skus, older, newer, is_late=is_late) == expected


@pytest.mark.parametrize("is_late", [False, pytest.param(True, marks=BEYOND_WINDOW)])
@pytest.mark.parametrize(
    ("skus", "older", "newer", "expected"),
    [
        ("S", {"price": "30"}, {"skus": ["L"]}, None),
        ("SM", {"sale_end": UNIX_TIME - 5}, {"sale_price": "15"}, "15"),
    ],
    ids=["new variant waits", "new sale clears an end"],
)
def test_change_that_reads_earlier_prices_beyond_the_window(catalog, is_late, skus, older, newer, expected):
    assert deliver_changes(catalog, skus, older, newer, is_late=is_late) == expected


def test_late_sale_price_keeps_the_end_that_had_not_passed_when_a_newer_change_arrived(catalog):
    send_change(catalog, 1, "p", sale_price="9", sale_end=UNIX_TIME + 10)
    send_change(catalog, 3, "p", title="New")
    catalog.unix_time += 20
    send_change(catalog, 2, "p", sale_price="8")
    assert catalog.list_prices() == {"p": "20"}
