"""Which nodes the devices' gateway lists name. See journal/bug-store-nodes-take-devices.md."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from splitrank.config.node import MIN_WEIGHT, NodeAddress, NodeConfig
from splitrank.environment import get_monotonic_time

MIN_GATEWAY_NODE_COUNT = 2  # With fewer in their pool, store nodes keep their devices.
_MAX_ABSENT_POLL_COUNT = 60  # As long as the registration of a silent node lasts.
_MAX_POLL_AGE_SECONDS = 5.0  # After this time without a poll, any listed node may be gone.
# An outage starts below the first fraction of the gateway nodes' weight being ready, and ends at the second,
# which two zones of three exceed.
_OUTAGE_START_FRACTION, _OUTAGE_END_FRACTION = 0.5, 0.6


class GatewayNodeStatus(NamedTuple):
    address: NodeAddress
    base_weight: float
    is_alive: bool
    is_ready: bool


class NodeListing:
    """Names the ready nodes, without the store nodes that have given up their devices.

    A device uses its list a sync interval later. So while most gateway nodes are absent, as after a power
    loss, the lists keep naming them, and the first nodes to answer do not get every device's next sync.
    """

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._max_absent_count = _MAX_ABSENT_POLL_COUNT / config.time_scale
        self._absent_counts: dict[str, int] | None = None  # By gateway node, the polls since it was ready.
        self._has_outage = False  # Of most gateway nodes.
        self.nodes: tuple[NodeAddress, ...] = (config.address,)  # By name; never empty.
        self.poll_time = -math.inf  # The monotonic time at which the store had the recorded heartbeats.
        self._names = frozenset([config.name])  # Of `nodes`.
        self._silent_names: frozenset[str] = frozenset()
        self.is_pool_returning = False  # In an outage, if this node's pool has enough gateway nodes.
        self.sheds_devices = False  # Whether a device that this node answers must go to its first entry next.

    @property
    def silent_names(self) -> frozenset[str]:
        """Those of `nodes` that may never return. A list that starts with one has this node second."""
        is_outdated = get_monotonic_time() > self.poll_time + _MAX_POLL_AGE_SECONDS
        return self._names if is_outdated and self._config.name not in self._names else self._silent_names

    def record_poll(
        self, live_nodes: Sequence[NodeAddress], gateway_nodes: Sequence[GatewayNodeStatus]
    ) -> None:
        """`gateway_nodes` are the registered ones that do not drain."""
        expected = self._select_expected_nodes(gateway_nodes)
        ready_weight = sum(each.base_weight for each in expected if each.is_ready)
        min_fraction = _OUTAGE_END_FRACTION if self._has_outage else _OUTAGE_START_FRACTION
        min_weight = min_fraction * sum(each.base_weight for each in expected)
        self._has_outage = len(expected) >= MIN_GATEWAY_NODE_COUNT and ready_weight < min_weight
        returning = expected if self._has_outage else []
        nodes = {node.name: node for node in live_nodes}
        # A starting node announces only a fraction of its weight.
        nodes |= {each.address.name: replace(each.address, weight=each.base_weight) for each in returning}
        gateway_names = {each.address.name for each in gateway_nodes}
        pool_counts = Counter(node.pool for name, node in nodes.items() if name in gateway_names)
        omitted_names = {
            name
            for name, node in nodes.items()
            if name not in gateway_names and pool_counts[node.pool] >= MIN_GATEWAY_NODE_COUNT
            if self._has_outage or node.weight <= MIN_WEIGHT
        }
        self._names = frozenset(nodes.keys() - omitted_names)
        self.nodes = tuple(nodes[name] for name in sorted(self._names))
        silent_names = frozenset(each.address.name for each in returning if not each.is_alive)
        self._silent_names = silent_names - {self._config.name}
        own_pool_count = pool_counts[self._config.address.pool]
        self.is_pool_returning = self._has_outage and own_pool_count >= MIN_GATEWAY_NODE_COUNT
        is_substitute = self._has_outage or self._config.name in omitted_names
        self.sheds_devices = is_substitute and not self._config.gateway.load_balancer_url

    def _select_expected_nodes(self, gateway_nodes: Sequence[GatewayNodeStatus]) -> list[GatewayNodeStatus]:
        """Return those that are ready or recently were. Any of the first poll may have been."""
        counts = self._absent_counts
        if counts is None:
            counts = {each.address.name: 0 for each in gateway_nodes}
        self._absent_counts = counts = {
            name: 0 if each.is_ready else counts[name] + 1
            for each in gateway_nodes
            if counts.get(name := each.address.name, self._max_absent_count) < self._max_absent_count
            or each.is_ready
        }
        return [each for each in gateway_nodes if each.address.name in counts]
