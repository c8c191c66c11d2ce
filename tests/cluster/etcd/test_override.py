"""An override applies only to the outage, and the absent nodes, for which the operator gave it."""

import pytest
from msgspec.structs import replace

from splitrank.cluster.etcd.decision_table import MemberReport
from splitrank.cluster.etcd.recovery import OverridePlanner
from splitrank.errors import SplitRankError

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
