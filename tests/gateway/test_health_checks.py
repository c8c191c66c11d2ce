"""Health checks on the devices' port of an overloaded HTTP server, over real sockets."""

import asyncio
import contextlib
import socket
import ssl
import sys
import time
from http import HTTPStatus

import psutil
import pytest
from msgspec.structs import replace

from fixtures.clocks import override_clock
from fixtures.http_client import HttpConnection, create_client_hello, format_request
from fixtures.waiting import wait_until
from splitrank.cluster.certificates import generate_cluster_secrets, write_node_secrets
from splitrank.cluster.deployment import create_node_configs
from splitrank.config.node import NodeAddress
from splitrank.gateway.admission import LoadMonitor, ShedLevel
from splitrank.gateway.https.connection_table import ServerLimits
from splitrank.gateway.https.health_checks import CheckSignatures, compute_signature
from splitrank.gateway.https.listener import QueuedSocket
from splitrank.gateway.https.messages import Response, format_head
from splitrank.gateway.https.overflow import OverflowProcess
from splitrank.gateway.https.server import HttpServer
from splitrank.gateway.https.tls import TlsTerminator, create_gateway_tls_context
from splitrank.membership.probes import probe_gateway
from splitrank.protocol.refusals import RefusalCode
from splitrank.runtime.secrets import SecretFiles

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux sheds load")


def create_terminator(directory):
    write_node_secrets(generate_cluster_secrets(), NodeAddress(name="node"), directory)
    return TlsTerminator(create_gateway_tls_context(SecretFiles(directory)))


def send_bytes(stack, port, content, source_host="127.0.0.1"):
    """Return a connected socket, without running the event loop."""
    client = stack.enter_context(socket.create_connection(("127.0.0.1", port), 10, (source_host, 0)))
    client.sendall(content)
    return client


@contextlib.asynccontextmanager
async def run_task(coroutine):
    task = asyncio.create_task(coroutine)
    await asyncio.sleep(0)
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])


@contextlib.asynccontextmanager
async def run_server(tls=None, signatures=None):
    """Yield the server, its port, its load monitor and the paths that it has answered."""
    paths, monitor = [], LoadMonitor()

    def handle_request(head, body, queue_delay, source_host):
        paths.append(head.path)
        return Response(format_head(HTTPStatus.OK), b"", head.method == "POST")

    limits = ServerLimits(max_connections=1000, idle_timeout_seconds=600, drain_timeout_seconds=0)
    server = HttpServer(handle_request, monitor, limits, tls, signatures)
    async with run_task(server.run()):
        yield server, server.listen("127.0.0.1", 0), monitor, paths


@pytest.mark.parametrize(
    ("source_host", "ciphers"),
    [("127.0.0.2", "DEFAULT"), ("127.0.0.1", "ECDHE+AESGCM")],
    ids=["nat", "proxy"],
)
async def test_check_gets_the_first_round_among_handshakes_while_datagrams_overload(
    tmp_path, source_host, ciphers
):
    signatures, device_hello = CheckSignatures(), create_client_hello()
    signatures.record_signature(compute_signature(source_host, create_client_hello(ciphers)))
    async with run_server(create_terminator(tmp_path), signatures) as (server, port, monitor, _):
        monitor.has_urgent_datagrams, monitor.shed_level = True, ShedLevel.UPLOADS
        server._serve_round()
        with contextlib.ExitStack() as stack:
            for index in range(200):
                if index == 100:
                    check = send_bytes(stack, port, create_client_hello(ciphers), source_host)
                send_bytes(stack, port, device_hello)
            server._serve_round()
            assert check.recv(1) == b"\x16"
            assert len(server.table.connections) == 4  # The check, and three devices.


