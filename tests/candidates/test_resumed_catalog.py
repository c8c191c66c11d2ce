"""After a resume, only a device with a lost revision loads its library again."""

import dataclasses
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog, start_epoch
from splitrank.admin.lookup_api import CatalogLookups
from splitrank.candidates.personal_slates import Candidate
from splitrank.catalog.writer import CatalogWriter
from splitrank.device.candidates import build_candidate_set
from splitrank.device.personal_slate import PersonalItems, merge_personal_slate
from splitrank.device.product_page import can_show_absent_item
from splitrank.protocol.messages import MIN_BLOCK_COUNT
from splitrank.protocol.personal_slates import format_personal_slate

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


@pytest.mark.parametrize("sync_time", ["kept revision", "lost revision", "never"])
async def test_personal_slate_and_product_page_of_a_lost_revision_are_withheld(tmp_path, sync_time):
    """Both come from the shop's backend, so they can be ahead of the revision that the device reports."""

    async def fetch_slate_and_page(held_slate=None):
        cursor = f"0.{held_slate.cursor if held_slate else ''}"
        operator.catalog = catalog.writer
        slate, _ = (await lookups.get_catalog()).create_slate([Candidate("item-2700", 1)], "", cursor)
        page = (await lookups.describe_pages(["item-2701"], ""))["item-2701"]
        related_item = next(each for each in page if each.item_id == "item-2700")
        return merge_personal_slate(held_slate, cursor, format_personal_slate(slate)), related_item

    def list_shown_prices(slate, related_item):
        items = PersonalItems(slate).add_rows(client.cache).slate.inline_items
        is_shown = (items.columns["item_number"] == related_item.item_number) & (
            items.columns["availability"] == 1
        )
        prices = [items.get_text("price", slot).decode() for slot in is_shown.nonzero()[0]]
        can_show = can_show_absent_item(related_item, build_candidate_set(client.cache, 0), [])
        return prices + [related_item.regular_price] * can_show

    operator = SimpleNamespace(config=SimpleNamespace(is_gateway_node=False))
    lookups, client = CatalogLookups(operator), IndexClient(max_block_count=MIN_BLOCK_COUNT)
    async with open_catalog(tmp_path, create_items(3000)) as catalog:
        await catalog.writer.import_related_items({"item-2701": ["item-2700"]})
        if sync_time == "kept revision":
            await catalog.sync_client(client)
        image = await catalog.store.get_range("a", "z", 10_000)
        await catalog.writer.apply_changes([create_item(2700, price="0.01")], [])
        slate, related_item = await fetch_slate_and_page()
        if sync_time == "lost revision":
            await catalog.sync_client(client)
        if sync_time != "never":
            assert list_shown_prices(slate, related_item) == ["0.01", "0.01"]
        await roll_back_store(catalog, image, tmp_path / "writer")
        await start_epoch(catalog.store, catalog.writer, 1_800_000_000, keeps_libraries=True)
        for _ in range(3):
            await catalog.sync_client(client)
            assert list_shown_prices(slate, related_item) == []
        assert list_shown_prices(*await fetch_slate_and_page(slate)) == ["10.00", "10.00"]
