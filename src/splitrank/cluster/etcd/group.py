"""The supervisor's operations on a running etcd group."""

import asyncio
import contextlib
from collections.abc import Iterable
from typing import Any

from aetcd import rpc
from msgspec.structs import replace

from splitrank.cluster.etcd.decision_table import GroupMember, get_quorum_size
from splitrank.config.node import NodeConfig
from splitrank.membership.connections import create_group_client
from splitrank.membership.placement import get_group_nodes, get_peer_url
from splitrank.membership.topology import get_topology
from splitrank.store.etcd import WRITE_BARRIER_KEY, EtcdStore
from splitrank.store.etcd_client import REQUEST_TIMEOUT_SECONDS, REQUIRE_LEADER, MemberConnection, RpcError

_HASH_TIMEOUT_SECONDS = 120.0


class EtcdGroup:
    """A membership change goes, once, to the member that last listed the group."""

    def __init__(self, config: NodeConfig, group_index: int) -> None:
        self.index = group_index
        self._config = config
        self._client = create_group_client(config, group_index, is_member=True)
        self._listing_member = self.local_member
        self.store = EtcdStore(self._client, config.store.quota_bytes)
        self.has_write_barrier = False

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

    async def commit_probe(self) -> None:
        await self._client.call_any_member(MemberConnection.commit_probe)

    async def list_members(self) -> tuple[GroupMember, ...]:
        async def list_from(member: MemberConnection) -> Any:
            # etcd 3.4 lists members from local state. The linearizable read brings that up to date.
            await member.prepare_read()
            barrier = await member.kv.Range(rpc.RangeRequest(key=WRITE_BARRIER_KEY), metadata=REQUIRE_LEADER)
            self.has_write_barrier = bool(barrier.kvs)
            return await member.cluster.MemberList(rpc.MemberListRequest())

        self._listing_member, response = await self._client.call_any_member(list_from)
        return self.resolve_names(
            GroupMember(member.peerURLs[0], member.ID, not member.isLearner)
            for member in sorted(response.members, key=lambda member: member.ID)
        )

    async def add_learner(self, name: str) -> dict[str, str]:
        """Return the peer URLs by member name, with which the learner must start."""
        request = rpc.MemberAddRequest(
            peerURLs=[get_peer_url(self._config.address, self.index)], isLearner=True
        )
        response = await self._listing_member.cluster.MemberAdd(request, timeout=REQUEST_TIMEOUT_SECONDS)
        return {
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

    async def is_local_copy_corrupt(self) -> bool | None:
        """Compare the hash of all keys and values with the other members'. Return None if undecided.

        Hashing stalls a member, so they are asked one at a time, and only until one agrees.
        """
        local = await self.local_member.maintenance.HashKV(rpc.HashKVRequest(), timeout=_HASH_TIMEOUT_SECONDS)
        await asyncio.sleep(0.5)  # Lets the others reach that revision.
        request = rpc.HashKVRequest(revision=local.header.revision)
        other_hashes = []
        for member in self._client.members[1:]:
            with contextlib.suppress(RpcError):
                await member.get_status()
                other = await member.maintenance.HashKV(request, timeout=_HASH_TIMEOUT_SECONDS)
                if other.compact_revision == local.compact_revision:
                    if other.hash == local.hash:
                        return False
                    other_hashes.append(other.hash)
        agreeing_count = max(map(other_hashes.count, other_hashes), default=0)
        return True if agreeing_count >= get_quorum_size(self.target_size) else None