@pytest.mark.parametrize("is_persistent", [False, True])
async def test_check_does_not_wait_behind_established_connections(is_persistent):
    check_request = format_request("/readyz", method="GET")
    async with run_server() as (_, port, _, paths):
        with contextlib.ExitStack() as stack:
            devices = [send_bytes(stack, port, format_request("/sync")) for _ in range(400)]
            send_bytes(stack, port, check_request)
            await wait_until(lambda: len(paths) == 401)
            check = send_bytes(stack, port, check_request if is_persistent else check_request[:12])
            await wait_until(lambda: len(paths) == 401 + is_persistent)
            await asyncio.sleep(0.05)
            paths.clear()
            for device in devices:
                device.sendall(format_request("/sync"))
            check.sendall(check_request if is_persistent else check_request[12:])
            await wait_until(lambda: len(paths) == 401)
    assert paths.index("/readyz") < 100


async def test_devices_with_the_signature_of_checks_overflow_only_after_a_burst_has_expired(tmp_path):
    signatures, client_hello, overflow = CheckSignatures(), create_client_hello(), []
    signatures.record_signature(compute_signature("127.0.0.1", client_hello))
    async with run_server(create_terminator(tmp_path), signatures) as (server, port, _, _):
        server._send_overflow = overflow.extend
        for start_time, delay_seconds, expected in [(0, 0.9, 0), (10, 1.1, 1), (20, 0.3, 1), (50, 0.9, 0)]:
            with contextlib.ExitStack() as stack:
                for _ in range(40):
                    send_bytes(stack, port, client_hello)
                for now in (start_time, *[start_time + delay_seconds] * 3):
                    with override_clock(get_monotonic_time=now.__float__):
                        server._serve_round()
            assert bool(overflow) == expected
            overflow.clear()


async def test_probe_of_another_node_leaves_no_signature():
    config = create_node_configs([NodeAddress(name, host=name) for name in "abc"], {})[0]
    config = replace(config, gateway=replace(config.gateway, tls_enabled=False))
    async with run_server(signatures=(signatures := CheckSignatures())) as (_, port, _, paths):
        await probe_gateway(config, NodeAddress("b", base_port=port))
    assert paths == ["/readyz"] and not signatures


def test_workers_share_signatures_until_they_expire_and_a_flood_evicts_none(tmp_path):
    first, second = (CheckSignatures(tmp_path / "signatures") for _ in range(2))
    for signature in range(2000):
        first.record_signature(signature)
    first.synchronize_files()
    second.synchronize_files()
    assert second == set(range(1024))
    for elapsed_seconds in (3000, 6000):
        with override_clock(get_monotonic_time=(time.monotonic() + elapsed_seconds).__float__):
            second.record_signature(0)
            second.synchronize_files()
            first.synchronize_files()
    assert first == second == {0}


@pytest.mark.slow
async def test_overflow_process_repeats_the_readiness_of_its_worker_and_refuses_devices(tmp_path):
    tls, unready_reason = create_terminator(tmp_path), ""
    overflow = OverflowProcess(tmp_path, lambda: unready_reason)

    async def send_request(path, method="GET"):
        context = ssl.create_default_context(cafile=SecretFiles(tmp_path).ca_certificate)
        opening = asyncio.create_task(HttpConnection.open(listening.getsockname()[1], context))
        with (await asyncio.get_running_loop().sock_accept(listening))[0] as accepted:
            overflow.send_sockets([QueuedSocket(accepted, "", 0.0)])
        with contextlib.suppress(OSError), contextlib.closing(await opening) as connection:
            return await connection.send_request(path, method=method)

    def list_processes():
        return [each for each in psutil.Process().children() if str(tmp_path) in each.cmdline()]

    with socket.create_server(("127.0.0.1", 0)) as listening:
        listening.setblocking(False)
        async with run_task(overflow.run(tls)):
            assert not list_processes()
            assert (await send_request("/readyz")).status == 200
            response = await send_request("/v2/sync", "POST")
            assert (response.refusal.code, response.headers["connection"]) == (
                RefusalCode.OVERLOADED,
                "close",
            )
            unready_reason = "this gateway is draining"
            assert (await send_request("/readyz")).refusal.message == unready_reason
            list_processes()[0].kill()
            assert (await wait_until(lambda: send_request("/healthz"))).status == 200
            tls.context = create_terminator(tmp_path).context
            assert (await wait_until(lambda: send_request("/healthz"))).status == 200
    assert not list_processes()
