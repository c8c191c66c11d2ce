"""Which connections count as those of one client."""

import socket

_MAPPED_PREFIX = bytes(10) + b"\xff\xff"  # Of an IPv4 peer of an IPv6 socket.
_SITE_PREFIX_BYTES = 6  # One subscriber may own a whole /48.


def get_source_prefix(host: str) -> bytes:
    """Return the part of `host` that one client cannot vary."""
    if ":" not in host:
        return socket.inet_aton(host)
    packed_host = socket.inet_pton(socket.AF_INET6, host.partition("%")[0])
    return packed_host.removeprefix(_MAPPED_PREFIX)[:_SITE_PREFIX_BYTES]
