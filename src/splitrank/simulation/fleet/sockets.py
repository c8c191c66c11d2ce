"""Socket-level behaviour of simulated connections."""

import asyncio
import itertools
import sys
from collections import defaultdict
from typing import ClassVar

from splitrank.device.connection import Connection, HttpResponse
from splitrank.device.gateways import Endpoint
from splitrank.simulation.server_faults.network import DEVICE_OCTETS, PRIVATE_PREFIXES

_SOURCE_ADDRESS_COUNT = 250 * 250
_source_numbers = itertools.count()


def _choose_source(host: str) -> tuple[str, int] | None:
    """One source address has only about 28,000 ports, so connections to local servers spread over many."""
    number, prefix = next(_source_numbers), host.rpartition(".")[0]
    if prefix in PRIVATE_PREFIXES:
        return f"{prefix}.{DEVICE_OCTETS[number % len(DEVICE_OCTETS)]}", 0
    if sys.platform == "linux" and host == "127.0.0.1":
        third_octet, fourth_octet = divmod(number % _SOURCE_ADDRESS_COUNT, 250)
        return f"127.1.{third_octet}.{fourth_octet + 1}", 0
    return None


class HarnessConnection(Connection):
    _stall_seconds = 0.0

    async def connect(self) -> None:
        host, port = self.endpoint.host, self.endpoint.port
        await asyncio.get_running_loop().create_connection(
            lambda: self, host, port, local_addr=_choose_source(host)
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


class PooledConnection(HarnessConnection):
    """Stands for a connection to a load balancer: each request borrows a backend connection."""

    _idle_backends: ClassVar[defaultdict[Endpoint, list[Connection]]] = defaultdict(list)

    async def connect(self) -> None:
        self.is_open = True

    async def exchange(self, request: bytes) -> HttpResponse:
        self.has_response_started = False
        idle_backends = self._idle_backends[self.endpoint]
        while idle_backends and not idle_backends[-1].is_open:
            idle_backends.pop()
        backend = idle_backends.pop() if idle_backends else HarnessConnection(self.endpoint)
        try:
            if not backend.is_open:
                await backend.connect()
            response = await backend.exchange(request)
        except BaseException:
            backend.close()
            raise
        idle_backends.append(backend)
        self.has_response_started = True
        return response
