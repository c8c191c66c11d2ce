"""Reservation of free port blocks."""

import contextlib
import random
import socket

from splitrank.config.node import PORTS_PER_NODE
from splitrank.errors import SplitRankError

_RESERVABLE_BASE_PORTS = range(10000, 32000, PORTS_PER_NODE)  # Below Linux's ephemeral range.


def reserve_port_block() -> tuple[int, socket.socket]:
    """Return a free `base_port`, and a socket that keeps other launchers off the block while it is open."""
    for base_port in random.SystemRandom().sample(_RESERVABLE_BASE_PORTS, len(_RESERVABLE_BASE_PORTS)):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            # The reservation comes first: probing another launcher's block could make its node fail to bind.
            reservation = stack.enter_context(
                socket.create_server(("127.0.0.1", base_port + PORTS_PER_NODE - 1))
            )
            for port in range(base_port, base_port + PORTS_PER_NODE - 1):
                socket.create_server(("127.0.0.1", port)).close()
            stack.pop_all()
            return base_port, reservation
    raise SplitRankError(f"no block of {PORTS_PER_NODE} free ports in {_RESERVABLE_BASE_PORTS}")
