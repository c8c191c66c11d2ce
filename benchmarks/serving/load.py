"""An open-loop load generator of protocol-only devices, which checks every response.

A device uses the SDK's transport, backoff and gateway list, but keeps no pool and does not rank or train, so
one core drives about 25,000. `splitrank simulate` runs whole devices and measures the feed as well.
"""

import asyncio
import gc
import math
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import msgspec
import uvloop

from benchmarks.serving.verification import WrongAnswerError, draw_token, verify_sync_response
from splitrank.device.clock import Clock
from splitrank.device.exchange import Request
from splitrank.device.gateways import GatewayList
from splitrank.device.retry import MAX_BACKGROUND_FAILURE_COUNT
from splitrank.device.schedule import MAX_SYNC_POSTPONEMENT_SECONDS, SYNC_JITTER_FRACTION, Schedule
from splitrank.device.transport import Transport, TransportError, create_tls_context
from splitrank.protocol.framing import ProtocolError, decode_frame, encode_frame
from splitrank.protocol.messages import (
    SYNC_PATH,
    UPLOAD_ID_SIZE,
    UPLOADS_PATH,
    GatewayAddress,
    OutcomeStatus,
    SyncRequest,
    SyncResponse,
    UploadKind,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.refusals import PERMANENT_UPLOAD_REFUSALS, Refusal, RefusalCode
from splitrank.runtime.resources import raise_open_file_limit
from splitrank.runtime.secrets import SecretFiles, load_token_keys
from splitrank.simulation.checker.histogram import Histogram
from splitrank.simulation.fleet.sockets import HarnessConnection, PooledConnection

MEAN_SESSION_SECONDS = 250.0  # With one upload a session: 12,000 uploads/s from 3 million devices.
EMPTY_CACHE_FRACTION = 0.1
_IGNORED_BACKOFF_SECONDS = 0.1
_MAX_BACKOFF_SECONDS = 16.0
_COMPLETION_SECONDS = 5.0
_MIN_INTERVAL_FRACTION = (1 - SYNC_JITTER_FRACTION) / (1 + SYNC_JITTER_FRACTION)


@dataclass(frozen=True, kw_only=True)
class LoadPlan:
    """One process's share of the load. Times are seconds after `start_time`, which is Unix time."""

    gateways: list[GatewayAddress]
    secrets_directory: Path
    item_count: int
    seed: int
    start_time: float
    end: float
    device_count: int  # Concurrent sessions, reached at `ramp_end`. An ended session is replaced at once.
    ramp_end: float
    gateway_weights: list[float] | None = None  # Default: equal.
    # The initial sessions are already in progress: they have uploaded, and with a `ramp_end` of 75 s they
    # sync at the steady rate from the start. Otherwise a ramp of 60 s offers four times the steady uploads.
    is_ramp_steady: bool = False
    is_pooled: bool = False  # Share connections between devices, as a load balancer does.
    sync_all_at: float = math.inf  # Every device asks at this moment.
    surge_rate: float = 0.0  # Additional sessions a second, of one sync each, between the next two times.
    surge_start: float = 0.0
    surge_end: float = 0.0
    ignore_backoff_fraction: float = 0.0


@dataclass
class LoadResult:
    # By kind (sync, first_sync, upload) and by the second in which the request was first due.
    latencies: defaultdict[tuple[str, int], Histogram] = field(default_factory=lambda: defaultdict(Histogram))
    # By event and by the second in which it happened.
    counts: Counter[tuple[str, int]] = field(default_factory=Counter)
    # When each device that held an earlier feature space received the next.
    adoption_times: list[float] = field(default_factory=list)
    generator_lag: Histogram = field(default_factory=Histogram)
    wrong_answers: Counter[str] = field(default_factory=Counter)

    def merge(self, other: "LoadResult") -> None:
        for key, histogram in other.latencies.items():
            self.latencies[key].merge(histogram)
        self.counts += other.counts
        self.adoption_times += other.adoption_times
        self.generator_lag.merge(other.generator_lag)
        self.wrong_answers += other.wrong_answers

    def get_latency_ms(self, kinds: tuple[str, ...], start: float, end: float, fraction: float) -> float:
        merged = Histogram()
        for (kind, second), histogram in self.latencies.items():
            if kind in kinds and start <= second < end:
                merged.merge(histogram)
        return round(1000 * (merged.get_quantile(fraction) or math.nan), 1)

    def get_rate(self, event: str, start: int, end: int) -> float:
        return sum(self.counts[event, second] for second in range(start, end)) / (end - start)


class _Fleet:
    def __init__(self, plan: LoadPlan) -> None:
        secret_files = SecretFiles(plan.secrets_directory)
        self.plan = plan
        self.result = LoadResult()
        self.rng = Random(plan.seed)
        self.clock = Clock()
        self.token_keys = load_token_keys(secret_files.token_keys)
        self.tls_context = create_tls_context(secret_files.ca_certificate)
        self.cached_response: SyncResponse | None = None  # What a returning device has from its last session.

    def get_time(self) -> float:
        return time.time() - self.plan.start_time

    def count_event(self, event: str, count: int = 1) -> None:
        self.result.counts[event, int(self.get_time())] += count

    async def sleep_until(self, due_time: float) -> None:
        await asyncio.sleep(due_time - self.get_time())
        self.result.generator_lag.add(max(self.get_time() - due_time, 0))

    async def run_sessions(self, due_time: float) -> None:
        has_upload = not self.plan.is_ramp_steady
        while due_time < self.plan.end:
            session_end = min(due_time + self.rng.expovariate(1 / MEAN_SESSION_SECONDS), self.plan.end)
            await self.sleep_until(due_time)
            await _Session(self).run(due_time, session_end, has_upload=has_upload)
            due_time, has_upload = max(session_end, self.get_time()), True

    async def run_surge(self, group: asyncio.TaskGroup) -> None:
        due_time = self.plan.surge_start
        while (due_time := due_time + self.rng.expovariate(self.plan.surge_rate)) < self.plan.surge_end:
            if due_time > self.get_time():
                await self.sleep_until(due_time)
            group.create_task(_Session(self).run(due_time, due_time, has_upload=False))

    async def run(self) -> LoadResult:
        plan = self.plan
        try:
            async with (
                asyncio.timeout(plan.end + _COMPLETION_SECONDS - self.get_time()),
                asyncio.TaskGroup() as group,
            ):
                for _ in range(plan.device_count):
                    fraction = self.rng.uniform(_MIN_INTERVAL_FRACTION, 1) if plan.is_ramp_steady else 1
                    group.create_task(self.run_sessions(self.rng.uniform(0, fraction * plan.ramp_end)))
                if plan.surge_rate:
                    group.create_task(self.run_surge(group))
        except TimeoutError:
            pass  # Requests that are still pending have been recorded with infinite latency.
        return self.result


class _Session:
    def __init__(self, fleet: _Fleet) -> None:
        self._fleet = fleet
        self._token = draw_token(fleet.token_keys, fleet.rng, fleet.plan.item_count)
        connection_type = PooledConnection if fleet.plan.is_pooled else HarnessConnection
        self._transport = Transport(fleet.tls_context, create_connection=connection_type)
        self._gateways = GatewayList(fleet.plan.gateways, fleet.rng)
        self._schedule = Schedule(fleet.clock, fleet.rng)
        self._upload_schedule = Schedule(fleet.clock, fleet.rng)
        self._ignores_backoff = fleet.rng.random() < fleet.plan.ignore_backoff_fraction
        self._response = None if fleet.rng.random() < EMPTY_CACHE_FRACTION else fleet.cached_response
        self._slate_counter = fleet.rng.randrange(1, 100) if self._response else 0
        self._receipts: tuple[bytes, ...] = ()
        if self._response:
            listed = [each for each in fleet.plan.gateways if each in self._response.gateways]
            if len(listed) == len(self._response.gateways) < 4:  # The list is complete, so it applies to all.
                self._gateways.set_listed(fleet.rng.sample(listed, len(listed)))
            elif fleet.plan.gateway_weights:  # A returning device starts at the first gateway that it saved.
                self._gateways.set_listed(fleet.rng.choices(fleet.plan.gateways, fleet.plan.gateway_weights))

    async def run(self, due_time: float, session_end: float, *, has_upload: bool) -> None:
        fleet = self._fleet
        try:
            await self._sync(due_time, is_session_start=True)
            if has_upload:
                await self._upload()
            while True:
                now = fleet.get_time()
                due_time = now + self._schedule.due_time - fleet.clock.get_monotonic_time()
                if now < fleet.plan.sync_all_at:
                    due_time = min(due_time, fleet.plan.sync_all_at)
                if due_time >= session_end:
                    await asyncio.sleep(session_end - now)
                    return
                await fleet.sleep_until(due_time)
                await self._sync(due_time, is_session_start=False)
                if self._upload_schedule.failure_count:
                    await self._upload()
        except (WrongAnswerError, ProtocolError) as error:
            fleet.result.wrong_answers[str(error)] += 1
        finally:
            self._transport.close_idle_connection()

    async def _sync(self, due_time: float, *, is_session_start: bool) -> None:
        fleet, previous = self._fleet, self._response
        request = SyncRequest(
            token=self._token,
            model_version=previous.model_version if previous else 0,
            feature_space=previous.feature_space if previous else b"",
            catalog_revision=previous.catalog_revision if previous else 0,
            slate_counter=self._slate_counter,
            receipts=self._receipts,
        )
        kind = "sync" if previous else "first_sync"
        body, gateway = await self._send_until_answered(kind, SYNC_PATH, request, due_time, self._schedule)
        response = verify_sync_response(request, body)
        fleet.count_event("slate" if response.group_scores else "changes_only")
        fleet.count_event("bytes", len(body))
        if response.feature_space != request.feature_space and not is_session_start:
            fleet.result.adoption_times.append(fleet.get_time())
        for outcome in response.outcomes:
            if outcome.status is not OutcomeStatus.PENDING:
                fleet.count_event(f"outcome_{outcome.status.name.lower()}")
                self._receipts = ()
        self._slate_counter += bool(response.group_scores)
        self._gateways.set_listed(response.gateways, gateway)
        self._schedule.record_success(response.next_sync_ms / 1000)
        self._response = msgspec.structs.replace(response, model=None, display_dictionary=b"")
        if fleet.cached_response is None or fleet.rng.random() < 0.001:
            fleet.cached_response = self._response

    async def _upload(self) -> None:
        """Send a valid codeword index. The server's work does not depend on which one."""
        assert self._response
        fleet = self._fleet
        upload_id, payload = fleet.rng.randbytes(UPLOAD_ID_SIZE), bytes([fleet.rng.randrange(8)])
        request = UploadRequest(
            self._token, upload_id, self._response.model_version, UploadKind.DELTA, payload
        )
        schedule = self._upload_schedule
        body, _ = await self._send_until_answered("upload", UPLOADS_PATH, request, fleet.get_time(), schedule)
        if not body:
            return
        schedule.record_success(None)
        response = decode_frame(body, UploadResponse)
        if response.upload_id != upload_id:
            raise WrongAnswerError("the acknowledgment names another upload")
        fleet.count_event("upload")
        self._receipts = (response.receipt,)

    async def _send_until_answered(
        self, kind: str, path: str, message: msgspec.Struct, due_time: float, schedule: Schedule
    ) -> tuple[bytes, GatewayAddress]:
        fleet, latency = self._fleet, math.inf
        try:
            while True:
                request = Request(
                    path=path,
                    body=encode_frame(message),
                    gateways=self._gateways.ordered,
                    is_first_slate=kind == "first_sync",
                    due_time=due_time,
                    failure_count=schedule.failure_count,
                    is_after_backoff=schedule.is_after_backoff,
                )
                fleet.count_event(f"{kind}_attempt")
                is_overload = False
                try:
                    status, body, gateway = await self._transport.send(request)
                except TransportError as error:
                    fleet.count_event("connection_failure")
                    is_overload = error.is_overload
                    retry_after_seconds = 0.0 if is_overload else None
                else:
                    if status == 200:
                        latency = fleet.get_time() - due_time
                        return body, gateway
                    refusal = msgspec.json.decode(body, type=Refusal)
                    fleet.count_event(f"refusal_{refusal.code}")
                    if refusal.code is RefusalCode.STALE:  # The upload crossed a feature space change.
                        schedule.record_success(None)
                        latency = fleet.get_time() - due_time
                        return b"", gateway
                    if refusal.code in PERMANENT_UPLOAD_REFUSALS:
                        raise WrongAnswerError(f"a valid {kind} was refused as {refusal.code}")
                    is_elsewhere = refusal.code is RefusalCode.RETRY_ELSEWHERE
                    retry_after_seconds = None if is_elsewhere else refusal.retry_after_ms / 1000
                if kind != "upload":
                    self._gateways.demote(request.gateways[0])
                schedule.record_failure(
                    max_backoff_seconds=_MAX_BACKOFF_SECONDS, retry_after_seconds=retry_after_seconds
                )
                is_exhausted = schedule.failure_count >= MAX_BACKGROUND_FAILURE_COUNT
                if kind == "upload" and (is_overload or is_exhausted):
                    return b"", request.gateways[0]  # As in the SDK, the next attempt follows the next sync.
                if is_overload and kind == "sync":
                    schedule.postpone_request(MAX_SYNC_POSTPONEMENT_SECONDS)
                backoff_seconds = schedule.due_time - fleet.clock.get_monotonic_time()
                await asyncio.sleep(_IGNORED_BACKOFF_SECONDS if self._ignores_backoff else backoff_seconds)
        finally:
            fleet.result.latencies[kind, int(due_time)].add(latency)


def run_load(plan: LoadPlan) -> LoadResult:
    raise_open_file_limit()
    gc.set_threshold(10_000, 10, 10**9)  # A full collection would add its pause to the latencies.
    return uvloop.run(_Fleet(plan).run())
