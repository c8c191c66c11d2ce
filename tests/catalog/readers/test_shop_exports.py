import json

import pytest
from typer.testing import CliRunner

from fixtures.datasets import get_dataset_path
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers.files import read_catalog
from splitrank.cli.main import app

EARLIER_SHOPIFY_HEADER = (
    "Handle,Title,Body (HTML),Vendor,Product Category,Type,Published,Status,Option1 Value,"
    "Variant Inventory Tracker,Variant Inventory Qty,Variant Inventory Policy,Variant Price,Image Src\n"
)
CURRENT_SHOPIFY_HEADER = (
    "URL handle,Title,Description,Vendor,Product category,Type,Published on online store,Status,"
    "Option1 value,Inventory tracker,Inventory quantity,Continue selling when out of stock,Price,"
    "Product image URL\n"
)
SHOPIFY_ROWS = """\
jacket,Rain jacket,"<p>Dry,
light</p>",Nord,Apparel > Jackets,Shell,TRUE,active,S,shopify,0,deny,89.00,https://x.test/1.jpg
jacket,,,,,,,,M,shopify,4,deny,109.00,https://x.test/2.jpg
jacket,,,,,,,,L,shopify,2,deny,99.00,
jacket,,,,,,,,,,,,,https://x.test/3.jpg
untracked,Mug,,,Uncategorized,Mugs,true,active,Default Title,,0,deny,9.50,
backordered,Cap,,,,,true,active,Default Title,shopify,-3,continue,12.00,
sold-out,Boot,,,,,true,active,40,shopify,0,deny,70.00,
sold-out,,,,,,,,41,shopify,'-1,deny,70.00,
sold-out,,,,,,,,,,,,,https://x.test/4.jpg
offline,Bag,,,,,FALSE,active,S,,,deny,5.00,
offline,,,,,,,,M,,,deny,5.00,
draft,Hat,,,,,true,draft,S,,,deny,5.00,
unlisted,Sock,,,,,true,unlisted,S,,,deny,5.00,
"""


@pytest.mark.parametrize(
    "header", [EARLIER_SHOPIFY_HEADER, CURRENT_SHOPIFY_HEADER], ids=["earlier", "current"]
)
def test_shopify(read_text, header):
    catalog = read_text(header + SHOPIFY_ROWS)
    assert catalog.format == "shopify"
    assert catalog.items == [
        CatalogItem("jacket", "Rain jacket", "Apparel > Jackets", "Nord", "99.00", "https://x.test/1.jpg"),
        CatalogItem("untracked", "Mug", "Mugs", price="9.50"),
        CatalogItem("backordered", "Cap", price="12.00"),
    ]
    assert catalog.exclusions == {
        "sold-out": "out_of_stock",
        "offline": "unpublished",
        "draft": "unpublished",
        "unlisted": "hidden",
    }


def test_shopify_export_without_one_of_the_inventory_columns(read_text):
    assert read_text("Handle,Variant Price,Variant Inventory Tracker\na,5,shopify\n").excluded_count == 0
    assert read_text("Handle,Variant Price,Variant Inventory Qty\na,5,0\n").excluded_count == 1


WOOCOMMERCE = r"""ID,Type,SKU,Name,Published,Visibility in catalog,Date sale price starts,Date sale price ends,In stock?,Sale price,Regular price,Categories,Images,Parent,Brands,Attribute 1 name,Attribute 1 value(s)
11,variation,tee-s,Tee - S,1,visible,,,1,,"22,50",,,tee,,,
10,variable,tee,Tee,1,visible,,,1,,,"Clothing, Clothing > Tops\, Tees &amp; More","https://x.test/a,1.jpg, https://x.test/b.jpg",,"Nord, Other",,
12,"variation, virtual",,Tee - M,1,visible,,,0,,5,,,id:10,,,
13,variation,,Tee - L,0,visible,,,1,,6,,,id:10,,,
20,simple,,'-50% mug,1,catalog,2001-01-01 0:00:00,2999-01-01,backorder,4,8,Uncategorized,,,,Brand,Clay
21.0,simple,,Cap,1,visible,,2001-01-01,1,4,8,,,,,,
30,simple,,Draft,'-1,visible,,,1,,8,,,,,,
31,simple,,Hidden,1,hidden,,,1,,8,,,,,,
32,simple,,Sold out,1,visible,,,0,,8,,,,,,
33,variable,boot,Boot,1,visible,,,1,,,,,,,,
34,variation,,Boot - 40,1,visible,,,0,,8,,,boot,,,
40,variation,,Orphan,1,visible,,,1,,8,,,id:99,,,
"""  # noqa: E501


