"""Checksummed frames, `u32 length | u32 crc32(content) | content`, and stored records in MessagePack."""

import struct
import zlib
from functools import cache
from typing import Annotated, TypeVar, cast

import msgspec

from splitrank.errors import SplitRankError

UInt32 = Annotated[int, msgspec.Meta(ge=0, le=2**32 - 1)]
UInt53 = Annotated[int, msgspec.Meta(ge=0, le=2**53 - 1)]  # Exact in a JavaScript number.

_FRAME_HEADER = struct.Struct("<II")
_encode = msgspec.msgpack.Encoder().encode

MessageT = TypeVar("MessageT", bound=msgspec.Struct)


class ProtocolError(SplitRankError):
    """Bytes that are truncated, corrupt or outside the schema."""


class ChecksumError(ProtocolError):
    """A whole frame whose bytes were damaged."""


class Message(msgspec.Struct, array_like=True, frozen=True, forbid_unknown_fields=True, gc=False):
    """A record encoded as a MessagePack array of its fields, in declaration order."""


@cache
def _get_decoder(message_type: type[MessageT]) -> msgspec.msgpack.Decoder[MessageT]:
    return msgspec.msgpack.Decoder(message_type)


def omit_empty_last_field(message: MessageT) -> MessageT:
    """Return a value to encode in place of `message`, which a release without that field can then read."""
    values = msgspec.structs.astuple(message)
    return message if values[-1] else cast(MessageT, values[:-1])


def create_frame(content: bytes) -> bytes:
    return _FRAME_HEADER.pack(len(content), zlib.crc32(content)) + content


def read_frame(frames: bytes, offset: int = 0) -> tuple[bytes, int]:
    """Return the verified content of the frame at `offset`, and the offset of the next frame."""
    start = offset + _FRAME_HEADER.size
    if len(frames) < start:
        raise ProtocolError(f"a frame has at least {_FRAME_HEADER.size} bytes, got {len(frames) - offset}")
    length, checksum = _FRAME_HEADER.unpack_from(frames, offset)
    content = frames[start : start + length]
    if len(content) != length:
        raise ProtocolError(f"truncated frame: its length is {length}, got {len(content)} bytes")
    if zlib.crc32(content) != checksum:
        raise ChecksumError(f"CRC-32 mismatch in the frame at offset {offset}")
    return content, start + length


def read_single_frame(frame: bytes) -> bytes:
    content, end = read_frame(frame)
    if end != len(frame):
        raise ProtocolError(f"{len(frame) - end} unexpected bytes after the frame")
    return content


def encode_frame(record: msgspec.Struct) -> bytes:
    """Return the MessagePack frame of a stored record or a manifest. Messages use `wire.encode_message`."""
    return create_frame(_encode(record))


def decode_frame(frame: bytes, record_type: type[MessageT]) -> MessageT:
    try:
        record: MessageT = _get_decoder(record_type).decode(read_single_frame(frame))
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ProtocolError(f"invalid {record_type.__name__}: {error}") from error
    return record
