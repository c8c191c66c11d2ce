"""Decides whether a stopped member may start. No I/O; docs/contributor/store.md has an overview.

Raft assumes that a member remembers what it acknowledged. A stopped member may have an old disk, and
nothing on that disk tells. So it starts only on evidence that the group is safe even if it has.
Only an etcd that dies while its supervisor watches, with its files unchanged, restarts at once.

If the others have a leader, the supervisor first commits a write through them, so that a majority holds every
acknowledged write. Without a leader, the most recent log holds every such write, because at least one member
of its majority is assumed to have kept its disk. That member starts first, and only enough others follow to
make one quorum, which cannot elect a leader without the first member's vote.

A rebuild removes the old member, records the others, erases its log and joins as a learner. It becomes a
voter once it has caught up and a majority has recorded it. After a reseed, commits are refused until a
majority of the group's nodes has joined, so that nothing is acknowledged on one copy.

The operator's override always reseeds, even if a quorum could start. A reseed runs without clients, so it
can fence every writer before the group accepts a write on a log that may lack acknowledged ones.

Nodes that the operator has declared lost count as silent for good. If the others hold every acknowledged
write, they all stop, and one reseeds with its whole log. See journal/resuming.md.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from enum import StrEnum
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitrank.cluster.etcd.history import VoterMark
from splitrank.cluster.etcd.raft_log import RaftLog, get_generation

OVERRIDE_COMMAND = "splitrank store recover --accept-data-loss"
RESUME_COMMAND = "splitrank store resume --lost"
_OVERRIDE_SECONDS = 15.0
_BOOTSTRAP_TERM = 1  # The term of the entries that create a group. Its first leader has a higher one.


class GroupMember(msgspec.Struct, frozen=True):
    name: str  # The node's name, or the peer URL if the configuration has no such node.
    member_id: int
    is_voter: bool


class MemberReport(msgspec.Struct, frozen=True, kw_only=True):
    """What a node's supervisor tells the others about its member of one group."""

    is_running: bool = False
    has_leader: bool = False
    log: RaftLog | None = None  # None if the disk is empty. Not read while the member has a leader.
    members: tuple[GroupMember, ...] = ()  # The group as this node last saw it, from its disk.
    is_damaged: bool = False  # etcd exits at every start.
    has_free_space: bool = True
    free_bytes: int | None = None  # None from release 0.1.0.
    group_token: str = ""  # Random. A new group takes its first node's, so it never repeats an old identity.
    bootstrap_token: str = ""  # Of the new group that this node's member is creating.
    is_reseeding: bool = False
    outage_id: str = ""  # Random, and replaced whenever the supervisor sees a leader.
    monotonic_time: float = 0.0  # Of the supervisor's clock.
    state: str = ""  # For the operator.
    topology_revision: int = 0
    target_size: int = 0  # Of the group, by that revision.
    voter_mark: VoterMark | None = None  # None before release 0.4.0.
    is_copy_verified: bool = False  # It has equalled every other voter's since etcd replaced its file.
    applied_index: int | None = None  # Of the database. Read with `log`, and None before release 0.5.0.
    has_retained_copy: bool = False  # The files from before its unfinished rebuild from a single voter.
    file_problem: str = ""  # Empty if the node has all of the group's files, by `topology_revision`.
    lost_names: tuple[str, ...] | None = None  # Its declaration. None before release 0.5.0.
    is_idle: bool = False  # Its supervisor has decided to wait, and has seen no leader since.
    # A committed term and index at which the group had `members`, or zeros. None up to release 0.5.0.
    members_position: tuple[int, int] | None = None


class Override(msgspec.Struct, frozen=True):
    """The operator's consent to lose the writes that only `absent_names` hold, in one outage."""

    outage_id: str  # These two are from a report of the node that receives the override.
    monotonic_time: float
    absent_names: frozenset[str]
    lost_names: tuple[str, ...] = ()  # If there are any, it declares them lost and consents to no loss.

    def is_current(self, outage_id: str, monotonic_time: float) -> bool:
        return outage_id == self.outage_id and monotonic_time < self.monotonic_time + _OVERRIDE_SECONDS

    def is_valid(self, name: str, reports: Mapping[str, MemberReport | None]) -> bool:
        report = reports[name]
        return (
            report is not None
            and self.is_current(report.outage_id, report.monotonic_time)
            and all(reports[key] or key in self.absent_names for key in reports)
        )


