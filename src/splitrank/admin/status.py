"""The state of a cluster, as `splitrank status` and the dashboard show it."""

import asyncio
from collections import Counter
from collections.abc import Iterator

import msgspec

from splitrank.admin.reports import NodeReport, read_reports
from splitrank.admin.store_format import check_store_format
from splitrank.aggregation.status import ShardStatus, get_shard_statuses
from splitrank.aggregation.version_records import read_latest_record
from splitrank.catalog.writer import CatalogWriter
from splitrank.config.node import NodeConfig
from splitrank.membership.heartbeats import HEARTBEAT_INTERVAL_SECONDS, Controls, MembershipFollower
from splitrank.membership.topology import get_topology
from splitrank.model.quality_signal import QUALITY_WINDOW, QualitySignal
from splitrank.protocol.versions import Manifest, VersionKind
from splitrank.store.interface import Store, StoreUnavailableError
from splitrank.store.quota import UPLOAD_QUOTA_SHARE
from splitrank.store.stores import Stores
from splitrank.versions.manifests import read_manifests
from splitrank.versions.quality import read_quality_signal

_RECENT_VERSION_COUNT = 12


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


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    url: str
    role: str  # "store" or "gateway". Store nodes serve devices too.
    weight: float
    state: str  # "ready", "starting" (alive, but catching up or draining) or "down".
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
    warnings: tuple[str, ...] = ()


def summarize_version(manifest: Manifest) -> VersionSummary:
    counted_by_lag: Counter[int] = Counter()
    stale_upload_count = 0
    for tally in manifest.tallies:
        upload_count = tally.delta_count + tally.comparison_count
        if tally.base_version < manifest.min_base_version:
            stale_upload_count += upload_count
        else:
            counted_by_lag[manifest.parent_version - tally.base_version] += upload_count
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
    )


async def read_recent_manifests(store: Store, limit: int) -> list[Manifest]:
    """Return the manifests of the last `limit` version numbers, oldest first."""
    record = await read_latest_record(store)
    return [] if record is None else await read_manifests(store, max(1, record.version - limit + 1), limit)


def _list_warnings(status: ClusterStatus) -> Iterator[str]:
    if status.catalog is None:
        yield "There is no catalog: run `splitrank catalog import FILE`."
    if status.quality is not None and (alert := status.quality.alert):
        yield (
            f"Quality has fallen since version {alert.first_degraded_version}: "
            f"run `splitrank rollback {alert.rollback_version}`."
        )
    if down_nodes := [node.name for node in status.nodes if node.state == "down"]:
        yield f"Down, or cut off from the store: {', '.join(down_nodes)}."
    if unavailable_shards := [shard.shard for shard in status.shards if not shard.is_available]:
        yield f"Shards {unavailable_shards} are unavailable, so their devices' uploads wait."
    if any(fraction and fraction >= UPLOAD_QUOTA_SHARE for fraction in status.store_usage_fractions):
        yield "The store is nearly full and may refuse uploads and imports: raise store.quota_bytes."
    if not status.controls.is_training_enabled:
        yield "Training is paused: `splitrank training on` resumes it."
    if not status.controls.is_reranking_enabled:
        yield "Devices show server order: `splitrank reranking on` restores re-ranking."


async def _get_usage_fraction(store: Store) -> float | None:
    try:
        return await store.get_file_size_fraction()
    except StoreUnavailableError:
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

    async def read_status(self) -> ClusterStatus:
        config, store = self._config, self._stores.control
        await check_store_format(config, self._stores)
        membership = await self._read_membership()
        reports = await read_reports(store)
        manifests = await read_recent_manifests(store, QUALITY_WINDOW)
        shards = await get_shard_statuses(self._stores)
        summary = await self._catalog.get_summary()
        nodes = []
        store_names = {node.name for node in get_topology(config).nodes}
        for node in membership.list_nodes():
            is_alive = membership.is_alive(node.name)
            nodes.append(
                NodeStatus(
                    name=node.name,
                    url=config.get_gateway_address(node).url,
                    role="store" if node.name in store_names else "gateway",
                    weight=node.weight,
                    state="ready" if membership.is_ready(node.name) else "starting" if is_alive else "down",
                    report=reports.get(node.name, NodeReport()) if is_alive else NodeReport(),
                )
            )
        status = ClusterStatus(
            latest_version=manifests[-1].model.version if manifests else 0,
            nodes=nodes,
            catalog=None
            if summary is None
            else CatalogStatus(
                item_count=summary.item_count,
                revision=summary.revision,
                feature_spaces=[feature_space.hex() for feature_space in summary.feature_spaces],
            ),
            controls=membership.controls,
            buffer_size=config.aggregation.buffer_size,
            pending_upload_count=sum(shard.pending_upload_count for shard in shards),
            shards=shards,
            store_usage_fractions=await asyncio.gather(*map(_get_usage_fraction, self._stores.groups)),
            recent_versions=[summarize_version(manifest) for manifest in manifests[-_RECENT_VERSION_COUNT:]],
            quality=await read_quality_signal(store, manifests) if manifests else None,
        )
        return msgspec.structs.replace(status, warnings=tuple(_list_warnings(status)))
