"""Entry point of a node's processes: `python -m splitrank.cluster.entry ROLE CONFIG_PATH`.

Each role imports only its own modules, which keeps start-up time and memory low.
"""

import asyncio
import functools
import gc
import logging
import os
import signal
import sys
from pathlib import Path
from typing import TYPE_CHECKING

import uvloop

from splitrank.cluster.children import (
    ROLE_INDEX_VARIABLE,
    ProcessSlot,
    Role,
    get_admin_progress_path,
    get_aggregator_readiness_paths,
    get_heartbeat_progress_path,
    get_metrics_directory,
    get_process_slot,
    get_relay_path,
    get_slow_link_path,
    get_snapshot_path,
    get_unsaved_keys_path,
    list_readiness_paths,
    lower_thread_priority,
    set_batch_policy,
)
from splitrank.cluster.node_clock import adopt_node_correction, follow_node_clock
from splitrank.config.node import NodeConfig, load_node_config
from splitrank.environment import get_environment
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores
from splitrank.membership.placement import get_files_directory
from splitrank.runtime.logs import configure_logging
from splitrank.runtime.progress import get_progress_time, record_loop_progress
from splitrank.runtime.resources import get_worker_count
from splitrank.runtime.signals import run_until_terminated
from splitrank.store.interface import FileAccess
from splitrank.store.relay import subscribe_to_relay
from splitrank.store.shared_reads import FollowedStore, ReadFeed
from splitrank.store.stores import Stores

if TYPE_CHECKING:
    from splitrank.gateway.worker import GatewayWorker

logger = logging.getLogger(__name__)


def _get_forwarder_path(config: NodeConfig) -> Path | None:
    """Return the socket through which workers send uploads. A single worker has nothing to merge."""
    return get_metrics_directory(config) / "uploads.sock" if get_worker_count(config.gateway) > 1 else None


def _yield_to_syncs(config: NodeConfig) -> None:
    """Until a worker serves, its threads load the catalog, which the node's bulk work must not delay."""
    from splitrank.catalog.blobs import BlobStore

    lower_thread_priority(config)
    if config.gateway.niceness:
        BlobStore.pace_downloads()  # The store and the follower outrank this worker.


async def _run_role(
    slot: ProcessSlot, config: NodeConfig, config_path: Path, worker_type: "type[GatewayWorker] | None"
) -> None:
    if slot.role is Role.SUPERVISOR:
        from splitrank.cluster.supervisor import run_node

        return await run_node(config, config_path)
    with follow_node_clock(config):
        return await _run_child(slot, config, worker_type)


async def _run_child(
    slot: ProcessSlot, config: NodeConfig, worker_type: "type[GatewayWorker] | None"
) -> None:
    feed, relay_path = ReadFeed(), get_relay_path(config)
    if slot.role is Role.FOLLOWER:
        from splitrank.cluster.follower import run_follower

        async with await open_stores(config, feed=feed) as stores:
            return await run_follower(config, stores.control, feed, relay_path, _get_forwarder_path(config))
    subscription = asyncio.create_task(subscribe_to_relay(relay_path, feed))
    try:
        return await _run_subscriber(slot, config, feed, worker_type)
    finally:
        subscription.cancel()


