import itertools
import random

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
    decide_foreign_disk,
    decide_with_quorum,
    decide_without_quorum,
    may_be_superseded,
)
from splitrank.cluster.etcd.history import VoterMark
from splitrank.cluster.etcd.raft_log import RaftLog

EMPTY = MemberReport()
WAIT, BOOTSTRAP, START, REBUILD, RESEED, RECOVER, RESUME, STOP = Action


def create_members(names):
    return tuple(GroupMember(name, ord(name), is_voter=True) for name in names)


def create_report(name, index, *, term=2, voters="ABC", cluster_id=1, **fields):
    return MemberReport(
        log=RaftLog(cluster_id, ord(name), (term, index)), members=create_members(voters), **fields
    )


@pytest.mark.parametrize(
    ("report", "members", "expected"),
    [
        (create_report("A", 5), create_members("ABC"), START),
        (EMPTY, create_members("ABC"), REBUILD),
        (create_report("A", 5), create_members("BC"), REBUILD),
        (create_report("A", 5), (GroupMember("A", 7, is_voter=True), *create_members("BC")), REBUILD),
        (create_report("A", 5), (GroupMember("A", ord("A"), is_voter=False), *create_members("BC")), REBUILD),
        (create_report("A", 5, is_damaged=True), create_members("ABC"), REBUILD),
        (create_report("A", 5, is_damaged=True, has_free_space=False), create_members("ABC"), WAIT),
    ],
    ids=["intact", "empty", "removed", "earlier member", "learner", "old or damaged", "full"],
)
def test_table_with_a_quorum(report, members, expected):
    assert decide_with_quorum("A", report, members).action is expected


@pytest.mark.parametrize(
    ("voters", "other_report", "expected"),
    [
        ("ABC", None, True),
        ("ABC", EMPTY, True),
        ("ABC", create_report("B", 9, term=3, is_damaged=True), True),
        ("ABC", create_report("B", 9, is_damaged=True), False),
        ("ABC", create_report("B", 4), False),
        ("AB", None, False),
    ],
    ids=["absent", "empty", "later term", "same term", "behind", "no quorum without A"],
)
def test_log_may_be_superseded_only_by_a_quorum_of_unknown_or_later_logs(voters, other_report, expected):
    reports = {"A": create_report("A", 5, voters=voters), "B": other_report, "C": None}
    assert may_be_superseded("A", reports) is expected


