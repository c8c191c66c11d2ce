"""Compares the members' copies of a group, and decides which one is corrupt.

A member compares periodically, whenever a client saw a difference, and after etcd replaced its database. It
is rebuilt if its checksums fail while another's pass, or if two valid copies outvote it. A copy from a
snapshot has no vote until it has equalled every other voter's. In a tie, a copy is rebuilt if it has a record
that the other's history shows as deleted, otherwise if it only lacks records, or if its database contradicts
itself about a revision. Below 70% of the quota, that history is not compacted while the numbers of records
differ. A rebuild neither begins nor ends while the voters' copies differ.
"""

import asyncio
import contextlib
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Any

from aetcd import rpc

from splitrank.cluster.etcd.database import has_corrupt_revision
from splitrank.store.etcd import INTERNAL_PREFIX, has_corrupt_record
from splitrank.store.etcd_client import (
    PROBE_KEY,
    REQUEST_TIMEOUT_SECONDS,
    REQUIRE_LEADER,
    MemberConnection,
    RpcError,
)
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.paging import RangeScan
from splitrank.store.records import SNAPSHOT_PAGE_SIZE

_HASH_TIMEOUT_SECONDS = 120.0


async def _fetch_revision(member: MemberConnection) -> int:
    request = rpc.RangeRequest(key=PROBE_KEY)
    response = await member.kv.Range(request, timeout=REQUEST_TIMEOUT_SECONDS, metadata=REQUIRE_LEADER)
    return int(response.header.revision)


async def are_copies_equal(first: MemberConnection, second: MemberConnection) -> bool:
    """Raise RpcError or StoreUnavailableError if that cannot be established now.

    Hashing stalls a member, so both hash at once only if a compaction separated their hashes before.
    """

    async def fetch_hash(member: MemberConnection, revision: int) -> Any:
        return await member.maintenance.HashKV(
            rpc.HashKVRequest(revision=revision), timeout=_HASH_TIMEOUT_SECONDS
        )

    for is_concurrent in (False, True):
        revisions = [await _fetch_revision(member) for member in (second, first, second)]
        if revisions != sorted(revisions):  # The reads are linearizable, so one member has skipped writes.
            return False
        with contextlib.suppress(RpcError):
            calls = (fetch_hash(member, revisions[1]) for member in (first, second))
            hashes = await asyncio.gather(*calls) if is_concurrent else [await call for call in calls]
            if hashes[0].compact_revision == hashes[1].compact_revision:
                return bool(hashes[0].hash == hashes[1].hash)
    raise StoreUnavailableError(f"{first.url} and {second.url} gave no hashes of the same revisions")


async def _fetch_records(
    member: MemberConnection, start_key: bytes, end_key: bytes, limit: int = 0
) -> dict[bytes, tuple[int, bytes]]:
    request = rpc.RangeRequest(key=start_key, range_end=end_key, limit=limit)
    response = await member.kv.Range(request, timeout=REQUEST_TIMEOUT_SECONDS, metadata=REQUIRE_LEADER)
    return {item.key: (item.mod_revision, item.value) for item in response.kvs}


async def _list_extra_keys(first: MemberConnection, second: MemberConnection) -> dict[bytes, int] | None:
    """Return the revision of each record of `first` that `second` lacks, or None if one differs there.

    A record that changes during the comparison is skipped. An internal key is no proof, having no checksum.
    """
    scan, revisions = RangeScan(b"\0", b"\xff"), dict[bytes, int]()
    while not scan.is_finished:
        page = await _fetch_records(first, start_key := scan.start_key, scan.end_key, SNAPSHOT_PAGE_SIZE)
        scan.skip_page(page)
        if not page:
            continue
        end_key = max(page) + b"\0"
        other_page = await _fetch_records(second, start_key, end_key)
        for key, record in page.items() & (await _fetch_records(first, start_key, end_key)).items():
            if other_page.get(key, record) != record:
                return None
            if key not in other_page and not key.startswith(INTERNAL_PREFIX):
                revisions[key] = record[0]
    return revisions


async def _has_deleted(member: MemberConnection, revisions: Mapping[bytes, int] | None) -> bool:
    """Return whether the uncompacted history of `member` has a key of `revisions`, which it now lacks."""
    if not revisions:
        return False
    response = await member.maintenance.HashKV(rpc.HashKVRequest(), timeout=_HASH_TIMEOUT_SECONDS)
    for key, revision in revisions.items():
        request = rpc.RangeRequest(key=key, revision=max(revision, response.compact_revision), keys_only=True)
        if (await member.kv.Range(request, timeout=REQUEST_TIMEOUT_SECONDS)).kvs:
            return True
    return False


async def have_equal_records(first: MemberConnection, second: MemberConnection) -> bool:
    """Unlike `are_copies_equal`, this ignores the fields that no client reads."""
    return await _list_extra_keys(first, second) == {} == await _list_extra_keys(second, first)


async def is_copy_corrupt(
    member: MemberConnection,
    others: Sequence[MemberConnection],
    directory: Path,
    verified_urls: Collection[str],
) -> bool | None:
    """Return None if that is undecided. `directory` has the files of `member`.

    etcd sends the leader's database unverified to a voter that is far behind. So checksums outrank a
    majority, and so do additional valid records, unless two of its members are in `verified_urls`.
    """
    # A hash covers only the leaves of the database. If its tree is corrupt, this makes etcd exit.
    is_invalid = bool(others) and await has_corrupt_record(member)
    equal_members, different_members = list[MemberConnection](), list[MemberConnection]()
    for other in others:
        with contextlib.suppress(RpcError, StoreUnavailableError):
            await other.get_status()
            (equal_members if await are_copies_equal(member, other) else different_members).append(other)
    if not different_members:
        return False if equal_members or not others else None
    valid_members = [other for other in different_members if not await has_corrupt_record(other)]
    if is_invalid:
        return True if valid_members else None

    def are_independent(members: Sequence[MemberConnection]) -> bool:
        return sum(each.url in verified_urls for each in members) > 1

    may_outvote = are_independent(valid_members)
    for other in list(valid_members):
        own_keys, other_keys = await _list_extra_keys(member, other), await _list_extra_keys(other, member)
        if await _has_deleted(other, own_keys):
            return True
        if await _has_deleted(member, other_keys) or (own_keys and other_keys == {} and not may_outvote):
            valid_members.remove(other)
        elif other_keys and own_keys == {} and not are_independent([member, *equal_members]):
            return True
    if not valid_members or equal_members:
        return False
    if len(valid_members) > 1 and await are_copies_equal(*valid_members[:2]):
        return True
    return await asyncio.to_thread(has_corrupt_revision, directory) or None
