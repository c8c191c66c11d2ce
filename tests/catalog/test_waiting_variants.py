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
