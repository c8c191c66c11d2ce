"""Dividing a host's cores between servers and simulators, and measuring what the servers use."""

import asyncio
import contextlib
import math
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec
import psutil

from splitrank.environment import get_random, get_unix_time
from splitrank.runtime.resources import get_available_cores
from splitrank.simulation.checker.records import RunSettings
from splitrank.simulation.fleet.plan import (
    compute_arrival_rate,
    compute_mean_session_seconds,
    compute_sync_interval,
)
from splitrank.simulation.harness.lag import LAG_BOUND, get_effective_bounds
from splitrank.simulation.shop.shoppers import VIEWPORT_TILE_COUNT
from splitrank.simulation.workload import Workload, WorkloadError

# Simulator CPU seconds for each operation with warm caches. A process that interleaves thousands of devices
# takes 2 to 3 times as long, which the target loads allow for. See journal/bug-simulator-lag.md.
_SYNC_COST = 0.001
_SESSION_COST = 0.005
_RECONNECTION_COST = 0.002
_VIEWPORT_COST = 0.002
_INSTALL_COST = 0.03  # Twice the mean for a full library, because each delays the whole process.
_TARGET_LOAD = 0.2
_TIMED_TARGET_LOAD = 0.06  # With a bound on the lag, as an action waits behind steps of up to 30 ms.
_MAX_TIMED_LOAD_PER_CORE = 2  # A faster core may halve the costs above.
_MAX_CONNECTIONS_PER_PROCESS = 12_000
_SAMPLE_INTERVAL_SECONDS = 1.0


class CoreAssignment(NamedTuple):
    """An empty list of cores leaves a process unpinned."""

    node_cores: list[list[int]]
    simulator_cores: list[int]
    simulator_core_count: int

    @property
    def server_cores(self) -> list[int]:
        return sorted({core for cores in self.node_cores for core in cores})


