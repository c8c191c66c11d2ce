from collections import Counter
from itertools import permutations

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fixtures.seeds import get_seed_count
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.item import CatalogItem, Offer
from splitrank.catalog.item_pairs import MAX_DISTANCE, compare_titles, count_pairs
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.related_items import estimate_related_counts, relate_items
from splitrank.catalog.view import PAIRS, CatalogView

TITLES = ["Red enamel mug", "Blue enamel mugs", "Red wool scarf", "Oak tray", "Brass hook", "Linen apron"]
ITEMS = [
    CatalogItem(str(index), title, brand=f"Maker {index}", sales_rank=index + 1)
    for index, title in enumerate(TITLES)
]


def list_related_ids(view, item_id, region=""):
    return [item.item_id for item in describe_related_items(view, item_id, region)]


@settings(max_examples=get_seed_count(50))
@given(st.lists(st.tuples(st.integers(0, 3), st.integers(0, 14)), min_size=1, max_size=50, unique=True))
def test_pair_weights_match_a_direct_computation(rows):
    expected = Counter()
    for sequence in range(4):
        items = [item for each, item in rows if each == sequence]
        for (first_index, first), (second_index, second) in permutations(enumerate(items), 2):
            if (distance := abs(first_index - second_index)) <= MAX_DISTANCE:
                expected[first, second] += 1 / distance
    pairs = count_pairs(*np.array(rows).T, np.ones(15, np.bool_), 15)
    assert {(source, target): weight for source, target, weight in zip(*pairs, strict=True)} == pytest.approx(
        dict(expected)
    )


def test_a_frequent_word_relates_only_nearby_titles():
    pairs = compare_titles([("lamp", "vase")[index % 2] for index in range(4000)], np.ones(4000), 200)
    assert np.bincount(pairs.sources).tolist() == [124] * 4000
    assert not ((pairs.sources - pairs.targets) % 2).any()


def test_of_equal_titles_the_nearest_price_is_first_but_a_sale_changes_no_row():
    lamps = [CatalogItem(price, "Lamp", price=price) for price in ("20", "90", "30", "22")]
    catalog = LocalCatalog([*lamps, CatalogItem("vase", "Vase")])
    assert list_related_ids(catalog.view, "20") == ["22", "30", "90"]
    catalog.apply_changes([CatalogItem("20", "Lamp", price="90")])
    assert relate_items(catalog.view, 3) == {} != relate_items(catalog.view, 3, is_exact=True)


def test_titles_relate_items_until_views_and_orders_outweigh_them():
    assert list_related_ids(LocalCatalog(ITEMS).view, "0") == ["1", "2"]
    rows = [(buyer, item_id) for buyer in range(3) for item_id in "04"]
    view = LocalCatalog(ITEMS, orders=rows, views=[(0, "0"), (0, "3"), (1, "3"), (1, "0")]).view
    assert list_related_ids(view, "0") == ["4", "3", "1", "2"]
    assert relate_items(view, 2) == {}


def test_titles_are_ignored_where_categories_predict_the_views_better():
    items = [CatalogItem(item.item_id, item.title, f"Room {index % 3}") for index, item in enumerate(ITEMS)]
    views = [(session, item_id) for session in range(30) for item_id in "03"]
    assert list_related_ids(LocalCatalog(items, views=views).view, "0") == ["3"]


def test_a_library_allows_for_related_slots_only_where_titles_or_pairs_can_fill_them():
    untitled = [CatalogItem(item.item_id) for item in ITEMS]
    for items, expected in ((ITEMS, [8] * 6), (untitled, [1, 1, 0, 0, 0, 0])):
        view = LocalCatalog(items, orders=[("ada", "0"), ("ada", "1")]).view
        assert estimate_related_counts(view, view.list_item_numbers()).tolist() == expected


def test_titles_relate_only_items_that_a_device_holds():
    assert (
        list_related_ids(
            LocalCatalog([ITEMS[0], *ITEMS[3:], CatalogItem("9", TITLES[0])], slot_count=4).view, "0"
        )
        == []
    )


def test_related_items_from_the_orders_of_release_0_2_0_are_kept():
    segments = LocalCatalog(ITEMS, orders=[("ada", "3"), ("ada", "5")]).view.segments
    segments = [
        {name: table for name, table in each.items() if not name.startswith(PAIRS)} for each in segments
    ]
    for revision in (2, 3):
        segments.append(relate_items(CatalogView(segments), revision))
        assert list_related_ids(CatalogView(segments), "3") == ["5"]


def test_a_product_page_gets_the_offers_of_its_region():
    offers = (Offer("DE", "9", "EUR", "7", None, 4_000_000_000), Offer("FR", available=False))
    view = LocalCatalog([CatalogItem("1", TITLES[1], price="10", offers=offers), ITEMS[0], *ITEMS[3:]]).view
    (item,) = describe_related_items(view, "0", "DE")
    assert (item.title, item.regular_price, item.sale_price, item.currency) == (TITLES[1], "9", "7", "EUR")
    assert (item.sale_end, item.catalog_revision) == (4_000_000_000, 1)
    assert list_related_ids(view, "0", "FR") == list_related_ids(view, "unknown") == []


@pytest.mark.parametrize(("view_offset", "expected_count"), [(1, 16), (700, 0)])
def test_page_of_an_unviewed_item_has_its_neighbours_only_if_shoppers_browse_neighbours(
    view_offset, expected_count
):
    items = [CatalogItem(f"{1000 + index}", category=f"c{index % 2}") for index in range(2000)]
    views = [
        (index, f"{1000 + index + offset}") for index in range(0, 1200, 5) for offset in (0, view_offset)
    ]
    item_ids = [
        each.item_id for each in describe_related_items(LocalCatalog(items, views=views).view, "1102")
    ]
    assert len(item_ids) == expected_count
    assert all(0 < abs(int(each) - 1102) <= 32 and int(each) % 2 == 0 for each in item_ids)
