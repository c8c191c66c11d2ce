"""An open-loop load generator of protocol-only devices, which checks every response.

A device runs the SDK's Scheduler over HTTPS, but keeps no items and does not rank or train.
`splitrank simulate` runs whole devices and measures the feed as well.
"""

import asyncio
import contextlib
import gc
import math
import ssl
import time
from collections.abc import Coroutine
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any

import uvloop
from msgspec.structs import replace

from benchmarks.serving.history import CursorHistory
from benchmarks.serving.results import LoadResult
from benchmarks.serving.verification import DeviceProtocol, WrongAnswerError, advance_cursor, draw_token
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.device.clock import Clock
from splitrank.device.connection import Connection, HttpResponse
from splitrank.device.exchange import Request, Response
from splitrank.device.gateways import GatewayList
from splitrank.device.networks import NetworkHistory, NetworksRecord
from splitrank.device.scheduler import (
    QUIET_PERIOD_SECONDS,
    SYNC_JITTER_FRACTION,
    Attempt,
    RequestType,
    Scheduler,
)
from splitrank.device.transport import Transport, TransportError
from splitrank.gateway.directory import GatewayDirectory
from splitrank.protocol.messages import (
    SYNC_PATH,
    UPLOAD_ID_SIZE,
    UPLOADS_PATH,
    OutcomeStatus,
    RetryParameters,
    UploadKind,
    UploadRequest,
)
from splitrank.protocol.refusals import PERMANENT_UPLOAD_REFUSALS, RefusalCode
from splitrank.protocol.token_format import get_device_id
from splitrank.runtime.resources import raise_open_file_limit
from splitrank.runtime.secrets import SecretFiles, load_token_keys
from splitrank.simulation.fleet.sockets import HarnessConnection, PooledConnection, create_fleet_tls_context

MEAN_SESSION_SECONDS = 250.0  # With one upload a session: 12,000 uploads/s from 3 million devices.
BACKGROUND_UPLOAD_FRACTION = 0.3
_SLATE_CHECK_FRACTION = 0.02  # Every checksum is verified, and this share of slates is decoded.
_IGNORED_BACKOFF_SECONDS = 0.1
_COMPLETION_SECONDS = 3.0


@dataclass(frozen=True, kw_only=True)
class LoadPlan:
    """One process's share of the load. Times are seconds after `start_time`, which is Unix time."""

    config: NodeConfig
    history: CursorHistory
    item_count: int
    seed: int
    start_time: float
    end: float
    stop_path: Path | None = None  # The run ends early once this file exists.
    nodes: tuple[NodeAddress, ...] = ()  # The gateways that returning devices know. Default: `config.nodes`.
    protocol: DeviceProtocol = field(default_factory=DeviceProtocol)
    device_count: int = 0  # Concurrent sessions. An ended session is replaced at once.
    # Until then, each device syncs once, to connect. From then on the load is that of the steady state.
    ramp_end: float = 0.0
    reconnect_fraction: float = 0.5  # The share of devices that open a connection for every request.
    is_pooled: bool = False  # Share connections between devices, as a load balancer does.
    sync_all_at: float = math.inf  # Every device asks at this moment.
    surge_rate: float = 0.0  # Additional sessions a second, of one sync each, from `surge_start` to its end.
    upload_surge_rate: float = 0.0  # Additional background uploads a second, likewise.
    surge_start: float = 0.0
    surge_end: float = 0.0
    ignore_backoff_fraction: float = 0.0


def _create_connection_type(fleet: "Fleet") -> type[Connection]:
    path_prefix = fleet.plan.protocol.path_prefix.encode()

    class MeasuredConnection(PooledConnection if fleet.plan.is_pooled else HarnessConnection):
        async def connect(self) -> None:
            fleet.count_event("connect")
            await super().connect()

        async def start_tls(self, context: ssl.SSLContext) -> None:
            await super().start_tls(context)
            fleet.count_event("handshake")

        async def exchange(self, request: bytes) -> HttpResponse:
            response = await super().exchange(request.replace(b"/v2/", path_prefix, 1))
            fleet.count_event("http_bytes", len(response.wire))
            return response

        def data_received(self, data: bytes) -> None:
            fleet.count_event("tcp_bytes", len(data))
            super().data_received(data)

    return MeasuredConnection


