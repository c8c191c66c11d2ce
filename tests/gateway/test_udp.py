import select
import socket
import sys

import pytest

from fixtures.datagram_client import DatagramSocket
from splitrank.gateway.datagram import udp
from splitrank.gateway.sources import get_source_prefix, pack_address

SO_NO_CHECK = 11


@pytest.mark.parametrize(
    "implementation", ["native", "without_segmentation", "rejected_segments", "portable"]
)
@pytest.mark.parametrize(
    ("listen_host", "host"), [("127.0.0.1", "127.0.0.1"), ("::1", "::1"), ("::", "::1"), ("::", "127.0.0.1")]
)
def test_each_source_gets_its_own_datagrams_in_batches_beyond_one_vector(
    implementation, listen_host, host, monkeypatch
):
    monkeypatch.setattr(udp, "_VECTOR_LENGTH", 4)
    if implementation == "portable":
        monkeypatch.setattr(udp, "LinuxUdpSocket", udp.UdpSocket)
    elif implementation == "without_segmentation":
        monkeypatch.setattr(udp, "_UDP_SEGMENT", 9999)
    with udp.open_udp_socket(listen_host, 0) as server:
        if implementation == "rejected_segments" and sys.platform == "linux":
            server.setsockopt(socket.SOL_SOCKET, SO_NO_CHECK, 1)  # A segmented send then fails with EINVAL.
        clients, packets = [DatagramSocket(server.getsockname()[1], host, host) for _ in range(10)], []
        for index, client in enumerate(clients):
            client.send(bytes([index]) * 1200)
        while len(packets) < len(clients):
            assert select.select([server], [], [], 60)[0]
            packets += server.receive_packets(100)
        assert {packet[1] for packet in packets} == {pack_address(each.getsockname()) for each in clients}
        server.send_datagrams([([packet[0]] * packet[0][0] + [b"last"], packet) for packet in packets])
    for index, client in enumerate(clients):
        with client:
            client.settimeout(60)
            assert [client.recv(1 << 16) for _ in range(index + 1)] == [bytes([index]) * 1200] * index + [
                b"last"
            ]


@pytest.mark.skipif(sys.platform != "linux", reason="socket filters need Linux")
@pytest.mark.parametrize("host", ["127.0.0.1", "::1"])
def test_filter_drops_only_uploads_and_delayed_syncs(host):
    with (
        udp.open_udp_socket(host, 0) as server,
        DatagramSocket(server.getsockname()[1], host, host) as client,
    ):
        server.settimeout(60)
        for is_enabled, expected_kinds in [(True, [2, 3, 4]), (False, [0, 1, 2, 3, 4])]:
            server.set_background_filter(is_enabled)
            for kind in range(5):
                client.send(bytes([1, kind]))
            assert sorted(server.recv(2)[1] for _ in expected_kinds) == expected_kinds


@pytest.mark.skipif(sys.platform != "linux", reason="segmentation needs Linux")
@pytest.mark.parametrize("listen_host", ["0.0.0.0", "::"])
def test_reply_keeps_its_local_host_and_a_source_port_of_0_does_not_end_segmentation(listen_host):
    with (
        udp.open_udp_socket(listen_host, 0) as server,
        DatagramSocket(server.getsockname()[1], host="127.0.0.5") as client,
    ):
        client.send(b"request")
        assert select.select([server], [], [], 60)[0]
        [packet] = server.receive_packets(1)
        peer, local_host = packet[2]
        forged_packet = packet[0], packet[1], (bytes(2) + peer[2:], local_host)
        server.send_datagrams([([bytes(1200), b"end"], forged_packet), ([b"reply"], packet)])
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
