"""Rows that look like new products, but are stored ones or drafts."""

import pytest

from fixtures.catalog_files import StoredCatalog
from splitrank.catalog.item import CatalogError

REWRITTEN_IDS = [
    ("00123", "123"),
    ("123", "00123"),
    ("1001", "1001.0"),
    ("1001", "1,001"),
    ("1001", "1.001,00"),
    ("1.10", "1.1"),
    ("0123", "'0123"),
    ("1234567890123456789", "1234567890123450000"),
    ("3-12", "12-Mar"),
    ("MAR1", "1-Mar"),
]
WOOCOMMERCE = "ID,Type,Name,Published,Regular price,Parent\n1,simple,A,1,5,\n"
WOOCOMMERCE_DRAFT = "7,variable,Coat,{},,\n8,variation,S,1,20,id:7\n".format
SHOPIFY = "Handle,Title,Status,Variant Price\na,A,active,5\ncoat,Coat,draft,20\n"
GROUPS = "id,parent_id,title,published,price\n"


@pytest.fixture
def catalog(tmp_path):
    return StoredCatalog(tmp_path)


@pytest.mark.parametrize("command", ["import_file", "update_file"])
@pytest.mark.parametrize(("stored_id", "new_id"), REWRITTEN_IDS)
def test_identifier_that_a_spreadsheet_rewrote_is_refused(catalog, command, stored_id, new_id):
    content = 'Code,title,price\n"{}",A,5\n'.format
    catalog.import_file(content(stored_id), columns={"item_id": "Code"})
    with pytest.raises(CatalogError, match=r"spreadsheet.*--allow-similar-ids"):
        getattr(catalog, command)(content(new_id), columns={"item_id": "Code"})
    getattr(catalog, command)(content(new_id), columns={"item_id": "Code"}, allows_similar_ids=True)
    assert new_id in catalog.entries


@pytest.mark.parametrize(
    ("content", "options"),
    [
        ("id,item_group_id,title,price\n12,a,A,30\n", {}),
        ("item_id,variant_id,price\na,12,30\n", {}),
        ("item_id,variant_id,price\na,1.23457E+12,30\n", {}),
        ("id,title,price\n12,A,30\n", {"format": "merchant_tsv"}),
        ("sku,title,price\n12,A,30\n", {}),
    ],
)
def test_sku_that_a_spreadsheet_rewrote_is_refused(catalog, content, options):
    catalog.import_file("id,item_group_id,title,price\n0012,a,A,10\n1234567890123,a,A,20\n")
    with pytest.raises(CatalogError, match="spreadsheet"):
        catalog.update_file(content, **options)


@pytest.mark.parametrize(
    ("stored_id", "new_ids"),
    [
        ("007", ["007", "7"]),
        ("1-2", ["2-1"]),
        ("100", ["1000", "10"]),
        ("1234567890123451", ["1234567890123452"]),
        ("1234567890123449", ["1234567890123440", "1234567890123441"]),
    ],
)
def test_other_similar_identifier_adds_a_product(catalog, stored_id, new_ids):
    catalog.import_file(f"id,title\n{stored_id},A\n")
    catalog.update_file("id,title\n" + "".join(f"{each},B\n" for each in new_ids))
    assert catalog.entries.keys() == {stored_id, *new_ids}


@pytest.mark.parametrize("item_id", ["1E+15", "1.2345678901234568e+18"])
def test_identifier_in_scientific_notation_is_refused(read_text, item_id):
    with pytest.raises(CatalogError, match="spreadsheet"):
        read_text(f"id,title\n{item_id},A\n")


@pytest.mark.parametrize(
    ("imported", "update"),
    [
        (WOOCOMMERCE + WOOCOMMERCE_DRAFT(-1), WOOCOMMERCE + "7,variable,Coat,1,,\n"),
        (WOOCOMMERCE + "7,simple,Coat,-1,20,\n", "ID,Type,Name,Published\n7,simple,Coat,1\n"),
        (SHOPIFY, "Handle,Title,Status,Image Src\ncoat,Coat,active,/coat.jpg\n"),
        (WOOCOMMERCE + "7,simple,Coat,-1,20,\n", "ID,Type,Name,Published,Sale price\n7,simple,Coat,1,15\n"),
        (SHOPIFY, "Handle,Title,Status\ncoat,Coat,active\n"),
        (GROUPS + "a,,A,1,5\nc,,Coat,0,\ns,c,S,1,20\n", GROUPS + "c,,Coat,1,\n"),
        ("id,title,published,price\na,A,1,5\nc,Coat,0,20\n", "id,title,published\nc,Coat,1\n"),
    ],
)
def test_row_that_publishes_a_draft_without_its_price_is_skipped_and_named(catalog, imported, update):
    catalog.import_file(imported)
    assert not catalog.update_file(update).change_count
    assert "needs its price" in " ".join(catalog.warnings)


def test_draft_is_published_with_the_rows_of_its_variations(catalog):
    catalog.import_file(WOOCOMMERCE + WOOCOMMERCE_DRAFT(-1))
    catalog.update_file(WOOCOMMERCE + WOOCOMMERCE_DRAFT(1) + "9,grouped,Set,1,,\n")
    assert catalog.list_prices() == {"1": "5", "7": "20", "9": ""}


def test_shop_without_prices_publishes_a_draft_by_its_row(catalog):
    catalog.import_file("id,title,published,price\na,A,1,\nc,Coat,0,\n")
    catalog.update_file("id,title,published\nc,Coat,1\n")
    assert catalog.list_prices() == {"a": "", "c": ""}
