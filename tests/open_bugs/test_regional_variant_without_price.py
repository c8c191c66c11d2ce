"""A variant that `skus` adds to a product with only regional rows is shown elsewhere, without a price."""

import pytest

from fixtures.catalog_files import StoredCatalog


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a waiting variant has no implied regions")
def test_product_stays_hidden_outside_its_region(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(
        "item_id,item_group_id,title,region,price\nS,shirt,Shirt,DE,10\nM,shirt,Shirt,DE,20\n"
    )
    catalog.send_upsert("shirt", skus=["S", "M", "L"])
    catalog.send_request(upserts=[{"item_id": "L", "offers": {"DE": {"price": "5"}}}])
    assert catalog.list_prices() == {}
