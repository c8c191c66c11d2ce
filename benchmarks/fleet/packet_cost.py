"""Makes the nodes' cores pay for each of the devices' packets, as a network in user space does.

On loopback, the sender's core delivers a packet, so a gateway pays nothing for one that its filter drops.
Here receive packet steering moves the delivery to the nodes' cores, and firewall rules that match nothing
make it take the given time. Beyond those cores' capacity, the kernel drops packets of every kind alike.
"""

import contextlib
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

_TABLE = "ip packet_cost"
_CHAIN_LENGTH = 50
_CALIBRATION_JUMP_COUNT = 40
_CALIBRATION_PACKET_COUNT = 50_000


def _set_rules(ports: Sequence[int], jump_count: int) -> None:
    port_set = ", ".join(map(str, ports))
    rules = f"""
        table {_TABLE}
        delete table {_TABLE}
        table {_TABLE} {{
            chain delay {{ {"ip saddr 0.0.0.1 drop;" * _CHAIN_LENGTH} }}
            chain cost {{ {"jump delay;" * jump_count} }}
            chain input {{
                type filter hook input priority 0;
                meta l4proto {{ tcp, udp }} th dport {{ {port_set} }} goto cost;
                meta l4proto {{ tcp, udp }} th sport {{ {port_set} }} goto cost;
            }}
        }}
    """
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)


def _measure_packet_seconds(jump_count: int) -> float:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("127.0.0.1", 0))
        _set_rules([(address := udp_socket.getsockname())[1]], jump_count)
        durations = []
        for _ in range(_CALIBRATION_PACKET_COUNT):
            start_time = time.perf_counter()
            udp_socket.sendto(b"", address)
            durations.append(time.perf_counter() - start_time)
    return sorted(durations)[len(durations) // 50]  # A busy neighbour makes most of them longer.


def _steer_packets(cores: Sequence[int]) -> None:
    """`/sys` has the interfaces of the namespace that mounted it, so this mounts its own."""
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["mount", "--types", "sysfs", "sysfs", directory], check=True)
        try:
            mask = sum(1 << core for core in cores)
            text = ",".join(
                f"{mask >> shift & 0xFFFFFFFF:x}" for shift in range(0, mask.bit_length() or 1, 32)[::-1]
            )
            Path(directory, "class/net/lo/queues/rx-0/rps_cpus").write_text(text)
        finally:
            subprocess.run(["umount", directory], check=True)


@contextlib.contextmanager
def charge_packets(ports: Sequence[int], cores: Sequence[int], microseconds: float) -> Iterator[None]:
    """Each packet from or to one of `ports` takes `microseconds` more, on one of `cores`. It needs root."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("--packet-cost changes the loopback interface, so run it under `unshare --net`")
    try:
        added_seconds = _measure_packet_seconds(_CALIBRATION_JUMP_COUNT) - _measure_packet_seconds(0)
        _set_rules(ports, round(microseconds / 1e6 / added_seconds * _CALIBRATION_JUMP_COUNT))
        _steer_packets(cores)
        yield
    finally:
        _steer_packets([])
        subprocess.run(["nft", "delete", "table", *_TABLE.split()], check=True)
