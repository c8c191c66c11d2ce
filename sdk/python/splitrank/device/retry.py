"""When and where a device sends each request. It performs no I/O and reads no message body.

Both SDKs follow these rules, in addition to those of docs/contributor/protocol.md:

- A device stays on the gateway that answered while that is listed, the list's first entry is unchanged and
  the session lasts.
- The retries of a sync use the background port from 0.5 s after its first attempt, and try the main port
  again every 30 to 120 s.
- The first network failure, invalid response or `retry_elsewhere` is retried at once. Otherwise the backoff
  is 1, 2, 4, 8 and then 16 s (4 s without a slate) times 0.5 to 1, and at least `retry_after_ms` times 1 to
  1.5. After 6 consecutive failures, uploads wait for the next sync or background opportunity.
- After the transport reports an overload, uploads wait for 10 to 600 s, or until a sync succeeds. A sync's
  backoff is then at least its wait so far, up to 21 s, times 1 to 1.5. (`fetch` cannot report an overload.)
"""

import math
from collections.abc import Iterable, Sequence
from random import Random

from splitrank.device.clock import Clock
from splitrank.device.exchange import DEFAULT_RETRY_SETTINGS, Request, bound_retry_parameters
from splitrank.device.gateways import GatewayList
from splitrank.device.schedule import MAX_UPLOAD_POSTPONEMENT_SECONDS, Schedule
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, GatewayAddress, RetryParameters
from splitrank.protocol.refusals import Refusal, RefusalCode

# Wall seconds from the start of training or installing to the next request, so that no send time reveals how
# long that work took.
QUIET_PERIOD_SECONDS = 0.25
MAX_BACKGROUND_FAILURE_COUNT = 6  # After this many, a request waits for the next sync or opportunity.

_STORAGE_RETRY_SECONDS = 16.0
# A sync and its retries use the main port only at the start of each interval, and otherwise the background
# port. So a backlog of refused devices never delays the others. See journal/overload.md.
_MAIN_PORT_SECONDS = 0.5
_MAIN_PORT_INTERVAL_SECONDS = 30.0, 120.0  # Drawn uniformly, so that a refused surge does not return at once.
_MAX_FIRST_SLATE_BACKOFF_SECONDS = 4.0
_MAX_OVERLOAD_DELAY_SECONDS = 21.0


