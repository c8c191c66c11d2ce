"""A run on one host, which starts its own servers."""

import asyncio
import contextlib
import functools
import itertools
import math
import tempfile
from collections.abc import AsyncIterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import msgspec
import psutil

from splitrank.admin.operator import ProgressCallback
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.deployment import merge_settings
from splitrank.environment import get_environment, get_unix_time
from splitrank.simulation.checker.records import RunSettings
from splitrank.simulation.fleet.part import FleetPart
from splitrank.simulation.fleet.plan import FleetPlan, list_initial_library_ages
from splitrank.simulation.harness import phases
from splitrank.simulation.harness.operations import Operations
from splitrank.simulation.harness.report import Report, apply_bounds, build_report
from splitrank.simulation.harness.resources import (
    ServerUsage,
    assign_cores,
    choose_process_count,
    measure_servers,
)
from splitrank.simulation.harness.timeline import Timeline
from splitrank.simulation.harness.workers import Worker, WorkerError, get_worker_type, open_task_group
from splitrank.simulation.server_faults.injector import ServerFaults
from splitrank.simulation.shop.shoppers import CALIBRATION_SESSION_COUNT
from splitrank.simulation.virtual.machines import VirtualFaults
from splitrank.simulation.workload import MisbehaviourConfig, Workload, WorkloadError

_START_MARGIN_SECONDS = 0.5
_MEMORY_DIRECTORY = Path("/dev/shm")
_LEARNING_METRICS = ("model_lift", "late_cohort_lift", "version_regression", "control_gain_ratio")
# With one session a user, the ratio of two gains of 10% would have a standard error of 0.1 by itself.
_GAIN_RATIO_SESSIONS_PER_USER = 4


@dataclass(frozen=True, kw_only=True)
class LocalOptions:
    process_count: int | None = None  # Of the simulator. Default: as many as the workload needs.
    directory: Path | None = None  # Keeps the cluster's files and logs. Default: a temporary directory.
    keeps_history: bool = False  # Writes every record under `directory`.
    is_pinned: bool = True
    is_pooled: bool = False
    shop_items: list[CatalogItem] | None = None
    # A view log validates weights sooner than a round of comparisons. A bound on learning implies it.
    imports_views: bool = False
    has_uniform_web_pages: bool = False  # In that log, a page lists any item of a category equally often.
    holdout_session_count: int | None = None
    min_sessions_per_held_out_user: int = 1
    max_sessions_per_held_out_user: int = 1
    curve_point_count: int = 2
    calibration_session_count: int = CALIBRATION_SESSION_COUNT
    server_settings: dict[str, Any] = field(default_factory=dict)  # Tables of the nodes' configuration.


@dataclass(frozen=True, kw_only=True)
class LocalSimulation:
    plan: FleetPlan
    options: LocalOptions
    faults: ServerFaults
    operations: Worker[Operations]
    parts: phases.Parts
    limitations: dict[str, str]  # Parameters that this host cannot follow, with the reason.

    def _list_node_processes(self) -> list[psutil.Process]:
        return [process for node in self.faults.cluster.nodes for process in node.list_processes()]

    def _measure_disk_bytes(self) -> int:
        size = 0
        for path in self.faults.cluster.config.data_directory.rglob("*"):
            with contextlib.suppress(OSError):
                size += path.stat().st_size
        return size

    async def _measure_servers(self, settings: RunSettings) -> ServerUsage | None:
        if get_environment().is_virtual:
            return None
        batch_process = psutil.Process(self.operations.process.pid)
        return await measure_servers(
            settings, self._list_node_processes, self._measure_disk_bytes, batch_process
        )

    async def _show_progress(self, start_time: float, report_progress: ProgressCallback) -> None:
        run = self.plan.workload.run
        for stage, first_offset, seconds in (
            ("Warming up", -self.plan.lead_seconds, self.plan.lead_seconds),
            ("Measuring", 0.0, run.duration_s),
            ("Draining", run.duration_s, run.drain_s),
        ):
            while (elapsed_seconds := get_unix_time() - start_time - first_offset) < seconds:
                report_progress(stage, max(elapsed_seconds, 0) / max(seconds, 1e-3))
                await asyncio.sleep(0.25)

    async def run(self, report_progress: ProgressCallback) -> Report:
        """Run the workload once. The report's bounds are not yet applied."""
        plan, workload, parts = self.plan, self.plan.workload, self.parts
        settings = phases.create_settings(
            workload, get_unix_time() + _START_MARGIN_SECONDS + plan.lead_seconds
        )
        timeline = Timeline(workload, settings, parts, self.operations, self.faults)
        async with open_task_group() as tasks:
            progress = tasks.create_task(self._show_progress(settings.start_time, report_progress))
            usage = tasks.create_task(self._measure_servers(settings))
            traffic = [tasks.create_task(part.call(FleetPart.run_traffic, settings)) for part in parts]
            await timeline.run()
            await asyncio.wait(traffic)
            progress.cancel()
        report_progress("Checking the history", 0.0)
        final_version = await self.operations.call(Operations.publish)
        await asyncio.gather(*(part.call(FleetPart.summarize) for part in parts))
        manifests = await phases.fetch_lineage(plan)
        report_progress("Evaluating the models", 0.0)
        evaluated = [manifest for manifest in manifests if manifest.model.version <= final_version]
        results = await phases.collect_results(
            parts,
            evaluated,
            self.options.curve_point_count,
            self.options.min_sessions_per_held_out_user,
            self.options.max_sessions_per_held_out_user,
        )
        report = build_report(workload, settings, results, manifests, timeline.log, usage.result())
        report.not_exercised_reasons |= self.limitations
        report.details["server_faults"] = self.faults.records
        report.details["warmup_s"] = plan.lead_seconds
        return report


