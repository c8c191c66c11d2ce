"""Hosts, and the streams and datagrams between them. A payload is bytes, or an object of a simulated peer."""

import asyncio
import functools
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from contextvars import copy_context
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any
from urllib.parse import urlsplit

from splitrank.environment.virtual.disk import VirtualDisk
from splitrank.environment.virtual.scheduler import ScheduledLoop, Scheduler

_LOCAL_DELAY_SECONDS = 0.00005
_RETRANSMISSION_SECONDS = 0.2
_MAX_RETRANSMISSION_SECONDS = 3.2

Address = tuple[str, int | str]  # A host's IP address, and a port or the path of a Unix socket.


@functools.lru_cache
def parse_url(url: str) -> Address:
    """Parse `SCHEME://HOST:PORT` or `unix://PATH`."""
    parts = urlsplit(url)
    return parts.hostname or "localhost", parts.port or parts.path


@dataclass(slots=True, eq=False)
class Host:
    address: str
    monotonic_offset_seconds: float = 0.0
    clock_skew_seconds: float = 0.0  # Of its Unix time.
    is_connected: bool = True
    distance_seconds: float = 0.0  # It is added to the delay of each packet to or from another host.
    disk: VirtualDisk = field(default_factory=VirtualDisk)


class Network:
    """A lost packet delays a stream, and drops a datagram. Only datagrams are duplicated or reordered."""

    def __init__(self, scheduler: Scheduler) -> None:
        self.kernel = ScheduledLoop(scheduler)  # Moves packets, also while their processes are suspended.
        self.mean_delay_seconds = 0.0005
        self.loss_fraction = self.duplicate_fraction = 0.0
        self.hosts: dict[str, Host] = {}
        self.block_counts: Counter[tuple[str, str]] = Counter()  # By source and destination address.
        # Sockets share a port, as with SO_REUSEPORT.
        self.listeners: dict[Address, list[Listener]] = defaultdict(list)
        self.datagram_sockets: dict[Address, list[DatagramSocket]] = defaultdict(list)
        self.random = scheduler.random

    def get_host(self, address: str) -> Host:
        if address not in self.hosts:
            self.hosts[address] = Host(address, self.random.uniform(100, 10_000))
        return self.hosts[address]

    def can_deliver(self, source: Host, destination: Host) -> bool:
        """Return whether one packet arrives. Each call draws its random loss anew."""
        return source is destination or (
            source.is_connected
            and destination.is_connected
            and not self.block_counts.get((source.address, destination.address))
            and not (self.loss_fraction and self.random.random() < self.loss_fraction)
        )

    def draw_delay(self, source: Host, destination: Host) -> float:
        mean_seconds = _LOCAL_DELAY_SECONDS if source is destination else self.mean_delay_seconds
        distance_seconds = (
            0.0 if source is destination else source.distance_seconds + destination.distance_seconds
        )
        return distance_seconds + mean_seconds * (0.2 + 1.6 * self.random.random())

    async def complete_handshake(self, source: Host, destination: Host) -> None:
        while not (self.can_deliver(source, destination) and self.can_deliver(destination, source)):
            await asyncio.sleep(1.0)
        await asyncio.sleep(2 * self.draw_delay(source, destination))


class SocketOwner(ScheduledLoop):
    def __init__(self, network: Network, host: Host) -> None:
        super().__init__(network.kernel.scheduler, host.monotonic_offset_seconds)
        self.network = network
        self.host = host
        self.sockets: dict[Socket, None] = {}  # The open ones, in the order of their creation.


class Socket(asyncio.BaseTransport):
    def __init__(self, owner: SocketOwner, protocol: Any, extra: dict[str, object]) -> None:
        super().__init__(extra)
        self.owner = owner
        self.protocol = protocol
        self._context = copy_context()
        owner.sockets[self] = None

    def call_owner(self, function: Callable[..., object], *arguments: object) -> None:
        self.owner.call_soon(function, *arguments, context=self._context)

    def is_closing(self) -> bool:
        return self not in self.owner.sockets

    def close(self, error: OSError | None = None) -> None:
        if not self.is_closing():
            del self.owner.sockets[self]
            self._release_socket()
            self.call_owner(self.protocol.connection_lost, error)

    def abort(self) -> None:
        self.close()

    def _release_socket(self) -> None:
        raise NotImplementedError


class _Control(Enum):
    END = auto()
    RESET = auto()


