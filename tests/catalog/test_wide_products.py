"""The work of a change is at most linear in the product's variants times its regions."""

import sys

import pytest

from fixtures.catalog_files import StoredCatalog


def count_steps(function):
    """Return the number of executed lines, which does not depend on the machine's load."""
    step_count = 0

    def trace(*_):
        nonlocal step_count
        step_count += 1
        return trace

    previous = sys.gettrace()
    sys.settrace(trace)
    try:
        function()
    finally:
        sys.settrace(previous)
    return step_count


def count_change_steps(directory, variant_count, region_count, has_distinct_prices):
    catalog, skus = StoredCatalog(directory), [f"S{index}" for index in range(variant_count)]
    rows = (f"p,{sku},P,{100 + index * has_distinct_prices}\n" for index, sku in enumerate(skus))
    catalog.import_file("item_id,variant_id,title,price\n" + "".join(rows))
    offers = {f"R{index}": {"price": "80", "sale_price": "70"} for index in range(region_count)}
    upserts = [
        {"item_id": "p", "offers": offers},
        {"item_id": "S1", "available": False},
        {"item_id": "p", "offers": {region: {"available": True} for region in offers}},
        {"item_id": "p", "price": "90", "skus": [*skus, *(f"new {sku}" for sku in skus)]},
    ]
    return [count_steps(lambda each=each: catalog.send_request(upserts=[each])) for each in upserts]


@pytest.mark.parametrize(("variant_count", "region_count"), [(32, 8), (8, 32)])
def test_four_times_the_variants_or_regions_take_at_most_four_times_the_work(
    tmp_path, variant_count, region_count
):
    small, large = (
        count_change_steps(tmp_path, *each, True) for each in [(8, 8), (variant_count, region_count)]
    )
    assert all(new < 4.2 * old for old, new in zip(small, large, strict=True)), (small, large)


def test_import_of_regional_rows_takes_linear_work(tmp_path):
    def count_import_steps(region_count):
        regions = ["", *(f"R{index}" for index in range(region_count))]
        rows = (f"p,S{index},P,{region},{100 + index}\n" for index in range(4) for region in regions)
        content = "item_id,variant_id,title,region,price\n" + "".join(rows)
        return count_steps(lambda: StoredCatalog(tmp_path).import_file(content))

    count_import_steps(1)  # The first import also loads modules and fills caches.
    assert count_import_steps(256) < 4.2 * count_import_steps(64)


def test_variants_with_equal_offers_are_changed_together(tmp_path):
    small, large = (count_change_steps(tmp_path, count, 32, False) for count in (8, 32))
    assert all(new < 2 * old for old, new in zip(small, large, strict=True)), (small, large)
