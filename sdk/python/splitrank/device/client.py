"""The protocol state machine, without the re-ranker. The caller performs all network I/O."""

import logging
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from http import HTTPStatus
from typing import NamedTuple

from msgspec.structs import replace

from splitrank.device.cache import Cache, apply_sync_response_in_steps
from splitrank.device.clock import BOOT_TIME_KEY, BootTime, Clock
from splitrank.device.exchange import USE_HTTPS_STATUS, DatagramAttempt, Request, Response
from splitrank.device.gateways import STALE_GATEWAYS_KEY, GatewayList, StaleGateways
from splitrank.device.installer import Installer
from splitrank.device.migration import load_format_1_gateways
from splitrank.device.networks import NETWORKS_KEY, NetworkHistory, NetworksRecord
from splitrank.device.observer import guard_observer
from splitrank.device.options import DEFAULT_OPTIONS, DeviceOptions
from splitrank.device.packs import MAX_CDN_FAILURE_COUNT, PACK_SPENDING_KEY, PackDownloads, PackSpending
from splitrank.device.records import FORMAT_KEY, FORMAT_RECORD, REVOCATION_MESSAGE, RecordStore, read_record
from splitrank.device.scheduler import QUIET_PERIOD_SECONDS, Attempt, RequestType, Route, Scheduler
from splitrank.device.storage import BUDGET_KEY, Changes, Storage, StorageError
from splitrank.device.tickets import TICKETS_KEY, TicketsRecord, TicketStore
from splitrank.device.trainers import TimeLimitedTrainer, Trainer
from splitrank.device.uploader import Uploader
from splitrank.device.uploads import PendingReceipt, UploadQueue
from splitrank.protocol.datagrams import MAX_REQUEST_MESSAGE_BYTES, PROBE_QUERY, TICKETS_QUERY
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import Message, ProtocolError, encode_frame
from splitrank.protocol.messages import (
    FAILOVER_LEVEL,
    MAX_RECEIPTS_PER_SYNC,
    SYNC_PATH,
    UPLOADS_PATH,
    GatewayAddress,
    PackReference,
    RetryParameters,
    SyncRequest,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.refusals import BALANCED_ATTEMPT_COUNT, PERMANENT_UPLOAD_REFUSALS, RefusalCode
from splitrank.protocol.steps import Steps, run_steps
from splitrank.protocol.sync_body import decode_sync_body, decode_sync_head
from splitrank.protocol.token_format import get_device_id, parse_token
from splitrank.protocol.wire import decode_response, encode_message

TRAINING_TIMEOUT_SECONDS = 0.8 * QUIET_PERIOD_SECONDS  # The rest is for randomizing and the commit.
LOGOUT_KEY = "logout"
_INSTALL_SECONDS_FACTOR = 4
_MAX_INSTALL_STEP_SECONDS = 16  # Bounds the wait after an app was suspended during an install.
_GATEWAYS_KEY = "gateways"
_MAX_RECEIPT_BYTES = 128
_STORAGE_RETRY_SECONDS = 16.0
_CDN_RETRY_SECONDS = 2.0
_MAX_EXCHANGE_SECONDS = 30.0  # After a longer one, the response's time is closer to that of the request.
_MAX_HIDING_SYNC_COUNT = 16  # Outside a session, no timer follows such a response, so the next sync does.

DownloadFile = Callable[[str], Awaitable[bytes]]  # Returns the body of a successful GET of a URL, or raises.

_logger = logging.getLogger(__name__)


class _GatewaysRecord(Message, frozen=True):
    gateways: tuple[GatewayAddress, ...]


class _SentRequest(NamedTuple):
    attempt: Attempt
    receipts: Sequence[PendingReceipt] = ()  # Of a sync.
    upload_id: bytes = b""  # Of an upload.
    downloaded_packs: Sequence[bytes] = ()  # Those that a sync reported.
    pack: PackReference | None = None  # Of a download.
    unix_time: float = 0.0  # At which a sync was sent.
    uptime: float | None = None  # Likewise.


class ProtocolClient:
    """Syncs, installs and uploads. Not thread-safe, and it blocks on storage.

    Call `poll_request` at `get_due_time` and after `on_change`. Answer each request with `handle_response` or
    `handle_failure`, and abandon it once it is no longer `is_in_flight`.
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
        self.gateways = GatewayList(gateways, options.random_source)
        self.store = RecordStore(storage)
        records = self.store.load()
        if on_load is not None:
            on_load(self.store, records)
        self.clock = options.clock
        self.has_consent = has_consent
        self.last_error = ""  # Why the latest failed request failed; for diagnostics.
        self.on_change: Callable[[], None] = _ignore_call
        # True from a logout or a withdrawal on the app's thread until the client's thread has applied it.
        self.is_erasure_pending: Callable[[], bool] | None = None
        self.on_install: Callable[[Cache], None] = _ignore_call
        self.download_previews: Callable[[DownloadFile], Awaitable[None]] | None = None  # Set by a `Device`.
        # Training and installs take fixed durations. A simulated clock would not advance during that wait.
        self.hides_durations = type(options.clock) is Clock
        self.supports_datagrams = False  # Set by a runner whose transport sends `Request.datagram`.
        self.tickets = TicketStore(options.clock, read_record(records, TICKETS_KEY, TicketsRecord))
        networks = NetworkHistory(options.clock, read_record(records, NETWORKS_KEY, NetworksRecord))
        self.scheduler = Scheduler(
            options.clock, options.random_source, networks, has_retry_url=self.gateways.has_retry_url
        )
        self.logout_token_digest = records.get(LOGOUT_KEY)  # From `log_out` until the next token.
        # Storage without a budget was restored, possibly on a machine with another uptime.
        self.boot_time = read_record(records, BOOT_TIME_KEY, BootTime) if BUDGET_KEY in records else None
        self._stored_network_state = self._get_network_state()
        self._observer = guard_observer(options.observer)
        self._options = options
        self.packs = PackDownloads(options, read_record(records, PACK_SPENDING_KEY, PackSpending))
        self._pack_url = ""
        self._hiding_sync_count = 0  # Consecutive responses with hidden blocks.
        self.supports_downloads = False  # Set by a runner. An app's own I/O POSTs the path of a pack instead.
        self._has_sync_timed_out = False  # Since the latest install.
        self._installer = Installer(records, options)
        self.gateways.stale = read_record(records, STALE_GATEWAYS_KEY, StaleGateways) or StaleGateways()
        if format_1_gateways := load_format_1_gateways(records):
            self.gateways.set_listed(format_1_gateways)
        elif gateways_record := read_record(records, _GATEWAYS_KEY, _GatewaysRecord):
            self.gateways.set_listed(gateways_record.gateways)
        self.uploader = Uploader(
            records,
            self._commit,
            stored_model=self.cache.model,
            limits=options.privacy_limits,
            clock=options.clock,
            random_source=options.random_source,
            secret_random_source=options.secret_random_source,
            observer=self._observer,
        )
        self._is_upload_paused = False
        self._sent: dict[Request, _SentRequest] = {}
        self._sync_callbacks: list[Callable[[], None]] = []
        self.set_token(token)
        self.set_consent(has_consent)
        if self.cache.model_version:
            self._observer.on_install(self.cache)

    @property
    def cache(self) -> Cache:
        return self._installer.cache

    @property
    def uses_datagrams(self) -> bool:
        return self.supports_datagrams and self._options.uses_datagrams

    def has_ticket(self) -> bool:
        return self.uses_datagrams and self.tickets.has_ticket()

    def start_session(self) -> None:
        """The feed opened: sync now, unless the timer from the last sync is still running."""
        if self.store.is_revoked:
            self._log_error(REVOCATION_MESSAGE, logging.ERROR)
        if not self.scheduler.is_in_session:
            self.tickets.delete_exposed()
            self.packs.cdn_failure_count = 0
            self.scheduler.start_session()
            if self.scheduler.is_sync_pending():
                self.gateways.reset_order()
            self._handle_change()

    def end_session(self, trainer: Trainer) -> None:
        """The feed closed: train and queue an upload, which goes after a later sync or opportunity."""
        if not self.scheduler.is_in_session:
            return
        self.scheduler.end_session()
        if self.can_train():
            (self._queue_session_in_fixed_time if self.hides_durations else self._queue_session)(trainer)
        self._save_network_state()
        self._handle_change()

    def can_train(self) -> bool:
        """Return whether a session that ends now would upload. That does not depend on behaviour."""
        return self.has_consent and self.uploader.can_queue_session(self.cache)

    def allow_background_upload(self) -> None:
        """Send the queued uploads, without a sync. Call it at times that do not depend on behaviour."""
        self._request_uploads()
        self._handle_change()

    def request_sync(self) -> None:
        """Sync once, even outside a session: refresh the cache, learn outcomes, then send queued uploads."""
        self.scheduler.request(RequestType.SYNC)
        self._handle_change()

    def call_after_sync(self, callback: Callable[[], None]) -> None:
        """Call `callback` once no sync is due or in its first round of attempts, which may be now."""
        self._sync_callbacks.append(callback)
        self._run_sync_callbacks()

    def notify_online(self) -> None:
        """The network is back: cut any backoff short."""
        self.scheduler.shorten_backoff()
        self._handle_change()

    def set_uploads_paused(self, is_paused: bool) -> None:
        """Keep uploads in the queue, for example on a metered network."""
        self._is_upload_paused = is_paused
        self._handle_change()

    def set_consent(self, has_consent: bool) -> None:
        validate_consent(has_consent)
        self.has_consent = has_consent
        if not has_consent:
            self.discard_uploads()
        self._handle_change()

    def discard_uploads(self) -> None:
        """Delete the uploads that are not acknowledged. Their debits stay."""
        self.scheduler.cancel(RequestType.UPLOAD)
        self._run_logged(self.uploader.discard_queued)
        self._handle_change()

    def log_out(self, token_digest: bytes) -> None:
        """Delete queued uploads, and what the server chose for the shopper whose token has `token_digest`.

        A sync with that token brings the latter back, so the next token deletes it again.
        """
        self._remove_personalization(token_digest)
        self.discard_uploads()

    def save_state(self, changes: Changes) -> None:
        """Commit `changes` with the cache and the upload queue, which may be unsaved after a failure."""
        uploader = self.uploader
        self._installer.save_cache(
            lambda cache_changes: uploader.save(uploader.queue, uploader.budget, {**cache_changes, **changes})
        )

    def set_token(self, token: str) -> None:
        previous, self._token = self._token, parse_token(token)
        if previous != self._token:
            self.scheduler.record_new_token()
        device_id = get_device_id(self._token)
        self.tickets.set_device_id(device_id)
        is_other_device = self.uploader.queue.device_id not in (b"", device_id)
        if is_other_device:
            self.scheduler.cancel(RequestType.UPLOAD)
        if is_other_device or self.logout_token_digest not in (None, compute_digest(self._token)):
            self._remove_personalization(None)
            self.scheduler.expire_sync_timer()
        self._run_logged(lambda: self.uploader.set_device_id(device_id))
        self._handle_change()

    def get_due_time(self) -> float:
        """Return the monotonic time at which to call `poll_request`; infinity if nothing is planned."""
        self._update_pauses()
        return self.scheduler.get_due_time()

    def is_in_flight(self, request: Request) -> bool:
        """Return False once `request` is answered, withdrawn or timed out."""
        return request in self._sent and self.scheduler.is_open(self._sent[request].attempt)

    def poll_request(self) -> Request | None:
        """Return a request to send now. One that is already in flight needs its next datagram."""
        self._update_pauses()
        attempt = self.scheduler.poll(
            has_ticket=self.has_ticket(),
            has_slate=bool(self.cache.reported_feature_space),
        )
        for request, sent in list(self._sent.items()):
            if sent.attempt is attempt:
                return request
            if not self.is_in_flight(request):
                del self._sent[request]
                if sent.attempt.has_timed_out:
                    self._has_sync_timed_out |= request.path == SYNC_PATH
                    self._abandon_buffered_download(sent)
                    self._log_error(f"no response from {request.gateways[0].url} in time")
        self._run_sync_callbacks()
        return self._create_request(attempt) if attempt else None

    def handle_progress(self, request: Request) -> None:
        """A part of the response arrived, which extends the request's timeout."""
        if self.is_in_flight(request):
            must_retransmit = bool(request.datagram and request.datagram.must_transmit)
            is_restart = bool(request.datagram and request.datagram.is_restarting)
            attempt = self._sent[request].attempt
            self.scheduler.record_progress(attempt, must_retransmit=must_retransmit, is_restart=is_restart)
            self._handle_change()

    def handle_response(self, request: Request, response: Response) -> None:
        """Apply `response`. A corrupt, outdated or refused one changes nothing and schedules a retry."""
        arrival_time = self.clock.get_monotonic_time()
        run_steps(self.handle_response_in_steps(request, response))
        self.hide_install_duration(arrival_time)

    def hide_install_duration(self, arrival_time: float) -> None:
        """The app's work lengthens an install, so a long one ends at the next of a few fixed durations."""
        seconds = QUIET_PERIOD_SECONDS * self.clock.time_scale
        max_step_seconds = _MAX_INSTALL_STEP_SECONDS * self.clock.time_scale
        while self.hides_durations and arrival_time + seconds < self.clock.get_monotonic_time():
            seconds = min(seconds * _INSTALL_SECONDS_FACTOR, seconds + max_step_seconds)
            self.scheduler.quiet_until = max(self.scheduler.quiet_until, arrival_time + seconds)

    def handle_response_in_steps(self, request: Request, response: Response) -> Steps[None]:
        """Any method may be called between the steps. Only the last step commits and activates an install."""
        if not self.is_in_flight(request):
            return
        sent = self._sent[request]
        self.scheduler.record_progress(sent.attempt)
        self.tickets.add_tickets(response.tickets)
        try:
            if request.datagram and response.status == USE_HTTPS_STATUS:
                self.scheduler.require_https(sent.attempt)
            elif sent.pack:
                if request.download and not self.supports_downloads:
                    request.download.on_chunk(response.status, response.body)
                self._finish_download(sent.attempt, sent.pack, response)
            elif response.status != HTTPStatus.OK:
                self._handle_refusal(sent, response)
            elif request.path == SYNC_PATH:
                for _ in self._install_response(sent, response):
                    yield
                    if not self.is_in_flight(request):  # Any other change of the cache withdraws it.
                        return
            else:
                self._handle_acknowledgment(sent, response)
        except ProtocolError as error:
            self._log_error(f"invalid response from {response.gateway.url}: {error}")
            self.scheduler.record_failure(sent.attempt)
        except StorageError as error:
            self._log_error(str(error), logging.WARNING)
            if self.is_in_flight(request):  # An observer may have withdrawn it.
                self.scheduler.record_failure(sent.attempt, _STORAGE_RETRY_SECONDS)
        self._handle_change()

    def handle_failure(
        self, request: Request, *, cause: str = "no response", is_unreachable: bool = False
    ) -> None:
        """`is_unreachable` means EHOSTUNREACH, which a router reports as late as a gateway sheds."""
        if self.is_in_flight(request):
            self._log_error(cause)
            attempt = self._sent[request].attempt
            if request.datagram and not attempt.is_first:
                self.scheduler.networks.clear_status()  # Overload causes no socket error, so probe at once.
            is_lost_host = is_unreachable and attempt.is_late and not request.datagram
            self.scheduler.record_failure(attempt, 0.0 if is_lost_host else None)
            self._abandon_buffered_download(self._sent[request])
            self._handle_change()

    def _abandon_buffered_download(self, sent: _SentRequest) -> None:
        """An app's own I/O can neither resume a download nor report its bytes, so assume the whole pack."""
        if sent.pack and not self.supports_downloads:
            self.packs.spend_bytes(sent.pack.size)
            self._list_packs(())

    def _handle_change(self) -> None:
        self._update_pauses()
        self._run_sync_callbacks()
        self.on_change()

    def _update_pauses(self) -> None:
        is_allowed = self.has_consent and self.cache.state.allows_uploads and not self._is_upload_paused
        has_upload = is_allowed and not self.store.is_taken and self.uploader.queue.queued
        self.scheduler.set_paused(RequestType.SYNC, self.store.is_revoked)
        self.scheduler.set_paused(RequestType.UPLOAD, self.store.is_revoked or not has_upload)
        self.scheduler.set_paused(
            RequestType.PACK, self.store.is_revoked or not self.packs.get_next_reference()
        )

    def _run_sync_callbacks(self) -> None:
        while self._sync_callbacks and not self.scheduler.is_sync_pending():
            self._sync_callbacks.pop()()

    def _queue_session(self, trainer: Trainer) -> None:
        self._run_logged(lambda: self.uploader.queue_session(trainer, self.cache))

    def _queue_session_in_fixed_time(self, trainer: Trainer) -> None:
        """A server can measure how long this thread leaves a socket unread or open."""
        self._queue_session(TimeLimitedTrainer(trainer, TRAINING_TIMEOUT_SECONDS))
        time.sleep(
            max(self.scheduler.quiet_until - self.clock.get_monotonic_time(), 0) / self.clock.time_scale
        )

    def _request_uploads(self) -> None:
        if self.uploader.queue.queued:
            self.scheduler.request(RequestType.UPLOAD)

    def _remove_personalization(self, logout_token_digest: bytes | None) -> None:
        self.logout_token_digest = logout_token_digest
        self.scheduler.cancel(RequestType.SYNC)
        self._run_logged(lambda: self._installer.remove_personalization(self._commit))

    def _get_network_state(self) -> tuple[object, bool, int]:
        record = self.scheduler.networks.record
        return self.tickets.get_record().tickets, record.is_retry_url_verified, len(record.observations)

    def _save_network_state(self) -> None:
        """A later run of the app must not trust a ticket, retry URL or UDP status that failed this one."""
        if self._get_network_state() != self._stored_network_state:
            self._run_logged(lambda: self._commit({}))

    def _create_request(self, attempt: Attempt) -> Request | None:
        if attempt.request_type is RequestType.PACK:
            return self._create_download(attempt)
        if attempt.request_type is RequestType.SYNC:
            receipts = self.uploader.queue.receipts[:MAX_RECEIPTS_PER_SYNC]
            sent = _SentRequest(
                attempt,
                receipts,
                downloaded_packs=tuple(self.packs.contents),
                unix_time=self.clock.get_unix_time(),
                uptime=self.clock.get_uptime(),
            )
            sync = replace(
                self._create_sync_request(receipts), protocol_level=FAILOVER_LEVEL + attempt.failover
            )
            path, body = SYNC_PATH, encode_message(sync)
        else:
            queued = self.uploader.queue.queued[0]
            upload = UploadRequest(
                self._token, queued.upload_id, queued.base_version, queued.kind, queued.payload
            )
            sent, path, body = (
                _SentRequest(attempt, (), queued.upload_id),
                UPLOADS_PATH,
                encode_message(upload),
            )
        gateways, datagram, parameters = self.gateways.rotate(attempt.gateway_index), None, []
        if attempt.route is not Route.DATAGRAM:
            parameters += [TICKETS_QUERY] * (self.uses_datagrams and self.tickets.count_missing() > 0)
            parameters += [PROBE_QUERY] * (attempt.route is Route.PROBE)
        elif len(body) > MAX_REQUEST_MESSAGE_BYTES:
            self.scheduler.require_https(attempt)
            return self.poll_request()
        else:
            draw_bytes = self._options.secret_random_source.randbytes
            datagram = DatagramAttempt(self.tickets, gateways[0], attempt.kind, body, draw_bytes)
            if attempt.failure_count:  # A commit would delay the first round.
                self._save_network_state()
        request = Request(
            path=path,
            body=body,
            gateways=gateways,
            query="?" + "&".join(parameters) if parameters else "",
            datagram=datagram,
            is_erased=self.is_erasure_pending if sent.upload_id else None,
            attempt=attempt,
            due_time=attempt.due_time,
            failure_count=attempt.failure_count + attempt.index,
        )
        self._sent[request] = sent
        return request

    def _create_sync_request(self, receipts: Sequence[PendingReceipt]) -> SyncRequest:
        # An app's own I/O may report no progress and send one request at a time. On a link that is too slow
        # for a sync, a pack would then keep removals from arriving in time.
        is_slow = self._has_sync_timed_out and not self.supports_downloads
        return self.cache.create_request(
            self._token,
            max_block_count=self._installer.get_max_block_count(),
            max_feature_schema=self._options.max_feature_schema,
            receipts=tuple(each.receipt for each in receipts),
            downloaded_pack_count=len(self.packs.contents),
            max_pack_bytes=0 if is_slow else self.packs.get_max_pack_bytes(),
        )

    def _list_packs(self, references: Sequence[PackReference], pack_url: str = "") -> None:
        previous = self.packs.get_next_reference()
        self.packs.set_references(references)
        can_use_cdn = self.supports_downloads and self.gateways.is_usable(GatewayAddress(pack_url))
        self._pack_url = pack_url if can_use_cdn else ""
        if not previous or previous != self.packs.get_next_reference():
            self.scheduler.cancel(RequestType.PACK)
        if references:
            self.scheduler.request(RequestType.PACK)

    def _create_download(self, attempt: Attempt) -> Request:
        reference, gateways = self.packs.get_next_reference(), self.gateways.rotate(attempt.gateway_index)
        assert reference is not None
        if self._pack_url and self.packs.cdn_failure_count < MAX_CDN_FAILURE_COUNT:
            gateways = (GatewayAddress(self._pack_url),)
            self.packs.cdn_failure_count += 1  # Until it succeeds.
        request = Request(
            path=reference.path,
            body=b"",
            gateways=gateways,
            download=self.packs.start_download(reference),
            attempt=attempt,
            due_time=attempt.due_time,
            failure_count=attempt.failure_count + attempt.index,
        )
        self._sent[request] = _SentRequest(attempt, pack=reference)
        return request

    def _finish_download(self, attempt: Attempt, reference: PackReference, response: Response) -> None:
        is_from_cdn = response.gateway.url == self._pack_url
        if response.status in (
            HTTPStatus.OK,
            HTTPStatus.PARTIAL_CONTENT,
            HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
        ):
            self.packs.finish_download(reference)
            self.packs.cdn_failure_count *= not is_from_cdn
            self.scheduler.record_success(attempt)
            self.scheduler.request(RequestType.PACK if self.packs.get_next_reference() else RequestType.SYNC)
            return
        self._log_error(f"status {response.status} for a pack from {response.gateway.url}")
        if is_from_cdn:
            self.scheduler.record_failure(attempt, _CDN_RETRY_SECONDS)
        else:  # The gateway lacks the pack or is busy. A later response lists packs again.
            self._list_packs(())

    def _install_response(self, sent: _SentRequest, response: Response) -> Steps[None]:
        arrival_time = self.clock.get_monotonic_time()
        options = self._options
        body = (decode_sync_body if options.keeps_items else decode_sync_head)(
            response.body, sent.downloaded_packs
        )
        message = body.response
        if len(message.outcomes) != len(sent.receipts):
            raise ProtocolError(f"expected {len(sent.receipts)} outcomes, got {len(message.outcomes)}")
        yield
        unix_time = self.clock.get_unix_time()
        send_time = sent.unix_time
        if sent.uptime is not None and (uptime := self.clock.get_uptime()) is not None:
            send_time = unix_time - (uptime - sent.uptime)  # The clock may have been set since.
        was_suspended = unix_time - send_time > _MAX_EXCHANGE_SECONDS * self.clock.time_scale
        cache = yield from apply_sync_response_in_steps(
            self.cache,
            body,
            send_time if was_suspended else unix_time,
            max_feature_schema=options.max_feature_schema,
            keeps_items=options.keeps_items,
        )

        if (uptime := self.clock.get_uptime()) is not None:
            self.boot_time = BootTime(
                self.clock.get_unix_time() - uptime, cache.state.price_time, self.clock.get_boot_id()
            )
        gateways = message.gateways if message.gateways or not message.continuation else self.gateways.listed
        previous_stale = self.gateways.stale
        stale = previous_stale.record_sync(response.gateway.url, message.catalog_age_seconds)

        def commit_changes(changes: Changes) -> None:
            changes = {**changes, _GATEWAYS_KEY: encode_frame(_GatewaysRecord(gateways))}
            if stale.entries or previous_stale.entries:
                changes = {**changes, STALE_GATEWAYS_KEY: encode_frame(stale)}
            self.uploader.apply_sync(sent.receipts, message, changes)

        try:
            yield from self._installer.install_cache(cache, commit_changes)
        except StorageError:
            self.gateways.stale = stale
            self.gateways.set_listed(gateways, response.gateway, is_draining=message.is_draining)
            self._installer.activate_unsaved_cache(cache)
            # Other attempts have the previous cursor, and the new cursor refers to `message.packs`.
            self.scheduler.close_other_attempts(sent.attempt)
            self.packs.set_references(message.packs)
            self.scheduler.cancel(RequestType.PACK)
            self._report_install()
            raise
        self.gateways.stale = stale
        self.gateways.set_listed(gateways, response.gateway, is_draining=message.is_draining)
        self._has_sync_timed_out = False
        self.scheduler.record_sync_success(
            sent.attempt,
            arrival_time=arrival_time,
            interval_seconds=message.next_sync_ms / 1000,
            parameters=message.retry or RetryParameters(),
        )
        if sent.attempt.route is Route.PROBE:  # Store that this network blocks UDP.
            self._run_logged(lambda: self._commit({}))
        self._request_uploads()
        self._list_packs(message.packs, message.pack_url)
        has_new_packs = self.packs.is_complete and tuple(self.packs.contents) != sent.downloaded_packs
        self._hiding_sync_count = self._hiding_sync_count + 1 if message.hidden_block_count else 0
        needs_offers = 0 < self._hiding_sync_count <= _MAX_HIDING_SYNC_COUNT
        if has_new_packs or (needs_offers and not self.scheduler.is_in_session):
            self.scheduler.request(RequestType.SYNC)
        self._report_install()

    def _report_install(self) -> None:
        self.on_install(self.cache)
        self._observer.on_install(self.cache)

    def _handle_acknowledgment(self, sent: _SentRequest, response: Response) -> None:
        upload_id, acknowledgment = sent.upload_id, decode_response(response.body, UploadResponse)
        if acknowledgment.upload_id != upload_id or len(acknowledgment.receipt) > _MAX_RECEIPT_BYTES:
            raise ProtocolError("the acknowledgment is for another upload, or its receipt is too long")
        self._finish_upload(sent, self.uploader.queue.add_receipt(upload_id, acknowledgment.receipt))
        self._observer.on_acknowledgment(upload_id)

    def _finish_upload(self, sent: _SentRequest, queue: UploadQueue) -> None:
        self.uploader.save(queue, self.uploader.budget)
        self.scheduler.record_success(sent.attempt)
        self._request_uploads()

    def _handle_refusal(self, sent: _SentRequest, response: Response) -> None:
        refusal = response.parse_refusal()
        self._log_error(f"status {response.status}: {refusal.message if refusal else 'not from a gateway'}")
        if refusal is None:
            self.scheduler.record_failure(sent.attempt, 0.0)
        elif sent.upload_id and refusal.code in PERMANENT_UPLOAD_REFUSALS:
            self._finish_upload(sent, self.uploader.queue.remove_upload(sent.upload_id))
            self._observer.on_upload_refusal(sent.upload_id, refusal)
        elif refusal.code == RefusalCode.INVALID_TOKEN:
            self.scheduler.record_token_refusal(sent.attempt, refusal.retry_after_ms / 1000)
            self._observer.on_token_refusal()
        elif refusal.is_isolated is True:
            self.gateways.add_fallbacks(refusal.store_urls or ())
            min_count = BALANCED_ATTEMPT_COUNT if refusal.is_balanced is True else 0
            self.scheduler.record_isolation(sent.attempt, max(len(self.gateways.ordered), min_count))
        else:
            is_elsewhere = refusal.code == RefusalCode.RETRY_ELSEWHERE
            self.scheduler.record_failure(
                sent.attempt, None if is_elsewhere else refusal.retry_after_ms / 1000
            )
            if refusal.code == RefusalCode.RATE_LIMITED:
                self._run_logged(lambda: self.uploader.postpone_comparison(sent.upload_id))

    def _log_error(self, message: str, level: int = logging.INFO) -> None:
        self.last_error = message
        _logger.log(level, "%s", message)

    def _commit(self, changes: Changes) -> None:
        network_state = self._get_network_state()
        own_changes = {
            FORMAT_KEY: FORMAT_RECORD,
            TICKETS_KEY: encode_frame(self.tickets.get_record()),
            NETWORKS_KEY: encode_frame(self.scheduler.networks.record),
            PACK_SPENDING_KEY: encode_frame(self.packs.spending),
            LOGOUT_KEY: self.logout_token_digest,
            BOOT_TIME_KEY: encode_frame(self.boot_time) if self.boot_time else None,
        }
        self.store.commit({**changes, **own_changes})
        self._stored_network_state = network_state

    @staticmethod
    def _run_logged(write: Callable[[], None]) -> None:
        try:
            write()
        except StorageError as error:
            _logger.warning("%s", error)


def validate_consent(has_consent: object) -> None:
    if not isinstance(has_consent, bool):
        raise TypeError(f"has_consent must be True or False, got {has_consent!r}")


def _ignore_call(*arguments: object) -> None:
    """The default callback."""
