"""Views outside the feed, and the related items that come with a product page."""

import random

import msgspec
import pytest

from fixtures.catalog import create_claims, create_items, create_model
from fixtures.catalog_phone import CatalogPhone
from fixtures.scripted_gateway import START_TIME, VirtualPhone
from fixtures.seeds import list_seeds
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.view import CatalogView, compact_segments
from splitrank.protocol.messages import SyncRequest
from splitrank.protocol.wire import decode_request

LAMP = {"item_id": "lamp", "item_number": 900_000, "title": "Lamp", "regular_price": "30", "sale_price": "25"}


@pytest.fixture
def phone():
    phone = VirtualPhone()
    phone.open_feed()
    return phone


def list_next_ids(phone, count=2000):
    return [tile.item_id for tile in phone.device.get_next_tiles(count)]


def test_an_item_that_was_viewed_since_the_previous_session_is_left_out(phone):
    phone.device.record_view("item-1")
    phone.device.end_session()
    phone.device.record_view("item-2")
    phone.open_feed()
    phone.device.record_view("item-3")
    phone.sync_again()
    assert {"item-1", "item-2", "item-3"}.intersection(list_next_ids(phone)) == {"item-1"}


def test_four_related_items_lead_the_feed_without_a_request(phone):
    request_count = len(phone.sent)
    phone.device.hide_item("item-5")
    phone.device.set_related_items(
        [LAMP, "unknown", "item-5", LAMP, *(f"item-{each}" for each in range(7, 12))]
    )
    lamp, *others = phone.device.get_next_tiles(5)
    phone.device.record_tap(lamp)
    phone.run_for(1)
    assert (lamp.title, lamp.price, len(phone.sent)) == ("Lamp", "25", request_count)
    assert [tile.item_id for tile in others[:3]] == ["item-7", "item-8", "item-9"]
    assert others[3].item_id != "item-10" and "item-7" not in list_next_ids(phone)


def restart_app(phone):
    phone.device.end_session()
    phone.restart()
    phone.open_feed()


@pytest.mark.parametrize("url_size", [20, 600])  # The longer list exceeds the record.
def test_related_items_continue_after_each_restart(phone, url_size):
    generator = random.Random(0)
    phone.device.set_related_items(
        [
            LAMP | {"item_id": f"lamp-{index}", "item_number": 900_000 + index, "image": image}
            for index in range(32)
            for image in [f"https://i.test/{generator.randbytes(url_size).hex()}"]
        ]
    )
    assert phone.device.get_next_tiles(1)[0].can_show_image
    restart_app(phone)
    (tile,) = phone.device.get_next_tiles(1)
    assert (tile.item_id, tile.price, tile.can_show_image) == ("lamp-1", "25", False)
    restart_app(phone)
    assert [each for each in list_next_ids(phone, 10) if "lamp" in each] == ["lamp-2", "lamp-3"]


def change_region(phone):
    phone.gateway.response_overrides["library_id"] = b"other"
    phone.sync_again()
    phone.device.allow_background_upload()
    phone.restart()  # No call of the feed has seen the new library.


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    "withdraw",
    [
        change_region,
        lambda phone: phone.device.set_related_items([]),
        lambda phone: phone.run_for(301),
        lambda phone: phone.device.reset(),
        lambda phone: phone.device.hide_item("lamp"),
    ],
)
def test_a_related_item_is_dropped_after_a_timeout_a_reset_or_hiding(phone, withdraw, is_restarted):
    phone.device.set_related_items([LAMP])
    withdraw(phone)
    if is_restarted:
        restart_app(phone)
    assert "lamp" not in list_next_ids(phone, 10)


@pytest.mark.parametrize("items", ["lamp", [7], [LAMP | {"sale_price": "free"}], [{"title": "Lamp"}]])
def test_malformed_related_items_are_refused(phone, items):
    with pytest.raises(ValueError, match="items must be"):
        phone.device.set_related_items(items)


def test_sale_of_a_related_item_ends_on_the_servers_clock(phone):
    phone.clock.unix_offset += 1000
    phone.sync_again()
    lamp = LAMP | {"sale_end": START_TIME + int(phone.clock.now) + 20}
    phone.device.set_related_items([lamp, lamp | {"item_id": "other", "item_number": 900_001}])
    (tile,) = phone.device.get_next_tiles(1)
    assert phone.device.refresh_tile(tile).price == "25"
    phone.run_for(21)
    (later_tile,) = phone.device.get_next_tiles(1)
    assert (phone.device.refresh_tile(tile), later_tile.item_id, later_tile.price) == (None, "other", "30")