def assign_cores(workload: Workload, node_count: int, *, is_pinned: bool) -> CoreAssignment:
    """Give the least busy cores to the servers. On a host with too few, nothing is pinned."""
    cores = get_available_cores()
    cores_per_node = math.ceil(workload.server.cores_per_machine)
    server_core_count = workload.server.machine_count * cores_per_node
    if not is_pinned or len(cores) <= server_core_count or sys.platform != "linux":
        return CoreAssignment([[]] * node_count, [], len(cores))
    loads = psutil.cpu_percent(interval=0.2, percpu=True)
    get_random().shuffle(cores)  # Otherwise, concurrent runs choose the same cores from equally busy ones.
    cores.sort(key=lambda core: (loads[core] if core < len(loads) else 0) // 20)
    node_cores = [
        [cores[(index * cores_per_node + offset) % server_core_count] for offset in range(cores_per_node)]
        for index in range(node_count)
    ]
    return CoreAssignment(node_cores, cores[server_core_count:], len(cores) - server_core_count)


def choose_process_count(workload: Workload, core_count: int) -> int:
    """Return how many simulator processes the workload's peak needs, within `core_count` if possible."""
    population, run = workload.population, workload.run
    mean_session_seconds = compute_mean_session_seconds(workload)
    arrival_factor = scrolling_factor = 1.0
    simultaneous_fraction = 0.0  # Of the devices, which reconnect or upload within about a second.
    for event in workload.timeline:
        if event.kind in ("offline", "flapping", "session_end") and event.target != "late_cohort":
            simultaneous_fraction = max(simultaneous_fraction, event.get_fraction())
        if event.kind in ("session_burst", "upload_burst"):
            arrival_factor = max(arrival_factor, event.get_factor())
        if event.kind == "session_burst":
            share = min((event.duration_s or run.duration_s) / mean_session_seconds, 1)
            scrolling_factor = max(scrolling_factor, 1 + (event.get_factor() - 1) * share)
    scrolling_count = population.scrolling_count * scrolling_factor
    full_count = (
        population.full_client_count
        if population.full_client_count < population.scrolling_count
        else scrolling_count
    )
    viewport_rate = workload.behaviour.tiles_per_sim_s * run.time_scale / VIEWPORT_TILE_COUNT
    flood_rate = workload.misbehaviour.flood_device_count * workload.misbehaviour.flood_requests_per_s
    load = (
        _SYNC_COST * (scrolling_count / compute_sync_interval(workload) + flood_rate)
        + _SESSION_COST * compute_arrival_rate(workload) * arrival_factor
        + _RECONNECTION_COST * scrolling_count * simultaneous_fraction
        + (full_count + 2 * population.privacy_pair_count)
        * (_VIEWPORT_COST * viewport_rate + _INSTALL_COST / compute_sync_interval(workload))
    )
    is_timed = LAG_BOUND in get_effective_bounds(workload)
    if is_timed and load > _MAX_TIMED_LOAD_PER_CORE * core_count:
        raise WorkloadError(
            f"the simulator needs about {math.ceil(load)} cores to keep up, and has {core_count}, so its"
            f" lag would invalidate the bounds on durations; lower run.time_scale={run.time_scale:g} or"
            f" population.scrolling_count={population.scrolling_count}, or pass --processes to run anyway"
        )
    process_count = min(math.ceil(load / (_TIMED_TARGET_LOAD if is_timed else _TARGET_LOAD)), core_count)
    return max(process_count, math.ceil(scrolling_count / _MAX_CONNECTIONS_PER_PROCESS), 1)


class ServerUsage(msgspec.Struct):
    """Over the measured interval. Memory is the nodes' resident memory; batch jobs are listed apart."""

    cpu_seconds_by_role: dict[str, float] = {}
    memory_mib_by_second: list[float] = []
    store_mib_by_second: list[float] = []
    peak_batch_job_memory_mib: float = 0.0


def get_process_role(process: psutil.Process) -> str:
    arguments = process.cmdline()
    return arguments[-2] if "splitrank.cluster.entry" in arguments else process.name()


async def measure_servers(
    settings: RunSettings,
    list_node_processes: Callable[[], Iterable[psutil.Process]],
    get_store_bytes: Callable[[], int],
    batch_process: psutil.Process,
) -> ServerUsage:
    usage = ServerUsage()
    cpu_seconds: defaultdict[str, float] = defaultdict(float)
    previous_cpu_seconds: dict[psutil.Process, float] = {}

    def take_sample() -> None:
        memory_bytes = 0
        for process in (*list_node_processes(), batch_process):
            with contextlib.suppress(psutil.NoSuchProcess):
                is_batch, total_seconds = process is batch_process, sum(process.cpu_times()[:2])
                if usage.memory_mib_by_second:
                    role = "batch_jobs" if is_batch else get_process_role(process)
                    cpu_seconds[role] += total_seconds - previous_cpu_seconds.get(process, 0.0)
                previous_cpu_seconds[process] = total_seconds
                resident_bytes = process.memory_info().rss
                if is_batch:
                    usage.peak_batch_job_memory_mib = max(
                        usage.peak_batch_job_memory_mib, resident_bytes >> 20
                    )
                else:
                    memory_bytes += resident_bytes
        usage.memory_mib_by_second.append(round(memory_bytes / 2**20, 1))
        usage.store_mib_by_second.append(round(get_store_bytes() / 2**20, 1))

    for index in range(
        math.ceil((settings.end_time - settings.start_time) / _SAMPLE_INTERVAL_SECONDS - 1e-3) + 1
    ):
        await asyncio.sleep(
            min(settings.start_time + index * _SAMPLE_INTERVAL_SECONDS, settings.end_time) - get_unix_time()
        )
        await asyncio.to_thread(take_sample)
    usage.cpu_seconds_by_role = {role: round(seconds, 2) for role, seconds in cpu_seconds.items()}
    return usage
