"""Rows of a feed whose meaning neither their columns nor the stored products show."""

import pytest

from fixtures.catalog_files import StoredCatalog


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the offer is read as the group's own row")
def test_offer_without_a_group_does_not_describe_the_group_of_its_number(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("id,item_group_id,title,price\n7,,Hat,10\n20,7,Sofa,500\n21,7,Sofa,600\n")
    assert (catalog["7"].title, catalog["7"].price) != ("Hat", "500")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an import records its status columns")
def test_price_update_does_not_restore_a_product_that_only_an_update_unpublished(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("id,title,price\nhat,Hat,10\ncap,Cap,10\n")
    catalog.update_file("id,published\nhat,no\n")
    catalog.update_file("id,title,price\nhat,Hat,12\n")
    assert catalog.list_prices() == {"cap": "10"}
