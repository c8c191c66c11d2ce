"""storage_format_1.json holds what release 0.1.0 stored after two sessions, a removal and a price change."""

from pathlib import Path

import msgspec

from fixtures.scripted_gateway import VirtualPhone
from splitrank.device import MemoryStorage


def test_format_1_opens_whole():
    encoded = Path(__file__).with_name("storage_format_1.json").read_bytes()
    phone = VirtualPhone(MemoryStorage(msgspec.json.decode(encoded, type=dict[str, bytes])))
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
