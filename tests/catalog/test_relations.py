import pytest

from fixtures.catalog import IndexClient, create_item, open_catalog
from splitrank.catalog.item import CatalogError
from splitrank.catalog.patches import ItemPatch


async def test_imported_relations_reach_a_device_and_replace_earlier_ones(tmp_path):
    async with open_catalog(tmp_path, [create_item(i, sales_rank=None) for i in range(50)]) as catalog:
        client, writer = IndexClient(), catalog.writer

        async def get_first_item():
            await catalog.sync_client(client)
            columns = client.cache.library.columns
            (slot,) = (columns["item_number"] == 1).nonzero()[0]
            related_slots = [each for each in columns["related_slots"][slot] if each < 50]
            return columns["item_number"][related_slots].tolist(), columns["popularity"][slot]

        assert await get_first_item() == ([], 128)
        counts = await writer.import_orders(
            [("a", "item-1 "), ("a", "item-2"), ("a", "gone"), ("b", "item-1")]
        )
        assert (counts.item_count, counts.unknown_item_ids) == (2, ["gone"])
        await writer.apply_changes([ItemPatch("item-1", {"skus": ("S", "M")})], [])
        await writer.import_related_items({"S": ["item-8, item-9"], "M": ["item-3"]})
        assert (await get_first_item())[0] == [8, 9, 3]
        await writer.import_related_items({"item-1": ["item-7"]})
        await writer.apply_changes([ItemPatch("item-1", {"category": "Other"})], [])
        await writer.compact()
        assert await get_first_item() == ([7], 255)
        with pytest.raises(CatalogError, match="none of the 1 item identifiers"):
            await writer.import_orders([("a", "SKU-1")])
        for empty_table in ({}, {"item-1": []}, {"item-1": ["gone"]}, {"item-1": ["item-1"]}):
            with pytest.raises(CatalogError, match="no pair"):
                await writer.import_related_items(empty_table)
        assert await get_first_item() == ([7], 255)
        await writer.import_related_items(None)
        assert await get_first_item() == ([2], 255)
