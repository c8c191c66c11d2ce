import pytest

from splitrank.catalog.identifiers import find_item_indexes
from splitrank.catalog.item import CatalogError, CatalogItem


@pytest.mark.parametrize(
    "text",
    [
        "Handle,Title,Variant SKU,Variant Price\nhat,Hat,H,5\ncoat,Coat,C-S,9\ncoat,,'0042,9\n",
        "ID,Type,SKU,Name,Parent,Regular price\n1,simple,H,Hat,,5\n2,variable,C,Coat,,\n"
        "3,variation,C-S,Coat S,C,9\n4,variation,0042,Coat M,id:2,9\n",
        "handleId,fieldType,name,sku\nhat,Product,Hat,H\ncoat,Product,Coat,\ncoat,Variant,,C-S\ncoat,Variant,,0042\n",
        "id,item_group_id,title,published\nH,,Hat,1\nC-S,coat,Coat,1\n0042,coat,Coat,0\n",
        "item_id,sku,title\nhat,H,Hat\ncoat,C-S,Coat\ncoat,0042,Coat\n",
    ],
)
def test_variant_skus_resolve_to_their_products(read_text, text):
    catalog = read_text(text)
    assert find_item_indexes(catalog.items, ["C-S", "0042", "H ", "42"]).tolist() == [1, 1, 0, -1]
    assert all(catalog.create_import_patch(each, None).values["skus"] == each.skus for each in catalog.items)


def test_an_integer_identifier_matches_whichever_file_has_it_as_a_float():
    items = [CatalogItem(each) for each in ("1.0", "2", "3.0", "3")]
    assert find_item_indexes(items, ["1", "2.0", "3.0", "3"]).tolist() == [0, 1, 2, 3]


def test_item_id_outranks_a_sku_unless_the_column_names_skus():
    items = [CatalogItem("1", skus=("2", "shared")), CatalogItem("2", skus=("7", "shared"))]
    assert find_item_indexes(items, ["1", "2", "shared"]).tolist() == [0, 1, -1]
    assert find_item_indexes(items, ["7", "2"]).tolist() == [1, 1]
    assert find_item_indexes(items, ["1", "2", "7"], names_skus=True).tolist() == [0, 0, 1]


@pytest.mark.parametrize(
    ("system", "text"),
    [
        ("BigCommerce", "Product ID,Product Name,Product Visible?\n1,Prototype,N\n"),
        ("Magento", 'sku,attribute_set_code,name,categories\na,Default,Pan,"Root/Pans,Root/Sale"\n'),
        ("PrestaShop", "Product ID;Name *;Price tax excluded;Unit price\n1;Tea;8;32\n"),
    ],
)
def test_unsupported_export_is_refused_by_name(read_text, system, text):
    with pytest.raises(CatalogError, match=f"{system} export"):
        read_text(text)
