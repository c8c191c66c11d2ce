"""The state of a cluster, as `splitrank status` and the dashboard show it."""

import asyncio
from collections import Counter
from collections.abc import Iterator

import msgspec

from splitrank.admin.epoch_numbers import describe_empty_store
from splitrank.admin.reports import NodeReport, read_reports
from splitrank.admin.store_format import check_store_format
from splitrank.aggregation.status import ShardStatus, get_shard_statuses
from splitrank.aggregation.version_records import read_latest_record
from splitrank.catalog.item import CatalogError
from splitrank.catalog.writer import CatalogWriter
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.feed_settings.experiments import ExperimentSummary
from splitrank.feed_settings.records import read_settings
from splitrank.membership.heartbeats import HEARTBEAT_INTERVAL_SECONDS, Controls, MembershipFollower
from splitrank.membership.lost_nodes import get_lost_names
from splitrank.membership.probes import GatewayHealth, NodeState
from splitrank.membership.topology import get_topology
from splitrank.model.quality_signal import QUALITY_WINDOW, QualitySignal, assess_quality
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.versions import Manifest, VersionKind
from splitrank.store.interface import Store, StoreUnavailableError
from splitrank.store.quota import UPLOAD_QUOTA_SHARE
from splitrank.store.stores import Stores
from splitrank.versions.manifests import count_versions_after, read_last_manifests
from splitrank.versions.quality import read_packed_reports, read_stored_alert
from splitrank.versions.quality_trend import QualityTrend, compute_quality_trend

_RECENT_VERSION_COUNT = 12
_GROUP_TIMEOUT_SECONDS = 2.5
_MAX_LISTED_NODE_COUNT = 8
_MIN_REFUSAL_RATE = 0.25  # Per second. A single stale upload on an idle cluster is no failure.
_WARNING_BY_STATE = {
    NodeState.DOWN: "Down, or cut off from the store",
    NodeState.ISOLATED: "Serving slates, but sending no heartbeat to the store",
    NodeState.UNRESPONSIVE: "Running, but with a gateway worker that does not answer",
    NodeState.FAILING: "Not ready because of an error, which the node's log shows",
}


