"""Runs one etcd member, and starts it only when the decision table allows it."""

import asyncio
import contextlib
import functools
import logging
import math
import signal
from collections.abc import Awaitable, Callable
from typing import NoReturn

from msgspec.structs import replace

from splitrank.admin.epoch_numbers import has_saved_epoch, load_saved_epoch
from splitrank.aggregation.version_records import MAX_VERSION, get_record_key, read_latest_record
from splitrank.cluster.etcd.database import read_applied_index
from splitrank.cluster.etcd.decision_table import (
    REMOVED,
    Action,
    Decision,
    GroupMember,
    MemberReport,
    Override,
    can_reseed,
    decide_foreign_disk,
    decide_with_quorum,
    decide_without_quorum,
    get_bootstrap_token,
    get_quorum_size,
    has_other_usable_voter,
    list_initial_members,
    may_be_superseded,
)
from splitrank.cluster.etcd.evictions import EVICTION_INTERVAL_SECONDS, MemberEvictor, list_blocking_voters
from splitrank.cluster.etcd.group import EtcdGroup
from splitrank.cluster.etcd.history import VoterMark
from splitrank.cluster.etcd.member_copies import undo_partial_installation
from splitrank.cluster.etcd.process import (
    MIN_FREE_BYTES,
    EtcdProcess,
    UnusableCopyError,
    find_required_series,
)
from splitrank.cluster.etcd.raft_log import get_generation
from splitrank.cluster.etcd.recovery import has_lost_log
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.etcd.slow_disks import SLOW_COMMIT_SECONDS, move_slow_leader
from splitrank.cluster.etcd.slow_links import record_slow_link
from splitrank.cluster.etcd.status import VOTING_STATES
from splitrank.cluster.node_changes import remove_lost_node
from splitrank.cluster.sectors import find_corrupt_file, list_member_files
from splitrank.cluster.sole_database import record_database_problem, repair_member_sectors
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time, get_random, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.files.disk_guard import DiskGuard
from splitrank.files.keeper import delete_foreign_copies
from splitrank.membership.connections import open_stores, open_topology_store
from splitrank.membership.lost_nodes import add_lost_names, get_lost_names
from splitrank.membership.placement import get_client_url, get_files_directory
from splitrank.membership.topology import get_topology
from splitrank.runtime.events import discard_future
from splitrank.runtime.ticks import MEMBER_POLL_PHASE_SECONDS, sleep_until_tick
from splitrank.store.etcd_client import (
    REQUEST_TIMEOUT_SECONDS,
    DivergedCopyError,
    RpcError,
    describe_error,
)
from splitrank.store.etcd_maintenance import (
    COMPACTION_INTERVAL_SECONDS,
    MAINTENANCE_INTERVAL_SECONDS,
    SpaceMaintainer,
)
from splitrank.store.fencing import FencedError
from splitrank.store.interface import StoreUnavailableError, get_prefix_range

_RETRY_INTERVAL_SECONDS = 0.1
_MONITOR_INTERVAL_SECONDS = 0.5
_INTEGRITY_RETRY_SECONDS = 10.0
_ELECTION_SECONDS = 4.0  # Longer than an ordinary election.
_DAMAGED_EXIT_COUNT = 2  # Exits, with no integrity check in between, after which the disk counts as damaged.
_DAMAGED_RETRY_SECONDS = 10.0
_MAX_UNOBSERVED_SECONDS = 2.5  # Between two observations of etcd's progress, or the last and its exit.
_PROBE_INTERVAL_SECONDS = 2.0
_MAX_PROBE_AGE_SECONDS = _PROBE_INTERVAL_SECONDS + REQUEST_TIMEOUT_SECONDS
_STOP_PREPARATION_SECONDS = 15.0
# A joining etcd idles for 30 s if a lost member's host name does not resolve, and for 10 s for each member
# whose machine is silent.
_JOIN_SECONDS = 60.0
_MAX_LEARNER_RESTART_SECONDS = 6.0  # After its start. etcd repeats its first proposal after 7 s.
_SLOW_POLL_SECONDS = 1.0
_ALIGNED_DELAYS = (_MONITOR_INTERVAL_SECONDS, _SLOW_POLL_SECONDS, _PROBE_INTERVAL_SECONDS)
_RECENT_CHANGE_SECONDS = 10.0  # After etcd's start, or a change of the members.
_VERSION_RANGE = get_record_key(0), get_record_key(MAX_VERSION + 1)
_LOG_RANGE = get_prefix_range("shards/")
_TRANSIENT_ERRORS = (StoreUnavailableError, FencedError, RpcError, OSError)

logger = logging.getLogger(__name__)


def _has_leader(reports: dict[str, MemberReport | None]) -> bool:
    return any(report and report.has_leader for report in reports.values())