# The reports of A, B and C; then the action of each node that answers, without and with the override.
CASES_WITHOUT_QUORUM = {
    "first start": ([EMPTY] * 3, [BOOTSTRAP] * 3, [BOOTSTRAP] * 3),
    "first start, one node missing": ([EMPTY, EMPTY, None], [WAIT] * 2, [BOOTSTRAP] * 2),
    "first start, two nodes missing": ([EMPTY, None, None], [WAIT], [RESEED]),
    "first start with different topologies": (
        [EMPTY, EMPTY, MemberReport(topology_revision=1)],
        [WAIT] * 3,
        [WAIT] * 3,
    ),
    "first start, one member has other initial members": (
        [EMPTY, EMPTY, MemberReport(bootstrap_token=",B,C")],
        [WAIT, WAIT, STOP],
        [WAIT, WAIT, STOP],
    ),
    "a node that is behind is already reseeding": (
        [create_report("A", 9), create_report("B", 5, is_reseeding=True), None],
        [WAIT] * 2,
        [WAIT] * 2,
    ),
    "first start, one node ahead": (
        [create_report("A", 3, term=1, voters=""), EMPTY, EMPTY],
        [BOOTSTRAP] * 3,
        [BOOTSTRAP] * 3,
    ),
    "all stopped": (
        [create_report("A", 5), create_report("B", 9), create_report("C", 7)],
        [WAIT, START, WAIT],
        [WAIT, START, WAIT],
    ),
    "a higher term beats a longer log": (
        [create_report("A", 5, term=3), create_report("B", 9), create_report("C", 9)],
        [START, WAIT, WAIT],
        [START, WAIT, WAIT],
    ),
    "the most recent runs": (
        [create_report("A", 5), create_report("B", 9, is_running=True), create_report("C", 7)],
        [WAIT, WAIT, START],
        [WAIT, WAIT, START],
    ),
    "a quorum runs": (
        [
            create_report("A", 5),
            create_report("B", 9, is_running=True),
            create_report("C", 7, is_running=True),
        ],
        [WAIT] * 3,
        [WAIT] * 3,
    ),
    "one silent": ([create_report("A", 9), create_report("B", 5), None], [WAIT, WAIT], [RECOVER, WAIT]),
    "the silent one was removed": (
        [create_report("A", 9, voters="AB"), create_report("B", 9, voters="AB"), None],
        [START, START],
        [START, START],
    ),
    "only an old disk says that the silent one was removed": (
        [create_report("A", 5, voters="AB"), create_report("B", 9), None],
        [WAIT, WAIT],
        [WAIT, RECOVER],
    ),
    "one empty": (
        [create_report("A", 9), EMPTY, create_report("C", 9)],
        [START, WAIT, START],
        [START, WAIT, START],
    ),
    "two empty": ([create_report("A", 9), EMPTY, EMPTY], [WAIT] * 3, [RECOVER, WAIT, WAIT]),
    "one empty, and one left for a rebuild that the survivor has not recorded": (
        [create_report("A", 9), MemberReport(members=create_members("AC")), EMPTY],
        [RESEED, WAIT, WAIT],
        [RESEED, WAIT, WAIT],
    ),
    "one of two voters empty": (
        [create_report("A", 9, voters="AB"), EMPTY, create_report("C", 5)],
        [RESEED, WAIT, WAIT],
        [RESEED, WAIT, WAIT],
    ),
    "one of two voters damaged": (
        [create_report("A", 9, voters="AB"), create_report("B", 9, voters="AB", is_damaged=True), None],
        [RESEED, WAIT],
        [RESEED, WAIT],
    ),
    "the more recent of two voters damaged": (
        [create_report("A", 8, voters="AB"), create_report("B", 9, voters="AB", is_damaged=True), None],
        [WAIT, WAIT],
        [RECOVER, WAIT],
    ),
    "one of two voters full": (
        [create_report("A", 9, voters="AB"), create_report("B", 9, voters="AB", has_free_space=False), None],
        [WAIT, WAIT],
        [RECOVER, WAIT],
    ),
    "one empty and one damaged": (
        [create_report("A", 9), create_report("B", 9, is_damaged=True), EMPTY],
        [WAIT] * 3,
        [RECOVER, WAIT, WAIT],
    ),
    "the most recent is damaged": (
        [create_report("A", 9, is_damaged=True), create_report("B", 8), create_report("C", 7)],
        [WAIT] * 3,
        [WAIT, RECOVER, WAIT],
    ),
    "one that is behind is full": (
        [
            create_report("A", 9, is_running=True),
            create_report("B", 8, has_free_space=False),
            create_report("C", 7),
        ],
        [WAIT, WAIT, START],
        [WAIT, WAIT, START],
    ),
    "a removed member still runs": (
        [create_report("A", 9, voters="AB"), create_report("B", 5), create_report("C", 7, is_running=True)],
        [WAIT, WAIT, STOP],
        [WAIT, WAIT, STOP],
    ),
    "disks of two clusters": (
        [create_report("A", 9, cluster_id=2), create_report("B", 5), create_report("C", 5)],
        [WAIT] * 3,
        [WAIT] * 3,
    ),
}


@pytest.mark.parametrize("case", CASES_WITHOUT_QUORUM)
def test_table_without_a_quorum(case):
    report_list, *expected = CASES_WITHOUT_QUORUM[case]
    reports = dict(zip("ABC", report_list, strict=True))
    actions = [
        [
            decide_without_quorum(name, reports, accept_data_loss=flag).action
            for name in reports
            if reports[name]
        ]
        for flag in (False, True)
    ]
    assert actions == expected


def test_waiting_names_the_silent_node_and_the_override():
    reports = {"A": create_report("A", 9), "B": create_report("B", 9), "C": None}
    reason = decide_without_quorum("A", reports).reason
    assert "no answer from C" in reason
    assert OVERRIDE_COMMAND in reason


@pytest.mark.parametrize("fault", ["damaged", "empty", "old"])
@pytest.mark.parametrize("learner_index", [8, 9])
def test_no_start_behind_a_learner_whose_promotion_was_not_recorded(fault, learner_index):
    """At index 9, B and the promoted C acknowledged a write that A lacks. Then B's disk failed."""
    members = (*create_members("AB"), GroupMember("C", ord("C"), is_voter=False))
    reports = {
        name: replace(create_report(name, index), members=members)
        for name, index in zip("ABC", (8, 7, learner_index), strict=True)
    }
    reports["B"] = EMPTY if fault == "empty" else replace(reports["B"], is_damaged=fault == "damaged")
    actions = {decide_without_quorum(name, reports).action for name in reports}
    assert (actions == {WAIT}) == (learner_index == 9)
    action = decide_without_quorum("A", reports, accept_data_loss=True).action
    assert action in ((RECOVER,) if learner_index == 9 else (START, RESEED))


