"""What libraries hold while a full planning is too slow, and which changes let devices keep them."""

import asyncio
import random
from collections import Counter

import numpy as np
import pytest

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog
from fixtures.seeds import list_seeds
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog import indexing, maintenance, plans
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.view import Availability
from splitrank.protocol.items import compute_bucket

REGIONS = [f"R{index}" for index in range(10)]


def create_ranked_items(item_count, get_category=lambda index: f"Category {index // 200}"):
    return [
        create_item(index, title="", category=get_category(index), sales_rank=index + 1)
        for index in range(item_count)
    ]


def create_stock_patches(indexes, is_available, regions=()):
    offers = {region: {"available": is_available} for region in regions}
    values = {"offers": offers} if regions else {"available": is_available}
    return [ItemPatch(f"item-{index}", values) for index in indexes]


def list_available_slots(view, region):
    """Return the item number of each slot, or -1 if its item is unavailable."""
    plan = view.get_plan(region)[0]
    return np.where(view.get_availabilities(region, plan) == Availability.AVAILABLE, plan.astype(int), -1)


@pytest.fixture
def costly_planning(monkeypatch):
    """Commits plan nothing, and a library has about half of 6,000 items."""
    monkeypatch.setattr(plans, "_MAX_PLANNING_COST", 0)
    monkeypatch.setattr("splitrank.catalog.plan_candidates.MAX_SLOT_COUNT", 3300)


@pytest.mark.usefixtures("costly_planning")
@pytest.mark.parametrize("regions", [(), ("R0", "R1")])
@pytest.mark.parametrize("sold_out_count", [900, 5500])
async def test_commit_of_a_stockout_leaves_the_smallest_library_a_slate(tmp_path, regions, sold_out_count):
    async with open_catalog(tmp_path, create_ranked_items(6000)) as catalog:
        await catalog.sync_client(client := IndexClient(4, region="R0"))
        plan = (await catalog.writer.load_view())[1].get_plan("")[0].tolist()
        indexes = [*plan, *sorted(set(range(6000)).difference(plan))][:sold_out_count]
        for part in np.array_split(indexes, 3):
            await catalog.writer.apply_changes(create_stock_patches(part, False, regions), [])
            await catalog.sync_client(client)
            assert len(client.get_slate()) >= 300


@pytest.mark.usefixtures("costly_planning")
@pytest.mark.virtual_time
async def test_best_seller_arrives_during_the_pause_after_a_long_planning(tmp_path):
    async with open_catalog(tmp_path, create_ranked_items(6000)) as catalog:
        writer, plan_libraries = catalog.writer, catalog.writer.plan_libraries

        async def plan_slowly(*arguments):
            await asyncio.sleep(10)
            return await plan_libraries(*arguments)

        writer.plan_libraries = plan_slowly
        await writer.apply_changes(create_stock_patches(range(2000, 2030), False, ["R0"]), [])
        indexer = maintenance._Indexer(catalog.store, writer, None, 1)
        await indexer._plan_libraries((await writer.load_view())[0].revision)
        await writer.apply_changes([ItemPatch("item-5999", {"sales_rank": 1})], [])
        await indexer._plan_libraries((await writer.load_view())[0].revision)
        view = (await writer.load_view())[1]
        assert all(5999 in view.get_plan(region)[0][:1024] for region in ("", "R0"))


