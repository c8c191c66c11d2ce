"""Ranked lists, filtered surfaces, similar and complementary tiles: offline, and on one history."""

from decimal import Decimal
from random import Random

import pytest

from fixtures.catalog import create_item, create_items
from fixtures.catalog_phone import CatalogPhone
from fixtures.scripted_gateway import START_TIME, VirtualPhone
from fixtures.seeds import list_seeds
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.item import Variant
from splitrank.catalog.variants import resolve_item
from splitrank.device import block_records


def open_offline_device(catalog):
    phone = CatalogPhone(catalog)
    phone.open_feed()
    phone.go_offline()
    phone.restart()
    return phone.device


def list_ids(tiles):
    return [tile.item_id for tile in tiles]


@pytest.fixture(scope="module")
def catalog():
    return LocalCatalog(create_items(1000))


@pytest.fixture
def device(catalog):
    return open_offline_device(catalog)


@pytest.mark.parametrize("seed", list_seeds(3))
def test_surface_returns_exactly_the_items_that_its_filter_accepts(seed):
    random = Random(seed)
    categories = ["A > B > C", "A > B", "A > Bc", "Ab", "Ö > B", ""]
    items = [
        create_item(
            index,
            category=random.choice(categories),
            price=f"{random.uniform(19, 25):.2f}",
            sale_price=random.choice(["", "", f"{random.uniform(15, 19):.2f}"]),
            sale_start=START_TIME + random.choice([-1000, 1000]),
            attributes=(("colour", random.choice(["Red", "Dark red", "Blue"])),)[: index % 3],
        )
        for index in range(600)
    ]
    device = open_offline_device(LocalCatalog(items))
    tiles = device.get_next_tiles(1000)
    assert len(tiles) == len(items)
    for _ in range(12):
        prefixes, brand = random.sample(["A", "A > B", "Ö", "B", "Ab"], 2), f"Brand {random.randrange(7)}"
        low, high = sorted(Decimal(random.choice(tiles).price) for _ in range(2))
        conditions = {
            "category": (
                [each.lower() for each in prefixes],
                lambda tile, prefixes=prefixes: any(
                    f"{tile.category} > ".startswith(f"{each} > ") for each in prefixes
                ),
            ),
            "brand": (brand.upper(), lambda tile, brand=brand: tile.brand == brand),
            "min_price": (low, lambda tile, low=low: Decimal(tile.price) >= low),
            "max_price": (str(high), lambda tile, high=high: Decimal(tile.price) <= high),
            "attributes": ({"Colour": "red"}, lambda tile: tile.attributes.get("colour") == "Red"),
        }
        names = random.sample(list(conditions), random.randrange(4))
        surface = device.open_surface("page", {name: conditions[name][0] for name in names})
        expected = [tile for tile in tiles if all(conditions[name][1](tile) for name in names)]
        assert sorted(list_ids(surface.get_next_tiles(7) + surface.get_next_tiles(1000))) == sorted(
            list_ids(expected)
        )


def test_surfaces_leave_the_shown_items_of_each_other_and_of_the_home_feed(catalog, device):
    first, second = (device.open_surface(name, {"category": "Shop > Category 7"}) for name in "ab")
    item_ids = list_ids(first.get_next_tiles(20))
    assert list_ids(second.get_next_tiles(20)) == item_ids and len(item_ids) == 20
    assert list_ids(device.get_similar_tiles("item-3")) == list_ids(device.get_similar_tiles("item-3"))
    device.rank_items(item_ids)
    assert list_ids(device.get_next_tiles(50)) == list_ids(open_offline_device(catalog).get_next_tiles(50))
    assert not set(list_ids(first.get_next_tiles(20))) & set(item_ids)
    device.start_session()
    assert list_ids(first.get_next_tiles(20)) == item_ids


def test_events_anywhere_reorder_every_surface():
    device = open_offline_device(LocalCatalog([create_item(index, price="20.00") for index in range(1000)]))
    brand_page = device.open_surface("brand", {"brand": "Brand 2"})
    assert "Shop > Category 19" not in [tile.category for tile in brand_page.get_next_tiles(2)]
    (tile,) = device.open_surface("category", {"category": "Shop > Category 19"}).get_next_tiles(1)
    device.record_tap(tile)
    assert brand_page.get_next_tiles(1)[0].category == tile.category
    home_tiles = device.get_next_tiles(12)
    assert sum(each.category == tile.category for each in home_tiles) >= 3
    assert tile.item_id not in list_ids(home_tiles)


def test_skips_on_a_category_page_do_not_count_against_the_category_or_train_the_model(catalog, device):
    for tile in device.open_surface("page", {"category": "Shop > Category 0"}).get_next_tiles(20):
        device.record_skip(tile)
    skipped_items = device._feed.behaviour.history.skips["item"]
    assert len(skipped_items) == 20 and skipped_items["brand"].all() and not skipped_items["category"].any()
    assert not device._feed.take_examples().events
    assert list_ids(device.get_next_tiles(50)) == list_ids(open_offline_device(catalog).get_next_tiles(50))