class Action(StrEnum):
    WAIT = "wait"
    BOOTSTRAP = "bootstrap"  # Create the group.
    START = "start"  # Start from the local disk.
    REBUILD = "rebuild"  # Leave the group, erase the disk and join as a new member.
    RESEED = "reseed"  # Become the group's only member. The others then rebuild from this one.
    RECOVER = "recover"  # A reseed that may lose writes, and therefore requires a new epoch.
    RESUME = "resume"  # A reseed that loses writes only if a disk is old. Its epoch resets nothing.
    STOP = "stop"  # Only for a running member.


class Decision(NamedTuple):
    action: Action
    reason: str


_NO_SPACE = Decision(Action.WAIT, "the disk is full; free space in the data directory's file system")
_MIXED_CLUSTERS = Decision(
    Action.WAIT,
    "some disks predate a restore, or some nodes started without their data volumes; "
    'see "The copies differ" in docs/operator/recovery.md',
)
_NO_USABLE_MEMBER = Decision(Action.WAIT, "no member can start; see etcd's messages in each node's log")
_OUTDATED_TOPOLOGY = Decision(Action.WAIT, "the nodes are exchanging their lists of store nodes")
REMOVED = Decision(Action.WAIT, "this node was removed from the cluster")


def get_quorum_size(voter_count: int) -> int:
    return voter_count // 2 + 1


def _get_voter_quorum(members: Sequence[GroupMember]) -> int:
    return get_quorum_size(sum(member.is_voter for member in members))


def _has_smaller_quorum(report: MemberReport, members: Sequence[GroupMember]) -> bool:
    return bool(report.members) and _get_voter_quorum(report.members) < _get_voter_quorum(members)


def _get_minority_size(node_count: int) -> int:
    return (node_count - 1) // 2


def decide_with_quorum(name: str, report: MemberReport, members: Sequence[GroupMember]) -> Decision:
    """Decide after the others, listed in `members`, have committed a write without this member.

    A majority then holds every acknowledged write, whatever this disk holds.
    """
    if not report.has_free_space:
        return _NO_SPACE
    if report.log is None:
        return Decision(Action.REBUILD, "the disk is empty")
    if GroupMember(name, report.log.member_id, is_voter=True) not in members:
        return Decision(Action.REBUILD, "the disk belongs to a member that is not a voter")
    if report.is_damaged:
        return Decision(Action.REBUILD, "the disk is old or damaged")
    if _has_smaller_quorum(report, members):
        # With other disks of that age, or alone, it could elect a leader before it hears from the real one.
        return Decision(Action.REBUILD, "the disk predates the growth of the group")
    return Decision(Action.START, "the others committed a write without this member")


def decide_foreign_disk(
    name: str,
    report: MemberReport,
    latest_epoch: int | None,
    has_seen_version: bool,
    has_lost_log: bool = False,
) -> Decision:
    """Decide whether to rebuild a disk that belongs to another etcd cluster than the running group.

    Nodes that start without their data volumes form such a group, and this disk then has the real store.
    `latest_epoch` is that of the running store's latest version, if it has one. `has_lost_log` says that the
    running log group is not the one that the control group knows. A mark trails its disk's first write.
    """
    mark, is_store_erased = report.voter_mark, latest_epoch is None and has_seen_version
    if latest_epoch is not None and not has_lost_log and mark and not mark.may_have_versions:
        return Decision(Action.REBUILD, "the disk belongs to a group that never had a version or an upload")
    if (latest_epoch or 0) > (mark.epoch if mark else 0):
        return Decision(Action.REBUILD, "the disk predates a restore")
    voter_names = [member.name for member in report.members if member.is_voter]
    if mark or (name in voter_names and (len(voter_names) > 1 or is_store_erased)):
        return Decision(
            Action.WAIT,
            f"the running group lacks writes that {name} holds, because one of them began anew; "
            'mount any missing data volume, and see "The copies differ" in docs/operator/recovery.md',
        )
    return Decision(Action.REBUILD, "the disk belongs to a group that no other node has joined")


