import pytest

from fixtures.scripted_gateway import VirtualPhone
from splitrank.device import ImagePolicy
from splitrank.protocol.rules import FeedRules

DAY_SECONDS = 86400


def create_phone(**policy_fields):
    phone = VirtualPhone(image_policy=ImagePolicy(**policy_fields))
    phone.open_feed()
    return phone


def prefetch_images(phone, files, byte_count=20_000, is_metered=True):
    """Act as an app with the image cache `files`, and return the bytes that it downloads."""
    downloaded_bytes = 0
    while urls := phone.device.get_prefetch_urls(is_metered=is_metered):
        for url in urls:
            assert url not in files
            files[url] = byte_count
            downloaded_bytes += byte_count
            for evicted_url in phone.device.record_cached_image(url, byte_count):
                del files[evicted_url]
    return downloaded_bytes


def test_each_network_has_a_daily_budget_that_survives_a_restart():
    phone, files = create_phone(metered_daily_bytes=500_000, unmetered_daily_bytes=3_000_000), {}
    assert 436_000 < prefetch_images(phone, files) <= 500_000
    phone.restart()
    phone.device.set_cached_images(files)
    assert prefetch_images(phone, files) == 0
    assert 2_936_000 < prefetch_images(phone, files, is_metered=False) <= 3_000_000
    phone.clock.unix_offset += DAY_SECONDS
    assert 436_000 < prefetch_images(phone, files) <= 500_000


def test_app_that_reports_nothing_stays_within_the_budget():
    phone, urls = create_phone(), set()
    for _ in range(4):
        urls.update(phone.device.get_prefetch_urls())
        phone.sync_again()
    assert len(urls) == 2_000_000 // 64_000


@pytest.mark.parametrize("byte_count", [5000, 60_000, 900_000])
def test_cache_stays_within_its_size_without_downloading_in_a_loop(byte_count):
    phone, files = create_phone(cache_bytes=400_000), {}
    for _ in range(4):
        prefetch_images(phone, files, byte_count, is_metered=False)
        assert sum(files.values()) <= 400_000
        assert prefetch_images(phone, files, byte_count, is_metered=False) == 0
        phone.sync_again()


def test_failed_image_gives_way_to_others_and_is_retried_later():
    phone = create_phone()
    failed_urls = phone.device.get_prefetch_urls()
    for url in failed_urls:
        phone.device.record_failed_image(url)
    files = {}
    prefetch_images(phone, files, 1)
    assert len(files) == 522 - len(failed_urls)
    phone.sync_again()
    assert failed_urls[-1] in phone.device.get_prefetch_urls(is_metered=False)
    for url in phone.device.get_prefetch_urls(is_metered=False):
        phone.device.record_failed_image(url)
    phone.sync_again()
    assert failed_urls[-1] not in phone.device.get_prefetch_urls(is_metered=False)
    phone.run_for(800)
    assert failed_urls[-1] in phone.device.get_prefetch_urls(is_metered=False)


def test_tiles_with_a_cached_image_are_preferred_and_the_others_are_marked():
    def get_tiles(files):
        phone = create_phone()
        phone.device.set_cached_images(files)
        return phone.device.get_next_tiles(30)

    files = {f"https://images.test/{number}.jpg": 1 for number in range(0, 512, 4)}
    tiles = get_tiles(files)
    assert [tile.can_show_image for tile in tiles] == [tile.image in files for tile in tiles]
    assert sum(tile.image in files for tile in tiles) > 2 * sum(tile.image in files for tile in get_tiles({}))
    assert not any(tile.can_show_image for tile in get_tiles({}))


def test_anonymous_path_lets_every_tile_show_its_image():
    assert all(tile.can_show_image for tile in create_phone(has_anonymous_path=True).device.get_next_tiles(9))


def test_behaviour_does_not_change_which_images_are_fetched():
    def list_downloads(has_events):
        phone, files = create_phone(cache_bytes=1_500_000), {}
        for _ in range(3):
            for tile in phone.device.get_next_tiles(60 * has_events):
                phone.device.record_tap(tile)
                phone.device.record_cached_image(tile.image, 1)  # Loaded by the product page.
                (phone.device.hide_item if tile.position % 2 else phone.device.record_order)(tile.item_id)
            prefetch_images(phone, files, is_metered=False)
            phone.sync_again()
        return list(files)

    assert list_downloads(True) == list_downloads(False) != []


def test_anonymous_path_does_not_apply_between_a_failure_and_the_next_sync():
    phone = create_phone(has_anonymous_path=True)
    phone.device.record_anonymous_path_failure()
    assert not any(tile.can_show_image for tile in phone.device.get_next_tiles(4))
    phone.sync_again()
    assert all(tile.can_show_image for tile in phone.device.get_next_tiles(4))


def test_photo_from_an_earlier_slate_does_not_raise_its_item():
    tiles = create_phone().device.get_next_tiles(200)
    phone = create_phone()
    phone.device.set_cached_images({next(tile.image for tile in tiles[::-1] if tile.is_in_library): 1})
    assert [tile.item_id for tile in phone.device.get_next_tiles(200)] == [tile.item_id for tile in tiles]


def test_photos_do_not_wait_for_previews_that_no_runner_downloads():
    phone = VirtualPhone()
    phone.gateway.response_overrides["rules"] = FeedRules(digest=b"a", preview_index_url="/previews/index")
    phone.open_feed()
    assert phone.device.get_prefetch_urls(is_metered=True)


def test_large_images_stay_within_the_first_days_budget():
    phone, image_count = VirtualPhone(), 0
    phone.open_feed()
    while urls := phone.device.get_prefetch_urls():
        image_count += len(urls)
        for url in urls:
            phone.device.record_cached_image(url, 300_000)
    assert image_count == 2_000_000 // 300_000
