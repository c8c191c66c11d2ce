"""Node liveness and the operator's switches, as every process sees them through the store."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Collection, Mapping

import msgspec

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.environment import get_machine_time, get_monotonic_time, get_unix_time
from splitrank.membership.clocks import MajorityClock, select_latest_time
from splitrank.membership.listing import GatewayNodeStatus, NodeListing
from splitrank.membership.probes import GatewayHealth, NodeState
from splitrank.membership.ticket_seeds import TICKET_SEEDS_KEY
from splitrank.membership.topology import TOPOLOGY_KEY, get_topology
from splitrank.runtime.secrets import is_later_key_id
from splitrank.store.compatibility import (
    HEARTBEAT_PREFIX,
    MAX_NODE_COUNT,
    OWN_FORMAT,
)
from splitrank.store.follower import DECODING_ERRORS
from splitrank.store.interface import CorruptRecordError, Store, StoreUnavailableError, get_prefix_range
from splitrank.store.prepared_commits import commit_after_prepared

HEARTBEAT_INTERVAL_SECONDS = 1.0
MAX_MISSED_HEARTBEATS = 3
EXPIRY_MISSED_HEARTBEATS = 60  # A gateway node's registration is then deleted.
_RETRY_DELAY_SECONDS = 0.25
_SUSPECT_MISSED_HEARTBEATS = 2
_LOSS_SYNC_INTERVAL_COUNT = 1.5  # By then, every scrolling device has synced with a live gateway.
_MIN_LOSS_FRACTION = 0.1  # Of the nodes. A smaller loss affects too few devices to count as recent.

_REWEIGHTING_INTERVAL_SECONDS = 5.0  # Each change of `live_nodes` makes a gateway rebuild its directory.

# One range read returns the switches and all heartbeats.
MEMBERSHIP_PREFIX = "membership/"
CONTROLS_KEY = MEMBERSHIP_PREFIX + "controls"
# The record's revision is the rest of an entry's name, because release 0.3.0 requires Boolean values.
_REVISION_NAME_PREFIX = "revision="
_REVISIONS_PER_EPOCH = 1 << 21  # An epoch has 32 bits, and a revision must fit the protocol's 53.
_SECONDS_PER_REVISION = 128  # Half of an epoch's revisions last four years.

logger = logging.getLogger(__name__)


class Controls(msgspec.Struct, frozen=True):
    is_training_enabled: bool = True
    is_reranking_enabled: bool = True


class NodeLoad(msgspec.Struct, frozen=True, array_like=True):
    base_weight: float
    sync_rate: float = 0.0  # Per second.
    utilization: float = 0.0
    is_gateway_node: bool = False


class Heartbeat(msgspec.Struct, frozen=True, array_like=True):
    sent_at: float  # Unix time of the sender's clock.
    is_ready: bool  # Whether the node's gateway serves slates.
    # Release 0.1.0 neither sends nor reads these.
    address: NodeAddress | None = None  # With the node's current weight.
    load: NodeLoad | None = None
    protocol_version: int = 1
    health: GatewayHealth | None = None
    token_key_digests: tuple[
        bytes, ...
    ] = ()  # Of a store node, since release 0.4.0. The active one is first.
    active_key_id: int | None = None  # Of the first of them.
    receipt_key_digest: str = ""  # Of a store node, since release 0.4.0.


_HEARTBEAT_DECODER = msgspec.msgpack.Decoder(Heartbeat)


def _decode_controls(value: bytes | None) -> Controls:
    return Controls() if value is None else msgspec.msgpack.decode(value, type=Controls)


def decode_controls_revision(value: bytes | None) -> int:
    """Return at least 1, by which devices tell this release's gateways from earlier ones."""
    names = msgspec.msgpack.decode(value, type=dict[str, object]) if value else ()
    suffixes = [name.removeprefix(_REVISION_NAME_PREFIX) for name in names]
    return max(map(int, filter(str.isdecimal, suffixes)), default=1)


async def read_controls(store: Store) -> Controls:
    return _decode_controls(await store.get_value(CONTROLS_KEY))


