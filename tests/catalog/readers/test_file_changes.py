"""What a sequence of files and requests leaves on the tiles."""

import copy
from contextlib import nullcontext
from datetime import datetime
from itertools import combinations, product
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from fixtures.catalog_files import StoredCatalog
from fixtures.seeds import list_seeds
from splitrank.catalog.item import INTERNAL_FIELDS, CatalogError, CatalogItem, Offer, get_current_price
from splitrank.catalog.patches import describe_item
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.readers.options import CatalogOptions
from splitrank.catalog.readers.partial_files import read_partial_catalog
from splitrank.catalog.recalls import Recall, Recalls
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.source import SourceEntry

DAY = 86400
SOFA = "item_id,variant_id,title,price,stock\nsofa,cover,Sofa,40,5\nsofa,full,Sofa,900,5\n"


@pytest.fixture
def catalog(tmp_path):
    return StoredCatalog(tmp_path)


def create_feed(*items):
    entries = ("".join(f"<g:{name}>{text}</g:{name}>" for name, text in item.items()) for item in items)
    content = "".join(f"<item>{entry}</item>" for entry in entries)
    return f'<rss xmlns:g="http://base.google.com/ns/1.0"><channel>{content}</channel></rss>'


@pytest.mark.parametrize(
    "elements",
    [
        {"sale_price": "60 EUR"},
        {"availability": "out of stock"},
        {"expiration_date": "2090-01-01"},
        {"item_group_id": "a"},
        {"link": "/a", "brand": "Acme"},
        {"popularity_rank": "90", "rating": "4", "regions": "DE"},
        {"region_id": "DE"},
    ],
)
def test_feed_import_clears_what_the_last_feed_alone_had(catalog, elements):
    item = {"id": "a", "title": "A", "price": "100 EUR"}
    catalog.import_file(create_feed(item | elements))
    catalog.import_file(create_feed(item))
    assert catalog["a"] == CatalogItem("a", "A", price="100", currency="EUR")


def test_feed_import_keeps_the_fields_that_only_requests_have_set(catalog):
    catalog.import_file(feed := create_feed({"id": "a", "title": "A", "price": "100 EUR"}))
    catalog.send_upsert(
        "a", sales_rank=3, regions=["DE"], attributes={"badge": "New"}, offers={"DE": {"price": "9"}}
    )
    assert not catalog.import_file(feed).change_count


def test_feed_update_changes_only_the_elements_of_each_item(catalog):
    catalog.import_file("id,title,price,stock\na,A,100 EUR,0\nb,B,50 EUR,0\n")
    catalog.update_file(create_feed({"id": "a", "availability": "in stock"}, {"id": "b", "price": "55 EUR"}))
    assert catalog.list_prices() == {"a": "100 EUR"}


REGIONAL = "id,title,region,price,availability\na,A,,89 USD,in stock\n"
REGIONAL_PRICES = "id,title,region,price\na,A,,89 USD\n"
COMPARE_AT = "id,title,price,compare_at_price\na,A,80,100\n"


@pytest.mark.parametrize(
    ("steps", "region", "expected"),
    [
        pytest.param([REGIONAL + "a,,DE,70 EUR,in stock\n", REGIONAL], "DE", "89 USD", id="deleted region"),
        pytest.param([REGIONAL + "a,,DE,,out of stock\n", REGIONAL], "DE", "89 USD", id="deleted stockout"),
        pytest.param(
            ["id,title,price\na,A,8 EUR\n", "id,title,price\na,A,9\nb,B,5 USD\n"],
            "",
            "9",
            id="deleted currency",
        ),
        pytest.param(
            ["id,title,price,sale_price\na,A,80 EUR,70\n", "+id,sale_price\na,\nb,8 USD\n"],
            "",
            "80 EUR",
            id="ended sale",
        ),
        pytest.param([REGIONAL, "+id,price\na,7\nb,8 EUR\n"], "", "7 USD", id="currency of another row"),
        pytest.param([REGIONAL, "+id,price\na,$7\n"], "", "7 USD", id="symbol of the stored currency"),
        pytest.param(
            [REGIONAL + "a,,DE,85 EUR,out of stock\n", "+id,region,price,status\na,DE,80 EUR,active\n"],
            "DE",
            None,
            id="status states no stock",
        ),
        pytest.param(
            [REGIONAL, {"available": False}, "+id,region,price,expiration_date\na,DE,80 EUR,2099-01-01\n"],
            "DE",
            None,
            id="date states no stock",
        ),
        pytest.param(
            [REGIONAL, {"available": False}, REGIONAL_PRICES + "b,B,DE,5 EUR\n"],
            "",
            None,
            id="other product is regional",
        ),
        pytest.param(
            ["id,title,region,price\na,A,JP,4500 JPY\n", "+id,availability\na,in stock\n"],
            "US",
            None,
            id="regional product elsewhere",
        ),
        pytest.param(
            ["id,title,region,price\na,A,JP,4500 JPY\n", "+id,stock\na,0\n", "+id,stock\na,1\n"],
            "JP",
            "4500 JPY",
            id="regional product restocked",
        ),
        pytest.param(
            ["id,title,region,price\na,A,JP,4500 JPY\n", "+id,region,price\na,US,30 USD\n"],
            "US",
            "30 USD",
            id="regional product in a new region",
        ),
        pytest.param(
            ["id,title,region,price\na,A,JP,4500 JPY\n", REGIONAL_PRICES],
            "US",
            "89 USD",
            id="regional product gets a default row",
        ),
        pytest.param(
            [REGIONAL, "id,region,price\na,DE,70 EUR\n"], "US", "89 USD", id="regional inventory feed"
        ),
        pytest.param([COMPARE_AT, "+id,price\na,90\n"], "", "90", id="selling price rises"),
        pytest.param(
            [COMPARE_AT, {"price": "110"}], "", "110", id="selling price exceeds the compare-at price"
        ),
        pytest.param(
            [COMPARE_AT, {"sale_price": "70", "sale_start": 4_000_000_000}],
            "",
            "80",
            id="selling price before a sale",
        ),
        pytest.param(
            [COMPARE_AT, {"price": "120", "sale_price": "80"}, {"price": "90"}], "", "80", id="explicit sale"
        ),
        pytest.param(
            ["Handle,Title,Variant Price,Variant Compare At Price\na,A,80,100\n", {"price": "90"}],
            "",
            "90",
            id="Shopify price by request",
        ),
        pytest.param(
            ["id,title,price,compare_at_price,sale_end\na,A,80,100,2020-01-01\n"],
            "",
            "100",
            id="compare-at price with dates",
        ),
        pytest.param(
            ["id,title,price,sale_price\na,A,80,70\n", "+id,sale_end\na,2020-01-01\n"],
            "",
            "80",
            id="sale_end alone",
        ),
        pytest.param(
            ["id,title,price,sale_price,sale_start\na,A,80,70,2090-01-01\n", "+id,sale_price\na,60\n"],
            "",
            "80",
            id="corrected future sale",
        ),
        pytest.param(
            [
                "id,title,price,sale_price,sale_end\na,A,80,70,2020-01-01\n",
                "id,title,price,sale_price\na,A,80,70.00\n",
            ],
            "",
            "80",
            id="repeated ended sale",
        ),
        pytest.param(
            [
                "id,title,price,offers.US.price,offers.US.sale_price\na,A,13000 JPY,89 USD,69\n",
                "+id,offers.US.price\na,\n",
            ],
            "US",
            "13000 JPY",
            id="cleared regional price",
        ),
        pytest.param(
            [
                "id,title,price,offers.US.price,offers.US.sale_price\na,A,13000 JPY,89 USD,69\n",
                {"offers": {"US": {"price": None}}},
            ],
            "US",
            "13000 JPY",
            id="cleared regional price by request",
        ),
        pytest.param(
            [REGIONAL + "a,,DE,85 EUR,\n", "+id,region,sale_price,currency\na,DE,60,EUR\n"],
            "DE",
            "60 EUR",
            id="regional sale with a currency column",
        ),
        pytest.param(
            [
                "sku,title,price,status\na,A,8,in stock\n",
                "+sku,status\na,sold out\n",
                "+sku,status\na,in stock\n",
            ],
            "",
            "8",
            id="stock status",
        ),
        pytest.param(
            ["sku,title,price,status\na,A,8,sold out\n", "sku,title,price,status\na,A,8,active\n"],
            "",
            "8",
            id="stock status of an earlier import",
        ),
        pytest.param(
            ["id,parent_id,title,price,status\na,0,A,,draft\nb,a,B,20,publish\n"], "", None, id="draft parent"
        ),
        pytest.param(
            ["id,parent_id,title,price,stock\na,0,A,,\nb,a,B,20,0\n"], "", None, id="sold-out variants"
        ),
        pytest.param(["id,parent_id,title,price,stock\na,a,A,,\nb,a,B,20,0\n"], "", None, id="own parent"),
        pytest.param(
            ["id,parent_id,title,price,stock\na,0,A,0,0\nb,a,B,20,3\n"], "", "20", id="parent without stock"
        ),
        pytest.param(
            [
                "id,parent_id,title,price\na,0,A,\nb,a,B,20\n",
                "+id,parent_id,title,price\na,0,New,\nb,a,B,21\n",
            ],
            "",
            "21",
            id="parent in an update",
        ),
        pytest.param(["id,title,region,price\na,A,DE,30\nb,B,NULL,12\n"], "FR", None, id="NULL region"),
        pytest.param(["id,title,price,offers.DE.available\na,A,5,NULL\n"], "DE", "5", id="NULL offer"),
        pytest.param(
            ["id,sku,title,region,price\na,S,A,,120 EUR\na,,,DE,135 EUR\n"],
            "DE",
            "135 EUR",
            id="regional row without a SKU",
        ),
        pytest.param(
            ["id,sku,title,region,stock\na,S,A,,1\na,M,A,,1\na,,,DE,0\n"],
            "DE",
            None,
            id="regional row of all variants",
        ),
        pytest.param(
            ["id,sku,title,region,price\na,,A,,120 EUR\na,S,,DE,135 EUR\n"],
            "DE",
            "135 EUR",
            id="default row without a SKU",
        ),
        pytest.param(
            ["id,sku,title,price,offers.JP.price\na,S,A,89,12000 JPY\na,M,A,99,\n"],
            "JP",
            "12000 JPY",
            id="partial regional prices",
        ),
        pytest.param(
            ["id,sku,title,price,regions\na,S,A,10,US\na,M,A,20,\n"],
            "DE",
            "20",
            id="variant of another region",
        ),
        pytest.param(
            ["id,sku,title,price,regions\na,S,A,10,US\na,M,A,20,DE\n"],
            "DE",
            "20",
            id="variants of one region each",
        ),
        pytest.param(
            ["id;title;region;price\na;A;;85,00 EUR\na;;JP;12,800 JPY\n"], "JP", "12800 JPY", id="yen"
        ),
        pytest.param(
            ["id;title;region;price;currency\na;A;;15.00;USD\na;;CL;12.990;CLP\n"],
            "CL",
            "12990 CLP",
            id="pesos in a column",
        ),
        pytest.param(
            ["ID,Type,SKU,Name,Regular price,Parent\na,simple,J,A,120,\n11,variation,S,B,80,J\n"],
            "",
            "120",
            id="leftover variation",
        ),
        pytest.param(["id,title,price,expiration_date\na,A,5,0001-01-01\n"], "", "5", id="placeholder date"),
    ],
)
def test_displayed_price(catalog, steps, region, expected):
    """A step is a request, an update if it starts with a plus sign, or an import."""
    for step in steps:
        if isinstance(step, dict):
            catalog.send_upsert("a", **step)
        elif step.startswith("+"):
            catalog.update_file(step[1:])
        else:
            catalog.import_file(step)
    assert catalog.list_prices(region).get("a") == expected


