"""Starting each timeline event at its time and trigger, and recording what happened."""

import asyncio
import functools
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import get_args

import msgspec

from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.simulation.checker.records import Disturbance, Release, RunSettings
from splitrank.simulation.fleet.part import FleetPart
from splitrank.simulation.fleet.plan import compute_churn_rates
from splitrank.simulation.harness.operations import Operations
from splitrank.simulation.harness.workers import Worker, WorkerError, open_task_group
from splitrank.simulation.sampling import create_random, draw_rounded
from splitrank.simulation.server_faults.injector import ServerFaults
from splitrank.simulation.workload import (
    OperatorEventKind,
    ServerFaultKind,
    Target,
    TimelineEvent,
    Workload,
)
from splitrank.store.fencing import FencedError
from splitrank.store.interface import StoreUnavailableError

logger = logging.getLogger(__name__)

_CHANGE_INTERVAL_SECONDS = 1.0
_MAX_RECOVERY_SECONDS = 60.0
_MAX_CHURN_INTERVAL_SIM_SECONDS = 30.0  # So that every sync finds a change, at any time scale.
_RELEASE_METHODS: dict[str, Callable[[Operations], Awaitable[int]]] = {
    "release_compatible": Operations.publish,
    "release_incompatible": Operations.release_incompatible,
    "release_defective": Operations.release_defective,
    "rollback": Operations.roll_back,
}


class EventRecord(msgspec.Struct, omit_defaults=True):
    """Offsets are seconds from the start of the measured interval."""

    index: int
    kind: str
    start_s: float | None = None
    end_s: float | None = None
    version: int = 0
    error: str = ""  # Why the event was not exercised.


_Handler = Callable[[TimelineEvent, EventRecord], Awaitable[None]]


class TimelineLog(msgspec.Struct):
    events: list[EventRecord] = []
    releases: list[Release] = []
    removed_item_count: int = 0
    churn_change_count: int = 0

    def list_disturbances(self, workload: Workload, settings: RunSettings) -> list[Disturbance]:
        disturbances = []
        for record in self.events:
            event = workload.timeline[record.index]
            is_overload = event.kind in ("session_burst", "upload_burst") and event.get_factor() > 1
            is_fault = event.is_outage or event.kind in get_args(ServerFaultKind)
            if record.start_s is not None and not record.error and (is_overload or is_fault):
                # A fault that only the drain ends is permanent as far as the measured interval can tell.
                is_permanent = record.end_s is None or (
                    is_fault and event.duration_s is None and event.kind != "rolling_restart"
                )
                end_time = None if is_permanent else settings.start_time + (record.end_s or 0)
                disturbances.append(Disturbance(settings.start_time + record.start_s, end_time, is_overload))
        return disturbances


