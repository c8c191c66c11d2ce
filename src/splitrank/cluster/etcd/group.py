"""The supervisor's operations on a running etcd group."""

import contextlib
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from aetcd import rpc
from msgspec.structs import replace

from splitrank.cluster.etcd.decision_table import GroupMember
from splitrank.cluster.etcd.history import VoterMark, continues_history
from splitrank.cluster.etcd.integrity import are_copies_equal, have_equal_records, is_copy_corrupt
from splitrank.config.node import NodeConfig
from splitrank.membership.connections import create_group_client
from splitrank.membership.placement import get_client_url, get_group_nodes, get_peer_url
from splitrank.membership.topology import get_topology
from splitrank.store.etcd import (
    CHECK_REQUEST_KEY,
    WRITE_BARRIER_KEY,
    EtcdStore,
    has_corrupt_record,
    read_internal_keys,
)
from splitrank.store.etcd_client import (
    REQUEST_TIMEOUT_SECONDS,
    REQUIRE_LEADER,
    DivergedCopyError,
    MemberConnection,
    RpcError,
)
from splitrank.store.interface import StoreUnavailableError

# A node has this key from the beginning of a graceful stop until it runs again.
_STOP_PREFIX = "splitrank-internal/stop/"


class EtcdGroup:
    """A membership change goes, once, to the member that last listed the group."""

    def __init__(self, config: NodeConfig, group_index: int) -> None:
        self.index = group_index
        self._config = config
        self._client = create_group_client(config, group_index, is_member=True)
        self._listing_member = self.local_member
        self.store = EtcdStore(self._client, config.store.quota_bytes)
        self.cluster_id = 0  # Of the member that last listed the group.
        self.has_write_barrier = False
        self.check_request_revision = 0
        self.stopping_names: set[str] = set()
        self.voter_mark: VoterMark | None = None  # Of the local disk. A group that lacks it is ignored.

    @property
    def local_member(self) -> MemberConnection:
        return self._client.members[0]

    @property
    def peer_urls(self) -> dict[str, str]:
        return {
            node.name: get_peer_url(node, self.index) for node in get_group_nodes(self._config, self.index)
        }

    @property
    def target_size(self) -> int:
        return len(get_topology(self._config).list_active_members(self.index))

    def resolve_names(self, members: Iterable[GroupMember]) -> tuple[GroupMember, ...]:
        """Replace each peer URL by its node's name. A new member may be listed before its node is known."""
        names = {url: name for name, url in self.peer_urls.items()}
        return tuple(replace(member, name=names.get(member.name, member.name)) for member in members)

    async def check_history(
        self, marks: Mapping[str, VoterMark], member: MemberConnection | None = None
    ) -> None:
        """Raise DivergedCopyError if `member` is in a fork of the history of `marks` or of the local disk.

        `member` defaults to the one that last listed the group.
        """
        member = member or self._listing_member
        header, revisions = await read_internal_keys(member)
        for name, mark in {**marks, self._config.name: self.voter_mark}.items():
            if mark and not continues_history(name, mark, header.cluster_id, header.raft_term, revisions):
                raise DivergedCopyError(
                    f"the group at {member.url} lacks writes that {name} holds; "
                    'see "The copies differ" in docs/operator/recovery.md'
                )
        self.has_write_barrier = WRITE_BARRIER_KEY in revisions
        self.check_request_revision = revisions.get(CHECK_REQUEST_KEY, 0)
        self.stopping_names = {each for each in self.peer_urls if (_STOP_PREFIX + each).encode() in revisions}

    async def announce_stop(self) -> None:
        request = rpc.PutRequest(key=(_STOP_PREFIX + self._config.name).encode())
        await self.local_member.kv.Put(request, timeout=REQUEST_TIMEOUT_SECONDS, metadata=REQUIRE_LEADER)

    async def withdraw_stop(self) -> None:
        request = rpc.DeleteRangeRequest(key=(_STOP_PREFIX + self._config.name).encode())
        await self.local_member.kv.DeleteRange(request, timeout=REQUEST_TIMEOUT_SECONDS)

    async def commit_voter_mark(self, mark: VoterMark) -> None:
        await self.local_member.kv.Put(rpc.PutRequest(key=mark.key), timeout=REQUEST_TIMEOUT_SECONDS)

    async def commit_probe(self) -> None:
        async def probe_member(member: MemberConnection) -> None:
            await member.commit_probe()
            await self.check_history({}, member)

        await self._client.call_any_member(probe_member)

    async def list_members(self) -> tuple[GroupMember, ...]:
        async def list_from(member: MemberConnection) -> Any:
            # etcd 3.4 lists members from local state. The linearizable read brings that up to date.
            await member.prepare_read()
            await self.check_history({}, member)
            return await member.cluster.MemberList(rpc.MemberListRequest())

        self._listing_member, response = await self._client.call_any_member(list_from)
        self.cluster_id = response.header.cluster_id
        return self.resolve_names(
            GroupMember(member.peerURLs[0], member.ID, not member.isLearner)
            for member in sorted(response.members, key=lambda member: member.ID)
        )

    async def fetch_members_position(self, members: tuple[GroupMember, ...]) -> tuple[int, int]:
        """Return a committed term and index at which the group had `members`, as listed before, or zeros.

        The local log then also has that index as committed, so a restart does not undo their last change.
        """
        await self.local_member.commit_probe()
        status = await self.local_member.get_status()
        return (status.raftTerm, status.raftIndex) if await self.list_members() == members else (0, 0)

    async def add_learner(self, name: str) -> tuple[int, dict[str, str]]:
        """Return the learner's identifier, and the peer URLs by member name with which it must start."""
        request = rpc.MemberAddRequest(
            peerURLs=[get_peer_url(self._config.address, self.index)], isLearner=True
        )
        response = await self._listing_member.cluster.MemberAdd(request, timeout=REQUEST_TIMEOUT_SECONDS)
        return response.member.ID, {
            name if response.member.ID == member.ID else f"{member.ID:x}": member.peerURLs[0]
            for member in response.members
        }

    async def promote_learner(self, member_id: int) -> None:
        request = rpc.MemberPromoteRequest(ID=member_id)
        await self._listing_member.cluster.MemberPromote(request, timeout=REQUEST_TIMEOUT_SECONDS)

    async def remove_member(self, member_id: int) -> None:
        request = rpc.MemberRemoveRequest(ID=member_id)
        await self._listing_member.cluster.MemberRemove(request, timeout=REQUEST_TIMEOUT_SECONDS)

    async def move_leader(self, member_id: int) -> None:
        request = rpc.MoveLeaderRequest(targetID=member_id)
        await self.local_member.maintenance.MoveLeader(request, timeout=REQUEST_TIMEOUT_SECONDS)

    async def remove_write_barrier(self) -> None:
        request = rpc.DeleteRangeRequest(key=WRITE_BARRIER_KEY)
        await self.local_member.kv.DeleteRange(request, timeout=REQUEST_TIMEOUT_SECONDS)

    async def is_local_copy_corrupt(self, directory: Path, verified_names: Collection[str]) -> bool | None:
        """Return None if that is undecided."""
        nodes = get_group_nodes(self._config, self.index)
        verified_urls = {get_client_url(node, self.index) for node in nodes if node.name in verified_names}
        return await is_copy_corrupt(self.local_member, self._client.members[1:], directory, verified_urls)

    def _get_other_voters(self, members: Sequence[GroupMember]) -> dict[str, str]:
        """Return the names of the other nodes that are voters among `members`, by client URL."""
        names = {member.name for member in members if member.is_voter} - {self._config.name}
        nodes = get_group_nodes(self._config, self.index)
        return {get_client_url(node, self.index): node.name for node in nodes if node.name in names}

    async def fetch_voter_versions(self, members: Sequence[GroupMember]) -> list[str]:
        """Return the etcd version of each other voter among `members`, or nothing if one does not answer."""
        urls, statuses = self._get_other_voters(members), await self._client.fetch_statuses()
        versions = [status.version for member, status in statuses.items() if member.url in urls]
        return versions if len(versions) == len(urls) else []

    async def does_local_copy_equal_all(self) -> bool:
        """Only voters count, because any other node's copy is erased before it votes again, or is new."""
        with contextlib.suppress(RpcError, StoreUnavailableError):
            names_by_url = self._get_other_voters(await self.list_members())
            others = [member for member in self._client.members if member.url in names_by_url]
            return bool(others) and all([await are_copies_equal(self.local_member, each) for each in others])
        return False

    async def require_equal_copies(self, members: Sequence[GroupMember]) -> None:
        """Raise unless the other voters among `members` that answer, at least two, hold the same records.

        A learner copies the leader's database unverified, and would then confirm its corrupt records.
        """
        names = {member.name for member in members if member.is_voter} - {self._config.name}
        names_by_url = self._get_other_voters(members)
        if len(names) < 2:
            return
        statuses = await self._client.fetch_statuses()
        voters = [member for member in statuses if member.url in names_by_url]
        if len(voters) < 2:
            raise DivergedCopyError(f"two of {', '.join(sorted(names))} must answer, to compare their copies")
        for voter in voters:
            if statuses[voter].leader == statuses[voter].header.member_id:
                await has_corrupt_record(voter)  # It exits if its tree is corrupt, which no hash shows.
        for other in voters[1:]:
            if not (await are_copies_equal(voters[0], other) or await have_equal_records(voters[0], other)):
                await self.store.request_integrity_check(other)
                raise DivergedCopyError(
                    f"the copies of {names_by_url[voters[0].url]} and {names_by_url[other.url]} differ; "
                    'see "The copies differ" in docs/operator/recovery.md'
                )
