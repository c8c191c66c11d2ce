"""The kernels that decode a request. They accept the frames that `wire.decode_request` does."""

from splitrank.candidates.fields import RequestField
from splitrank.candidates.layout import Request
from splitrank.compilation import kernel
from splitrank.compilation.buffers import LENGTH_DELIMITED, VARINT
from splitrank.compilation.crypto import compute_checksum
from splitrank.compilation.integers import read_little_endian
from splitrank.compilation.memory import SPAN, Fields, Span, define_record, set_span
from splitrank.protocol.messages import (
    MAX_BLOCK_COUNT,
    MAX_PACK_COUNT,
    MAX_RECEIPTS_PER_SYNC,
    MIN_BLOCK_COUNT,
    UPLOAD_ID_SIZE,
    UploadKind,
)
from splitrank.protocol.rules import RULES_DIGEST_SIZE
from splitrank.protocol.wire import MESSAGE_CLASSES

FRAME_HEADER_SIZE = 8
MAX_UINT32, MAX_UINT53 = 2**32 - 1, 2**53 - 1
_MAX_LIBRARY_ID_SIZE = _MAX_CONTINUATION_SIZE = 64
_MAX_VARINT_SIZE, _MAX_PREFIX_SIZE = 10, 5  # The second is for tags and lengths.
_UPLOAD_KIND_COUNT = len(UploadKind)
_TOKEN, _UPLOAD_ID, _BASE_VERSION, _KIND, _PAYLOAD = (
    field.number << 3 for field in MESSAGE_CLASSES["UploadRequest"].DESCRIPTOR.fields
)

UPLOAD = define_record("base_version", "kind", token=SPAN, upload_id=SPAN, payload=SPAN)


@kernel
def _read_varint(message: Span, offset: int, max_size: int) -> tuple[int, int]:
    """Return the lowest 64 bits as an int64, and the next offset. That is 0 if the varint is invalid."""
    value = 0
    for index in range(min(message.length - offset, max_size)):
        byte = read_little_endian(message, offset + index, 1)
        value |= (byte & 127) << 7 * index
        if byte < 128:
            return value, offset + index + 1
    return 0, 0


@kernel
def _read_field(message: Span, offset: int) -> tuple[int, int, int]:
    """Return its tag, its integer or the length of its bytes, and its end. The tag is 0 if it is invalid."""
    tag, offset = _read_varint(message, offset, _MAX_PREFIX_SIZE)
    if offset and tag & 7 == VARINT:
        value, offset = _read_varint(message, offset, _MAX_VARINT_SIZE)
        return tag if offset else 0, value, offset
    if offset and tag & 7 == LENGTH_DELIMITED:
        length, offset = _read_varint(message, offset, _MAX_PREFIX_SIZE)
        if offset and length <= message.length - offset:
            return tag, length, offset + length
    return 0, 0, 0


@kernel
def _set_integer(request: Request, number: int, value: int) -> bool:
    """Return whether the field exists. As in Protocol Buffers, a uint32 is truncated."""
    if number == RequestField.CATALOG_REVISION:
        request.catalog_revision = value
    elif number == RequestField.PROTOCOL_LEVEL:
        request.protocol_level = value & MAX_UINT32
    elif number == RequestField.MODEL_VERSION:
        request.model_version = value & MAX_UINT32
    elif number == RequestField.SLATE_COUNTER:
        request.slate_counter = value & MAX_UINT32
    elif number == RequestField.BLOCK_COUNT:
        request.block_count = value & MAX_UINT32
    elif number == RequestField.VECTOR_BLOCK_COUNT:
        request.vector_block_count = value & MAX_UINT32
    elif number == RequestField.MAX_BLOCK_COUNT:
        request.max_block_count = value & MAX_UINT32
    elif number == RequestField.RULES_REVISION:
        request.rules_revision = value & MAX_UINT32
    elif number == RequestField.DOWNLOADED_PACK_COUNT:
        request.downloaded_pack_count = value & MAX_UINT32
    elif number == RequestField.MAX_PACK_BYTES:
        request.max_pack_bytes = value & MAX_UINT32
    else:
        return bool(number == RequestField.MAX_FEATURE_SCHEMA)  # No answer depends on it.
    return True