class RetryPolicy:
    """The timers, backoff and gateway order of one device, for the SDK and for load generators.

    Call `start_sync` or `start_upload` at its due time, and end the request with one `record_*` call.
    """

    __slots__ = (
        "_clock",
        "_first_attempt_time",
        "_is_sync_requested",
        "_is_upload_window_open",
        "_main_port_time",
        "_next_main_port_time",
        "_overload_hold",
        "_random",
        "_settings",
        "_syncs",
        "_uploads",
        "gateways",
        "is_in_session",
        "quiet_until",
    )

    def __init__(self, gateways: Sequence[GatewayAddress | str], clock: Clock, random_source: Random) -> None:
        self.gateways = GatewayList(gateways, random_source)
        self.is_in_session = False
        self.quiet_until = -math.inf  # Until this time, the device causes no packet.
        self._clock = clock
        self._random = random_source
        self._syncs = Schedule(clock, random_source)
        self._uploads = Schedule(clock, random_source)
        self._overload_hold = Schedule(clock, random_source)  # Of uploads; a sync ends it.
        self._settings = DEFAULT_RETRY_SETTINGS
        self._first_attempt_time = 0.0  # Of the current sync.
        self._main_port_time = self._next_main_port_time = -math.inf
        self._is_sync_requested = False
        self._is_upload_window_open = False

    def start_session(self) -> None:
        self.is_in_session = True
        if self._syncs.advance_to_now():
            self._syncs.failure_count = 0
            self.gateways.reset_order()

    def end_session(self) -> None:
        """Stop the sync timer, and start the quiet period that covers training."""
        self.is_in_session = False
        self.quiet_until = self._get_quiet_period_end(self._clock.get_monotonic_time())

    def request_sync(self) -> None:
        self._is_sync_requested = True
        if not self._syncs.advance_to_now() and not self._syncs.failure_count:
            self._syncs.due_time = self._clock.get_monotonic_time()

    def open_upload_window(self, *, has_upload: bool) -> None:
        """Allow uploads until the queue is empty, or until too many attempts have failed."""
        self._is_upload_window_open = has_upload
        self._uploads.advance_to_now()

    def resume_uploads(self) -> None:
        """End a pause that the caller imposed, so that `Request.due_time` leaves the pause out."""
        self._uploads.advance_to_now()

    def shorten_backoff(self) -> None:
        for schedule in (self._syncs, self._uploads, self._overload_hold):
            schedule.shorten_backoff()

    def get_sync_due_time(self) -> float:
        """Return the monotonic time of the next sync; infinity if none is planned."""
        if self._syncs.in_flight or not (self.is_in_session or self._is_sync_requested):
            return math.inf
        return max(self._syncs.due_time, self.quiet_until)

    def get_upload_due_time(self) -> float:
        """Return the monotonic time from which a queued upload may be sent; infinity if none may."""
        if (
            self._uploads.in_flight
            or (self._syncs.in_flight and not self.is_in_session)  # It may yet find an overload.
            or not self._is_upload_window_open
        ):
            return math.inf
        return max(self._uploads.due_time, self._overload_hold.due_time, self.quiet_until)

    def start_sync(self, body: bytes, *, is_first_slate: bool) -> Request:
        now = self._clock.get_monotonic_time()
        if not self._syncs.failure_count:
            self._first_attempt_time = now
        if not self._syncs.failure_count or now >= self._next_main_port_time:
            self._main_port_time = now
            self._next_main_port_time = now + self._random.uniform(*_MAIN_PORT_INTERVAL_SECONDS)
        is_overdue = now - self._main_port_time >= _MAIN_PORT_SECONDS * self._clock.time_scale
        return self._start_request(
            SYNC_PATH,
            body,
            self.get_sync_due_time(),
            is_first_slate=is_first_slate,
            is_background=is_overdue or not self.is_in_session,
        )

    def start_upload(self, body: bytes) -> Request:
        return self._start_request(
            UPLOADS_PATH, body, self.get_upload_due_time(), is_first_slate=False, is_background=True
        )

    def is_in_flight(self, request: Request) -> bool:
        return request is self._get_schedule(request.path).in_flight

    def cancel_request(self, path: str) -> None:
        self._get_schedule(path).in_flight = None

    def record_sync_success(
        self,
        gateway: GatewayAddress,
        *,
        listed_gateways: Iterable[GatewayAddress],
        interval_seconds: float,
        arrival_time: float,
        has_upload: bool,
        retry_parameters: RetryParameters | None = None,
    ) -> None:
        """`arrival_time` is the monotonic time before the response of `gateway` was installed."""
        # A response that arrives during training is handled after it, so the quiet periods add up.
        start_time = max(arrival_time, self.quiet_until)
        upload_time = self._get_quiet_period_end(start_time)
        self._settings = bound_retry_parameters(retry_parameters or RetryParameters())
        self.gateways.set_listed(listed_gateways, gateway)
        self._syncs.record_success(interval_seconds, start_time)
        self._is_sync_requested = False
        if self._overload_hold.due_time > start_time or not self.is_in_session:
            self._overload_hold.due_time = upload_time  # This sync releases the uploads that waited for it.
        if not self._is_upload_window_open:
            self._uploads.due_time = max(self._uploads.due_time, upload_time)
            self.open_upload_window(has_upload=has_upload)

    def record_upload_completion(self, *, has_upload: bool) -> None:
        """The upload was acknowledged or permanently refused. `has_upload`: another one is queued."""
        self._uploads.record_success(None)
        self.open_upload_window(has_upload=has_upload)

    def record_failure(self, request: Request, *, is_overload: bool = False) -> None:
        """No response arrived. With `is_overload`, the retry backs off and any upload is postponed."""
        delay_seconds = 0.0
        if request.path == SYNC_PATH and not request.is_first_slate:
            wait_seconds = (
                self._clock.get_monotonic_time() - self._first_attempt_time
            ) / self._clock.time_scale
            delay_seconds = min(wait_seconds, _MAX_OVERLOAD_DELAY_SECONDS)
        self._schedule_retry(request, request.gateways[0], delay_seconds if is_overload else None)
        if is_overload:
            self._overload_hold.postpone_request(MAX_UPLOAD_POSTPONEMENT_SECONDS)

    def record_refusal(self, request: Request, gateway: GatewayAddress, refusal: Refusal | None) -> None:
        """`gateway` refused for now. `refusal` is None for an error page that no gateway wrote."""
        if refusal is None:
            self._schedule_retry(request, gateway, 0.0)
        elif refusal.code == RefusalCode.RETRY_ELSEWHERE:
            self._schedule_retry(request, gateway, None)
        else:
            # Uploads are shed first, so a refused one says nothing about this gateway's slates.
            is_gateway_busy = request.path == SYNC_PATH or refusal.code == RefusalCode.UNAVAILABLE
            self._schedule_retry(request, gateway if is_gateway_busy else None, refusal.retry_after_ms / 1000)

    def record_invalid_response(self, request: Request, gateway: GatewayAddress) -> None:
        self._schedule_retry(request, gateway, None)

    def record_storage_failure(self, request: Request) -> None:
        self._schedule_retry(request, None, _STORAGE_RETRY_SECONDS)

    def _get_schedule(self, path: str) -> Schedule:
        return self._syncs if path == SYNC_PATH else self._uploads

    def _get_quiet_period_end(self, start_time: float) -> float:
        return start_time + QUIET_PERIOD_SECONDS * self._clock.time_scale

    def _start_request(
        self, path: str, body: bytes, due_time: float, *, is_first_slate: bool, is_background: bool
    ) -> Request:
        schedule = self._get_schedule(path)
        earliest_time = max(schedule.due_time, self.quiet_until)
        schedule.in_flight = Request(
            path=path,
            body=body,
            gateways=self.gateways.ordered,
            is_first_slate=is_first_slate,
            due_time=due_time,
            failure_count=schedule.failure_count,
            is_after_backoff=schedule.is_after_backoff,
            is_background=is_background,
            retry_settings=self._settings,
            held_seconds=due_time - earliest_time,
        )
        return schedule.in_flight

    def _schedule_retry(
        self, request: Request, failed_gateway: GatewayAddress | None, retry_after_seconds: float | None
    ) -> None:
        schedule = self._get_schedule(request.path)
        schedule.record_failure(
            initial_backoff_seconds=self._settings.initial_backoff_seconds,
            max_backoff_seconds=_MAX_FIRST_SLATE_BACKOFF_SECONDS
            if request.is_first_slate
            else self._settings.max_backoff_seconds,
            retry_after_seconds=retry_after_seconds,
        )
        if failed_gateway is not None:
            self.gateways.demote(failed_gateway)
        if schedule.failure_count >= MAX_BACKGROUND_FAILURE_COUNT:
            if schedule is self._syncs:
                self._is_sync_requested = False
            else:
                self._is_upload_window_open = False
