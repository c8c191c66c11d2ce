"""Reservation of free port blocks."""

import socket

from splitrank.config.node import PORTS_PER_NODE
from splitrank.environment import get_random
from splitrank.errors import SplitRankError

# Above 10080, the highest port that `fetch` refuses, and below Linux's ephemeral range.
_RESERVABLE_BASE_PORTS = range(10100, 32100, PORTS_PER_NODE)


def reserve_port_block() -> tuple[int, socket.socket]:
    """Return a free `base_port`, and a socket that keeps other launchers off the block while it is open."""
    for base_port in get_random().sample(_RESERVABLE_BASE_PORTS, len(_RESERVABLE_BASE_PORTS)):
        reservation = socket.socket(type=socket.SOCK_DGRAM)
        try:
            # Reserve first: probing the ports of another launcher's block could make its node fail to listen.
            reservation.bind(("127.0.0.1", base_port + 1))  # A node uses this port only for TCP.
            for port in range(base_port, base_port + PORTS_PER_NODE):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port, reservation
        except OSError:
            reservation.close()
    raise SplitRankError(f"no block of {PORTS_PER_NODE} free ports in {_RESERVABLE_BASE_PORTS}")
