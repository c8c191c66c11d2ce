"""records-0.1.0.msgpack holds what release 0.1.0 stored and served after a re-encoding and two changes."""

import asyncio
from pathlib import Path

import msgspec

from fixtures.catalog import open_catalog
from splitrank.catalog.maintenance import GarbageCollector
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.writer import CatalogWriter


async def test_catalog_of_0_1_0_keeps_its_revision_numbers_tags_and_vectors(tmp_path):
    released = msgspec.msgpack.decode(Path(__file__).with_name("records-0.1.0.msgpack").read_bytes())
    async with open_catalog(tmp_path) as catalog:
        await catalog.store.commit(expected={}, puts=released["records"])
        await GarbageCollector(catalog.store, 0, 0).collect_garbage()
        unchanged = catalog.writer.apply_changes([ItemPatch("item-1", {"price": "1.00"})], [])
        result, head = await asyncio.gather(unchanged, CatalogWriter(catalog.store, tmp_path).migrate())
        assert (result.unchanged_count, result.revision, head.revision, head.item_count) == (1, 3, 3, 39)
        await GarbageCollector(catalog.store, 0, 0).collect_garbage()
        for feature_space, expected in released["served"].items():
            served = await catalog.get_served_items(feature_space, region="US")
            assert {item_id: [item.item_number, item.vector] for item_id, item in served.items()} == expected
        assert len(released["served"]) == 2 and "item-2" not in await catalog.get_served_items()
