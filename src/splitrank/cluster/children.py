"""Starting the processes of a node."""

import asyncio
import contextlib
import os
import sys
from collections.abc import Mapping, Sequence
from enum import StrEnum
from pathlib import Path
from typing import IO, NamedTuple

from splitrank.config.node import NodeConfig
from splitrank.environment import get_environment
from splitrank.protocol.digests import compute_digest
from splitrank.runtime.priorities import create_bulk_executor, set_bulk_niceness
from splitrank.runtime.resources import CORE_CAPACITY_VARIABLE, get_core_capacity, get_worker_count

ROLE_INDEX_VARIABLE = "SPLITRANK_ROLE_INDEX"
SINGLE_THREADED_NUMPY = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
# The TLS state of a connection is scattered over the heap, so huge pages save a tenth of a handshake.
_HUGE_PAGE_HEAP = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
# Otherwise glibc raises the first threshold to 32 MiB, and keeps the freed buffers of files and runs.
_MAPPED_BUFFERS = {
    "GLIBC_TUNABLES": "glibc.malloc.mmap_threshold=2097152:glibc.malloc.trim_threshold=8388608"
}
# Otherwise each thread keeps the temporary arrays of its largest plan or merge.
_SINGLE_ARENA = {"GLIBC_TUNABLES": "glibc.malloc.arena_max=1"}


class Role(StrEnum):
    SUPERVISOR = "supervisor"
    GATEWAY = "gateway"
    AGGREGATOR = "aggregator"
    CONTROL = "control"
    FOLLOWER = "follower"  # Reads the store for the other processes, and forwards the workers' uploads.


def get_pinning_prefix(cores: Sequence[int]) -> list[str]:
    """Return the command prefix that confines a process to `cores`; none if `cores` is empty."""
    return ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []


def set_batch_policy(config: NodeConfig, *, is_batch: bool) -> None:
    """Children inherit it. A batch process waits for the end of a worker's time slice when it wakes up.

    Each preemption would evict the worker's code and data from the processor's caches.
    """
    if config.gateway.niceness and sys.platform == "linux" and not get_environment().is_virtual:
        with contextlib.suppress(OSError):  # Some container runtimes have only one policy.
            os.sched_setscheduler(0, os.SCHED_BATCH if is_batch else os.SCHED_OTHER, os.sched_param(0))


def lower_thread_priority(config: NodeConfig) -> bool:
    """Keep the work of `asyncio.to_thread` from stalling gateways. Return whether priorities are in use."""
    if is_enabled := bool(config.gateway.niceness) and sys.platform == "linux":
        set_bulk_niceness(config.gateway.bulk_niceness)
        asyncio.get_running_loop().set_default_executor(create_bulk_executor())
    return is_enabled


def get_metrics_directory(config: NodeConfig) -> Path:
    """Return the directory of the files that the node's processes map to share their metrics.

    It is in memory, because a write to a mapped file on a full disk kills the writer with SIGBUS.
    It also holds the follower's socket, whose path must be short.
    """
    parent = Path("/dev/shm") if sys.platform == "linux" else Path("/tmp")
    return parent / f"splitrank-metrics-{compute_digest(bytes(config.data_directory)).hex()}"


def get_relay_path(config: NodeConfig) -> Path:
    return get_metrics_directory(config) / "store.sock"


def get_snapshot_path(config: NodeConfig) -> Path:
    """The file is that of a worker of the supervisor's current run."""
    return get_metrics_directory(config) / "startup-snapshot"


def get_heartbeat_progress_path(config: NodeConfig) -> Path:
    return get_metrics_directory(config) / "heartbeat.progress"


def get_admin_progress_path(config: NodeConfig) -> Path:
    """The file exists once the admin port has accepted connections."""
    return get_metrics_directory(config) / "admin.progress"


def get_aggregator_readiness_paths(config: NodeConfig) -> tuple[Path, Path]:
    """Return the `loading_path` and `ready_path` of `AggregatorReadiness`."""
    directory = get_metrics_directory(config)
    return directory / "aggregator.loading", directory / "aggregator.ready"


def get_unsaved_keys_path(config: NodeConfig) -> Path:
    """The file exists while a gateway node cannot write its secrets, and has the current token keys."""
    return get_metrics_directory(config) / "unsaved-token-keys.json"


def get_slow_link_path(config: NodeConfig) -> Path:
    """Its progress time is when the supervisor last found this node far from a quorum of the store."""
    return get_metrics_directory(config) / "slow-link"


def list_readiness_paths(config: NodeConfig) -> list[Path]:
    """Return one path for each gateway worker."""
    directory = get_metrics_directory(config)
    return [directory / f"{Role.GATEWAY}-{index}.ready" for index in range(get_worker_count(config.gateway))]


class ProcessSlot(NamedTuple):
    """One process of a node, across its restarts."""

    role: Role
    role_index: int
    progress_path: Path


def get_process_slot(config: NodeConfig, role: Role, index: int) -> ProcessSlot:
    return ProcessSlot(role, index, get_metrics_directory(config) / f"{role}-{index}.progress")


def list_process_slots(config: NodeConfig) -> list[ProcessSlot]:
    counts = {Role.GATEWAY: get_worker_count(config.gateway), Role.AGGREGATOR: not config.is_gateway_node}
    return [get_process_slot(config, role, index) for role in Role for index in range(counts.get(role, 1))]


async def start_child(
    role: Role,
    config_path: Path,
    *,
    environment: Mapping[str, str],
    role_index: int = 0,
    command_prefix: Sequence[str] = (),
    log_file: IO[bytes] | None = None,
) -> asyncio.subprocess.Process:
    """Start a process that exits when its standard input closes, so that it never outlives its parent.

    A supervisor leads a new process group, which its own children join.
    """
    settings = {Role.GATEWAY: _HUGE_PAGE_HEAP, Role.AGGREGATOR: _MAPPED_BUFFERS, Role.CONTROL: _SINGLE_ARENA}
    defaults = settings.get(role, {})
    if role is not Role.SUPERVISOR:  # A node's processes must agree, also after its CPU quota has changed.
        environment = {CORE_CAPACITY_VARIABLE: str(get_core_capacity()), **environment}
    return await asyncio.create_subprocess_exec(
        *command_prefix,
        *(sys.executable, "-P", "-m", "splitrank.cluster.entry", role, config_path),
        stdin=asyncio.subprocess.PIPE,
        stdout=log_file,
        stderr=log_file,
        env={
            **defaults,
            **os.environ,
            **SINGLE_THREADED_NUMPY,
            **environment,
            ROLE_INDEX_VARIABLE: str(role_index),
        },
        start_new_session=role is Role.SUPERVISOR,
    )