@pytest.mark.parametrize("seed", list_seeds(4))
def test_sync_withdraws_exactly_the_unavailable_tiles_outside_the_library(seed):
    rng, region = random.Random(seed), ["", "DE"][seed % 2]
    outside_ids = [f"item-{index}" for index in range(1500, 1508)]
    catalog = LocalCatalog(create_items(1600), related_items={"item-1": outside_ids}, slot_count=1024)
    model, phone = create_model(catalog.feature_space), VirtualPhone()

    def answer_sync(path, body):
        return 200, catalog.answer_sync(
            decode_request(body, SyncRequest), create_claims(region=region), model
        )

    def withdraw_items(item_ids):
        if (values := rng.choice([None, {"available": False}, {"regions": ("JP",)}])) is None:
            catalog.apply_changes([], item_ids)
        else:
            catalog.apply_changes([ItemPatch(item_id, values) for item_id in item_ids])
        if rng.random() < 0.5:
            catalog.view = CatalogView([compact_segments(catalog.view.segments, [catalog.feature_space])])

    phone.answer = answer_sync
    catalog.apply_changes([ItemPatch("item-2", {"offers": {"DE": {"available": False}}})])
    phone.open_feed()
    phone.device.set_related_items(
        msgspec.to_builtins(describe_related_items(catalog.view, "item-1", region))
    )
    tiles = phone.device.get_next_tiles(3)
    assert [tile.item_id for tile in tiles] == outside_ids[:3] and not any(
        each.is_in_library for each in tiles
    )
    for count in (1, 2):
        withdraw_items([outside_ids[count - 1], outside_ids[count + 2]])
        withdraw_items([f"item-{1100 + 100 * count + index}" for index in range(60)])
        phone.sync_again()
        assert [bool(phone.device.refresh_tile(tile)) for tile in tiles] == [False, count < 2, True]
    assert list_next_ids(phone, 1) == [outside_ids[5]]
    # These exceed `withdrawn_item_numbers`, so that the earlier ones need `earlier_withdrawals`.
    withdraw_items([f"item-{1400 + index}" for index in range(70)])
    phone.sync_again()
    assert phone.device.refresh_tile(tiles[2])
    withdraw_items([outside_ids[2]])
    withdraw_items([f"item-{1510 + index}" for index in range(70)])
    phone.sync_again()
    assert phone.device.refresh_tile(tiles[2]) is None


def test_restocked_item_is_no_longer_withdrawn(phone):
    phone.gateway.change_price(0, "1.00")
    phone.gateway.change_price(0, "2.00")
    phone.gateway.response_overrides = {"withdrawn_item_numbers": (900_000).to_bytes(4, "little")}
    phone.sync_again()
    for revision, expected in [(1, False), (3, True)]:
        phone.device.set_related_items([LAMP | {"catalog_revision": revision}])
        assert ("lamp" in list_next_ids(phone, 4)) == expected


def open_product_page():
    """Return a phone after its first sync, and a list of one related item that is outside its library."""
    catalog = LocalCatalog(create_items(1600), related_items={"item-1": ["item-1500"]}, slot_count=1024)
    phone = CatalogPhone(catalog)
    phone.open_feed()
    return phone, msgspec.to_builtins(describe_related_items(catalog.view, "item-1"))


def test_tile_outside_the_library_has_no_outdated_price_after_a_sync():
    phone, related_items = open_product_page()
    phone.device.set_related_items(related_items)
    (tile,) = phone.device.get_next_tiles(1)
    phone.catalog.apply_changes([ItemPatch("item-1500", {"price": "1234.56"})])
    phone.sync_again()
    refreshed = phone.device.refresh_tile(tile)
    assert tile.item_id == "item-1500"
    assert refreshed is None or refreshed.price == "1234.56"


@pytest.mark.parametrize(
    ("item_id", "values"),
    [("item-1400", {"price": "1234.56"}), ("item-1500", {"offers": {"JP": {"price": "1234"}}})],
)
def test_tile_outside_the_library_stays_after_a_change_of_another_price(item_id, values):
    phone, related_items = open_product_page()
    phone.device.set_related_items(related_items)
    (tile,) = phone.device.get_next_tiles(1)
    phone.catalog.apply_changes([ItemPatch(item_id, values)])
    phone.sync_again()
    assert (tile.item_id, phone.device.refresh_tile(tile)) == ("item-1500", tile)


def test_repriced_related_item_is_shown_only_from_a_later_product_page():
    phone, related_items = open_product_page()
    phone.catalog.apply_changes([ItemPatch("item-1500", {"price": "1234.56"})])
    phone.sync_again()
    related_items += msgspec.to_builtins(describe_related_items(phone.catalog.view, "item-1"))
    phone.device.set_related_items(related_items)
    assert phone.device.get_next_tiles(1)[0].price == "1234.56"


