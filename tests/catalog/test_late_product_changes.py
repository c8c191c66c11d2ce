"""Late changes whose effect depends on the state that preceded a newer one: sale dates and new variants."""

from itertools import permutations

import pytest

from fixtures.catalog_files import StoredCatalog
from splitrank.catalog.patches import describe_item
from splitrank.catalog.source_versions import MAX_RECENT_COUNT

UNIX_TIME = 3_000_000_000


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


@pytest.mark.parametrize("is_late", [False, True])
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


@pytest.mark.parametrize("is_late", [False, True])
def test_late_sale_with_the_same_amount_stays_ended_beyond_the_window(catalog, is_late):
    older = {"sale_price": "15", "sale_end": UNIX_TIME - 5}
    assert deliver_changes(catalog, "SM", older, {"sale_price": "15"}, is_late=is_late) == "20"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-late-change-beyond-window.md")
def test_late_variant_copies_the_price_of_its_version_beyond_the_window(catalog):
    for version in range(2, MAX_RECENT_COUNT + 4):
        send_change(catalog, version, "S", price=str(30 + version))
    send_change(catalog, 1, "p", skus=["S", "L"])
    assert catalog.list_prices() == {"p": "20"}


@pytest.mark.parametrize("fields", [{"price": "9"}, {"available": False}], ids=str)
def test_late_change_reaches_the_product_that_had_a_sku_alone(catalog, fields):
    send_change(catalog, 1, "M", price="25")
    send_change(catalog, 3, "q", title="Q", price="40", skus=["S"])
    send_change(catalog, 2, "S", **fields)
    send_change(catalog, 4, "S", price="5")  # It names neither.
    assert catalog.list_prices() == {"p": fields.get("price", "25"), "q": "40"}


@pytest.mark.parametrize("versions", [*permutations((1, 2, 3))], ids=str)
def test_change_of_a_sku_misses_the_product_that_shares_it_later(catalog, versions):
    changes = {1: ("p", {"skus": ["L"]}), 2: ("L", {"price": "9"}), 3: ("q", {"skus": ["L"]})}
    send_change(catalog, None, "q", title="Q", price="40", skus=["V"])
    for version in versions:
        send_change(catalog, version, changes[version][0], **changes[version][1])
    assert catalog.list_prices() == {"p": "9", "q": "40"}


@pytest.mark.parametrize("version", [1, 3])
def test_skipped_removal_of_a_shared_sku_takes_no_effect_later(catalog, version):
    send_change(catalog, None, "M", price="25")
    send_change(catalog, 2, "q", title="Q", price="40", skus=["S"])
    send_change(catalog, version, "S", available=True)
    assert catalog.send_request(removed_item_ids=["S"]).unknown_item_ids == ["S"]
    catalog.send_request(removed_item_ids=["q"])
    assert catalog.list_prices() == {"p": "20"}


def test_item_that_is_sent_back_with_dates_but_no_sale_keeps_the_other_sales(catalog):
    send_change(catalog, None, "S", price="10", sale_end=UNIX_TIME - 5)
    send_change(catalog, None, "M", sale_price="15")
    catalog.send_request(upserts=[describe_item(catalog["p"]) | {"title": "New"}])
    send_change(catalog, None, "S", available=False)
    assert catalog.list_prices() == {"p": "15"}


def test_late_sale_price_keeps_the_end_that_had_not_passed_when_a_newer_change_arrived(catalog):
    send_change(catalog, 1, "p", sale_price="9", sale_end=UNIX_TIME + 10)
    send_change(catalog, 3, "p", title="New")
    catalog.unix_time += 20
    send_change(catalog, 2, "p", sale_price="8")
    assert catalog.list_prices() == {"p": "20"}
