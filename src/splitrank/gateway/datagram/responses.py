"""The kernels that encrypt responses into the outbox, and repeat their missing parts."""

from splitrank.compilation import kernel
from splitrank.compilation.crypto import NONCE_SIZE, TAG_SIZE, encrypt_joined_message, set_cipher_key
from splitrank.compilation.memory import Fields, Span, copy_bytes, set_span, view_array
from splitrank.gateway.datagram.layout import REPAIR, Endpoint, Result
from splitrank.gateway.datagram.outbox import (
    OUTBOX,
    finish_transmission,
    is_position_kept,
    start_transmission,
)
from splitrank.gateway.datagram.tickets import SEALER, draw_integer, draw_nonce, has_key, write_ticket
from splitrank.gateway.datagram.wire import (
    KEY,
    PART_HEADER,
    PART_HEADER_SIZE,
    PART_KIND,
    RESPONSE_FIELDS,
    RESPONSE_FIELDS_SIZE,
    TICKET_SIZE,
    UNKNOWN_TICKET_KIND,
    UNKNOWN_TICKET_REPLY,
    UNKNOWN_TICKET_REPLY_SIZE,
    count_parts,
    get_message_limit,
    get_response_size,
)
from splitrank.protocol.datagrams import (
    AMPLIFICATION_FACTOR,
    DATAGRAM_VERSION,
    MAX_DATAGRAM_BYTES,
    MAX_PART_COUNT,
    RESPONSE_ID_SIZE,
    RequestKind,
    ResponseStatus,
)

MAX_REPAIR_COUNT = 4
REPAIR_SECONDS = 2.0
_AVERAGING_RESPONSE_COUNT = 64
_NONCE_OFFSET = PART_HEADER_SIZE - NONCE_SIZE


@kernel
def expects_long_response(exchange: Fields) -> bool:
    return bool(exchange.kind == RequestKind.DELAYED_SYNC or exchange.kind == RequestKind.OPENING_SYNC)


@kernel
def _write_tickets(endpoint: Endpoint, exchange: Fields, status: int, ticket_count: int, key_id: int) -> int:
    """Write what precedes the message in the first part, and return the offset of its end."""
    sealer, offset = view_array(endpoint.sealer, SEALER)[0], PART_HEADER_SIZE + RESPONSE_FIELDS_SIZE
    set_span(endpoint.plaintext, endpoint.part, PART_HEADER_SIZE, RESPONSE_FIELDS_SIZE)
    fields = view_array(endpoint.plaintext, RESPONSE_FIELDS)[0]
    fields.status, fields.ticket_count = status, ticket_count
    for _ in range(ticket_count):
        write_ticket(sealer, endpoint.part, offset, key_id, exchange.address, endpoint.unix_time)
        offset += TICKET_SIZE
    return offset


@kernel
def _locate_repair(endpoint: Endpoint, response_id: int) -> Fields:
    repairs = view_array(endpoint.repairs, REPAIR)
    return repairs[response_id % len(repairs)]


@kernel
def _record_repair(endpoint: Endpoint, exchange: Fields, response_id: int, position: int, size: int) -> None:
    """It may replace another response's entry. That device is then answered anew."""
    repair = _locate_repair(endpoint, response_id)
    repair.response_id, repair.request_id = response_id, exchange.request_id
    repair.address, repair.ticket_id = exchange.address, exchange.ticket_id
    repair.position, repair.response_size = position, size
    repair.remaining_count, repair.end_time = MAX_REPAIR_COUNT, endpoint.now + REPAIR_SECONDS


@kernel
def _write_response(
    endpoint: Endpoint, exchange: Fields, status: int, ticket_count: int, key_id: int, message: Span
) -> None:
    sealer, outbox = view_array(endpoint.sealer, SEALER)[0], view_array(endpoint.outbox, OUTBOX)[0]
    ticket_count = ticket_count if has_key(sealer, key_id) else 0
    size, start = get_response_size(message.length, ticket_count), start_transmission(outbox)
    response_id, part_count, message_offset = draw_integer(sealer, RESPONSE_ID_SIZE), count_parts(size), 0
    view_array(endpoint.key, KEY)[0] = exchange.response_key
    set_cipher_key(endpoint.cipher, endpoint.key)
    for index in range(part_count):
        part_offset = index * MAX_DATAGRAM_BYTES
        set_span(endpoint.part, outbox.ring, start + part_offset, min(size - part_offset, MAX_DATAGRAM_BYTES))
        header = view_array(endpoint.part, PART_HEADER)[0]
        header.version, header.kind, header.request_id = DATAGRAM_VERSION, PART_KIND, exchange.request_id
        header.response_id, header.part_index, header.part_count = response_id, index, part_count
        draw_nonce(sealer, header.nonce)
        offset = (
            PART_HEADER_SIZE if index else _write_tickets(endpoint, exchange, status, ticket_count, key_id)
        )
        length = endpoint.part.length - TAG_SIZE - offset
        encrypt_joined_message(
            endpoint.cipher, endpoint.part, _NONCE_OFFSET, PART_HEADER_SIZE, message, message_offset, length
        )
        message_offset += length
    if part_count > 1:
        _record_repair(endpoint, exchange, response_id, outbox.position, size)
    finish_transmission(outbox, exchange.route, size)


