"""What a node needs from its machine, checked before anything starts."""

import os
import socket
from typing import IO

from splitrank.cluster.etcd.process import find_etcd
from splitrank.compilation.prerequisites import check_platform
from splitrank.config.node import PORTS_PER_NODE, NodeConfig
from splitrank.environment import get_environment
from splitrank.errors import SplitRankError
from splitrank.membership.placement import get_supervised_groups
from splitrank.runtime.sockets import create_tcp_server, create_udp_socket


def lock_data_directory(config: NodeConfig) -> IO[str]:
    """Return a file that keeps other nodes out of the data directory while it is open."""
    config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    lock_file = (config.data_directory / "lock").open("w")
    try:
        get_environment().lock_file(lock_file)
    except BlockingIOError:
        lock_file.close()
        raise SplitRankError(f"a running node uses {config.data_directory}; stop it first") from None
    return lock_file


def check_prerequisites(config: NodeConfig) -> None:
    """Raise if etcd or a library is missing, or a port is taken. Gateway workers share theirs."""
    if get_environment().is_virtual:
        return
    check_platform()
    if get_supervised_groups(config):
        find_etcd()
    address = config.address
    for port in range(address.base_port, address.base_port + PORTS_PER_NODE):
        hosts = {
            address.gateway_port: config.gateway_listen_hosts,
            address.health_port: config.gateway_listen_hosts,
            address.admin_port: (config.admin_listen_host,),
        }
        try:
            for host in hosts.get(port, (config.cluster_listen_host,)):
                create_tcp_server(host, port).close()
            if port == address.gateway_port and config.gateway.datagrams_enabled:
                with create_udp_socket(host := config.listen_host, socket.socket) as probe:
                    probe.bind((host, port))
        except OSError as error:
            raise SplitRankError(
                f"cannot listen on {host}:{port} ({os.strerror(error.errno or 0)}); "
                "stop the program that uses it, or change base_port (--base-port for a new cluster)"
            ) from error
