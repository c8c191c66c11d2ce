"""The persistent upload queue, and the receipts that await an outcome."""

from collections.abc import Collection

from msgspec.structs import replace

from splitrank.protocol.framing import Message, UInt32
from splitrank.protocol.messages import UploadId, UploadKind

UPLOADS_KEY = "uploads"
MAX_UNRESOLVED_COUNT = 64  # At this many a session creates no upload; none is ever dropped to make room.


class QueuedUpload(Message, frozen=True):
    upload_id: UploadId
    base_version: UInt32
    kind: UploadKind
    payload: bytes


class PendingReceipt(Message, frozen=True):
    upload_id: UploadId
    receipt: bytes


class UploadQueue(Message, frozen=True):
    """Immutable; oldest entries first. Payloads and receipts have a meaning only under `device_id`."""

    device_id: bytes
    queued: tuple[QueuedUpload, ...] = ()
    receipts: tuple[PendingReceipt, ...] = ()
    cohort_seed: bytes = b""  # Of the latest comparison of a candidate.

    @property
    def is_full(self) -> bool:
        return len(self.queued) + len(self.receipts) >= MAX_UNRESOLVED_COUNT

    def add_upload(self, upload: QueuedUpload) -> "UploadQueue":
        return replace(self, queued=(*self.queued, upload))

    def remove_upload(self, upload_id: bytes) -> "UploadQueue":
        return replace(self, queued=tuple(each for each in self.queued if each.upload_id != upload_id))

    def add_receipt(self, upload_id: bytes, receipt: bytes) -> "UploadQueue":
        receipts = (*self.receipts, PendingReceipt(upload_id, receipt))
        return replace(self.remove_upload(upload_id), receipts=receipts)

    def remove_receipts(self, upload_ids: Collection[bytes]) -> "UploadQueue":
        return replace(
            self, receipts=tuple(each for each in self.receipts if each.upload_id not in upload_ids)
        )
