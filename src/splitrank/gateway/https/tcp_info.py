"""What the kernel reports about a TCP socket."""

import socket
import struct
import sys

_TCP_ESTABLISHED = 1
_LAST_DATA_RECEIVED_MS = struct.Struct("=52xI")  # `tcpi_last_data_recv` of Linux's `struct tcp_info`.


def get_queue_delay(connection: socket.socket) -> float:
    """Return the seconds since the kernel last received data on `connection`, to one timer tick.

    Only Linux reports it. Elsewhere the delay is 0, so nothing is shed: such hosts are for development.
    """
    if sys.platform != "linux":
        return 0.0
    tcp_info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED_MS.size)
    return float(_LAST_DATA_RECEIVED_MS.unpack(tcp_info)[0] / 1000)


def has_peer_closed(connection: socket.socket) -> bool:
    """Return whether the peer has closed `connection`, even if its earlier bytes are still unread."""
    if sys.platform != "linux":
        return False
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != _TCP_ESTABLISHED
