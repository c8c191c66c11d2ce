import random
from collections import Counter
from itertools import islice

import numpy as np
import pytest
from msgspec.structs import replace

from fixtures.catalog import (
    CompactClient,
    IndexClient,
    create_claims,
    create_item,
    create_items,
    create_model,
)
from fixtures.datasets import get_dataset_path
from fixtures.libraries import change_catalog_and_client
from splitrank.candidates.encoding_budget import EncodingBudget
from splitrank.candidates.index import CandidateIndex
from splitrank.candidates.item_groups import RELATED_SCORE
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.indexing import get_display_fields
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.view import CatalogView, compact_segments
from splitrank.model.weights import CATEGORY_BIAS_COUNT, FEATURE_COUNT, create_initial_weights
from splitrank.protocol.items import compute_bucket
from splitrank.protocol.sync_body import decode_sync_head


def list_slates(catalog, count, **options):
    client = IndexClient(**options)
    return [client.sync(catalog.get_index()) and client.get_slate() for _ in range(count)]


def list_related_groups(body):
    return [group for group in decode_sync_head(body).response.groups if group.score == RELATED_SCORE]


def count_categories(slates):
    return Counter(item.display.category for slate in slates for item in slate.values())


@pytest.fixture(scope="module")
def shared_catalog():
    return LocalCatalog(
        create_items(8000), related_items={"item-3": ["item-7999", "item-4000"]}, slot_count=6000
    )


@pytest.mark.parametrize("item_count", [1, 7, 299, 300, 301, 317, 640, 6000])
@pytest.mark.slow
def test_slate_has_300_distinct_items_or_the_whole_catalog_while_the_library_fills(item_count):
    catalog, client = LocalCatalog(create_items(item_count)), IndexClient()
    for counter in range(22):
        client.max_block_count = 4 + counter
        client.sync_once(catalog.get_index(), is_personalized=counter % 2)
        assert min(item_count, 300) <= len(client.get_slate()) <= 320
    assert len(client.get_items()) == item_count


def test_slate_stays_full_when_most_best_sellers_become_unavailable():
    catalog, client = LocalCatalog(create_items(4000)), IndexClient()
    client.max_pack_bytes = 0
    client.sync_once(catalog.get_index())
    catalog.apply_changes([], [f"item-{index}" for index in range(3000)], plans_libraries=False)
    for each in (client, IndexClient()):
        each.sync_once(catalog.get_index())
        assert len(each.get_slate()) >= 300 and min(each.get_items().values()).item_number >= 3000


def test_consecutive_slates_differ_and_explore_items_outside_the_library(shared_catalog):
    slates = list_slates(shared_catalog, 16)
    assert len(set().union(*slates)) > 0.97 * 16 * 300
    assert list_slates(shared_catalog, 1, device="another")[0].keys() != slates[0].keys()
    assert any(item.item_number > 6500 for slate in slates for item in slate.values())


def test_server_order_is_ranked_and_varied(shared_catalog):
    for slate in list_slates(shared_catalog, 5, orders=["item-3"]):
        ranks = [item.item_number for item in slate.values()]
        assert np.median(ranks[:100]) < np.median(ranks[-100:])
        assert len({item.display.category for item in islice(slate.values(), 40)}) >= 4


def test_orders_add_their_related_items_and_categories_but_not_themselves(shared_catalog):
    slates = list_slates(shared_catalog, 16, orders=["unknown", "item-3"])
    assert all({"item-7999", "item-4000"} <= slate.keys() and "item-3" not in slate for slate in slates)
    counts = count_categories(slates) - count_categories(list_slates(shared_catalog, 16))
    assert counts["Shop > Category 3"] >= 16 * 8


def test_gateway_without_encoding_budget_omits_no_group(monkeypatch):
    slates, related_items = [], {"item-3": ["item-999", "item-400"]}
    for is_exhausted in (False, True):
        monkeypatch.setattr(EncodingBudget, "is_exhausted", is_exhausted)
        catalog = LocalCatalog(create_items(1000), related_items=related_items, slot_count=512)
        client = CompactClient(orders=["item-3"])
        client.sync_catalog(catalog, max_bytes=1 << 20)
        slates.append(client.get_slate())
    assert slates[0] == slates[1] and {"item-999", "item-400"} <= slates[1].keys()


@pytest.mark.slow
def test_cached_related_groups_equal_those_of_a_new_gateway_after_any_changes():
    rng, item_ids = random.Random(0), [f"item-{index}" for index in range(1900)]
    related_items = {item_id: rng.sample(item_ids, 8) for item_id in item_ids[:30]}
    catalog = LocalCatalog(create_items(1900), related_items=related_items, slot_count=1024)
    spaces, client, group_count = [catalog.feature_space], IndexClient(), 0
    all_claims = [create_claims(region="DE", orders=item_ids[start : start + 3]) for start in range(0, 30, 3)]
    for _ in range(40):
        change_catalog_and_client(rng, catalog, spaces, [client])
        catalog.plan_libraries()
        client.sync(index := catalog.get_index(spaces[-1]))
        new_index = CandidateIndex(spaces[-1], index.state, EncodingBudget(), ())
        request = replace(client.create_request(), library_id=index.state.catalog_id + b"DE")
        model = create_model(spaces[-1])
        for claims in all_claims:
            inputs = request, claims, model, b"", 60 * catalog.revision
            groups, expected = (
                list_related_groups(catalog.assembler.answer_sync(each, *inputs))
                for each in (index, new_index)
            )
            assert groups == expected
            group_count += len(groups)
    assert group_count > 1000


