"""Personal slates, from the server's encoder to the tiles of the Python SDK."""

from random import Random

import pytest
from msgspec.structs import replace

from fixtures.catalog import create_claims, create_item, create_items
from fixtures.catalog_phone import CatalogPhone
from fixtures.scripted_gateway import START_TIME, QuotaStorage, create_token
from fixtures.seeds import get_seed_count
from splitrank.candidates.local import LocalCatalog
from splitrank.candidates.personal_slates import Candidate
from splitrank.catalog.item import Offer
from splitrank.catalog.patches import ItemPatch
from splitrank.device.personal_slate import PERSONAL_SLATE_KEY
from splitrank.protocol.messages import SYNC_PATH
from splitrank.protocol.personal_slates import format_personal_slate

ITEM_COUNT = 1500
INDEXES = range(1400, 1420)  # Outside the library.
ITEM_IDS = [f"item-{index}" for index in INDEXES]


def open_phone(items=None, region="", **options):
    catalog = LocalCatalog(items or create_items(ITEM_COUNT), slot_count=512)
    phone = CatalogPhone(catalog, create_claims(region=region), **options)
    phone.slate_catalog = None
    phone.open_feed()
    phone.run_for(10)
    return phone


def fetch_slate(phone, item_ids=ITEM_IDS, region=None):
    phone.slate_catalog = phone.catalog.create_slate_catalog(phone.slate_catalog)
    slate, _ = phone.slate_catalog.create_slate(
        [Candidate(item_id, -index) for index, item_id in enumerate(item_ids)],
        phone.claims.region.decode() if region is None else region,
        phone.device.get_personal_slate_status().cursor,
    )
    return format_personal_slate(slate)


def renew_slate(phone, *arguments, **keywords):
    slate = fetch_slate(phone, *arguments, **keywords)
    assert phone.device.set_personal_slate(slate)
    return slate


def list_personal_tiles(phone, item_ids=ITEM_IDS):
    tiles = phone.device.open_surface("all").get_next_tiles(ITEM_COUNT)
    return {tile.item_id: tile for tile in tiles if tile.item_id in item_ids}


def count_items(phone):
    return phone.device.get_personal_slate_status().item_count


def test_scores_and_behaviour_rank_the_items_offline_and_after_a_restart():
    phone = open_phone()
    renew_slate(phone)
    phone.go_offline()
    phone.restart()
    phone.device.start_session()
    assert [tile.item_id for tile in phone.device.get_next_tiles(2)] == ITEM_IDS[:2]
    phone.device.record_view("other", category=create_item(INDEXES[-1]).category)
    assert ITEM_IDS[-1] in [tile.item_id for tile in phone.device.get_next_tiles(4)]
    assert len(list_personal_tiles(phone)) == len(ITEM_IDS)


def test_images_of_the_items_are_prefetched():
    phone = open_phone()
    renew_slate(phone)
    for url in phone.device.get_prefetch_urls(is_metered=False):
        phone.device.record_cached_image(url, 1000)
    urls = phone.device.get_prefetch_urls(is_metered=False)
    assert {create_item(index).image for index in INDEXES} <= {*urls}


def test_no_request_to_a_gateway_depends_on_the_slate():
    runs = []
    for item_ids in (None, ITEM_IDS):
        phone = open_phone(uses_datagrams=False)
        if item_ids:
            renew_slate(phone, item_ids)
            phone.device.record_tap(phone.device.get_next_tiles(1)[0])
        phone.run_for(300)
        runs.append([(time, request.body) for time, request in phone.sent if request.path == SYNC_PATH])
    assert runs[0] == runs[1] and len(runs[0]) > 4


