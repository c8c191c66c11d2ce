from random import Random

import pytest
from cryptography.exceptions import InvalidTag
from hypothesis import given
from hypothesis import strategies as st

from splitrank.protocol import datagrams
from splitrank.protocol.datagrams import (
    DatagramExchange,
    DatagramResponse,
    RequestKind,
    ResponseStatus,
    Ticket,
)
from splitrank.protocol.framing import ProtocolError

draw_bytes = Random(0).randbytes
TICKET = Ticket(draw_bytes(datagrams.SECRET_SIZE), draw_bytes(datagrams.SEALED_TICKET_SIZE))
REQUEST_CIPHER, RESPONSE_CIPHER = datagrams.derive_ciphers(TICKET.secret)


def create_exchange(message=b"request", kind=RequestKind.REFRESH_SYNC):
    return DatagramExchange(TICKET, kind, message, ticket_count=1, draw_bytes=draw_bytes)


def decrypt_request(datagram, cipher=REQUEST_CIPHER):
    return datagrams.decrypt_request(cipher, datagrams.REQUEST_HEADER.unpack_from(datagram)[-1], datagram)


def encrypt_response(exchange, message, response_id=b"AAAA"):
    response = DatagramResponse(ResponseStatus.OK, [TICKET], message)
    return datagrams.encrypt_response(RESPONSE_CIPHER, exchange.request_id, response_id, response, draw_bytes)


@pytest.mark.parametrize(
    ("kind", "length", "expected_size"),
    [
        (RequestKind.UPLOAD, 150, 258),
        (RequestKind.REFRESH_SYNC, 150, 400),
        (RequestKind.OPENING_SYNC, 150, 1200),
        (RequestKind.UPLOAD, 1092, 1200),
    ],
)
def test_request_decrypts_only_with_the_key_of_its_direction(kind, length, expected_size):
    message = draw_bytes(length)
    datagram = create_exchange(message, kind).create_datagram(61.9)
    assert len(datagram) == expected_size and decrypt_request(datagram) == (61, 1, bytes(4), 0, message)
    with pytest.raises(InvalidTag):
        decrypt_request(datagram, RESPONSE_CIPHER)


@given(part_count=st.integers(1, datagrams.MAX_PART_COUNT), random=st.randoms())
def test_largest_message_survives_reordering_and_duplication(part_count, random):
    exchange, message = create_exchange(), draw_bytes(datagrams.get_message_limit(part_count, 1))
    parts = encrypt_response(exchange, message)
    assert list(map(len, parts)) == [datagrams.MAX_DATAGRAM_BYTES] * part_count
    random.shuffle(parts)
    assert not any(map(exchange.receive_datagram, parts[1:] * 2))
    assert exchange.receive_datagram(parts[0]) == (ResponseStatus.OK, [TICKET], message)


def test_parts_of_two_responses_are_not_mixed_and_a_retransmission_names_the_latest():
    exchange = create_exchange()
    first, second = (encrypt_response(exchange, name * 750, name) for name in (b"AAAA", b"BBBB"))
    assert not any(map(exchange.receive_datagram, [first[1], second[0], second[2]]))
    assert decrypt_request(exchange.create_datagram(0))[2:4] == (b"BBBB", 0b101)
    assert exchange.receive_datagram(second[1]).message == b"BBBB" * 750


def test_changed_truncated_reflected_and_foreign_datagrams_are_ignored():
    exchange = create_exchange()
    [part] = encrypt_response(exchange, b"response")
    invalid = [exchange.create_datagram(0), *encrypt_response(create_exchange(), b"response")]
    for index in range(len(part)):
        invalid += part[:index], part[:index] + bytes([part[index] ^ 1]) + part[index + 1 :]
    assert not any(map(exchange.receive_datagram, invalid)) and not exchange.has_partial_response
    assert exchange.receive_datagram(part).message == b"response"


@given(index=st.integers(0, 2), count=st.sampled_from([0, 1, 2, 11]), content=st.binary(max_size=200))
def test_authentic_part_with_any_content_is_decoded_or_refused(index, count, content):
    exchange = create_exchange()
    header = b"\1\x80" + exchange.request_id + b"AAAA" + bytes([index, count]) + bytes(12)
    try:
        response = exchange.receive_datagram(header + RESPONSE_CIPHER.encrypt(bytes(12), content, header))
    except ProtocolError:
        assert not exchange.has_partial_response
    else:
        assert content.endswith(response.message) if count == 1 else response is None


def test_tickets_header_is_parsed_or_refused():
    assert datagrams.parse_tickets(datagrams.format_tickets([TICKET] * 4)) == [TICKET] * 4
    for header_value in ("AAAA", "A", "é", datagrams.format_tickets([TICKET] * 5)):
        with pytest.raises(ProtocolError):
            datagrams.parse_tickets(header_value)
