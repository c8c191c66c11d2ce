"""A product takes each change alike, whether a request, a file or an earlier release has created it."""

import copy
import json
from random import Random

import pytest

from fixtures.catalog_files import StoredCatalog
from fixtures.product_model import REGIONS, Product
from fixtures.seeds import list_seeds
from splitrank.catalog.item import CatalogItem, Variant
from splitrank.catalog.patches import describe_item
from splitrank.catalog.source import SourceEntry

# The header, the product's own row, and the row of a variant.
FILES = {
    "plain": ("item_id,variant_id,title,price\n", "", "p,{sku},P,{price}\n"),
    "merchant": ("item_group_id,id,title,price\n", "", "p,{sku},P,{price}\n"),
    "shopify": (
        "Handle,Title,Option1 Value,Variant SKU,Variant Price\n",
        "",
        "p,P,Size {sku},{sku},{price}\n",
    ),
    "woocommerce": (
        "ID,Type,SKU,Name,Regular price,Parent\n",
        "p,variable,,P,,\n",
        "{index},variation,{sku},P,{price},id:p\n",
    ),
    "wix": ("handleId,fieldType,name,sku,price\n", "p,Product,P,,\n", "p,Variant,,{sku},{price}\n"),
    "json": ("", "", '{{"item_id": "p", "variant_id": "{sku}", "title": "P", "price": {price}}}\n'),
    "xml": (
        "",
        "",
        "<item><id>{sku}</id><item_group_id>p</item_group_id><title>P</title><price>{price}</price></item>",
    ),
}
ROUTES = [*FILES, "update", "request", "later skus", "release 0.4.0"]


def create_catalog(directory, route, prices):
    catalog, first_price = StoredCatalog(directory), next(iter(prices.values()))
    if route in (*FILES, "update"):
        header, own_row, row = FILES.get(route, FILES["plain"])
        rows = (row.format(index=index, sku=sku, price=prices[sku]) for index, sku in enumerate(prices, 2))
        content = header + own_row + "".join(rows)
        content = f"<rss><channel>{content}</channel></rss>" if route == "xml" else content
        (catalog.update_file if route == "update" else catalog.import_file)(content)
        return catalog
    if route == "release 0.4.0":
        variants = tuple(CatalogItem("", skus=(sku,), price=price) for sku, price in prices.items())
        item = CatalogItem(
            "p", "P", price=min(prices.values()), skus=tuple(sorted(prices)), format_6_variants=variants
        )
        catalog.entries["p"] = SourceEntry("p", 0, item)
        return catalog
    if route == "later skus":
        catalog.send_upsert("p", title="P", price=first_price)
        catalog.send_upsert("p", skus=[*prices])
    else:
        catalog.send_upsert("p", title="P", price=first_price, skus=[*prices])
    for sku, price in prices.items():
        if price != first_price:
            send_change(catalog, sku, price=price)
    return catalog


def send_change(catalog, item_id, **fields):
    """Remove `item_id` if there are no `fields`. Return the displayed price of the product."""
    body = {"upserts": [{"item_id": item_id, **fields}]} if fields else {"removed_item_ids": [item_id]}
    catalog.send_request(**body)
    return catalog.list_prices().get("p")


def draw_values(random, region, unix_time):
    date = unix_time + random.choice([10, 20, 30])
    choices = [
        *[{"price": str(random.randrange(20, 60))}] * 2,
        *[{"available": random.random() < 0.5}] * 3,
        {"expiration_date": random.choice([None, date])},
    ]
    if not region:
        sale = {"sale_price": str(random.randrange(5, 19))}
        choices += [sale, {"sale_price": None}, {"regions": random.choice([None, ["DE"], ["DE", "FR"]])}]
        choices.append(sale | {"sale_start": random.choice([None, date - 5]), "sale_end": date})
    return random.choice(choices)


def draw_step(random, model, unix_time):
    """Change `model`, and return a function that makes the same change to a catalog."""
    region, sku = random.choice(["", "", "", "DE", "FR"]), random.choice([*model.variants])
    values = draw_values(random, region, unix_time)
    fields = {"offers": {region: values}} if region else values
    kind = random.choice([*["product"] * 3, *["sku"] * 3, "row", "skus", "skus", "removal", "sent back"])
    if kind == "product":
        model.change_product(region, values, unix_time)
        return fields, lambda catalog: send_change(catalog, "p", **fields)
    if kind == "skus":
        skus = [
            key
            for key, each in model.variants.items()
            if "removed" not in each.unlistings
            and ((not each.unlistings and each is model.listed[0]) or random.random() < 0.7)
        ]
        skus += [f"N{unix_time}-{random.randrange(999)}"] * (random.random() < 0.7)
        model.set_skus(skus)
        return skus, lambda catalog: send_change(catalog, "p", skus=skus)
    if kind == "removal" and any(each is not model.variants[sku] for each in model.listed):
        model.remove_variant(sku)
        return ("removal", sku), lambda catalog: send_change(catalog, sku)
    if kind == "sent back" and all(model.get_price(each, unix_time) for each in REGIONS):
        removed_skus = [key for key, each in model.variants.items() if "removed" in each.unlistings]
        model.variants = {key: each for key, each in model.variants.items() if key not in removed_skus}
        return kind, lambda catalog: send_change(catalog, **describe_item(catalog["p"]) | {"brand": "B"})
    if region and "price" in values and model.variants[sku].unlistings:
        region, fields = "", values
    model.change_variant(sku, region, values, unix_time)
    if kind == "row" and not region and values.keys() <= {"price", "available", "sale_price"}:
        content = json.dumps({"item_id": "p", "variant_id": sku, **values}) + "\n"
        return content, lambda catalog: catalog.update_file(content)
    return (sku, fields), lambda catalog: send_change(catalog, sku, **fields)


