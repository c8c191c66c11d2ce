"""The SDK's transport over a device's access network, and the record of each attempt."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from http import HTTPStatus

from splitrank.device.exchange import USE_HTTPS_STATUS, Download, Request, Response
from splitrank.device.gateways import Endpoint
from splitrank.device.transport import Transport, TransportError
from splitrank.environment import get_unix_time
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH
from splitrank.simulation.checker.records import Exchange, Origin
from splitrank.simulation.fleet.defects import DefectInjector, corrupt_bytes
from splitrank.simulation.fleet.network import (
    AccessLink,
    Attempt,
    SimulatedConnection,
    SimulatedPooledConnection,
    SimulatedSocket,
)

_IGNORED_BACKOFF_SECONDS = 0.1


@dataclass(slots=True, eq=False)
class _Round:
    """Overlapping attempts of one request. They are recorded together, so that the answered one is last."""

    intended_time: float
    unrecorded: list[Attempt] = field(default_factory=list)
    open_attempts: list[Attempt] = field(default_factory=list)


class SimulatedTransport(Transport):
    """The SDK's transport over an `AccessLink`."""

    def __init__(self, link: AccessLink) -> None:
        context = link.context
        connection_type = SimulatedPooledConnection if context.plan.is_pooled else SimulatedConnection
        super().__init__(
            context.tls_context,
            create_connection=lambda endpoint: connection_type(endpoint, link),
            create_socket=None if context.plan.is_pooled else self._open_socket,
        )
        self.link = link
        self.sync_attempt_count = 0
        self.is_failing = False  # The last sync got no response.
        self._rounds: dict[str, _Round] = {}  # By path.
        self._last_use_time = 0.0
        self._defects = DefectInjector(context, link.device_index, link.rng)

    def _open_socket(self, endpoint: Endpoint) -> SimulatedSocket:
        return SimulatedSocket(endpoint, self.link, self._latest_attempt)

    async def find_network(self, request: Request) -> str:
        return "access network"

    def disconnect(self) -> None:
        """Break every connection, as when the radio loses its signal."""
        self.close_idle_connection()
        for current in self._rounds.values():
            for attempt in current.open_attempts:
                attempt.is_fault = True
                if attempt.interrupt:
                    attempt.interrupt()

    async def send(self, request: Request, on_progress: Callable[[], None]) -> Response:
        link = self.link
        overdue_seconds = (link.clock.get_monotonic_time() - request.due_time) / link.clock.time_scale
        intended_time = max(get_unix_time() - overdue_seconds, link.eligible_time)
        while link.ignores_backoff and link.is_online:
            try:
                response = await self._send_once(request, on_progress, intended_time)
                if response.status not in (HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.TOO_MANY_REQUESTS):
                    return response
            except TransportError:
                request = replace(request, gateways=(*request.gateways[1:], request.gateways[0]))
            link.context.usage_counts["ignore_backoff_fraction"] += 1
            intended_time = get_unix_time() + _IGNORED_BACKOFF_SECONDS
            await asyncio.sleep(_IGNORED_BACKOFF_SECONDS)
        return await self._send_once(request, on_progress, intended_time)

    async def _send_once(
        self, request: Request, on_progress: Callable[[], None], intended_time: float
    ) -> Response:
        link, context = self.link, self.link.context
        if not link.is_online:
            raise TransportError("the device is offline")
        idle_seconds = (get_unix_time() - self._last_use_time) * context.time_scale
        if self._last_use_time and idle_seconds > context.workload.connectivity.idle_timeout_sim_s:
            context.usage_counts["idle_timeout_sim_s"] += 1
            self.close_idle_connection()
        if link.reconnects and self._last_use_time:
            context.usage_counts["reconnect_fraction"] += 1
            self.close_idle_connection()
        if not request.download:
            self._defects.inject_extra_requests(request)
        attempt = self._latest_attempt = Attempt(get_unix_time())
        current = self._rounds.setdefault(request.path, _Round(intended_time))
        current.open_attempts.append(attempt)
        current.unrecorded.append(attempt)
        response = None
        try:
            if request.datagram:
                response = await super().send(request, on_progress)
            else:
                connection = self.acquire_connection(request)
                assert isinstance(connection, SimulatedConnection)
                connection.attempt, attempt.interrupt = attempt, connection.close
                response = await self._post_or_download(connection, request, on_progress)
            if not link.is_online:
                response = None
                raise TransportError("the device is offline")
        finally:
            self._last_use_time = get_unix_time()
            is_corrupt = self._end_attempt(request, attempt, response)
        self._defects.inject_conflicting_retry(request, response)
        return response._replace(body=corrupt_bytes(response.body, link.rng)) if is_corrupt else response

    async def _post_or_download(
        self, connection: SimulatedConnection, request: Request, on_progress: Callable[[], None]
    ) -> Response:
        """A pack reaches the SDK, and the history, only once the access network has delivered all of it."""
        if request.download is None:
            return await self.post(connection, request, on_progress)
        body = bytearray()
        download = Download(request.download.offset, lambda _, chunk: body.extend(chunk))
        response = await self.post(connection, replace(request, download=download), on_progress)
        if self.link.is_online:
            request.download.on_chunk(response.status, bytes(body))
        return response._replace(body=bytes(body))

    def _end_attempt(self, request: Request, attempt: Attempt, response: Response | None) -> bool:
        current = self._rounds[request.path]
        current.open_attempts.remove(attempt)
        attempt.interrupt = None  # Breaks a reference cycle.
        if not current.open_attempts:
            del self._rounds[request.path]
        if response is None and (current.open_attempts or attempt not in current.unrecorded):
            return False
        others = current.unrecorded = [each for each in current.unrecorded if each is not attempt]
        if current.open_attempts and response and response.status >= HTTPStatus.TOO_MANY_REQUESTS:
            others = []  # They may yet be answered.
        else:
            current.unrecorded = []
        return self._record_attempts(request, current.intended_time, [*others, attempt], response)

    def _record_attempts(
        self, request: Request, intended_time: float, attempts: list[Attempt], response: Response | None
    ) -> bool:
        """Record each attempt that sent bytes, the answered one last. Return True to corrupt the response."""
        link, context = self.link, self.link.context
        is_abandoned = bool((task := asyncio.current_task()) and task.cancelling())
        is_abandoned &= not (request.attempt and request.attempt.has_timed_out)
        last = attempts[-1]
        is_slate = request.path == SYNC_PATH and response is not None and response.status == HTTPStatus.OK
        is_corrupt = is_slate and link.draw_parameter(
            "corrupt_download_fraction", context.workload.misbehaviour.corrupt_download_fraction
        )
        if request.path == SYNC_PATH:
            self.sync_attempt_count += 1
            self.is_failing = response is None
            if is_slate and not is_corrupt:
                link.validation_time = last.send_time
        # A retry starts one round trip after the attempt that it replaces, and that wait is the network's.
        earlier_seconds = sum(each.injected_seconds for each in attempts if each.start_time < last.start_time)
        network_seconds = last.injected_seconds + min(
            earlier_seconds, max(last.start_time - attempts[0].start_time, 0)
        )
        is_fault = (
            is_corrupt or is_abandoned or not link.is_online or any(attempt.is_fault for attempt in attempts)
        )
        for attempt in (
            *(attempt for attempt in attempts if attempt is not last and attempt.send_time),
            last,
        ):
            answer = (
                response if attempt is last and response and response.status != USE_HTTPS_STATUS else None
            )
            context.checker.record(
                Exchange(
                    device=link.device_index,
                    path=request.path,
                    request=request.body,
                    intended_time=intended_time,
                    end_time=self._last_use_time,
                    status=answer.status if answer else 0,
                    response=answer.body if answer else b"",
                    network_seconds=network_seconds if attempt is last else 0.0,
                    is_network_fault=is_fault,
                    request_head=attempt.request_head,
                    response_head_size=attempt.received_byte_count - len(answer.body) if answer else 0,
                    is_corrupted=is_corrupt,
                )
            )
            if attempt.is_delayed_in_transit and request.path == UPLOADS_PATH:
                self._defects.send_later(request, request.body, Origin.REPLAY, link.rng.random())
        return is_corrupt
