"""A real node, as real phones, proxies and clients without a token see it."""

import asyncio
import contextlib
import datetime
import ipaddress
import itertools
import os
import socket
import ssl

import aiohttp
import pytest
import pytest_asyncio
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from prometheus_client.parser import text_string_to_metric_families

from fixtures.cluster import run_cluster
from fixtures.http_client import HttpConnection, format_request
from fixtures.waiting import wait_until
from splitrank.protocol.messages import UPLOADS_PATH, UploadKind, UploadRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message
from splitrank.runtime.files import write_atomically

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]

MAX_CONNECTIONS = 200
device_numbers = itertools.count()


class Node:
    def __init__(self, cluster, operator):
        self.cluster, self.operator = cluster, operator
        self.files, self.address = cluster.secret_files, cluster.config.address

    def create_context(self):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_ecdh_curve("X25519")
        return context

    @contextlib.asynccontextmanager
    async def connect(self, context=None):
        connection = await HttpConnection.open(self.address.gateway_port, context or self.create_context())
        with contextlib.closing(connection):
            yield connection

    def encode_upload(self):
        token = parse_token(self.operator.issue_token(f"device-{next(device_numbers)}"))
        return encode_message(UploadRequest(token, os.urandom(16), 1, UploadKind.DELTA, b"\1"))

    async def get_readiness(self):
        async with self.connect() as connection:
            return await connection.send_request("/readyz", method="GET")

    async def is_serving(self, certificate):
        async with self.connect() as connection:
            encoded = connection.writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
            return x509.load_der_x509_certificate(encoded) == certificate

    async def read_metric(self, name, **labels):
        headers = {"Authorization": f"Bearer {self.files.admin_credential.read_text()}"}
        async with aiohttp.request(
            "GET", f"{self.cluster.config.admin_url}/metrics", headers=headers
        ) as response:
            families = text_string_to_metric_families(await response.text())
        return sum(each.value for family in families for each in family.samples if each[:2] == (name, labels))

    def install_certificate(self, *, start=-3600, end=3600, host="127.0.0.1", key=None, saved_key=None):
        """Write a self-signed certificate that is valid from `start` to `end` seconds from now."""
        key, now = key or ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
        name = x509.Name.from_rfc4514_string("CN=gateway")
        certificate = (
            x509.CertificateBuilder(name, name, key.public_key(), x509.random_serial_number())
            .not_valid_before(now + datetime.timedelta(seconds=start))
            .not_valid_after(now + datetime.timedelta(seconds=end))
            .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host))]), False)
            .sign(key, hashes.SHA256())
        )
        key_format = (
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        )
        write_atomically(self.files.gateway_certificate, certificate.public_bytes(serialization.Encoding.PEM))
        write_atomically(self.files.gateway_key, (saved_key or key).private_bytes(*key_format))
        return certificate


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def node(tmp_path_factory):
    settings = {"gateway": {"tls_enabled": True, "worker_count": 1, "max_connections": MAX_CONNECTIONS}}
    async with run_cluster(tmp_path_factory.mktemp("cluster"), settings=settings) as (cluster, operator):

        def is_admin_listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", cluster.config.address.admin_port)) == 0

        await wait_until(is_admin_listening)
        yield Node(cluster, operator)


async def test_generated_certificates_are_short_enough_for_apple_and_their_expiry_is_exported(node):
    for path in (node.files.gateway_certificate, node.files.node_certificate):
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        assert certificate.not_valid_after_utc - certificate.not_valid_before_utc < datetime.timedelta(825)
        expiry_time = await node.read_metric("splitrank_certificate_expiry_time_seconds", file=path.name)
        assert expiry_time == certificate.not_valid_after_utc.timestamp()


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
async def test_client_that_offers_only_p256_is_served(node, version):
    context = ssl.create_default_context(cafile=node.files.ca_certificate)
    context.maximum_version = version
    context.set_ecdh_curve("prime256v1")
    context.set_alpn_protocols(["h2", "http/1.1"])
    async with node.connect(context) as connection:
        assert (await connection.send_request(UPLOADS_PATH, node.encode_upload())).status == 200


