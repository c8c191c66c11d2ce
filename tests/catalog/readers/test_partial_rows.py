"""An update's row uses the stored facts that its meaning depends on, or is refused."""

import pytest

from fixtures.catalog_files import StoredCatalog
from splitrank.catalog.file_layout import MAX_DRAFT_COUNT
from splitrank.catalog.item import CatalogError

FEED = '<rss xmlns:g="http://base.google.com/ns/1.0"><channel>{}</channel></rss>\n'.format
ITEM = "<item><g:id>{}</g:id><title>Hat</title><g:price>{}</g:price>{}</item>".format
SHOPIFY = (
    "Handle,Title,Option1 Value,Variant Inventory Tracker,Variant Inventory Qty,Variant Inventory Policy,"
    "Variant Price\nhat,Hat,S,{},0,{},20\ncap,Cap,S,shopify,3,deny,10\n"
).format
QUANTITIES = "Handle,Option1 Value,Variant Inventory Qty\n"
WOOCOMMERCE = "ID,Type,SKU,Name,Published,In stock?,Sale price,Regular price,Parent\n"
WOOCOMMERCE_STOCK = (
    "ID,Type,SKU,Name,Published,In stock?,Stock,Backorders allowed?,Regular price\n"
    "1,simple,HAT,Hat,1,0,,0,20\n2,simple,CAP,Cap,1,1,3,0,10\n3,simple,BAG,Bag,1,1,3,notify,30\n"
)
WIX_HEADER = "handleId,fieldType,name,productOptionDescription1,sku,price,surcharge,visible,inventory\n"
WIX = (
    WIX_HEADER + "hat,Product,Hat,S;M;L,,20,,true,InStock\nhat,Variant,,S,,,,{},InStock\n"
    "hat,Variant,,M,,,10,true,InStock\nhat,Variant,,L,,,20,true,InStock\n"
).format
WIX_UPDATE = (
    "handleId,fieldType,productOptionDescription1,sku,{}\n"
    "hat,Product,S;M;L,,{}\nhat,Variant,S,,{}\nhat,Variant,M,,{}\nhat,Variant,L,,{}\n"
).format
HIDING_UPDATE = WIX_UPDATE("visible", "true", "false", "true", "true")
STOCK_UPDATE = WIX_UPDATE("inventory", "InStock", "InStock", "OutOfStock", "InStock")
WIX_CASES = pytest.mark.parametrize(
    ("is_small_visible", "update", "expected_price"),
    [("true", HIDING_UPDATE, "30"), ("false", STOCK_UPDATE, "40")],
    ids=["hiding", "stock"],
)


@pytest.fixture
def catalog(tmp_path):
    return StoredCatalog(tmp_path)


def drop_options(text):
    return text.replace("productOptionDescription1", "note")


@pytest.mark.parametrize(("old_sale", "new_sale"), [("", "25"), ("25", "")], ids=["start", "end"])
def test_sale_in_the_row_of_a_product_applies_to_its_variants(catalog, old_sale, new_sale):
    header = "id,sku,parent_id,title,price,sale_price\n"
    catalog.import_file(f"{header}1,HAT,,Hat,40,{old_sale}\n2,HAT-S,1,Hat S,,\n3,HAT-M,1,Hat M,,\n")
    catalog.update_file(f"{header}1,HAT,,Hat,40,{new_sale}\n")
    assert catalog.list_prices() == {"1": new_sale or "40"}


@pytest.mark.parametrize(
    ("imported", "update"),
    [
        ("id,title,price,published\nhat,Hat,10,no\ncap,Cap,10,yes\n", "id,title,price\nhat,Hat,12\n"),
        (
            "id,title,price,expiration_date\nhat,Hat,10,2020-01-01\ncap,Cap,10,\n",
            "id,title,price\nhat,Hat,12\n",
        ),
        ("id,title,price,link,pause\nhat,Hat,10,,all\ncap,Cap,10,,\n", "id,title,price\nhat,Hat,12\n"),
        (
            "id,parent_id,title,price,visible\nhat,,Hat,,0\ns,hat,S,10,1\ncap,,Cap,,1\nm,cap,M,10,1\n",
            "id,parent_id,title,price\nhat,,Hat,\ns,hat,S,12\n",
        ),
        (
            WOOCOMMERCE + "hat,simple,,Hat,0,1,,10,\ncap,simple,,Cap,1,1,,10,\n",
            "ID,Name,Regular price\nhat,Hat,12\n",
        ),
        (
            FEED(ITEM("hat", 10, "<g:pause>all</g:pause>") + ITEM("cap", 10, "")),
            FEED(ITEM("hat", 12, "") + ITEM("cap", 10, "<g:pause/>")),
        ),
    ],
    ids=["csv", "expired", "merchant table", "parent rows", "woocommerce", "xml"],
)
def test_update_without_the_status_of_the_import_publishes_no_product(catalog, imported, update):
    catalog.import_file(imported)
    catalog.update_file(update)
    assert catalog.list_prices() == {"cap": "10"}
    assert "Skipped hat, which may be unpublished" in " ".join(catalog.warnings)


