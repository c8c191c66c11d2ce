"""The protocol state machine, without the re-ranker. The caller performs all network I/O."""

import logging
import math
import time
from collections.abc import Callable, Mapping, Sequence
from http import HTTPStatus

from splitrank.device.cache import Cache, apply_sync_response
from splitrank.device.exchange import Request, Response
from splitrank.device.installer import Installer
from splitrank.device.migration import load_format_1_gateways
from splitrank.device.observer import guard_observer
from splitrank.device.options import DEFAULT_OPTIONS, DeviceOptions
from splitrank.device.records import FORMAT_KEY, FORMAT_RECORD, REVOCATION_MESSAGE, RecordStore, read_record
from splitrank.device.retry import QUIET_PERIOD_SECONDS, RetryPolicy
from splitrank.device.storage import Changes, Storage, StorageError
from splitrank.device.trainers import TimeLimitedTrainer, Trainer
from splitrank.device.uploader import Uploader
from splitrank.device.uploads import PendingReceipt
from splitrank.protocol.framing import Message, ProtocolError, encode_frame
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
from splitrank.protocol.sync_body import decode_sync_body, skim_sync_body
from splitrank.protocol.token_format import get_device_id, parse_token
from splitrank.protocol.wire import decode_response, encode_message

_GATEWAYS_KEY = "gateways"
_MAX_RECEIPT_BYTES = 128
_TRAINING_TIMEOUT_SECONDS = 0.8 * QUIET_PERIOD_SECONDS  # The rest is for randomizing and the commit.

