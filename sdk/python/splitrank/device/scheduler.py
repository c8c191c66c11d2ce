"""When, where and over which transport a device sends each request. It performs no I/O and reads no body.

These rules extend "Timing" in docs/contributor/protocol.md. The `schedules` conformance vectors hold every
client to them. No input depends on behaviour. journal/request-scheduler.md has the measurements.

Each type of request has one state, and is tried in rounds of at most three attempts, except in a failover:

    IDLE      -> WAITING    `request`, or `start_session` for a sync
    WAITING   -> SENT       `poll` at the due time returns a round's first attempt
    SENT      -> SENT       `poll` after a late or failed attempt returns an early retry or a probe
    SENT      -> RECEIVING  `record_progress`
    RECEIVING -> RECEIVING  `poll` returns the same attempt again, to ask for its missing datagrams
    SENT or RECEIVING -> WAITING or IDLE  a success, the failure of every attempt, or the round's deadline

Gateways are tried in the response's order, with one of the app's own as the third. `http` entries are ignored
if the app's are `https`. A gateway whose `catalog_age_seconds` exceeds 30 comes last for the next 16 syncs,
across sessions and restarts. A device stays with the gateway that answered, unless it `is_draining`, leaves
the list, or the list has a new first entry. If the only other gateway has drained or left the list, the first
one is tried twice.

Each round uses the next gateway. Rounds start at least 1, 3, 9, 27 and then 30 s apart, times a factor from a
third to 1, and respect `retry_after_ms`. For an upload, the gaps grow by half, up to 10 s. A round times out
when the next is due, but a datagram gets at least 1 s and HTTPS 3 s. An attempt is late after 1.5 round trips
(3 over HTTPS) and 40 ms. It stays open, and two more may join it:

- An early retry at the next gateway, if a request's first attempt fails or a sync's is late. Until a sync is
  then answered on time, a late datagram is not retried, and HTTPS a second later. A late sync's retry has
  `kind` 1, unless the device has no slate. An upload is retried 0.2 s after a sync would be late, if this run
  of the app has had no sync in 90 s and none is failing, because its list may then name a lost gateway.
- A probe over HTTPS at the same gateway, if a datagram is late. A sync probes after each 5 to 60 s of
  silence, or four times that at a session's start.

An overloaded gateway defers a sync or resets its connection, but a saturated one is silent. So a session's
first sync has a retry budget of six attempts, if the device has a slate. Its silent datagrams stay open. The
fifth attempt follows the fourth by 9 to 13 s, and is probed if it is late. The sixth follows 18 to 26 s
later. The sync then waits 30 to 90 s before each round, and accepts a late response in the first 9 s of that.
The upper bound doubles up to 240 s. Its second probe takes eight times as long as usual, and so does each one
once it was deferred or shed. Meanwhile an upload gets only one round. If the session ends, the wait lasts
only 30 s, and after four silent attempts the network's UDP status becomes unknown. journal/overload-signal.md
has the measurements. Evidence changes the budget:

- A response, a datagram's socket error, or a connection that fails within 0.9 s shows an ordinary fault. The
  budget becomes eight attempts. After a `retry_after_ms` above 2 s it is one.
- A connection that fails after 0.9 to 9 s was shed by a gateway, which spends the budget. The upper bound is
  then 240 s at once, but 90 s for a second wait after the retry URL, which may be blocked. A device without a
  slate loses its shorter backoff of at most 4 s after five rounds.

A sync that was deferred or shed skips the third gateway once, because the app's URL may lead to one node. In
mid-session, a sync of `kind` 1 is deferred by at most 5 s, because a later round has a higher one.

After a `retry_after_ms` of up to 2 s in its first eight rounds, a session's sync has the initial backoff for
three more. A scrolling device keeps its `kind` for three rounds, and subtracts the delay of a sync from its
next interval, so that an outage does not synchronize the devices.

A sync that an isolated gateway refuses starts a failover. Its rounds follow without backoff and count as one
failure. After the first round, the next untried gateway joins a late attempt, so silent ones share a timeout.
It is complete once each gateway and each store node that the refusal names has been tried, in at least three
attempts, or seven behind a load balancer. An isolated gateway then answers. Backoff resumes twelve attempts
later.

From an hour after its installation, a device sends one upload a day to the gateway's `retry_url`, until one
succeeds there. Without uploads, it sends a sync in mid-session. Once that URL is verified, syncs and uploads
over HTTPS use it from their second round on. The exceptions are each 16th round, the retry budget's fourth
attempt, the rounds after each second wait, a round after an attempt there failed before it was late, and all
rounds but the fourth and fifth if the device scrolls or has no slate. After such a wait, an attempt there
gets 1.5 s. A device that has used it and then succeeds at the main URL over HTTPS, or ends the session
unanswered, must verify it again. That URL always answers probes, so such an answer only makes the network's
UDP status unknown.

If no datagram was answered on this network in two days or since a retry's socket error, a session's first
probe is sent without that wait, also for an upload. So is its second, if the first timed out. A sync with a
retry budget sends none in its first two rounds, because a surge's deferral may be late. If a sync's probe
succeeds, the device uses HTTPS on that network for 5 minutes, and eight times as long after each repetition,
up to a day. After `invalid_token` it waits a minute, and only the first new token shortens that.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum, StrEnum
from random import Random

from splitrank.device.clock import Clock
from splitrank.device.networks import NetworkHistory, UdpStatus
from splitrank.protocol.datagrams import RequestKind
from splitrank.protocol.messages import Failover, RetryParameters

SYNC_JITTER_FRACTION = 0.25
MAX_BACKGROUND_ROUND_COUNT = 6  # After this many failed rounds, a `request` is withdrawn.
MAX_UPLOAD_ROUND_COUNT = 10  # Instead, because an upload's rounds are closer.
_MAX_RETRANSMISSION_COUNT = 3
_OVERDUE_ROUND_COUNT = 5  # A scrolling device then regains its priority, so that it gets removals.
_MAIN_URL_ROUND_INTERVAL = 16  # A sync's rounds that avoid the retry URL, in case that has become blocked.
_PRIORITY_ROUND_COUNT = 3  # A scrolling device keeps its priority in these first rounds.
_MAX_RESTART_ROUND_COUNT = 8  # In later rounds, no refusal restarts the backoff.
_RESTARTED_ROUND_COUNT = 3  # That many rounds after a brief refusal have the initial backoff.
_INITIAL_BUDGET_COUNT = 6
_REFILLED_BUDGET_COUNT = 8
_APP_URL_INDEX = 2  # In the device's ordered list.
_FREE_PROBE_COUNT = 2
_PROBELESS_ROUND_COUNT = 2  # Of a sync with a retry budget.
_MIN_FAILOVER_ATTEMPT_COUNT = 3  # One URL may lead to several nodes.
_EXTRA_FAILOVER_ATTEMPT_COUNT = 12
_BACKOFF_FACTOR = 3
_UPLOAD_BACKOFF_FACTOR = 1.5  # With a third of the longest backoff, so an ended outage costs seconds.
_OPENING_PROBE_FACTOR = 4
_BACKLOG_PROBE_FACTOR = 32  # A surge's backlog would otherwise cause a second overload.

# Device seconds.
_MAX_SYNC_INTERVAL_SECONDS = 3600.0
_TOKEN_RETRY_SECONDS = 60.0
_MIN_BUDGET_WAIT_SECONDS = 30.0
_FIRST_BUDGET_WAIT_SECONDS = 90.0
_MAX_BUDGET_WAIT_SECONDS = 240.0
_MIN_INTERVAL_FRACTION = 0.25  # Of the interval that follows a delayed sync.

# Wall seconds.
QUIET_PERIOD_SECONDS = 0.25  # Exceeds the duration of training or installing, so no send time reveals that.
_MAX_FIRST_SLATE_BACKOFF_SECONDS = 4.0
_MIN_RETRY_AFTER_SECONDS = 0.25
_MAX_RETRY_AFTER_SECONDS = 3600.0
_DATAGRAM_TIMEOUT_SECONDS = 1.0
_HTTPS_TIMEOUT_SECONDS = 3.0  # Times the number of the round, up to 10. Three of an upload count as one.
_RETRY_URL_TIMEOUT_SECONDS = 1.5  # After a wait of the retry budget. TCP repeats a dropped SYN until then.
_STALL_TIMEOUT_SECONDS = 10.0
_GRACE_SECONDS = 9.0  # A gateway holds a sync for up to 5 s while it renews its lease, and may also stall.
_MAX_BRIEF_REFUSAL_SECONDS = 2.0
_MIN_SHED_SECONDS = 0.9  # A gateway holds a connection for 1 s before it sheds it.
_MAX_SHED_SECONDS = 9.0  # A later failure is the platform's connect timeout, which only shows silence.
_ACKNOWLEDGMENT_SECONDS = 1.0  # How much longer an upload may take, for batching and replication.
_MAX_LIST_AGE_SECONDS = 90.0  # Exceeds the default interval between two syncs.
_FULL_BATCH_SECONDS = 0.2  # An acknowledgment's delay in a burst, whose uploads must not be sent twice.
_PROBE_INTERVAL_SECONDS = 5.0, 60.0
_MAX_SCROLLING_DEFERRAL_SECONDS = 5.0
_LATE_BACKOFF_SECONDS = 9.0, 13.0  # Before the retry budget's last attempt but one. The last has twice that.


class RequestType(IntEnum):
    SYNC = 0
    UPLOAD = 1
    PACK = 2


class State(StrEnum):
    IDLE = "idle"
    WAITING = "waiting"
    SENT = "sent"
    RECEIVING = "receiving"


class Route(StrEnum):
    DATAGRAM = "datagram"
    HTTPS = "https"
    PROBE = "probe"  # HTTPS to the gateway that has just left a datagram unanswered.


@dataclass(slots=True, kw_only=True, eq=False)
class Attempt:
    request_type: RequestType
    route: Route
    kind: RequestKind
    gateway_index: int  # In the device's ordered list, modulo its length.
    failure_count: int  # Earlier rounds of this request.
    index: int  # In its round.
    due_time: float
    start_time: float
    failover: Failover = Failover.NONE
    uses_retry_url: bool = False  # In a request's first attempt, it is a check of that URL.
    has_old_list: bool = False  # Only in the first attempt of an upload.
    is_late: bool = False
    has_part: bool = False  # Of its response, as opposed to a request to validate the address.
    is_timely: bool | None = None  # None until its response starts.
    retransmission_count: int = 0
    timeout_count: int = 0  # Retransmissions that no response prompted. Each doubles the next timeout.
    must_retransmit: bool = False
    has_timed_out: bool = False

    @property
    def is_first(self) -> bool:
        return not (self.failure_count or self.index)


@dataclass(slots=True)
class _RetryBudget:
    """The evidence from a request's failures. It is replaced whenever `failure_count` returns to 0."""

    attempt_count: int = _INITIAL_BUDGET_COUNT  # That remain before a long wait.
    wait_count: int = 0  # Of long waits so far.
    backoff_offset: int = 0  # The `failure_count` from which the backoff grows.
    was_shed: bool = False
    was_deferred: bool = False
    resume_time: float = math.inf  # The end of the current wait, if the session ends.


