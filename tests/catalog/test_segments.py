import numpy as np
import pytest

from splitrank.catalog import segments
from splitrank.catalog.segments import TableChain, assign_revision, create_table

ROW_DTYPE = np.dtype([("value", "<u4")])


@pytest.mark.parametrize("key_type", [np.uint16, np.uint32, np.int64])
@pytest.mark.parametrize("seed", range(5))
def test_scan_returns_the_newest_row_of_each_key(monkeypatch, seed, key_type):
    monkeypatch.setattr(segments, "_MIN_SCANNED_KEY_COUNT", 2)
    generator, tables, expected_values = np.random.default_rng(seed), [], {}
    for revision, row_count in enumerate(generator.permutation([400, 150, 20, 3, 1]), 1):
        keys = generator.choice(400, row_count, replace=False).astype(np.uint32)
        rows = generator.integers(1, 1 << 20, row_count).astype(ROW_DTYPE)
        tables.append(assign_revision({"": create_table(keys, rows)}, revision)[""])
        expected_values |= dict(zip(keys.tolist(), rows["value"].tolist(), strict=True))
    keys = generator.integers(0, 450, 300).astype(key_type)
    for each in (np.unique(keys), np.sort(keys), keys):
        values = TableChain(tables).get_rows(each, ROW_DTYPE)["value"]
        assert values.tolist() == [expected_values.get(key, 0) for key in each.tolist()]