_logger = logging.getLogger(__name__)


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
        on_load: Callable[[RecordStore, Mapping[str, bytes]], None] | None = None,  # Before any commit.
    ) -> None:
        validate_consent(has_consent)
        self._token = parse_token(token)
        self.policy = RetryPolicy(gateways, options.clock, options.random_source)
        self.gateways = self.policy.gateways
        self.store = RecordStore(storage)
        records = self.store.load()
        if on_load is not None:
            on_load(self.store, records)
        self.clock = options.clock
        self.has_consent = has_consent
        self.last_error = ""  # Why the latest failed request failed; for diagnostics.
        self.on_change: Callable[[], None] = _ignore
        self.on_install: Callable[[Cache], None] = _ignore
        self.has_fixed_training_time = False  # Set by a runner whose thread also serves connections.
        self._observer = guard_observer(options.observer)
        self._options = options
        self._installer = Installer(records, options)
        if format_1_gateways := load_format_1_gateways(records):
            self.gateways.set_listed(format_1_gateways)
        elif gateways_record := read_record(records, _GATEWAYS_KEY, _GatewaysRecord):
            self.gateways.set_listed(gateways_record.gateways)
        self.uploader = Uploader(
            records,
            self._commit,
            limits=options.privacy_limits,
            clock=options.clock,
            random_source=options.random_source,
            observer=self._observer,
        )
        self._is_upload_paused = False
        self._sent_receipts: Sequence[PendingReceipt] = ()
        self._sent_upload_id = b""
        self.set_token(token)
        self.set_consent(has_consent)
        if self.cache.model_version:
            self._observer.on_install(self.cache)

    @property
    def cache(self) -> Cache:
        return self._installer.cache

    def start_session(self) -> None:
        """The feed opened: sync now, unless the timer from the last sync is still running."""
        if self.store.is_revoked:
            self._log_error(REVOCATION_MESSAGE, logging.ERROR)
        if not self.policy.is_in_session:
            self.policy.start_session()
            self.on_change()

    def end_session(self, trainer: Trainer) -> None:
        """The feed closed: train and queue an upload, which goes after a later sync or opportunity."""
        if not self.policy.is_in_session:
            return
        self.policy.end_session()
        if self.can_train():
            if self.has_fixed_training_time:
                trainer = TimeLimitedTrainer(trainer, _TRAINING_TIMEOUT_SECONDS)
            self._run_logged(lambda: self.uploader.queue_session(trainer, self.cache))
            if self.has_fixed_training_time:
                # A server can measure how long this thread leaves a connection unread or open.
                remaining_seconds = self.policy.quiet_until - self.clock.get_monotonic_time()
                time.sleep(max(remaining_seconds, 0) / self.clock.time_scale)
        self.on_change()

    def can_train(self) -> bool:
        """Return whether a session that ends now would upload. That does not depend on behaviour."""
        return self.has_consent and self.uploader.can_queue_session(self.cache)

    def allow_background_upload(self) -> None:
        """Send the queued uploads, without a sync. Call it at times that do not depend on behaviour."""
        self.policy.open_upload_window(has_upload=bool(self.uploader.queue.queued))
        self.on_change()

    def request_sync(self) -> None:
        """Sync once, even outside a session: refresh the cache, learn outcomes, then send queued uploads."""
        self.policy.request_sync()
        self.on_change()

    def notify_online(self) -> None:
        """The network is back: cut any backoff short."""
        self.policy.shorten_backoff()
        self.on_change()

    def set_uploads_paused(self, is_paused: bool) -> None:
        """Keep uploads in the queue, for example on a metered network."""
        self._is_upload_paused = is_paused
        if not is_paused:
            self.policy.resume_uploads()
        self.on_change()

    def set_consent(self, has_consent: bool) -> None:
        validate_consent(has_consent)
        self.has_consent = has_consent
        if not has_consent:
            self.discard_uploads()
        self.on_change()

    def discard_uploads(self) -> None:
        """Delete the uploads that are not acknowledged. Their debits stay."""
        self.policy.cancel_request(UPLOADS_PATH)
        self._run_logged(self.uploader.discard_queued)
        self.on_change()

    def set_token(self, token: str) -> None:
        previous, self._token = self._token, parse_token(token)
        if get_device_id(previous) != get_device_id(self._token):
            self.policy.cancel_request(SYNC_PATH)
            self.policy.cancel_request(UPLOADS_PATH)
        self._run_logged(lambda: self.uploader.set_device_id(get_device_id(self._token)))
        if previous != self._token:
            self.notify_online()

    def get_due_time(self) -> float:
        """Return the monotonic time at which `poll_request` has a request; infinity if none is planned."""
        return min(self._get_sync_due_time(), self._get_upload_due_time())

    def is_in_flight(self, request: Request) -> bool:
        """Return False once `request` is answered or withdrawn; a transport then stops sending it."""
        return self.policy.is_in_flight(request)

    def poll_request(self) -> Request | None:
        now = self.clock.get_monotonic_time()
        cache, queue = self.cache, self.uploader.queue
        if self._get_sync_due_time() <= now:
            self._sent_receipts = queue.receipts[:MAX_RECEIPTS_PER_SYNC]
            sync = SyncRequest(
                token=self._token,
                model_version=cache.model_version,
                feature_space=cache.reported_feature_space,
                slate_counter=cache.state.slate_counter,
                library_id=cache.state.library_id,
                catalog_revision=cache.state.catalog_revision,
                block_count=cache.state.block_count,
                vector_block_count=cache.state.vector_block_count if cache.reported_feature_space else 0,
                max_block_count=self._installer.get_max_block_count(),
                max_feature_schema=self._options.max_feature_schema,
                rules_digest=cache.state.rules.digest,
                rules_revision=cache.state.rules.revision,
                receipts=tuple(each.receipt for each in self._sent_receipts),
            )
            return self.policy.start_sync(encode_message(sync), is_first_slate=not sync.feature_space)
        if self._get_upload_due_time() <= now:
            queued = queue.queued[0]
            self._sent_upload_id = queued.upload_id
            upload = UploadRequest(
                self._token, queued.upload_id, queued.base_version, queued.kind, queued.payload
            )
            return self.policy.start_upload(encode_message(upload))
        return None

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
            self.policy.record_invalid_response(request, response.gateway)
        except StorageError as error:
            self._log_error(str(error), logging.WARNING)
            self.policy.record_storage_failure(request)
        self.on_change()

    def handle_failure(
        self, request: Request, *, is_overload: bool = False, cause: str = "no response"
    ) -> None:
        """No response arrived. With `is_overload`, the retry backs off and any upload is postponed."""
        if self.is_in_flight(request):
            self._log_error(cause)
            self.policy.record_failure(request, is_overload=is_overload)
            self.on_change()

    def _get_sync_due_time(self) -> float:
        return math.inf if self.store.is_revoked else self.policy.get_sync_due_time()

    def _get_upload_due_time(self) -> float:
        is_allowed = self.has_consent and self.cache.state.is_training_enabled and not self._is_upload_paused
        if self.store.is_revoked or not (is_allowed and self.uploader.queue.queued):
            return math.inf
        return self.policy.get_upload_due_time()

    def _install(self, response: Response) -> None:
        arrival_time = self.clock.get_monotonic_time()
        options = self._options
        body = (decode_sync_body if options.keeps_items else skim_sync_body)(response.body)
        message = body.response
        if len(message.outcomes) != len(self._sent_receipts):
            raise ProtocolError(f"expected {len(self._sent_receipts)} outcomes, got {len(message.outcomes)}")
        cache = apply_sync_response(
            self.cache,
            body,
            self.clock.get_unix_time(),
            max_feature_schema=options.max_feature_schema,
            keeps_items=options.keeps_items,
        )

        def commit_changes(changes: Changes) -> None:
            changes = {**changes, _GATEWAYS_KEY: encode_frame(_GatewaysRecord(message.gateways))}
            self.uploader.apply_sync(self._sent_receipts, message.outcomes, message.server_time, changes)

        self._installer.install_cache(cache, commit_changes)
        self.policy.record_sync_success(
            response.gateway,
            listed_gateways=message.gateways,
            interval_seconds=message.next_sync_ms / 1000,
            arrival_time=arrival_time,
            retry_parameters=message.retry,
            has_upload=bool(self.uploader.queue.queued),
        )
        self.on_install(self.cache)
        self._observer.on_install(self.cache)

    def _acknowledge(self, response: Response) -> None:
        upload_id, acknowledgment = self._sent_upload_id, decode_response(response.body, UploadResponse)
        if acknowledgment.upload_id != upload_id or len(acknowledgment.receipt) > _MAX_RECEIPT_BYTES:
            raise ProtocolError("the acknowledgment is for another upload, or its receipt is too long")
        self.uploader.save(
            self.uploader.queue.add_receipt(upload_id, acknowledgment.receipt), self.uploader.budget
        )
        self._finish_upload()
        self._observer.on_acknowledgment(upload_id)

    def _finish_upload(self) -> None:
        self.policy.record_upload_completion(has_upload=bool(self.uploader.queue.queued))

    def _handle_refusal(self, request: Request, response: Response) -> None:
        refusal = response.parse_refusal()
        self._log_error(f"status {response.status}: {refusal.message if refusal else 'not from a gateway'}")
        if refusal and request.path == UPLOADS_PATH and refusal.code in PERMANENT_UPLOAD_REFUSALS:
            self.uploader.save(self.uploader.queue.remove_upload(self._sent_upload_id), self.uploader.budget)
            self._finish_upload()
            self._observer.on_upload_refusal(self._sent_upload_id, refusal)
        else:
            self.policy.record_refusal(request, response.gateway, refusal)
            if refusal and refusal.code == RefusalCode.INVALID_TOKEN:
                self._observer.on_token_refusal()

    def _log_error(self, message: str, level: int = logging.INFO) -> None:
        self.last_error = message
        _logger.log(level, "%s", message)

    def _commit(self, changes: Changes) -> None:
        self.store.commit({**changes, FORMAT_KEY: FORMAT_RECORD})

    @staticmethod
    def _run_logged(write: Callable[[], None]) -> None:
        try:
            write()
        except StorageError as error:
            _logger.warning("%s", error)


def validate_consent(has_consent: object) -> None:
    if not isinstance(has_consent, bool):
        raise TypeError(f"has_consent must be True or False, got {has_consent!r}")


def _ignore(*arguments: object) -> None:
    """The default callback."""
