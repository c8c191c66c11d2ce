"""What a variant that a file adds inherits from its product."""

import copy
from random import Random

import pytest

from fixtures.catalog_files import StoredCatalog
from fixtures.seeds import list_seeds
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.rules import ChangeRules

HEADER = "id,variant_id,title,price,stock\n"
REGIONAL_HEADER = "id,variant_id,title,region,price,stock\n"


@pytest.fixture
def catalog(tmp_path):
    return StoredCatalog(tmp_path)


def draw_request(random, unix_time):
    sale = {"sale_price": str(random.randrange(20, 60)), "sale_end": random.choice([None, unix_time + 10])}
    price = {"price": str(random.randrange(60, 99)), "currency": "EUR"}
    offer = random.choice([sale, price, sale | price, {"sale_price": None}, {"available": False}, None])
    return random.choice([sale, {"sale_price": None}, *[{"offers": {"DE": offer}}] * 3])


@pytest.mark.parametrize("method_name", ["import_file", "update_file"])
def test_requests_give_the_same_tiles_before_and_after_a_variant_is_added(tmp_path, method_name):
    for seed in list_seeds(60):
        random, early = Random(seed), StoredCatalog(tmp_path)
        content = (
            HEADER + "a,S,A,70 USD,{0}\n" + random.choice(["", "a,M,A,70 USD,{0}\n", "a,M,A,80 USD,{0}\n"])
        )
        early.import_file(content.format(1))
        late, content = copy.deepcopy(early), content.format(0) + "a,L,A,90 USD,1\n"
        getattr(early, method_name)(content)
        for request in [draw_request(random, early.unix_time) for _ in range(3)]:
            early.send_upsert("a", **request)
            late.send_upsert("a", **request)
        getattr(late, method_name)(content)
        for region in ("", "DE"):
            for unix_time in (early.unix_time, early.unix_time + 10):
                assert late.list_prices(region, unix_time) == early.list_prices(region, unix_time), seed
        assert not getattr(late, method_name)(content).change_count, seed


@pytest.mark.parametrize("method_name", ["import_file", "update_file"])
def test_added_variant_lacks_the_sale_that_a_file_gave_another(catalog, method_name):
    catalog.import_file(f"{HEADER}a,S,A,70,0\n")
    catalog.send_upsert("a", sale_price="50")
    getattr(catalog, method_name)("id,variant_id,title,price,sale_price\na,S,A,70,30\n")
    catalog.update_file(f"{HEADER}a,L,A,90,1\n")
    assert catalog.list_prices() == {"a": "90"}


def test_added_variant_lacks_a_sale_in_another_currency(catalog):
    catalog.import_file(f"{REGIONAL_HEADER}a,S,A,,7000 JPY,0\na,S,A,DE,60 EUR,0\n")
    catalog.send_upsert("a", offers={"DE": {"sale_price": "50"}})
    catalog.update_file(f"{HEADER}a,L,A,9000 JPY,1\n")
    assert catalog.list_prices("DE") == {"a": "9000 JPY"}


@pytest.mark.parametrize("other_row", ["", "a,M,A,,60,0\n"])
@pytest.mark.parametrize("source", ["request", "product row", "status"])
def test_withdrawal_of_a_sold_out_product_applies_to_an_added_variant(catalog, other_row, source):
    catalog.import_file(content := f"{REGIONAL_HEADER}a,S,A,,50,0\na,S,A,DE,45,0\n{other_row}")
    if source == "request":
        catalog.send_upsert("a", offers={"DE": {"available": False}})
    elif source == "product row":
        catalog.update_file("id,region,stock\na,DE,0\n")
    else:
        catalog.update_file("id,variant_id,region,published\na,S,DE,no\n")
    catalog.update_file(content)
    catalog.update_file(f"{HEADER}a,L,A,70,1\n")
    assert (catalog.list_prices(), catalog.list_prices("DE")) == ({"a": "70"}, {})


def test_marks_need_no_new_format_in_a_mixed_cluster(catalog):
    catalog.path.write_text(f"{REGIONAL_HEADER}a,S,A,,50,1\na,S,A,DE,45,0\n")
    rules, item = ChangeRules(requires_description=True, has_format_6=False), None
    for patch in (*read_catalog(catalog.path).create_patches(), ItemPatch("a", {"sale_price": "40"})):
        item = rules.apply_upsert(item, patch)
        assert not item.needs_format_6
