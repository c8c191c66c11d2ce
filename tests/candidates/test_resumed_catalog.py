"""After a resume, only a device with a lost revision loads its library again."""

import dataclasses

import pytest
from msgspec.structs import replace

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog, start_epoch
from splitrank.catalog.writer import CatalogWriter

pytestmark = pytest.mark.virtual_time


async def roll_back_store(catalog, image, directory):
    await catalog.store.commit(expected={}, puts={}, deleted_ranges=[("a", "z")])
    for key, value in image:
        await catalog.store.commit(expected={}, puts={key: value})
    catalog.writer = CatalogWriter(catalog.store, directory)


async def test_device_keeps_its_library_through_several_resumes(tmp_path):
    async with open_catalog(tmp_path, create_items(1000)) as catalog:
        await catalog.sync_client(client := IndexClient())
        library_id = client.cache.state.library_id
        for epoch in (1_800_000_000, 1_800_000_100):
            await catalog.writer.apply_changes([], [f"item-{epoch % 1000}"])
            await start_epoch(catalog.store, catalog.writer, epoch, keeps_libraries=True)
        await catalog.writer.apply_changes([create_item(5, price="1.23")], [])
        expected_items = await catalog.get_served_items()
        body = client.sync_once(await catalog.wait_for_index())
        assert client.is_current() and client.cache.state.library_id == library_id
        assert not body.response.display_dictionary and client.response_size < 1500
        assert client.get_items() == expected_items


@pytest.mark.parametrize("resume_count", [1, 2])
async def test_device_with_a_lost_revision_loads_its_library_again(tmp_path, resume_count):
    async with open_catalog(tmp_path, create_items(1000)) as catalog:
        await catalog.sync_client(earlier_client := IndexClient())
        image, client = await catalog.store.get_range("a", "z", 10_000), IndexClient()
        library_id = earlier_client.cache.state.library_id
        for index in range(resume_count):
            await catalog.writer.apply_changes(
                [create_item(2000 + index), create_item(1, price="0.01")], ["item-2"]
            )
            await catalog.sync_client(client)
            await roll_back_store(catalog, image, tmp_path / f"writer-{index}")
            await start_epoch(catalog.store, catalog.writer, 1_800_000_000 + index, keeps_libraries=True)
        await catalog.writer.apply_changes([create_item(3000)], [])  # It reuses a lost item's number.
        expected_items = await catalog.get_served_items()
        client.sync_once(await catalog.wait_for_index())
        assert client.cache.state.library_id != library_id  # So its tiles are removed too.
        for each in (client, earlier_client):
            await catalog.sync_client(each)
            await catalog.sync_client(each)
            items = each.get_items()
            assert items == expected_items and each.cache.state.library_id == library_id
            assert {"item-2", "item-3000"} <= items.keys() and items["item-1"].offer.price != "0.01"


async def test_device_without_a_continuation_loses_the_prices_of_a_lost_revision(tmp_path):
    async with open_catalog(tmp_path, create_items(1000)) as catalog:
        await catalog.sync_client(client := IndexClient())
        image, kept_revision = (
            await catalog.store.get_range("a", "z", 10_000),
            client.cache.state.catalog_revision,
        )
        await catalog.writer.apply_changes([create_item(1, price="0.01")], [])
        await catalog.sync_client(client)
        detail_lag = client.cache.state.catalog_revision - kept_revision
        state = replace(client.cache.state, continuation=b"", detail_lag=detail_lag)
        client.cache = dataclasses.replace(client.cache, state=state)
        assert client.create_request().catalog_revision == kept_revision
        await roll_back_store(catalog, image, tmp_path / "writer")
        await start_epoch(catalog.store, catalog.writer, 1_800_000_000, keeps_libraries=True)
        expected_items = await catalog.get_served_items()
        await catalog.sync_client(client)
        await catalog.sync_client(client)
        assert client.get_items() == expected_items