def _compute_min_revision(epoch: int) -> int:
    """The clock passes the revisions that an old disk lacks, but never reaches those of a later epoch."""
    if not epoch:
        return int(get_unix_time())
    elapsed_count = max(int(get_unix_time()) - epoch, 0) // _SECONDS_PER_REVISION
    return epoch * _REVISIONS_PER_EPOCH + min(elapsed_count, _REVISIONS_PER_EPOCH // 2)


async def update_controls(store: Store, epoch: int = 0, /, **changes: bool) -> Controls:
    """Set the given fields of `Controls`, keeping concurrent changes to the others."""
    while True:
        value = await store.get_value(CONTROLS_KEY)
        revision = max(decode_controls_revision(value) + 1, _compute_min_revision(epoch))
        switches = msgspec.structs.asdict(_decode_controls(value)) | changes
        encoded = msgspec.msgpack.encode(switches | {f"{_REVISION_NAME_PREFIX}{revision}": True})
        if await commit_after_prepared(store, expected={CONTROLS_KEY: value}, puts={CONTROLS_KEY: encoded}):
            return _decode_controls(encoded)


def get_heartbeat_key(node_name: str) -> str:
    return HEARTBEAT_PREFIX + node_name


def is_node_record(key: str) -> bool:
    """Return whether `key` describes this cluster's machines or ticket keys, so that a backup omits it."""
    return key in (TOPOLOGY_KEY, TICKET_SEEDS_KEY) or key.startswith(HEARTBEAT_PREFIX)


async def send_heartbeat(
    store: Store,
    node_name: str,
    *,
    is_ready: bool,
    address: NodeAddress | None = None,
    load: NodeLoad | None = None,
    health: GatewayHealth | None = None,
    token_key_digests: tuple[bytes, ...] = (),
    active_key_id: int | None = None,
    receipt_key_digest: str = "",
    other_puts: Mapping[str, bytes] = {},
) -> None:
    value = msgspec.msgpack.encode(
        Heartbeat(
            get_machine_time(),
            is_ready,
            address,
            load,
            OWN_FORMAT,
            health,
            token_key_digests,
            active_key_id,
            receipt_key_digest,
        )
    )
    await store.commit(expected={}, puts={get_heartbeat_key(node_name): value, **other_puts})


async def read_latest_time(store: Store) -> float:
    """Return `select_latest_time` of the store nodes' last heartbeats."""
    times = []
    for _, value in await store.get_range(*get_prefix_range(HEARTBEAT_PREFIX), limit=MAX_NODE_COUNT):
        heartbeat = _HEARTBEAT_DECODER.decode(value)
        if not (heartbeat.load and heartbeat.load.is_gateway_node):
            times.append(heartbeat.sent_at)
    return select_latest_time(times)


async def measure_clock_offset(config: NodeConfig, store: Store) -> float | None:
    """Return a `ClockCorrection.offset_seconds`. It takes seconds unless most nodes confirm the clock."""
    membership = MembershipFollower(config, store)
    with contextlib.suppress(StoreUnavailableError, CorruptRecordError, *DECODING_ERRORS):
        await membership.poll_store()
        while not membership.clock.is_settled:
            await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)
            await membership.poll_store()
    return membership.clock.offset_seconds


