"""The operator's side of a recovery: the override of waiting members, and the wait for its result."""

import asyncio
import contextlib
from collections.abc import Mapping

from splitrank.aggregation.heads import check_shard_count
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.version_records import read_latest_record
from splitrank.cluster.etcd.decision_table import OVERRIDE_COMMAND, MemberReport, Override, get_quorum_size
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.config.node import ConfigError, NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.membership.connections import create_group_client, open_stores
from splitrank.membership.fixed_settings import PLACEMENT_ADVICE, has_saved_settings, save_fixed_settings
from splitrank.membership.topology import get_topology
from splitrank.store.etcd import EtcdStore
from splitrank.store.etcd_client import MemberConnection
from splitrank.store.fencing import (
    FencedError,
    fence_log_groups,
    fence_store,
    has_lost_log_incarnation,
    is_recovery_pending,
    require_recovery,
)
from splitrank.store.interface import Store, StoreUnavailableError
from splitrank.store.stores import Stores

_POLL_INTERVAL_SECONDS = 0.5
_PROBE_TIMEOUT_SECONDS = 2.0
_DISCOVERY_SECONDS = 30.0  # From the command's start, for nodes that were started just before it.
_MAX_POLL_GAP_SECONDS = 5.0  # A longer one means that the command was suspended.
_MIN_ABSENCE_SECONDS = 2.0  # Nodes that were started together do not answer at the same moment.


class OverridePlanner:
    """Limits a command to the outage in which it was started, however long it is suspended. No I/O."""

    def __init__(self, start_time: float, now: float) -> None:
        self._discovery_deadline = start_time + _DISCOVERY_SECONDS
        self._poll_time = self._discovery_time = now
        self._outage_ids: dict[str, str] = {}  # By node name.

    def plan_overrides(
        self, reports: Mapping[str, MemberReport | None], now: float
    ) -> dict[str, Override] | None:
        """Return the overrides for the next poll by node name, or None if no node has answered in time."""
        if now - self._poll_time > _MAX_POLL_GAP_SECONDS:
            self._discovery_deadline = min(self._discovery_deadline, self._poll_time)
        self._poll_time = now
        answers = {name: report for name, report in reports.items() if report and not report.has_leader}
        if outdated_names := sorted(name for name, report in answers.items() if not report.outage_id):
            raise SplitRankError(
                f"the release on {', '.join(outdated_names)} cannot start the epoch of a recovery; "
                "restart it with this release, and repeat the command"
            )
        for name, report in answers.items():
            if self._outage_ids.get(name) != report.outage_id and now < self._discovery_deadline:
                self._outage_ids[name], self._discovery_time = report.outage_id, now
        current = {
            name: report for name, report in answers.items() if report.outage_id == self._outage_ids.get(name)
        }
        if not current and not any(report and report.has_leader for report in reports.values()):
            if answers:
                raise SplitRankError(
                    "this outage may have begun after the command did; check `splitrank store status` before "
                    "you repeat the command"
                )
            if now >= self._discovery_deadline:
                return None
        absent_names = frozenset(reports.keys() - self._outage_ids.keys())
        if absent_names and now < self._discovery_time + _MIN_ABSENCE_SECONDS:
            return {}
        return {
            name: Override(each.outage_id, each.monotonic_time, absent_names)
            for name, each in current.items()
        }


async def _override_group(config: NodeConfig, group_index: int, start_time: float) -> int:
    """Return the number of nodes that answer once the group has a leader, or 0 if none answers."""
    planner = OverridePlanner(start_time, get_monotonic_time())
    overrides: dict[str, Override] | None = {}
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((report_client := ReportClient(config)).close)
        stack.push_async_callback((etcd_client := create_group_client(config, group_index)).close)
        while overrides is not None:
            reports = await report_client.fetch_reports(group_index, overrides=overrides)
            overrides = planner.plan_overrides(reports, get_monotonic_time())
            if any(report and report.state == "leader" for report in reports.values()):
                with contextlib.suppress(StoreUnavailableError):  # It may just have lost its quorum.
                    await etcd_client.call_any_member(MemberConnection.commit_probe, _PROBE_TIMEOUT_SECONDS)
                    return sum(report is not None for report in reports.values())
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    return 0


