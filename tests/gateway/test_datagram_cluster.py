"""Datagrams on real nodes, networks and balancers."""

import asyncio
import contextlib
import functools
import os
import select
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest
import pytest_asyncio

from fixtures.cluster import create_items, run_cluster
from fixtures.datagram_client import DatagramSocket, create_exchange
from fixtures.http_client import HttpConnection, WebSocketConnection
from fixtures.waiting import wait_until
from splitrank.admin.backup import create_backup
from splitrank.cluster.key_rotation import activate_key, add_key, retire_keys, update_key_files
from splitrank.cluster.ports import reserve_port_block
from splitrank.config.node import PORTS_PER_NODE
from splitrank.membership.ticket_seeds import TICKET_SEEDS_KEY, decode_seeds
from splitrank.protocol.datagrams import (
    TICKETS_HEADER,
    TICKETS_QUERY,
    RequestKind,
    ResponseStatus,
    parse_tickets,
)
from splitrank.protocol.messages import (
    SYNC_PATH,
    UPLOADS_PATH,
    OutcomeStatus,
    SyncRequest,
    SyncResponse,
    UploadKind,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.refusals import Refusal, RefusalCode
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import decode_response, encode_message

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]

REPOSITORY = Path(__file__).parents[2]
REQUEST_LIMIT = 300
ITEMS = create_items(500)  # A response with their second block has 4,700 to 5,300 bytes.
TEMPORARY_CODES = RefusalCode.OVERLOADED, RefusalCode.UNAVAILABLE, RefusalCode.RETRY_ELSEWHERE


class Phone:
    def __init__(self, cluster, operator, host="127.0.0.1"):
        self.host = host
        self.name = os.urandom(8).hex()
        self.token = parse_token(operator.issue_token(self.name))
        self.tls_context = ssl.create_default_context(cafile=cluster.secret_files.ca_certificate)

    async def post_message(self, port, path, message):
        with contextlib.closing(
            await HttpConnection.open(port, self.tls_context, None, self.host)
        ) as connection:
            return await connection.send_request(path, message)

    async def fetch_ticket(self, port):
        async def send_sync():
            with contextlib.suppress(ConnectionRefusedError):
                message = encode_message(SyncRequest(token=self.token))
                response = await self.post_message(port, f"{SYNC_PATH}?{TICKETS_QUERY}", message)
                return TICKETS_HEADER.lower() in response.headers and response

        response = await wait_until(send_sync)
        self.ticket, self.ticket_time = (
            parse_tickets(response.headers[TICKETS_HEADER.lower()])[0],
            time.time(),
        )
        self.cursor = decode_response(response.body, SyncResponse)

    def encode_sync(self, **fields):
        """Without a feature space, the response has the model, vectors and a block: over three parts."""
        names = ("model_version", "library_id", "catalog_revision", "block_count")
        fields |= {name: getattr(self.cursor, name) for name in names}
        fields["block_count"] -= 1
        return encode_message(SyncRequest(token=self.token, **fields))

    def encode_upload(self):
        return encode_message(UploadRequest(self.token, os.urandom(16), 1, UploadKind.DELTA, b"\1"))

    async def send_request(self, client, message, kind=RequestKind.REFRESH_SYNC):
        for _ in range(2):
            response = await client.send_request(self.ticket, message, kind, time.time() - self.ticket_time)
            if response.tickets:
                self.ticket, self.ticket_time = response.tickets[0], time.time()
            if response.status is not ResponseStatus.RETRY:
                break
        return response

    async def send_until_answered(self, client, message, response_type, kind=RequestKind.REFRESH_SYNC):
        """Repeat the request after a temporary refusal or a loss, which a busy machine can cause."""

        async def send_once():
            try:
                response = await asyncio.wait_for(self.send_request(client, message, kind), 3)
            except TimeoutError:
                return None
            if response.status is ResponseStatus.OK:
                self.response_size = len(response.message)
                return decode_response(response.message, response_type)
            assert response.status is ResponseStatus.REFUSED
            assert msgspec.json.decode(response.message, type=Refusal).code in TEMPORARY_CODES
            return None

        return await wait_until(send_once)

    async def fetch_receipt(self, client, upload):
        return (await self.send_until_answered(client, upload, UploadResponse, RequestKind.UPLOAD)).receipt


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def running(tmp_path_factory):
    settings = {
        "gateway": {"tls_enabled": True, "device_request_limit": REQUEST_LIMIT, "retry_port_enabled": True}
    }
    directory = tmp_path_factory.mktemp("cluster")
    async with run_cluster(directory, ITEMS, node_count=3, settings=settings) as running:
        for port in list_ports(running[0]):  # Each gateway has read the seeds.
            await Phone(*running).fetch_ticket(port)
        yield running


