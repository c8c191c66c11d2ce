"""JSON Lines and Parquet files, and standard input, give what the same table gives as CSV."""

import csv
import gzip
import io
import json
import os
import subprocess
import sys
import threading
from datetime import UTC, date, datetime
from decimal import Decimal
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fixtures.catalog_files import StoredCatalog
from fixtures.seeds import list_seeds
from fixtures.shop_model import draw_shop, write_file
from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.files import read_catalog
from splitrank.tables.events import EventOptions, read_views
from splitrank.tables.orders import OrderOptions, read_purchases


def write_json_lines(records):
    return "".join(json.dumps(each, default=str) + "\n" for each in records).encode()


def write_parquet(records, schema=None):
    names = dict.fromkeys(name for each in records for name in each)
    table = pa.table({name: [each.get(name) for each in records] for name in names}, schema=schema)
    pq.write_table(table, buffer := io.BytesIO(), row_group_size=2)
    return buffer.getvalue()


@pytest.fixture(params=[write_json_lines, write_parquet])
def write_records(request):
    return request.param


@pytest.fixture
def catalog(tmp_path):
    return StoredCatalog(tmp_path)


@pytest.mark.parametrize("catalog_format", ["csv", "csv_columns", "shopify", "woocommerce", "wix"])
def test_records_give_the_items_of_their_table(tmp_path, write_records, catalog_format):
    for seed in list_seeds(5):
        content = write_file(draw_shop(Random(seed), catalog_format), catalog_format)
        rows = [{k: v or None for k, v in each.items()} for each in csv.DictReader(io.StringIO(content))]
        expected, actual = StoredCatalog(tmp_path), StoredCatalog(tmp_path)
        expected.import_file(content)
        actual.import_file(write_records(rows))
        assert actual.entries == expected.entries, seed


def test_typed_and_nested_values(catalog, write_records):
    sale_end = datetime(2090, 1, 1, 12, tzinfo=UTC)
    records = [
        {"item_id": 1001, "title": "A", "price": 1.299, "available": True, "regions": ["DE", "US"]},
        {"item_id": 2, "title": "B", "price": 0.1 + 0.2, "vector": [0.5, -1.0], "attributes": {"size": "M"}},
        {"item_id": 3, "title": "C", "price": 9.5, "sale_price": 5.0, "sale_end": sale_end},
        {"item_id": 4, "title": "D", "price": 7.25, "offers": {"DE": {"price": 8.5, "currency": "EUR"}}},
        {"item_id": 5, "title": "E", "price": 3.5, "available": False, "expiration_date": date(2090, 1, 1)},
    ]
    catalog.import_file(write_records(records))
    prices = {key: float(text.split()[0]) for key, text in catalog.list_prices("DE").items()}
    assert prices == {"1001": 1.299, "2": 0.3, "3": 5, "4": 8.5}
    assert (catalog["1001"].regions, catalog["2"].attributes) == (("DE", "US"), (("size", "M"),))
    assert (len(catalog["2"].vector), catalog["3"].sale_end) == (8, sale_end.timestamp())
    assert catalog["5"].expiration_date == datetime(2090, 1, 2, tzinfo=UTC).timestamp()


@pytest.mark.parametrize(
    ("data_type", "value", "expected"),
    [
        (pa.float32(), 19.99, "19.99"),
        (pa.decimal128(38, 9), Decimal("19.9"), "19.90"),
        (pa.decimal128(38, 18), Decimal("1200"), "1200"),
        (pa.decimal128(10, 2), Decimal("20"), "20.00"),
        (pa.dictionary(pa.int8(), pa.string()), "19,90", "19.90"),
        (pa.float64(), float("nan"), ""),
    ],
)
def test_parquet_price(catalog, data_type, value, expected):
    schema = pa.schema([("item_id", pa.float64()), ("title", pa.binary()), ("price", data_type)])
    catalog.import_file(write_parquet([{"item_id": 7.0, "title": "Äpfel".encode(), "price": value}], schema))
    assert (catalog["7"].title, catalog["7"].price) == ("Äpfel", expected)


def test_parquet_map_has_the_keys_of_all_rows(catalog):
    offers = pa.map_(pa.string(), pa.struct([("price", pa.int32())]))
    schema = pa.schema([("id", pa.string()), ("title", pa.string()), ("offers", offers)])
    maps = [None, [], [("DE", {"price": 5})], [("FR", {"price": 6}), ("DE", {"price": 7})]]
    records = [{"id": str(index), "title": "A", "offers": each} for index, each in enumerate(maps)]
    catalog.import_file(write_parquet(records, schema))
    assert [[each.price for each in catalog[key].offers] for key in "0123"] == [[], [], ["5"], ["7", "6"]]


