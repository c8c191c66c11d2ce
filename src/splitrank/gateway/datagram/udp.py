"""The UDP socket of a worker."""

import contextlib
import errno
import socket
import sys

from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.datagram.endpoint import Packet
from splitrank.protocol.datagrams import MAX_DATAGRAM_BYTES

# Linux's values, which Python 3.11 does not export.
_IP_PKTINFO = 8
_IP_MTU_DISCOVER, _IP_PMTUDISC_PROBE = 10, 3
_SEGMENTATION = socket.IPPROTO_UDP, 103, MAX_DATAGRAM_BYTES.to_bytes(2, sys.byteorder)
_BUFFER_BYTES = 4 << 20  # The kernel lowers it to net.core.rmem_max and wmem_max.
_ANCILLARY_BYTES = socket.CMSG_SPACE(12)


class UdpSocket(socket.socket):
    """Shares its port with the node's other workers. The kernel gives each source to the same one."""

    def __init__(self, host: str, port: int) -> None:
        super().__init__(socket.AF_INET, socket.SOCK_DGRAM)
        self._has_segmentation = sys.platform == "linux"
        self.setblocking(False)
        self.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        self.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
        self.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
        if sys.platform == "linux":
            # A reply must come from the address that the request was sent to, of the several that a host has.
            self.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, host == "0.0.0.0")
            # Never fragment, and ignore ICMP's reports of the path MTU, which anyone can forge.
            self.setsockopt(socket.IPPROTO_IP, _IP_MTU_DISCOVER, _IP_PMTUDISC_PROBE)
        try:
            self.bind((host, port))
        except OSError as error:
            self.close()
            raise SplitRankError(f"cannot listen on UDP {host}:{port}: {error.strerror}") from error

    def receive_packets(self, max_count: int) -> list[Packet]:
        packets: list[Packet] = []
        with contextlib.suppress(BlockingIOError):
            for _ in range(max_count):  # The additional byte reveals a datagram that is too long.
                packets.append(self.recvmsg(MAX_DATAGRAM_BYTES + 1, _ANCILLARY_BYTES))
        return packets

    def send_datagrams(self, datagrams: list[bytes], request: Packet) -> None:
        """Reply to `request` with one system call. A failure is like a loss on the network."""
        _, request_ancillary, _, address = request
        ancillary = []
        for (
            level,
            name,
            info,
        ) in request_ancillary:  # Keep the local address, but let routing select the interface.
            ancillary.append((level, name, bytes(4) + info[4:]))
        if len(datagrams) > 1 and self._has_segmentation:
            try:
                metrics.BYTES.counts["sent"] += self.sendmsg(
                    datagrams, [*ancillary, _SEGMENTATION], 0, address
                )
                return
            except OSError as error:
                self._has_segmentation = error.errno != errno.EIO  # The interface lacks checksum offload.
        for datagram in datagrams:
            try:
                metrics.BYTES.counts["sent"] += self.sendmsg((datagram,), ancillary, 0, address)
            except OSError:
                metrics.DATAGRAMS.counts["send_failed"] += 1
                return
