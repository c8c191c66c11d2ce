"""The UDP socket of a worker, which receives and sends in batches."""

import contextlib
import ctypes
import errno
import logging
import mmap
import socket
import struct
import sys
from typing import Any, NamedTuple

from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.sources import pack_address, unmap_source
from splitrank.protocol.datagrams import MAX_DATAGRAM_BYTES, MAX_PART_COUNT, RequestKind
from splitrank.runtime.sockets import create_udp_socket

# A datagram, its source as `pack_address` returns it, and what the socket needs to reply.
Packet = tuple[bytes, bytes, Any]
# Datagrams, of which all but the last have MAX_DATAGRAM_BYTES, and the packet that they answer.
Transmission = tuple[list[bytes], Packet]

_BUFFER_BYTES = 4 << 20  # The kernel lowers it to net.core.rmem_max and wmem_max.
_RECEIVE_BYTES = MAX_DATAGRAM_BYTES + 16  # The excess reveals a datagram that is too long.
_VECTOR_LENGTH = 256

# Linux's constants and structures, which Python 3.11 does not export.
_IP_PKTINFO = 8
_IP_MTU_DISCOVER, _IP_PMTUDISC_PROBE = 10, 3
_IPV6_MTU_DISCOVER, _IPV6_RECVPKTINFO, _IPV6_PKTINFO = 23, 49, 50
_UDP_SEGMENT = 103
_SO_ATTACH_FILTER, _SO_DETACH_FILTER = 26, 27
_MESSAGE_HEADER = struct.Struct("@PIPNPNi4xI4x")  # mmsghdr
_BACKGROUND_FILTER = (  # Classic BPF: opcode, jump if true, jump if false, operand.
    (0x30, 0, 0, 8 + 1),  # Load `kind`, which follows the UDP header and the version.
    (0x25, 0, 1, RequestKind.DELAYED_SYNC),  # If it is greater,
    (0x06, 0, 0, 0xFFFF),  # accept the datagram,
    (0x06, 0, 0, 0),  # and otherwise drop it.
)

# The interface lacks checksum offload, or the socket or the route does not permit segmentation.
_SEGMENTATION_ERRORS = errno.EIO, errno.EINVAL, errno.EMSGSIZE

logger = logging.getLogger(__name__)


class _SlotLayout(NamedTuple):
    """The start of a message's slot: a socket address, a control message with the local host, and an iovec.

    The interface's index is omitted, so that a reply keeps the local host and routing selects the interface.
    """

    name_bytes: int
    control_bytes: int
    control_header: bytes  # cmsghdr
    received_fields: struct.Struct  # The peer and the local host.
    sent_fields: struct.Struct  # The family, the peer, `control_header`, the local host and the iovec.


_SLOT_LAYOUTS = {
    socket.AF_INET: _SlotLayout(
        16,
        32,
        struct.pack("@Nii", 28, socket.IPPROTO_IP, _IP_PKTINFO),
        struct.Struct("2x6s28x4s24x"),
        struct.Struct("@H6s8x16s4x4s8xPN"),
    ),
    socket.AF_INET6: _SlotLayout(
        32,
        40,
        struct.pack("@Nii", 36, socket.IPPROTO_IPV6, _IPV6_PKTINFO),
        struct.Struct("2x26s20x16s24x"),
        struct.Struct("@H26s4x16s16s8xPN"),
    ),
}


class UdpSocket(socket.socket):
    """The portable implementation, with one system call for each datagram."""

    def receive_packets(self, max_count: int) -> list[Packet]:
        packets: list[Packet] = []
        with contextlib.suppress(BlockingIOError):
            for _ in range(max_count):
                datagram, address = self.recvfrom(_RECEIVE_BYTES)
                packets.append((datagram, pack_address(address), address))
        return packets

    def send_datagrams(self, transmissions: list[Transmission]) -> None:
        """A failure is like a loss on the network."""
        for datagrams, packet in transmissions:
            try:
                for datagram in datagrams:
                    metrics.BYTES.counts["sent"] += self.sendto(datagram, packet[2])
            except OSError:
                metrics.DATAGRAMS.counts["send_failed"] += 1

    def set_background_filter(self, is_enabled: bool) -> None:
        """Make the kernel drop uploads and delayed syncs, if it can. They then fill no buffer."""


