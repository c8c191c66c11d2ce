"""The `datagrams` section. Every random byte of the client is 7."""

from splitrank.protocol import datagrams
from splitrank.protocol.datagrams import DatagramExchange, DatagramResponse, RequestKind, Ticket
from splitrank.protocol.framing import ProtocolError

TICKET = Ticket(bytes(range(16)), bytes(range(100, 157)))


def draw_bytes(count):
    return b"\7" * count


def create_parts(status, size, *, ticket_count=1, response_id=b"AAAA", request_id=b"\7" * 8):
    response = DatagramResponse(status, [TICKET] * ticket_count, bytes(index % 251 for index in range(size)))
    cipher = datagrams.derive_ciphers(TICKET.secret)[1]
    return datagrams.encrypt_response(cipher, request_id, response_id, response, draw_bytes)


def create_exchanges():
    (first, last), (_, other) = create_parts(0, 1100), create_parts(0, 1110, response_id=b"BBBB")
    ignored = [b"", last[:28], last[:40], last[:-1] + b"?", *create_parts(0, 5, request_id=bytes(8))]
    return [
        {
            "ticket": b"".join(TICKET).hex(),
            "kind": kind,
            "message": bytes(range(150)).hex(),
            "ticket_count": 2,
            "ticket_age_seconds": age_seconds,
            "received": [each.hex() for each in received],
        }
        for kind, age_seconds, received in [
            (0, -5, [*ignored, last, last, other, first]),
            (2, 70_000.9, create_parts(2, 0, ticket_count=4)),
            (3, 2**33, [datagrams.encode_unknown_ticket(draw_bytes(8))]),
            (0, 0, create_parts(4, 0)),
            (0, 0, create_parts(1, 9, ticket_count=5)),
        ]
    ]


def evaluate_exchange(ticket, kind, message, ticket_count, ticket_age_seconds, received):
    """Return the datagram that the client would send before each received one, and the final response."""
    parts = Ticket(bytes.fromhex(ticket[:32]), bytes.fromhex(ticket[32:]))
    exchange = DatagramExchange(
        parts, RequestKind(kind), bytes.fromhex(message), ticket_count=ticket_count, draw_bytes=draw_bytes
    )
    sent = []
    try:
        for datagram in received:
            sent.append(exchange.create_datagram(ticket_age_seconds).hex())
            response = exchange.receive_datagram(bytes.fromhex(datagram))
    except ProtocolError:
        return {"sent": sent, "response": "invalid"}
    tickets = [b"".join(each).hex() for each in response.tickets]
    return {"sent": sent, "response": [response.status.value, tickets, response.message.hex()]}
