"""The datagram protocol's codec, which carries opaque messages. See docs/contributor/datagrams.md."""

import base64
import hashlib
import struct
from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from splitrank.protocol.framing import ProtocolError

DATAGRAM_VERSION = 1
TICKETS_QUERY = f"datagrams={DATAGRAM_VERSION}"  # Of an HTTPS request that asks for tickets.
PROBE_QUERY = "probe=1"  # Of an HTTPS request that is sent because datagrams got no answer.
TICKETS_HEADER = "SplitRank-Tickets"
KEY_LABEL = b"splitrank datagram 1"

MAX_DATAGRAM_BYTES = 1200
MAX_PART_COUNT = 10
MAX_TICKET_COUNT = 4
AMPLIFICATION_FACTOR = 3
SECRET_SIZE = 16
SEALED_TICKET_SIZE = 57
REQUEST_ID_SIZE = 8
RESPONSE_ID_SIZE = 4
NONCE_SIZE = 12
_TAG_SIZE = 16
_TICKET_SIZE = SECRET_SIZE + SEALED_TICKET_SIZE
_MAX_PARTIAL_RESPONSE_COUNT = 4
_PART_PREFIX = bytes([DATAGRAM_VERSION, 0x80])
_UNKNOWN_TICKET_PREFIX = bytes([DATAGRAM_VERSION, 0x81])

# version, kind, request_id, sealed ticket, nonce
REQUEST_HEADER = struct.Struct(f"<BB{REQUEST_ID_SIZE}s{SEALED_TICKET_SIZE}s{NONCE_SIZE}s")
# ticket_age_seconds, ticket_count, response_id, received_mask, message length
_REQUEST_FIELDS = struct.Struct(f"<IB{RESPONSE_ID_SIZE}sHH")
# version, kind and request_id together, response_id, index, count, nonce
_PART_HEADER = struct.Struct(f"<{2 + REQUEST_ID_SIZE}s{RESPONSE_ID_SIZE}sBB{NONCE_SIZE}s")

MIN_REQUEST_BYTES = REQUEST_HEADER.size + _REQUEST_FIELDS.size + _TAG_SIZE
MAX_REQUEST_MESSAGE_BYTES = MAX_DATAGRAM_BYTES - MIN_REQUEST_BYTES
_PART_BYTES = MAX_DATAGRAM_BYTES - _PART_HEADER.size - _TAG_SIZE

TicketFields = tuple[bytes, bytes]  # A Ticket, or a plain tuple, which is faster to create.
DrawBytes = Callable[[int], bytes]  # Like `os.urandom`.


class RequestKind(IntEnum):
    """An overloaded gateway sheds the lowest first."""

    UPLOAD = 0
    DELAYED_SYNC = 1  # After a backoff, beside an open attempt, or outside a session.
    OPENING_SYNC = 2  # No sync of this session has succeeded yet.
    REFRESH_SYNC = 3
    FIRST_SLATE_SYNC = 4