class _MessageVector:
    """The argument of `recvmmsg` or `sendmmsg`. Each header points to a slot: name, control, iovec, data."""

    def __init__(self, family: socket.AddressFamily, data_bytes: int) -> None:
        self._family, self.layout = int(family), _SLOT_LAYOUTS[family]
        name_bytes, control_bytes = self.layout.name_bytes, self.layout.control_bytes
        slot_bytes = self.layout.sent_fields.size + data_bytes
        headers_end = _VECTOR_LENGTH * _MESSAGE_HEADER.size
        self.buffer = mmap.mmap(-1, headers_end + _VECTOR_LENGTH * slot_bytes)  # Its slices are `bytes`.
        self.slot_offsets = range(headers_end, len(self.buffer), slot_bytes)
        self.lengths = memoryview(self.buffer)[:headers_end].cast("I")[14::16]  # Each `msg_len`.
        self._address = ctypes.addressof(ctypes.c_char.from_buffer(self.buffer))
        for index, offset in enumerate(self.slot_offsets):
            name = self._address + offset
            control, vector = name + name_bytes, name + name_bytes + control_bytes
            fields = name, name_bytes, vector, 1, control, control_bytes, 0, 0
            _MESSAGE_HEADER.pack_into(self.buffer, index * _MESSAGE_HEADER.size, *fields)
            self.write_slot(offset, b"", b"", bytes(data_bytes))

    def write_slot(self, offset: int, peer: bytes, local_host: bytes, data: bytes) -> None:
        fields, header = self.layout.sent_fields, self.layout.control_header
        start, length = offset + fields.size, len(data)
        fields.pack_into(
            self.buffer, offset, self._family, peer, header, local_host, self._address + start, length
        )
        self.buffer[start : start + length] = data

    def get_header_pointer(self, index: int) -> ctypes.c_void_p:
        return ctypes.c_void_p(self._address + index * _MESSAGE_HEADER.size)


