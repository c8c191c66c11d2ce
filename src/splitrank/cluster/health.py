"""What is wrong with this node, judged by the progress of its processes and by its store members."""

from prometheus_client import Gauge

from splitrank.cluster.children import Role, get_unsaved_keys_path, list_process_slots
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.etcd.status import VOTING_STATES, get_own_state
from splitrank.cluster.sole_database import list_database_problems
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.files.maintenance import FileHolder
from splitrank.membership.placement import get_supervised_groups
from splitrank.runtime.progress import get_progress_time

_STALL_SECONDS = 5.0
_START_TIMEOUT_SECONDS = 12.0

_IS_STALLED = Gauge(
    "splitrank_process_stalled",
    "1 while a process of this role hangs or keeps exiting.",
    ["role"],
    multiprocess_mode="livemax",
)
_NOT_VOTING_COUNT = Gauge(
    "splitrank_store_members_not_voting",
    "This node's members of store groups that do not vote, have no leader or lack files.",
    multiprocess_mode="livemax",
)


class NodeInspector:
    def __init__(
        self, config: NodeConfig, report_client: ReportClient, sqlite_holder: FileHolder | None = None
    ) -> None:
        self._config = config
        self._sqlite_holder = sqlite_holder
        self._report_client = report_client
        self._slots = list_process_slots(config)
        self._member_problems: list[str] = []
        self._start_deadline = get_monotonic_time() + _START_TIMEOUT_SECONDS

    def list_stalled_roles(self) -> list[Role]:
        now = get_monotonic_time()
        stalled_roles = {
            slot.role
            for slot in self._slots
            if now > max(get_progress_time(slot.progress_path) + _STALL_SECONDS, self._start_deadline)
        }
        for role in Role:
            _IS_STALLED.labels(role).set(role in stalled_roles)
        return sorted(stalled_roles)

    def list_problems(self) -> list[str]:
        problems = [f"The {role} process hangs or keeps exiting" for role in self.list_stalled_roles()]
        if get_unsaved_keys_path(self._config).exists():
            problems.append("Free disk space, because new keys and certificates cannot be saved")
        return problems + self._member_problems

    async def inspect_members(self) -> None:
        problems = [f"The store is damaged, because {each}" for each in list_database_problems(self._config)]
        if self._sqlite_holder and self._sqlite_holder.count_lacking_files():
            problems.append(f"The store is damaged, because {self._sqlite_holder.get_problem()}")
        for group_index in get_supervised_groups(self._config):
            report = await self._report_client.fetch_report(
                self._config.address, group_index, includes_log=False
            )
            if (state := get_own_state(report) if report else "no answer") not in VOTING_STATES:
                cause = "is incomplete" if report and report.state in VOTING_STATES else "does not vote"
                problems.append(
                    f"Stop no other store node, because a member of store group {group_index} "
                    f"{cause} ({state})"
                )
        self._member_problems = problems
        _NOT_VOTING_COUNT.set(len(problems))
