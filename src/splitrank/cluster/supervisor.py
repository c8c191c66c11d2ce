"""The node supervisor: runs this machine's etcd members and keeps its other processes running."""

import asyncio
import contextlib
import logging
import os
import shutil
import signal
from pathlib import Path

from prometheus_client.multiprocess import mark_process_dead

from splitrank.cluster.certificates import has_invalid_certificate, renew_certificates
from splitrank.cluster.children import (
    ProcessSlot,
    Role,
    get_metrics_directory,
    get_process_slot,
    list_process_slots,
    lower_thread_priority,
    set_batch_policy,
    start_child,
)
from splitrank.cluster.joining import follow_store_nodes
from splitrank.cluster.node_clock import follow_node_clock
from splitrank.cluster.prerequisites import check_prerequisites, lock_data_directory
from splitrank.cluster.receipt_key_use import mark_key_in_use, recall_last_key
from splitrank.cluster.sole_database import check_sqlite_database
from splitrank.cluster.store_node import run_store_services
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.membership.fixed_settings import check_fixed_settings
from splitrank.membership.topology import get_topology
from splitrank.runtime.events import wait_for_event
from splitrank.runtime.processes import stop_process
from splitrank.runtime.progress import get_progress_time, record_loop_progress, wait_for_stall
from splitrank.runtime.resources import raise_open_file_limit
from splitrank.runtime.secrets import SecretFiles, load_token_keys
from splitrank.runtime.ticks import get_tick_delay, sleep_until_tick

CHILD_STOP_TIMEOUT_SECONDS = 10.0
_MIN_RESTART_DELAY_SECONDS = 0.1
_MAX_RESTART_DELAY_SECONDS = 5.0
_POLL_INTERVAL_SECONDS = 1.0
_RENEWAL_INTERVAL_SECONDS = 3600.0
_DRAIN_SYNC_INTERVAL_COUNT = 1.5
_DRAIN_NOTICE_SECONDS = 5.0  # Until no other gateway lists this one.

logger = logging.getLogger(__name__)

_Processes = dict[ProcessSlot, asyncio.subprocess.Process]  # The latest of each slot.


def _create_metrics_directory(metrics_directory: Path) -> None:
    """Every user can write to its parent, and systemd-logind deletes a user's entries there at logout."""
    metrics_directory.mkdir(mode=0o700, exist_ok=True)
    if metrics_directory.lstat().st_uid != os.geteuid():
        raise SplitRankError(f"{metrics_directory} belongs to another user; delete it")


async def _notify_of_drain(role: Role, process: asyncio.subprocess.Process, draining: asyncio.Event) -> None:
    """The signal is repeated, because a worker ignores it while it starts."""
    await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    while role is Role.GATEWAY and await draining.wait():
        with contextlib.suppress(ProcessLookupError):
            process.send_signal(signal.SIGUSR1)
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)


async def _kill_when_stalled(slot: ProcessSlot, process: asyncio.subprocess.Process) -> None:
    await wait_for_stall(process.pid, lambda: get_progress_time(slot.progress_path))
    logger.error("killing the %s process, which makes no progress", slot.role)
    with contextlib.suppress(ProcessLookupError):
        process.kill()


def _terminate_children(processes: _Processes) -> None:
    for process in processes.values():
        with contextlib.suppress(ProcessLookupError):
            process.terminate()


async def _supervise_child(
    slot: ProcessSlot, config_path: Path, draining: asyncio.Event, processes: _Processes
) -> None:
    role, metrics_directory = slot.role, slot.progress_path.parent
    restart_delay = _MIN_RESTART_DELAY_SECONDS
    while True:
        started_at = get_monotonic_time()
        _create_metrics_directory(metrics_directory)
        environment = {"PROMETHEUS_MULTIPROC_DIR": str(metrics_directory)}
        process = await start_child(role, config_path, environment=environment, role_index=slot.role_index)
        processes[slot] = process
        notifier = asyncio.create_task(_notify_of_drain(role, process, draining))
        watchdog = asyncio.create_task(_kill_when_stalled(slot, process))
        try:
            exit_code = await process.wait()
        finally:
            notifier.cancel()
            watchdog.cancel()
            await stop_process(process, CHILD_STOP_TIMEOUT_SECONDS)
        mark_process_dead(process.pid, str(metrics_directory))  # type: ignore[no-untyped-call]
        if get_monotonic_time() - started_at > 2 * _MAX_RESTART_DELAY_SECONDS:
            restart_delay = _MIN_RESTART_DELAY_SECONDS
        logger.error("%s process exited with code %d; restarting in %.1f s", role, exit_code, restart_delay)
        await asyncio.sleep(restart_delay)
        restart_delay = min(2 * restart_delay, _MAX_RESTART_DELAY_SECONDS)


