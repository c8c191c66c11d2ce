"""A number, a time, a null, an absent key or a byte string keeps its meaning beside any other row."""

import json
import math
import struct
import subprocess
import sys
import uuid
from datetime import UTC, datetime
from decimal import Decimal
from random import Random
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fixtures.catalog import open_catalog
from fixtures.catalog_files import StoredCatalog
from fixtures.seeds import list_seeds
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers import split_tables
from splitrank.catalog.readers.file_imports import ImportChecks, read_import
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.readers.options import CatalogOptions
from splitrank.catalog.readers.partial_files import read_partial_catalog
from splitrank.runtime.workers import Workers
from splitrank.tables.delimited import TableError
from splitrank.tables.events import EventOptions, read_views
from splitrank.tables.orders import OrderOptions, read_purchases, read_revenues
from splitrank.tables.related_items import read_related_items
from splitrank.tables.rows import TableOptions

OFFERS_TYPE = pa.map_(pa.string(), pa.struct([("price", pa.string())]))


@pytest.fixture
def write_json_lines(tmp_path):
    def write_file(*records):
        (path := tmp_path / "rows.jsonl").write_text("".join(json.dumps(each) + "\n" for each in records))
        return path

    return write_file


@pytest.fixture
def write_parquet(tmp_path):
    def write_file(columns, **options):
        row_count = len(next(iter(columns.values())))
        names = [f"item-{index}" for index in range(row_count)]
        table = pa.table({"item_id": names, "title": names} | columns)
        pq.write_table(table, path := tmp_path / "rows.parquet", **options)
        return path

    return write_file


def read_items(path, **options):
    return read_catalog(path, CatalogOptions(**options)).items


def test_omitted_key_is_an_empty_cell_in_every_kind_of_file(write_json_lines):
    rows = [
        {"session_id": "s", "device": "d", "item_id": "a", "related_item_id": "b", "revenue": 2, "note": "x"},
        {"session_id": "t", "device": "e", "item_id": "b", "related_item_id": "a", "revenue": 3},
    ]
    path = write_json_lines(*rows)
    assert [*read_purchases(path, OrderOptions())] == [("order s", "a"), ("order t", "b")]
    assert [item_id for _, item_id in read_views(path, EventOptions())] == ["a", "b"]
    assert read_related_items(path, TableOptions()) == {"a": ["b"], "b": ["a"]}
    assert read_revenues(path, 0, math.inf, OrderOptions()).by_device == {"d": 2, "e": 3}


@pytest.mark.parametrize("block_bytes", [1, 1 << 23], ids=["split", "whole"])
async def test_import_clears_the_keys_that_have_lost_their_last_value(
    tmp_path, monkeypatch, write_json_lines, block_bytes
):
    monkeypatch.setattr(split_tables, "BLOCK_BYTES", block_bytes)
    plain = [{"item_id": key, "title": key, "price": "100"} for key in "ab"]
    optional_values = {
        "brand": "Acme",
        "sale_price": "60",
        "available": False,
        "expiration_date": "2090-01-01",
        "attributes": {"badge": "New"},
        "offers": {"DE": {"price": "90"}},
    }
    async with open_catalog(tmp_path, [CatalogItem("a", "a"), CatalogItem("b", "b")]) as catalog:

        async def import_records(*records):
            checks = ImportChecks(layout=await catalog.writer.get_file_layout(), allows_shrink=True)
            source = read_import(write_json_lines(*records), CatalogOptions(), checks, Workers(), print)
            await catalog.writer.import_items(source)
            await catalog.writer.set_file_layout(source.file_layout)
            return (await catalog.writer.find_items(["a"]))["a"]

        expected = await import_records(*plain)
        changed = await import_records(plain[0] | optional_values, plain[1])
        assert (changed.brand, changed.sale_price, len(changed.offers)) == ("Acme", "60", 1)
        assert await import_records(*({"item_id": key} for key in "ab")) == changed  # It has no titles.
        assert await import_records(*plain) == expected


def test_import_of_a_price_ends_a_sale_of_any_origin_but_keeps_the_stock(tmp_path, write_json_lines):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("id,title,price,sale_price,available\na,A,100,60,yes\nb,B,5,,no\n")
    catalog.import_file(write_json_lines({"id": "a", "price": 100}, {"id": "b", "price": 5}).read_text())
    assert catalog.list_prices() == {"a": "100"}


