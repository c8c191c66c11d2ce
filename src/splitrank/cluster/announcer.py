"""A node's registration: its heartbeats, with its readiness, weight and load, and their removal."""

import asyncio
import contextlib

import msgspec
from msgspec.structs import replace
from prometheus_client import Gauge

from splitrank.admin.reports import NodeReport, get_report_key
from splitrank.cluster.children import Role
from splitrank.cluster.health import NodeInspector
from splitrank.config.node import MAX_WEIGHT, MIN_WEIGHT, NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.membership.heartbeats import (
    EXPIRY_MISSED_HEARTBEATS,
    HEARTBEAT_INTERVAL_SECONDS,
    MembershipFollower,
    NodeLoad,
    get_heartbeat_key,
    send_heartbeat,
)
from splitrank.membership.probes import GatewayHealth, NodeState, create_probe_session, probe_gateway
from splitrank.membership.topology import get_topology
from splitrank.membership.weights import RAMP_SECONDS, WeightController
from splitrank.runtime.secrets import (
    SecretFiles,
    compute_receipt_key_digest,
    compute_token_key_digests,
    load_token_keys,
)
from splitrank.store.interface import Store, StoreUnavailableError

_START_TIMEOUT_SECONDS = 12.0  # For the gateway's first answer.
_DEREGISTRATION_TIMEOUT_SECONDS = 2.0

_IS_READY = Gauge(
    "splitrank_gateway_ready", "1 while the node is ready or draining.", multiprocess_mode="livemax"
)
_IS_LEAVING = Gauge(
    "splitrank_node_leaving",
    "1 while a node that the store does not need drains before it stops.",
    multiprocess_mode="livemax",
)


class NodeAnnouncer:
    def __init__(self, config: NodeConfig, store: Store, inspector: NodeInspector) -> None:
        self._config = config
        self._store = store
        self.membership = MembershipFollower(config, store)
        self._start_deadline = get_monotonic_time() + _START_TIMEOUT_SECONDS
        self._inspector = inspector
        self._probe_session = create_probe_session()
        files = SecretFiles(config.secrets_directory)
        self._receipt_key_digest = "" if config.is_gateway_node else compute_receipt_key_digest(files)
        self._report_puts: dict[str, bytes] = {}
        self._has_announced = asyncio.Event()
        self._answer: GatewayHealth | None = None
        self._load = NodeLoad(config.address.weight, is_gateway_node=config.is_gateway_node)
        self._controller = WeightController(self._load, RAMP_SECONDS / config.time_scale)

    def record_report(self, report: NodeReport) -> None:
        """The next heartbeat's commit writes it."""
        self._report_puts = {get_report_key(self._config.name): msgspec.msgpack.encode(report)}
        self._load = replace(
            self._load, sync_rate=sum(report.sync_rates.values()), utilization=report.utilization
        )

    def _assess_gateway(self, answer: GatewayHealth | None) -> GatewayHealth:
        if answer is not None and Role.GATEWAY not in self._inspector.list_stalled_roles():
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
        # A gateway that answers syncs keeps its state if its probe times out.
        answer = await probe_gateway(config, config.address, self._probe_session) or (
            self._answer if self._load.sync_rate else None
        )
        self._answer = answer
        health = self._assess_gateway(answer)
        _IS_READY.set(health.state in (NodeState.READY, NodeState.DRAINING))
        if health.state is NodeState.DRAINING and not self._is_store_node(config.name):
            _IS_LEAVING.set(1)
        key_digests = self._read_token_key_digests()
        report_puts, self._report_puts = self._report_puts, {}
        await send_heartbeat(
            self._store,
            config.name,
            is_ready=self._is_ready(),
            address=address,
            load=self._load,
            health=health,
            token_key_digests=tuple(key_digests.values()),
            active_key_id=next(iter(key_digests), None),
            receipt_key_digest=self._receipt_key_digest,
            other_puts=report_puts,
        )
        self._has_announced.set()

    def _is_ready(self) -> bool:
        return self._answer is not None and self._answer.state is NodeState.READY

    async def follow_nodes(self) -> None:
        """Poll once after a heartbeat. While the store refuses heartbeats, no node must count as silent."""
        await self._has_announced.wait()
        self._has_announced.clear()
        await self.membership.wait_for_poll()
        config, is_ready = self._config, self._is_ready()
        other_loads = [load for name, load in self.membership.get_loads().items() if name != config.name]
        self._controller.update_weight(
            self._load,
            other_loads,
            HEARTBEAT_INTERVAL_SECONDS,
            is_ready=is_ready,
            is_pool_returning=self.membership.listing.is_pool_returning,
        )
        if not config.is_gateway_node:
            for name in self.membership.list_silent_names(EXPIRY_MISSED_HEARTBEATS):
                await self._delete_registration(name)

    def _read_token_key_digests(self) -> dict[int, bytes]:
        """Return them by key identifier, the active one first."""
        if not self._config.is_gateway_node:
            with contextlib.suppress(SplitRankError, KeyError):
                token_keys = load_token_keys(SecretFiles(self._config.secrets_directory).token_keys)
                digests = compute_token_key_digests(token_keys)
                return {token_keys.active_key_id: digests[token_keys.active_key_id]} | digests
        return {}

    def _is_store_node(self, name: str) -> bool:
        return any(node.name == name for node in get_topology(self._config).nodes)

    async def _delete_registration(self, name: str) -> None:
        """A store node stays registered. Another that is still alive registers again within a second."""
        if not self._is_store_node(name):
            ranges = [(key, key + "\0") for key in (get_heartbeat_key(name), get_report_key(name))]
            await self._store.commit(expected={}, puts={}, deleted_ranges=ranges)

    async def aclose(self) -> None:
        await self._probe_session.close()
        with contextlib.suppress(TimeoutError, StoreUnavailableError):
            async with asyncio.timeout(_DEREGISTRATION_TIMEOUT_SECONDS):
                await self._delete_registration(self._config.name)