class VersionSummary(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    kind: VersionKind
    parent_version: int
    source_version: int
    feature_space: str
    weights_digest: str
    published_at: float
    counted_upload_count: int
    stale_upload_count: int
    counted_by_lag: dict[int, int]
    validated_version: int  # The version that last changed the weights that devices rank with.
    accepted_by: str  # What validated them: "views", "orders", "comparisons", or nothing.


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    url: str
    role: str  # "store" or "gateway". Store nodes serve devices too.
    weight: float
    state: NodeState
    detail: str = ""
    dashboard_url: str | None  # None for a gateway node, and for a listener on another machine's loopback.
    report: NodeReport


class CatalogStatus(msgspec.Struct, frozen=True, kw_only=True):
    item_count: int
    revision: int
    feature_spaces: list[str]


class ClusterStatus(msgspec.Struct, frozen=True, kw_only=True):
    latest_version: int
    nodes: list[NodeStatus]
    catalog: CatalogStatus | None
    controls: Controls
    buffer_size: int
    pending_upload_count: int
    shards: list[ShardStatus]
    store_usage_fractions: list[float | None]  # Each group's file size over the quota; None if unavailable.
    recent_versions: list[VersionSummary]
    quality: QualitySignal | None
    quality_trend: QualityTrend | None
    experiments: list[ExperimentSummary]  # Those that are running.
    counter_fraction: float = 0.0  # Of the uploads.
    warnings: tuple[str, ...] = ()


async def summarize_version(store: Store, manifest: Manifest) -> VersionSummary:
    counted_by_lag: Counter[int] = Counter()
    stale_upload_count = 0
    for tally in manifest.tallies:
        if tally.base_version < manifest.min_base_version:
            stale_upload_count += tally.upload_count
        else:
            lag = await count_versions_after(store, tally.base_version, manifest) - 1
            counted_by_lag[lag] += tally.upload_count
    return VersionSummary(
        version=manifest.model.version,
        kind=manifest.kind,
        parent_version=manifest.parent_version,
        source_version=manifest.source_version,
        feature_space=manifest.model.feature_space.hex(),
        weights_digest=manifest.model.weights_digest.hex(),
        published_at=manifest.published_at,
        counted_upload_count=counted_by_lag.total(),
        stale_upload_count=stale_upload_count,
        counted_by_lag=dict(sorted(counted_by_lag.items())),
        validated_version=manifest.training.validation.validated_version,
        accepted_by=manifest.training.validation.accepted_by,
    )


async def read_recent_manifests(store: Store, limit: int) -> list[Manifest]:
    """Return the manifests of the last `limit` versions, oldest first."""
    record = await read_latest_record(store)
    return [] if record is None else await read_last_manifests(store, record.version, limit)


async def summarize_recent_versions(store: Store, limit: int) -> list[VersionSummary]:
    return [await summarize_version(store, each) for each in await read_recent_manifests(store, limit)]


def describe_silent_node(config: NodeConfig, node: NodeAddress, state: NodeState) -> NodeStatus:
    is_store_node = any(each.name == node.name for each in get_topology(config).nodes)
    has_dashboard = is_store_node and (config.is_admin_tls_enabled or node.host == config.address.host)
    return NodeStatus(
        name=node.name,
        url=config.get_gateway_address(node).url,
        role="store" if is_store_node else "gateway",
        weight=node.weight,
        state=state,
        dashboard_url=config.get_admin_url(node) if has_dashboard else None,
        report=NodeReport(),
    )


def _format_names(names: list[str]) -> str:
    return ", ".join(names) if len(names) <= _MAX_LISTED_NODE_COUNT else f"{len(names)} nodes"


def list_warnings(config: NodeConfig, status: ClusterStatus) -> Iterator[str]:
    if status.catalog is None:
        yield f"There is no catalog: {describe_empty_store(config)}."
    if status.quality is not None and (alert := status.quality.alert):
        yield (
            f"Quality has fallen since version {alert.first_degraded_version}: "
            f"run `splitrank rollback {alert.rollback_version}`."
        )
    for state, warning in _WARNING_BY_STATE.items():
        if names := [node.name for node in status.nodes if node.state is state]:
            yield f"{warning}: {_format_names(names)}."
    for problem in dict.fromkeys(problem for node in status.nodes for problem in node.report.problems):
        names = [node.name for node in status.nodes if problem in node.report.problems]
        yield f"{problem}: {_format_names(names)}."
    upload_rates = sum((Counter(node.report.upload_rates) for node in status.nodes), Counter[str]())
    if upload_rates["refused"] > max(upload_rates["acknowledged"], _MIN_REFUSAL_RATE):
        yield "Most uploads are refused, so they wait on the devices."
    if unavailable_shards := [shard.shard for shard in status.shards if not shard.is_available]:
        yield f"Shards {unavailable_shards} are unavailable, so their devices' uploads wait."
    if any(fraction and fraction >= UPLOAD_QUOTA_SHARE for fraction in status.store_usage_fractions):
        yield "The store is nearly full and may refuse uploads and imports: raise store.quota_bytes."
    if get_lost_names(config) and len(get_topology(config).active_nodes) < 3:
        yield "The store has two nodes, and stops if one fails: run `splitrank store replace-node`."
    if not status.controls.is_training_enabled:
        yield "Training is paused: `splitrank training on` resumes it."
    if not status.controls.is_reranking_enabled:
        yield "Devices show server order: `splitrank reranking on` restores re-ranking."


async def _get_usage_fraction(store: Store) -> float | None:
    try:
        async with asyncio.timeout(_GROUP_TIMEOUT_SECONDS):
            return await store.get_file_size_fraction()
    except (StoreUnavailableError, TimeoutError):
        return None


class StatusReader:
    def __init__(self, config: NodeConfig, stores: Stores, catalog: CatalogWriter) -> None:
        self._config = config
        self._stores = stores
        self._catalog = catalog

    async def _read_membership(self) -> MembershipFollower:
        membership = MembershipFollower(self._config, self._stores.control)
        await membership.poll_store()
        if not all(membership.is_alive(node.name) for node in membership.list_nodes()):
            # A node with a wrong clock proves to be alive by its next heartbeat.
            await asyncio.sleep(1.5 * HEARTBEAT_INTERVAL_SECONDS)
            await membership.poll_store()
        return membership

    async def _read_nodes(self) -> tuple[list[NodeStatus], Controls]:
        membership = await self._read_membership()
        reports = await read_reports(self._stores.control)
        removed_names = get_topology(self._config).removed_names
        nodes = []
        for address in membership.list_nodes():
            node = describe_silent_node(self._config, address, NodeState.DOWN)
            if membership.is_alive(node.name):
                health = membership.get_health(node.name)
                report = reports.get(node.name, node.report)
                if report.problems and health.state is NodeState.READY:
                    health = GatewayHealth(NodeState.DEGRADED)
                node = msgspec.structs.replace(node, state=health.state, detail=health.detail, report=report)
            elif node.name in removed_names and node.role != "store":
                continue  # The node has left the topology, and its last heartbeat has not expired yet.
            nodes.append(node)
        return nodes, membership.controls

    async def read_status(self) -> ClusterStatus:
        try:
            status = await self._read_records()
        except (msgspec.DecodeError, ProtocolError, CatalogError):
            await check_store_format(self._config, self._stores)
            raise
        return msgspec.structs.replace(status, warnings=tuple(list_warnings(self._config, status)))

    async def _read_records(self) -> ClusterStatus:
        manifests = await read_recent_manifests(self._stores.control, QUALITY_WINDOW)
        packed_reports = await read_packed_reports(self._stores.control, manifests)
        stored_alert = await read_stored_alert(self._stores.control)
        summary = await self._catalog.get_summary()
        settings = await read_settings(self._stores.control)
        (nodes, controls), shards, usage_fractions = await asyncio.gather(  # Each may wait for a timeout.
            self._read_nodes(),
            get_shard_statuses(self._stores, _GROUP_TIMEOUT_SECONDS),
            asyncio.gather(*map(_get_usage_fraction, self._stores.groups)),
        )
        return ClusterStatus(
            latest_version=manifests[-1].model.version if manifests else 0,
            nodes=nodes,
            catalog=None
            if summary is None
            else CatalogStatus(
                item_count=summary.item_count,
                revision=summary.revision,
                feature_spaces=[feature_space.hex() for feature_space in summary.feature_spaces],
            ),
            controls=controls,
            buffer_size=self._config.aggregation.buffer_size,
            pending_upload_count=sum(shard.pending_upload_count for shard in shards),
            shards=shards,
            store_usage_fractions=usage_fractions,
            recent_versions=[
                await summarize_version(self._stores.control, manifest)
                for manifest in manifests[-_RECENT_VERSION_COUNT:]
            ],
            experiments=[experiment.get_summary() for experiment in settings.list_running_experiments()],
            counter_fraction=settings.metrics.fraction if settings.metrics else 0.0,
            quality=assess_quality(manifests, packed_reports, stored_alert) if manifests else None,
            quality_trend=compute_quality_trend(manifests, packed_reports, stored_alert)
            if manifests
            else None,
        )
