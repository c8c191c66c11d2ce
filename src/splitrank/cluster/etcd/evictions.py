"""The leader's removal of members: those that are absent, and those of removed nodes."""

import logging
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from splitrank.cluster.etcd.decision_table import GroupMember, MemberReport, get_quorum_size
from splitrank.cluster.etcd.group import EtcdGroup
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.membership.connections import open_topology_store
from splitrank.membership.topology import Topology, drop_members, get_topology, update_topology

EVICTION_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)

_Reports = Mapping[str, MemberReport | None]


def list_blocking_voters(
    members: Sequence[GroupMember], reports: _Reports, stopping_names: Collection[str]
) -> list[str]:
    """Return the voters that vanished without notice, if removing one keeps the size of the quorum.

    The group could not restart without them. A node that stopped gracefully keeps its copy.
    """
    names = [member.name for member in members if member.is_voter]
    absent_names = [name for name in names if not ((report := reports.get(name)) and report.is_running)]
    if len(names) - len(absent_names) >= get_quorum_size(len(names)) == get_quorum_size(len(names) - 1):
        return [name for name in absent_names if name not in stopping_names]
    return []


class MemberEvictor:
    def __init__(self, config: NodeConfig, group: EtcdGroup, report_client: ReportClient) -> None:
        self._config = config
        self._group = group
        self._report_client = report_client
        self._absence_counts: Counter[int] = Counter()

    def reset_absences(self) -> None:
        self._absence_counts.clear()

    async def evict_member(self, members: tuple[GroupMember, ...]) -> None:
        """Remove at most one of `members`. Call this on the leader, each EVICTION_INTERVAL_SECONDS."""
        start_time, topology = get_monotonic_time(), get_topology(self._config)
        reports = await self._report_client.fetch_reports(self._group.index, includes_log=False)
        # Capped, so that a pause of this process does not count against a member.
        elapsed_seconds = min(get_monotonic_time() - start_time, 2 * EVICTION_INTERVAL_SECONDS)
        active_names = topology.list_active_members(self._group.index)
        candidates = self._list_absent_members(members, reports, len(active_names), elapsed_seconds)
        if self._is_group_complete(topology, members, reports):
            candidates = [member for member in members if member.name not in active_names]
            departed_names = set(topology.groups[self._group.index]) - set(active_names)
            # A leaving node serves its copies of files until it departs.
            lacks_files = any(report.file_problem for name in active_names if (report := reports[name]))
            if departed_names and not candidates and not lacks_files:
                await self._record_departure(departed_names)
        if not candidates or await self._group.list_members() != members:
            return
        if candidates[0].name == self._config.name:
            await self._group.move_leader(
                next(member.member_id for member in members if member.name in active_names)
            )
        else:
            logger.warning("store group %d: removing the member %s", self._group.index, candidates[0].name)
            await self._group.remove_member(candidates[0].member_id)

    def _is_group_complete(
        self, topology: Topology, members: tuple[GroupMember, ...], reports: _Reports
    ) -> bool:
        """Return whether every active node votes, and has recorded `topology` and `members`.

        Only then may the quorum shrink: see `_count_tolerated_silences` in the decision table.
        """
        voter_names = {member.name for member in members if member.is_voter}
        return all(
            name in voter_names
            and (report := reports.get(name))
            and report.has_leader
            and (report.topology_revision, report.members) == (topology.revision, members)
            for name in topology.list_active_members(self._group.index)
        )

    def _list_absent_members(
        self, members: tuple[GroupMember, ...], reports: _Reports, active_count: int, elapsed_seconds: float
    ) -> list[GroupMember]:
        """Unless a lost machine is removed, every later restart of another would wait for it."""
        for member in members:
            if (report := reports.get(member.name)) and report.is_running:
                self._absence_counts[member.member_id] = 0
            else:
                self._absence_counts[member.member_id] += 1 + round(
                    elapsed_seconds / EVICTION_INTERVAL_SECONDS
                )
        voter_count = sum(member.is_voter for member in members)
        quorum_size = get_quorum_size(voter_count)
        may_remove_voter = quorum_size == get_quorum_size(voter_count - 1) >= get_quorum_size(active_count)
        # Otherwise a member that seems absent is part of the quorum, which its removal would end.
        may_remove_voter &= quorum_size <= sum(
            member.is_voter and not self._absence_counts[member.member_id] for member in members
        )
        min_count = self._config.store.absent_member_timeout_seconds / EVICTION_INTERVAL_SECONDS
        lost_names = set(get_topology(self._config).removed_names)  # These are not expected to return.
        if any(
            member.name in self._group.stopping_names and not self._absence_counts[member.member_id]
            for member in members
        ):
            lost_names.update(list_blocking_voters(members, reports, self._group.stopping_names))
        return [
            member
            for member in members
            if member.name != self._config.name
            and (may_remove_voter or not member.is_voter)
            and self._absence_counts[member.member_id] >= (1 if member.name in lost_names else min_count)
        ]

    async def _record_departure(self, names: set[str]) -> None:
        async with open_topology_store(self._config) as store:
            await update_topology(
                self._config, store, lambda latest: drop_members(latest, self._group.index, names)
            )
