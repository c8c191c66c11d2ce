"""The encoding of this package's store records and of its messages between nodes."""

import msgspec

from splitrank.protocol.framing import MessageT, ProtocolError, decode_frame, encode_frame

AGGREGATION_FORMAT = 1
_FORMAT_BYTE = bytes([AGGREGATION_FORMAT])
# Marks the latest version of a cluster whose receipts have a history identifier or an upload tag. The layout
# is the same, but releases before 0.4.0 refuse it, and so neither issue nor judge a receipt.
_EXTENDED_RECEIPT_FORMAT_BYTE = bytes([0x80 | AGGREGATION_FORMAT])


def encode_versioned(message: msgspec.Struct, *, has_extended_receipts: bool = False) -> bytes:
    """Return the format version followed by the checksummed frame of `message`."""
    return (_EXTENDED_RECEIPT_FORMAT_BYTE if has_extended_receipts else _FORMAT_BYTE) + encode_frame(message)


def decode_versioned(encoded: bytes, message_type: type[MessageT]) -> MessageT:
    if encoded[:1] not in (_FORMAT_BYTE, _EXTENDED_RECEIPT_FORMAT_BYTE):
        raise ProtocolError(
            f"{message_type.__name__} has aggregation format 0x{encoded[:1].hex()}, but this release reads "
            f"format {AGGREGATION_FORMAT}; run the same SplitRank release on every node"
        )
    return decode_frame(encoded[1:], message_type)
