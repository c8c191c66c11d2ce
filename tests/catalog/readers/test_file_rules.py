"""The three rules of imports and updates, for every format, against the model in fixtures/shop_model.py."""

import copy
from random import Random

import pytest

from fixtures.catalog_files import StoredCatalog
from fixtures.seeds import list_seeds
from fixtures.shop_model import (
    CURRENCIES,
    DAY,
    FORMATS,
    START_TIME,
    Product,
    draw_offer,
    draw_shop,
    list_tiles,
    write_file,
)

SEEDS = list_seeds(25)
# Parts of the names of the columns that state each group of an offer's fields.
COLUMN_WORDS = {
    "description": ("title", "name", "brand", "vendor"),
    "sale_dates": ("date", "sale_start", "sale_end"),
    "sale_price": ("sale_price", "sale price"),
    "price": ("price",),
    "is_in_stock": ("availab", "stock", "inventory"),
}


def assert_tiles(catalog, shop, seed):
    for region in (*CURRENCIES, "US"):
        for unix_time in range(START_TIME - DAY, START_TIME + 4 * DAY, DAY):
            tiles = {
                item_id: (
                    catalog[item_id].title,
                    catalog[item_id].brand,
                    int(text.split()[0]),
                    text.split()[1],
                )
                for item_id, text in catalog.list_prices(region, unix_time).items()
            }
            assert tiles == list_tiles(shop, region, unix_time), (seed, region, unix_time)


def find_group(column_name):
    groups = (
        group for group, words in COLUMN_WORDS.items() if any(word in column_name.lower() for word in words)
    )
    return next(groups, None)


def draw_update(random, shop, catalog_format):
    """Change one group of fields of some variants in `shop`. Return the changed part and the group."""
    has_sale_columns = catalog_format not in ("shopify", "wix")
    group = random.choice(["price", "is_in_stock", *["sale_price", "sale_dates"] * has_sale_columns])
    changed = {}
    for item_id in random.sample(sorted(shop), 3):
        product = shop[item_id]
        changed[item_id] = Product(product.title, product.brand)
        for sku in random.sample(sorted(product.variants), random.randint(1, len(product.variants))):
            changed[item_id].variants[sku] = product.variants[sku]
            for offer in product.variants[sku].values():
                new = draw_offer(random, catalog_format)
                if group == "sale_dates" and offer.sale_price:
                    offer.sale_start, offer.sale_end = new.sale_start, new.sale_end
                elif group != "sale_dates":
                    setattr(offer, group, getattr(new, group))
                if group == "price" and not has_sale_columns:  # Their price columns include the sale.
                    offer.sale_price = new.sale_price
                if not offer.sale_price:
                    offer.sale_start = offer.sale_end = None
    return changed, group


def write_update(changed, group, catalog_format):
    return write_file(
        changed, catalog_format, lambda _, name: find_group(name) in (None, group), omits_empty=False
    )


@pytest.mark.parametrize("catalog_format", FORMATS)
def test_import_gives_the_tiles_of_its_file_whatever_was_imported_before(tmp_path, catalog_format):
    for seed in SEEDS:
        random, catalog = Random(seed), StoredCatalog(tmp_path)
        for _ in range(3):
            shop = draw_shop(random, catalog_format)
            catalog.import_file(content := write_file(shop, catalog_format))
            assert_tiles(catalog, shop, seed)
            assert not catalog.import_file(content).change_count, seed


@pytest.mark.parametrize("catalog_format", FORMATS)
def test_update_changes_only_what_its_rows_state(tmp_path, catalog_format):
    for seed in SEEDS:
        random, catalog = Random(seed), StoredCatalog(tmp_path)
        shop = draw_shop(random, catalog_format)
        catalog.import_file(write_file(shop, catalog_format))
        for _ in range(4):
            content = write_update(*draw_update(random, shop, catalog_format), catalog_format)
            catalog.update_file(content, format=catalog_format.removesuffix("_columns"))
            assert_tiles(catalog, shop, seed)


@pytest.mark.parametrize("catalog_format", FORMATS)
def test_product_does_not_depend_on_the_rows_of_others(tmp_path, catalog_format):
    for seed in SEEDS:
        random, catalog = Random(seed), StoredCatalog(tmp_path)
        catalog.import_file(write_file(draw_shop(random, catalog_format), catalog_format))
        for item_id in sorted(catalog.entries)[:2]:
            catalog.send_upsert(
                item_id, available=False, sales_rank=7, url="/a", offers={"IT": {"price": "5"}}
            )
        shop, group = (
            draw_shop(random, catalog_format),
            random.choice(["is_in_stock", "sale_price", "sale_dates"]),
        )

        def apply_file(method_name, products, stored=catalog, omitted_group=group):
            result = copy.deepcopy(stored)
            content = write_file(products, catalog_format, lambda _, name: find_group(name) != omitted_group)
            getattr(result, method_name)(content, format=catalog_format.removesuffix("_columns"))
            return result

        for method_name in ("import_file", "update_file"):
            whole = apply_file(method_name, shop)
            for item_id, product in shop.items():
                assert apply_file(method_name, {item_id: product})[item_id] == whole[item_id], seed


@pytest.mark.parametrize("has_region_rows", [False, True])
def test_update_equals_the_same_upsert(tmp_path, has_region_rows):
    choices = {
        "price": ["70", "90", "130"],
        "sale_price": [None, "60", "85"],
        "sale_start": [None, START_TIME],
        "sale_end": [None, START_TIME + DAY, START_TIME + 2 * DAY],
        "available": [False, True],
    }
    for seed in list_seeds(60):
        random, by_file = Random(seed), StoredCatalog(tmp_path, START_TIME - DAY)
        by_file.import_file("id,title,price,compare_at_price,offers.DE.price\na,A,88 USD,100 USD,95 EUR\n")
        by_request = copy.deepcopy(by_file)
        for _ in range(5):
            values = {
                name: random.choice(choices[name])
                for name in random.sample(sorted(choices), random.randint(1, 2))
            }
            if values.keys() >= {"price", "sale_price"}:
                values["price"] = "130"  # A file's sale price must be below its price.
            region = random.choice(["", "DE"]) if has_region_rows else ""
            cells = {name: "" if value is None else value for name, value in values.items()} | (
                {"region": region} if region else {}
            )
            by_file.update_file(f"id,{','.join(cells)}\na,{','.join(map(str, cells.values()))}\n")
            by_request.send_upsert("a", **{"offers": {region: values}} if region else values)
            assert by_file["a"] == by_request["a"], seed
            by_file.unix_time = by_request.unix_time = by_file.unix_time + DAY // 2
