import asyncio
import contextlib
import itertools
import socket
import ssl
from dataclasses import replace

import pytest

from fixtures.scripted_gateway import GATEWAYS, VirtualPhone, create_refusal
from fixtures.waiting import wait_until
from splitrank.cluster.certificates import generate_cluster_secrets, write_node_secrets
from splitrank.config.node import NodeAddress
from splitrank.device import Device, MemoryStorage
from splitrank.device.connection import Connection
from splitrank.device.exchange import Download, Request, Response
from splitrank.device.runner import ClientRunner
from splitrank.device.transport import Transport, TransportError, create_tls_context
from splitrank.gateway.https.tls import create_gateway_tls_context
from splitrank.protocol.datagrams import Ticket, format_tickets
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, SYNC_PATH, GatewayAddress, SyncRequest
from splitrank.protocol.refusals import RefusalCode
from splitrank.runtime.secrets import SecretFiles

BODY = bytes(range(256)) * 200
OK_RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(BODY), BODY)


class StubServer:
    """Answers each request with `response` once `is_answering` is set."""

    def __init__(self):
        self.response = OK_RESPONSE
        self.is_answering = asyncio.Event()
        self.is_answering.set()
        self.should_close = False
        self.connection_count = 0
        self.requests = []

    async def serve_connection(self, reader, writer):
        self.connection_count += 1
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                head = await reader.readuntil(b"\r\n\r\n")
                self.requests.append(
                    head + await reader.readexactly(int(head.split()[-1]) if head.startswith(b"POST") else 0)
                )
                await self.is_answering.wait()
                writer.write(self.response)
                await writer.drain()
                if self.should_close:
                    return


@pytest.fixture
async def start_server():
    listeners = []

    async def start(tls_context=None):
        server = StubServer()
        listener = await asyncio.start_server(server.serve_connection, "127.0.0.1", ssl=tls_context)
        listeners.append((server, listener))
        url = f"{'https' if tls_context else 'http'}://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        server.address = GatewayAddress(url)
        return server

    yield start
    for server, listener in listeners:
        server.is_answering.set()
        listener.close()


@pytest.fixture
def unserved_socket():
    """A bound port. It refuses connections, or after `listen` accepts them and never answers."""
    with socket.socket() as unserved:
        unserved.bind(("127.0.0.1", 0))
        yield unserved


@pytest.fixture
def secret_files(tmp_path):
    write_node_secrets(generate_cluster_secrets(), NodeAddress(name="test"), tmp_path)
    return SecretFiles(tmp_path)


def get_address(bound_socket, scheme="http"):
    url = f"{scheme}://127.0.0.1:{bound_socket.getsockname()[1]}"
    return GatewayAddress(url)


def send_request(transport, gateway, on_progress=lambda: None):
    return transport.send(Request(path=SYNC_PATH, body=b"body", gateways=(gateway, *GATEWAYS)), on_progress)


@pytest.mark.parametrize("is_tls", [False, True])
async def test_requests_share_one_connection_and_have_constant_headers(start_server, secret_files, is_tls):
    server = await start_server(create_gateway_tls_context(secret_files) if is_tls else None)
    transport = Transport(create_tls_context(secret_files.ca_certificate))
    for _ in range(3):
        assert await send_request(transport, server.address) == (200, BODY, server.address, ())
    transport.close_idle_connection()
    authority = server.address.url.partition("//")[2]
    expected_request = (
        f"POST /v2/sync HTTP/1.1\r\nHost: {authority}\r\nContent-Type: application/x-splitrank\r\n"
        "Content-Length: 4\r\n\r\nbody"
    )
    assert server.connection_count == 1 and server.requests == [expected_request.encode()] * 3


async def test_untrusted_certificate_gets_no_request(start_server, secret_files):
    server = await start_server(create_gateway_tls_context(secret_files))
    with pytest.raises(TransportError, match="CERTIFICATE_VERIFY_FAILED"):
        await send_request(Transport(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)), server.address)
    assert server.requests == []


async def test_response_reports_progress_and_tickets_and_may_close_the_connection(start_server):
    server, tickets, progress = await start_server(), [Ticket(b"\xff" * 16, b"\xfb" * 57)] * 4, []
    headers = f"\r\nConnection: close\r\nsplitrank-tickets: {format_tickets(tickets)}\r\n"
    server.response = OK_RESPONSE.replace(b"\r\n", headers.encode(), 1)
    transport = Transport()
    for _ in range(2):
        assert (await send_request(transport, server.address, lambda: progress.append(1))).tickets == tickets
    assert server.connection_count == 2 and len(progress) >= 2
    request = Request(path="/a", body=b"", gateways=(server.address,), download=Download(0, lambda *_: None))
    assert not (await transport.send(request, lambda: None)).tickets