def test_cached_inline_item_disappears_if_a_compaction_follows_its_removal():
    catalog = LocalCatalog(create_items(1000), related_items={"item-3": ["item-999"]}, slot_count=512)
    assert "item-999" in list_slates(catalog, 1, orders=["item-3"])[0]
    catalog.apply_changes([], ["item-999"], plans_libraries=False)
    catalog.view = CatalogView([compact_segments(catalog.view.segments, [catalog.feature_space])])
    assert "item-999" not in list_slates(catalog, 1, orders=["item-3"])[0]


def test_cached_inline_item_follows_changes():
    catalog = LocalCatalog(create_items(1000), related_items={"item-3": ["item-999"]}, slot_count=512)
    for values, expected_price in [
        ({}, "19.00"),
        ({"price": "1"}, "1"),
        ({"available": False}, None),
        ({"available": True}, "1"),
    ]:
        catalog.apply_changes([ItemPatch("item-999", values)])
        item = list_slates(catalog, 1, orders=["item-3"])[0].get("item-999")
        assert (item and item.offer.price) == expected_price


def test_order_history_puts_unranked_best_sellers_first():
    orders = [(f"buyer-{buyer}", f"item-{index}") for index in range(900, 1000) for buyer in range(3)]
    catalog = LocalCatalog([create_item(index, sales_rank=None) for index in range(3000)], orders=orders)
    assert sorted(catalog.view.get_plan("")[0][:100]) == list(range(900, 1000))


def test_regions_restrict_every_source_of_items():
    region_sets = [(), ("US",), ("DE", "US"), ("DE",)]
    items = [create_item(index, regions=region_sets[index // 20 % 4]) for index in range(2400)]
    catalog = LocalCatalog(items[:2000], slot_count=512)
    items[0] = create_item(0, regions=("JP",))
    catalog.apply_changes([items[0], *items[2000:]])
    for region in ("US", "DE", "JP", "BR", ""):
        client = IndexClient(region=region, orders=["item-20", "item-60", "item-1"])
        bodies = [client.sync_once(catalog.get_index()) for _ in range(30)]
        tables = [table for body in bodies for table in (*body.updates, *body.groups) if table.displays]
        sent_sets = {items[number].regions for table in tables for number in table.attributes["item_number"]}
        assert sent_sets == {codes for codes in [*region_sets, ("JP",)] if region in codes or not codes}
        assert len(client.get_slate()) >= 300


def test_region_without_items_gets_an_empty_slate():
    assert list_slates(LocalCatalog([create_item(0, regions=("US",))]), 1, region="DE") == [{}]


@pytest.mark.parametrize("slot_count", [2048, None])
@pytest.mark.parametrize("added_count", [1, 30, 200, 1500])
@pytest.mark.slow
def test_new_items_get_1_to_20_times_their_share_of_slates(added_count, slot_count):
    catalog = LocalCatalog(create_items(4000), slot_count=slot_count)
    catalog.apply_changes([create_item(index, sales_rank=None) for index in range(4000, 4000 + added_count)])
    numbers = np.array([item.item_number for slate in list_slates(catalog, 40) for item in slate.values()])
    assert 1 <= np.mean(numbers >= 4000) / (added_count / (4000 + added_count)) <= 20


@pytest.mark.slow
def test_learned_model_changes_selection_and_server_order():
    favourite, weights = "Shop > Category 11", create_initial_weights()
    weights[FEATURE_COUNT + compute_bucket(favourite) % CATEGORY_BIAS_COUNT] = 3
    catalog = LocalCatalog(create_items(16_000))
    before = list_slates(catalog, 16)
    catalog.apply_model(create_model(catalog.feature_space, weights))
    after = list_slates(catalog, 16)
    assert count_categories(after)[favourite] > 1.3 * count_categories(before)[favourite]
    first_counts = [
        sum(next(iter(slate.values())).display.category == favourite for slate in slates)
        for slates in (before, after)
    ]
    assert first_counts[0] < 8 < first_counts[1]


def test_real_shop_arrives_exactly_and_later_syncs_are_below_1_kilobyte():
    items = read_catalog(get_dataset_path("catalogs/shopify_fashion.csv")).items
    catalog, client = LocalCatalog(items), IndexClient()
    for _ in range(2):
        client.sync(catalog.get_index())
    assert client.response_size < 1000
    held = {(item.display, item.offer.price) for item in client.get_items().values()}
    assert held == {(get_display_fields(item), item.price) for item in items}
