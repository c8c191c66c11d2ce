import random

import numpy as np
import pytest

from fixtures.seeds import list_seeds
from splitrank.candidates.packs import list_checkpoints
from splitrank.catalog.segments import assign_revision, create_table, merge_segments
from splitrank.catalog.view import AVAILABILITIES, PRICES, CatalogView


def create_segment(revision, keys, name=PRICES):
    return assign_revision({name: create_table(np.array(keys, np.uint32), None)}, revision)


def get_checkpoint_revision(*segments):
    return next(iter(list_checkpoints(CatalogView(segments))))


@pytest.mark.parametrize("seed", list_seeds(5))
def test_deltas_that_repeat_compacted_rows_leave_the_checkpoint_as_it_is(seed):
    """A commit during a compaction merges its rows with a small delta that the compaction has merged too."""
    generator = random.Random(seed)
    delta = create_segment(2, generator.sample(range(20), 5))
    compacted = merge_segments([create_segment(1, range(100)), delta])
    for revision in range(3, 10):
        later = create_segment(revision, generator.sample(range(20), 2))
        assert get_checkpoint_revision(compacted, delta, later) == 2
        delta = merge_segments([delta, later])
        assert get_checkpoint_revision(compacted, delta) == 2


@pytest.mark.parametrize(
    ("keys", "name"),
    [([7, 8], PRICES), ([7, 100], PRICES), ([7], AVAILABILITIES)],
    ids=["changed row", "new row", "new table"],
)
def test_no_checkpoint_ends_inside_a_revision(keys, name):
    snapshot = merge_segments([create_segment(1, range(100)), create_segment(2, [7])])
    delta = merge_segments([create_segment(2, keys, name), create_segment(3, [50])])
    assert list(list_checkpoints(CatalogView([snapshot, delta]))) == [3]
