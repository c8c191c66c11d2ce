"""A WebSocket that carries one session's requests, for clients whose HTTP stack closes idle connections."""

from collections.abc import Generator

from websockets.exceptions import PayloadTooBig, ProtocolError
from websockets.frames import Close, CloseCode, Frame, Opcode
from websockets.utils import accept_key

from splitrank.gateway.https.messages import RequestHead, Response
from splitrank.protocol.messages import MAX_REQUEST_BYTES, SYNC_PATH, UPLOADS_PATH
from splitrank.protocol.refusals import RefusalCode, RefusalError

_HEADS = {
    bytes([index]): RequestHead("POST", path, 0, is_persistent=True)
    for index, path in enumerate((SYNC_PATH, UPLOADS_PATH))
}


def _encode_close_frame(code: CloseCode) -> bytes:
    return Frame(Opcode.CLOSE, Close(code, "").serialize()).serialize(mask=False)


_CLOSE_FRAME = _encode_close_frame(CloseCode.NORMAL_CLOSURE)


def encode_upgrade_response(head: RequestHead) -> bytes:
    """Any origin may connect: the credential is in each message, never in a cookie."""
    return (
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        f"Sec-WebSocket-Accept: {accept_key(head.websocket_key)}\r\n\r\n"
    ).encode()


class WebSocketCodec:
    """Has the interface of `HttpCodec`. Each call reads at most one frame."""

    __slots__ = (
        "_close_frame",
        "_message",
        "_offset",
        "buffer",
        "has_next_request",
        "interim_response",
        "is_closed",
    )

    def __init__(self) -> None:
        self.buffer = self.interim_response = b""
        self.has_next_request = self.is_closed = False
        self._message: bytes | None = None  # The fragments so far.
        self._offset = 0
        self._close_frame = _CLOSE_FRAME

    @property
    def has_partial_request(self) -> bool:
        return bool(self.buffer) or self._message is not None

    def read_request(self, received: bytes) -> tuple[RequestHead, bytes] | None:
        try:
            return self._read_message(received)
        except RefusalError as error:
            is_too_large = error.refusal.code is RefusalCode.TOO_LARGE
            code = CloseCode.MESSAGE_TOO_BIG if is_too_large else CloseCode.PROTOCOL_ERROR
            self._close_frame = _encode_close_frame(code)
            raise

    def _read_message(self, received: bytes) -> tuple[RequestHead, bytes] | None:
        if (frame := self._read_frame(received)) is None:
            return None
        if frame.opcode is Opcode.CLOSE:
            self.interim_response, self.is_closed = _CLOSE_FRAME, True
        elif frame.opcode is Opcode.PING:
            self.interim_response = Frame(Opcode.PONG, frame.data).serialize(mask=False)
        elif frame.opcode is not Opcode.PONG:
            if frame.opcode is not (Opcode.BINARY if self._message is None else Opcode.CONT):
                raise RefusalError(RefusalCode.MALFORMED, f"unexpected WebSocket frame {frame.opcode.name}")
            message = self._message = (self._message or b"") + frame.data
            if frame.fin:
                self._message = None
                if message[:1] not in _HEADS:
                    raise RefusalError(
                        RefusalCode.MALFORMED, f"a message must start with 0 or 1, got {message[:1]!r}"
                    )
                return _HEADS[message[:1]], message[1:]
        return None

    def encode_response(self, response: Response, method: str, *, is_persistent: bool) -> tuple[bytes, bytes]:
        status = response.head[len(b"HTTP/1.1 ") :][:3]
        frame = Frame(Opcode.BINARY, status + response.body).serialize(mask=False)
        return b"", frame if is_persistent else frame + self._close_frame

    def _read_frame(self, received: bytes) -> Frame | None:
        self.buffer += received
        self.interim_response, self.has_next_request, self._offset = b"", False, 0
        try:
            next(
                Frame.parse(
                    self._read_bytes, mask=True, max_size=1 + MAX_REQUEST_BYTES - len(self._message or b"")
                )
            )
        except StopIteration as result:
            self.buffer = self.buffer[self._offset :]
            self.has_next_request = bool(self.buffer)
            frame: Frame = result.value
            return frame
        except PayloadTooBig:
            raise RefusalError(
                RefusalCode.TOO_LARGE, f"the body must have at most {MAX_REQUEST_BYTES} bytes"
            ) from None
        except ProtocolError as error:
            raise RefusalError(RefusalCode.MALFORMED, f"invalid WebSocket frame: {error}") from None
        return None

    def _read_bytes(self, count: int) -> Generator[None, None, bytes]:
        start, self._offset = self._offset, self._offset + count
        if self._offset > len(self.buffer):
            yield  # The parser is abandoned, and the next read parses the frame's header again.
        return self.buffer[start : self._offset]
