"""The steps that a run on one host and a run on many machines have in common."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable, Sequence
from pathlib import Path

import numpy as np

from splitrank.config.node import NodeConfig
from splitrank.device.transport import create_tls_context
from splitrank.protocol.versions import Manifest
from splitrank.runtime.secrets import SecretFiles
from splitrank.simulation.checker.probes import fetch_manifests
from splitrank.simulation.checker.records import RunSettings
from splitrank.simulation.fleet.part import FleetPart, PartResult
from splitrank.simulation.fleet.plan import FleetPlan, compute_sync_interval
from splitrank.simulation.harness.workers import Worker, get_worker_type
from splitrank.simulation.workload import Workload

_MODEL_METRICS = ("model_lift", "late_cohort_lift", "version_regression", "control_gain_ratio")
# The standard error of a lift is about 0.4 / sqrt(session count).
_BOUNDED_SESSION_COUNT = 1600
_REPORTED_SESSION_COUNT = 100
_MIN_GAIN_Z_SCORE = 2.5
_MAX_ADOPTION_BOUND_SECONDS = 120.0

Parts = Sequence[Worker[FleetPart]]


def create_settings(workload: Workload, start_time: float) -> RunSettings:
    run = workload.run
    # Below the sync interval, a device that is merely waiting for its next sync would count as infinite.
    default_bound_seconds = min(
        _MAX_ADOPTION_BOUND_SECONDS, max(run.duration_s / 2, 2 * compute_sync_interval(workload))
    )
    return RunSettings(
        start_time=start_time,
        end_time=start_time + run.duration_s,
        time_scale=run.time_scale,
        adoption_bound_seconds=workload.bounds.get("max_adoption_p99_s", default_bound_seconds),
        rollback_bound_seconds=workload.bounds.get("max_rollback_p99_s"),
    )


def create_plan(
    workload: Workload,
    config: NodeConfig,
    part_count: int,
    *,
    is_pooled: bool = False,
    history_directory: Path | None = None,
) -> FleetPlan:
    secret_files = SecretFiles(config.secrets_directory)
    has_model_bound = any(bound[4:] in _MODEL_METRICS for bound in workload.bounds)
    return FleetPlan(
        workload=workload,
        gateways=tuple(config.list_gateway_addresses()),
        cluster_config=config,
        token_keys_path=secret_files.token_keys,
        ca_certificate_path=secret_files.ca_certificate,
        part_count=part_count,
        is_pooled=is_pooled,
        holdout_session_count=_BOUNDED_SESSION_COUNT if has_model_bound else _REPORTED_SESSION_COUNT,
        history_directory=history_directory,
    )


@contextlib.asynccontextmanager
async def open_parts(
    plan: FleetPlan, part_indexes: Iterable[int], cores: Sequence[int] = ()
) -> AsyncIterator[Parts]:
    async with contextlib.AsyncExitStack() as stack:
        yield [
            await stack.enter_async_context(get_worker_type()(cores, FleetPart.create, plan, index))
            for index in part_indexes
        ]


async def fetch_lineage(plan: FleetPlan) -> list[Manifest]:
    return await fetch_manifests(
        [gateway.url for gateway in plan.gateways], create_tls_context(plan.ca_certificate_path)
    )


async def collect_results(
    parts: Parts,
    manifests: Sequence[Manifest],
    curve_point_count: int = 2,
    min_sessions_per_user: int = 1,
    max_sessions_per_user: int = 1,
) -> list[PartResult]:
    """Evaluate `manifests` on held-out users, `curve_point_count` of them on whole sessions.

    Each user plays further sessions while the last version's gain or loss could be a sampling error.
    """
    positions = np.unique(np.linspace(0, len(manifests) - 1, curve_point_count).round().astype(int))
    session_versions = [manifests[position].model.version for position in positions]
    gains = np.zeros(0)
    for index in range(max(min_sessions_per_user, max_sessions_per_user)):
        calls = (part.call(FleetPart.evaluate_models, manifests, session_versions, index) for part in parts)
        gains = np.concatenate([gains, *await asyncio.gather(*calls)])
        if index + 1 >= min_sessions_per_user and abs(gains.sum()) >= _MIN_GAIN_Z_SCORE * np.linalg.norm(
            gains
        ):
            break
    return [await part.call(FleetPart.get_result) for part in parts]
