"""One app in its own process, and what its own server on loopback observes."""

import asyncio
import base64
import contextlib
import re
import tempfile
import time
from collections import namedtuple

from benchmarks.independent_check import datagrams, wire
from benchmarks.independent_check.apps import HOST_NAMES, start_app
from benchmarks.independent_check.hostile_server.channels import (
    TIMEOUT_SECONDS,
    DatagramChannel,
    HttpChannel,
    Listener,
    WebSocketChannel,
    read_body,
)

TOKEN = base64.urlsafe_b64encode(b"\x01" * 126).decode()
_STALE_REFUSAL = b'{"code": "stale", "message": "", "retry_after_ms": 0}'
_ONLINE_NOTICE_SECONDS = 4  # After this long without a request, the app ends the SDK's backoff.
_BROWSING_SECONDS = 0.8  # The same on every device, and below the delay of a hedge.
_IDLE_SECONDS = 0.2  # Before a timed device browses, for the requests that are due with its sync.
_MAX_HEDGE_COUNT = 2
_UPLOAD_HEDGE_SECONDS = 1

# `is_queued` is true for an upload that arrived behind an unanswered sync on its WebSocket.
Request = namedtuple("Request", "head body time channel is_queued", defaults=[False])
# `request` is the sync that follows the step, and `delays` the seconds until the next request of each kind.
# Its "retry" is instead the time from the previous session's end to the sync that replaced the probed one.
# `reaction_seconds` is the time from the app's call of `end_session` to the device's reaction to a probe.
Round = namedtuple("Round", "step sent_bytes request is_accepted delays feed reaction_seconds")
Barriers = namedtuple("Barriers", "all_devices pair")  # A pair is one idle and one active device.
# `is_blocked` is true if the server delayed a sync on a WebSocket until a later upload may time out.
Trace = namedtuple("Trace", "is_active rounds uploads is_blocked")


def create_disk_prefix(directory, disk_bytes):
    """Return a command prefix that mounts a small file system, which only that command sees."""
    script = f'mount -t tmpfs -o size={disk_bytes} tmpfs "$0" && exec "$@"'
    return "unshare", "--mount", "sh", "-c", script, directory


