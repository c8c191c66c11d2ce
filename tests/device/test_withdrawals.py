"""Tiles of items that the device does not hold, while many other offers change."""

import random

import msgspec
import numpy as np
import pytest

from fixtures.catalog import create_items
from fixtures.catalog_phone import CatalogPhone
from fixtures.clocks import override_clock
from fixtures.scripted_gateway import START_TIME
from fixtures.seeds import list_seeds
from splitrank.candidates.local import LocalCatalog
from splitrank.candidates.withdrawals import create_empty_withdrawals
from splitrank.catalog import view as view_module
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.view import COMPACTION, CatalogView, compact_segments
from splitrank.device.withdrawals import Withdrawals
from splitrank.protocol.framing import ProtocolError, decode_frame, encode_frame
from splitrank.protocol.integers import decode_rice_list, encode_rice_list
from splitrank.protocol.messages import SYNC_PATH, SyncResponse
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.wire import encode_message

PAGE_IDS = [f"item-{index}" for index in range(5000, 5008)]


def open_product_page(item_count=6000):
    """Return a phone, and the tiles of PAGE_IDS, which are outside its library."""
    catalog = LocalCatalog(create_items(item_count), related_items={"item-1": PAGE_IDS}, slot_count=1024)
    phone = CatalogPhone(catalog)
    phone.open_feed()
    phone.device.set_related_items(msgspec.to_builtins(describe_related_items(catalog.view, "item-1")))
    tiles = [tile for tile in phone.device.get_next_tiles(64) if tile.item_id in PAGE_IDS]
    assert len(tiles) >= 4 and not any(tile.is_in_library for tile in tiles)
    return phone, tiles


def compact_catalog(catalog):
    return compact_segments(catalog.view.segments, [catalog.feature_space])


@pytest.mark.parametrize("seed", list_seeds(4))
def test_only_tiles_whose_offers_changed_are_removed(seed):
    rng, (phone, tiles) = random.Random(seed), open_product_page()
    catalog, changed_ids, unavailable_ids = phone.catalog, set(), set()
    other_ids = [f"item-{index}" for index in range(1100, 5000)]
    for round_index in range(4):
        for _ in range(rng.randint(1, 3)):
            item_ids = rng.sample(other_ids, rng.choice([1, 63, 64, 65, 300, min(900, len(other_ids))]))
            if rng.random() < 0.3 and (tile_id := rng.choice(tiles[1:]).item_id) not in changed_ids:
                item_ids.append(tile_id)
            changed_ids.update(item_ids)
            if values := rng.choice([None, {"available": False}, {"price": f"{round_index + 1}.01"}]):
                catalog.apply_changes([ItemPatch(item_id, values) for item_id in item_ids])
            else:
                catalog.apply_changes([], item_ids[-300:])
                other_ids = sorted(set(other_ids) - set(item_ids[-300:]))
            if not values or "available" in values:
                unavailable_ids.update(item_ids if values else item_ids[-300:])
            if rng.random() < 0.3:
                catalog.view = CatalogView([compact_catalog(catalog)])
        phone.sync_again()
        kept_tiles = list(filter(None, map(phone.device.refresh_tile, tiles)))
        priced_ids = {tile.item_id for tile in kept_tiles if tile.price}
        assert priced_ids == {tile.item_id for tile in tiles} - changed_ids
        assert unavailable_ids.isdisjoint(tile.item_id for tile in kept_tiles)


def start_sale(catalog, price, item_count=9000):
    catalog.apply_changes(
        [ItemPatch(f"item-{1100 + index}", {"price": price}) for index in range(item_count)]
    )


@pytest.mark.parametrize("sold_out_count", [0, 1, 300])
def test_available_tiles_stay_without_prices_after_a_sale_that_no_list_holds(sold_out_count):
    phone, tiles = open_product_page(10_200)
    catalog, expected_ids = phone.catalog, [tile.item_id for tile in tiles]
    for price in ("1.01", None, "2.01"):
        if sold_out_count:
            item_ids = [expected_ids.pop(), *(f"item-{2000 + each}" for each in range(sold_out_count - 1))]
            catalog.apply_changes([ItemPatch(each, {"available": False}) for each in item_ids])
        if price:
            start_sale(catalog, price)
            catalog.view = CatalogView([compact_catalog(catalog)])
        phone.sync_again()
        tiles = list(filter(None, map(phone.device.refresh_tile, tiles)))
        assert [tile.item_id for tile in tiles] == expected_ids
        assert not any(tile.price or tile.regular_price or tile.sale_price for tile in tiles)
    phone.restart()
    assert all(map(phone.device.refresh_tile, tiles))


def test_only_repriced_tiles_lose_their_prices_after_sales_that_exceed_the_devices_list():
    phone, tiles = open_product_page(21_000)
    phone.catalog.apply_changes([ItemPatch(tiles[0].item_id, {"available": False})])
    phone.sync_again()
    patches = [ItemPatch(tile.item_id, {"price": "1.01"}) for tile in tiles[:2]]
    for indexes in (range(1100, 5000), range(5100, 13_000), range(13_000, 21_000)):
        phone.catalog.apply_changes(patches + [ItemPatch(f"item-{i}", {"price": "1.01"}) for i in indexes])
        phone.sync_again()
        prices = [tile and tile.price for tile in map(phone.device.refresh_tile, tiles[:3])]
        assert prices == [None, "", tiles[2].price if indexes.stop < 21_000 else ""]


