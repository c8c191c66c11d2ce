"""The exchange between a gateway and an aggregator: `u32 length | message`, one request at a time."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from enum import IntEnum
from typing import NamedTuple, cast

import msgspec

from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.aggregation.uploads import UploadTable
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.errors import SplitRankError
from splitrank.membership.topology import get_topology
from splitrank.protocol.framing import Message, MessageT, ProtocolError, UInt32
from splitrank.runtime.secrets import SecretFiles, read_secret
from splitrank.runtime.tls import create_mutual_tls_context

MAX_MESSAGE_BYTES = 128 << 10
MAX_TABLE_BYTES = MAX_MESSAGE_BYTES - 1024
REPLY_DEADLINE_SECONDS = 1.5  # An aggregator that has no verdict by then answers that it is busy.
WARM_AGGREGATOR_COUNT = 2
CONNECTION_ERRORS = (OSError, EOFError, ProtocolError)
_CONNECTION_IDLE_SECONDS = 600.0
_CREDENTIAL_TIMEOUT_SECONDS = 10.0

_Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class NodeCredential(Message, frozen=True):
    """The first message of a TLS client without a certificate. It has no reply."""

    credential: bytes


class AppendRequest(Message, frozen=True):
    """An empty table asks whether the aggregator is ready."""

    shard: UInt32
    shard_count: UInt32
    uploads: UploadTable


class FailureStatus(IntEnum):
    UNAVAILABLE = 1
    BUSY = 2  # Another aggregator would not help.


class AppendFailure(Message, frozen=True):
    status: FailureStatus
    message: str

    def __str__(self) -> str:
        return self.message


class QualifiedEpoch(Message, frozen=True):
    number: UInt32
    history_id: bytes
    first_tagged_version: UInt32 = 0
    ended_epochs: tuple[tuple[UInt32, int], ...] = ()  # Ascending, each with its last sequence.

    def find_number(self, sequence: int) -> int:
        """Return the epoch of a batch. After a resume, a duplicate's original may be in an ended one."""
        for number, last_sequence in self.ended_epochs:
            if sequence <= last_sequence:
                return number
        return self.number


def qualify_epoch(
    number: int, history_id: bytes, first_tagged_version: int, ended_epochs: tuple[tuple[int, int], ...] = ()
) -> int | QualifiedEpoch:
    """Omit the trailing fields that are unused, because a node that predates a field refuses it."""
    if ended_epochs:
        return QualifiedEpoch(number, history_id, first_tagged_version, ended_epochs)
    if first_tagged_version:
        return cast(QualifiedEpoch, (number, history_id, first_tagged_version))
    return cast(QualifiedEpoch, (number, history_id)) if history_id else number


class AppendReply(Message, frozen=True):
    # If set, there are no verdicts, and the uploads may or may not be in the log. During a rolling upgrade,
    # nodes of release 0.2.0 require "" for a success, and send a string for a failure.
    error: AppendFailure | str = ""
    epoch: UInt32 | QualifiedEpoch = 0  # From `qualify_epoch`.
    verdicts: bytes = b""
    sequences: list[int] = msgspec.field(default_factory=list)

    @property
    def is_busy(self) -> bool:
        return isinstance(self.error, AppendFailure) and self.error.status is FailureStatus.BUSY


def create_failure_reply(message: str, status: FailureStatus = FailureStatus.UNAVAILABLE) -> AppendReply:
    return AppendReply(AppendFailure(status, message))


class QueuedRequest(NamedTuple):
    uploads: UploadTable
    byte_count: int
    reply: asyncio.Future[AppendReply]


def take_requests(queue: deque[QueuedRequest], max_byte_count: int) -> list[QueuedRequest]:
    requests, byte_count = [], 0
    while queue and byte_count + queue[0].byte_count <= max_byte_count:
        requests.append(queue.popleft())
        byte_count += requests[-1].byte_count
    return requests


def distribute_reply(reply: AppendReply, requests: Iterable[QueuedRequest]) -> None:
    """Give each of `requests` its rows of `reply`, which answers their concatenated uploads."""
    end = 0
    for request in requests:
        start, end = end, end + len(request.uploads)
        if not request.reply.done():
            request.reply.set_result(
                AppendReply(reply.error, reply.epoch, reply.verdicts[start:end], reply.sequences[start:end])
            )


def describe_failure(error: Exception) -> AppendReply:
    return create_failure_reply(f"no answer ({type(error).__name__}: {error})")


