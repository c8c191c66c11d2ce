"""The addresses of devices, in one form for every transport."""

import socket

_PORT_BYTES = 2
_MAPPED_PREFIX = bytes(10) + b"\xff\xff"  # Of an IPv4 peer of an IPv6 socket.
_SITE_PREFIX_BYTES = 6  # One subscriber may own a whole /48.


def unmap_source(source: bytes) -> bytes:
    if source.startswith(_MAPPED_PREFIX, _PORT_BYTES):
        return source[:_PORT_BYTES] + source[-4:]
    return source


def pack_address(address: tuple[str, int]) -> bytes:
    """Return the port, and then the 4 bytes of an IPv4 host or the 16 of an IPv6 host."""
    host, port_bytes = address[0], address[1].to_bytes(_PORT_BYTES)
    if ":" not in host:
        return port_bytes + socket.inet_aton(host)
    return unmap_source(port_bytes + socket.inet_pton(socket.AF_INET6, host.partition("%")[0]))


def get_source_prefix(host: str) -> bytes:
    """Return the part of `host` that one client cannot vary."""
    return pack_address((host, 0))[_PORT_BYTES : _PORT_BYTES + _SITE_PREFIX_BYTES]
