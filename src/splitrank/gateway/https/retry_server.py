"""The HTTP server of the retry port, which gets only a worker's spare time. See journal/surge-backlog.md."""

import asyncio

from splitrank.gateway.admission import AdmissionController
from splitrank.gateway.https.connection_table import ServerLimits
from splitrank.gateway.https.messages import RequestHandler
from splitrank.gateway.https.server import HttpServer
from splitrank.gateway.https.source_history import SourceHistory
from splitrank.gateway.https.tls import TlsTerminator

_PAUSED_POLL_SECONDS = 0.005  # A new budget can end a pause early.


class RetryServer(HttpServer):
    """A connection carries one request."""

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
        self._next_poll: asyncio.TimerHandle | None = None

    def _may_start_connections(self, now: float) -> bool:
        """During a pause, rounds without end would starve the worker's other threads."""
        return now >= self._last_start_time + self._worker_admission.budget.retry_pause_seconds

    def _get_start_limit(self) -> int:
        return self._worker_admission.budget.retry_handshake_count

    def _start_connections(self, now: float) -> None:
        if self._may_start_connections(now):
            self._last_start_time = now
            super()._start_connections(now)
        if self._queue and not self._next_poll:
            self._next_poll = asyncio.get_running_loop().call_later(_PAUSED_POLL_SECONDS, self._poll_queue)

    def _poll_queue(self) -> None:
        self._next_poll = None
        if self._queue:  # A stopped server has emptied it.
            self.rounds.request_round()
