"""A catalog whose head refers to a blob that the store has lost."""

import pytest

from fixtures.catalog import create_item, open_catalog
from splitrank.catalog.blob_contents import list_content_ranges
from splitrank.catalog.blobs import MissingBlobError
from splitrank.catalog.head import read_head
from splitrank.catalog.writer import CatalogWriter


@pytest.mark.xfail(strict=True, raises=MissingBlobError, reason="an import first reads the live catalog")
async def test_whole_import_replaces_a_catalog_whose_blob_is_lost(tmp_path):
    items = list(map(create_item, range(1000)))
    async with open_catalog(tmp_path, items) as catalog:
        lost_ranges = list_content_ranges((await read_head(catalog.store)).source[0].name)
        await catalog.store.commit(expected={}, puts={}, deleted_ranges=lost_ranges)
        writer = CatalogWriter(catalog.store, tmp_path / "empty cache")
        await writer.import_items(items)
        assert await writer.find_items(["item-7"]) == {"item-7": items[7]}
