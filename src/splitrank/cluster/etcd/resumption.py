"""The operator's side of `store resume`: checking a declaration of lost nodes, and delivering it."""

import asyncio
import contextlib
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.version_records import RecordCache, read_latest_record
from splitrank.cluster.etcd.decision_table import (
    OVERRIDE_COMMAND,
    MemberReport,
    Override,
    can_reseed,
    find_resume_obstacle,
)
from splitrank.cluster.etcd.recovery import OverridePlanner
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.etcd.slow_disks import STALL_PATH
from splitrank.cluster.etcd.surviving_files import check_surviving_files
from splitrank.config.node import ConfigError, NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores, require_etcd
from splitrank.membership.lost_nodes import get_lost_names
from splitrank.membership.topology import Topology, get_topology, read_topology
from splitrank.store.fencing import is_recovery_pending
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.store.stores import Stores

_POLL_INTERVAL_SECONDS = 0.2
_PROBE_TIMEOUT_SECONDS = 2.0
_STARTUP_SECONDS = 10.0  # For nodes that were started just before the command.
_MAX_REPORT_AGE_SECONDS = 1.0  # When the declaration is sent.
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


def _check_releases(can_resume: Mapping[str, bool | None], lost_names: Collection[str]) -> None:
    """`can_resume` is None for a silent node."""
    survivors = {name: value for name, value in can_resume.items() if name not in lost_names}
    if silent_names := sorted(name for name, value in survivors.items() if value is None):
        raise _SilentNodeError(
            f"no answer from {', '.join(silent_names)}; start every other node, and repeat the command"
        )
    if outdated_names := [name for name, value in survivors.items() if not value]:
        raise SplitRankError(
            f"the release on {', '.join(outdated_names)} cannot resume; restart it with this release, and "
            "repeat the command"
        )


def check_survivors(reports: _Reports, lost_names: Collection[str]) -> None:
    """Raise unless the group without a leader that gave `reports` can resume. No I/O."""
    _check_releases(
        {name: each.lost_names is not None if each else None for name, each in reports.items()}, lost_names
    )
    answers = {name: report for name, report in reports.items() if report and name not in lost_names}
    for name, report in answers.items():
        if not report.has_free_space:
            raise SplitRankError(f"the disk of {name} is full; free space there, and repeat the command")
    if unusable_names := [name for name in answers if not can_reseed(answers, name)]:
        obstacle = f"the disk of {', '.join(unusable_names)} is empty, damaged or partly rebuilt"
    else:
        obstacle = find_resume_obstacle(answers)
    if obstacle:
        raise SplitRankError(f"{obstacle}; if the lost nodes cannot return, run `{OVERRIDE_COMMAND}`")


def _check_silence(answering_names: Collection[str], lost_names: Collection[str]) -> None:
    if names := [name for name in lost_names if name in answering_names]:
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


async def _probe_releases(
    config: NodeConfig, client: ReportClient, names: Collection[str]
) -> dict[str, bool | None]:
    """Return whether each store node of `names` can resume. Release 0.5.0 added that and STALL_PATH."""
    nodes = [node for node in get_topology(config).nodes if node.name in names]
    answers = await asyncio.gather(*(client.has_route(node, STALL_PATH) for node in nodes))
    return {node.name: answer for node, answer in zip(nodes, answers, strict=True)}


