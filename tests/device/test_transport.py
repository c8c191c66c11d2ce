import asyncio
import contextlib
import dataclasses
import itertools
import socket
import ssl

import pytest

from fixtures.scripted_gateway import GATEWAYS, VirtualPhone
from fixtures.waiting import wait_until
from splitrank.cluster.certificates import generate_cluster_secrets, write_node_secrets
from splitrank.config.node import NodeAddress
from splitrank.device.connection import Connection, HttpResponse
from splitrank.device.exchange import Request
from splitrank.device.runner import ClientRunner
from splitrank.device.transport import Transport, TransportConfig, TransportError, create_tls_context
from splitrank.gateway.https.tls import create_gateway_tls_context
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, SYNC_PATH, GatewayAddress
from splitrank.runtime.secrets import SecretFiles

BODY = bytes(range(256)) * 200
OK_RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(BODY), BODY)
NO_HEDGING = TransportConfig(timeout_seconds=120, hedge_margin_seconds=120)
HEDGING = TransportConfig(timeout_seconds=120)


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
                self.requests.append(await reader.readuntil(b"\r\n\r\nbody"))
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


def create_request(*gateways, is_first_slate=False):
    return Request(
        path=SYNC_PATH,
        body=b"body",
        gateways=gateways,
        is_first_slate=is_first_slate,
        due_time=0,
        failure_count=0,
    )


@pytest.mark.parametrize("is_tls", [False, True])
async def test_requests_share_one_connection_and_have_constant_headers(start_server, secret_files, is_tls):
    server = await start_server(create_gateway_tls_context(secret_files) if is_tls else None)
    transport = Transport(create_tls_context(secret_files.ca_certificate), config=NO_HEDGING)
    for _ in range(3):
        assert await transport.send(create_request(server.address)) == (200, BODY, server.address)
    transport.close_idle_connection()
    authority = server.address.url.partition("//")[2]
    expected_request = (
        f"POST /v2/sync HTTP/1.1\r\nHost: {authority}\r\nContent-Type: application/x-splitrank\r\n"
        "Content-Length: 4\r\n\r\nbody"
    )
    assert server.connection_count == 1 and server.requests == [expected_request.encode()] * 3


async def test_untrusted_certificate_gets_no_request(start_server, secret_files):
    server = await start_server(create_gateway_tls_context(secret_files))
    with pytest.raises(TransportError, match="CERTIFICATE_VERIFY_FAILED") as raised:
        await Transport(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), config=NO_HEDGING).send(
            create_request(server.address)
        )
    assert server.requests == [] and not raised.value.is_overload


async def test_reset_of_one_handshake_ends_the_other_attempts_at_that_gateway(unserved_socket):
    unserved_socket.listen()
    unserved_socket.setblocking(False)
    connect_count = 0

    class CountedConnection(Connection):
        async def connect(self):
            nonlocal connect_count
            connect_count += 1
            await super().connect()

    transport = Transport(config=HEDGING, create_connection=CountedConnection)
    sending = asyncio.create_task(transport.send(create_request(get_address(unserved_socket, "https"))))
    await wait_until(lambda: connect_count >= 2)
    (await asyncio.get_running_loop().sock_accept(unserved_socket))[0].close()
    with pytest.raises(TransportError, match="closed the connection") as raised:
        await sending
    assert raised.value.is_overload


async def test_first_slate_uses_its_own_port_and_honours_connection_close(start_server):
    regular, first = await start_server(), await start_server()
    first.response = OK_RESPONSE.replace(b"\r\n", b"\r\nConnection: close\r\n", 1)
    gateway = GatewayAddress(regular.address.url, int(first.address.url.rpartition(":")[2]))
    transport = Transport(config=NO_HEDGING)
    await transport.send(create_request(gateway, is_first_slate=True))
    await transport.send(create_request(gateway))
    assert (len(first.requests), len(regular.requests)) == (1, 1)


