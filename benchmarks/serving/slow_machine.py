"""Makes one core of this host behave like a small cloud machine. Both parts require root."""

import contextlib
import ctypes
import fcntl
import hashlib
import itertools
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from multiprocessing.synchronize import Event
from urllib.parse import urlencode

from splitrank.simulation.server_faults.network import DEVICE_OCTETS

TUNNEL_HOSTS = ["198.18.0.1", "198.18.0.2", "198.18.0.3"]  # Of one machine.

_PERIOD_SECONDS = 0.002
_CALIBRATION_PERIOD_COUNT = 500
_SPEED_EXPONENT = 0.75  # At 1, a saturated gateway served more on a slow core than on a fast one.
_PROBE_FIELDS = {f"field {index}": index for index in range(8)}
_CLONE_NEWNET = 0x40000000
_TUNSETIFF, _TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


@contextlib.contextmanager
def _run_process(function: Callable[..., None], core: int, *arguments: object) -> Iterator[int]:
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=function, args=(ready := context.Event(), core, *arguments), daemon=True)
    process.start()
    try:
        while not ready.wait(0.1):
            if not process.is_alive():
                raise RuntimeError(f"{function.__name__} failed; it requires root")
        yield process.pid or 0
    finally:
        process.kill()


def _run_probe(sender: socket.socket, receiver: socket.socket) -> None:
    """Do a fixed amount of a gateway's kinds of work: interpreter, cryptography and TCP."""
    sender.send(hashlib.sha3_256(urlencode(_PROBE_FIELDS).encode() * 16).digest())
    receiver.recv(64)


def _occupy_core(ready: Event, core: int, free_fraction: float) -> None:
    """Leave more of the core while it is slow: on a shared host its speed varies by 30% within seconds."""
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
    with socket.create_server(("127.0.0.1", 0)) as server:
        sockets = socket.create_connection(server.getsockname()), server.accept()[0]
    sockets[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    parent_pid, probe_seconds, initial_seconds, fraction = os.getppid(), 0.0, 0.0, free_fraction
    for period_index in itertools.count():
        start_time, probe_count = time.monotonic(), 0
        while (phase := time.monotonic() % _PERIOD_SECONDS) < (1 - fraction) * _PERIOD_SECONDS:
            _run_probe(*sockets)
            probe_count += 1
        if probe_count:
            sample_seconds = min(time.monotonic() - start_time, _PERIOD_SECONDS) / probe_count
            probe_seconds += (min(sample_seconds, 2 * probe_seconds or 1) - probe_seconds) / 50
        if period_index == _CALIBRATION_PERIOD_COUNT:
            initial_seconds = probe_seconds
            ready.set()
        if initial_seconds:
            fraction = min(free_fraction * (probe_seconds / initial_seconds) ** _SPEED_EXPONENT, 0.9)
        if os.getppid() != parent_pid:
            return
        time.sleep(_PERIOD_SECONDS - phase)


def limit_core(core: int, free_fraction: float) -> contextlib.AbstractContextManager[object]:
    """Leave `free_fraction` of every 2 ms of `core` to other processes, so that few clients overload it."""
    return _run_process(_occupy_core, core, free_fraction) if free_fraction < 1 else contextlib.nullcontext()


def _enter_network_namespace() -> None:
    if ctypes.CDLL(None).unshare(_CLONE_NEWNET):
        raise RuntimeError("cannot create a network namespace; it requires root")


def _open_interface(addresses: list[str]) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH", b"tunnel", _TUN_WITHOUT_HEADER))
    commands = ["link set lo up", "link set tunnel up mtu 60000 txqueuelen 10000"]
    commands += [f"address add {address}/24 dev tunnel" for address in addresses]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    return descriptor


def _forward_packets(ready: Event, core: int) -> None:
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))  # Packets take precedence over the node.
    client_side = _open_interface([f"198.18.0.{octet}" for octet in DEVICE_OCTETS])
    _enter_network_namespace()
    server_side = _open_interface(TUNNEL_HOSTS)
    destinations, parent_pid = {client_side: server_side, server_side: client_side}, os.getppid()
    ready.set()
    while os.getppid() == parent_pid:
        for source in select.select(list(destinations), [], [], 1)[0]:
            with contextlib.suppress(BlockingIOError):
                for _ in range(64):
                    os.write(destinations[source], os.read(source, 1 << 16))


@contextlib.contextmanager
def run_tunnel(core: int) -> Iterator[list[str]]:
    """Move this process to a new network namespace, from which a process on `core` forwards packets.

    Yield the prefix of a command that runs at TUNNEL_HOSTS. On loopback the sender's core processes each
    packet, so a dropped SYN costs a server nothing. Here the server's core pays for every packet.
    """
    _enter_network_namespace()
    with _run_process(_forward_packets, core) as pid:
        yield ["nsenter", f"--target={pid}", "--net"]