def test_no_reseed_while_the_other_voters_could_form_a_quorum():
    """A damaged member is retried, and may start."""
    reports = {name: create_report(name, 9, voters="ABCD", is_damaged=name in "CD") for name in "ABCD"}
    assert decide_without_quorum("A", {**reports, "E": None}).action is WAIT
    assert decide_without_quorum("A", {**reports, "D": EMPTY, "E": None}).action is RESEED


@settings(max_examples=get_seed_count(300))
@given(st.sampled_from(["ABC", "ABCDE"]), st.data())
@pytest.mark.slow
def test_no_order_of_starts_can_elect_a_leader_without_an_acknowledged_write(names, data):
    """A majority acknowledged index 10. Then a minority lost or rolled back their disks."""
    quorum_size = len(names) // 2 + 1
    holders = data.draw(st.permutations(names))[:quorum_size]
    faulty = data.draw(st.permutations(names))[: data.draw(st.integers(0, quorum_size - 1))]
    running = [name for name in data.draw(st.permutations(names)) if name not in faulty]
    running = running[: data.draw(st.integers(0, quorum_size - 1))]
    reports = {}
    for name in names:
        is_holder = name in holders and name not in faulty
        index = data.draw(st.integers(10, 12) if is_holder else st.integers(7, 9))
        is_empty = name in faulty and data.draw(st.booleans())
        reports[name] = (
            EMPTY if is_empty else create_report(name, index, voters=names, is_running=name in running)
        )
    while True:
        stopped = [name for name in names if not reports[name].is_running]
        silent = data.draw(st.sampled_from(names))
        assert all(
            decide_without_quorum(name, {**reports, silent: None}).action is WAIT
            for name in stopped
            if name != silent
        )
        starting = [name for name in stopped if decide_without_quorum(name, reports).action is START]
        if not starting:
            break
        for name in data.draw(st.lists(st.sampled_from(starting), min_size=1)):
            reports[name] = replace(reports[name], is_running=True)
        indexes = [report.log.position[1] for report in reports.values() if report.is_running]
        # A quorum elects only a member whose log is at least as recent as each voter's.
        assert all(max(voters) >= 10 for voters in itertools.combinations(indexes, quorum_size))
    assert len(names) - len(stopped) >= quorum_size


@pytest.mark.parametrize(
    ("voters", "second_report", "expected"),
    [
        ("ABCD", {}, START),
        ("ABCDE", {}, WAIT),
        ("ABC", {}, WAIT),
        ("ABCD", None, WAIT),
        ("ABCD", {"log": None}, WAIT),
        ("ABCD", {"is_damaged": True}, WAIT),
        ("ABCD", {"members": create_members("ABD")}, WAIT),
        ("ABCD", {"target_size": 5}, WAIT),
        ("ABCD", {"target_size": 3}, WAIT),
    ],
)
def test_one_absent_node_is_tolerated_only_in_a_group_of_four_with_no_other_fault(
    voters, second_report, expected
):
    reports = {name: create_report(name, 9, voters=voters, target_size=len(voters)) for name in voters}
    reports |= {
        voters[-1]: None,
        "B": None if second_report is None else replace(reports["B"], **second_report),
    }
    assert decide_without_quorum("A", reports, has_timed_out=True).action is expected


@settings(max_examples=get_seed_count(200))
@given(st.sampled_from(["ABCD", "ABCDE"]), st.integers().map(random.Random))
@pytest.mark.slow
def test_no_sequence_of_silences_and_crashes_lets_old_disks_complete_a_quorum(names, rng):
    """Three members acknowledged index 10, and a minority has forgotten it. A silent one may be running."""
    old_count = (len(names) - 1) // 2
    others = rng.sample(names, len(names) - old_count)
    holders = others[: 3 - old_count]
    indexes = {name: rng.randint(10, 11) if name in holders else rng.randint(8, 9) for name in names}
    running = set(rng.sample(others, rng.randint(0, 2)))
    for _ in range(40):
        name, silent = rng.sample(names, 2)
        reports = {
            each: create_report(each, indexes[each], voters=names, target_size=5, is_running=each in running)
            for each in names
        }
        if decide_without_quorum(name, reports | {silent: None}, has_timed_out=True).action is START:
            running.add(name)
        assert sum(indexes[each] < 10 for each in running) < 3
        if rng.random() < 0.2:
            running.discard(rng.choice(names))


