"""The HTTP transport: keep-alive, TLS and hedging. One instance serves one device.

A request fails after 10 s. It moves to the background port once its connect is 0.8 s late or its handshake
1.5 s, and fails once a connect to that port is 2.8 s late. A gateway counts as overloaded if it closes a
connection during the TLS handshake, leaves both a connect and a handshake of one request unanswered, or
answers a sync's connect on neither port. Every other retry then allows only 0.8 s, and so sends one SYN.

The background port serves connections in order. So with that evidence, or with two late handshakes there, a
request stays in the queue for 70 to 90 s instead of retrying, and tries one more gateway every 30 s.
Until two gateways have shown overload, it does so within seconds. See journal/overload.md.

If a connect, handshake or sync response is 40 ms later than 1.2 round trips, the transport hedges: it also
tries the next gateway, and continues only the attempt that is furthest along. The second TCP connect may
start up to a round trip earlier, by at most 80% of that allowance. An acknowledgment gets 0.9 s more. A step
gets 1.5 s more (0.4 s for a first slate) if the hedge budget is spent or the request was already hedged, and
a retry after backoff always gets those 1.5 s. At most 3 attempts are open at a time.

The hedge budget starts at 2 hedges, holds up to 3, and gains 0.1 with each sync. A hedge is free if it only
connects, or if it succeeds first. After a request that was on time, the budget may be overdrawn by 2.
See journal/hedging.md.
"""

import asyncio
import random
import ssl
from collections.abc import Callable
from dataclasses import dataclass, replace
from enum import IntEnum
from functools import cache
from http import HTTPStatus
from pathlib import Path

from splitrank.device.connection import Connection, format_request
from splitrank.device.exchange import Request, Response
from splitrank.device.gateways import Endpoint, parse_endpoint
from splitrank.errors import SplitRankError
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, GatewayAddress

_MAX_ATTEMPT_COUNT = 3
_INITIAL_HEDGE_CREDIT = 2.0
_MAX_HEDGE_CREDIT = 3.0
_ROUND_TRIP_FACTOR = 1.2
# With equal timeouts, a long queue would serve only the connections that are about to be abandoned.
_MIN_QUEUE_TIMEOUT_FRACTION = 7 / 9
_SYN_RETRANSMISSION_SECONDS = 0.99
_MAX_CONNECT_LEAD_FRACTION = 0.8  # Of the time by which a step may exceed the round trip.


class TransportError(SplitRankError):
    """No gateway answered. The request may or may not have been processed."""

    def __init__(self, message: str, *, is_overload: bool = False) -> None:
        super().__init__(message)
        self.is_overload = is_overload  # A gateway's admission control refused the connection before TLS.


@dataclass(frozen=True, slots=True, kw_only=True)
class TransportConfig:
    """All durations are wall seconds."""

    timeout_seconds: float = 10.0
    hedge_margin_seconds: float = 0.04  # How much later than the round trip a step may complete.
    acknowledgment_seconds: float = 0.9  # How much longer an upload may take, for batching and replication.
    slow_hedge_seconds: float = 1.5  # The further wait where hedging at once is not allowed.
    first_slate_hedge_seconds: float = 0.4  # The same, for a device with an empty feed.
    main_connect_seconds: float = 0.8  # The same, for a connect. It ends before the SYN is retransmitted.
    background_connect_seconds: float = 2.8  # The same, for a connect to the background port.
    queue_hedge_seconds: float = 30.0  # The same, for a handshake in the queue of an overloaded gateway.
    queue_timeout_seconds: float = 90.0  # Replaces `timeout_seconds` in that queue.


class _Stage(IntEnum):
    CONNECTING = 0
    HANDSHAKING = 1
    SENT = 2


@dataclass(slots=True, kw_only=True, eq=False)
class _Attempt:
    gateway: GatewayAddress
    connection: Connection
    stage: _Stage
    start_time: float

    def is_waiting_in(self, stage: _Stage) -> bool:
        return self.stage is stage and not (stage is _Stage.SENT and self.connection.has_response_started)


@cache
def create_tls_context(ca_certificate: Path | str | None = None) -> ssl.SSLContext:
    """Return the shared context that trusts the file `ca_certificate`, or by default the system's roots."""
    context = ssl.create_default_context(cafile=ca_certificate)
    # Every gateway and load balancer accepts this group. A default that they refuse costs a round trip.
    context.set_ecdh_curve("prime256v1")
    return context


