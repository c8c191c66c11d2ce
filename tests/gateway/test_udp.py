import select
import sys

import pytest

from fixtures.datagram_client import DatagramSocket
from splitrank.gateway.datagram import udp


@pytest.mark.parametrize("implementation", ["native", "without_segmentation", "portable"])
def test_each_source_gets_its_own_datagrams_in_batches_beyond_one_vector(implementation, monkeypatch):
    monkeypatch.setattr(udp, "_VECTOR_LENGTH", 4)
    if implementation == "portable":
        monkeypatch.setattr(udp, "LinuxUdpSocket", udp.UdpSocket)
    elif implementation == "without_segmentation":
        monkeypatch.setattr(udp, "_UDP_SEGMENT", 9999)
    with udp.open_udp_socket("127.0.0.1", 0) as server:
        clients, packets = [DatagramSocket(server.getsockname()[1]) for _ in range(10)], []
        for index, client in enumerate(clients):
            client.send(bytes([index]) * 1200)
        while len(packets) < len(clients):
            assert select.select([server], [], [], 60)[0]
            packets += server.receive_packets(100)
        assert {packet[1] for packet in packets} == {udp.pack_address(each.getsockname()) for each in clients}
        server.send_datagrams([([packet[0]] * packet[0][0] + [b"last"], packet) for packet in packets])
    for index, client in enumerate(clients):
        with client:
            client.settimeout(60)
            assert [client.recv(1 << 16) for _ in range(index + 1)] == [bytes([index]) * 1200] * index + [
                b"last"
            ]


@pytest.mark.skipif(sys.platform != "linux", reason="socket filters need Linux")
def test_filter_drops_only_uploads_and_delayed_syncs():
    with udp.open_udp_socket("127.0.0.1", 0) as server, DatagramSocket(server.getsockname()[1]) as client:
        server.settimeout(60)
        for is_enabled, expected_kinds in [(True, [2, 3, 4]), (False, [0, 1, 2, 3, 4])]:
            server.set_background_filter(is_enabled)
            for kind in range(5):
                client.send(bytes([1, kind]))
            assert sorted(server.recv(2)[1] for _ in expected_kinds) == expected_kinds
