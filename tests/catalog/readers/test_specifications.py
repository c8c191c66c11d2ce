"""What each format's specification or exporter says about drafts, expiry, categories and prices."""

import json
import re

import pytest
from typer.testing import CliRunner

from splitrank.cli.main import app


@pytest.fixture
def check_file(tmp_path):
    def check(content, *arguments):
        """Return the report of `catalog check` with its warnings, or else its error."""
        path = tmp_path / "catalog.txt"
        path.write_text(content)
        result = CliRunner().invoke(app, ["catalog", "check", str(path), "--json", *arguments])
        if result.exit_code:
            return {"error": f"{result.exception} {result.stderr}"}
        return json.loads(result.stdout) | {"warnings": result.stderr}

    return check


def get_values(report, field):
    return {item["item_id"]: item[field] for item in report["sample"]}


def create_tsv(*items):
    names = list(dict.fromkeys(["id", "link", *(name for item in items for name in item)]))
    return "\n".join("\t".join(row) for row in [names, *([item.get(n, "") for n in names] for item in items)])


def create_xml(root, element, items):
    entries = ("".join(f"<g:{name}>{value}</g:{name}>" for name, value in item.items()) for item in items)
    body = "".join(f"<{element}>{entry}</{element}>" for entry in entries)
    return f'<{root} xmlns:g="http://base.google.com/ns/1.0">{body}</{root.split()[0]}>'


def create_rss(*items):
    return create_xml("rss", "item", items)


def create_atom(*items):
    return create_xml('feed xmlns="http://www.w3.org/2005/Atom"', "entry", items)


@pytest.mark.parametrize("create_feed", [create_tsv, create_rss, create_atom])
class TestMerchantFeed:
    def test_expired_paused_and_undisclosed_products_are_excluded(self, check_file, create_feed):
        feed = create_feed(
            {
                "id": "current",
                "expiration_date": "2999-01-01",
                "disclosure_date": "2020-01-01",
                "pause": "ads",
            },
            {"id": "expired", "expiration_date": "2020-02-24T00:30-0800"},
            {"id": "paused", "pause": "all"},
            {"id": "undisclosed", "disclosure_date": "2999-01-01T00:00Z"},
            {"id": "archived", "status": "archived"},
        )
        report = check_file(feed)
        assert list(get_values(report, "title")) == ["current"]
        assert report["exclusion_counts"] == {"expired": 1, "hidden": 1, "unpublished": 2}

    @pytest.mark.parametrize("sale_price", ["0.00 EUR", "EUR 0", "35.00 EUR", "n/a"])
    def test_zero_or_higher_sale_price_is_no_sale(self, check_file, create_feed, sale_price):
        report = check_file(create_feed({"id": "a", "price": "30.00 EUR", "sale_price": sale_price}))
        assert get_values(report, "price") == {"a": "30.00"}

    def test_structured_title_replaces_a_missing_title(self, check_file, create_feed):
        source_type = "trained_algorithmic_media"
        title = (
            f"<g:content>Lamp: oak</g:content><g:digital_source_type>{source_type}</g:digital_source_type>"
        )
        title = f'{source_type}:"Lamp: oak"' if create_feed is create_tsv else title
        report = check_file(create_feed({"id": "a", "structured_title": title}))
        assert get_values(report, "title") == {"a": "Lamp: oak"}


def test_first_product_type_of_a_text_feed_is_the_category(check_file):
    feed = create_tsv(
        {"id": "a", "product_type": "Home > Lamps, Offers > Winter"},
        {"id": "b", "product_type": r"Pots\, Pans > Woks,Offers"},
        {"id": "c", "product_type": '"Pots, Pans > Lids","Offers"'},
        {"id": "d", "google_product_category": "Food, Beverages & Tobacco"},
    )
    expected = ["Home > Lamps", "Pots, Pans > Woks", "Pots, Pans > Lids", "Food, Beverages & Tobacco"]
    assert list(get_values(check_file(feed), "category").values()) == expected


@pytest.mark.parametrize(
    "content",
    [
        "ID,Type,Name,Published,Regular price\n1,simple,Lamp,1,30\n2,simple,Pending,2,30",
        "ID,Type,Name,Published\n1,simple,Lamp,1\n2,simple,Pending,2",
        "ID,Nombre,Publicado\n1,Lamp,1\n2,Draft,-1",
        "ID,Type,Naam,Gepubliceerd\n1,simple,Lamp,1\n2,simple,Draft,-1",
        "ID,Tipo,Nome,Pubblicato\n1,simple,Lamp,1\n2,simple,Private,0",
        "ID,Тип,Имя,Опубликован\n1,simple,Lamp,1\n2,simple,Draft,'-1",
        "id,title,published,status\n1,Lamp,true,new\n2,Draft,true,draft",
        "sku,name,product_online\n1,Lamp,1\n2,Disabled,2",
        "Artikelnummer;Bezeichnung;Aktiv\n1;Lamp;ja\n2;Inactive;nein",
    ],
)
def test_unpublished_product_is_excluded(check_file, content):
    report = check_file(content)
    assert (get_values(report, "title"), report["exclusion_counts"]) == ({"1": "Lamp"}, {"unpublished": 1})


