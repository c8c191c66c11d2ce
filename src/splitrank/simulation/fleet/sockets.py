"""Socket-level behaviour of simulated connections."""

import asyncio
import itertools
import sys
from collections import defaultdict
from typing import ClassVar

from splitrank.device.connection import Connection, HttpResponse
from splitrank.device.gateways import Endpoint

_SOURCE_ADDRESS_COUNT = 250 * 250
_source_numbers = itertools.count()


class HarnessConnection(Connection):
    _stall_seconds = 0.0

    async def connect(self) -> None:
        # One source address has only about 28,000 ports, so loopback connections spread over 127.1/16.
        third_octet, fourth_octet = divmod(next(_source_numbers) % _SOURCE_ADDRESS_COUNT, 250)
        source = (f"127.1.{third_octet}.{fourth_octet + 1}", 0)
        await asyncio.get_running_loop().create_connection(
            lambda: self,
            self.endpoint.host,
            self.endpoint.port,
            local_addr=source if sys.platform == "linux" and self.endpoint.host == "127.0.0.1" else None,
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
