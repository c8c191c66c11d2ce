import csv
import gzip
import io
from contextlib import suppress

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.validation import validate_item
from splitrank.tables.delimited import MAX_LINE_CHARACTERS

PLAIN = 'item_id,title,category,brand,price\n007,"Rain jacket, blue",Apparel > Jackets,Nörd,129.99\nNA,,,,\n'
PLAIN_ITEMS = [
    CatalogItem("007", "Rain jacket, blue", "Apparel > Jackets", "Nörd", "129.99"),
    CatalogItem("NA"),
]


def test_database_nulls_are_empty_cells(read_text):
    assert read_text(PLAIN.replace("NA,,,,", "NA,NULL,\\N,NULL,NULL")).items == PLAIN_ITEMS


@pytest.mark.parametrize(
    "content",
    [
        PLAIN,
        "\N{BYTE ORDER MARK}" + PLAIN.replace("\n", "\r\n"),
        PLAIN.replace("\n", "\r"),
        "```csv\n" + PLAIN + "Total,,,,129.99\n```\n",
        "Products, spring export\n\n" + PLAIN + ",,,,\n  \n",
        PLAIN.replace("NA,,,,", "item_id,title,category,brand,price\nNA"),
        "sep=;\nItem ID;TITLE;Category;Brand;Price;\n"
        "007;Rain jacket, blue;Apparel>Jackets;Nörd;129,99;\nNA;;;;;\n",
        "SKU\tProduct name\tCategories\tVendor\tUnit price\n"
        "007\tRain jacket, blue\tApparel > Jackets\tNörd\t$129.99\nNA\n",
        "price | id | name | category | manufacturer\n"
        '129.99 | 007 | "Rain\n jacket, blue"| Apparel > Jackets | Nörd\n|NA',
    ],
    ids=["plain", "windows", "mac", "totals", "title", "repeated_header", "semicolons", "tabs", "bars"],
)
def test_spreadsheet_spellings_give_the_same_items(read_text, content):
    assert read_text(content).items == PLAIN_ITEMS


def test_product_named_total_is_kept(read_text):
    assert read_text("item_id,title\ntotal,Total Care shampoo\n").items[0].item_id == "total"


def test_gzip_and_a_named_encoding(read_text):
    assert read_text(gzip.compress(PLAIN.encode()), "catalog.csv.gz").items == PLAIN_ITEMS
    assert read_text(PLAIN.encode("cp1252"), encoding="cp1252").items == PLAIN_ITEMS
    assert read_text(PLAIN.encode("utf-16")).items == PLAIN_ITEMS


def test_equal_duplicate_rows_are_one_item(read_text):
    assert read_text("item_id,price\na,1\nb,2\na,1\n").items == [
        CatalogItem("a", price="1"),
        CatalogItem("b", price="2"),
    ]


def test_subcategory_extends_the_category(read_text):
    catalog = read_text("id,Category,Sub-Category\na,Furniture,Chairs\nb,Furniture,\nc,,Lamps\n")
    assert [item.category for item in catalog.items] == ["Furniture > Chairs", "Furniture", "Lamps"]


def test_optional_columns(read_text):
    (item,) = read_text(
        'item_id,image,sales_rank,vector,regions\na,https://x.test/a.jpg,"1,204","[0.5, -2]",us;de'
    ).items
    expected_vector = np.array([0.5, -2], "<f4").tobytes()
    assert item == CatalogItem(
        "a", image="https://x.test/a.jpg", sales_rank=1204, vector=expected_vector, regions=("US", "DE")
    )


@pytest.mark.parametrize("text", ["0.5 -2", "0.5,-2", "0.5;-2", "0,5;-2,0", "0,5 -2", "(5e-1, -2.0)"])
def test_vector_spellings(read_text, text):
    assert read_text(f'id,vector\na,"{text}"').items[0].vector == np.array([0.5, -2], "<f4").tobytes()


