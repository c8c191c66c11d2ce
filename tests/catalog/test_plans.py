"""Which items a library holds after changes of stock."""

import asyncio
import random
from collections import Counter

import numpy as np
import pytest

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog
from fixtures.seeds import list_seeds
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.plans import plan_libraries
from splitrank.catalog.writer import CatalogWriter

ITEM_COUNT, SLOT_COUNT, CATEGORY_SIZE = 9000, 5120, 200


def create_catalog(unavailable_indexes=()):
    items = [
        create_item(
            index,
            title="",
            category=f"Category {index // CATEGORY_SIZE}",
            sales_rank=index + 1,
            available=index not in unavailable_indexes,
        )
        for index in range(ITEM_COUNT)
    ]
    return LocalCatalog(items, slot_count=SLOT_COUNT)


def set_availability(catalog, indexes, is_available, region=""):
    values = {"offers": {region: {"available": is_available}}} if region else {"available": is_available}
    catalog.apply_changes([ItemPatch(f"item-{index}", values) for index in indexes])


def fetch_indexes(catalog, client):
    client.sync(catalog.get_index())
    return {int(item_id.removeprefix("item-")) for item_id in client.get_items()}


@pytest.mark.parametrize("region", ["", "CH"])
@pytest.mark.parametrize("seed", list_seeds(2))
def test_library_follows_random_changes_of_stock(seed, region):
    rng, catalog, available = random.Random(seed), create_catalog(), set(range(ITEM_COUNT))
    client, small_client = IndexClient(region=region), IndexClient(4, region=region)
    for is_available in [False, False, True, False, True, True, False]:
        start = rng.choice([0, 0, rng.randrange(5000)])
        indexes = range(start, min(start + rng.choice([300, 900, 3500, 7000]), ITEM_COUNT))
        set_availability(catalog, indexes, is_available, region)
        available = (available.union if is_available else available.difference)(indexes)
        held = fetch_indexes(catalog, client)
        assert held <= available and set(sorted(available)[:1500]) <= held
        assert held == available if len(available) <= SLOT_COUNT else len(held) >= SLOT_COUNT * 7 // 8
        held_counts, counts = (Counter(i // CATEGORY_SIZE for i in each) for each in (held, available))
        assert all(held_counts[category] >= min(count, 12) for category, count in counts.items())
        assert len(fetch_indexes(catalog, small_client)) >= min(len(available), 1024 * 7 // 8)
        assert all(len(each.get_slate()) >= min(len(available), 300) for each in (client, small_client))
        plan = catalog.view.get_plan(region)[0]
        catalog.plan_libraries()
        assert np.array_equal(catalog.view.get_plan(region)[0], plan)


def test_restocked_best_sellers_enter_a_full_library_at_once():
    restocked = range(500, 1000)
    catalog = create_catalog(restocked)
    set_availability(catalog, restocked, True)
    assert set(restocked) <= fetch_indexes(catalog, IndexClient())


def test_category_keeps_a_dozen_items_when_those_of_the_library_sell_out():
    catalog, client = create_catalog(), IndexClient()
    category = set(range(ITEM_COUNT - CATEGORY_SIZE, ITEM_COUNT))
    set_availability(catalog, category & fetch_indexes(catalog, client), False)
    assert len(category & fetch_indexes(catalog, client)) >= 12


def test_stockout_of_the_first_slots_and_its_end_cause_no_refill():
    catalog, client = LocalCatalog(create_items(3000)), IndexClient()
    client.sync(catalog.get_index())
    client.max_pack_bytes = 0  # The moved items then arrive as rows.
    for is_available in (False, True):
        set_availability(catalog, range(2500), is_available)
        assert client.sync_once(catalog.get_index()).response.kept_block_count == 12
        assert len(fetch_indexes(catalog, IndexClient(4))) >= 500


async def test_plan_that_a_concurrent_commit_invalidates_is_made_again(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.plans._MAX_PLANNING_COST", 0)
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        await catalog.writer.apply_changes([create_item(10)], [])
        other_writer, loop = CatalogWriter(catalog.store, tmp_path / "other"), asyncio.get_running_loop()
        tables = [{"item-1": ["item-2"]}]

        def plan_during_commit(*arguments, **options):
            if tables:
                asyncio.run_coroutine_threadsafe(
                    other_writer.import_related_items(tables.pop()), loop
                ).result()
            return plan_libraries(*arguments, **options)

        monkeypatch.setattr("splitrank.catalog.planner.plan_libraries", plan_during_commit)
        await catalog.writer.plan_libraries()
        assert len((await catalog.writer.load_view())[1].get_plan("")[0]) == 11
