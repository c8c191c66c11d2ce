"""One device's access network around real sockets."""

import asyncio
import math
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from splitrank.device.connection import HttpResponse
from splitrank.device.gateways import Endpoint
from splitrank.environment import get_unix_time
from splitrank.simulation.fleet.clock import DeviceClock
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.sockets import HarnessConnection, HarnessSocket, PooledConnection
from splitrank.simulation.sampling import draw_bernoulli, draw_log_normal

_HANDSHAKE_DOWNLOAD_BYTES = 1000
_IGNORED_BACKOFF_SECONDS = 0.1
_MAX_STALL_SECONDS = 8.0


class AccessLink:
    """The network properties of one device, which outlive its app's process."""

    __slots__ = (
        "blocks_udp",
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
        self.validation_time = get_unix_time()  # When the cache was copied or its last sync was sent.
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
        self.blocks_udp = self.draw_parameter("udp_blocked_fraction", connectivity.udp_blocked_fraction)

    def draw_parameter(self, name: str, fraction: float) -> bool:
        return self.context.draw_parameter(name, fraction, self.rng)

    def draw_extra_delay(self, loss_parameter: str) -> float:
        """Return the seconds by which a message is reordered, or infinity if it is lost."""
        connectivity = self.context.workload.connectivity
        if self.draw_parameter(loss_parameter, getattr(connectivity, loss_parameter)):
            return math.inf
        is_reordered = self.draw_parameter("reorder_fraction", connectivity.reorder_fraction)
        return self.rng.uniform(0, connectivity.reorder_delay_s) if is_reordered else 0.0


@dataclass(slots=True, eq=False)
class Attempt:
    """The use of one connection or socket for one request."""

    start_time: float
    interrupt: Callable[[], None] | None = None
    send_time: float = 0.0  # Of the request, after any connect and handshake.
    injected_seconds: float = 0.0
    is_fault: bool = False
    is_delayed_in_transit: bool = False
    request_head: bytes = b""
    received_byte_count: int = 0


class SimulatedConnection(HarnessConnection):
    attempt: Attempt

    def __init__(self, endpoint: Endpoint, link: AccessLink) -> None:
        super().__init__(endpoint)
        self.source_number = link.device_index
        self._link = link
        misbehaviour = link.context.workload.misbehaviour
        self._is_slow = draw_bernoulli(link.rng, misbehaviour.slow_reader_fraction)

    async def _inject_delay(self, seconds: float) -> None:
        if seconds >= 0.0005:  # Half the resolution of the event loop's timers.
            self.attempt.injected_seconds += seconds
            await asyncio.sleep(seconds)

    async def _inject_fault(self, loss_parameter: str) -> None:
        if seconds := self._link.draw_extra_delay(loss_parameter):
            attempt = self.attempt
            attempt.is_fault = True
            if seconds == math.inf:
                await asyncio.Future()  # Loss is silent: only a retry or a timeout ends the wait.
            attempt.is_delayed_in_transit = loss_parameter == "request_loss_fraction"
            await self._inject_delay(seconds)
            attempt.is_delayed_in_transit = False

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
        attempt.request_head, attempt.send_time = request.partition(b"\r\n\r\n")[0], get_unix_time()
        await self._inject_delay(link.round_trip_seconds + len(request) / link.bytes_up_per_second)
        await self._inject_fault("request_loss_fraction")
        if self._is_slow and not link.context.plan.is_pooled:  # A load balancer buffers whole messages.
            link.context.usage_counts["slow_reader_fraction"] += 1
            attempt.is_fault = True
            self.stall_next_transfer(link.rng.uniform(0, _MAX_STALL_SECONDS))
        on_progress, self.on_progress = self.on_progress, None  # The response may yet be lost.
        response = await super().exchange(request)
        await self._inject_fault("response_loss_fraction")
        if on_progress is not None:
            on_progress()
        await self._inject_delay(len(response.wire) / link.bytes_down_per_second)
        attempt.received_byte_count = len(response.wire)
        return response


class SimulatedPooledConnection(SimulatedConnection, PooledConnection):
    """The access network in front of a load balancer."""


class SimulatedSocket(HarnessSocket):
    """Loses or delays each datagram by itself."""

    def __init__(self, endpoint: Endpoint, link: AccessLink, attempt: Attempt) -> None:
        super().__init__(endpoint)
        self.source_number = link.device_index
        self._link, self._attempt = link, attempt
        self._loop = asyncio.get_running_loop()
        self._is_waiting = False  # A retransmission then adds no round trip to the attempt.
        self._download_end_time = 0.0
        attempt.interrupt = lambda: self.error_received(OSError("the network is down"))

    def send(self, datagram: bytes) -> None:
        link, attempt = self._link, self._attempt
        attempt.send_time = attempt.send_time or get_unix_time()
        extra_seconds = math.inf if link.blocks_udp else link.draw_extra_delay("request_loss_fraction")
        attempt.is_fault |= extra_seconds > 0
        if extra_seconds < math.inf:
            seconds = link.round_trip_seconds + len(datagram) / link.bytes_up_per_second + extra_seconds
            attempt.injected_seconds += 0.0 if self._is_waiting else seconds
            attempt.is_delayed_in_transit, self._is_waiting = extra_seconds > 0, True
            self._loop.call_later(seconds, self._forward_request, datagram)

    def _forward_request(self, datagram: bytes) -> None:
        self._attempt.is_delayed_in_transit = False
        super().send(datagram)

    def datagram_received(self, data: bytes, addr: object) -> None:
        link, attempt, now = self._link, self._attempt, self._loop.time()
        extra_seconds = link.draw_extra_delay("response_loss_fraction")
        attempt.is_fault |= extra_seconds > 0
        if extra_seconds < math.inf:
            seconds = len(data) / link.bytes_down_per_second
            attempt.injected_seconds += seconds + extra_seconds
            attempt.received_byte_count += len(data)
            self._download_end_time, self._is_waiting = max(self._download_end_time, now) + seconds, False
            self._loop.call_at(self._download_end_time + extra_seconds, super().datagram_received, data, addr)