def test_surface_omits_items_that_were_hidden_before_they_arrived(catalog):
    phone = CatalogPhone(catalog)
    surface = phone.device.open_surface("page", {"max_price": 1000})
    assert surface.get_next_tiles(5) == []
    for index in range(100):
        phone.device.hide_item(f"item-{index}")
    phone.open_feed()
    assert set(list_ids(surface.get_next_tiles(2000))) == {f"item-{index}" for index in range(100, 1000)}


def test_surface_follows_changes_of_the_catalog():
    phone = CatalogPhone(catalog := LocalCatalog(create_items(300)))
    phone.open_feed()
    surface = phone.device.open_surface("page", {"attributes": {"badge": "New"}, "max_price": 50})
    assert surface.get_next_tiles(5) == []
    badge = (("badge", "New"),)
    catalog.apply_changes([create_item(5, attributes=badge), create_item(6, attributes=badge, price="50.01")])
    phone.run_for(200)
    assert list_ids(surface.get_next_tiles(5)) == ["item-5"]


@pytest.mark.parametrize("has_schedules", [False, True])
def test_price_filter_follows_sales_without_a_sync(has_schedules):
    start, end = START_TIME + 1000, START_TIME + 2000
    sale = {"price": "100", "sale_price": "10", "sale_start": start, "sale_end": end}
    items = [create_item(index, **sale) for index in range(200)]
    if has_schedules:
        variants = Variant(**sale), Variant(price="90")
        items = [resolve_item(create_item(index, variant_rows=variants), START_TIME) for index in range(200)]
    phone = CatalogPhone(LocalCatalog([*items, create_item(200, price="15"), create_item(201, price="70")]))
    phone.open_feed()
    phone.answer = lambda *_: (503, b"")
    surfaces = [phone.device.open_surface("page", {name: 50}) for name in ("max_price", "min_price")]
    for seconds, expected_counts in [(0, [1, 201]), (1100, [201, 1]), (1100, [1, 201])]:
        phone.run_for(seconds)
        phone.device.end_session()
        phone.device.start_session()
        assert [len(surface.get_next_tiles(300)) for surface in surfaces] == expected_counts


@pytest.mark.parametrize("hidden_name", ["3-S", "3-M", "item-3"])
def test_sku_of_a_hidden_product_is_ranked_last(hidden_name):
    items = [create_item(index, skus=(f"{index}-M", f"{index}-S")) for index in range(50)]
    device = open_offline_device(LocalCatalog(items))
    device.hide_item(hidden_name)
    assert device.rank_items(["3-S", "4-S", "unknown"], order_weight=100) == ["4-S", "unknown", "3-S"]


def test_product_whose_sku_was_hidden_before_it_arrived_is_ranked_last():
    phone = CatalogPhone(LocalCatalog([create_item(index, skus=(f"{index}-S",)) for index in range(50)]))
    phone.device.hide_item("3-S")
    phone.open_feed()
    assert phone.device.rank_items(["item-3", "item-4"], order_weight=100) == ["item-4", "item-3"]


def test_library_of_an_earlier_sdk_has_surfaces_before_its_first_sync(catalog, monkeypatch):
    with monkeypatch.context() as patch:
        items_part, *other_parts = block_records.BLOCK_PARTS
        parts = items_part._replace(text_names=("display",)), *other_parts
        patch.setattr("splitrank.device.cache_records.BLOCK_PARTS", parts)
        (phone := CatalogPhone(catalog)).open_feed()
    phone.restart()
    assert set(phone.device._feed.candidates.cache.library.texts["term_codes"]) == {b""}
    assert len(phone.device.open_surface("page", {"category": "Shop > Category 1"}).get_next_tiles(99)) == 50


def test_ranked_list_is_a_permutation_that_follows_the_history(device):
    absent_items = [
        {
            "item_id": f"x{index}y",
            "category": f"Shop > Category {index % 20}",
            "price": 20,
            "own_field": index,
        }
        for index in range(200)
    ]
    assert device.rank_items(absent_items) == absent_items
    device.record_view("item-907")
    device.hide_item("x7y")
    items = [*absent_items, *(f"item-{index}" for index in range(500, 600)), "unknown", "unknown"]
    ranked = device.rank_items(items, order_weight=0)
    assert sorted(map(id, ranked)) == sorted(map(id, items)) and ranked[-1] is absent_items[7]
    assert set(map(id, ranked[:14])) == set(map(id, items[27:300:20]))
    assert device.rank_items(absent_items)[0] is absent_items[27]
    assert device.rank_items(items[:5], order_weight=100) == items[:5] and device.rank_items([]) == []