async def _supervise_children(
    config: NodeConfig, config_path: Path, draining: asyncio.Event, processes: _Processes
) -> None:
    metrics_directory = get_metrics_directory(config)
    shutil.rmtree(metrics_directory, ignore_errors=True)
    _create_metrics_directory(metrics_directory)
    follower = asyncio.create_task(
        _supervise_child(get_process_slot(config, Role.FOLLOWER, 0), config_path, draining, processes)
    )
    try:
        async with asyncio.TaskGroup() as group:
            for slot in list_process_slots(config):
                if slot.role not in (Role.SUPERVISOR, Role.FOLLOWER):
                    group.create_task(_supervise_child(slot, config_path, draining, processes))
            await asyncio.shield(follower)
    finally:
        follower.cancel()  # Last, because the workers finish their uploads through it.
        await asyncio.wait([follower])
        shutil.rmtree(metrics_directory, ignore_errors=True)


def _renew_certificates(config: NodeConfig) -> bool:
    """Return whether any was issued."""
    files, has_issued = SecretFiles(config.secrets_directory), False
    try:
        for path in renew_certificates(files, config.address) if files.authority.exists() else ():
            logger.info("issued %s", path)
            has_issued = True
    except (SplitRankError, OSError, ValueError, TypeError) as error:
        logger.error("cannot renew the certificates in %s: %s", files.directory, error)
    return has_issued


async def _keep_certificates_valid(config: NodeConfig, has_issued: bool) -> None:
    """A deleted node.crt or node.key is replaced at once, because etcd reads them for each connection.

    So is one that is invalid now, if this process has issued any: a wrong clock may have dated it.
    """
    files = SecretFiles(config.secrets_directory)
    renewed_at = get_monotonic_time()
    while True:
        await sleep_until_tick(_POLL_INTERVAL_SECONDS)
        is_due = get_monotonic_time() - renewed_at >= _RENEWAL_INTERVAL_SECONDS
        is_due |= has_issued and has_invalid_certificate(files)
        if is_due or not (files.node_certificate.exists() and files.node_key.exists()):
            has_issued |= _renew_certificates(config)
            renewed_at = get_monotonic_time()


def _has_departed(config: NodeConfig) -> bool:
    return not config.is_gateway_node and all(node.name != config.name for node in get_topology(config).nodes)


async def _drain_when_stopped(config: NodeConfig, draining: asyncio.Event) -> None:
    """Wait for SIGTERM or this node's removal, and then for its devices to move, or for another SIGTERM."""
    terminated = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminated.set)
    while not (
        _has_departed(config) or await wait_for_event(terminated, get_tick_delay(_POLL_INTERVAL_SECONDS))
    ):
        pass
    terminated.clear()
    drain_seconds = config.drain_seconds
    if drain_seconds is None and (config.is_gateway_node or _has_departed(config)):
        sync_interval_seconds = config.gateway.sync_interval_seconds / config.time_scale
        drain_seconds = _DRAIN_NOTICE_SECONDS + _DRAIN_SYNC_INTERVAL_COUNT * sync_interval_seconds
    if drain_seconds:
        logger.info("draining for %.0f s", drain_seconds)
        draining.set()
        await wait_for_event(terminated, drain_seconds)


async def run_node(config: NodeConfig, config_path: Path) -> None:
    """Run until cancelled, terminated or removed. etcd stops last, so that uploads can finish."""
    if _has_departed(config):
        raise SplitRankError(
            f"{config.name} was removed from the cluster; disable its service and erase its files"
        )
    load_token_keys(SecretFiles(config.secrets_directory).token_keys)
    raise_open_file_limit()  # Inherited by etcd and the other children.
    set_batch_policy(config, is_batch=True)
    lower_thread_priority(config)
    with lock_data_directory(config), follow_node_clock(config):
        config.format_error_path.unlink(missing_ok=True)
        is_etcd_node = config.store.backend == "etcd" and not config.is_gateway_node
        if is_etcd_node:
            check_fixed_settings(config)
        check_prerequisites(config)
        await recall_last_key(config)
        mark_key_in_use(config)
        logger.info("starting; devices connect to port %d", config.address.gateway_port)
        has_issued = _renew_certificates(config)
        draining = asyncio.Event()
        processes: _Processes = {}
        services = [
            _supervise_children(config, config_path, draining, processes),
            _drain_when_stopped(config, draining),
        ]
        services.append(
            follow_store_nodes(config, lambda: _terminate_children(processes))
            if config.is_gateway_node
            else _keep_certificates_valid(config, has_issued)
        )
        if is_etcd_node:
            services.append(run_store_services(config))
        elif not config.is_gateway_node:
            services.append(check_sqlite_database(config))
        services.append(record_loop_progress(get_process_slot(config, Role.SUPERVISOR, 0).progress_path))
        tasks = list(map(asyncio.create_task, services))
        try:
            done_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            done_tasks.pop().result()
        finally:
            for task in tasks:
                task.cancel()
                while not task.done():
                    # After SIGTERM, another signal would end etcd before the node has announced its stop.
                    with contextlib.suppress(asyncio.CancelledError):
                        await asyncio.wait([task])