async def test_downloads_share_a_connection_and_resume_from_an_offset(start_server):
    server, transport, chunks = await start_server(), Transport(), []
    download = Download(7, lambda status, chunk: chunks.append(chunk))
    await transport.send(
        Request(path="/a", body=b"", gateways=(server.address,), download=download), lambda: None
    )
    assert b"".join(chunks) == await transport.download(f"{server.address.url}/b?c") == BODY
    server.response = b"HTTP/1.1 404 Not Found\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"
    with pytest.raises(TransportError, match="status 404"):
        await transport.download(server.address.url)
    assert [request.split()[1] for request in server.requests] == [b"/a", b"/b?c", b"/"]
    assert b"Range: bytes=7-\r\n" in server.requests[0] and server.connection_count == 1


async def test_refused_connection_is_the_only_attempt(unserved_socket):
    with pytest.raises(TransportError, match="ConnectionRefusedError"):
        await send_request(Transport(), get_address(unserved_socket))


async def test_runner_leaves_a_silent_gateway_and_closes_its_connection(start_server):
    phone, connections = VirtualPhone(), []
    servers = {server.address: server for server in [await start_server(), await start_server()]}
    device = Device(gateways=list(servers), token=phone.token, storage=MemoryStorage())
    silent, healthy = map(servers.get, device.client.gateways.ordered)
    silent.is_answering.clear()
    body = phone.gateway.build_sync_response(SyncRequest(token=b""))
    healthy.response = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)

    def create_connection(endpoint):
        connections.append(Connection(endpoint))
        return connections[-1]

    with contextlib.closing(ClientRunner(device.client, Transport(create_connection=create_connection))):
        device.start_session()
        await wait_until(lambda: device.model_version and not connections[0].is_open)


async def test_connection_that_the_server_closed_is_replaced(start_server):
    server = await start_server()
    server.should_close = True
    connections = []

    def create_connection(endpoint):
        connections.append(Connection(endpoint))
        return connections[-1]

    transport = Transport(create_connection=create_connection)
    await send_request(transport, server.address)
    await wait_until(lambda: not connections[0].is_open)
    assert (await send_request(transport, server.address)).body == BODY


@pytest.mark.parametrize(
    ("response", "expected_message"),
    [
        (OK_RESPONSE[:-1], "closed the connection"),
        (b"\x00\x01 not HTTP\r\n\r\n", "invalid HTTP response"),
        (
            b"HTTP/1.1 200 OK\r\nContent-Length: 99999999\r\n\r\n" + bytes(2 * MAX_RESPONSE_BYTES),
            "exceeds|closed",
        ),
    ],
    ids=["truncated", "malformed", "oversized"],
)
async def test_invalid_response_is_a_transport_error(start_server, response, expected_message):
    server = await start_server()
    server.response, server.should_close = response, True
    with pytest.raises(TransportError, match=expected_message):
        await send_request(Transport(), server.address)


@pytest.mark.parametrize("should_withdraw", [False, True])
async def test_runner_cancels_requests_in_flight_and_keeps_or_deletes_the_upload(should_withdraw):
    phone = VirtualPhone()
    phone.run_session()
    phone.run_for(100)
    pending_paths = set()

    class StalledTransport(Transport):
        async def send(self, request, on_progress):
            pending_paths.add(request.path)
            try:
                await asyncio.Future()
            finally:
                pending_paths.remove(request.path)

    runner = ClientRunner(phone.device.client, StalledTransport())
    phone.device.start_session()
    phone.device.allow_background_upload()
    await wait_until(lambda: len(pending_paths) == 2)
    if should_withdraw:
        phone.device.set_consent(False)
        await wait_until(lambda: pending_paths == {SYNC_PATH})
    runner.close()
    await wait_until(lambda: not pending_paths)
    assert len(phone.device.client.uploader.queue.queued) == (0 if should_withdraw else 1)