@pytest.mark.usefixtures("costly_planning")
@pytest.mark.parametrize("seed", list_seeds(2))
def test_repairs_alone_keep_best_sellers_and_quotas(seed):
    rng, catalog = random.Random(seed), LocalCatalog(create_ranked_items(6000))
    clients = {region: IndexClient(region=region) for region in ("", "R0")}
    for step in range(8):
        start, regions = rng.choice([0, rng.randrange(5500)]), rng.choice([(), ("R0",)])
        indexes = range(start, min(start + rng.choice([20, 400, 1500]), 6000))
        patches = create_stock_patches(indexes, rng.random() < 0.3, regions)
        catalog.apply_changes([*patches, create_item(6000 + step, sales_rank=1)], plans_libraries=False)
        catalog.revision += 1
        catalog._append_segment(plans.repair_libraries(view := catalog.view, catalog.revision))
        assert not plans.repair_libraries(catalog.view, catalog.revision + 1)
        for region, client in clients.items():
            numbers, slots = np.arange(6000), list_available_slots(catalog.view, region)
            available = numbers[view.get_availabilities(region, numbers) == Availability.AVAILABLE]
            held = np.intersect1d(slots, available)
            assert 6000 + step in slots[:2048] and set(available[:1500]) <= set(held)
            assert np.sum(slots[:1024] >= 0) >= min(896, len(available))
            held_counts = Counter(held // 200)
            assert all(held_counts[key] >= min(count, 12) for key, count in Counter(available // 200).items())
            client.sync(catalog.get_index())
            assert {each.item_number for each in client.get_items().values()} >= set(slots[slots >= 0])


@pytest.mark.usefixtures("costly_planning")
async def test_planning_in_batches_reaches_every_region(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.planner._MAX_BATCH_COST", 100)
    async with open_catalog(tmp_path, create_items(30)) as catalog:
        await catalog.writer.apply_changes([create_item(30, regions=tuple(REGIONS))], [])
        await catalog.writer.plan_libraries()
        view = (await catalog.writer.load_view())[1]
        assert [len(view.get_plan(region)[0]) for region in ("", *REGIONS)] == [30] + [31] * 10


@pytest.mark.parametrize("restock", [{region: {"available": True} for region in REGIONS}, None])
def test_restock_in_many_regions_causes_no_refill(restock):
    catalog, client = LocalCatalog(create_items(2000)), IndexClient(region="R0")
    catalog.apply_changes(create_stock_patches(range(20), False, REGIONS))
    client.sync(catalog.get_index())
    catalog.apply_changes([ItemPatch(f"item-{index}", {"offers": restock}) for index in range(20)])
    assert client.sync_once(catalog.get_index()).response.kept_block_count == 8


def test_removal_of_the_worst_sellers_causes_no_refill():
    catalog, client = LocalCatalog(create_ranked_items(5000)), IndexClient()
    client.sync(catalog.get_index())
    plan = catalog.view.get_plan("")
    catalog.apply_changes([], [f"item-{index}" for index in range(2200, 5000)])
    assert client.sync_once(catalog.get_index()).response.kept_block_count >= 9
    assert np.mean(catalog.view.get_plan("")[1] == plan[1]) > 0.9


def count_categories(catalog):
    categories = {entry.item_number: entry.item.category for entry in catalog.entries.values()}
    return Counter(categories[number] for number in list_available_slots(catalog.view, "") if number >= 0)


def create_many_categories(slot_count):
    items = create_ranked_items(14_000, lambda index: f"Category {index // 20}")
    return LocalCatalog(items, slot_count=slot_count)


def test_quotas_that_do_not_all_fit_displace_no_popular_item():
    assert set(range(2400)) <= set(create_many_categories(8500).view.get_plan("")[0])


def test_each_of_many_categories_has_a_dozen_items_if_they_fit():
    catalog = create_many_categories(11_000)
    for _ in range(2):
        counts = count_categories(catalog)
        assert len(counts) == 700 and min(counts.values()) == 12
        catalog.apply_changes(create_stock_patches(range(13_980, 13_988), False))


@pytest.mark.parametrize("is_stored_by_earlier_release", [False, True])
async def test_categories_with_one_bucket_each_have_a_dozen_items(
    tmp_path, monkeypatch, is_stored_by_earlier_release
):
    names = {}
    for name in map("Category {}".format, range(100_000)):
        if (other := names.setdefault(compute_bucket(name), name)) != name:
            break
    monkeypatch.setattr("splitrank.catalog.plan_candidates.MAX_SLOT_COUNT", 3300)
    with monkeypatch.context() as patch:
        if is_stored_by_earlier_release:
            patch.setattr(indexing, "index_category_codes", lambda *_: {})
        items = create_ranked_items(4000, lambda index: name if index < 3950 else other)
        async with open_catalog(tmp_path, items) as catalog:
            await catalog.writer.plan_libraries()
            assert np.sum((await catalog.writer.load_view())[1].get_plan("")[0] >= 3950) >= 12
