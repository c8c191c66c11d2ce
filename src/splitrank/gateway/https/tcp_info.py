"""What Linux reports about a TCP socket in `struct tcp_info`."""

import socket
import struct

_TCP_ESTABLISHED = 1
_UNACKED = struct.Struct("=24xI")
_LAST_DATA_RECEIVED_MS = struct.Struct("=52xI")


def get_queue_delay(connection: socket.SocketType) -> float:
    """Return the seconds since the kernel last received data on `connection`, to one timer tick."""
    tcp_info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED_MS.size)
    return float(_LAST_DATA_RECEIVED_MS.unpack(tcp_info)[0] / 1000)


def has_peer_closed(connection: socket.SocketType) -> bool:
    """Return whether the peer has closed `connection`, even if its earlier bytes are still unread."""
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != _TCP_ESTABLISHED


def count_pending_connections(listening: socket.SocketType) -> int:
    """Return the length of the accept queue. An `accept` that finds it empty costs several times as much."""
    return int(_UNACKED.unpack(listening.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _UNACKED.size))[0])
