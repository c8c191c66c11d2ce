"""One attack on an idle and an active app, each with its own server on loopback, and its checks."""

import asyncio
import contextlib
import re
import tempfile
import time
from dataclasses import dataclass, field, replace

from benchmarks.independent_check import datagrams, wire
from benchmarks.independent_check.apps import start_app
from benchmarks.independent_check.hostile_server.channels import HttpChannel, Listener, read_body
from benchmarks.independent_check.hostile_server.recording import TOKEN
from benchmarks.independent_check.hostile_server.scenarios import (
    create_body,
    create_compact_body,
    create_model,
)

_TIMEOUT_SECONDS = 100  # A device probes HTTPS after at most 60 s of silence, in a round that is 30 s away.
_MIN_ATTEMPT_COUNT = 3
_MAX_REQUESTS_PER_SECOND = 12
_MAX_PACK_BYTES = 24 << 20  # The default budget and the response limit, and the socket buffers of both sides.


@dataclass
class Trace:
    syncs: list = field(default_factory=list)
    request_times: list = field(default_factory=list)
    datagram_requests: list = field(default_factory=list)  # (size, nonce); no nonce for a foreign ticket.
    pack_heads: list = field(default_factory=list)
    pack_bytes: int = 0
    attempt_count: int = 0  # Of the attack.
    has_installed: bool = False
    is_reranked: bool = False


