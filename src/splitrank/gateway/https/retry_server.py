"""The HTTP server of the retry port, which gets only a worker's spare time. See journal/surge-backlog.md."""

import asyncio
import socket

from splitrank.gateway.admission import AdmissionController
from splitrank.gateway.https.connection import READABLE
from splitrank.gateway.https.connection_table import ServerLimits
from splitrank.gateway.https.messages import RequestHandler
from splitrank.gateway.https.server import HttpServer
from splitrank.gateway.https.source_history import SourceHistory
from splitrank.gateway.https.tls import TlsTerminator

# In a longer accept queue, connections would time out. The kernel drops further SYNs, which on this port
# costs less than resets: journal/surge-collapse.md.
_RETRY_BACKLOG = 32
_PAUSED_POLL_SECONDS = 0.005  # A new budget can end a pause early.


class RetryServer(HttpServer):
    """The excess stays in the kernel, where it costs the worker nothing. A connection carries one request."""

    def __init__(
        self,
        handle_requests: RequestHandler,
        admission: AdmissionController,
        limits: ServerLimits,
        tls: TlsTerminator | None,
        *,
        history: SourceHistory | None = None,
    ) -> None:
        # Its queue is no load of the worker, so it reports to a controller of its own.
        super().__init__(
            handle_requests, AdmissionController(), limits, tls, history=history, serves_devices=False
        )
        self.table.is_draining = self._sheds_connections = True
        self._worker_admission = admission
        self._last_start_time = 0.0

    def listen(self, host: str, port: int) -> int:
        bound_port = super().listen(host, port)
        for listening in self._listening_sockets.values():
            listening.listen(_RETRY_BACKLOG)
        return bound_port

    def _set_polled_events(self, listening: socket.socket, events: int) -> None:
        if listening.fileno() in self._listening_sockets:  # A stopping server has closed it.
            self.table.poller.modify(listening.fileno(), events)

    def _accept_sockets(
        self, listening: socket.socket, now: float, min_count: int, max_count: int = _RETRY_BACKLOG
    ) -> None:
        budget = self._worker_admission.budget
        if now >= self._last_start_time + budget.retry_pause_seconds:
            super()._accept_sockets(listening, now, min_count, min(max_count, budget.retry_handshake_count))
            return
        # A readable socket would start rounds without end, and starve the worker's other threads.
        self._set_polled_events(listening, 0)
        asyncio.get_running_loop().call_later(
            _PAUSED_POLL_SECONDS, self._set_polled_events, listening, READABLE
        )

    def _start_connections(self, now: float) -> int:
        if started_count := super()._start_connections(now):  # An abandoned connection starts no pause.
            self._last_start_time = now
        return started_count
