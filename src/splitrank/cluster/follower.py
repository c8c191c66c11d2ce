"""A node's follower process: it reads the store for the others, and forwards the workers' uploads."""

import asyncio
from pathlib import Path

from splitrank.access.records import REVISIONS_KEY
from splitrank.aggregation.version_records import LATEST_KEY
from splitrank.catalog.announcements import ANNOUNCEMENT_KEY, PROGRESS_PREFIX
from splitrank.catalog.blob_contents import ChunkReader
from splitrank.catalog.head import HEAD_KEY
from splitrank.catalog.maintenance import MAINTENANCE_LEASE_KEY
from splitrank.cluster.chunk_sharing import ChunkSharer
from splitrank.cluster.store_proxy import serve_gateway_nodes
from splitrank.config.node import NodeConfig
from splitrank.feed_settings.records import SETTINGS_KEY, TOKEN_ARMS_PREFIX
from splitrank.files.entries import CHANGE_KEY
from splitrank.membership.heartbeats import MEMBERSHIP_PREFIX, MembershipFollower
from splitrank.membership.store_stream import StreamClient
from splitrank.membership.ticket_seeds import TICKET_SEEDS_KEY
from splitrank.membership.topology import TOPOLOGY_KEY
from splitrank.store.fencing import RESTORING_KEY
from splitrank.store.interface import Store
from splitrank.store.relay import RelayedStore, StoreRelay
from splitrank.store.shared_reads import FollowedStore, ReadFeed

_WORKER_KEYS = (HEAD_KEY, LATEST_KEY, SETTINGS_KEY, REVISIONS_KEY, TICKET_SEEDS_KEY, ANNOUNCEMENT_KEY)
_STORE_NODE_KEYS = (RESTORING_KEY, MAINTENANCE_LEASE_KEY, TOPOLOGY_KEY, CHANGE_KEY)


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
        services += sharer.serve(), StreamClient(config, feed).run()
        get_range = sharer.get_range
    if services:
        services.append(membership.run())
    if not config.is_gateway_node:
        keys = _WORKER_KEYS + _STORE_NODE_KEYS
        services.append(feed.poll_store(store, keys, [MEMBERSHIP_PREFIX], config.time_scale))
        if config.store.backend == "etcd":
            gateway_feed = ReadFeed()
            services.append(gateway_feed.copy_reads(feed, _WORKER_KEYS))
            services.append(serve_gateway_nodes(config, FollowedStore(store, feed), gateway_feed))
    relay = StoreRelay(store, get_range, (TOKEN_ARMS_PREFIX, PROGRESS_PREFIX), feed)
    await asyncio.gather(relay.serve(relay_path), *services)
