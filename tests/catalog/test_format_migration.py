"""records-0.1.0.msgpack holds what release 0.1.0 stored and served after a re-encoding and two changes."""

import asyncio
from pathlib import Path

import msgspec
import pytest

from fixtures.catalog import open_catalog
from splitrank.catalog.differences import create_change, list_operations
from splitrank.catalog.head import HEAD_KEY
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


@pytest.mark.parametrize("values", [{"expiration_date": 1}, {"skus": ("a",), "available": False}, None])
async def test_catalog_of_0_2_0_keeps_its_format_until_it_needs_the_next(tmp_path, values):
    """records-0.2.0.msgpack holds 12 items with German offers, after the removal of item-0."""
    records = msgspec.msgpack.decode(Path(__file__).with_name("records-0.2.0.msgpack").read_bytes())
    async with open_catalog(tmp_path) as catalog:
        await catalog.store.commit(expected={}, puts=records)
        await catalog.writer.apply_changes([ItemPatch("item-1", {"offers": None})], [])
        assert (await catalog.store.get_value(HEAD_KEY))[0] == 4
        if values:
            await catalog.writer.apply_changes([ItemPatch("item-2", values)], [])
        else:
            await catalog.writer.set_recalls(["item-2"], is_recalled=True)
        assert (await catalog.store.get_value(HEAD_KEY))[0] == (5 if values else 6)
        served = await catalog.get_served_items(region="DE")
    expected = {"item-1": "11.00"} | {f"item-{index}": "9.00" for index in range(3, 12)}
    assert {item_id: item.offer.price for item_id, item in served.items()} == expected


async def test_catalog_of_0_4_0_keeps_its_format_until_it_gets_a_source_version(tmp_path):
    """records-0.4.0.msgpack holds 6 products with two variants, a removal, a recall, and a journal."""
    records = msgspec.msgpack.decode(Path(__file__).with_name("records-0.4.0.msgpack").read_bytes())

    async def change_price(sku, price, source_version):
        operations = list_operations([ItemPatch(sku, {"price": price})], [], source_version)
        await catalog.writer.submit_change(create_change(operations, allows_skus=True))
        return (await catalog.store.get_value(HEAD_KEY))[0]

    async with open_catalog(tmp_path) as catalog:
        await catalog.store.commit(expected={}, puts=records)
        await catalog.writer.index_skus()
        assert await change_price("3-S", "3.00", None) == 6
        assert [await change_price("4-S", f"{version}.00", version) for version in (4, 1)] == [7, 7]
        await catalog.writer.compact()
        served = await catalog.get_served_items(region="DE")
    expected = {"item-1": "9.00", "item-3": "3.00", "item-4": "4.00", "item-5": "10.00"}
    assert {item_id: item.offer.price for item_id, item in served.items()} == expected