@pytest.mark.parametrize("name", ["Sin categorizar", "Unkategorisiert", "Non classé", "Uncategorised"])
def test_translated_default_category_is_no_category(check_file, name):
    content = f'ID,Type,Name,Regular price,Categories\n1,simple,A,3,{name}\n2,simple,B,3,"{name}, Lamps"'
    assert get_values(check_file(content), "category") == {"1": "", "2": "Lamps"}


@pytest.mark.parametrize("has_gtin", [False, True])
def test_full_woocommerce_export_is_read_in_any_language(check_file, has_gtin):
    header = ["ID", *(f"列{chr(0x4E00 + index)}" for index in range(38))]
    header[18:23] = ["重 (kg)", "長 (cm)", "幅 (cm)", "高 (cm)", "評?"]
    default = {1: "simple", 4: "1", 6: "visible", 11: "taxable", 13: "1", 38: "0"}
    products = [
        {0: "1", 1: "variable", 2: "lamp", 3: "Lamp", 26: "Home", 29: "https://x.test/1.jpg"},
        {0: "2", 1: "variation", 25: "30", 24: "20", 10: "2001-01-01 23:59:59", 32: "lamp"},
        {0: "3", 1: "variation", 25: "40", 24: "25", 9: "2001-01-01 0:00:00", 32: "lamp"},
        {0: "4", 4: "-1"},
        {0: "5", 6: "hidden"},
        {0: "6", 3: "Sold out", 13: "0"},
    ]
    rows = [header, *([(default | cells).get(index, "") for index in range(39)] for cells in products)]
    report = check_file("\n".join(",".join(row[:3] + ["GTIN"] * has_gtin + row[3:]) for row in rows))
    (item,) = report["sample"]
    assert [item[name] for name in ("title", "category", "price")] == ["Lamp", "Home", "25"]
    assert item["image"] == "https://x.test/1.jpg"
    assert report["exclusion_counts"] == {"unpublished": 1, "hidden": 1, "out_of_stock": 1}


def test_spanish_stock_flag_is_not_the_stock_quantity(check_file):
    header = "ID,Tipo,Nombre,Visibilidad en el catálogo,¿Existencias?,Existencias"
    report = check_file(f"{header}\n1,simple,A,visible,backorder,0\n2,simple,B,visible,0,")
    assert (list(get_values(report, "title")), report["exclusion_counts"]) == (["1"], {"out_of_stock": 1})


@pytest.mark.parametrize(
    ("content", "expected_price"),
    [
        ("ID,Type,SKU,Regular price,Parent\n1,variable,a,5,\n2,variation,,30,a", "30"),
        ("ID,SKU,Visibility in catalog,Regular price,Parent\n1,a,visible,,\n2,,visible,30,a", "30"),
        ("id,regular_price,selling_price\n1,30,20", "20"),
        ("id,retail_price,discounted_price\n1,30,20", "20"),
        ("id,price,sale_price,on_sale\n1,30,20,no", "30"),
        ("id,price,sale_price,sale_end\n1,30,20,2001-01-31", "30"),
        ("sku,price,special_price,special_price_to_date\n1,30,20,1/31/01", "30"),
    ],
)
def test_price_is_the_one_that_the_shop_charges(check_file, content, expected_price):
    assert get_values(check_file(content), "price") == {"1": expected_price}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("ID,Tyyppi,Nimi,Julkaistu\n1,simple,Lamppu,1", "unknown language; the column 'Nimi' may hold title"),
        ("ID,Typ,Name,Freigegeben,Regulärer Preis\n1,simple,A,1,3\n2,simple,B,-1,3", "may hold published"),
        ("ID,Typ,Name,Bis,Angebotspreis,Regulärer Preis\n1,simple,A,2001-01-01,2,3", "may hold sale_"),
        ("id,nimi,hinta\n1,Lamppu,3", "only the identifier is recognized"),
        ("Handle,Title,Variant Price\nlamp,Lamp,3\nLamp,,4", "line 3: no row of the handle 'Lamp'"),
        ("id,title,status\n1,Lamp,2", "status code '2'"),
        ("id,price\n1,$5\n2,6 EUR", "line 2: the price has no currency code"),
        ("id,price,currency\n1,5 USD,EUR", "different currencies"),
        ("id,price,sale_price\n1,30,10 off", "price '10 off'"),
        ("Product ID [Non Editable],Title,SKU\n1,Lamp,a\n,,b", "Squarespace"),
        ("PK\x03\x04", "workbook or a ZIP archive"),
    ],
)
def test_file_that_would_give_wrong_tiles_is_refused(check_file, content, message):
    assert message in check_file(content)["error"]


