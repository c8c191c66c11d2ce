"""An override applies only to the outage, and the absent nodes, for which the operator gave it."""

import pytest
from msgspec.structs import replace

from fixtures.aggregation import FEATURE_SPACE
from fixtures.etcd import EtcdCluster
from splitrank.aggregation.log import ShardLog
from splitrank.cluster.etcd.decision_table import MemberReport
from splitrank.cluster.etcd.recovery import OverridePlanner, recover_groups
from splitrank.errors import SplitRankError
from splitrank.store.fencing import is_recovery_pending
from splitrank.versions.releases import publish_initial_version

REPORTS = {"A": MemberReport(outage_id="first"), "B": MemberReport(outage_id="first"), "C": None}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, True),
        ({"A": replace(REPORTS["A"], outage_id="second")}, False),
        ({"A": replace(REPORTS["A"], monotonic_time=16)}, False),
        ({"B": None}, False),
    ],
    ids=["same outage", "later outage", "delayed request", "another silent node"],
)
def test_supervisor_accepts_only_a_current_override(changes, expected):
    planner = OverridePlanner(start_time=0, now=1)
    assert planner.plan_overrides(REPORTS, now=1) == {}
    assert planner.plan_overrides(REPORTS, now=4)["A"].is_valid("A", REPORTS | changes) == expected


@pytest.mark.parametrize("first_reports", [REPORTS, dict.fromkeys(REPORTS)])
def test_command_that_was_suspended_within_its_timeout_refuses_a_new_outage(first_reports):
    planner = OverridePlanner(start_time=0, now=1)
    planner.plan_overrides(first_reports, now=1)
    with pytest.raises(SplitRankError, match="may have begun after"):
        planner.plan_overrides({"A": MemberReport(outage_id="second"), "B": None, "C": None}, now=7)


def test_command_that_was_suspended_before_its_first_poll_refuses():
    with pytest.raises(SplitRankError, match="may have begun after"):
        OverridePlanner(start_time=0, now=60).plan_overrides(REPORTS, now=60)


def test_node_of_a_release_without_epochs_is_not_overridden():
    with pytest.raises(SplitRankError, match="the release on B cannot start the epoch"):
        OverridePlanner(start_time=0, now=1).plan_overrides(REPORTS | {"B": MemberReport()}, now=1)


@pytest.mark.slow
async def test_recovery_of_an_empty_log_group_continues_when_its_other_nodes_start(tmp_path):
    settings = {"store": {"log_group_count": 1, "member_count": 3}}
    async with EtcdCluster(tmp_path, node_count=6, settings=settings) as cluster:
        await publish_initial_version(cluster.configs[0], cluster.stores, FEATURE_SPACE)
        await (log := ShardLog(cluster.stores, 0)).renew_fence()
        await log.register_fence()
        await cluster.kill(3, 4, 5)
        for index in (3, 4, 5):
            cluster.erase_disk(index)
        cluster.start(3)
        assert not await recover_groups(cluster.configs[0], timeout=120)
        assert await is_recovery_pending(cluster.stores)