@pytest.mark.parametrize(
    ("removed_names", "is_successor_silent", "expected"),
    [("C", False, START), ("C", True, WAIT), ("", False, WAIT)],
)
def test_departed_node_is_not_awaited_once_all_present_nodes_answer(
    removed_names, is_successor_silent, expected
):
    reports = {name: create_report(name, 9, voters="ABD") for name in "AD"}
    reports |= {"B": create_report("B", 5)} | ({"D": None} if is_successor_silent else {})
    assert decide_without_quorum("A", reports, removed_names=removed_names).action is expected


@pytest.mark.parametrize("new_report", [EMPTY, None])
@pytest.mark.parametrize(
    ("new_names", "removed_names", "expected"), [("D", "C", START), ("D", "", START), ("DE", "", WAIT)]
)
def test_survivors_restart_during_a_change_of_nodes_unless_they_are_a_minority(
    new_names, removed_names, new_report, expected
):
    reports = {name: create_report(name, 9, voters="AB") for name in "AB"}
    reports |= {"C": None} | dict.fromkeys(new_names, new_report)
    assert decide_without_quorum("A", reports, removed_names=removed_names).action is expected


@pytest.mark.parametrize(("leaving_names", "expected"), [("X", BOOTSTRAP), ("XY", WAIT), ("XYZ", WAIT)])
def test_empty_nodes_wait_for_leaving_nodes_that_may_be_a_majority(leaving_names, expected):
    reports = dict.fromkeys("ABC", EMPTY) | dict.fromkeys(leaving_names)
    assert decide_without_quorum("A", reports, removed_names=leaving_names).action is Action.WAIT
    decision = decide_without_quorum(
        "A", reports, removed_names=leaving_names, replicated_names=leaving_names
    )
    assert decision.action is expected


@pytest.mark.parametrize("is_other_running", [False, True])
def test_disk_from_before_the_promotion_of_its_learner_does_not_start(is_other_running):
    """Its etcd would elect itself, and acknowledge writes alone."""
    old_members = (*create_members("A"), GroupMember("B", ord("B"), is_voter=False))
    mark = VoterMark("B", cluster_id=1, member_id=ord("B"), generation=0)
    reports = {
        "A": replace(create_report("A", 5), members=old_members),
        "B": create_report("B", 9, voters="AB", voter_mark=mark, is_running=is_other_running),
        "C": None,
    }
    assert [decide_without_quorum(name, reports).action for name in "AB"] == [WAIT, RESEED]


@pytest.mark.parametrize(
    ("names", "old_count"), [(names, count) for names in ("ABC", "ABCDE") for count in range(1, len(names))]
)
def test_disks_from_before_a_restore_are_given_up_only_for_a_later_majority(names, old_count):
    reports = {}
    for index, name in enumerate(names):
        cluster_id = 1 if index < old_count else 2
        mark = VoterMark(name, cluster_id, ord(name), generation=0, created_at=cluster_id, epoch=cluster_id)
        reports[name] = create_report(
            name, 9 - cluster_id, voters=names, cluster_id=cluster_id, voter_mark=mark
        )
    new_count = len(names) - old_count
    expected = [WAIT] * old_count + [START if new_count > old_count else WAIT] * new_count
    assert [decide_without_quorum(name, reports).action for name in names] == expected


@pytest.mark.parametrize(
    ("voters", "learners", "silent_names"), [("ABC", "", "DE"), ("ABC", "D", "E"), ("A", "B", "C")]
)
def test_new_nodes_are_awaited_if_a_quorum_of_the_recorded_voters_may_be_old(voters, learners, silent_names):
    """That quorum has admitted the silent nodes, while the other recorded members were stopped."""
    members = (*create_members(voters), *(GroupMember(name, ord(name), is_voter=False) for name in learners))
    reports = {name: replace(create_report(name, 5), members=members) for name in voters + learners}
    assert (
        decide_without_quorum("A", reports | dict.fromkeys(silent_names), has_timed_out=True).action is WAIT
    )
    assert decide_without_quorum("A", reports | dict.fromkeys(silent_names, EMPTY)).action is START


@pytest.mark.parametrize(("created_at", "epoch"), [(9, 1), (1, 9)], ids=["wrong clock", "began anew"])
def test_old_majority_does_not_replace_the_only_current_disk(created_at, epoch):
    reports = {
        name: create_report(name, 5, voter_mark=VoterMark(name, 1, ord(name), 0, created_at, epoch))
        for name in "AB"
    }
    reports["C"] = create_report("C", 5, cluster_id=2, voter_mark=VoterMark("C", 2, ord("C"), 0, 5, 5))
    assert [decide_without_quorum(name, reports).action for name in "ABC"] == [WAIT] * 3