@pytest.mark.parametrize(
    "content",
    [
        "id,sale_price\na,70 EUR\n",
        "id,sale_price,currency\na,70,EUR\n",
        "id,region,sale_price\na,FR,70 EUR\n",
        "id,offers.DE.sale_price\na,70 USD\n",
        "id,currency\na,EUR\n",
        "id,price\na,70 kr\n",
    ],
)
def test_amount_in_another_currency_than_the_stored_price_is_refused(catalog, content):
    catalog.import_file(REGIONAL + "a,,DE,85 EUR,\n")
    with pytest.raises(CatalogError, match=r"item 'a': .* is in (USD|EUR)"):
        catalog.update_file(content)


def test_fallback_replaces_only_an_empty_field_or_an_earlier_fallback(catalog):
    catalog.import_file("id,title,product_type,link\na,A,Jackets,/real\nb,B,,\n")
    for name in ("first", "second"):
        catalog.update_file(
            f"id,google_product_category\na,{name}\nb,{name}\n", url_template=name + "/{item_id}"
        )
        assert [(catalog[each].category, catalog[each].url) for each in "ab"] == [
            ("Jackets", "/real"),
            (name, f"{name}/b"),
        ]
    catalog.import_file("Handle,Title,Variant Price,Image Src\na,A,120,/a.jpg\n")
    catalog.update_file("Handle,Variant Price,Variant Image\na,125,\n")
    assert catalog["a"].image == "/a.jpg"


def test_external_url_affects_only_its_product(catalog):
    header = "ID,Type,Name,Regular price,External URL\n"
    catalog.import_file(header + "1,external,A,5,/external\n2,simple,B,5,\n")
    catalog.send_upsert("2", url="/b")
    catalog.update_file(header + "1,external,A,5,/moved\n2,simple,B,6,\n")
    catalog.import_file(header + "1,simple,A,5,\n2,simple,B,6,\n")
    assert (catalog["1"].url, catalog["2"].url) == ("", "/b")


@pytest.mark.parametrize(
    ("updates", "expected"),
    [
        (["item_id,variant_id,stock\nsofa,cover,0\nsofa,full,5\n"], "900"),
        (
            [
                "item_id,variant_id,stock\nsofa,cover,0\n",
                "item_id,variant_id,price\nsofa,cover,41\nsofa,full,901\n",
            ],
            "901",
        ),
        (["id,item_group_id,price\nfull,sofa,950\n"], "40"),
        (["item_id,variant_id,published\nsofa,cover,0\n"], "900"),
        (
            ["item_id,variant_id,published\nsofa,cover,0\n", "item_id,variant_id,published\nsofa,full,0\n"],
            None,
        ),
        (["item_id,variant_id,price\nsofa,leg,5\n"], "5"),
        (["item_id,stock\nsofa,0\n", "item_id,variant_id,price\nsofa,leg,5\n"], None),
        (
            [
                "item_id,variant_id,stock\nsofa,cover,0\n",
                "item_id,stock\nsofa,0\n",
                "item_id,stock\nsofa,1\n",
            ],
            "900",
        ),
        (["item_id,price\nsofa,500\n", "item_id,variant_id,stock\nsofa,cover,0\n"], "500"),
        (["item_id,currency\nsofa,EUR\n", "item_id,variant_id,stock\nsofa,cover,0\n"], "900 EUR"),
        (["id,parent_id,title,price\nsofa,0,Couch,\n"], "40"),
    ],
)
def test_update_of_some_variants(catalog, updates, expected):
    catalog.import_file(SOFA)
    for content in updates:
        catalog.update_file(content)
    assert catalog.list_prices().get("sofa") == expected


def test_cheapest_variant_follows_sales_and_expirations(catalog):
    now = catalog.unix_time
    catalog.import_file(
        "id,sku,title,price,sale_price,sale_end,expiration_date\n"
        f"a,S,A,100,40,{now + DAY},\na,M,A,60,,,{now + 2 * DAY}\na,L,A,80,,,\n"
    )
    assert [catalog.list_prices("", now + count * DAY)["a"] for count in range(3)] == ["40", "60", "80"]


def test_import_repairs_a_regional_product_of_an_earlier_release(catalog):
    item = CatalogItem("a", "A", available=False, offers=(Offer("JP", "4500", "JPY", available=True),))
    catalog.entries["a"] = SourceEntry("a", 0, item)
    catalog.import_file(REGIONAL_PRICES)
    assert catalog.list_prices("US") == {"a": "89 USD"}


def test_units_sold_are_summed_over_variants(catalog):
    catalog.import_file("id,sku,title,units_sold\na,S,A,60\na,M,A,60\nb,B,B,100\n")
    assert catalog["a"].sales_rank < catalog["b"].sales_rank


def test_null_is_no_attribute(catalog):
    catalog.import_file("id,title,badge,rating\na,A,NULL,\\N\n")
    assert catalog["a"].attributes == ()


@pytest.mark.parametrize("description", ["One.\nTwo.", "One.\n\nTwo.\nThree."])
def test_unquoted_line_break_is_refused(catalog, description):
    with pytest.raises(CatalogError, match="line 3: the row continues on the next line"):
        catalog.import_file(f"id\ttitle\tdescription\tprice\na\tA\tText\t5\nb\tB\t{description}\t6\n")


def test_rows_may_omit_their_last_empty_cells(catalog):
    catalog.import_file("id,title,price,sale_price,badge\na,A,5\nb,B,6\nc,C,7,6\nd,D,8,7\n")
    assert len(catalog.entries) == 4


@pytest.mark.parametrize("last_cell", ["129.95", "129.95 EUR", "in stock"])
def test_file_that_is_cut_within_its_last_cell_is_refused(catalog, last_cell):
    name = "availability" if last_cell == "in stock" else "price"
    content = f"id,title,{name}\n" + "\n".join(f"item-{index},A,{last_cell}" for index in range(30))
    for length in range(1, len(last_cell) + 1):
        with pytest.raises(CatalogError, match=r"line 31: .* truncated"):
            catalog.import_file(content[:-length])
    catalog.import_file(content)