async def test_handshake_that_the_client_refuses_is_counted(node):
    async def count_failures():
        name = "splitrank_gateway_handshakes_total"
        return await node.read_metric(name, result="failed") + await node.read_metric(
            name, result="abandoned"
        )

    assert await count_failures() == 0
    with pytest.raises(ssl.SSLCertVerificationError):
        await HttpConnection.open(node.address.gateway_port, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    assert await wait_until(count_failures, timeout=30) == 1


async def test_head_is_answered_like_get_without_a_body(node):
    async with node.connect() as connection:
        connection.writer.write(format_request("/readyz", method="HEAD"))
        head = await connection.reader.readuntil(b"\r\n\r\n")
        assert head.startswith(b"HTTP/1.1 200") and b"Content-Length: 3\r\n" in head
        connection.writer.write(format_request("/healthz", method="GET"))
        assert await connection.reader.readline() == b"HTTP/1.1 200 OK\r\n"


@pytest.mark.parametrize(
    "head",
    [
        "POST {path} HTTP/1.1\r\nConnection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings:",
        "POST https://feed.example.com:7400{path}?source=proxy HTTP/1.1",
        "\r\nPOST {path} HTTP/1.1",
        "POST {path} HTTP/1.1\r\nX-Forwarded-Client-Cert: " + "x" * 12_000,
    ],
    ids=["upgrade", "absolute_form", "empty_line", "long_header"],
)
async def test_head_that_a_proxy_wrote_is_served(node, head):
    async with node.connect() as connection:
        for _ in range(2):
            body = node.encode_upload()
            request_head = f"{head.format(path=UPLOADS_PATH)}\r\nContent-Length: {len(body)}\r\n\r\n"
            connection.writer.write(request_head.encode() + body)
            assert (await connection.read_response()).status == 200


async def test_chunked_body_is_served(node):
    async with node.connect() as connection:
        body = node.encode_upload()
        connection.writer.write(
            f"POST {UPLOADS_PATH} HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n".encode()
        )
        connection.writer.writelines(
            b"%x\r\n%b\r\n" % (len(part), part) for part in (body[:9], body[9:], b"")
        )
        assert (await connection.read_response()).status == 200


async def test_client_that_expects_100_continue_gets_it(node):
    async with node.connect() as connection, asyncio.timeout(30):
        body = node.encode_upload()
        head = f"POST {UPLOADS_PATH} HTTP/1.1\r\nExpect: 100-Continue\r\nContent-Length: {len(body)}\r\n\r\n"
        connection.writer.write(head.encode())
        assert await connection.reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.writer.write(body)
        assert (await connection.read_response()).status == 200


def start_handshake(node, port, source_host="127.0.0.1"):
    """Send a ClientHello, as a device with a long round trip does."""
    plain_socket = socket.create_connection(("127.0.0.1", port), 30, (source_host, 0))
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = node.create_context().wrap_bio(incoming, outgoing)

    def run_step(step):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return step()
            plain_socket.sendall(outgoing.read())
            assert incoming.write(plain_socket.recv(1 << 16)), "the gateway closed the connection"

    def send_upload():
        run_step(lambda: session.write(format_request(UPLOADS_PATH, node.encode_upload())))
        return run_step(session.read)

    with contextlib.suppress(ssl.SSLWantReadError):
        session.do_handshake()
    plain_socket.sendall(outgoing.read())
    return plain_socket, send_upload


@pytest.mark.parametrize("flood", ["one_byte", "client_hello", "handshake", "health_check"])
async def test_connections_without_a_token_do_not_displace_a_device(node, flood):
    port = node.address.gateway_port
    with contextlib.ExitStack() as stack:
        device_socket, send_upload = start_handshake(node, port, "127.0.0.2")
        stack.enter_context(device_socket).recv(1, socket.MSG_PEEK)
        for _ in range(2 * MAX_CONNECTIONS):
            if flood == "client_hello":
                stack.enter_context(start_handshake(node, port)[0]).recv(1)
                continue
            client = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            if flood == "one_byte":
                client.sendall(b"\x16")
                continue
            client = stack.enter_context(node.create_context().wrap_socket(client))
            if flood == "health_check":
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                client.sendall(format_request("/healthz", method="GET"))
                client.recv(1000)
        await asyncio.sleep(0.2)
        response = send_upload()
        assert response.startswith(b"HTTP/1.1 200") and b"Connection: close" not in response


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ({"end": -60}, "expired at"),
        ({"start": 600}, "is not valid until"),
        ({"host": "127.0.0.9"}, "public_host is '127.0.0.1'"),
        ({"saved_key": ec.generate_private_key(ec.SECP256R1())}, "its unencrypted key"),
    ],
)
async def test_certificate_that_devices_would_refuse_is_not_loaded(node, options, expected_text):
    log_path = node.cluster.nodes[0].log_path
    log_length = len(log_path.read_text())
    certificate = node.install_certificate(**options)
    await wait_until(lambda: expected_text in log_path.read_text()[log_length:], timeout=30)
    assert not await node.is_serving(certificate)
    assert (await node.get_readiness()).status == 200


async def test_node_is_unready_from_the_expiry_of_its_certificate_until_renewal(node):
    async def has_status(status):
        return (await node.get_readiness()).status == status

    node.install_certificate(end=8)
    await wait_until(lambda: has_status(503), timeout=30)
    assert "expired at" in (await node.get_readiness()).refusal.message
    certificate = node.install_certificate(start=2, key=rsa.generate_private_key(65537, 2048))
    await wait_until(lambda: has_status(200))
    assert await node.is_serving(certificate)