def test_node_with_an_outdated_topology_does_not_restart_the_group():
    reports = {name: create_report(name, 5, topology_revision=int(name == "C")) for name in "ABC"}
    assert [decide_without_quorum(name, reports).action for name in "ABC"] == [WAIT, WAIT, START]


def test_stopped_node_waits_for_a_lost_machine_because_its_own_disk_may_be_old():
    reports = {"A": create_report("A", 9, is_running=True), "B": create_report("B", 5), "C": None}
    action, reason = decide_without_quorum("B", reports, has_timed_out=True)
    assert action is WAIT and "no answer from C" in reason


@pytest.mark.parametrize(
    ("voters", "disk_epoch", "latest_epoch", "has_seen_version", "expected"),
    [
        pytest.param("ABC", 0, None, True, WAIT, id="empty group"),
        pytest.param("ABC", 0, 0, False, WAIT, id="group that began anew"),
        pytest.param("ABC", 7, 7, False, WAIT, id="empty log group"),
        pytest.param("ABC", None, 0, False, WAIT, id="disk of release 0.3.0"),
        pytest.param("A", None, None, True, WAIT, id="only copy"),
        pytest.param("ABC", 7, 8, False, REBUILD, id="restore"),
        pytest.param("A", None, 0, False, REBUILD, id="node that ran alone"),
        pytest.param("", None, None, True, REBUILD, id="unfinished bootstrap"),
    ],
)
def test_disk_of_another_etcd_cluster(voters, disk_epoch, latest_epoch, has_seen_version, expected):
    mark = None if disk_epoch is None else VoterMark("A", 1, ord("A"), generation=0, epoch=disk_epoch)
    report = create_report("A", 5, voters=voters, voter_mark=mark)
    assert decide_foreign_disk("A", report, latest_epoch, has_seen_version).action is expected


@pytest.mark.parametrize(
    ("latest_epoch", "has_lost_log", "expected"), [(7, False, REBUILD), (7, True, WAIT), (None, False, WAIT)]
)
def test_disk_that_was_empty_when_it_was_marked(latest_epoch, has_lost_log, expected):
    mark = VoterMark("A", 1, ord("A"), generation=0, epoch=7, may_have_versions=False)
    report = create_report("A", 5, voter_mark=mark)
    assert decide_foreign_disk("A", report, latest_epoch, True, has_lost_log).action is expected


@pytest.mark.parametrize(("removed_names", "expected"), [("", WAIT), ("E", START), ("DE", START)])
def test_three_survivors_of_five_restart_once_a_lost_node_is_removed(removed_names, expected):
    reports = {name: create_report(name, 5) for name in "ABC"} | dict.fromkeys("DE")
    assert decide_without_quorum("A", reports, removed_names=removed_names).action is expected


def create_reports_after_eviction(first_voters, first_position, first_index=9, second_position=(2, 8)):
    """D was evicted, so its etcd exits at each start. A's log has the eviction, and E has recorded it."""
    empty = replace(EMPTY, members_position=(0, 0))
    return {
        "A": create_report(
            "A", first_index, voters=first_voters, is_running=True, members_position=first_position
        ),
        "B": empty,
        "C": empty,
        "D": create_report("D", 5, voters="ABCDE", is_damaged=True, members_position=(2, 3)),
        "E": create_report("E", 9, voters="ABCE", is_running=True, members_position=second_position),
    }


@pytest.mark.parametrize("first_index", [9, 12])
@pytest.mark.parametrize(("first_voters", "first_position"), [("ABCE", (2, 7)), ("ABCDE", (2, 3))])
def test_group_reseeds_after_an_eviction_and_the_loss_of_two_disks_of_five(
    first_voters, first_position, first_index
):
    reports = create_reports_after_eviction(first_voters, first_position, first_index)
    assert [decide_without_quorum(name, reports).action for name in reports].count(RESEED) == 1


def test_group_reseeds_after_a_recorded_eviction_without_the_positions_of_records():
    reports = create_reports_after_eviction("ABCE", None)
    reports = {name: replace(report, members_position=None) for name, report in reports.items()}
    assert [decide_without_quorum(name, reports).action for name in reports].count(RESEED) == 1


@pytest.mark.parametrize(
    ("first_position", "second_position"),
    [((2, 3), None), ((0, 0), (2, 8)), ((2, 9), (2, 8)), ((2, 3), (3, 10))],
)
def test_record_that_is_not_known_to_be_later_and_in_the_log_is_ignored(first_position, second_position):
    reports = create_reports_after_eviction("ABCDE", first_position, second_position=second_position)
    assert {decide_without_quorum(name, reports).action for name in reports} == {WAIT}