async def override_waiting_members(config: NodeConfig, command_age_seconds: float = 0.0) -> dict[int, int]:
    """Give each group that has a node left a leader.

    Return the number of nodes that answer, by the index of each group in which those are no majority.
    """
    topology, start_time = get_topology(config), get_monotonic_time() - command_age_seconds
    node_counts = await asyncio.gather(
        *(_override_group(config, index, start_time) for index in range(len(topology.groups)))
    )
    if node_counts[:1] == [0]:
        raise SplitRankError(
            "no node of store group 0 answers; start the remaining nodes, or restore to a new cluster"
        )
    return {
        index: count
        for index, count in enumerate(node_counts)
        if count < get_quorum_size(len(topology.list_active_members(index)))
    }


async def has_lost_log(stores: Stores, group: Store | None = None) -> bool:
    """Return whether a log of `group`, or of any, has lost batches, as it has once every disk was empty."""
    if record := await read_latest_record(stores.control):
        for shard, log_end in enumerate(record.log_ends):
            if group not in (None, stores.get_shard_store(shard)):
                continue
            head = await ShardLog(stores, shard).read_head()
            if (head.epoch, head.sequence) < (record.epoch, log_end) or await has_lost_log_incarnation(
                stores, shard
            ):
                return True
    return False


async def _check_log_placement(stores: Stores) -> None:
    """Raise if a log only seems lost, because `log_group_count` changed before this node had saved it."""
    error = ConfigError(
        f"the upload logs were written with another store.log_group_count; {PLACEMENT_ADVICE}"
    )
    if len(stores.groups) == 1 and await has_lost_log(stores):  # A group cannot lose only its logs.
        raise error
    if record := await read_latest_record(stores.control):
        for shard, log_end in enumerate(record.log_ends):
            own_head = await ShardLog(stores, shard).read_head()
            for store in stores.groups:
                if store is not stores.get_shard_store(shard):
                    head = await ShardLog(Stores((store,)), shard).read_head()
                    if head.epoch == record.epoch and head.sequence >= max(log_end, own_head.sequence + 1):
                        raise error


async def confirm_fixed_settings(config: NodeConfig, stores: Stores) -> None:
    """Save the settings that place the groups, once every log is where they say."""
    if config.store.backend == "etcd" and not has_saved_settings(config):
        with contextlib.suppress(SplitRankError):
            await _check_log_placement(stores)
            if await read_latest_record(stores.control) and not await has_lost_log(stores):
                await asyncio.to_thread(save_fixed_settings, config)


async def _mark_lost_log_group(config: NodeConfig, stores: Stores, group_index: int) -> None:
    """If this log group began with an empty disk, make an epoch start once a majority has joined it."""
    async with EtcdStore(create_group_client(config, group_index), obeys_barrier=False) as store:
        with contextlib.suppress(FencedError):  # It is already marked, or its epoch has started meanwhile.
            fenced_store = await fence_store(store)
            if await has_lost_log(stores, stores.groups[group_index]):
                with contextlib.suppress(StoreUnavailableError):  # Another log group may have no node left.
                    await _check_log_placement(stores)
                await require_recovery(fenced_store)


async def check_recovery_finished(config: NodeConfig) -> None:
    async with await open_stores(config, is_command=True) as stores:
        if await is_recovery_pending(stores):
            raise SplitRankError("a recovery is starting its epoch; if that lasts, see the nodes' logs")
        if record := await read_latest_record(stores.control):
            check_shard_count(config.aggregation, record)
        await _check_log_placement(stores)
        if await has_lost_log(stores):
            raise SplitRankError(
                f"a log group has lost acknowledged uploads; run `{OVERRIDE_COMMAND}`, unless "
                "store.log_group_count was lowered"
            )


async def recover_groups(config: NodeConfig, timeout: float, command_age_seconds: float = 0.0) -> bool:
    """Return once earlier writers are fenced: True in the new epoch, and False if nodes must join first."""
    try:
        async with asyncio.timeout(timeout), await open_stores(config) as stores:
            minority_counts = await override_waiting_members(config, command_age_seconds)
            while True:
                with contextlib.suppress(StoreUnavailableError):
                    await fence_log_groups(stores)
                    for index, node_count in minority_counts.items():
                        if index and node_count:
                            await _mark_lost_log_group(config, stores, index)
                    if minority_counts:
                        return False
                    if not await is_recovery_pending(stores):
                        control = await fence_store(stores.control)  # Raises if no version has survived.
                        if not await has_lost_log(stores):
                            return True
                        await _check_log_placement(stores)
                        await require_recovery(control)
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    except TimeoutError:
        raise SplitRankError(
            f"not recovered after {timeout:g} s; `splitrank store status` shows the cause"
        ) from None
