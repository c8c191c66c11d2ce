"""What a store node's supervisor runs itself: its etcd members, its peer listener and topology updates."""

import asyncio
import contextlib
import logging
from typing import NoReturn

import msgspec
from aiohttp import web

from splitrank.access.gateway_nodes import GatewayAuthenticator
from splitrank.cluster.children import get_relay_path
from splitrank.cluster.etcd.process import find_etcd
from splitrank.cluster.etcd.reports import ReportClient, ReportHandler, create_report_routes
from splitrank.cluster.etcd.slow_disks import create_stall_route
from splitrank.cluster.etcd.slow_links import create_round_trip_route
from splitrank.cluster.etcd.supervision import MemberSupervisor
from splitrank.cluster.file_service import create_file_routes, run_file_holder
from splitrank.cluster.joining import create_join_route
from splitrank.cluster.peers import PEER_TIMEOUT_SECONDS, PeerClient, serve_peers
from splitrank.cluster.store_proxy import create_store_proxy_route
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.errors import SplitRankError
from splitrank.files.maintenance import FileHolder
from splitrank.membership.connections import open_group_store
from splitrank.membership.placement import get_supervised_groups
from splitrank.membership.topology import TOPOLOGY_KEY, decode_topology, get_topology, save_topology
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.ticks import GOSSIP_PHASE_SECONDS, sleep_until_tick
from splitrank.store.etcd import EtcdStore
from splitrank.store.etcd_maintenance import MAINTENANCE_INTERVAL_SECONDS, SpaceMaintainer
from splitrank.store.interface import Store, StoreUnavailableError
from splitrank.store.relay import subscribe_to_relay
from splitrank.store.shared_reads import FollowedStore, ReadFeed

_TOPOLOGY_PATH = "/v1/topology"
_POLL_INTERVAL_SECONDS = 0.5
_GOSSIP_INTERVAL_SECONDS = 2.0
_TOPOLOGY_WATCH_SECONDS = 10.0

logger = logging.getLogger(__name__)


def _adopt_topology(config: NodeConfig, encoded: bytes | None, source: str) -> None:
    try:
        if encoded:
            save_topology(config, decode_topology(encoded, source))
    except (SplitRankError, OSError) as error:
        logger.error("cannot adopt a change of the store nodes: %s", error)


async def _follow_stored_topology(config: NodeConfig, store: Store) -> NoReturn:
    encoded = None
    while True:
        await asyncio.sleep(2 * _POLL_INTERVAL_SECONDS)
        with contextlib.suppress(SplitRankError):
            encoded = await store.wait_for_change(TOPOLOGY_KEY, encoded, _TOPOLOGY_WATCH_SECONDS)
            _adopt_topology(config, encoded, "the store")


async def _gossip_topology(config: NodeConfig, client: PeerClient) -> NoReturn:
    """This reaches a node whose files are too old to find the store, and works without a quorum."""

    async def exchange_with(peer: NodeAddress) -> None:
        encoded = await client.send_request(peer, _TOPOLOGY_PATH, msgspec.json.encode(get_topology(config)))
        _adopt_topology(config, encoded, peer.name)

    while True:
        await asyncio.gather(
            *(exchange_with(node) for node in get_topology(config).nodes if node.name != config.name)
        )
        await sleep_until_tick(_GOSSIP_INTERVAL_SECONDS, phase_seconds=GOSSIP_PHASE_SECONDS)


async def _maintain_external_group(config: NodeConfig, store: EtcdStore) -> NoReturn:
    maintainer = SpaceMaintainer(store)
    while True:
        with contextlib.suppress(StoreUnavailableError):
            await maintainer.maintain_space()
        await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS * len(get_topology(config).nodes))


async def run_store_services(config: NodeConfig) -> None:
    """Run until cancelled, with one member for each group in which the topology places this node."""
    if get_supervised_groups(config):
        find_etcd()
    config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    handlers: dict[int, ReportHandler] = {}
    member_tasks: dict[int, asyncio.Task[None]] = {}
    file_holders: dict[int, FileHolder] = {}
    supervisors: dict[int, MemberSupervisor] = {}

    async def exchange_topology(request: web.Request) -> web.Response:
        _adopt_topology(config, await request.read(), str(request.remote))
        return web.Response(body=msgspec.json.encode(get_topology(config)))

    def report_disk_fault() -> None:
        for holder in file_holders.values():  # The groups share the disk.
            holder.reset_verification()

    async def run_member(index: int, supervisor: MemberSupervisor) -> None:
        async with asyncio.TaskGroup() as member_group:
            member_group.create_task(run_file_holder(config, index, store, file_holders))
            await supervisor.run()

    etcd_store, feed = open_group_store(config, 0), ReadFeed()
    store = FollowedStore(etcd_store, feed)
    authenticator = GatewayAuthenticator(store, SecretFiles(config.secrets_directory))
    routes = [
        *create_report_routes(handlers, file_holders),
        *create_file_routes(file_holders),
        create_stall_route(config),
        create_round_trip_route(config),
        create_join_route(config, store, authenticator),
        create_store_proxy_route(store, authenticator),
        web.post(_TOPOLOGY_PATH, exchange_topology),
    ]
    async with (
        contextlib.AsyncExitStack() as stack,
        etcd_store,
        serve_peers(config, routes),
        asyncio.TaskGroup() as tasks,
    ):
        stack.push_async_callback((client := ReportClient(config)).close)
        tasks.create_task(subscribe_to_relay(get_relay_path(config), feed))
        tasks.create_task(authenticator.run())
        tasks.create_task(_follow_stored_topology(config, store))
        tasks.create_task(_gossip_topology(config, client))
        if config.store.external_endpoints:
            tasks.create_task(_maintain_external_group(config, etcd_store))
        if get_supervised_groups(config) and len(get_topology(config).nodes) == 1:
            # The files may predate a growth. Any running peer corrects them within one round of gossip.
            await asyncio.sleep(_GOSSIP_INTERVAL_SECONDS + PEER_TIMEOUT_SECONDS + _POLL_INTERVAL_SECONDS)
        while True:
            group_indexes = set(get_supervised_groups(config))
            for index in group_indexes - member_tasks.keys():
                supervisor = supervisors[index] = MemberSupervisor(config, index, client, report_disk_fault)
                handlers[index], member_tasks[index] = (
                    supervisor.create_report,
                    tasks.create_task(run_member(index, supervisor)),
                )
            for index in member_tasks.keys() - group_indexes:
                member_tasks.pop(index).cancel()
                del handlers[index], supervisors[index]
            try:
                await sleep_until_tick(_POLL_INTERVAL_SECONDS)
            except asyncio.CancelledError:
                await asyncio.gather(*(each.prepare_stop() for each in supervisors.values()))
                raise