@pytest.mark.parametrize("route", ROUTES)
def test_random_changes_give_the_offers_of_the_model(tmp_path, route):
    for seed in list_seeds(40):
        random = Random(seed)
        prices = {sku: random.choice(["20", "20", "25"]) for sku in "SML"[: random.randint(1, 3)]}
        model, catalog, steps = Product(prices), create_catalog(tmp_path, route, prices), [prices]
        for _ in range(random.choice([5, 10, 25])):
            catalog.unix_time += random.choice([0, 0, 0, 7])
            description, apply_step = draw_step(random, model, catalog.unix_time)
            steps.append(description)
            apply_step(catalog)
            for unix_time in (catalog.unix_time, catalog.unix_time + 16):
                expected = [model.get_price(region, unix_time) for region in REGIONS]
                shown = [catalog.list_prices(region, unix_time).get("p") for region in REGIONS]
                assert [each and int(each) for each in shown] == expected, (seed, unix_time, steps)
        for sku in model.variants:  # A tile has only the cheapest variant, so remove all others.
            alone = copy.deepcopy(catalog)
            alone.send_request(removed_item_ids=[each for each in model.variants if each != sku])
            expected = [model.variants[sku].get_price(region, catalog.unix_time) for region in REGIONS]
            shown = [alone.list_prices(region).get("p") for region in REGIONS]
            assert [each and int(each) for each in shown] == expected, (seed, sku, steps)


@pytest.fixture(params=ROUTES)
def create_product(request, tmp_path):
    return lambda **prices: create_catalog(tmp_path, request.param, prices)


@pytest.mark.parametrize(("column", "cell"), [("price", "35"), ("stock", "0"), ("published", "no")])
def test_update_of_one_variant_keeps_the_others(create_product, column, cell):
    catalog = create_product(S="20", M="20", L="20")
    catalog.update_file(f"item_id,variant_id,{column}\np,L,{cell}\n")
    assert (catalog.list_prices(), catalog["p"].skus) == ({"p": "20"}, ("L", "M", "S"))


def test_sku_beside_the_only_variant_is_another_variant(create_product):
    catalog = create_product(S="20")
    send_change(catalog, "p", skus=["S", "L"])
    assert send_change(catalog, "L", price="35") == send_change(catalog, "L", available=False) == "20"
    assert send_change(catalog, "L") == "20"


@pytest.mark.parametrize("prices", [{"S": "20"}, {"S": "20", "M": "25"}])
@pytest.mark.parametrize(
    "change",
    [
        {"sale_price": "9"},
        {"available": False},
        {"offers": {"DE": {"available": False}}},
        {"offers": {"DE": {"price": "18", "sale_price": "9"}}},
        {"regions": ["FR"]},
        {"expiration_date": 1},
    ],
    ids=str,
)
def test_new_variant_takes_nothing_that_was_stated_for_another(create_product, prices, change):
    catalog = create_product(**prices)
    send_change(catalog, "S", **change)
    send_change(catalog, "p", skus=[*prices, "L"])
    send_change(catalog, "L", price="40")
    catalog.send_request(removed_item_ids=[*prices])
    assert catalog.list_prices() == catalog.list_prices("DE") == {"p": "40"}


def test_new_variant_has_the_sale_of_its_product_after_another_got_its_own(create_product):
    catalog = create_product(S="20", M="20")
    send_change(catalog, "p", sale_price="15")
    send_change(catalog, "S", sale_price="9", available=False)
    catalog.update_file("item_id,variant_id,price,stock\np,M,20,0\np,L,40,1\n")
    assert catalog.list_prices() == {"p": "15"}


def test_skus_with_a_price_list_a_variant_that_has_waited_for_one(create_product):
    catalog = create_product(S="20", M="25")
    assert send_change(catalog, "p", skus=["L"]) is None
    assert send_change(catalog, "p", skus=["L"], price="30") == "30"


