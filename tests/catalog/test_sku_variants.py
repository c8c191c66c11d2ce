"""A request that names one variant leaves the others as they are, however the shop has stated them."""

from random import Random

import pytest

from fixtures.catalog_files import StoredCatalog
from fixtures.seeds import list_seeds
from splitrank.catalog.patches import describe_item

FILES = {
    "plain": "item_id,sku,title,price\np,S,P,10\np,M,P,10\n",
    "merchant": "item_group_id,id,title,price\np,S,P,10\np,M,P,10\n",
    "shopify": "Handle,Title,Option1 Value,Variant SKU,Variant Price\np,P,Small,S,10\np,,Medium,M,10\n",
    "woocommerce": "ID,Type,SKU,Name,Regular price,Parent\np,variable,OWN,P,,\n"
    "2,variation,S,P,10,OWN\n3,variation,M,P,10,OWN\n",
    "request": "",
}


@pytest.fixture(params=FILES)
def catalog(request, tmp_path):
    catalog = StoredCatalog(tmp_path)
    if FILES[request.param]:
        catalog.import_file(FILES[request.param])
    else:
        catalog.send_upsert("p", title="P", price="10", skus=["S", "M"])
    return catalog


def change_item(catalog, item_id, **fields):
    """Remove `item_id` if there are no `fields`. Return the displayed price of the product."""
    body = {"upserts": [{"item_id": item_id, **fields}]} if fields else {"removed_item_ids": [item_id]}
    catalog.send_request(**body)
    return catalog.list_prices().get("p")


def test_removal_by_sku_removes_the_product_only_with_its_last_variant(catalog):
    change_item(catalog, "S", price="7")
    assert [change_item(catalog, "S") for _ in range(2)] == ["10", "10"]
    assert change_item(catalog, "S", available=True) == "10"
    assert change_item(catalog, "p", price="12") == "12"
    assert change_item(catalog, "M", available=False) is None
    assert change_item(catalog, "S", price="8") == "8"
    assert change_item(catalog, "M") == "8"
    assert change_item(catalog, "S") is None
    assert change_item(catalog, "p", title="New") is change_item(catalog, "p", price="9") is None
    assert change_item(catalog, "M", price="11") == "11"


@pytest.mark.parametrize("skus", [{}, {"skus": ["S"]}, {"skus": ["L"]}])
def test_product_without_variants_returns_with_its_description_and_price(catalog, skus):
    catalog.send_request(removed_item_ids=["S", "M"])
    assert [change_item(catalog, "p", title="P", price="15", **skus) for _ in range(2)] == ["15", "15"]
    assert change_item(catalog, "p", price="16") == "16"
    assert change_item(catalog, skus.get("skus", "M")[0], price="20") == "20"


def test_item_that_is_sent_back_does_not_restore_its_removed_variant(catalog):
    change_item(catalog, "S")
    change_item(catalog, "M", available=False)
    request = describe_item(catalog["p"])
    del request["available"]
    assert change_item(catalog, **request | {"price": "12"}) is None


def test_stock_and_price_by_sku_leave_the_other_variant(catalog):
    assert change_item(catalog, "M", price="30") == "10"
    assert change_item(catalog, "S", available=False) == "30"
    assert change_item(catalog, "M", available=False) is None
    assert change_item(catalog, "S", available=True) == "10"


def test_variants_follow_the_skus_of_their_product(catalog):
    assert change_item(catalog, "S", available=False) == "10"
    assert change_item(catalog, "p", skus=["S", "M", "L"]) == "10"
    assert change_item(catalog, "L", price="30") == "10"
    assert change_item(catalog, "p", skus=["S", "L", "XL"]) == "30"
    assert change_item(catalog, "XL", available=False) == change_item(catalog, "XL") == "30"
    assert change_item(catalog, "XL", price="20") == "20"
    assert change_item(catalog, "p", skus=["A", "B"]) is None  # Neither 20 nor 30 was stated for them.
    assert change_item(catalog, "B", price="20") == change_item(catalog, "A", price="25") == "20"
    assert change_item(catalog, "A") == "20"


@pytest.mark.parametrize(
    "content",
    [
        "item_group_id,sku,variant_id,title,price\np,S,11,P,10\n",
        "ID,Type,SKU,Name,Regular price,Parent\np,variable,11,P,,\n2,variation,S,P,10,11\n",
        "handleId,fieldType,name,sku,price,surcharge\np,Product,P,11,10,\np,Variant,,S,,0\n",
    ],
)
@pytest.mark.parametrize("sku", ["S", "11"])
def test_each_identifier_of_the_only_variant_names_the_whole_product(tmp_path, content, sku):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(content)
    assert change_item(catalog, sku, price="30") == "30"
    assert change_item(catalog, sku, available=False) is None
    change_item(catalog, sku)
    change_item(catalog, "p", available=True)
    assert not catalog.list_prices()


@pytest.mark.parametrize("name", [*FILES][:-1])
def test_import_adds_a_removed_variant_again(tmp_path, name):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(FILES[name])
    change_item(catalog, "S")
    catalog.import_file(FILES[name])
    assert change_item(catalog, "M", available=False) == "10"


def test_added_sku_is_no_alias_of_the_remaining_variant(catalog):
    change_item(catalog, "S", price="20")
    change_item(catalog, "p", skus=["M", "L"])
    assert change_item(catalog, "L", price="30") == "10"


