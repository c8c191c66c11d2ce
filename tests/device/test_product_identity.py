"""A code only locates a product, and the rules for a tile are the same outside the library.

The scenarios are also conformance vectors, so the TypeScript SDK gives the same results.
"""

from random import Random

import msgspec
import pytest

from fixtures.catalog import create_item, create_items
from fixtures.catalog_phone import CatalogPhone
from fixtures.clocks import override_clock
from fixtures.scripted_gateway import START_TIME
from fixtures.seeds import list_seeds
from sdk.conformance.identities import NAME, OTHER_NAME, create_identity_cases
from sdk.conformance.inputs import create_response
from sdk.conformance.surfaces import evaluate_surfaces
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.item import Variant
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.variants import resolve_item
from splitrank.device import block_records
from splitrank.privacy.counters import TileOutcome

SOAPS, LAMPS = {"soap-0", "soap-1", "soap-2"}, [f"lamp-{900 + index}" for index in range(8)]
# The identifiers in each result. Those in a list must have its order.
EXPECTED_RESULTS = {
    "similar category": [{"y", "z"}, {"x", "y", "z"}],
    "similar brand": [SOAPS],
    "similar after a view": [SOAPS],
    "complementary": [{"shirt", "mug"}] * 2,
    "terms": [{"x"}, {"y"}, {"z"}],
    "identifiers": [*[{NAME, OTHER_NAME, "soap"}] * 2, {"soap"}, [OTHER_NAME, NAME], {OTHER_NAME, "soap"}],
    "unknown name": [{f"id-{NAME}", "x"}],
    "colliding SKUs": [{"x"}],
    "shared identifier code": [{"b2c-zb", "b2c-zc"}, {"b2c-yc"}],
    "old rows": [*[{"x", "y", "z", "mug"}] * 2, {"mug"}],
    "old row of a related item": [["lamp-900", "mug"]] * 2,
    "identifier of a sold-out item": [["soap"], {"hat", "soap"}, ["hat", "11"]],
    "marks of a sold-out item": [["mug", "y-M"]],
    "marks": [{"mug", "7"}],
    "hidden outside the library": [["lamp-900"], ["mug", "lamp-900-M", "lamp-900"], ["lamp-900"]],
    "campaign periods": [[*LAMPS[:2], *LAMPS[3:5]], {*LAMPS[5:7], "mug"}],
    "order of a sold-out variant": [{"y"}],
    "expirations": [{"lamp-900", "x", "y", "z"}, {"y", "z"}, {"y", "z"}, {"z"}],
    "orders in the token": [{"lamp-900", "x", "y"}, {"y"}],
}


@pytest.fixture(scope="module")
def cases():
    return create_identity_cases(create_response)


def list_results(case, field_index=0):
    results = evaluate_surfaces(**case)["results"]
    return [[each.split("|")[field_index] for each in result] for result in results]


def list_ids(tiles):
    return [tile.item_id for tile in tiles]


def open_phone(catalog):
    phone = CatalogPhone(catalog)
    phone.open_feed()
    return phone


@pytest.mark.parametrize("name", EXPECTED_RESULTS)
def test_scenario_gives_the_expected_products(cases, name):
    for item_ids, expected in zip(list_results(cases[name]), EXPECTED_RESULTS[name], strict=True):
        assert type(expected)(item_ids) == expected and len(item_ids) == len(expected)


def test_reserved_tiles_have_the_viewed_category_and_hide_no_other(cases):
    first_ids, later_ids = list_results(cases["reservation"])
    assert sum(each.startswith("soap") for each in first_ids) >= 3 and len({*first_ids, *later_ids}) == 64


def test_cart_addition_by_sku_counts_outside_the_library(cases):
    _, (payload,) = list_results(cases["cart outside the library"])
    assert bytes.fromhex(payload)[0] == TileOutcome.CARTED


def test_tile_outside_the_library_lasts_until_its_sale_starts_or_ends(cases):
    prices = list_results(cases["sale outside the library"], 1)
    assert prices == [["50"], ["50"], [], ["25"], ["25"], [], ["50"]]


@pytest.mark.parametrize("has_variants", [False, True])
def test_related_items_of_the_admin_api_follow_their_sales(has_variants):
    sale = {"price": "100", "sale_price": "10", "sale_start": START_TIME + 100, "sale_end": START_TIME + 200}
    fields = {"variant_rows": (Variant(**sale), Variant(price="90"))} if has_variants else sale
    related = [
        resolve_item(create_item(index, **fields), START_TIME)
        if has_variants
        else create_item(index, **fields)
        for index in range(1500, 1503)
    ]
    catalog = LocalCatalog(
        [*create_items(1500), *related], related_items={"item-1": list_ids(related)}, slot_count=1024
    )
    phone, regular_price = open_phone(catalog), "90" if has_variants else "100"
    with override_clock(get_unix_time=lambda: START_TIME):
        phone.device.set_related_items(msgspec.to_builtins(describe_related_items(catalog.view, "item-1")))
    for item, expected_price in zip(related, (regular_price, "10", regular_price), strict=True):
        (tile,) = phone.device.get_next_tiles(1)
        assert (tile.item_id, tile.price, tile.is_in_library) == (item.item_id, expected_price, False)
        phone.run_for(110)
        assert phone.device.refresh_tile(tile) is None


