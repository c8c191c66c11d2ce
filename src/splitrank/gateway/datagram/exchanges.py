"""The endpoint's entry points: from packets to jobs, and from their replies to the outbox."""

from splitrank.candidates.layout import Status
from splitrank.compilation import entry_point, kernel
from splitrank.compilation.crypto import NONCE_SIZE, TAG_SIZE, compute_shake, decrypt_message, set_cipher_key
from splitrank.compilation.memory import Fields, Span, set_span, view_array
from splitrank.gateway.datagram.expiring_counts import get_count, set_count
from splitrank.gateway.datagram.layout import EXCHANGE, REPLY, Endpoint, Replies, Result
from splitrank.gateway.datagram.queue import Queue, select_packet
from splitrank.gateway.datagram.responses import (
    expects_long_response,
    write_missing_parts,
    write_reply,
    write_retry,
    write_short_response,
    write_unknown_ticket,
)
from splitrank.gateway.datagram.tickets import SEALER, join_key_id, open_ticket, reduce_address
from splitrank.gateway.datagram.wire import (
    KEY,
    KEY_INPUT,
    REQUEST_FIELDS,
    REQUEST_FIELDS_SIZE,
    REQUEST_HEADER,
    REQUEST_HEADER_SIZE,
    REQUEST_TICKET_OFFSET,
    TICKET_CONTENT,
    get_message_limit,
)
from splitrank.gateway.jobs import JobKind, Jobs
from splitrank.protocol.datagrams import (
    AMPLIFICATION_FACTOR,
    MAX_DATAGRAM_BYTES,
    MAX_PART_COUNT,
    MAX_TICKET_COUNT,
    RequestKind,
    ResponseStatus,
)

MAX_AGE_ERROR_SECONDS = 10
ADDRESS_VALIDITY_SECONDS = 86400
MAX_REFUSAL_COUNT = 32  # Consecutive, for one ticket. It is then ignored until the rate window ends.
_VALIDATED_AMPLIFICATION_FACTOR = AMPLIFICATION_FACTOR * MAX_PART_COUNT  # A padded sync can get every part.
_MIN_LONG_FRACTION = 0.9  # If that many need a validated address, none is built without one.
_AUTHENTIC = -1  # Instead of a Result: the request goes on to the next step.


@kernel
def _decrypt_request(endpoint: Endpoint, exchange: Fields, datagram: Span) -> int:
    """Fill `endpoint.plaintext`. The sealer then has the ticket's content."""
    header, sealer = view_array(datagram, REQUEST_HEADER)[0], view_array(endpoint.sealer, SEALER)[0]
    exchange.kind, exchange.request_id, exchange.request_size = (
        header.kind,
        header.request_id,
        datagram.length,
    )
    exchange.ticket_id = header.ticket.nonce.low
    exchange.key_id = join_key_id(header.ticket.token_key_id, header.ticket.seed_id)
    nonce = header.nonce.low ^ int(header.nonce.high)
    if get_count(endpoint.nonces, nonce):
        return Result.REPLAYED.value
    if get_count(endpoint.refusal_counts, exchange.ticket_id) >= MAX_REFUSAL_COUNT:
        return Result.INVALID.value
    if not open_ticket(sealer, datagram, REQUEST_TICKET_OFFSET):
        write_unknown_ticket(endpoint, exchange)
        return Result.UNKNOWN_TICKET.value
    view_array(endpoint.key_input, KEY_INPUT)[0].secret = view_array(sealer.content, TICKET_CONTENT)[0].secret
    keys = compute_shake(endpoint.shake, endpoint.key_input, 0, endpoint.key_input.length)
    exchange.response_key = view_array(keys, KEY)[1]
    set_cipher_key(endpoint.cipher, keys)
    nonce_offset = REQUEST_HEADER_SIZE - NONCE_SIZE
    if not decrypt_message(endpoint.cipher, datagram, nonce_offset, REQUEST_HEADER_SIZE, endpoint.plaintext):
        return Result.INVALID.value
    set_count(endpoint.nonces, nonce, 1)
    return _AUTHENTIC


@kernel
def _write_refusal(endpoint: Endpoint, exchange: Fields) -> None:
    set_span(endpoint.message, endpoint.refusal, 0, endpoint.refusal.length)
    write_short_response(endpoint, exchange, ResponseStatus.REFUSED)


