"""The subset of HTTP/1.1 that the device API uses: requests with Content-Length in, whole responses out."""

import asyncio
from collections.abc import Callable
from functools import lru_cache
from http import HTTPStatus

import httptools
import msgspec

from splitrank.protocol.messages import MAX_REQUEST_BYTES
from splitrank.protocol.refusals import HTTP_STATUSES, Refusal, RefusalCode, RefusalError

MAX_HEAD_BYTES = 8192
_HEAD_TERMINATOR = b"\r\n\r\n"


class RequestHead(msgspec.Struct, frozen=True, gc=False):
    method: str
    path: str
    content_length: int
    is_persistent: bool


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


def encode_response(response: Response, *, is_persistent: bool) -> bytes:
    head, body = response.head, response.body
    connection_header = b"" if is_persistent else b"Connection: close\r\n"
    return b"".join((head, connection_header, b"Content-Length: %d\r\n\r\n" % len(body), body))


class _HeadCollector:
    """Receives the callbacks of httptools, which validates the syntax and rejects ambiguous lengths."""

    def __init__(self) -> None:
        self.parser = httptools.HttpRequestParser(self)
        self.url = b""
        self.content_length = 0
        self.has_transfer_encoding = False
        self.is_persistent: bool | None = None

    def on_url(self, url: bytes) -> None:
        self.url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        name = name.lower()
        if name == b"content-length":
            self.content_length = int(value)
        elif name == b"transfer-encoding":
            self.has_transfer_encoding = True

    def on_headers_complete(self) -> None:
        self.is_persistent = self.parser.should_keep_alive() and self.parser.get_http_version() == "1.1"


# Devices send a few distinct heads, so nearly every request skips the parser. See journal/http-server.md.
@lru_cache(maxsize=512)
def _parse_head(head: bytes) -> RequestHead:
    collector = _HeadCollector()
    try:
        collector.parser.feed_data(head)
        method = collector.parser.get_method().decode()
    except httptools.HttpParserUpgrade:
        raise RefusalError(RefusalCode.MALFORMED, "protocol upgrades are not supported") from None
    except httptools.HttpParserError as error:
        raise RefusalError(RefusalCode.MALFORMED, f"invalid HTTP/1.1 request: {error}") from None
    finally:
        del collector.parser  # Breaks the reference cycle.
    if collector.is_persistent is None:
        raise RefusalError(RefusalCode.MALFORMED, "invalid HTTP/1.1 request: no request line")
    if collector.has_transfer_encoding:
        raise RefusalError(RefusalCode.MALFORMED, "Transfer-Encoding is not supported; send Content-Length")
    if collector.content_length > MAX_REQUEST_BYTES:
        raise RefusalError(
            RefusalCode.TOO_LARGE,
            f"Content-Length must be at most {MAX_REQUEST_BYTES}, got {collector.content_length}",
        )
    path = collector.url.partition(b"?")[0].decode("latin-1")
    # A response to HEAD carries a body like any other, so the connection cannot be reused after it.
    return RequestHead(method, path, collector.content_length, collector.is_persistent and method != "HEAD")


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
    body_end = body_start + head.content_length
    if len(received) < body_end:
        return None
    return head, received[body_start:body_end], received[body_end:]
