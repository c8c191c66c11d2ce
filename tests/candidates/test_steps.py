import random

import numpy as np
import pytest

from fixtures.catalog import create_item
from splitrank.candidates.local import LocalCatalog
from splitrank.candidates.steps import generate_steps, read_library
from splitrank.protocol.tables import encode_table


@pytest.mark.parametrize("seed", range(3))
def test_step_to_a_new_plan_omits_only_slots_whose_rows_are_unchanged(seed):
    rng, narrow_count = random.Random(seed), 0
    related_items = {
        f"item-{index}": [f"item-{each}" for each in rng.sample(range(1400), 6) if each != index]
        for index in range(1400)
    }
    catalog = LocalCatalog(list(map(create_item, range(1400))), related_items=related_items, slot_count=1024)
    steps = [read_library(catalog.view, catalog.revision, each, catalog.feature_space) for each in ("", "DE")]
    for index in range(12):
        items = [
            create_item(
                rng.randrange(1500), sales_rank=rng.randrange(1, 900), regions=rng.choice([(), ("DE",)])
            )
            for _ in range(3 if index > 5 else 0)
        ]
        removed_ids = {f"item-{rng.randrange(1000)}" for _ in range(3)} - {each.item_id for each in items}
        catalog.apply_changes(items, sorted(removed_ids))
        catalog.plan_libraries(swap_count=2)
        old_steps, steps = steps, list(generate_steps(steps, catalog.view, catalog.revision))
        for old, new in zip(old_steps, steps, strict=True):
            slots = np.setdiff1d(np.arange(len(new.encoder.plan.item_numbers)), new.changed_slots)
            if len(slots):
                narrow_count += new.encoder.plan.last_revision > old.encoder.revision
                assert np.array_equal(old.select_revisions(slots), new.select_revisions(slots))
                assert np.array_equal(*(each.encoder.get_availabilities(slots) for each in (old, new)))
                old_table, new_table = (each.encoder.read_whole_items(slots) for each in (old, new))
                assert new_table.related_slots is not None
                assert encode_table(old_table) == encode_table(new_table)
    assert narrow_count > 12
