"""The records of the endpoint's kernels. See docs/contributor/datagrams.md."""

from enum import IntEnum, auto
from typing import Annotated, TypeAlias

from splitrank.compilation.memory import INT64, SPAN, Fields, define_record
from splitrank.compilation.sockets import ROUTE
from splitrank.gateway.datagram.wire import KEY


class Result(IntEnum):
    """What became of a request datagram: the labels of metrics.DATAGRAMS."""

    ANSWERED = 0
    REPAIRED = auto()
    TOO_LARGE = auto()
    NEW_ADDRESS = auto()
    WRONG_AGE = auto()
    UNKNOWN_TICKET = auto()
    REPLAYED = auto()
    INVALID = auto()
    DEFERRED = auto()
    UNVALIDATED = auto()


# All that the response to an authentic request needs. It has no span, so a copy can await a later reply.
EXCHANGE = define_record(
    "kind",
    "request_id",
    "request_size",
    "max_response_size",  # The amplification limit.
    "address",  # Reduced, as a ticket names it.
    "ticket_id",  # 64 random bits of the request's ticket.
    "key_id",  # Of that ticket.
    "ticket_count",
    response_key=KEY,
    route=ROUTE,
)
# The interpreter's reply to an exchange.
REPLY = define_record("status", "is_authenticated", "is_admitted", "message_start", "message_end")
REPLIES = define_record(exchanges=SPAN, replies=SPAN, messages=SPAN)
# A response of several parts, at the index of the low bits of its random `response_id`.
REPAIR = define_record(
    "response_id",
    "request_id",
    "address",
    "ticket_id",
    "position",
    "response_size",
    "remaining_count",
    end_time="f8",
)
ENDPOINT = define_record(
    "next_index",  # A call that raises leaves it after its request, where the next call continues.
    "unix_time",
    now="f8",  # Monotonic.
    long_fraction="f8",  # A moving average over the responses to opening syncs.
    sealer=SPAN,
    outbox=SPAN,
    nonces=SPAN,  # ExpiringCounts, like the next.
    refusal_counts=SPAN,  # By `ticket_id`.
    repairs=SPAN,
    exchanges=SPAN,  # By job.
    cipher=SPAN,  # It gets each exchange's keys in turn.
    shake=SPAN,
    key_input=SPAN,
    key=SPAN,
    refusal=SPAN,  # The latest message of `seal_refusals`. A surge's new addresses get it too, if any.
    plaintext=SPAN,  # These three refer to the bytes in progress.
    message=SPAN,
    part=SPAN,
    result_counts=(INT64, len(Result)),
)
Endpoint: TypeAlias = Annotated[Fields, ENDPOINT]
Replies: TypeAlias = Annotated[Fields, REPLIES]
