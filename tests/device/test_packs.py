"""A device's downloads of packs, on a virtual clock."""

from itertools import pairwise
from random import Random

import pytest

from fixtures.catalog import create_items
from fixtures.catalog_phone import CatalogPhone
from fixtures.scripted_gateway import GATEWAYS, VirtualPhone, create_refusal
from splitrank.candidates.fields import encode_value
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.patches import ItemPatch
from splitrank.protocol.messages import PACKS_PATH, SyncRequest
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.wire import decode_request

BLOCK_COUNT = 20
CDN_URL = "https://cdn.test/feed"


@pytest.fixture
def catalog():
    return LocalCatalog(create_items(5000))


def count_blocks(phone):
    return phone.device.client.cache.library.block_count


def test_interrupted_downloads_resume_and_the_gateways_stay_listed(catalog):
    phone = CatalogPhone(catalog)
    phone.max_download_bytes = 20_000
    phone.device.start_session()
    phone.run_for(0.1)
    assert count_blocks(phone) == 4 and len(phone.device.get_next_tiles(300)) == 300
    phone.run_for(20)
    offsets = [request.download.offset for request in phone.list_downloads()]
    assert offsets[:3] == [0, 20_000, 40_000] and offsets.count(0) == 2
    assert all(not request.body and not request.query for request in phone.list_downloads())
    phone.restart()
    assert count_blocks(phone) == BLOCK_COUNT and phone.device.client.gateways.listed == GATEWAYS


def test_metered_budget_survives_a_restart_and_spares_other_networks(catalog):
    phone = CatalogPhone(catalog, metered_daily_pack_bytes=100_000)
    answer_download = phone.answer_download
    phone.answer_download = lambda request: (200, bytes(len(answer_download(request)[1])))
    phone.open_feed()
    phone.run_for(100)
    phone.answer_download = answer_download
    phone.restart()
    phone.open_feed()
    phone.run_for(200)
    assert count_blocks(phone) == 4 and len(phone.list_downloads()) == 1
    phone.device.set_metered(False)
    phone.run_for(80)
    assert count_blocks(phone) == BLOCK_COUNT


@pytest.mark.parametrize("cdn_answer", [(404, b"missing"), (200, b"forged"), (206, b"")])
def test_faulty_cdn_is_replaced_by_the_gateways(catalog, cdn_answer):
    catalog.pack_lister.url_field, phone = encode_value("pack_url", CDN_URL), CatalogPhone(catalog)
    answer_download = phone.answer_download
    phone.answer_download = lambda each: (
        cdn_answer if each.gateways[0].url == CDN_URL else answer_download(each)
    )
    phone.open_feed()
    phone.run_for(30)
    assert [each.gateways[0].url == CDN_URL for each in phone.list_downloads()] == [True, True, False, False]
    assert count_blocks(phone) == BLOCK_COUNT


def test_oversized_download_is_aborted_and_spends_the_budget(catalog):
    phone = CatalogPhone(catalog, metered_daily_pack_bytes=250_000)
    phone.answer_download, phone.max_download_bytes = lambda request: (200, bytes(10**6)), 200_000
    phone.open_feed()
    phone.run_for(300)
    assert len(phone.list_downloads()) == 1 and "exceeds its size" in phone.device.client.last_error


def test_refused_download_is_not_repeated_before_the_next_sync(catalog):
    phone = CatalogPhone(catalog)
    phone.answer_download = lambda request: create_refusal(RefusalCode.OVERLOADED)
    phone.open_feed()
    phone.run_for(300)
    times = [time for time, request in phone.sent if request.download]
    assert len(times) >= 4 and all(later - earlier > 44 for earlier, later in pairwise(times))


def create_phone_with_own_io(catalog, **options):
    """As the manual says, it POSTs every request's body to its path, and ignores `Request.download`."""
    phone = VirtualPhone(**options)
    reference = CatalogPhone(catalog)
    phone.answer = lambda path, body: (
        (200, catalog.read_pack(path)) if path.startswith(PACKS_PATH) else reference.answer(path, body)
    )
    return phone


def test_own_io_fills_its_library_from_the_gateways_although_the_shop_has_a_cdn(catalog):
    catalog.pack_lister.url_field = encode_value("pack_url", CDN_URL)
    phone = create_phone_with_own_io(catalog)
    phone.open_feed()
    assert count_blocks(phone) == BLOCK_COUNT
    assert {request.gateways[0] for _, request in phone.sent} <= set(GATEWAYS)


def test_library_with_own_io_stops_growing_at_the_metered_budget(catalog):
    phone, block_counts = create_phone_with_own_io(catalog, metered_daily_pack_bytes=80_000), []
    for is_metered in (True, True, False):
        phone.restart()
        phone.device.set_metered(is_metered)
        phone.open_feed()
        phone.run_for(200)
        block_counts.append(count_blocks(phone))
    assert block_counts == [16, 16, BLOCK_COUNT]


def test_failed_download_with_own_io_spends_the_budget_and_waits_for_the_next_sync(catalog):
    phone = create_phone_with_own_io(catalog, metered_daily_pack_bytes=250_000)
    answer = phone.answer
    phone.answer = lambda path, body: None if path.startswith(PACKS_PATH) else answer(path, body)
    phone.open_feed()
    phone.run_for(600)
    times = [time for time, request in phone.sent if request.download]
    assert 2 <= len(times) <= 4 and all(later - earlier > 44 for earlier, later in pairwise(times))