def test_import_refuses_a_last_price_that_is_the_start_of_the_stored_one(catalog):
    catalog.import_file("id,title,price\na,A,500\nb,B,1290\nc,C,70")
    with pytest.raises(CatalogError, match="start of the stored price 1290"):
        catalog.import_file("id,title,price\na,A,500\nb,B,12")
    catalog.import_file("id,title,price\na,A,500\nb,B,12\n")
    assert catalog.list_prices() == {"a": "500", "b": "12"}


@pytest.mark.parametrize(
    ("name", "text", "expected_end"),
    [
        ("sale_price_effective_date", "2027-01-01 - 2027-01-05", "2027-01-06T00:00Z"),
        ("sale_price_effective_date", "2027-01-01-2027-01-05", "2027-01-06T00:00Z"),
        ("sale_price_effective_date", "2027-01-01T09:00-0800,2027-01-05T09:00-0800", "2027-01-05T17:00Z"),
        ("sale_price_effective_date", "2027-01-01 09:00 to 2027-01-05 10:00", "2027-01-05T10:00Z"),
        ("sale_end", "2027-02-01+01:00", "2027-02-01T23:00Z"),
        ("sale_end", "2027-02-01-05:00", "2027-02-02T05:00Z"),
    ],
)
def test_sale_period_spellings(catalog, name, text, expected_end):
    catalog.import_file(f'id,title,price,sale_price,{name}\na,A,9,5,"{text}"\n')
    assert catalog["a"].sale_end == datetime.fromisoformat(expected_end).timestamp()


@pytest.mark.parametrize("text", ['"[""US"", ""CA""]"', '"{US,CA}"', "\"['US', 'CA']\""])
def test_regions_may_be_an_array(catalog, text):
    catalog.import_file(f"id,title,regions\na,A,{text}\n")
    assert catalog["a"].regions == ("US", "CA")


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("id,title,price,sale_price,sale_end\na,A,9,5,27-01-30\n", "ambiguous"),
        ("id,title,price,sale_price,sale_end\na,A,9,5,2027-01-01 - 2027-01-05\n", "ambiguous"),
        ("id,title,price_usd,price_eur,currency\na,A,100,90,EUR\n", "'price_usd' is in USD"),
        ("Item,ID,Name,SKU,Price\nProduct,1,A,S,5\nVariant,2,,S-1,6\nImage,3,,,\n", "BigCommerce"),
    ],
)
def test_ambiguous_file_is_refused(catalog, content, cause):
    with pytest.raises(CatalogError, match=cause):
        catalog.import_file(content)


def test_woocommerce_type_may_have_full_width_letters(catalog):
    kind = "".join(chr(ord(letter) + 0xFEE0) for letter in "variation")
    catalog.import_file(
        f"ID,Type,Name,Regular price,Parent\n1,variable,A,,\n2,{kind},B,5,id:1\n", format="woocommerce"
    )
    assert catalog.list_prices() == {"1": "5"}


def test_repeated_upsert_changes_nothing(catalog):
    choices = {
        "price": [None, "70", "90", "130"],
        "currency": [None, "USD", "JPY"],
        "sale_price": [None, "60", "85"],
        "sale_start": [None, catalog.unix_time - 2 * DAY],
        "sale_end": [None, catalog.unix_time - DAY, catalog.unix_time + DAY],
        "available": [False, True],
    }
    for seed in list_seeds(150):
        random = Random(seed)
        catalog.entries.clear()
        rows = "a,S,A,88 USD,100 USD,95 EUR\n" + random.choice(["", "a,M,A,89 USD,,94 EUR\n"])
        catalog.import_file("id,sku,title,price,compare_at_price,offers.DE.price\n" + rows)
        for _ in range(6):
            values = {name: random.choice(choices[name]) for name in random.sample(sorted(choices), 3)}
            values = random.choice([values, {"offers": {"DE": values}}])
            try:
                catalog.send_upsert("a", **values)
            except CatalogError:
                continue
            assert not catalog.send_upsert("a", **values).change_count, (seed, values)


def test_recalled_item_can_be_sent_back(catalog):
    catalog.import_file(REGIONAL)
    assert not catalog.send_upsert(**describe_item(replace(catalog["a"], is_recalled=True))).change_count


@pytest.mark.parametrize(
    ("contents", "expected"),
    [
        (["id,sku,title,price,status\na,S,A,10,active\na,M,A,5,draft\n", "id,sku,status\na,M,draft\n"], "10"),
        (["id,sku,title,price,status\na,S,A,10,active\na,M,A,5,draft\n", "id,sku,price\na,M,20\n"], "10"),
        (["id,sku,title,price\na,S,A,10\n", "id,sku,status\na,OTHER,draft\n"], "10"),
        (["id,sku,title,price\na,S,A,10\n", "id,sku,title,price\na,RENAMED,A,20\n"], "20"),
        (["id,sku,title,price\na,S,A,10\n", "id,sku,price\na,M,20\n"], "10"),
        (["id,sku,title,price\na,S,A,10\na,M,A,20\n", "id,sku,title,price\na,L,A,30\na,XL,A,40\n"], "10"),
        (["id,sku,title,price\na,S,A,10\na,M,A,20\n", *["id,sku,published\na,M,0\n"] * 2], "10"),
        (
            [
                "Handle,Title,Variant SKU,Variant Price\na,A,S,10\n",
                "Handle,Option1 Value,Variant Price\na,One,20\n",
            ],
            "20",
        ),
        (
            [
                "id,sku,title,price\na,S,A,10\na,M,A,20\n",
                "id,sku,status\na,S,draft\n",
                "id,sku,price\na,S,30\n",
            ],
            "20",
        ),
        (["id,sku,title,price\na,S,A,10\na,M,,20\n", "id,sku,title,price\na,M,,9\n"], "9"),
        (["id,parent_id,title,price\na,0,A,\nb,a,B,20\n", "id,parent_id,title,price\na,0,New,\n"], "20"),
        (
            [
                "ID,Type,Name,Regular price,Parent\na,variable,A,,\n11,variation,B,80,id:a\n",
                "ID,Type,Name,Regular price,Parent\na,variable,New,,\n",
            ],
            "80",
        ),
    ],
)
def test_update_keeps_the_variant_that_it_does_not_name(catalog, contents, expected):
    catalog.import_file(contents[0])
    for content in contents[1:]:
        catalog.update_file(content)
    assert catalog.list_prices() == {"a": expected}


def test_product_with_too_many_variants_is_refused(catalog):
    with pytest.raises(CatalogError, match="at most 4096 variants, got 4097"):
        catalog.import_file("Handle,Title,Variant Price\n" + "a,A,5\n" * 4097)


@pytest.mark.parametrize(
    "content",
    [
        "item_id,parent_id,sku,title,price\na,,P,A,\nb,a,S,A,10\nc,a,M,A,20\n",
        "ID,Type,SKU,Name,Regular price,Parent\na,variable,P,A,,\n"
        "11,variation,S,B,10,id:a\n12,variation,M,B,20,id:a\n",
    ],
)
@pytest.mark.parametrize(
    ("rows", "expected_ids", "expected_price"),
    [
        ("a,P,0\n", ["P"], "10"),
        ("a,a,0\n", ["a"], "10"),
        ("a,X,0\na,S,0\n", ["X"], "20"),
        ("a,P,0\na,M,1\n", ["P"], "10"),
    ],
)
def test_update_names_an_unpublished_row_that_matches_no_variant(
    catalog, content, rows, expected_ids, expected_price
):
    catalog.import_file(content)
    assert catalog.update_file("item_id,sku,published\n" + rows).unknown_item_ids == expected_ids
    assert catalog.list_prices() == {"a": expected_price}


@pytest.mark.parametrize("other_row", ["", "a,M,A,55\n"])
def test_unknown_variant_without_a_price_is_skipped_and_named(catalog, other_row):
    catalog.import_file("id,sku,title,price\na,S,A,50\n" + other_row)
    assert catalog.update_file("id,sku,stock\na,L,1\n").unknown_item_ids == ["L"]
    catalog.update_file("id,sku,price\na,S,80\na,M,85\n")
    assert catalog.list_prices() == {"a": "80"}


@pytest.mark.parametrize("content", ["id,sku,price\na,M,60\n", "id,sku,stock\na,S,0\n"])
def test_variants_keep_their_stock_while_the_product_is_hidden(catalog, content):
    catalog.import_file("id,sku,title,price,stock,offers.DE.available\na,S,A,20,0,\na,M,A,60,1,yes\n")
    catalog.send_upsert("a", available=False)
    catalog.update_file(content)
    assert catalog.list_prices() == catalog.list_prices("DE") == {}
    catalog.send_upsert("a", available=True)
    assert catalog.list_prices() == catalog.list_prices("DE") == {"a": "60"}


