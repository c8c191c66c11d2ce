"""The subset of HTTP/1.1 that the device API uses: whole requests in, whole responses out."""

import asyncio
import contextlib
import re
from collections.abc import Callable
from functools import lru_cache
from http import HTTPStatus

import httptools
import msgspec

from splitrank.protocol.messages import MAX_REQUEST_BYTES
from splitrank.protocol.refusals import HTTP_STATUSES, Refusal, RefusalCode, RefusalError

MAX_HEAD_BYTES = 16384
OK_STATUS_LINE = b"HTTP/1.1 200 OK"
CONTINUE_RESPONSE = b"HTTP/1.1 100 Continue\r\n\r\n"
_MAX_LINE_COUNT = 200  # Of a head. Each line costs a callback.
_MAX_CHUNKED_BYTES = MAX_REQUEST_BYTES + 2048
_HEAD_TERMINATOR = b"\r\n\r\n"
_CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
_ORIGIN_PATTERN = re.compile(rb"(?i)^https?://[^/]*")  # A forward proxy may send the absolute form.


class RequestHead(msgspec.Struct, frozen=True, gc=False):
    method: str
    path: str
    content_length: int
    is_persistent: bool
    is_chunked: bool = False
    expects_continue: bool = False


class Response(msgspec.Struct, frozen=True, gc=False):
    head: bytes  # From `format_head`.
    body: bytes


# A handler does not raise, and neither does the future that it returns.
RequestHandler = Callable[[RequestHead, bytes], Response | asyncio.Future[Response]]


def format_head(status: HTTPStatus, *header_lines: str) -> bytes:
    """Return the status line and the headers that do not depend on the body or the connection.

    Any origin may read a response: the credential is in the request body, never in a cookie.
    """
    lines = [f"HTTP/1.1 {status.value} {status.phrase}", "Access-Control-Allow-Origin: *", *header_lines]
    return "".join(f"{line}\r\n" for line in lines).encode()


_REFUSAL_HEADS = {
    code: format_head(status, "Content-Type: application/json", "Cache-Control: no-store")
    for code, status in HTTP_STATUSES.items()
}


def format_refusal(refusal: Refusal) -> Response:
    return Response(_REFUSAL_HEADS[refusal.code], msgspec.json.encode(refusal))


def encode_response(response: Response, method: str, *, is_persistent: bool) -> bytes:
    connection_header = b"" if is_persistent else b"Connection: close\r\n"
    length_header = b"Content-Length: %d\r\n\r\n" % len(response.body)
    return b"".join(
        (response.head, connection_header, length_header, b"" if method == "HEAD" else response.body)
    )


class _HeadCollector:
    """Receives the callbacks of httptools, which validates the syntax and rejects ambiguous lengths."""

    def __init__(self) -> None:
        self.parser = httptools.HttpRequestParser(self)
        self.url = b""
        self.content_length = 0
        self.transfer_encoding = b""
        self.expects_continue = False
        self.is_persistent: bool | None = None

    def on_url(self, url: bytes) -> None:
        self.url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        name = name.lower()
        if name == b"content-length":
            self.content_length = int(value.strip().lstrip(b"0") or 0)
        elif name == b"transfer-encoding":
            self.transfer_encoding += value.strip().lower()
        elif name == b"expect":
            self.expects_continue = value.strip().lower() == b"100-continue"

    def on_headers_complete(self) -> None:
        is_version_1_1 = self.parser.get_http_version() == "1.1"
        self.is_persistent = is_version_1_1 and self.parser.should_keep_alive()
        self.expects_continue &= is_version_1_1


class _ChunkCollector:
    def __init__(self) -> None:
        self.chunks: list[bytes] = []
        self.on_body = self.chunks.append
        self.is_complete = False

    def on_message_complete(self) -> None:
        self.is_complete = True


def _check_body_length(byte_count: int) -> None:
    if byte_count > MAX_REQUEST_BYTES:
        raise RefusalError(
            RefusalCode.TOO_LARGE, f"the body must have at most {MAX_REQUEST_BYTES} bytes, got {byte_count}"
        )


