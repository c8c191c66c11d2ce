"""A host whose other addresses answer nothing."""

import asyncio
import contextlib

import pytest

from fixtures.dead_addresses import DEAD_ADDRESSES, HOST, drop_packets, patch_resolver
from splitrank.device.connection import Connection, DatagramSocket, format_request
from splitrank.device.gateways import parse_endpoint

DEAD_TIMEOUT_SECONDS = 0.2
ATTEMPT_COUNT = 300  # On a slow machine, attempts at the working address time out too.


async def has_answer(send_request):
    for _ in range(ATTEMPT_COUNT):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DEAD_TIMEOUT_SECONDS):
                return await send_request() == b"ok"
    return False


@pytest.mark.parametrize("is_accepting", [False, True])
async def test_connections_reach_the_last_address(monkeypatch, is_accepting):
    async def answer_request(reader, writer):
        with contextlib.closing(writer):
            await reader.read(1000)
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")

    async def send_request():
        with contextlib.closing(Connection(endpoint)) as connection:
            await connection.connect()
            return (await connection.exchange(format_request(endpoint, "/", b""))).body

    patch_resolver(monkeypatch, [*DEAD_ADDRESSES, "127.0.0.1"])
    async with await asyncio.start_server(answer_request, "127.0.0.1") as server:
        port = server.sockets[0].getsockname()[1]
        endpoint = parse_endpoint(f"http://{HOST}:{port}")
        with drop_packets(port, is_accepting=is_accepting):
            assert await has_answer(send_request)
            assert await asyncio.wait_for(send_request(), 60) == b"ok", "the working address stays first"


async def test_datagrams_reach_the_middle_address(monkeypatch):
    class Server(asyncio.DatagramProtocol):
        def datagram_received(self, data, address):
            server.sendto(b"ok", address)

    async def send_request():
        with contextlib.closing(DatagramSocket(parse_endpoint(f"http://{HOST}:{port}"))) as socket:
            await socket.connect()
            socket.send(b"request")
            return await socket.receive()

    patch_resolver(monkeypatch, [DEAD_ADDRESSES[0], "127.0.0.1", DEAD_ADDRESSES[1]])
    server, _ = await asyncio.get_running_loop().create_datagram_endpoint(Server, ("127.0.0.1", 0))
    port = server.get_extra_info("sockname")[1]
    with contextlib.closing(server), drop_packets(port):
        assert await has_answer(send_request)
        assert await asyncio.wait_for(send_request(), 60) == b"ok", "the working address stays first"


async def test_link_local_address_keeps_its_scope(monkeypatch):
    hosts = []

    async def create_connection(_, host, port):
        hosts.append(host)

    patch_resolver(monkeypatch, ["fe80::1%1"])
    monkeypatch.setattr(asyncio.get_running_loop(), "create_connection", create_connection)
    await Connection(parse_endpoint(f"http://{HOST}:1")).connect()
    assert hosts == ["fe80::1%1"]