@pytest.mark.parametrize("seed", list_seeds(6))
@pytest.mark.parametrize("withdrawal", ["removal", "stock"])
def test_change_by_sku_spares_the_variant_whose_addition_it_overtakes(tmp_path, seed, withdrawal):
    catalog = StoredCatalog(tmp_path)
    catalog.send_upsert("p", title="P", price="10", skus=["S"])
    bodies = [
        {"upserts": [{"item_id": "p", "skus": ["S", "M"]}]},
        {"upserts": [{"item_id": "S", "price": "5"}]},
        {"removed_item_ids": ["S"]}
        if withdrawal == "removal"
        else {"upserts": [{"item_id": "S", "available": False}]},
    ]
    for version in Random(seed).sample([0, 1, 2] * 2, 6):
        catalog.send_request(**bodies[version], source_version=version)
    assert catalog.list_prices() == {"p": "10"}


@pytest.mark.parametrize("recent_count", [0, 16])
def test_older_upsert_does_not_undo_the_removal_of_the_last_variant(catalog, monkeypatch, recent_count):
    monkeypatch.setattr("splitrank.catalog.source_versions.MAX_RECENT_COUNT", recent_count)
    catalog.send_request(removed_item_ids=["S", "M"], source_version=2)
    upsert = {"item_id": "p", "title": "Old", "price": "9", "skus": ["S", "M"]}
    outcome = catalog.send_request(upserts=[upsert], source_version=1)
    assert not catalog.list_prices() and outcome.outdated_item_ids == ["p"]


def test_change_without_skus_keeps_the_variants(catalog):
    change_item(catalog, "S", price="20")
    change_item(catalog, "p", skus=None)
    assert {each.price for each in catalog["p"].variants} == {"10", "20"}


def test_late_price_that_adds_a_removed_variant_again_restores_its_product(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(FILES["plain"])
    catalog.send_request(removed_item_ids=["S"], source_version=1)
    catalog.send_request(removed_item_ids=["M"], source_version=3)
    catalog.send_request(upserts=[{"item_id": "S", "price": "8"}], source_version=2)
    assert catalog.list_prices() == {"p": "8"}


def test_late_removal_of_the_last_variant_is_not_undone_by_an_earlier_title(tmp_path, monkeypatch):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(FILES["plain"])
    monkeypatch.setattr("splitrank.catalog.source_versions.MAX_RECENT_COUNT", 0)
    catalog.send_request(upserts=[{"item_id": "p", "title": "New"}], source_version=2)
    catalog.send_request(removed_item_ids=["M"], source_version=3)
    catalog.send_request(removed_item_ids=["S"], source_version=1)
    assert not catalog.list_prices()


def draw_variant_events(random):
    """Return a stream that often removes every variant, and adds some again by each documented means."""
    events = []
    for version in range(1, 9):
        price, sku = str(20 + version), random.choice("SM")
        event = random.choice(
            [
                *[{"item_id": sku, "is_removal": True}] * 4,
                {"item_id": sku, "price": price},
                {"item_id": sku, "available": random.random() < 0.5},
                {"item_id": "p", "price": price},
                {"item_id": "p", "title": f"Title {version}"},
                {"item_id": "p", "title": f"Title {version}", "price": price},
                {"item_id": "p", "title": f"Title {version}", "price": price, "skus": ["S", "M"]},
            ]
        )
        events.append(event | {"source_version": version})
    return events


def compute_tile(events):
    """The manual's rules, without the catalog's code. The key "" is the product sold as itself."""
    title, rows, sold = "P", {sku: {"price": "10", "available": True} for sku in "SM"}, {"S", "M"}
    for event in events:
        values = {name: event[name] for name in ("price", "available") if name in event}
        if (name := event["item_id"]) != "p":
            sold.discard("")
            rows[name] |= {"available": True} if "is_removal" in event else values
            sold = sold - {name} if "is_removal" in event else sold | ({name} if "price" in event else set())
            continue
        title = event.get("title", title)
        if "skus" in event:
            sold = {"S", "M"}
        elif not sold and event.keys() >= {"title", "price"}:
            rows[""], sold = {"available": True}, {""}
        rows = {sku: row | values for sku, row in rows.items()}
    return title, min((rows[sku]["price"] for sku in sold if rows[sku]["available"]), default=None)


@pytest.mark.parametrize("recent_count", [0, 2, 16])
def test_removals_and_returns_of_variants_converge_in_any_order(tmp_path, monkeypatch, recent_count):
    monkeypatch.setattr("splitrank.catalog.source_versions.MAX_RECENT_COUNT", recent_count)
    for seed in list_seeds(100):
        random, catalog = Random(seed), StoredCatalog(tmp_path)
        catalog.import_file(FILES["plain"])
        events = draw_variant_events(random)
        for event in (deliveries := random.sample(2 * events, 2 * len(events))):
            if "is_removal" in event:
                catalog.send_request(
                    removed_item_ids=[event["item_id"]], source_version=event["source_version"]
                )
            else:
                catalog.send_request(upserts=[event])
        tile = catalog["p"].title, catalog.list_prices().get("p")
        assert tile == compute_tile(events), (seed, events, [each["source_version"] for each in deliveries])


@pytest.mark.parametrize("recent_count", [0, 16])
@pytest.mark.parametrize(("whole_price", "expected"), [("27", "27"), ("10", "30")], ids=["new", "sent back"])
def test_late_price_of_a_variant_precedes_the_price_of_its_whole_item(
    tmp_path, monkeypatch, recent_count, whole_price, expected
):
    monkeypatch.setattr("splitrank.catalog.source_versions.MAX_RECENT_COUNT", recent_count)
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(FILES["plain"])
    change_item(catalog, "p", title="P", price=whole_price, skus=["S", "M"], source_version=2)
    change_item(catalog, "M", price="30", source_version=1)
    assert change_item(catalog, "S", available=False, source_version=3) == expected