class _Server(Listener):
    def __init__(self, scenario):
        super().__init__()
        self.syncs, self.uploads, self.call_app, self._tasks = asyncio.Queue(), [], None, []
        self.used_tickets, self._scenario, self._pack_requests = asyncio.Queue(), scenario, []
        self.is_blocked, self.last_session_end = False, 0

    async def _refuse_upload(self, channel):
        await channel.wait_for_turn()
        await channel.send_response(410, _STALE_REFUSAL)

    def _handle_request(self, head, body, channel, is_upload):
        request = Request(head, body, time.monotonic(), channel)
        if is_upload:
            self.uploads.append(request._replace(is_queued=channel.has_pending_sync()))
            self._tasks.append(asyncio.create_task(self._refuse_upload(channel)))
        else:
            self.syncs.put_nowait(request)

    def datagram_received(self, datagram, address):
        self.used_tickets.put_nowait(ticket := self.find_ticket(datagram))
        request, _ = datagrams.decode_request(ticket, datagram)
        head, channel = (request.kind, len(datagram)), DatagramChannel(self, address, ticket, request)
        self._handle_request(head, request.message, channel, not request.kind)

    async def serve_connection(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
            while sent_head := await reader.readuntil(b"\r\n\r\n"):
                head = re.sub(rb"(?i)127.0.0.1:\d+|sec-websocket-key: \S+", b"", sent_head)
                if b"/v2/session" in head:
                    async for message in (channel := WebSocketChannel(writer)).read_messages(
                        reader, sent_head
                    ):
                        self._handle_request(head, message[1:], channel, message[0])
                elif wire.PACKS_PATH.encode() in head:
                    self._pack_requests.append(Request(head, b"", time.monotonic(), None))
                    await HttpChannel(writer).send_response(200, self._scenario.create_pack())
                elif (body := await read_body(reader, head)) and b"probe=1" not in head:
                    headers = self.create_tickets_header() if self._scenario.create_pack else b""
                    is_upload = wire.UPLOADS_PATH.encode() in head
                    self._handle_request(head, body, HttpChannel(writer, headers), is_upload)

    async def wait_for_sync(self, min_time=0):
        """Skip the hedges of requests that were already answered."""
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                try:
                    request = await asyncio.wait_for(self.syncs.get(), _ONLINE_NOTICE_SECONDS)
                    if request.time > min_time and not request.channel.is_closed():
                        return request
                except TimeoutError:
                    await self.call_app("notify_online")

    async def _browse_feed(self, request, is_active, barriers):
        """With `barriers`, an active device does not wait afterwards, so its deferred work is still running.

        Its idle partner waits for it, so that both end their sessions at once and under the same CPU load.
        """
        if not barriers:
            feed = await self.call_app("browse_feed", is_active)
            await asyncio.sleep(request.time + _BROWSING_SECONDS - time.monotonic())
            return feed
        await asyncio.sleep(request.time + _IDLE_SECONDS - time.monotonic())
        await asyncio.wait_for(barriers.all_devices.wait(), TIMEOUT_SECONDS)
        feed = await self.call_app("browse_feed", is_active)
        await asyncio.wait_for(barriers.pair.wait(), TIMEOUT_SECONDS)
        return feed

    async def _probe_after_session(self, request):
        """End the session, and answer the pending `request` in a way that the device reacts to at once."""
        await self.call_app("end_session")
        await asyncio.sleep(0.005)
        await request.channel.probe_device()

    async def run_rounds(self, steps, is_active, barriers):
        rounds, is_accepted, request, session_end = [], None, None, None
        if barriers:  # Otherwise the first sync would wait for the slowest process to start.
            await self.call_app("pop_events")
            await asyncio.wait_for(barriers.all_devices.wait(), TIMEOUT_SECONDS)
        while True:
            try:
                step = steps.send(is_accepted)
            except StopIteration:
                return rounds
            session_start = time.monotonic() if self._scenario.create_pack else 0  # A datagram has no close.
            await self.call_app("start_session")
            is_open = (
                request and isinstance(request.channel, WebSocketChannel) and not request.channel.is_closed()
            )
            previous = request if is_open else await self.wait_for_sync(session_start)
            start = time.monotonic()
            sent_bytes = await previous.channel.send_response(step.status, step.body, step.is_complete)
            if request and isinstance(request.channel, WebSocketChannel):
                self.is_blocked |= time.monotonic() - request.time > _UPLOAD_HEDGE_SECONDS
            request = await self.wait_for_sync(start)
            for _ in range(_MAX_HEDGE_COUNT):  # A hedge may cross the response, or supersede its connection.
                if step.is_accepted and request.body == previous.body:
                    await request.channel.send_response(step.status, step.body)
                    request = await self.wait_for_sync()
            counters = [
                wire.decode_message("SyncRequest", each.body[8:]).slate_counter
                for each in (previous, request)
            ]
            is_accepted = counters[1] > counters[0]
            retry_seconds = previous.time - session_end if session_end and not is_open else 0
            feed = await self._browse_feed(request, is_active, barriers)
            session_end = self.last_session_end = time.monotonic()
            await self._probe_after_session(request)
            reaction_seconds = time.monotonic() - session_end
            delays = {
                name: next((each.time - start for each in requests if each.time > start), 0)
                for name, requests in (
                    ("sync", [request]),
                    ("upload", self.uploads),
                    ("pack", self._pack_requests),
                )
            } | {"retry": retry_seconds}
            rounds.append(Round(step, sent_bytes, request, is_accepted, delays, feed, reaction_seconds))


async def record_trace(sdk_name, scenario, is_active, barriers):
    async with (server := _Server(scenario)).listen():
        with tempfile.TemporaryDirectory() as directory:
            options = [[server.url], TOKEN, directory, scenario.has_consent, scenario.daily_epsilon]
            prefix = create_disk_prefix(directory, scenario.disk_bytes) if scenario.disk_bytes else ()
            async with start_app(sdk_name, options, prefix) as server.call_app:
                rounds = await server.run_rounds(scenario.create_steps(), is_active, barriers)
                uploads = server.uploads
                if (
                    sdk_name in HOST_NAMES
                ):  # A host also uploads in the background, which races with its kill.
                    uploads = [each for each in uploads if each.time < server.last_session_end]
                return Trace(is_active, rounds, uploads, server.is_blocked)
