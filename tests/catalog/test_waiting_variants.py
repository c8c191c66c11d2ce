"""A variant that waits for its own price is not sold without one."""

import pytest

from fixtures.catalog_files import StoredCatalog


@pytest.mark.parametrize("skus", [["L"], ["S", "M", "L"]])
@pytest.mark.parametrize(
    "upsert",
    [
        {"item_id": "L", "available": True},
        {"item_id": "L", "offers": {"DE": {"price": "5"}}},
        {"item_id": "shirt", "skus": ["L", "XL"]},
        {"item_id": "shirt", "title": "Linen shirt"},
    ],
)
def test_only_its_price_lists_a_waiting_variant(tmp_path, skus, upsert):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(
        "item_id,item_group_id,title,price,available\nS,shirt,Shirt,10,no\nM,shirt,Shirt,20,no\n"
    )
    catalog.send_upsert("shirt", skus=skus)
    catalog.send_request(upserts=[upsert])
    assert catalog.list_prices() == {}
    catalog.send_request(upserts=[{"item_id": "L", "price": "30"}])
    assert catalog.list_prices() == {"shirt": "30"}


def test_import_with_only_regional_prices_gives_it_no_other_price(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("item_id,item_group_id,title,price\nS,shirt,Shirt,10\nM,shirt,Shirt,20\n")
    catalog.send_upsert("shirt", skus=["M", "L"])
    catalog.import_file("item_id,item_group_id,title,offers.DE.price\nM,shirt,Shirt,25\nL,shirt,Shirt,35\n")
    assert catalog.list_prices() == {"shirt": "20"}
    catalog.import_file(
        "item_id,item_group_id,title,region,price\nM,shirt,Shirt,DE,25\nL,shirt,Shirt,DE,22\n"
    )
    assert (catalog.list_prices(), catalog.list_prices("DE")) == ({}, {"shirt": "22"})


@pytest.fixture
def regional_catalog(tmp_path):
    catalog = StoredCatalog(tmp_path)
    rows = (f"{sku},shirt,Shirt,{region},{price}\n" for sku, price in ["S7", "M8"] for region in ("DE", "FR"))
    catalog.import_file("item_id,item_group_id,title,region,price\n" + "".join(rows))
    return catalog


def list_regional_prices(catalog):
    return [catalog.list_prices(region).get("shirt") for region in ("", "DE", "FR")]


@pytest.mark.parametrize(("skus", "french_price"), [(["S", "M", "L"], "7"), (["L"], None)])
@pytest.mark.parametrize(
    "upsert",
    [
        {"item_id": "L", "available": True},
        {"item_id": "shirt", "title": "Linen shirt"},
        {"item_id": "shirt", "available": True},
    ],
)
def test_new_variant_of_regional_rows_is_sold_only_where_it_has_a_price(
    regional_catalog, skus, french_price, upsert
):
    regional_catalog.send_upsert("shirt", skus=skus)
    regional_catalog.send_upsert("shirt", skus=[*skus, "XL"])
    regional_catalog.send_request(upserts=[upsert])
    assert list_regional_prices(regional_catalog) == [None, french_price, french_price]
    regional_catalog.send_request(upserts=[{"item_id": "L", "offers": {"DE": {"price": "5"}}}])
    assert list_regional_prices(regional_catalog) == [None, "5", french_price]


@pytest.mark.parametrize(
    "upsert", [{"item_id": "S", "available": True}, {"item_id": "shirt", "title": "Top"}]
)
def test_removed_variant_of_regional_rows_returns_only_where_it_has_a_price(regional_catalog, upsert):
    regional_catalog.send_request(removed_item_ids=["S", "M"])
    regional_catalog.send_request(upserts=[upsert])
    assert list_regional_prices(regional_catalog) == [None, None, None]
    regional_catalog.send_request(upserts=[{"item_id": "S", "offers": {"DE": {"price": "5"}}}])
    assert list_regional_prices(regional_catalog) == [None, "5", None]


def test_removed_waiting_variant_returns_like_a_new_one(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("item_id,item_group_id,title,price\nS,shirt,Shirt,10\nM,shirt,Shirt,20\n")
    catalog.send_upsert("shirt", skus=["M", "L"])
    catalog.send_request(removed_item_ids=["L"])
    catalog.send_upsert("shirt", skus=["L"])
    assert catalog.list_prices() == {"shirt": "20"}