async def test_refused_connection_moves_to_the_next_gateway(start_server, unserved_socket):
    server = await start_server()
    request = create_request(get_address(unserved_socket), server.address)
    assert (await Transport(config=NO_HEDGING).send(request)).gateway == server.address
    with pytest.raises(TransportError, match="ConnectionRefusedError"):
        await Transport(config=NO_HEDGING).send(create_request(get_address(unserved_socket)))


async def test_silent_connect_is_hedged(start_server):
    silent, healthy = await start_server(), await start_server()

    class DroppedConnection(Connection):
        async def connect(self):
            if silent.address.url.endswith(self.endpoint.authority):
                await asyncio.Future()
            await super().connect()

    transport = Transport(config=HEDGING, create_connection=DroppedConnection)
    assert (await transport.send(create_request(silent.address, healthy.address))).gateway == healthy.address


@pytest.mark.parametrize(("is_after_backoff", "expected_count"), [(False, 2), (True, 1)])
async def test_overloaded_network_gets_at_most_one_extra_connect(is_after_backoff, expected_count):
    endpoints = []

    class DroppedConnection(Connection):
        async def connect(self):
            endpoints.append(self.endpoint)
            await asyncio.Future()

    config = TransportConfig(timeout_seconds=0.5, hedge_margin_seconds=0.001, slow_hedge_seconds=120)
    request = dataclasses.replace(create_request(*GATEWAYS), is_after_backoff=is_after_backoff)
    with pytest.raises(TransportError):
        await Transport(config=config, create_connection=DroppedConnection).send(request)
    assert len(endpoints) <= expected_count


@pytest.mark.parametrize(
    ("dropped_connects", "is_overload"), [({0, 1, 2}, False), (set(), False), ({1, 2}, True)]
)
@pytest.mark.slow
async def test_timeout_is_overload_only_if_some_connects_are_admitted_and_some_dropped(
    dropped_connects, is_overload
):
    connect_indexes = itertools.count()

    class ScriptedConnection(Connection):
        async def connect(self):
            if next(connect_indexes) in dropped_connects:
                await asyncio.Future()
            self.is_open = True

    config = TransportConfig(timeout_seconds=0.5, hedge_margin_seconds=0.001, slow_hedge_seconds=120)
    transport = Transport(config=config, create_connection=ScriptedConnection)
    with pytest.raises(TransportError, match="no response") as raised:
        await transport.send(create_request(GatewayAddress("https://127.0.0.1:1")))
    assert raised.value.is_overload == is_overload


async def test_request_that_the_main_port_drops_moves_to_the_background_port_and_then_ends():
    events = []

    class DroppedConnection(Connection):
        async def connect(self):
            events.append(("connect", self.endpoint.port))
            await asyncio.Future()

        def close(self):
            events.append(("close", self.endpoint.port))

    config = TransportConfig(timeout_seconds=120, slow_hedge_seconds=0.01, background_connect_seconds=0.01)
    transport = Transport(config=config, create_connection=DroppedConnection)
    with pytest.raises(TransportError, match="background port") as raised:
        await transport.send(create_request(GatewayAddress("https://127.0.0.1:1", 2, 3)))
    assert events == [("connect", 1), ("close", 1), ("connect", 3), ("close", 3)] and raised.value.is_overload


class QueuedConnection(Connection):
    """Port 1 drops SYNs. On any other port, the handshake waits until `is_served` is set."""

    def __init__(self, endpoint, ports, is_served):
        super().__init__(endpoint)
        ports.append(endpoint.port)
        self.is_served = is_served

    async def connect(self):
        if self.endpoint.port == 1:
            await asyncio.Future()

    async def start_tls(self, context):
        await self.is_served.wait()

    async def exchange(self, request):
        return HttpResponse(200, b"slate", b"")


