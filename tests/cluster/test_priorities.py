import contextlib
import os
import sys

import pytest

from fixtures.catalog import create_items
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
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


async def test_worker_threads_get_the_bulk_priority_only_once_it_serves(tmp_path):
    async with LocalCluster.create(tmp_path, node_count=1, settings={"gateway": {"niceness": 3}}) as cluster:
        await cluster.wait_until_listening()
        (worker,) = (
            each for each in cluster.nodes[0].list_processes() if get_process_role(each) == "gateway"
        )

        def list_nice_values():
            values = set()
            for thread in worker.threads():
                with contextlib.suppress(ProcessLookupError):
                    values.add(os.getpriority(os.PRIO_PROCESS, thread.id))
            return values

        assert list_nice_values() == {worker.nice()}
        async with open_operator(cluster.config) as operator:
            await operator.import_catalog(create_items(20))
            await cluster.wait_until_ready()
            await operator.import_catalog(create_items(21))
        await wait_until(
            lambda: max(cluster.config.gateway.bulk_niceness, worker.nice()) in list_nice_values()
        )