@dataclass(slots=True, eq=False)
class _Schedule:
    request_type: RequestType
    state: State = State.WAITING  # `get_state` reports IDLE instead while the request is not needed.
    is_requested: bool = False
    is_paused: bool = False
    needs_https: bool = False
    failure_count: int = 0
    gateway_index: int = 0
    failover_end_index: int = 0  # The `gateway_index` from which the failover is complete. 0 without one.
    due_time: float = -math.inf  # Of the next round.
    late_time: float = math.inf  # Of the current round's next attempt or retransmission.
    deadline: float = math.inf  # Of the current round.
    open_attempts: list[Attempt] = field(default_factory=list)  # The receiving one is last.
    last_attempt: Attempt | None = None
    budget: _RetryBudget = field(default_factory=_RetryBudget)
    first_round_time: float = 0.0
    is_in_grace: bool = False  # The round has timed out, but still accepts a late response.

    @property
    def is_failing(self) -> bool:
        return self.failure_count > 0 or self.is_in_grace

    @property
    def has_yielded_priority(self) -> bool:
        """Of a device that scrolls or has no slate. Most of an outage's backlog is in these rounds."""
        return _PRIORITY_ROUND_COUNT <= self.failure_count < _OVERDUE_ROUND_COUNT

    def clear_failures(self) -> None:
        self.failure_count, self.budget = 0, _RetryBudget()

    @property
    def failover(self) -> Failover:
        if not self.failover_end_index:
            return Failover.NONE
        return Failover.IN_PROGRESS if self.gateway_index < self.failover_end_index else Failover.COMPLETE

    @property
    def skips_backoff(self) -> bool:
        end_index = self.failover_end_index
        return end_index > 0 and self.gateway_index < end_index + _EXTRA_FAILOVER_ATTEMPT_COUNT


