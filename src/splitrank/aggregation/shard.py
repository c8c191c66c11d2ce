"""The aggregator of one shard: it follows the log, and appends when it has requests.

There is no lease and no role. An append succeeds only against the head up to which the index is built, so
any number of aggregators of one shard, paused or not, keep the log free of duplicates.
"""

import asyncio
import logging
from collections import deque

import numpy as np
from msgspec.structs import replace

from splitrank.aggregation import metrics
from splitrank.aggregation.erasure_bounds import MissingBoundWriter
from splitrank.aggregation.filer import Filer
from splitrank.aggregation.heads import check_head, check_shard_count
from splitrank.aggregation.index.runs import RunDirectory
from splitrank.aggregation.index.shard_index import ShardIndex
from splitrank.aggregation.log import MAX_SEGMENT_BATCH_COUNT, Head, Rewrites, ShardLog
from splitrank.aggregation.revoked_devices import RevokedDevices
from splitrank.aggregation.segments import Segment, merge_segments
from splitrank.aggregation.sums import sum_uploads
from splitrank.aggregation.transport import (
    REPLY_DEADLINE_SECONDS,
    AppendReply,
    FailureStatus,
    QueuedRequest,
    create_failure_reply,
    distribute_reply,
    qualify_epoch,
    take_requests,
)
from splitrank.aggregation.uploads import UploadTable, concatenate_tables
from splitrank.aggregation.verdicts import (
    Classification,
    Policy,
    Quota,
    UploadStatus,
    classify_uploads,
)
from splitrank.aggregation.version_records import (
    COUNTER_NAMES_KEY,
    VersionError,
    VersionRecord,
    VersionSource,
)
from splitrank.config.aggregation import AggregationConfig
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.files.disk_guard import DiskStalledError
from splitrank.protocol.messages import UploadKind
from splitrank.runtime.events import wait_for_event
from splitrank.store.fencing import FencedError, fence_store

logger = logging.getLogger(__name__)

MAX_STORE_USAGE = 0.7
_MAX_UNFILED_QUOTA_SHARE = 0.25  # Otherwise the shards could fill a small quota before any has a whole file.
_MAX_BATCH_BYTES = 384 << 10
_SEGMENT_BYTES = 256 << 10  # A sealed segment, its last batch and its seal fit in one commit.
_MAX_QUEUED_REQUEST_COUNT = 1024
_FOLLOW_INTERVAL_SECONDS = 5.0
_USAGE_INTERVAL_SECONDS = 5.0
_REWRITES_INTERVAL_SECONDS = 5.0  # Between reads of what erasure and filing have done.
_ERASURES_PER_APPEND = 32
_MAX_LAG_UPLOAD_COUNT = 1 << 20  # After a longer absence, filed uploads are indexed in runs, not in the tail.
_RETRY_DELAY_SECONDS = 0.1
_LOADING_RETRY_SECONDS = 0.5  # The node is not ready meanwhile.
_LOADING_DEADLINE_SECONDS = 0.3  # A rebuild can take a minute, and another aggregator may be ready.
_NO_UPLOADS = UploadTable(b"", [])