@kernel
def _screen_request(
    endpoint: Endpoint, exchange: Fields, validates_first: bool, drops_new_addresses: bool
) -> int:
    """Answer an authentic request that the service need not see."""
    sealer, fields = view_array(endpoint.sealer, SEALER)[0], view_array(endpoint.plaintext, REQUEST_FIELDS)[0]
    ticket = view_array(sealer.content, TICKET_CONTENT)[0]
    true_age = endpoint.unix_time - int(ticket.issue_time)
    exchange.address = reduce_address(sealer, exchange.route)
    exchange.ticket_count = min(int(fields.ticket_count), MAX_TICKET_COUNT)
    ticket_address = int(ticket.address_low) | int(ticket.address_high) << 32
    is_validated = exchange.address == ticket_address and true_age < ADDRESS_VALIDITY_SECONDS
    factor = _VALIDATED_AMPLIFICATION_FACTOR if is_validated else AMPLIFICATION_FACTOR
    exchange.max_response_size = exchange.request_size * factor
    if abs(true_age - int(fields.ticket_age)) > MAX_AGE_ERROR_SECONDS:
        write_retry(endpoint, exchange)
        return Result.WRONG_AGE.value
    received_mask = int(fields.received_mask)
    if received_mask and write_missing_parts(endpoint, exchange, int(fields.response_id), received_mask):
        return Result.REPAIRED.value
    if validates_first and not is_validated and expects_long_response(exchange):
        if drops_new_addresses and not sealer.validates_port:  # Otherwise, nearly every address is new.
            if endpoint.refusal.length:
                _write_refusal(endpoint, exchange)
            return Result.UNVALIDATED.value
        write_retry(endpoint, exchange)
        return Result.NEW_ADDRESS.value
    return _AUTHENTIC


@kernel
def _add_job(table: Jobs, exchange: Fields, plaintext: Span) -> None:
    index, message_size = table.job_count, int(view_array(plaintext, REQUEST_FIELDS)[0].message_size)
    start = table.message_starts[index] = index * MAX_DATAGRAM_BYTES + REQUEST_FIELDS_SIZE
    table.message_ends[index] = start + min(message_size, plaintext.length - REQUEST_FIELDS_SIZE)
    table.kinds[index] = (JobKind.UPLOAD if exchange.kind == RequestKind.UPLOAD else JobKind.SYNC).value
    table.byte_limits[index] = get_message_limit(MAX_PART_COUNT, exchange.ticket_count)
    table.statuses[index] = Status.RECEIVED.value
    table.job_count += 1


@entry_point
def open_packets(
    endpoint: Endpoint,
    queue: Queue,
    table: Jobs,
    has_backlog: bool,
    drops_new_addresses: bool,
    is_deferring: bool,
) -> None:
    """Turn the taken packets into jobs, or answer them. `table.messages` has a datagram's room for each."""
    validates_first = not is_deferring and (has_backlog or endpoint.long_fraction > _MIN_LONG_FRACTION)
    if not endpoint.next_index:
        table.job_count = 0
    while endpoint.next_index < queue.taken_count:
        endpoint.next_index += 1
        exchange = view_array(endpoint.exchanges, EXCHANGE)[table.job_count]
        exchange.route = select_packet(queue, queue.taken_slots[endpoint.next_index - 1]).route
        plaintext_size = queue.datagram.length - REQUEST_HEADER_SIZE - TAG_SIZE
        set_span(endpoint.plaintext, table.messages, table.job_count * MAX_DATAGRAM_BYTES, plaintext_size)
        result = _decrypt_request(endpoint, exchange, queue.datagram)
        if result == _AUTHENTIC:
            result = _screen_request(endpoint, exchange, validates_first, drops_new_addresses)
        if result == _AUTHENTIC:
            _add_job(table, exchange, endpoint.plaintext)
        else:
            endpoint.result_counts[result] += 1


@kernel
def _count_refusal(endpoint: Endpoint, exchange: Fields, is_admitted: bool) -> None:
    refusal_count = get_count(endpoint.refusal_counts, exchange.ticket_id)
    if refusal_count or not is_admitted:
        set_count(endpoint.refusal_counts, exchange.ticket_id, 0 if is_admitted else refusal_count + 1)


@entry_point
def seal_answers(endpoint: Endpoint, table: Jobs) -> None:
    """Write the responses of the ANSWERED jobs."""
    while endpoint.next_index < table.job_count:
        index = endpoint.next_index
        endpoint.next_index += 1
        if table.statuses[index] == Status.ANSWERED:
            exchange, start = view_array(endpoint.exchanges, EXCHANGE)[index], table.response_starts[index]
            set_span(endpoint.message, table.output, start, table.response_ends[index] - start)
            _count_refusal(endpoint, exchange, True)
            endpoint.result_counts[write_reply(endpoint, exchange, ResponseStatus.OK, True).value] += 1


@entry_point
def seal_refusals(endpoint: Endpoint, table: Jobs) -> None:
    """Answer every job with `endpoint.refusal`."""
    while endpoint.next_index < table.job_count:
        exchange = view_array(endpoint.exchanges, EXCHANGE)[endpoint.next_index]
        endpoint.next_index += 1
        _write_refusal(endpoint, exchange)
        endpoint.result_counts[Result.DEFERRED.value] += 1


@entry_point
def seal_replies(endpoint: Endpoint, batch: Replies) -> None:
    """Write the responses that the interpreter has encoded."""
    replies = view_array(batch.replies, REPLY)
    while endpoint.next_index < len(replies):
        reply, exchange = (
            replies[endpoint.next_index],
            view_array(batch.exchanges, EXCHANGE)[endpoint.next_index],
        )
        endpoint.next_index += 1
        set_span(
            endpoint.message, batch.messages, reply.message_start, reply.message_end - reply.message_start
        )
        _count_refusal(endpoint, exchange, reply.is_admitted != 0)
        result = write_reply(endpoint, exchange, reply.status, reply.is_authenticated != 0)
        endpoint.result_counts[result.value] += 1
