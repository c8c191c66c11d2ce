"""A catalog whose head refers to a blob that the store has lost."""

import pytest

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog, pause_build
from splitrank.catalog.blob_contents import list_content_ranges
from splitrank.catalog.blobs import BlobStore, MissingBlobError
from splitrank.catalog.head import read_head
from splitrank.catalog.item import CatalogBusyError
from splitrank.catalog.writer import CatalogWriter
from splitrank.files.client import FileStore
from splitrank.files.holders import FileLostError
from splitrank.files.local import attach_local_holder
from splitrank.store.sqlite import SqliteStore

ITEMS = [*create_items(999), create_item(999, skus=("recalled-sku",))]


async def delete_snapshot(store, chain_name="source"):
    blob = getattr(await read_head(store), chain_name)[0]
    await store.commit(expected={}, puts={}, deleted_ranges=list_content_ranges(blob.name))


@pytest.mark.parametrize("chain_name", ["source", "index"])
async def test_import_replaces_a_lost_catalog_and_keeps_its_recalls(tmp_path, chain_name):
    async with open_catalog(tmp_path, ITEMS) as catalog:
        await catalog.writer.set_recalls(["item-3", "recalled-sku"], is_recalled=True)
        await catalog.sync_client(client := IndexClient())
        old_head, old_items = await read_head(catalog.store), client.get_items()
        await delete_snapshot(catalog.store, chain_name)
        writer = CatalogWriter(catalog.store, tmp_path / "empty cache")
        items = [create_item(7, price="1.23"), *ITEMS[8:], ITEMS[3], create_item(1000, skus=("other",))]
        with pytest.raises(MissingBlobError):
            await writer.import_items(items)

        result = await writer.import_items(items, accepts_data_loss=True)
        head = await read_head(catalog.store)
        assert result.revision == head.revision > old_head.revision
        assert head.feature_spaces == old_head.feature_spaces and not head.imports
        await catalog.sync_client(client)
        held_items = client.get_items()
        assert held_items.keys() == {each.item_id for each in items} - {"item-3", "item-999"}
        assert held_items["item-7"].offer.price == "1.23"
        assert held_items["item-8"].vector == old_items["item-8"].vector
        assert min(each.item_number for each in held_items.values()) >= old_head.next_item_number

        await writer.set_recalls(["item-3"], is_recalled=False)
        await writer.import_items([*items[:-3], ITEMS[3], create_item(999)])
        await catalog.sync_client(client)
        assert client.get_items().keys() & {"item-3", "item-999", "item-1000"} == {"item-3"}


async def test_import_replaces_a_catalog_whose_file_is_damaged(tmp_path, monkeypatch):
    monkeypatch.setattr(BlobStore, "min_file_bytes", 1 << 14)
    monkeypatch.setattr("splitrank.catalog.blobs._RETRY_TIMEOUT_SECONDS", 0)
    async with SqliteStore(tmp_path / "store") as store:
        attach_local_holder(store, tmp_path / "files")
        await CatalogWriter(store, tmp_path / "cache").import_items(ITEMS)
        (path,) = (tmp_path / "files").glob(f"*{(await read_head(store)).source[0].name}*")
        path.write_bytes(bytes(path.stat().st_size))
        writer = CatalogWriter(store, tmp_path / "empty cache")
        with pytest.raises(FileLostError):
            await writer.import_items(ITEMS)
        await writer.import_items(ITEMS, accepts_data_loss=True)
        assert await writer.find_items(["item-7"]) == {"item-7": ITEMS[7]}
        assert path.name not in [each.name for each in await FileStore(store).list_entries("", "~", 100)]


async def test_intact_catalog_is_not_replaced(tmp_path):
    async with open_catalog(tmp_path, ITEMS) as catalog:
        catalog_id = (await read_head(catalog.store)).catalog_id
        await catalog.writer.import_items(ITEMS[1:], accepts_data_loss=True)
        assert (await read_head(catalog.store)).catalog_id == catalog_id


async def test_change_during_the_replacement_is_not_overwritten(tmp_path):
    """A process that has loaded the lost blob still accepts changes."""
    async with open_catalog(tmp_path, ITEMS) as catalog:
        await catalog.writer.apply_changes([create_item(7, price="1.00")], [])
        await delete_snapshot(catalog.store)
        writer = CatalogWriter(catalog.store, tmp_path / "empty cache")
        with pytest.raises(CatalogBusyError, match="changed during this import"):
            async with pause_build(lambda report: writer.import_items(ITEMS, report, accepts_data_loss=True)):
                await catalog.writer.apply_changes([], ["item-7"])
        assert await catalog.writer.find_items(["item-7"]) == {}