def _wait_for_override(cause: str) -> Decision:
    return Decision(Action.WAIT, f"{cause}; if that cannot be repaired, run `{OVERRIDE_COMMAND}`")


def _wait_for_reseed(name: str) -> Decision:
    return Decision(Action.WAIT, f"{name} is restarting the group from its log")


def decide_without_quorum(
    name: str,
    reports: Mapping[str, MemberReport | None],
    *,
    accept_data_loss: bool = False,
    has_timed_out: bool = False,
    removed_names: Collection[str] = (),
    replicated_names: Collection[str] = (),
) -> Decision:
    """Decide when no member has a leader. `reports` has each node of the group; None if it is silent.

    `has_timed_out` says that the silent nodes have been so for long enough to count as absent.
    `removed_names` and `replicated_names` are those of the topology.
    """
    answers = {node_name: report for node_name, report in reports.items() if report is not None}
    if not answers[name].has_free_space:
        return _NO_SPACE
    if reseeding_names := [key for key in answers if answers[key].is_reseeding and key != name]:
        return _wait_for_reseed(reseeding_names[0])
    if not any(
        each.members or (each.log and each.log.position[0] > _BOOTSTRAP_TERM) for each in answers.values()
    ):
        return _decide_bootstrap(name, reports, removed_names, replicated_names, accept_data_loss)
    for key in answers:
        if not (
            _predates_growth(key, reports, removed_names) or _predates_restore(key, reports, removed_names)
        ):
            continue
        if answers[key].is_running:
            reason = f"{key} must stop a member whose disk predates the growth or a restore of the group"
            return Decision(Action.STOP if key == name else Action.WAIT, reason)
        answers[key] = replace(answers[key], log=None, members=())
    reports = {**reports, **answers}
    if any(report.topology_revision > answers[name].topology_revision for report in answers.values()):
        return _OUTDATED_TOPOLOGY  # `reports` may lack nodes that hold acknowledged writes.
    # The nodes' timeouts end at different times, so one could start while another resumes.
    may_resume = not reports.keys().isdisjoint(answers[name].lost_names or ())
    decision = _decide_restart(name, reports, removed_names, has_timed_out and not may_resume)
    if not accept_data_loss:
        if may_resume and OVERRIDE_COMMAND in decision.reason:
            return _decide_resume(name, reports) or decision
        return decision
    usable = [key for key in _rank_logs(answers) if can_reseed(answers, key)]
    retaining = [key for key, report in answers.items() if report.has_retained_copy and _can_start(report)]
    if retaining and not usable:
        reason = "the operator accepts the loss of writes, and only the files from before a rebuild remain"
        return (
            Decision(Action.RECOVER, reason) if name == min(retaining) else _wait_for_reseed(min(retaining))
        )
    if OVERRIDE_COMMAND not in decision.reason:
        return decision
    if len({report.log.cluster_id for report in answers.values() if report.log}) > 1:
        return _MIXED_CLUSTERS
    if not usable:
        return _NO_USABLE_MEMBER
    source = _select_reseed_source(answers, usable)
    reason = "the operator accepts the loss of writes, and this log is the most recent"
    return Decision(Action.RECOVER, reason) if name == source else _wait_for_reseed(source)


def find_resume_obstacle(answers: Mapping[str, MemberReport]) -> str:
    """Return why the most recent usable log of `answers` may lack acknowledged writes, or else ""."""
    logs = {name: report.log for name, report in answers.items() if report.log}
    usable = [name for name in _rank_logs(answers) if can_reseed(answers, name)]
    if not usable or not answers[usable[0]].members:
        return "no remaining disk is that of a voter"
    if len({log.cluster_id for log in logs.values()}) > 1:
        return "the remaining disks are of different clusters"
    position = logs[usable[0]].position
    if later_names := sorted(name for name, log in logs.items() if log.position > position):
        return f"{later_names[0]} has the most recent log but cannot start"
    for name in usable:
        # A reseed has ended the group of an earlier generation.
        if get_generation(logs[name].position[0]) == get_generation(position[0]):
            members = answers[name].members
            absent_names = [each.name for each in members if each.is_voter and each.name not in usable]
            if len(absent_names) >= _get_voter_quorum(members):
                return f"{', '.join(sorted(absent_names))} can have committed writes without the others"
    return ""


