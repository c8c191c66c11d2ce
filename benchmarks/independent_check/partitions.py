"""Partitions between the nodes of one machine. They need root, nftables and a private network namespace."""

import subprocess

from splitrank.config.node import PORTS_PER_NODE

_TABLE = "table inet independent_check"


def assign_group_id(node):
    """The nodes share an address, so a packet's sender is recognized by the group of its socket."""
    node.command_prefix = ["setpriv", "--keep-groups", "--regid", str(node.config.address.base_port)]


def _run_nft(script):
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


def drop_packets(node_pairs):
    """Drop what the first node of each pair sends to the second one's ports. Devices still reach both."""
    ports = [(sender.config.address.base_port, each.config.address.base_port) for sender, each in node_pairs]
    rules = "".join(
        f"meta skgid {group_id} th dport {port}-{port + PORTS_PER_NODE - 1} drop;" for group_id, port in ports
    )
    _run_nft(f"{_TABLE} {{ chain output {{ type filter hook output priority 0; {rules} }}; }}")


def end_partition():
    _run_nft(f"delete {_TABLE}")
