"""A run on many machines against an existing cluster.

The machines share only the workload, the start time and clocks that agree to about 0.1 s. Each writes a
fragment, and `merge_fragments` turns all of them into the report.

The cluster must be new, and have the workload's `time_scale` and publication interval. Each machine needs a
copy of one node's directory, and access to the store. Each command below begins with
`splitrank simulate W.toml --cluster`:

    server:     --config node.toml --role import
    server:     --config node.toml --role operator --start-time T --report operator.fragment
    machine 7:  --config node.toml --role 7/200 --processes 3 --start-time T --report 7.fragment
    anywhere:   --merge fragments/ --report report.json

`T` is the Unix time at which measurement starts. Allow for the warm-up and three more minutes. The operator
role applies catalog and release events, and you apply server faults at their `at_s`. Triggers that connect
devices with the operator, the check of prices and availability, and the metrics of catalog changes and memory
need a run on one host.
"""

import asyncio
import itertools
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import get_args

import msgspec

from splitrank.admin.operator import open_operator
from splitrank.config.node import NodeConfig
from splitrank.environment import get_unix_time
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.protocol.versions import Manifest
from splitrank.simulation.checker.summary import decode_compressed, encode_compressed
from splitrank.simulation.fleet.part import DRAIN_TRAFFIC_FRACTION, FleetPart, PartResult
from splitrank.simulation.fleet.plan import list_initial_library_ages
from splitrank.simulation.harness import phases
from splitrank.simulation.harness.operations import Operations
from splitrank.simulation.harness.report import Report, apply_bounds, build_report
from splitrank.simulation.harness.timeline import EventRecord, Timeline, TimelineLog
from splitrank.simulation.harness.workers import Worker, open_task_group
from splitrank.simulation.workload import ServerFaultKind, Workload, WorkloadError

FRAGMENT_FORMAT = 2
_PUBLICATION_FRACTION = (1 + DRAIN_TRAFFIC_FRACTION) / 2  # Of the drain.
_AGING_STEP_SECONDS = 15.0


class Fragment(msgspec.Struct):
    machine_index: int | None  # None for the operator.
    machine_count: int
    start_time: float
    log: TimelineLog
    manifests: list[Manifest]  # All from the operator; from others, those published after the drain.
    results: list[PartResult] = []
    limitations: dict[str, str] = {}  # From the operator: parameters that the servers do not follow.


def encode_fragment(fragment: Fragment) -> bytes:
    return encode_compressed(fragment, FRAGMENT_FORMAT)


def read_fragment(path: Path) -> Fragment:
    return decode_compressed(path.read_bytes(), Fragment, FRAGMENT_FORMAT, f"the fragment {path}")


async def import_catalog(workload: Workload, config: NodeConfig) -> None:
    """Load the workload's synthetic catalog into a new cluster."""
    async with Worker((), Operations.create, config, workload) as operations:
        if await operations.call(Operations.get_latest_version):
            raise WorkloadError("the cluster already has a catalog; a simulation needs a new cluster")
        await operations.call(Operations.import_catalog, None)


def list_server_limitations(workload: Workload, config: NodeConfig) -> dict[str, str]:
    """Return the reason for each parameter that `config` contradicts or that the harness cannot apply."""
    interval, aggregation = workload.releases.interval_sim_s, config.aggregation
    return {"server": "the harness did not start these servers; `capacity` assumes the stated cores"} | {
        name: f"the node's configuration has {actual!r}"
        for name, expected, actual in (
            ("run.time_scale", workload.run.time_scale, config.time_scale),
            ("connectivity.tls_enabled", workload.connectivity.tls_enabled, config.gateway.tls_enabled),
            ("releases.interval_sim_s", interval, aggregation.min_publish_interval_seconds),
            ("releases.interval_sim_s", interval, aggregation.max_publish_interval_seconds),
        )
        if expected not in (None, actual)
    }


async def _fetch_live_config(config: NodeConfig) -> NodeConfig:
    """Return `config` with the nodes that serve now, gateway nodes included, and their current weights."""
    async with open_operator(config) as operator:
        membership = MembershipFollower(config, operator.stores.control)
        await membership.poll_store()
    return msgspec.structs.replace(config, name=membership.live_nodes[0].name, nodes=membership.live_nodes)


async def _follow_aging_schedule(
    workload: Workload, start_time: float, delay_fraction: float
) -> AsyncIterator[tuple[float, float]]:
    """Yield the library ages before and after each step, once `delay_fraction` of the step has passed.

    The steps end before the warm-up. A machine that starts late omits those that it has missed.
    """
    steps = list(itertools.pairwise(list_initial_library_ages(workload)))
    for index, ages in enumerate(steps, -len(steps) - 1):
        due_time = start_time - workload.run.warmup_s + (index + delay_fraction) * _AGING_STEP_SECONDS
        if due_time > get_unix_time():
            await asyncio.sleep(due_time - get_unix_time())
            yield ages


