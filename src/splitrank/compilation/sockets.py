"""`recvmmsg` and `sendmmsg` of 64-bit Linux, for a UDP socket that reports each datagram's local host."""

import socket

import numpy as np

from splitrank.compilation import kernel
from splitrank.compilation.memory import (
    SPAN,
    Fields,
    Record,
    Span,
    define_record,
    get_address,
    view_array,
)
from splitrank.compilation.native import LIBC, bind_function, memmove

IPV4_FAMILY = int(socket.AF_INET)

_receive_messages = bind_function(LIBC, "recvmmsg", "iipiip")
_send_messages = bind_function(LIBC, "sendmmsg", "iipii")
_locate_errno = bind_function(LIBC, "__errno_location", "p")

# What a reply needs: a `sockaddr_in` or `sockaddr_in6`, and a control message with the local host.
# The port and the hosts have the network's byte order.
ROUTE = define_record(
    family="u2",
    port="u2",
    ipv4_host="u4",  # For IPv6, the flow label.
    ipv6_prefix="i8",
    ipv6_suffix="i8",
    scope_id="u4",
    control_size="i8",
    control_level="i4",
    control_type="i4",
    packet_info=("u4", 6),  # `in_pktinfo` or `in6_pktinfo`.
)
_CONTROL_OFFSET = ROUTE.fields["control_size"][1]  # type: ignore[index]
_ROUTE_SIZE = ROUTE.itemsize
_HEADER = define_record(  # mmsghdr
    name="i8",
    name_size="u4",
    buffers="i8",
    buffer_count="i8",
    control="i8",
    control_size="i8",
    flags="i8",
    transferred_size="u4",
)
_HEADER_SIZE, _BUFFER_SIZE = _HEADER.itemsize, SPAN.itemsize  # An `iovec` is a span.
_ERRNO = np.dtype("i4")
MESSAGE_VECTOR = define_record(
    "descriptor", "name_size", "control_size", "interface_index", headers=SPAN, buffers=SPAN, errno=SPAN
)


def create_message_vector(udp_socket: socket.socket, length: int) -> Record:
    is_ipv4 = udp_socket.family == socket.AF_INET
    return Record(
        MESSAGE_VECTOR,
        descriptor=udp_socket.fileno(),
        name_size=16 if is_ipv4 else 28,
        control_size=32 if is_ipv4 else 40,
        interface_index=0 if is_ipv4 else 4,  # In `packet_info`.
        headers=np.zeros(length, _HEADER),
        buffers=np.zeros(length, SPAN),
        errno=np.zeros(1, _ERRNO),
    )


def encode_route(address: tuple[str, int]) -> bytes:
    """Return a ROUTE without a local host."""
    host, port = address[0].partition("%")[0], address[1].to_bytes(2)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    flow_label = bytes(4 * (family == socket.AF_INET6))
    name = family.to_bytes(2, "little") + port + flow_label + socket.inet_pton(family, host)
    return name.ljust(ROUTE.itemsize, b"\0")


def decode_route(route: Fields) -> tuple[str, int]:
    is_ipv4, name = route.family == IPV4_FAMILY, route.tobytes()
    return socket.inet_ntop(route.family, name[4:8] if is_ipv4 else name[8:24]), int.from_bytes(name[2:4])


@kernel
def set_message(
    vector: Fields, index: int, routes: Span, route_index: int, content: Span, offset: int, length: int
) -> None:
    """The message refers to `routes` and `content`, whose owners must outlive its transfer."""
    header, buffer = view_array(vector.headers, _HEADER)[index], view_array(vector.buffers, SPAN)[index]
    buffer.address, buffer.length = get_address(content, offset, length), length
    header.buffers, header.buffer_count = get_address(vector.buffers, index * _BUFFER_SIZE, _BUFFER_SIZE), 1
    header.name, header.name_size = (
        get_address(routes, route_index * _ROUTE_SIZE, _ROUTE_SIZE),
        vector.name_size,
    )
    header.control, header.control_size = header.name + _CONTROL_OFFSET, vector.control_size
    # A reply keeps the local host, and routing selects the interface.
    view_array(routes, ROUTE)[route_index].packet_info[vector.interface_index] = 0


@kernel
def get_transferred_size(vector: Fields, index: int) -> int:
    return int(view_array(vector.headers, _HEADER)[index].transferred_size)


@kernel
def receive_messages(vector: Fields, count: int) -> int:
    """Fill up to `count` messages, and return their number. Each must be set again before the next call."""
    headers = get_address(vector.headers, 0, count * _HEADER_SIZE)
    return max(int(_receive_messages(vector.descriptor, headers, count, 0, 0)), 0)


@kernel
def send_messages(vector: Fields, start: int, end: int) -> int:
    """Return how many were sent, or the negated `errno` of the one at `start`."""
    headers = get_address(vector.headers, start * _HEADER_SIZE, (end - start) * _HEADER_SIZE)
    target, errno_address = get_address(vector.errno, 0, 4), _locate_errno()
    count = int(_send_messages(vector.descriptor, headers, end - start, 0))
    memmove(target, errno_address, 4)
    return count if count > 0 else -int(view_array(vector.errno, _ERRNO)[0])