class Transport:
    """Sends a request to the first gateway, and to the next one too if a step of the first is late.

    Only the attempt that is furthest along continues, so a second connect rarely leads to a second request.
    Lateness may also mean overload. So a request is hedged at once only within a small budget, and if
    it is not a retry after backoff: once for the connect and once for the rest. See journal/hedging.md.
    """

    def __init__(
        self,
        tls_context: ssl.SSLContext | None = None,
        *,
        config: TransportConfig = TransportConfig(),
        create_connection: Callable[[Endpoint], Connection] = Connection,
    ) -> None:
        self.config = config
        self.round_trip_seconds = 0.0  # Smoothed duration of TCP connects; 0 before the first.
        self.hedge_credit = _INITIAL_HEDGE_CREDIT  # A hedge that repeats a gateway's work costs 1.
        self.was_on_time = False  # Then credit may be overdrawn, so that old stalls prevent no failover.
        self.was_refused = False  # The last request ended as an overload.
        self._tls_context = tls_context
        self._create_connection = create_connection
        self._idle: tuple[str, Connection] | None = None

    async def send(self, request: Request) -> Response:
        race = _Race(self, request)
        try:
            response = await race.result
            self.was_refused = False
            return response
        except TransportError as error:
            self.was_refused = error.is_overload
            raise
        finally:
            race.cancel()
            self.was_on_time = not race.was_late
            self.update_hedge_credit(request, has_repeated_work=race.has_repeated_work)

    def update_hedge_credit(self, request: Request, *, has_repeated_work: bool) -> None:
        earned_credit = request.retry_settings.hedge_budget_fraction if request.path == SYNC_PATH else 0
        self.hedge_credit = min(self.hedge_credit - has_repeated_work + earned_credit, _MAX_HEDGE_CREDIT)

    def is_hedging_allowed(self) -> bool:
        return self.hedge_credit >= (-1 if self.was_on_time else 1)

    def close_idle_connection(self) -> None:
        if self._idle is not None:
            self._idle[1].close()
            self._idle = None

    def acquire_connection(self, request: Request, gateway: GatewayAddress) -> Connection:
        """Return the idle connection if it leads to any port of `gateway`, or one not yet connected."""
        idle, self._idle = self._idle, None
        if idle is not None:
            if idle[0] == gateway.url and idle[1].is_open:
                return idle[1]
            idle[1].close()
        return self._create_connection(parse_endpoint(request.get_url(gateway)))

    async def run_attempt(
        self, request: Request, attempt: _Attempt, enter_stage: Callable[[_Attempt, _Stage], None]
    ) -> Response:
        connection, gateway_url = attempt.connection, attempt.gateway.url
        if attempt.stage is _Stage.CONNECTING:
            start_time = asyncio.get_running_loop().time()
            await connection.connect()
            sample_seconds = asyncio.get_running_loop().time() - start_time
            # A retransmitted SYN gives a sample of a second or more, so the estimate rises slowly.
            limit_seconds = 1.5 * self.round_trip_seconds + self.config.hedge_margin_seconds
            self.round_trip_seconds = (
                (self.round_trip_seconds + min(sample_seconds, limit_seconds)) / 2
                if self.round_trip_seconds
                else sample_seconds
            )
            if connection.endpoint.is_tls:
                enter_stage(attempt, _Stage.HANDSHAKING)
                await connection.start_tls(self._tls_context or create_tls_context())
        enter_stage(attempt, _Stage.SENT)
        response = await connection.exchange(format_request(connection.endpoint, request.path, request.body))
        if connection.is_open:
            self.close_idle_connection()
            self._idle = (gateway_url, connection)
        return Response(response.status, response.body, attempt.gateway)