def test_variants_that_another_column_names_are_refused(catalog):
    catalog.import_file("Handle,Title,Option1 Value,Variant Price\na,A,S,10\na,,M,20\n")
    with pytest.raises(CatalogError, match="by another column"):
        catalog.update_file("Handle,Variant SKU,Variant Inventory Qty\na,A-M,0\na,A-S,1\n")


@pytest.mark.parametrize(
    "content",
    [
        "id,title,price,sale_price,sale_end\na,A,10\nb,B,11\nc,C,14,9,2099-01-01\n",
        "sku,parent_sku,title,price\na,,A,10\ns,a,S,\nxl,a,XL,12\n",
        "sku,parent_sku,title,price,sale_price\na,,A,20,10\ns,a,S,20,\nm,a,M,20,\n",
        "sku,parent_sku,title,price,stock\na,,S,10,5\nm,a,M,12,0\n",
    ],
    ids=["short rows", "variant without a price", "sale of the parent", "parent is a variant"],
)
def test_ordinary_file_is_read(catalog, content):
    catalog.import_file(content)
    assert catalog.list_prices()["a"] == "10"


def test_import_replaces_the_url_of_an_earlier_releases_template(catalog):
    catalog.entries["a"] = SourceEntry("a", 0, CatalogItem("a", "A", url="/old/a"))
    catalog.import_file("id,title\na,A\n", url_template="/new/{item_id}")
    assert catalog["a"].url == "/new/a"


@pytest.mark.parametrize("content", ["id,sku,price\na,S,12\n", "id,sku,region,price\na,S,DE,12 EUR\n"])
def test_item_that_needs_no_new_format_is_encoded_without_new_fields(catalog, content):
    catalog.import_file("id,sku,title,price\na,S,A,10\n")
    catalog.update_file(content)
    assert not catalog["a"].needs_format_6
    assert not any(name.encode() in msgspec.msgpack.encode(catalog["a"]) for name in INTERNAL_FIELDS)


@pytest.mark.parametrize(
    ("columns", "cells", "is_shown"),
    [
        ("availability,stock", ",0", False),
        ("availability,stock", "NULL,0", False),
        ("availability,stock", "out of stock,5", False),
        ("availability,stock", "backorder,-2", True),
        ("in_stock,stock_qty", "1,0", True),
        ("stock,verfügbarkeit", "5,ausverkauft", False),
        ("stock,verfügbarkeit", "0,vorbestellt", True),
        ("stock,inventory", "5,Warehouse A", True),
        ("available,stock,inventory", ",,0", False),
        ("published,active", "1,0", False),
        ("published,active", "0,1", False),
        ("published,active", "1,", True),
        ("active,product_status", "yes,draft", False),
        ("visible,visibility", "1,hidden", False),
    ],
)
def test_second_column_of_stock_or_status_is_read(catalog, columns, cells, is_shown):
    content = f"id,title,price,{columns}\na,A,5,{cells}\n"
    for apply_file in (catalog.import_file, catalog.update_file):
        catalog.import_file("id,title,price,stock\na,A,5,1\n")
        apply_file(content, format="csv")
        assert bool(catalog.list_prices()) == is_shown


@pytest.mark.parametrize(
    ("columns", "cells"),
    [("available,stock", "yes,0"), ("stock,inventory", "5,0"), ("in_stock,stock_status", "1,outofstock")],
)
def test_contradictory_stock_columns_are_refused_until_one_is_named(catalog, columns, cells):
    content = f"id,title,price,{columns}\na,A,5,{cells}\n"
    with pytest.raises(CatalogError, match=r"line 2: .* --column availability=NAME"):
        catalog.import_file(content)
    for name, expected in zip(columns.split(","), ({"a": "5"}, {}), strict=True):
        catalog.import_file(content, columns={"availability": name})
        assert catalog.list_prices() == expected


VARIATION_HEADER = "ID,Type,SKU,Name,Published,In stock?,Regular price,Categories,Parent\n"
VARIABLE_PRODUCT = (
    VARIATION_HEADER + "7,variable,P,Jacket,1,1,,Coats,\n11,variation,S,Jacket - S,1,1,10,,P\n"
    "12,variation,M,Jacket - M,1,1,20,,P\n8,simple,Q,Cap,1,1,30,Hats,\n"
)


@pytest.mark.parametrize("parent", ["P", "id:7", ""])
@pytest.mark.parametrize(
    ("cells", "expected"), [("1,1,15", "15"), ("1,1,25", "20"), ("1,0,10", "20"), ("0,1,10", "20")]
)
def test_variation_without_its_parent_row_changes_only_itself(catalog, parent, cells, expected):
    catalog.import_file(VARIABLE_PRODUCT)
    catalog.update_file(f"{VARIATION_HEADER}11,variation,S,Jacket - S,{cells},,{parent}\n")
    assert catalog.list_prices() == {"7": expected, "8": "30"}
    assert (catalog["7"].title, catalog["7"].category, catalog["7"].skus) == (
        "Jacket",
        "Coats",
        ("M", "P", "S"),
    )


@pytest.mark.parametrize("parent", ["Q", "id:8", "7", "id:99"])
def test_variation_of_no_stored_variable_product_changes_nothing(catalog, parent):
    catalog.import_file(VARIABLE_PRODUCT)
    assert not catalog.update_file(f"{VARIATION_HEADER}13,variation,L,Other,1,1,5,,{parent}\n").change_count


def test_fallback_category_of_release_0_3_is_replaced_by_an_option_or_after_an_import(catalog):
    """That release stored the same item for either column, so an update alone must keep the category."""
    content = "id,title,google_product_category\na,A,{}\n".format
    catalog.entries["a"] = SourceEntry("a", 0, CatalogItem("a", "A", "Coats"))
    catalog.update_file(content("Hats"))
    assert catalog["a"].category == "Coats"
    catalog.update_file(content("Hats"), columns={"category": "google_product_category"})
    assert catalog["a"].category == "Hats"
    catalog.import_file(content("Hats"))
    catalog.update_file(content("Caps"))
    assert catalog["a"].category == "Caps"


@pytest.mark.parametrize("region", ["", "DE"])
def test_price_of_a_request_gives_no_variant_the_sale_of_another(catalog, region):
    catalog.import_file(f"id,sku,title,region,price,sale_price\na,S,A,{region},100,40\na,M,A,{region},100,\n")
    catalog.send_upsert("a", **{"offers": {region: {"price": "110"}}} if region else {"price": "110"})
    assert catalog.list_prices(region) == {"a": "40"}
    catalog.update_file(f"id,sku,region,stock\na,S,{region},0\n")
    assert catalog.list_prices(region) == {"a": "110"}


@pytest.mark.parametrize("group_id", ["S", "group"])
@pytest.mark.parametrize(
    ("elements", "expected"),
    [
        ({"id": "S", "availability": "out of stock"}, "20"),
        ({"id": "S", "price": "50"}, "20"),
        ({"id": "S", "pause": "all"}, "20"),
        ({"id": "M", "title": "A", "price": "5"}, "5"),
    ],
)
def test_supplemental_feed_changes_the_variant_that_it_names(catalog, group_id, elements, expected):
    table = f"{','.join(elements)}\n{','.join(elements.values())}\n"
    for content, options in [(create_feed(elements), {}), (table, {"format": "merchant_tsv"})]:
        catalog.entries.clear()
        catalog.import_file(f"id,item_group_id,title,price\nS,{group_id},A,10\nM,{group_id},A,20\n")
        catalog.update_file(content, **options)
        assert catalog.list_prices() == {group_id: expected}


def test_row_that_may_name_a_product_or_its_variant_is_refused(catalog):
    catalog.import_file("id,item_group_id,title,price\nS,S,A,10\nM,S,A,20\n")
    with pytest.raises(CatalogError, match="'S' names both a product and one of its variants"):
        catalog.update_file("id,price\nS,50\n")
    catalog.update_file("id,price\nS,50\n", columns={"item_id": "id"})
    assert catalog.list_prices() == {"S": "50"}
    catalog.update_file("item_id,price\nS,60\n")
    assert catalog.list_prices() == {"S": "60"}


def test_woocommerce_export_without_a_type_column_keeps_its_variations(catalog):
    catalog.import_file("ID,SKU,Name,In stock?,Regular price,Parent\n1,P,A,1,,\n2,S,B,0,10,P\n3,M,B,1,25,P\n")
    assert catalog.list_prices() == {"1": "25"}


