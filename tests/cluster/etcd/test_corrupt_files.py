"""No flipped bit in a node's small files is believed, or stops that node."""

from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitrank.cluster.etcd.decision_table import GroupMember
from splitrank.cluster.etcd.process import EtcdProcess
from splitrank.cluster.launcher import LocalCluster
from splitrank.membership.topology import _load_topology, get_topology, save_topology
from splitrank.runtime.secrets import SecretFiles


def flip_each_bit(path: Path) -> Iterator[None]:
    content = path.read_bytes()
    for bit_index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        yield


def test_corrupt_members_file_counts_as_absent(tmp_path: Path) -> None:
    process = EtcdProcess(LocalCluster.create(tmp_path, node_count=3).config, 0)
    process.erase_log(members := (GroupMember("node-3", 2**64 - 1, is_voter=True),))
    path = process.directory / "members.json"
    assert process.load_members() == members
    assert {process.load_members() for _ in flip_each_bit(path)} <= {(), members}
    path.write_bytes(msgspec.json.encode({"format_version": 1, "members": members}))  # As of release 0.3.0.
    assert process.load_members() == members


def test_corrupt_topology_counts_as_absent_and_is_replaced(tmp_path: Path) -> None:
    config = LocalCluster.create(tmp_path, node_count=3).config
    initial, path = get_topology(config), SecretFiles(config.secrets_directory).topology
    save_topology(config, topology := replace(initial, revision=2, removed_names=("node-3",)))
    for _ in flip_each_bit(path):
        _load_topology.cache_clear()  # The file's stamp has the resolution of the kernel's tick.
        assert get_topology(config) in (initial, topology)
    save_topology(config, topology)
    assert get_topology(config) == topology
    path.write_bytes(msgspec.json.encode(topology := replace(topology, revision=3)))  # As of release 0.3.0.
    assert get_topology(config) == topology