@pytest.mark.parametrize("seed", list_seeds(20))
def test_number_keeps_its_value_beside_any_text_and_option(write_json_lines, write_parquet, seed):
    random = Random(seed)
    scale = random.choice([0, 1, 2, 3, 3, 3, 4])
    amounts = [Decimal(random.choice([1000, random.randrange(1, 10**5)])).scaleb(-scale) for _ in range(3)]
    currency, separator = random.choice(["JPY", "USD", "KWD"]), random.choice([None, ".", ","])
    records = [
        {"id": str(index), "title": "A", "price": float(each), "currency": currency}
        for index, each in enumerate(amounts)
    ]
    text_record = {"id": "text", "title": "A", "price": f"12{separator or ','}50", "currency": currency}
    column = pa.array(amounts, pa.decimal128(12, scale))
    for path in (
        write_json_lines(*records, text_record),
        write_parquet({"price": column, "currency": [currency] * 3}),
    ):
        items = read_items(path, decimal_separator=separator)
        assert [Decimal(item.price) for item in items[:3]] == amounts
    path = write_parquet({"device": [*"abc"], "revenue": column, "currency": [currency] * 3})
    revenues = read_revenues(path, 0, math.inf, OrderOptions(decimal_separator=separator))
    assert [*revenues.by_device.values()] == [*map(float, amounts)]


def test_number_does_not_decide_how_a_text_is_read(write_json_lines):
    path = write_json_lines({"id": "a", "price": 12.5}, {"id": "b", "price": "1.299"})
    with pytest.raises(CatalogError, match=r"line 2: price '1\.299' is ambiguous"):
        read_items(path)


def test_decimal_count_has_no_thousands_separator(write_parquet):
    def read_rank(text):
        return read_items(write_parquet({"sales_rank": pa.array([Decimal(text)], pa.decimal128(9, 3))}))

    assert read_rank("5.000")[0].sales_rank == 5
    with pytest.raises(CatalogError, match=r"line 1: sales_rank must be a positive integer, got '1\.299'"):
        read_rank("1.299")


@pytest.mark.parametrize("year", [2090, 9999])
def test_int96_timestamp_is_an_instant(write_parquet, year):
    start = datetime(year, 12, 30, 12, tzinfo=UTC)
    columns = {"price": [9.0], "sale_price": [5.0], "sale_start": [start]}
    expected = read_items(write_parquet(columns))
    path = write_parquet(columns, use_deprecated_int96_timestamps=True, store_schema=False)
    assert read_items(path, time_zone=ZoneInfo("Asia/Tokyo")) == expected


@pytest.mark.parametrize(
    "column",
    [
        pa.array([2**31 - 1], pa.date32()),
        pa.array([2**63 - 1], pa.timestamp("ms", "UTC")),
        pa.array([2**63 - 1], pa.timestamp("us")),
    ],
    ids=lambda column: str(column.type),
)
def test_infinite_end_is_no_end(write_parquet, column):
    (item,) = read_items(write_parquet({"price": [9.0], "sale_price": [5.0], "sale_end": column}))
    assert (item.sale_price, item.sale_end) == ("5", None)


@pytest.mark.parametrize(
    "column",
    [
        pa.array([1], pa.time64("ns")),
        pa.array([1], pa.duration("ns")),
        pa.array([2**31 - 1], pa.date32()),
        pa.array([[2**31 - 1]], pa.list_(pa.date32())),
        pa.array([b"\xff"]),
        pa.array([[(b"\xff", 1)]], pa.map_(pa.binary(), pa.int8())),
        pa.FixedShapeTensorArray.from_numpy_ndarray(np.ones((1, 2, 2))),
    ],
    ids=lambda column: str(column.type),
)
def test_unused_column_refuses_no_file(write_parquet, column):
    path = write_parquet({"note": column, "user_id": ["ann"]})
    assert [item.title for item in read_items(path)] == ["item-0"]
    assert [*read_purchases(path, OrderOptions())] == [("user ann", "item-0")]


