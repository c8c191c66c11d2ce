"""The phases of one part: preparation, traffic, drain and summary."""

import asyncio
import gc
import math
import time
from collections.abc import Sequence
from typing import Self

import msgspec
import psutil

from splitrank.device.cache import Cache
from splitrank.environment import get_environment, get_unix_time
from splitrank.protocol.versions import Manifest
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.probes import replay_indeterminate_uploads, summarize_part
from splitrank.simulation.checker.records import CatalogChange, RunSettings
from splitrank.simulation.checker.summary import encode_summary
from splitrank.simulation.fleet.bulk_uploads import BulkUploader
from splitrank.simulation.fleet.catalog_view import CatalogNotice
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.defects import run_flood
from splitrank.simulation.fleet.events import DeviceEvent
from splitrank.simulation.fleet.holdout import (
    evaluate_versions,
    fetch_held_out_caches,
)
from splitrank.simulation.fleet.plan import FleetPlan, list_initial_library_ages
from splitrank.simulation.fleet.population import Population
from splitrank.simulation.fleet.statistics import FleetStatistics
from splitrank.simulation.sampling import derive_uniform

DRAIN_STOP_FRACTION = 0.3  # Sessions end, and withheld uploads leave, over this share of the drain.
DRAIN_TRAFFIC_FRACTION = 0.7  # Devices then have until this point to finish their uploads.
_DRAIN_RECONNECT_SECONDS = 5.0  # The drain may itself be an overload, which postpones uploads.
_COLLECTION_INTERVAL_SECONDS = 0.05
_MIN_GROWTH_BYTES = 2 << 30


class PartResult(msgspec.Struct):
    summary: bytes  # The checker's encoded summary.
    statistics: FleetStatistics
    usage_counts: dict[str, int]


async def _collect_garbage() -> None:
    """Collect the young generations often, and everything only when memory has doubled.

    The automatic trigger counts allocations minus deallocations. In a steady state it fires rarely, on a
    young generation that by then holds most live objects, and the pause would count as server latency.
    """
    if get_environment().is_virtual:
        return
    process, collected_bytes = psutil.Process(), 0
    gc.freeze()
    gc.disable()
    try:
        while True:
            await asyncio.sleep(_COLLECTION_INTERVAL_SECONDS)
            gc.collect(1)
            if process.memory_info().rss > collected_bytes + max(collected_bytes, _MIN_GROWTH_BYTES):
                gc.collect()
                collected_bytes = process.memory_info().rss
    finally:
        gc.enable()


