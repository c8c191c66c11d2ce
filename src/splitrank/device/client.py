"""The protocol state machine, without the re-ranker. The caller performs all network I/O."""

import logging
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from random import Random

from splitrank.device.cache import Cache, apply_sync_response, encode_cache_changes, load_cache
from splitrank.device.clock import Clock
from splitrank.device.exchange import Request, Response
from splitrank.device.gateways import GatewayList
from splitrank.device.observer import Observer
from splitrank.device.pool import decode_sync_response
from splitrank.device.records import FORMAT_KEY, FORMAT_RECORD, check_format, read_record
from splitrank.device.schedule import MAX_SYNC_POSTPONEMENT_SECONDS, MAX_UPLOAD_POSTPONEMENT_SECONDS, Schedule
from splitrank.device.storage import Changes, Storage, StorageError
from splitrank.device.uploader import Trainer, Uploader
from splitrank.device.uploads import PendingReceipt
from splitrank.privacy.budget import DEFAULT_LIMITS, PrivacyLimits
from splitrank.privacy.sampling import OS_RANDOM
from splitrank.protocol.framing import Message, ProtocolError, decode_frame, encode_frame
from splitrank.protocol.messages import (
    MAX_RECEIPTS_PER_SYNC,
    SYNC_PATH,
    UPLOADS_PATH,
    GatewayAddress,
    SyncRequest,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.refusals import PERMANENT_UPLOAD_REFUSALS, RefusalCode
from splitrank.protocol.token_format import get_device_id, parse_token

# Wall seconds from the start of training or installing to the next request, so that no send time reveals how
# long that work took.
QUIET_PERIOD_SECONDS = 0.25
MAX_BACKGROUND_FAILURE_COUNT = 6  # After this many, a request waits for the next sync or opportunity.

_GATEWAYS_KEY = "gateways"
_MAX_BACKOFF_SECONDS = 16.0
_MAX_FIRST_SLATE_BACKOFF_SECONDS = 4.0
_MAX_RECEIPT_BYTES = 128

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True, kw_only=True)
class DeviceOptions:
    privacy_limits: PrivacyLimits = DEFAULT_LIMITS
    observer: Observer = Observer()  # noqa: RUF009
    clock: Clock = Clock()  # noqa: RUF009
    random_source: Random = OS_RANDOM  # For jitter and the kind of upload; never for noise or identifiers.


DEFAULT_OPTIONS = DeviceOptions()


class _GatewaysRecord(Message, frozen=True):
    gateways: tuple[GatewayAddress, ...]