def test_woocommerce(read_text):
    catalog = read_text(WOOCOMMERCE)
    assert catalog.format == "woocommerce"
    assert catalog.items == [
        CatalogItem(
            "10",
            "Tee",
            "Clothing > Tops, Tees & More",
            "Nord",
            "22.50",
            "https://x.test/a,1.jpg",
            skus=("tee", "tee-s"),
        ),
        CatalogItem("20", "-50% mug", brand="Clay", price="8", sale_price="4", sale_start=978307200),
        CatalogItem("21", "Cap", price="8", sale_price="4", sale_end=978393600),
    ]
    assert catalog.exclusions == {
        "30": "unpublished",
        "31": "hidden",
        "32": "out_of_stock",
        "33": "out_of_stock",
        "variation of id:99": "parent_missing",
    }


def test_woocommerce_refuses_a_repeated_product(read_text):
    with pytest.raises(CatalogError, match="line 14: item_id '21' is already on line 7"):
        read_text(WOOCOMMERCE + "21,simple,,Cap\n")


MERCHANT_ITEMS = [
    CatalogItem(
        "jacket",
        '"Storm" jacket & hood',
        "Men > Jackets",
        "Nord",
        "99.00",
        "https://x.test/1.jpg",
        currency="USD",
        sale_price="79.00",
        skus=("j-m", "j-s"),
    ),
    CatalogItem(
        "tv",
        '22" TV',
        "Electronics",
        price="1299.00",
        currency="USD",
        sale_price="999.00",
        sale_start=983009220,
        sale_end=983401620,
    ),
]
MERCHANT_TSV = (
    "id\ttitle\timage link\tavailability\tprice\tsale price\tsale_price_effective_date\titem group id\t"
    "product_type\tgoogle_product_category\tbrand\n"
    'j-s\t"Storm" jacket & hood\thttps://x.test/1.jpg\tin_stock\t99.00 USD\t79.00 USD\t\t'
    "jacket\tMen > Jackets\t5598\tNord\n"
    "j-m\tJacket M\t\tout of stock\t49.00 USD\t\t\tjacket\t\t\t\n"
    'tv\t22" TV\t\tpreorder\t1299.00 USD\t999.00 USD\t'
    "2001-02-24T11:07+0100/2001-02-28T23:07Z\t\t\tElectronics\t\n"
    "gone\tBoot\t\tout_of_stock\t5.00 USD\t\t\t\t\t\t\n"
)
MERCHANT_ENTRIES = """
<{0}><g:id>j-s</g:id><title>"Storm" jacket &amp; hood</title><g:item_group_id>jacket</g:item_group_id>
  <g:shipping><g:price>4.00 USD</g:price></g:shipping><g:price>99.00 USD</g:price>
  <g:sale_price>79.00 USD</g:sale_price><g:image_link>https://x.test/1.jpg</g:image_link><g:brand>Nord</g:brand>
  <g:product_type>Men &gt; Jackets</g:product_type><g:product_type>Sale</g:product_type></{0}>
<{0}><g:id>j-m</g:id><g:item_group_id>jacket</g:item_group_id><g:availability>out of stock</g:availability>
</{0}><{0}><id>urn:uuid:1</id><g:id>
  tv
  </g:id><g:title><![CDATA[22" TV]]></g:title><g:price>1.299,00 USD</g:price><category>News</category>
  <g:sale_price>999.00 USD</g:sale_price>
  <g:sale_price_effective_date>2001-02-24T11:07+0100/2001-02-28T23:07Z</g:sale_price_effective_date>
  <g:google_product_category>Electronics</g:google_product_category></{0}>
<{0}><g:id>gone</g:id><g:availability>out_of_stock</g:availability></{0}>
"""
NAMESPACE = 'xmlns:g="http://base.google.com/ns/1.0"'
RSS = f"<rss {NAMESPACE}><channel><title>Shop</title>{MERCHANT_ENTRIES.format('item')}</channel></rss>"
ATOM = f'<feed xmlns="http://www.w3.org/2005/Atom" {NAMESPACE}>{MERCHANT_ENTRIES.format("entry")}</feed>'


