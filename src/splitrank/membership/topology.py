"""The cluster's store nodes, and which of them hold each etcd group. See journal/membership-changes.md.

The configuration file gives revision 0. Each later revision is committed to the control group, and then
copied to a file on every node, because a node needs it to find the store.
"""

import functools
import logging
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitrank.config.node import ConfigError, NodeAddress, NodeConfig
from splitrank.config.store import StoreConfig
from splitrank.runtime.checksummed_json import encode_checksummed, is_corrupt
from splitrank.runtime.files import get_file_stamp, write_atomically
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.fencing import fence_store
from splitrank.store.interface import Store, StoreFormatError

TOPOLOGY_KEY = "topology"
_FORMAT_VERSION = 1
_MIN_NODE_COUNT = 3
_MAX_MEMBER_COUNT = 5

logger = logging.getLogger(__name__)


class Topology(msgspec.Struct, frozen=True):
    nodes: tuple[NodeAddress, ...]
    groups: tuple[tuple[str, ...], ...]  # Node names. There is no group if the nodes run no etcd.
    # This only grows, so an outdated revision never calls a node removed that is not.
    # A removed node stays in `nodes` until it has left each of its groups.
    removed_names: tuple[str, ...] = ()
    revision: int = 0
    format_version: int = _FORMAT_VERSION
    # The removed nodes at whose removal each group had two other voters. Release 0.3.0 omits the field.
    replicated_names: tuple[str, ...] = ()

    @property
    def active_nodes(self) -> list[NodeAddress]:
        return [node for node in self.nodes if node.name not in self.removed_names]

    def list_active_members(self, group_index: int) -> list[str]:
        return [name for name in self.groups[group_index] if name not in self.removed_names]


@functools.cache
def _create_initial_topology(nodes: tuple[NodeAddress, ...], settings: StoreConfig) -> Topology:
    """Each group takes consecutive nodes, starting where the previous one ends, so groups spread evenly."""
    if settings.backend != "etcd" or settings.external_endpoints:
        return Topology(nodes, ())
    member_count = min(settings.member_count or (5 if len(nodes) >= 5 else 3), len(nodes))
    groups = (
        tuple(nodes[(group_index * member_count + index) % len(nodes)].name for index in range(member_count))
        for group_index in range(1 + settings.log_group_count)
    )
    return Topology(nodes, tuple(groups))


def decode_topology(encoded: bytes, source: object) -> Topology:
    try:
        topology = msgspec.json.decode(encoded, type=Topology)
    except msgspec.DecodeError as error:
        raise StoreFormatError(f"cannot read the topology from {source}: {error}") from error
    if topology.format_version != _FORMAT_VERSION:
        raise StoreFormatError(f"{source} has topology format {topology.format_version}; upgrade SplitRank")
    return topology


@functools.lru_cache(maxsize=16)
def _load_topology(path: Path, stamp: object) -> Topology | None:
    """A corrupt file counts as absent, so the other nodes replace it."""
    if is_corrupt(encoded := path.read_bytes()):
        logger.error("ignoring %s, which is corrupt", path)
        return None
    return decode_topology(encoded, path)


def get_topology(config: NodeConfig) -> Topology:
    """Return the latest revision that this node knows. It costs one system call."""
    path = SecretFiles(config.secrets_directory).topology
    stamp = get_file_stamp(path)
    topology = _load_topology(path, stamp) if stamp else None
    return topology or _create_initial_topology(config.nodes, config.store)


def list_zone_risks(config: NodeConfig) -> list[str]:
    """Describe each zone without which a group has no majority."""
    topology, risks = get_topology(config), []
    zones = {node.name: node.zone for node in (*topology.nodes, *config.nodes) if node.zone}
    for group_index in range(len(topology.groups)):
        names = topology.list_active_members(group_index)
        risks += [
            f"Zone {zone} holds {count} of the {len(names)} members of group {group_index}, "
            "so its loss stops that group."
            for zone, count in Counter(zones[name] for name in names if name in zones).items()
            if 2 * count >= len(names)
        ]
    return risks


def save_topology(config: NodeConfig, topology: Topology) -> None:
    """Adopt `topology` on this node, unless it knows that revision or a later one."""
    if topology.revision > get_topology(config).revision:
        write_atomically(SecretFiles(config.secrets_directory).topology, encode_checksummed(topology))


async def update_topology(
    config: NodeConfig, store: Store, change: Callable[[Topology], Topology]
) -> Topology:
    """Commit `change` of the latest revision, and return the result. `change` may be called repeatedly."""
    store = await fence_store(store, allows_restore=True)  # A recovery waits for new nodes.
    while True:
        encoded, current = await read_topology(config, store)
        if (changed := change(current)) == current:
            return current
        changed = replace(changed, revision=current.revision + 1)
        puts = {TOPOLOGY_KEY: msgspec.json.encode(changed)}
        if await store.commit(expected={TOPOLOGY_KEY: encoded}, puts=puts):
            return changed


async def read_topology(config: NodeConfig, store: Store) -> tuple[bytes | None, Topology]:
    """Return the store's record, and the latest revision: the node's own, if the store was erased."""
    known = get_topology(config)
    encoded = await store.get_value(TOPOLOGY_KEY)
    stored = decode_topology(encoded, "the store") if encoded else known
    return encoded, stored if stored.revision >= known.revision else known


def change_nodes(
    topology: Topology,
    settings: StoreConfig,
    added_node: NodeAddress | None,
    removed_name: str | None,
    *,
    is_lost: bool = False,
) -> Topology:
    """Add and remove a node, and fill each group up with the nodes that are in the fewest groups."""
    names = [node.name for node in topology.active_nodes]
    if added_node:
        topology = replace(topology, nodes=(*topology.nodes, added_node))
    if removed_name and removed_name not in topology.removed_names:
        if removed_name not in names:
            raise ConfigError(f"{removed_name!r} is not a store node; those are {', '.join(names)}")
        if len(names) <= _MIN_NODE_COUNT and not (added_node or is_lost):
            raise ConfigError(
                f"a cluster keeps at least {_MIN_NODE_COUNT} store nodes; use `splitrank store replace-node`"
            )
        topology = replace(topology, removed_names=(*topology.removed_names, removed_name))
    groups = list(topology.groups)
    for index, group in enumerate(groups):
        vacancy_count = (settings.member_count or _MAX_MEMBER_COUNT) - len(
            topology.list_active_members(index)
        )
        candidates = [node.name for node in reversed(topology.active_nodes) if node.name not in group]
        candidates.sort(key=lambda name: sum(name in other for other in groups))
        groups[index] = (*group, *candidates[: max(vacancy_count, 0)])
    return _drop_departed_nodes(replace(topology, groups=tuple(groups)))


def drop_members(topology: Topology, group_index: int, names: set[str]) -> Topology:
    """Record that the removed nodes `names` have left a group."""
    groups = list(topology.groups)
    groups[group_index] = tuple(name for name in groups[group_index] if name not in names)
    return _drop_departed_nodes(replace(topology, groups=tuple(groups)))


def _drop_departed_nodes(topology: Topology) -> Topology:
    departed_names = set(topology.removed_names).difference(*topology.groups)
    return replace(topology, nodes=tuple(node for node in topology.nodes if node.name not in departed_names))
