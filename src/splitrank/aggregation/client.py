"""The gateway's side of an upload: batching by shard, failover between aggregators, and receipts."""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import msgspec

from splitrank.aggregation import metrics
from splitrank.aggregation.forwarding import ForwardedRoute
from splitrank.aggregation.routing import ShardRoute, create_routes
from splitrank.aggregation.schedule import SendSchedule
from splitrank.aggregation.transport import MAX_TABLE_BYTES, AppendReply, QualifiedEpoch
from splitrank.aggregation.uploads import ROW_OVERHEAD_BYTES, ROW_STRUCT, UploadTable
from splitrank.aggregation.verdicts import UploadStatus
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.protocol.messages import MAX_REQUEST_BYTES, UploadRequest
from splitrank.protocol.receipts import LogPosition, compute_upload_tag, sign_receipt
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.protocol.token_format import compute_shard
from splitrank.runtime.secrets import SecretFiles, read_secret

_MAX_QUEUED_BYTES = 2 * MAX_TABLE_BYTES  # For each shard: about 6,000 codebook uploads.
_UPLOAD_TIMEOUT_SECONDS = 3.0  # No attempt starts later than this after an upload was queued.
_RETRY_DELAY_SECONDS = 0.1  # From the start of the failed attempt.
_RETRY_AFTER_MS = 1000
_BUSY_RETRY_AFTER_MS = 5000
# Failures for this long, with no success or longer gap between them, are an outage. A device hedges an upload
# that waits, so only one batch then keeps trying. See journal/library-simulation.md.
_OUTAGE_SECONDS = 10.0
_RETRY_AFTER_MS_PER_OUTAGE_SECOND = 250
_MAX_RETRY_AFTER_MS = 40_000

_REFUSALS = {
    UploadStatus.RATE_LIMITED: (
        RefusalCode.RATE_LIMITED,
        "this device has used its upload quota; retry later",
    ),
    UploadStatus.STORE_FULL: (
        RefusalCode.OVERLOADED,
        "the upload log has reached its share of the store's quota",
    ),
    UploadStatus.UNREADABLE: (RefusalCode.UNAVAILABLE, "a part of the upload log is unreadable; retry later"),
    UploadStatus.MALFORMED: (
        RefusalCode.MALFORMED,
        "payload does not fit the randomizer of base_version {}, or the cluster did not ask for this kind",
    ),
    UploadStatus.UNKNOWN_VERSION: (RefusalCode.UNKNOWN_VERSION, "base_version {} was never published"),
    UploadStatus.STALE: (RefusalCode.STALE, "base_version {} is below the staleness floor"),
    UploadStatus.CONFLICT: (
        RefusalCode.CONFLICT,
        "upload_id was already used with another payload or base_version",
    ),
    UploadStatus.EXPIRED: (RefusalCode.EXPIRED, "base_version {} is below the expiry floor"),
}
_ACKNOWLEDGMENTS = frozenset({UploadStatus.ACCEPTED, UploadStatus.DUPLICATE})
# These can change later, when a paused aggregator may still append an attempt that got no answer.
_PROVISIONAL_REFUSALS = frozenset(
    {
        UploadStatus.RATE_LIMITED,
        UploadStatus.STORE_FULL,
        UploadStatus.UNKNOWN_VERSION,
        UploadStatus.UNREADABLE,
    }
)


class QueuedUpload(msgspec.Struct, gc=False):
    """Like a future, but one call of `receive_results` finishes all uploads of a batch that share it.

    Its owner sets `receive_results` and `context` before it yields to the event loop.
    """

    row: bytes  # ROW_STRUCT.
    payload: bytes
    queued_at: float
    receive_results: "Callable[[list[QueuedUpload]], object]" = len
    context: Any = None
    result: bytes | RefusalError = b""  # Its receipt or its refusal.


def _deliver_results(uploads: Iterable[QueuedUpload]) -> None:
    groups = defaultdict(list)
    for upload in uploads:
        groups[upload.receive_results].append(upload)
    for receive_results, group in groups.items():
        receive_results(group)


def _refuse_uploads(
    uploads: Sequence[QueuedUpload], code: RefusalCode, message: str, retry_after_ms: int
) -> None:
    for upload in uploads:
        upload.result = RefusalError(code, message, retry_after_ms)
    _deliver_results(uploads)


