"""The rules of `store resume`. tests/simulation/test_resume.py and tests/procedures run whole nodes."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fixtures.seeds import get_seed_count
from splitrank.cluster.etcd.decision_table import (
    OVERRIDE_COMMAND,
    Action,
    GroupMember,
    MemberReport,
    decide_without_quorum,
)
from splitrank.cluster.etcd.raft_log import RaftLog
from splitrank.cluster.etcd.resumption import check_survivors
from splitrank.errors import SplitRankError
from tests.cluster.etcd.test_decision_table import create_members, create_report

DECLARED = {"lost_names": ("C",), "is_idle": True}


def list_actions(reports):
    return [
        decide_without_quorum(name, reports, has_timed_out=True).action for name in reports if reports[name]
    ]


@settings(max_examples=get_seed_count(200))
@given(st.sampled_from(["ABC", "ABCD", "ABCDE"]), st.data())
def test_only_one_idle_survivor_with_every_acknowledged_write_resumes(names, data):
    """A majority acknowledged index 10. Any nodes are declared, and any survivor may be empty or damaged."""
    holders = data.draw(st.permutations(names))[: len(names) // 2 + 1]
    lost_names = tuple(data.draw(st.permutations(names))[: data.draw(st.integers(1, len(names) - 1))])
    is_rare = st.sampled_from([False] * 5 + [True])
    reports = dict.fromkeys(names)
    for name in sorted(set(names) - set(lost_names)):
        index = data.draw(st.integers(10, 12) if name in holders else st.integers(7, 9))
        report = create_report(name, index, voters=names, is_damaged=data.draw(is_rare))
        reports[name] = replace(
            MemberReport() if data.draw(is_rare) else report,
            lost_names=() if data.draw(is_rare) else lost_names,
            is_idle=not data.draw(is_rare),
        )
    survivors = {name: report for name, report in reports.items() if report}
    sources = [name for name in survivors if decide_without_quorum(name, reports).action is Action.RESUME]
    is_prepared = all(each.is_idle and each.lost_names for each in survivors.values())
    assert len(sources) <= is_prepared and all(reports[name].log.position[1] >= 10 for name in sources)
    if is_prepared and 2 * len(lost_names) < len(names):
        assert sources or any(each.is_damaged or not each.log for each in survivors.values())


def test_running_survivor_stops_before_a_log_is_chosen():
    running = create_report("B", 8, lost_names=("C",), is_running=True)
    reports = {"A": create_report("A", 9, **DECLARED), "B": running, "C": None}
    assert list_actions(reports) == [Action.WAIT, Action.STOP]


def test_declaration_ends_the_timeout_after_which_four_members_start_without_one():
    reports = {name: create_report(name, 9, voters="ABCD", **DECLARED) for name in "ABD"} | {"C": None}
    assert list_actions(reports) == [Action.RESUME, Action.WAIT, Action.WAIT]


def test_four_members_start_without_one_once_the_declared_node_has_left():
    reports = {name: create_report(name, 9, voters="ABDE", target_size=4, **DECLARED) for name in "ABD"}
    assert list_actions(reports | {"E": None}) == [Action.START] * 3


def test_interrupted_resume_continues_although_a_survivor_is_rebuilding():
    reseeded = create_report("A", 12, term=2**32 + 3, voters="A", **DECLARED)
    reports = {"A": reseeded, "B": MemberReport(members=create_members("A"), **DECLARED), "C": None}
    assert list_actions(reports) == [Action.RESUME, Action.WAIT]


LEARNER = MemberReport(
    log=RaftLog(1, 7, (2, 9)), members=(*create_members("AC"), GroupMember("B", 7, is_voter=False))
)


@pytest.mark.parametrize(
    ("report", "message"),
    [
        (None, "no answer from B"),
        (create_report("B", 9), "the release on B cannot resume"),
        (MemberReport(lost_names=()), f"disk of B is empty.*{OVERRIDE_COMMAND}"),
        (create_report("B", 9, lost_names=(), is_damaged=True), f"disk of B .*damaged.*{OVERRIDE_COMMAND}"),
        (replace(LEARNER, lost_names=()), f"disk of B .*partly rebuilt.*{OVERRIDE_COMMAND}"),
        (create_report("B", 9, lost_names=(), has_free_space=False), "disk of B is full"),
        (create_report("B", 9, lost_names=(), cluster_id=2), "different clusters"),
        (create_report("B", 9, lost_names=(), voters="BCX"), "C, X can have committed writes"),
    ],
)
def test_command_names_the_unmet_precondition(report, message):
    with pytest.raises(SplitRankError, match=message):
        check_survivors({"A": create_report("A", 9, lost_names=()), "B": report, "C": None}, ["C"])
