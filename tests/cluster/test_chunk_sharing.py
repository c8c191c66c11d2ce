"""Gateway nodes that start together read each chunk of the catalog from the store once."""

import asyncio
import os

import psutil
import pytest

from fixtures.aggregation import InterceptedStore, open_harness
from fixtures.waiting import wait_until
from splitrank.catalog.blobs import BlobStore
from splitrank.cluster import chunk_sharing
from splitrank.cluster.chunk_sharing import ChunkSharer
from splitrank.membership.heartbeats import NodeLoad, send_heartbeat


@pytest.mark.parametrize("listening_count", [6, 5, 1])
async def test_starting_nodes_share_a_download_and_survive_silent_peers(
    tmp_path, monkeypatch, listening_count
):
    monkeypatch.setattr(chunk_sharing, "_PEER_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(chunk_sharing, "_CACHE_SECONDS", 600)
    monkeypatch.setattr("splitrank.catalog.blobs._MIN_CONCURRENT_BYTES", 0)
    async with open_harness(tmp_path / "cluster", node_count=6) as harness:
        store, content, call_names = harness.stores.control, os.urandom(8 << 20), []
        reference = await BlobStore(store, tmp_path / "writer").put_blob(content)
        for _ in range(2):  # A changed heartbeat counts whatever its age.
            for config in harness.configs:
                load = NodeLoad(1, is_gateway_node=True)
                await send_heartbeat(store, config.name, is_ready=False, address=config.address, load=load)
            await harness.membership.poll_store()
        counting_store = InterceptedStore(store, lambda name, _, call: call_names.append(name) or call())
        configs = harness.configs[:listening_count]
        sharers = [ChunkSharer(config, counting_store, harness.membership) for config in configs]
        for sharer in sharers:
            harness.start_task(sharer.serve())
        ports = {config.address.store_report_port for config in configs}
        await wait_until(lambda: ports <= {each.laddr.port for each in psutil.Process().net_connections()})
        readers = [BlobStore(sharer, tmp_path / str(index)) for index, sharer in enumerate(sharers)]
        blobs = await asyncio.gather(*(reader.get_blob(reference) for reader in readers))
        assert all(bytes(blob) == content for blob in blobs)
        if listening_count == 6:
            assert len(call_names) == 16  # As many as a single reader makes.
