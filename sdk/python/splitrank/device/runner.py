"""Runners that connect the state machine to the network: one for asyncio, and one on a background thread."""

import asyncio
import contextlib
import errno
import logging
import math
import ssl
import threading
import time
from typing import Self

from splitrank.device.client import ProtocolClient
from splitrank.device.device import Device, call_now
from splitrank.device.exchange import Request
from splitrank.device.transport import Transport, TransportError
from splitrank.protocol.messages import SYNC_PATH
from splitrank.protocol.steps import Steps, run_steps

_SLICE_SECONDS = 0.002
_GIL_RELEASE_SECONDS = 0.00002

_logger = logging.getLogger(__name__)


class ClientRunner:
    """Sends each request of `client` when it is due, on the running event loop.

    Training blocks the loop for a fixed 0.25 s, which hides its duration from the server. Only a simulator,
    whose devices share a loop and have no behaviour to protect, passes `has_fixed_training_time=False`.
    """

    def __init__(
        self, client: ProtocolClient, transport: Transport, *, has_fixed_training_time: bool = True
    ) -> None:
        client.hides_durations = has_fixed_training_time
        client.supports_downloads = True
        client.supports_datagrams = transport.supports_datagrams
        self._client = client
        self._transport = transport
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.Handle | None = None
        self._tasks: dict[Request, asyncio.Task[None]] = {}
        self._is_closed = False
        self._response_lock = asyncio.Lock()
        self._idle_waiter: asyncio.Future[None] | None = None
        self._preview_task: asyncio.Task[None] | None = None
        client.on_change = self._handle_change
        self._handle_change()

    async def wait_until_idle(self) -> None:
        """Return once nothing is in flight or planned, which requires that no session is open."""
        self._idle_waiter = self._loop.create_future()
        self._handle_change()
        await self._idle_waiter

    def close(self) -> None:
        """Stop at once. Queued uploads stay in storage."""
        self._is_closed = True
        if self._preview_task:
            self._preview_task.cancel()
        self._handle_change()
        self._transport.close_idle_connection()

    def _cancel_tasks(self) -> None:
        for request in list(self._tasks):
            # `handle_failure` calls this method again, which may have ended the other requests already.
            if request in self._tasks and (self._is_closed or not self._client.is_in_flight(request)):
                self._tasks.pop(request).cancel()
                self._client.handle_failure(request)

    def _handle_change(self) -> None:
        self._cancel_tasks()
        if self._timer is not None:
            self._timer.cancel()
        if not self._is_closed:
            self._timer = self._loop.call_soon(self._poll)

    def _poll(self) -> None:
        if self._response_lock.locked():  # Its request must neither time out nor be repeated.
            return
        client = self._client
        while request := client.poll_request():
            self._cancel_tasks()
            if request in self._tasks:
                self._transport.retransmit(request)
            else:
                self._tasks[request] = self._loop.create_task(self._send(request))
        self._cancel_tasks()
        now, due_time = client.clock.get_monotonic_time(), client.get_due_time()
        # Closing the connection during the quiet period would reveal how long training took.
        if now < client.scheduler.quiet_until:
            due_time = client.scheduler.quiet_until
        if due_time < math.inf:
            # The next poll follows the timer by one iteration, after any response that has already arrived.
            delay_seconds = (due_time - now) / client.clock.time_scale
            self._timer = self._loop.call_later(max(delay_seconds, 0.001), self._handle_change)
        elif not self._tasks:
            self._transport.close_idle_connection()
            if self._idle_waiter is not None and not self._idle_waiter.done():
                self._idle_waiter.set_result(None)

    async def _update_network(self, request: Request) -> bool:
        """Return False after withdrawing `request`, as its ticket may have appeared on another network."""
        client = self._client
        if request.datagram or (client.has_ticket() and request.path == SYNC_PATH):
            has_changed = client.scheduler.set_network(await self._transport.find_network(request))
            if has_changed and request.attempt and request.datagram and request.datagram.may_reuse_ticket:
                client.tickets.delete_exposed()
                client.scheduler.require_https(request.attempt)
                self._handle_change()
                return False
        return True

    async def _run_steps(self, steps: Steps[None]) -> None:
        """Let the loop's other tasks run while packs are installed. Slices would delay a sync's removals."""
        clock = self._client.clock
        slice_seconds = _SLICE_SECONDS * clock.time_scale if self._client.packs.contents else math.inf
        start_time = clock.get_monotonic_time()
        for _ in steps:
            if clock.get_monotonic_time() - start_time > slice_seconds:
                await asyncio.sleep(0)
                if self._is_closed:
                    raise TransportError("the runner was closed during an install")
                start_time = clock.get_monotonic_time()

    async def _download_previews(self) -> None:
        is_for_gateway = self._client.cache.state.rules.preview_index_url.startswith("/")
        transport = self._transport.create_download_transport(is_for_gateway=is_for_gateway)
        try:
            if self._client.download_previews:
                await self._client.download_previews(transport.download)
        finally:
            self._preview_task = None
            transport.close_idle_connection()

    async def _send(self, request: Request) -> None:
        try:
            if not await self._update_network(request):
                return
            if self._client.gateways.stale.has_url(request.gateways[0].url):
                self._transport.close_idle_connection()  # A load balancer may then choose another node.
            response = await self._transport.send(request, lambda: self._client.handle_progress(request))
            async with self._response_lock:  # Responses take effect in the order of their arrival.
                del self._tasks[request]
                arrival_time = self._client.clock.get_monotonic_time()
                slate_counter = self._client.cache.state.slate_counter
                await self._run_steps(self._client.handle_response_in_steps(request, response))
            self._client.hide_install_duration(arrival_time)
            state = self._client.cache.state
            if state.slate_counter != slate_counter and state.rules.preview_index_url:
                self._preview_task = self._preview_task or self._loop.create_task(self._download_previews())
            self._handle_change()
        except Exception as error:  # A request that stayed in flight would block all later ones.
            if not isinstance(error, TransportError):
                _logger.exception("unexpected error in a request to %s", request.path)
            self._tasks.pop(request, None)
            is_unreachable = getattr(error.__cause__, "errno", None) == errno.EHOSTUNREACH
            self._client.handle_failure(request, cause=str(error), is_unreachable=is_unreachable)
            self._handle_change()


