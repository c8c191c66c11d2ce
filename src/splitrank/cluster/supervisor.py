"""The node supervisor: runs this machine's etcd members and keeps its other processes running."""

import asyncio
import fcntl
import logging
import os
import shutil
import time
from pathlib import Path

from prometheus_client.multiprocess import mark_process_dead

from splitrank.cluster.children import Role, get_metrics_directory, start_child
from splitrank.cluster.etcd.supervision import run_etcd_members
from splitrank.cluster.prerequisites import check_prerequisites
from splitrank.config.node import NodeConfig
from splitrank.errors import SplitRankError
from splitrank.runtime.processes import stop_process
from splitrank.runtime.resources import get_available_cores, raise_open_file_limit
from splitrank.runtime.secrets import SecretFiles, load_token_keys

CHILD_STOP_TIMEOUT_SECONDS = 10.0
_MIN_RESTART_DELAY_SECONDS = 0.1
_MAX_RESTART_DELAY_SECONDS = 5.0

logger = logging.getLogger(__name__)


def _create_metrics_directory(metrics_directory: Path) -> None:
    """Every user can write to its parent, and systemd-logind deletes a user's entries there at logout."""
    metrics_directory.mkdir(mode=0o700, exist_ok=True)
    if metrics_directory.lstat().st_uid != os.geteuid():
        raise SplitRankError(f"{metrics_directory} belongs to another user; delete it")


async def _supervise_child(role: Role, config_path: Path, metrics_directory: Path) -> None:
    restart_delay = _MIN_RESTART_DELAY_SECONDS
    while True:
        started_at = time.monotonic()
        _create_metrics_directory(metrics_directory)
        environment = {"PROMETHEUS_MULTIPROC_DIR": str(metrics_directory)}
        process = await start_child(role, config_path, environment=environment)
        try:
            exit_code = await process.wait()
        finally:
            await stop_process(process, CHILD_STOP_TIMEOUT_SECONDS)
        mark_process_dead(process.pid, str(metrics_directory))  # type: ignore[no-untyped-call]
        if time.monotonic() - started_at > 2 * _MAX_RESTART_DELAY_SECONDS:
            restart_delay = _MIN_RESTART_DELAY_SECONDS
        logger.error("%s process exited with code %d; restarting in %.1f s", role, exit_code, restart_delay)
        await asyncio.sleep(restart_delay)
        restart_delay = min(2 * restart_delay, _MAX_RESTART_DELAY_SECONDS)


async def _supervise_children(config: NodeConfig, config_path: Path) -> None:
    worker_count = config.gateway.get_worker_count(len(get_available_cores()), raise_open_file_limit())
    metrics_directory = get_metrics_directory(config)
    shutil.rmtree(metrics_directory, ignore_errors=True)
    _create_metrics_directory(metrics_directory)
    try:
        async with asyncio.TaskGroup() as group:
            for role in [Role.FOLLOWER, Role.CONTROL, Role.AGGREGATOR, *[Role.GATEWAY] * worker_count]:
                group.create_task(_supervise_child(role, config_path, metrics_directory))
    finally:
        shutil.rmtree(metrics_directory, ignore_errors=True)


async def run_node(config: NodeConfig, config_path: Path) -> None:
    """Run until cancelled. etcd stops last, so that draining gateways can finish their uploads."""
    load_token_keys(SecretFiles(config.secrets_directory).token_keys)
    raise_open_file_limit()  # Inherited by etcd and the other children.
    config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (config.data_directory / "lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise SplitRankError(f"a running node uses {config.data_directory}; stop it first") from None
        config.format_error_path.unlink(missing_ok=True)
        check_prerequisites(config)
        logger.info("starting; devices connect to port %d", config.address.gateway_port)
        tasks = [asyncio.create_task(_supervise_children(config, config_path))]
        if config.store.backend == "etcd":
            tasks.append(asyncio.create_task(run_etcd_members(config)))
        try:
            done_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
            done_tasks.pop().result()
        finally:
            for task in tasks:
                task.cancel()
                await asyncio.wait([task])