def test_wix_price_needs_the_columns_that_adjusted_the_stored_one(catalog):
    catalog.import_file(
        "handleId,fieldType,name,price,surcharge,discountMode,discountValue,sku\na,Product,A,100,,PERCENT,10,\n"
        "b,Product,B,100,,,,\nb,Variant,,,0,,,S\nb,Variant,,,50,,,M\nc,Product,C,100,,,,\n"
    )
    for handle, column in [("a", "discountValue"), ("b", "surcharge")]:
        with pytest.raises(CatalogError, match=column):
            catalog.update_file(f"handleId,fieldType,price\n{handle},Product,95\n")
    catalog.update_file("handleId,fieldType,price\nc,Product,95\n")
    assert catalog.list_prices() == {"a": "90.00", "b": "100", "c": "95"}


@pytest.mark.parametrize("sku", ["", "A-S"])
def test_another_option_value_is_not_the_only_stored_variant(catalog, sku):
    catalog.import_file(f"Handle,Title,Option1 Value,Variant SKU,Variant Price\na,A,S,{sku},13\n")
    catalog.update_file("Handle,Option1 Value,Variant Price,Variant Inventory Qty\na,XL,30,0\n")
    assert catalog.list_prices() == {"a": "13"}


def test_update_without_one_of_the_option_columns_is_refused(catalog):
    catalog.import_file("Handle,Title,Option1 Value,Option2 Value,Variant Price\na,A,S,Red,10\na,,M,Red,10\n")
    with pytest.raises(CatalogError, match="by another column"):
        catalog.update_file("Handle,Option1 Value,Variant Price\na,S,30\na,M,30\n")


@pytest.mark.parametrize(
    ("regional_stock", "added_stock", "expected"),
    [
        (1, 0, "79"),
        (0, 1, "20"),
    ],
)
def test_added_variant_has_its_own_stock_in_each_region(catalog, regional_stock, added_stock, expected):
    header = "id,variant_id,title,region,price,stock\n"
    catalog.import_file(f"{header}a,S,A,,53,0\na,S,A,CA,79,{regional_stock}\n")
    catalog.update_file(f"{header}a,M,A,,20,{added_stock}\n")
    assert catalog.list_prices("CA") == {"a": expected}


@pytest.mark.parametrize("method_name", ["import_file", "update_file"])
def test_added_variant_keeps_the_regional_offers_of_a_request(catalog, method_name):
    content = "id,sku,title,price,stock\na,S,A,100 USD,{0}\na,M,A,100 USD,{0}\n"
    catalog.import_file(content.format(1))
    catalog.send_upsert("a", offers={"JP": {"price": "15000", "currency": "JPY"}, "DE": {"available": False}})
    getattr(catalog, method_name)(content.format(0) + "a,L,A,100 USD,1\n")
    assert (catalog.list_prices("JP"), catalog.list_prices("DE")) == ({"a": "15000 JPY"}, {})


@pytest.mark.parametrize("stock", ["0,", "1,no"])
@pytest.mark.parametrize("updates_while_hidden", [False, True])
def test_variants_keep_their_stock_while_a_region_hides_the_product(catalog, stock, updates_while_hidden):
    catalog.import_file(f"id,sku,title,price,stock,offers.DE.available\na,S,A,50,{stock}\na,M,A,90,1,\n")
    catalog.send_upsert("a", offers={"DE": {"available": False}})
    if updates_while_hidden:
        catalog.update_file("id,sku,stock\na,M,1\n")
    assert catalog.list_prices("DE") == {}
    catalog.send_upsert("a", offers={"DE": {"available": True}})
    assert catalog.list_prices("DE") == {"a": "90"}
    catalog.update_file("id,sku,price\na,M,91\n")
    assert catalog.list_prices("DE") == {"a": "91"}


@pytest.mark.parametrize("other_row", ["", "a,M,A,90,\n"])
def test_sale_of_the_item_applies_outside_the_dates_of_a_regional_sale(catalog, other_row):
    catalog.import_file("id,sku,title,price,compare_at_price\na,S,A,80,100\n" + other_row)
    now, start, end = (catalog.unix_time + index * DAY for index in range(3))
    catalog.send_upsert("a", offers={"DE": {"sale_price": "60", "sale_start": start, "sale_end": end}})
    assert [catalog.list_prices("DE", each)["a"] for each in (now, start, end)] == ["80", "60", "80"]


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("ID,Regular price\n7,\n11,15\n", "empty price of '7'"),
        ("sku,title,price\nS,Jacket,15\n", "'S' belongs to the product '7'"),
        ("Type,SKU,Name,Regular price\nsimple,Q,Cap,15\n", "'Q' belongs to the product '8'"),
        ("ID,SKU,Name,Regular price\n13,S,Jacket - S,15\n", "'S' belongs to the product '7'"),
        ("ID,Name,Regular price\n11,Jacket - S,15\n", "'id:11' belongs to the product '7'"),
        ("ID,Sale price\n7,\n11,8\n", "empty price of '7'"),
    ],
)
def test_update_without_the_identifying_columns_of_its_import_is_refused(catalog, content, cause):
    catalog.import_file(VARIABLE_PRODUCT)
    with pytest.raises(CatalogError, match=cause):
        catalog.update_file(content)
    assert catalog.update_file("sku,title,price\nS,Other,15\n", columns={"item_id": "sku"}).added_items


@pytest.mark.parametrize("regional_price", ["60", "90"])
def test_offer_holds_the_next_of_two_sales_and_never_a_price_too_low(catalog, regional_price):
    catalog.import_file("id,title,price\na,A,100\n")
    times = range(catalog.unix_time, catalog.unix_time + 6)
    for own, regional, now in product(combinations(times, 2), combinations(times, 2), times):
        offer = Offer("DE", "", "", regional_price, *regional)
        item = replace(catalog["a"], sale_price="80", sale_start=own[0], sale_end=own[1], offers=(offer,))
        held = ChangeRules(requires_description=True, unix_time=now).restrict_item(item).resolve_offer("DE")
        has_sale_begun = False
        for time in range(now, times.stop):
            expected = regional_price if time in range(*regional) else "80" if time in range(*own) else "100"
            price = get_current_price(held, time)
            assert int(price) >= int(expected) if has_sale_begun else price == expected, (own, regional, now)
            has_sale_begun |= expected != "100"


def test_added_variant_does_not_take_the_regional_price_of_a_cheaper_one(catalog):
    catalog.import_file("id,variant_id,title,region,price\na,S,A,,10\na,S,,DE,11\n")
    catalog.update_file("id,variant_id,price,stock\na,M,90,1\na,S,10,0\n")
    assert catalog.list_prices("DE") == {"a": "90"}


def test_sku_of_a_request_names_the_only_variant(catalog):
    catalog.import_file("Handle,Title,Option1 Value,Variant SKU,Variant Price\na,A,S,OLD,10\n")
    catalog.send_upsert("a", skus=["NEW"])
    catalog.update_file("Handle,Variant SKU,Variant Price\na,NEW,12\n")
    assert catalog.list_prices() == {"a": "12"}


@pytest.mark.parametrize("group", [{}, {"item_group_id": "a"}])
def test_only_the_first_listed_variant_describes_its_product_in_an_update(catalog, group):
    catalog.import_file("id,item_group_id,title,link,price\nS,a,Shirt S,/s,10\nXL,a,Shirt XL,/xl,20\n")
    for name, expected in [("XL", ("Shirt S", "/s")), ("S", ("New S", "/S"))]:
        catalog.update_file(create_feed({"id": name, "title": f"New {name}", "link": f"/{name}"} | group))
        assert (catalog["a"].title, catalog["a"].url) == expected


def test_added_variant_leaves_a_sold_out_product_hidden_in_a_region(catalog):
    header = "id,variant_id,title,region,price,stock\n"
    catalog.import_file(f"{header}a,S,A,,50,0\n")
    catalog.send_upsert("a", offers={"DE": {"available": False, "price": "45"}})
    catalog.update_file(f"{header}a,M,A,,70,1\n")
    assert (catalog.list_prices(), catalog.list_prices("DE")) == ({"a": "70"}, {})


def test_product_with_one_option_value_needs_no_new_format_in_a_mixed_cluster(tmp_path):
    (path := tmp_path / "a.csv").write_text("Handle,Title,Option1 Value,Variant Price\na,A,One Size,10\n")
    (patch,) = read_catalog(path).create_patches()
    item = ChangeRules(requires_description=True, has_format_6=False).apply_upsert(None, patch)
    assert item.price == "10" and not item.needs_format_6


def test_added_variant_has_the_regional_sale_of_an_earlier_request(catalog):
    catalog.import_file(SOFA)
    catalog.send_upsert("sofa", offers={"DE": {"sale_price": "30"}})
    catalog.update_file("item_id,variant_id,price,stock\nsofa,cover,40,0\nsofa,full,900,0\nsofa,new,90,1\n")
    assert catalog.list_prices("DE") == {"sofa": "30"}


