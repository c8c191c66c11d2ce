"""One seed's run: a random workload, concurrent operators, and the verdict."""

import asyncio
import contextlib
import functools
import logging
import math
import time
import traceback
from collections import Counter
from pathlib import Path
from typing import TextIO

import msgspec

from splitrank.admin.operator import open_operator
from splitrank.config.node import NodeConfig
from splitrank.environment.virtual.process import VirtualProcess
from splitrank.environment.virtual.runner import get_current_process, run_in_virtual_time
from splitrank.errors import SplitRankError
from splitrank.protocol.token_format import get_device_id, parse_token
from splitrank.simulation.harness.local import LocalOptions, LocalSimulation, open_simulation
from splitrank.simulation.harness.phases import fetch_lineage
from splitrank.simulation.sampling import create_random
from splitrank.simulation.scenarios.commands import (
    DEVICE_NAMES,
    ITEM_COMMANDS,
    OTHER_COMMANDS,
    Command,
    Commands,
)
from splitrank.simulation.scenarios.file_faults import FileFaults, file_every_blob, shorten_scrub_cycle
from splitrank.simulation.scenarios.file_invariants import FileChecker
from splitrank.simulation.scenarios.invariants import Invariants
from splitrank.simulation.scenarios.ledger import Ledger, get_true_time
from splitrank.simulation.scenarios.overrides import is_override_justified
from splitrank.simulation.scenarios.partitions import check_partition
from splitrank.simulation.scenarios.upload_files import UploadRepeater, draw_file_bytes, draw_index_limits
from splitrank.simulation.scenarios.workloads import draw_workload
from splitrank.simulation.server_faults.procedures import ignore_progress
from splitrank.simulation.virtual.machines import VirtualFaults, start_operator_process
from splitrank.store.stores import Stores

_TIMEOUT_SECONDS = 900.0
_COMMAND_TIMEOUT_SECONDS = 300.0  # From the repair of the last fault.
_COMMAND_GAP_SECONDS = (0.01, 0.1, 0.5, 3.0)
_FILE_FAULT_GAP_SECONDS = (0, 1, 5)  # With 0, there is none.
_GATEWAY_ROUND_TRIP_SECONDS = (0.0, 0.15)
_SETTLING_SECONDS = 4.0
_PARTITION_FRACTION = 0.1  # Of the seeds. The check starts up to six gateway nodes.
_LOSS_MARGIN_SECONDS = 8.0  # For the lag of a surviving disk, and that of the harness's observations.
# For each fault in which the operator accepts data loss, the keys that must survive it. Nodes keep the access
# records with their secrets, and a restore without those suspends every credential.
_KEPT_PREFIXES: dict[str, tuple[str, ...]] = {
    "cluster_loss": ("credential", "revoked", "erased", "accepted"),
    **dict.fromkeys(("secrets_loss", "majority_loss", "declared_loss_with_old_disks"), ("accepted",)),
}

logger = logging.getLogger(__name__)


class SeedResult(msgspec.Struct, kw_only=True):
    seed: int
    violations: list[str]
    trace_digest: str = ""
    virtual_seconds: float = 0.0
    cpu_seconds: float = 0.0
    counts: dict[str, int] = {}  # Of faults, successful commands and checks.


class _LogChecker(logging.Handler):
    """The nodes log a traceback only for an error that they did not expect."""

    def __init__(self, ledger: Ledger, log_file: TextIO | None) -> None:
        super().__init__()
        self._ledger, self._log_file = ledger, log_file

    def emit(self, record: logging.LogRecord) -> None:
        process = get_current_process()
        if self._log_file:
            print(f"{process.scheduler.now:9.4f} {process.name}: {self.format(record)}", file=self._log_file)
        if record.exc_info:
            self._ledger.expect("no unexpected exception", False, f"{process.name}: {self.format(record)}")