def test_sync_that_timed_out_with_own_io_is_retried_without_packs(catalog):
    phone = create_phone_with_own_io(catalog)
    client = phone.device.client
    phone.device.start_session()
    for _ in range(4):  # No request gets a response.
        phone.clock.now = max(phone.clock.now, client.get_due_time())
        client.poll_request()
    phone.run_for(40)
    assert (client.cache.state.slate_counter, count_blocks(phone), len(phone.sent)) == (1, 4, 1)
    phone.run_for(80)
    assert count_blocks(phone) == BLOCK_COUNT


def reprice_items(catalog):
    prices = {f"item-{index}": f"{index * 2654435761 % 10**9}.5" for index in range(5000)}
    catalog.apply_changes([ItemPatch(item_id, {"price": price}) for item_id, price in prices.items()])
    return prices


def test_blocks_without_current_prices_stay_hidden_after_a_restart_and_a_refusal(catalog):
    phone = CatalogPhone(catalog)
    phone.open_feed()
    last_tile, prices = phone.device.get_next_tiles(5000)[-1], reprice_items(catalog)
    phone.sync_again()
    assert last_tile.price != prices[last_tile.item_id] and phone.device.refresh_tile(last_tile).price == ""
    phone.restart()
    tiles = phone.device.get_next_tiles(5000)
    assert 1024 <= len(tiles) < 4000 and all(tile.price == prices[tile.item_id] for tile in tiles)

    phone.answer = lambda *request: create_refusal(RefusalCode.MALFORMED)
    phone.device.request_sync()
    phone.run_for(5)
    assert decode_request(phone.sent[-1][1].body, SyncRequest).protocol_level
    phone.answer = phone.answer_from_catalog
    phone.open_feed()
    phone.run_for(40)
    assert {tile.item_id: tile.price for tile in phone.device.get_next_tiles(5000)} == prices


def test_sync_outside_a_session_continues_until_no_block_is_hidden(catalog):
    phone = CatalogPhone(catalog)
    for _ in range(2):
        phone.device.request_sync()
        phone.run_for(600)
        assert count_blocks(phone) == BLOCK_COUNT
        reprice_items(catalog)
    assert 6 <= len(phone.sent) <= 9


@pytest.mark.parametrize("lists_packs", [False, True])
def test_tiles_stay_with_current_prices_while_their_items_change_slots(catalog, lists_packs):
    phone = CatalogPhone(catalog)
    phone.open_feed()
    phone.run_for(30)
    prices = {f"item-{index}": f"{index}.5" for index in range(1000, 1100)}
    tiles = [tile for tile in phone.device.get_next_tiles(5000) if int(tile.item_id[5:]) >= 1000]
    catalog.apply_changes(
        [ItemPatch(f"item-{index}", {"available": False}) for index in range(1000)]
        + [ItemPatch(item_id, {"price": price}) for item_id, price in prices.items()]
    )
    catalog.pack_lister.lists_packs = lists_packs
    for removed_count in range(3):
        phone.sync_again()
        tiles = list(filter(None, map(phone.device.refresh_tile, tiles)))
        assert len(tiles) == 4000 - removed_count
        assert {tile.item_id: tile.price for tile in tiles if tile.item_id in prices} == prices
        catalog.apply_changes([], [prices.popitem()[0]])


def test_tile_stays_after_its_item_has_left_the_library_until_its_offer_changes():
    catalog = LocalCatalog(create_items(3000), slot_count=1024)
    phone = CatalogPhone(catalog)
    phone.open_feed()
    tiles = [tile for tile in phone.device.get_next_tiles(3000) if tile.is_in_library]
    catalog.apply_changes([ItemPatch(f"item-{index}", {"sales_rank": 3000 - index}) for index in range(3000)])
    catalog.plan_libraries()
    phone.sync_again()
    held_numbers = phone.device.client.cache.library.columns["item_number"]
    repriced, removed, *others = (tile for tile in tiles if tile.item_number not in held_numbers)
    assert len(others) > 500 and all(map(phone.device.refresh_tile, tiles))
    catalog.apply_changes([ItemPatch(repriced.item_id, {"price": "1.00"})], [removed.item_id])
    phone.sync_again()
    assert phone.device.refresh_tile(repriced) is None and phone.device.refresh_tile(removed) is None
    assert all(phone.device.refresh_tile(tile).price == tile.price for tile in others)


def test_tile_outside_the_library_stays_while_100_other_prices_change():
    catalog = LocalCatalog(create_items(3000), slot_count=1024)
    phone = CatalogPhone(catalog)
    phone.open_feed()
    tile = next(tile for tile in phone.device.get_next_tiles(3000) if not tile.is_in_library)
    other_ids = [item_id for item_id in catalog.entries if item_id != tile.item_id][:100]
    catalog.apply_changes([ItemPatch(item_id, {"price": "1.00"}) for item_id in other_ids])
    for _ in range(3):  # Later slates have other inline items.
        phone.sync_again()
    assert phone.device.refresh_tile(tile)


def test_tile_has_its_new_price_or_none_while_the_changed_prices_exceed_one_response(catalog):
    phone = CatalogPhone(catalog)
    phone.open_feed()
    phone.run_for(30)
    tiles, random = phone.device.get_next_tiles(5000)[::10], Random(0)
    prices = {f"item-{index}": f"{random.randrange(10**6)}.99" for index in range(5000)}
    catalog.apply_changes([ItemPatch(item_id, {"price": price}) for item_id, price in prices.items()])
    phone.sync_again()
    refreshed_tiles = [tile for tile in map(phone.device.refresh_tile, tiles) if tile.price]
    assert 100 < len(refreshed_tiles) < len(tiles)
    assert all(tile.price == prices[tile.item_id] for tile in refreshed_tiles)
    phone.run_for(5)
    assert all(phone.device.refresh_tile(tile).price == prices[tile.item_id] for tile in tiles)
