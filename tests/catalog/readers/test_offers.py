"""Sales, currencies, URLs, attributes and regional offers, and the stored values that a file replaces."""

from datetime import datetime
from zoneinfo import ZoneInfo

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem, Offer
from splitrank.catalog.patches import describe_item
from splitrank.catalog.products.upserts import patch_product
from splitrank.catalog.readers.files import read_catalog


@pytest.fixture
def read_items(read_text):
    def read(content, **options):
        """Also check that an import stores every value that the file's items have."""
        catalog = read_text(content, **options)
        items = catalog.items + catalog.unavailable_items
        for item in items:
            stored = patch_product(CatalogItem(item.item_id), catalog.create_import_patch(item, None), 0)
            assert describe_item(stored) == describe_item(item)
        return items

    return read


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("2030-07-31", "2030-07-31T22:00Z"),
        ("2030-03-31", "2030-03-31T22:00Z"),  # A day of 23 hours.
        ("2030-01-31 9:00:00", "2030-01-31T08:00Z"),
        ("2030-01-02T09:00-0800", "2030-01-02T17:00Z"),
        ("2030/01/02 09:00 UTC", "2030-01-02T09:00Z"),
        ("2 Jan 2030 09:00 GMT+3", "2030-01-02T06:00Z"),
        ("02.01.2030", "2030-01-02T23:00Z"),
        ("1/31/2030 9:00 PM", "2030-01-31T20:00Z"),
        ("31/01/2030", "2030-01-31T23:00Z"),
        ("1893456000", "2030-01-01T00:00Z"),
        ("9999-12-31", None),
        ("0000-00-00 00:00:00", None),
    ],
)
def test_sale_end_spellings(read_items, text, expected):
    (item,) = read_items(f"id,price,sale_price,sale_end\na,9,5,{text}", time_zone=ZoneInfo("Europe/Berlin"))
    assert (item.sale_price, item.sale_end) == (
        "5",
        expected and datetime.fromisoformat(expected).timestamp(),
    )


@pytest.mark.parametrize(
    "text", ["01/02/2030", "March 2030", "5 March", "2030-01-02 09:00 CST", "4748", "soon"]
)
def test_ambiguous_date_is_refused(read_text, text):
    with pytest.raises(CatalogError, match=r"line 2: sale_end .* ISO 8601"):
        read_text(f"id,price,sale_price,sale_end\na,9,5,{text}")


@pytest.mark.parametrize(
    ("content", "options", "expected"),
    [
        ("id,price\na,5 USD\nb,$6\nc,7", {}, ["USD", "", ""]),
        ("id,price\na,5 €\nb,6 usd", {}, ["EUR", "USD"]),
        ("id,price\na,$5", {}, [""]),
        ("id,price\na,$5\nb,6 EUR", {"currencies": {"": "CAD"}}, ["CAD", "EUR"]),
        ("id,price,currency\na,5 kr,sek\nb,6,€", {}, ["SEK", "EUR"]),
        ("id,Price (GBP)\na,5", {}, ["GBP"]),
    ],
)
def test_currency(read_items, content, options, expected):
    assert [item.currency for item in read_items(content, **options)] == expected


def test_regional_symbol_does_not_inherit_the_default_currency(read_text):
    with pytest.raises(CatalogError, match="--currency CA=CODE"):
        read_text("id,price,offers.CA.price\na,5 USD,$7")


def test_only_public_or_named_columns_become_attributes(read_items):
    content = "id,Rating,cost,margin,custom_label_0,attributes.fit,Farbe\na,4.5,3,0.4,low margin,slim,red"
    (item,) = read_items(content, columns={"attributes.color": "Farbe"})
    assert dict(item.attributes) == {"color": "red", "fit": "slim", "rating": "4.5"}
    assert read_items(content, columns={"attributes.rating": ""})[0].attributes == (("fit", "slim"),)


def test_atom_link_and_named_element(read_items):
    feed = """<feed xmlns="http://www.w3.org/2005/Atom" xmlns:g="http://base.google.com/ns/1.0"><entry>
        <link rel="edit" href="https://admin.test/a"/><link href="https://x.test/a"/><g:id>a</g:id>
        <g:cost_of_goods_sold>3 USD</g:cost_of_goods_sold><g:color>red</g:color></entry></feed>"""
    expected = CatalogItem("a", url="https://x.test/a", attributes=(("color", "red"),))
    assert read_items(feed, columns={"attributes.color": "g:color"}) == [expected]


def test_url_template_fills_missing_urls_and_escapes_the_identifier(read_items):
    items = read_items("id,url\na/b?,\nc,app://c", url_template="https://x.test/p/{item_id}")
    assert [item.url for item in items] == ["https://x.test/p/a%2Fb%3F", "app://c"]
    with pytest.raises(CatalogError, match="line 2: url must not have the scheme"):
        read_items("id,url\na,javascript:alert(1)")


