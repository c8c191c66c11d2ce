import asyncio
import subprocess
import sys

import numpy as np
import pytest

from fixtures.admin import serve_api
from fixtures.catalog import IndexClient, create_item, open_catalog
from splitrank.admin.operator import open_operator
from splitrank.catalog.item import CatalogError
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.segments import encode_segment
from splitrank.cluster.launcher import LocalCluster
from splitrank.tables.related_items import read_related_items
from splitrank.tables.rows import TableOptions


async def test_imported_relations_reach_a_device_and_replace_earlier_ones(tmp_path):
    async with open_catalog(
        tmp_path, [create_item(i, title="", sales_rank=None) for i in range(50)]
    ) as catalog:
        client, writer = IndexClient(), catalog.writer

        async def get_first_item():
            await catalog.sync_client(client)
            columns = client.cache.library.columns
            (slot,) = (columns["item_number"] == 1).nonzero()[0]
            related_slots = [each for each in columns["related_slots"][slot] if each < 50]
            return columns["item_number"][related_slots].tolist(), columns["popularity"][slot]

        assert await get_first_item() == ([], 128)
        counts = await writer.import_sequences(
            "orders", [("a", "item-1 "), ("a", "item-2"), ("a", "gone"), ("b", "item-1")]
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
            await writer.import_sequences("orders", [("a", "SKU-1")])
        for empty_table in ({}, {"item-1": []}, {"item-1": ["gone"]}, {"item-1": ["item-1"]}):
            with pytest.raises(CatalogError, match="no pair"):
                await writer.import_related_items(empty_table)
        assert await get_first_item() == ([7], 255)
        await writer.import_related_items(None)
        assert await get_first_item() == ([2], 255)


async def test_rows_of_variants_are_merged_by_score(tmp_path):
    (path := tmp_path / "related.csv").write_text("sku,related,score\nS,item-2,9\nS,item-3,1\nM,item-4,5\n")
    async with open_catalog(tmp_path, [create_item(index, title="") for index in range(9)]) as catalog:
        await catalog.writer.apply_changes([ItemPatch("item-1", {"skus": ("S", "M")})], [])
        await catalog.writer.import_related_items(read_related_items(path, TableOptions()))
        _, view = await catalog.writer.load_view()
        assert view.get_related_items(np.uint32([1]))[0, :3].tolist() == [2, 4, 3]


@pytest.mark.parametrize(
    ("header", "item_number", "expected"),
    [("item_id,related_item_id", 3, 2), ("sku,related_sku", 4, 1), ("item_id,related_sku", 3, 1)],
)
async def test_each_column_of_related_items_may_name_skus(tmp_path, header, item_number, expected):
    """The SKU of item 1 is the `item_id` of item 2, and that of item 4 is the `item_id` of item 3."""
    (path := tmp_path / "related.csv").write_text(f"{header}\nitem-3,item-2\n")
    async with open_catalog(tmp_path, [create_item(index, title="") for index in range(9)]) as catalog:
        patches = [ItemPatch("item-1", {"skus": ("item-2",)}), ItemPatch("item-4", {"skus": ("item-3",)})]
        await catalog.writer.apply_changes(patches, [])
        await catalog.writer.import_related_items(read_related_items(path, TableOptions()))
        _, view = await catalog.writer.load_view()
        assert view.get_related_items(np.uint32([item_number]))[0, 0] == expected


async def test_a_whole_log_after_a_sample_reorders_related_items_but_a_similar_log_does_not(tmp_path):
    async with open_catalog(tmp_path, [create_item(index, title="") for index in range(9)]) as catalog:
        for targets, expected in (("223", [2, 3]), ("2333", [2, 3]), ("222233333", [3, 2])):
            views = [
                (session, f"item-{each}") for session, target in enumerate(targets) for each in (1, target)
            ]
            await catalog.writer.import_sequences("views", views)
            _, view = await catalog.writer.load_view()
            assert view.get_related_items(np.uint32([1]))[0, :2].tolist() == expected


@pytest.mark.slow
async def test_view_log_relates_items_through_the_command_and_the_api_and_stores_no_visitor(tmp_path):
    rows = [f"visitor-{visitor},view_item,item-{item}\n" for visitor in range(9) for item in (1, 30)]
    (tmp_path / "views.csv").write_text("user_pseudo_id,event_name,item_id\nv,scroll,\n" + "".join(rows))
    cluster = LocalCluster.create(tmp_path / "cluster")
    async with open_operator(cluster.config) as operator, serve_api(operator) as client:

        async def get_related_ids():
            response = await client.get("/v1/catalog/related-items?item_id=item-1")
            return [item["item_id"] for item in (await response.json())["item-1"]]

        await operator.import_catalog([create_item(index, title="", sales_rank=None) for index in range(50)])
        await operator.import_orders([("ada", "item-1"), ("ada", "item-2")])
        command = [
            "catalog",
            "import-views",
            tmp_path / "views.csv",
            "--config",
            cluster.nodes[0].config_path,
        ]
        output = await asyncio.to_thread(
            subprocess.check_output, [sys.executable, "-m", "splitrank", *command]
        )
        assert b"2 items have related items" in output
        assert await get_related_ids() == ["item-30", "item-2"]
        _, view = await operator.catalog.load_view()
        assert not any(b"visitor" in encode_segment(segment) for segment in view.segments)
        await client.put("/v1/catalog/views", json={"sessions": [["item-1", "item-9"]] * 3})
        assert await get_related_ids() == ["item-9", "item-2"]