def test_feed_item_with_an_empty_status_is_added(catalog):
    catalog.import_file(FEED(ITEM("hat", 10, "<g:pause>all</g:pause>") + ITEM("cap", 10, "")))
    catalog.update_file(FEED(ITEM("hat", 12, "<g:pause/>")))
    assert catalog.list_prices() == {"cap": "10", "hat": "12"}


@pytest.mark.parametrize("command", ["import_file", "update_file"])
@pytest.mark.parametrize(
    ("tracker", "policy", "column_name"), [("shopify", "continue", "Policy"), ("", "deny", "Tracker")]
)
def test_shopify_quantity_needs_the_columns_that_overrode_it(catalog, command, tracker, policy, column_name):
    catalog.import_file(SHOPIFY("shopify", "deny"))
    getattr(catalog, command)(SHOPIFY(tracker, policy))
    with pytest.raises(
        CatalogError, match=f"'hat' without stock; add the column 'Variant Inventory {column_name}'"
    ):
        catalog.update_file(QUANTITIES + "hat,S,0\n")
    catalog.update_file(QUANTITIES + "hat,S,1\ncap,S,0\n")
    assert catalog.list_prices() == {"hat": "20"}
    getattr(catalog, command)(SHOPIFY("shopify", "deny"))
    catalog.update_file(QUANTITIES + "hat,S,0\n")
    assert catalog.list_prices() == {"cap": "10"}


def test_wix_inventory_of_a_pre_order_needs_that_column(catalog):
    catalog.import_file("handle,fieldType,name,price,inventory,preOrderEnabled\nhat,PRODUCT,Hat,20,0,TRUE\n")
    with pytest.raises(CatalogError, match="preOrderEnabled"):
        catalog.update_file("handle,fieldType,inventory\nhat,PRODUCT,0\n")


@pytest.mark.parametrize("update", ["ID,SKU,Name,Stock\n1,HAT,Hat,\n2,CAP,Cap,0\n", "ID,Stock\n1,\n2,0\n"])
def test_empty_woocommerce_stock_keeps_the_availability(catalog, update):
    catalog.import_file(WOOCOMMERCE_STOCK)
    catalog.update_file(update)
    assert catalog.list_prices() == {"3": "30"}


@pytest.mark.parametrize(
    "update", ["ID,SKU,Name,Stock\n3,BAG,Bag,0\n", "ID,Stock\n3,0\n", "SKU,Stock\nBAG,-1\n"]
)
def test_woocommerce_stock_does_not_sell_out_a_product_with_backorders(catalog, update):
    catalog.import_file(WOOCOMMERCE_STOCK)
    with pytest.raises(CatalogError, match="'3' without stock; add the column 'In stock"):
        catalog.update_file(update)


def test_wix_price_without_equal_surcharges_is_refused(catalog):
    catalog.import_file(
        "handleId,fieldType,name,sku,price,surcharge\nhat,Product,Hat,,20,\nhat,Variant,,S,,5\nhat,Variant,,M,,5\n"
    )
    with pytest.raises(CatalogError, match="add the surcharge column"):
        catalog.update_file("handleId,fieldType,price\nhat,Product,22\n")


@WIX_CASES
def test_wix_update_changes_the_variant_with_its_options(catalog, is_small_visible, update, expected_price):
    catalog.import_file(WIX(is_small_visible))
    catalog.update_file(update)
    assert catalog.list_prices() == {"hat": expected_price}


@WIX_CASES
@pytest.mark.parametrize(
    ("imported_options", "updated_options"), [(False, False), (False, True), (True, False)]
)
def test_wix_rows_are_not_paired_by_a_shifted_position(
    catalog, is_small_visible, update, expected_price, imported_options, updated_options
):
    catalog.import_file(WIX(is_small_visible) if imported_options else drop_options(WIX(is_small_visible)))
    with pytest.raises(CatalogError, match=r"have no identifiers|by another column"):
        catalog.update_file(update if updated_options else drop_options(update))