def _decide_resume(name: str, reports: Mapping[str, MemberReport | None]) -> Decision | None:
    """Return None unless exactly the declared nodes are silent.

    A declared node may still run. So no log is chosen while a survivor's etcd could commit a write with it.
    """
    answers = {key: report for key, report in reports.items() if report}
    silent_names = reports.keys() - answers.keys()
    if not silent_names or not silent_names <= set(answers[name].lost_names or ()):
        return None
    if obstacle := find_resume_obstacle(answers):
        return _wait_for_override(obstacle)
    if answers[name].is_running:
        return Decision(Action.STOP, "the group resumes without the nodes that were declared lost")
    for key, report in answers.items():
        if not (report.is_idle and silent_names <= set(report.lost_names or ())):
            return Decision(Action.WAIT, f"{key} must stop its member before the group resumes")
    source = _select_reseed_source(answers, [key for key in _rank_logs(answers) if can_reseed(answers, key)])
    reason = "the other nodes were declared lost, and this log is the most recent"
    return Decision(Action.RESUME, reason) if name == source else _wait_for_reseed(source)


def _select_reseed_source(answers: Mapping[str, MemberReport], ranking: Sequence[str]) -> str:
    """Applied entries are committed, so a database that is ahead of a log has all its committed entries."""
    if any(answers[key].applied_index is None for key in ranking):
        return ranking[0]  # Every node must make the same choice.
    log, source = answers[ranking[0]].log, max(ranking, key=lambda key: answers[key].applied_index or 0)
    return source if log and (answers[source].applied_index or 0) > log.position[1] else ranking[0]


def can_reseed(answers: Mapping[str, MemberReport], name: str) -> bool:
    return answers[name].log is not None and _can_start(answers[name]) and not _is_rebuilding(answers, name)


def has_other_usable_voter(name: str, answers: Mapping[str, MemberReport]) -> bool:
    """Return whether another voter of this member's group could replace it as the source of a reseed."""
    return any(
        GroupMember(key, report.log.member_id, is_voter=True) in answers[name].members
        for key, report in answers.items()
        if key != name and report.log and can_reseed(answers, key)
    )


def _predates_growth(
    name: str, reports: Mapping[str, MemberReport | None], removed_names: Collection[str]
) -> bool:
    """Return whether this disk records a single voter, although another member voted later.

    Such a disk counts as lost: it can have run alone, so the position of its log proves nothing.
    """
    report = reports[name]
    if not report or not report.log or [each.name for each in report.members if each.is_voter] != [name]:
        return False
    active_names = reports.keys() - removed_names
    marks = [
        mark
        for key in active_names
        if (other := reports[key])
        and (mark := other.voter_mark)
        and (
            all(member.member_id != mark.member_id for member in report.members)
            # A promotion keeps the learner's identifier.
            or (key != name and GroupMember(key, mark.member_id, is_voter=True) in other.members)
        )
    ]
    return any(
        mark.generation >= get_generation(report.log.position[0])
        if mark.cluster_id == report.log.cluster_id
        else sum(each.cluster_id == mark.cluster_id for each in marks) >= get_quorum_size(len(active_names))
        for mark in marks
    )


def _predates_restore(
    name: str, reports: Mapping[str, MemberReport | None], removed_names: Collection[str]
) -> bool:
    """Return whether a majority of the nodes has voted in another etcd cluster, later than this disk did.

    A majority alone could be one old disk and that of a node which was absent from the restore. A clock
    can be wrong, and a cluster that began anew has epoch 0, so both must agree.
    """
    report = reports[name]
    if not report or not report.log:
        return False
    active_names = reports.keys() - removed_names
    own_mark = report.voter_mark
    created_at, epoch = (own_mark.created_at, own_mark.epoch) if own_mark else (0.0, 0)
    mark_counts = Counter(
        mark.cluster_id
        for key in active_names
        if (other := reports[key])
        and (mark := other.voter_mark)
        and mark.cluster_id != report.log.cluster_id
        and mark.created_at > created_at
        and mark.epoch > epoch
    )
    return max(mark_counts.values(), default=0) >= get_quorum_size(len(active_names))


