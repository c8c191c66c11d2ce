"""Both sides of the datagram format, from docs/contributor/datagrams.md. It imports no product code."""

import hashlib
import os
import struct
from collections import namedtuple

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

OK, REFUSED, RETRY, USE_HTTPS = range(4)
MAX_DATAGRAM_BYTES, MAX_MESSAGE_BYTES, MAX_PART_COUNT = 1200, 1092, 10
TICKET_BYTES, SECRET_BYTES = 73, 16
TICKETS_HEADER = "SplitRank-Tickets"
UNKNOWN_TICKET_PREFIX = b"\x01\x81"

_REQUEST_HEADER, _REQUEST_FIELDS = struct.Struct("<BB8s57s12s"), struct.Struct("<IB4sHH")
_PART_HEADER = struct.Struct("<BB8s4sBB12s")
PART_BYTES = MAX_DATAGRAM_BYTES - _PART_HEADER.size - 16

Request = namedtuple("Request", "kind request_id ticket_age ticket_count response_id received_mask message")
Part = namedtuple("Part", "request_id response_id index count nonce content")


def _create_cipher(ticket, is_response):
    keys = hashlib.shake_128(b"splitrank datagram 1" + ticket[:SECRET_BYTES]).digest(32)
    return AESGCM(keys[16:] if is_response else keys[:16])


def split_tickets(content):
    return [content[start : start + TICKET_BYTES] for start in range(0, len(content), TICKET_BYTES)]


def encode_request(ticket, request, nonce=None):
    nonce, (kind, request_id, *fields, message) = nonce or os.urandom(12), request
    header = _REQUEST_HEADER.pack(1, kind, request_id, ticket[SECRET_BYTES:], nonce)
    size = {0: 0, 3: 400}.get(kind, MAX_DATAGRAM_BYTES)
    plaintext = (_REQUEST_FIELDS.pack(*fields, len(message)) + message).ljust(size - len(header) - 16, b"\0")
    return header + _create_cipher(ticket, False).encrypt(nonce, plaintext, header)


def get_sealed_ticket(datagram):
    return _REQUEST_HEADER.unpack_from(datagram)[3]


def decode_request(ticket, datagram):
    """Return the request and its nonce."""
    header, ciphertext = datagram[: _REQUEST_HEADER.size], datagram[_REQUEST_HEADER.size :]
    _, kind, request_id, _, nonce = _REQUEST_HEADER.unpack(header)
    plaintext = _create_cipher(ticket, False).decrypt(nonce, ciphertext, header)
    *fields, length = _REQUEST_FIELDS.unpack_from(plaintext)
    return Request(kind, request_id, *fields, plaintext[_REQUEST_FIELDS.size :][:length]), nonce


def encode_part(ticket, part):
    header = _PART_HEADER.pack(1, 0x80, *part[:-1])
    return header + _create_cipher(ticket, True).encrypt(part.nonce, part.content, header)


def decode_part(ticket, datagram):
    header, ciphertext = datagram[: _PART_HEADER.size], datagram[_PART_HEADER.size :]
    _, _, *fields, nonce = _PART_HEADER.unpack(header)
    return Part(*fields, nonce, _create_cipher(ticket, True).decrypt(nonce, ciphertext, header))


def split_response(request_id, status, tickets, message):
    content, response_id = bytes([status, len(tickets)]) + b"".join(tickets) + message, os.urandom(4)
    starts = range(0, len(content), PART_BYTES)
    return [
        Part(request_id, response_id, index, len(starts), os.urandom(12), content[start : start + PART_BYTES])
        for index, start in enumerate(starts)
    ]


def join_response(parts):
    """Return the status, the tickets and the message."""
    content = b"".join(part.content for part in sorted(parts))
    message_start = 2 + content[1] * TICKET_BYTES
    return content[0], split_tickets(content[2:message_start]), content[message_start:]
