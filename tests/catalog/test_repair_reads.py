"""The faster reads of a repair give the results of the plain ones."""

from random import Random

import numpy as np
import pytest

from fixtures.catalog import create_item
from fixtures.libraries import draw_values
from fixtures.seeds import list_seeds
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog import category_codes, plan_candidates, segments
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.plan_candidates import CandidateSelector
from splitrank.catalog.plans import repair_libraries
from splitrank.catalog.segments import create_table, encode_segment
from splitrank.catalog.view import ITEMS, CatalogView, compact_segments

ITEM_COUNT = 1500


def list_item_numbers(view):
    return np.unique(view.get_chain(ITEMS).list_keys())


def read_category_indexes(view, item_numbers):
    codes = view.get_chain(category_codes.CATEGORY_CODES).get_rows(item_numbers, np.dtype([("code", "<u2")]))
    keys = view.get_records(item_numbers)["category"].astype(np.uint32) << 16 | codes["code"]
    unique_keys, indexes = np.unique(keys, return_inverse=True)
    return indexes.astype(np.min_scalar_type(len(unique_keys)))


@pytest.mark.parametrize("seed", list_seeds(3))
def test_repair_equals_that_of_the_plain_reads(monkeypatch, seed):
    rng, repair_count = Random(seed), 0
    category_count = rng.choice([3, 256, 900])

    def draw_item(index):
        category, rank = f"Category {rng.randrange(category_count)}", rng.randrange(1, ITEM_COUNT)
        return create_item(index, category=category, sales_rank=rank)

    monkeypatch.setattr(segments, "_MIN_SCANNED_KEY_COUNT", 2)
    catalog = LocalCatalog(list(map(draw_item, range(ITEM_COUNT))), slot_count=1024)
    for step in range(6):
        indexes = rng.sample(range(ITEM_COUNT + 400), [3, 50, 600][step % 3])
        upserts = [
            ItemPatch(f"item-{each}", draw_values(rng))
            if f"item-{each}" in catalog.entries
            else draw_item(each)
            for each in indexes[::2]
        ]
        catalog.apply_changes(upserts, [f"item-{each}" for each in indexes[1::2]], plans_libraries=False)
        if rng.random() < 0.3:
            catalog.view = CatalogView([compact_segments(catalog.view.segments, [catalog.feature_space])])
        segment = repair_libraries(catalog.view, catalog.revision + 1)
        with monkeypatch.context() as patch:
            patch.setattr(segments, "_MIN_SCANNED_KEY_COUNT", np.inf)
            patch.setattr(CatalogView, "list_item_numbers", list_item_numbers)
            patch.setattr(plan_candidates, "read_category_indexes", read_category_indexes)
            patch.setattr(
                CandidateSelector, "_popularities", property(lambda self: self._records["popularity"])
            )
            assert encode_segment(segment) == encode_segment(
                repair_libraries(catalog.view, catalog.revision + 1)
            )
        repair_count += bool(segment)
    assert repair_count


@pytest.mark.parametrize("item_count", [0, 1, 255, 256, 3000])
@pytest.mark.parametrize("seed", list_seeds(2))
def test_categories_that_share_a_bucket_have_their_own_indexes(seed, item_count):
    generator, item_numbers = np.random.default_rng(seed), np.arange(3000, dtype=np.uint32)
    buckets = generator.choice([0, 1, 0xFFFF, *generator.integers(0, 0xFFFF, 200)], 3000)
    codes = generator.choice([0, 1, 0xFFFF], 3000)
    segment = {
        ITEMS: create_table(item_numbers, buckets.astype([("category", "<u2")])),
        category_codes.CATEGORY_CODES: create_table(item_numbers, codes.astype([("code", "<u2")])),
    }
    view = CatalogView([segments.assign_revision(segment, 1)])
    expected_indexes = np.unique((buckets << 16 | codes)[:item_count], return_inverse=True)[1]
    indexes = category_codes.read_category_indexes(view, item_numbers[:item_count])
    assert indexes.tolist() == expected_indexes.tolist()
