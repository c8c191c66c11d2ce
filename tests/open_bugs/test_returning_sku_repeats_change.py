"""A SKU's change during an import that moves the SKU applies again if its former product gets it back."""

import pytest

from fixtures.catalog import open_catalog
from fixtures.catalog_requests import create_request
from splitrank.catalog.import_sources import ItemList
from splitrank.catalog.readers.files import read_catalog

CONTENT = "item_id,item_group_id,title,price\nS,{},Top,20\nM,shirt,Top,25\nV,vest,Top,40\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the change still awaits its SKU in the shirt")
async def test_new_variant_has_the_price_of_the_others(tmp_path):
    def read_source(group):
        (path := tmp_path / "products.csv").write_text(CONTENT.format(group))
        file = read_catalog(path)
        return ItemList(file.items, file.create_import_patch)

    async with open_catalog(tmp_path, read_source("shirt")) as catalog:
        writer = catalog.writer
        async with writer.start_import():
            await writer.submit_change(create_request({"item_id": "S", "price": "9", "source_version": 1}))
            await writer.import_items(read_source("vest"))
        await writer.submit_change(create_request({"item_id": "vest", "skus": ["V"]}))
        await writer.submit_change(create_request({"item_id": "shirt", "skus": ["M", "S"]}))
        assert (await catalog.get_served_items())["shirt"].offer.price == "25"
