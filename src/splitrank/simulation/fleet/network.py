"""One device's access network around real sockets, and the record of each attempt."""

import asyncio
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from http import HTTPStatus
from random import Random

from splitrank.device.clock import Clock
from splitrank.device.connection import HttpResponse
from splitrank.device.exchange import Request, Response
from splitrank.device.gateways import Endpoint
from splitrank.device.transport import Transport, TransportError
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH
from splitrank.simulation.checker.records import Exchange, Origin
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.defects import DefectInjector, corrupt_bytes
from splitrank.simulation.fleet.sockets import HarnessConnection, PooledConnection
from splitrank.simulation.sampling import draw_bernoulli, draw_log_normal

_HANDSHAKE_DOWNLOAD_BYTES = 1000
_IGNORED_BACKOFF_SECONDS = 0.1
_MAX_STALL_SECONDS = 8.0


class DeviceClock(Clock):
    """Runs `time_scale` times as fast as the harness's clock."""

    def __init__(self, time_scale: float, skew_seconds: float = 0.0) -> None:
        self.time_scale = time_scale
        self.skew_seconds = skew_seconds
        self.skipped_seconds = 0.0

    def get_monotonic_time(self) -> float:
        return time.monotonic() * self.time_scale + self.skipped_seconds

    def get_unix_time(self) -> float:
        return time.time() * self.time_scale + self.skew_seconds


class AccessLink:
    """The network properties of one device, which outlive its app's process."""

    __slots__ = (
        "bytes_down_per_second",
        "bytes_up_per_second",
        "clock",
        "context",
        "device_index",
        "eligible_time",
        "ignores_backoff",
        "is_online",
        "reconnects",
        "rng",
        "round_trip_seconds",
        "validation_time",
    )

    def __init__(self, context: PartContext, device_index: int, rng: Random) -> None:
        connectivity, misbehaviour = context.workload.connectivity, context.workload.misbehaviour
        self.context = context
        self.device_index = device_index
        self.rng = rng
        self.is_online = True
        self.validation_time = time.time()  # When the cache was copied or its last sync was sent.
        self.eligible_time = 0.0  # No request was due before this time.
        self.round_trip_seconds = draw_log_normal(
            rng, connectivity.rtt_median_ms / 1000, connectivity.rtt_sigma
        )
        bytes_per_kbit = draw_log_normal(rng, 125, connectivity.bandwidth_sigma)
        self.bytes_down_per_second = connectivity.downlink_median_kbit_s * bytes_per_kbit
        self.bytes_up_per_second = connectivity.uplink_median_kbit_s * bytes_per_kbit
        self.ignores_backoff = draw_bernoulli(rng, misbehaviour.ignore_backoff_fraction)
        is_skewed = self.draw_parameter(
            "clock_skew_fraction", misbehaviour.clock_skew_fraction * bool(misbehaviour.clock_skew_sim_s)
        )
        skew_seconds = rng.uniform(-1, 1) * misbehaviour.clock_skew_sim_s * is_skewed
        self.clock = DeviceClock(context.time_scale, skew_seconds)
        self.reconnects = draw_bernoulli(rng, connectivity.reconnect_fraction)

    def draw_parameter(self, name: str, fraction: float) -> bool:
        return self.context.draw_parameter(name, fraction, self.rng)


@dataclass(slots=True, eq=False)
class _Attempt:
    """The use of one connection for one request."""

    connection: "SimulatedConnection"
    start_time: float
    send_time: float = 0.0  # Of the request, after any connect and handshake.
    injected_seconds: float = 0.0
    is_fault: bool = False
    wire_request: bytes = b""
    is_delayed_in_transit: bool = False
    response: HttpResponse | None = None


@dataclass(slots=True, eq=False)
class _Round:
    """Overlapping attempts of one request. They are recorded together, so that the answered one is last."""

    intended_time: float
    unrecorded: list[_Attempt] = field(default_factory=list)
    open_attempts: list[_Attempt] = field(default_factory=list)


class SimulatedConnection(HarnessConnection):
    attempt: _Attempt

    def __init__(self, endpoint: Endpoint, link: AccessLink) -> None:
        super().__init__(endpoint)
        self._link = link
        misbehaviour = link.context.workload.misbehaviour
        self._is_slow = draw_bernoulli(link.rng, misbehaviour.slow_reader_fraction)

    async def _inject_delay(self, seconds: float) -> None:
        if seconds >= 0.0005:  # Half the resolution of the event loop's timers.
            self.attempt.injected_seconds += seconds
            await asyncio.sleep(seconds)

    async def _lose_message(self) -> None:
        """Loss is silent: only a retry or a timeout ends the wait."""
        self.attempt.is_fault = True
        await asyncio.Future()

    async def connect(self) -> None:
        await self._inject_delay(self._link.round_trip_seconds)
        await super().connect()

    async def start_tls(self, context: ssl.SSLContext) -> None:
        await super().start_tls(context)
        link = self._link
        await self._inject_delay(
            link.round_trip_seconds + _HANDSHAKE_DOWNLOAD_BYTES / link.bytes_down_per_second
        )

    async def exchange(self, request: bytes) -> HttpResponse:
        link, attempt = self._link, self.attempt
        connectivity = link.context.workload.connectivity
        attempt.wire_request, attempt.send_time = request, time.time()
        await self._inject_delay(link.round_trip_seconds + len(request) / link.bytes_up_per_second)
        if link.draw_parameter("request_loss_fraction", connectivity.request_loss_fraction):
            await self._lose_message()
        if link.draw_parameter("reorder_fraction", connectivity.reorder_fraction):
            attempt.is_fault = attempt.is_delayed_in_transit = True
            await self._inject_delay(link.rng.uniform(0, connectivity.reorder_delay_s))
            attempt.is_delayed_in_transit = False
        if self._is_slow and not link.context.plan.is_pooled:  # A load balancer buffers whole messages.
            link.context.usage_counts["slow_reader_fraction"] += 1
            attempt.is_fault = True
            self.stall_next_transfer(link.rng.uniform(0, _MAX_STALL_SECONDS))
        on_progress, self.on_progress = self.on_progress, None  # The response may yet be lost.
        response = await super().exchange(request)
        if link.draw_parameter("response_loss_fraction", connectivity.response_loss_fraction):
            await self._lose_message()
        if link.draw_parameter("reorder_fraction", connectivity.reorder_fraction):
            attempt.is_fault = True
            await self._inject_delay(link.rng.uniform(0, connectivity.reorder_delay_s))
        if on_progress is not None:
            on_progress()
        await self._inject_delay(len(response.wire) / link.bytes_down_per_second)
        attempt.response = response
        return response


