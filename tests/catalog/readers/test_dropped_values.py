"""A value that the catalog cannot hold is named."""

import pytest

from fixtures.catalog_files import StoredCatalog

VALUES = {
    "title": ("Jacket", "Jacke"),
    "url": ("/en", "/de"),
    "image": ("/en.jpg", "/de.jpg"),
    "category": ("Coats", "Mäntel"),
    "brand": ("Acme", "Akme"),
    "sales_rank": ("1", "7"),
    "attributes.badge": ("New", "Neu"),
}


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("field", VALUES)
def test_other_value_of_a_regional_row_is_named(read_text, field, is_reversed):
    default, regional = VALUES[field]
    rows = [f"a,,5,{default}\n", f"a,FR,5,{default}\n", "a,IT,5,\n", f"a,DE,4,{regional}\n"]
    content = f"item_id,region,price,{field}\n" + "".join(rows[::-1] if is_reversed else rows)
    (warning,) = read_text(content).list_warnings(is_partial=True)
    assert f"{field} in 1 rows, such as {regional!r} on line {2 if is_reversed else 5}" in warning


def test_other_value_of_a_variant_is_named(read_text):
    content = "id,item_group_id,title,link\ns,a,Jacket,/red\nm,a,Jacket,/blue\n"
    (warning,) = read_text(content).list_warnings(is_partial=False)
    assert warning.endswith("ignored: url in 1 rows, such as '/blue' on line 3.")


def test_update_names_only_the_regional_values_that_it_does_not_store(tmp_path):
    catalog = StoredCatalog(tmp_path)
    catalog.import_file("id,title,region,price\na,Jacket,,5\nb,Hut,DE,5\n")
    catalog.update_file("id,title,brand,region,price\na,Jacke,Acme,DE,4\nb,Mütze,,DE,5\n")
    assert (catalog["a"].title, catalog["a"].brand, catalog["b"].title) == ("Jacket", "Acme", "Mütze")
    assert [each.partition(": ")[2] for each in catalog.warnings] == [
        "title in 1 rows, such as 'Jacke' on line 2."
    ]


@pytest.mark.parametrize("is_partial", [False, True])
@pytest.mark.parametrize("text", ["1k+", "-3", "2.5", "n/a"])
def test_units_sold_that_is_no_count_is_named(read_text, text, is_partial):
    content = f"id,title,units_sold\na,A,7\nb,B, \nc,C,{text}\nd,D,many\n"
    (warning,) = read_text(content).list_warnings(is_partial=is_partial)
    assert warning.endswith(f"units_sold in 2 rows, such as {text!r} on line 4.")
