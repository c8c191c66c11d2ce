"""The server's side of each transport. It imports no product code."""

import asyncio
import base64
import contextlib
import hashlib
import os
import re
import struct
from itertools import cycle

from benchmarks.independent_check import datagrams

TIMEOUT_SECONDS = 90
_PROBE_TIMEOUT_SECONDS = 2
_CHUNK_BYTES = 1 << 18
_BINARY_FRAME, _PING_FRAME, _PONG_FRAME = 0x82, 0x89, 0x8A
_WEBSOCKET_GUID = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11"  # From RFC 6455.


class Listener(asyncio.DatagramProtocol):
    """A subclass defines `serve_connection` and `datagram_received`."""

    def __init__(self):
        self.url, self.transport, self._tickets = "", None, {}

    @contextlib.asynccontextmanager
    async def listen(self):
        async with await asyncio.start_server(self.serve_connection, "127.0.0.1") as server:
            address, loop = server.sockets[0].getsockname(), asyncio.get_running_loop()
            self.url = f"http://127.0.0.1:{address[1]}"
            self.transport, _ = await loop.create_datagram_endpoint(lambda: self, address)
            with contextlib.closing(self.transport):
                yield

    def issue_tickets(self, count):
        tickets = datagrams.split_tickets(os.urandom(count * datagrams.TICKET_BYTES))
        self._tickets |= {each[datagrams.SECRET_BYTES :]: each for each in tickets}
        return tickets

    def create_tickets_header(self):
        return b"SplitRank-Tickets: %s\r\n" % base64.urlsafe_b64encode(b"".join(self.issue_tickets(4)))

    def find_ticket(self, datagram):
        return self._tickets.get(datagrams.get_sealed_ticket(datagram))


async def read_body(reader, head):
    return await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))


class _Channel:
    def is_closed(self):
        return False

    def has_pending_sync(self):
        """Return whether the response to an upload must wait for that to a sync."""
        return False

    async def wait_for_turn(self):
        """Wait until an upload may be answered."""


class HttpChannel(_Channel):
    def __init__(self, writer, headers=b""):
        self._writer, self._headers = writer, headers

    def is_closed(self):
        return self._writer.is_closing()

    async def _send_chunks(self, head, body, encode_chunk, end):
        """Return how much of `body` was sent."""
        sent_bytes = 0
        with contextlib.suppress(ConnectionError):
            self._writer.write(head)
            while chunk := body[sent_bytes : sent_bytes + _CHUNK_BYTES]:
                self._writer.write(encode_chunk(chunk))
                await asyncio.wait_for(self._writer.drain(), TIMEOUT_SECONDS)
                sent_bytes += len(chunk)
            self._writer.write(end)
        return sent_bytes

    async def send_response(self, status, body, is_complete=True):
        """Return how much of `body` was sent. Without Content-Length, the device must count by itself."""
        head = b"HTTP/1.1 %d Status\r\n%sTransfer-Encoding: chunked\r\n\r\n" % (status, self._headers)
        end = b"0\r\n\r\n" * is_complete
        return await self._send_chunks(head, body, lambda each: b"%x\r\n%s\r\n" % (len(each), each), end)

    async def probe_device(self):
        """Send invalid bytes, and wait until the device closes the connection."""
        self._writer.write(b"invalid\r\n\r\n")
        with contextlib.suppress(ConnectionError):
            await asyncio.wait_for(self._writer.wait_closed(), TIMEOUT_SECONDS)


class WebSocketChannel(HttpChannel):
    def __init__(self, writer):
        super().__init__(writer)
        self._pongs, self._is_sync_answered = asyncio.Queue(), asyncio.Event()

    def has_pending_sync(self):
        return not self._is_sync_answered.is_set()

    async def wait_for_turn(self):
        await self._is_sync_answered.wait()

    async def read_messages(self, reader, head):
        """Accept the handshake `head`, and yield each binary message until the device closes."""
        digest = hashlib.sha1(re.search(rb"(?i)sec-websocket-key: (\S+)", head)[1] + _WEBSOCKET_GUID).digest()
        self._writer.write(
            b"HTTP/1.1 101 Status\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            b"Sec-WebSocket-Accept: %s\r\n\r\n" % base64.b64encode(digest)
        )
        while (start := await reader.readexactly(2))[0] in (_BINARY_FRAME, _PONG_FRAME):
            length = int.from_bytes(await reader.readexactly(2)) if start[1] == 0xFE else start[1] & 0x7F
            mask, content = await reader.readexactly(4), await reader.readexactly(length)
            if start[0] == _PONG_FRAME:
                self._pongs.put_nowait(content)
            else:
                if not (message := bytes(map(int.__xor__, content, cycle(mask))))[0]:
                    self._is_sync_answered.clear()
                yield message
        self._writer.close()

    async def probe_device(self):
        """Wait for the answer to a ping. After invalid bytes, the device would no longer use a WebSocket."""
        self._writer.write(bytes([_PING_FRAME, 0]))
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._pongs.get(), _PROBE_TIMEOUT_SECONDS)

    async def send_response(self, status, body, is_complete=True):
        """Return 0, because the platform reads a whole message before an SDK can refuse it."""
        head = struct.pack(">BBQ", _BINARY_FRAME, 127, 3 + len(body) + (not is_complete)) + b"%d" % status
        await self._send_chunks(head, body, bytes, b"")
        if is_complete:
            self._is_sync_answered.set()
        return 0


class DatagramChannel(_Channel):
    """`listener.used_tickets` is a queue of the ticket of each later datagram."""

    def __init__(self, listener, address, ticket, request):
        self._listener, self._address, self._ticket, self._request = listener, address, ticket, request

    def _send_parts(self, status, tickets, message):
        for part in datagrams.split_response(self._request.request_id, status, tickets, message):
            self._listener.transport.sendto(datagrams.encode_part(self._ticket, part), self._address)

    async def send_response(self, status, body, is_complete=True):
        tickets = self._listener.issue_tickets(self._request.ticket_count)
        self._send_parts(datagrams.OK if status == 200 else datagrams.REFUSED, tickets, body)
        return len(body)

    async def probe_device(self):
        """Demand a new exchange, and wait until the device starts it."""
        self._send_parts(datagrams.RETRY, tickets := self._listener.issue_tickets(1), b"")
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                while await self._listener.used_tickets.get() not in tickets:
                    pass
