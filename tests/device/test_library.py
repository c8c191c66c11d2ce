"""Filling, updating, limiting and storing the library."""

from dataclasses import replace
from random import Random

import numpy as np
import pytest

from fixtures.scripted_gateway import QuotaStorage, VirtualPhone, create_items, create_overlay
from fixtures.seeds import list_seeds
from splitrank.device import DeviceOptions, MemoryStorage
from splitrank.device.storage import ERASURE_KEYS
from splitrank.protocol.messages import BLOCK_SIZE, MIN_BLOCK_COUNT, SYNC_PATH, SyncRequest
from splitrank.protocol.wire import decode_request


def create_filled_phone(storage=None, **options):
    phone = VirtualPhone(storage, **options)
    phone.gateway.total_block_count, phone.gateway.blocks_per_sync = 32, 8
    phone.open_feed()
    phone.run_for(400)
    return phone


def get_sync_requests(phone):
    return [decode_request(request.body, SyncRequest) for request in phone.get_requests(SYNC_PATH)]


def count_stored_bytes(phone):
    return sum(map(len, phone.storage.records.values()))


def test_fill_resumes_after_a_restart_and_stops_at_the_item_limit():
    phone = VirtualPhone(max_library_item_count=5 * BLOCK_SIZE + 9)
    phone.gateway.total_block_count = 9
    for _ in range(5):
        phone.open_feed()
        phone.restart()
    assert [request.block_count for request in get_sync_requests(phone)] == [0, 2, 4, 5, 5]


@pytest.mark.slow
def test_byte_limit_holds_even_if_the_server_ignores_max_block_count():
    phone = create_filled_phone(max_library_bytes=250_000)
    last_request = get_sync_requests(phone)[-1]
    assert 10 < last_request.block_count == last_request.max_block_count < 32
    oversized = VirtualPhone().gateway
    oversized.total_block_count = oversized.blocks_per_sync = 32
    phone.answer = lambda path, body: (200, oversized.build_sync_response(SyncRequest(token=b"")))
    phone.sync_again()
    assert phone.device.client.cache.state.slate_counter == last_request.slate_counter + 2
    assert 230_000 < count_stored_bytes(phone) - len(phone.storage.records["history"]) < 253_000


def test_smallest_library_is_kept_even_if_it_exceeds_the_byte_limit():
    phone, generator = VirtualPhone(max_library_bytes=250_000), Random(0)
    phone.gateway.total_block_count = phone.gateway.blocks_per_sync = MIN_BLOCK_COUNT
    slots = np.arange(MIN_BLOCK_COUNT * BLOCK_SIZE, dtype=np.uint16)
    displays = [f"\0item-{slot}\t{generator.randbytes(200).hex()}".encode() for slot in slots]
    items = replace(create_items(b"A" * 16, 0, len(slots)), slots=slots, displays=displays)
    phone.open_feed()
    phone.gateway.overlays.append(items)
    phone.sync_again()
    phone.restart()
    assert phone.device.client.cache.state.block_count == MIN_BLOCK_COUNT
    assert count_stored_bytes(phone) > 400_000


def test_disk_without_room_for_the_smallest_library_causes_no_repeated_download():
    phone = create_filled_phone(QuotaStorage(60_000))
    assert get_sync_requests(phone)[-1].block_count == MIN_BLOCK_COUNT
    phone.device.reset()
    phone.run_for(1)
    assert not phone.storage.records.keys() & {*ERASURE_KEYS}
    phone.restart()
    assert 0 < phone.device.client.cache.state.block_count < MIN_BLOCK_COUNT


@pytest.mark.parametrize("fields", [{"max_library_item_count": 100}, {"max_library_bytes": "5 MB"}])
def test_invalid_library_limit_is_refused(fields):
    with pytest.raises(ValueError, match=next(iter(fields))):
        DeviceOptions(**fields)


def test_full_disk_stops_the_fill_but_not_models_and_overlays():
    phone = create_filled_phone(QuotaStorage(140_000))
    last_request = get_sync_requests(phone)[-1]
    assert last_request.block_count == last_request.max_block_count == 8
    phone.storage.quota_bytes = count_stored_bytes(phone) - 1000
    phone.gateway.publish()
    phone.gateway.change_price(6, "7.50")
    phone.run_for(200)
    cache = phone.device.client.cache
    assert (cache.model_version, cache.library.block_count, cache.library.get_text("price", 6)) == (
        2,
        7,
        b"7.50",
    )