def may_be_superseded(name: str, reports: Mapping[str, MemberReport | None]) -> bool:
    """Return whether a later leader may have replaced the uncommitted entries of this member's log.

    Clients would then know other batches and versions under the same numbers. That leader's term would be in
    the logs of a quorum, so only the members whose logs are lost or have a later term can have formed one.
    """
    logs = {key: report.log for key, report in reports.items() if report and report.log}
    member_ids = {log.member_id for log in logs.values() if log.position[0] <= logs[name].position[0]}
    members = report.members if (report := reports[name]) else ()
    other_count = sum(member.member_id not in member_ids for member in members)
    return not members or other_count >= get_quorum_size(sum(member.is_voter for member in members))


def list_initial_members(
    reports: Mapping[str, MemberReport | None], removed_names: Collection[str]
) -> list[str]:
    """Return the initial members of a new group."""
    return [name for name, report in reports.items() if report and name not in removed_names]


def get_bootstrap_token(reports: Mapping[str, MemberReport | None], removed_names: Collection[str]) -> str:
    group_token = next(report.group_token for report in reports.values() if report)
    return ",".join([group_token, *list_initial_members(reports, removed_names)])


def _decide_bootstrap(
    name: str,
    reports: Mapping[str, MemberReport | None],
    removed_names: Collection[str],
    replicated_names: Collection[str],
    accept_data_loss: bool,
) -> Decision:
    """Decide when no node that answers has ever had a leader."""
    if name in removed_names:
        return REMOVED
    answers = {key: report for key, report in reports.items() if report is not None}
    if len({report.topology_revision for report in answers.values()}) > 1:
        return _OUTDATED_TOPOLOGY
    leaving_names, silent_names = reports.keys() & removed_names, reports.keys() - answers.keys()
    # The saved files of a replacement still list the replaced node. If two others were voters at its removal,
    # and all but that one are empty, a majority of the disks is lost in any case.
    if silent_names - (leaving_names.intersection(replicated_names) if len(leaving_names) == 1 else set()):
        cause = f"no answer from {', '.join(sorted(silent_names))}, and the other disks are empty"
        if len(answers.keys() - leaving_names) < get_quorum_size(len(reports) - len(leaving_names)):
            if not accept_data_loss:
                return Decision(Action.WAIT, f"{cause}; start every node")
            first_name = list_initial_members(reports, removed_names)[0]
            reason = "the operator gives up the absent nodes, and too few remain for a quorum"
            return Decision(Action.RESEED, reason) if name == first_name else _wait_for_reseed(first_name)
        if not accept_data_loss:
            return _wait_for_override(f"{cause}; start every node")
    # Members with different lists of initial members could form two groups.
    token = get_bootstrap_token(reports, removed_names)
    outdated_names = [key for key, report in answers.items() if report.bootstrap_token not in ("", token)]
    if name in outdated_names:
        return Decision(Action.STOP, "the initial members of the new group have changed")
    if outdated_names:
        return Decision(Action.WAIT, f"{outdated_names[0]} is creating the group with other initial members")
    return Decision(Action.BOOTSTRAP, "no member has ever had a leader")