def test_sku_of_a_skipped_row_does_not_name_the_other_variants(create_product):
    catalog = create_product(S="20", M="25")
    assert catalog.update_file("item_id,variant_id,stock\np,L,1\n").unknown_item_ids == ["L"]
    assert send_change(catalog, "L", available=False) == send_change(catalog, "L") == "20"


def test_new_variant_has_the_sale_of_an_imported_row_without_a_sku(create_product):
    catalog = create_product(S="20", M="20")
    catalog.import_file("item_id,title,price,sale_price\np,P,20,12\n")
    assert send_change(catalog, "p", skus=["L"]) == "12"


def test_import_without_prices_gives_no_variant_the_price_of_the_cheapest(create_product):
    catalog = create_product(S="20", M="25")
    for _ in range(2):
        catalog.import_file("item_id,variant_id,title,stock\np,S,P,0\np,M,P,1\np,L,P,1\n")
        assert catalog.list_prices() == {"p": "25"}
    assert send_change(catalog, "L", price="22") == "22"


@pytest.mark.parametrize("change", [{"price": "15", "available": False}, {"price": "35", "available": True}])
def test_showing_a_product_restores_the_stock_of_each_variant(create_product, change):
    catalog = create_product(S="20", M="20")
    send_change(catalog, "p", available=False)
    send_change(catalog, "S", **change)
    assert send_change(catalog, "p", available=True) == "20"


def test_product_is_hidden_where_its_last_variant_has_expired(create_product):
    catalog = create_product(M="10", S="30")
    send_change(catalog, "S", regions=["DE"])
    assert send_change(catalog, "M", expiration_date=catalog.unix_time + 10) == "10"
    catalog.unix_time += 10
    assert (catalog.list_prices("US"), catalog.list_prices("DE")) == ({}, {"p": "30"})


@pytest.mark.parametrize(("name", "value"), [("regions", ["DE"]), ("expiration_date", 1)])
def test_null_of_a_product_clears_the_limit_of_one_variant(create_product, name, value):
    catalog = create_product(S="20", M="25")
    assert send_change(catalog, "S", **{name: value}) == "25"
    assert send_change(catalog, "p", **{name: None}) == "20"


@pytest.mark.parametrize("fields", [{}, {"price": "30"}])
def test_undated_sale_of_a_product_does_not_take_the_dates_of_one_variant(create_product, fields):
    catalog = create_product(S="20", M="25")
    send_change(catalog, "S", sale_price="9", sale_start=catalog.unix_time + 10)
    assert send_change(catalog, "p", sale_price="15", **fields) == "15"


def test_regional_sale_gives_no_variant_the_price_of_another(create_product):
    catalog = create_product(S="20", M="25")
    send_change(catalog, "p", currency="USD")
    send_change(catalog, "S", offers={"DE": {"price": "18", "currency": "EUR"}})
    send_change(catalog, "p", offers={"DE": {"sale_price": "12"}})
    assert catalog.list_prices("DE") == {"p": "12 EUR"}
    send_change(catalog, "S", available=False)
    assert catalog.list_prices("DE") == {"p": "25 USD"}


def test_null_offers_of_a_record_clear_those_of_its_variant(create_product):
    catalog = create_product(S="20", M="25")
    send_change(catalog, "p", offers={"DE": {"price": "30"}}, attributes={"badge": "New"})
    catalog.update_file('{"item_id": "p", "variant_id": "M", "available": true, "offers": null}\n')
    catalog.update_file('{"item_id": "p", "brand": "B", "attributes": null}\n')
    assert (catalog.list_prices("DE"), catalog["p"].attributes) == ({"p": "25"}, ())


def test_empty_limit_in_the_row_of_a_parent_leaves_that_of_a_variant(tmp_path):
    catalog, header = StoredCatalog(tmp_path), "id,parent_id,title,price,regions\n"
    catalog.import_file(f"{header}p,,P,,\nS,p,S,20,DE\nM,p,M,25,\n")
    catalog.update_file(f"{header}p,,New,,\n")
    assert (catalog["p"].title, catalog.list_prices()) == ("New", {"p": "25"})


def test_new_variant_of_a_product_with_regional_rows_only_is_hidden_elsewhere(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("item_id,variant_id,title,region,stock\np,S,P,DE,1\np,M,P,DE,1\n")
    send_change(catalog, "p", skus=["L"])
    assert (catalog.list_prices(), catalog.list_prices("DE")) == ({}, {"p": ""})


def test_import_separates_the_variants_that_release_0_5_0_has_merged(tmp_path):
    catalog = StoredCatalog(tmp_path)
    variant = Variant(("L", "S"), price="35")
    catalog.entries["p"] = SourceEntry(
        "p", 0, CatalogItem("p", "P", price="35", skus=variant.skus, variant_rows=(variant,))
    )
    catalog.import_file("item_id,variant_id,title,price\np,S,P,20\np,L,P,35\n")
    assert [send_change(catalog, "S", available=each) for each in (True, False)] == ["20", "35"]
