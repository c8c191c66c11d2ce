"""Shopify and Wix allow one SKU on several variants of a product. It names all of them."""

import pytest

from fixtures.catalog_files import StoredCatalog
from splitrank.catalog.item import CatalogError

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


def test_row_with_a_shared_sku_and_new_options_adds_a_variant(catalog):
    catalog.update_file("Handle,Option1 Value,Variant SKU,Variant Price\ntee,XXL,TEE,50\n")
    assert sorted(each.price for each in catalog["tee"].variants) == ["20", "21", "22", "40", "50"]


@pytest.mark.parametrize(
    ("header", "rows"),
    [
        ("Handle,Title,Option1 Value,Variant SKU,Variant Price\n", "hat,Hat,S,HAT-S,{}\nhat,,M,HAT-M,30\n"),
        ("Handle,Title,Option1 Value,Option2 Value,Variant Price\n", "hat,Hat,S,,{}\nhat,,M,,30\n"),
        (
            "ID,Type,SKU,Name,Regular price,Parent\n",
            "hat,variable,,Hat,,\n2,variation,HAT-S,Hat S,{},id:hat\n3,variation,HAT-M,Hat M,30,id:hat\n",
        ),
        (
            "handleId,fieldType,name,sku,price,surcharge,productOptionDescription1\n",
            "hat,Product,Hat,,5,,S;M\nhat,Variant,,HAT-S,,{},S\nhat,Variant,,HAT-M,,30,M\n",
        ),
    ],
    ids=["shopify", "shopify without SKUs", "woocommerce", "wix"],
)
def test_repeated_row_of_an_export_is_one_variant(tmp_path, header, rows):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(header + rows.format(10) * 2)
    assert len(catalog["hat"].variants) == 2
    with pytest.raises(CatalogError, match=r"the variant 'hat \(.*already on line \d, with other values"):
        catalog.import_file(header + rows.format(10) + rows.format(9))


def test_variants_of_an_export_may_differ_only_in_an_option_that_it_lacks(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(
        "Handle,Title,Option1 Value,Option2 Value,Variant Price\nhat,Hat,S,Red,12\nhat,,S,Red,10\n"
    )
    assert sorted(each.price for each in catalog["hat"].variants) == ["10", "12"]