@pytest.mark.parametrize("restarts", [False, True])
def test_cached_related_item_is_shown_after_the_removal_of_another_item(restarts):
    phone, related_items = open_product_page()
    phone.catalog.apply_changes([], ["item-1400"])
    phone.sync_again()
    if restarts:
        phone.device.end_session()
        phone.run_for(1)
        phone.restart()
        phone.open_feed()
    phone.device.set_related_items(related_items)
    assert list_next_ids(phone, 1) == ["item-1500"]


def test_related_items_of_the_previous_region_are_dropped(phone):
    phone.device.set_related_items([LAMP, LAMP | {"item_id": "other", "item_number": 900_001}])
    (tile,) = phone.device.get_next_tiles(1)
    phone.gateway.response_overrides = {"library_id": b"DE"}
    phone.sync_again()
    assert (tile.item_id, phone.device.refresh_tile(tile)) == ("lamp", None)
    assert "other" not in list_next_ids(phone, 4)
    phone.device.set_related_items([LAMP | {"item_id": "other", "item_number": 900_001}])
    assert phone.device.refresh_tile(*phone.device.get_next_tiles(1)).item_id == "other"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_reloaded_product_page_leads_with_the_same_related_items(is_restarted):
    related_ids = ["item-21", "item-41", "item-61"]
    phone, orders = CatalogPhone(LocalCatalog(create_items(900), related_items={"item-1": related_ids})), []
    for _ in range(3):
        phone.open_feed()
        phone.device.record_view("item-1")
        phone.device.set_related_items(["item-800", "item-801", *related_ids])
        orders.append(list_next_ids(phone, 12))
        phone.device.end_session()
        if is_restarted:
            phone.restart()
    assert all(each[:2] == ["item-800", "item-801"] and {*related_ids} < {*each} for each in orders)


def create_page(first_number, count=16, **fields):
    return [
        LAMP | {"item_id": f"lamp-{number}x", "item_number": 900_000 + number, "popularity": 200} | fields
        for number in range(first_number, first_number + count)
    ]


def list_page_numbers(phone, count=2000):
    tiles = phone.device.get_next_tiles(count)
    return [tile.item_number - 900_000 for tile in tiles if tile.item_number >= 900_000]


def test_model_ranks_the_items_of_the_last_four_pages_once(phone):
    for first_number in (0, 100, 200, 300, 400, 400):
        phone.device.set_related_items(create_page(first_number))
    phone.device.hide_item("lamp-305x")
    phone.device.set_related_items([])  # The page of an item without related items.
    numbers = list_page_numbers(phone, 400)
    assert numbers[:6] == [*range(400, 405), 300]
    assert sorted(numbers) == [each for each in range(100, 416) if each % 100 < 16 and each != 305]
    phone.device.end_session()
    phone.open_feed()
    assert list_page_numbers(phone, 400) == []


def test_item_of_several_pages_and_of_an_interest_ranks_higher(phone):
    phone.device.record_view("absent", category="Rare")
    phone.device.set_related_items(create_page(15, 1) + create_page(100))
    phone.device.set_related_items(
        create_page(0, 14) + create_page(14, 1, category="Rare") + create_page(15, 1)
    )
    assert set(list_page_numbers(phone, 400)[4:6]) == {14, 15}


@pytest.mark.parametrize(
    "withdraw",
    [
        lambda phone: phone.run_for(301),
        lambda phone: phone.device.reset(),
        lambda phone: (phone.gateway.response_overrides.update(library_id=b"DE"), phone.sync_again()),
    ],
)
def test_ranked_pages_are_dropped_after_a_timeout_a_reset_or_a_change_of_region(phone, withdraw):
    phone.device.set_related_items(create_page(0))
    phone.device.set_related_items(create_page(100))
    phone.device.get_next_tiles(6)
    withdraw(phone)
    assert list_page_numbers(phone) == []


def test_page_has_the_16_best_items_of_the_catalog_and_a_sync_withdraws_a_ranked_one():
    views = [
        (f"{other} {count}", f"item-{each}")
        for other in range(1500, 1520)
        for count in range(1530 - other)
        for each in (1, other)
    ]
    items = [msgspec.structs.replace(item, title="") for item in create_items(1600)]
    phone = CatalogPhone(catalog := LocalCatalog(items, views=views, slot_count=1024))
    phone.open_feed()
    related_items = describe_related_items(catalog.view, "item-1")
    item_ids = [each.item_id for each in related_items]
    assert len(item_ids) == 16 and set(item_ids[:4]) < {f"item-{each}" for each in range(1500, 1508)}
    phone.device.set_related_items(msgspec.to_builtins(related_items))
    assert list_next_ids(phone, 5)[:4] == item_ids[:4]
    catalog.apply_changes([ItemPatch(item_ids[14], {"price": "1.00"})], [item_ids[15]])
    phone.sync_again()
    assert set(list_next_ids(phone)) & set(item_ids[5:]) == set(item_ids[5:14])