@pytest.mark.parametrize("regions", [("DE", "JP"), ("JP", "DE")])
def test_update_keeps_each_variant_in_its_own_regions(catalog, regions):
    catalog.import_file(
        "id,variant_id,title,region,price,stock\na,S,A,{},5,1\na,M,A,{},6,1\n".format(*regions)
    )
    catalog.update_file(f"id,variant_id,region,stock\na,M,{regions[1]},0\n")
    assert [catalog.list_prices(region) for region in regions] == [{"a": "5"}, {}]


VARIANTS = "id,sku,title,price,compare_at_price,stock,offers.DE.price\na,S,A,80,100,5,81\na,L,A,120,,5,121\n"


@pytest.mark.parametrize("content", [COMPARE_AT, VARIANTS])
@pytest.mark.parametrize("sale_price", ["70", "90"])
def test_future_sale_keeps_the_selling_price_until_it_starts(catalog, content, sale_price):
    catalog.import_file(content)
    for _ in range(2):
        catalog.send_upsert("a", sale_price=sale_price, sale_start=catalog.unix_time + DAY)
        prices = [catalog.list_prices("", catalog.unix_time + each)["a"] for each in (0, DAY)]
        assert prices == ["80", min(sale_price, "80")]


@pytest.mark.parametrize("content", [COMPARE_AT, VARIANTS, VARIANTS + "a,M,A,90,,5,91\n"])
@pytest.mark.parametrize("edit", [{"title": "B"}, {"sale_price": "60"}, {"sale_price": None}])
def test_item_that_is_sent_back_changes_only_by_its_edit(catalog, content, edit):
    catalog.import_file(content)
    expected = copy.deepcopy(catalog)
    expected.send_upsert("a", **edit)
    catalog.send_upsert(**(request := describe_item(catalog["a"]) | edit))
    assert replace(catalog["a"], request_digest=b"") == expected["a"]
    assert not catalog.send_upsert(**request).change_count


@pytest.mark.parametrize("region", ["", "DE"])
@pytest.mark.parametrize(("other_row", "expected"), [("", 80), ("a,S,{},0\n", 120)])
def test_showing_a_product_restores_the_variants_that_no_row_has_restocked(
    catalog, region, other_row, expected
):
    def set_availability(is_available):
        values = {"available": is_available}
        catalog.send_upsert("a", **{"offers": {region: values}} if region else values)

    catalog.import_file(VARIANTS + "a,XS,A,50,,0,51\n")
    set_availability(False)
    for row in ("a,L,{},4\n", other_row or "a,L,{},3\n"):
        catalog.update_file("id,sku,region,stock\n" + row.format(region))
        assert catalog.list_prices(region) == {"a": str(120 + bool(region))}
    assert not catalog.send_upsert(**describe_item(catalog["a"])).change_count
    set_availability(True)
    assert catalog.list_prices(region) == {"a": str(expected + bool(region))}


def test_unreadable_price_of_a_sold_out_row_does_not_clear_the_stored_one(catalog):
    catalog.import_file("id,title,price\na,A,899 USD\n")
    with pytest.raises(CatalogError, match="ambiguous"):
        catalog.update_file('id,price,stock\na,"1,299 USD",0\n')
    catalog.update_file("id,price,stock\na,#VALUE!,0\n")
    assert "'#VALUE!' on line 2" in read_catalog(catalog.path).list_warnings(is_partial=True)[0]
    assert not catalog.list_prices()
    catalog.send_upsert("a", available=True)
    assert catalog.list_prices() == {"a": "899 USD"}


@pytest.mark.parametrize("suffix", ["", ".0"])
def test_parent_column_of_floats_names_integer_identifiers(catalog, suffix):
    rows = "10{0},,A,\n11{0},10.0,A S,80\n12{0},10.0,A L,90\n20{0},0.0,B,900\n30{0},0.0,C,12\n"
    catalog.import_file("id,parent_id,name,price\n" + rows.format(suffix))
    assert catalog.list_prices() == {f"10{suffix}": "80", f"20{suffix}": "900", f"30{suffix}": "12"}
    assert Recalls({"10.0": Recall()}).hides_item(catalog[f"10{suffix}"])


@pytest.mark.parametrize("content", [COMPARE_AT, VARIANTS])
def test_item_that_is_sent_back_has_its_stated_price_after_a_new_sale(catalog, content):
    catalog.import_file(content)
    request = describe_item(catalog["a"]) | {"sale_price": "70", "sale_end": catalog.unix_time + DAY}
    for _ in range(2):
        catalog.send_upsert(**request)
        assert catalog.list_prices("", catalog.unix_time + DAY) == {"a": "100"}
        assert [each.price for each in catalog["a"].variants] == ["100", "120"] * (content == VARIANTS)


@pytest.mark.parametrize(
    ("imported_name", "name"),
    [("regular_price", "regular_price"), ("compare_at_price", "Regular Price"), ("List price", "list_price")],
)
def test_update_without_the_selling_price_of_its_import_is_refused(catalog, imported_name, name):
    catalog.import_file(f"item_id,title,{imported_name},price\na,A,100,70\n")
    catalog.import_file("item_id,stock\na,3\n")
    with pytest.raises(CatalogError, match=f"another column than '{name}'"):
        catalog.update_file(f"item_id,{name}\na,90\n")
    catalog.update_file(f"item_id,{name},price\na,90,75\n")
    assert catalog.list_prices() == {"a": "75"}
    catalog.update_file(f"item_id,{name}\na,80\n", columns={"price": name})
    assert catalog.list_prices() == {"a": "80"}
    catalog.import_file(f"item_id,title,{name}\na,A,100\n")
    catalog.update_file(f"item_id,{name}\na,90\n")
    assert catalog.list_prices() == {"a": "90"}


def write_groups(catalog_format, rows):
    names = ("id", "item_group_id", "title", "price")
    if catalog_format == "merchant_xml":
        return create_feed(*(dict(zip(names, row.split(","), strict=True)) for row in rows))
    return "".join(f"{row}\n" for row in (",".join(names), *rows))


GROUPS = ["s,jacket,Jacket,50", "m,jacket,Jacket,60", "red,,Cap,10", "l,coat,Coat,70"]


@pytest.mark.parametrize("catalog_format", ["csv", "merchant_tsv", "merchant_xml"])
@pytest.mark.parametrize(
    ("row", "owner"),
    [
        ("s,,Jacket,55", "jacket"),
        ("red,cap,Cap,12", "red"),
        ("s,coat,Coat,50", "jacket"),
        ("l,x,X,5", "coat"),
    ],
)
def test_update_that_moves_an_offer_to_another_product_is_refused(catalog, catalog_format, row, owner):
    catalog.import_file(write_groups(catalog_format, GROUPS), format=catalog_format)
    with pytest.raises(CatalogError, match=f"belongs to the product '{owner}'"):
        catalog.update_file(write_groups(catalog_format, [row]), format=catalog_format)
    rows = [*GROUPS, "xs,jacket,Jacket,40", "blue,red,Cap,8", "hat,,Hat,5", "left,glove,Glove,3"]
    catalog.update_file(write_groups(catalog_format, rows), format=catalog_format)
    assert catalog.list_prices() == {"jacket": "40", "red": "8", "coat": "70", "hat": "5", "glove": "3"}


def write_parent_rows(columns, rows):
    prefixes = ("j,,", "s,j,", "m,j,")
    lines = (f"{prefix}{row}\n" for prefix, row in zip(prefixes, rows, strict=True) if row)
    return f"id,parent_id,title,{columns}\n" + "".join(lines)


@pytest.mark.parametrize(
    ("columns", "rows", "index", "row", "is_refused"),
    [
        ("price,stock", ["J,50,", "S,,0", "M,,1"], 2, "M,,7", True),
        ("price,sale_price", ["J,50,40", "S,60,", "M,50,"], 2, "M2,50,", True),
        ("price,regions", ["J,,DE", "S,60,", "M,50,"], 2, "M,55,", True),
        ("price,offers.DE.price", ["J,,30", "S,60,", "M,50,"], 2, "M,55,", True),
        ("price,stock", ["J,10,", "S,10,0", "M,60,1"], 0, "K,10,", True),
        ("price,stock", ["J,,0", "S,10,0", "M,60,1"], 0, "K,,0", True),
        ("price,status", ["J,,draft", "S,50,active", "M,50,active"], 2, "M,55,active", False),
        ("price,status", ["J,,active", "S,50,active", "M,60,active"], 1, "S,50,draft", False),
        ("price,status", ["J,10,active", "S,50,active", "M,60,active"], 0, "J,10,draft", False),
        ("price,sale_price,brand", ["J,,,Acme", "S,60,,", "M,50,45,"], 1, "S,40,,", False),
        ("price,stock", ["J,,", "S,10,0", "M,60,1"], 0, "K,,", False),
        ("price,stock", ["J,50,", "S,,3", "M,,2"], 0, "J,60,", False),
        ("price,stock", ["J,0,", "S,50,3", "M,50,2"], 0, "K,0,", True),
        ("price,sale_price", ["J,,", "S,50,30", "M,60,"], 1, "S,50,", False),
        ("price,image", ["J,,", "S,50,/a", "M,60,/b"], 1, "S,50,/c", False),
        ("price,category,status", ["J,,,draft", "S,50,A,", "M,50,A,"], 2, "M,55,A,", False),
    ],
)
def test_update_with_one_row_of_a_product_equals_an_import_or_is_refused(
    catalog, columns, rows, index, row, is_refused
):
    def list_tiles():
        return [
            (catalog[key].title, catalog[key].brand, catalog[key].image, catalog.list_prices(region))
            for region in ("", "DE")
            for key in catalog.list_prices(region)
        ]

    other_rows = "".join(f"{each}{',' * columns.count(',')}\n" for each in ("cap,,Cap,", "red,cap,Red,5"))
    catalog.import_file(write_parent_rows(columns, rows) + other_rows)
    rows = [*rows[:index], row, *rows[index + 1 :]]
    content = write_parent_rows(columns, [each * (each is row) for each in rows])
    if is_refused:
        with pytest.raises(CatalogError, match=r"add (its row|their rows)"):
            catalog.update_file(content)
    catalog.update_file(write_parent_rows(columns, rows) if is_refused else content)
    tiles = list_tiles()
    catalog.import_file(write_parent_rows(columns, rows) + other_rows)
    assert tiles == list_tiles()


