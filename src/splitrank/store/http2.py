"""The client's side of one HTTP/2 connection (RFC 9113), for requests whose whole body is known."""

import asyncio
import struct
from collections.abc import Iterable
from enum import IntEnum
from typing import Protocol, cast

import hpack

_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_FRAME_HEADER = struct.Struct(">IBI")  # The length and the type, the flags, and the stream.
_SETTING = struct.Struct(">HI")
_END_STREAM = _ACK = 0x1
_END_HEADERS, _PADDED, _PRIORITY = 0x4, 0x8, 0x20
_ENABLE_PUSH, _MAX_CONCURRENT_STREAMS, _INITIAL_WINDOW_SIZE = 2, 3, 4
_CANCEL = (8).to_bytes(4)
_DEFAULT_WINDOW_BYTES = 65535
_MAX_WINDOW_BYTES = _MAX_STREAM_ID = 2**31 - 1
_WINDOW_UPDATE_BYTES = 1 << 20
_SENT_FRAME_BYTES = 1 << 14  # Every server accepts this size.
_RECEIVED_FRAME_BYTES = 1 << 20
_MAX_FRAME_SIZE = 5


class _Frame(IntEnum):
    DATA = 0
    HEADERS = 1
    RST_STREAM = 3
    SETTINGS = 4
    PING = 6
    GOAWAY = 7
    WINDOW_UPDATE = 8
    CONTINUATION = 9


class ResponseHandler(Protocol):
    def receive_data(self, data: bytes) -> None: ...

    def end_response(self, headers: dict[str, str], error: str) -> None:
        """It is called once, unless the request is cancelled. `headers` include the trailers."""


class Request:
    def __init__(self, header_block: bytes, body: bytes, handler: ResponseHandler) -> None:
        self.header_block = header_block
        self.unsent_body = memoryview(body)
        self.handler = handler
        self.stream_id = 0  # Until the headers are sent.
        self.window_increase = 0  # The stream's send window, minus the server's initial one.
        self.response_headers: dict[str, str] = {}


def encode_headers(headers: Iterable[tuple[str, str]]) -> bytes:
    """Return a block without dynamic indexes, so it is valid on any connection."""
    return hpack.Encoder().encode([hpack.NeverIndexedHeaderTuple(*each) for each in headers], huffman=False)


def _encode_frame(frame_type: _Frame, flags: int, stream_id: int, payload: bytes | memoryview = b"") -> bytes:
    return _FRAME_HEADER.pack(len(payload) << 8 | frame_type, flags, stream_id) + payload


