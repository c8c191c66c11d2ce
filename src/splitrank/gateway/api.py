"""The device API's endpoints, independent of the HTTP server that carries them."""

import asyncio
import logging
import re
from http import HTTPStatus

from splitrank.access.revocations import RevocationFollower
from splitrank.aggregation.client import UploadClient
from splitrank.candidates.encoding_budget import EncodingPendingError
from splitrank.environment import get_unix_time
from splitrank.gateway import metrics
from splitrank.gateway.admission import DeviceRateLimiter, LoadMonitor, ShedLevel
from splitrank.gateway.http import RequestHead, Response, format_head, format_refusal
from splitrank.gateway.sync import SyncService
from splitrank.protocol.framing import ProtocolError, encode_frame
from splitrank.protocol.messages import (
    CONTENT_TYPE,
    MODELS_PATH,
    SYNC_PATH,
    UPLOADS_PATH,
    SyncRequest,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.refusals import Refusal, RefusalCode, RefusalError
from splitrank.protocol.tokens import TokenClaims, TokenVerifier
from splitrank.protocol.wire import decode_request, encode_message
from splitrank.store.interface import CorruptRecordError, StoreUnavailableError
from splitrank.versions.follower import VersionFollower

_MODEL_PATH_PATTERN = re.compile(re.escape(MODELS_PATH) + r"([1-9][0-9]{0,9}|latest)")
_PROTOCOL_1_PATHS = ("/v1/sync", "/v1/uploads")
_PROTOCOL_1_RETRY_MS = 3_600_000
_REVOKED_RETRY_MS = 60_000
_MAX_PENDING_MODEL_READS = 32
_UPLOAD_RETRY_MS_PER_SHED_LEVEL = 3000

_FRAME_HEAD = format_head(HTTPStatus.OK, f"Content-Type: {CONTENT_TYPE}")
_MANIFEST_HEAD = format_head(
    HTTPStatus.OK, f"Content-Type: {CONTENT_TYPE}", "Cache-Control: public, max-age=31536000, immutable"
)
_LATEST_MANIFEST_HEAD = format_head(HTTPStatus.OK, f"Content-Type: {CONTENT_TYPE}", "Cache-Control: no-store")
_OK = Response(format_head(HTTPStatus.OK, "Content-Type: text/plain", "Cache-Control: no-store"), b"ok\n")
_PREFLIGHT = Response(
    format_head(
        HTTPStatus.OK,
        "Access-Control-Allow-Methods: GET, POST",
        "Access-Control-Allow-Headers: Content-Type",
        "Access-Control-Max-Age: 86400",
    ),
    b"",
)

logger = logging.getLogger(__name__)


def _refuse_request(error: BaseException) -> Response:
    if isinstance(error, RefusalError):
        refusal = error.refusal
    elif isinstance(error, StoreUnavailableError | CorruptRecordError):
        refusal = Refusal(RefusalCode.UNAVAILABLE, "the store is unavailable; retry later")
    else:
        logger.error("request failed", exc_info=error)
        refusal = Refusal(RefusalCode.UNAVAILABLE, "internal error; see the gateway's log")
    metrics.REFUSALS.counts[refusal.code] += 1
    return format_refusal(refusal)


class DeviceApi:
    def __init__(
        self,
        *,
        token_verifier: TokenVerifier,
        sync_service: SyncService,
        upload_client: UploadClient,
        versions: VersionFollower,
        load_monitor: LoadMonitor,
        rate_limiter: DeviceRateLimiter,
        revocations: RevocationFollower,
    ) -> None:
        self.token_verifier = token_verifier  # Replaced when the key file changes.
        self.unready_reason = ""  # If set, /readyz fails although requests are answered.
        self._sync_service = sync_service
        self._upload_client = upload_client
        self._versions = versions
        self._load_monitor = load_monitor
        self._rate_limiter = rate_limiter
        self._revocations = revocations
        self._model_reads: set[asyncio.Task[Response]] = set()
        self._loop = asyncio.get_running_loop()

    def handle_request(self, head: RequestHead, body: bytes) -> Response | asyncio.Future[Response]:
        try:
            if head.method == "POST":
                if head.path == SYNC_PATH:
                    return self._handle_sync(body)
                if head.path == UPLOADS_PATH:
                    return self._handle_upload(body)
            return self._handle_public_request(head)
        except Exception as error:
            return _refuse_request(error)

    def _authenticate_device(self, token: bytes) -> TokenClaims:
        claims = self.token_verifier.verify_token(token, get_unix_time())
        if claims.device_id in self._revocations.device_ids:
            raise RefusalError(RefusalCode.INVALID_TOKEN, "this device is revoked", _REVOKED_RETRY_MS)
        self._rate_limiter.admit_request(claims.device_id)
        return claims

    def _handle_sync(self, body: bytes) -> Response | asyncio.Future[Response]:
        try:
            request = decode_request(body, SyncRequest)
        except ProtocolError as error:
            raise RefusalError(RefusalCode.MALFORMED, str(error)) from None
        claims = self._authenticate_device(request.token)
        try:
            frames = self._sync_service.answer_sync(request, claims, self._load_monitor.shed_level)
        except EncodingPendingError:
            return self._loop.create_task(self._finish_sync(request, claims))
        return Response(_FRAME_HEAD, frames)

    async def _finish_sync(self, request: SyncRequest, claims: TokenClaims) -> Response:
        while True:
            try:
                frames = self._sync_service.answer_sync(request, claims, self._load_monitor.shed_level)
                return Response(_FRAME_HEAD, frames)
            except EncodingPendingError as error:
                await asyncio.wait([error.future])
            except Exception as error:
                return _refuse_request(error)

    def _handle_upload(self, body: bytes) -> asyncio.Future[Response]:
        if (shed_level := self._load_monitor.shed_level) >= ShedLevel.UPLOADS:
            retry_after_ms = shed_level * _UPLOAD_RETRY_MS_PER_SHED_LEVEL
            raise RefusalError(RefusalCode.OVERLOADED, "uploads are being shed", retry_after_ms)
        if not self._revocations.has_polled:
            raise RefusalError(RefusalCode.RETRY_ELSEWHERE, "this gateway is catching up with the store")
        try:
            request = decode_request(body, UploadRequest)
        except ProtocolError as error:
            raise RefusalError(RefusalCode.MALFORMED, str(error)) from None
        claims = self._authenticate_device(request.token)
        response: asyncio.Future[Response] = self._loop.create_future()

        def acknowledge_upload(receipt: asyncio.Future[bytes]) -> None:
            if receipt.cancelled():
                response.cancel()
            elif error := receipt.exception():
                metrics.UPLOADS.counts["refused"] += 1
                response.set_result(_refuse_request(error))
            else:
                metrics.UPLOADS.counts["acknowledged"] += 1
                frame = encode_message(UploadResponse(request.upload_id, receipt.result()))
                response.set_result(Response(_FRAME_HEAD, frame))

        self._upload_client.submit_upload(claims.device_id, request).add_done_callback(acknowledge_upload)
        return response

    def _handle_public_request(self, head: RequestHead) -> Response | asyncio.Future[Response]:
        if head.method == "OPTIONS":
            return _PREFLIGHT
        if head.method in ("GET", "HEAD"):
            if head.path == "/healthz":
                return _OK
            if head.path == "/readyz":
                return self._report_readiness()
            if match := _MODEL_PATH_PATTERN.fullmatch(head.path):
                # Reads need no token and may reach the store, so their number is bounded.
                if len(self._model_reads) >= _MAX_PENDING_MODEL_READS:
                    raise RefusalError(RefusalCode.OVERLOADED, "too many model reads are pending", 1000)
                task = self._loop.create_task(self._read_manifest(match[1]))
                self._model_reads.add(task)
                task.add_done_callback(self._model_reads.discard)
                return task
        if head.path in _PROTOCOL_1_PATHS:
            # On `not_found`, a 0.1.0 client reports the message and keeps its cache and its queued uploads.
            raise RefusalError(
                RefusalCode.NOT_FOUND,
                "device protocol 1 is no longer served; upgrade the app to SplitRank SDK 0.2.0 or later",
                _PROTOCOL_1_RETRY_MS,
            )
        raise RefusalError(
            RefusalCode.NOT_FOUND,
            f"no endpoint for {head.method} {head.path[:100]!r}; "
            f"use POST {SYNC_PATH}, POST {UPLOADS_PATH} or GET {MODELS_PATH}VERSION",
        )

    def _report_readiness(self) -> Response:
        """A failed probe is not a refused device, so it is not counted in `metrics.REFUSALS`."""
        if self.unready_reason:
            return format_refusal(Refusal(RefusalCode.RETRY_ELSEWHERE, self.unready_reason))
        try:
            self._sync_service.get_release()
        except RefusalError as error:
            return format_refusal(error.refusal)
        return _OK

    async def _read_manifest(self, name: str) -> Response:
        try:
            if name == "latest":
                await self._versions.refresh()
            version = self._versions.latest_version if name == "latest" else int(name)
            manifest = await self._versions.get_manifest(version)
            if manifest is None:
                raise RefusalError(RefusalCode.NOT_FOUND, f"version {version} has not been published")
            head = _LATEST_MANIFEST_HEAD if name == "latest" else _MANIFEST_HEAD
            return Response(head, encode_frame(manifest))
        except Exception as error:
            return _refuse_request(error)