class Fleet(Clock):
    def __init__(self, plan: LoadPlan) -> None:
        self.plan = plan
        self.end = plan.end
        self.result = LoadResult()
        self.rng = Random(plan.seed)
        self.token_keys = load_token_keys(SecretFiles(plan.config.secrets_directory).token_keys)
        self.tls_context = create_fleet_tls_context(None)
        self.directory = GatewayDirectory(plan.config)
        self.directory.set_live_nodes(plan.nodes or plan.config.nodes)
        self.model_version = plan.history.fill_cursors[-1].model_version
        self.networks_record = NetworksRecord()
        self.connection_type = _create_connection_type(self)
        self._tasks: set[asyncio.Task[None]] = set()

    def get_monotonic_time(self) -> float:
        return time.time() - self.plan.start_time

    def count_event(self, event: str, count: int = 1) -> None:
        self.result.counts[event, int(self.get_monotonic_time())] += count

    async def sleep_until(self, due_time: float) -> None:
        await asyncio.sleep(due_time - self.get_monotonic_time())
        self.result.latencies["generator_lag", int(due_time)].add(
            max(self.get_monotonic_time() - due_time, 0)
        )

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        def record_error(task: asyncio.Task[None]) -> None:
            self._tasks.remove(task)
            if not task.cancelled() and task.exception():
                self.result.wrong_answers[repr(task.exception())] += 1

        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(record_error)
        return task

    async def run_sessions(self, connect_time: float, sync_time: float) -> None:
        """The first session is already in progress: it has uploaded, and its next sync is at `sync_time`."""
        await self.sleep_until(connect_time)
        device, start_time = _Device(self), self.plan.ramp_end
        await device.run_session(connect_time, connect_time)
        while start_time < self.end:
            end_time = start_time + self.rng.expovariate(1 / MEAN_SESSION_SECONDS)
            with contextlib.closing(device):
                await device.run_session(max(sync_time, device.last_response_time), end_time)
                await asyncio.sleep(end_time - self.get_monotonic_time())
            device, start_time = _Device(self), max(end_time, device.last_response_time)
            sync_time = start_time
            if self.rng.random() >= BACKGROUND_UPLOAD_FRACTION:
                device.has_upload = True
            elif start_time < self.end:
                self.start_task(_Device(self).upload_in_background(start_time))

    async def run_surge(self, rate: float, *, is_upload: bool) -> None:
        due_time = self.plan.surge_start
        while rate and (due_time := due_time + self.rng.expovariate(rate)) < self.plan.surge_end:
            if due_time > self.get_monotonic_time():
                await self.sleep_until(due_time)
            device = _Device(self)
            self.start_task(
                device.upload_in_background(due_time) if is_upload else device.sync_once(due_time)
            )

    async def run(self) -> LoadResult:
        plan, interval_seconds = self.plan, self.plan.config.gateway.sync_interval_seconds
        delays: list[float] = []  # Until the next sync, as seen at a random moment of a session.
        while len(delays) < plan.device_count:
            delay = self.rng.uniform(0, 1 + SYNC_JITTER_FRACTION)
            if delay < self.rng.uniform(1 - SYNC_JITTER_FRACTION, 1 + SYNC_JITTER_FRACTION):
                delays.append(delay * interval_seconds)
        for delay, fraction in zip(sorted(delays), sorted(self.rng.random() for _ in delays), strict=True):
            self.start_task(self.run_sessions(fraction * plan.ramp_end, plan.ramp_end + delay))
        self.start_task(self.run_surge(plan.surge_rate, is_upload=False))
        self.start_task(self.run_surge(plan.upload_surge_rate, is_upload=True))
        while self._tasks and (now := self.get_monotonic_time()) < self.end + _COMPLETION_SECONDS:
            if plan.stop_path and plan.stop_path.exists():
                self.end = min(self.end, now)
            gc.collect(0)  # Left to its threshold, the young generation grows to a pause of 100 ms.
            await asyncio.sleep(0.25)
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        return self.result


