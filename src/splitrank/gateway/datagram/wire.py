"""The datagrams of docs/contributor/datagrams.md as records. `protocol.datagrams` is the reference codec."""

from splitrank.compilation import kernel
from splitrank.compilation.crypto import NONCE_SIZE, TAG_SIZE
from splitrank.compilation.memory import define_packed_record
from splitrank.protocol import datagrams

PART_KIND, UNKNOWN_TICKET_KIND = 0x80, 0x81

KEY = define_packed_record(low="i8", high="i8")  # Also a ticket's secret.
_NONCE = define_packed_record(low="i8", high="u4")

TICKET_CONTENT = define_packed_record(secret=KEY, issue_time="u4", address_low="u4", address_high="u2")
SEALED_TICKET = define_packed_record(
    token_key_id="u1", seed_id="u2", nonce=_NONCE, content=TICKET_CONTENT, tag=("u1", TAG_SIZE)
)
TICKET = define_packed_record(secret=KEY, sealed=SEALED_TICKET)
KEY_INPUT = define_packed_record(label=("u1", len(datagrams.KEY_LABEL)), secret=KEY)

REQUEST_HEADER = define_packed_record(
    version="u1", kind="u1", request_id="i8", ticket=SEALED_TICKET, nonce=_NONCE
)
REQUEST_FIELDS = define_packed_record(
    ticket_age="u4", ticket_count="u1", response_id="u4", received_mask="u2", message_size="u2"
)
UNKNOWN_TICKET_REPLY = define_packed_record(version="u1", kind="u1", request_id="i8")
PART_HEADER = define_packed_record(
    version="u1", kind="u1", request_id="i8", response_id="u4", part_index="u1", part_count="u1", nonce=_NONCE
)
RESPONSE_FIELDS = define_packed_record(status="u1", ticket_count="u1")  # The tickets and the message follow.

TICKET_SIZE, SEALED_TICKET_SIZE = TICKET.itemsize, SEALED_TICKET.itemsize
TICKET_NONCE_OFFSET = SEALED_TICKET_SIZE - TAG_SIZE - TICKET_CONTENT.itemsize - NONCE_SIZE
REQUEST_HEADER_SIZE, REQUEST_FIELDS_SIZE = REQUEST_HEADER.itemsize, REQUEST_FIELDS.itemsize
REQUEST_TICKET_OFFSET = REQUEST_HEADER_SIZE - NONCE_SIZE - SEALED_TICKET_SIZE
UNKNOWN_TICKET_REPLY_SIZE = UNKNOWN_TICKET_REPLY.itemsize
PART_HEADER_SIZE, RESPONSE_FIELDS_SIZE = PART_HEADER.itemsize, RESPONSE_FIELDS.itemsize
MAX_RESPONSE_SIZE = datagrams.MAX_PART_COUNT * datagrams.MAX_DATAGRAM_BYTES

get_message_limit = kernel(datagrams.get_message_limit)
get_response_size = kernel(datagrams.get_response_size)


@kernel
def count_parts(response_size: int) -> int:
    return -(-response_size // datagrams.MAX_DATAGRAM_BYTES)
