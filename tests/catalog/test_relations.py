import pytest

from fixtures.catalog import IndexClient, create_item, open_catalog
from splitrank.catalog.item import CatalogError
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.readers.relations import read_orders, read_related_items


def test_order_file_groups_guests_by_order_and_skips_other_events(tmp_path):
    path = tmp_path / "orders.csv"
    path.write_text(
        "May\nID;Order number;Customer ID;SKU;event\n1;7;0;a;\n2;8;0; b;\n\n3;9;5;a;Purchase\n4;9;5;c;tap"
    )
    assert read_orders(path, {}) == [("order 7", "a"), ("order 8", "b"), ("user 5", "a")]
    path.write_text("sku,quantity\na,1\n")
    with pytest.raises(CatalogError, match="user_id or order_id"):
        read_orders(path, {})


def test_related_items_are_ordered_by_score(tmp_path):
    path = tmp_path / "related.csv"
    path.write_text("item_id,related_item_id,score\na,b,0.1\na,c,0.9\n")
    assert read_related_items(path, {}) == {"a": ["c", "b"]}
    path.write_text("item_id,related_item_id,score\na,b,high\n")
    with pytest.raises(CatalogError, match=r"line 2.*'high'"):
        read_related_items(path, {})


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
        await writer.import_related_items({"item-1": ["item-7"]})
        await writer.apply_changes([ItemPatch("item-1", {"category": "Other"})], [])
        await writer.compact()
        assert await get_first_item() == ([7], 255)
        with pytest.raises(CatalogError, match="none of the 1 item identifiers"):
            await writer.import_orders([("a", "SKU-1")])
        await writer.import_related_items({})
        assert await get_first_item() == ([2], 255)
