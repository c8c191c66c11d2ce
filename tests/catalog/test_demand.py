import zlib

import numpy as np
import pytest

from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.demand import (
    BEST_SELLER_COUNT,
    TOP_ITEM_COUNT,
    compute_popularities,
    estimate_demand,
    order_library,
)
from splitrank.catalog.encoder import encode_catalog
from splitrank.catalog.item import CatalogItem
from splitrank.protocol.items import (
    ITEM_DTYPE,
    UNRANKED_POPULARITY,
    compute_identifier_code,
    create_external_item,
    unpack_vectors,
)


def create_records(count):
    records = np.zeros(count, ITEM_DTYPE)
    records["item_number"] = np.arange(count)
    return records


def list_slots(records, slot_count, is_in_sequence=True):
    return order_library(records, np.full(len(records), is_in_sequence))[:slot_count]


@pytest.mark.parametrize("field", ["category", "brand", "identifier_code"])
def test_unsold_items_are_ordered_by_the_sales_of_their_group(field):
    records = create_records(512)
    records[field] = np.arange(512) if field == "identifier_code" else 1 + np.arange(512) // 256
    buyer_counts = np.zeros(512, int)
    buyer_counts[256::8] = buyer_counts[0] = 1
    demand = estimate_demand(records, buyer_counts)
    assert demand[1:256].max() < demand[256:].min()
    assert demand[buyer_counts == 0].max() < demand[buyer_counts == 1].min()


def test_arbitrary_identifiers_do_not_outweigh_a_small_difference_between_brands():
    records, generator = create_records(20_000), np.random.default_rng(0)
    records["identifier_code"], records["brand"] = generator.permutation(20_000), 1 + np.arange(20_000) % 2
    buyer_counts = generator.poisson(0.05 * (1 + records["brand"]))
    demand = np.ma.array(estimate_demand(records, buyer_counts), mask=buyer_counts > 0)
    assert demand[0::2].max() < demand[1::2].min()


@pytest.mark.parametrize("item_count", [0, 5])
def test_items_are_unranked_without_orders(item_count):
    demand = estimate_demand(create_records(item_count), np.zeros(item_count))
    assert compute_popularities(demand).tolist() == [UNRANKED_POPULARITY] * item_count


def test_popularity_falls_by_8_when_the_rank_doubles():
    assert compute_popularities(np.array([1.0, 9.0, 1.0, 5.0])).tolist() == [239, 255, 239, 247]


def test_library_has_best_sellers_then_every_category_then_the_rest_by_popularity():
    records = create_records(30_000)
    records["category"] = np.arange(30_000) // 100
    records["popularity"] = compute_popularities(np.arange(30_000.0))
    library = records[list_slots(records, 10_000)]
    assert len(set(library["item_number"].tolist())) == 10_000
    assert library["popularity"][:TOP_ITEM_COUNT].min() >= library["popularity"][TOP_ITEM_COUNT:].max()
    assert set(range(28_100, 30_000)) <= set(library["item_number"][: BEST_SELLER_COUNT + 640].tolist())
    for item_count in (4, 12):
        categories = library["category"][: BEST_SELLER_COUNT + 300 * item_count]
        assert np.bincount(categories, minlength=300).min() >= item_count
    assert (np.diff(library["popularity"][6000:].astype(int)) <= 0).all()


def test_thousands_of_categories_get_one_round_and_leave_the_other_slots_to_popularity():
    records = create_records(60_000)
    records["category"] = np.arange(60_000) // 20
    records["popularity"] = compute_popularities(np.arange(60_000.0))
    library, round_end = records[list_slots(records, 30_000)], BEST_SELLER_COUNT + 4 * 3000
    assert np.bincount(library["category"][:round_end], minlength=3000).min() == 4
    assert (np.diff(library["popularity"][round_end:].astype(int)) <= 0).all()


@pytest.mark.parametrize(("is_in_sequence", "expected_count"), [(False, 8), (True, 0)])
def test_a_small_brand_displaces_the_tail_of_a_large_one_unless_shoppers_viewed_that(
    is_in_sequence, expected_count
):
    records = create_records(5000)
    records["brand"], records["popularity"] = 1, 140
    records["brand"][:8], records["popularity"][:8] = 2, 130
    assert np.count_nonzero(list_slots(records, 3000, is_in_sequence) < 8) == expected_count


def test_a_first_sync_brings_four_items_of_every_category_that_fits():
    records = create_records(30_000)
    records["category"] = np.arange(30_000) // 200
    records["popularity"] = compute_popularities(np.arange(30_000.0))
    assert np.bincount(records["category"][list_slots(records, 1024)], minlength=150).min() == 4


@pytest.mark.parametrize(
    ("item_id", "prefix", "number"),
    [("17", "", 17), ("A2-010-red", "A2-", 10), ("jäcke", "jäcke", 0), ("12000000005", "", 5)],
)
def test_identifier_code_adds_the_last_number_to_a_hash_of_the_text_before_it(item_id, prefix, number):
    assert compute_identifier_code(item_id) == zlib.crc32(prefix.encode()) + number


def test_external_item_has_the_attributes_that_the_catalog_gives_it_and_no_vector():
    fields = {"item_id": "J-7", "category": "Apparel > Jackets", "brand": "Acme", "price": "59.00"}
    item, expected = create_external_item(**fields), encode_catalog([CatalogItem(**fields)])[0]
    for name in ("category", "department", "brand", "price_bucket", "identifier_code"):
        assert item[name] == expected[name] != 0
    assert not unpack_vectors(item["vector"]).any()


def test_unranked_library_prefers_large_brands_and_complete_records_without_excluding_others():
    records = create_records(40_000)
    groups = np.arange(40_000) // 10_000
    records["brand"] = np.where(groups % 2, 1 + np.arange(40_000) % 100, 1000 + np.arange(40_000) // 4)
    records["category"] = groups // 2
    counts = np.bincount(groups[list_slots(records, 8000)])
    assert counts[0] > 50 and counts[3] > 2 * counts[1] > 4 * counts[0] and counts[3] > 2 * counts[2]


def test_review_counts_order_the_library_of_an_unranked_catalog():
    texts = ["12,000", "1.500", "40.0", "3", "many"]
    items = [
        CatalogItem(f"item-{9 - index}", attributes=(("review_count", text),))
        for index, text in enumerate(texts)
    ]
    catalog = LocalCatalog(items)
    records = catalog.get_records(item.item_id for item in items)
    assert records["popularity"].tolist() == [182, 170, 149, 136, UNRANKED_POPULARITY]
    assert catalog.view.get_plan("")[0].tolist() == records["item_number"].tolist()