class StreamSocket(Socket):
    """One end of a connection, with unlimited buffers."""

    peer: "StreamSocket"

    def __init__(self, owner: SocketOwner, extra: dict[str, object]) -> None:
        super().__init__(owner, asyncio.Protocol(), extra)
        self.unsent: deque[object] = deque()
        self._unread: deque[object] = deque()
        self._is_reading = self._has_ended = False

    def start_protocol(self, create_protocol: Callable[[], object]) -> None:
        self.protocol, self._context = create_protocol(), copy_context()
        self.resume_reading()
        self.protocol.connection_made(self)

    def write(self, payload: object) -> None:
        if not self.is_closing() and payload != b"":
            self._send(bytes(payload) if isinstance(payload, bytearray | memoryview) else payload)

    def writelines(self, parts: list[bytes]) -> None:
        self.write(b"".join(parts))

    def write_eof(self) -> None:
        if not self._has_ended:
            self._has_ended = True
            self._send(_Control.END)

    _release_socket = write_eof

    def get_write_buffer_size(self) -> int:
        return 0

    def pause_reading(self) -> None:
        self._is_reading = False

    def resume_reading(self) -> None:
        self._is_reading = True
        if self._unread:
            self.call_owner(self._read)

    def _send(self, payload: object) -> None:
        if not self.unsent:
            network = self.owner.network
            network.kernel.call_later(
                network.draw_delay(self.owner.host, self.peer.owner.host), self._deliver_data
            )
        self.unsent.append(payload)

    def _deliver_data(self, retransmission_seconds: float = _RETRANSMISSION_SECONDS) -> None:
        network, peer = self.owner.network, self.peer
        if not self.unsent or (self.is_closing() and peer.is_closing()):
            return
        if not network.can_deliver(self.owner.host, peer.owner.host):
            next_seconds = min(2 * retransmission_seconds, _MAX_RETRANSMISSION_SECONDS)
            network.kernel.call_later(retransmission_seconds, self._deliver_data, next_seconds)
            return
        receiver = self if peer.is_closing() else peer
        receiver._unread.extend(self.unsent if receiver is peer else [_Control.RESET])
        receiver.call_owner(receiver._read)
        self.unsent.clear()

    def _read(self) -> None:
        while self._unread and self._is_reading and not self.is_closing():
            payload = self._unread.popleft()
            if payload is _Control.RESET:
                self.close(ConnectionResetError("connection reset by peer"))
            elif payload is not _Control.END:
                self.protocol.data_received(payload)
            elif not self.protocol.eof_received():
                self.close()


class Listener(Socket):
    """Has the methods of `asyncio.Server`."""

    sockets = ()

    def __init__(self, owner: SocketOwner, port: int | str, create_protocol: Callable[[], object]) -> None:
        self._address = owner.host.address, port
        owner.network.listeners[self._address].append(self)
        super().__init__(owner, asyncio.Protocol(), {})
        self.create_protocol = create_protocol

    def accept_connection(self, client: StreamSocket, extra: dict[str, object]) -> None:
        server = StreamSocket(self.owner, {**extra, "sockname": self._address})
        client.peer, server.peer = server, client
        self.call_owner(server.start_protocol, self.create_protocol)

    def _release_socket(self) -> None:
        self.owner.network.listeners[self._address].remove(self)

    async def wait_closed(self) -> None:
        """Closing takes no time."""


class DatagramSocket(Socket):
    def __init__(self, owner: SocketOwner, port: int, protocol: Any, remote_address: Address | None) -> None:
        self._address, self._remote_address = (owner.host.address, port), remote_address
        super().__init__(owner, protocol, {"sockname": self._address, "peername": remote_address})
        owner.network.datagram_sockets[self._address].append(self)
        protocol.connection_made(self)

    def sendto(self, payload: bytes, address: Address | None = None) -> None:
        network, source = self.owner.network, self.owner.host
        address = address or self._remote_address
        assert address is not None, "an unconnected socket needs an address"
        destination = network.get_host(address[0])
        delays = [network.draw_delay(source, destination)]
        if network.random.random() < network.duplicate_fraction:
            delays.append(network.random.random())
        for delay in delays:
            if network.can_deliver(source, destination):
                network.kernel.call_later(delay, self._deliver_data, bytes(payload), address)

    def _deliver_data(self, payload: bytes, address: Address) -> None:
        if receivers := self.owner.network.datagram_sockets.get(address):
            receiver = receivers[self._address[1] % len(receivers)]
            receiver.call_owner(receiver._read, payload, self._address)

    def _read(self, payload: bytes, source_address: Address) -> None:
        if not self.is_closing():
            self.protocol.datagram_received(payload, source_address)

    def _release_socket(self) -> None:
        self.owner.network.datagram_sockets[self._address].remove(self)