def test_columns_are_mapped_or_ignored_by_option(read_text):
    content = "Réf,id,Libellé,status\nr-1,9,Veste,new\n"
    catalog = read_text(content, columns={"item_id": "réf", "title": "Libellé", "published": ""})
    assert catalog.items == [CatalogItem("r-1", "Veste")]
    assert catalog.ignored_columns == ["id", "status"]


def test_rows_of_one_product_with_distinct_skus_fold(read_text):
    catalog = read_text(
        "product_id,sku,name,price,stock,active\n"
        "1,1-S,Tee,9,0,yes\n1,1-M,Tee,12,3,yes\n2,2-S,Cap,5,0,yes\n1,1-L,Tee,11,1,yes\n3,3-S,Bag,5,9,no\n"
    )
    assert catalog.items == [CatalogItem("1", "Tee", price="11", skus=("1-L", "1-M", "1-S"))]
    assert catalog.exclusions == {"2": "out_of_stock", "3": "unpublished"}


def test_product_is_visible_wherever_an_available_variant_is(read_text):
    content = "id,parent_id,regions,stock\na1,a,US,1\na2,a,DE,1\na3,a,FR,0\nb1,b,US,1\nb2,b,,1\nc,0,JP,1\n"
    items = read_text(content).items
    assert {
        region: [item.item_id for item in items if item.resolve_offer(region).available]
        for region in ("US", "DE", "FR", "JP")
    } == {"US": ["a", "b"], "DE": ["a", "b"], "FR": ["b"], "JP": ["b", "c"]}


@pytest.mark.parametrize(
    ("content", "options", "message"),
    [
        ("", {}, "the file is empty"),
        ("item_id,title\n", {}, "no products"),
        ("code,label\n1,a\n", {}, "--column item_id=NAME.*'code,label'"),
        ('item_id,title\na,"two\nlines"\nb,x\na,y\n', {}, "line 5: item_id 'a' is already on line 2"),
        ("item_id,title\na,x\n ,y\n", {}, "line 3: item_id is empty"),
        ("item_id,title\na,Jacket, blue\n", {}, "line 2: expected 2 fields, got 3"),
        (
            "item_id,price,regions\n" + "".join(f"{index},19,US\n" for index in range(20)) + "b,3",
            {},
            "line 22: the file ends after 2 of 3 fields",
        ),
        ('item_id,title\na,"Jacket\nb,Cap\n', {}, "line 2: invalid quoting"),
        ("item_id,price\na,1\nb,call us\n", {}, "line 3: price 'call us'"),
        ("item_id,price,Price\na,1,2\n", {}, "line 1: more than one column is named 'price'"),
        ("item_id,sales_rank\na,0\n", {}, r"line 2: sales_rank must be in \[1,"),
        ("item_id,sales_rank\na,1.5\n", {}, "line 2: sales_rank must be a positive integer"),
        ("item_id,vector\na,1 2\nb,1 2 3\n", {}, "line 3: vector must have 2 values"),
        ("item_id,vector\na,1 nan\n", {}, "line 2: vector must hold finite"),
        ("item_id,vector\na,1 1e99\n", {}, "line 2: vector must hold finite"),
        ("item_id,regions\na,NORTH-AMERICA\n", {}, "line 2: a region must have 1 to 11 bytes"),
        ("item_id,status\na,refurbished\n", {}, "line 2: published must be .*--column published="),
        ("item_id\n4.00638E+12\n", {}, "line 2: .*rounded by a spreadsheet"),
        ("item_id,title\na," + "x" * 501, {}, "line 2: title must have at most 500 characters"),
        ("item_id\n" + "x" * (MAX_LINE_CHARACTERS + 1), {}, "line 2: a line has at most"),
        (PLAIN.encode("cp1252"), {}, "not utf-8 text.*--encoding"),
        (PLAIN, {"encoding": "klingon"}, "encoding must name a text encoding"),
        (PLAIN, {"columns": {"colour": "title"}}, "the fields are item_id"),
        (PLAIN, {"columns": {"title": "Name"}}, "no such column"),
        (PLAIN, {"columns": {"item_id": ""}}, "no column identifies"),
        (gzip.compress(PLAIN.encode(), mtime=0)[:-9], {"name": "catalog.csv.gz"}, "cannot read the file"),
    ],
    ids=lambda value: value[:30] if isinstance(value, str) else "",
)
def test_bad_catalog_names_the_line_and_the_cause(read_text, content, options, message):
    with pytest.raises(CatalogError, match=rf"catalog\.csv.*{message}"):
        read_text(content, **options)


