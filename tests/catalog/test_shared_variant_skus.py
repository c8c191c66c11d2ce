"""Shopify and Wix allow one SKU on several variants of a product. It names all of them."""

import pytest

from fixtures.catalog_files import StoredCatalog

EXPORT = (
    "Handle,Title,Option1 Value,Variant SKU,Variant Price\n"
    "tee,Tee,S,TEE,20\ntee,,M,TEE,21\ntee,,L,TEE,22\ntee,,XL,TEE-XL,40\n"
)


@pytest.fixture
def catalog(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(EXPORT)
    return catalog


@pytest.mark.parametrize("source_version", [None, 1])
@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ({"upserts": [{"item_id": "TEE", "price": "25"}]}, "25"),
        ({"upserts": [{"item_id": "TEE", "available": False}]}, "40"),
        ({"removed_item_ids": ["TEE"]}, "40"),
    ],
    ids=["price", "stock", "removal"],
)
def test_request_changes_every_variant_of_its_sku(catalog, source_version, body, expected):
    catalog.send_request(**body, source_version=source_version)
    assert catalog.list_prices() == {"tee": expected}
    catalog.import_file(EXPORT)
    assert len(catalog["tee"].variants) == 4


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("item_id,variant_id,price\ntee,TEE,25\n", "25"),
        ("item_id,variant_id,published\ntee,TEE,no\n", "40"),
        ("Handle,Variant SKU,Variant Price\ntee,TEE,25\n", "25"),
        ("Handle,Variant SKU,Variant Price\ntee,TEE,27\ntee,TEE,26\ntee,TEE,25\n", "25"),
        ("Handle,Option1 Value,Variant SKU,Variant Price\ntee,S,TEE,25\n", "21"),
    ],
)
def test_row_changes_every_variant_of_its_sku_unless_it_has_options(catalog, content, expected):
    catalog.update_file(content)
    assert catalog.list_prices() == {"tee": expected}
