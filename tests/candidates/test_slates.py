from collections import Counter
from itertools import islice

import numpy as np
import pytest

from fixtures.catalog import create_claims, create_item, create_items, decode_slate, open_catalog
from fixtures.datasets import get_dataset_path
from fixtures.waiting import wait_until
from splitrank.catalog.encoder import compute_bucket
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.readers.files import read_catalog
from splitrank.model.weights import CATEGORY_BIAS_COUNT, FEATURE_COUNT, create_initial_weights, encode_weights
from splitrank.protocol.messages import MAX_RESPONSE_BYTES


def count_categories(slates):
    return Counter(item.display.category for slate in slates for item in slate.values())


@pytest.mark.parametrize("item_count", [1, 7, 299, 300, 301, 317, 640, 6000])
async def test_slate_has_300_distinct_items_or_the_whole_catalog(tmp_path, item_count):
    async with open_catalog(tmp_path, create_items(item_count)) as catalog:
        feature_space, index = await catalog.wait_for_index()
        for counter in [*range(20), 2**32 - 1]:
            orders = [f"item-{counter * 13 + offset}" for offset in range(counter % 9)]
            claims = create_claims(f"device-{counter}", orders=orders)
            for build_slate in (index.build_slate, index.build_generic_slate):
                slate = decode_slate(feature_space, index, build_slate(claims, counter))
                assert min(item_count, 300) <= len(slate) <= 316
        assert item_count > 1000 or len(await catalog.get_served_items(4)) == item_count


async def test_counter_walks_through_new_items_and_exploration_reaches_the_rest(tmp_path):
    async with open_catalog(tmp_path, create_items(8000)) as catalog:
        slates = await catalog.get_slates(16)
        assert len(set().union(*slates)) > 0.97 * 16 * 300
        assert (await catalog.get_slates(device="another"))[0].keys() != slates[0].keys()
        assert len(await catalog.get_served_items(1000)) > 0.99 * 8000


async def test_server_order_is_ranked_and_varied(tmp_path):
    async with open_catalog(tmp_path, create_items(8000)) as catalog:
        for slate in await catalog.get_slates(5, orders=["item-3"]):
            ranks = [item.item_number for item in slate.values()]
            assert np.median(ranks[:100]) < np.median(ranks[-100:])
            assert len({item.display.category for item in islice(slate.values(), 40)}) >= 4


async def test_orders_add_items_of_their_categories(tmp_path):
    async with open_catalog(tmp_path, create_items(8000)) as catalog:
        await catalog.writer.apply_changes([create_item(9004)], ["item-7"])
        without_orders = count_categories(await catalog.get_slates(8))
        for order, category in [("item-3", 3), ("item-9004", 4), ("item-7", 7)]:
            counts = count_categories(await catalog.get_slates(8, orders=["unknown", order]))
            name = f"Shop > Category {category}"
            assert counts[name] >= without_orders[name] + 8 * 8


async def test_three_slates_cover_hundreds_of_categories(tmp_path):
    items = [create_item(index, category=f"Category {index % 1000}") for index in range(10_000)]
    async with open_catalog(tmp_path, items) as catalog:
        assert len(count_categories(await catalog.get_slates(3))) >= 400


async def test_regions_restrict_every_source_of_items(tmp_path):
    region_sets = [(), ("US",), ("DE", "US"), ("DE",)]
    items = {
        f"item-{index}": create_item(index, regions=region_sets[index // 20 % 4]) for index in range(2400)
    }
    async with open_catalog(tmp_path, list(items.values())[:2000]) as catalog:
        items["item-0"] = create_item(0, regions=("JP",))
        await catalog.writer.apply_changes([items["item-0"], *list(items.values())[2000:]], [])
        for region in ("US", "DE", "JP", "BR", ""):
            slates = await catalog.get_slates(30, region=region, orders=["item-20", "item-60", "item-1"])
            served_region_sets = {items[item_id].regions for slate in slates for item_id in slate}
            assert served_region_sets == {
                codes for codes in [*region_sets, ("JP",)] if region in codes or not codes
            }
            assert min(map(len, slates)) >= 300


async def test_region_without_items_gets_an_empty_slate(tmp_path):
    async with open_catalog(tmp_path, [create_item(0, regions=("US",))]) as catalog:
        assert await catalog.get_slates(region="DE") == [{}]


@pytest.mark.parametrize("added_count", [3, 200, 1500])
async def test_new_items_get_their_share_of_slates(tmp_path, added_count):
    async with open_catalog(tmp_path, create_items(8000)) as catalog:
        added = [create_item(index, sales_rank=None) for index in range(8000, 8000 + added_count)]
        await catalog.writer.apply_changes(added, [])
        for _ in ("as a delta", "after compaction"):
            numbers = [item.item_number for slate in await catalog.get_slates(32) for item in slate.values()]
            assert np.mean(np.array(numbers) >= 8000) >= 0.9 * added_count / (8000 + added_count)
            _, old_index = await catalog.wait_for_index()
            await catalog.writer.compact()
            await wait_for_next_index(catalog, old_index)


async def wait_for_next_index(catalog, old_index):
    async def is_replaced():
        return (await catalog.wait_for_index())[1] is not old_index

    await wait_until(is_replaced)


async def test_learned_model_changes_selection_and_server_order(tmp_path):
    favourite = "Shop > Category 11"
    weights = create_initial_weights()
    weights[FEATURE_COUNT + compute_bucket(favourite) % CATEGORY_BIAS_COUNT] = 3
    async with open_catalog(tmp_path, create_items(16_000)) as catalog:
        feature_space, index = await catalog.wait_for_index()
        before = await catalog.get_slates(16)
        await catalog.writer.apply_model(feature_space, encode_weights(weights))
        await wait_for_next_index(catalog, index)
        after = await catalog.get_slates(16)
    assert count_categories(after)[favourite] > 1.3 * count_categories(before)[favourite]
    first_counts = [
        sum(next(iter(slate.values())).display.category == favourite for slate in slates)
        for slates in (before, after)
    ]
    assert first_counts[0] < 8 < first_counts[1]


async def test_slate_of_the_largest_items_fits_in_a_response(tmp_path):
    rng = np.random.default_rng(1)
    items = [CatalogItem(f"{index:04}", image=rng.bytes(1498).hex()) for index in range(400)]
    async with open_catalog(tmp_path, items) as catalog:
        _, index = await catalog.wait_for_index()
        assert sum(map(len, index.build_slate(create_claims(), 0)[1])) < 0.95 * MAX_RESPONSE_BYTES
        assert len((await catalog.get_slates())[0]) >= 300


async def test_slate_of_a_real_shop_is_exact_and_below_20_kilobytes(tmp_path):
    items = read_catalog(get_dataset_path("catalogs/shopify_fashion.csv")).items
    expected = {
        item.item_id: (item.title, item.category, item.brand, item.price, item.image) for item in items
    }
    async with open_catalog(tmp_path, items) as catalog:
        feature_space, index = await catalog.wait_for_index()
        for counter in range(40):
            orders = [item.item_id for item in items[counter::200]][: counter % 6]
            slate = index.build_slate(create_claims(orders=orders), counter)
            assert sum(map(len, slate[1])) + len(index.display_dictionary) < 19_800
            for item_id, item in decode_slate(feature_space, index, slate).items():
                assert item.display[1:] == expected[item_id]
