"""The encoding of stored records: one checksummed frame each, under one format version."""

import logging
from collections.abc import Mapping

from splitrank.device.storage import StorageError
from splitrank.protocol.framing import Message, MessageT, ProtocolError, decode_frame, encode_frame

STORAGE_FORMAT = 1
FORMAT_KEY = "format"

_logger = logging.getLogger(__name__)


class _FormatRecord(Message, frozen=True):
    version: int


FORMAT_RECORD = encode_frame(_FormatRecord(STORAGE_FORMAT))


def read_record(records: Mapping[str, bytes], key: str, record_type: type[MessageT]) -> MessageT | None:
    """Return the record under `key`, or None if it is missing or corrupt."""
    if key not in records:
        return None
    try:
        return decode_frame(records[key], record_type)
    except ProtocolError as error:
        _logger.warning("ignoring the corrupt device record %r: %s", key, error)
        return None


def check_format(records: Mapping[str, bytes]) -> None:
    record = read_record(records, FORMAT_KEY, _FormatRecord)
    if record is not None and record.version != STORAGE_FORMAT:
        raise StorageError(
            f"device storage has format {record.version}, and this SDK reads format {STORAGE_FORMAT}; "
            "upgrade the app"
        )