class Scheduler:
    """Call `poll` at `get_due_time` and after every other call, until it returns None.

    Report on an attempt only while `is_open`, and abandon it afterwards. Times are monotonic device seconds.
    """

    def __init__(
        self,
        clock: Clock,
        random_source: Random,
        networks: NetworkHistory,
        quiet_seconds: float = QUIET_PERIOD_SECONDS,
        *,
        has_retry_url: Callable[[int], bool] = lambda gateway_index: False,
    ) -> None:
        self.networks = networks
        self.is_in_session = False
        self.quiet_until = -math.inf  # Until this time, the device causes no packet.
        self._clock = clock
        self._random = random_source
        self._quiet_seconds = quiet_seconds
        self._has_retry_url = has_retry_url
        # The stored verification is withdrawn from the retry URL's first use until a request succeeds.
        self._is_retry_url_in_doubt = False
        self._is_retry_url_rejected = False  # Its last attempt failed before it was late.
        self._schedules = tuple(map(_Schedule, RequestType))
        self._syncs = self._schedules[RequestType.SYNC]
        self._has_session_sync = self._has_slate = False
        self._may_retry_early = True
        self._free_probe_count = _FREE_PROBE_COUNT
        self._probe_time = self._sync_unix_time = math.inf
        self._is_token_refused = self._is_token_replaced = False
        self._clock_offset = self._get_clock_offset()
        self._set_parameters(RetryParameters())

    def get_state(self, request_type: RequestType) -> State:
        schedule = self._schedules[request_type]
        is_idle = schedule.state is State.WAITING and not self._is_needed(schedule)
        return State.IDLE if is_idle else schedule.state

    def get_due_time(self) -> float:
        """Return the time of the next attempt or timeout; infinity if none is planned."""
        return max(min(map(self._get_event_time, self._schedules)), self.quiet_until)

    def is_open(self, attempt: Attempt) -> bool:
        return attempt in self._schedules[attempt.request_type].open_attempts

    def is_sync_pending(self) -> bool:
        """Return whether a sync is due or in its first round."""
        syncs = self._syncs
        is_due = self._get_event_time(syncs) <= self._clock.get_monotonic_time()
        return not syncs.is_failing and (syncs.state is not State.WAITING or is_due)

    def start_session(self) -> None:
        self.is_in_session, self._has_session_sync = True, False
        self._free_probe_count, self._syncs.budget.attempt_count = _FREE_PROBE_COUNT, _INITIAL_BUDGET_COUNT
        if self._syncs.state is State.WAITING:
            # A monotonic clock stops while a phone is suspended, and the calendar does not.
            previous_offset, self._clock_offset = self._clock_offset, self._get_clock_offset()
            self._syncs.due_time -= max(round(self._clock_offset - previous_offset), 0)
            if self._advance_to_now(self._syncs):
                self._syncs.clear_failures()
                self._syncs.gateway_index = self._syncs.failover_end_index = 0
                self._is_retry_url_in_doubt = False

    def end_session(self) -> None:
        """Stop the sync timer, and start the quiet period that covers training."""
        budget = self._syncs.budget
        is_silent = self._is_budget_limited() and budget.attempt_count <= 2 and not budget.was_deferred
        self.is_in_session = False
        self._syncs.due_time = min(self._syncs.due_time, budget.resume_time)
        if is_silent and self.networks.get_status() is UdpStatus.WORKING:
            self.networks.clear_status()  # Few sessions last until a probe.
            self._free_probe_count = 0  # Until the next session, so that an upload does not probe.
        self.quiet_until = self._get_time_after(self._quiet_seconds)

    def request(self, request_type: RequestType) -> None:
        """Try one request until it succeeds, or until its maximum number of rounds have failed."""
        schedule = self._schedules[request_type]
        if not self._is_needed(schedule):
            self._advance_to_now(schedule)
            if schedule.failover_end_index:  # The gateways that an earlier request tried may have recovered.
                schedule.clear_failures()
                schedule.failover_end_index = 0
        schedule.is_requested = True
        if schedule is self._syncs:
            self.expire_sync_timer()

    def expire_sync_timer(self) -> None:
        """Make the next sync due now, unless it is backing off."""
        if self._syncs.state is State.WAITING and not self._syncs.failure_count:
            self._syncs.due_time = min(self._syncs.due_time, self._clock.get_monotonic_time())

    def set_paused(self, request_type: RequestType, is_paused: bool) -> None:
        """A paused request starts no attempt. Its open attempts continue."""
        schedule = self._schedules[request_type]
        if schedule.is_paused and not is_paused:
            self._advance_to_now(schedule)
        schedule.is_paused = is_paused

    def cancel(self, request_type: RequestType) -> None:
        """Close the open attempts, and withdraw the `request`."""
        self._schedules[request_type].is_requested = False
        self._end_round(self._schedules[request_type])

    def set_network(self, name: str) -> bool:
        """Return whether the network has changed."""
        if has_changed := name != self.networks.current_name:
            self.networks.current_name, self._free_probe_count = name, _FREE_PROBE_COUNT
        return has_changed

    def shorten_backoff(self) -> None:
        """Retry within a second. The jitter spreads out devices that leave a tunnel together."""
        self._free_probe_count = _FREE_PROBE_COUNT
        for schedule in self._schedules:
            if schedule.is_failing and schedule.state is not State.RECEIVING:
                self._end_round(schedule)
                schedule.clear_failures()
                schedule.failover_end_index = 0
                schedule.due_time = min(schedule.due_time, self._get_time_after(self._random.uniform(0, 1)))

    def record_new_token(self) -> None:
        """Only the first replacement of a refused token shortens the backoff, so that there is no loop."""
        if not self._is_token_replaced:
            self._is_token_replaced = self._is_token_refused
            self.shorten_backoff()

    def poll(self, *, has_ticket: bool, has_slate: bool) -> Attempt | None:
        """Apply the timeouts that have expired, and return an attempt to transmit now."""
        now, self._has_slate = self._clock.get_monotonic_time(), has_slate
        for schedule in self._schedules:
            while (due_time := max(self._get_event_time(schedule), self.quiet_until)) <= now:
                if schedule.state is State.WAITING:
                    schedule.deadline = self._draw_backoff_end(schedule, has_slate)
                    schedule.due_time = now if schedule.skips_backoff else schedule.deadline
                    return self._start_round(schedule, due_time, has_ticket, has_slate)
                if schedule.deadline <= now:
                    self._fail_round(schedule)
                    now = self._clock.get_monotonic_time()  # A round with open datagrams must start at once.
                elif attempt := self._continue_round(schedule, due_time, has_ticket, has_slate):
                    return attempt
        return None

    def record_progress(
        self, attempt: Attempt, *, must_retransmit: bool = False, is_restart: bool = False
    ) -> None:
        """A part of the response arrived. Call it for the last part too, before reporting the result.

        With `is_restart`, the gateway has only asked for a new exchange.
        """
        attempt.has_part |= not is_restart
        schedule, now = self._schedules[attempt.request_type], self._clock.get_monotonic_time()
        if not is_restart and attempt.route is not Route.PROBE:  # An overloaded gateway sends those too.
            schedule.budget.attempt_count = _REFILLED_BUDGET_COUNT
        if attempt.is_timely is None:
            elapsed_seconds = (now - attempt.start_time) / self._clock.time_scale
            late_seconds = self._get_late_seconds(attempt.route)
            # Training may have delayed a response that crossed a quiet period.
            is_measurable = schedule is self._syncs and attempt.start_time >= self.quiet_until
            attempt.is_timely = is_measurable and elapsed_seconds <= late_seconds
            if is_measurable:
                self.networks.add_round_trip(min(elapsed_seconds, late_seconds))
        schedule.state, schedule.late_time = State.RECEIVING, math.inf
        schedule.open_attempts.sort(key=lambda each: each is attempt)
        if attempt.route is Route.DATAGRAM:
            if schedule is self._syncs:
                self.networks.record_answer()
            attempt.must_retransmit = must_retransmit
            schedule.late_time = now if must_retransmit else self._get_retransmission_time(attempt)
            self._extend_deadline(schedule, attempt)
        else:
            schedule.deadline = self._get_time_after(_STALL_TIMEOUT_SECONDS)

    def record_success(self, attempt: Attempt) -> None:
        """The request has its final answer, which may be a permanent refusal."""
        schedule = self._schedules[attempt.request_type]
        self.cancel(attempt.request_type)
        schedule.clear_failures()
        schedule.gateway_index, schedule.needs_https = attempt.gateway_index, False
        schedule.due_time = self._clock.get_monotonic_time()
        if attempt.uses_retry_url or (self._is_retry_url_in_doubt and attempt.route is Route.DATAGRAM):
            self.networks.set_retry_url_verified(True)
        self._is_retry_url_in_doubt = self._is_retry_url_rejected = False

    def record_sync_success(
        self, attempt: Attempt, *, arrival_time: float, interval_seconds: float, parameters: RetryParameters
    ) -> None:
        """`arrival_time` precedes the install. The caller has reordered its gateways."""
        self._may_retry_early = attempt is self._syncs.last_attempt and bool(attempt.is_timely)
        is_delayed = self._has_session_sync and self._syncs.failure_count > 0
        delay_seconds = attempt.start_time - self._syncs.first_round_time if is_delayed else 0.0
        self._has_session_sync, self._sync_unix_time = True, self._clock.get_unix_time()
        self._is_token_refused = self._is_token_replaced = False
        self._clock_offset = self._get_clock_offset()
        self._set_parameters(parameters)
        self._probe_time = math.inf
        if attempt.route is Route.PROBE:
            # The retry URL answers probes even while an overloaded gateway drops datagrams.
            (self.networks.clear_status if attempt.uses_retry_url else self.networks.record_blocking)()
            self._free_probe_count = _FREE_PROBE_COUNT
        self.record_success(attempt)
        # A response that arrives during training is handled after it, so the quiet periods add up.
        start_time = max(arrival_time, self.quiet_until)
        quiet_end_time = start_time + self._quiet_seconds * self._clock.time_scale
        for schedule in self._schedules:
            schedule.gateway_index = schedule.failover_end_index = 0
            if not schedule.is_requested:
                schedule.due_time = max(schedule.due_time, quiet_end_time)
        jitter_factor = self._random.uniform(1 - SYNC_JITTER_FRACTION, 1 + SYNC_JITTER_FRACTION)
        mean_seconds = min(max(interval_seconds, 1), _MAX_SYNC_INTERVAL_SECONDS)
        fraction = max(jitter_factor - delay_seconds / mean_seconds % 1, _MIN_INTERVAL_FRACTION)
        self._syncs.due_time = start_time + mean_seconds * fraction

    def record_failure(self, attempt: Attempt, retry_after_seconds: float | None = None) -> None:
        """`retry_after_seconds` is None if another gateway or route may succeed at once."""
        schedule = self._schedules[attempt.request_type]
        if attempt is schedule.open_attempts[-1]:
            schedule.state, schedule.late_time = State.SENT, math.inf
            may_continue = attempt.is_first or attempt.route is Route.DATAGRAM
            if may_continue and retry_after_seconds is None and attempt is schedule.last_attempt:
                schedule.late_time = self._clock.get_monotonic_time()
        schedule.open_attempts = [
            each for each in schedule.open_attempts if each is not attempt and not each.has_timed_out
        ]
        self._is_retry_url_rejected |= attempt.uses_retry_url and not attempt.is_late
        if attempt.route is Route.PROBE:  # An overloaded gateway refuses it. Only a dead one is silent.
            self._free_probe_count = 0
        is_scrolling = self._has_session_sync and self.is_in_session and not self._is_token_refused
        if retry_after_seconds and is_scrolling and attempt.kind is RequestKind.DELAYED_SYNC:
            retry_after_seconds = min(retry_after_seconds, _MAX_SCROLLING_DEFERRAL_SECONDS)
        self._record_evidence(schedule, attempt, retry_after_seconds)
        if retry_after_seconds is not None:
            if attempt.route is Route.DATAGRAM and schedule is self._syncs:  # The refusal arrived over UDP.
                self._probe_time = math.inf
            seconds = min(max(retry_after_seconds, _MIN_RETRY_AFTER_SECONDS), _MAX_RETRY_AFTER_SECONDS)
            retry_time = self._get_time_after(seconds * self._random.uniform(1, 1.5))
            schedule.due_time = max(schedule.due_time, retry_time)
        if not schedule.open_attempts and schedule.late_time == math.inf:
            self._fail_round(schedule)

    def record_isolation(self, attempt: Attempt, gateway_count: int) -> None:
        """The refusal of `attempt` has `is_isolated`. The device's list, which it may have extended, has
        `gateway_count` entries. So an open early retry may have gone to another gateway than its index names.
        """
        syncs = self._syncs
        if attempt.request_type is RequestType.SYNC and not syncs.failover_end_index:
            syncs.failover_end_index = syncs.gateway_index + max(gateway_count, _MIN_FAILOVER_ATTEMPT_COUNT)
            syncs.needs_https |= attempt.route is Route.PROBE  # Datagrams may reach no other gateway either.
            syncs.due_time = self._clock.get_monotonic_time()
        self.record_failure(attempt)

    def close_other_attempts(self, attempt: Attempt) -> None:
        """Leave only `attempt` open in its round."""
        self._schedules[attempt.request_type].open_attempts = [attempt]

    def record_token_refusal(self, attempt: Attempt, retry_after_seconds: float) -> None:
        self._is_token_refused = True
        self.close_other_attempts(attempt)
        self.record_failure(attempt, max(retry_after_seconds, _TOKEN_RETRY_SECONDS / self._clock.time_scale))

    def require_https(self, attempt: Attempt) -> None:
        """Datagrams cannot carry this request, so repeat the round over HTTPS at once."""
        schedule = self._schedules[attempt.request_type]
        self._end_round(schedule)
        schedule.needs_https, schedule.gateway_index = True, attempt.gateway_index
        schedule.due_time = self._clock.get_monotonic_time()

    def _start_round(
        self, schedule: _Schedule, due_time: float, has_ticket: bool, has_slate: bool
    ) -> Attempt:
        """An upload or a scrolling device's sync may check the retry URL. No shopper waits for either."""
        is_upload = schedule.request_type is RequestType.UPLOAD
        schedule.budget.resume_time = math.inf
        if not schedule.failure_count:
            schedule.first_round_time = self._clock.get_monotonic_time()
        is_check = (
            (is_upload or self._get_kind(schedule, has_slate) is RequestKind.REFRESH_SYNC)
            and not (schedule.failure_count or self._is_retry_url_in_doubt)
            and self.networks.is_retry_check_due(is_upload=is_upload)
            and self._has_retry_url(schedule.gateway_index)
        )
        route = Route.HTTPS if is_check else self._select_route(schedule, has_ticket)
        attempt = self._start_attempt(schedule, route, due_time, has_slate)
        if is_check:
            attempt.uses_retry_url = True
            self.networks.postpone_retry_check()
        elif is_upload and not (schedule.failure_count or self._syncs.failure_count) and self._is_list_old():
            attempt.has_old_list = True
            schedule.late_time = self._get_time_after(self._get_late_seconds(route) + _FULL_BATCH_SECONDS)
        return attempt

    def _is_list_old(self) -> bool:
        age_seconds = abs(self._clock.get_unix_time() - self._sync_unix_time) / self._clock.time_scale
        return age_seconds > _MAX_LIST_AGE_SECONDS

    def _continue_round(
        self, schedule: _Schedule, due_time: float, has_ticket: bool, has_slate: bool
    ) -> Attempt | None:
        """Return what follows a late or failed attempt, if the budgets allow anything."""
        last, is_sync, schedule.late_time = schedule.last_attempt, schedule is self._syncs, math.inf
        assert last is not None
        receiving = schedule.open_attempts[-1] if schedule.state is State.RECEIVING else None
        if receiving and receiving.retransmission_count < _MAX_RETRANSMISSION_COUNT:
            receiving.retransmission_count += 1
            receiving.timeout_count += not receiving.must_retransmit
            receiving.must_retransmit = False
            schedule.late_time = self._get_retransmission_time(receiving)
            schedule.deadline = max(schedule.deadline, schedule.late_time + self._margin_seconds)
            return receiving
        if receiving and receiving.has_part:  # The path may drop only large datagrams.
            self.networks.clear_status()
        if self._is_needed(schedule):
            was_late, last.is_late = last.is_late, True
            is_early_retry = last.is_first and (
                was_late
                or last.uses_retry_url
                or last.has_old_list
                or not schedule.open_attempts
                or (is_sync and self._may_retry_early)
            )
            has_untried_gateway = schedule.gateway_index + 1 < schedule.failover_end_index
            if is_early_retry or (last.failure_count and has_untried_gateway):
                self._may_retry_early &= not is_sync
                schedule.gateway_index += 1
                route = self._select_route(schedule, has_ticket)
                return self._start_attempt(schedule, route, due_time, has_slate)
            if last.is_first and is_sync and last.route is Route.HTTPS:
                # It leaves a silent gateway as soon as a datagram's round would.
                schedule.late_time = self._get_time_after(_DATAGRAM_TIMEOUT_SECONDS)
            is_free = self._free_probe_count > 0 and self.networks.get_status() is not UdpStatus.WORKING
            is_free &= not (
                is_sync and schedule.failure_count < _PROBELESS_ROUND_COUNT and self._is_budget_limited()
            )
            is_budget_low = schedule.budget.attempt_count == 1 and self._is_budget_limited()
            is_due = is_sync and (is_budget_low or self._probe_time <= due_time)
            if last.route is Route.DATAGRAM and (is_free or is_due):
                self._free_probe_count -= 1
                self._probe_time = self._draw_probe_time()
                return self._start_attempt(schedule, Route.PROBE, due_time, has_slate)
        if not schedule.open_attempts:
            self._fail_round(schedule)
        return None

    def _start_attempt(self, schedule: _Schedule, route: Route, due_time: float, has_slate: bool) -> Attempt:
        attempt = schedule.last_attempt = Attempt(
            request_type=schedule.request_type,
            route=route,
            kind=self._get_kind(schedule, has_slate),
            gateway_index=schedule.gateway_index,
            failure_count=schedule.failure_count,
            index=schedule.last_attempt.index + 1 if schedule.last_attempt else 0,
            due_time=due_time,
            start_time=self._clock.get_monotonic_time(),
            failover=schedule.failover,
        )
        if route is not Route.DATAGRAM and self._is_backlog(schedule, has_slate):
            self._select_url(attempt)
        schedule.budget.attempt_count -= route is not Route.PROBE
        schedule.state = State.SENT
        schedule.open_attempts.append(attempt)
        # Jitter rarely explains two late datagrams, so an early retry gets a quarter of the margin.
        late_seconds = self._get_late_seconds(route) - bool(attempt.index) * 0.75 * self._margin_seconds
        is_upload = schedule.request_type is RequestType.UPLOAD
        schedule.late_time = self._get_time_after(late_seconds + is_upload * _ACKNOWLEDGMENT_SECONDS)
        self._extend_deadline(schedule, attempt)
        if route is Route.DATAGRAM and schedule is self._syncs and self._probe_time == math.inf:
            self._probe_time = self._draw_probe_time()
        return attempt

    def _select_url(self, attempt: Attempt) -> None:
        """An overloaded retry port is silent, so a quick failure means that something else rejects it."""
        is_verified = self.networks.record.is_retry_url_verified or self._is_retry_url_in_doubt
        if is_verified and not self._is_retry_url_rejected and self._has_retry_url(attempt.gateway_index):
            attempt.uses_retry_url = self._is_retry_url_in_doubt = True
            self.networks.set_retry_url_verified(False)
        self._is_retry_url_rejected = False

    def _extend_deadline(self, schedule: _Schedule, attempt: Attempt) -> None:
        seconds = self._get_late_seconds(attempt.route)
        is_upload = schedule.request_type is RequestType.UPLOAD
        if attempt.route is Route.DATAGRAM:
            seconds += _DATAGRAM_TIMEOUT_SECONDS + _ACKNOWLEDGMENT_SECONDS * is_upload
        elif attempt.uses_retry_url and schedule.budget.wait_count:
            seconds += _RETRY_URL_TIMEOUT_SECONDS
        else:
            seconds += _HTTPS_TIMEOUT_SECONDS * min(schedule.failure_count // (3 if is_upload else 1) + 1, 10)
        schedule.deadline = max(schedule.deadline, self._get_time_after(seconds))

    def _end_round(self, schedule: _Schedule) -> None:
        schedule.state, schedule.open_attempts, schedule.last_attempt = State.WAITING, [], None
        schedule.is_in_grace = False

    def _record_evidence(
        self, schedule: _Schedule, attempt: Attempt, retry_after_seconds: float | None
    ) -> None:
        """Tell an overload from an ordinary fault by the way in which `attempt` has failed."""
        budget, backoff_offset = schedule.budget, schedule.failure_count + _RESTARTED_ROUND_COUNT
        if retry_after_seconds is None:
            is_slow = attempt.start_time <= self._get_time_after(-_MIN_SHED_SECONDS)
            if not is_slow or attempt.has_part or attempt.route is Route.DATAGRAM:
                budget.attempt_count = _REFILLED_BUDGET_COUNT
            elif attempt.start_time > self._get_time_after(-_MAX_SHED_SECONDS):
                budget.was_shed, budget.attempt_count = True, 0
        elif retry_after_seconds > _MAX_BRIEF_REFUSAL_SECONDS:
            budget.was_deferred, budget.attempt_count = True, 1
        elif (
            retry_after_seconds > 0
            and schedule is self._syncs
            and self.is_in_session
            and schedule.failure_count < _MAX_RESTART_ROUND_COUNT
            and budget.backoff_offset < backoff_offset  # Only once in a round, whose other waits remain.
        ):
            budget.backoff_offset = backoff_offset
            schedule.due_time = min(schedule.due_time, self._get_time_after(self._initial_backoff_seconds))
        if schedule.is_in_grace:
            schedule.deadline = self._clock.get_monotonic_time()

    def _is_budget_limited(self) -> bool:
        is_opening = self.is_in_session and not self._has_session_sync
        return is_opening and self._has_slate and not self._syncs.failover_end_index

    def _is_budget_spent(self) -> bool:
        return self._is_budget_limited() and self._syncs.budget.attempt_count <= 0

    def _fail_round(self, schedule: _Schedule) -> None:
        if schedule is self._syncs and self._is_budget_spent():
            has_attempt = any(not each.uses_retry_url for each in schedule.open_attempts)
            if has_attempt and not schedule.is_in_grace:
                schedule.state, schedule.is_in_grace = State.SENT, True
                schedule.late_time, schedule.deadline = math.inf, self._get_time_after(_GRACE_SECONDS)
                return
            self._start_budget_wait(schedule)
        for attempt in schedule.open_attempts:
            attempt.has_timed_out = True
        # A gateway that has stalled answers the first datagrams first, so they stay open in the next round.
        is_continued = (
            self._advance_to_now(schedule) and schedule is self._syncs and self._is_needed(schedule)
        )
        is_continued &= self._is_budget_limited()
        kept = [each for each in schedule.open_attempts if each.route is Route.DATAGRAM and not each.has_part]
        self._end_round(schedule)
        schedule.open_attempts = kept if is_continued else []
        schedule.failure_count += not (schedule.failure_count and schedule.skips_backoff)
        schedule.gateway_index += 1
        is_overloaded = schedule.budget.was_shed or schedule.budget.was_deferred
        if is_overloaded and schedule is self._syncs and not schedule.failover_end_index:
            schedule.gateway_index += schedule.gateway_index == _APP_URL_INDEX
        is_upload = schedule.request_type is RequestType.UPLOAD
        max_round_count = MAX_UPLOAD_ROUND_COUNT if is_upload else MAX_BACKGROUND_ROUND_COUNT
        if is_upload and self._syncs.budget.wait_count:
            max_round_count = 1  # The next successful sync requests it again.
        schedule.is_requested &= schedule.failure_count < max_round_count

    def _start_budget_wait(self, schedule: _Schedule) -> None:
        budget = schedule.budget
        max_seconds = min(
            _FIRST_BUDGET_WAIT_SECONDS * 2 ** min(budget.wait_count, 16), _MAX_BUDGET_WAIT_SECONDS
        )
        if budget.was_shed:
            is_in_doubt = self._is_retry_url_in_doubt and budget.wait_count == 1
            max_seconds = _FIRST_BUDGET_WAIT_SECONDS if is_in_doubt else _MAX_BUDGET_WAIT_SECONDS
        now = self._get_time_after(-_GRACE_SECONDS * (schedule.is_in_grace and not budget.was_shed))
        seconds = self._random.uniform(_MIN_BUDGET_WAIT_SECONDS, max_seconds)
        budget.resume_time = max(schedule.due_time, now + _MIN_BUDGET_WAIT_SECONDS)
        schedule.due_time = max(schedule.due_time, now + seconds)
        budget.wait_count += 1
        budget.attempt_count, budget.backoff_offset = 1, schedule.failure_count + 1

    def _is_backlog(self, schedule: _Schedule, has_slate: bool) -> bool:
        """Return whether the request has backed off, and must not displace a new one over HTTPS."""
        if schedule.request_type is RequestType.UPLOAD:  # Each later round follows a successful sync.
            return 0 < schedule.failure_count < MAX_UPLOAD_ROUND_COUNT
        is_urgent = not has_slate or (self._has_session_sync and self.is_in_session)
        has_priority = is_urgent and not schedule.has_yielded_priority
        wait_count = schedule.budget.wait_count
        is_main_url_round = schedule.failure_count % _MAIN_URL_ROUND_INTERVAL == 0 or (
            wait_count > 0 and wait_count % 2 == 0
        )
        is_main_url_round |= schedule.budget.attempt_count == 3 and self._is_budget_limited()
        return schedule is self._syncs and not (is_main_url_round or has_priority)

    def _select_route(self, schedule: _Schedule, has_ticket: bool) -> Route:
        is_possible = has_ticket and not schedule.needs_https and schedule.request_type != RequestType.PACK
        is_blocked = self.networks.get_status() is UdpStatus.BLOCKED
        return Route.DATAGRAM if is_possible and not is_blocked else Route.HTTPS

    def _get_kind(self, schedule: _Schedule, has_slate: bool) -> RequestKind:
        if schedule is not self._syncs:
            return RequestKind.UPLOAD
        if not has_slate:
            return RequestKind.FIRST_SLATE_SYNC
        is_delayed = schedule.has_yielded_priority if self._has_session_sync else schedule.failure_count > 0
        # An attempt that joins an open one may be a duplicate, and must not displace another device's first.
        if is_delayed or schedule.open_attempts or not self.is_in_session:
            return RequestKind.DELAYED_SYNC
        return RequestKind.REFRESH_SYNC if self._has_session_sync else RequestKind.OPENING_SYNC

    def _set_parameters(self, parameters: RetryParameters) -> None:
        """Hold a server's values to bounds within which a device neither floods nor stays away for long."""
        self._initial_backoff_seconds = min(max(parameters.initial_backoff_ms or 1000, 250), 30_000) / 1000
        self._max_backoff_seconds = min(max(parameters.max_backoff_ms or 30_000, 4000), 300_000) / 1000
        self._margin_seconds = min(max(parameters.hedge_delay_ms or 40, 20), 2000) / 1000

    def _is_needed(self, schedule: _Schedule) -> bool:
        is_periodic = schedule is self._syncs and self.is_in_session
        return (schedule.is_requested or is_periodic) and not schedule.is_paused

    def _get_event_time(self, schedule: _Schedule) -> float:
        if schedule.state is State.WAITING:
            return schedule.due_time if self._is_needed(schedule) else math.inf
        return min(schedule.late_time, schedule.deadline)

    def _get_late_seconds(self, route: Route) -> float:
        """HTTPS may need a new connection, which takes two more round trips."""
        round_trip_count = 1.5 if route is Route.DATAGRAM else 3
        return round_trip_count * self.networks.get_round_trip_seconds() + self._margin_seconds

    def _get_retransmission_time(self, attempt: Attempt) -> float:
        gap_seconds = self.networks.get_round_trip_seconds() + self._margin_seconds
        return self._get_time_after(gap_seconds * (1 << attempt.timeout_count))

    def _draw_backoff_end(self, schedule: _Schedule, has_slate: bool) -> float:
        factor, max_seconds = float(_BACKOFF_FACTOR), self._max_backoff_seconds
        is_shed = schedule.budget.was_shed and schedule.failure_count >= _OVERDUE_ROUND_COUNT
        if schedule.request_type is RequestType.UPLOAD:
            factor, max_seconds = _UPLOAD_BACKOFF_FACTOR, max_seconds / _BACKOFF_FACTOR
        elif schedule is self._syncs and not (has_slate or is_shed):
            max_seconds = _MAX_FIRST_SLATE_BACKOFF_SECONDS
        exponent = min(max(schedule.failure_count - schedule.budget.backoff_offset, 0), 16)
        if schedule is self._syncs and self._is_budget_limited():
            if (attempt_count := schedule.budget.attempt_count) in (2, 3):
                return self._get_time_after(
                    (4 - attempt_count) * self._random.uniform(*_LATE_BACKOFF_SECONDS)
                )
            exponent *= attempt_count > 1  # Otherwise a long wait follows this round.
        seconds = self._initial_backoff_seconds * factor**exponent
        return self._get_time_after(min(seconds, max_seconds) * self._random.uniform(1 / _BACKOFF_FACTOR, 1))

    def _draw_probe_time(self) -> float:
        """Overload rarely silences a device in mid-session, so that one probes sooner."""
        factor = 1 if self._has_session_sync else _OPENING_PROBE_FACTOR
        budget = self._syncs.budget
        if self._is_budget_limited() and (budget.was_shed or budget.was_deferred or not budget.wait_count):
            factor = _BACKLOG_PROBE_FACTOR
        return self._get_time_after(factor * self._random.uniform(*_PROBE_INTERVAL_SECONDS))

    def _advance_to_now(self, schedule: _Schedule) -> bool:
        """Move an expired `due_time` to the present, and return whether it had expired."""
        now = self._clock.get_monotonic_time()
        schedule.due_time = max(schedule.due_time, now)
        return schedule.due_time == now

    def _get_time_after(self, wall_seconds: float) -> float:
        return self._clock.get_monotonic_time() + wall_seconds * self._clock.time_scale

    def _get_clock_offset(self) -> float:
        return self._clock.get_unix_time() - self._clock.get_monotonic_time()
