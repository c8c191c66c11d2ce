"""The HTTP endpoints: the device service's two, and those that need no token."""

import asyncio
import re
from collections.abc import Callable, Sequence
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any

import msgspec

from splitrank.candidates.encoding_budget import EncodingPendingError
from splitrank.candidates.packs import PackStore
from splitrank.compilation.entry_points import is_interpreted
from splitrank.gateway.admission import AdmissionController
from splitrank.gateway.datagram.tickets import TicketSealer
from splitrank.gateway.https.downloads import DownloadService
from splitrank.gateway.https.messages import (
    PendingResponse,
    Request,
    RequestHead,
    Response,
    format_head,
    format_refusal,
)
from splitrank.gateway.service import (
    BatchHandler,
    DeviceRequest,
    Reply,
    RequestBatch,
    convert_error,
)
from splitrank.membership.head_reports import HEAD_REPORT_PATH, HeadReport
from splitrank.protocol.datagrams import (
    MAX_TICKET_COUNT,
    PROBE_QUERY,
    TICKETS_HEADER,
    TICKETS_QUERY,
    format_tickets,
)
from splitrank.protocol.messages import (
    CONTENT_TYPE,
    MAX_RESPONSE_BYTES,
    MODELS_PATH,
    PACKS_PATH,
    SYNC_PATH,
    UPLOADS_PATH,
    SyncRequest,
    UploadRequest,
)
from splitrank.protocol.previews import PREVIEWS_PATH
from splitrank.protocol.refusals import Refusal, RefusalCode, RefusalError
from splitrank.versions.follower import VersionFollower

_REQUEST_TYPES: dict[str, type[DeviceRequest]] = {SYNC_PATH: SyncRequest, UPLOADS_PATH: UploadRequest}
_MODEL_PATH_PATTERN = re.compile(re.escape(MODELS_PATH) + r"([1-9][0-9]{0,9}|latest)")
_PREVIEW_PATH_PATTERN = re.compile(re.escape(PREVIEWS_PATH) + r"([0-9a-f]{16}\.(?:json|pack))")
_CHECK_PATHS = ("/healthz", "/readyz", HEAD_REPORT_PATH)
_PROTOCOL_1_PATHS = ("/v1/sync", "/v1/uploads")
_PROTOCOL_1_RETRY_MS = 3_600_000
_MAX_PENDING_MODEL_READS = 32

_FRAME_HEAD = format_head(HTTPStatus.OK, f"Content-Type: {CONTENT_TYPE}")
_MANIFEST_HEAD = format_head(
    HTTPStatus.OK, f"Content-Type: {CONTENT_TYPE}", "Cache-Control: public, max-age=31536000, immutable"
)
_LATEST_MANIFEST_HEAD = format_head(HTTPStatus.OK, f"Content-Type: {CONTENT_TYPE}", "Cache-Control: no-store")
_HEALTHY = Response(
    format_head(HTTPStatus.OK, "Content-Type: text/plain", "Cache-Control: no-store"), b"ok\n"
)
_REPORT_HEAD = format_head(HTTPStatus.OK, "Content-Type: application/json", "Cache-Control: no-store")
_PREFLIGHT = Response(
    format_head(
        HTTPStatus.OK,
        "Access-Control-Allow-Methods: GET, POST",
        # A page's instrumentation may add any header. The wildcard does not cover Authorization.
        "Access-Control-Allow-Headers: *, Authorization",
        "Access-Control-Max-Age: 86400",
    ),
    b"",
)