def test_update_in_json_lines_equals_the_same_upserts(tmp_path):
    choices = {
        "title": ["New"],
        "brand": [None, "Other"],
        "price": ["90", "130"],
        "sale_price": [None, "60"],
        "available": [False, True],
        "attributes": [{"badge": None}, {"size": "M"}, {}, None],
        "offers": [{"DE": {"price": "70"}}, {"DE": {"available": False}}, {"DE": None}, {}, None],
    }
    for seed in list_seeds(60):
        random, by_file, by_request = Random(seed), StoredCatalog(tmp_path), StoredCatalog(tmp_path)
        rows = "".join(f"{key},A,Acme,100 EUR,80,New,95\n" for key in "abc")
        for each in (by_file, by_request):
            each.import_file(
                "item_id,title,brand,price,sale_price,badge,offers.DE.price\n" + rows,
                currencies={"DE": "EUR"},
            )
        records = [
            {"item_id": key} | {name: random.choice(choices[name]) for name in random.sample([*choices], 2)}
            for key in "abc"
        ]
        by_file.update_file(write_json_lines(records).decode())
        by_request.send_request(upserts=records)
        assert by_file.entries == by_request.entries, seed


def test_import_in_json_lines_clears_a_key_that_only_other_records_have(catalog):
    catalog.import_file("id,title,brand\na,A,Acme\nb,B,Acme\n")
    catalog.import_file(
        write_json_lines([{"id": "a", "title": "A"}, {"id": "b", "title": "B", "brand": "X"}])
    )
    assert (catalog["a"].brand, catalog["b"].brand) == ("", "X")


@pytest.mark.parametrize(
    ("record", "cause"),
    [
        ({"id": "a", "title": "A", "categories": ["Coats", "Sale"]}, "'categories' holds lists"),
        ({"id": "a", "title": "A", "variants": [{"sku": "S", "price": 5}]}, "a row for each"),
        ({"id": 1e17, "title": "A"}, "rounded"),
        ({"key": "a", "title": "A"}, "lack an item_id column.*'key'"),
        ({"id": "a", "title": "A", "price": "1.299", "rating": 4.5}, "ambiguous"),
    ],
)
def test_record_that_would_be_misread_is_refused(catalog, write_records, record, cause):
    with pytest.raises(CatalogError, match=cause):
        catalog.import_file(write_records([record]))


def test_truncated_file_is_refused(catalog, write_records):
    content = write_records([{"id": "a", "title": "A"}, {"id": "b", "title": "B", "price": 125}])
    for length in range(len(content) - 12, len(content) - 1):
        with pytest.raises(CatalogError, match=r"truncated"):
            catalog.import_file(content[:length])


def test_missing_value_of_a_data_frame_is_empty(catalog, write_records):
    catalog.import_file(write_records([{"id": "a", "title": 'NaN "NaN" NaN', "price": float("nan")}]))
    assert (catalog["a"].title, catalog["a"].price) == ('NaN "NaN" NaN', "")


def test_json_array_is_refused_with_its_remedy(catalog):
    with pytest.raises(CatalogError, match="jq"):
        catalog.import_file(json.dumps([{"id": "a", "title": "A"}], indent=2))


def test_orders_and_views(tmp_path, write_records):
    times = [datetime(2026, 5, 1, 12, minute, tzinfo=UTC) for minute in (2, 1)]
    records = [
        {"user_id": 7, "item_id": key, "timestamp": time} for key, time in zip("ab", times, strict=True)
    ]
    (path := tmp_path / "rows").write_bytes(write_records(records))
    (csv_path := tmp_path / "rows.csv").write_text(
        "user_id,item_id,timestamp\n7,a,2026-05-01T12:02Z\n7,b,2026-05-01T12:01Z\n"
    )
    assert [*read_purchases(path, OrderOptions())] == [*read_purchases(csv_path, OrderOptions())]
    assert [*read_views(path, EventOptions())] == [*read_views(csv_path, EventOptions())]


@pytest.mark.parametrize(
    "content",
    [
        b"id,title\na,A\n",
        gzip.compress(write_json_lines([{"id": "a", "title": "A"}]), mtime=0),
        write_parquet([{"id": "a", "title": "A"}]),
        b"<rss><channel><item><id>a</id><title>A</title></item></channel></rss>",
    ],
    ids=["csv", "compressed json", "parquet", "xml"],
)
def test_standard_input(content):
    command = [sys.executable, "-m", "splitrank", "catalog", "check", "-", "--json"]
    output = json.loads(subprocess.run(command, input=content, capture_output=True, check=True).stdout)
    assert [(each["item_id"], each["title"]) for each in output["sample"]] == [("a", "A")]


def test_named_pipe(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    threading.Thread(target=path.write_text, args=["id,title\na,A\n"]).start()
    assert [item.title for item in read_catalog(path).items] == ["A"]


def test_servers_and_text_files_need_no_pyarrow():
    modules = "splitrank.gateway.worker, splitrank.admin.operator, splitrank.catalog.readers.files"
    subprocess.run(
        [sys.executable, "-c", f"import sys, {modules}; assert 'pyarrow' not in sys.modules"], check=True
    )