def test_sale_keeps_no_tile_that_was_removed_or_expires_soon():
    with override_clock(get_unix_time=lambda: START_TIME):
        phone, tiles = open_product_page(10_200)
        phone.catalog.apply_changes([], [tiles[0].item_id])
        phone.catalog.apply_changes([ItemPatch(tiles[1].item_id, {"expiration_date": START_TIME + 1000})])
        start_sale(phone.catalog, "1.01", 3800)
        phone.catalog.apply_changes(
            [ItemPatch(f"item-{each}", {"price": "1.01"}) for each in range(5100, 10_200)]
        )
        phone.sync_again()
        assert [bool(phone.device.refresh_tile(tile)) for tile in tiles[:4]] == [False, False, True, True]


def test_device_without_a_recent_sync_gets_no_earlier_withdrawals():
    phone, _ = open_product_page()
    responses, answer = [], phone.answer

    def record_response(path, *request):
        status, body = answer(path, *request)
        responses.extend([decode_sync_body(body).response] if path == SYNC_PATH else [])
        return status, body

    phone.device.end_session()
    phone.answer = record_response
    for index, (idle_seconds, expected) in enumerate([(240, True), (480, False)]):
        phone.run_for(idle_seconds)
        patches = [ItemPatch(f"item-{2000 + each}", {"price": f"{index + 1}.01"}) for each in range(100)]
        phone.catalog.apply_changes(patches)
        responses.clear()
        phone.device.request_sync()
        phone.run_for(5)
        assert len(decode_rice_list(responses[0].earlier_withdrawals)) == (100 if expected else 0)


@pytest.mark.parametrize("change_count", [0, 3, 4, 64, 65, 200])
def test_both_protocol_levels_get_the_same_items(change_count):
    phone, _ = open_product_page()
    for index in random.Random(0).sample(range(1100, 5000), change_count):
        phone.catalog.apply_changes([ItemPatch(f"item-{index}", {"price": "1.01"})])
    request, lists, sizes = phone.device.client.cache.create_request(b""), [], []
    for protocol_level in (1, 2):
        body = encode_message(msgspec.structs.replace(request, protocol_level=protocol_level))
        response = decode_sync_body(phone.answer(SYNC_PATH, body)[1]).response
        lists.append(Withdrawals().add_response(response, request.catalog_revision))
        sizes.append(len(response.withdrawn_item_numbers))
    assert lists[0] == lists[1] and len(lists[0].revisions) == change_count
    assert sizes == [4 * min(change_count, 64), 4 * change_count * (change_count < 4)]


@pytest.mark.parametrize("is_release_0_4", [False, True])
def test_list_starts_after_the_removals_that_a_compaction_dropped(monkeypatch, is_release_0_4):
    catalog, withdrawals = LocalCatalog(create_items(1500), slot_count=1024), create_empty_withdrawals("", 1)
    withdrawals = withdrawals.follow_view(catalog.view)
    catalog.apply_changes([], ["item-1100"])
    dropped_revision = catalog.revision
    catalog.apply_changes([], [f"item-{1200 + index}" for index in range(70)])
    monkeypatch.setattr(view_module, "MAX_EARLIER_WITHDRAWAL_COUNT", 65 if is_release_0_4 else 70)
    segment = compact_catalog(catalog)
    if is_release_0_4:
        del segment[COMPACTION]
    withdrawals = withdrawals.follow_view(CatalogView([segment]))
    assert withdrawals._revisions[0] == dropped_revision + is_release_0_4


def create_response(revision, unix_time, gaps):
    return SyncResponse(
        model_version=1,
        catalog_revision=revision,
        unix_time=unix_time,
        withdrawal_start_revision=revision,
        earlier_withdrawals=encode_rice_list(np.array(gaps)),
        earlier_withdrawal_start_revision=revision - 1,
    )


def test_device_keeps_a_long_list_only_while_tiles_may_need_it():
    withdrawals = Withdrawals(1).add_response(create_response(2, 1000, [0] * 3000), 1)
    withdrawals = decode_frame(encode_frame(withdrawals), Withdrawals)
    withdrawals = withdrawals.add_response(create_response(3, 1300, [5000]), 2)
    assert [withdrawals.may_be_withdrawn(each, 1) for each in (0, 2999, 3000, 5000)] == [1, 1, 0, 1]
    withdrawals = withdrawals.add_response(create_response(4, 1400, [5001]), 3)
    assert (len(withdrawals.revisions), withdrawals.start_revision) == (1024, 2)


@pytest.mark.parametrize("gaps", [[0] * 8193, [2**31 - 1] * 3], ids=["count", "item number"])
def test_list_beyond_the_limits_is_refused(gaps):
    with pytest.raises(ProtocolError, match="earlier_withdrawals"):
        Withdrawals().add_response(create_response(2, 1000, gaps), 1)
