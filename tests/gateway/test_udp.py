import select
import socket

import pytest

from fixtures.datagram_client import DatagramSocket
from splitrank.compilation.memory import UINT8, view_array
from splitrank.compilation.sockets import decode_route
from splitrank.gateway.admission import RoundBudget
from splitrank.gateway.datagram import udp
from splitrank.gateway.datagram.outbox import Outbox, finish_transmission, start_transmission
from splitrank.gateway.datagram.queue import PacketQueue, select_packet
from splitrank.gateway.sources import get_source_prefix
from splitrank.protocol.datagrams import RequestKind

SO_NO_CHECK = 11
REQUEST_PREFIX = bytes([1, RequestKind.REFRESH_SYNC])


def receive_packets(server, packet_count):
    """Return each datagram with its route."""
    queue = PacketQueue()
    while queue.count_packets(RequestKind.REFRESH_SYNC) < packet_count:
        assert select.select([server], [], [], 60)[0]
        server.receive_packets(queue, 100, 0.0)
    queue.take_packets(0.0, RoundBudget())
    fields, packets = queue.record.fields, []
    for slot in fields.taken_slots[: queue.count_taken_packets()]:
        route = select_packet(fields, slot).route.copy()
        packets.append((view_array(fields.datagram, UINT8).tobytes(), route))
    return packets


def send_transmissions(server, transmissions):
    outbox = Outbox()
    fields = outbox.record.fields
    for content, route in transmissions:
        view_array(fields.ring, UINT8)[start_transmission(fields) :].data[: len(content)] = content
        finish_transmission(fields, route, len(content))
    server.send_outbox(outbox)


@pytest.mark.parametrize("implementation", ["native", "without_segmentation", "rejected_segments"])
@pytest.mark.parametrize(
    ("listen_host", "host"), [("127.0.0.1", "127.0.0.1"), ("::1", "::1"), ("::", "::1"), ("::", "127.0.0.1")]
)
def test_each_source_gets_its_own_datagrams_in_batches_beyond_one_vector(
    implementation, listen_host, host, monkeypatch
):
    monkeypatch.setattr(udp, "_RECEIVE_VECTOR_LENGTH", 4)
    if implementation == "without_segmentation":
        monkeypatch.setattr(udp, "_UDP_SEGMENT", 9999)
    with udp.open_udp_socket(listen_host, 0) as server:
        if implementation == "rejected_segments":
            server.setsockopt(socket.SOL_SOCKET, SO_NO_CHECK, 1)  # A segmented send then fails with EINVAL.
        clients = [DatagramSocket(server.getsockname()[1], host, host) for _ in range(10)]
        requests = [REQUEST_PREFIX + bytes([index]) * 1198 for index in range(len(clients))]
        for client, request in zip(clients, requests, strict=True):
            client.send(request + b"too long")
            client.send(request)
        packets = receive_packets(server, len(clients))
        sources = {
            (name.removeprefix("::ffff:"), port)
            for name, port in (decode_route(route) for _, route in packets)
        }
        assert sources == {each.getsockname()[:2] for each in clients}
        send_transmissions(server, [(request * request[-1] + b"last", route) for request, route in packets])
    for index, client in enumerate(clients):
        with client:
            client.settimeout(60)
            assert [client.recv(1 << 16) for _ in range(index + 1)] == [requests[index]] * index + [b"last"]


@pytest.mark.parametrize("host", ["127.0.0.1", "::1"])
def test_filter_drops_only_delayed_syncs(host):
    with (
        udp.open_udp_socket(host, 0) as server,
        DatagramSocket(server.getsockname()[1], host, host) as client,
    ):
        server.settimeout(60)
        for is_enabled, expected_kinds in [(True, [0, 2, 3, 4]), (False, [0, 1, 2, 3, 4])]:
            server.set_delayed_sync_filter(is_enabled)
            for kind in range(5):
                client.send(bytes([1, kind]))
            assert sorted(server.recv(2)[1] for _ in expected_kinds) == expected_kinds


@pytest.mark.parametrize("listen_host", ["0.0.0.0", "::"])
def test_reply_keeps_its_local_host_and_a_source_port_of_0_does_not_end_segmentation(listen_host):
    with (
        udp.open_udp_socket(listen_host, 0) as server,
        DatagramSocket(server.getsockname()[1], host="127.0.0.5") as client,
    ):
        client.send(REQUEST_PREFIX + bytes(200))
        [(_, route)] = receive_packets(server, 1)
        (forged_route := route.copy()).port = 0
        send_transmissions(server, [(bytes(1203), forged_route), (b"reply", route)])
        client.settimeout(60)
        assert client.recv(100) == b"reply"
        assert server.getsockopt(socket.IPPROTO_UDP, udp._UDP_SEGMENT) == 1200


def test_sources_are_grouped_by_ipv4_address_or_ipv6_prefix():
    hosts = (
        "2001:db8:1::1",
        "2001:db8:1:ffff::2",
        "2001:db8:2::1",
        "192.0.2.1",
        "::ffff:192.0.2.1",
        "::ffff:192.0.2.2",
    )
    prefixes = list(map(get_source_prefix, hosts))
    assert [prefixes.index(each) for each in prefixes] == [0, 0, 2, 3, 3, 5]


def test_socket_receives_if_the_kernel_refuses_the_mode_of_mtu_discovery(monkeypatch):
    monkeypatch.setattr(udp, "_IP_PMTUDISC_PROBE", 99)
    with (
        udp.UdpSocket(socket.AF_INET, socket.SOCK_DGRAM) as server,
        socket.socket(type=socket.SOCK_DGRAM) as client,
    ):
        server.bind(("127.0.0.1", 0))
        server.setblocking(False)
        client.sendto(datagram := REQUEST_PREFIX + bytes(1198), server.getsockname())
        assert receive_packets(server, 1)[0][0] == datagram
