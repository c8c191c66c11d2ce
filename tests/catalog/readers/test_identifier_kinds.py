"""A row never changes another product, although an ID, a SKU, an offer and a group may have equal numbers."""

import pytest

from fixtures.catalog_files import StoredCatalog
from splitrank.catalog.item import CatalogError

HEADER = "Type,SKU,Name,Published,Visibility in catalog,In stock?,Regular price\n"
EXPORT = f"ID,{HEADER}10,simple,11,Hat,1,visible,1,40\n11,simple,12,Sofa,1,visible,1,900\n"
DRAFT_EXPORT = EXPORT.replace("Hat,1", "Hat,0")
PLAIN = "id,sku,title,price\n10,11,Hat,40\n11,12,Sofa,900\n"
FEED = '<rss xmlns:g="http://base.google.com/ns/1.0"><channel>{}</channel></rss>\n'.format
OFFER = (
    "<item><g:id>{}</g:id><g:item_group_id>{}</g:item_group_id><title>A</title><g:price>{}</g:price></item>"
)
OFFERS = [(7, 1, 10), (8, 1, 20), (20, 7, 500), (21, 7, 600)]
GROUPED_FEED = FEED("".join(OFFER.format(*each) for each in OFFERS))
GROUPED_TABLE = "id,item_group_id,title,price\n" + "".join("{},{},A,{}\n".format(*each) for each in OFFERS)
PARENT_HEADER = "ID,Type,SKU,Name,Published,Regular price,Parent\n"


@pytest.fixture
def catalog(tmp_path):
    return StoredCatalog(tmp_path)


@pytest.mark.parametrize("imported", [EXPORT, DRAFT_EXPORT, PLAIN], ids=["export", "draft", "plain"])
@pytest.mark.parametrize(
    "update",
    [
        "SKU,Regular price\n11,45\n",
        "sku,availability\n11,out of stock\n",
        "sku,parent_sku,price\nnew,11,45\n",
        f"{HEADER}simple,11,Hat,1,visible,1,40\n",
        f"{HEADER}simple,11,Hat,0,visible,1,40\n",
        f"ID,{HEADER},simple,11,Hat,1,visible,1,40\n",
        "Artikelnummer,Angebotspreis\n11,35\n",
    ],
    ids=["price", "stock", "parent", "whole row", "unpublishing", "empty ID", "German"],
)
def test_sku_that_equals_the_id_of_another_product_is_refused(catalog, imported, update):
    catalog.import_file(imported)
    with pytest.raises(CatalogError, match="'11' is the item_id of"):
        catalog.update_file(update)


@pytest.mark.parametrize(
    ("imported", "options"),
    [
        (PLAIN, {"columns": {"item_id": "sku"}}),
        ("id,sku,title,price\n11,11,Sofa,900\n", {}),
        ("item_id,title,price\n11,Sofa,900\n", {}),
        (f"ID,{HEADER}11,simple,11,Sofa,1,visible,1,900\n", {}),
    ],
)
def test_sku_that_can_only_be_the_item_id_updates_its_product(catalog, imported, options):
    catalog.import_file(imported)
    catalog.update_file("sku,price\n11,45\n", **options)
    assert catalog.list_prices()["11"] == "45"


@pytest.mark.parametrize(
    "update", [f"ID,{HEADER}11,simple,12,Sofa,1,visible,1,800\n", "ID,Regular price\n11,8\n"]
)
def test_id_that_equals_an_imported_sku_is_refused(catalog, update):
    catalog.import_file(f"{HEADER}simple,11,Hat,1,visible,1,40\nsimple,12,Sofa,1,visible,1,900\n")
    with pytest.raises(CatalogError, match="identified products by SKU"):
        catalog.update_file(update)


@pytest.mark.parametrize("imported", [GROUPED_FEED, GROUPED_TABLE], ids=["xml", "table"])
@pytest.mark.parametrize(
    ("element", "expected_price"),
    [
        ("<g:price>12</g:price>", "12"),
        ("<g:availability>out_of_stock</g:availability>", "20"),
        ("<g:pause>all</g:pause>", "20"),
    ],
    ids=["price", "stock", "pause"],
)
def test_merchant_row_without_a_group_updates_the_stored_variant(catalog, imported, element, expected_price):
    catalog.import_file(imported)
    catalog.update_file(FEED(f"<item><g:id>7</g:id>{element}</item>"))
    assert catalog.list_prices() == {"1": expected_price, "7": "500"}


@pytest.mark.parametrize("imported", [GROUPED_FEED, GROUPED_TABLE], ids=["xml", "table"])
def test_plain_id_of_both_an_offer_and_a_group_is_refused(catalog, imported):
    catalog.import_file(imported)
    with pytest.raises(CatalogError, match="a SKU or an offer of '1'"):
        catalog.update_file("id,price\n7,12\n")
    catalog.update_file("id,price\n7,12\n", format="merchant_tsv")
    catalog.update_file("item_id,price\n7,400\n")
    assert catalog.list_prices() == {"1": "12", "7": "400"}


def test_offer_that_is_not_stored_does_not_name_the_group_of_its_number(catalog):
    catalog.import_file(GROUPED_FEED)
    update = FEED("<item><g:id>1</g:id><g:price>12</g:price></item>")
    with pytest.raises(CatalogError, match="'1' is a stored item_group_id, but no stored offer"):
        catalog.update_file(update)
    catalog.update_file(update, columns={"item_id": "id"})
    assert catalog.list_prices() == {"1": "12", "7": "500"}


