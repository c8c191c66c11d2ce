"""One app in its own process, and what its own server on loopback observes."""

import asyncio
import base64
import contextlib
import re
import tempfile
import time
from collections import namedtuple

from benchmarks.independent_check import wire
from benchmarks.independent_check.apps import start_app

TOKEN = base64.urlsafe_b64encode(b"\x01" * 126).decode()
_STALE_REFUSAL = b'{"code": "stale", "message": "", "retry_after_ms": 0}'
_TIMEOUT_SECONDS = 90
_ONLINE_NOTICE_SECONDS = 4  # After this long without a request, the app ends the SDK's backoff.
_BROWSING_SECONDS = 0.8  # The same on every device, and below the delay of a hedge.
_MAX_HEDGE_COUNT = 2
_CHUNK_BYTES = 1 << 18

Request = namedtuple("Request", "head body time writer")
# `request` is the sync that follows the step, and `delay_seconds` the time until it arrived.
# `close_seconds` is how long the device took to close a connection just after its session had ended.
Round = namedtuple("Round", "step sent_bytes request is_accepted delay_seconds feed close_seconds")
Trace = namedtuple("Trace", "is_active rounds uploads")


def create_disk_prefix(directory, disk_bytes):
    """Return a command prefix that mounts a small file system, which only that command sees."""
    script = f'mount -t tmpfs -o size={disk_bytes} tmpfs "$0" && exec "$@"'
    return "unshare", "--mount", "sh", "-c", script, directory


async def send_response(writer, status, body, is_complete=True, headers=b""):
    """Return how much of `body` was sent. It has no Content-Length, so the device must count by itself."""
    sent_bytes = 0
    with contextlib.suppress(ConnectionError):
        writer.write(b"HTTP/1.1 %d Status\r\n%sTransfer-Encoding: chunked\r\n\r\n" % (status, headers))
        while chunk := body[sent_bytes : sent_bytes + _CHUNK_BYTES]:
            writer.write(b"%x\r\n%s\r\n" % (len(chunk), chunk))
            await asyncio.wait_for(writer.drain(), _TIMEOUT_SECONDS)
            sent_bytes += len(chunk)
        writer.write(b"0\r\n\r\n" * is_complete)
    return sent_bytes


class _Server:
    def __init__(self):
        self.syncs, self.uploads, self.call_app = asyncio.Queue(), [], None

    async def serve_connection(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
            while head := re.sub(rb"127.0.0.1:\d+", b"", await reader.readuntil(b"\r\n\r\n")):
                body = await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
                if wire.SYNC_PATH.encode() in head:
                    self.syncs.put_nowait(Request(head, body, time.monotonic(), writer))
                else:
                    self.uploads.append(Request(head, body, time.monotonic(), None))
                    await send_response(writer, 410, _STALE_REFUSAL)

    async def wait_for_sync(self, min_time=0):
        """Skip the hedges of requests that were already answered."""
        async with asyncio.timeout(_TIMEOUT_SECONDS):
            while True:
                try:
                    request = await asyncio.wait_for(self.syncs.get(), _ONLINE_NOTICE_SECONDS)
                    if request.time > min_time and not request.writer.is_closing():
                        return request
                except TimeoutError:
                    await self.call_app("notify_online")

    async def measure_close_time(self, request):
        """End the session, and answer the pending `request` with bytes that are not HTTP."""
        await self.call_app("end_session")
        start = time.monotonic()
        await asyncio.sleep(0.005)
        request.writer.write(b"invalid\r\n\r\n")
        with contextlib.suppress(ConnectionError):
            await asyncio.wait_for(request.writer.wait_closed(), _TIMEOUT_SECONDS)
        return time.monotonic() - start

    async def run_rounds(self, steps, is_active, barrier):
        rounds, is_accepted = [], None
        while True:
            try:
                step = steps.send(is_accepted)
            except StopIteration:
                return rounds
            if barrier:
                await asyncio.wait_for(barrier.wait(), _TIMEOUT_SECONDS)
            await self.call_app("start_session")
            previous = await self.wait_for_sync()
            start = time.monotonic()
            sent_bytes = await send_response(previous.writer, step.status, step.body, step.is_complete)
            request = await self.wait_for_sync(start)
            for _ in range(_MAX_HEDGE_COUNT):  # A hedge may cross the response, or supersede its connection.
                if step.is_accepted and request.body == previous.body:
                    await send_response(request.writer, step.status, step.body)
                    request = await self.wait_for_sync()
            counters = [
                wire.decode_message("SyncRequest", each.body[8:]).slate_counter
                for each in (previous, request)
            ]
            is_accepted = counters[1] > counters[0]
            feed = await self.call_app("browse_feed", is_active)
            await asyncio.sleep(request.time + _BROWSING_SECONDS - time.monotonic())
            close_seconds = await self.measure_close_time(request)
            rounds.append(
                Round(step, sent_bytes, request, is_accepted, request.time - start, feed, close_seconds)
            )


async def record_trace(sdk_name, scenario, is_active, barrier):
    """With `barrier`, devices start each round together, so idle and active ones meet the same CPU load."""
    server = _Server()
    async with await asyncio.start_server(server.serve_connection, "127.0.0.1") as listener:
        with tempfile.TemporaryDirectory() as directory:
            url = f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
            options = [[url], TOKEN, directory, scenario.has_consent, scenario.daily_epsilon]
            prefix = create_disk_prefix(directory, scenario.disk_bytes) if scenario.disk_bytes else ()
            async with start_app(sdk_name, options, prefix) as server.call_app:
                rounds = await server.run_rounds(scenario.create_steps(), is_active, barrier)
                return Trace(is_active, rounds, server.uploads)