class MembershipFollower:
    """Polls the store, and keeps its last view while the store is down.

    A node is alive while its heartbeat changes between polls, so clocks need not agree. They are compared
    only on the first poll, which has no earlier heartbeat.
    """

    def __init__(self, config: NodeConfig, store: Store) -> None:
        self._config = config
        self._store = store
        sync_interval_seconds = config.gateway.sync_interval_seconds / config.time_scale
        self._loss_seconds = _LOSS_SYNC_INTERVAL_COUNT * sync_interval_seconds
        self._loss_end_time = self._reweighting_time = self._poll_time = -math.inf
        self.clock = MajorityClock(config.name)
        self.is_restored = False  # From a snapshot, because the store did not answer.
        self._loss_times: dict[str, float] = {}
        self._heartbeats: dict[str, Heartbeat] = {}
        self._missed_counts: dict[str, int] = {}
        self.live_nodes: tuple[NodeAddress, ...] = (config.address,)  # Ready, by name; never empty.
        self.listing = NodeListing(config)
        self.controls = Controls()
        self.controls_revision = decode_controls_revision(None)
        self.controls_confirmed_at = -math.inf  # The monotonic time of their last read.
        self.has_polled = False  # Until then, `controls` holds the defaults and not the operator's choice.

    def is_alive(self, node_name: str) -> bool:
        return self._missed_counts.get(node_name, MAX_MISSED_HEARTBEATS) < MAX_MISSED_HEARTBEATS

    def is_suspected(self, node_name: str) -> bool:
        """Return whether the node's heartbeat is late. If most store nodes' are, the store is the cause."""
        nodes = get_topology(self._config).active_nodes
        late_count = sum(self._missed_counts.get(node.name, 0) > 0 for node in nodes)
        return self._missed_counts.get(node_name, 1) > 0 and 2 * late_count <= len(nodes)

    def is_ready(self, node_name: str) -> bool:
        return self.is_alive(node_name) and self._heartbeats[node_name].is_ready

    def is_token_key_rejected(self, key_digest: bytes) -> bool:
        """Return whether most store nodes lack the key."""
        return self._has_key_majority(lambda each: key_digest not in each.token_key_digests)

    def lacks_active_token_key(self, key_digests: Collection[bytes]) -> bool:
        """Return whether most store nodes issue tokens under a key that is not among `key_digests`."""
        return self._has_key_majority(lambda each: each.token_key_digests[0] not in key_digests)

    def has_later_token_key(self, key_id: int) -> bool:
        """Return whether most store nodes issue under a key after `key_id`."""
        return self._has_key_majority(
            lambda each: each.active_key_id is not None and is_later_key_id(each.active_key_id, key_id)
        )

    def is_receipt_key_rejected(self, key_digest: str) -> bool:
        """Return whether most store nodes have another receipt key."""
        return self._has_key_majority(lambda each: each.receipt_key_digest not in ("", key_digest))

    def is_receipt_key_confirmed(self, key_digest: str) -> bool:
        return self._has_key_majority(lambda each: each.receipt_key_digest == key_digest)

    def _has_key_majority(self, condition: Callable[[Heartbeat], bool]) -> bool:
        """Stopped nodes count if a live one agrees. This node does not count: its file may be newer."""
        nodes = get_topology(self._config).active_nodes
        names = ({node.name for node in nodes} - {self._config.name}) & self._heartbeats.keys()
        names = {
            name
            for name in names
            if self._heartbeats[name].token_key_digests and condition(self._heartbeats[name])
        }
        return 2 * len(names) > len(nodes) and any(map(self.is_alive, names))

    def get_health(self, node_name: str) -> GatewayHealth:
        heartbeat = self._heartbeats[node_name]
        return heartbeat.health or GatewayHealth(
            NodeState.READY if heartbeat.is_ready else NodeState.STARTING
        )

    def list_nodes(self) -> list[NodeAddress]:
        """Return the store nodes and then the registered gateway nodes, alive or not."""
        nodes = {node.name: node for node in get_topology(self._config).nodes}
        nodes |= {
            name: heartbeat.address for name, heartbeat in self._heartbeats.items() if heartbeat.address
        }
        return list(nodes.values())

    def list_starting_gateway_nodes(self) -> list[NodeAddress]:
        return [
            heartbeat.address
            for name, heartbeat in self._heartbeats.items()
            if heartbeat.address and heartbeat.load and heartbeat.load.is_gateway_node
            if self.is_alive(name) and self.get_health(name).state is NodeState.STARTING
        ]

    def get_loads(self) -> dict[str, NodeLoad]:
        """Return the load of each ready node of this node's pool."""
        return {
            name: heartbeat.load
            for name, heartbeat in self._heartbeats.items()
            if heartbeat.load and self.is_ready(name)
            if heartbeat.address and heartbeat.address.pool == self._config.address.pool
        }

    def list_silent_names(self, min_missed_count: int) -> list[str]:
        return [name for name, count in self._missed_counts.items() if count >= min_missed_count]

    def get_loss_time(self, node_name: str) -> float:
        """Return the monotonic time at which the node's heartbeats were last found to have stopped."""
        return self._loss_times.get(node_name, -math.inf)

    def has_recent_loss(self) -> bool:
        """Return whether nodes fell silent so recently that many devices may still send to them."""
        return get_monotonic_time() < self._loss_end_time

    async def poll_store(self) -> None:
        poll_time = get_monotonic_time()
        entries = await self._store.get_range(*get_prefix_range(MEMBERSHIP_PREFIX), limit=MAX_NODE_COUNT)
        self._record_poll(dict(entries), poll_time)

    async def wait_for_poll(self) -> None:
        """Like `poll_store`, but each poll after the first waits for the read that the node shares."""
        if not self.has_polled:
            return await self.poll_store()
        entries, poll_time = await self._store.poll_range(MEMBERSHIP_PREFIX)
        if poll_time > self._poll_time + HEARTBEAT_INTERVAL_SECONDS / 2:  # Otherwise they seem silent.
            self._record_poll(dict(entries), poll_time)
        return None

    def _record_poll(self, entries: dict[str, bytes], poll_time: float) -> None:
        value = entries.pop(CONTROLS_KEY, None)
        # An erased store has no record, and a restore shows an older one until its epoch starts.
        if value and (revision := decode_controls_revision(value)) >= self.controls_revision:
            self.controls, self.controls_revision = _decode_controls(value), revision
        self.controls_confirmed_at = poll_time
        for name in [name for name in self._heartbeats if get_heartbeat_key(name) not in entries]:
            del self._heartbeats[name], self._missed_counts[name]
            self._loss_times.pop(name, None)
        store_names = {node.name for node in get_topology(self._config).nodes}
        for key, value in entries.items():
            name = key.removeprefix(HEARTBEAT_PREFIX)
            self._record_heartbeat(name, _HEARTBEAT_DECODER.decode(value), is_store_node=name in store_names)
        self.clock.record_poll(store_names, {name: each.sent_at for name, each in self._heartbeats.items()})
        ready_nodes = {node.name: node for node in self.list_nodes() if self.is_ready(node.name)}
        has_same_names = ready_nodes.keys() == {node.name for node in self.live_nodes}
        if ready_nodes and (not has_same_names or get_monotonic_time() >= self._reweighting_time):
            self.live_nodes = tuple(ready_nodes[name] for name in sorted(ready_nodes))
            self._reweighting_time = get_monotonic_time() + _REWEIGHTING_INTERVAL_SECONDS
        self._update_listing()
        self.has_polled, self._poll_time = True, poll_time

    def _update_listing(self) -> None:
        gateway_nodes = [
            GatewayNodeStatus(each.address, each.load.base_weight, self.is_alive(name), self.is_ready(name))
            for name, each in self._heartbeats.items()
            if each.address and each.load and each.load.is_gateway_node
            if self.get_health(name).state is not NodeState.DRAINING
        ]
        self.listing.record_poll(self.live_nodes, gateway_nodes)
        self.listing.poll_time = self.controls_confirmed_at

    async def run(self) -> None:
        last_error = ""
        while True:
            try:
                with contextlib.suppress(StoreUnavailableError, CorruptRecordError):
                    await self.wait_for_poll()
                    last_error = ""
                    continue
            except DECODING_ERRORS as error:
                if str(error) != last_error:
                    logger.error("keeping the last view of the nodes and switches: %s", error)
                last_error = str(error)
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    def export_state(self) -> object:
        heartbeats = dict(self._heartbeats), dict(self._missed_counts)
        return *heartbeats, self.live_nodes, self.controls, self.controls_revision

    async def import_state(self, state: object, confirmed_at: float) -> None:
        fields = msgspec.convert(
            state, tuple[dict[str, Heartbeat], dict[str, int], tuple[NodeAddress, ...], Controls, int]
        )
        self._heartbeats, self._missed_counts, self.live_nodes, self.controls, self.controls_revision = fields
        self.controls_confirmed_at, self.has_polled, self.is_restored = confirmed_at, True, True
        self._update_listing()

    def _record_loss(self, node_name: str) -> None:
        now = self._loss_times[node_name] = get_monotonic_time()
        lost_count = sum(now - loss_time < self._loss_seconds for loss_time in self._loss_times.values())
        if lost_count >= _MIN_LOSS_FRACTION * len(self.list_nodes()):
            self._loss_end_time = now + self._loss_seconds

    def _record_heartbeat(self, node_name: str, heartbeat: Heartbeat, *, is_store_node: bool) -> None:
        previous = self._heartbeats.get(node_name)
        if previous is None:
            age_seconds = abs(get_unix_time() - heartbeat.sent_at)
            missed_count = min(int(age_seconds / HEARTBEAT_INTERVAL_SECONDS), MAX_MISSED_HEARTBEATS)
        else:
            missed_count = self._missed_counts[node_name] + 1 if heartbeat == previous else 0
            if is_store_node and not missed_count:
                self.clock.record_sample(node_name, heartbeat.sent_at, self._poll_time)
        if missed_count == _SUSPECT_MISSED_HEARTBEATS:
            self._record_loss(node_name)
        self._heartbeats[node_name] = heartbeat
        self._missed_counts[node_name] = missed_count
