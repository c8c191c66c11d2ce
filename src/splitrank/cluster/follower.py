"""A node's follower process: it reads the store for the others, and forwards the workers' uploads."""

import asyncio
from pathlib import Path

from splitrank.access.gateway_nodes import GatewayAuthenticator
from splitrank.access.records import REVISIONS_KEY
from splitrank.aggregation.version_records import LATEST_KEY
from splitrank.catalog.announcements import ANNOUNCEMENT_KEY, PROGRESS_PREFIX
from splitrank.catalog.blob_contents import CHUNK_PREFIX, ChunkReader
from splitrank.catalog.head import HEAD_KEY, MAINTENANCE_LEASE_KEY
from splitrank.cluster.chunk_sharing import ChunkSharer
from splitrank.cluster.node_clock import publish_node_correction, save_majority_times, save_node_correction
from splitrank.cluster.peers import serve_peers
from splitrank.cluster.snapshot_sharing import SnapshotFetcher, SnapshotServer
from splitrank.cluster.store_proxy import create_store_proxy_route, create_stream_route
from splitrank.config.node import NodeConfig
from splitrank.feed_settings.records import SETTINGS_KEY, TOKEN_ARMS_PREFIX
from splitrank.files.entries import CHANGE_KEY
from splitrank.gateway.replica_reads import ReplicaReader, ReplicaRelay
from splitrank.membership.heartbeats import MEMBERSHIP_PREFIX, MembershipFollower
from splitrank.membership.proxied_store import get_stream_port, has_stream_port
from splitrank.membership.store_stream import StreamClient
from splitrank.membership.ticket_seeds import TICKET_SEEDS_KEY
from splitrank.membership.topology import TOPOLOGY_KEY
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.fencing import RESTORING_KEY
from splitrank.store.interface import Store
from splitrank.store.relay import RelayedStore
from splitrank.store.shared_reads import FollowedStore, ReadFeed

_WORKER_KEYS = (HEAD_KEY, LATEST_KEY, SETTINGS_KEY, REVISIONS_KEY, TICKET_SEEDS_KEY, ANNOUNCEMENT_KEY)
_STORE_NODE_KEYS = (RESTORING_KEY, MAINTENANCE_LEASE_KEY, TOPOLOGY_KEY, CHANGE_KEY)


async def _serve_other_nodes(config: NodeConfig, store: Store, feed: ReadFeed) -> None:
    """A store node does this here, so that many gateway nodes cannot delay etcd's supervisor."""
    authenticator, gateway_feed = (
        GatewayAuthenticator(store, SecretFiles(config.secrets_directory)),
        ReadFeed(),
    )
    routes = [
        create_store_proxy_route(store, authenticator),
        create_stream_route(gateway_feed, authenticator),
        *SnapshotServer(config, store, feed, authenticator).create_routes(),
    ]
    async with serve_peers(config, routes, get_stream_port(config.address)):
        await asyncio.gather(authenticator.run(), gateway_feed.copy_reads(feed, _WORKER_KEYS))


async def run_follower(
    config: NodeConfig, store: Store, feed: ReadFeed, relay_path: Path, forwarder_path: Path | None
) -> None:
    membership = MembershipFollower(config, FollowedStore(RelayedStore(relay_path), feed))
    get_range, services = ChunkReader(store).get_range, []
    if forwarder_path:
        from splitrank.aggregation.forwarding import run_forwarder

        services.append(run_forwarder(config, membership, forwarder_path))
    if config.is_gateway_node:
        sharer = ChunkSharer(config, store, membership)
        services.append(sharer.serve(SnapshotServer(config, store, feed, None).create_routes()))
        if has_stream_port(config):
            services.append(StreamClient(config, feed).run())
        get_range = sharer.get_range
    if services or config.store.backend == "etcd":
        services += [membership.run(), publish_node_correction(config, membership)]
        services.append(save_majority_times(config, membership.clock))
    if not config.is_gateway_node:
        keys = _WORKER_KEYS + _STORE_NODE_KEYS
        services.append(feed.poll_store(store, keys, [MEMBERSHIP_PREFIX], config.time_scale))
        if has_stream_port(config):
            services.append(_serve_other_nodes(config, FollowedStore(store, feed), feed))
    fetcher = SnapshotFetcher(config, store, feed, membership.clock)

    async def fetch_snapshot() -> bytes | None:
        snapshot = await fetcher.fetch_snapshot()
        save_node_correction(config, membership.clock)  # The worker adopts it before it serves `snapshot`.
        return snapshot

    writable_prefixes = TOKEN_ARMS_PREFIX, PROGRESS_PREFIX
    relay = ReplicaRelay(store, get_range, writable_prefixes, feed, fetch_snapshot, (CHUNK_PREFIX,))
    relay.add_reader(ReplicaReader(config, store))
    await asyncio.gather(relay.serve(relay_path), *services)