# Devices send a few distinct heads, so nearly every request skips the parser. See journal/http-server.md.
@lru_cache(maxsize=512)
def _parse_head(head: bytes) -> RequestHead:
    if head.count(b"\n") > _MAX_LINE_COUNT:
        raise RefusalError(RefusalCode.TOO_LARGE, f"request head exceeds {_MAX_LINE_COUNT} lines")
    collector = _HeadCollector()
    try:
        with contextlib.suppress(httptools.HttpParserUpgrade):  # A server may ignore `Upgrade`.
            collector.parser.feed_data(head)
        method = collector.parser.get_method().decode()
    except httptools.HttpParserError as error:
        raise RefusalError(RefusalCode.MALFORMED, f"invalid HTTP/1.1 request: {error}") from None
    finally:
        del collector.parser  # Breaks the reference cycle.
    if collector.is_persistent is None:
        raise RefusalError(RefusalCode.MALFORMED, "invalid HTTP/1.1 request: no request line")
    if collector.transfer_encoding not in (b"", b"chunked"):
        raise RefusalError(RefusalCode.MALFORMED, "Transfer-Encoding must be absent or `chunked`")
    _check_body_length(collector.content_length)
    return RequestHead(
        method=method,
        path=_ORIGIN_PATTERN.sub(b"", collector.url.partition(b"?")[0]).decode("latin-1"),
        content_length=collector.content_length,
        is_persistent=collector.is_persistent and method != "CONNECT",
        is_chunked=bool(collector.transfer_encoding),
        expects_continue=collector.expects_continue,
    )


def _split_chunked_body(head: RequestHead, received: bytes) -> tuple[RequestHead, bytes, bytes] | None:
    """Feed the parser up to each empty line in turn, because it does not report where a message ended."""
    collector = _ChunkCollector()
    parser = httptools.HttpRequestParser(collector)
    parsed_count = 0
    try:
        parser.feed_data(_CHUNKED_HEAD)
        while (index := received.find(_HEAD_TERMINATOR, max(parsed_count - 2, 0), _MAX_CHUNKED_BYTES)) >= 0:
            parser.feed_data(received[parsed_count : index + len(_HEAD_TERMINATOR)])
            parsed_count = index + len(_HEAD_TERMINATOR)
            if collector.is_complete:
                body = b"".join(collector.chunks)
                _check_body_length(len(body))
                return head, body, received[parsed_count:]
    except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
        raise RefusalError(RefusalCode.MALFORMED, f"invalid chunked body: {error}") from None
    if len(received) >= _MAX_CHUNKED_BYTES:
        raise RefusalError(RefusalCode.TOO_LARGE, f"chunked body exceeds {_MAX_CHUNKED_BYTES} bytes")
    return None


def split_request(received: bytes) -> tuple[RequestHead, bytes, bytes] | None:
    """Return the first request's head and body and the remaining bytes, or None if it is incomplete.

    After a RefusalError the request's end is unknown, and the connection must be closed.
    """
    terminator_index = received.find(_HEAD_TERMINATOR, 0, MAX_HEAD_BYTES)
    if terminator_index < 0:
        if len(received) >= MAX_HEAD_BYTES:
            raise RefusalError(RefusalCode.TOO_LARGE, f"request head exceeds {MAX_HEAD_BYTES} bytes")
        return None
    body_start = terminator_index + len(_HEAD_TERMINATOR)
    head = _parse_head(received[:body_start])
    if head.is_chunked:
        return _split_chunked_body(head, received[body_start:])
    body_end = body_start + head.content_length
    if len(received) < body_end:
        return None
    return head, received[body_start:body_end], received[body_end:]


def is_awaiting_continue(received: bytes) -> bool:
    """Return whether an incomplete request is only a head, whose sender waits for `100 Continue`."""
    _, terminator, body = received.partition(_HEAD_TERMINATOR)
    return bool(terminator) and not body and _parse_head(received).expects_continue
