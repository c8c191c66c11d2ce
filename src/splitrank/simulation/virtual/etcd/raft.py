"""Raft as etcd runs it: with pre-votes, leader leases, learners, and membership changes on application.

A member calls its peers directly, so a message or its answer is either lost or delivered at once.
"""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar

from splitrank.environment.virtual.network import Listener, parse_url
from splitrank.environment.virtual.runner import get_current_process
from splitrank.simulation.virtual.etcd.log import LogEntry, MemberLog

ResultT = TypeVar("ResultT")

MEMBERSHIP_METHODS = ("MemberAdd", "MemberPromote", "MemberRemove")
_TICK_SECONDS = 0.2
_ELECTION_TICK_COUNT = 5
_MAX_WRITE_SECONDS = 0.004


class RaftMember:
    """`apply_entry` gets each committed entry, and keeps `members` and `removed_ids` current."""

    def __init__(self, log: MemberLog, apply_entry: Callable[[LogEntry], None]) -> None:
        self.log = log
        self.member_id: int = log.metadata.member_id
        self.process = get_current_process()
        self.members: dict[int, Any] = {}  # etcd's `Member` messages, by identifier.
        self.removed_ids: set[int] = set()
        self.leader_id = self.applied_index = 0
        self._apply_entry = apply_entry
        self._random = self.process.scheduler.random
        self._idle_tick_count = 0  # Since the last contact with the leader or, on the leader, with a quorum.
        self._match_indexes: dict[int, int] = {}
        self._scheduled_ids: set[int] = set()

    @property
    def is_leader(self) -> bool:
        return self.leader_id == self.member_id

    async def run(self, peer_port: int) -> None:
        Listener(self.process, peer_port, lambda: self)
        while self.member_id not in self.removed_ids:
            await asyncio.sleep(_TICK_SECONDS)
            self._idle_tick_count += 1
            if self.is_leader:
                if self._has_quorum(list(filter(self._replicate_log, list(self.members))).__contains__):
                    self._idle_tick_count = 0
                elif self._idle_tick_count > _ELECTION_TICK_COUNT:
                    self.leader_id = 0
            elif self._idle_tick_count > _ELECTION_TICK_COUNT * self._random.uniform(1, 2):
                self._start_election()

    def find_peer(self, url: str) -> "RaftMember | None":
        """Return the running member at `url`, if a packet reaches it now."""
        network = self.process.network
        listeners = network.listeners.get(parse_url(url))
        if not listeners or listeners[0].owner.suspension_count:
            return None
        peer = listeners[0].create_protocol()
        assert isinstance(peer, RaftMember)
        return peer if network.can_deliver(self.process.host, peer.process.host) else None

    def _call_member(self, member_id: int, handle: Callable[["RaftMember"], ResultT]) -> ResultT | None:
        """Return None without an answer, or if the peer has a later term."""
        if member_id == self.member_id:
            return handle(self)
        peer = self.find_peer(self.members[member_id].peerURLs[0]) if member_id in self.members else None
        if not peer or (peer.member_id, peer.log.metadata.cluster_id) != (
            member_id,
            self.log.metadata.cluster_id,
        ):
            return None
        if self.member_id in peer.removed_ids:
            self.removed_ids.add(self.member_id)
            return None
        result = handle(peer)
        if not self.process.network.can_deliver(peer.process.host, self.process.host):
            return None
        return None if self._adopt_term(peer.log.state.term) else result

    def _adopt_term(self, term: int) -> bool:
        if term <= self.log.state.term:
            return False
        self.log.state.term, self.log.state.vote, self.leader_id = term, 0, 0
        self.log.save_state()
        return True

    def _has_quorum(self, agrees: Callable[[int], object]) -> bool:
        voter_ids = [member.ID for member in self.members.values() if not member.isLearner]
        return 2 * sum(bool(agrees(member_id)) for member_id in voter_ids) > len(voter_ids)

    def _ask_quorum(self, handle: Callable[["RaftMember"], bool]) -> bool:
        return self._has_quorum(lambda member_id: self._call_member(member_id, handle))

    def _start_election(self, *, is_transfer: bool = False) -> None:
        def would_vote(peer: RaftMember) -> bool:
            has_lease = peer.leader_id and peer._idle_tick_count <= _ELECTION_TICK_COUNT
            return (is_transfer or not has_lease) and self.log.position >= peer.log.position

        def cast_vote(peer: RaftMember) -> bool:
            if not would_vote(peer) or not peer._adopt_term(term):
                return False
            peer.log.state.vote, peer._idle_tick_count = self.member_id, 0
            peer.log.save_state()
            return True

        if self.member_id not in self.members or self.members[self.member_id].isLearner:
            return
        self.leader_id = self._idle_tick_count = 0
        if not self._ask_quorum(would_vote):
            return
        term = self.log.state.term + 1
        cast_vote(self)
        if self._ask_quorum(lambda peer: peer is self or cast_vote(peer)) and self.log.state.term == term:
            self.leader_id, self._match_indexes = self.member_id, {}
            self.propose_entry()

    def transfer_leadership(self, member_id: int) -> bool:
        if self.is_leader and member_id != self.member_id and self._replicate_log(member_id):
            self._call_member(member_id, lambda peer: peer._start_election(is_transfer=True))
        return not self.is_leader

    def propose_entry(self, method: str = "", request: bytes = b"", proposal_id: int = 0) -> None:
        """A proposal may be dropped silently."""

        def append_entry(leader: RaftMember) -> None:
            log = leader.log
            pending_methods = {entry.method for entry in log.entries[leader.applied_index :]}
            is_busy = not (leader._has_current_commit() and pending_methods.isdisjoint(MEMBERSHIP_METHODS))
            if leader.is_leader and not (is_busy and method in MEMBERSHIP_METHODS):
                log.replace_suffix(len(log.entries), [LogEntry(log.state.term, method, request, proposal_id)])
                leader._schedule_replication()

        self._call_member(self.leader_id, append_entry)

    def is_caught_up(self, member_id: int) -> bool:
        def compare_indexes(leader: RaftMember) -> bool:
            return leader._match_indexes.get(member_id, 0) >= 0.9 * len(leader.log.entries)

        return bool(self._call_member(self.leader_id, compare_indexes))

    def _has_current_commit(self) -> bool:
        return self.applied_index > 0 and self.log.entries[self.applied_index - 1].term == self.log.state.term

    def fetch_read_index(self) -> int | None:
        """Return an index that covers every acknowledged write, if a quorum confirms the leader."""

        def confirm_leadership(leader: RaftMember) -> int | None:
            is_confirmed = leader._has_current_commit() and leader._ask_quorum(lambda _: True)
            return leader.applied_index if is_confirmed and leader.is_leader else None

        return self._call_member(self.leader_id, confirm_leadership)

    def _schedule_replication(self) -> None:
        for member_id in self.members:
            if member_id not in self._scheduled_ids:
                self._scheduled_ids.add(member_id)
                max_delay = _MAX_WRITE_SECONDS + 4 * self.process.network.mean_delay_seconds
                self.process.call_later(max_delay * self._random.random(), self._replicate_log, member_id)

    def _replicate_log(self, member_id: int) -> bool:
        """Return whether the member now has the leader's whole log."""
        self._scheduled_ids.discard(member_id)
        if not (
            self.is_leader
            and self._call_member(member_id, lambda peer: peer is self or peer._follow_leader(self))
        ):
            return False
        indexes, entries = self._match_indexes, self.log.entries
        indexes[self.member_id] = indexes[member_id] = len(entries)
        for index in range(len(entries), self.applied_index, -1):
            holder_ids = [each for each in indexes if indexes[each] >= index]
            if entries[index - 1].term == self.log.state.term and self._has_quorum(holder_ids.__contains__):
                self.commit_entries(index)
                self._schedule_replication()
                break
        return True

    def _follow_leader(self, leader: "RaftMember") -> bool:
        entries, leader_entries = self.log.entries, leader.log.entries
        if leader.log.state.term < self.log.state.term:
            return False
        if min(leader._match_indexes.get(self.member_id, 0), leader.applied_index) > len(entries):
            self.process.exit(2)  # etcd panics when it finds that it has lost acknowledged entries.
            return False
        self._adopt_term(leader.log.state.term)
        self.leader_id, self._idle_tick_count = leader.member_id, 0
        common_count = min(len(entries), len(leader_entries))
        while common_count and entries[common_count - 1].term != leader_entries[common_count - 1].term:
            common_count -= 1
        if common_count < self.applied_index:
            self.process.exit(2)  # Likewise when the leader contradicts a committed entry.
            return False
        if common_count < len(leader_entries):
            self.log.replace_suffix(common_count, leader_entries[common_count:])
        self.commit_entries(leader.applied_index)
        return True

    def commit_entries(self, last_index: int) -> None:
        for entry in self.log.entries[self.applied_index : last_index]:
            self.applied_index = self.log.state.commit = self.applied_index + 1
            self._apply_entry(entry)
