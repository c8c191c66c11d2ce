"""Kernels that repeat a lookup of other processes agree with it."""

import math
from random import Random

import numpy as np
import pytest

from fixtures import kernels
from fixtures.seeds import list_seeds
from splitrank.candidates.layout import SNAPSHOT
from splitrank.candidates.ordered_items import OrderIndex
from splitrank.catalog.segments import assign_revision, create_table, decode_segment, encode_segment
from splitrank.catalog.sku_index import PRODUCT_MASK, find_item_number
from splitrank.catalog.source import compute_item_keys
from splitrank.catalog.view import KEY_DTYPE, KEYS, REMOVALS, SKU_DTYPE, SKUS, CatalogView
from splitrank.compilation.memory import Record
from splitrank.model.quality_signal import is_in_cohort
from splitrank.protocol.digests import compute_item_key


@pytest.mark.parametrize("seed", list_seeds(2))
def test_gateway_asks_the_cohort_whose_comparisons_aggregators_accept(seed):
    rng = Random(seed)
    for _ in range(1000):
        version, fraction = rng.choice((1, 77, 2**32 - 1)), rng.choice((0.0, 0.1, rng.random(), 1.0))
        cohort_seed, device_id = rng.randbytes(rng.choice((0, 16, 32))), rng.randbytes(16)
        threshold = math.ceil(fraction * 2**32)
        snapshot = Record(
            SNAPSHOT, model_version=version, cohort_seed=cohort_seed, cohort_threshold=threshold
        )
        assert kernels.is_in_cohort(snapshot, device_id) == is_in_cohort(
            device_id, version, cohort_seed, fraction
        )


@pytest.mark.parametrize("seed", list_seeds(20))
def test_orders_name_the_items_that_writers_find(seed):
    rng, names = Random(seed), [f"name-{index}" for index in range(120)]
    keys, item_count, segments = compute_item_keys(names), 0, []
    for revision in range(1, rng.randint(2, 5)):
        added = range(item_count, item_count := item_count + rng.randint(1, 25))
        products = [rng.randrange(item_count) for _ in range(rng.choice((0, 5, 150)))]
        sku_keys = [
            int(rng.choice(keys)) & ~PRODUCT_MASK | (0, 1, PRODUCT_MASK)[each % 3] for each in products
        ]
        segment = {
            KEYS: create_table(keys[added], np.array([(each, 1) for each in added], KEY_DTYPE)),
            SKUS: create_table(
                np.uint64(sku_keys), np.array([(rng.random() < 0.7, each) for each in products], SKU_DTYPE)
            ),
            REMOVALS: create_table(np.uint32(rng.sample(range(item_count), item_count // 8)), None),
        }
        segments.append(decode_segment(encode_segment(assign_revision(segment, revision))))
        orders = OrderIndex(view := CatalogView(segments))
        for name in names:
            expected = find_item_number(view, name)
            assert orders.find_items(compute_item_key(name)) == ([] if expected is None else [expected])
