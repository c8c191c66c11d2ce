"""Variants that are unpublished or lack a price keep their rows, and stay off sale."""

from random import Random

import pytest

from fixtures.catalog_files import StoredCatalog
from fixtures.seeds import list_seeds
from splitrank.catalog.rules import ChangeRules

ROWS = "id,sku,title,price,stock,published,visible\na,S,A,30,1,1,1\n"
WIX = "handleId,fieldType,name,sku,price,visible\na,Product,A,,30,true\na,Variant,,S,30,true\n"


@pytest.fixture
def catalog(tmp_path):
    return StoredCatalog(tmp_path)


def format_woocommerce_rows(variants, names, has_parent_row):
    columns = {"price": "Regular price", "stock": "In stock?", "published": "Published"}
    lines = [["ID", "Type", "Name", "Parent", *(columns[name] for name in names)]]
    if has_parent_row:
        lines.append(["7", "variable", "A", "", *("" if name == "price" else "1" for name in names)])
    lines += [[key, "variation", "V", "id:7", *map(row.get, names)] for key, row in variants.items()]
    return "".join(",".join(line) + "\n" for line in lines)


def format_plain_rows(variants, names, has_parent_row):
    lines = [["item_id", "variant_id", "title", *names]]
    lines += [["7", key, "A", *map(row.get, names)] for key, row in variants.items()]
    return "".join(",".join(line) + "\n" for line in lines)


@pytest.mark.parametrize("format_rows", [format_woocommerce_rows, format_plain_rows])
def test_tile_has_the_lowest_price_of_the_published_variants_in_stock(tmp_path, format_rows):
    all_names, is_woocommerce = ["price", "stock", "published"], format_rows is format_woocommerce_rows
    for seed in list_seeds(40):
        random, catalog = Random(seed), StoredCatalog(tmp_path)

        def create_row(key, random=random):
            is_unpriced = is_woocommerce and key != "10" and random.random() < 0.3
            return {
                "price": "" if is_unpriced else str(random.randrange(1, 99)),
                "stock": random.choice("011"),
                "published": "1" if key == "10" else random.choice("01"),  # It keeps the product stored.
            }

        variants = {key: create_row(key) for key in ("10", "11", "12", "13")}
        steps = [format_rows(variants, all_names, True)]
        catalog.import_file(steps[0])
        for _ in range(8):
            if (choice := random.random()) < 0.1:
                steps.append({"price": str(random.randrange(1, 99))})
                catalog.send_upsert("7", **steps[-1])
                variants = {key: row | steps[-1] if row["price"] else row for key, row in variants.items()}
            elif choice < 0.2:
                variants = {key: create_row(key) for key in variants}
                steps.append(format_rows(variants, all_names, True))
                catalog.import_file(steps[-1])
                assert not catalog.import_file(steps[-1]).change_count, (seed, steps)
            else:
                is_whole = random.random() < 0.2
                names = random.sample(all_names, random.randint(1, 3))
                keys = variants if is_whole else random.sample(sorted(variants), random.randint(1, 3))
                rows = {key: create_row(key) for key in keys}
                steps.append(format_rows(rows, names, is_whole))
                catalog.update_file(steps[-1])
                assert not catalog.update_file(steps[-1]).change_count, (seed, steps)
                for key, row in rows.items():
                    variants[key] |= {name: row[name] for name in names}
            prices = [
                int(row["price"])
                for row in variants.values()
                if row["price"] and row["stock"] == row["published"] == "1"
            ]
            assert catalog.list_prices() == ({"7": str(min(prices))} if prices else {}), (seed, steps)


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        pytest.param([ROWS + "a,M,A,20,1,0,0\n", "id,sku,published\na,M,1\n"], "30", id="another status"),
        pytest.param([ROWS + "a,M,A,20,1,0,1\n", "id,sku,status\na,M,active\n"], "20", id="synonym"),
        pytest.param([ROWS + "a,M,A,20,1,0,1\n", "id,sku,status\na,M,in stock\n"], "30", id="stock word"),
        pytest.param([ROWS + "a,M,A,tbd,?,0,?\n", "id,sku,published\na,M,1\n"], "30", id="invalid cells"),
        pytest.param([ROWS, "id,sku,price,published\na,M,20,0\n", "id,sku,price\na,M,5\n"], "30", id="new"),
        pytest.param(
            ["id,sku,title,price,expiration_date\na,S,A,30,\na,M,A,20,2020-01-01\n", "id,sku,price\na,M,5\n"],
            "30",
            id="expired",
        ),
        pytest.param(
            [ROWS + "a,M,A,20,1,0,1\n", {"available": False}, "id,sku,published\na,M,1\n"],
            None,
            id="hidden product",
        ),
        pytest.param(
            [ROWS + "a,M,A,20,1,0,1\n", {"price": "9", "currency": "EUR"}, "id,sku,published\na,M,1\n"],
            "9 EUR",
            id="request",
        ),
        pytest.param(
            [WIX + "a,Variant,,M,20,false\n", "handleId,fieldType,sku,price\na,Product,,30\na,Variant,M,5\n"],
            "30",
            id="Wix",
        ),
    ],
)
def test_only_its_own_status_lists_a_variant_again(catalog, steps, expected):
    catalog.import_file(steps[0])
    for step in steps[1:]:
        catalog.send_upsert("a", **step) if isinstance(step, dict) else catalog.update_file(step)
    assert catalog.list_prices().get("a") == expected