def test_price_change_rewrites_one_small_record_of_the_library():
    phone = create_filled_phone()
    records = dict(phone.storage.records)
    phone.gateway.change_price(300, "7.50")
    phone.gateway.set_availability([1, 2000], 1)
    phone.sync_again()
    changed = [
        key for key, value in phone.storage.records.items() if "/" in key and value is not records[key]
    ]
    assert changed == ["offers/1"] and len(records["offers/1"]) < 1500


def test_corrupt_block_lowers_the_cursor_at_start_up_and_is_fetched_again():
    phone = create_filled_phone()
    records = dict(phone.storage.records)
    phone.storage.records["items/20"] = records["items/21"]
    phone.restart()
    phone.open_feed()
    assert get_sync_requests(phone)[-1].block_count == 20
    phone.sync_again()
    assert all(phone.storage.records[key] == value for key, value in records.items() if "/" in key)


def test_lost_state_leaves_no_orphaned_blocks():
    phone = create_filled_phone()
    phone.storage.records["state"] = b""
    phone.restart()
    phone.open_feed()
    assert sum("/" in key for key in phone.storage.records) == 3 * phone.gateway.blocks_per_sync


def test_client_without_items_sends_the_same_requests():
    phones = [
        create_filled_phone(keeps_items=keeps_items, max_library_bytes=10**8) for keeps_items in (True, False)
    ]
    for phone in phones:
        phone.restart()
        phone.open_feed()
    assert get_sync_requests(phones[0]) == get_sync_requests(phones[1])
    assert not any("/" in key for key in phones[1].storage.records)


def test_devices_that_share_a_cache_change_it_independently():
    original = create_filled_phone()
    cache = original.device.client.cache
    for storage in (MemoryStorage(), MemoryStorage(original.storage.records)):
        phone = VirtualPhone(storage, initial_cache=cache)
        phone.gateway.total_block_count = 32
        phone.gateway.change_price(6, "7.50")
        phone.open_feed()
        assert phone.device.client.cache.library.columns["vector"] is cache.library.columns["vector"]
        library = VirtualPhone(storage).device.client.cache.library
        assert library.block_count == 32 and library.get_text(
            "price", 6
        ) == b"7.50" != cache.library.get_text("price", 6)


@pytest.mark.parametrize("seed", list_seeds(4))
@pytest.mark.slow
def test_random_updates_and_restarts_give_the_tiles_of_a_plain_dictionary(seed):
    random, phone = Random(seed), VirtualPhone()
    phone.gateway.group_count = 0
    phone.gateway.response_overrides["is_reranking_enabled"] = False
    phone.open_feed()
    expected = {tile.item_number: [tile.item_id, tile.price, 1] for tile in phone.device.get_next_tiles(999)}
    bomb = b"\0" + (b"a\t" + b"\x01" * 2000 + b"\t\t" + b"x" * 2000 if seed % 2 else b"1a" * 2000)
    for step in range(1, 40):
        slots = sorted(random.sample([*range(250, 262), 511, 512, 9000], 3))
        held = [(index, slot) for index, slot in enumerate(slots) if slot < 2 * BLOCK_SIZE]
        if random.random() < 0.4:
            items = create_items(b"A" * 16, 1000 * step, 3)
            phone.gateway.overlays.append(
                replace(items, slots=np.array(slots), displays=[bomb, *items.displays[1:]])
            )
            expected |= {
                slot: [f"item-{1000 * step + index}", items.prices[index], 1] for index, slot in held
            }
            expected.pop(slots[0], None)
        else:
            price, availability = f"{step}.25", random.randrange(3)
            phone.gateway.overlays.append(
                create_overlay(slots, prices=[price] * 3, availabilities=np.full(3, availability))
            )
            for slot in expected.keys() & slots:
                expected[slot][1:] = price, availability
        if random.random() < 0.5:
            phone.device.request_sync()
            phone.run_for(1)
            phone.restart()
            tiles = sorted([tile.item_id, tile.price, 1] for tile in phone.device.get_next_tiles(999))
            assert tiles == sorted(each for each in expected.values() if each[2] == 1)