class _Race:
    """The attempts of one request. An attempt that completes a step cancels those that are behind it."""

    def __init__(self, transport: Transport, request: Request) -> None:
        self._transport = transport
        self._request = request
        self._loop = asyncio.get_running_loop()
        self._tasks: dict[_Attempt, asyncio.Task[None]] = {}
        self._attempt_count = 0
        self._timer: asyncio.TimerHandle | None = None
        self._is_connect_hedged = False
        self._was_reset = False  # A gateway closed a connection during the handshake.
        self._was_syn_lost = False
        self._silent_gateways: tuple[GatewayAddress, ...] = ()  # One entry for each unanswered connect.
        self._is_queued = False  # A handshake waits on the background port of an overloaded gateway.
        self._is_hedged = False  # A handshake or response was hedged at once.
        self.was_late = False
        self.has_repeated_work = False  # Such a hedge got beyond its connect, and did not succeed first.
        self.result: asyncio.Future[Response] = self._loop.create_future()
        self._deadline = self._start_timeout(transport.config.timeout_seconds)
        self._start_attempt()

    def cancel(self) -> None:
        self._deadline.cancel()
        self._cancel_attempts()

    def _start_timeout(self, seconds: float) -> asyncio.TimerHandle:
        return self._loop.call_later(seconds, self._abandon_request, f"no response within {seconds:.3g} s")

    def _set_queued(self, is_queued: bool) -> None:
        if is_queued != self._is_queued:
            config, self._is_queued = self._transport.config, is_queued
            self._deadline.cancel()
            queue_seconds = config.queue_timeout_seconds * random.uniform(_MIN_QUEUE_TIMEOUT_FRACTION, 1)
            self._deadline = self._start_timeout(queue_seconds if is_queued else config.timeout_seconds)

    def _cancel_attempts(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        for attempt in list(self._tasks):
            self._cancel_attempt(attempt)

    def _has_seen_overload(self) -> bool:
        """Return whether a gateway reset a handshake, or acts as if its accept queue overflows.

        Such a queue drops some SYNs, and leaves the connections that it admits unanswered. A dead machine or
        network admits none, and a paused process drops none.
        """
        stages = {attempt.stage for attempt in self._tasks}
        was_syn_lost = self._was_syn_lost or _Stage.CONNECTING in stages
        return self._was_reset or (was_syn_lost and max(stages, default=None) is _Stage.HANDSHAKING)

    def _cancel_attempt(self, attempt: _Attempt) -> None:
        self._tasks.pop(attempt).cancel()
        attempt.connection.close()

    def _has_untried_gateway(self) -> bool:
        return self._attempt_count < min(_MAX_ATTEMPT_COUNT, len(self._request.gateways))

    def _start_attempt(self) -> None:
        gateways = self._request.gateways
        if self._is_queued and len(queued := {attempt.gateway for attempt in self._tasks}) < len({*gateways}):
            while gateways[self._attempt_count % len(gateways)] in queued:
                self._attempt_count += 1
        gateway = gateways[self._attempt_count % len(gateways)]
        self._attempt_count += 1
        connection = self._transport.acquire_connection(self._request, gateway)
        stage = _Stage.SENT if connection.is_open else _Stage.CONNECTING
        attempt = _Attempt(gateway=gateway, connection=connection, stage=stage, start_time=self._loop.time())
        self._tasks[attempt] = self._loop.create_task(self._run_attempt(attempt))
        self._restart_timer(attempt)

    def _enter_stage(self, attempt: _Attempt, stage: _Stage) -> None:
        if attempt.stage is _Stage.CONNECTING:
            self._was_syn_lost |= self._loop.time() - attempt.start_time > _SYN_RETRANSMISSION_SECONDS
            self.has_repeated_work = self._is_hedged
        if stage is _Stage.SENT:
            self._set_queued(False)
        attempt.stage = stage
        for other in [other for other in self._tasks if other.stage < stage]:
            self._cancel_attempt(other)
        self._restart_timer(attempt)

    def _restart_timer(self, attempt: _Attempt) -> None:
        if self._timer is not None:
            self._timer.cancel()
        config, round_trip_seconds = self._transport.config, self._transport.round_trip_seconds
        margin_seconds = self._request.retry_settings.hedge_delay_seconds or config.hedge_margin_seconds
        delay_seconds = _ROUND_TRIP_FACTOR * round_trip_seconds + margin_seconds
        # A hedge spends its first round trip on a TCP connect, which costs a gateway little. So it can start
        # that much before the step is late, and still cause no handshake if the step is on time.
        lead_seconds = min(
            round_trip_seconds, _MAX_CONNECT_LEAD_FRACTION * (delay_seconds - round_trip_seconds)
        )
        if attempt.stage is _Stage.SENT and self._request.path == UPLOADS_PATH:
            delay_seconds += config.acknowledgment_seconds
        self._timer = self._loop.call_later(delay_seconds - lead_seconds, self._hedge_step, attempt)

    def _hedge_step(self, attempt: _Attempt) -> None:
        if not attempt.is_waiting_in(attempt.stage):
            return
        self.was_late = True
        request, config = self._request, self._transport.config
        is_connecting = attempt.stage is _Stage.CONNECTING
        can_hedge = (
            self._has_untried_gateway() and not self._is_connect_hedged
            if is_connecting
            else not self._is_hedged
        )
        is_before_request = not (request.is_first_slate or self._count_attempts(_Stage.SENT))
        is_background = is_before_request and request.is_background
        if is_background and self._is_in_queue():
            self._set_queued(True)
            self._cancel_silent_connects()
            self._timer = self._loop.call_later(self._get_queue_hedge_delay(), self._hedge_slowly)
        elif can_hedge and self._transport.is_hedging_allowed() and not request.is_after_backoff:
            self._is_connect_hedged |= is_connecting
            self._is_hedged |= not is_connecting
            self._start_attempt()
        elif is_background and is_connecting:
            # A full background port drops SYNs, and backing off sends fewer than the kernel's retries.
            message = "no gateway accepted a connection on its background port"
            is_overload = request.path == SYNC_PATH and (self._was_syn_lost or self._transport.was_refused)
            is_probe = is_overload and request.failure_count % 2  # The other retries suit a slow network.
            delay_seconds = config.main_connect_seconds if is_probe else config.background_connect_seconds
            self._timer = self._loop.call_later(delay_seconds, self._abandon_request, message, is_overload)
        else:
            delay_seconds = config.slow_hedge_seconds
            if request.is_first_slate and not request.is_after_backoff:
                delay_seconds = config.first_slate_hedge_seconds
            elif is_before_request and not self._count_attempts(_Stage.HANDSHAKING):
                delay_seconds = min(delay_seconds, config.main_connect_seconds)
            self._timer = self._loop.call_later(delay_seconds, self._hedge_slowly)

    def _count_attempts(self, stage: _Stage) -> int:
        return sum(attempt.stage is stage for attempt in self._tasks)

    def _is_in_queue(self) -> bool:
        """Return whether a late handshake is due to overload. One alone may be due to a paused gateway."""
        handshake_count = self._count_attempts(_Stage.HANDSHAKING)
        was_refused = self._transport.was_refused or self._has_seen_overload()
        return handshake_count >= (1 if was_refused else 2)

    def _cancel_silent_connects(self) -> None:
        for attempt in [attempt for attempt in self._tasks if attempt.stage is _Stage.CONNECTING]:
            self._was_syn_lost = True
            self._silent_gateways += (attempt.gateway,)
            self._cancel_attempt(attempt)

    def _get_queue_hedge_delay(self) -> float:
        """A paused gateway queues connections too, so a long wait needs evidence from two gateways."""
        config, queued = self._transport.config, {attempt.gateway for attempt in self._tasks}
        if max(len(queued), len({*self._silent_gateways} - queued)) >= min(len(self._request.gateways), 2):
            return config.queue_hedge_seconds
        return min(config.slow_hedge_seconds * max(len(self._silent_gateways), 1), config.queue_hedge_seconds)

    def _abandon_request(self, message: str, is_overload: bool = False) -> None:
        is_overload = is_overload or self._is_queued or self._has_seen_overload()
        if not self.result.done():
            self.result.set_exception(TransportError(message, is_overload=is_overload))

    def _hedge_slowly(self) -> None:
        """At the limit of open attempts, a silent connect gives way; a sent request may yet be answered."""
        if not (
            self._request.is_first_slate or self._request.is_background or self._count_attempts(_Stage.SENT)
        ):
            # The main port may be dropping packets, whose retransmissions would prolong its overload.
            self._cancel_silent_connects()
            self._cancel_attempts()
            self._request = replace(self._request, is_background=True)
        connecting = [attempt for attempt in self._tasks if attempt.stage is _Stage.CONNECTING]
        if len(self._tasks) >= _MAX_ATTEMPT_COUNT and connecting:
            self._cancel_attempt(connecting[0])
        if len(self._tasks) < _MAX_ATTEMPT_COUNT:
            self._start_attempt()

    async def _run_attempt(self, attempt: _Attempt) -> None:
        try:
            response = await self._transport.run_attempt(self._request, attempt, self._enter_stage)
        except Exception as error:
            del self._tasks[attempt]
            attempt.connection.close()
            self._handle_error(attempt, error)
        else:
            is_newest = attempt is next(reversed(self._tasks))
            del self._tasks[attempt]
            if response.status == HTTPStatus.BAD_GATEWAY and self._count_attempts(_Stage.SENT):
                # A proxy refuses its excess at once, while a gateway may be working on the other attempt.
                self._restart_timer(next(reversed(self._tasks)))
            elif not self.result.done():
                self.has_repeated_work &= not (is_newest and response.status == HTTPStatus.OK)
                self.result.set_result(response)

    def _handle_error(self, attempt: _Attempt, error: Exception) -> None:
        if self.result.done():
            return
        if attempt.stage is _Stage.HANDSHAKING and isinstance(error, ConnectionError):
            self._was_reset = True
            for other in [other for other in self._tasks if other.gateway == attempt.gateway]:
                if other.stage < _Stage.SENT:
                    self._cancel_attempt(other)
        if not isinstance(error, OSError | UnicodeError):  # UnicodeError: an invalid host name.
            self.result.set_exception(error)
        elif attempt.stage is _Stage.CONNECTING and self._has_untried_gateway():
            self._start_attempt()
        elif not self._tasks:
            message = f"{attempt.connection.endpoint.authority}: {error!r}"
            self.result.set_exception(TransportError(message, is_overload=self._was_reset))