@pytest.mark.parametrize(
    ("content", "expected_format"),
    [
        (MERCHANT_TSV, "merchant_tsv"),
        (RSS, "merchant_xml"),
        (ATOM, "merchant_xml"),
        (('<?xml version="1.0" encoding="UTF-16"?>' + RSS).encode("utf-16"), "merchant_xml"),
    ],
    ids=["tsv", "rss", "atom", "utf16"],
)
def test_google_merchant(read_text, content, expected_format):
    catalog = read_text(content, "feed.txt")
    assert (catalog.format, catalog.items) == (expected_format, MERCHANT_ITEMS)
    assert catalog.exclusions == {"gone": "out_of_stock"}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ('<!DOCTYPE rss [<!ENTITY a "aaaa"><!ENTITY b "&a;&a;">]><rss>&b;</rss>', "entity declarations"),
        ('<!DOCTYPE rss [<!ENTITY a SYSTEM "other.txt">]><rss>&a;</rss>', "entity declarations"),
        ("<a>" * 1000, "nest at most 32 deep"),
        ('<rss a="' + "x" * (5 << 20), "a tag has at most"),
        (RSS[:-200], "line 11: invalid XML"),
        (RSS.replace("<g:id>gone</g:id>", ""), "line 13: item_id is empty"),
        ('<?xml version="1.0" encoding="Shift_JIS"?><rss/>', "unsupported XML encoding"),
        ("<html><body>Sign in</body></html>", "no products"),
    ],
    ids=["expansion", "external", "depth", "tag_size", "truncated", "no_id", "encoding", "html"],
)
def test_bad_feed_is_refused(read_text, content, message):
    with pytest.raises(CatalogError, match=message):
        read_text(content, "feed.xml")


@pytest.mark.parametrize(
    ("name", "item_count", "excluded_count"),
    [
        ("shopify_fashion.csv", 996, 1),
        ("shopify_apparel.csv", 20, 0),
        ("woocommerce_sample.csv", 17, 1),
        ("google_merchant_example.xml", 5, 0),  # Two of its six entries are variants of one dress.
    ],
)
def test_real_exports(name, item_count, excluded_count):
    catalog = read_catalog(get_dataset_path(f"catalogs/{name}"))
    assert (len(catalog.items), catalog.excluded_count) == (item_count, excluded_count)


def test_check_command_reports_counts_and_a_sample_and_writes_nothing(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    path = tmp_path / "export.csv"
    path.write_bytes("Code;Name;Price;Stock\nä1;[bold]Tee;1.299;2\nä2;Cap;5;0\n".encode("cp1252"))
    arguments = ["catalog", "check", str(path), "--column", "item_id=Code", "--decimal-separator", ","]
    report = json.loads(CliRunner().invoke(app, [*arguments, "--encoding", "cp1252", "--json"]).stdout)
    assert (report["item_count"], report["excluded_count"]) == (1, 1)
    assert report["exclusion_counts"] == {"out_of_stock": 1}
    assert [(item["item_id"], item["price"]) for item in report["sample"]] == [("ä1", "1299")]
    assert "[bold]Tee" in CliRunner().invoke(app, [*arguments, "--encoding", "cp1252"]).stdout
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize(
    "header",
    [
        "ID,Typ,Artikelnummer,Name,Veröffentlicht,Sichtbarkeit im Katalog,Vorrätig?,Regulärer Preis,"
        "Kategorien,Übergeordnetes Produkt",
        "ID,Type,UGS,Nom,Publié,Visibilité dans le catalogue,En stock ?,Tarif régulier,Catégories,Parent",
        "ID,Tipo,SKU,Nombre,Publicado,Visibilidad en el catálogo,¿En inventario?,Precio normal,Categorías,"
        "Superior",
    ],
    ids=["german", "french", "spanish"],
)
def test_woocommerce_with_a_translated_header(read_text, header):
    rows = [
        "1,variable,coat,Coat,1,visible,1,,Coats,",
        '2,variation,,Coat - S,1,visible,1,"12,50",,coat',
        "3,simple,,Draft,-1,visible,1,3,,",
        "4,simple,,Hidden,1,hidden,1,3,,",
        "5,simple,,Sold out,1,visible,0,3,,",
    ]
    catalog = read_text("\n".join([header, *rows]))
    assert catalog.items == [CatalogItem("1", "Coat", "Coats", price="12.50", skus=("coat",))]
    assert catalog.exclusions == {"3": "unpublished", "4": "hidden", "5": "out_of_stock"}


def test_atom_publication_date_is_not_the_published_flag(read_text):
    feed = '<feed xmlns="http://www.w3.org/2005/Atom"><entry><id>a</id><published>2026-01-02T03:04:05Z</published>'
    assert read_text(feed + "<title>A</title></entry></feed>").items == [CatalogItem("a", "A")]
