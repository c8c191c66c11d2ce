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
"""

from collections.abc import Collection, Mapping, Sequence
from enum import StrEnum
from typing import NamedTuple

import msgspec

from splitrank.cluster.etcd.raft_log import RaftLog

OVERRIDE_COMMAND = "splitrank store recover --accept-data-loss"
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
    state: str = ""  # For the operator.
    topology_revision: int = 0
    target_size: int = 0  # Of the group, by that revision.


class Action(StrEnum):
    WAIT = "wait"
    BOOTSTRAP = "bootstrap"  # Create the group.
    START = "start"  # Start from the local disk.
    REBUILD = "rebuild"  # Leave the group, erase the disk and join as a new member.
    RESEED = "reseed"  # Become the group's only member. The others then rebuild from this one.
    STOP = "stop"  # Only for a running member.


class Decision(NamedTuple):
    action: Action
    reason: str


_NO_SPACE = Decision(Action.WAIT, "the disk is full; free space in the data directory's file system")


def get_quorum_size(voter_count: int) -> int:
    return voter_count // 2 + 1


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
    return Decision(Action.START, "the others committed a write without this member")


def _wait_for_override(cause: str) -> Decision:
    return Decision(Action.WAIT, f"{cause}; if that cannot be repaired, run `{OVERRIDE_COMMAND}`")


def decide_without_quorum(
    name: str,
    reports: Mapping[str, MemberReport | None],
    *,
    accept_data_loss: bool = False,
    has_timed_out: bool = False,
    removed_names: Collection[str] = (),
) -> Decision:
    """Decide when no member has a leader. `reports` has each node of the group; None if it is silent.

    Every acknowledged write is on a majority of the voters, of which at least one is assumed to have kept
    its disk. So the most up-to-date log among all voters holds them all. That member starts first, and
    only enough others follow to make one quorum, which therefore cannot elect a leader that is behind it.
    `has_timed_out` says that the silent nodes have been so for long enough to count as absent.
    """
    answers = {node_name: report for node_name, report in reports.items() if report is not None}
    logs = {node_name: report.log for node_name, report in answers.items() if report.log is not None}
    if not answers[name].has_free_space:
        return _NO_SPACE
    # A member becomes a voter only after a majority has recorded it, so the union misses no voter.
    recorded_names = {member.name for report in answers.values() for member in report.members}
    is_recorded = len(recorded_names) >= get_quorum_size(len(reports))
    is_recorded &= any(_is_recorded_voter(answers, node_name) for node_name in logs)
    required_names = recorded_names if is_recorded else set(reports)
    # An old disk may list a node that has left for good. The group's present nodes then hold its writes.
    if departed_names := required_names.intersection(removed_names) - reports.keys():
        required_names = (required_names - departed_names) | reports.keys()
    silent_names = sorted(required_names - answers.keys())
    tolerated_count = _count_tolerated_silences(answers, logs) if is_recorded and has_timed_out else 0
    if len(silent_names) > tolerated_count and not (accept_data_loss and logs):
        cause = f"no answer from {', '.join(silent_names)}, which may hold acknowledged writes"
        return _wait_for_override(cause) if logs else Decision(Action.WAIT, f"{cause}; start every node")
    if not recorded_names and all(log.position[0] <= _BOOTSTRAP_TERM for log in logs.values()):
        return Decision(Action.BOOTSTRAP, "no member has ever had a leader")
    if not logs:
        return Decision(Action.WAIT, "every member's log is lost; run `splitrank store restore`")
    if len({log.cluster_id for log in logs.values()}) > 1:
        return Decision(Action.WAIT, "some disks predate a restore; erase the store directory on those nodes")

    # The sort is stable, so every node breaks ties in the same way.
    ranking = sorted(sorted(logs), key=lambda node_name: logs[node_name].position, reverse=True)
    ranking = [key for key in ranking if not _is_rebuilding(answers, key)] or ranking
    members = next((answers[key].members for key in ranking if answers[key].members), ())
    voter_ids = {member.member_id for member in members if member.is_voter}
    # A removed member that has not learned of its removal would vote for an old disk that still lists it.
    member_ids = {member.member_id for member in members}
    unlisted = [key for key in logs if answers[key].is_running and logs[key].member_id not in member_ids]
    if members and unlisted and not accept_data_loss:
        if name in unlisted:
            return Decision(Action.STOP, "the most recent log does not list this member")
        return _wait_for_override(f"{', '.join(unlisted)} must first stop a member that was removed")
    voters = [key for key in ranking if logs[key].member_id in voter_ids or not members]
    quorum_size = get_quorum_size(len(voter_ids) or len(reports))
    usable = [key for key in voters if answers[key].has_free_space and not answers[key].is_damaged]
    if not usable:
        return Decision(Action.WAIT, "no member can start; see etcd's messages in each node's log")
    if not accept_data_loss:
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
    if len(usable) < quorum_size:
        if name == usable[0]:
            return Decision(
                Action.RESEED, "too few disks remain for a quorum, and this log is the most recent"
            )
        return Decision(Action.WAIT, f"{usable[0]} is restarting the group from its log")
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


def _count_tolerated_silences(answers: Mapping[str, MemberReport], logs: Mapping[str, RaftLog]) -> int:
    """Return how many nodes may be silent, so that each write is on an answering disk even if one is old.

    That is two fewer than the quorum, provided that nothing else is wrong: the answering voters can start,
    and agree on the group. Its quorum shrinks only after every remaining node reports the smaller size.
    """
    members = answers[max(sorted(logs), key=lambda name: logs[name].position)].members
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
    return max(
        get_quorum_size(min(len(members), *(report.target_size for report in answers.values()))) - 2, 0
    )


def _is_recorded_voter(answers: Mapping[str, MemberReport], name: str) -> bool:
    return any(member.name == name and member.is_voter for member in answers[name].members)


def _is_rebuilding(answers: Mapping[str, MemberReport], name: str) -> bool:
    return name in answers and bool(answers[name].members) and not _is_recorded_voter(answers, name)


def _has_departed(answers: Mapping[str, MemberReport], member: GroupMember) -> bool:
    """Return whether the node of the voter `member` has since begun a rebuild."""
    if not member.is_voter or not _is_rebuilding(answers, member.name):
        return False
    return (log := answers[member.name].log) is None or log.member_id != member.member_id