def test_published_variant_has_its_regional_price_and_stock(catalog):
    header = "id,sku,title,price,published,offers.DE.price,offers.FR.available\n"
    catalog.import_file(header + "a,S,A,30 USD,1,28 EUR,\na,M,A,20 USD,0,18 EUR,no\n")
    catalog.update_file("id,sku,published\na,M,1\n")
    prices = [catalog.list_prices(region)["a"] for region in ("", "DE", "FR")]
    assert prices == ["20 USD", "18 EUR", "30 USD"]


def test_import_without_a_status_column_lists_every_variant(catalog):
    catalog.import_file(ROWS + "a,M,A,20,1,0,1\n")
    catalog.import_file("id,sku,title,price\na,S,A,30\na,M,A,25\n")
    assert catalog.list_prices() == {"a": "25"}


def test_published_variant_without_a_price_is_named(catalog):
    catalog.import_file(ROWS + "a,M,A,,1,0,1\n")
    assert catalog.update_file("id,sku,published\na,M,1\n").unknown_item_ids == ["M"]


@pytest.mark.parametrize("price", ["", "n/a"])
def test_product_whose_only_priced_variation_is_unpublished_is_left_out(catalog, price):
    variants = {"10": {"price": price, "published": "1"}, "11": {"price": "20", "published": "0"}}
    catalog.import_file(format_woocommerce_rows(variants, ["price", "published"], True))
    assert not catalog.entries


def test_supplemental_feed_adds_no_product_for_a_paused_variant(catalog):
    catalog.import_file("id,item_group_id,title,price,pause\nS,a,A,30,\nM,a,A,20,all\n")
    catalog.update_file("id,title,price\nM,A,5\n", format="merchant_tsv")
    assert catalog.list_prices() == {"a": "30"}


def test_nodes_of_release_0_4_get_no_unlisted_variants(read_text):
    file = read_text(ROWS + "a,M,A,20,1,0,1\n")
    patch = file.create_import_patch(file.items[0], None)
    for has_format_7 in (False, True):
        item = ChangeRules(requires_description=True, has_format_7=has_format_7).apply_upsert(None, patch)
        assert (item.price, item.needs_format_7) == ("30", has_format_7)


def test_product_whose_only_variant_was_unpublished_returns_only_with_that_status(catalog):
    catalog.import_file(ROWS)
    catalog.update_file("id,sku,published\na,S,0\n")
    catalog.update_file("id,sku,title,price\na,S,A,5\n")
    assert catalog.list_prices() == {}
    catalog.update_file("id,sku,published\na,S,1\n")
    assert catalog.list_prices() == {"a": "5"}


def test_part_of_an_export_without_its_status_restores_no_product_without_variants(catalog):
    catalog.import_file(WIX)
    catalog.update_file("handleId,fieldType,sku,visible\na,Product,,true\na,Variant,S,false\n")
    catalog.update_file("handleId,fieldType,name,price\na,Product,A,30\n")
    assert catalog.list_prices() == {}