async def _run_subscriber(
    slot: ProcessSlot, config: NodeConfig, feed: ReadFeed, worker_type: "type[GatewayWorker] | None"
) -> None:
    role, relay_path = slot.role, get_relay_path(config)
    if role is Role.GATEWAY:
        from splitrank.gateway.readiness import AdminReadiness, AggregatorReadiness, SharedReadiness
        from splitrank.gateway.replica_reads import RelayedReplicas
        from splitrank.gateway.worker import GatewayWorker

        while not relay_path.exists():
            await asyncio.sleep(0.05)
        readiness_paths = list_readiness_paths(config)
        shared_readiness = SharedReadiness(readiness_paths, slot.role_index)
        aggregator_readiness = AggregatorReadiness(*get_aggregator_readiness_paths(config))
        follower_path = get_process_slot(config, Role.FOLLOWER, 0).progress_path
        store = FollowedStore(relayed_store := RelayedReplicas(relay_path), feed)
        has_peers = config.store.backend == "etcd"
        store.file_holders = None if config.is_gateway_node else FileAccess(get_files_directory(config, 0))

        async def fetch_snapshot() -> bytes | None:
            snapshot = await relayed_store.fetch_snapshot()
            adopt_node_correction(config)
            return snapshot

        worker = (worker_type or GatewayWorker)(
            config,
            Stores((store,)),
            forwarder_path=_get_forwarder_path(config),
            get_heartbeat_time=functools.partial(get_progress_time, get_heartbeat_progress_path(config)),
            get_follower_time=functools.partial(get_progress_time, follower_path),
            shared_readiness=shared_readiness if len(readiness_paths) > 1 else None,
            admin_readiness=AdminReadiness(get_admin_progress_path(config)),
            aggregator_readiness=None if config.is_gateway_node else aggregator_readiness,
            unsaved_keys_path=get_unsaved_keys_path(config),
            redirections_path=get_metrics_directory(config) / "redirections",
            snapshot_path=get_snapshot_path(config) if has_peers and not slot.role_index else None,
            fetch_snapshot=fetch_snapshot if has_peers else None,
            replicas=relayed_store,
            yield_to_syncs=functools.partial(_yield_to_syncs, config),
        )
        gc.freeze()  # Imported modules are permanent; excluding them shortens every full collection.
        return await worker.run()
    uses_priorities = lower_thread_priority(config)
    async with await open_stores(config, feed=feed) as stores:
        stores = stores.replace_control(FollowedStore(stores.control, feed))
        if role is Role.AGGREGATOR:
            from splitrank.aggregation.service import run_aggregator
            from splitrank.versions.follower import VersionFollower

            paths = get_aggregator_readiness_paths(config)
            return await run_aggregator(
                config, stores, VersionFollower(stores), paths, get_slow_link_path(config)
            )
        from splitrank.catalog.blobs import BlobStore
        from splitrank.cluster.control import run_control

        if uses_priorities:
            BlobStore.pace_downloads()
        return await run_control(config, stores)


async def run_process(
    slot: ProcessSlot, config: NodeConfig, config_path: Path, worker_type: "type[GatewayWorker] | None" = None
) -> int:
    """Return the exit status. A simulation passes a `worker_type` that opens no socket."""
    is_child = slot.role is not Role.SUPERVISOR  # `run_node`, which commands call too, records its own.
    recorder = asyncio.create_task(record_loop_progress(slot.progress_path)) if is_child else None
    try:
        service = _run_role(slot, config, config_path, worker_type)
        await run_until_terminated(service, watch_parent=not get_environment().is_virtual)
    except Exception as error:
        logger.error("%s", error, exc_info=not isinstance(error, SplitRankError))
        return 1
    finally:
        if recorder:
            recorder.cancel()
    return 0


def main() -> None:
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)  # Until a gateway worker is able to drain.
    role, config_path = Role(sys.argv[1]), Path(sys.argv[2])
    config = load_node_config(config_path)
    configure_logging(node_name=config.name, role=role)
    if role is Role.GATEWAY:
        os.nice(config.gateway.niceness)  # Before any thread starts: on Linux, each has its own value.
        set_batch_policy(config, is_batch=False)
    # Thousands of uploads await their append, and the default threshold of 700 would rescan them repeatedly.
    # A scan of 50,000 objects would delay syncs by 60 ms, in a worker or in a process that outranks it.
    gc.set_threshold(*((1500, 0, 2000) if role is Role.GATEWAY else (5000, 10, 100)))
    # While a thread encodes, the event loop waits this long for the GIL after each system call.
    sys.setswitchinterval(0.0003)
    slot = get_process_slot(config, role, int(os.environ[ROLE_INDEX_VARIABLE]))
    sys.exit(uvloop.run(run_process(slot, config, config_path)))


if __name__ == "__main__":
    main()
