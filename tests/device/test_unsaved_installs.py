"""A response whose commit fails still changes the cache, which outdates other responses and listed packs."""

from fixtures.catalog import create_items
from fixtures.catalog_phone import CatalogPhone
from fixtures.scripted_gateway import QuotaStorage
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.patches import ItemPatch
from splitrank.device.exchange import Response
from splitrank.protocol.digests import compute_digest

ITEM_COUNT = 3000
FREE_BYTES = 1 << 30


def create_filled_phone(**options):
    phone = CatalogPhone(LocalCatalog(create_items(ITEM_COUNT)), storage=QuotaStorage(FREE_BYTES), **options)
    phone.open_feed()
    phone.run_for(200)
    return phone


def change_titles(catalog, prefix):
    item_ids = [f"item-{index}" for index in range(ITEM_COUNT)]
    titles = {each: f"{prefix} {compute_digest((prefix + each).encode()).hex()}" for each in item_ids}
    catalog.apply_changes([ItemPatch(item_id, {"title": title}) for item_id, title in titles.items()])
    return titles


def poll_next_request(phone):
    client = phone.device.client
    phone.clock.now = max(phone.clock.now, client.get_due_time())
    return client.poll_request() or poll_next_request(phone)


def test_downloaded_pack_is_not_applied_in_place_of_the_pack_of_an_unsaved_response():
    phone, titles = create_filled_phone(), {}
    answer_download = phone.answer_download

    def answer_and_fill_disk(request):
        answer, phone.answer_download = answer_download(request), answer_download
        titles.update(change_titles(phone.catalog, "second"))
        phone.storage.quota_bytes = 0
        return answer

    phone.answer_download = answer_and_fill_disk
    change_titles(phone.catalog, "first")
    while "the disk is full" not in phone.device.client.last_error:
        phone.sync_again()
    phone.storage.quota_bytes = FREE_BYTES
    phone.run_for(1200)
    tiles = phone.device.get_next_tiles(ITEM_COUNT)
    assert len(tiles) > ITEM_COUNT // 2
    assert sum(tile.title != titles[tile.item_id] for tile in tiles) == 0


def test_response_to_an_early_retry_is_not_applied_after_an_unsaved_response():
    phone = create_filled_phone(uses_datagrams=False)
    client = phone.device.client
    requests = [poll_next_request(phone) for _ in range(2)]
    assert all(map(client.is_in_flight, requests)) and requests[0].body == requests[1].body
    responses = [Response(*phone.answer(each.path, each.body), each.gateways[0]) for each in requests]
    slate_counter, phone.storage.quota_bytes = client.cache.state.slate_counter, 0
    client.handle_response(requests[0], responses[0])
    phone.storage.quota_bytes = FREE_BYTES
    client.handle_response(requests[1], responses[1])
    assert client.cache.state.slate_counter == slate_counter + 1
