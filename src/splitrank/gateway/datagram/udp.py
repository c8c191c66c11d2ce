"""The UDP socket of a worker, which receives and sends in batches."""

import contextlib
import ctypes
import errno
import logging
import socket
import struct
from typing import Annotated, TypeAlias

import numpy as np

from splitrank.compilation import entry_point, kernel
from splitrank.compilation.memory import SPAN, UINT8, Fields, Record, define_record, set_span, view_array
from splitrank.compilation.sockets import (
    MESSAGE_VECTOR,
    ROUTE,
    create_message_vector,
    get_transferred_size,
    receive_messages,
    send_messages,
    set_message,
)
from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.datagram.outbox import Outbox, OutboxFields
from splitrank.gateway.datagram.queue import PacketQueue, Queue, add_packet
from splitrank.gateway.jobs import MAX_JOB_COUNT
from splitrank.protocol.datagrams import MAX_DATAGRAM_BYTES, MAX_PART_COUNT, RequestKind
from splitrank.runtime.sockets import create_udp_socket

_BUFFER_BYTES = 4 << 20  # The kernel lowers it to net.core.rmem_max and wmem_max.
_RECEIVE_BYTES = MAX_DATAGRAM_BYTES + 16  # The excess reveals a datagram that is too long.
_RECEIVE_VECTOR_LENGTH = 64
_SEND_VECTOR_LENGTH = MAX_JOB_COUNT * MAX_PART_COUNT

# Linux's constants, which Python 3.11 does not export.
_IP_PKTINFO = 8
_IP_MTU_DISCOVER, _IP_PMTUDISC_PROBE = 10, 3
_IPV6_MTU_DISCOVER, _IPV6_RECVPKTINFO = 23, 49
_UDP_SEGMENT = 103
_SO_ATTACH_FILTER, _SO_DETACH_FILTER = 26, 27
_DELAYED_SYNC_FILTER = (  # Classic BPF: opcode, jump if true, jump if false, operand.
    (0x30, 0, 0, 8 + 1),  # Load `kind`, which follows the UDP header and the version.
    (0x15, 1, 0, RequestKind.DELAYED_SYNC),  # If it differs,
    (0x06, 0, 0, 0xFFFF),  # accept the datagram,
    (0x06, 0, 0, 0),  # and otherwise drop it.
)

# The interface lacks checksum offload, or the socket or the route does not permit segmentation.
_SEGMENTATION_ERRORS = errno.EIO, errno.EINVAL, errno.EMSGSIZE

# The last `ready_count` messages of the vector are set, because no call has filled them since.
_RECEIVER = define_record("ready_count", vector=SPAN, routes=SPAN, datagrams=SPAN, datagram=SPAN)
_SENDER = define_record("has_segmentation", "sent_byte_count", "failure_count", vector=SPAN)
_Sender: TypeAlias = Annotated[Fields, _SENDER]

logger = logging.getLogger(__name__)


@entry_point
def _receive_packets(
    receiver: Annotated[Fields, _RECEIVER], queue: Queue, max_count: int, now: float
) -> None:
    vector, routes = view_array(receiver.vector, MESSAGE_VECTOR)[0], view_array(receiver.routes, ROUTE)
    for start in range(0, max_count, len(routes)):
        for index in range(len(routes) - receiver.ready_count):
            offset = index * _RECEIVE_BYTES
            set_message(vector, index, receiver.routes, index, receiver.datagrams, offset, _RECEIVE_BYTES)
        count = receive_messages(vector, min(len(routes), max_count - start))
        receiver.ready_count = len(routes) - count
        for index in range(count):
            size = get_transferred_size(vector, index)
            set_span(receiver.datagram, receiver.datagrams, index * _RECEIVE_BYTES, size)
            add_packet(queue, routes[index], receiver.datagram, now)
        if receiver.ready_count:
            return


@kernel
def _fill_vector(sender: _Sender, outbox: OutboxFields, start: int, end: int) -> int:
    """Return the number of messages. With segmentation, each transmission is one."""
    vector, count = view_array(sender.vector, MESSAGE_VECTOR)[0], 0
    for index in range(start, end):
        size = outbox.sizes[index]
        step = size if sender.has_segmentation else MAX_DATAGRAM_BYTES
        for offset in range(0, size, step):
            ring_offset, length = outbox.offsets[index] + offset, min(size - offset, step)
            set_message(vector, count, outbox.routes, index, outbox.ring, ring_offset, length)
            count += 1
    return count