def test_missing_file(tmp_path):
    with pytest.raises(CatalogError, match="No such file"):
        read_catalog(tmp_path / "absent.csv")


def test_validate_item_normalizes_text_and_keeps_markup_as_text():
    item = CatalogItem(" a ", "<b>Tee</b>\n\x00=1+1", "Men>  Tops >", price="5.0", regions=("us", "US"))
    assert validate_item(item) == CatalogItem(
        "a", "<b>Tee</b> =1+1", "Men > Tops", price="5.0", regions=("US",)
    )


@pytest.mark.parametrize(
    "fields",
    [
        {"item_id": "\n"},
        {"price": "1,5"},
        {"price": "-1"},
        {"sales_rank": 0},
        {"vector": b"abc"},
        {"regions": ("",)},
    ],
)
def test_validate_item_refuses(fields):
    with pytest.raises(CatalogError, match=next(iter(fields)).rstrip("s")):
        validate_item(CatalogItem(**{"item_id": "a"} | fields))


@given(
    titles=st.lists(st.text(st.characters(codec="utf-8"), max_size=30), min_size=1, max_size=5),
    separator=st.sampled_from(",;\t|"),
)
def test_any_title_that_a_csv_writer_saves_is_read_back(tmp_path_factory, titles, separator):
    text = io.StringIO()
    rows = [("item_id", "title"), *((f"item-{index}", title) for index, title in enumerate(titles))]
    csv.writer(text, delimiter=separator).writerows(rows)
    path = tmp_path_factory.getbasetemp() / "round-trip.csv"
    path.write_bytes(text.getvalue().encode())
    assert read_catalog(path).items == [validate_item(CatalogItem(*row)) for row in rows[1:]]


HEADERS = [
    "id,item_group_id,title,price,sale_price,sale_price_effective_date,sales_rank,vector,regions,availability",
    "Handle,Title,Published,Status,Variant Price,Variant Inventory Qty,Variant Inventory Policy",
    "ID,Type,SKU,Name,Parent,Regular price,Sale price,Date sale price ends,Categories,In stock?",
    "handleId,fieldType,name,price,surcharge,discountValue,discountMode,inventory,ribbon,strikethroughPrice",
    "id,region,sku,price,compare_at_price,sale_price,sale_start,sale_end,availability,currency",
    "id,sku,price,offers.DE.price,offers.DE.sale_price,offers.DE.included,attributes.a,expiration_date,url",
]
CELLS = st.sampled_from(
    [
        "",
        "1",
        "a",
        "id:1",
        "variation",
        "Product",
        "Variant",
        "PERCENT",
        "2 EUR",
        "0",
        "1,299",
        "9.5",
        "2030-01-01",
        "0001-01-01T00:00+23:00",
        '"',
    ]
)


@given(
    header=st.sampled_from(HEADERS),
    rows=st.lists(
        st.lists(CELLS | st.text(st.characters(codec="utf-8"), max_size=4), max_size=10), max_size=4
    ),
)
def test_arbitrary_rows_give_valid_distinct_items_or_a_catalog_error(tmp_path_factory, header, rows):
    text = io.StringIO()
    csv.writer(text).writerows([header.split(","), *rows])
    path = tmp_path_factory.getbasetemp() / "fuzz.csv"
    path.write_bytes(text.getvalue().encode())
    items = []
    with suppress(CatalogError):
        items = read_catalog(path).items
    assert items == [validate_item(item) for item in items]
    assert len({item.item_id for item in items}) == len(items)