class ProtocolClient:
    """Syncs, installs and uploads. Not thread-safe, and it blocks on storage.

    Call `poll_request` at `get_due_time` and after `on_change`. Answer each request with `handle_response` or
    `handle_failure`. At most one sync and one upload are in flight.
    """

    def __init__(
        self,
        *,
        gateways: Sequence[GatewayAddress | str],
        token: str,
        storage: Storage,
        has_consent: bool = False,
        options: DeviceOptions = DEFAULT_OPTIONS,
        records: Mapping[str, bytes] | None = None,  # The result of `storage.load`, if already called.
    ) -> None:
        self._token = parse_token(token)
        self.gateways = GatewayList(gateways, options.random_source)
        records = storage.load() if records is None else records
        check_format(records)
        self.clock = options.clock
        self.has_consent = has_consent
        self.is_in_session = False
        self.last_error = ""  # Why the latest failed request failed; for diagnostics.
        self.on_change: Callable[[], None] = _ignore
        self.on_install: Callable[[Cache], None] = _ignore
        self.get_extra_records: Callable[[], Changes] = dict  # Saved with every commit.
        self._storage = storage
        self._observer = options.observer
        self.cache = load_cache(records)
        if gateways_record := read_record(records, _GATEWAYS_KEY, _GatewaysRecord):
            self.gateways.set_listed(gateways_record.gateways)
        self.uploader = Uploader(
            records,
            self._commit,
            limits=options.privacy_limits,
            clock=options.clock,
            random_source=options.random_source,
            observer=options.observer,
        )
        self._syncs = Schedule(options.clock, options.random_source)
        self._uploads = Schedule(options.clock, options.random_source)
        self._overload_hold = Schedule(options.clock, options.random_source)  # Of uploads; a sync ends it.
        self.quiet_until = -math.inf  # Until this time, the device causes no packet.
        self._is_sync_requested = False
        self._may_upload = False
        self._is_upload_paused = False
        self._sent_receipts: Sequence[PendingReceipt] = ()
        self._sent_upload_id = b""
        self.set_token(token)
        self.set_consent(has_consent)
        if self.cache.model_version:
            self._observer.on_install(self.cache)

    def start_session(self) -> None:
        """The feed opened: sync now, unless the timer from the last sync is still running."""
        if not self.is_in_session:
            self.is_in_session = True
            if self._syncs.advance_to_now():
                self._syncs.failure_count = 0
                self.gateways.reset_order()
            self.on_change()

    def end_session(self, trainer: Trainer) -> None:
        """The feed closed: train and queue an upload, which goes after a later sync or opportunity."""
        if not self.is_in_session:
            return
        self.is_in_session = False
        self.quiet_until = self._get_quiet_period_end(self.clock.get_monotonic_time())
        if self.has_consent and self.cache.is_training_enabled:
            self._run_logged(lambda: self.uploader.queue_session(trainer, self.cache))
        if self.get_extra_records():
            self._run_logged(lambda: self.uploader.save(self.uploader.queue, self.uploader.budget))
        self.on_change()

    def allow_background_upload(self) -> None:
        """Send the queued uploads, without a sync. Call it at times that do not depend on behaviour."""
        self._open_upload_window()
        self.on_change()

    def request_sync(self) -> None:
        """Sync once, even outside a session: refresh the cache, learn outcomes, then send queued uploads."""
        self._is_sync_requested = True
        if not self._syncs.advance_to_now() and not self._syncs.failure_count:
            self._syncs.due_time = self.clock.get_monotonic_time()
        self.on_change()

    def notify_online(self) -> None:
        """The network is back: cut any backoff short."""
        self._syncs.shorten_backoff()
        self._uploads.shorten_backoff()
        self._overload_hold.shorten_backoff()
        self.on_change()

    def set_uploads_paused(self, is_paused: bool) -> None:
        """Keep uploads in the queue, for example on a metered network."""
        self._is_upload_paused = is_paused
        if not is_paused:
            self._uploads.advance_to_now()
        self.on_change()

    def set_consent(self, has_consent: bool) -> None:
        self.has_consent = has_consent
        if not has_consent:
            self._uploads.in_flight = None
            self._run_logged(self.uploader.discard_queued)
        self.on_change()

    def set_token(self, token: str) -> None:
        previous, self._token = self._token, parse_token(token)
        if get_device_id(previous) != get_device_id(self._token):
            self._syncs.in_flight = self._uploads.in_flight = None
        self._run_logged(lambda: self.uploader.set_device_id(get_device_id(self._token)))
        if previous != self._token:
            self.notify_online()

    def get_due_time(self) -> float:
        """Return the monotonic time at which `poll_request` has a request; infinity if none is planned."""
        return min(self._get_sync_due_time(), self._get_upload_due_time())

    def is_in_flight(self, request: Request) -> bool:
        """Return False once `request` is answered or withdrawn; a transport then stops sending it."""
        return request is self._syncs.in_flight or request is self._uploads.in_flight

    def poll_request(self) -> Request | None:
        now = self.clock.get_monotonic_time()
        cache, queue, held_seconds = self.cache, self.uploader.queue, 0.0
        if (due_time := self._get_sync_due_time()) <= now:
            self._sent_receipts = queue.receipts[:MAX_RECEIPTS_PER_SYNC]
            message: Message = SyncRequest(
                token=self._token,
                model_version=cache.model_version,
                feature_space=cache.reported_feature_space,
                catalog_revision=cache.catalog_revision,
                slate_counter=cache.slate_counter,
                receipts=tuple(each.receipt for each in self._sent_receipts),
            )
            schedule, path = self._syncs, SYNC_PATH
        elif (due_time := self._get_upload_due_time()) <= now:
            upload = queue.queued[0]
            self._sent_upload_id = upload.upload_id
            held_seconds = due_time - max(self._uploads.due_time, self.quiet_until)
            message = UploadRequest(
                self._token, upload.upload_id, upload.base_version, upload.kind, upload.payload
            )
            schedule, path = self._uploads, UPLOADS_PATH
        else:
            return None
        schedule.in_flight = Request(
            path=path,
            body=encode_frame(message),
            gateways=self.gateways.ordered,
            is_first_slate=path == SYNC_PATH and not cache.reported_feature_space,
            due_time=due_time,
            failure_count=schedule.failure_count,
            is_after_backoff=schedule.is_after_backoff,
            held_seconds=held_seconds,
        )
        return schedule.in_flight

    def handle_response(self, request: Request, response: Response) -> None:
        """Apply `response`. A corrupt, outdated or refused one changes nothing and schedules a retry."""
        if not self.is_in_flight(request):
            return
        try:
            if response.status != HTTPStatus.OK:
                self._handle_refusal(request, response)
            elif request.path == SYNC_PATH:
                self._install(response)
            else:
                self._acknowledge(response)
        except ProtocolError as error:
            self._log_error(f"invalid response from {response.gateway.url}: {error}")
            self._schedule_retry(request, response.gateway, None)
        except StorageError as error:
            self._log_error(str(error), logging.WARNING)
            self._schedule_retry(request, None, _MAX_BACKOFF_SECONDS)
        self.on_change()

    def handle_failure(
        self, request: Request, *, is_overload: bool = False, cause: str = "no response"
    ) -> None:
        """No response arrived. With `is_overload`, the retry and any upload are postponed."""
        if self.is_in_flight(request):
            self._log_error(cause)
            self._schedule_retry(request, request.gateways[0], 0.0 if is_overload else None)
            if is_overload:
                # Before TLS a gateway cannot tell an upload from a sync, so the device sheds uploads first.
                self._overload_hold.postpone_request(MAX_UPLOAD_POSTPONEMENT_SECONDS)
                if request.path == SYNC_PATH and not request.is_first_slate:
                    self._syncs.postpone_request(MAX_SYNC_POSTPONEMENT_SECONDS)
            self.on_change()

    def _get_sync_due_time(self) -> float:
        if self._syncs.in_flight or not (self.is_in_session or self._is_sync_requested):
            return math.inf
        return max(self._syncs.due_time, self.quiet_until)

    def _get_upload_due_time(self) -> float:
        is_allowed = self._may_upload and self.has_consent and self.cache.is_training_enabled
        if (
            self._uploads.in_flight
            or (self._syncs.in_flight and not self.is_in_session)  # It may yet find an overload.
            or self._is_upload_paused
            or not (is_allowed and self.uploader.queue.queued)
        ):
            return math.inf
        return max(self._uploads.due_time, self._overload_hold.due_time, self.quiet_until)

    def _get_quiet_period_end(self, start_time: float) -> float:
        return start_time + QUIET_PERIOD_SECONDS * self.clock.time_scale

    def _open_upload_window(self) -> None:
        self._may_upload = bool(self.uploader.queue.queued)
        self._uploads.advance_to_now()

    def _install(self, response: Response) -> None:
        # A response that arrives during training is handled after it, so the quiet periods add up.
        start_time = max(self.clock.get_monotonic_time(), self.quiet_until)
        upload_time = self._get_quiet_period_end(start_time)
        message, groups = decode_sync_response(response.body)
        if len(message.outcomes) != len(self._sent_receipts):
            raise ProtocolError(f"expected {len(self._sent_receipts)} outcomes, got {len(message.outcomes)}")
        cache = apply_sync_response(self.cache, message, groups, response.body)
        changes = encode_cache_changes(self.cache, cache)
        changes[_GATEWAYS_KEY] = encode_frame(_GatewaysRecord(message.gateways))
        # The commit precedes activation: a version that has ranked once must survive a crash.
        self.uploader.apply_sync(self._sent_receipts, message.outcomes, message.server_time, changes)
        self.cache = cache
        self.gateways.set_listed(message.gateways, response.gateway)
        self._syncs.record_success(message.next_sync_ms / 1000)
        self._is_sync_requested = False
        if self._overload_hold.due_time > start_time or not self.is_in_session:
            self._overload_hold.due_time = upload_time  # This sync releases the uploads that waited for it.
        if not self._may_upload:
            self._uploads.due_time = max(self._uploads.due_time, upload_time)
            self._open_upload_window()
        self.on_install(cache)
        self._observer.on_install(cache)

    def _acknowledge(self, response: Response) -> None:
        upload_id, acknowledgment = self._sent_upload_id, decode_frame(response.body, UploadResponse)
        if acknowledgment.upload_id != upload_id or len(acknowledgment.receipt) > _MAX_RECEIPT_BYTES:
            raise ProtocolError("the acknowledgment is for another upload, or its receipt is too long")
        self.uploader.save(
            self.uploader.queue.add_receipt(upload_id, acknowledgment.receipt), self.uploader.budget
        )
        self._finish_upload()
        self._observer.on_acknowledgment(upload_id)

    def _finish_upload(self) -> None:
        self._uploads.record_success(None)
        self._open_upload_window()

    def _handle_refusal(self, request: Request, response: Response) -> None:
        refusal = response.parse_refusal()
        self._log_error(f"status {response.status}: {refusal.message if refusal else 'not from a gateway'}")
        if refusal is None:
            self._schedule_retry(request, response.gateway, 0.0)
        elif request.path == UPLOADS_PATH and refusal.code in PERMANENT_UPLOAD_REFUSALS:
            self.uploader.save(self.uploader.queue.remove_upload(self._sent_upload_id), self.uploader.budget)
            self._finish_upload()
            self._observer.on_upload_refusal(self._sent_upload_id, refusal)
        elif refusal.code == RefusalCode.RETRY_ELSEWHERE:
            self._schedule_retry(request, response.gateway, None)
        else:
            # Uploads are shed first, so a refused one says nothing about this gateway's slates.
            is_gateway_busy = request.path == SYNC_PATH or refusal.code == RefusalCode.UNAVAILABLE
            self._schedule_retry(
                request, response.gateway if is_gateway_busy else None, refusal.retry_after_ms / 1000
            )
            if refusal.code == RefusalCode.INVALID_TOKEN:
                self._observer.on_token_refusal()

    def _schedule_retry(
        self, request: Request, failed_gateway: GatewayAddress | None, retry_after_seconds: float | None
    ) -> None:
        schedule = self._syncs if request.path == SYNC_PATH else self._uploads
        schedule.record_failure(
            max_backoff_seconds=_MAX_FIRST_SLATE_BACKOFF_SECONDS
            if request.is_first_slate
            else _MAX_BACKOFF_SECONDS,
            retry_after_seconds=retry_after_seconds,
        )
        if failed_gateway is not None:
            self.gateways.demote(failed_gateway)
        if schedule.failure_count >= MAX_BACKGROUND_FAILURE_COUNT:
            if schedule is self._syncs:
                self._is_sync_requested = False
            else:
                self._may_upload = False

    def _log_error(self, message: str, level: int = logging.INFO) -> None:
        self.last_error = message
        _logger.log(level, "%s", message)

    def _commit(self, changes: Changes) -> None:
        self._storage.commit({**changes, **self.get_extra_records(), FORMAT_KEY: FORMAT_RECORD})

    @staticmethod
    def _run_logged(write: Callable[[], None]) -> None:
        try:
            write()
        except StorageError as error:
            _logger.warning("%s", error)


def _ignore(*arguments: object) -> None:
    """The default callback."""