@pytest.fixture
async def advance_time(monkeypatch):
    """Stop the event loop's clock, and return a function that advances it in steps of 10 ms."""
    clock = [0.0]
    monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: clock[0])

    async def advance(seconds):
        for _ in range(round(100 * seconds)):
            clock[0] += 0.01
            for _ in range(3):
                await asyncio.sleep(0)

    return advance


def send_to_queue(*, is_background=False, background_ports=(3, 4, 5)):
    ports, is_served = [], asyncio.Event()
    transport = Transport(create_connection=lambda endpoint: QueuedConnection(endpoint, ports, is_served))
    request = create_request(
        *(GatewayAddress(f"https://{port}.test:1", 2, port) for port in background_ports)
    )
    sending = asyncio.create_task(transport.send(dataclasses.replace(request, is_background=is_background)))
    return sending, ports, is_served


async def test_refused_sync_waits_in_the_background_queue_without_retrying(advance_time):
    sending, ports, is_served = send_to_queue()
    await advance_time(0.99)  # Before the kernel would retransmit a SYN.
    assert ports == [1, 1, 5]
    await advance_time(29)
    assert ports == [1, 1, 5]
    await advance_time(25)
    is_served.set()
    assert (await sending).body == b"slate" and ports == [1, 1, 5, 3]


async def test_sync_that_one_gateway_refused_does_not_wait_long_for_a_paused_one(advance_time):
    sending, ports, _ = send_to_queue(background_ports=(3, 4))
    await advance_time(4.1)
    sending.cancel()
    assert ports == [1, 1, 3, 4]


async def test_wait_in_the_background_queue_ends_as_an_overload(advance_time):
    sending, ports, _ = send_to_queue(is_background=True)
    await advance_time(29)
    assert ports == [3, 4]  # The first gateway might only have been paused.
    await advance_time(40)
    assert not sending.done()
    await advance_time(22)
    assert sending.exception().is_overload


async def test_hedges_that_replace_lost_messages_spend_no_budget(start_server):
    silent, healthy = await start_server(), await start_server()
    silent.is_answering.clear()
    transport = Transport(config=TransportConfig(timeout_seconds=60, slow_hedge_seconds=120))
    for _ in range(8):
        response = await transport.send(create_request(silent.address, healthy.address, healthy.address))
        assert response.gateway == healthy.address and transport.hedge_credit >= 2


async def test_proxy_refusal_of_a_hedge_does_not_cancel_the_admitted_attempt(start_server):
    admitting, refusing = await start_server(), await start_server()
    refusing.response = b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"

    class ObservedConnection(Connection):
        async def exchange(self, request):
            response = await super().exchange(request)
            admitting.is_answering.set()
            return response

    transport = Transport(config=NO_HEDGING, create_connection=ObservedConnection)
    admitting.is_answering.set()
    await transport.send(create_request(admitting.address))
    admitting.is_answering.clear()
    transport.config = HEDGING
    assert (await transport.send(create_request(admitting.address, refusing.address))).status == 200


async def test_paused_gateway_is_hedged_during_the_handshake(start_server, secret_files, unserved_socket):
    unserved_socket.listen()
    healthy = await start_server(create_gateway_tls_context(secret_files))
    transport = Transport(create_tls_context(secret_files.ca_certificate), config=HEDGING)
    response = await transport.send(create_request(get_address(unserved_socket, "https"), healthy.address))
    assert response.gateway == healthy.address


async def test_silent_kept_alive_connection_is_hedged(start_server):
    first, second = await start_server(), await start_server()
    transport = Transport(config=NO_HEDGING)
    await transport.send(create_request(first.address, second.address))
    first.is_answering.clear()
    transport.config = HEDGING
    assert (await transport.send(create_request(first.address, second.address))).gateway == second.address
    assert first.connection_count == 1