class Http2Connection(asyncio.Protocol):
    """It never repeats a request. A response may have up to 2 GiB."""

    _transport: asyncio.Transport

    def __init__(self) -> None:
        self.is_ready: asyncio.Future[bool] = asyncio.Future()  # Once the server has sent its settings.
        self.accepts_requests = False
        self.received_frame_count = 0
        self._buffer = bytearray()
        self._decoder = hpack.Decoder()
        self._header_block, self._header_flags = b"", 0
        self._streams: dict[int, Request] = {}
        self._unsent_requests: list[Request] = []  # They wait for a stream or for a window.
        self._next_stream_id = 1
        self._max_stream_count = _MAX_STREAM_ID
        self._send_window = self._initial_stream_window = _DEFAULT_WINDOW_BYTES
        self._consumed_bytes = 0  # Of the receive window.

    @property
    def has_requests(self) -> bool:
        return bool(self._streams or self._unsent_requests)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        settings = {
            _ENABLE_PUSH: 0,
            _INITIAL_WINDOW_SIZE: _MAX_WINDOW_BYTES,
            _MAX_FRAME_SIZE: _RECEIVED_FRAME_BYTES,
        }
        payload = b"".join(_SETTING.pack(*each) for each in settings.items())
        increase = (_MAX_WINDOW_BYTES - _DEFAULT_WINDOW_BYTES).to_bytes(4)
        self._transport.write(_PREFACE + _encode_frame(_Frame.SETTINGS, 0, 0, payload))
        self._send_frame(_Frame.WINDOW_UPDATE, 0, 0, increase)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(str(exc or "") or "the server closed the connection")

    def close(self, cause: str) -> None:
        self._transport.abort()
        if not self.is_ready.done():
            self.is_ready.set_result(False)
        self._refuse_requests(0, cause)

    def send_request(self, request: Request) -> None:
        """Call it only if `accepts_requests`. The body must not be empty."""
        self._unsent_requests.append(request)
        self._send_pending()

    def cancel_request(self, request: Request) -> None:
        """The server never gets the rest of an unsent body."""
        if request in self._unsent_requests:
            self._unsent_requests.remove(request)
        if self._streams.pop(request.stream_id, None):
            self._send_frame(_Frame.RST_STREAM, 0, request.stream_id, _CANCEL)
            self._send_pending()

    def send_ping(self) -> None:
        self._send_frame(_Frame.PING, 0, 0, bytes(8))

    def _send_frame(self, frame_type: _Frame, flags: int, stream_id: int, payload: bytes = b"") -> None:
        if not self._transport.is_closing():
            self._transport.write(_encode_frame(frame_type, flags, stream_id, payload))

    def _send_pending(self) -> None:
        frames = []
        for request in self._unsent_requests:
            if not request.stream_id and len(self._streams) < self._max_stream_count:
                request.stream_id, self._next_stream_id = self._next_stream_id, self._next_stream_id + 2
                self.accepts_requests &= self._next_stream_id < _MAX_STREAM_ID // 2
                self._streams[request.stream_id] = request
                frames.append(
                    _encode_frame(_Frame.HEADERS, _END_HEADERS, request.stream_id, request.header_block)
                )
            while request.stream_id and (body := request.unsent_body):
                stream_window = self._initial_stream_window + request.window_increase
                if (size := min(len(body), _SENT_FRAME_BYTES, self._send_window, stream_window)) <= 0:
                    break
                request.unsent_body = body[size:]
                request.window_increase -= size
                self._send_window -= size
                flags = 0 if request.unsent_body else _END_STREAM
                frames.append(_encode_frame(_Frame.DATA, flags, request.stream_id, body[:size]))
        self._unsent_requests = [request for request in self._unsent_requests if request.unsent_body]
        if frames and not self._transport.is_closing():
            self._transport.write(b"".join(frames))
        if not (self.accepts_requests or self.has_requests):
            self._transport.abort()

    def _refuse_requests(self, last_stream_id: int, cause: str) -> None:
        """End every request that has no stream up to `last_stream_id`."""
        self.accepts_requests = False
        for request in dict.fromkeys([*self._streams.values(), *self._unsent_requests]):
            if not 0 < request.stream_id <= last_stream_id:
                self._end_request(request, cause)

    def _end_request(self, request: Request, error: str) -> None:
        if request.unsent_body:  # The server has answered early.
            self._unsent_requests.remove(request)
            if request.stream_id and not error:
                self._send_frame(_Frame.RST_STREAM, 0, request.stream_id, _CANCEL)
        self._streams.pop(request.stream_id, None)
        request.handler.end_response(request.response_headers, error)

    def data_received(self, data: bytes) -> None:
        buffer, start = self._buffer, 0
        buffer += data
        try:
            while len(buffer) - start >= _FRAME_HEADER.size:
                length_and_type, flags, stream_id = _FRAME_HEADER.unpack_from(buffer, start)
                if (length := length_and_type >> 8) > _RECEIVED_FRAME_BYTES:
                    raise ValueError(f"a frame has {length} bytes")
                if (end := start + _FRAME_HEADER.size + length) > len(buffer):
                    break
                payload, start = bytes(buffer[end - length : end]), end
                self._handle_frame(length_and_type & 0xFF, flags, stream_id & _MAX_STREAM_ID, payload)
        except (hpack.HPACKError, struct.error, ValueError, IndexError) as error:
            return self.close(f"the server's HTTP/2 is invalid: {error}")
        del buffer[:start]
        if self.is_ready.done() and (self._unsent_requests or not self.accepts_requests):
            self._send_pending()
        return None

    def _handle_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        self.received_frame_count += 1
        request = self._streams.get(stream_id)
        if frame_type == _Frame.DATA:
            self._consumed_bytes += len(payload)
            if self._consumed_bytes >= _WINDOW_UPDATE_BYTES:
                self._send_frame(_Frame.WINDOW_UPDATE, 0, 0, self._consumed_bytes.to_bytes(4))
                self._consumed_bytes = 0
        if frame_type <= _Frame.HEADERS and flags & _PADDED:
            payload = payload[1 : len(payload) - payload[0]]
        match frame_type:
            case _Frame.DATA if request:
                request.handler.receive_data(payload)
                if flags & _END_STREAM:
                    self._end_request(request, "")
            case _Frame.HEADERS | _Frame.CONTINUATION:
                if frame_type == _Frame.HEADERS:
                    self._header_block, self._header_flags = b"", flags
                    payload = payload[5:] if flags & _PRIORITY else payload
                self._header_block += payload
                if flags & _END_HEADERS:
                    headers = self._decoder.decode(
                        self._header_block
                    )  # Any stream's block changes the table.
                    if request:
                        request.response_headers.update(cast(Iterable[tuple[str, str]], headers))
                    if request and self._header_flags & _END_STREAM:
                        self._end_request(request, "")
            case _Frame.RST_STREAM if request:
                self._end_request(request, f"the server reset the stream with code {int.from_bytes(payload)}")
            case _Frame.SETTINGS if not flags & _ACK:
                settings = dict(_SETTING.iter_unpack(payload))
                self._max_stream_count = settings.get(_MAX_CONCURRENT_STREAMS, self._max_stream_count)
                self._initial_stream_window = settings.get(_INITIAL_WINDOW_SIZE, self._initial_stream_window)
                self._send_frame(_Frame.SETTINGS, _ACK, 0)
                if not self.is_ready.done():
                    self.accepts_requests = True
                    self.is_ready.set_result(True)
            case _Frame.PING if not flags & _ACK:
                self._send_frame(_Frame.PING, _ACK, 0, payload)
            case _Frame.GOAWAY:
                self._refuse_requests(int.from_bytes(payload[:4]), "the server is closing the connection")
            case _Frame.WINDOW_UPDATE if not stream_id:
                self._send_window += int.from_bytes(payload) & _MAX_WINDOW_BYTES
            case _Frame.WINDOW_UPDATE if request:
                request.window_increase += int.from_bytes(payload) & _MAX_WINDOW_BYTES