def list_aggregators(config: NodeConfig, shard: int) -> list[NodeAddress]:
    """Return every store node in the order of preference for `shard`, spreading shards evenly."""
    nodes = get_topology(config).active_nodes
    start = shard * max(len(nodes) // config.aggregation.shard_count, 1) % len(nodes)
    return nodes[start:] + nodes[:start]


def write_message(writer: asyncio.StreamWriter, message: msgspec.Struct) -> None:
    encoded = encode_versioned(message)
    writer.write(len(encoded).to_bytes(4, "little") + encoded)


async def read_message(reader: asyncio.StreamReader, message_type: type[MessageT]) -> MessageT:
    length = int.from_bytes(await reader.readexactly(4), "little")
    if length > MAX_MESSAGE_BYTES:
        raise ProtocolError(
            f"{message_type.__name__} must have at most {MAX_MESSAGE_BYTES} bytes, got {length}"
        )
    return decode_versioned(await reader.readexactly(length), message_type)


class AggregatorConnector:
    def __init__(self, config: NodeConfig) -> None:
        files = SecretFiles(config.secrets_directory)
        self._context = create_mutual_tls_context(files, is_server=False)
        self._credential = (
            NodeCredential(read_secret(files.node_credential)) if config.is_gateway_node else None
        )

    async def open_streams(self, node: NodeAddress) -> _Streams:
        reader, writer = await asyncio.open_connection(node.host, node.aggregator_port, ssl=self._context)
        if self._credential:
            write_message(writer, self._credential)
        return reader, writer


class Channel:
    """The client's side of a connection, opened on demand. One task uses it at a time."""

    def __init__(self, open_streams: Callable[[], Awaitable[_Streams]]) -> None:
        self._open_streams = open_streams
        self._streams: _Streams | None = None

    def get_peer_address(self) -> tuple[str, int] | None:
        """Return the IP address and port of the open connection, if there is one."""
        address = self._streams and self._streams[1].get_extra_info("peername")
        return (address[0], address[1]) if address else None

    async def exchange_messages(self, request: AppendRequest) -> AppendReply:
        """A cancellation closes the connection, as does any of CONNECTION_ERRORS."""
        if self._streams is not None and (self._streams[0].at_eof() or self._streams[1].is_closing()):
            self.close()
        try:
            reader, writer = self._streams = self._streams or await self._open_streams()
            write_message(writer, request)
            reply = await read_message(reader, AppendReply)
            if not reply.error and not len(reply.verdicts) == len(reply.sequences) == len(request.uploads):
                raise ProtocolError(f"expected {len(request.uploads)} verdicts, got {len(reply.verdicts)}")
        except BaseException:
            self.close()
            raise
        return reply

    def close(self) -> None:
        if self._streams is not None:
            self._streams[1].transport.abort()
            self._streams = None


class AppendServer:
    """Passes each valid request to `submit_uploads(shard, uploads)`. Connections run in `tasks`."""

    def __init__(
        self,
        config: NodeConfig,
        submit_uploads: Callable[[int, UploadTable], Awaitable[AppendReply]],
        tasks: asyncio.TaskGroup,
        verify_credential: Callable[[bytes], object] | None = None,
    ) -> None:
        """`verify_credential` must accept a client without a certificate before each of its requests."""
        self._verify_credential = verify_credential
        self._shard_count = config.aggregation.shard_count
        self._submit_uploads = submit_uploads
        self._tasks = tasks
        self._is_closed = False

    async def serve(self, listener: asyncio.Server) -> None:
        """Run until cancelled. `listener` must call `accept_connection`."""
        try:
            await asyncio.Future()
        finally:
            self._is_closed = True
            listener.close()

    def accept_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self._is_closed:  # Its handshake began before the listener was closed.
            writer.transport.abort()
            return
        task = self._tasks.create_task(self._serve_connection(reader, writer))
        task.add_done_callback(lambda _: writer.transport.abort())

    async def _answer_request(self, request: AppendRequest) -> AppendReply:
        shard, shard_count = request.shard, self._shard_count
        if request.shard_count != shard_count or shard >= shard_count:
            return create_failure_reply(
                f"shard_count is {shard_count}, got shard {shard} of {request.shard_count}"
            )
        if (byte_count := request.uploads.compute_byte_count()) > MAX_TABLE_BYTES:
            return create_failure_reply(
                f"uploads must have at most {MAX_TABLE_BYTES} bytes, got {byte_count}"
            )
        return await self._submit_uploads(shard, request.uploads)

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        verify_credential = None if writer.get_extra_info("peercert") else self._verify_credential
        with contextlib.suppress(*CONNECTION_ERRORS, SplitRankError):
            if verify_credential:
                async with asyncio.timeout(_CREDENTIAL_TIMEOUT_SECONDS):
                    verify_credential(credential := (await read_message(reader, NodeCredential)).credential)
            while True:
                async with asyncio.timeout(_CONNECTION_IDLE_SECONDS):
                    await writer.drain()
                    request = await read_message(reader, AppendRequest)
                if verify_credential:
                    verify_credential(credential)
                reply = await self._answer_request(request)
                if writer.is_closing():
                    return
                write_message(writer, reply)
