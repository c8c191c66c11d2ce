"""Every ordered pair of the documented procedures, under uploads, followed by the loss of every machine.

By default, three fixed pairs run, and a sample that is seeded by the product's source. `make test-procedures`
sets ALL_PROCEDURE_PAIRS, and with `ARGS='-k FIRST-SECOND'` repeats a pair that has left the sample.
"""

import hashlib
import itertools
import os
import random
from pathlib import Path

import pytest

from tests.procedures.machines import deploy_cluster
from tests.procedures.procedures import PROCEDURES, remove_store_node, restore_backup
from tests.procedures.traffic import run_traffic

pytestmark = pytest.mark.slow

ALL_PAIRS = list(itertools.product(PROCEDURES, repeat=2))
FIXED_PAIRS = random.Random(1).sample(ALL_PAIRS, 3)
SOURCE_PATTERNS = ("src/splitrank/**/*.py", "sdk/python/splitrank/**/*.py")


def sample_pairs(root_directory):
    """Depends only on the files' contents, so every checkout and xdist worker collects the same tests."""
    paths = itertools.chain.from_iterable(map(root_directory.glob, SOURCE_PATTERNS))
    digests = sorted(hashlib.sha256(path.read_bytes()).digest() for path in paths)
    assert digests, f"no file in {root_directory} matches {SOURCE_PATTERNS}"
    return random.Random(b"".join(digests)).sample(ALL_PAIRS, 3)


DEFAULT_PAIRS = list(dict.fromkeys(FIXED_PAIRS + sample_pairs(Path(__file__).parents[2])))
PAIRS = ALL_PAIRS if "ALL_PROCEDURE_PAIRS" in os.environ else DEFAULT_PAIRS


def test_sample_depends_only_on_the_source(tmp_path):
    def sample_checkout(name, source):
        (package_directory := tmp_path / name / "src/splitrank").mkdir(parents=True)
        (package_directory / "module.py").write_text(source)
        (package_directory / "module.pyc").write_text(name)
        (tmp_path / name / "README.md").write_text(name)
        return sample_pairs(tmp_path / name)

    expected = sample_checkout("original", "VALUE = 1")
    assert sample_checkout("copy", "VALUE = 1") == expected
    assert sample_checkout("changed", "VALUE = 2") != expected


@pytest.mark.parametrize("pair", PAIRS, ids=lambda pair: "-".join(procedure.__name__ for procedure in pair))
async def test_saved_files_restore_the_cluster_after_two_procedures(tmp_path, pair):
    node_count, log_group_count = 3 + pair.count(remove_store_node), sum(map(PROCEDURES.index, pair)) % 2
    async with (
        deploy_cluster(tmp_path, node_count, log_group_count) as machines,
        run_traffic(machines) as traffic,
    ):
        for run_procedure in pair:
            await run_procedure(machines, traffic)
            await traffic.write_everything()
        await restore_backup(machines, traffic, loses_machines=True)
