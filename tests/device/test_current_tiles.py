"""An app that is online shows current prices, on its first screen and on tiles that are already visible."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from queue import SimpleQueue

import pytest

from fixtures.scripted_gateway import FIRST_INLINE_NUMBER, VirtualPhone
from splitrank.device import device as device_module


@pytest.mark.parametrize("is_online", [True, False])
def test_wait_for_slate_returns_after_the_sessions_first_sync_or_its_failure(monkeypatch, is_online):
    monkeypatch.setattr(device_module, "MAX_SYNC_WAIT_SECONDS", 300, raising=False)
    phone, dispatched = VirtualPhone(), SimpleQueue()
    phone.run_session()
    phone.gateway.set_availability([3], 0)
    phone.gateway.change_price(4, "1.23")
    phone.restart()
    phone.device.start_session()
    phone.device.dispatch = dispatched.put
    if not is_online:
        phone.go_offline()

    def show_first_screen():
        assert phone.device.wait_for_slate(300)
        return {tile.item_id: tile.price for tile in phone.device.get_next_tiles(1000)}

    with ThreadPoolExecutor(1) as executor:
        showing = executor.submit(show_first_screen)
        showing.add_done_callback(lambda _: dispatched.put(lambda: None))
        dispatched.get()()
        phone.run_for(0)
        prices = showing.result(120)
    assert ("item-3" not in prices, prices["item-4"] == "1.23") == (is_online, is_online)


def test_refreshed_tile_has_the_current_price_and_a_removed_one_is_none():
    phone = VirtualPhone()
    phone.open_feed()
    tiles = {tile.item_number: tile for tile in phone.device.get_next_tiles(1000)}
    phone.gateway.set_availability([3], 0)
    phone.gateway.change_price(4, "1.23")
    phone.gateway.total_block_count = 1
    phone.sync_again()
    removed, repriced, dropped = (phone.device.refresh_tile(tiles[number]) for number in (3, 4, 300))
    assert (removed, repriced.price, repriced.position) == (None, "1.23", tiles[4].position)
    assert dropped.price == tiles[300].price  # No response has listed it as withdrawn.
    phone.device.record_tap(repriced)
    phone.device.reset()
    assert phone.device.refresh_tile(repriced) is None


@pytest.mark.parametrize("method_name", ["hide_item", "record_order"])
@pytest.mark.parametrize("is_in_library", [True, False])
def test_tile_of_a_hidden_or_ordered_item_is_removed(method_name, is_in_library):
    phone = VirtualPhone()
    phone.open_feed()
    tiles = [each for each in phone.device.get_next_tiles(1000) if each.is_in_library == is_in_library]
    phone.sync_again()
    getattr(phone.device, method_name)(tiles[0].item_id)
    phone.device.record_view(tiles[1].item_id)
    assert [phone.device.refresh_tile(each) is None for each in tiles[:2]] == [True, False]


def test_tile_of_an_earlier_slate_stays_only_for_a_few_minutes():
    phone = VirtualPhone()
    phone.open_feed()
    tile = next(each for each in phone.device.get_next_tiles(1000) if each.item_number >= FIRST_INLINE_NUMBER)
    phone.sync_again()
    assert phone.device.refresh_tile(tile) is tile
    assert phone.device.refresh_tile(replace(tile, price_change_time=tile.price_time - 1)) is None
    assert phone.device.refresh_tile(replace(tile, price_time=tile.price_time + 9999)) is None
    phone.run_for(400)
    assert phone.device.refresh_tile(tile) is None