class HttpRoutes:
    def __init__(
        self,
        *,
        answer_batch: BatchHandler,
        sealer: TicketSealer,
        admission: AdmissionController,
        downloads: DownloadService,
        preview_directory: Path,
        versions: VersionFollower,
        packs: PackStore,
        get_unready_reason: Callable[[], str],
        is_isolated: Callable[[], bool],
        get_head_report: Callable[[], HeadReport],
    ) -> None:
        self.closes_connections = False  # After each answer, so that a load balancer picks a node again.
        self._answer_batch = answer_batch
        self._sealer = sealer
        self._admission = admission
        self._downloads = downloads
        self._preview_directory = preview_directory
        self._versions = versions
        self._packs = packs
        self._get_unready_reason = get_unready_reason
        self._is_isolated = is_isolated
        self._get_head_report = get_head_report
        self._model_reads: set[asyncio.Task[Response]] = set()
        self._loop = asyncio.get_running_loop()

    def handle_requests(
        self, requests: Sequence[Request], queue_delay: float, *, is_retry_port: bool = False
    ) -> list[PendingResponse]:
        """Answer the requests of a round, those of WebSockets included. Syncs and uploads form one batch."""
        responses: list[Any] = []  # None for each request of the batch, until it is answered.
        indexes, request_types, bodies, are_probes = [], [], [], []
        for request in requests:
            head = request.head
            if (response := self._answer_locally(head, is_retry_port)) is None:
                indexes.append(len(responses))
                request_types.append(_REQUEST_TYPES[head.path])
                bodies.append(request.body)
                are_probes.append(PROBE_QUERY in head.query)
            responses.append(response)
        if indexes:
            self._admission.record_requests(len(indexes), queue_delay)
            batch = RequestBatch(request_types, bodies, [MAX_RESPONSE_BYTES] * len(indexes), are_probes)
            for index, reply in zip(indexes, self._answer_batch(batch, self._admission.budget), strict=True):
                request = requests[index]
                if isinstance(reply, Reply):
                    responses[index] = self._format_reply(request.head, request.source_host, reply)
                else:
                    responses[index] = response = self._loop.create_future()
                    reply.add_done_callback(
                        partial(self._finish_reply, request.head, request.source_host, response)
                    )
        return responses

    def handle_request(self, head: RequestHead, body: bytes, source_host: str = "0.0.0.0") -> PendingResponse:
        """For a server without rounds."""
        return self.handle_requests([Request(head, body, source_host)], 0.0)[0]

    def handle_checks(self, requests: Sequence[Request], queue_delay: float) -> list[PendingResponse]:
        """Answer the requests on `health_port`."""
        return [self._answer_check(request.head) for request in requests]

    def _answer_locally(self, head: RequestHead, is_retry_port: bool) -> PendingResponse | None:
        """Return None for a request that the device service answers."""
        try:
            if head.method != "POST" or head.path not in _REQUEST_TYPES:
                return self._handle_public_request(head)
            # From an answer on the retry port, a device does not conclude that its network blocks UDP.
            if PROBE_QUERY in head.query and not (is_retry_port or self._admission.budget.answers_probes):
                self._admission.record_refused_probe()
                raise RefusalError(RefusalCode.OVERLOADED, "datagrams are being shed")
        except Exception as error:
            return format_refusal(convert_error(error))
        return None

    def _answer_check(self, head: RequestHead) -> Response:
        """A failed check is no refused device, so no metric counts it."""
        if head.path not in _CHECK_PATHS:
            message = "this port serves only /healthz and /readyz; devices use the port below it"
            return format_refusal(Refusal(RefusalCode.NOT_FOUND, message))
        if head.path == HEAD_REPORT_PATH:
            return Response(_REPORT_HEAD, msgspec.json.encode(self._get_head_report()))
        if head.path != "/readyz":
            return _HEALTHY
        if reason := self._get_unready_reason():
            return format_refusal(Refusal(RefusalCode.RETRY_ELSEWHERE, reason))
        state = b"isolated" if self._is_isolated() else b"ok"  # deploy/nginx-check-nodes reads it.
        remark = b", but slow: the kernels are interpreted" if is_interpreted() else b""
        return Response(_HEALTHY.head, state + remark + b"\n")

    def _finish_reply(
        self,
        head: RequestHead,
        source_host: str,
        response: asyncio.Future[Response],
        reply: asyncio.Future[Reply],
    ) -> None:
        if reply.cancelled():
            response.cancel()
        elif not response.cancelled():
            response.set_result(self._format_reply(head, source_host, reply.result()))

    def _format_reply(self, head: RequestHead, source_host: str, reply: Reply) -> Response:
        if isinstance(reply.content, Refusal):
            return format_refusal(reply.content, is_authenticated=reply.is_admitted)
        response_head = _FRAME_HEAD
        if TICKETS_QUERY in head.query and self._sealer.has_keys:
            tickets = self._sealer.issue_tickets(MAX_TICKET_COUNT, (source_host, 0))
            response_head += f"{TICKETS_HEADER}: {format_tickets(tickets)}\r\n".encode()
        return Response(response_head, reply.content, reply.is_authenticated, None, self.closes_connections)

    def _handle_public_request(self, head: RequestHead) -> PendingResponse:
        if head.method == "OPTIONS":
            return _PREFLIGHT
        # A Python app with its own I/O may POST every request.
        if head.method in ("GET", "HEAD", "POST") and head.path.startswith(PACKS_PATH):
            try:
                return self._answer_pack(head)
            except EncodingPendingError as error:
                return self._loop.create_task(self._finish_pack(head, error.future))
        if head.method in ("GET", "HEAD"):
            if head.path in _CHECK_PATHS:
                return self._answer_check(head)
            if match := _PREVIEW_PATH_PATTERN.fullmatch(head.path):
                try:
                    content = (self._preview_directory / match[1]).read_bytes()
                except FileNotFoundError:
                    raise RefusalError(RefusalCode.NOT_FOUND, f"this node lacks {head.path}") from None
                return self._downloads.answer_download(head, content)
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
                "device protocol 1 is no longer served; upgrade the app to SplitRank SDK 0.5.0 or later",
                _PROTOCOL_1_RETRY_MS,
            )
        raise RefusalError(
            RefusalCode.NOT_FOUND,
            f"no endpoint for {head.method} {head.path[:100]!r}; "
            f"use POST {SYNC_PATH}, POST {UPLOADS_PATH} or GET {MODELS_PATH}VERSION",
        )

    def _answer_pack(self, head: RequestHead) -> Response:
        if (content := self._packs.read_pack(head.path)) is None:
            raise RefusalError(
                RefusalCode.NOT_FOUND, "this gateway has no such pack; a sync lists current ones"
            )
        return self._downloads.answer_download(head, content)

    async def _finish_pack(self, head: RequestHead, encoding: asyncio.Future[object]) -> Response:
        try:
            await asyncio.shield(encoding)
            return self._answer_pack(head)
        except Exception as error:
            return format_refusal(convert_error(error))

    async def _read_manifest(self, name: str) -> Response:
        try:
            if name == "latest":
                await self._versions.refresh()
            version = self._versions.latest_version if name == "latest" else int(name)
            frame = await self._versions.get_manifest_frame(version)
            if frame is None:
                raise RefusalError(RefusalCode.NOT_FOUND, f"version {version} has not been published")
            head = _LATEST_MANIFEST_HEAD if name == "latest" else _MANIFEST_HEAD
            return Response(head, frame)
        except Exception as error:
            return format_refusal(convert_error(error))