@pytest.mark.parametrize("seed", list_seeds(4))
def test_every_name_finds_its_product_while_products_leave_and_return(seed):
    random = Random(seed)
    suffixes = ["".join(random.choices("abcdefgh", k=9)) for _ in range(150)]
    suffixes += [suffix + name for suffix in suffixes[:20] for name in (NAME, OTHER_NAME)]
    items = [
        create_item(index, item_id=f"b2c-{suffix}", skus=(f"b2c-{suffix}-M", f"b2c-{suffix}-S"))
        for index, suffix in enumerate(suffixes)
    ]
    phone = open_phone(catalog := LocalCatalog(items))
    for _ in range(3):
        removed = random.sample(items, 40)
        items = [each for each in items if each not in removed[20:]]
        for changes in (((), list_ids(removed)), (removed[:20], ())):
            catalog.apply_changes(*changes)
            phone.run_for(80)
    hidden = random.sample(items, 60)
    for item in hidden:
        phone.device.hide_item(random.choice([item.item_id, *item.skus]))
    tiles = phone.device.get_next_tiles(1000)
    assert sorted(list_ids(tiles)) == sorted({*list_ids(items)} - {*list_ids(hidden)})
    phone.run_for(400)
    assert all(map(phone.device.refresh_tile, tiles))
    ranked = phone.device.rank_items([item.skus[0] for item in items])
    assert set(ranked[-len(hidden) :]) == {item.skus[0] for item in hidden}


@pytest.mark.parametrize("hidden_name", ["item-3", "item-3-S"])
def test_skus_of_a_product_that_was_hidden_before_it_arrived_are_ranked_last(hidden_name):
    items = [create_item(index, skus=(f"item-{index}-M", f"item-{index}-S")) for index in range(9)]
    phone = CatalogPhone(LocalCatalog(items))
    phone.device.hide_item(hidden_name)
    phone.open_feed()
    assert phone.device.rank_items(["item-3-M", "item-4-M"], order_weight=100) == ["item-4-M", "item-3-M"]


@pytest.mark.parametrize("text_count", [1, 3], ids=["0.4.0", "0.5.0"])
def test_library_of_an_earlier_sdk_resolves_skus_offline(monkeypatch, text_count):
    with monkeypatch.context() as patch:
        items_part, *other_parts = block_records.BLOCK_PARTS
        parts = items_part._replace(text_names=items_part.text_names[:text_count]), *other_parts
        patch.setattr("splitrank.device.cache_records.BLOCK_PARTS", parts)
        phone = open_phone(LocalCatalog([create_item(index, skus=(f"{index}-M",)) for index in range(300)]))
    phone.go_offline()
    phone.restart()
    assert [tile.category for tile in phone.device.get_similar_tiles("5-M")] == ["Shop > Category 5"] * 10
    phone.device.hide_item("7-M")
    assert phone.device.rank_items(["item-7", "item-8"], order_weight=100) == ["item-8", "item-7"]


def test_identifier_that_was_hidden_before_its_item_arrived_precedes_a_sku():
    catalog = LocalCatalog([create_item(0, skus=("item-1",))])
    catalog.apply_changes([create_item(1)])
    phone = CatalogPhone(catalog)
    phone.device.hide_item("item-1")
    phone.open_feed()
    assert list_ids(phone.device.get_next_tiles(9)) == ["item-0"]


@pytest.mark.parametrize("is_one_change", [False, True])
def test_sku_that_was_a_removed_identifier_names_its_new_product(is_one_change):
    phone = open_phone(catalog := LocalCatalog(create_items(3)))
    if not is_one_change:
        catalog.apply_changes([], ["item-0", "item-1"])
    catalog.apply_changes([create_item(3, skus=("item-0", "item-1"))], ["item-0", "item-1"] * is_one_change)
    phone.sync_again()
    assert sorted(list_ids(phone.device.get_next_tiles(9))) == ["item-2", "item-3"]
    phone.device.record_order("item-1")
    assert list_ids(phone.device.open_surface("all").get_next_tiles(9)) == ["item-2"]


@pytest.mark.parametrize("prefix", ["", "9b1deb4d-3b7d-4bad-9bdd-"])
def test_unknown_name_with_the_code_of_a_long_sku_hides_nothing(prefix):
    sku, name = prefix + "8a9e0b75eccc318e", prefix + "c4c2e7143c8d44b7"  # They have one CRC-32.
    phone = open_phone(LocalCatalog([create_item(0, skus=(sku,)), create_item(1)]))
    phone.device.hide_item(name)
    assert sorted(list_ids(phone.device.get_next_tiles(9))) == ["item-0", "item-1"]


@pytest.mark.parametrize("other_skus", [(), ("a", "z")])
@pytest.mark.parametrize("is_added_again", [False, True])
def test_sku_names_its_product_once_the_item_with_that_identifier_is_removed(other_skus, is_added_again):
    catalog = LocalCatalog(create_items(2))
    catalog.apply_changes([create_item(2, skus=tuple(sorted(("item-0", *other_skus))))])
    phone = open_phone(catalog)
    catalog.apply_changes([], ["item-0"])
    catalog.apply_changes([create_item(0)] if is_added_again else [])
    phone.sync_again()
    phone.device.record_order("item-0")
    expected = ["item-1", "item-2"] if is_added_again else ["item-1"]
    assert sorted(list_ids(phone.device.get_next_tiles(9))) == expected
