"""The encoding of this package's store records and of its messages between nodes."""

import msgspec

from splitrank.protocol.framing import MessageT, ProtocolError, decode_frame, encode_frame

AGGREGATION_FORMAT = 1
_FORMAT_BYTE = bytes([AGGREGATION_FORMAT])


def encode_versioned(message: msgspec.Struct) -> bytes:
    """Return the format version followed by the checksummed frame of `message`."""
    return _FORMAT_BYTE + encode_frame(message)


def decode_versioned(encoded: bytes, message_type: type[MessageT]) -> MessageT:
    if encoded[:1] != _FORMAT_BYTE:
        raise ProtocolError(
            f"{message_type.__name__} has aggregation format 0x{encoded[:1].hex()}, but this release reads "
            f"format {AGGREGATION_FORMAT}; run the same SplitRank release on every node"
        )
    return decode_frame(encoded[1:], message_type)