def list_ports(cluster):
    return [node.config.address.gateway_port for node in cluster.nodes]


async def test_upload_that_is_repeated_and_replayed_at_every_node_counts_once_and_spends_no_limit(running):
    (cluster, operator), phone, receipts = running, Phone(*running), set()
    await phone.fetch_ticket(list_ports(cluster)[0])
    upload = phone.encode_upload()
    captured = create_exchange(phone.ticket, upload, RequestKind.UPLOAD).create_datagram(0)
    for port in list_ports(cluster):
        with DatagramSocket(port) as client:
            for _ in range(3 * REQUEST_LIMIT // 50):
                for _ in range(50):
                    client.send(captured)
                await phone.send_until_answered(client, phone.encode_sync(), SyncResponse)
            receipts.add(await phone.fetch_receipt(client, upload))
    assert len(receipts) == 1
    version = (await operator.publish()).model.version

    async def get_final_outcome():
        request = phone.encode_sync(receipts=tuple(receipts))
        [outcome] = (await phone.send_until_answered(client, request, SyncResponse)).outcomes
        return outcome.status and (outcome.status, outcome.version)

    with DatagramSocket(port) as client:
        assert await wait_until(get_final_outcome) == (OutcomeStatus.COUNTED, version)


async def test_changed_address_costs_one_round_trip(running):
    phone, port = Phone(*running), list_ports(running[0])[0]
    await phone.fetch_ticket(port)
    with DatagramSocket(port, source_host="127.0.0.2") as client:
        status, [ticket], _ = await client.send_request(phone.ticket, phone.encode_sync())
        assert status is ResponseStatus.RETRY and len(client.received) == 1
        assert (await client.send_request(ticket, phone.encode_sync())).status is ResponseStatus.OK
        assert len(client.received) > 4 and max(map(len, client.received)) == 1200


async def test_revoked_device_is_refused_and_gets_no_ticket(running):
    phone, port = Phone(*running), list_ports(running[0])[0]
    await phone.fetch_ticket(port)
    command = ["device", "revoke", phone.name, "--config", running[0].nodes[0].config_path]
    await asyncio.to_thread(subprocess.run, [sys.executable, "-m", "splitrank", *command], check=True)

    async def get_refusal():
        response = await phone.send_request(client, phone.encode_sync())
        return response.status is ResponseStatus.REFUSED and response

    with DatagramSocket(port) as client:
        _, tickets, message = await wait_until(get_refusal)
    assert not tickets and b"revoked" in message


async def test_backup_holds_no_seed_of_a_ticket_key(running, tmp_path):
    [seed] = decode_seeds(await running[1].stores.control.get_value(TICKET_SEEDS_KEY))
    await create_backup(running[1], tmp_path / "backup", lambda *_: None)
    assert seed.secret not in (tmp_path / "backup").read_bytes()


async def test_health_port_serves_no_device(running):
    phone, port = Phone(*running), running[0].config.address.health_port
    response = await phone.post_message(port, SYNC_PATH, encode_message(SyncRequest(token=phone.token)))
    assert response.refusal.code is RefusalCode.NOT_FOUND


@pytest.mark.parametrize(("listen_host", "hosts"), [("::", ["::1", "127.0.0.1"]), ("::1", ["::1"])], ids=str)
async def test_every_transport_works_over_ipv6(tmp_path, listen_host, hosts):
    settings = {"listen_host": listen_host, "store": {"backend": "etcd"}, "gateway": {"tls_enabled": True}}
    async with run_cluster(tmp_path, ITEMS, settings=settings) as running:
        [port] = list_ports(running[0])
        for host in hosts:
            phone = Phone(*running, host)
            phone.tls_context.check_hostname = False
            await phone.fetch_ticket(port)
            with DatagramSocket(port, host, host) as client:  # The ticket from HTTPS names this address.
                assert len((await client.send_request(phone.ticket, phone.encode_sync())).message) > 3600
                assert await phone.fetch_receipt(client, phone.encode_upload())
            with contextlib.closing(
                await WebSocketConnection.open(port, phone.tls_context, None, host)
            ) as session:
                assert (await session.send_request(SYNC_PATH, phone.encode_sync())).status == 200


@contextlib.contextmanager
def run_balancer(directory, port, ports):
    """Run the files of deploy/ on loopback. Yield the path of the upstream's servers."""
    servers_path, nginx_command = directory / "servers.conf", f"nginx -p {directory} -c nginx.conf -e stderr"
    directives = (
        (REPOSITORY / "deploy/nginx.conf").read_text().replace("listen 443", f"listen 127.0.0.1:{port}")
    )
    directives = directives.replace("/etc/nginx/splitrank-servers.conf", str(servers_path))
    roots = Path(shutil.which("nginx")).resolve().parents[1] / "nginx/debian", Path("/")
    modules = [root / "usr/lib/nginx/modules/ngx_stream_module.so" for root in roots]
    prelude = next((f"load_module {path};" for path in modules if path.exists()), "")
    (directory / "nginx.conf").write_text(
        f"{prelude} daemon off; pid pid; events {{}} stream {{\n{directives}}}"
    )
    environment = os.environ | {
        "SERVERS_PATH": str(servers_path),
        "RELOAD_COMMAND": f"{nginx_command} -s reload",
    }
    nodes = [f"127.0.0.1:{each}" for each in ports]
    servers_path.write_text("".join(f"server {node};\n" for node in nodes))
    retry_servers = (f"server 127.0.0.1:{each + PORTS_PER_NODE - 1};\n" for each in ports)
    Path(f"{servers_path}.retries").write_text("".join(retry_servers))
    with (
        subprocess.Popen(nginx_command.split()) as nginx,
        subprocess.Popen([REPOSITORY / "deploy/nginx-check-nodes", *nodes], env=environment) as checker,
    ):
        try:
            yield servers_path
        finally:
            checker.terminate()
            nginx.terminate()


@pytest.mark.skipif(not shutil.which("nginx"), reason="nginx is not on PATH; `make test` installs it")
async def test_balancer_serves_everything_on_one_port_and_avoids_a_silent_node(running, tmp_path):
    phone, ports, (port, reservation) = Phone(*running), list_ports(running[0]), reserve_port_block()

    async def count_answers():
        """Send two datagrams for each node, each from a new socket, as devices do."""
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(DatagramSocket(port)) for _ in range(2 * len(ports))]
            requests = [
                asyncio.create_task(phone.send_request(each, phone.encode_sync())) for each in clients
            ]
            answered, _ = await asyncio.wait(requests, timeout=2)
            for request in requests:
                request.cancel()
            await asyncio.wait(requests)
            return len(answered)

    async def is_every_datagram_answered():
        return await count_answers() == 2 * len(ports)

    async def is_https_upload_acknowledged():
        response = await phone.post_message(port, UPLOADS_PATH, phone.encode_upload())
        assert response.status == 200 or response.refusal.code in TEMPORARY_CODES
        return response.status == 200

    async def is_retry_port_reached():
        """Only that port closes a connection after its first response."""
        context = ssl.create_default_context(cafile=running[0].secret_files.ca_certificate)
        context.check_hostname = False
        streams = await asyncio.open_connection("127.0.0.1", port, ssl=context, server_hostname="retry.test")
        with contextlib.closing(HttpConnection(*streams)) as connection:
            response = await connection.send_request(SYNC_PATH, phone.encode_sync())
        return response.status == 200 and response.headers.get("connection") == "close"

    with reservation, run_balancer(tmp_path, port, ports) as servers_path:
        await phone.fetch_ticket(port)
        for _ in ports:
            with DatagramSocket(port, source_host="127.0.0.2") as client:
                await phone.send_until_answered(client, phone.encode_sync(), SyncResponse)
                assert phone.response_size > 3600  # It needs over three datagrams.
                assert await phone.fetch_receipt(client, phone.encode_upload())
        await wait_until(is_https_upload_acknowledged)
        running[0].nodes[2].send_signal(signal.SIGSTOP)
        try:
            await wait_until(is_every_datagram_answered, 60)
        finally:
            running[0].nodes[2].send_signal(signal.SIGCONT)
        await wait_until(lambda: servers_path.read_text().count("server") == len(ports))
        await wait_until(is_retry_port_reached)
        retry_urls = {f"https://127.0.0.1:{node.config.address.retry_port}" for node in running[0].nodes}
        assert phone.cursor.gateways[0].retry_url in retry_urls


