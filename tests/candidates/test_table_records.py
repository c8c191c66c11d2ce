"""The index of a table's keys, interpreted. test_item_groups.py covers its machine code."""

from random import Random

import numpy as np
import pytest

from fixtures.seeds import list_seeds
from splitrank.candidates.table_records import KEY_INDEX, find_key, index_keys
from splitrank.compilation.memory import Record

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


@pytest.mark.parametrize("seed", list_seeds(3))
@pytest.mark.parametrize("key_count", [0, 1, 33, 500])
@pytest.mark.parametrize("gap_count", [0, 1, 3000, 10**6, 2**32 - 500])
def test_index_finds_each_key_and_no_other(seed, key_count, gap_count):
    rng, end = Random(seed), key_count + gap_count
    # Half of the keys are consecutive, so that they share cells.
    start = rng.randrange(end - key_count // 2 + 1)
    keys = sorted({*rng.sample(range(end), key_count), *range(start, start + key_count // 2)})
    record = Record(KEY_INDEX, **index_keys(np.array(keys, np.uint32)))
    indexes = {key: index for index, key in enumerate(keys)}
    for key in {0, 2**32 - 1, *(max(key + offset, 0) for key in keys for offset in (-1, 0, 1, 32))}:
        assert find_key(record.fields, key) == indexes.get(key, -1)