class LinuxUdpSocket(UdpSocket):
    """Needs one system call for each batch. The kernel splits a response into its datagrams."""

    def __init__(self, family: int, kind: int) -> None:
        super().__init__(family, kind)
        self._libc = ctypes.CDLL(None, use_errno=True)
        self._received = _MessageVector(self.family, _RECEIVE_BYTES)
        self._sent = _MessageVector(self.family, MAX_PART_COUNT * MAX_DATAGRAM_BYTES)
        # A reply must come from the address that the request was sent to, of the several that a host has.
        self.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, family == socket.AF_INET)
        # Never fragment, and ignore ICMP's reports of the path MTU, which anyone can forge.
        self.setsockopt(socket.IPPROTO_IP, _IP_MTU_DISCOVER, _IP_PMTUDISC_PROBE)
        self._is_ipv6 = family == socket.AF_INET6
        if self._is_ipv6:  # IPv4 peers then have mapped addresses, and IPV6_PKTINFO too.
            self.setsockopt(socket.IPPROTO_IPV6, _IPV6_RECVPKTINFO, 1)
            self.setsockopt(socket.IPPROTO_IPV6, _IPV6_MTU_DISCOVER, _IP_PMTUDISC_PROBE)
        self._set_segment_size(MAX_DATAGRAM_BYTES)

    def set_background_filter(self, is_enabled: bool) -> None:
        code = ctypes.create_string_buffer(
            b"".join(struct.pack("@HBBI", *each) for each in _BACKGROUND_FILTER)
        )
        program = struct.pack("@HP", len(_BACKGROUND_FILTER), ctypes.addressof(code))
        with contextlib.suppress(OSError):
            self.setsockopt(
                socket.SOL_SOCKET, _SO_ATTACH_FILTER if is_enabled else _SO_DETACH_FILTER, program
            )

    def _set_segment_size(self, size: int) -> None:
        self._has_segmentation = False
        with contextlib.suppress(OSError):  # Linux has it since 4.18.
            self.setsockopt(socket.IPPROTO_UDP, _UDP_SEGMENT, size)
            self._has_segmentation = bool(self.getsockopt(socket.IPPROTO_UDP, _UDP_SEGMENT))

    def receive_packets(self, max_count: int) -> list[Packet]:
        packets: list[Packet] = []
        vector, buffer, count = self._received, self._received.buffer, _VECTOR_LENGTH
        fields = vector.layout.received_fields
        while count == _VECTOR_LENGTH and len(packets) < max_count:
            count = self._libc.recvmmsg(self.fileno(), vector.get_header_pointer(0), _VECTOR_LENGTH, 0, None)
            for offset, length in zip(vector.slot_offsets, vector.lengths[: max(count, 0)], strict=False):
                route, start = fields.unpack_from(buffer, offset), offset + fields.size
                # A `sockaddr_in6` has the flow label between the port and the host.
                source = unmap_source(route[0][:2] + route[0][6:22]) if self._is_ipv6 else route[0]
                packets.append((buffer[start : start + length], source, route))
        return packets

    def send_datagrams(self, transmissions: list[Transmission]) -> None:
        if rejected := self._send_batches(transmissions):
            sent_byte_count = metrics.BYTES.counts["sent"]
            self._set_segment_size(0)
            self._send_batches(rejected)
            if (
                metrics.BYTES.counts["sent"] == sent_byte_count
            ):  # A forged source port of 0 causes EINVAL too.
                self._set_segment_size(MAX_DATAGRAM_BYTES)

    def _send_batches(self, transmissions: list[Transmission]) -> list[Transmission]:
        """Return those that may have failed because of segmentation."""
        if not self._has_segmentation:
            transmissions = [([each], packet) for datagrams, packet in transmissions for each in datagrams]
        vector, rejected = self._sent, []
        for start in range(0, len(transmissions), _VECTOR_LENGTH):
            batch, index = transmissions[start : start + _VECTOR_LENGTH], 0
            for offset, (datagrams, packet) in zip(vector.slot_offsets, batch, strict=False):
                vector.write_slot(offset, packet[2][0], packet[2][1], b"".join(datagrams))
            while index < len(batch):
                count = self._libc.sendmmsg(
                    self.fileno(), vector.get_header_pointer(index), len(batch) - index, 0
                )
                if count > 0:
                    metrics.BYTES.counts["sent"] += sum(vector.lengths[index : index + count])
                elif self._has_segmentation and ctypes.get_errno() in _SEGMENTATION_ERRORS:
                    rejected.append(batch[index])
                else:
                    metrics.DATAGRAMS.counts["send_failed"] += 1
                index += max(count, 1)
        return rejected


def open_udp_socket(host: str, port: int) -> UdpSocket:
    """Return a socket that shares its port with the node's other workers. A source stays with one."""
    is_linux_64 = sys.platform == "linux" and sys.maxsize > 2**32
    udp_socket = create_udp_socket(host, LinuxUdpSocket if is_linux_64 else UdpSocket)
    udp_socket.setblocking(False)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
    try:
        udp_socket.bind((host, port))
    except OSError as error:
        udp_socket.close()
        raise SplitRankError(f"cannot listen on UDP {host}:{port}: {error.strerror}") from error
    if udp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) < _BUFFER_BYTES and host not in (
        "127.0.0.1",
        "::1",
    ):
        logger.warning(
            "bursts of datagrams may be lost; set net.core.rmem_max and wmem_max to %d", _BUFFER_BYTES
        )
    return udp_socket
