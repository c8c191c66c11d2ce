"""Views outside the feed, and the related items that come with a product page."""

import pytest

from fixtures.scripted_gateway import VirtualPhone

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


@pytest.mark.parametrize(
    "withdraw",
    [
        lambda phone: phone.run_for(301),
        lambda phone: phone.device.reset(),
        lambda phone: phone.device.hide_item("lamp"),
    ],
)
def test_a_related_item_is_dropped_after_a_timeout_a_reset_or_hiding(phone, withdraw):
    phone.device.set_related_items([LAMP])
    withdraw(phone)
    assert "lamp" not in list_next_ids(phone, 10)


@pytest.mark.parametrize("items", ["lamp", [7], [LAMP | {"sale_price": "free"}], [{"title": "Lamp"}]])
def test_malformed_related_items_are_refused(phone, items):
    with pytest.raises(ValueError, match="items must be"):
        phone.device.set_related_items(items)
