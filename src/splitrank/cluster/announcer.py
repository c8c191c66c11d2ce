"""A node's registration: its heartbeats, with its readiness, weight and load, and their removal."""

import asyncio
import contextlib

from msgspec.structs import replace

from splitrank.admin.reports import NodeReport, get_report_key
from splitrank.config.node import MAX_WEIGHT, MIN_WEIGHT, NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.membership.heartbeats import (
    HEARTBEAT_INTERVAL_SECONDS,
    MembershipFollower,
    NodeLoad,
    get_heartbeat_key,
    send_heartbeat,
)
from splitrank.membership.probes import GatewayHealth, NodeState, probe_gateway
from splitrank.membership.topology import get_topology
from splitrank.membership.weights import RAMP_SECONDS, WeightController
from splitrank.store.interface import Store, StoreUnavailableError

_EXPIRY_MISSED_HEARTBEATS = 60
_START_TIMEOUT_SECONDS = 12.0  # For the gateway's first answer.
_DEREGISTRATION_TIMEOUT_SECONDS = 2.0


class NodeAnnouncer:
    def __init__(self, config: NodeConfig, store: Store) -> None:
        self._config = config
        self._store = store
        self.membership = MembershipFollower(config, store)
        self._start_deadline = get_monotonic_time() + _START_TIMEOUT_SECONDS
        self._has_stalled_worker = False
        self._load = NodeLoad(config.address.weight, is_gateway_node=config.is_gateway_node)
        self._controller = WeightController(self._load, RAMP_SECONDS / config.time_scale)

    def record_report(self, report: NodeReport) -> None:
        self._has_stalled_worker = report.has_stalled_worker
        self._load = replace(
            self._load, sync_rate=sum(report.sync_rates.values()), utilization=report.utilization
        )

    def _assess_gateway(self, answer: GatewayHealth | None) -> GatewayHealth:
        if answer is not None and not self._has_stalled_worker:  # A probe reaches only one worker.
            self._start_deadline = 0.0
            return answer
        if get_monotonic_time() < self._start_deadline:
            return GatewayHealth(NodeState.STARTING)
        return GatewayHealth(NodeState.UNRESPONSIVE, "a gateway worker does not answer")

    async def announce_node(self) -> None:
        config = self._config
        address = replace(
            config.address, weight=min(max(self._controller.announced_weight, MIN_WEIGHT), MAX_WEIGHT)
        )
        answer = await probe_gateway(config, config.address)
        is_ready, health = answer == GatewayHealth(NodeState.READY), self._assess_gateway(answer)
        await send_heartbeat(
            self._store, config.name, is_ready=is_ready, address=address, load=self._load, health=health
        )
        await self.membership.poll_store()
        other_loads = [load for name, load in self.membership.get_loads().items() if name != config.name]
        self._controller.update_weight(self._load, other_loads, HEARTBEAT_INTERVAL_SECONDS, is_ready=is_ready)
        if not config.is_gateway_node:
            for name in self.membership.list_silent_names(_EXPIRY_MISSED_HEARTBEATS):
                await self._delete_registration(name)

    async def _delete_registration(self, name: str) -> None:
        """A store node stays registered. Another that is still alive registers again within a second."""
        if all(node.name != name for node in get_topology(self._config).nodes):
            ranges = [(key, key + "\0") for key in (get_heartbeat_key(name), get_report_key(name))]
            await self._store.commit(expected={}, puts={}, deleted_ranges=ranges)

    async def aclose(self) -> None:
        with contextlib.suppress(TimeoutError, StoreUnavailableError):
            await asyncio.wait_for(
                self._delete_registration(self._config.name), _DEREGISTRATION_TIMEOUT_SECONDS
            )