class FleetPart:
    def __init__(self, plan: FleetPlan, part_index: int) -> None:
        self._context = PartContext(plan, part_index)
        self._population = Population(self._context)
        self._gateway_urls = [gateway.url for gateway in plan.gateways]
        self._summary = b""
        self._initial_changes: list[CatalogChange] = []  # From before the checker exists.
        self._held_out_caches: dict[bool, dict[int, Cache]] = {}  # By membership of the late cohort.

    @classmethod
    async def create(cls, plan: FleetPlan, part_index: int) -> Self:
        return cls(plan, part_index)

    async def fetch_initial_caches(self) -> None:
        context = self._context
        await context.snapshots.fill_libraries(list_initial_library_ages(context.workload)[0])
        for is_late_cohort in {False, context.workload.connectivity.late_upload_fraction > 0}:
            self._held_out_caches[is_late_cohort] = await fetch_held_out_caches(
                context, is_late_cohort=is_late_cohort
            )

    async def add_snapshots(self, age_seconds: float, revision: int = 0) -> None:
        await self._context.snapshots.add_snapshots(age_seconds, revision)

    async def run_traffic(self, settings: RunSettings) -> None:
        """Run the warm-up, the measured interval and the devices' share of the drain."""
        context, population, plan = self._context, self._population, self._context.plan
        history_path = (
            plan.history_directory and plan.history_directory / f"part-{context.part_index}.history"
        )
        context.settings, context.checker = settings, PartChecker(settings, history_path)
        for change in self._initial_changes:
            context.checker.record(change)
        collector = asyncio.create_task(_collect_garbage())
        refresher = asyncio.create_task(context.snapshots.refresh_periodically())
        population.start_sessions(settings.start_time - plan.lead_seconds)
        await asyncio.sleep(settings.start_time - plan.lead_seconds - get_unix_time())
        misbehaviour = plan.workload.misbehaviour
        if misbehaviour.flood_requests_per_s:
            for number in range(context.part_index, misbehaviour.flood_device_count, plan.part_count):
                context.start_task(run_flood(context, population.first_flood_index + number))
        BulkUploader(context, population).start_connections()
        await self._monitor_load()
        refresher.cancel()
        await self._drain()
        collector.cancel()
        await replay_indeterminate_uploads(context.checker, self._gateway_urls, context.tls_context)

    async def _monitor_load(self) -> None:
        context, process = self._context, psutil.Process()
        settings, statistics = context.settings, context.statistics
        await asyncio.sleep(settings.start_time - get_unix_time())
        start_cpu_seconds = time.process_time()
        for second in range(math.ceil(settings.end_time - settings.start_time - 1e-3)):
            statistics.scrolling_counts[second] = len(self._population.scrolling)
            await asyncio.sleep(min(settings.start_time + second + 1, settings.end_time) - get_unix_time())
        cpu_seconds = time.process_time() - start_cpu_seconds
        statistics.add_total("simulator_cpu_seconds", cpu_seconds)
        statistics.add_sample("part_load", cpu_seconds / (settings.end_time - settings.start_time))
        statistics.add_sample("part_memory_bytes", process.memory_info().rss)

    async def _drain(self) -> None:
        context, installations = self._context, self._population.installations.values()
        start_time, drain_seconds = context.settings.end_time, context.workload.run.drain_s
        context.drain_started.set()
        context.release_version_waiters(math.inf)
        for installation in installations:
            if installation.app is not None or installation.needs_upload:
                offset = (
                    derive_uniform("drain", installation.trait_seed) * DRAIN_STOP_FRACTION * drain_seconds
                )
                context.call_at(start_time + offset, installation.begin_drain)
        await asyncio.sleep(start_time + DRAIN_STOP_FRACTION * drain_seconds - get_unix_time() + 0.01)
        deadline = start_time + DRAIN_TRAFFIC_FRACTION * drain_seconds
        reconnect_time = get_unix_time() + _DRAIN_RECONNECT_SECONDS
        while context.tasks and get_unix_time() < deadline:
            await asyncio.sleep(0.1)
            if get_unix_time() > reconnect_time:
                reconnect_time += _DRAIN_RECONNECT_SECONDS
                for installation in installations:
                    if installation.app is not None:
                        installation.begin_drain()
        for installation in installations:
            installation.shut_down()
        for task in context.tasks:
            task.cancel()
        await asyncio.sleep(0.1)  # Lets the cancelled attempts write their records.

    async def run_event(self, event_index: int) -> None:
        await DeviceEvent(self._context, self._population, event_index).run()

    async def wait_for_acknowledgment(self) -> None:
        self._context.acknowledged.clear()
        await self._context.acknowledged.wait()

    async def apply_catalog_notice(self, notice: CatalogNotice) -> None:
        context = self._context
        context.catalog.apply_notice(notice)
        change = CatalogChange(notice.time, notice.revision, notice.offers, not context.catalog.listed_count)
        (context.checker.record if hasattr(context, "checker") else self._initial_changes.append)(change)

    async def summarize(self) -> None:
        """Call it after the last publication."""
        context = self._context
        self._summary = encode_summary(
            await summarize_part(context.checker, self._gateway_urls, context.tls_context)
        )

    async def evaluate_models(
        self, manifests: Sequence[Manifest], session_versions: Sequence[int], session_index: int
    ) -> list[float]:
        return [
            gain
            for is_late_cohort, caches in self._held_out_caches.items()
            if not (is_late_cohort and session_index)
            for gain in evaluate_versions(
                self._context,
                caches,
                manifests,
                session_versions,
                session_index,
                is_late_cohort=is_late_cohort,
            )
        ]

    async def get_result(self) -> PartResult:
        context = self._context
        context.statistics.totals["device_count"] = len(self._population.installations)
        return PartResult(self._summary, context.statistics, dict(context.usage_counts))
