"""The subset of HTTP/1.1 that the device API uses: whole requests in, whole responses out."""

import asyncio
import contextlib
import re
from collections.abc import Callable, Sequence
from functools import lru_cache
from http import HTTPStatus

import httptools
import msgspec
from msgspec.structs import replace

from splitrank.protocol.messages import MAX_REQUEST_BYTES
from splitrank.protocol.refusals import HTTP_STATUSES, Refusal, RefusalCode, RefusalError

SESSION_PATH = "/v2/session"
MAX_HEAD_BYTES = 16384
_CONTINUE_RESPONSE = b"HTTP/1.1 100 Continue\r\n\r\n"
_MAX_LINE_COUNT = 200  # Of a head. Each line costs a callback.
_MAX_CHUNKED_BYTES = MAX_REQUEST_BYTES + 2048
_HEAD_TERMINATOR = b"\r\n\r\n"
_CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
_ORIGIN_PATTERN = re.compile(rb"(?i)^https?://[^/?]*")  # A forward proxy may send the absolute form.


class RequestHead(msgspec.Struct, frozen=True, gc=False):
    method: str
    path: str
    content_length: int
    is_persistent: bool
    is_chunked: bool = False
    expects_continue: bool = False
    query: tuple[str, ...] = ()  # Each `name=value`.
    byte_range: bytes = b""  # The value of `Range`.
    websocket_key: str = ""  # Set if the request opens a session's WebSocket.


class Response(msgspec.Struct, frozen=True, gc=False):
    head: bytes  # From `format_head`.
    body: bytes | memoryview
    is_authenticated: bool = False  # The request had a valid token.
    record_sent: Callable[[int], None] | None = None  # Called with the size of each slice of the body.
    closes_connection: bool = False  # Behind a load balancer, only a new connection reaches another node.


class Request(msgspec.Struct, gc=False):
    head: RequestHead
    body: bytes
    source_host: str


PendingResponse = Response | asyncio.Future[Response]
# It takes the requests of a round and their queueing delay. Neither it nor a future of it raises.
RequestHandler = Callable[[Sequence[Request], float], list[PendingResponse]]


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


def format_refusal(refusal: Refusal, *, is_authenticated: bool = False) -> Response:
    return Response(
        _REFUSAL_HEADS[refusal.code],
        msgspec.json.encode(refusal),
        is_authenticated,
        closes_connection=refusal.code in (RefusalCode.RETRY_ELSEWHERE, RefusalCode.UNAVAILABLE),
    )


class _HeadCollector:
    """Receives the callbacks of httptools, which validates the syntax and rejects ambiguous lengths."""

    def __init__(self) -> None:
        self.parser = httptools.HttpRequestParser(self)
        self.url = b""
        self.other_headers: dict[bytes, bytes] = {}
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
        else:
            self.other_headers[name] = value.strip()

    def on_headers_complete(self) -> None:
        is_version_1_1 = self.parser.get_http_version() == "1.1"
        self.is_persistent = is_version_1_1 and self.parser.should_keep_alive()
        self.expects_continue &= is_version_1_1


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
    path, _, query = _ORIGIN_PATTERN.sub(b"", collector.url).decode("latin-1").partition("?")
    headers = collector.other_headers
    upgrade = method, path, headers.get(b"upgrade", b"").lower(), headers.get(b"sec-websocket-version")
    is_upgrade = upgrade == ("GET", SESSION_PATH, b"websocket", b"13")
    return RequestHead(
        method=method,
        path=path,
        content_length=collector.content_length,
        is_persistent=collector.is_persistent and method != "CONNECT",
        is_chunked=bool(collector.transfer_encoding),
        expects_continue=collector.expects_continue,
        query=tuple(query.split("&", 8)) if query else (),
        byte_range=headers.get(b"range", b""),
        websocket_key=headers.get(b"sec-websocket-key", b"").decode("latin-1") if is_upgrade else "",
    )