def test_option_value_does_not_duplicate_a_variant_that_was_stored_without_it(catalog):
    export = WIX("true").replace(",L,,", ",L,HAT-L,")
    catalog.import_file(drop_options(export))
    with pytest.raises(CatalogError, match="by another column"):
        catalog.update_file(STOCK_UPDATE.replace(",L,,", ",L,HAT-L,"))
    catalog.update_file(export)
    catalog.update_file(HIDING_UPDATE)
    assert catalog.list_prices() == {"hat": "30"}


@pytest.mark.parametrize("published", [0, 1])
@pytest.mark.parametrize(
    "update", [WOOCOMMERCE + "1,simple,HAT,Hat,1,1,,30,\n", "ID,Type,Regular price\n1,simple,30\n"]
)
def test_product_that_becomes_simple_loses_its_variations(catalog, update, published):
    variation_row = "2,variation,HAT-S,Hat S,{},1,15,20,HAT\n".format
    catalog.import_file(WOOCOMMERCE + "1,variable,HAT,Hat,1,1,,,\n" + variation_row(1))
    catalog.update_file(WOOCOMMERCE + variation_row(published))
    catalog.update_file(update)
    catalog.send_request(removed_item_ids=["HAT-S"])
    assert (catalog.list_prices(), catalog["1"].skus) == ({"1": "30"}, ("HAT",))
    catalog.update_file(WOOCOMMERCE + "1,simple,HAT,Hat,1,1,25,30,\n")
    assert catalog.list_prices() == {"1": "25"}


def test_wix_product_without_options_loses_its_variants(catalog):
    catalog.import_file(WIX("false"))
    catalog.update_file(WIX_HEADER + "hat,Product,Hat,,HAT,22,,true,InStock\n")
    assert (catalog.list_prices(), catalog["hat"].variant_rows) == ({"hat": "22"}, ())


@pytest.mark.parametrize(("currency", "expected"), [("JPY", "1699 JPY"), ("USD", "1699.15 USD")])
def test_wix_percentage_is_rounded_to_the_unit_of_the_currency(catalog, currency, expected):
    export = "handleId,fieldType,name,price,discountMode,discountValue\nhat,Product,Hat,1999,PERCENT,15\n"
    catalog.import_file(export, currencies={"": currency})
    assert catalog.list_prices() == {"hat": expected}
    assert not catalog.update_file(export).change_count


@pytest.mark.parametrize("other_count", [0, MAX_DRAFT_COUNT])
@pytest.mark.parametrize(
    ("column", "hidden", "shown"), [("published", "no", "yes"), ("expiration_date", "2020-01-01", "")]
)
def test_price_update_does_not_restore_what_an_update_unpublished(
    tmp_path, other_count, column, hidden, shown
):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("id,title,price\nhat,Hat,10\ncap,Cap,10\n")
    catalog.update_file(
        f"id,{column}\n" + "".join(f"{name},{hidden}\n" for name in ("hat", *range(other_count)))
    )
    catalog.update_file("id,title,price\nhat,Hat,12\nbag,Bag,30\n")
    assert catalog.list_prices() == {"cap": "10"} | ({} if other_count else {"bag": "30"})
    assert f"needs the column {column!r}" in catalog.warnings[-1]
    catalog.update_file(f"id,title,price,{column}\nhat,Hat,12,{shown}\n")
    assert catalog.list_prices()["hat"] == "12"


def test_null_object_beside_one_of_its_values_clears_the_others(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("id,title,price,rating,attributes.color,offers.DE.available\na,A,5,4.5,red,no\n")
    catalog.update_file('{"id": "a", "rating": 4.8, "attributes": null}\n')
    assert dict(catalog["a"].attributes) == {"rating": "4.8"}
    catalog.update_file('{"id": "a", "de": "7", "offers": {"DE": null}}\n', columns={"offers.DE.price": "de"})
    assert catalog.list_prices("DE") == {"a": "7"}
    catalog.update_file('{"id": "a", "fr": "8", "offers": null}\n', columns={"offers.FR.price": "fr"})
    assert [catalog.list_prices(region)["a"] for region in ("DE", "FR")] == ["5", "8"]


def test_status_key_counts_beside_another_record_with_its_synonym(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("id,sku,title,price,active\na,S,A,5,no\na,M,A,9,yes\nb,B,B,7,yes\nc,C,C,3,no\n")
    catalog.update_file(
        '{"id": "a", "sku": "S", "active": true}\n{"id": "b", "sku": "B", "published": true}\n'
        '{"id": "c", "sku": "C", "title": "C", "price": 3, "active": true}\n'
    )
    assert catalog.list_prices() == {"a": "5", "b": "7", "c": "3"}