def test_similar_tiles_have_the_category_and_lead_with_related_items():
    catalog = LocalCatalog(create_items(1000), related_items={"item-3": ["item-4", "item-243"]})
    device = open_offline_device(catalog)
    tiles = device.get_similar_tiles("item-3", 100)
    assert len(tiles) == 49 and {tile.category for tile in tiles} == {"Shop > Category 3"}
    assert tiles[0].item_id == "item-243" and "item-3" not in list_ids(tiles)
    absent_item = {"item_id": "absent", "category": "Shop > Category 4"}
    assert [tile.category for tile in device.get_similar_tiles(absent_item)] == ["Shop > Category 4"] * 10
    assert device.get_similar_tiles("absent") == [] and not len(device._feed.behaviour.history.interests)


def test_complementary_tiles_were_bought_with_the_cart():
    baskets = [("item-3", "item-904")] * 5 + [("item-3", "item-23")] * 5 + [("item-8", "item-905")] * 5
    orders = [(buyer, item_id) for buyer, basket in enumerate(baskets) for item_id in basket]
    items = [create_item(index, title="") for index in range(1000)]
    device = open_offline_device(LocalCatalog(items, orders=orders))
    assert list_ids(device.get_complementary_tiles(["item-3"])) == ["item-904"]
    assert set(list_ids(device.get_complementary_tiles(["item-3", "item-8"]))) == {"item-904", "item-905"}
    assert list_ids(device.get_complementary_tiles(["item-3", "item-8", "item-904"])) == ["item-905"]
    absent_item = {"item_id": "absent", "category": "Shop > Category 8"}
    assert list_ids(device.get_complementary_tiles([absent_item])) == ["item-905"]
    assert device.get_complementary_tiles([]) == device.get_complementary_tiles(["absent"]) == []


def test_views_do_not_displace_the_items_that_were_bought_together():
    views = [
        (f"{other} {count}", f"item-{each}")
        for other in range(23, 300, 20)
        for count in range(9)
        for each in (3, other)
    ]
    orders = [(buyer, item_id) for buyer in range(3) for item_id in ("item-3", "item-904")]
    device = open_offline_device(LocalCatalog(create_items(1000), orders=orders, views=views))
    assert list_ids(device.get_complementary_tiles(["item-3"], 1)) == ["item-904"]


def test_incompatible_model_gives_server_order_and_the_given_order():
    phone = VirtualPhone()
    phone.gateway.publish(feature_schema=999)
    phone.open_feed()
    phone.device.record_view("item-100")
    item_ids = [f"item-{index}" for index in range(200)]
    assert phone.device.rank_items(item_ids, order_weight=0) == item_ids
    tiles = phone.device.open_surface("page").get_next_tiles(20)
    assert list_ids(tiles) == list_ids(phone.device.get_next_tiles(20))
    tiles += phone.device.get_similar_tiles("item-3") + phone.device.get_complementary_tiles(["item-3"])
    assert len(tiles) > 30 and not any(tile.is_reranked for tile in tiles)


def test_tile_of_an_earlier_feature_space_adds_no_vector_to_the_history():
    phone = VirtualPhone()
    phone.open_feed()
    (tile,) = phone.device.open_surface("page").get_next_tiles(1)
    phone.gateway.publish(feature_space=b"B" * 16)
    phone.sync_again()
    phone.device.record_dwell(tile, 5000)
    assert tile.item["vector"].any()
    assert not phone.device._feed.behaviour.history.interests["item"][0]["vector"].any()


@pytest.mark.parametrize(
    ("name", "arguments", "message"),
    [
        ("rank_items", ["item-1"], "items must be a list, got str"),
        ("rank_items", [["a", 7]], r"items\[1\]: item_id must be a string"),
        ("rank_items", [[{"id": "a"}]], r"items\[0\]: item_id must be a string"),
        ("rank_items", [["a", " "]], r"items\[1\]: item_id must not be empty"),
        ("rank_items", [[{"item_id": "a", "price": "12,50"}]], r"items\[0\]: price must be a decimal number"),
        ("rank_items", [[{"item_id": "a", "price": float("nan")}]], "price must be a decimal number"),
        ("rank_items", [[{"item_id": "a", "category": ["A"]}]], "category and brand must be strings"),
        ("rank_items", [["a"] * 10_001], "at most 10000 elements, got 10001"),
        ("get_complementary_tiles", [None], "items must be a list"),
        ("get_similar_tiles", ["a", -1], "count must be an integer of at least 0"),
        ("open_surface", [""], "name must be a non-empty string"),
        ("open_surface", ["a", "Shoes"], "must be mappings"),
        ("open_surface", ["a", {"colour": "red"}], "filter has no field 'colour'"),
        ("open_surface", ["a", {"brand": []}], "filter.brand must be one or more non-empty strings"),
        ("open_surface", ["a", {"attributes": {"size": 42}}], "filter.attributes.size must be"),
        ("open_surface", ["a", {"min_price": 5, "max_price": 4}], "must not exceed max_price"),
        ("open_surface", ["a", {"max_price": "cheap"}], "filter.max_price must be a decimal number"),
    ],
)
def test_bad_input_gets_a_clear_error(name, arguments, message):
    with pytest.raises((TypeError, ValueError), match=message):
        getattr(VirtualPhone().device, name)(*arguments)