class _Device:
    def __init__(self, fleet: Fleet) -> None:
        plan, token = fleet.plan, draw_token(fleet.token_keys, fleet.rng, fleet.plan.item_count)
        self.has_upload = False
        self.last_response_time = -math.inf
        self._fleet = fleet
        self._cursor = plan.history.draw_cursor(fleet.rng, token)
        self._upload_task: asyncio.Task[None] | None = None
        self._upload: UploadRequest | None = None
        self._transport = Transport(fleet.tls_context, create_connection=fleet.connection_type)
        gateways = list(map(plan.protocol.adapt_address, fleet.directory.list_gateways(get_device_id(token))))
        self._gateways = GatewayList(gateways, fleet.rng)
        if self._cursor.feature_space:
            self._gateways.set_listed(gateways)
        # A returning device has stored a round trip, for which the fleet's latest one stands.
        self._networks = NetworkHistory(fleet, fleet.networks_record if self._cursor.feature_space else None)
        self._syncs = Scheduler(fleet, fleet.rng, self._networks)
        self._syncs.start_session()
        self._reconnects = fleet.rng.random() < plan.reconnect_fraction
        self._ignores_backoff = fleet.rng.random() < plan.ignore_backoff_fraction
        self._pending_times: dict[str, float] = {}  # When each unanswered kind of request was first due.

    def close(self) -> None:
        """A request that is still unanswered has an infinite latency."""
        if self._upload_task and not self._upload_task.done():
            self._upload_task.add_done_callback(lambda _: self.close())
            return
        self._transport.close_idle_connection()
        for kind in list(self._pending_times):
            self._record_latency(kind, math.inf)

    async def sync_once(self, due_time: float) -> None:
        with contextlib.closing(self):
            await self.run_session(due_time, due_time)

    async def upload_in_background(self, due_time: float) -> None:
        self.has_upload = True
        with contextlib.closing(self):
            await self._send_upload(due_time)

    async def run_session(self, due_time: float, end_time: float) -> None:
        """Sync from `due_time` to `end_time`. A sync that has become due is retried until it is answered."""
        fleet = self._fleet
        while True:
            if fleet.get_monotonic_time() < fleet.plan.sync_all_at and due_time > fleet.plan.ramp_end:
                due_time = min(due_time, fleet.plan.sync_all_at)
            if due_time > end_time:
                return
            await fleet.sleep_until(due_time)
            if due_time >= fleet.end:
                return
            await self._send_sync(due_time)
            due_time = self._syncs.get_due_time()
            if self.has_upload and (self._upload_task is None or self._upload_task.done()):
                upload_time = self.last_response_time + QUIET_PERIOD_SECONDS
                self._upload_task = fleet.start_task(self._send_upload(upload_time))

    async def _send_sync(self, due_time: float) -> None:
        fleet, cursor, protocol = self._fleet, self._cursor, self._fleet.plan.protocol
        was_scrolling = self.last_response_time > -math.inf
        kind = "sync" if cursor.feature_space else "first_sync"
        attempt, reply = await self._send_request(
            self._syncs, kind, protocol.encode_request(cursor), due_time
        )
        checks_slate = fleet.rng.random() < _SLATE_CHECK_FRACTION
        response = protocol.read_sync_response(cursor, reply.body, checks_slate=checks_slate)
        is_degraded = response.next_sync_ms > 1000 * fleet.plan.config.gateway.sync_interval_seconds
        fleet.count_event("slate" if response.group_scores else "changes_only")
        fleet.count_event("degraded_slate", is_degraded)
        fleet.count_event(
            "library_blocks",
            response.vector_block_count - min(cursor.vector_block_count, response.vector_block_count),
        )
        self._cursor = advance_cursor(cursor, response)
        if was_scrolling and self._cursor.feature_space != cursor.feature_space:
            fleet.result.adoption_times.append(self.last_response_time)
        for outcome in response.outcomes:
            if outcome.status != OutcomeStatus.PENDING:
                fleet.count_event(f"outcome_{OutcomeStatus(outcome.status).name.lower()}")
                self._cursor = replace(self._cursor, receipts=())
        fleet.model_version = max(fleet.model_version, response.model_version)
        self._gateways.set_listed(
            protocol.order_gateways(response.gateways, self._gateways.listed), reply.gateway
        )
        self._syncs.record_sync_success(
            attempt,
            arrival_time=self.last_response_time,
            interval_seconds=response.next_sync_ms / 1000,
            parameters=response.retry or RetryParameters(),
        )
        fleet.networks_record = self._networks.record

    async def _send_upload(self, due_time: float) -> None:
        """Send a valid codeword index. The server's work does not depend on which one."""
        fleet, protocol = self._fleet, self._fleet.plan.protocol
        await fleet.sleep_until(due_time)
        if self._upload is None:
            upload_id, payload = fleet.rng.randbytes(UPLOAD_ID_SIZE), bytes([fleet.rng.randrange(8)])
            self._upload = UploadRequest(
                self._cursor.token, upload_id, fleet.model_version, UploadKind.DELTA, payload
            )
        scheduler, body = Scheduler(fleet, fleet.rng, self._networks), protocol.encode_request(self._upload)
        if (result := await self._send_request(scheduler, "upload", body, due_time)) is None:
            return
        self.has_upload, reply = False, result[1]
        if reply.status == 200:
            acknowledgment = protocol.read_acknowledgment(reply.body)
            if acknowledgment.upload_id != self._upload.upload_id:
                raise WrongAnswerError("the acknowledgment names another upload")
            fleet.count_event("upload")
            self._cursor = replace(self._cursor, receipts=(acknowledgment.receipt,))

    async def _send_request(
        self, scheduler: Scheduler, kind: str, body: bytes, due_time: float
    ) -> tuple[Attempt, Response] | None:
        """Return the final answer, or None once `scheduler` gives up."""
        fleet, tasks = self._fleet, {}
        self._pending_times.setdefault(kind, due_time)
        scheduler.request(RequestType.UPLOAD if kind == "upload" else RequestType.SYNC)
        try:
            while True:
                while attempt := scheduler.poll(has_ticket=False, has_slate=kind != "first_sync"):
                    tasks[asyncio.create_task(self._run_attempt(scheduler, attempt, kind, body))] = attempt
                for task in [task for task, attempt in tasks.items() if not scheduler.is_open(attempt)]:
                    del tasks[task]
                    task.cancel()
                if (timeout := scheduler.get_due_time() - fleet.get_monotonic_time()) == math.inf:
                    return None
                done, _ = await asyncio.wait(
                    tasks or [asyncio.Future()], timeout=timeout, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    if reply := task.result():
                        self.last_response_time = fleet.get_monotonic_time()
                        self._record_latency(kind, self.last_response_time)
                        return tasks[task], reply
        finally:
            for task in tasks:
                task.cancel()

    async def _run_attempt(
        self, scheduler: Scheduler, attempt: Attempt, kind: str, body: bytes
    ) -> Response | None:
        """Return a final answer, or report the failure to `scheduler`."""
        fleet, path = self._fleet, UPLOADS_PATH if kind == "upload" else SYNC_PATH
        request = Request(path=path, body=body, gateways=self._gateways.rotate(attempt.gateway_index))
        while True:
            fleet.count_event(f"{kind}_attempt")
            retry_after_seconds = None
            try:
                reply = await self._transport.send(request, lambda: scheduler.record_progress(attempt))
            except TransportError:
                fleet.count_event("connection_failure")
            else:
                if self._reconnects:
                    self._transport.close_idle_connection()
                if reply.status == 200:
                    return reply
                refusal = reply.parse_refusal()
                fleet.count_event(f"refusal_{refusal.code if refusal else reply.status}")
                if refusal and refusal.code is RefusalCode.STALE:  # It has crossed a feature space change.
                    return reply
                if refusal and refusal.code in PERMANENT_UPLOAD_REFUSALS:
                    raise WrongAnswerError(f"a valid {kind} was refused as {refusal.code}")
                if not refusal or refusal.code is not RefusalCode.RETRY_ELSEWHERE:
                    retry_after_seconds = refusal.retry_after_ms / 1000 if refusal else 0.0
            if not self._ignores_backoff:
                return scheduler.record_failure(attempt, retry_after_seconds)
            await asyncio.sleep(_IGNORED_BACKOFF_SECONDS)

    def _record_latency(self, kind: str, answer_time: float) -> None:
        due_time = self._pending_times.pop(kind)
        self._fleet.result.latencies[kind, int(due_time)].add(max(answer_time - due_time, 0))


def run_load(plan: LoadPlan) -> LoadResult:
    raise_open_file_limit()
    gc.set_threshold(
        10_000, 10**9, 10**9
    )  # A collection of old objects would add its pause to the latencies.
    return uvloop.run(Fleet(plan).run())
