"""Responses with immutable files, which need no token: byte ranges, an egress limit and shedding."""

import re
from http import HTTPStatus

from msgspec.structs import replace

from splitrank.environment import get_monotonic_time
from splitrank.gateway.admission import AdmissionController
from splitrank.gateway.https.messages import RequestHead, Response, format_head
from splitrank.protocol.messages import CONTENT_TYPE
from splitrank.protocol.refusals import RefusalCode, RefusalError

_RANGE_PATTERN = re.compile(rb"(?i)bytes=(?:([0-9]{1,18})-([0-9]{0,18})|-([0-9]{1,18}))")
_BURST_SECONDS = 2.0
_RETRY_AFTER_MS = 30_000
_HEADER_LINES = (
    f"Content-Type: {CONTENT_TYPE}",
    "Cache-Control: public, max-age=31536000, immutable",
    "Accept-Ranges: bytes",
)
_WHOLE_HEAD = format_head(HTTPStatus.OK, *_HEADER_LINES)
_PARTIAL_HEAD = format_head(
    HTTPStatus.PARTIAL_CONTENT, *_HEADER_LINES, "Access-Control-Expose-Headers: Content-Range"
)
_UNSATISFIABLE_HEAD = format_head(HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE)


def _select_range(byte_range: bytes, content: bytes | memoryview) -> Response:
    """As RFC 9110 allows, a `Range` header that is invalid or has several ranges is ignored."""
    match, length = _RANGE_PATTERN.fullmatch(byte_range), len(content)
    if not match or (match[2] and int(match[2]) < int(match[1])):
        return Response(_WHOLE_HEAD, content)
    start = int(match[1]) if match[1] else max(length - int(match[3]), 0)
    end = min(int(match[2] or length) + 1, length)
    if start >= length:
        return Response(_UNSATISFIABLE_HEAD + b"Content-Range: bytes */%d\r\n" % length, b"")
    range_header = b"Content-Range: bytes %d-%d/%d\r\n" % (start, end - 1, length)
    return Response(_PARTIAL_HEAD + range_header, memoryview(content)[start:end])


class DownloadService:
    """Downloads are shed together with uploads, before any sync is affected."""

    def __init__(self, admission: AdmissionController, bytes_per_second: float) -> None:
        self._admission = admission
        self._bytes_per_second = bytes_per_second
        self._refill_time = 0.0  # When the token bucket of bytes will be full again.

    def has_spare_capacity(self) -> bool:
        """Return whether further devices should be sent here. A refusal would waste their handshakes."""
        return self._refill_time < get_monotonic_time() + _BURST_SECONDS / 2

    def answer_download(self, head: RequestHead, content: bytes | memoryview) -> Response:
        """Return the requested part of `content` without copying it, or raise the `overloaded` refusal."""
        if not self._admission.budget.serves_downloads:
            raise RefusalError(RefusalCode.OVERLOADED, "downloads are being shed", _RETRY_AFTER_MS)
        if self._refill_time > get_monotonic_time() + _BURST_SECONDS:
            raise RefusalError(
                RefusalCode.OVERLOADED, "downloads exceed gateway.download_bytes_per_second", _RETRY_AFTER_MS
            )
        return replace(_select_range(head.byte_range, content), record_sent=self._record_sent)

    def _record_sent(self, byte_count: int) -> None:
        """Only sent bytes count, so a client cannot spend the limit on files that it never reads."""
        self._refill_time = max(self._refill_time, get_monotonic_time()) + byte_count / self._bytes_per_second
