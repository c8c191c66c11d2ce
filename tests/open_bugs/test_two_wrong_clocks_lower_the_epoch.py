import pytest

from fixtures.cluster import run_cluster
from fixtures.node_commands import offset_node_clock, run_node_command
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.store.compatibility import HEARTBEAT_PREFIX
from splitrank.store.interface import get_prefix_range

WRONG_CLOCK_COUNT = 2


async def restore_new_cluster(directory, backup_path, node_count, wrong_clock_count=0):
    """Restore through the first node once every node has sent a heartbeat, and return the epoch."""
    cluster = LocalCluster.create(directory, node_count=node_count)
    for node in cluster.nodes[:wrong_clock_count]:
        offset_node_clock(node, -1800)
    async with cluster, open_operator(cluster.config) as operator:

        async def has_all_heartbeats():
            heartbeat_range = get_prefix_range(HEARTBEAT_PREFIX)
            return len(await operator.stores.control.get_range(*heartbeat_range, node_count)) == node_count

        await wait_until(has_all_heartbeats)
        return (await run_node_command(cluster.nodes[0], "store", "restore", backup_path))["version"]


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="MajorityClock.record_poll trusts the own clock as soon as one other node agrees with it",
)
async def test_epoch_exceeds_lost_versions_while_three_of_five_clocks_are_right(tmp_path):
    backup_path = tmp_path / "backup"
    async with run_cluster(tmp_path / "original") as (cluster, _):
        await run_node_command(cluster.nodes[0], "store", "backup", backup_path)
    lost_epoch = await restore_new_cluster(tmp_path / "lost", backup_path, node_count=1)

    epoch = await restore_new_cluster(
        tmp_path / "new", backup_path, node_count=5, wrong_clock_count=WRONG_CLOCK_COUNT
    )

    assert epoch > lost_epoch
