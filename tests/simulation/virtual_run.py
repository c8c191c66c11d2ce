"""Runs a workload in virtual time, and keeps its history and what its server received."""

import tempfile
from pathlib import Path
from unittest import mock

from splitrank.environment import get_unix_time
from splitrank.environment.virtual.runner import get_current_process, run_in_virtual_time
from splitrank.gateway.service import DeviceService, Reply
from splitrank.protocol.refusals import Refusal, RefusalCode
from splitrank.simulation.checker.history_file import read_history
from splitrank.simulation.checker.records import Origin
from splitrank.simulation.fleet.sockets import HarnessConnection
from splitrank.simulation.harness.local import LocalOptions, open_simulation
from splitrank.simulation.server_faults.procedures import ignore_progress


def spy_on(owner, name):
    return mock.patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


class VirtualRun:
    """The server refuses every request while `is_overloaded(offset_seconds)`."""

    def __init__(self, workload, is_overloaded=lambda offset_seconds: False):
        self.start_time, self.received_requests = float("inf"), []
        answer_jobs = DeviceService.answer_jobs

        def record_batch(service, table, budget):
            self.received_requests += [
                (get_unix_time(), table.read_message(index)) for index in range(len(table))
            ]
            if is_overloaded(get_unix_time() - self.start_time):
                return dict.fromkeys(
                    range(len(table)), Reply(Refusal(RefusalCode.OVERLOADED, "injected", 1000), True)
                )
            return answer_jobs(service, table, budget)

        with (
            tempfile.TemporaryDirectory() as directory,
            mock.patch.object(DeviceService, "answer_jobs", record_batch),
            spy_on(HarnessConnection, "connect") as connect,
            spy_on(HarnessConnection, "_resume_reading") as resume_reading,
        ):
            run_in_virtual_time(self._run_workload(workload, Path(directory)))
            records = list(read_history(Path(directory) / "part-0.history"))
        self.start_time = records[0].start_time
        self.records = [each for each in records if getattr(each, "origin", None) != Origin.PROBE]
        self.connection_count, self.stalled_transfer_count = connect.call_count, resume_reading.call_count
        exchanges = [each for each in self.records if hasattr(each, "request")]
        bodies, end_time = {each.request for each in exchanges}, max(each.end_time for each in exchanges)
        self.received_count = sum(
            body in bodies and time <= end_time for time, body in self.received_requests
        )

    async def _run_workload(self, workload, directory):
        errors = []
        get_current_process().set_exception_handler(lambda loop, context: errors.append(context))
        options = LocalOptions(
            directory=directory,
            keeps_history=True,
            holdout_session_count=0,
            calibration_session_count=5,
            server_settings={"aggregation": {"shard_count": 1}},
        )
        async with open_simulation(workload, options, ignore_progress) as simulation:
            self.start_time = get_unix_time() + simulation.plan.lead_seconds
            self.report = await simulation.run(ignore_progress)
        assert errors == []

    def select(self, record_type, **fields):
        return [
            record
            for record in self.records
            if type(record) is record_type and all(getattr(record, name) == fields[name] for name in fields)
        ]