async def test_tickets_survive_a_restart_and_a_rotation_of_token_keys_until_theirs_is_retired(tmp_path):
    async with run_cluster(tmp_path, settings={"gateway": {"tls_enabled": True}}) as (cluster, operator):
        phone, [port], [node] = Phone(cluster, operator), list_ports(cluster), cluster.nodes
        await phone.fetch_ticket(port)
        old_ticket = phone.ticket
        await node.stop()
        update_key_files(tmp_path, lambda keys: activate_key(add_key(keys)))
        await node.start()
        await Phone(cluster, operator).fetch_ticket(port)

        async def is_unknown(ticket):
            return (await client.send_request(ticket, b"")).status is ResponseStatus.UNKNOWN_TICKET

        with DatagramSocket(port) as client:
            assert (await phone.send_request(client, phone.encode_sync())).status is ResponseStatus.OK
            update_key_files(tmp_path, retire_keys)
            await wait_until(functools.partial(is_unknown, old_ticket))
            assert not await is_unknown(phone.ticket)


async def check_forged_source_and_small_mtu(directory):
    """Runs in a network namespace whose only interface is loopback."""
    settings = {"listen_host": "0.0.0.0", "gateway": {"tls_enabled": True}}
    async with run_cluster(directory, settings=settings) as (cluster, operator):
        phone, [port] = Phone(cluster, operator), list_ports(cluster)
        await phone.fetch_ticket(port)
        with (
            DatagramSocket(port, host="127.0.0.5") as client,  # It accepts replies only from that address.
            DatagramSocket(port, source_host="127.0.0.9") as victim,
            socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW) as forger,
        ):
            exchange = create_exchange(phone.ticket, phone.encode_sync())
            hosts = socket.inet_aton("127.0.0.9") + socket.inet_aton("127.0.0.1")
            for source_port in (0, victim.getsockname()[1]):  # The kernel refuses a reply to port 0.
                datagram = exchange.create_datagram(0)
                headers = struct.pack(
                    "!B7xBB2x8sHHH2x",
                    0x45,
                    64,
                    socket.IPPROTO_UDP,
                    hosts,
                    source_port,
                    port,
                    8 + len(datagram),
                )
                forger.sendto(headers + datagram, ("127.0.0.1", 0))
            assert (await victim.receive_response(exchange)).status is ResponseStatus.RETRY
            assert len((await phone.send_request(client, phone.encode_sync())).message) > 3 * len(datagram)
            assert (
                sum(map(len, victim.received)) < len(datagram) and not select.select([victim], [], [], 0)[0]
            )
    names, values = map(str.split, Path("/proc/net/snmp").read_text().splitlines()[:2])
    assert values[names.index("FragCreates")] == "0"


async def test_forged_source_is_not_amplified_and_an_mtu_of_1280_fragments_nothing(tmp_path):
    unshare = ["unshare", "--net", "--map-root-user"]
    if not shutil.which("unshare") or subprocess.run([*unshare, "ip", "link"]).returncode:
        pytest.skip("this host cannot create a network namespace")
    script = 'ip link set lo up mtu 1280 && PYTHONPATH=. exec "$@"'
    subprocess.run(
        [*unshare, "sh", "-c", script, "sh", sys.executable, __file__, tmp_path], cwd=REPOSITORY, check=True
    )


if __name__ == "__main__":
    asyncio.run(check_forged_source_and_small_mtu(Path(sys.argv[1])))
