"""An aggregator's view of its shard's erased and revoked devices, whose uploads it refuses.

An erasure lists its devices, replaces the log's barrier, and then scans the log. An append succeeds only
against the barrier that preceded this view. So either the scan finds an upload, or the view refuses it.
"""

import numpy as np
from numpy.typing import NDArray

from splitrank.access.formats import ERASED_PREFIX, REVOKED_PREFIX, decode_listed_devices
from splitrank.access.records import AccessFollower, AccessRecord
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.uploads import UploadTable
from splitrank.environment import get_unix_time, wait_for_settled_time
from splitrank.protocol.token_format import compute_shard


class RevokedDevices:
    def __init__(self, log: ShardLog, shard_count: int) -> None:
        self.barrier: bytes | None = None
        self._log = log
        self._shard_count = shard_count
        self._follower = AccessFollower(log.control_store, (ERASED_PREFIX, REVOKED_PREFIX), self._load_bucket)
        self._buckets: dict[str, tuple[NDArray[np.uint64], NDArray[np.uint32]]] = {}  # Keys and expiry times.
        self._sorted_columns: tuple[NDArray[np.uint64], NDArray[np.uint32]] | None = None

    def _load_bucket(self, name: str, record: AccessRecord) -> None:
        rows = decode_listed_devices(record.content, includes_expired=True)  # The clock may be set back.
        shards = [compute_shard(device_id, self._shard_count) for device_id in rows["device_id"].tolist()]
        rows = rows[np.equal(shards, self._log.shard)]
        keys = np.frombuffer(rows["device_id"].tobytes(), "<u8")[1::2]
        order = keys.argsort()
        self._buckets[name] = keys[order], rows["expires_at"][order]
        self._sorted_columns = None

    async def follow_barrier(self) -> bool:
        """Return whether an erasure has begun since the last call."""
        if (barrier := await self._log.read_barrier()) == self.barrier:
            return False
        await self._follower.refresh()
        self.barrier = barrier
        return True

    async def find_rows(self, uploads: UploadTable) -> list[int]:
        """Return the indices of the uploads of listed devices."""
        if self._buckets:
            await wait_for_settled_time()
        if not self._match_rows(uploads):
            return []
        await self._follower.refresh()  # The device may have been reinstated.
        return self._match_rows(uploads)

    def _match_rows(self, uploads: UploadTable) -> list[int]:
        if not self._buckets:
            return []
        if self._sorted_columns is None:
            # A key's highest byte selects its bucket, so in this order most keys are already sorted.
            buckets = sorted(self._buckets.values(), key=lambda bucket: bucket[0][:1].tolist())
            keys, expiry_times = map(np.concatenate, zip(*buckets, strict=True))
            order = keys.argsort(kind="stable")
            self._sorted_columns = keys[order], expiry_times[order]
        (keys, expiry_times), upload_keys = self._sorted_columns, uploads.rows["device_id"][:, 1]
        starts, ends = keys.searchsorted(upload_keys), keys.searchsorted(upload_keys, side="right")
        return [
            index
            for index in np.flatnonzero(starts < ends).tolist()
            if expiry_times[starts[index] : ends[index]].max() > get_unix_time()
        ]