class MemberSupervisor:
    def __init__(
        self,
        config: NodeConfig,
        group_index: int,
        report_client: ReportClient,
        report_disk_fault: Callable[[], None] = lambda: None,
    ) -> None:
        """`report_disk_fault` is called whenever the disk may have damaged the group's files too."""
        self._config = config
        self._report_disk_fault = report_disk_fault
        self._group_index = group_index
        self._report_client = report_client
        self._process = EtcdProcess(config, group_index)
        self._disk_guard = DiskGuard(self._process.directory)
        self._group = EtcdGroup(config, group_index)
        self._space_maintainer = SpaceMaintainer(self._group.store, self._fetch_free_bytes)
        self._load_disk_state()
        self._state = "starting"
        self._check_time, self._checked_trigger = 0.0, (0, 0)
        self._is_admitted = self._has_leader = self._is_leader = self._is_reseeding = False
        self._progress_count = self._exit_count = self._member_id = self._commit_index = 0
        self._status_time = self._probe_time = self._observed_time = -math.inf
        self._observed_position = (0, 0)  # Of the log, while etcd did not answer.
        self._is_stopping = False
        self._new_learner_id = 0  # From a rebuild until etcd's first start is monitored.
        self._has_slow_commit = asyncio.Event()
        self._is_same_directory: Callable[[], bool] = lambda: False  # Valid while the member is monitored.
        self._retry_time = self._leader_time = self._listed_time = self._change_time = 0.0
        self._group_token, self._bootstrap_token = get_random().randbytes(16).hex(), ""
        self._end_outage()
        self._evictor = MemberEvictor(config, self._group, report_client)

    def _load_disk_state(self) -> None:
        undo_partial_installation(self._process.directory)
        self._members = self._process.load_members()  # Always equal to what the disk holds.
        self._members_position = self._process.load_members_position()
        self._group.voter_mark = self._process.load_voter_mark()

    def _set_state(self, state: str, level: int = logging.INFO) -> None:
        if state != self._state:
            logger.log(level, "store group %d: %s", self._group_index, state)
        self._state = state

    def _get_state(self) -> str:
        """etcd keeps naming its role while its disk is stalled, and just after a pause of the node."""
        is_confirmed = get_monotonic_time() - self._probe_time < _MAX_PROBE_AGE_SECONDS
        if self._state in VOTING_STATES and not is_confirmed:
            return f"no recent write confirms the role of {self._state}"
        if (
            self._state == "follower"
            and GroupMember(self._config.name, self._member_id, False) in self._members
        ):
            return "learner"  # Until its record has the promotion, no recovery can start from this disk.
        return self._state

    def _end_outage(self) -> None:
        self._outage_id = get_random().randbytes(16).hex()
        self._override: Override | None = None
        self._is_idle = False
        self._silent_since: dict[str, float] = {}  # By node name.

    async def create_report(
        self, override: Override | None = None, includes_log: bool = True
    ) -> MemberReport:
        if override and not override.lost_names:
            self._override = override
        elif override and override.is_current(self._outage_id, get_monotonic_time()):
            add_lost_names(self._config, override.lost_names)
        has_leader, free_bytes = self._has_leader, self._process.get_free_bytes()
        reads_log = includes_log and not has_leader
        return MemberReport(
            log=await self._process.read_log() if reads_log else None,
            is_running=self._is_admitted,
            has_leader=has_leader,
            members=self._group.resolve_names(self._members),
            is_damaged=self._exit_count >= _DAMAGED_EXIT_COUNT,
            has_free_space=self._is_admitted or free_bytes >= MIN_FREE_BYTES,
            free_bytes=free_bytes,
            group_token=self._group_token,
            bootstrap_token=self._bootstrap_token,
            is_reseeding=self._is_reseeding,
            outage_id=self._outage_id,
            monotonic_time=get_monotonic_time(),
            state=self._get_state(),
            target_size=self._group.target_size,
            topology_revision=get_topology(self._config).revision,
            voter_mark=self._group.voter_mark,
            is_copy_verified=self._process.is_database_verified(),
            applied_index=read_applied_index(self._process.directory) if reads_log else None,
            has_retained_copy=self._process.has_retained_copy,
            lost_names=get_lost_names(self._config),
            is_idle=self._is_idle,
            members_position=self._members_position,
        )

    async def run(self) -> NoReturn:
        try:
            while True:
                try:
                    if not self._is_stopping and await self._start_if_safe():
                        await self._run_member()
                except _TRANSIENT_ERRORS as error:
                    self._set_state(f"waiting: {describe_error(error)}", logging.WARNING)
                self._bootstrap_token, self._is_reseeding = "", False
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
        finally:
            await self._process.stop()
            await self._group.store.close()

    async def prepare_stop(self) -> None:
        """Let the leader remove a lost voter first, since the group could not restart without its answer."""
        self._is_stopping = True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_STOP_PREPARATION_SECONDS):
                while self._process.is_running and len(self._members) > 1:
                    with contextlib.suppress(*_TRANSIENT_ERRORS):
                        if await self._announce_stop():
                            return
                    await asyncio.sleep(_RETRY_INTERVAL_SECONDS)

    async def _announce_stop(self) -> bool:
        """Return whether waiting longer would not help the group to restart."""
        reports = await self._fetch_reports()
        voter_names = [member.name for member in self._members if member.is_voter]
        running = [report for name in voter_names if (report := reports.get(name)) and report.is_running]
        if self._config.name not in voter_names or len(running) < get_quorum_size(len(voter_names)):
            return True
        await self._group.announce_stop()
        members = await self._group.list_members()
        return not list_blocking_voters(members, reports, self._group.stopping_names) and all(
            set(report.members) <= set(members) for report in running
        )

    async def _fetch_reports(self) -> dict[str, MemberReport | None]:
        reports = await self._report_client.fetch_reports(self._group_index)
        add_lost_names(
            self._config, (name for each in reports.values() if each for name in each.lost_names or ())
        )
        reports |= dict.fromkeys(get_lost_names(self._config))
        own_report = await self.create_report()
        # The names are listed again, so that they are those of `own_report.topology_revision`.
        reports = {name: reports.get(name) for name in self._group.peer_urls} | {
            self._config.name: own_report
        }
        if _has_leader(reports):
            self._end_outage()
        return reports

    def _decide_without_quorum(self, reports: dict[str, MemberReport | None]) -> Decision:
        now, timeout_seconds = get_monotonic_time(), self._config.store.absent_member_timeout_seconds
        self._silent_since = {
            name: self._silent_since.get(name, now) for name in reports if reports[name] is None
        }
        has_timed_out = now - max(self._silent_since.values(), default=now) >= timeout_seconds
        return decide_without_quorum(
            self._config.name,
            reports,
            accept_data_loss=bool(self._override and self._override.is_valid(self._config.name, reports)),
            has_timed_out=has_timed_out,
            removed_names=get_topology(self._config).removed_names,
            replicated_names=get_topology(self._config).replicated_names,
        )

    async def _decide_with_quorum(self, members: tuple[GroupMember, ...]) -> Decision:
        name, report = self._config.name, await self.create_report()
        decision = decide_with_quorum(name, report, members)
        if (
            decision.action is Action.REBUILD
            and report.log
            and report.log.cluster_id != self._group.cluster_id
        ):
            async with open_topology_store(self._config) as control:
                record = await read_latest_record(control)
            latest_epoch = record.epoch if record else None
            return decide_foreign_disk(
                name, report, latest_epoch, has_saved_epoch(self._config), await self._has_lost_log()
            )
        return decision

    async def _has_lost_log(self) -> bool:
        if self._group_index == 0:
            return False
        async with await open_stores(self._config) as stores:
            return await has_lost_log(stores, stores.groups[self._group_index])

    def _is_minority(self, members: tuple[GroupMember, ...]) -> bool:
        return sum(member.is_voter for member in members) < get_quorum_size(self._group.target_size)

    def _get_voter_marks(self, reports: dict[str, MemberReport | None]) -> dict[str, VoterMark]:
        return {
            name: report.voter_mark
            for name in get_topology(self._config).list_active_members(self._group_index)
            if (report := reports.get(name)) and report.voter_mark
        }

    async def _commit_probe(self) -> bool:
        """Return False as soon as the others have lost their leader, rather than after the timeout."""
        probe = asyncio.create_task(self._group.commit_probe())
        try:
            while not (await asyncio.wait([probe], timeout=_MONITOR_INTERVAL_SECONDS))[0]:
                if not _has_leader(await self._fetch_reports()):
                    return False
            await probe
            return True
        finally:
            discard_future(probe)

    async def _start_if_safe(self) -> bool:
        name = self._config.name
        self._load_disk_state()  # A volume may have been mounted.
        await self._process.delete_staged_copies()
        if self._exit_count >= _DAMAGED_EXIT_COUNT and get_monotonic_time() > self._retry_time:
            self._exit_count = _DAMAGED_EXIT_COUNT - 1  # The cause may have been repaired.
        reports = await self._fetch_reports()
        members: tuple[GroupMember, ...] = ()
        if name in get_lost_names(self._config):
            action, reason = REMOVED
        elif _has_leader(reports):
            if not await self._commit_probe():
                return False
            members = await self._group.list_members()
            if self._is_minority(members):
                await self._group.check_history(self._get_voter_marks(reports))
            action, reason = await self._decide_with_quorum(members)
        else:
            action, reason = self._decide_without_quorum(reports)
            if action is Action.RESUME and not await self._are_survivors_idle(reports):
                return False
        self._is_idle = action is Action.WAIT and not _has_leader(reports)
        peer_urls, removed_names = self._group.peer_urls, get_topology(self._config).removed_names
        if action is Action.START and self._process.is_reseed_unfinished:
            # Its log may already make this member the only voter, with no write barrier.
            action, reason = Action.REBUILD if members else Action.RESEED, "an earlier reseed was interrupted"
        if action is Action.REBUILD and name in removed_names:
            action, reason = REMOVED
        if action is Action.REBUILD and (
            series := find_required_series(await self._group.fetch_voter_versions(members))
        ):
            action, reason = Action.WAIT, f"the other members refuse this node's etcd; install etcd {series}"
        if action is Action.WAIT:
            self._set_state(f"waiting: {reason}", logging.WARNING)
            return False
        if action is Action.REBUILD:
            if not await self._wait_for_other_rebuilds(members, reason):
                return False
            if self._exit_count >= _DAMAGED_EXIT_COUNT and await self._leave_group(members):
                return False  # It no longer counts as a copy, even if another corrupt one delays the rebuild.
            if self._group.has_write_barrier and not await self._wait_for_turn(reports, members):
                return False
            await self._require_equal_copies(members)
            if await self._group.list_members() != members:
                return False
        self._set_state(f"{action}: {reason}")
        if action is Action.BOOTSTRAP:
            self._bootstrap_token = get_bootstrap_token(reports, removed_names)
            peer_urls = {each: peer_urls[each] for each in list_initial_members(reports, removed_names)}
        if action in (Action.BOOTSTRAP, Action.REBUILD):
            await self._leave_group(members)
            other_members = tuple(member for member in members if member.name != name)
            log = await self._process.read_log()
            if action is Action.REBUILD and log and log.cluster_id != self._group.cluster_id:
                files_directory = get_files_directory(self._config, self._group_index)
                await delete_foreign_copies(self._group.store, files_directory)
            # Otherwise the loss of that voter during the rebuild would leave no copy.
            retains_copy = sum(member.is_voter for member in other_members) == 1 and bool(
                log and log.cluster_id == self._group.cluster_id
            )
            await asyncio.to_thread(self._process.erase_log, other_members, retains_copy=retains_copy)
            self._members, self._exit_count, self._group.voter_mark = other_members, 0, None
            self._members_position = 0, 0
        self._new_learner_id = 0
        if action is Action.REBUILD:
            self._report_disk_fault()
            self._new_learner_id, peer_urls = await self._group.add_learner(name)
        elif action in (Action.RESEED, Action.RECOVER, Action.RESUME):
            await self._reseed_group(reports, action)
        await self._process.start(peer_urls, self._bootstrap_token)
        return True

    async def _wait_for_other_rebuilds(self, members: tuple[GroupMember, ...], reason: str) -> bool:
        """Return False if this voter must stay for now, because the group's quorum would shrink without it.

        A node announces its rebuild before it looks for others, so of two at least one sees the other.
        """
        name, voter_names = self._config.name, [member.name for member in members if member.is_voter]
        min_voter_count = 2 * get_quorum_size(self._group.target_size) - 2
        if name not in voter_names or min_voter_count <= 2:
            return True
        self._set_state(f"{Action.REBUILD}: {reason}")
        reports = await self._report_client.fetch_reports(self._group_index, includes_log=False)
        rebuilding_names = {member.name for member in members if not member.is_voter} | {
            key for key, report in reports.items() if report and report.state.startswith(Action.REBUILD)
        }
        if (other_names := rebuilding_names - {name}) and len(
            set(voter_names) - other_names
        ) <= min_voter_count:
            self._set_state(f"waiting: {min(other_names)} is rebuilt first")
            await asyncio.sleep(get_random().uniform(0, _SLOW_POLL_SECONDS))
            return False
        return await self._group.list_members() == members

    async def _wait_for_turn(
        self, reports: dict[str, MemberReport | None], members: tuple[GroupMember, ...]
    ) -> bool:
        """Return False while another node joins. etcd drops a concurrent change without an answer."""
        name, member_names = self._config.name, {member.name for member in members}
        if learner_names := [each.name for each in members if not each.is_voter and each.name != name]:
            self._set_state(f"waiting: {learner_names[0]} joins the group first")
            return False
        earlier_count = sum(key < name and key not in member_names for key in reports if reports[key])
        await asyncio.sleep(earlier_count * _MONITOR_INTERVAL_SECONDS)
        return True

    async def _are_survivors_idle(self, reports: dict[str, MemberReport | None]) -> bool:
        """Two equal rounds of reports show one moment at which no survivor ran or was about to start."""

        def list_states(reports: dict[str, MemberReport | None]) -> list[object]:
            return [each and (each.outage_id, each.is_idle, each.log) for each in reports.values()]

        return list_states(await self._fetch_reports()) == list_states(reports)

    async def _reseed_group(self, reports: dict[str, MemberReport | None], action: Action) -> None:
        may_lose_writes = action is Action.RECOVER
        name, answers = self._config.name, {key: report for key, report in reports.items() if report}
        uses_retained_copy = may_lose_writes and not can_reseed(answers, name)
        self._is_reseeding = True
        try:
            await self._process.reseed_group(
                may_lose_writes=may_lose_writes,
                is_resume=action is Action.RESUME,
                discards_uncommitted=uses_retained_copy
                or (may_lose_writes and may_be_superseded(name, reports)),
                # The others will erase their copies and take this one.
                verifies_records=has_other_usable_voter(name, answers),
                uses_retained_copy=uses_retained_copy,
            )
        except UnusableCopyError:  # The decision table then prefers another node.
            self._exit_count = _DAMAGED_EXIT_COUNT
            self._retry_time = get_monotonic_time() + _DAMAGED_RETRY_SECONDS
            raise
        self._load_disk_state()
        self._is_reseeding = False

    async def _leave_group(self, members: tuple[GroupMember, ...]) -> bool:
        """Return whether this node had a member."""
        member_ids = [member.member_id for member in members if member.name == self._config.name]
        for member_id in member_ids:
            await self._group.remove_member(member_id)
        return bool(member_ids)

    async def _require_equal_copies(self, members: tuple[GroupMember, ...]) -> None:
        try:
            await self._group.require_equal_copies(members)
        except DivergedCopyError as error:
            self._set_state(f"waiting: {error}", logging.WARNING)
            await asyncio.sleep(_ELECTION_SECONDS)  # Each comparison stalls the voters.
            raise

    async def _run_member(self) -> None:
        self._is_admitted, self._observed_time, self._observed_position = True, -math.inf, (0, 0)
        try:
            while await self._monitor_until_exit() and not self._is_stopping:
                await self._process.start(self._group.peer_urls)
        finally:
            await self._process.stop()
            self._is_admitted = self._has_leader = self._is_leader = False
            self._retry_time = get_monotonic_time() + _DAMAGED_RETRY_SECONDS

    async def _monitor_until_exit(self) -> bool:
        """Return whether etcd may be restarted without a new decision."""
        self._leader_time, self._status_time = get_monotonic_time(), -math.inf
        self._probe_time, self._change_time = -math.inf, get_monotonic_time()
        self._evictor.reset_absences()
        check_interval = self._config.store.integrity_check_interval_seconds
        self._check_time, self._verified_members = 0.0, tuple[GroupMember, ...]()
        tasks = [
            asyncio.create_task(coroutine)
            for coroutine in (
                self._wait_for_exit(),
                self._wait_for_directory_change(),
                self._run_periodic_task(self._kill_when_hung, _MONITOR_INTERVAL_SECONDS),
                self._run_periodic_task(self._poll_status, _RETRY_INTERVAL_SECONDS),
                self._run_periodic_task(self._probe_local_member, _RETRY_INTERVAL_SECONDS),
                self._run_periodic_task(self._leave_slow_disk, _MONITOR_INTERVAL_SECONDS),
                self._run_periodic_task(self._stop_if_stuck, _MONITOR_INTERVAL_SECONDS),
                self._run_periodic_task(self._follow_membership, _RETRY_INTERVAL_SECONDS),
                self._run_periodic_task(self._stop_if_forked, _RETRY_INTERVAL_SECONDS),
                self._run_periodic_task(self._evict_member, EVICTION_INTERVAL_SECONDS),
                self._run_periodic_task(self._remove_lost_nodes, _MONITOR_INTERVAL_SECONDS),
                self._run_periodic_task(self._maintain_space, MAINTENANCE_INTERVAL_SECONDS),
                self._run_periodic_task(self._check_integrity, min(_INTEGRITY_RETRY_SECONDS, check_interval)),
            )
        ]
        try:
            finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return all(task.result() for task in finished)
        finally:
            for task in tasks:
                task.cancel()

    async def _wait_for_exit(self) -> bool:
        """Return whether etcd died while this process watched. To Raft, a restart is then only a pause.

        The disk cannot have been replaced, since the machine kept running. In case the files were, the log
        must be in the same directory and hold all that was observed, and this process was not paused.
        """
        with self._process.hold_directory() as is_same_directory:
            learner_id, self._new_learner_id = self._new_learner_id, 0
            if learner_id and await self._stop_learner_after_snapshot():
                log = await self._process.read_log()
                return log is not None and log.member_id == learner_id and is_same_directory()
            exit_code = await self._process.wait_for_exit()
            is_observed = get_monotonic_time() - self._observed_time < _MAX_UNOBSERVED_SECONDS
            if exit_code != -signal.SIGKILL:  # A kill is no evidence of a damaged disk.
                self._exit_count += 1
                self._report_disk_fault()
            self._has_leader = self._is_leader = False
            self._set_state("etcd exited", logging.ERROR)
            return (
                is_observed
                and self._exit_count < _DAMAGED_EXIT_COUNT
                and self._process.get_free_bytes() >= MIN_FREE_BYTES
                and await self._is_log_continued()
                and is_same_directory()
            )

    async def _stop_learner_after_snapshot(self) -> bool:
        """Return whether a new learner was stopped, because a restart makes it answer sooner.

        etcd serves no client until it has applied its first proposal, which it never does if the leader's
        snapshot includes that entry. See journal/learner-after-snapshot.md.
        """
        deadline = get_monotonic_time() + _MAX_LEARNER_RESTART_SECONDS
        while self._process.is_running and self._status_time == -math.inf and get_monotonic_time() < deadline:
            if self._process.has_installed_snapshot():
                await self._process.stop()
                return True
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
        return False

    async def _is_log_continued(self) -> bool:
        """Return whether the log holds all that was observed of this member, and record its position."""
        log = await self._process.read_log()
        if not log or log.member_id != self._member_id or log.position[1] < self._commit_index:
            return False
        self._observed_position = max(self._observed_position, log.position)
        return log.position == self._observed_position

    async def _observe_silent_member(self) -> None:
        """Follow the log of a hung or restarting etcd, so that its exit needs no new decision either."""
        now = get_monotonic_time()
        is_due = _MONITOR_INTERVAL_SECONDS < now - self._observed_time < _MAX_UNOBSERVED_SECONDS
        if is_due and await self._is_log_continued():
            self._observed_time = now

    async def _wait_for_directory_change(self) -> None:
        """Stop the member once a volume hides its directory, or its files would be written to that volume."""
        with self._process.hold_directory() as is_same_directory:
            self._is_same_directory = is_same_directory
            while not self._process.directory.exists() or is_same_directory():
                await sleep_until_tick(_MONITOR_INTERVAL_SECONDS)
        self._set_state("stop: the data directory was replaced", logging.ERROR)

    async def _save_record(self, save: Callable[..., None], *arguments: object) -> None:
        """A record of the running member would make the member on a newly mounted volume unusable."""
        if self._is_same_directory():
            await asyncio.to_thread(save, *arguments, may_replace=self._is_same_directory)

    async def _kill_when_hung(self) -> float:
        def get_progress() -> object:
            if self._status_time > -math.inf:
                return self._progress_count
            if is_joining and (now := get_monotonic_time()) < join_deadline:
                return now
            # A starting etcd is silent until it has replayed the entries that followed its snapshot.
            return self._progress_count, self._process.get_write_stamps()

        is_joining = all(member.name != self._config.name for member in self._members)
        join_deadline = get_monotonic_time() + _JOIN_SECONDS
        await self._process.kill_when_stalled(get_progress)
        self._set_state("etcd was killed, because it did not answer", logging.ERROR)
        return _MONITOR_INTERVAL_SECONDS

    async def _run_periodic_task(
        self, run_task: Callable[[], Awaitable[float | None]], first_delay: float
    ) -> None:
        """Call `run_task` after the delay that it last returned, until it returns None to stop the member."""
        delay: float | None = first_delay
        while delay is not None:
            # Integrity checks are apart, because two corrupt members that check at once both wait.
            is_aligned = delay in _ALIGNED_DELAYS and run_task != self._check_integrity
            is_aligned &= self._has_leader and not self._is_change_recent()
            phase_seconds = 0.0 if run_task == self._probe_local_member else MEMBER_POLL_PHASE_SECONDS
            await (
                sleep_until_tick(delay, phase_seconds=phase_seconds) if is_aligned else asyncio.sleep(delay)
            )
            try:
                delay = await run_task()
            except _TRANSIENT_ERRORS as error:
                logger.debug("store group %d: %s", self._group_index, describe_error(error))
                delay = max(first_delay, _MONITOR_INTERVAL_SECONDS)

    async def _poll_status(self) -> float | None:
        request_time = get_monotonic_time()
        try:
            status = await self._group.local_member.get_status()
        except RpcError:
            self._has_leader = self._is_leader = False
            if self._status_time > -math.inf:  # A starting etcd answers only once it has a quorum.
                self._set_state("etcd does not answer", logging.WARNING)
            await self._observe_silent_member()
            return _RETRY_INTERVAL_SECONDS
        self._progress_count += 1
        self._member_id, self._commit_index = status.header.member_id, status.raftIndex
        self._status_time = self._observed_time = request_time
        # A learner has no election timeout, so it names its last leader even when that one is gone.
        is_outdated = status.isLearner and get_monotonic_time() - self._listed_time > _ELECTION_SECONDS
        self._has_leader = bool(status.leader) and not is_outdated
        self._is_leader = status.leader == self._member_id
        if self._has_leader:
            self._leader_time = get_monotonic_time()
            self._end_outage()
            self._set_state("learner" if status.isLearner else "leader" if self._is_leader else "follower")
            return _MONITOR_INTERVAL_SECONDS
        self._set_state("running without a quorum", logging.WARNING)
        return _RETRY_INTERVAL_SECONDS

    async def _probe_local_member(self) -> float:
        if not (self._has_leader and self._state in VOTING_STATES):
            return _RETRY_INTERVAL_SECONDS
        request_time = get_monotonic_time()
        timer = asyncio.get_running_loop().call_later(SLOW_COMMIT_SECONDS, self._has_slow_commit.set)
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                await self._group.local_member.commit_probe()
        finally:
            timer.cancel()
        self._probe_time = request_time
        elapsed_seconds = get_monotonic_time() - request_time
        return _PROBE_INTERVAL_SECONDS - elapsed_seconds * (elapsed_seconds > SLOW_COMMIT_SECONDS)

    async def _leave_slow_disk(self) -> float:
        await self._has_slow_commit.wait()
        self._has_slow_commit.clear()
        if self._is_leader:
            await move_slow_leader(self._config, self._group, self._report_client, self._members)
        elif self._has_leader and (voter_names := [each.name for each in self._members if each.is_voter]):
            await record_slow_link(self._config, voter_names)
        return _MONITOR_INTERVAL_SECONDS

    async def _stop_if_stuck(self) -> float | None:
        """A running member that can never have a leader again goes back to the decision table."""
        if get_monotonic_time() - self._leader_time < _ELECTION_SECONDS:
            return _MONITOR_INTERVAL_SECONDS
        reports = await self._fetch_reports()
        if _has_leader(reports):
            # A member of the running group would be listed under its own identifier.
            log, members = await self._process.read_log(), await self._group.list_members()
            is_stuck = log is not None and all(member.member_id != log.member_id for member in members)
        else:
            action = self._decide_without_quorum(reports).action
            is_stuck = action in (Action.RESEED, Action.RECOVER, Action.STOP)
            self._progress_count += self._status_time == -math.inf  # It is waiting for its first quorum.
        return None if is_stuck else _MONITOR_INTERVAL_SECONDS

    async def _stop_if_forked(self) -> float | None:
        """Only a minority of the disks can be old, so a group with more voters is not a fork."""
        if self._has_leader and self._is_minority(self._members):
            marks = self._get_voter_marks(await self._report_client.fetch_reports(self._group_index))
            try:
                await self._group.check_history(marks, self._group.local_member)
            except DivergedCopyError as error:
                self._set_state(f"stop: {error}", logging.ERROR)
                return None
        return _MONITOR_INTERVAL_SECONDS

    async def _may_have_versions(self) -> bool:
        saved_mark = self._group.voter_mark
        if not (saved_mark and saved_mark.may_have_versions):
            key_range = _LOG_RANGE if self._group_index else _VERSION_RANGE
            with contextlib.suppress(SplitRankError):
                return bool(await self._group.store.get_range(*key_range, 1))
        return True

    async def _save_voter_mark(self) -> None:
        status = await self._group.local_member.get_status()
        header, generation = status.header, get_generation(status.raftTerm)
        epoch = load_saved_epoch(self._config)
        mark = VoterMark(
            self._config.name,
            header.cluster_id,
            header.member_id,
            generation,
            get_unix_time(),
            epoch,
            await self._may_have_versions(),
        )
        saved_mark = self._group.voter_mark
        if not saved_mark or replace(saved_mark, created_at=mark.created_at) != mark:
            await self._group.commit_voter_mark(mark)
            await self._save_record(self._process.save_voter_mark, mark)
            self._group.voter_mark = mark

    async def _follow_membership(self) -> float | None:
        members = await self._group.list_members()
        own_entry = next((member for member in members if member.name == self._config.name), None)
        if own_entry is None or own_entry.member_id != self._member_id:
            return self._get_membership_poll_delay()
        self._listed_time = get_monotonic_time()
        voter_names = [member.name for member in members if member.is_voter]
        if own_entry.is_voter and len(voter_names) > 1:
            with contextlib.suppress(RpcError):  # A full store refuses the key for now.
                await self._save_voter_mark()
            if self._config.name in self._group.stopping_names and not self._is_stopping:
                await self._group.withdraw_stop()
        if members != self._members:
            # etcd saves its commit index only with the next entry. Until then, a restart undoes the change.
            await self._group.commit_probe()
            await self._save_record(self._process.save_members, members)
            self._members, self._members_position, self._change_time = members, (0, 0), get_monotonic_time()
        if own_entry.is_voter and len(voter_names) > 1 and self._process.has_retained_copy:
            await asyncio.to_thread(self._process.delete_retained_copy)
        if not own_entry.is_voter:
            reports = await self._report_client.fetch_reports(self._group_index)
            recorded_count = sum(
                own_entry in report.members for name in voter_names if (report := reports.get(name))
            )
            if self._has_leader and recorded_count >= get_quorum_size(len(voter_names)):
                if members != self._verified_members:
                    await self._require_equal_copies(members)
                    self._verified_members = members
                    return 0.0  # The membership may have changed meanwhile.
                await self._group.promote_learner(own_entry.member_id)
                return 0.0
        if self._is_leader and self._group.has_write_barrier and not self._is_minority(members):
            await self._group.remove_write_barrier()
        # During a recovery, each new member waits until the voters have recorded it.
        is_settled = len(voter_names) == len(members) and not self._group.has_write_barrier
        if is_settled and not any(self._members_position):
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                position = await self._group.fetch_members_position(members)
            await self._save_record(self._process.save_members, members, position)
            self._members_position = position
        return _SLOW_POLL_SECONDS if is_settled else self._get_membership_poll_delay()

    def _is_change_recent(self) -> bool:
        return get_monotonic_time() - self._change_time < _RECENT_CHANGE_SECONDS

    def _get_membership_poll_delay(self) -> float:
        """Each poll sends Raft messages to a learner, which delay its snapshot on a slow link."""
        return _RETRY_INTERVAL_SECONDS if self._is_change_recent() else _SLOW_POLL_SECONDS

    async def _evict_member(self) -> float:
        if self._is_leader:
            await self._evictor.evict_member(self._members)
        else:
            self._evictor.reset_absences()
        return EVICTION_INTERVAL_SECONDS

    async def _has_majority(self, group_index: int) -> bool:
        if group_index == self._group_index:
            return not self._is_minority(self._members)
        reports = await self._report_client.fetch_reports(group_index, includes_log=False)
        quorum_size = get_quorum_size(len(get_topology(self._config).list_active_members(group_index)))
        return any(
            each and each.has_leader and sum(member.is_voter for member in each.members) >= quorum_size
            for each in reports.values()
        )

    async def _remove_lost_nodes(self) -> float:
        """A removal lowers the quorum, so it waits until each group of the node has a majority again.

        The node's own groups may never get the declaration. One in no group goes first, or it could fill
        another's vacancy.
        """
        if not self._has_leader:
            return _MONITOR_INTERVAL_SECONDS
        topology, lost_names = get_topology(self._config), get_lost_names(self._config)
        group_indexes = {
            node.name: [index for index, names in enumerate(topology.groups) if node.name in names]
            for node in topology.active_nodes
            if node.name in lost_names
        }
        for name, indexes in sorted(group_indexes.items(), key=lambda item: len(item[1])):
            if all([await self._has_majority(index) for index in {self._group_index, *indexes}]):
                await remove_lost_node(self._config, name)
        return _MONITOR_INTERVAL_SECONDS

    async def _fetch_free_bytes(self) -> dict[str, int]:
        reports = await self._report_client.fetch_reports(self._group_index)
        return {
            get_client_url(node, self._group_index): report.free_bytes
            for node in get_topology(self._config).nodes
            if (report := reports.get(node.name)) and report.free_bytes is not None
        }

    async def _maintain_space(self) -> float:
        if self._is_leader:
            await self._space_maintainer.maintain_space()
        return MAINTENANCE_INTERVAL_SECONDS

    async def _is_needed_for_quorum(self) -> bool:
        """One of two voters is not, because the other then reseeds the group."""
        reports = await self._fetch_reports()
        voters = [reports.get(member.name) for member in self._members if member.is_voter]
        usable_count = sum(bool(each and each.is_running and not each.is_damaged) for each in voters)
        return usable_count < get_quorum_size(len(voters)) < len(voters)

    async def _has_corrupt_sector(self) -> bool:
        """Return False for the only voter, because its page cache has the only valid copy."""
        paths, problem = await self._disk_guard.run_call(list_member_files, self._process.directory), ""
        is_only_voter = sum(member.is_voter for member in self._members) < 2
        if path := await find_corrupt_file(paths, self._disk_guard):
            logger.error("store group %d: %s has a corrupt sector", self._group_index, path)
            self._report_disk_fault()
            if is_only_voter:
                problem = await repair_member_sectors(paths, self._disk_guard, self._group.local_member)
        record_database_problem(self._config, self._group_index, problem)
        return path is not None and not is_only_voter

    async def _check_integrity(self) -> float | None:
        interval_seconds = self._config.store.integrity_check_interval_seconds
        trigger = self._group.check_request_revision, self._process.get_database_inode()
        if get_monotonic_time() < self._check_time and trigger == self._checked_trigger:
            return _MONITOR_INTERVAL_SECONDS
        reports = await self._fetch_reports()
        verified_names = [name for name, report in reports.items() if report and report.is_copy_verified]
        check_copy = functools.partial(
            self._group.is_local_copy_corrupt, self._process.directory, verified_names
        )
        is_corrupt = await self._has_corrupt_sector() or (await check_copy() and await check_copy())
        if is_corrupt:
            # This is reported first, so that two corrupt members see each other.
            self._exit_count = _DAMAGED_EXIT_COUNT
            if await self._is_needed_for_quorum():
                self._exit_count = 0
                logger.error(
                    "store group %d: this copy is corrupt, but the quorum needs it", self._group_index
                )
                return get_random().uniform(_MONITOR_INTERVAL_SECONDS, _INTEGRITY_RETRY_SECONDS)
            self._set_state("this copy differs from the majority's", logging.ERROR)
            return None
        self._exit_count = 0
        is_unverified = is_corrupt is False and self._config.name not in verified_names
        if is_unverified and await self._group.does_local_copy_equal_all():
            await asyncio.to_thread(self._process.mark_database_verified, trigger[1])
        if is_corrupt is None:
            logger.warning("store group %d: no other member confirms this copy", self._group_index)
            interval_seconds = min(interval_seconds, COMPACTION_INTERVAL_SECONDS + 7)
        self._check_time, self._checked_trigger = get_monotonic_time() + interval_seconds, trigger
        return min(interval_seconds, _INTEGRITY_RETRY_SECONDS)