def _decide_restart(
    name: str, reports: Mapping[str, MemberReport | None], removed_names: Collection[str], has_timed_out: bool
) -> Decision:
    """Decide how a group that has had a leader resumes without losing a write.

    Every acknowledged write is on a majority of the voters, of which at least one is assumed to have kept
    its disk. So the most up-to-date log among all voters holds them all. That member starts first, and
    only enough others follow to make one quorum, which therefore cannot elect a leader that is behind it.
    """
    answers = {node_name: report for node_name, report in reports.items() if report is not None}
    logs = {node_name: report.log for node_name, report in answers.items() if report.log is not None}
    # A member becomes a voter only after a majority has recorded it, so the union misses no voter.
    recorded_names = {member.name for report in answers.values() for member in report.members}
    voter_names = {member.name for report in answers.values() for member in report.members if member.is_voter}
    # If a quorum of them is a minority of the nodes, every disk that recorded a growth may be old.
    is_recorded = get_quorum_size(len(voter_names)) > _get_minority_size(len(reports.keys() - removed_names))
    is_recorded &= any(_is_recorded_voter(answers, node_name) for node_name in logs)
    required_names = recorded_names if is_recorded else set(reports)
    # An old disk may list a node that has left for good. The group's present nodes then hold its writes.
    if departed_names := required_names.intersection(removed_names) - reports.keys():
        required_names = (required_names - departed_names) | reports.keys()
    # One of two voters' disks is current, and would list a removed node that had joined again.
    elif sum(_is_recorded_voter(answers, node_name) for node_name in logs) > 1:
        required_names -= set(removed_names) - recorded_names
    silent_names = sorted(required_names - answers.keys())
    tolerated_count = _count_tolerated_silences(answers) if is_recorded and has_timed_out else 0
    if len(silent_names) > tolerated_count:
        cause = f"no answer from {', '.join(silent_names)}, which may hold acknowledged writes"
        if logs and len(silent_names) <= _get_minority_size(len(reports.keys() - removed_names)):
            cause += f"; if it is lost for good, run `{RESUME_COMMAND} {' '.join(silent_names)}`"
            return Decision(Action.WAIT, f"{cause}, and if that refuses, `{OVERRIDE_COMMAND}`")
        return _wait_for_override(cause) if logs else Decision(Action.WAIT, f"{cause}; start every node")
    if not logs:
        return Decision(
            Action.WAIT, "every member's log is lost; erase the data directories, and restore a backup"
        )
    if len({log.cluster_id for log in logs.values()}) > 1:
        return _MIXED_CLUSTERS

    ranking = _rank_logs(answers)
    ranking = [key for key in ranking if not _is_rebuilding(answers, key)] or ranking
    members = _select_members(answers, ranking)
    voter_ids = {member.member_id for member in members if member.is_voter}
    # A removed member that has not learned of its removal would vote for an old disk that still lists it.
    member_ids = {member.member_id for member in members}
    unlisted = [key for key in logs if answers[key].is_running and logs[key].member_id not in member_ids]
    if members and unlisted:
        if name in unlisted:
            return Decision(Action.STOP, "the most recent log does not list this member")
        return Decision(Action.WAIT, f"{', '.join(unlisted)} must first stop a member that was removed")
    voters = [key for key in ranking if logs[key].member_id in voter_ids or not members]
    quorum_size = get_quorum_size(len(voter_ids) or len(reports))
    usable = [key for key in voters if _can_start(answers[key])]
    if not usable:
        return _NO_USABLE_MEMBER
    # A node that has left the group to be rebuilt did so only after the others held its writes.
    departed_count = sum(_has_departed(answers, member) for member in members)
    voter_count = (len(voter_ids) or len(reports)) - departed_count
    if voter_count - len(voters) >= get_quorum_size(voter_count):
        return _wait_for_override("a majority of the members lost their disks")
    if logs[usable[0]].position < logs[ranking[0]].position:
        return _wait_for_override(f"{ranking[0]} has the most recent log but cannot start")
    # A learner may have been promoted, and have acknowledged writes, before any node recorded that.
    listed_ids = {member.member_id for key in ranking for member in answers[key].members}
    for key, log in sorted(logs.items()):
        if log.member_id in listed_ids and log.position > logs[usable[0]].position:
            return _wait_for_override(f"the learner {key} has a more recent log than every voter")
    # Damaged voters count as lost, unless they could start after all and form a quorum without the first.
    is_reseed_safe = (
        len(voters) == quorum_size
        and voter_count - len(usable) < get_quorum_size(voter_count)
        and all(answers[key].has_free_space for key in voters)
    )
    if len(usable) < quorum_size <= len(voters) and not is_reseed_safe:
        return _wait_for_override(f"{', '.join(key for key in voters if key not in usable)} cannot start")
    # Had such a member been removed just before the outage, it would neither vote nor learn why.
    outdated_count = sum(_predates_member(answers[key], logs[usable[0]].member_id, members) for key in voters)
    if min(len(usable), len(voters) - outdated_count) < quorum_size:
        if name == usable[0]:
            return Decision(
                Action.RESEED, "too few disks remain for a quorum, and this log is the most recent"
            )
        return _wait_for_reseed(usable[0])
    stopped = [key for key in usable if not answers[key].is_running]
    if name in stopped:
        if logs[name].position == logs[usable[0]].position:
            return Decision(Action.START, "no member has a more recent log")
        if name == stopped[0] and len(usable) - len(stopped) < quorum_size:
            return Decision(Action.START, "the members with more recent logs are running and need this one")
    # After a promotion that no node recorded, an odd number of voters needs one more for its quorum.
    is_learner = name in logs and logs[name].member_id in member_ids - voter_ids
    if is_learner and len(voter_ids) % 2 and len(usable) - len(stopped) >= quorum_size:
        return Decision(Action.START, "this learner may have been promoted, and its vote is then needed")
    return Decision(Action.WAIT, "the members with more recent logs start first")