class _ChunkedBody:
    """Receives the callbacks of httptools for a chunked body."""

    def __init__(self) -> None:
        self.chunks: list[bytes] = []
        self.on_body = self.chunks.append
        self.is_complete = self.has_successor = False

    def on_message_complete(self) -> None:
        self.is_complete = True

    def on_message_begin(self) -> None:
        if self.is_complete:
            self.has_successor = True
            raise StopIteration  # Any exception stops the parser.


class HttpCodec:
    """One connection's requests and responses. It parses each byte once, however the bytes are divided."""

    __slots__ = ("_chunked", "_head", "buffer", "has_next_request", "interim_response")
    is_closed = False  # Whether the peer has ended the connection in band.

    def __init__(self) -> None:
        self.buffer = b""
        self.has_next_request = False  # `buffer` has bytes that followed the last request, and are unread.
        self.interim_response = b""  # To be sent after a call that returned no request.
        self._head: RequestHead | None = None
        self._chunked: tuple[httptools.HttpRequestParser, _ChunkedBody] | None = None

    @property
    def has_partial_request(self) -> bool:
        return bool(self.buffer or self._head)

    def read_request(self, received: bytes) -> tuple[RequestHead, bytes] | None:
        """Append `received`, and return the next request's head and body if they are complete.

        After a RefusalError the request's end is unknown, and the connection must be closed.
        """
        searched_count = len(self.buffer) - len(_HEAD_TERMINATOR) if received else 0
        buffer = self.buffer = self.buffer + received
        self.interim_response, self.has_next_request = b"", False
        if (head := self._head) is None:
            index = buffer.find(_HEAD_TERMINATOR, max(searched_count, 0), MAX_HEAD_BYTES)
            if index < 0:
                if len(buffer) >= MAX_HEAD_BYTES:
                    raise RefusalError(RefusalCode.TOO_LARGE, f"request head exceeds {MAX_HEAD_BYTES} bytes")
                return None
            body_start = index + len(_HEAD_TERMINATOR)
            head = self._head = _parse_head(buffer[:body_start])
            buffer = self.buffer = buffer[body_start:]
            if head.expects_continue and not buffer:
                self.interim_response = _CONTINUE_RESPONSE
        if head.is_chunked:
            return self._read_chunked_body(head)
        if len(buffer) < head.content_length:
            return None
        self._head, self.buffer = None, buffer[head.content_length :]
        self.has_next_request = bool(self.buffer)
        return head, buffer[: head.content_length]

    @staticmethod
    def encode_response(
        response: Response, method: str, *, is_persistent: bool
    ) -> tuple[bytes, bytes | memoryview]:
        """Return the bytes to send in two parts, so that a large body is not copied."""
        connection_header = b"" if is_persistent else b"Connection: close\r\n"
        head = b"%b%bContent-Length: %d\r\n\r\n" % (response.head, connection_header, len(response.body))
        return head, b"" if method == "HEAD" else response.body

    def _read_chunked_body(self, head: RequestHead) -> tuple[RequestHead, bytes] | None:
        """The parser does not report where a message ends, so a pipelined successor ends the connection."""
        if self._chunked is None:
            self._chunked = httptools.HttpRequestParser(body := _ChunkedBody()), body
            self._chunked[0].feed_data(_CHUNKED_HEAD)
        (parser, body), received, self.buffer = self._chunked, self.buffer, b""
        head = self._head = replace(head, content_length=head.content_length + len(received))
        try:
            parser.feed_data(received)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            if not body.has_successor:
                raise RefusalError(RefusalCode.MALFORMED, f"invalid chunked body: {error}") from None
        if not body.is_complete:
            if head.content_length >= _MAX_CHUNKED_BYTES:
                raise RefusalError(RefusalCode.TOO_LARGE, f"chunked body exceeds {_MAX_CHUNKED_BYTES} bytes")
            return None
        self._head = self._chunked = None
        content = b"".join(body.chunks)
        _check_body_length(len(content))
        is_persistent = head.is_persistent and not body.has_successor
        return replace(head, content_length=len(content), is_persistent=is_persistent), content