class Timeline:
    """Runs the events for which it has the means: `parts`, `operations` and `faults` may each be absent."""

    def __init__(
        self,
        workload: Workload,
        settings: RunSettings,
        parts: Sequence[Worker[FleetPart]] = (),
        operations: Worker[Operations] | None = None,
        faults: ServerFaults | None = None,
    ) -> None:
        self.log = TimelineLog()
        self._workload, self._settings = workload, settings
        self._parts, self._operations, self._faults = parts, operations, faults

    async def run(self) -> None:
        """Return at the start of the drain, once the requests in progress have ended."""
        async with open_task_group() as self._tasks:
            if self._operations is not None:
                self._tasks.create_task(self._run_churn(self._operations))
            for index, event in enumerate(self._workload.timeline):
                if apply_event := self._get_handler(event):
                    self.log.events.append(record := EventRecord(index, event.kind))
                    self._tasks.create_task(self._run_event(event, record, apply_event))
            await asyncio.sleep(self._settings.end_time - get_unix_time())
            if self._faults is not None:
                await self._faults.repair_all()

    def _get_handler(self, event: TimelineEvent) -> _Handler | None:
        if event.is_device_event:
            return self._apply_to_devices if self._parts else None
        if event.kind in get_args(OperatorEventKind):
            return functools.partial(self._apply_as_operator, self._operations) if self._operations else None
        return functools.partial(self._apply_fault, self._faults) if self._faults else None

    def _get_offset(self) -> float:
        return round(get_unix_time() - self._settings.start_time, 3)

    async def _run_event(
        self,
        event: TimelineEvent,
        record: EventRecord,
        apply_event: _Handler,
    ) -> None:
        duration_seconds = self._workload.run.duration_s
        try:
            if event.at_s >= duration_seconds:
                raise SplitRankError(f"at_s is not within duration_s={duration_seconds:g}")
            await asyncio.sleep(event.at_s - self._get_offset())
            try:
                if event.trigger is not None:
                    await asyncio.wait_for(
                        self._wait_for_trigger(event), duration_seconds - self._get_offset()
                    )
            except TimeoutError:
                raise SplitRankError(f"the trigger {event.trigger} did not occur") from None
            record.start_s = self._get_offset()
            await apply_event(event, record)
            record.end_s = self._get_offset()
        except WorkerError:
            raise
        except SplitRankError as error:
            record.error = str(error)
            logger.info("%s failed: %s", event.kind, error)

    async def _publish_through_faults(self, operations: Worker[Operations]) -> None:
        """A publication may time out only while an injected fault lasts, or within a minute of its repair."""
        while True:
            try:
                await operations.call(Operations.publish)
                return
            except (StoreUnavailableError, FencedError):
                records = self._faults.records if self._faults else []
                if all(record.get_recovery_seconds() > _MAX_RECOVERY_SECONDS for record in records):
                    raise

    async def _wait_for_trigger(self, event: TimelineEvent) -> None:
        if event.trigger == "between_model_and_slate" and event.is_outage:
            return  # Each device waits for its own download.
        if event.trigger == "after_ack" and self._parts:
            waits = [
                asyncio.create_task(part.call(FleetPart.wait_for_acknowledgment)) for part in self._parts
            ]
            try:
                await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
            finally:
                for wait in waits:
                    wait.cancel()
        elif event.trigger == "after_ack" or self._operations is None:
            raise SplitRankError(
                f"the trigger {event.trigger} needs the servers and the fleet in one command"
            )
        elif event.trigger == "during_publication":
            # The next periodic publication is not announced, so the event races a requested one.
            start_time = get_monotonic_time()
            await self._operations.call(Operations.publish)
            publication_seconds = get_monotonic_time() - start_time
            self._tasks.create_task(self._publish_through_faults(self._operations))
            rng = create_random(self._workload.run.seed, "trigger", event.at_s)
            await asyncio.sleep(rng.uniform(0, 0.8) * publication_seconds)
        else:
            await self._operations.call(Operations.wait_for_publication)

    async def _apply_to_devices(self, event: TimelineEvent, record: EventRecord) -> None:
        await asyncio.gather(*(part.call(FleetPart.run_event, record.index) for part in self._parts))

    async def _apply_fault(self, faults: ServerFaults, event: TimelineEvent, record: EventRecord) -> None:
        if event.kind == "machine_loss" and len(faults.machines) == 1:
            raise SplitRankError("the cluster has one node")  # No server would be left to check.
        await faults.inject(event)

    async def _apply_as_operator(
        self, operations: Worker[Operations], event: TimelineEvent, record: EventRecord
    ) -> None:
        request_time = get_unix_time()
        if event.kind in _RELEASE_METHODS:
            record.version = await operations.call(_RELEASE_METHODS[event.kind])
            self.log.releases.append(Release(request_time, record.version))
            return
        item_count = math.ceil(event.get_fraction() * self._workload.catalog.item_count)
        spread_seconds = min(event.duration_s or 0, self._settings.end_time - request_time)
        step_count = max(1, min(item_count, int(spread_seconds / _CHANGE_INTERVAL_SECONDS)))
        changed_count = 0
        for step in range(step_count):
            await asyncio.sleep(request_time + step * spread_seconds / step_count - get_unix_time())
            counts = {event.kind.removeprefix("item_"): len(range(step, item_count, step_count))}
            changed_count += await self._change_catalog(operations, counts, event.target)
        if not changed_count:
            raise SplitRankError("it changed no item")

    async def _run_churn(self, operations: Worker[Operations]) -> None:
        rates, rng = compute_churn_rates(self._workload), create_random(self._workload.run.seed, "churn")
        interval_seconds = min(
            _CHANGE_INTERVAL_SECONDS, _MAX_CHURN_INTERVAL_SIM_SECONDS / self._settings.time_scale
        )
        applied_until = self._settings.start_time
        while any(rates.values()) and applied_until + interval_seconds < self._settings.end_time:
            await asyncio.sleep(applied_until + interval_seconds - get_unix_time())
            previous_time, applied_until = applied_until, min(get_unix_time(), self._settings.end_time)
            counts = {
                kind: draw_rounded(rng, rate * (applied_until - previous_time))
                for kind, rate in rates.items()
            }
            if any(counts.values()):
                self.log.churn_change_count += await self._change_catalog(operations, counts)

    async def _change_catalog(
        self, operations: Worker[Operations], counts: dict[str, int], target: Target = "random"
    ) -> int:
        """Return the number of changed items."""
        notice = await operations.call(Operations.change_catalog, counts, target)
        self.log.removed_item_count += len(notice.removed_indexes)
        await asyncio.gather(*(part.call(FleetPart.apply_catalog_notice, notice) for part in self._parts))
        return len(notice.offers)