def _select_members(answers: Mapping[str, MemberReport], ranking: Sequence[str]) -> tuple[GroupMember, ...]:
    """Return the record of the most recent log, or a later record of a change that this log holds.

    A node records a change some time after its log has it, so it may have crashed in between.
    """
    recorded = [answers[key] for key in ranking if answers[key].members]
    if not recorded:
        return ()
    first = recorded[0]
    is_comparable = all(report.members_position is not None for report in answers.values())
    if not (is_comparable and first.log and first.members_position and any(first.members_position)):
        return first.members  # Every node must make the same choice.
    members, position = first.members, first.members_position
    for report in recorded[1:]:
        if (
            report.members_position
            and position < report.members_position <= first.log.position
            and get_generation(position[0]) == get_generation(first.log.position[0])
        ):
            members, position = report.members, report.members_position
    return members


def _predates_member(report: MemberReport, member_id: int, members: Sequence[GroupMember]) -> bool:
    """Return whether a stopped disk predates both the voter `member_id` and the quorum size of `members`."""
    return (
        not report.is_running
        and _has_smaller_quorum(report, members)
        and all(member.member_id != member_id for member in report.members)
    )


def _count_tolerated_silences(answers: Mapping[str, MemberReport]) -> int:
    """Return how many nodes may be silent, so that each write is on an answering disk that is not old.

    Any minority of the disks may be old, so that is one in a group of four and otherwise none. Nothing else
    may be wrong: the answering voters can start, and agree on the group. Its quorum shrinks only after every
    remaining node reports the smaller size.
    """
    members = answers[_rank_logs(answers)[0]].members
    for member in members:
        if not member.is_voter:
            return 0
        if (report := answers.get(member.name)) is not None:
            is_same_member = report.log is not None and report.log.member_id == member.member_id
            if (
                not is_same_member
                or report.members != members
                or report.is_damaged
                or not report.has_free_space
            ):
                return 0
    sizes = [len(members), *(report.target_size for report in answers.values())]
    return max(get_quorum_size(min(sizes)) - 1 - _get_minority_size(max(sizes)), 0)


def _rank_logs(answers: Mapping[str, MemberReport]) -> list[str]:
    """Return the nodes with a log, most recent first. Every node breaks ties in the same way."""
    positions = {name: report.log.position for name, report in answers.items() if report.log}
    return sorted(sorted(positions), key=positions.__getitem__, reverse=True)


def _can_start(report: MemberReport) -> bool:
    return report.has_free_space and not report.is_damaged


def _is_recorded_voter(answers: Mapping[str, MemberReport], name: str) -> bool:
    return any(member.name == name and member.is_voter for member in answers[name].members)


def _is_rebuilding(answers: Mapping[str, MemberReport], name: str) -> bool:
    return name in answers and bool(answers[name].members) and not _is_recorded_voter(answers, name)


def _has_departed(answers: Mapping[str, MemberReport], member: GroupMember) -> bool:
    """Return whether the node of the voter `member` has since begun a rebuild."""
    if not member.is_voter or not _is_rebuilding(answers, member.name):
        return False
    return (log := answers[member.name].log) is None or log.member_id != member.member_id