@pytest.mark.parametrize("region", ["", "DE"])
@pytest.mark.parametrize(
    ("days", "dates", "expected"),
    [
        ([(-5, 5), (-45, -40)], {"sale_end": 20}, [40, 40, 50]),
        ([(-5, 5), (30, 40)], {"sale_start": -9, "sale_end": 20}, [40, 40, 20]),
        ([(-5, 5), (-2, 3)], {"sale_end": 20}, [20, 20, 50]),
        ([(-5, 5), (30, 40)], {"sale_start": 8, "sale_end": 12}, [50, 40, 20]),
        ([(-5, 5), (-9, -1)], {"sale_end": 20}, [40, 40, 50]),
        ([(-5, 12), (10, 14)], {"sale_start": -5, "sale_end": 20}, [40, 20, 50]),
        ([(-9, -2), (-9, -3)], {"sale_end": 20}, [20, 20, 50]),
        ([(2, 12), (2, 40)], {"sale_start": 11}, [50, 50, 20]),
        ([(-9, -5), (-45, -40)], {"sale_end": 20}, [40, 40, 50]),
        ([(30, 40), (5, 8)], {"sale_start": -1}, [20, 50, 40]),
    ],
)
def test_new_dates_of_a_product_leave_the_other_sales_of_its_variants(catalog, region, days, dates, expected):
    now, prefix = catalog.unix_time, f"offers.{region}." if region else ""
    rows = (
        f"a,{price},A,50,{price},{now + start * DAY},{now + end * DAY}\n"
        for price, (start, end) in zip((40, 20), days, strict=True)
    )
    catalog.import_file(
        f"item_id,sku,title,price,{prefix}sale_price,{prefix}sale_start,{prefix}sale_end\n" + "".join(rows)
    )
    values = {name: now + day * DAY for name, day in dates.items()}
    for _ in range(2):
        catalog.send_upsert("a", **({"offers": {region: values}} if region else values))
        assert [int(catalog.list_prices(region, now + day * DAY)["a"]) for day in (0, 10, 35)] == expected


@pytest.mark.parametrize(
    ("header", "row", "name"),
    [
        ("handleId,fieldType,discountMode,discountValue", "j,Product,PERCENT,0", "discountValue"),
        ("handleId,fieldType,surcharge", "j,Product,", "surcharge"),
        ("Handle,Variant SKU,Variant Inventory Policy", "j,s,deny", "Variant Inventory Policy"),
        ("item_id,title,offers.DE.compare_at_price", "j,J,9", "offers.DE.compare_at_price"),
    ],
)
def test_column_that_needs_an_absent_one_is_named(read_text, header, row, name):
    assert name in read_text(f"{header}\n{row}\n").ignored_columns


def test_row_of_a_variant_publishes_no_draft_if_every_group_is_one(catalog):
    header = "id,parent_id,title,price,status\n"
    catalog.import_file(header + "j,,J,,draft\njs,j,S,50,active\nmug,,Mug,5,active\n")
    catalog.update_file(header + "js,j,S,55,active\n")
    assert catalog.list_prices() == {"mug": "5"}


def test_row_of_a_variant_keeps_the_title_if_another_group_has_no_row_of_its_own(catalog):
    header = "id,parent_id,title,price\n"
    catalog.import_file(header + "j,,Jacket,\njs,j,S,5\nk,,K,\nks,k,S,6\nns,n,N,7\n")
    catalog.update_file(header + "js,j,S,8\n")
    assert catalog["j"].title == "Jacket"


def test_update_names_the_variants_of_a_new_product_without_its_row(catalog):
    header = "id,parent_id,title,price\n"
    catalog.import_file(header + "j,,J,\njs,j,S,5\nk,,K,\nks,k,S,6\nns,n,N,7\n")
    catalog.update_file(content := header + "ns,n,Necklace,7\nxs,x,X,8\n")
    assert catalog["n"].title == "Necklace" and "x" not in catalog.entries
    catalog.path.write_text(content)
    file = read_partial_catalog(
        catalog.path, CatalogOptions(), lambda *_: [catalog["n"]], catalog.file_layout
    )
    assert file.list_warnings(is_partial=True) == [
        "Skipped the variants of x: a new product needs its own row."
    ]


@pytest.mark.parametrize(("name", "columns"), [("list_price", {}), ("price", {"price": "gross"})])
def test_sale_column_does_not_make_another_price_the_selling_price(catalog, name, columns):
    catalog.import_file("item_id,title,list_price,price,gross\na,A,100,70,80\n", columns=columns)
    with pytest.raises(CatalogError, match=f"another column than '{name}'"):
        catalog.update_file(f"item_id,{name},sale_price\na,110,\n")


def test_feed_adds_a_group_after_an_import_with_parent_rows(catalog):
    catalog.import_file("id,parent_id,title,price\nj,,J,\njs,j,S,5\n")
    catalog.update_file(create_feed({"id": "xs", "item_group_id": "x", "title": "X", "price": "8"}))
    assert catalog.list_prices() == {"j": "5", "x": "8"}


SHOPIFY_HEADER = "Handle,Title,Variant Price"


def test_shopify_status_applies_without_a_published_column(catalog):
    catalog.import_file(f"{SHOPIFY_HEADER},Status\na,A,10,active\nb,B,20,active\nd,D,30,draft\n")
    assert catalog.list_prices() == {"a": "10", "b": "20"}
    catalog.update_file(f"{SHOPIFY_HEADER},Status\nb,B,20,archived\n")
    assert catalog.list_prices() == {"a": "10"}


@pytest.mark.parametrize(
    ("header", "prefix", "column", "shown", "hidden"),
    [
        ("Published,Handle,Title,Variant Price", "true,", "Status", "active", "draft"),
        ("Status,Handle,Title,Variant Price", "active,", "Published", "true", "false"),
        ("fieldType,handleId,name,price", "Product,", "visible", "true", "false"),
        ("Type,In stock?,ID,Name,Regular price", "simple,1,", "Published", "1", "-1"),
    ],
)
def test_part_of_an_export_without_its_status_publishes_no_draft(
    catalog, header, prefix, column, shown, hidden
):
    catalog.import_file(f"{header},{column}\n{prefix}1,A,10,{shown}\n{prefix}2,Draft,20,{hidden}\n")
    catalog.update_file(f"{header}\n{prefix}1,A,11\n{prefix}2,Draft,21\n")
    assert catalog.list_prices() == {"1": "11"}
    file = read_partial_catalog(catalog.path, CatalogOptions(), catalog._find_items, catalog.file_layout)
    assert file.list_warnings(is_partial=True) == [
        f"Skipped 2, which may be unpublished: a new product needs the column {column!r}."
    ]
    catalog.update_file(f"{header},{column}\n{prefix}2,B,21,{shown}\n")
    catalog.update_file("item_id,title,price\n3,C,30\n")
    assert catalog.list_prices() == {"1": "11", "2": "21", "3": "30"}


def test_part_of_an_export_does_not_restore_a_product_that_an_update_archived(catalog):
    catalog.import_file(f"{SHOPIFY_HEADER},Status\na,A,10,active\nb,B,20,active\n")
    catalog.update_file(f"{SHOPIFY_HEADER},Status\nb,B,20,archived\n")
    catalog.update_file(f"{SHOPIFY_HEADER}\na,A,11\nb,B,21\n")
    assert catalog.list_prices() == {"a": "11"}