def test_shopify_sale_and_markets_come_from_the_cheapest_available_variant(read_items):
    content = """\
Handle,Title,Variant Price,Variant Compare At Price,Variant Inventory Qty,Cost per item,Price / Canada,Included / Japan
lamp,Lamp,10,90,0,4,13,false
lamp,,20,25,1,4,29,
lamp,,22,22,1,4,27,
rug,Rug,30,15,0,4,,true
"""  # noqa: E501
    columns = {"offers.ca.price": "Price / Canada", "offers.JP.included": "Included / Japan"}
    offers = (Offer("CA", "27", "CAD"), Offer("JP", available=False))
    assert read_items(content, columns=columns, currencies={"": "USD", "CA": "CAD"}) == [
        CatalogItem(
            "lamp", "Lamp", price="25", currency="USD", sale_price="20", offers=offers, has_derived_sale=True
        ),
        CatalogItem("rug", "Rug", price="30", currency="USD", available=False),
    ]


@pytest.mark.parametrize(
    "content",
    [
        "id,title,region,price,sale_price,stock\na,A,de,8 EUR,7,3\na,A,,9 USD,,0\na,A,FR,,,0",
        "id,title,price,stock,offers.DE.price,offers.DE.sale_price,offers.DE.available,offers.FR.available\n"
        "a,A,9 USD,0,8 EUR,7,yes,no",
    ],
    ids=["rows", "columns"],
)
def test_regional_offers(read_items, content):
    offers = (Offer("DE", "8", "EUR", "7", available=True), Offer("FR", available=False))
    expected = CatalogItem("a", "A", price="9", currency="USD", available=False, offers=offers)
    assert read_items(content) == [expected]


def test_product_with_regional_rows_only_is_unavailable_elsewhere(read_items):
    (item,) = read_items("id,title,region,price\na,A,DE AT,8 EUR\na,A,US,9 USD")
    assert [item.resolve_offer(region).available for region in ("AT", "US", "JP")] == [True, True, False]


def test_region_of_origin_is_not_an_offer(read_items):
    assert read_items("id,title,region,price\na,Wine,Bordeaux,9") == [CatalogItem("a", "Wine", price="9")]


STORED_OFFERS = (Offer("DE", "8", "EUR"), Offer("FR", "7", "EUR"))
STORED_ITEM = CatalogItem(
    "a", "A", price="9", url="/a", currency="USD", sale_price="5", sale_end=99, offers=STORED_OFFERS
)


@pytest.mark.parametrize(
    ("content", "changes"),
    [
        ("id,price\na,10", {"price": "10"}),
        ("id,sale_price\na,6", {"sale_price": "6", "sale_end": None}),
        ("Handle,Variant Price\na,4", {"price": "4", "sale_price": "", "sale_end": None}),
        ("Handle,Variant Inventory Qty\na,0", {"available": False}),
        ("Type,SKU,Regular price,External URL\nsimple,a,10,", {"price": "10"}),
        ("id,badge\na,New", {"attributes": (("badge", "New"),)}),
        ("id,region_id,price\na,DE,6\nb,FR,1\nb,,2", {"offers": (Offer("DE", "6", "EUR"), STORED_OFFERS[1])}),
        ("id,region_id,price\na,,6\nb,FR,1", {"price": "6"}),
        ("id,offers.DE.price\na,6 CHF", {"offers": (Offer("DE", "6", "CHF"), STORED_OFFERS[1])}),
    ],
)
def test_partial_file_changes_only_what_it_states(read_text, content, changes):
    patch = read_text(content).create_patches()[0]
    assert patch_product(STORED_ITEM, patch, 100) == replace(STORED_ITEM, **changes)


OFFERS = st.tuples(st.integers(1, 4), st.booleans())


@given(
    st.lists(st.fixed_dictionaries({}, optional=dict.fromkeys(["", "DE", "US"], OFFERS)), max_size=4).filter(
        any
    )
)
def test_each_region_gets_its_cheapest_available_variant(tmp_path_factory, variants):
    path = tmp_path_factory.getbasetemp() / "regions.csv"
    rows = [
        f"a,{index},A,{region},{price},{is_available}"
        for index, offers in enumerate(variants)
        for region, (price, is_available) in offers.items()
    ]
    path.write_text("\n".join(["id,sku,title,region,price,available", *rows]))
    catalog = read_catalog(path)
    (item,) = catalog.items + catalog.unavailable_items
    for region in ("DE", "US", "JP"):
        offers = [variant.get(region, variant.get("", (0, False))) for variant in variants]
        expected_price = min((str(price) for price, is_available in offers if is_available), default=None)
        offer = item.resolve_offer(region)
        assert (offer.price if offer.available else None) == expected_price
