import os
import sys

import pytest

from fixtures.waiting import wait_until
from splitrank.cluster.launcher import LocalCluster
from splitrank.simulation.harness.resources import get_process_role

pytestmark = pytest.mark.slow


async def test_niceness_applies_to_gateways_only(tmp_path):
    async with LocalCluster.create(tmp_path, node_count=1, settings={"gateway": {"niceness": 3}}) as cluster:

        def get_nice_values():
            return {get_process_role(each): each.nice() for each in cluster.nodes[0].list_processes()}

        base_value = os.nice(0)
        expected_values = dict.fromkeys(("supervisor", "follower", "control", "aggregator"), base_value)
        await wait_until(lambda: get_nice_values() == expected_values | {"gateway": min(base_value + 3, 19)})

        def get_policies():
            processes = cluster.nodes[0].list_processes()
            return {get_process_role(each): os.sched_getscheduler(each.pid) for each in processes}

        if sys.platform == "linux":
            expected_policies = dict.fromkeys(expected_values, os.SCHED_BATCH) | {"gateway": os.SCHED_OTHER}
            await wait_until(lambda: get_policies() == expected_policies)