def test_update_needs_no_status_column_that_the_import_lacked(catalog):
    catalog.import_file(f"{SHOPIFY_HEADER}\na,A,10\n")
    catalog.update_file(f"{SHOPIFY_HEADER}\nb,B,20\n")
    assert catalog.list_prices() == {"a": "10", "b": "20"}


@pytest.mark.parametrize("skus", ["S", "SM"])
@pytest.mark.parametrize("new_skus", ["S", "SM", "L", "SL"])
def test_import_with_a_default_price_shows_a_regional_product_everywhere(catalog, skus, new_skus):
    catalog.import_file("id,sku,title,region,price\n" + "".join(f"a,{sku},A,DE,10 EUR\n" for sku in skus))
    catalog.import_file("id,sku,title,stock\n" + "".join(f"a,{sku},A,1\n" for sku in skus))
    assert catalog.list_prices("US") == {}
    content = "id,sku,title,price\n" + "".join(f"a,{sku},A,12 USD\n" for sku in new_skus)
    catalog.import_file(content)
    assert catalog.list_prices("US") == catalog.list_prices() == {"a": "12 USD"}
    assert "a" in catalog.list_prices("DE") and not catalog.import_file(content).change_count


def test_import_with_a_default_price_keeps_the_regions_of_a_request(catalog):
    catalog.import_file("id,title,region,price\na,A,DE,10 EUR\n")
    catalog.send_upsert("a", regions=["DE"])
    catalog.import_file("id,title,price\na,A,12 USD\n")
    assert catalog.list_prices("US") == {} and catalog.list_prices("DE") == {"a": "10 EUR"}


def test_variation_without_a_price_does_not_keep_a_sold_out_product_on_sale(catalog):
    product_row = "7,variable,P,Jacket,1,1,,Coats,\n"
    rows = "11,variation,S,Jacket - S,1,{},10,,P\n12,variation,M,Jacket - M,1,1,{},,P\n"
    catalog.import_file(VARIATION_HEADER + product_row + rows.format(0, ""))
    assert catalog.list_prices() == {}
    catalog.update_file(VARIATION_HEADER + rows.format(0, "20"))
    assert catalog.list_prices() == {"7": "20"}
    catalog.update_file(VARIATION_HEADER + rows.format(1, ""))
    assert catalog.list_prices() == {"7": "10"}
    catalog.update_file(VARIATION_HEADER + "11,variation,S,Jacket - S,1,0,10,,P\n")
    assert catalog.list_prices() == {}


def test_update_that_empties_a_variations_price_keeps_no_sold_out_product_on_sale(catalog):
    rows = "7,variable,P,Jacket,1,1,,Coats,\n11,variation,S,S,1,0,10,,P\n12,variation,M,M,1,1,20,,P\n"
    catalog.import_file(VARIATION_HEADER + rows)
    catalog.update_file(VARIATION_HEADER + "12,variation,M,M,1,1,,,P\n")
    assert catalog.list_prices() == {}


def test_update_without_a_status_restores_no_unpublished_variation(catalog):
    rows = "7,variable,P,Jacket,1,1,,Coats,\n11,variation,S,S,1,1,30,,P\n12,variation,M,M,0,1,20,,P\n"
    catalog.import_file(VARIATION_HEADER + rows)
    catalog.update_file("ID,Type,SKU,Name,Regular price,Parent\n12,variation,M,M,20,P\n")
    assert catalog.list_prices() == {"7": "30"}


def test_product_whose_variations_have_no_prices_is_shown(catalog):
    catalog.import_file(VARIATION_HEADER + "7,variable,P,Jacket,1,1,,Coats,\n11,variation,S,S,1,1,,,P\n")
    assert catalog.list_prices() == {"7": ""}


MIXED_GROUPS = "j,,Jacket,,\njs,j,S,/s.jpg,5\njm,j,M,/m.jpg,6\nns,n,N,/n.jpg,7\nos,o,O,/o.jpg,8\n"


@pytest.mark.parametrize("is_added_by_update", [False, True])
def test_row_of_a_variant_changes_only_the_fields_that_its_product_row_lacked(catalog, is_added_by_update):
    header = "id,parent_id,title,image,price\n"
    catalog.import_file(header + ("ns,n,N,/n.jpg,7\n" if is_added_by_update else MIXED_GROUPS))
    if is_added_by_update:
        catalog.update_file(header + MIXED_GROUPS)
    else:
        assert not catalog.import_file(header + MIXED_GROUPS).change_count
    catalog.update_file(header + "js,j,Small,/small.jpg,4\nns,n,Necklace,/n.jpg,7\n")
    assert (catalog["j"].title, catalog["j"].image, catalog["j"].price) == ("Jacket", "/small.jpg", "4")
    assert catalog["n"].title == "Necklace"
    catalog.update_file(header + "j,,Parka,/j.jpg,\n")
    catalog.update_file(header + "js,j,S,/s.jpg,5\njm,j,M,/m.jpg,6\n")
    assert (catalog["j"].title, catalog["j"].image) == ("Parka", "/j.jpg")
    catalog.import_file(header + MIXED_GROUPS.partition("\n")[2])
    catalog.update_file(header + "js,j,Coat,/s.jpg,5\n")
    assert catalog["j"].title == "Coat"


@pytest.mark.parametrize(
    ("prices", "later_rows"),
    [("100,70", ""), ("89,", ""), (",", "js,j,S,89,\njm,j,M,89,\n")],
    ids=["sale", "price", "later price"],
)
def test_row_of_a_product_does_not_replace_the_equal_prices_of_its_variants(catalog, prices, later_rows):
    header = "id,parent_id,title,price,sale_price\n"
    catalog.import_file(f"{header}j,,Jacket,100,\njs,j,S,{prices}\njm,j,M,{prices}\n")
    if later_rows:
        catalog.update_file(header + later_rows)
    with pytest.raises(CatalogError, match="may not share its price"):
        catalog.update_file(header + "j,,Parka,100,\n")


@pytest.mark.parametrize(("import_suffix", "update_suffix"), [(",link", ""), ("", ",link")])
def test_rules_for_parent_rows_apply_if_another_column_changes_the_format(
    catalog, import_suffix, update_suffix
):
    header, cells = "id,parent_id,name,price,status", "," * bool(import_suffix)
    rows = ["j,,Jacket,,active", "js,j,S,5,active", "d,,Draft,,draft", "ds,d,S,6,active"]
    catalog.import_file(f"{header}{import_suffix}\n" + "".join(f"{row}{cells}\n" for row in rows))
    cells = "," * bool(update_suffix)
    catalog.update_file(f"{header}{update_suffix}\njs,j,S,7,active{cells}\nds,d,S,8,active{cells}\n")
    assert catalog.list_prices() == {"j": "7"} and catalog["j"].title == "Jacket"


@pytest.mark.parametrize(
    "content",
    [
        "id,parent_id,availability\nj,,in stock\njs,j,in stock\njm,j,in stock\n",
        "id,parent_id,price\nj,,89\njs,j,\n",
    ],
    ids=["no prices", "one variant"],
)
@pytest.mark.parametrize("is_inherited", [False, True])
def test_update_does_not_make_the_prices_of_variants_inherited(catalog, content, is_inherited):
    header, price = "id,parent_id,title,price\n", "" if is_inherited else "89"
    catalog.import_file(f"{header}j,,Jacket,{89 if is_inherited else 49}\njs,j,S,{price}\njm,j,M,{price}\n")
    catalog.update_file(content)
    with nullcontext() if is_inherited else pytest.raises(CatalogError, match="may not share its price"):
        catalog.update_file(header + "j,,Jacket,49\n")
    assert catalog.list_prices() == {"j": "49" if is_inherited else "89"}


@pytest.mark.parametrize("middle", ["", "b\tSaw\tSharp\t20\n"])
def test_quotation_mark_does_not_merge_tab_separated_rows(catalog, middle):
    header = "id\ttitle\tdescription\tprice\n"
    with pytest.raises(CatalogError, match="line 2: a value starts with a quotation mark"):
        catalog.import_file(header + f'a\tDrill\t"The best\t129\n{middle}c\tNail\tOf 2"\t1\n')
    catalog.import_file(header + f'a\tDrill\t"The best\n\tdrill"\t129\n{middle}')
    assert catalog.list_prices()["a"] == "129"


def test_price_in_cents_is_refused(catalog):
    with pytest.raises(CatalogError, match=r"line 2: price .* is in cents"):
        catalog.import_file("id,title,price\na,Nail,99\N{CENT SIGN}\n")


def test_image_row_that_r_has_saved_is_no_variant(catalog):
    catalog.import_file(
        "Handle,Title,Option1 Value,Variant Inventory Tracker,Variant Inventory Qty,Variant Price,Image Src\n"
        "hat,Hat,S,shopify,0,10,\nhat,,,,NA,NA,https://img.example/hat.jpg\ncap,Cap,S,shopify,1,5,\n"
    )
    assert catalog.list_prices() == {"cap": "5"}