@entry_point
def _send_transmissions(sender: _Sender, outbox: OutboxFields, start: int, end: int) -> int:
    """Return the index of the first one that may have failed because of segmentation, or `end`."""
    vector, index = view_array(sender.vector, MESSAGE_VECTOR)[0], 0
    message_count = _fill_vector(sender, outbox, start, end)
    while index < message_count:
        count = send_messages(vector, index, message_count)
        if count <= 0:
            if sender.has_segmentation and -count in _SEGMENTATION_ERRORS:
                return start + index
            sender.failure_count += 1
        for sent_index in range(index, index + count):
            sender.sent_byte_count += get_transferred_size(vector, sent_index)
        index += max(count, 1)
    return end


class UdpSocket(socket.socket):
    """Needs one system call for each batch. Linux splits a response into its datagrams."""

    def __init__(self, family: int, kind: int) -> None:
        super().__init__(family, kind)
        self._receiver = Record(
            _RECEIVER,
            vector=create_message_vector(self, _RECEIVE_VECTOR_LENGTH),
            routes=np.zeros(_RECEIVE_VECTOR_LENGTH, ROUTE),
            datagrams=np.zeros(_RECEIVE_VECTOR_LENGTH * _RECEIVE_BYTES, UINT8),
        )
        self._sender = Record(_SENDER, vector=create_message_vector(self, _SEND_VECTOR_LENGTH))
        self._failure_count = self._sender.view_field("failure_count")
        # A reply must come from the address that the request was sent to, of the several that a host has.
        self.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, family == socket.AF_INET)
        if family == socket.AF_INET6:  # IPv4 peers then have mapped addresses, and IPV6_PKTINFO too.
            self.setsockopt(socket.IPPROTO_IPV6, _IPV6_RECVPKTINFO, 1)
        # Never fragment, and ignore ICMP's reports of the path MTU, which anyone can forge.
        with contextlib.suppress(OSError):  # gVisor refuses this mode.
            self.setsockopt(socket.IPPROTO_IP, _IP_MTU_DISCOVER, _IP_PMTUDISC_PROBE)
            if family == socket.AF_INET6:
                self.setsockopt(socket.IPPROTO_IPV6, _IPV6_MTU_DISCOVER, _IP_PMTUDISC_PROBE)
        self._set_segment_size(MAX_DATAGRAM_BYTES)

    def set_delayed_sync_filter(self, is_enabled: bool) -> None:
        """Make Linux drop delayed syncs, if it can. They then fill no buffer."""
        code = ctypes.create_string_buffer(
            b"".join(struct.pack("@HBBI", *each) for each in _DELAYED_SYNC_FILTER)
        )
        program = struct.pack("@HP", len(_DELAYED_SYNC_FILTER), ctypes.addressof(code))
        with contextlib.suppress(OSError):
            self.setsockopt(
                socket.SOL_SOCKET, _SO_ATTACH_FILTER if is_enabled else _SO_DETACH_FILTER, program
            )

    def _set_segment_size(self, size: int) -> None:
        has_segmentation = False
        with contextlib.suppress(OSError):  # Linux has it since 4.18.
            self.setsockopt(socket.IPPROTO_UDP, _UDP_SEGMENT, size)
            has_segmentation = bool(self.getsockopt(socket.IPPROTO_UDP, _UDP_SEGMENT))
        self._sender.set_fields(has_segmentation=has_segmentation)

    def receive_packets(self, queue: PacketQueue, max_count: int, now: float) -> None:
        _receive_packets(self._receiver, queue.record, max_count, now)

    def send_outbox(self, outbox: Outbox) -> None:
        """A failure is like a loss on the network."""
        index, end = 0, outbox.take_transmissions()
        if self.fileno() < 0:  # Another file may have its descriptor now.
            return
        while index < end and (index := _send_transmissions(self._sender, outbox.record, index, end)) < end:
            failure_count = self._failure_count[0]
            self._set_segment_size(0)
            index = _send_transmissions(self._sender, outbox.record, index, index + 1)
            if self._failure_count[0] != failure_count:  # A forged source port of 0 causes EINVAL too.
                self._set_segment_size(MAX_DATAGRAM_BYTES)

    def collect_counts(self) -> None:
        metrics.BYTES.collect_counts(["sent"], self._sender.view_field("sent_byte_count"))
        metrics.DATAGRAMS.collect_counts(["send_failed"], self._failure_count)


def open_udp_socket(host: str, port: int) -> UdpSocket:
    """Return a socket that shares its port with the node's other workers. A source stays with one."""
    udp_socket = create_udp_socket(host, UdpSocket)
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