def test_parent_that_names_two_variable_products_is_refused(catalog):
    rows = (
        "1,variable,HAT,Hat,1,,\n2,variation,S,S,1,20,{}\n3,variable,HAT,Hut,1,,\n4,variation,S,S,1,25,{}\n"
    )
    with pytest.raises(CatalogError, match="line 3: Parent 'HAT' is the SKU of the products 1 and 3"):
        catalog.import_file(PARENT_HEADER + rows.format("HAT", "HAT"))
    catalog.import_file(PARENT_HEADER + rows.format("id:1", "id:3"))
    assert catalog.list_prices() == {"1": "20", "3": "25"}


def test_simple_product_does_not_take_the_variations_of_its_sku(catalog):
    catalog.import_file(
        PARENT_HEADER + "1,variable,HAT,Hat,1,,\n2,variation,S,S,1,20,HAT\n3,simple,HAT,Hut,1,30,\n"
    )
    assert catalog.list_prices() == {"1": "20", "3": "30"}


def test_article_number_that_identified_the_import_updates_its_product(catalog):
    catalog.import_file(PLAIN.replace("id,sku", "Artikelnummer,variant_id"))
    catalog.update_file("Artikelnummer,price\n11,45\n")
    assert catalog.list_prices() == {"10": "40", "11": "45"}


@pytest.mark.parametrize(
    "content",
    [
        "id,item_group_id,title,price\n7,,Hat,10\n20,7,Sofa,500\n21,7,Sofa,600\n",
        "id,item_group_id,title,price,quantity\n20,7,Sofa red,500,1\n21,7,Sofa blue,600,1\n7,,Hat,10,3\n",
        FEED(
            "<item><g:id>7</g:id><title>Hat</title><g:price>10</g:price></item>"
            + OFFER.format(20, 7, 500).replace(">A<", ">Sofa<")
        ),
    ],
    ids=["table", "quantities", "feed"],
)
def test_offer_with_the_number_of_another_group_is_refused(tmp_path, content):
    catalog = StoredCatalog(tmp_path)
    with pytest.raises(CatalogError, match="'Hat' has no item_group_id, and its identifier 7"):
        catalog.import_file(content)
    catalog.import_file(content, columns={"item_group_id": "item_group_id"})
    assert catalog["7"].title == "Hat"


@pytest.mark.parametrize("titles", [("Red", "Blue"), ("Sofa red", "Sofa blue"), ("Ledersofa",) * 2, ("", "")])
def test_row_of_a_group_describes_it_unless_its_variants_are_another_product(tmp_path, titles):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(
        "id,item_group_id,title,price\n7,,Sofa,450\n20,7,{},500\n21,7,{},600\n".format(*titles)
    )
    assert (catalog["7"].title, catalog["7"].price) == ("Sofa", "500")


@pytest.mark.parametrize(
    "content",
    [
        "item_id,sku,title,price\nhat,HAT-S,Hat,10\nhat,HAT-M,Hat,20\ncap,CAP-1,Cap,5\nbag,BAG-1,Bag,7\n",
        "Handle,Title,Option1 Value,Variant SKU,Variant Price\n"
        "hat,Hat,S,HAT-S,10\nhat,,M,HAT-M,20\ncap,Cap,Default Title,CAP-1,5\nbag,Bag,Default Title,BAG-1,7\n",
    ],
    ids=["plain", "shopify"],
)
def test_column_of_skus_updates_their_variants(tmp_path, content):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(content)
    result = catalog.update_file("sku,stock,price\nHAT-S,0,10\nCAP-1,3,6\nNEW-1,1,1\n")
    assert result.unknown_item_ids == ["NEW-1"]
    assert catalog.list_prices() == {"hat": "20", "cap": "6", "bag": "7"}
    catalog.update_file('{"sku": "HAT-S", "stock": 2}\n{"sku": "BAG-1", "published": false}\n')
    assert catalog.list_prices() == {"hat": "10", "cap": "6"}
    assert catalog["hat"].title == "Hat"


@pytest.mark.parametrize("placeholder", ["#N/A", "NA", "n/a", "nan", "None", "<NA>", "-", "-1", "#REF!"])
def test_placeholder_names_no_group(tmp_path, placeholder):
    catalog = StoredCatalog(tmp_path)
    rows = f"drill,{placeholder},Drill,129\nscrew,{placeholder},Screw,1\nS,hat,Hat,5\n"
    catalog.import_file("id,item_group_id,title,price\n" + rows)
    assert catalog.list_prices() == {"drill": "129", "screw": "1", "hat": "5"}


@pytest.mark.parametrize(
    ("column", "price"), [("parent_id", "5"), ("Parent SKU", "5"), ("item_group_id", "6.00")]
)
@pytest.mark.parametrize("rows", ["20,7,250 ml,6\n21,7,500 ml,10\n", "20,7,Red,6\n"])
def test_option_values_with_a_common_word_are_variants(tmp_path, column, price, rows):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(f"id,{column},title,price\n7,,Oil,{price}\n{rows}")
    assert (catalog["7"].title, catalog["7"].price) == ("Oil", "6")