@kernel
def _set_bytes(request: Request, number: int, message: Span, offset: int, length: int) -> bool:
    """Return whether the field exists, and has room for the value."""
    if number == RequestField.TOKEN:
        target = request.token
    elif number == RequestField.FEATURE_SPACE:
        target = request.feature_space
    elif number == RequestField.LIBRARY_ID:
        target = request.library_id
    elif number == RequestField.RULES_DIGEST:
        target = request.rules_digest
    elif number == RequestField.CONTINUATION:
        target = request.continuation
    elif number == RequestField.RECEIPTS and request.receipt_count < MAX_RECEIPTS_PER_SYNC:
        target = request.receipts[request.receipt_count]
        request.receipt_count += 1
    else:
        return False
    set_span(target, message, offset, length)
    return True


@kernel
def _clear_request(request: Request) -> None:
    request.model_version = request.slate_counter = request.receipt_count = request.catalog_revision = 0
    request.block_count = request.vector_block_count = request.max_block_count = request.rules_revision = 0
    request.protocol_level = request.downloaded_pack_count = request.max_pack_bytes = 0
    request.token.length = request.feature_space.length = request.library_id.length = 0
    request.rules_digest.length = request.continuation.length = 0


@kernel
def _is_within_limits(request: Request) -> bool:
    return bool(
        0 <= request.catalog_revision <= MAX_UINT53
        and max(request.block_count, request.vector_block_count) <= MAX_BLOCK_COUNT
        and MIN_BLOCK_COUNT <= request.max_block_count <= MAX_BLOCK_COUNT
        and request.downloaded_pack_count <= MAX_PACK_COUNT
        and request.library_id.length <= _MAX_LIBRARY_ID_SIZE
        and request.continuation.length <= _MAX_CONTINUATION_SIZE
        and request.rules_digest.length <= RULES_DIGEST_SIZE
    )


@kernel
def _is_single_frame(message: Span) -> bool:
    length = message.length - FRAME_HEADER_SIZE
    return bool(
        length >= 0
        and read_little_endian(message, 0, 4) == length
        and read_little_endian(message, 4, 4) == compute_checksum(message, FRAME_HEADER_SIZE, length)
    )


@kernel
def decode_sync(request: Request, message: Span) -> bool:
    """Return whether `message` is valid. The spans of `request` then refer to it."""
    if not _is_single_frame(message):
        return False
    _clear_request(request)
    offset = FRAME_HEADER_SIZE
    while offset < message.length:
        tag, value, offset = _read_field(message, offset)
        if tag & 7 == VARINT:
            if not _set_integer(request, tag >> 3, value):
                return False
        elif not _set_bytes(request, tag >> 3, message, offset - value, value):
            return False
    return _is_within_limits(request)


@kernel
def decode_upload(upload: Fields, message: Span) -> bool:
    """Like `decode_sync`, for an UPLOAD."""
    if not _is_single_frame(message):
        return False
    upload.base_version = upload.kind = upload.token.length = upload.upload_id.length = (
        upload.payload.length
    ) = 0
    offset = FRAME_HEADER_SIZE
    while offset < message.length:
        tag, value, offset = _read_field(message, offset)
        if tag == _BASE_VERSION | VARINT:
            upload.base_version = value & MAX_UINT32
        elif tag == _KIND | VARINT:
            upload.kind = value & MAX_UINT32
        elif tag == _TOKEN | LENGTH_DELIMITED:
            set_span(upload.token, message, offset - value, value)
        elif tag == _UPLOAD_ID | LENGTH_DELIMITED:
            set_span(upload.upload_id, message, offset - value, value)
        elif tag == _PAYLOAD | LENGTH_DELIMITED:
            set_span(upload.payload, message, offset - value, value)
        else:
            return False
    return bool(upload.upload_id.length == UPLOAD_ID_SIZE and upload.kind < _UPLOAD_KIND_COUNT)
