"""Checksummed frames: `u32 message_length | u32 crc32(message) | MessagePack message | trailer`.

Integers are little-endian. Only a sync response has a trailer: its item groups, which carry their own
checksums so that a gateway can send them without reading them.
"""

import struct
import zlib
from functools import cache
from typing import Annotated, TypeVar

import msgspec

from splitrank.errors import SplitRankError

UInt32 = Annotated[int, msgspec.Meta(ge=0, le=2**32 - 1)]
UInt53 = Annotated[int, msgspec.Meta(ge=0, le=2**53 - 1)]  # Exact in a JavaScript number.

_FRAME_HEADER = struct.Struct("<II")
_encode = msgspec.msgpack.Encoder().encode

MessageT = TypeVar("MessageT", bound=msgspec.Struct)


class ProtocolError(SplitRankError):
    """Bytes that are truncated, corrupt or outside the schema."""


class Message(msgspec.Struct, array_like=True, frozen=True, forbid_unknown_fields=True, gc=False):
    """A record encoded as a MessagePack array of its fields, in declaration order."""


@cache
def _get_decoder(message_type: type[MessageT]) -> msgspec.msgpack.Decoder[MessageT]:
    return msgspec.msgpack.Decoder(message_type)


def encode_frame(message: msgspec.Struct) -> bytes:
    """Return the frame of `message`, without a trailer."""
    encoded = _encode(message)
    return _FRAME_HEADER.pack(len(encoded), zlib.crc32(encoded)) + encoded


def split_frame(frame: bytes, message_type: type[MessageT]) -> tuple[MessageT, bytes]:
    """Return the verified message and the trailer of `frame`."""
    if len(frame) < _FRAME_HEADER.size:
        raise ProtocolError(f"a frame has at least {_FRAME_HEADER.size} bytes, got {len(frame)}")
    message_length, checksum = _FRAME_HEADER.unpack_from(frame)
    end = _FRAME_HEADER.size + message_length
    encoded = frame[_FRAME_HEADER.size : end]
    if len(encoded) != message_length:
        raise ProtocolError(f"truncated frame: message_length is {message_length}, got {len(encoded)} bytes")
    if zlib.crc32(encoded) != checksum:
        raise ProtocolError(f"CRC-32 mismatch in the {message_type.__name__} frame")
    try:
        return _get_decoder(message_type).decode(encoded), frame[end:]
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ProtocolError(f"invalid {message_type.__name__}: {error}") from error


def decode_frame(frame: bytes, message_type: type[MessageT]) -> MessageT:
    """Return the verified message of a frame that must have no trailer."""
    message, trailer = split_frame(frame, message_type)
    if trailer:
        raise ProtocolError(f"{len(trailer)} unexpected bytes after {message_type.__name__}")
    return message
