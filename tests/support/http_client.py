"""A minimal HTTP client that gives tests control over every byte."""

import asyncio
from typing import NamedTuple

import msgspec

from splitrank.protocol.refusals import Refusal


class HttpResponse(NamedTuple):
    status: int
    headers: dict[str, str]
    body: bytes

    @property
    def refusal(self):
        return msgspec.json.decode(self.body, type=Refusal)


def format_request(path, body=b"", method="POST"):
    return f"{method} {path} HTTP/1.1\r\nHost: gateway\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


class HttpConnection:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    @classmethod
    async def open(cls, port, tls_context=None):
        return cls(*await asyncio.open_connection("127.0.0.1", port, ssl=tls_context))

    async def read_response(self):
        status_line, *header_lines = (await self.reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in header_lines)}
        body = await self.reader.readexactly(int(headers["content-length"]))
        return HttpResponse(int(status_line.split()[1]), headers, body)

    async def send_request(self, path, body=b"", method="POST"):
        self.writer.write(format_request(path, body, method))
        return await self.read_response()

    async def read_until_closed(self):
        """Return the bytes received before the server closed or reset the connection."""
        try:
            return await self.reader.read()
        except ConnectionError:
            return b""

    def close(self):
        self.writer.transport.abort()
