"""Only a null object clears the offers or attributes of an update's product."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fixtures.catalog_files import StoredCatalog
from splitrank.catalog.readers.options import CatalogOptions
from splitrank.catalog.readers.partial_files import read_partial_catalog

STORED_ATTRIBUTES = {"color": "red", "rating": "4.5"}


def format_records(*records):
    return "".join(json.dumps(each) + "\n" for each in records)


@pytest.fixture
def catalog(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file(
        "id,title,price,rating,attributes.color,offers.DE.price\na,A,89,4.5,red,80\nb,B,9,4,x,8\n"
    )
    return catalog


def get_objects(item):
    return dict(item.attributes), {offer.region: offer.price for offer in item.offers}


@pytest.mark.parametrize("end_date", ["2099-01-01", None])
def test_keys_of_a_schema_org_offer_are_no_regions(catalog, end_date):
    offer = {"@type": "Offer", "price": "19.99", "priceCurrency": "USD", "priceValidUntil": end_date}
    content = format_records({"id": "a", "name": "A", "offers": offer})
    for apply_file in (catalog.update_file, catalog.import_file):
        apply_file(content, columns={"price": "offers.price", "currency": "offers.priceCurrency"})
        assert catalog.list_prices()["a"] == "19.99 USD"


@pytest.mark.parametrize(
    ("name", "value", "other_value"),
    [
        ("offers", [], []),
        ("offers", None, "2 for 1"),
        ("attributes", [], None),
        ("attributes", "", ""),
        ("attributes", [], [{"name": "Size"}]),
        ("attributes", None, [{"name": "Size"}]),
    ],
)
def test_column_that_holds_no_objects_clears_nothing(catalog, name, value, other_value):
    catalog.update_file(format_records({"id": "a", "price": 7, name: value}, {"id": "b", name: other_value}))
    assert (catalog["a"].price, get_objects(catalog["a"])) == ("7", (STORED_ATTRIBUTES, {"DE": "80"}))


def test_null_clears_beside_the_empty_list_that_php_writes_for_an_object(catalog):
    catalog.update_file(format_records({"id": "a", "offers": None}, {"id": "b", "price": 7, "offers": []}))
    assert (catalog.list_prices("DE")["a"], get_objects(catalog["b"])[1]) == ("89", {"DE": "8"})


def test_empty_parquet_list_beside_a_map_clears_nothing(catalog):
    columns = {
        "id": ["a"],
        "price": [7],
        "attributes": pa.array([[]], pa.list_(pa.string())),
        "labels": pa.array([[("x", "y")]], pa.map_(pa.string(), pa.string())),
    }
    pq.write_table(pa.table(columns), catalog.path)
    file = read_partial_catalog(catalog.path, CatalogOptions(), catalog._find_items, catalog.file_layout)
    catalog._apply_changes(file.create_patches(), [])
    assert (catalog["a"].price, dict(catalog["a"].attributes)) == ("7", STORED_ATTRIBUTES)


def test_value_of_another_key_outranks_a_null_object(catalog):
    content = format_records(
        {"id": "a", "rating": 4.8, "euros": 70, "attributes": None, "offers": None},
        {"id": "b", "attributes": {"color": "blue"}},
    )
    catalog.update_file(content, columns={"offers.DE.price": "euros"})
    assert get_objects(catalog["a"]) == ({"rating": "4.8"}, {"DE": "70"})
