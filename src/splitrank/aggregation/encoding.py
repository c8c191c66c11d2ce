"""The encoding of this package's store records and of its messages between nodes."""

import msgspec

from splitrank.protocol.framing import Message, MessageT, ProtocolError, decode_frame, encode_frame

AGGREGATION_FORMAT = 1
# These mark the latest version of a cluster whose receipts have a history identifier, or an upload tag. The
# layout is the same, but a node that predates such receipts refuses it, and so issues none of its own.
HISTORY_FORMAT = 0x80 | AGGREGATION_FORMAT
UPLOAD_TAG_FORMAT = 0xC0 | AGGREGATION_FORMAT
FILED_FORMAT = 2  # Marks the end of a log's filed segments.


class MarkedMessage(Message, frozen=True):
    """Only these may have the marked formats. No checksum covers that byte, so in others it is corruption."""


def encode_versioned(message: msgspec.Struct, format_version: int = AGGREGATION_FORMAT) -> bytes:
    """Return the format version followed by the checksummed frame of `message`."""
    return bytes([format_version]) + encode_frame(message)


def decode_versioned(encoded: bytes, message_type: type[MessageT]) -> MessageT:
    marked_formats = (HISTORY_FORMAT, UPLOAD_TAG_FORMAT) if issubclass(message_type, MarkedMessage) else ()
    if not encoded or encoded[0] not in (AGGREGATION_FORMAT, *marked_formats):
        raise ProtocolError(
            f"{message_type.__name__} has aggregation format 0x{encoded[:1].hex()}, but this release reads "
            f"format {AGGREGATION_FORMAT}; run the same SplitRank release on every node"
        )
    return decode_frame(encoded[1:], message_type)
