"""One request over POST, a WebSocket or datagrams, chosen at random. It imports no product code."""

import asyncio
import base64
import contextlib
import os
import socket
import time
from collections import deque
from urllib.parse import urlsplit

import aiohttp

from benchmarks.independent_check import datagrams, wire
from benchmarks.independent_check.history import DatagramExchange

TIMEOUT_SECONDS = 5
_REPAIR_DELAY_SECONDS = 0.3
_RETRY_PORT_OFFSET = 19
_HOST, _OTHER_HOST = "127.0.0.1", "127.0.0.2"
_HTTP_STATUSES = {"malformed": 400, "conflict": 409, "stale": 410, "expired": 410, "rate_limited": 429}


class Transports:
    def __init__(self, session, history, random, has_retry_port):
        """`has_retry_port` returns false while a node runs a release without that port."""
        self._has_retry_port = has_retry_port
        self._session, self._history, self._random = session, history, random
        self._tickets = deque(maxlen=256)  # Each with the time of its arrival, and the address that got it.

    async def send_request(self, url, path, body):
        """Return the HTTP status and the body, or status 0 without a response. Without `body`, send a GET."""
        senders = (self._send_http_request, self._send_websocket_message, *[self._send_datagrams] * 2)
        send = self._random.choice(senders) if body else self._send_http_request
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(TIMEOUT_SECONDS):
                return await send(url, path, body)
        return 0, b""

    def _add_tickets(self, tickets, host):
        self._tickets += [(ticket, time.time(), host) for ticket in tickets]
        self._history.tickets += tickets

    async def _send_http_request(self, url, path, body):
        query = "?datagrams=1" if body and len(self._tickets) < 64 else ""
        if self._has_retry_port() and body and self._random.random() < 0.2:
            origin, _, port = url.rpartition(":")
            url, query = f"{origin}:{int(port) + _RETRY_PORT_OFFSET}", ""
        async with self._session.request(
            "POST" if body else "GET", url + path + query, data=body
        ) as response:
            header = response.headers.get(datagrams.TICKETS_HEADER, "")
            self._add_tickets(datagrams.split_tickets(base64.urlsafe_b64decode(header)), _HOST)
            self._history.response_counts["HTTP"] += 1
            return response.status, await response.read()

    async def _send_websocket_message(self, url, path, body):
        async with self._session.ws_connect(f"{url}/v2/session", max_msg_size=5 << 20) as websocket:
            await websocket.send_bytes(bytes([path == wire.UPLOADS_PATH]) + body)
            if (message := await websocket.receive()).type != aiohttp.WSMsgType.BINARY:
                return 0, b""
        self._history.response_counts["WebSocket"] += 1
        return int(message.data[:3]), message.data[3:]

    async def _send_datagrams(self, url, path, body):
        """On loopback, a fifth of the requests come from another address."""
        if not self._tickets or len(body) > datagrams.MAX_MESSAGE_BYTES:
            return await self._send_http_request(url, path, body)
        kind = 0 if path == wire.UPLOADS_PATH else self._random.randint(1, 4)
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            udp_socket.setblocking(False)
            if urlsplit(url).hostname == _HOST and self._random.random() < 0.2:
                udp_socket.bind((_OTHER_HOST, 0))
            udp_socket.connect((urlsplit(url).hostname, urlsplit(url).port))
            status, message = await self._run_exchange(udp_socket, *self._tickets.popleft(), kind, body)
            if status == datagrams.RETRY and self._tickets:
                status, message = await self._run_exchange(udp_socket, *self._tickets.pop(), kind, body)
        if status not in (datagrams.OK, datagrams.REFUSED):
            return await self._send_http_request(url, path, body)
        self._history.response_counts["datagram"] += 1
        return _HTTP_STATUSES.get(wire.decode_refusal_code(message), 503) if status else 200, message

    async def _run_exchange(self, udp_socket, ticket, arrival_time, ticket_host, kind, body):
        """Lose some parts, and replay some successful requests. The status is None for an unknown ticket."""
        host, parts = _OTHER_HOST if _OTHER_HOST in udp_socket.getsockname() else _HOST, set()
        request = datagrams.Request(kind, os.urandom(8), 0, 1, b"", 0, body)
        self._history.datagram_exchanges.append(record := DatagramExchange(host == ticket_host, [], []))
        while not parts or len(parts) < min(parts).count:
            request = request._replace(
                ticket_age=int(time.time() - arrival_time),
                response_id=min(parts).response_id if parts else b"",
                received_mask=sum(1 << each.index for each in parts),
            )
            record.sent_sizes.append(udp_socket.send(sent := datagrams.encode_request(ticket, request)))
            with contextlib.suppress(TimeoutError):
                while not parts or len(parts) < min(parts).count:
                    async with asyncio.timeout(_REPAIR_DELAY_SECONDS if parts else None):
                        datagram = await asyncio.get_running_loop().sock_recv(udp_socket, 1 << 16)
                    if datagram == datagrams.UNKNOWN_TICKET_PREFIX + request.request_id:
                        return None, b""
                    if datagram[2:10] != request.request_id:
                        continue  # A late response to an earlier socket on this port.
                    part = datagrams.decode_part(ticket, datagram)
                    record.parts.append((len(datagram), part.count, part.nonce, hash(datagram)))
                    if not parts or self._random.random() > 0.1:
                        parts = {part, *(each for each in parts if each.response_id == part.response_id)}
        status, tickets, message = datagrams.join_response(parts)
        if status == datagrams.OK and self._random.random() < 0.1:
            with socket.socket(
                type=socket.SOCK_DGRAM
            ) as other_socket:  # Another port may reach another worker.
                other_socket.sendto(sent, udp_socket.getpeername())
        self._add_tickets(tickets, host)
        return status, message
