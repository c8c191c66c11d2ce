"""Port checks and the reservation of free port blocks."""

import os
import random
import socket

from splitrank.config.node import PORTS_PER_NODE, NodeConfig
from splitrank.errors import SplitRankError

_RESERVABLE_BASE_PORTS = range(10000, 32000, PORTS_PER_NODE)  # Below Linux's ephemeral range.


def check_ports(config: NodeConfig) -> None:
    """Raise if a port of this node is taken. Gateway workers share theirs, and would not notice."""
    address = config.address
    for port in range(address.base_port, address.base_port + PORTS_PER_NODE - 1):
        host = config.admin_listen_host if port == address.admin_port else config.listen_host
        try:
            socket.create_server((host, port)).close()
        except OSError as error:
            raise SplitRankError(
                f"cannot listen on {host}:{port} ({os.strerror(error.errno or 0)}); "
                "stop the program that uses the port, or choose another base port"
            ) from error


def reserve_port_block() -> tuple[int, socket.socket]:
    """Return a free `base_port`, and a socket that keeps other launchers off the block while it is open."""
    for base_port in random.SystemRandom().sample(_RESERVABLE_BASE_PORTS, len(_RESERVABLE_BASE_PORTS)):
        try:
            for port in range(base_port, base_port + PORTS_PER_NODE - 1):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port, socket.create_server(("127.0.0.1", base_port + PORTS_PER_NODE - 1))
        except OSError:
            continue
    raise SplitRankError(f"no block of {PORTS_PER_NODE} free ports in {_RESERVABLE_BASE_PORTS}")