@kernel
def write_short_response(endpoint: Endpoint, exchange: Fields, status: int) -> None:
    """With `endpoint.message`, it must be within the amplification limit of the smallest request.

    Its ticket replaces the answered one, because a device without tickets would use HTTPS. No token was
    checked, so it is sealed under the same key, and does not outlive that.
    """
    _write_response(endpoint, exchange, status, 1, exchange.key_id, endpoint.message)


@kernel
def write_retry(endpoint: Endpoint, exchange: Fields) -> None:
    endpoint.message.length = 0
    write_short_response(endpoint, exchange, ResponseStatus.RETRY)


@kernel
def write_reply(endpoint: Endpoint, exchange: Fields, status: int, is_authenticated: bool) -> Result:
    """Send the service's `endpoint.message`, unless the address may not get that much."""
    message, result = endpoint.message, Result.ANSWERED
    if message.length > get_message_limit(MAX_PART_COUNT, exchange.ticket_count):
        status, message.length, result = ResponseStatus.USE_HTTPS.value, 0, Result.TOO_LARGE
    ticket_count = exchange.ticket_count if is_authenticated else 0
    size = get_response_size(message.length, ticket_count)
    if expects_long_response(exchange):
        is_long = size > AMPLIFICATION_FACTOR * exchange.request_size
        endpoint.long_fraction += (int(is_long) - endpoint.long_fraction) / _AVERAGING_RESPONSE_COUNT
    if size > exchange.max_response_size:
        write_retry(endpoint, exchange)
        return Result.NEW_ADDRESS
    key_id = view_array(endpoint.sealer, SEALER)[0].active_key_id
    _write_response(endpoint, exchange, status, ticket_count, key_id, message)
    return result


@kernel
def write_unknown_ticket(endpoint: Endpoint, exchange: Fields) -> None:
    outbox = view_array(endpoint.outbox, OUTBOX)[0]
    set_span(endpoint.part, outbox.ring, start_transmission(outbox), UNKNOWN_TICKET_REPLY_SIZE)
    reply = view_array(endpoint.part, UNKNOWN_TICKET_REPLY)[0]
    reply.version, reply.kind, reply.request_id = DATAGRAM_VERSION, UNKNOWN_TICKET_KIND, exchange.request_id
    finish_transmission(outbox, exchange.route, UNKNOWN_TICKET_REPLY_SIZE)


@kernel
def _claim_repair(endpoint: Endpoint, exchange: Fields, repair: Fields, response_id: int) -> bool:
    """The address must match, because tickets must reach only the address that they name."""
    key = response_id, exchange.request_id, exchange.address, exchange.ticket_id
    if key != (repair.response_id, repair.request_id, repair.address, repair.ticket_id):
        return False
    repair.remaining_count -= 1
    return bool(repair.remaining_count >= 0 and endpoint.now < repair.end_time)


@kernel
def write_missing_parts(endpoint: Endpoint, exchange: Fields, response_id: int, received_mask: int) -> bool:
    """Return False if the request must be answered anew."""
    outbox, repair = view_array(endpoint.outbox, OUTBOX)[0], _locate_repair(endpoint, response_id)
    start, size = start_transmission(outbox), 0
    if not (
        _claim_repair(endpoint, exchange, repair, response_id) and is_position_kept(outbox, repair.position)
    ):
        return False
    for offset in range(0, repair.response_size, MAX_DATAGRAM_BYTES):
        if not received_mask >> offset // MAX_DATAGRAM_BYTES & 1:
            length = min(repair.response_size - offset, MAX_DATAGRAM_BYTES)
            source_offset = repair.position % outbox.ring.length + offset
            copy_bytes(outbox.ring, start + size, outbox.ring, source_offset, length)
            size += length
    if not 0 < size < repair.response_size or size > exchange.max_response_size:
        return False
    finish_transmission(outbox, exchange.route, size)
    return True
