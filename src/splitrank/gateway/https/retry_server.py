"""The HTTP server of the retry port, which gets only a worker's spare time. See journal/surge-backlog.md."""

import asyncio
import socket

from splitrank.gateway.admission import AdmissionController
from splitrank.gateway.https.connection import READABLE
from splitrank.gateway.https.connection_table import ServerLimits
from splitrank.gateway.https.listener import shed_connection
from splitrank.gateway.https.messages import RequestHandler
from splitrank.gateway.https.server import HttpServer
from splitrank.gateway.https.tcp_info import has_peer_closed
from splitrank.gateway.https.tls import TlsTerminator

RETRY_BACKLOG = 32  # In a longer accept queue, connections would time out. The kernel drops further SYNs.
_PAUSED_POLL_SECONDS = 0.005  # A new budget can end a pause early.


class RetryServer(HttpServer):
    """The excess stays in the kernel, where it costs the worker nothing. A connection carries one request."""

    def __init__(
        self,
        handle_requests: RequestHandler,
        admission: AdmissionController,
        limits: ServerLimits,
        tls: TlsTerminator | None,
    ) -> None:
        # Its queue is no load of the worker, so it reports to a controller of its own.
        super().__init__(handle_requests, AdmissionController(), limits, tls, serves_devices=False)
        self.table.is_draining = True
        self._worker_admission = admission
        self._last_accept_time = 0.0

    def _get_backlog(self) -> int:
        return RETRY_BACKLOG

    def _set_polled_events(self, listening: socket.socket, events: int) -> None:
        if listening.fileno() in self._listening_sockets:  # A stopping server has closed it.
            self.table.poller.modify(listening.fileno(), events)

    def _accept_sockets(
        self, listening: socket.socket, now: float, max_count: int = RETRY_BACKLOG, min_count: int = 0
    ) -> int:
        budget, queue = self._worker_admission.budget, self._queue
        if now < self._last_accept_time + budget.retry_pause_seconds:
            # A readable socket would start rounds without end, and starve the worker's other threads.
            self._set_polled_events(listening, 0)
            asyncio.get_running_loop().call_later(
                _PAUSED_POLL_SECONDS, self._set_polled_events, listening, READABLE
            )
            return 0
        self._last_accept_time, pending_count = now, 0
        for _ in range(max_count):
            if len(queue) >= budget.retry_handshake_count:
                break
            if not (pending_count := super()._accept_sockets(listening, now, 1, min_count)):
                break
            min_count = 0
            if queue and has_peer_closed(queue[-1].socket):
                shed_connection(queue.pop())
        return pending_count