def test_unknown_woocommerce_columns_can_be_named(check_file):
    content = "ID,Tyyppi,Nimi,Julkaistu\n1,simple,Lamppu,1\n2,simple,Luonnos,-1"
    report = check_file(content, "--column", "title=Nimi", "--column", "published=Julkaistu")
    assert get_values(report, "title") == {"1": "Lamppu"}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("id,nimi,price\n1,Lamppu,3", "1 products, such as '1', have no title"),
        ("id,title,price,sale_price,sale_end\n1,Lamp,3,2,2099-01-01", "--time-zone"),
        ("Handle,Title,Variant Price,Price / Canada\na,Lamp,3,5", "'Price / Canada'"),
        ("id,title,region,price\n1,Lamp,DE,3", "regional rows only"),
    ],
)
def test_assumption_is_reported(check_file, content, message):
    assert message in check_file(content)["warnings"]


def test_earlier_wix_export(check_file):
    report = check_file("""\
handleId,fieldType,name,productImageUrl,collection,ribbon,price,surcharge,visible,discountMode,discountValue,inventory,cost
lamp,Variant,,,,,,-10.0,true,,,0,7
lamp,Product,Lamp,a1~mv2.jpg;b2~mv2.jpg,Home;Gifts,New,50.0,,true,PERCENT,10.0,InStock,7
lamp,Variant,,,,,,5.5,true,,,3,7
lamp,Variant,,,,,,,false,,,3,7
rug,Product,Rug,,,,80.0,,true,AMOUNT,15,InStock,
vase,Product,Vase,,,,9.0,,true,PERCENT,0.0,12,
stool,Product,Stool,,,,9.0,,false,,,InStock,
desk,Product,Desk,,,,9.0,,true,,,OutOfStock,
shelf,Variant,,,,,,,true,,,InStock,
""")
    assert get_values(report, "price") == {"lamp": "49.95", "rug": "65.00", "vase": "9.0"}
    assert report["exclusion_counts"] == {"hidden": 1, "out_of_stock": 1, "parent_missing": 1}
    lamp = report["sample"][0]
    assert (lamp["regular_price"], lamp["category"], lamp["attributes"]) == ("55.5", "Home", {"badge": "New"})
    assert lamp["image"] == "https://static.wixstatic.com/media/a1~mv2.jpg"


def test_current_wix_export(check_file):
    report = check_file("""\
handle,fieldType,name,visible,categorySlugs,media,price,strikethroughPrice,inventory,preOrderEnabled
lamp,PRODUCT,Lamp,TRUE,home;gifts,,,,,
lamp,VARIANT,,TRUE,,,20,,OUT_OF_STOCK,FALSE
lamp,VARIANT,,TRUE,,,30,45,OUT_OF_STOCK,TRUE
lamp,MEDIA,,,,https://x.test/1.jpg,,,,
lamp,MEDIA,,,,https://x.test/2.jpg,,,,
""")
    (lamp,) = report["sample"]
    values = [lamp[name] for name in ("category", "price", "regular_price", "image")]
    assert (report["format"], values) == ("wix", ["home", "30", "45", "https://x.test/1.jpg"])


@pytest.mark.parametrize("create_feed", [create_tsv, create_rss])
def test_higher_popularity_rank_of_a_merchant_feed_sells_better(check_file, create_feed):
    items = [{"id": f"p{text}", "popularity_rank": text} for text in ("100", "95.5", "12", "1", "0")]
    ranks = list(get_values(check_file(create_feed(*items)), "sales_rank").values())
    assert len(ranks) == 5 and ranks == sorted(set(ranks))
    assert "from 0 to 100" in check_file(create_feed({"id": "a", "popularity_rank": "250"}))["error"]


def test_units_sold_give_the_same_sales_ranks_in_a_partial_file(read_text):
    whole = read_text('sku,Units sold,popularity_rank\na,"1,200",\nb,3,\nc,0,\nd,n/a,\ne,0,7\n')
    assert [item.sales_rank for item in whole.items] == [83, 25_000, 100_000, None, 7]
    (patch,) = read_text("sku,Units sold\nb,3\n").create_patches()
    assert patch.values == {"sales_rank": 25_000}


@pytest.mark.parametrize(
    ("column", "source"), [("brand", "brand sizes"), ("review_count", "review counts"), ("units_sold", None)]
)
def test_large_catalog_without_sales_data_gets_a_warning(check_file, column, source):
    report = check_file(f"item_id,title,{column}\n" + "".join(f"{index},Cap,5\n" for index in range(20_001)))
    assert re.findall(r"guessed from ([a-z ]+)", report["warnings"]) == ([source] if source else [])