def test_bytes_that_are_not_text_are_refused_with_their_line_and_column(write_parquet):
    path = write_parquet({"item_id": [b"a", b"\xfe\xff"], "user_id": [1, 2]})
    with pytest.raises(CatalogError, match=r"line 2: .* column 'item_id'"):
        read_items(path)
    with pytest.raises(TableError, match=r"line 2: .* column 'item_id'"):
        read_purchases(path, OrderOptions())


def test_extension_types_and_lists_of_bytes(write_parquet):
    identifier, vector = uuid.UUID(int=2**127), np.arange(1, 5, dtype="<f4")
    columns = {
        "item_id": pa.array([identifier.bytes], pa.uuid()),
        "vector": pa.FixedShapeTensorArray.from_numpy_ndarray(vector.reshape(1, 4)),
        "regions": [[b"DE"]],
    }
    (item,) = read_items(write_parquet(columns))
    assert (item.item_id, item.vector, item.regions) == (str(identifier), vector.tobytes(), ("DE",))


def test_page_that_fails_its_checksum_refuses_the_file(write_parquet):
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    path = write_parquet({"price": [100.0]}, write_page_checksum=True, **options)
    path.write_bytes(path.read_bytes().replace(struct.pack("<d", 100.0), struct.pack("<d", 1.5)))
    with pytest.raises(CatalogError, match="corrupt"):
        read_items(path)


@pytest.mark.parametrize("other_offers", [None, [], [("FR", {"price": "9"})], [("DE", None)]])
@pytest.mark.parametrize(
    ("offers", "expected"),
    [
        ([("DE", {"price": "79"})], {"DE": "79", "FR": "70"}),
        ([("DE", None)], {"FR": "70"}),
        ([], {"DE": "80", "FR": "70"}),
        (None, {}),
    ],
)
def test_map_in_an_update_states_only_its_own_keys(tmp_path, write_parquet, offers, expected, other_offers):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("id,title,price,offers.DE.price,offers.FR.price\nitem-0,A,89,80,70\nitem-1,B,9,8,7\n")
    path = write_parquet({"offers": pa.array([offers, other_offers], OFFERS_TYPE)})
    file = read_partial_catalog(path, CatalogOptions(), catalog._find_items, catalog.file_layout)
    catalog._apply_changes(file.create_patches(), [])
    assert {offer.region: offer.price for offer in catalog["item-0"].offers} == expected
    assert file.ignored_columns == []


@pytest.mark.parametrize("offers", [None, {"DE": None}])
def test_update_may_state_nothing_but_a_null_offer(tmp_path, offers):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("id,title,price,offers.DE.price\na,A,89,80\n")
    catalog.update_file(json.dumps({"item_id": "a", "offers": offers}))
    assert (catalog.list_prices("DE"), catalog.warnings) == ({"a": "89"}, [])


def test_shopify_bulk_export_is_refused(write_json_lines):
    path = write_json_lines({"id": "p", "title": "Cap"}, {"id": "image", "__parentId": "p"})
    with pytest.raises(CatalogError, match="Shopify bulk export"):
        read_items(path)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("id,title,available\na,A,no\n", "at least 1 item"),
        ("id,title,vector,embedding_version\na,A,1 2,old\nb,B,2 1,new\n", "embedding_version must be"),
    ],
)
def test_check_refuses_what_an_import_refuses(text, cause):
    command = [sys.executable, "-m", "splitrank", "catalog", "check", "-"]
    result = subprocess.run(command, input=text, capture_output=True, text=True, check=False)
    assert (result.returncode, cause in " ".join(result.stderr.split())) == (1, True), result.stderr


def test_rounding_residue_of_a_zero_is_no_sale(write_json_lines):
    path = write_json_lines({"id": "a", "title": "A", "price": 19.99, "sale_price": 1.7763568394002505e-15})
    assert [(item.price, item.sale_price) for item in read_items(path)] == [("19.99", "")]


def test_warning_quotes_a_number_as_the_file_has_it(write_json_lines):
    path = write_json_lines({"id": "a", "title": "A", "price": -1.5, "stock": 0, "units_sold": 12.5})
    price_warning, count_warning = read_catalog(path).list_warnings(is_partial=False)
    assert "'-1.5' on line 1" in price_warning
    assert "'12.5' on line 1" in count_warning
