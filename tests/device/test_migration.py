"""storage_format_1.json holds what release 0.1.0 stored after two sessions, a removal and a price change.

storage_format_3.json holds what 0.5.0 stored after a personal slate, a hidden item, an order and a session.
"""

from pathlib import Path

import msgspec

from fixtures.scripted_gateway import VirtualPhone
from splitrank.device import MemoryStorage
from splitrank.device.networks import NETWORKS_KEY
from splitrank.device.personal_slate import PERSONAL_SLATE_KEY
from splitrank.protocol.framing import create_frame


def open_stored_phone(storage_format):
    encoded = Path(__file__).with_name(f"storage_format_{storage_format}.json").read_bytes()
    return VirtualPhone(MemoryStorage(msgspec.json.decode(encoded, type=dict[str, bytes])))


def test_format_3_opens_whole():
    phone = open_stored_phone(3)
    for _ in range(2):
        device = phone.device
        item_ids = {tile.item_id for tile in device.open_surface("all").get_next_tiles(2000)}
        assert len(item_ids) > 512 and not item_ids & {"item-3", "item-4"}
        assert device.get_personal_slate_status().item_count == 20
        assert len(device._feed.behaviour.history.interests) == len(device._learning.log.events) == 6
        assert len(device.client.uploader.queue.queued) == len(device.client.uploader.budget.debits) == 1
        device.allow_background_upload()
        device.client.save_state({})
        phone.restart()


def test_personal_slate_is_deleted_if_a_release_without_such_slates_has_written_since():
    phone = open_stored_phone(3)
    phone.storage.records[NETWORKS_KEY] = create_frame(
        msgspec.msgpack.encode([None, []])
    )  # As 0.4.0 writes it.
    phone.restart()
    assert phone.device.get_personal_slate_status().item_count == 0
    assert PERSONAL_SLATE_KEY not in phone.storage.records


def test_format_1_opens_whole():
    phone = open_stored_phone(1)
    for _ in range(2):
        tiles = {tile.item_id: tile for tile in phone.device.get_next_tiles(100)}
        assert len(tiles) == 39 and "item-5" not in tiles and tiles["item-6"].price == "7.50"
        assert (tiles["item-7"].title, tiles["item-7"].image) == ("Café item 7", "https://images.test/7.jpg")
        assert phone.observer.rankings[-1].is_reranked and len(phone.device.client.gateways.listed) == 3
        assert len(phone.observer.rankings[-1].history.interests) == 12
        uploader = phone.device.client.uploader
        assert [len(uploader.queue.queued), len(uploader.queue.receipts)] == [1, 1]
        assert len(uploader.budget.debits) == 2 and phone.device.model_version == 2
        phone.restart()
    phone.upload_in_background()
    assert len(phone.gateway.uploads) == 1
    phone.gateway.publish()
    phone.gateway.response_overrides["catalog_revision"] = 2
    phone.open_feed()
    assert phone.device.client.cache.library.block_count == 2
    assert not phone.storage.records.keys() & {"cache", "slate/1", "slate/2"}
