"""Socket-level behaviour of simulated connections."""

import asyncio
import itertools
import ssl
import sys
from pathlib import Path
from typing import ClassVar

import utls

from splitrank.device.connection import Connection, DatagramSocket, HttpResponse
from splitrank.device.gateways import Endpoint
from splitrank.simulation.server_faults.network import DEVICE_OCTETS, PRIVATE_PREFIXES

MAX_BACKEND_CONNECTION_COUNT = 128  # For each process, gateway port and path.
_BACKEND_TIMEOUT_SECONDS = 10.0
_SOURCE_ADDRESS_COUNT = 250 * 250
_source_numbers = itertools.count()


def create_fleet_tls_context(ca_certificate: Path | None) -> ssl.SSLContext:
    """Offer X25519, as phones do. BoringSSL's handshake takes a third of OpenSSL's time.

    Without `ca_certificate`, the chain is not verified, which only saves client time.
    """
    context = utls.SSLContext(utls.PROTOCOL_TLS_CLIENT)
    context.set_ecdh_curve("X25519")
    if ca_certificate:
        context.load_verify_locations(ca_certificate)
    else:
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def _choose_source(host: str, number: int | None) -> tuple[str, int] | None:
    """One source address has only about 28,000 ports, so connections to local servers spread over many."""
    number, prefix = next(_source_numbers) if number is None else number, host.rpartition(".")[0]
    if prefix in PRIVATE_PREFIXES:
        return f"{prefix}.{DEVICE_OCTETS[number % len(DEVICE_OCTETS)]}", 0
    if sys.platform == "linux" and host == "127.0.0.1":
        third_octet, fourth_octet = divmod(number % _SOURCE_ADDRESS_COUNT, 250)
        return f"127.1.{third_octet}.{fourth_octet + 1}", 0
    return None


class HarnessSocket(DatagramSocket):
    source_number: int

    async def connect(self) -> str:
        host, port = self.endpoint.host, self.endpoint.port
        self._transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: self, _choose_source(host, self.source_number), (host, port)
        )
        return ""


class HarnessConnection(Connection):
    source_number: int | None = None  # Selects the source address. Default: the next one.
    _stall_seconds = 0.0

    async def connect(self) -> None:
        host, port = self.endpoint.host, self.endpoint.port
        await asyncio.get_running_loop().create_connection(
            lambda: self, host, port, local_addr=_choose_source(host, self.source_number)
        )

    def stall_next_transfer(self, stall_seconds: float) -> None:
        """Stall in the middle of the next request, and again before reading its response."""
        self._stall_seconds = stall_seconds

    def _write(self, outgoing: bytes) -> None:
        stall_seconds, self._stall_seconds = self._stall_seconds, 0.0
        if stall_seconds and self._transport is not None and self.is_open:
            loop, middle = asyncio.get_running_loop(), len(outgoing) // 2
            self._transport.pause_reading()
            loop.call_later(stall_seconds / 2, self._write, outgoing[middle:])
            loop.call_later(stall_seconds, self._resume_reading)
            outgoing = outgoing[:middle]
        super()._write(outgoing)

    def _resume_reading(self) -> None:
        if self._transport is not None and self.is_open:
            self._transport.resume_reading()


class _BackendPool:
    """The connections to one gateway port, limited like those of an HAProxy server with `maxconn`."""

    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._slots = asyncio.Semaphore(MAX_BACKEND_CONNECTION_COUNT)
        self._idle_backends: list[Connection] = []
        self._tasks: set[asyncio.Task[HttpResponse | None]] = set()

    async def exchange(self, request: bytes) -> HttpResponse | None:
        """Wait for a slot in FIFO order. Return None if the backend fails or times out.

        Cancellation removes a queued request. A forwarded request keeps its slot until the response.
        """
        await self._slots.acquire()
        task = asyncio.create_task(self._forward_request(request))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return await asyncio.shield(task)

    async def _forward_request(self, request: bytes) -> HttpResponse | None:
        while self._idle_backends and not self._idle_backends[-1].is_open:
            self._idle_backends.pop()
        backend = self._idle_backends.pop() if self._idle_backends else HarnessConnection(self._endpoint)
        try:
            async with asyncio.timeout(_BACKEND_TIMEOUT_SECONDS):
                if not backend.is_open:
                    await backend.connect()
                response = await backend.exchange(request)
        except OSError:
            backend.close()
            return None
        finally:
            self._slots.release()
        self._idle_backends.append(backend)
        return response


class PooledConnection(HarnessConnection):
    """Stands for a connection to a load balancer: each request borrows a backend connection.

    Each path has its own pool, so that uploads, which wait for replication, do not delay syncs.
    """

    _pools: ClassVar[dict[tuple[Endpoint, bytes], _BackendPool]] = {}

    async def connect(self) -> None:
        self.is_open = True

    async def exchange(self, request: bytes) -> HttpResponse:
        key = self.endpoint, request.partition(b"\r\n")[0]
        if key not in self._pools:
            self._pools[key] = _BackendPool(self.endpoint)
        response = await self._pools[key].exchange(request)
        if response is None:
            raise ConnectionError(f"the backend {self.endpoint.authority} did not respond")
        return response