class SimulatedPooledConnection(SimulatedConnection, PooledConnection):
    """The access network in front of a load balancer."""


class SimulatedTransport(Transport):
    """The SDK's transport over an `AccessLink`."""

    def __init__(self, link: AccessLink) -> None:
        context = link.context
        connection_type = SimulatedPooledConnection if context.plan.is_pooled else SimulatedConnection
        super().__init__(
            context.tls_context,
            create_connection=lambda endpoint: connection_type(endpoint, link),
            create_socket=None,
        )
        self.link = link
        self.sync_attempt_count = 0
        self.is_failing = False  # The last sync got no response.
        self._rounds: dict[str, _Round] = {}  # By path.
        self._last_use_time = 0.0
        self._defects = DefectInjector(context, link.device_index, link.rng)

    def disconnect(self) -> None:
        """Break every connection, as when the radio loses its signal."""
        self.close_idle_connection()
        for current in self._rounds.values():
            for attempt in current.open_attempts:
                attempt.is_fault = True
                attempt.connection.close()

    async def send(self, request: Request, on_progress: Callable[[], None]) -> Response:
        link = self.link
        overdue_seconds = (link.clock.get_monotonic_time() - request.due_time) / link.clock.time_scale
        intended_time = max(time.time() - overdue_seconds, link.eligible_time)
        while link.ignores_backoff and link.is_online:
            try:
                response = await self._send_once(request, on_progress, intended_time)
                if response.status not in (HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.TOO_MANY_REQUESTS):
                    return response
            except TransportError:
                request = replace(request, gateways=(*request.gateways[1:], request.gateways[0]))
            link.context.usage_counts["ignore_backoff_fraction"] += 1
            intended_time = time.time() + _IGNORED_BACKOFF_SECONDS
            await asyncio.sleep(_IGNORED_BACKOFF_SECONDS)
        return await self._send_once(request, on_progress, intended_time)

    async def _send_once(
        self, request: Request, on_progress: Callable[[], None], intended_time: float
    ) -> Response:
        link, context = self.link, self.link.context
        if not link.is_online:
            raise TransportError("the device is offline")
        idle_seconds = (time.time() - self._last_use_time) * context.time_scale
        if self._last_use_time and idle_seconds > context.workload.connectivity.idle_timeout_sim_s:
            context.usage_counts["idle_timeout_sim_s"] += 1
            self.close_idle_connection()
        if link.reconnects and self._last_use_time:
            context.usage_counts["reconnect_fraction"] += 1
            self.close_idle_connection()
        self._defects.inject_extra_requests(request)
        connection = self.acquire_connection(request)
        assert isinstance(connection, SimulatedConnection)
        attempt = connection.attempt = _Attempt(connection, time.time())
        current = self._rounds.setdefault(request.path, _Round(intended_time))
        current.open_attempts.append(attempt)
        current.unrecorded.append(attempt)
        response = None
        try:
            response = await self.post(connection, request, on_progress)
            if not link.is_online:
                response = None
                raise TransportError("the device is offline")
        finally:
            self._last_use_time = time.time()
            is_corrupt = self._end_attempt(request, attempt, response)
        self._defects.inject_conflicting_retry(request, response)
        return response._replace(body=corrupt_bytes(response.body, link.rng)) if is_corrupt else response

    def _end_attempt(self, request: Request, attempt: _Attempt, response: Response | None) -> bool:
        current = self._rounds[request.path]
        current.open_attempts.remove(attempt)
        del attempt.connection  # Breaks a reference cycle.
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
        self, request: Request, intended_time: float, attempts: list[_Attempt], response: Response | None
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
            *(attempt for attempt in attempts if attempt is not last and attempt.wire_request),
            last,
        ):
            answer = attempt.response if attempt is last and response is not None else None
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
                    request_head=attempt.wire_request[: -len(request.body)],
                    response_head_size=len(answer.wire) - len(answer.body) if answer else 0,
                    is_corrupted=is_corrupt,
                )
            )
            if attempt.is_delayed_in_transit and request.path == UPLOADS_PATH:
                self._defects.send_later(request, request.body, Origin.REPLAY, link.rng.random())
        last.response = None  # An idle connection keeps its last attempt.
        return is_corrupt
