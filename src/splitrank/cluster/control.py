"""A node's control process: publisher, catalog and store maintenance, heartbeats and the admin listener."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from prometheus_client import CollectorRegistry, Gauge
from prometheus_client.multiprocess import MultiProcessCollector

from splitrank.access.records import AccessRecords
from splitrank.admin.api import create_routes, run_admin_listener
from splitrank.admin.epochs import repeat_late_erasures, run_recovery
from splitrank.admin.operator import Operator
from splitrank.admin.overview import OverviewReader
from splitrank.admin.reports import ReportBuilder
from splitrank.admin.status import read_recent_manifests
from splitrank.admin.store_format import check_store_format
from splitrank.aggregation.final_batches import expire_device_digests
from splitrank.catalog.maintenance import run_catalog_maintenance
from splitrank.cluster.announcer import NodeAnnouncer
from splitrank.cluster.children import (
    get_admin_progress_path,
    get_heartbeat_progress_path,
    get_metrics_directory,
)
from splitrank.cluster.etcd.recovery import confirm_fixed_settings
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.file_service import create_sqlite_holder
from splitrank.cluster.health import NodeInspector
from splitrank.cluster.receipt_key_use import mark_key_in_use
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time, wait_for_settled_time
from splitrank.errors import SplitRankError
from splitrank.membership.heartbeats import HEARTBEAT_INTERVAL_SECONDS
from splitrank.membership.proxied_store import NodeRevokedError
from splitrank.membership.ticket_seeds import rotate_ticket_seeds
from splitrank.model.quality_signal import QUALITY_WINDOW
from splitrank.runtime.files import write_atomically
from splitrank.runtime.progress import record_progress
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.ticks import INSPECTION_PHASE_SECONDS, REPORT_PHASE_SECONDS, get_tick_delay
from splitrank.store.fencing import FencedError, fence_store
from splitrank.store.follower import DECODING_ERRORS
from splitrank.store.interface import CorruptRecordError, StoreFormatError, StoreUnavailableError
from splitrank.store.stores import Stores
from splitrank.versions.follower import VersionFollower
from splitrank.versions.publisher import run_publisher
from splitrank.versions.quality import read_quality_signal

_REPORT_INTERVAL_SECONDS = 2.0
_MAINTENANCE_INTERVAL_SECONDS = 15.0
_RESTART_DELAY_SECONDS = 5.0

STORE_AVAILABLE = Gauge(
    "splitrank_store_available", "1 if the node's last heartbeat was committed.", multiprocess_mode="livemin"
)
STORE_USAGE = Gauge(
    "splitrank_store_usage_fraction",
    "Share of a store group's quota in use.",
    ["group"],
    multiprocess_mode="livemax",
)
QUALITY_ROLLBACK_VERSION = Gauge(
    "splitrank_quality_rollback_version",
    "The version to roll back to while the private quality signal alerts; otherwise 0.",
    multiprocess_mode="livemax",
)
LAST_PUBLICATION_TIME = Gauge(
    "splitrank_last_publication_time_seconds", "Unix time of the latest version.", multiprocess_mode="livemax"
)

logger = logging.getLogger(__name__)


async def _repeat_action(
    action: Callable[[], Awaitable[None]], interval_seconds: float, phase_seconds: float = 0.0
) -> None:
    while True:
        due_time = get_monotonic_time() + get_tick_delay(
            interval_seconds, phase_seconds=phase_seconds, min_seconds=interval_seconds / 2
        )
        with contextlib.suppress(StoreUnavailableError, CorruptRecordError):
            await action()
        await asyncio.sleep(due_time - get_monotonic_time())


async def run_control(config: NodeConfig, stores: Stores) -> None:
    registry = CollectorRegistry()
    MultiProcessCollector(registry, get_metrics_directory(config))  # type: ignore[no-untyped-call]
    report_client = ReportClient(config)
    sqlite_holder = create_sqlite_holder(config, stores.control)
    inspector = NodeInspector(config, report_client, sqlite_holder)
    report_builder = ReportBuilder()
    announcer = NodeAnnouncer(config, stores.control, inspector)
    versions = VersionFollower(stores)
    operator = Operator(config, stores)
    overviews = OverviewReader(operator, announcer.membership.list_nodes)
    files = SecretFiles(config.secrets_directory)
    assessed_version = 0
    checked_erasure_revisions: dict[str, int] = {}

    async def announce_node() -> None:
        try:
            await announcer.announce_node()
        except StoreUnavailableError as error:
            STORE_AVAILABLE.set(0)
            if isinstance(error, NodeRevokedError):  # This is no outage, so the workers must stop serving.
                record_progress(get_heartbeat_progress_path(config))
        else:
            STORE_AVAILABLE.set(1)

    async def follow_nodes() -> None:
        await announcer.follow_nodes()
        record_progress(get_heartbeat_progress_path(config))

    async def share_report() -> None:
        problems = inspector.list_problems()
        announcer.record_report(report_builder.build_report(registry.collect(), problems))

    async def maintain_stores() -> None:
        for group_index, store in enumerate(stores.groups):
            with contextlib.suppress(StoreUnavailableError):
                if config.store.backend == "sqlite":
                    await store.reclaim_space()
                STORE_USAGE.labels(group_index).set(await store.get_file_size_fraction())
        if versions.latest_record and versions.final_batches:
            await expire_device_digests(stores.control, versions.latest_record)
        await confirm_fixed_settings(config, stores)
        mark_key_in_use(config)

    async def report_format_error() -> None:
        try:
            await check_store_format(config, stores)
        except StoreFormatError as error:
            logger.error("%s", error)
            write_atomically(config.format_error_path, str(error).encode())
        else:
            config.format_error_path.unlink(missing_ok=True)

    async def reconcile_access_records() -> None:
        try:
            with contextlib.suppress(FencedError):
                await AccessRecords(await fence_store(stores.control), files).reconcile_and_wait()
        except (OSError, ValueError) as error:  # The latter if a merged record exceeds a commit.
            logger.error("cannot update %s: %s", files.access_directory, error)
            await asyncio.sleep(_MAINTENANCE_INTERVAL_SECONDS)

    async def erase_late_listings() -> None:
        if versions.latest_record and versions.latest_record.epoch:
            try:
                await repeat_late_erasures(operator, checked_erasure_revisions)
            except (FencedError, StoreUnavailableError):
                pass
            except SplitRankError as error:
                logger.error("cannot repeat the erasures of another node's copy: %s", error)

    async def watch_quality() -> None:
        nonlocal assessed_version
        latest = await versions.wait_for_version(assessed_version + 1)
        LAST_PUBLICATION_TIME.set(latest.published_at)
        manifests = await read_recent_manifests(stores.control, QUALITY_WINDOW)
        alert = (await read_quality_signal(stores.control, manifests)).alert if manifests else None
        assessed_version = latest.model.version
        QUALITY_ROLLBACK_VERSION.set(alert.rollback_version if alert else 0)
        if alert:
            logger.error("quality has fallen; run `splitrank rollback %d`", alert.rollback_version)

    async def run_service(start_service: Callable[[], Awaitable[None]]) -> None:
        """A record that cannot be decoded interrupts only the services that read it."""
        while True:
            try:
                return await start_service()
            except* DECODING_ERRORS:
                logger.exception("a stored record cannot be decoded")
                await report_format_error()
                await asyncio.sleep(_RESTART_DELAY_SECONDS)
            except* Exception:
                await report_format_error()
                raise

    async def run_dated_service(start_service: Callable[[], Awaitable[None]]) -> None:
        await wait_for_settled_time()
        await run_service(start_service)

    async with (
        contextlib.AsyncExitStack() as stack,
        contextlib.aclosing(announcer),
        asyncio.TaskGroup() as group,
    ):
        stack.push_async_callback(report_client.close)
        if sqlite_holder:
            group.create_task(sqlite_holder.run())
        if not config.is_gateway_node:
            for service in (
                lambda: run_publisher(config, stores),
                lambda: run_recovery(operator),
                lambda: _repeat_action(
                    lambda: rotate_ticket_seeds(stores.control, announcer.membership.clock.get_majority_time),
                    _MAINTENANCE_INTERVAL_SECONDS,
                ),
                lambda: _repeat_action(watch_quality, _MAINTENANCE_INTERVAL_SECONDS),
                lambda: _repeat_action(reconcile_access_records, HEARTBEAT_INTERVAL_SECONDS),
                lambda: _repeat_action(erase_late_listings, _MAINTENANCE_INTERVAL_SECONDS),
                lambda: _repeat_action(maintain_stores, _MAINTENANCE_INTERVAL_SECONDS),
            ):
                group.create_task(run_dated_service(service))
        for service in (
            versions.run,
            lambda: _repeat_action(announce_node, HEARTBEAT_INTERVAL_SECONDS),
            lambda: _repeat_action(follow_nodes, HEARTBEAT_INTERVAL_SECONDS / 10),
            lambda: _repeat_action(
                inspector.inspect_members, _REPORT_INTERVAL_SECONDS, INSPECTION_PHASE_SECONDS
            ),
            lambda: _repeat_action(share_report, _REPORT_INTERVAL_SECONDS, REPORT_PHASE_SECONDS),
            lambda: _repeat_action(report_format_error, _MAINTENANCE_INTERVAL_SECONDS),
            lambda: run_admin_listener(
                operator,
                create_routes(operator, registry, overviews),
                lambda: record_progress(get_admin_progress_path(config)),
            ),
        ):
            group.create_task(run_service(service))
        group.create_task(
            run_dated_service(lambda: run_catalog_maintenance(config, stores, lambda: versions.latest))
        )