def _resolve_futures(uploads: list[QueuedUpload]) -> None:
    for upload in uploads:
        if not (receipt := upload.context).cancelled():
            result = upload.result
            receipt.set_result(result) if isinstance(result, bytes) else receipt.set_exception(result)


class _ShardSender:
    """Keeps one request in flight. Uploads that arrive meanwhile form the next one."""

    def __init__(
        self,
        config: NodeConfig,
        route: ShardRoute | ForwardedRoute,
        receipt_key: bytes,
        membership: MembershipFollower,
        is_busy: Callable[[], bool],
    ) -> None:
        self._has_recent_loss = membership.has_recent_loss
        self._schedule = SendSchedule(config, is_busy)
        self._route = route
        self._receipt_key = receipt_key
        quota_retry_seconds = min(config.aggregation.min_publish_interval_seconds, 3600) / config.time_scale
        self._quota_retry_ms = int(quota_retry_seconds * 1000)
        self._queue: deque[QueuedUpload] = deque()
        self._queued_bytes = 0
        self._batch: list[QueuedUpload] = []
        self._task: asyncio.Task[None] | None = None
        self._last_failure_time = -math.inf
        self._failure_seconds = 0.0  # Of the current run of failures.

    def queue_upload(self, upload: QueuedUpload) -> None:
        if self._queued_bytes >= _MAX_QUEUED_BYTES:
            raise RefusalError(RefusalCode.OVERLOADED, "the upload queue is full", _BUSY_RETRY_AFTER_MS)
        if self._failure_seconds and self._batch and self._is_in_outage():
            raise RefusalError(
                RefusalCode.UNAVAILABLE, "the upload log is unavailable", self._get_retry_after_ms()
            )
        self._queue.append(upload)
        self._queued_bytes += ROW_OVERHEAD_BYTES + len(upload.payload)
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._send_queue())

    def _get_retry_after_ms(self) -> int:
        delay_ms = int(self._failure_seconds * _RETRY_AFTER_MS_PER_OUTAGE_SECOND)
        return min(delay_ms, _MAX_RETRY_AFTER_MS) if self._is_in_outage() else _RETRY_AFTER_MS

    def _is_in_outage(self) -> bool:
        return self._failure_seconds > _OUTAGE_SECONDS > get_monotonic_time() - self._last_failure_time

    def _record_failure(self) -> None:
        metrics.FAILOVERS.inc()
        now = get_monotonic_time()
        gap_seconds, self._last_failure_time = now - self._last_failure_time, now
        self._failure_seconds = self._failure_seconds + gap_seconds if gap_seconds < _OUTAGE_SECONDS else 0.0

    def _fill_batch(self) -> None:
        byte_count = sum(ROW_OVERHEAD_BYTES + len(upload.payload) for upload in self._batch)
        while self._queue and byte_count + ROW_OVERHEAD_BYTES + MAX_REQUEST_BYTES <= MAX_TABLE_BYTES:
            upload = self._queue.popleft()
            self._batch.append(upload)
            upload_bytes = ROW_OVERHEAD_BYTES + len(upload.payload)
            byte_count += upload_bytes
            self._queued_bytes -= upload_bytes

    async def _send_queue(self) -> None:
        while self._queue or self._batch:
            if not (resent_count := len(self._batch)):
                await self._schedule.wait_until_due(
                    self._queue[0].queued_at, self._queue, self._has_recent_loss
                )
            self._fill_batch()
            rows = b"".join([upload.row for upload in self._batch])
            table = UploadTable(rows, [upload.payload for upload in self._batch])
            retry_time = get_monotonic_time() + _RETRY_DELAY_SECONDS
            reply = await self._route.send_uploads(table)
            if reply.error:
                self._record_failure()
                self._expire_uploads(max(_BUSY_RETRY_AFTER_MS * reply.is_busy, self._get_retry_after_ms()))
                await asyncio.sleep(retry_time - get_monotonic_time())
            else:
                self._last_failure_time, self._failure_seconds = -math.inf, 0.0
                self._resolve_batch(reply, resent_count)

    def _expire_uploads(self, retry_after_ms: int) -> None:
        oldest_time = get_monotonic_time() - _UPLOAD_TIMEOUT_SECONDS
        sent, unsent = [upload for upload in self._batch if upload.queued_at < oldest_time], []
        self._batch = [upload for upload in self._batch if upload.queued_at >= oldest_time]
        while self._queue and self._queue[0].queued_at < oldest_time:
            unsent.append(upload := self._queue.popleft())
            self._queued_bytes -= ROW_OVERHEAD_BYTES + len(upload.payload)
        _refuse_uploads(sent, RefusalCode.UNAVAILABLE, "the upload log is unavailable", retry_after_ms)
        _refuse_uploads(unsent, RefusalCode.OVERLOADED, "the upload log is unavailable", retry_after_ms)

    def _resolve_batch(self, reply: AppendReply, resent_count: int) -> None:
        batch, self._batch = self._batch, []
        shard = self._route.shard
        epoch = QualifiedEpoch(reply.epoch, b"") if isinstance(reply.epoch, int) else reply.epoch
        positions: dict[tuple[int, int], LogPosition] = {}  # Few are distinct.
        for index, (upload, verdict, sequence) in enumerate(
            zip(batch, reply.verdicts, reply.sequences, strict=True)
        ):
            device_id, upload_id, base_version, _ = ROW_STRUCT.unpack(upload.row)
            if verdict in _ACKNOWLEDGMENTS:
                if not (position := positions.get(key := (sequence, base_version))):
                    position = positions[key] = LogPosition(epoch.find_number(sequence), shard, *key)
                is_tagged = 0 < epoch.first_tagged_version <= base_version
                tag = compute_upload_tag(device_id, upload_id) if is_tagged else b""
                upload.result = sign_receipt(self._receipt_key, device_id, position, epoch.history_id, tag)
                continue
            code, message = _REFUSALS[UploadStatus(verdict)]
            is_provisional = verdict in _PROVISIONAL_REFUSALS
            if is_provisional and index < resent_count:
                code = RefusalCode.UNAVAILABLE
            is_quota = verdict in (UploadStatus.RATE_LIMITED, UploadStatus.STORE_FULL)
            upload.result = RefusalError(code, message.format(base_version), self._quota_retry_ms * is_quota)
        _deliver_results(batch)

    async def close(self) -> None:
        if self._task is not None:
            self._task.cancel()
            await asyncio.wait([self._task])
        await self._route.close()
        uploads = [*self._batch, *self._queue]
        _refuse_uploads(uploads, RefusalCode.UNAVAILABLE, "this gateway is stopping", _RETRY_AFTER_MS)