class _Declaration:
    """Checks every precondition before any node gets the declaration, which cannot be withdrawn."""

    def __init__(
        self,
        config: NodeConfig,
        stores: Stores,
        client: ReportClient,
        names: Collection[str],
        start_time: float,
    ) -> None:
        self._config, self._stores, self._client, self._start_time = config, stores, client, start_time
        self._new_names = tuple(sorted(set(names)))
        self._lost_names = {*names, *get_lost_names(config)}  # With those of earlier commands.
        self._planners = [OverridePlanner(start_time, get_monotonic_time()) for _ in stores.groups]
        self._checked_indexes: set[int] = set()  # Of the groups whose files have survived.

    async def _fetch_answers(
        self, overrides: Mapping[int, Mapping[str, Override]]
    ) -> tuple[Sequence[_Reports], dict[str, bool | None]]:
        """Return each group's reports, and whether each store node that is in no group can resume."""
        skipped_names = self._lost_names if overrides else set()  # A silent machine delays each poll.
        topology = get_topology(self._config)
        other_names = {node.name for node in topology.nodes}.difference(skipped_names, *topology.groups)
        groups = asyncio.gather(
            *(
                self._client.fetch_reports(
                    index, overrides=overrides.get(index, {}), skipped_names=skipped_names
                )
                for index in range(len(self._planners))
            )
        )
        return await asyncio.gather(groups, _probe_releases(self._config, self._client, other_names))

    def _check_nodes(self, groups: Sequence[_Reports], other_nodes: Mapping[str, bool | None]) -> None:
        """Every store node runs an aggregator and a gateway, whether or not one of its groups waits."""
        topology, can_resume = get_topology(self._config), dict(other_nodes)
        for name, report in (item for reports in groups for item in reports.items()):
            if report:
                can_resume[name] = report.lost_names is not None
                self._lost_names.update(report.lost_names or ())
            elif name not in topology.removed_names:
                can_resume.setdefault(name, None)
        _check_silence([name for name, value in can_resume.items() if value is not None], self._new_names)
        _check_names(topology, self._lost_names.intersection(node.name for node in topology.nodes))
        _check_releases(can_resume, self._lost_names)

    def _plan_overrides(self, index: int, reports: _Reports) -> dict[str, Override]:
        survivors = {name: report for name, report in reports.items() if name not in self._lost_names}
        planned = self._planners[index].plan_overrides(survivors, get_monotonic_time()) or {}
        lost_names = tuple(sorted(self._lost_names))
        return {name: replace(each, lost_names=lost_names) for name, each in planned.items()}

    async def _check_files(self, group_indexes: Iterable[int], timeout: asyncio.Timeout) -> None:
        """The time that this takes depends on the size of the files, so `timeout` excludes it."""
        loop = asyncio.get_running_loop()
        remaining_seconds = (timeout.when() or 0.0) - loop.time()
        timeout.reschedule(None)
        for index in group_indexes:
            await check_surviving_files(
                self._config, index, self._stores.groups[index], self._client, self._lost_names
            )
            self._checked_indexes.add(index)
        timeout.reschedule(loop.time() + remaining_seconds)

    async def deliver_names(self, timeout: asyncio.Timeout) -> bool:
        """Return True once a node has saved the declaration, or False if the store works without it."""
        overrides: dict[int, dict[str, Override]] = {}
        while True:
            groups, other_nodes = await self._fetch_answers(overrides)
            # One node is enough, because it passes the declaration to the others.
            waiting_groups = {
                index: reports
                for index, reports in enumerate(groups)
                if not (_has_leader(reports) or _has_declaration(reports, self._new_names))
            }
            if not waiting_groups:
                if any(_has_declaration(reports, self._new_names) for reports in groups):
                    return True
                if await _accepts_writes(self._stores):  # A leader may just have lost its quorum.
                    return False
            if overrides or not waiting_groups:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            overrides = {}
            if not waiting_groups:
                continue
            try:
                self._check_nodes(groups, other_nodes)
                for reports in waiting_groups.values():
                    check_survivors(reports, self._lost_names)
            except _SilentNodeError:
                if get_monotonic_time() > self._start_time + _STARTUP_SECONDS:
                    raise
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                continue
            overrides = {index: self._plan_overrides(index, each) for index, each in waiting_groups.items()}
            # This follows the plans, because a planner accepts an outage only at the command's start.
            if unchecked_indexes := sorted(waiting_groups.keys() - self._checked_indexes):
                check_time = get_monotonic_time()
                await self._check_files(unchecked_indexes, timeout)
                if get_monotonic_time() > check_time + _MAX_REPORT_AGE_SECONDS:
                    overrides = {}


async def _has_removed_nodes(config: NodeConfig, stores: Stores, names: Collection[str]) -> bool:
    with contextlib.suppress(StoreUnavailableError):
        return set(names) <= set((await read_topology(config, stores.control))[1].removed_names)
    return False


async def resume_groups(
    config: NodeConfig, lost_names: Collection[str], timeout: float, command_age_seconds: float = 0.0
) -> bool:
    """Return True once the store accepts writes without `lost_names`, or False if it needed no resume."""
    require_etcd(config)
    if config.store.external_endpoints:
        raise ConfigError(
            "the store is an existing etcd, which no node supervises; restore its quorum with etcd's tools, "
            "and then run `splitrank store replace-node`"
        )
    _check_names(get_topology(config), lost_names)
    start_time = get_monotonic_time() - command_age_seconds
    try:
        async with (
            asyncio.timeout(timeout) as deadline,
            await open_stores(config) as stores,
            contextlib.AsyncExitStack() as stack,
        ):
            stack.push_async_callback((client := ReportClient(config)).close)
            if not await _Declaration(config, stores, client, lost_names, start_time).deliver_names(deadline):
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


async def describe_resume_losses(stores: Stores, earlier_epoch: int) -> str:
    """Return what the epoch after `earlier_epoch` has not kept, or "". Only a quorum can read the causes."""
    if not (record := await read_latest_record(stores.control)) or record.epoch <= earlier_epoch:
        return ""
    if (await RecordCache(stores.control).require_record(record.epoch)).expiry_floor >= record.epoch:
        return (
            "Libraries were reset and the uploads on earlier versions have expired, because a gateway node "
            "runs a release before 0.5.0, or a recovery was unfinished."
        )
    shards = [
        str(shard)
        for shard in range(len(record.log_ends))
        if record.expiry_floor < record.epoch <= (await ShardLog(stores, shard).read_head()).expiry_floor
    ]
    if shards:
        return (
            f"The uploads on earlier versions have expired in shard {', '.join(shards)}, because the "
            "remaining disks lack part of the log."
        )
    return ""
