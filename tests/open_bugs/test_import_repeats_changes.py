"""An import repeats concurrent changes if one without a `source_version` precedes one with it."""

import pytest

from fixtures.catalog import open_catalog
from fixtures.catalog_requests import create_request
from splitrank.catalog.import_sources import ItemList
from splitrank.catalog.readers.files import read_catalog

CONTENT = (
    "item_id,item_group_id,title,price,available\n"
    "S,shirt,Shirt,20,true\nM,shirt,Shirt,25,false\nmug,,Mug,12,true\n"
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-import-repeats-changes.md")
async def test_sold_out_variant_stays_sold_out(tmp_path):
    def read_source(content):
        (path := tmp_path / "products.csv").write_text(content)
        file = read_catalog(path)
        return ItemList(file.items + file.unavailable_items, file.create_import_patch)

    events = [
        {"item_id": "shirt", "brand": "Brand"},
        {"item_id": "shirt", "available": True, "source_version": 1},
        {"item_id": "S", "is_removal": True, "source_version": 2},
    ]
    async with open_catalog(tmp_path, read_source(CONTENT)) as catalog:
        async with catalog.writer.start_import():
            for event in events:
                await catalog.writer.submit_change(create_request(event))
            await catalog.writer.import_items(read_source(CONTENT.replace("12", "13")))
        assert (await catalog.get_served_items()).keys() == {"mug"}
