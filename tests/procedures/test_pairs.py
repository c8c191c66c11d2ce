"""Every ordered pair of the documented procedures, under uploads, followed by the loss of every machine.

By default, a fixed sample runs that has every procedure. `make test-procedures` sets ALL_PROCEDURE_PAIRS.
"""

import itertools
import os
import random

import pytest

from tests.procedures.machines import deploy_cluster
from tests.procedures.procedures import PROCEDURES, remove_store_node, restore_backup
from tests.procedures.traffic import run_traffic

pytestmark = pytest.mark.slow

ALL_PAIRS = list(itertools.product(PROCEDURES, repeat=2))


def sample_pairs():
    """Return three random pairs, and enough further ones that each procedure occurs."""
    pairs = random.Random(1).sample(ALL_PAIRS, 3)
    missing = [each for each in PROCEDURES if not any(each in pair for pair in pairs)]
    return pairs + list(itertools.zip_longest(missing[::2], missing[1::2], fillvalue=PROCEDURES[0]))


PAIRS = ALL_PAIRS if "ALL_PROCEDURE_PAIRS" in os.environ else sample_pairs()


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