def _create_server_settings(workload: Workload, *, is_pooled: bool, is_pinned: bool) -> dict[str, Any]:
    """The shipped configuration, except for topology, time scale and `[releases]`."""
    interval = workload.releases.interval_sim_s
    aggregation = {
        "min_publish_interval_seconds": interval,
        "max_publish_interval_seconds": interval,
    }
    return {
        "time_scale": workload.run.time_scale,
        "gateway": {
            # A pinned node derives its default from the cores that it may use.
            "worker_count": None if is_pinned else math.ceil(workload.server.cores_per_machine),
            "tls_enabled": workload.connectivity.tls_enabled and not is_pooled,
        },
        "aggregation": {name: value for name, value in aggregation.items() if value is not None},
    }


@contextlib.asynccontextmanager
async def _release_store_files(operations: Worker[Operations]) -> AsyncIterator[None]:
    await operations.call(Operations.release_store_files)
    try:
        yield
    finally:
        with contextlib.suppress(WorkerError):  # An interrupted run stops the worker before the repair.
            await operations.call(Operations.reopen_store_files)


@contextlib.asynccontextmanager
async def open_simulation(
    workload: Workload, options: LocalOptions, report_progress: ProgressCallback
) -> AsyncIterator[LocalSimulation]:
    """Yield a cluster that serves the catalog and a fleet that is ready. No process outlives the context."""
    server, limitations, is_virtual = workload.server, {}, get_environment().is_virtual
    node_count = 3 if server.machine_count == 2 else server.machine_count
    cores = assign_cores(workload, node_count, is_pinned=options.is_pinned and not is_virtual)
    if node_count != server.machine_count:
        limitations["server.machine_count"] = "a quorum needs 3 nodes, so 3 shared the cores of 2 machines"
    if is_virtual:
        limitations["server.cores_per_machine"] = "in virtual time, computing takes no time"
    elif not cores.simulator_cores:
        limitations["server.cores_per_machine"] = "the host has too few cores, so no process was pinned"
    elif server.cores_per_machine % 1:
        limitations["server.cores_per_machine"] = "rounded up to whole cores"
    if (options.is_pooled or is_virtual) and workload.connectivity.tls_enabled:
        limitations["connectivity.tls_enabled"] = "with --pooled or --virtual, connections are plaintext"
    process_count = 1 if is_virtual else options.process_count
    process_count = process_count or choose_process_count(workload, cores.simulator_core_count)
    # A virtual run gains nothing from waiting for a disk.
    parent_directory = _MEMORY_DIRECTORY if is_virtual and _MEMORY_DIRECTORY.is_dir() else None
    async with contextlib.AsyncExitStack() as stack:
        directory = options.directory or Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="splitrank-", dir=parent_directory))
        )
        try:
            async with asyncio.timeout(workload.run.setup_timeout_s):
                report_progress("Starting the servers", 0.0)
                settings = _create_server_settings(
                    workload, is_pooled=options.is_pooled, is_pinned=bool(cores.simulator_cores)
                )
                faults = await stack.enter_async_context(
                    (VirtualFaults if is_virtual else ServerFaults)(
                        directory,
                        node_count=node_count,
                        kinds={event.kind for event in workload.timeline},
                        seed=workload.run.seed,
                        settings=merge_settings(settings, options.server_settings),
                        cores=cores.node_cores,
                    )
                )
                config = faults.cluster.config
                history_directory = directory if options.keeps_history else None
                plan = phases.create_plan(
                    workload,
                    config,
                    process_count,
                    is_pooled=options.is_pooled,
                    history_directory=history_directory,
                )
                if options.holdout_session_count is not None:
                    plan = replace(plan, holdout_session_count=options.holdout_session_count)
                plan = replace(
                    plan,
                    shop_items=options.shop_items,
                    calibration_session_count=options.calibration_session_count,
                )
                operations = await stack.enter_async_context(
                    get_worker_type()(
                        cores.server_cores,
                        Operations.create,
                        config,
                        workload,
                        directory / "operator",
                        command_prefix=faults.get_store_command_prefix(),
                    )
                )
                if not is_virtual:
                    faults.release_store_files = functools.partial(_release_store_files, operations)
                parts = await stack.enter_async_context(
                    phases.open_parts(plan, range(process_count), cores.simulator_cores)
                )
                report_progress("Importing the catalog", 0.0)
                async with faults.cluster.watch_nodes():
                    await operations.call(Operations.import_catalog, options.shop_items)
                    if options.imports_views or any(
                        bound.endswith(_LEARNING_METRICS) for bound in workload.bounds
                    ):
                        await operations.call(Operations.import_views, plan, options.has_uniform_web_pages)
                await faults.cluster.wait_until_ready(workload.run.setup_timeout_s)
                await asyncio.gather(*(part.call(FleetPart.fetch_initial_caches) for part in parts))
                for older_seconds, age_seconds in itertools.pairwise(list_initial_library_ages(workload)):
                    notice = await operations.call(Operations.age_catalog, older_seconds - age_seconds)
                    await asyncio.gather(
                        *(part.call(FleetPart.apply_catalog_notice, notice) for part in parts)
                    )
                    await asyncio.gather(
                        *(part.call(FleetPart.add_snapshots, age_seconds, notice.revision) for part in parts)
                    )
        except TimeoutError:
            raise WorkloadError(
                f"set-up exceeded run.setup_timeout_s={workload.run.setup_timeout_s:g}"
            ) from None
        yield LocalSimulation(
            plan=plan,
            options=options,
            faults=faults,
            operations=operations,
            parts=parts,
            limitations=limitations,
        )