async def test_long_install_lets_other_tasks_run_and_is_not_repeated():
    phone, sent_requests, turn_count = VirtualPhone(), [], 0

    class ScriptedTransport(Transport):
        async def send(self, request, on_progress):
            sent_requests.append(request)
            phone.device.client.packs.contents = [b""]  # Only packs are installed in slices.
            phone.clock.get_monotonic_time = itertools.count(phone.clock.now).__next__  # 1 s for each step.
            return Response(*phone.answer(request.path, request.body), request.gateways[0])

    with contextlib.closing(ClientRunner(phone.device.client, ScriptedTransport())):
        phone.device.start_session()
        while not phone.device.model_version:
            turn_count += bool(sent_requests)
            await asyncio.sleep(0)
    assert turn_count > 20 and len(sent_requests) == 1


async def test_first_of_two_responses_is_installed_although_it_takes_longer():
    phone, retry_event, sent_requests = VirtualPhone(), asyncio.Event(), []
    create_steps, extra_step_counts = phone.device.client.handle_response_in_steps, iter([1000])
    phone.device.client.handle_response_in_steps = lambda *arguments: itertools.chain(
        range(next(extra_step_counts, 0)), create_steps(*arguments)
    )

    class ScriptedTransport(Transport):
        async def send(self, request, on_progress):
            sent_requests.append(request)
            phone.device.client.packs.contents = [b""]  # Only packs are installed in slices.
            if len(sent_requests) == 1:  # It is answered just after its early retry.
                phone.clock.now += 1
                await retry_event.wait()
                phone.gateway.publish()
            else:
                phone.clock.get_monotonic_time = itertools.count(phone.clock.now).__next__
                retry_event.set()
            return Response(*phone.gateway.answer(request.path, request.body), request.gateways[0])

    with contextlib.closing(ClientRunner(phone.device.client, ScriptedTransport())):
        phone.device.start_session()
        await wait_until(lambda: phone.observer.installed_versions)
    assert phone.observer.installed_versions[0] == 1


@pytest.mark.parametrize(
    ("code", "expected_count"),
    [(RefusalCode.RETRY_ELSEWHERE, 2), (RefusalCode.UNAVAILABLE, 2), (RefusalCode.RATE_LIMITED, 1)],
)
async def test_connection_to_a_node_that_cannot_serve_is_not_reused(start_server, code, expected_count):
    server, transport = await start_server(), Transport()
    status, body = create_refusal(code)
    server.response = b"HTTP/1.1 %d Refused\r\nContent-Length: %d\r\n\r\n%b" % (status, len(body), body)
    for _ in range(2):
        await send_request(transport, server.address)
    transport.close_idle_connection()
    assert server.connection_count == expected_count


@pytest.mark.parametrize(("catalog_age_seconds", "expected_count"), [(30, 1), (31, 2)])
async def test_stale_gateway_gets_a_new_connection(start_server, catalog_age_seconds, expected_count):
    """Behind a load balancer, only a new connection reaches another node."""
    server, phone = await start_server(), VirtualPhone()
    device = Device(gateways=[server.address.url], token=phone.token, storage=MemoryStorage())
    phone.gateway.response_overrides = {"catalog_age_seconds": catalog_age_seconds}
    phone.open_feed()
    _, body = phone.gateway.answer(SYNC_PATH, phone.sent[0][1].body)
    server.response = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
    with contextlib.closing(ClientRunner(device.client, Transport(create_socket=None))):
        device.start_session()
        await wait_until(lambda: device.client.cache.state.slate_counter)
        device.request_sync()
        await wait_until(lambda: len(server.requests) >= 2)
    assert server.connection_count == expected_count


async def test_erased_upload_is_not_retransmitted():
    phone, transport, is_erased = VirtualPhone(uses_datagrams=True), Transport(), False
    phone.run_session()
    phone.device.allow_background_upload()
    phone.clock.now += 2
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        server.setblocking(False)
        port, loop = server.getsockname()[1], asyncio.get_running_loop()
        gateway = GatewayAddress(f"http://127.0.0.1:{port}", port, port)
        request = replace(
            phone.device.client.poll_request(), gateways=(gateway,), is_erased=lambda: is_erased
        )
        sending = asyncio.create_task(transport.send(request, lambda: None))
        await loop.sock_recv(server, 2048)
        transport.retransmit(request)
        await loop.sock_recv(server, 2048)
        is_erased = True
        transport.retransmit(request)
        server.sendto(b"end", server.getsockname())
        assert await loop.sock_recv(server, 2048) == b"end"
        sending.cancel()
