"""The UDP socket of a worker, which receives and sends in batches."""

import contextlib
import ctypes
import errno
import logging
import mmap
import socket
import struct
import sys
from typing import Any

from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.protocol.datagrams import MAX_DATAGRAM_BYTES, MAX_PART_COUNT, RequestKind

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
_UDP_SEGMENT = 103
_SO_ATTACH_FILTER, _SO_DETACH_FILTER = 26, 27
_PKTINFO_HEADER = struct.pack("@Nii", 28, socket.IPPROTO_IP, _IP_PKTINFO)  # cmsghdr
_MESSAGE_HEADER = struct.Struct("@PIPNPNi4xI4x")  # mmsghdr
_NAME_BYTES, _CONTROL_BYTES = 16, 32  # sockaddr_in; cmsghdr and in_pktinfo
# Without `ipi_ifindex`, so that a reply keeps the local address and routing selects the interface.
_RECEIVED_SLOT = struct.Struct("2x6s28x4s24x")
_SENT_SLOT = struct.Struct("@H6s8x16s4x4s8xPN")  # The name, the control message and an iovec.
_BACKGROUND_FILTER = (  # Classic BPF: opcode, jump if true, jump if false, operand.
    (0x30, 0, 0, 8 + 1),  # Load `kind`, which follows the UDP header and the version.
    (0x25, 0, 1, RequestKind.DELAYED_SYNC),  # If it is greater,
    (0x06, 0, 0, 0xFFFF),  # accept the datagram,
    (0x06, 0, 0, 0),  # and otherwise drop it.
)

logger = logging.getLogger(__name__)


def pack_address(address: tuple[str, int]) -> bytes:
    """Return the port and the IPv4 host, as in a `sockaddr_in`."""
    return address[1].to_bytes(2) + socket.inet_aton(address[0])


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

    def __init__(self, data_bytes: int) -> None:
        slot_bytes = _SENT_SLOT.size + data_bytes
        headers_end = _VECTOR_LENGTH * _MESSAGE_HEADER.size
        self.buffer = mmap.mmap(-1, headers_end + _VECTOR_LENGTH * slot_bytes)  # Its slices are `bytes`.
        self.slot_offsets = range(headers_end, len(self.buffer), slot_bytes)
        self.lengths = memoryview(self.buffer)[:headers_end].cast("I")[14::16]  # Each `msg_len`.
        self._address = ctypes.addressof(ctypes.c_char.from_buffer(self.buffer))
        for index, offset in enumerate(self.slot_offsets):
            name = self._address + offset
            control, vector = name + _NAME_BYTES, name + _NAME_BYTES + _CONTROL_BYTES
            fields = name, _NAME_BYTES, vector, 1, control, _CONTROL_BYTES, 0, 0
            _MESSAGE_HEADER.pack_into(self.buffer, index * _MESSAGE_HEADER.size, *fields)
            self.write_slot(offset, b"", b"", bytes(data_bytes))

    def write_slot(self, offset: int, peer: bytes, local_host: bytes, data: bytes) -> None:
        start, length = offset + _SENT_SLOT.size, len(data)
        _SENT_SLOT.pack_into(
            self.buffer,
            offset,
            socket.AF_INET,
            peer,
            _PKTINFO_HEADER,
            local_host,
            self._address + start,
            length,
        )
        self.buffer[start : start + length] = data

    def get_header_pointer(self, index: int) -> ctypes.c_void_p:
        return ctypes.c_void_p(self._address + index * _MESSAGE_HEADER.size)


class LinuxUdpSocket(UdpSocket):
    """Needs one system call for each batch. The kernel splits a response into its datagrams."""

    def __init__(self, family: int, kind: int) -> None:
        super().__init__(family, kind)
        self._libc = ctypes.CDLL(None, use_errno=True)
        self._received = _MessageVector(_RECEIVE_BYTES)
        self._sent = _MessageVector(MAX_PART_COUNT * MAX_DATAGRAM_BYTES)
        # A reply must come from the address that the request was sent to, of the several that a host has.
        self.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, 1)
        # Never fragment, and ignore ICMP's reports of the path MTU, which anyone can forge.
        self.setsockopt(socket.IPPROTO_IP, _IP_MTU_DISCOVER, _IP_PMTUDISC_PROBE)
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
        while count == _VECTOR_LENGTH and len(packets) < max_count:
            count = self._libc.recvmmsg(self.fileno(), vector.get_header_pointer(0), _VECTOR_LENGTH, 0, None)
            for offset, length in zip(vector.slot_offsets, vector.lengths[: max(count, 0)], strict=False):
                source, local_host = _RECEIVED_SLOT.unpack_from(buffer, offset)
                start = offset + _RECEIVED_SLOT.size
                packets.append((buffer[start : start + length], source, local_host))
        return packets

    def send_datagrams(self, transmissions: list[Transmission]) -> None:
        if not self._has_segmentation:
            transmissions = [([each], packet) for datagrams, packet in transmissions for each in datagrams]
        vector = self._sent
        for start in range(0, len(transmissions), _VECTOR_LENGTH):
            batch, index = transmissions[start : start + _VECTOR_LENGTH], 0
            for offset, (datagrams, packet) in zip(vector.slot_offsets, batch, strict=False):
                vector.write_slot(offset, packet[1], packet[2], b"".join(datagrams))
            while index < len(batch):
                count = self._libc.sendmmsg(
                    self.fileno(), vector.get_header_pointer(index), len(batch) - index, 0
                )
                if count > 0:
                    metrics.BYTES.counts["sent"] += sum(vector.lengths[index : index + count])
                elif ctypes.get_errno() == errno.EIO and self._has_segmentation:
                    self._set_segment_size(0)  # The interface lacks checksum offload.
                    self.send_datagrams(transmissions[start + index :])
                    return
                else:
                    metrics.DATAGRAMS.counts["send_failed"] += 1
                index += max(count, 1)


def open_udp_socket(host: str, port: int) -> UdpSocket:
    """Return a socket that shares its port with the node's other workers. A source stays with one."""
    is_linux_64 = sys.platform == "linux" and sys.maxsize > 2**32
    udp_socket = (LinuxUdpSocket if is_linux_64 else UdpSocket)(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.setblocking(False)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
    try:
        udp_socket.bind((host, port))
    except OSError as error:
        udp_socket.close()
        raise SplitRankError(f"cannot listen on UDP {host}:{port}: {error.strerror}") from error
    if udp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) < _BUFFER_BYTES and host != "127.0.0.1":
        logger.warning(
            "bursts of datagrams may be lost; set net.core.rmem_max and wmem_max to %d", _BUFFER_BYTES
        )
    return udp_socket