# Padding entitles an address that is not validated to one part in mid-session, and otherwise to three.
_PADDED_SIZES = {RequestKind.UPLOAD: 0, RequestKind.REFRESH_SYNC: MAX_DATAGRAM_BYTES // AMPLIFICATION_FACTOR}


class ResponseStatus(IntEnum):
    OK = 0
    REFUSED = 1  # The message is a Refusal in JSON.
    RETRY = 2  # Start a new exchange at once, with the response's ticket.
    USE_HTTPS = 3  # The message exceeds MAX_PART_COUNT datagrams.
    UNKNOWN_TICKET = 4  # Not authenticated: the gateway cannot decrypt the ticket.


class Ticket(NamedTuple):
    secret: bytes
    sealed: bytes  # The secret, encrypted for the cluster.


class DatagramResponse(NamedTuple):
    status: ResponseStatus
    tickets: Sequence[Ticket] = ()
    message: bytes = b""


def get_message_limit(part_count: int, ticket_count: int) -> int:
    """Return the size of the largest message in a response of `part_count` datagrams."""
    return part_count * _PART_BYTES - 2 - ticket_count * _TICKET_SIZE


def get_response_size(message_size: int, ticket_count: int) -> int:
    """Return the total size of a response's datagrams."""
    content_size = 2 + ticket_count * _TICKET_SIZE + message_size
    return content_size + -(-content_size // _PART_BYTES) * (MAX_DATAGRAM_BYTES - _PART_BYTES)


def derive_ciphers(secret: bytes) -> tuple[AESGCM, AESGCM]:
    """Return the ciphers of requests and of responses."""
    keys = hashlib.shake_128(KEY_LABEL + secret).digest(32)
    return AESGCM(keys[:16]), AESGCM(keys[16:])


def _split_tickets(encoded: bytes) -> list[Ticket]:
    if len(encoded) % _TICKET_SIZE or len(encoded) > MAX_TICKET_COUNT * _TICKET_SIZE:
        raise ProtocolError(
            f"expected up to {MAX_TICKET_COUNT} tickets of {_TICKET_SIZE} bytes, got {len(encoded)} bytes"
        )
    return list(map(Ticket._make, struct.iter_unpack(f"{SECRET_SIZE}s{SEALED_TICKET_SIZE}s", encoded)))


def format_tickets(tickets: Sequence[TicketFields]) -> str:
    """Return the value of TICKETS_HEADER."""
    return base64.urlsafe_b64encode(b"".join(map(b"".join, tickets))).decode()


def parse_tickets(header_value: str) -> list[Ticket]:
    try:
        return _split_tickets(base64.urlsafe_b64decode(header_value))
    except ValueError as error:
        raise ProtocolError(f"{TICKETS_HEADER} must be URL-safe Base64: {error}") from error


class DatagramExchange:
    """The client's side of one request. The caller performs all I/O and timing."""

    def __init__(
        self, ticket: Ticket, kind: RequestKind, message: bytes, *, ticket_count: int, draw_bytes: DrawBytes
    ) -> None:
        if len(message) > MAX_REQUEST_MESSAGE_BYTES:
            raise ValueError(
                f"message must have at most {MAX_REQUEST_MESSAGE_BYTES} bytes, got {len(message)}"
            )
        self.request_id = draw_bytes(REQUEST_ID_SIZE)
        self.received_part_count = 0  # Without duplicates.
        self.has_gap = False  # The latest part is its response's last, and exactly one other is missing.
        self._sealed_ticket = ticket.sealed
        self._request_cipher, self._response_cipher = derive_ciphers(ticket.secret)
        self._kind = kind
        self._message = message
        self._ticket_count = ticket_count
        self._draw_bytes = draw_bytes
        # Parts by index, for each response_id and count. The response that was extended last comes last.
        self._responses: dict[tuple[bytes, int], dict[int, bytes]] = {}

    @property
    def has_partial_response(self) -> bool:
        return bool(self._responses)

    def create_datagram(self, ticket_age_seconds: float) -> bytes:
        """Return the next transmission. It asks only for the parts that are missing."""
        (response_id, _), parts = next(reversed(self._responses.items()), ((b"", 0), ()))
        age = min(max(int(ticket_age_seconds), 0), 2**32 - 1)
        received_mask = sum(1 << index for index in parts)
        fields = _REQUEST_FIELDS.pack(age, self._ticket_count, response_id, received_mask, len(self._message))
        padded = self._message.ljust(
            _PADDED_SIZES.get(self._kind, MAX_DATAGRAM_BYTES) - MIN_REQUEST_BYTES, b"\0"
        )
        nonce = self._draw_bytes(NONCE_SIZE)
        header = REQUEST_HEADER.pack(
            DATAGRAM_VERSION, self._kind, self.request_id, self._sealed_ticket, nonce
        )
        return header + self._request_cipher.encrypt(nonce, fields + padded, header)

    def receive_datagram(self, datagram: bytes) -> DatagramResponse | None:
        """Return the response that `datagram` completes. Foreign, forged and duplicate ones are ignored.

        Raises ProtocolError if an authentic response is malformed.
        """
        if datagram == encode_unknown_ticket(self.request_id):
            return DatagramResponse(ResponseStatus.UNKNOWN_TICKET)
        header, ciphertext = datagram[: _PART_HEADER.size], datagram[_PART_HEADER.size :]
        if not (ciphertext and header.startswith(_PART_PREFIX + self.request_id)):
            return None
        _, response_id, index, count, nonce = _PART_HEADER.unpack(header)
        try:
            part = self._response_cipher.decrypt(nonce, ciphertext, header)
        except InvalidTag:
            return None
        if not index < count <= MAX_PART_COUNT or len(part) > _PART_BYTES:
            raise ProtocolError(f"invalid response part: index {index}, count {count}, {len(part)} bytes")
        self.received_part_count += index not in self._responses.get((response_id, count), ())
        parts = self._responses.pop((response_id, count), {}) | {index: part}
        self.has_gap = index == len(parts) == count - 1
        if len(parts) == count:
            return _decode_response(b"".join(parts[index] for index in range(count)))
        self._responses[response_id, count] = parts
        if len(self._responses) > _MAX_PARTIAL_RESPONSE_COUNT:
            del self._responses[next(iter(self._responses))]
        return None


def _decode_response(content: bytes) -> DatagramResponse:
    if len(content) < 2 or content[0] > ResponseStatus.USE_HTTPS:
        raise ProtocolError(f"invalid status and ticket count of a response: {content[:2].hex()!r}")
    message_start = 2 + content[1] * _TICKET_SIZE
    if len(content) < message_start:
        raise ProtocolError(f"a response of {len(content)} bytes cannot hold {content[1]} tickets")
    tickets = _split_tickets(content[2:message_start])
    return DatagramResponse(ResponseStatus(content[0]), tickets, content[message_start:])


def decrypt_request(cipher: AESGCM, nonce: bytes, datagram: bytes) -> tuple[int, int, bytes, int, bytes]:
    """Return ticket_age_seconds, ticket_count, response_id, received_mask and the message.

    Precondition: `datagram` has at least MIN_REQUEST_BYTES. Raises InvalidTag if it is not authentic.
    """
    plaintext = cipher.decrypt(nonce, datagram[REQUEST_HEADER.size :], datagram[: REQUEST_HEADER.size])
    age, ticket_count, response_id, received_mask, length = _REQUEST_FIELDS.unpack_from(plaintext)
    message = plaintext[_REQUEST_FIELDS.size : _REQUEST_FIELDS.size + length]
    return age, min(ticket_count, MAX_TICKET_COUNT), response_id, received_mask, message


def encrypt_response(
    cipher: AESGCM,
    request_id: bytes,
    response_id: bytes,
    response: tuple[int, Sequence[TicketFields], bytes],
    draw_bytes: DrawBytes,
) -> list[bytes]:
    """Return the datagrams of `response`. All but the last have MAX_DATAGRAM_BYTES."""
    status, tickets, message = response
    content = b"%c%c" % (status, len(tickets))
    for secret, sealed in tickets:
        content += secret + sealed
    content += message
    prefix, count, datagrams = _PART_PREFIX + request_id, -(-len(content) // _PART_BYTES), []
    for index in range(count):
        nonce, start = draw_bytes(NONCE_SIZE), index * _PART_BYTES
        header = _PART_HEADER.pack(prefix, response_id, index, count, nonce)
        datagrams.append(header + cipher.encrypt(nonce, content[start : start + _PART_BYTES], header))
    return datagrams


def encode_unknown_ticket(request_id: bytes) -> bytes:
    return _UNKNOWN_TICKET_PREFIX + request_id