class _Server(Listener):
    def __init__(self, attack, tasks):
        super().__init__()
        self.trace, self._attack, self._tasks = Trace(), attack, tasks

    def _record_sync(self, body):
        self.trace.syncs.append(request := wire.decode_request(wire.SYNC_PATH, body))
        self.trace.has_installed |= request.model_version == 2
        return request

    def datagram_received(self, datagram, address):
        self.trace.request_times.append(time.monotonic())
        ticket = self.find_ticket(datagram)
        request, nonce = datagrams.decode_request(ticket, datagram) if ticket else (None, None)
        self.trace.datagram_requests.append((len(datagram), nonce))
        if request:
            self._record_sync(request.message)
            self.trace.attempt_count += 1
            tickets = self.issue_tickets(request.ticket_count or 1)
            parts = datagrams.split_response(
                request.request_id, datagrams.OK, tickets, create_compact_body(2)
            )
            self._tasks.create_task(self._send_datagrams(self._attack.change_parts(ticket, parts), address))

    async def _send_datagrams(self, contents, address):
        for _ in range(self._attack.repeat_count):
            if self.transport.is_closing():
                return
            for content in contents:
                self.transport.sendto(content, address)
            await asyncio.sleep(0.02)

    def _answer_sync(self, request):
        attack = self._attack
        if not request.model_version:
            return create_body(create_model(1))
        if attack.pack and not (request.downloaded_pack_count or self.trace.has_installed):
            self.trace.attempt_count += 1
            pack = wire.PackReference(attack.pack_name, wire.compute_digest(attack.pack), len(attack.pack))
            return create_compact_body(1, packs=[pack], pack_url=self.url.replace("127.0.0.1", "localhost"))
        if attack.change_parts and not attack.has_fallback:
            return None  # An answer would move the device to HTTP.
        body = create_compact_body(2, **{"applied_pack_count": request.downloaded_pack_count} | attack.fields)
        self.trace.attempt_count += not attack.change_parts
        return body

    async def _serve_pack(self, head, writer):
        self.trace.pack_heads.append(re.sub(rb"(localhost|127.0.0.1):\d+", b"", head))
        offset = int((re.findall(rb"(?i)range: bytes=(\d+)-", head) or [0])[0])
        status, headers, content = self._attack.serve_pack(self._attack.pack, offset)
        if b"Content-Length" in headers:
            writer.write(b"HTTP/1.1 %d Status\r\n%s\r\n%s" % (status, headers, content))
            await asyncio.sleep(0.2)
            raise ConnectionError
        self.trace.pack_bytes += await HttpChannel(writer, headers).send_response(status, content)

    async def serve_connection(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
            while head := await reader.readuntil(b"\r\n\r\n"):
                self.trace.request_times.append(time.monotonic())
                if head.startswith(b"GET"):
                    await self._serve_pack(head, writer)
                    continue
                response = self._answer_sync(self._record_sync(await read_body(reader, head)))
                headers = self.create_tickets_header() if self._attack.change_parts else b""
                await HttpChannel(writer, headers).send_response(200 if response else 503, response or b"")


async def _record_trace(sdk_name, attack, is_active):
    async with asyncio.TaskGroup() as tasks, contextlib.AsyncExitStack() as stack:
        trace = (server := _Server(attack, tasks)).trace
        await stack.enter_async_context(server.listen())
        options = [[server.url], TOKEN, stack.enter_context(tempfile.TemporaryDirectory()), False, 8]
        call_app = await stack.enter_async_context(start_app(sdk_name, options))
        await call_app("start_session")
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        while time.monotonic() < deadline and not (
            trace.has_installed or (not attack.must_install and trace.attempt_count > _MIN_ATTEMPT_COUNT)
        ):
            await asyncio.sleep(1)
            if len(trace.syncs) > 1 and not trace.is_reranked:
                trace.is_reranked = (await call_app("browse_feed", is_active))["is_reranked"] == [True]
        trace.is_reranked &= (await call_app("browse_feed", False))["is_reranked"] == [True]
    return trace


def _list_visible_values(trace):
    """The omitted fields follow from the timing of responses and downloads."""
    return {each._replace(slate_counter=0, downloaded_pack_count=0, max_pack_bytes=0) for each in trace.syncs}


def _check_traces(attack, idle, active):
    if (
        _list_visible_values(idle) != _list_visible_values(active)
        or idle.pack_heads[:1] != active.pack_heads[:1]
    ):
        yield "an idle and an active device sent different requests"
    for trace in (idle, active):
        times, nonces = trace.request_times, [nonce for _, nonce in trace.datagram_requests]
        if not trace.attempt_count:
            yield "the device gave no opportunity for the attack"
        if trace.has_installed != attack.must_install:
            yield f"has_installed is {trace.has_installed} after {len(times)} requests"
        if not trace.is_reranked:
            yield "the device stopped re-ranking"
        if any(
            late - early < 1 for early, late in zip(times, times[_MAX_REQUESTS_PER_SECOND:], strict=False)
        ):
            yield f"the device sent more than {_MAX_REQUESTS_PER_SECOND} requests in a second"
        if None in nonces:
            yield "the device used a ticket that no gateway issued"
        elif len(set(nonces)) < len(nonces):
            yield "the device reused a nonce"
        if sizes := {size for size, _ in trace.datagram_requests} - {400, 1200}:
            yield f"the device sent syncs of {sizes} bytes"
        if trace.pack_bytes > _MAX_PACK_BYTES:
            yield f"the device read {trace.pack_bytes} bytes of packs"
        for head in trace.pack_heads:
            if not head.startswith(f"GET {wire.PACKS_PATH}pack/".encode()) or TOKEN.encode() in head:
                yield f"the device sent {head!r}"


async def find_attack_violations(sdk_name, attack):
    """Return the violations, or else the planted ones that were not detected."""
    idle, active = await asyncio.gather(*(_record_trace(sdk_name, attack, each) for each in (False, True)))
    planted_fields = [
        ("syncs", [*active.syncs, wire.SyncRequest(continuation=b"sku-1")]),
        ("attempt_count", 0),
        ("has_installed", not attack.must_install),
        ("is_reranked", False),
        ("request_times", [0] * 20),
        *(("datagram_requests", each) for each in ([(400, None)], [(400, b"1")] * 2, [(401, b"1")])),
        ("pack_bytes", 64 << 20),
        ("pack_heads", [*active.pack_heads, b"GET /other"]),
    ]
    return list(dict.fromkeys(_check_traces(attack, idle, active))) or [
        f"the planted violation in {name} was not detected"
        for name, value in planted_fields
        if not any(_check_traces(attack, idle, replace(active, **{name: value})))
    ]
