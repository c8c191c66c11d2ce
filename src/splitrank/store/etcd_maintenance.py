"""Keeps an etcd group's database files below the quota. See journal/store-quota.md."""

import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Mapping
from typing import Any

from aetcd import rpc

from splitrank.environment import get_monotonic_time
from splitrank.store.etcd import EtcdStore
from splitrank.store.etcd_client import REQUEST_TIMEOUT_SECONDS, DivergedCopyError, MemberConnection, RpcError
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.quota import RESERVED_QUOTA_SHARE, UPLOAD_QUOTA_SHARE, URGENT_COLLECTION_QUOTA_SHARE

MAINTENANCE_INTERVAL_SECONDS = 2.0
COMPACTION_INTERVAL_SECONDS = 60.0
_COMPACTION_GROWTH_SHARE = 0.02  # Of the quota. This much growth makes a compaction due at once.
_MAX_COMPACTION_COPY_BYTES = 512 << 20  # A transaction covers 1,000 revisions, and few exceed 512 KiB.
_DEFRAGMENTATION_TIMEOUT_SECONDS = 600.0
_MAX_SPARSE_FILE_BYTES = 1 << 30  # A larger file shrinks once its uploads have moved to the store's files.

_logger = logging.getLogger(__name__)


def get_backend_limit(quota_bytes: int) -> int:
    """Return the file size at which a supervised etcd refuses every write.

    The margin absorbs fragmentation, and lets a group that release 0.1.0 filled delete its garbage. It also
    holds the pages that one transaction of a compaction copies, which can be all those in use.
    """
    return quota_bytes + max(quota_bytes // 4, min(quota_bytes, _MAX_COMPACTION_COPY_BYTES), 32 << 20)


def _is_defragmentation_due(status: Any, quota_bytes: int) -> bool:
    """Below the quota, only a rewrite that halves the file is worth its cost: free pages are reused."""
    file_share, used_share = status.dbSize / quota_bytes, status.dbSizeInUse / quota_bytes
    if file_share >= RESERVED_QUOTA_SHARE:
        return bool(file_share - used_share >= 1 - RESERVED_QUOTA_SHARE)
    if status.dbSize > _MAX_SPARSE_FILE_BYTES >= 2 * status.dbSizeInUse:
        return True
    return bool(file_share >= max(URGENT_COLLECTION_QUOTA_SHARE, 2 * used_share))


async def clear_quota_alarms(member: MemberConnection) -> None:
    """etcd keeps refusing writes after it reached its limit, also once there is room again."""
    response = await member.maintenance.Alarm(rpc.AlarmRequest(action="GET"), timeout=REQUEST_TIMEOUT_SECONDS)
    for alarm in response.alarms:
        if alarm.alarm == rpc.NOSPACE:
            request = rpc.AlarmRequest(action="DEACTIVATE", memberID=alarm.memberID, alarm=alarm.alarm)
            await member.maintenance.Alarm(request, timeout=REQUEST_TIMEOUT_SECONDS)


class SpaceMaintainer:
    """`fetch_free_bytes` returns the free disk space by client URL, where that is known."""

    def __init__(
        self, store: EtcdStore, fetch_free_bytes: Callable[[], Awaitable[Mapping[str, int]]] | None = None
    ) -> None:
        self._store = store
        self._fetch_free_bytes = fetch_free_bytes
        self._compaction_time = get_monotonic_time() + COMPACTION_INTERVAL_SECONDS
        self._min_used_bytes = 0  # Since the last compaction.

    async def maintain_space(self) -> None:
        """Compact the history, defragment at most one member and clear alarms, as far as each is due."""
        statuses = await self._store.client.fetch_statuses()
        await self._compact_if_due(max(status.dbSizeInUse for status in statuses.values()))
        try:
            await self._defragment_if_due(statuses)
            for member, status in statuses.items():
                if any("NOSPACE" in error for error in status.errors):
                    return await clear_quota_alarms(member)  # A member that is still full raises it again.
        except RpcError as error:
            raise StoreUnavailableError(f"store maintenance failed: {error.details()}") from error

    async def _compact_if_due(self, used_bytes: int) -> None:
        self._min_used_bytes = min(self._min_used_bytes, used_bytes)
        has_grown = used_bytes - self._min_used_bytes >= _COMPACTION_GROWTH_SHARE * self._store.quota_bytes
        is_refusing = used_bytes >= UPLOAD_QUOTA_SHARE * self._store.quota_bytes
        if has_grown or is_refusing or get_monotonic_time() >= self._compaction_time:
            with contextlib.suppress(DivergedCopyError):
                await self._store.reclaim_space()
            self._compaction_time = get_monotonic_time() + COMPACTION_INTERVAL_SECONDS
            self._min_used_bytes = used_bytes

    async def _defragment_if_due(self, statuses: Mapping[MemberConnection, Any]) -> None:
        """A member answers no client while it rewrites its file, but it still votes and replicates."""
        if len(statuses) == 1 < len(self._store.client.members):
            return  # No other member could answer meanwhile.
        for member, status in statuses.items():
            if not _is_defragmentation_due(status, self._store.quota_bytes) or status.isLearner:
                continue
            free_bytes = await self._fetch_free_bytes() if self._fetch_free_bytes else {}
            if free_bytes.get(member.url, math.inf) > 2 * status.dbSizeInUse:  # etcd exits on a full disk.
                _logger.info(
                    "defragmenting %s, which uses %d of %d bytes",
                    member.url,
                    status.dbSizeInUse,
                    status.dbSize,
                )
                await member.maintenance.Defragment(
                    rpc.DefragmentRequest(), timeout=_DEFRAGMENTATION_TIMEOUT_SECONDS
                )
                return