async def run_operator(workload: Workload, config: NodeConfig, start_time: float) -> Fragment:
    """Apply the catalog and release events, and publish during the drain. Run it on a server."""
    settings = phases.create_settings(workload, start_time)
    async with Worker((), Operations.create, config, workload) as operations:
        await operations.call(Operations.publish)  # Folds what an earlier run left in the buffer.
        async for older_seconds, age_seconds in _follow_aging_schedule(workload, start_time, 0.0):
            await operations.call(Operations.age_catalog, older_seconds - age_seconds)
        timeline = Timeline(workload, settings, operations=operations)
        await timeline.run()
        await asyncio.sleep(
            settings.end_time + _PUBLICATION_FRACTION * workload.run.drain_s - get_unix_time()
        )
        await operations.call(Operations.publish)
    await asyncio.sleep(settings.end_time + workload.run.drain_s - get_unix_time())
    manifests = await phases.fetch_lineage(phases.create_plan(workload, config, 1))
    return Fragment(
        None, 0, start_time, timeline.log, manifests, limitations=list_server_limitations(workload, config)
    )


async def run_machine(
    workload: Workload,
    config: NodeConfig,
    start_time: float,
    *,
    machine_index: int,
    machine_count: int,
    process_count: int,
    is_pooled: bool,
) -> Fragment:
    """Run one machine's share of the devices and of the device events."""
    live_config = await _fetch_live_config(config)
    plan = phases.create_plan(workload, live_config, machine_count * process_count, is_pooled=is_pooled)
    settings = phases.create_settings(workload, start_time)
    drain_end_time = settings.end_time + workload.run.drain_s
    first_index = machine_index * process_count
    async with phases.open_parts(plan, range(first_index, first_index + process_count)) as parts:
        await asyncio.gather(*(part.call(FleetPart.fetch_initial_caches) for part in parts))
        async for _, age_seconds in _follow_aging_schedule(workload, start_time, 0.8):
            await asyncio.gather(*(part.call(FleetPart.add_snapshots, age_seconds) for part in parts))
        if (late_seconds := get_unix_time() + plan.lead_seconds - start_time) > 0:
            raise WorkloadError(
                f"the warm-up of {plan.lead_seconds:g} s should have begun {late_seconds:.0f} s ago; "
                "give a later --start-time"
            )
        timeline = Timeline(workload, settings, parts)
        async with open_task_group() as tasks:
            for part in parts:
                tasks.create_task(part.call(FleetPart.run_traffic, settings))
            await timeline.run()
        if get_unix_time() > settings.end_time + _PUBLICATION_FRACTION * workload.run.drain_s:
            # Replayed uploads may have been acknowledged after the operator's last publication.
            async with open_operator(config) as operator:
                await operator.publish()
        await asyncio.sleep(drain_end_time - get_unix_time())
        await asyncio.gather(*(part.call(FleetPart.summarize) for part in parts))
        manifests = await phases.fetch_lineage(plan)
        results = await phases.collect_results(
            parts, [each for each in manifests if each.published_at <= drain_end_time]
        )
    later_manifests = [each for each in manifests if each.published_at > settings.end_time]
    return Fragment(machine_index, machine_count, start_time, timeline.log, later_manifests, results)


def merge_fragments(workload: Workload, fragments: Sequence[Fragment]) -> Report:
    operators = [each for each in fragments if each.machine_index is None]
    machines = {each.machine_index: each for each in fragments if each.machine_index is not None}
    machine_count = max((each.machine_count for each in fragments), default=0)
    missing_indexes = [index + 1 for index in range(machine_count or 1) if index not in machines]
    if len(operators) != 1 or missing_indexes or len({each.start_time for each in fragments}) != 1:
        raise WorkloadError(
            "the checks need the operator's fragment and every part's, all of one start time; "
            f"got {len(operators)} of the operator, and none of the parts {missing_indexes[:10]}"
        )
    log = operators[0].log
    log.events += machines[0].log.events
    log.removed_item_count = 0  # Parts on other machines do not learn when an item was removed.
    external_faults = [
        EventRecord(index, event.kind, event.at_s, event.duration_s and event.at_s + event.duration_s)
        for index, event in enumerate(workload.timeline)
        if event.kind in get_args(ServerFaultKind)
    ]
    log.events += external_faults
    manifests = {each.model.version: each for fragment in fragments for each in fragment.manifests}
    report = build_report(
        workload,
        phases.create_settings(workload, operators[0].start_time),
        [result for fragment in machines.values() for result in fragment.results],
        [manifests[version] for version in sorted(manifests)],
        log,
    )
    report.not_exercised_reasons |= operators[0].limitations
    report.details["simulator_machine_count"] = machine_count
    for record in external_faults:
        report.not_exercised_reasons[f"timeline[{record.index}].{record.kind}"] = (
            "the harness does not control these servers; the metrics assume that it was applied at at_s"
        )
    apply_bounds(report, workload)
    return report