class _Scenario:
    _simulation: LocalSimulation

    def __init__(self, seed: int) -> None:
        self._rng = create_random("scenario", seed)
        self._file_rng = create_random("files", seed)
        self._partition_rng = create_random("partition", seed)
        self.upload_rng = create_random("uploads", seed)
        self._workload = draw_workload(self._rng, seed)
        self.ledger = Ledger(self._may_be_lost)
        self.counts: Counter[str] = Counter()

    def _has_other_epoch(self) -> bool:
        return any(
            each.kind in (*_KEPT_PREFIXES, "store_override") for each in self._simulation.faults.records
        )

    def _may_be_lost(self, key: str, acknowledgment_time: float) -> bool:
        for record in self._simulation.faults.records:
            # An override starts an epoch. It loses no write, because a majority of the disks is intact.
            is_new_epoch = record.kind == "store_override" and key == "version"
            # A later epoch may hide that the one of a resume expired no upload.
            is_new_epoch |= record.kind == "declared_loss" and key == "version" and self._has_other_epoch()
            if is_new_epoch or not key.startswith(_KEPT_PREFIXES.get(record.kind, "")):
                start_time, end_time = record.start_time, record.end_time or math.inf
                if start_time - _LOSS_MARGIN_SECONDS < acknowledgment_time < end_time + _LOSS_MARGIN_SECONDS:
                    return True
        return False

    async def _run_operators(self, commands: Commands) -> list[VirtualProcess]:
        """Each command is a process on a store node. None waits for another."""
        rng, faults, processes = self._rng, self._simulation.faults, []
        candidates = [*OTHER_COMMANDS, *ITEM_COMMANDS * (2 if commands.changed_items else 0)]
        selected = rng.sample(candidates, rng.choice((3, 6, 12)))

        async def run_command(command: Command, config: NodeConfig) -> None:
            logger.info("%s starts", command.__name__)
            try:
                async with open_operator(config) as operator:
                    await command(commands, operator)
            except Exception as error:
                logger.error(
                    "%s failed: %s", command.__name__, error, exc_info=not isinstance(error, SplitRankError)
                )
            else:
                logger.info("%s succeeded", command.__name__)
                self.counts[f"command {command.__name__}"] += 1

        end_time = get_true_time() + self._workload.run.duration_s
        while get_true_time() < end_time:
            # Most commands start while the previous one is running.
            await asyncio.sleep(rng.expovariate(1 / rng.choice(_COMMAND_GAP_SECONDS)))
            if nodes := [node for node in faults.cluster.store_nodes if node.is_running]:
                node = rng.choice(nodes)
                command = functools.partial(run_command, rng.choice(selected), node.config)
                processes.append(start_operator_process(node, command))
        return processes

    async def _inject_file_faults(self, stores: Stores, checker: FileChecker) -> None:
        faults = self._simulation.faults
        file_faults = FileFaults(faults, stores, checker, self._file_rng, self.counts)
        if any(event.kind == "majority_loss" for event in self._workload.timeline):
            file_faults.spared_names = [faults.cluster.config.name]
        if mean_gap_seconds := self._file_rng.choice(_FILE_FAULT_GAP_SECONDS):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._workload.run.duration_s):
                    await file_faults.inject_faults(mean_gap_seconds)

    async def _check_cluster(self, directory: Path) -> None:
        simulation, ledger = self._simulation, self.ledger
        faults, cluster = simulation.faults, simulation.faults.cluster
        commands = Commands(ledger, self._workload, directory, self._rng)
        async with open_operator(cluster.config) as operator, asyncio.TaskGroup() as tasks:
            invariants = Invariants(cluster, operator, commands, ledger)
            watcher = tasks.create_task(invariants.watch_cluster())
            file_checker = FileChecker(faults, operator.stores, ledger)
            file_watcher = tasks.create_task(file_checker.watch_files())
            tasks.create_task(self._inject_file_faults(operator.stores, file_checker))
            repeater = UploadRepeater(cluster, operator.stores, ledger, self.upload_rng, self.counts)
            may_lose_uploads = any(
                each.kind == "declared_loss_with_old_disks" for each in self._workload.timeline
            )
            repetitions = tasks.create_task(repeater.run(repeats_uploads=not may_lose_uploads))
            operators = tasks.create_task(self._run_operators(commands))
            report = await simulation.run(ignore_progress)
            for name, check in report.checks.items():
                self.counts[f"check {name}"] += check.checked_count
                ledger.violations += (f"{name}: {example}" for example in check.examples)
            for event in report.details["events"]:
                is_skipped = event.start_s is None or "before the drain" in event.error
                ledger.expect(
                    "procedures succeed", is_skipped or not event.error, f"{event.kind}: {event.error}"
                )
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_COMMAND_TIMEOUT_SECONDS):
                    for process in await operators:
                        await process.wait_for_exit()
            for process in await operators:
                ledger.expect(
                    "commands terminate", process.exit_code is not None, f"{process.name} still runs"
                )
            await faults.procedures.wait_for_store()
            await cluster.wait_until_ready()
            await asyncio.sleep(_SETTLING_SECONDS)
            watcher.cancel()
            repetitions.cancel()
            await repeater.check_uploads()
            await commands.check_values(operator)
            for node in cluster.nodes:
                await invariants.probe_node(node.config, 0.0)
            await invariants.check_erasures()
            file_checker.check_erasures(
                {name: get_device_id(parse_token(operator.issue_token(name))) for name in DEVICE_NAMES}
            )
            await file_checker.check_healed()
            file_watcher.cancel()
            kinds = {record.kind for record in faults.records}
            manifests = await fetch_lineage(simulation.plan)
            await invariants.check_lineage(manifests, allows_resume="declared_loss" in kinds)
            if "declared_loss" in kinds and not self._has_other_epoch():
                await invariants.check_resumes(report.details["lost_in_restore_upload_count"])
            for path, start_time in list(commands.backup_times.items())[-1:]:
                await invariants.check_backup(path, start_time)
            if self._partition_rng.random() < _PARTITION_FRACTION:
                assert isinstance(faults, VirtualFaults)
                await check_partition(faults, operator, ledger, self._partition_rng)
        self.counts.update(f"fault {record.kind}" for record in faults.records)
        overrides = [record for record in faults.records if record.kind == "store_override"]
        ledger.expect(
            "intact disks need no override",
            all(is_override_justified(override, faults.records) for override in overrides),
            "the store asked for `store recover`",
        )

    async def run(self, result: SeedResult, log_file: TextIO | None) -> None:
        process, rng = get_current_process(), self._rng
        process.network.mean_delay_seconds = rng.choice((0.0002, 0.002, 0.02))
        process.network.duplicate_fraction = rng.choice((0, 0.1))
        settings = {
            "aggregation": {
                "shard_count": rng.choice((1, 1, 2)),
                "segment_file_bytes": draw_file_bytes(self.upload_rng),
            },
            "gateway": {"worker_count": 1 + (rng.random() < 0.1), "retry_port_enabled": result.seed % 2 == 1},
            "store": {"log_group_count": int(rng.random() < 0.2)},
        }
        options = LocalOptions(
            process_count=1, holdout_session_count=0, calibration_session_count=1, server_settings=settings
        )
        root_logger, handler = logging.getLogger(), _LogChecker(self.ledger, log_file)
        root_logger.addHandler(handler)
        try:
            async with (
                asyncio.timeout(_TIMEOUT_SECONDS),
                open_simulation(self._workload, options, ignore_progress) as self._simulation,
            ):
                logger.info("the settings are %s", settings)
                faults = self._simulation.faults
                assert isinstance(faults, VirtualFaults)
                faults.gateway_round_trip_seconds = _GATEWAY_ROUND_TRIP_SECONDS[result.seed % 2]
                await self._check_cluster(self._simulation.faults.cluster.nodes[0].config_path.parents[1])
        except Exception:
            self.ledger.expect("the cluster recovers", False, traceback.format_exc())
        finally:
            root_logger.removeHandler(handler)
        result.trace_digest, result.virtual_seconds = (
            process.scheduler.get_trace_digest(),
            process.scheduler.now,
        )
        result.counts = {
            **self.counts,
            **{f"check {name}": count for name, count in self.ledger.check_counts.items()},
        }


def run_seed(seed: int, log_file: TextIO | None = None) -> SeedResult:
    scenario, start_cpu_seconds = _Scenario(seed), time.process_time()
    result = SeedResult(seed=seed, violations=scenario.ledger.violations)
    with (
        draw_index_limits(scenario.upload_rng),
        shorten_scrub_cycle(),
        file_every_blob() if seed % 4 else contextlib.nullcontext(),
    ):
        run_in_virtual_time(scenario.run(result, log_file), seed)
    result.cpu_seconds = time.process_time() - start_cpu_seconds
    return result
