"""Sockets for an IPv4 or IPv6 host. On "::" they serve both, whatever `net.ipv6.bindv6only` says."""

import socket
from typing import Any, TypeVar

SocketT = TypeVar("SocketT", bound=socket.socket)


def _get_family(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def create_tcp_server(host: str, port: int, **options: Any) -> socket.socket:
    return socket.create_server((host, port), family=_get_family(host), dualstack_ipv6=":" in host, **options)


def create_udp_socket(host: str, socket_type: type[SocketT]) -> SocketT:
    """Return a socket that the caller can bind to `host`."""
    udp_socket = socket_type(_get_family(host), socket.SOCK_DGRAM)
    if udp_socket.family == socket.AF_INET6:
        udp_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
    return udp_socket
