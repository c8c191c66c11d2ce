"""Gateway nodes that start together share one download of the catalog. See journal/scaling.md.

Rendezvous hashing gives each range of chunks to one starting node, which reads it from the store for all.
Chunks are immutable and verified by their reader, so nodes need not agree on who is starting.
A request is authorized by naming its blob, whose digest a node learns only from the store.
"""

import asyncio
import re
from collections.abc import Awaitable, Iterable

import aiohttp
import msgspec
from aiohttp import web

from splitrank.catalog.blob_contents import CHUNK_PREFIX, get_chunk_range
from splitrank.cluster.peers import GATEWAY_PATH_PREFIX, PEER_TIMEOUT_SECONDS, serve_peers
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.errors import SplitRankError
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.membership.proxied_store import CHUNK_QUEUE_SECONDS
from splitrank.protocol.digests import compute_digest
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.interface import Store

_CHUNKS_PATH = GATEWAY_PATH_PREFIX + "catalog-chunks"
_CHUNK_KEY_PATTERN = re.compile(CHUNK_PREFIX + r"([0-9a-f]{32}-[0-9a-f]+)/[0-9a-f]{8}0000")
_MAX_CHUNK_COUNT = 2
_CACHE_SECONDS = 20.0
# A peer that waits for a busy store has not failed: reading in its place would make the store busier.
_PEER_TIMEOUT = aiohttp.ClientTimeout(2 * CHUNK_QUEUE_SECONDS, sock_connect=PEER_TIMEOUT_SECONDS)
_MAX_FAILED_PEER_COUNT = 3  # With this many, a firewall probably separates the gateway nodes.

_Range = tuple[str, str, int]
_Entries = list[tuple[str, bytes]]


class ChunkSharer:
    def __init__(self, config: NodeConfig, store: Store, membership: MembershipFollower) -> None:
        self._config = config
        self._store = store
        self._membership = membership
        self._reads: dict[_Range, asyncio.Task[_Entries]] = {}
        self._peers: dict[str, NodeAddress] = {}  # One that has become ready stays, as it has its chunks.
        self._failed_names: set[str] = set()
        context = create_mutual_tls_context(SecretFiles(config.secrets_directory), is_server=False)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context), timeout=_PEER_TIMEOUT
        )

    async def serve(self, other_routes: Iterable[web.RouteDef] = ()) -> None:
        routes = [web.post(_CHUNKS_PATH, self._answer_peer), *other_routes]
        async with self._session, serve_peers(self._config, routes):
            await asyncio.Future()

    async def get_range(self, start_key: str, end_key: str, limit: int) -> _Entries:
        """Replaces `Store.get_range`."""
        key_range, entries = (start_key, end_key, limit), []
        if start_key.startswith(CHUNK_PREFIX) and (owner := self._find_owner(start_key)):
            is_owner = owner.name == self._config.name
            entries = await (self._read_once(key_range) if is_owner else self._ask_peer(owner, key_range))
        return entries or await self._store.get_range(*key_range)

    def _find_owner(self, key: str) -> NodeAddress | None:
        starting_nodes = {node.name: node for node in self._membership.list_starting_gateway_nodes()}
        if self._membership.is_ready(self._config.name) or len(self._failed_names) >= _MAX_FAILED_PEER_COUNT:
            self._peers.clear()
            return None
        self._peers |= starting_nodes | {self._config.name: self._config.address}
        names = self._peers.keys() - self._failed_names
        owner_name = min(names, key=lambda name: compute_digest((key + name).encode()))
        return self._peers[owner_name] if len(names) > 1 else None

    def _read_once(self, key_range: _Range) -> Awaitable[_Entries]:
        if key_range not in self._reads:
            self._reads[key_range] = asyncio.create_task(self._read_store(key_range))
            asyncio.get_running_loop().call_later(_CACHE_SECONDS, self._reads.pop, key_range)
        return asyncio.shield(self._reads[key_range])

    async def _read_store(self, key_range: _Range) -> _Entries:
        try:
            return await self._store.get_range(*key_range)
        except SplitRankError:
            return []  # Each reader then asks the store itself.

    async def _ask_peer(self, peer: NodeAddress, key_range: _Range) -> _Entries:
        url = f"https://{peer.host}:{peer.store_report_port}{_CHUNKS_PATH}"
        try:
            async with self._session.post(url, json=key_range, raise_for_status=True) as response:
                return msgspec.msgpack.decode(await response.read(), type=_Entries)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            self._failed_names.add(peer.name)
            return []

    async def _answer_peer(self, request: web.Request) -> web.Response:
        try:
            start_key, end_key, limit = key_range = msgspec.json.decode(await request.read(), type=_Range)
        except msgspec.DecodeError as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        match = _CHUNK_KEY_PATTERN.fullmatch(start_key)
        if not match or end_key != get_chunk_range(match[1])[1] or not 0 < limit <= _MAX_CHUNK_COUNT:
            raise web.HTTPForbidden(text=f"the range must hold at most {_MAX_CHUNK_COUNT} chunks of one blob")
        return web.Response(body=msgspec.msgpack.encode(await self._read_once(key_range)))