async def test_response_that_beats_the_early_connect_causes_no_second_request(start_server):
    first, second = await start_server(), await start_server()
    first.is_answering.clear()

    class DistantConnection(Connection):
        async def connect(self):
            if second.address.url.endswith(self.endpoint.authority):
                first.is_answering.set()
                await asyncio.Future()
            await super().connect()

    transport = Transport(config=HEDGING, create_connection=DistantConnection)
    transport.round_trip_seconds = 0.1
    assert (await transport.send(create_request(first.address, second.address))).gateway == first.address
    assert (len(first.requests), second.requests) == (1, [])


async def test_silent_gateway_is_hedged_slowly_without_credit(start_server):
    silent, healthy = await start_server(), await start_server()
    silent.is_answering.clear()
    transport = Transport(config=TransportConfig(timeout_seconds=120, slow_hedge_seconds=0.1))
    transport.hedge_credit = 0
    assert (await transport.send(create_request(silent.address, healthy.address))).gateway == healthy.address


@pytest.mark.parametrize("is_after_backoff", [False, True])
async def test_lost_request_is_repeated_although_the_other_gateways_are_silent(
    start_server, is_after_backoff
):
    server = await start_server()
    lost_requests = []

    class LossyConnection(Connection):
        async def connect(self):
            if not server.address.url.endswith(self.endpoint.authority):
                await asyncio.Future()
            await asyncio.sleep(0.02)  # Late, so the first connect to a silent gateway is cancelled.
            await super().connect()

        async def exchange(self, request):
            if not lost_requests:
                lost_requests.append(request)
                await asyncio.Future()
            return await super().exchange(request)

    config = TransportConfig(timeout_seconds=20, hedge_margin_seconds=0.001, slow_hedge_seconds=0.2)
    request = dataclasses.replace(
        create_request(server.address, *GATEWAYS[:2]), is_after_backoff=is_after_backoff
    )
    response = await Transport(config=config, create_connection=LossyConnection).send(request)
    assert response.gateway == server.address


async def test_first_slate_does_not_wait_for_the_slow_hedge(start_server):
    *silent_servers, healthy = [await start_server() for _ in range(3)]
    for server in silent_servers:
        server.is_answering.clear()
    transport = Transport(config=TransportConfig(timeout_seconds=60, slow_hedge_seconds=120))
    addresses = [server.address for server in (*silent_servers, healthy)]
    assert (await transport.send(create_request(*addresses, is_first_slate=True))).gateway == healthy.address


async def test_hedging_stops_when_every_gateway_is_slow(start_server):
    servers = [await start_server(), await start_server()]
    for server in servers:
        server.is_answering.clear()
    config = TransportConfig(timeout_seconds=0.2, hedge_margin_seconds=0.001)
    sent_requests = []

    class CountingConnection(Connection):
        async def exchange(self, request):
            sent_requests.append(request)
            return await super().exchange(request)

    transport = Transport(config=config, create_connection=CountingConnection)
    for _ in range(6):
        with pytest.raises(TransportError, match="no response within"):
            await transport.send(create_request(*(server.address for server in servers)))
    assert len(sent_requests) <= 6 + 2  # The initial hedge credit.


async def test_connection_that_the_server_closed_is_replaced(start_server):
    server = await start_server()
    server.should_close = True
    connections = []

    def create_connection(endpoint):
        connections.append(Connection(endpoint))
        return connections[-1]

    transport = Transport(config=NO_HEDGING, create_connection=create_connection)
    await transport.send(create_request(server.address))
    await wait_until(lambda: not connections[0].is_open)
    assert (await transport.send(create_request(server.address))).body == BODY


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
        await Transport(config=NO_HEDGING).send(create_request(server.address))


@pytest.mark.parametrize("should_withdraw", [False, True])
async def test_runner_cancels_requests_in_flight_and_keeps_or_deletes_the_upload(should_withdraw):
    phone = VirtualPhone()
    phone.run_session()
    phone.run_for(100)
    pending_paths = set()

    class StalledTransport(Transport):
        async def send(self, request):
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
