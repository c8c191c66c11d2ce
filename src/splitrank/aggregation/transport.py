"""The exchange between a gateway and an aggregator: `u32 length | message`, one request at a time."""

import asyncio

import msgspec

from splitrank.aggregation.encoding import decode_message, encode_message
from splitrank.aggregation.uploads import UploadTable
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.membership.topology import get_topology
from splitrank.protocol.framing import Message, MessageT, ProtocolError, UInt32

MAX_MESSAGE_BYTES = 128 << 10
MAX_TABLE_BYTES = MAX_MESSAGE_BYTES - 1024
REPLY_DEADLINE_SECONDS = 1.5  # An aggregator answers within this time, so a longer silence is a failure.
WARM_AGGREGATOR_COUNT = 2
CONNECTION_ERRORS = (OSError, EOFError, ProtocolError)


class AppendRequest(Message, frozen=True):
    """An empty table asks whether the aggregator is ready."""

    shard: UInt32
    shard_count: UInt32
    uploads: UploadTable


class AppendReply(Message, frozen=True):
    error: str = ""  # If set, there are no verdicts, and the uploads may or may not be in the log.
    epoch: UInt32 = 0
    verdicts: bytes = b""
    sequences: list[int] = msgspec.field(default_factory=list)


def list_aggregators(config: NodeConfig, shard: int) -> list[NodeAddress]:
    """Return every store node in the order of preference for `shard`, spreading shards evenly."""
    nodes = get_topology(config).active_nodes
    start = shard * max(len(nodes) // config.aggregation.shard_count, 1) % len(nodes)
    return nodes[start:] + nodes[:start]


def write_message(writer: asyncio.StreamWriter, message: msgspec.Struct) -> None:
    encoded = encode_message(message)
    writer.write(len(encoded).to_bytes(4, "little") + encoded)


async def read_message(reader: asyncio.StreamReader, message_type: type[MessageT]) -> MessageT:
    length = int.from_bytes(await reader.readexactly(4), "little")
    if length > MAX_MESSAGE_BYTES:
        raise ProtocolError(
            f"{message_type.__name__} must have at most {MAX_MESSAGE_BYTES} bytes, got {length}"
        )
    return decode_message(await reader.readexactly(length), message_type)
