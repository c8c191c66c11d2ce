"""What an import counts, and which files it refuses as truncated."""

import gzip
from random import Random

import pytest

from fixtures.catalog_files import StoredCatalog
from fixtures.seeds import list_seeds
from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.import_review import ImportReview

HEADER = "id,title,price,published\n"
ROWS = [f"item-{index},A,5.00,1\n" for index in range(100)]
NEW_ROWS = [f"new-{index},A,5.00,1\n" for index in range(40)]
FILES = {
    "plain": [HEADER, *ROWS],
    "variants": ["id,sku,title,price\n", *(f"p{n // 3},s{n},A,5.00\n" for n in range(90))],
    "regions": [
        "id,title,region,price\n",
        *(f"p{n},A,{region},5.00\n" for region in ("", "DE") for n in range(45)),
    ],
    "shopify": ["Handle,Title,Option1 Value,Variant Price\n", *(f"p{n // 3},A,{n},5\n" for n in range(90))],
    "woocommerce": [
        "ID,Type,Name,Regular price,Parent\n",
        *(f"{n},variable,A,,\n" for n in range(1, 31)),
        *(f"{100 + n},variation,A,5,id:{1 + n // 2}\n" for n in range(60)),
    ],
}


@pytest.fixture
def catalog(tmp_path):
    return StoredCatalog(tmp_path)


@pytest.mark.parametrize("name", FILES)
def test_file_that_is_cut_after_a_row_is_refused_until_it_is_confirmed(tmp_path, name):
    lines = FILES[name]
    for seed in list_seeds(10):
        random, catalog = Random(seed), StoredCatalog(tmp_path)
        catalog.import_file("".join(lines))
        cut_lines = [line.replace("5.00", "6.00") for line in lines[: -random.randint(1, 44)]]
        if name == "plain":  # The shop's other changes do not hide the cut.
            cut_lines[random.randrange(1, len(cut_lines) - 1)] = "new,A,1.00,1\n"
        with pytest.raises(CatalogError, match=r"truncated.*--allow-shrink"):
            catalog.import_file("".join(cut_lines), allows_shrink=False)
        assert catalog.import_file("".join(cut_lines), allows_shrink=True).change_count
        assert not catalog.import_file("".join(cut_lines), allows_shrink=False).change_count


@pytest.mark.parametrize(
    "rows",
    [
        pytest.param(ROWS[:50] + ROWS[60:], id="middle deleted"),
        pytest.param(ROWS[:-6] + ROWS[-1:], id="all but the last deleted"),
        pytest.param(ROWS[-6::-1], id="another order"),
        pytest.param(ROWS[:-5] + NEW_ROWS[:5], id="last rows replaced"),
        pytest.param(ROWS[:-40] + NEW_ROWS, id="many last rows replaced"),
        pytest.param([*ROWS[:-1], "item-99,A,5.00,0\n"], id="last row unpublished"),
    ],
)
def test_other_deletion_needs_no_confirmation(catalog, rows):
    catalog.import_file(HEADER + "".join(ROWS))
    assert catalog.import_file(HEADER + "".join(rows), allows_shrink=False).removals


@pytest.mark.parametrize(("cut_count", "new_count"), [(2, 1), (5, 1), (5, 4), (40, 1), (40, 20)])
def test_file_that_is_cut_after_new_products_is_refused(catalog, cut_count, new_count):
    catalog.import_file(HEADER + "".join(ROWS))
    with pytest.raises(CatalogError, match="truncated"):
        catalog.import_file(HEADER + "".join(ROWS[:-cut_count] + NEW_ROWS[:new_count]), allows_shrink=False)


@pytest.mark.parametrize("name", ["plain", "variants"])
def test_feed_that_omits_sold_out_rows_may_lack_its_last_one(catalog, name):
    lines = [line for index, line in enumerate(FILES[name]) if index not in (10, 20, 30)]
    catalog.import_file("".join(FILES[name]))
    for cut_count in (16, 40):
        with pytest.raises(CatalogError, match="truncated"):
            catalog.import_file("".join(lines[:-cut_count]), allows_shrink=False)
    assert catalog.import_file("".join(lines[:-1]), allows_shrink=False).change_count == 4


def test_deletion_of_last_rows_that_are_not_stored_needs_no_confirmation(catalog):
    catalog.import_file(HEADER + "".join(ROWS) + "draft,A,5.00,0\n")
    catalog.update_file("id,published\nitem-99,0\n")
    assert not catalog.import_file(HEADER + "".join(ROWS[:-1]), allows_shrink=False).change_count


def test_drafts_do_not_hide_a_cut(catalog):
    lines = [HEADER, *ROWS[:-5], "draft,A,5.00,0\n", *ROWS[-5:], "last-draft,A,5.00,0\n"]
    catalog.import_file("".join(lines))
    with pytest.raises(CatalogError, match="truncated"):
        catalog.import_file("".join(lines[:-6]), allows_shrink=False)


def test_compressed_file_shows_its_own_end(catalog):
    catalog.import_file(HEADER + "".join(ROWS))
    catalog.path = catalog.path.with_suffix(".gz")
    content = gzip.compress((HEADER + "".join(ROWS[:-5])).encode())
    assert len(catalog.import_file(content, allows_shrink=False).removals) == 5


def test_counts_are_those_of_the_stored_catalog(catalog, read_text):
    content = HEADER + "a,A,5,1\nb,B,5,1\nuntitled,,5,1\ndraft,D,5,0\n"
    review = ImportReview(read_text(content))
    review.check_first_import()
    assert (review.item_count, review.count_exclusions()) == (2, {"without_description": 1, "unpublished": 1})
    catalog.import_file(content)
    catalog.send_upsert("b", available=False)  # The file has no column that would restock it.
    catalog.import_file(content)
    assert catalog.review.item_count == len(catalog.list_prices()) == 1
    assert catalog.review.exclusions["b"] == "out_of_stock"


def test_products_that_are_skipped_do_not_hide_a_shrinking_catalog(catalog):
    catalog.import_file(HEADER + "".join(ROWS))
    untitled_rows = (f"untitled-{index},,5.00,1\n" for index in range(100))
    with pytest.raises(CatalogError, match="has 10 items and would replace 100"):
        catalog.import_file(HEADER + "".join([*untitled_rows, *ROWS[-10:]]), allows_shrink=False)


@pytest.mark.parametrize("rewritten_sku", ["12345678901234", "1.23457E+13"])
def test_import_with_a_sku_that_a_spreadsheet_rewrote_is_refused_until_it_is_confirmed(
    catalog, rewritten_sku
):
    content = "id,sku,title,price\np,{},A,5.00\np,M,A,5.00\n"
    catalog.import_file(content.format("0012345678901234"))
    with pytest.raises(CatalogError, match=r"'0012345678901234'.*--allow-similar-ids"):
        catalog.import_file(content.format(rewritten_sku))
    assert catalog.import_file(content.format(rewritten_sku), allows_similar_ids=True).updates
    assert catalog.import_file(content.format("S")).updates