def create_control_workload(workload: Workload) -> Workload:
    """Return `workload` without late uploads, offline events and misbehaviour."""
    return msgspec.structs.replace(
        workload,
        connectivity=msgspec.structs.replace(
            workload.connectivity, late_upload_fraction=0.0, offline_fraction=0.0
        ),
        misbehaviour=MisbehaviourConfig(),
        timeline=tuple(event for event in workload.timeline if not event.is_outage),
    )


async def run_workload(
    workload: Workload, options: LocalOptions, report_progress: ProgressCallback
) -> Report:
    """Run `workload`, and its control too if a bound needs it."""
    if has_control := any(bound[4:] == "control_gain_ratio" for bound in workload.bounds):
        options = replace(options, min_sessions_per_held_out_user=_GAIN_RATIO_SESSIONS_PER_USER)
    async with open_simulation(workload, options, report_progress) as simulation:
        report = await simulation.run(report_progress)
    if has_control:
        control_options = replace(options, directory=options.directory and options.directory / "control")

        def report_control(stage: str, fraction: float) -> None:
            report_progress(f"Control run: {stage}", fraction)

        async with open_simulation(
            create_control_workload(workload), control_options, report_control
        ) as control:
            control_report = await control.run(report_control)
        control_lift = report.details["control_model_lift"] = control_report.metrics.get("model_lift", 1.0)
        report.details["control_upload_count"] = sum(control_report.details["upload_counts"].values())
        if control_lift > 1 and "model_lift" in report.metrics:
            report.metrics["control_gain_ratio"] = (report.metrics["model_lift"] - 1) / (control_lift - 1)
        else:
            report.not_exercised_reasons["control_gain_ratio"] = "the control run had no gain"
    else:
        report.not_exercised_reasons["control_gain_ratio"] = (
            "the control runs only for a bound on this metric"
        )
    apply_bounds(report, workload)
    return report