@pytest.mark.parametrize("seed", range(get_seed_count(3)))
def test_no_tile_is_outdated_after_a_sync_and_none_is_missing_after_a_renewal(seed):
    random, phone = Random(seed), open_phone(region="DE")
    items = {item.item_id: item for item in create_items(ITEM_COUNT)}
    indexes = [*INDEXES[:8], 3, 4]
    item_ids, removed_ids = [f"item-{index}" for index in indexes], set()

    def list_expected_prices():
        return {
            item.item_id: next((offer.price for offer in item.offers if offer.region == "DE"), item.price)
            for item in map(items.get, item_ids)
            if item.available and item.item_id not in removed_ids and item.regions != ("FR",)
        }

    def list_prices():
        return {item_id: tile.price for item_id, tile in list_personal_tiles(phone, item_ids).items()}

    renew_slate(phone, item_ids)
    for step in range(40):
        index, price = random.choice(indexes), f"{100 + step}.00"
        changes = [
            {"price": price},
            {"available": False},
            {"regions": ("FR",)},
            {"offers": (Offer("DE", price),)},
            {"offers": (Offer("FR", price),)},
            {},
        ]
        item = items[f"item-{index}"] = create_item(index, **random.choice(changes))
        is_removal = index in INDEXES and random.random() < 0.2
        (removed_ids.add if is_removal else removed_ids.discard)(item.item_id)
        phone.catalog.apply_changes(
            [] if is_removal else [item], [item.item_id] * is_removal, plans_libraries=False
        )
        if random.random() < 0.2:  # Too many changes for a response after a long pause.
            phone.device.end_session()
            phone.catalog.apply_changes([create_item(each, price=price) for each in range(1000, 1100)])
            phone.run_for(3600)
            phone.restart()
            phone.open_feed()
        phone.sync_again()
        assert list_prices().items() <= list_expected_prices().items()
        if random.random() < 0.7:
            renew_slate(phone, item_ids)
            assert list_prices() == list_expected_prices()
            assert not phone.device.get_personal_slate_status().needs_renewal


def test_renewal_is_due_for_each_session_and_each_withdrawal_and_has_only_the_changes():
    phone = open_phone()
    whole_size = len(renew_slate(phone))
    phone.sync_again()
    assert not phone.device.get_personal_slate_status().needs_renewal
    tile = list_personal_tiles(phone)[ITEM_IDS[0]]
    phone.catalog.apply_changes([create_item(INDEXES[0], price="1.00", title="New")])
    phone.sync_again()
    assert phone.device.get_personal_slate_status()[1:] == (len(ITEM_IDS) - 1, True)
    assert phone.device.refresh_tile(tile) is None
    assert len(renew_slate(phone)) < whole_size / 2
    assert (phone.device.refresh_tile(tile).price, phone.device.refresh_tile(tile).title) == ("1.00", "New")
    phone.device.end_session()
    phone.device.start_session()
    assert phone.device.get_personal_slate_status()[1:] == (len(ITEM_IDS), True)
    assert len(renew_slate(phone)) < 150
    renew_slate(phone, [])
    assert phone.device.get_personal_slate_status()[1:] == (0, False)


def test_personal_tile_stays_without_its_price_after_a_sale_that_no_list_holds():
    phone = open_phone(create_items(9000))
    renew_slate(phone)
    sold_out_tile, tile = map(list_personal_tiles(phone).get, ITEM_IDS[:2])
    phone.catalog.apply_changes([ItemPatch(ITEM_IDS[0], {"available": False})])
    phone.catalog.apply_changes([ItemPatch(f"item-{index}", {"price": "1.01"}) for index in range(9000)])
    phone.sync_again()
    assert phone.device.refresh_tile(sold_out_tile) is None
    assert phone.device.refresh_tile(tile).price == ""
    renew_slate(phone)
    assert phone.device.refresh_tile(tile).price == "1.01"


