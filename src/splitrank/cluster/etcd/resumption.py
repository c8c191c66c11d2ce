"""The operator's side of `store resume`: checking a declaration of lost nodes, and delivering it."""

import asyncio
import contextlib
from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from splitrank.cluster.etcd.decision_table import (
    OVERRIDE_COMMAND,
    MemberReport,
    Override,
    can_reseed,
    find_resume_obstacle,
)
from splitrank.cluster.etcd.recovery import OverridePlanner
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.config.node import ConfigError, NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores, require_etcd
from splitrank.membership.topology import Topology, get_topology, read_topology
from splitrank.store.fencing import is_recovery_pending
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.store.stores import Stores

_POLL_INTERVAL_SECONDS = 0.2
_PROBE_TIMEOUT_SECONDS = 2.0
_STARTUP_SECONDS = 10.0  # For nodes that were started just before the command.
_ABSENT_PREFIX = "resume/"  # The write barrier refuses only a commit that writes or deletes.

_Reports = Mapping[str, MemberReport | None]


class _SilentNodeError(SplitRankError):
    pass


def _check_names(topology: Topology, lost_names: Collection[str]) -> None:
    node_names = [node.name for node in topology.nodes]
    for name in lost_names:
        if name not in (*node_names, *topology.removed_names):
            raise ConfigError(f"{name!r} is not a store node; those are {', '.join(node_names)}")
    for index in range(len(topology.groups)):
        names = topology.list_active_members(index)
        if 2 * (lost_count := sum(name in lost_names for name in names)) >= len(names):
            raise SplitRankError(
                f"{lost_count} of the {len(names)} nodes of store group {index} are no minority, and may "
                f"hold the only copies of writes; if they cannot return, run `{OVERRIDE_COMMAND}`"
            )


def _has_leader(reports: _Reports) -> bool:
    return any(report and report.has_leader for report in reports.values())


def check_survivors(reports: _Reports, lost_names: Collection[str]) -> None:
    """Raise unless the group without a leader that gave `reports` can resume. No I/O."""
    answers = {name: report for name, report in reports.items() if report and name not in lost_names}
    if silent_names := sorted(reports.keys() - answers.keys() - set(lost_names)):
        raise _SilentNodeError(
            f"no answer from {', '.join(silent_names)}; start every other node, and repeat the command"
        )
    if outdated_names := [name for name, report in answers.items() if report.lost_names is None]:
        raise SplitRankError(
            f"the release on {', '.join(outdated_names)} cannot resume; restart it with this release, and "
            "repeat the command"
        )
    for name, report in answers.items():
        if not report.has_free_space:
            raise SplitRankError(f"the disk of {name} is full; free space there, and repeat the command")
    if unusable_names := [name for name in answers if not can_reseed(answers, name)]:
        obstacle = f"the disk of {', '.join(unusable_names)} is empty, damaged or partly rebuilt"
    else:
        obstacle = find_resume_obstacle(answers)
    if obstacle:
        raise SplitRankError(f"{obstacle}; if the lost nodes cannot return, run `{OVERRIDE_COMMAND}`")


def _check_silence(groups: Sequence[_Reports], lost_names: Collection[str]) -> None:
    if names := [name for name in lost_names if any(reports.get(name) for reports in groups)]:
        raise SplitRankError(
            f"{', '.join(names)} answers, so it is not lost; see `splitrank store status`, or power it off"
        )


def _has_declaration(reports: _Reports, lost_names: Collection[str]) -> bool:
    return any(report and set(lost_names) <= set(report.lost_names or ()) for report in reports.values())


async def _accepts_writes(stores: Stores) -> bool:
    with contextlib.suppress(StoreUnavailableError, TimeoutError):
        async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
            for store in stores.groups:
                await store.commit(expected={}, puts={}, deleted_ranges=[get_prefix_range(_ABSENT_PREFIX)])
            return not await is_recovery_pending(stores)
    return False


async def _declare_lost_nodes(
    config: NodeConfig, stores: Stores, client: ReportClient, lost_names: tuple[str, ...], start_time: float
) -> bool:
    """Return True once a node has saved the declaration, or False if the store works without it."""
    planners = [OverridePlanner(start_time, get_monotonic_time()) for _ in stores.groups]
    overrides: dict[int, dict[str, Override]] = {}
    while True:
        skipped_names = lost_names if overrides else ()  # A silent machine delays each poll by its timeout.
        groups = await asyncio.gather(
            *(
                client.fetch_reports(index, overrides=overrides.get(index, {}), skipped_names=skipped_names)
                for index in range(len(planners))
            )
        )
        # One node is enough, because it passes the declaration to the others.
        waiting_groups = {
            index: reports
            for index, reports in enumerate(groups)
            if not (_has_leader(reports) or _has_declaration(reports, lost_names))
        }
        if not waiting_groups:
            if any(_has_declaration(reports, lost_names) for reports in groups):
                return True
            if await _accepts_writes(stores):  # A leader may just have lost its quorum.
                return False
        else:
            _check_silence(groups, lost_names)
        if overrides or not waiting_groups:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        overrides = {}
        try:
            for reports in waiting_groups.values():
                check_survivors(reports, lost_names)
        except _SilentNodeError:
            if get_monotonic_time() > start_time + _STARTUP_SECONDS:
                raise
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            continue
        for index, reports in waiting_groups.items():
            survivors = {name: report for name, report in reports.items() if name not in lost_names}
            planned = planners[index].plan_overrides(survivors, get_monotonic_time()) or {}
            overrides[index] = {name: replace(each, lost_names=lost_names) for name, each in planned.items()}


async def _has_removed_nodes(config: NodeConfig, stores: Stores, names: Collection[str]) -> bool:
    with contextlib.suppress(StoreUnavailableError):
        return set(names) <= set((await read_topology(config, stores.control))[1].removed_names)
    return False


async def resume_groups(
    config: NodeConfig, lost_names: Collection[str], timeout: float, command_age_seconds: float = 0.0
) -> bool:
    """Return True once the store accepts writes without `lost_names`, or False if it needed no resume."""
    require_etcd(config)
    _check_names(get_topology(config), lost_names := tuple(sorted(set(lost_names))))
    start_time = get_monotonic_time() - command_age_seconds
    try:
        async with (
            asyncio.timeout(timeout),
            await open_stores(config) as stores,
            contextlib.AsyncExitStack() as stack,
        ):
            stack.push_async_callback((client := ReportClient(config)).close)
            if not await _declare_lost_nodes(config, stores, client, lost_names, start_time):
                return False
            while not (
                await _accepts_writes(stores) and await _has_removed_nodes(config, stores, lost_names)
            ):
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            return True
    except TimeoutError:
        raise SplitRankError(
            f"not resumed after {timeout:g} s; `splitrank store status` shows the cause"
        ) from None
