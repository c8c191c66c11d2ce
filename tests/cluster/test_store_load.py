"""The store's load grows neither with the number of gateway nodes nor with its own delay."""

import asyncio
import contextlib
import os
from unittest.mock import AsyncMock

import psutil
import pytest

from fixtures.aggregation import InterceptedStore, open_harness
from fixtures.waiting import wait_until
from splitrank.access.gateway_nodes import GatewayAuthenticator
from splitrank.catalog import blobs
from splitrank.catalog.blobs import BlobStore
from splitrank.catalog.head import HEAD_KEY
from splitrank.cluster import chunk_sharing
from splitrank.cluster.chunk_sharing import ChunkSharer
from splitrank.cluster.peers import PEER_TIMEOUT_SECONDS, serve_peers
from splitrank.cluster.store_proxy import MAX_CONCURRENT_CHUNK_READS, create_store_proxy_route
from splitrank.membership.heartbeats import NodeLoad, get_heartbeat_key, send_heartbeat
from splitrank.membership.proxied_store import ProxiedStore
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import StoreUnavailableError

CONTENT = os.urandom(8 << 20)
READ_COUNT = 16  # Of a single reader.


@pytest.fixture
async def harness(tmp_path, monkeypatch):
    monkeypatch.setattr(chunk_sharing, "_CACHE_SECONDS", 600)
    monkeypatch.setattr(blobs, "_MIN_CONCURRENT_BYTES", 0)
    async with open_harness(tmp_path / "cluster", node_count=6) as harness:
        with monkeypatch.context() as context:  # Chunks are what loads the store.
            context.setattr(BlobStore, "min_file_bytes", 2 * len(CONTENT))
            harness.reference = await BlobStore(harness.stores.control, tmp_path / "writer").put_blob(CONTENT)
        yield harness


class SlowStore(InterceptedStore):
    def __init__(self, store, delay_seconds):
        super().__init__(store, self.delay_call)
        self.delay_seconds = delay_seconds
        self.call_count = self.open_count = self.max_open_count = 0

    async def delay_call(self, name, keywords, call):
        self.call_count += 1
        self.open_count += 1
        self.max_open_count = max(self.max_open_count, self.open_count)
        await asyncio.sleep(self.delay_seconds)
        self.open_count -= 1
        return await call()


async def assert_downloads_succeed(harness, readers):
    contents = await asyncio.gather(*(reader.get_blob(harness.reference) for reader in readers))
    assert all(bytes(content) == CONTENT for content in contents)


@pytest.mark.parametrize(("listening_count", "delay_seconds"), [(6, PEER_TIMEOUT_SECONDS), (5, 0), (1, 0)])
async def test_starting_nodes_share_a_download_and_survive_silent_peers(
    harness, tmp_path, listening_count, delay_seconds
):
    for _ in range(2):  # A changed heartbeat counts whatever its age.
        for config in harness.configs:
            load = NodeLoad(1, is_gateway_node=True)
            await send_heartbeat(
                harness.stores.control, config.name, is_ready=False, address=config.address, load=load
            )
        await harness.membership.poll_store()
    store, configs = SlowStore(harness.stores.control, delay_seconds), harness.configs[:listening_count]
    sharers = [ChunkSharer(config, store, harness.membership) for config in configs]
    for sharer in sharers:
        sharer.file_holders = None  # It stands for the relayed store of a gateway node's worker.
        harness.start_task(sharer.serve())
    ports = {config.address.store_report_port for config in configs}
    await wait_until(lambda: ports <= {each.laddr.port for each in psutil.Process().net_connections()})
    await assert_downloads_succeed(
        harness, [BlobStore(sharer, tmp_path / str(index)) for index, sharer in enumerate(sharers)]
    )
    if listening_count == 6:
        assert store.call_count == READ_COUNT


async def open_proxied_store(harness, store):
    files = SecretFiles(harness.config.secrets_directory)
    authenticator = GatewayAuthenticator(harness.stores.control, files)
    files.node_credential.write_bytes(authenticator.issue_credential(harness.config.address))
    for config in harness.configs:
        routes = [create_store_proxy_route(store, authenticator)]
        await harness.exit_stack.enter_async_context(serve_peers(config, routes))
    return await harness.exit_stack.enter_async_context(ProxiedStore(harness.config))


async def test_proxy_queues_slow_chunk_reads_and_its_client_does_not_repeat_them(harness, tmp_path):
    client = await open_proxied_store(harness, store := SlowStore(harness.stores.control, 0.6))
    await assert_downloads_succeed(harness, [BlobStore(client, tmp_path / "reader")])
    assert store.call_count == READ_COUNT and store.max_open_count <= MAX_CONCURRENT_CHUNK_READS


async def test_proxy_serves_a_file_without_a_store_call_for_each_range(harness, tmp_path, monkeypatch):
    monkeypatch.setattr(blobs, "_MIN_CONCURRENT_BYTES", 2 * len(CONTENT))
    harness.reference = await BlobStore(harness.stores.control, tmp_path / "writer").put_blob(CONTENT)
    client = await open_proxied_store(harness, store := SlowStore(harness.stores.control, 0))
    await assert_downloads_succeed(harness, [BlobStore(client, tmp_path / "reader")])
    assert store.call_count == 2  # For the absent chunks, and for the file's entry.


async def test_proxy_merges_waits_heartbeats_and_polls(harness):
    client = await open_proxied_store(harness, store := SlowStore(harness.stores.control, 0))
    key = get_heartbeat_key(harness.config.name)

    async def announce_node():
        await send_heartbeat(client, harness.config.name, is_ready=True, address=harness.config.address)
        return dict(await client.get_range(key, key + "\0", 1))[key]

    waits = [client.wait_for_change(key, None, 60) for _ in range(40)]
    assert all(await asyncio.gather(*waits, *(announce_node() for _ in range(40))))
    assert store.call_count < 40


async def test_proxy_merges_reads_of_the_catalog_head(harness):
    store = AsyncMock(get_value=AsyncMock(return_value=b"head"))
    client = await open_proxied_store(harness, store)
    assert set(await asyncio.gather(*(client.get_value(HEAD_KEY) for _ in range(40)))) == {b"head"}
    assert store.get_value.call_count < 40


async def test_proxy_passes_on_no_call_in_an_outage_until_its_probe_succeeds(harness):
    store = AsyncMock(get_value=AsyncMock(side_effect=StoreUnavailableError("no quorum")))
    client = await open_proxied_store(harness, store)
    for key in ("versions/latest", "catalog/spaces"):
        store.get_value.reset_mock()
        with pytest.raises(StoreUnavailableError, match="no quorum"):
            await client.get_value(key)
    assert {call.args[0] for call in store.get_value.call_args_list} == {"probe"}
    store.get_value = AsyncMock(return_value=b"spaces")

    async def read_spaces():
        with contextlib.suppress(StoreUnavailableError):
            return await client.get_value("catalog/spaces")

    assert await wait_until(read_spaces) == b"spaces"


async def test_processes_of_a_node_wait_for_a_download_that_progresses(harness, tmp_path, monkeypatch):
    store = SlowStore(harness.stores.control, 0.05)
    monkeypatch.setattr(blobs, "_MIN_CONCURRENT_BYTES", 2 * len(CONTENT))
    monkeypatch.setattr(blobs, "get_monotonic_time", lambda: 5 * store.call_count)
    await assert_downloads_succeed(harness, [BlobStore(store, tmp_path / "node") for _ in range(3)])
    assert store.call_count == READ_COUNT