def test_sale_begins_offline():
    items = create_items(ITEM_COUNT)
    items[INDEXES[0]] = replace(items[INDEXES[0]], sale_price="1.00", sale_start=START_TIME + 10**9 // 4)
    phone = open_phone(items)
    renew_slate(phone)
    phone.go_offline()
    prices = [list_personal_tiles(phone)[ITEM_IDS[0]].price]
    phone.clock.now += 10**9 // 4
    assert [*prices, list_personal_tiles(phone)[ITEM_IDS[0]].price] == [items[INDEXES[0]].price, "1.00"]


def test_slate_of_another_region_is_not_shown():
    phone = open_phone(region="DE")
    renew_slate(phone, region="FR")
    assert phone.device.get_personal_slate_status()[1:] == (0, True)
    renew_slate(phone)
    assert count_items(phone) == len(ITEM_IDS)
    phone.claims = create_claims(region="FR")
    phone.sync_again()
    assert count_items(phone) == 0


def test_ordered_and_hidden_items_are_not_shown():
    phone = open_phone()
    phone.claims = create_claims(orders=ITEM_IDS[:1])
    renew_slate(phone)
    phone.device.hide_item(ITEM_IDS[1])
    phone.sync_again()
    assert {*list_personal_tiles(phone)} == {*ITEM_IDS[2:]}


def _start_with_another_identity(phone):
    phone.token = create_token(2)
    phone.restart()


ERASURES = {
    "logout": lambda phone: phone.device.reset(),
    "withdrawal": lambda phone: phone.device.set_consent(False),
    "other identity": lambda phone: phone.device.set_token(create_token(2)),
    "start without consent": lambda phone: phone.restart(has_consent=False),
    "start with another identity": _start_with_another_identity,
}


@pytest.mark.parametrize("name", ERASURES)
def test_erasure_removes_the_slate_and_one_that_was_being_fetched(name):
    phone = open_phone()
    renew_slate(phone)
    late_slate = fetch_slate(phone, ITEM_IDS[:5])
    ERASURES[name](phone)
    assert count_items(phone) == 0 and PERSONAL_SLATE_KEY not in phone.storage.records
    assert not phone.device.set_personal_slate(late_slate)
    phone.device.set_consent(True)
    phone.device.set_token(create_token(2 if "identity" in name else 1, nonce_byte=9))
    assert not phone.device.set_personal_slate(late_slate)
    renew_slate(phone)
    assert count_items(phone) == len(ITEM_IDS)


def test_first_slate_of_the_previous_shopper_is_ignored_after_the_next_token():
    phone = open_phone()
    late_slate = fetch_slate(phone)
    phone.device.reset()
    assert phone.device.get_personal_slate_status() == ("", 0, False)
    phone.device.set_token(create_token(nonce_byte=9))
    assert not phone.device.set_personal_slate(late_slate)


def test_failed_erasure_is_completed_by_the_next_commit():
    phone = open_phone(storage=QuotaStorage(10**9))
    renew_slate(phone)
    phone.storage.quota_bytes = 0
    phone.device.set_consent(False)
    assert count_items(phone) == 0 and PERSONAL_SLATE_KEY in phone.storage.records
    phone.storage.quota_bytes = 10**9
    phone.sync_again()
    assert PERSONAL_SLATE_KEY not in phone.storage.records


def test_damaged_slate_is_refused_and_the_held_one_stays():
    phone = open_phone()
    renew_slate(phone)
    text = fetch_slate(phone, ITEM_IDS[:3])
    for slate in (None, {"slate": text}, "", "é", text[:-4], text[:40] + text[40:].swapcase()):
        with pytest.raises(ValueError, match="slate must be the unchanged text"):
            phone.device.set_personal_slate(slate)
    assert count_items(phone) == len(ITEM_IDS)
    phone.storage.records[PERSONAL_SLATE_KEY] = phone.storage.records[PERSONAL_SLATE_KEY][:-1]
    phone.restart()
    cursor, item_count, needs_renewal = phone.device.get_personal_slate_status()
    assert (cursor.partition(".")[1:], item_count, needs_renewal) == ((".", ""), 0, True)


def erase_slate(phone, erasure):
    if erasure == "withdrawal":
        phone.device.set_consent(False)
    elif erasure == "logout":
        phone.device.reset()
        phone.token = create_token(nonce_byte=9)
        phone.device.set_token(phone.token)
    else:
        phone.token = create_token(2)
        phone.restart()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("erasure", ["withdrawal", "logout", "start with another identity"])
def test_images_of_an_erased_slate_are_deleted_and_not_listed_again(erasure, is_restarted):
    def fetch_images(urls):
        for url in urls:
            files[url] = 1000
            for deleted_url in phone.device.record_cached_image(url, 1000):
                del files[deleted_url]

    phone, files = open_phone(), {}
    renew_slate(phone)
    personal_urls = {tile.image for tile in list_personal_tiles(phone).values()}
    fetch_images(phone.device.get_prefetch_urls(is_metered=False))
    listed = [url for url in phone.device.get_prefetch_urls(is_metered=False) if url in personal_urls]
    fetch_images(listed[:5])
    assert len(listed) == len(ITEM_IDS) and len(personal_urls & files.keys()) == 5
    erase_slate(phone, erasure)
    if is_restarted:
        phone.restart()
    if is_restarted or "start" in erasure:
        phone.device.set_cached_images(files)
    fetch_images(listed[5:6])  # It was being downloaded.
    assert not any(map(phone.device.images.can_show_image, personal_urls))
    urls = phone.device.get_prefetch_urls(is_metered=False)
    fetch_images(urls)
    assert urls and not personal_urls & {*urls, *files}


def test_erased_image_that_is_listed_again_survives_a_parallel_download():
    def fetch_images():
        urls = phone.device.get_prefetch_urls(is_metered=False)
        files.update(urls)
        for url in urls:
            files.difference_update(phone.device.record_cached_image(url, 1000))

    phone, files = open_phone(), set()
    renew_slate(phone)
    personal_urls = {tile.image for tile in list_personal_tiles(phone).values()}
    fetch_images()
    fetch_images()
    erase_slate(phone, "withdrawal")
    phone.device.set_consent(True)
    renew_slate(phone)
    fetch_images()
    assert all(map(phone.device.images.can_show_image, personal_urls)) and personal_urls <= files
