from random import Random

import pytest

from fixtures.kernels import read_fragment
from fixtures.seeds import list_seeds
from splitrank.compilation.fragments import FragmentTable


def draw_key(rng):
    return rng.randint(1, 3), rng.randrange(40), rng.choice((0, -1, 2**63 - 1)), rng.choice((0, 1 << 40))


@pytest.mark.parametrize("seed", list_seeds(3))
def test_table_equals_a_dictionary(seed):
    rng, table, expected = Random(seed), FragmentTable(), {}
    for _ in range(4000):
        key, draw = draw_key(rng), rng.random()
        if draw < 0.5:
            expected[key] = rng.randbytes(rng.randrange(20))
            table.add_fragment(key, bytes(bytearray(expected[key])))  # Only the table keeps this copy alive.
        elif draw < 0.998:
            table.discard_fragment(key)
            expected.pop(key, None)
        else:
            table.clear_fragments()
            expected.clear()
        for each in (key, draw_key(rng)):
            assert (read_fragment(table, each), each in table) == (expected.get(each), each in expected)


def test_full_table_keeps_its_newest_fragments():
    table = FragmentTable(max_bytes=100_000)
    for index in range(1000):
        table.add_fragment((1, index, 0, 0), b"%1000d" % index)
    kept = [int(content) for index in range(1000) if (content := read_fragment(table, (1, index, 0, 0)))]
    assert kept == list(range(1000 - len(kept), 1000))
    assert 50 < len(kept) <= 101