class UploadClient:
    """Sends through the node's forwarder at `forwarder_path`, or without one to the aggregators."""

    def __init__(
        self,
        config: NodeConfig,
        membership: MembershipFollower,
        is_busy: Callable[[], bool] = bool,
        forwarder_path: Path | None = None,
    ) -> None:
        receipt_key = read_secret(SecretFiles(config.secrets_directory).receipt_key)
        routes: Sequence[ShardRoute | ForwardedRoute] = (
            [ForwardedRoute(config, shard, forwarder_path) for shard in range(config.aggregation.shard_count)]
            if forwarder_path
            else create_routes(config, membership)
        )
        self._senders = [_ShardSender(config, route, receipt_key, membership, is_busy) for route in routes]

    def submit_upload(self, device_id: bytes, request: UploadRequest) -> asyncio.Future[bytes]:
        """Return the future receipt. A refusal is a RefusalError, raised here or by the future."""
        receipt: asyncio.Future[bytes] = asyncio.Future()
        row = ROW_STRUCT.pack(device_id, request.upload_id, request.base_version, request.kind)
        self.queue_upload(QueuedUpload(row, request.payload, get_monotonic_time(), _resolve_futures, receipt))
        return receipt

    def queue_upload(self, upload: QueuedUpload) -> None:
        """Either raise a RefusalError, or deliver its `result` once, later."""
        if len(upload.payload) > MAX_REQUEST_BYTES:
            raise RefusalError(
                RefusalCode.TOO_LARGE,
                f"payload must have at most {MAX_REQUEST_BYTES} bytes, got {len(upload.payload)}",
            )
        # The row starts with the `device_id`.
        self._senders[compute_shard(upload.row, len(self._senders))].queue_upload(upload)

    async def close(self) -> None:
        for sender in self._senders:
            await sender.close()
