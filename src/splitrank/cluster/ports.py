"""Reservation of free port blocks."""

import random
import socket

from splitrank.config.node import PORTS_PER_NODE
from splitrank.errors import SplitRankError

_RESERVABLE_BASE_PORTS = range(10000, 32000, PORTS_PER_NODE)  # Below Linux's ephemeral range.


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
