"""An aggregator's view of the revoked devices, for uploads that a gateway accepted with an outdated one.

An erasure revokes its devices, replaces the log's barrier, and then scans the log. An append succeeds only
against the barrier that preceded this view. So either the scan finds an upload, or the view refuses it.
"""

import numpy as np

from splitrank.access.revocations import RevocationFollower
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.uploads import UploadTable


class RevokedDevices:
    def __init__(self, log: ShardLog) -> None:
        self.barrier: bytes | None = None
        self._log = log
        self._revocations = RevocationFollower(log.control_store)

    async def follow_barrier(self) -> None:
        if (barrier := await self._log.read_barrier()) != self.barrier:
            await self._revocations.refresh()
            self.barrier = barrier

    async def find_rows(self, uploads: UploadTable) -> list[int]:
        """Return the indices of the uploads of revoked devices."""
        if not self._match_rows(uploads):
            return []
        await self._revocations.refresh()  # The revocation may have ended.
        self._revocations.drop_expired_devices()
        return self._match_rows(uploads)

    def _match_rows(self, uploads: UploadTable) -> list[int]:
        if not (revoked_ids := self._revocations.device_ids):
            return []
        device_ids = np.frombuffer(uploads.rows["device_id"].tobytes(), "V16").tolist()
        return [index for index, device_id in enumerate(device_ids) if device_id in revoked_ids]
