"""Runs a real fleet part and timeline in virtual time, against an in-memory cluster."""

import asyncio
import gc
import selectors
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path
from unittest import mock

from fixtures.clocks import override_clock
from fixtures.recorded_run import InMemoryCluster
from fixtures.scripted_gateway import CATEGORY_COUNT, FIRST_INLINE_NUMBER, GROUP_SIZE, create_refusal
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.launcher import LocalCluster
from splitrank.protocol.messages import BLOCK_SIZE, GatewayAddress
from splitrank.protocol.refusals import RefusalCode
from splitrank.simulation.checker.history_file import read_history
from splitrank.simulation.fleet import part as part_module
from splitrank.simulation.fleet.part import FleetPart
from splitrank.simulation.fleet.plan import FleetPlan
from splitrank.simulation.fleet.sockets import HarnessConnection
from splitrank.simulation.harness.phases import create_settings
from splitrank.simulation.harness.report import Report, build_report
from splitrank.simulation.harness.timeline import Timeline

GATEWAYS = tuple(GatewayAddress(f"http://{name}.test", 81, 82) for name in "ab")
ITEMS = [
    CatalogItem(f"item-{number}", category=f"Category {number // GROUP_SIZE % CATEGORY_COUNT + 1}")
    for number in (*range(5 * BLOCK_SIZE), *range(FIRST_INLINE_NUMBER, FIRST_INLINE_NUMBER + 500))
]


class _VirtualSelector(selectors.SelectSelector):
    """Advances `now` instead of waiting."""

    now = 1000.0

    def select(self, timeout=None):
        assert timeout is not None, "every task is blocked"
        self.now += timeout or 1e-7
        return []


class _MemoryTransport(asyncio.Transport):
    def __init__(self, protocol, run):
        super().__init__()
        self._protocol, self._run = protocol, run
        self._received = self._unread = b""
        self._is_closed = self._is_paused = False

    def write(self, data):
        self._received += data
        head, separator, body = self._received.partition(b"\r\n\r\n")
        if not separator or f"Content-Length: {len(body)}".encode() not in head.split(b"\r\n"):
            self._run.partial_write_count += 1
            return
        status, response = self._run.answer_request(head.split()[1].decode().partition("?")[0], body)
        self._run.received_count += isinstance(self._protocol, HarnessConnection)
        self._received = b""
        self._unread = b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(response), response)
        asyncio.get_running_loop().call_soon(self._deliver_response)

    def _deliver_response(self):
        if self._unread and not (self._is_paused or self._is_closed):
            response, self._unread = self._unread, b""
            self._protocol.data_received(response)

    def pause_reading(self):
        self._is_paused = True

    def resume_reading(self):
        self._is_paused = False
        self._deliver_response()

    def is_closing(self):
        return self._is_closed

    def abort(self):
        self._is_closed = True
        asyncio.get_running_loop().call_soon(self._protocol.connection_lost, None)


class _VirtualLoop(asyncio.SelectorEventLoop):
    def __init__(self, run):
        self._run = run
        super().__init__(run.clock)

    def time(self):
        return self._run.clock.now

    async def create_connection(self, create_protocol, host, port, **options):
        protocol = create_protocol()
        self._run.connection_count += isinstance(protocol, HarnessConnection)
        protocol.connection_made(_MemoryTransport(protocol, self._run))


class InProcessWorker:
    """Has the interface of `Worker`."""

    def __init__(self, target):
        self._target = target

    async def call(self, method, *arguments, **keywords):
        return await method(self._target, *arguments, **keywords)


@dataclass
class VirtualRun:
    """The cluster folds every 10 s, and refuses every request while `is_overloaded(offset_seconds)`."""

    is_overloaded: object
    clock: _VirtualSelector = field(default_factory=_VirtualSelector)
    start_time: float = float("inf")
    connection_count: int = 0
    partial_write_count: int = 0
    received_count: int = 0
    records: list = field(default_factory=list)
    report: Report | None = None

    def answer_request(self, path, body):
        if self.is_overloaded(self.clock.now - self.start_time):
            return create_refusal(RefusalCode.OVERLOADED, 1000)
        return self.cluster.answer(path, body)

    def select(self, record_type, **fields):
        return [
            record
            for record in self.records
            if type(record) is record_type and all(getattr(record, name) == fields[name] for name in fields)
        ]

    async def _fold_periodically(self):
        while True:
            await asyncio.sleep(10)
            self.cluster.fold()

    async def _summarize_part(self, checker, *arguments):
        self.cluster.fold()
        return checker.summarize(self.cluster.manifests)

    async def execute(self, plan):
        errors = []
        asyncio.get_running_loop().set_exception_handler(lambda loop, context: errors.append(context))
        self.cluster = InMemoryCluster(self.clock, gateways=GATEWAYS)
        self.cluster.total_block_count = 5
        part = FleetPart(plan, 0)
        await part.fetch_initial_caches()
        self.start_time = time.time() + plan.lead_seconds
        settings = create_settings(plan.workload, self.start_time)
        timeline = Timeline(plan.workload, settings, [InProcessWorker(part)])
        publisher = asyncio.create_task(self._fold_periodically())
        # The probes use aiohttp, which needs sockets. `test_probes.py` covers them.
        with mock.patch.multiple(
            part_module,
            replay_indeterminate_uploads=mock.AsyncMock(),
            summarize_part=self._summarize_part,
            _collect_garbage=mock.AsyncMock(),
        ):
            await asyncio.gather(part.run_traffic(settings), timeline.run())
            publisher.cancel()
            await part.summarize()
        if errors:
            raise errors[0]["exception"]
        results = [await part.get_result()]
        self.report = build_report(plan.workload, settings, results, self.cluster.manifests, timeline.log)
        self.totals = results[0].statistics.totals
        self.records = list(read_history(plan.history_directory / "part-0.history"))


def run_virtual_fleet(workload, is_overloaded=lambda offset_seconds: False):
    run = VirtualRun(is_overloaded)
    with tempfile.TemporaryDirectory() as directory:
        secret_files = LocalCluster.create(Path(directory), base_port=20000, hosts=["127.0.0.1"]).secret_files
        plan = FleetPlan(
            workload=workload,
            gateways=GATEWAYS,
            token_keys_path=secret_files.token_keys,
            ca_certificate_path=secret_files.ca_certificate,
            part_count=1,
            shop_items=ITEMS,
            holdout_session_count=0,
            calibration_session_count=5,
            history_directory=Path(directory),
        )
        with (
            override_clock(get_unix_time=lambda: run.clock.now, get_monotonic_time=lambda: run.clock.now),
            mock.patch.multiple(time, time=lambda: run.clock.now, monotonic=lambda: run.clock.now),
            asyncio.Runner(loop_factory=lambda: _VirtualLoop(run)) as runner,
        ):
            try:
                runner.run(run.execute(plan))
            finally:
                gc.unfreeze()
                gc.enable()
    return run
