"""The replicated store: one etcd group."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from aetcd import rpc
from prometheus_client import Counter

from splitrank.config.store import DEFAULT_QUOTA_BYTES
from splitrank.environment import get_monotonic_time
from splitrank.store.etcd_client import (
    REQUEST_TIMEOUT_SECONDS,
    REQUIRE_LEADER,
    EtcdClient,
    MemberConnection,
    RpcError,
    discard_future,
)
from splitrank.store.interface import CorruptRecordError, Store, StoreUnavailableError
from splitrank.store.quota import BULK_QUOTA_SHARE, RESERVED_QUOTA_SHARE
from splitrank.store.records import SNAPSHOT_PAGE_SIZE, decode_record, encode_record, validate_commit

# Set from a group's recovery until it has enough voters again. Every commit requires its absence.
WRITE_BARRIER_KEY = b"splitrank-internal/write-barrier"
_COMPACTION_HOLD_PREFIX = b"splitrank-internal/compaction-hold/"
_COMPACTION_HOLD_SECONDS = 120  # Renewed with each page of the snapshot.
_COMPACTION_MARKER_KEY = b"splitrank-internal/compaction"
_KEY_PREFIX = b"splitrank/"
_WATCH_SECONDS = 2.0  # A watch on a silent member reports nothing, so the key is read at this interval.
_MAX_CACHED_ENTRIES = 256

_logger = logging.getLogger(__name__)
_CORRUPT_RECORDS = Counter(
    "splitrank_store_corrupt_records", "Records that failed their checksum on a member"
)


class _Entry(NamedTuple):
    value: bytes | None
    mod_revision: int


_ABSENT = _Entry(None, 0)


def _encode_key(key: str) -> bytes:
    return _KEY_PREFIX + key.encode()


def _increment_key(prefix: bytes) -> bytes:
    return prefix[:-1] + bytes([prefix[-1] + 1])


def _decode_item(member: MemberConnection, item: Any) -> tuple[str, bytes]:
    key = item.key[len(_KEY_PREFIX) :].decode(errors="replace")
    try:
        return key, decode_record(key, item.value)
    except CorruptRecordError:
        _CORRUPT_RECORDS.inc()
        _logger.error("the record %r is corrupt on %s", key, member.url)
        raise


def _compare_revision(key: bytes, mod_revision: int) -> Any:
    return rpc.Compare(key=key, target=rpc.Compare.MOD, result=rpc.Compare.EQUAL, mod_revision=mod_revision)


@contextlib.contextmanager
def _ignore_rpc_error(details: str) -> Iterator[None]:
    try:
        yield
    except RpcError as error:
        if details not in error.details():
            raise


class EtcdStore(Store):
    """Commits compare revisions, not values: every member evaluates a transaction on its own copy, so a
    comparison with a corrupt value would make that member diverge. See journal/store-etcd-client.md.
    """

    def __init__(
        self, client: EtcdClient, quota_bytes: int = DEFAULT_QUOTA_BYTES, *, obeys_barrier: bool = True
    ) -> None:
        self._obeys_barrier = obeys_barrier
        self.client = client
        self.quota_bytes = quota_bytes
        self._raft_term = 0
        self._compared_entries: dict[str, _Entry] = {}  # Saves the read before a chain of commits.

    async def _read_range(
        self, request: Any, *, may_be_stale: bool = False
    ) -> tuple[MemberConnection, int, list[tuple[str, bytes]]]:
        async def read_from(member: MemberConnection) -> tuple[int, list[tuple[str, bytes]]]:
            # After a probe, the member's own copy is current without another round of Raft messages.
            member_request = rpc.RangeRequest(serializable=not may_be_stale and await member.prepare_read())
            member_request.MergeFrom(request)
            response = await member.kv.Range(member_request, metadata=REQUIRE_LEADER)
            self._raft_term = response.header.raft_term
            return response.header.revision, [_decode_item(member, item) for item in response.kvs]

        member, (revision, entries) = await self.client.call_any_member(read_from)
        return member, revision, entries

    async def get_value(self, key: str) -> bytes | None:
        _, _, entries = await self._read_range(rpc.RangeRequest(key=_encode_key(key)))
        return entries[0][1] if entries else None

    async def get_range(self, start_key: str, end_key: str, limit: int) -> list[tuple[str, bytes]]:
        if limit == 0:  # To etcd, 0 means no limit.
            return []
        request = rpc.RangeRequest(key=_encode_key(start_key), range_end=_encode_key(end_key), limit=limit)
        return (await self._read_range(request))[2]

    async def _read_entries(self, keys: Sequence[str]) -> tuple[MemberConnection, dict[str, _Entry], bool]:
        """Return a responsive member, `keys` at one revision, and whether the write barrier is set."""
        request = rpc.TxnRequest(
            success=[{"request_range": {"key": key}} for key in (WRITE_BARRIER_KEY, *map(_encode_key, keys))]
        )

        async def read_from(member: MemberConnection) -> tuple[dict[str, _Entry], bool]:
            await member.prepare_read()
            response = await member.kv.Txn(request, metadata=REQUIRE_LEADER)
            self._raft_term = response.header.raft_term
            barrier_items, *results = (result.response_range.kvs for result in response.responses)
            entries = {
                key: _Entry(_decode_item(member, items[0])[1], items[0].mod_revision) if items else _ABSENT
                for key, items in zip(keys, results, strict=True)
            }
            return entries, bool(barrier_items) and self._obeys_barrier

        member, (entries, has_barrier) = await self.client.call_any_member(read_from)
        return member, entries, has_barrier

    async def commit(
        self,
        *,
        expected: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        deleted_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        validate_commit(expected, puts, deleted_ranges)
        writes = [
            {"request_delete_range": {"key": _encode_key(start_key), "range_end": _encode_key(end_key)}}
            for start_key, end_key in deleted_ranges
        ] + [
            {"request_put": {"key": _encode_key(key), "value": encode_record(key, value)}}
            for key, value in puts.items()
        ]
        member = self.client.get_responsive_member() if writes else None
        entries = {key: self._compared_entries.pop(key, _ABSENT) for key in expected}
        deadline = get_monotonic_time() + REQUEST_TIMEOUT_SECONDS
        while True:
            if member is None or any(entries[key].value != value for key, value in expected.items()):
                member, entries, has_barrier = await self._read_entries(list(expected))
                if any(entries[key].value != value for key, value in expected.items()):
                    return False
                if not writes:
                    return True
                if has_barrier or get_monotonic_time() > deadline:
                    cause = "is rebuilding its replicas" if has_barrier else "is too slow"
                    raise StoreUnavailableError(f"the store {cause}; run `splitrank store status`")
            comparisons = [
                _compare_revision(_encode_key(key), entry.mod_revision) for key, entry in entries.items()
            ]
            if self._obeys_barrier:
                comparisons.append(_compare_revision(WRITE_BARRIER_KEY, 0))
            request = rpc.TxnRequest(compare=comparisons, success=writes)
            response = await self.client.call_once(member, request, self._raft_term)
            self._raft_term = response.header.raft_term
            if response.succeeded:
                break
            member = None  # Certainly not applied. A key may have been rewritten with the expected value.
        if len(self._compared_entries) > _MAX_CACHED_ENTRIES:
            self._compared_entries.clear()
        for key, entry in entries.items():
            self._compared_entries[key] = (
                _Entry(puts[key], response.header.revision) if key in puts else entry
            )
        return True

    async def wait_for_change(self, key: str, known_value: bytes | None, timeout: float) -> bytes | None:
        deadline = get_monotonic_time() + timeout
        request, watched_member, watch = rpc.RangeRequest(key=_encode_key(key)), None, None
        try:
            while True:
                member, revision, entries = await self._read_range(request, may_be_stale=True)
                value = entries[0][1] if entries else None
                if value != known_value and member.has_read_defect is not False:  # It may be an older one.
                    value = await self.get_value(key)
                remaining_seconds = deadline - get_monotonic_time()
                if value != known_value or remaining_seconds <= 0:
                    return value
                if watch is None or watch.done() or member is not watched_member:
                    if watch:
                        discard_future(watch)
                    watch = asyncio.create_task(_wait_for_event(member, _encode_key(key), revision + 1))
                    watched_member = member
                await asyncio.wait([watch], timeout=min(remaining_seconds, _WATCH_SECONDS))
        finally:
            if watch:
                discard_future(watch)

    async def read_snapshot(self) -> AsyncIterator[list[tuple[str, bytes]]]:
        async def hold_compaction(member: MemberConnection) -> int:
            lease = await member.lease.LeaseGrant(rpc.LeaseGrantRequest(TTL=_COMPACTION_HOLD_SECONDS))
            await member.kv.Put(
                rpc.PutRequest(key=b"%b%d" % (_COMPACTION_HOLD_PREFIX, lease.ID), lease=lease.ID)
            )
            return int(lease.ID)

        async def renew_hold(member: MemberConnection) -> None:
            async for _ in member.lease.LeaseKeepAlive(iter([rpc.LeaseKeepAliveRequest(ID=lease_id)])):
                pass

        _, lease_id = await self.client.call_any_member(hold_compaction)
        request = rpc.RangeRequest(
            key=_KEY_PREFIX, range_end=_increment_key(_KEY_PREFIX), limit=SNAPSHOT_PAGE_SIZE
        )
        try:
            while True:
                _, revision, entries = await self._read_range(request)
                if not entries:
                    return
                request.key, request.revision = (
                    _encode_key(entries[-1][0] + "\0"),
                    request.revision or revision,
                )
                yield entries
                await self.client.call_any_member(renew_hold)
        finally:
            revocation = rpc.LeaseRevokeRequest(ID=lease_id)
            with contextlib.suppress(StoreUnavailableError):  # The lease expires by itself.
                await self.client.call_any_member(lambda member: member.lease.LeaseRevoke(revocation))

    async def get_usage_fraction(self) -> float:
        async def get_status(member: MemberConnection) -> Any:
            await member.kv.Range(rpc.RangeRequest(key=_KEY_PREFIX), metadata=REQUIRE_LEADER)
            return await member.get_status()

        _, status = await self.client.call_any_member(get_status)
        used_share, file_share = status.dbSizeInUse / self.quota_bytes, status.dbSize / self.quota_bytes
        # A file that has outgrown the quota stops bulk writers too, until it has been defragmented.
        return float(max(used_share, file_share * BULK_QUOTA_SHARE) if file_share > 1 else used_share)

    async def get_file_size_fraction(self) -> float:
        await self.get_usage_fraction()  # Requires a quorum; an isolated member would give a status too.
        statuses = await self.client.fetch_statuses()
        return int(max(status.dbSize for status in statuses.values())) / self.quota_bytes

    async def reclaim_space(self) -> None:
        holds = rpc.RangeRequest(
            key=_COMPACTION_HOLD_PREFIX, range_end=_increment_key(_COMPACTION_HOLD_PREFIX), count_only=True
        )
        # A backup can be repeated, so its snapshot must not take the space that is reserved for removals.
        is_urgent = await self.get_usage_fraction() >= (BULK_QUOTA_SHARE + RESERVED_QUOTA_SHARE) / 2

        async def compact_history(member: MemberConnection) -> None:
            response = await member.kv.Range(holds, metadata=REQUIRE_LEADER)
            if response.count and not is_urgent:
                return
            with _ignore_rpc_error("has been compacted"):
                await member.kv.Compact(rpc.CompactionRequest(revision=response.header.revision))
            # Pages become free only with later writes, which a group that refuses uploads may never get.
            with _ignore_rpc_error("space exceeded"):
                await member.kv.Put(rpc.PutRequest(key=_COMPACTION_MARKER_KEY))

        await self.client.call_any_member(compact_history)

    async def close(self) -> None:
        await self.client.close()


async def _wait_for_event(member: MemberConnection, key: bytes, start_revision: int) -> None:
    """Return when `key` may have changed since `start_revision`."""
    request = rpc.WatchRequest(create_request={"key": key, "start_revision": start_revision})
    call = member.watch.Watch(iter([request]), metadata=REQUIRE_LEADER)
    try:
        async for response in call:
            if response.events or response.canceled:
                return
    except RpcError as error:
        _logger.debug("the watch on %s ended: %s", member.url, error.details())
        await asyncio.sleep(0.1)
    finally:
        call.cancel()
