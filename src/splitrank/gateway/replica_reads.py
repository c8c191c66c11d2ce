"""Reads of single members of the control group. They need no quorum, so they work during an election.

A member holds only committed values, but may lack the latest. The follower process reads for its workers.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Awaitable, Iterable
from typing import TYPE_CHECKING, TypeVar

import msgspec

from splitrank.catalog.head import HEAD_KEY, decode_head
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.membership.placement import get_peer_url, get_supervised_groups
from splitrank.membership.proxied_store import ProxiedStore
from splitrank.membership.topology import get_topology
from splitrank.runtime.events import discard_future
from splitrank.store.interface import Store
from splitrank.store.relay import RelayedStore, StoreRelay

if TYPE_CHECKING:
    from splitrank.store.etcd_client import MemberConnection

_TIMEOUT_SECONDS = 1.0

_Result = TypeVar("_Result")


class ReplicaRead(msgspec.Struct, frozen=True):
    start_time: float  # Monotonic.
    withdrawal_revision: int = 0  # The latest in the heads of `member_names`.
    member_names: tuple[str, ...] = ()  # Those that answered.
    voter_sets: tuple[tuple[str, ...], ...] = ()  # The group's voters, by each distinct view of the members.


def count_blocking_voters(voter_count: int) -> int:
    """Return the least number of voters that has one of every majority."""
    return (voter_count + 1) // 2


def has_own_member(config: NodeConfig) -> bool:
    return config.store.backend == "sqlite" or 0 in get_supervised_groups(config)


def _get_withdrawal_revision(encoded_head: bytes | None) -> int:
    return decode_head(encoded_head).withdrawal_revision if encoded_head else 0


async def _generate_results(calls: Iterable[Awaitable[_Result]]) -> AsyncGenerator[_Result, None]:
    """Yield them as they arrive, so that a lost member delays none. Failed and late calls are omitted."""
    pending, deadline = list(map(asyncio.ensure_future, calls)), get_monotonic_time() + _TIMEOUT_SECONDS
    try:
        while pending and (timeout := deadline - get_monotonic_time()) > 0:
            await asyncio.wait(pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            for call in [each for each in pending if each.done()]:
                pending.remove(call)
                if call.exception() is None:
                    yield call.result()
    finally:
        for call in pending:
            discard_future(call)


async def _read_member_value(member: "MemberConnection", key: str) -> bytes | None:
    from aetcd import rpc  # Imported here because gRPC takes a quarter of a second to load.

    from splitrank.store.etcd import KEY_PREFIX
    from splitrank.store.records import decode_record

    items = (await member.kv.Range(rpc.RangeRequest(key=KEY_PREFIX + key.encode(), serializable=True))).kvs
    return decode_record(key, items[0].value) if items else None


async def _read_member(config: NodeConfig, member: "MemberConnection") -> tuple[str, tuple[str, ...], int]:
    """Return its name, the voters' names and its `withdrawal_revision`. An external member goes by its ID."""
    from aetcd import rpc

    encoded_head, response = await asyncio.gather(
        _read_member_value(member, HEAD_KEY), member.cluster.MemberList(rpc.MemberListRequest())
    )
    node_names = {get_peer_url(node, 0): node.name for node in get_topology(config).nodes}
    if config.store.external_endpoints:
        node_names.clear()
    names = {each.ID: node_names.get(each.peerURLs[0], f"{each.ID:x}") for each in response.members}
    voter_names = tuple(sorted(names[each.ID] for each in response.members if not each.isLearner))
    return names.get(response.header.member_id, ""), voter_names, _get_withdrawal_revision(encoded_head)


class ReplicaReader:
    """The follower's side."""

    def __init__(self, config: NodeConfig, store: Store) -> None:
        self._config = config
        self._store = store

    def _list_members(self) -> list["MemberConnection"]:
        """Return none on SQLite and on a gateway node. This node's own is the first."""
        client = getattr(self._store, "client", None)
        return client.members if client else []

    async def read_replicas(self) -> ReplicaRead:
        """Read this node's member. A store node without one reads enough of the others to block a commit."""
        read, members = ReplicaRead(get_monotonic_time()), self._list_members()
        members = members[:1] if has_own_member(self._config) else members
        calls = (_read_member(self._config, member) for member in members)
        async with contextlib.aclosing(_generate_results(calls)) as results:
            async for name, voter_names, revision in results:
                read = ReplicaRead(
                    read.start_time,
                    max(read.withdrawal_revision, revision),
                    (*read.member_names, name),
                    tuple(dict.fromkeys((*read.voter_sets, voter_names))),
                )
                if all(
                    len({*read.member_names} & {*each}) >= count_blocking_voters(len(each))
                    for each in read.voter_sets
                ):
                    break
        return read

    async def find_replica_value(self, key: str, min_withdrawal_revision: int = 0) -> bytes | None:
        """Return the value of any member that has `key`. `min_withdrawal_revision` applies to the head."""
        if isinstance(self._store, ProxiedStore):
            calls = self._store.read_local_values(key)
        else:
            calls = [_read_member_value(member, key) for member in self._list_members()]
        async with contextlib.aclosing(_generate_results(calls)) as values:
            async for value in values:
                if value and (key != HEAD_KEY or _get_withdrawal_revision(value) >= min_withdrawal_revision):
                    return value
        return None


class ReplicaRelay(StoreRelay):
    def add_reader(self, reader: ReplicaReader) -> None:
        self._methods |= {each.__name__: each for each in (reader.read_replicas, reader.find_replica_value)}


class RelayedReplicas(RelayedStore):
    """A worker's side of a ReplicaRelay."""

    async def read_replicas(self) -> ReplicaRead:
        """The read may have begun before this call."""
        return msgspec.convert(await self._forward_call("read_replicas"), ReplicaRead)

    async def find_replica_value(self, key: str, min_withdrawal_revision: int = 0) -> bytes | None:
        value: bytes | None = await self._forward_call("find_replica_value", key, min_withdrawal_revision)
        return value