def run_steps_in_background(steps: Steps[None]) -> None:
    """Release the GIL after each step. The app's thread would otherwise wait 5 ms at many NumPy calls."""
    for _ in steps:
        time.sleep(_GIL_RELEASE_SECONDS)


class _ThreadClientRunner(ClientRunner):
    async def _run_steps(self, steps: Steps[None]) -> None:
        (run_steps_in_background if self._client.scheduler.is_in_session else run_steps)(steps)


class BackgroundRunner:
    """A context manager that runs a device's network traffic, disk writes and training on one thread."""

    def __init__(
        self, device: Device, tls_context: ssl.SSLContext | None = None, *, drain_timeout_seconds: float = 3.0
    ) -> None:
        self._device = device
        self._drain_timeout_seconds = drain_timeout_seconds
        self._loop = asyncio.new_event_loop()
        self._stop_event = asyncio.Event()
        device.client.supports_downloads = True  # Before the thread starts, photos must already wait.
        self._thread = threading.Thread(
            target=self._run_thread, args=(Transport(tls_context),), name="splitrank", daemon=True
        )
        device.dispatch = self._loop.call_soon_threadsafe
        self._thread.start()

    def close(self) -> None:
        """End the session, wait up to `drain_timeout_seconds` for requests that are planned, and stop."""
        if self._thread.is_alive():
            self._device.end_session()
            self._loop.call_soon_threadsafe(self._stop_event.set)
            self._thread.join()
            self._device.dispatch = call_now

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _run_thread(self, transport: Transport) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._run(transport))

    async def _run(self, transport: Transport) -> None:
        with contextlib.closing(_ThreadClientRunner(self._device.client, transport)) as runner:
            await self._stop_event.wait()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(runner.wait_until_idle(), self._drain_timeout_seconds)