class ShardAggregator:
    def __init__(
        self, settings: AggregationConfig, log: ShardLog, versions: VersionSource, run_directory: RunDirectory
    ) -> None:
        self._settings = settings
        self._log = log
        self._versions = versions
        self._run_directory = run_directory
        unfiled_bytes = int(_MAX_UNFILED_QUOTA_SHARE * log.store.quota_bytes / settings.shard_count)
        self._file_bytes = min(settings.segment_file_bytes, max(unfiled_bytes, _SEGMENT_BYTES))
        self._segment_bytes = min(_SEGMENT_BYTES, self._file_bytes // 2 + 1)
        self._maintenance: asyncio.Task[None] | None = None
        self._revoked_devices = RevokedDevices(log, settings.shard_count)
        self._is_seal_requested = False
        self._reset_state(epoch=0)
        self._requests: deque[QueuedRequest] = deque()
        self._has_requests = asyncio.Event()
        self._appended_at = self._usage_read_at = self._burst_started_at = -np.inf
        self._burst_size = self._previous_burst_size = 0  # In requests.
        self._is_store_full = self._accepts_counters = False
        self._is_current = False  # Whether `_head` is likely to be the log's head; never relied on.
        self._last_error = ""

    def _reset_state(self, epoch: int) -> None:
        self._head = Head(epoch)
        self._ended_epochs: tuple[tuple[int, int], ...] = ()  # Those whose uploads a retry can repeat.
        if self._maintenance:
            self._maintenance.cancel()
        self._index = ShardIndex(self._log, self._run_directory)
        self._filer = Filer(self._log, self._file_bytes)
        self._bound_writer = MissingBoundWriter(self._log)
        self._indexed_files: tuple[Rewrites, int] | None = None  # With the `deleted_sequence` of that time.
        self._applied_sequence = 0
        self._collected_sequence = 0  # This aggregator has deleted the segments up to this batch.
        self._erasure_count: int | None = None  # Of those that the index reflects.
        self._rewrites_read_at = get_monotonic_time()
        self.is_loaded = False
        self._unsealed: deque[tuple[Segment, int]] = deque()  # Each with its byte count.
        self._unsealed_bytes = 0

    @property
    def indexed_sequence(self) -> int:
        return max(self._applied_sequence, self._index.covered_sequence)

    async def submit_uploads(self, uploads: UploadTable) -> AppendReply:
        """Return the committed verdicts, or an error within REPLY_DEADLINE_SECONDS."""
        if not len(uploads):  # A probe. With a stalled disk, only the uploads that need no read get verdicts.
            try:
                self._run_directory.guard.check_progress()
            except DiskStalledError as error:
                return create_failure_reply(str(error))
        while self._requests and self._requests[0].reply.done():
            self._requests.popleft()
        if len(self._requests) >= _MAX_QUEUED_REQUEST_COUNT:
            return create_failure_reply(f"the queue of shard {self._log.shard} is full", FailureStatus.BUSY)
        reply: asyncio.Future[AppendReply] = asyncio.get_running_loop().create_future()
        self._requests.append(QueuedRequest(uploads, uploads.compute_byte_count(), reply))
        self._count_request()
        self._has_requests.set()
        timeout = REPLY_DEADLINE_SECONDS if self.is_loaded else _LOADING_DEADLINE_SECONDS
        try:
            async with asyncio.timeout(timeout):
                return await reply
        except TimeoutError:
            if not self.is_loaded:
                return create_failure_reply(f"shard {self._log.shard} is loading its log")
            if self._last_error:
                return create_failure_reply(self._last_error)
            return create_failure_reply(
                f"shard {self._log.shard} had no verdict within {timeout} s", FailureStatus.BUSY
            )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            await self._follow_log(tasks)

    async def _follow_log(self, tasks: asyncio.TaskGroup) -> None:
        while True:
            requests: list[QueuedRequest] = []
            try:
                if not self._is_current or not self._requests:
                    await self._catch_up()
                requests = take_requests(self._requests, _MAX_BATCH_BYTES)
                await self._serve_requests(requests)
                if requests:
                    await self._seal_if_due()
                if get_monotonic_time() - self._rewrites_read_at > _REWRITES_INTERVAL_SECONDS:
                    await self._apply_erasures(rewrites := await self._log.read_rewrites())
                    if not self._maintenance or self._maintenance.done():
                        self._maintenance = tasks.create_task(self._maintain_files(rewrites))
                await self._delete_expired_segments()
                self._last_error = ""
            except SplitRankError as error:
                if isinstance(error, FencedError):  # A recovery may have lost batches that are indexed.
                    self._reset_state(self._head.epoch)
                self._fail_requests(requests + take_requests(self._requests, _MAX_BATCH_BYTES), str(error))
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
            await self._wait_for_requests()

    async def _wait_for_requests(self) -> None:
        """Wait until an append is due, or until it is time to follow the log.

        Gateways send at the same instant, but a busy one is late. So an append waits for as many requests
        as the previous instant had.
        """
        if not self._requests:
            self._has_requests.clear()
            await wait_for_event(
                self._has_requests, _FOLLOW_INTERVAL_SECONDS if self.is_loaded else _LOADING_RETRY_SECONDS
            )
        interval = self._settings.commit_interval_seconds
        earliest_time = self._appended_at + interval / 4
        while self._requests and sum(request.byte_count for request in self._requests) < _MAX_BATCH_BYTES:
            is_complete = self._burst_size >= self._previous_burst_size
            due_time = max(earliest_time, self._burst_started_at + interval / 2 * (not is_complete))
            self._has_requests.clear()
            timeout = due_time - get_monotonic_time()
            if timeout <= 0 or not await wait_for_event(self._has_requests, timeout):
                return

    def _count_request(self) -> None:
        if (
            now := get_monotonic_time()
        ) > self._burst_started_at + self._settings.commit_interval_seconds / 2:
            self._burst_started_at, self._previous_burst_size, self._burst_size = now, self._burst_size, 0
        self._burst_size += 1

    def _fail_requests(self, requests: list[QueuedRequest], error: str) -> None:
        self._is_current = False
        if not self._last_error and self._versions.latest_record is not None:
            logger.warning("shard %d is unavailable: %s", self._log.shard, error)
        self._last_error = error
        for request in requests:
            if not request.reply.done():
                request.reply.set_result(create_failure_reply(error))

    def _get_latest_record(self) -> VersionRecord:
        assert self._versions.latest_record is not None, "the first catch-up requires a version"
        return self._versions.latest_record

    async def _catch_up(self) -> None:
        """Index the batches that other aggregators, or an append without an answer, added to the log."""
        if not self.is_loaded and not self.indexed_sequence:
            # In this order, a version proves that the fence is not that of an erased or half-restored group.
            await self._log.renew_fence()
            if not await self._versions.refresh():
                raise VersionError("no version is published yet, or a restore is unfinished")
            await self._log.register_fence()
        record = self._get_latest_record()
        check_shard_count(self._settings, record)
        head = await self._log.read_head()
        if head != self._head:
            await self._log.check_fence()
        check_head(head, record, self._log.shard)
        if head.epoch != self._head.epoch or await self._is_far_behind(head):
            self._reset_state(head.epoch)
        if head.sequence < self.indexed_sequence:
            raise SplitRankError(
                f"shard {self._log.shard} went back from batch {self.indexed_sequence} to {head.sequence}; "
                "the store lost acknowledged data, see docs/operator/recovery.md"
            )
        # An erasure rewrites a sealed segment without competing with appends for the head.
        self._is_seal_requested |= await self._revoked_devices.follow_barrier()
        if head.epoch and not self.is_loaded:
            ends = sorted((await self._log.read_ended_epochs()).items())
            self._ended_epochs = tuple(each for each in ends if each[1] > head.deleted_sequence)
        if self._erasure_count is None:
            self._erasure_count = (await self._log.read_rewrites()).erasure_count
        if not self.is_loaded:
            await self._index.extend_runs(head.deleted_sequence, head.sequence)
        after = max(self.indexed_sequence, head.deleted_sequence)
        async for segment in self._log.read_segments(after, head.sequence):
            self._apply_segment(segment, head)
        self._adopt_head(head)

    async def _is_far_behind(self, head: Head) -> bool:
        return (
            self.is_loaded
            and head.upload_count - self._head.upload_count > _MAX_LAG_UPLOAD_COUNT
            and (await self._log.read_rewrites()).filed_sequence > self.indexed_sequence
        )

    async def _apply_erasures(self, rewrites: Rewrites) -> None:
        """Remove erased identities from the tail. Verdicts are the same before and after."""
        count = self._erasure_count or 0
        first_index = count - (rewrites.erasure_count - len(rewrites.erased_ranges))
        if first_index < 0:
            self._reset_state(self._head.epoch)
            return await self._catch_up()
        if count < rewrites.erasure_count:
            self._collected_sequence = 0  # An erasure may have written a deleted segment back.
            await self._catch_up()
        for after, through in rewrites.erased_ranges[first_index:]:
            after = max(after, self._head.deleted_sequence, self._index.tail.first_sequence - 1)
            async for segment in self._log.read_segments(after, through):
                self._index.tail.apply_erasure(segment)
            self._erasure_count = count = count + 1
            if self._requests and count % _ERASURES_PER_APPEND == 0:
                return None
        self._rewrites_read_at = get_monotonic_time()
        return None

    async def _maintain_files(self, rewrites: Rewrites) -> None:
        """Bring the runs up to date, and file what is due. Appends go on meanwhile."""
        head, shard = self._head, self._log.shard
        try:
            if (rewrites, head.deleted_sequence) != self._indexed_files or self._index.has_damaged_run:
                await self._index.update_runs(head.deleted_sequence, head.sequence)
                if rewrites.filed_sequence <= head.sequence:
                    self._indexed_files = rewrites, head.deleted_sequence
        except SplitRankError as error:
            logger.info("shard %d will update its runs later: %s", shard, error)
        try:
            is_appending = get_monotonic_time() - self._appended_at < _REWRITES_INTERVAL_SECONDS
            folded_sequence = self._get_latest_record().log_ends[shard]
            await self._filer.file_due_segments(head, rewrites.filed_sequence, folded_sequence, is_appending)
        except SplitRankError as error:
            logger.info("shard %d will file its segments later: %s", shard, error)
        try:
            await self._bound_writer.write_missing_bound()
        except SplitRankError as error:
            logger.info("shard %d will bound its erasures later: %s", shard, error)

    async def _delete_expired_segments(self) -> None:
        """After a restore, `deleted_sequence` is ahead of the batches that have expired."""
        expired_sequence = self._get_latest_record().expired_log_ends[self._log.shard]
        if (through := min(expired_sequence, self._head.deleted_sequence)) > self._collected_sequence:
            await self._log.delete_segments(through)
            self._collected_sequence = through

    def _apply_segment(self, segment: Segment, head: Head) -> None:
        self._index.tail.add_segment(segment)
        self._applied_sequence, byte_count = segment.last_sequence, segment.uploads.compute_byte_count()
        self._filer.record_segment(segment.last_sequence, byte_count)
        if segment.last_sequence > head.sealed_sequence:
            self._unsealed.append((segment, byte_count))
            self._unsealed_bytes += byte_count

    def _adopt_head(self, head: Head) -> None:
        self._head, self._is_current, self.is_loaded = head, True, True
        self._index.tail.drop_through(head.deleted_sequence)
        while self._unsealed and self._unsealed[0][0].last_sequence <= head.sealed_sequence:
            self._unsealed_bytes -= self._unsealed.popleft()[1]
        shard = self._log.shard
        metrics.INDEX_ENTRIES.labels(shard).set(len(self._index))
        folded_count = self._get_latest_record().upload_counts[shard]
        metrics.PENDING_UPLOADS.labels(shard).set(max(head.upload_count - folded_count, 0))

    def _plan_head(self, record: VersionRecord) -> Head:
        """Return the current head with the floors and the retention of `record`."""
        head = self._head
        deleted_sequence = max(
            head.deleted_sequence, min(record.expired_log_ends[self._log.shard], head.sequence)
        )
        return replace(
            head,
            staleness_floor=max(head.staleness_floor, record.staleness_floor),
            expiry_floor=max(head.expiry_floor, record.expiry_floor),
            deleted_sequence=deleted_sequence,
            sealed_sequence=max(head.sealed_sequence, deleted_sequence),
        )

    async def _create_policy(self, uploads: UploadTable) -> Policy:
        if get_monotonic_time() - self._usage_read_at > _USAGE_INTERVAL_SECONDS:
            self._is_store_full = await self._log.store.get_usage_fraction() >= MAX_STORE_USAGE
            self._usage_read_at = get_monotonic_time()
        base_versions = np.unique(uploads.rows["base_version"]).tolist()
        if max(base_versions, default=0) > self._versions.latest_version:
            await self._versions.refresh()
            if max(base_versions) > self._versions.latest_version:
                await fence_store(self._log.control_store)  # Raises while a recovery may have lost it.
        record = self._get_latest_record()
        head = self._plan_head(record)
        record_by_version, lost_versions = {}, []
        for version in base_versions:
            if head.staleness_floor <= version <= record.version:
                base = await self._versions.records.fetch_successor(version)
                if base and base.version == base.epoch > version:  # The epoch of a resume skipped it.
                    lost_versions.append(version)
                else:
                    record_by_version[version] = await self._versions.records.require_record(version)
        quotas = (
            Quota(record.log_ends[self._log.shard], self._settings.max_pending_uploads_per_device),
            Quota(record.aged_log_ends[self._log.shard], self._settings.max_daily_uploads_per_device),
        )
        revoked_rows = await self._revoked_devices.find_rows(uploads)
        if not self._accepts_counters and (uploads.rows["kind"] == UploadKind.COUNTER).any():
            self._accepts_counters = await self._log.control_store.get_value(COUNTER_NAMES_KEY) is not None
        return Policy(
            head,
            record_by_version,
            quotas,
            self._is_store_full,
            revoked_rows,
            lost_versions,
            self._accepts_counters,
        )

    async def _serve_requests(self, requests: list[QueuedRequest]) -> None:
        """Judge and append until a commit succeeds. Requests past their deadline are dropped unprocessed."""
        while requests := [request for request in requests if not request.reply.done()]:
            uploads = concatenate_tables([request.uploads for request in requests])
            policy = await self._create_policy(uploads)
            classification = classify_uploads(
                uploads, await self._index.find_matches(uploads, policy), policy
            )
            if await self._append_batch(
                policy.head, uploads.select_rows(classification.verdicts == UploadStatus.ACCEPTED)
            ):
                return self._send_replies(requests, classification)
            # The loser retries at once while the winner waits for its next requests, so neither starves.
            metrics.APPEND_CONFLICTS.inc()
            await self._catch_up()
        if (next_head := self._plan_head(self._get_latest_record())) != self._head:
            await self._append_batch(next_head, _NO_UPLOADS)
        return None

    async def _append_batch(self, next_head: Head, uploads: UploadTable) -> bool:
        started_at = get_monotonic_time()
        head = await self._log.append_batch(self._head, next_head, uploads, self._revoked_devices.barrier)
        if head is None:
            self._is_current = False
            return False
        self._appended_at = started_at
        if len(uploads):
            metrics.APPEND_SECONDS.observe(get_monotonic_time() - started_at)
            self._apply_segment(Segment(head.sequence, [len(uploads)], uploads), head)
        self._adopt_head(head)
        return True

    def _send_replies(self, requests: list[QueuedRequest], classification: Classification) -> None:
        verdicts, sequences = classification.verdicts.tobytes(), classification.sequences.tolist()
        versions = self._versions
        min_sequence = min(sequences, default=self._head.sequence + 1)
        ended_epochs = tuple(each for each in self._ended_epochs if each[1] >= min_sequence)
        epoch = qualify_epoch(
            self._head.epoch, versions.history_id, versions.first_tagged_version, ended_epochs
        )
        distribute_reply(AppendReply("", epoch, verdicts, sequences), requests)
        for verdict in set(verdicts):
            metrics.VERDICTS.labels(UploadStatus(verdict).name.lower()).inc(verdicts.count(verdict))

    async def _seal_if_due(self) -> None:
        min_batch_count = 1 if self._is_seal_requested else MAX_SEGMENT_BATCH_COUNT
        while self._unsealed_bytes >= self._segment_bytes or len(self._unsealed) >= min_batch_count:
            await asyncio.sleep(0.001)  # Lets the replies leave before the decoding starts.
            batches: list[Segment] = []
            byte_count = 0
            for batch, batch_bytes in self._unsealed:
                if byte_count >= self._segment_bytes or len(batches) == MAX_SEGMENT_BATCH_COUNT:
                    break
                batches.append(batch)
                byte_count += batch_bytes
            segment = merge_segments(batches)
            base_sums = await sum_uploads(segment.uploads, self._versions.records)
            if (head := await self._log.seal_segment(self._head, segment, base_sums)) is None:
                self._is_current = False
                return
            self._adopt_head(head)
        self._is_seal_requested = False
