"""What a node needs from its machine, checked before anything starts."""

import os
import socket

from splitrank.cluster.etcd.process import find_etcd
from splitrank.config.node import PORTS_PER_NODE, NodeConfig
from splitrank.errors import SplitRankError
from splitrank.membership.placement import get_supervised_groups


def check_prerequisites(config: NodeConfig) -> None:
    """Raise if etcd is missing or a port is taken. Gateway workers share theirs, and would not notice."""
    if get_supervised_groups(config):
        find_etcd()
    address = config.address
    for port in range(address.base_port, address.base_port + PORTS_PER_NODE):
        host = config.admin_listen_host if port == address.admin_port else config.listen_host
        try:
            socket.create_server((host, port)).close()
        except OSError as error:
            raise SplitRankError(
                f"cannot listen on {host}:{port} ({os.strerror(error.errno or 0)}); "
                "stop the program that uses it, or change base_port (--base-port for a new cluster)"
            ) from error
