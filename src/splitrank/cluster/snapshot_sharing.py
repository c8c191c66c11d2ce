"""Which snapshot a node's workers may start from while the store is down. See journal/startup-snapshots.md.

Invariants:
- It is that of a worker of a running node, or this disk's if that has the latest revisions on every store
  node's disk. No node offers its disk's snapshot to another.
- It lacks no removal, recall or revocation that this disk or any node that answered has.
- None is used while a node that answered reads the store, or lacks one of this node's token keys. Keys may
  be retired in an outage, while this node is stopped.
"""

import asyncio
import contextlib
import functools
import hashlib
import hmac
import logging
import math
from collections.abc import Awaitable, Callable, Iterator, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec
from aiohttp import hdrs, web
from msgspec.structs import replace

from splitrank.access.gateway_nodes import GatewayAuthenticator
from splitrank.catalog.blob_contents import get_file_key
from splitrank.catalog.blobs import BlobReference, get_cache_directory
from splitrank.cluster.children import get_snapshot_path
from splitrank.cluster.etcd.stored_revisions import list_member_files, merge_revisions, read_stored_revisions
from splitrank.cluster.node_signatures import is_signed_by_node, sign_as_node
from splitrank.cluster.peers import GATEWAY_PATH_PREFIX
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.environment import (
    get_environment,
    get_machine_time,
    get_monotonic_time,
    get_random,
    get_unix_time,
)
from splitrank.errors import SplitRankError
from splitrank.files.client import FileStore
from splitrank.gateway.startup_snapshot import (
    Revisions,
    StartupSnapshot,
    decode_snapshot,
    encode_snapshot,
    get_disk_path,
    read_snapshot,
)
from splitrank.membership.clocks import MajorityClock
from splitrank.membership.placement import get_group_directory, get_group_nodes
from splitrank.membership.proxied_store import get_stream_port, has_stream_port
from splitrank.membership.topology import get_topology
from splitrank.runtime.files import get_file_stamp
from splitrank.runtime.secrets import SecretFiles, compute_token_key_digests, load_token_keys, read_secret
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.follower import DECODING_ERRORS
from splitrank.store.interface import Store
from splitrank.store.shared_reads import ReadFeed

_SNAPSHOT_PATH = GATEWAY_PATH_PREFIX + "snapshot"
_BLOB_PATH = f"{_SNAPSHOT_PATH}/blob"
_DISK_PATH = f"{_SNAPSHOT_PATH}/stored-revisions"
_SIGNATURE_HEADER = "SplitRank-Node-Signature"
_OUTAGE_SECONDS = 1.0  # Without a read for this long, other nodes are asked.
_DISK_DELAY_SECONDS = 4.0  # After a power loss, the store has a leader sooner than its disks are searched.
_MAX_RETRY_SECONDS = 5.0
_CONFIRMED_DISK_AGE_SECONDS = 60.0  # Devices then prefer any gateway that reads the store.
_MAX_GATEWAY_NODE_COUNT = 6
_REQUEST_TIMEOUT = aiohttp.ClientTimeout(sock_connect=1.0, sock_read=2.0, connect=1.5)
_MAX_TIME_AGE_SECONDS = 5.0  # Above `_REQUEST_TIMEOUT`. A paused process would adopt an outdated time.
_BLOCK_BYTES = 1 << 20

logger = logging.getLogger(__name__)


class _Response(msgspec.Struct, frozen=True):
    key_digests: frozenset[bytes]
    topology_revision: int
    content: bytes
    unix_time: float = 0.0  # 0 unless the node knows that of most store nodes.
    machine_time: float = 0.0  # Uncorrected. Release 0.5.0 sends neither.


# Returns the HTTP status, and the response if that is 200.
_SendRequest = Callable[[NodeAddress, str], Awaitable[tuple[int, _Response | None]]]


class _Offer(NamedTuple):
    snapshot: StartupSnapshot
    node: NodeAddress


def _generate_proofs(config: NodeConfig, client_name: str, server_name: str) -> Iterator[str]:
    """Yield one for each token key, the active one first. The shop's backend lacks the receipt key."""
    files = SecretFiles(config.secrets_directory)
    token_keys, message = load_token_keys(files.token_keys), f"snapshot {client_name} {server_name}".encode()
    for key_id in sorted(token_keys.keys, key=lambda each: each != token_keys.active_key_id):
        proof = hmac.digest(token_keys.keys[key_id] + read_secret(files.receipt_key), message, "sha256")
        yield f"Peer {proof.hex()} {client_name}"


def _create_peer_headers(config: NodeConfig, client_name: str, server_name: str) -> dict[str, str]:
    """All nodes have the keys of the proof, so only the signature shows the client's name."""
    proof = next(_generate_proofs(config, client_name, server_name))
    signature = sign_as_node(SecretFiles(config.secrets_directory), proof.encode())
    return {hdrs.AUTHORIZATION: proof, _SIGNATURE_HEADER: signature}


def _list_key_digests(config: NodeConfig) -> frozenset[bytes]:
    token_keys = load_token_keys(SecretFiles(config.secrets_directory).token_keys)
    return frozenset(compute_token_key_digests(token_keys).values())


def _find_blob_file(config: NodeConfig, store: Store, blob: BlobReference) -> Path | None:
    """Return a file that starts with the verified content."""
    paths = [get_cache_directory(config) / f"{blob.digest}.blob"]
    with contextlib.suppress(OSError):
        paths += FileStore(store).list_local_paths(get_file_key(blob.name))
    for path in paths:
        with contextlib.suppress(OSError), path.open("rb") as file:
            digest = hashlib.sha256()
            for offset in range(0, blob.size, _BLOCK_BYTES):
                digest.update(file.read(min(_BLOCK_BYTES, blob.size - offset)))
            if digest.hexdigest().startswith(blob.digest):
                return path
    return None


class SnapshotServer:
    """A store node checks the client's certificate or credential. A gateway node checks a signed proof."""

    def __init__(
        self, config: NodeConfig, store: Store, feed: ReadFeed, authenticator: GatewayAuthenticator | None
    ) -> None:
        self._config = config
        self._store = store
        self._feed = feed
        self._authenticator = authenticator
        self._search: tuple[object, asyncio.Future[Revisions]] | None = None

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.get(_SNAPSHOT_PATH, self._send_snapshot),
            web.get(_BLOB_PATH + "/{name}", self._send_blob),
            web.get(_DISK_PATH, self._send_stored_revisions),
        ]

    async def _admit_request(self, request: web.Request) -> StartupSnapshot | None:
        """Return the snapshot of this node's workers, if they have one."""
        authorization = request.headers.get(hdrs.AUTHORIZATION, "").encode(errors="replace")
        client_name = authorization.split(b" ", 2)[-1].decode()
        try:
            if not self._authenticator:
                proofs = _generate_proofs(self._config, client_name, self._config.name)
                if not any(hmac.compare_digest(authorization, proof.encode()) for proof in proofs):
                    raise SplitRankError("the proof is not of this node's keys")
                files, signature = (
                    SecretFiles(self._config.secrets_directory),
                    request.headers.get(_SIGNATURE_HEADER, ""),
                )
                if not is_signed_by_node(files, client_name, authorization, signature):
                    raise SplitRankError(f"the proof lacks the signature of {client_name!r}")
            elif not request.get_extra_info("peercert"):
                self._authenticator.verify_credential(authorization.removeprefix(b"Node "))
        except SplitRankError as error:
            raise web.HTTPUnauthorized(text=str(error)) from error
        if self._feed.get_live_read():
            raise web.HTTPConflict(text="this node reads the store")
        snapshot = await asyncio.to_thread(read_snapshot, get_snapshot_path(self._config))
        if snapshot and not self._authenticator and all(node.name != client_name for node in snapshot.nodes):
            raise web.HTTPForbidden(text=f"{client_name!r} was not registered before the outage")
        return snapshot

    def _create_response(self, content: bytes) -> web.Response:
        config, correction = self._config, get_environment().correction
        unix_time = get_unix_time() if correction.is_settled or correction.offset_seconds else 0.0
        response = _Response(
            _list_key_digests(config), get_topology(config).revision, content, unix_time, get_machine_time()
        )
        return web.Response(body=msgspec.msgpack.encode(response))

    async def _send_snapshot(self, request: web.Request) -> web.Response:
        """Its `confirmed_at` is relative to the response."""
        if (snapshot := await self._admit_request(request)) is None:
            raise web.HTTPNotFound(text="this node serves no catalog")
        snapshot = replace(snapshot, confirmed_at=snapshot.confirmed_at - get_monotonic_time())
        return self._create_response(encode_snapshot(snapshot))

    async def _send_blob(self, request: web.Request) -> web.StreamResponse:
        snapshot = await self._admit_request(request)
        for blob in snapshot.large_blobs if snapshot else ():
            if blob.name == request.match_info["name"] and (
                path := await asyncio.to_thread(_find_blob_file, self._config, self._store, blob)
            ):
                response = web.StreamResponse()
                with contextlib.suppress(OSError), path.open("rb") as file:  # The client verifies the digest.
                    await response.prepare(request)
                    for offset in range(0, blob.size, _BLOCK_BYTES):
                        await response.write(
                            await asyncio.to_thread(file.read, min(_BLOCK_BYTES, blob.size - offset))
                        )
                return response
        raise web.HTTPNotFound(text="this node has no copy of the blob")

    async def _send_stored_revisions(self, request: web.Request) -> web.Response:
        """One search runs at a time. Its result is sent only if no file has changed since its start."""
        await self._admit_request(request)
        directory = get_group_directory(self._config, 0)

        def get_stamps() -> object:
            return [(path, get_file_stamp(path)) for path in list_member_files(directory)]

        if self._search is None or (self._search[1].done() and self._search[0] != get_stamps()):
            self._search = (
                get_stamps(),
                asyncio.ensure_future(asyncio.to_thread(read_stored_revisions, directory)),
            )
        stamps, search = self._search
        with contextlib.suppress(OSError, SplitRankError, *DECODING_ERRORS):
            revisions = await asyncio.shield(search)
            if stamps == get_stamps():
                return self._create_response(msgspec.msgpack.encode(revisions))
        raise web.HTTPServiceUnavailable(
            text="this node's member has no readable files, or they are changing"
        )


class SnapshotFetcher:
    def __init__(self, config: NodeConfig, store: Store, feed: ReadFeed, clock: MajorityClock) -> None:
        self._clock = clock
        self._config = config
        self._store = store
        self._feed = feed
        self._first_attempt_time = math.inf  # Since the last read of the store.

    async def fetch_snapshot(self) -> bytes | None:
        """Make one attempt, unless a read of the store comes first. Its large blobs are then in the cache."""
        waited_seconds = get_monotonic_time() - self._first_attempt_time
        timeout = _OUTAGE_SECONDS if waited_seconds < 0 else min(waited_seconds / 10, _MAX_RETRY_SECONDS)
        if await self._feed.wait_for_read(timeout) or not has_stream_port(self._config):
            self._first_attempt_time = math.inf
            return None
        self._first_attempt_time = min(self._first_attempt_time, get_monotonic_time())
        context = create_mutual_tls_context(SecretFiles(self._config.secrets_directory), is_server=False)
        connector = aiohttp.TCPConnector(ssl=context)
        async with aiohttp.ClientSession(connector=connector, timeout=_REQUEST_TIMEOUT) as session:
            offer = await self._select_offer(functools.partial(self._send_request, session))
            if offer is None or not all(
                [await self._fetch_blob(session, offer.node, each) for each in offer.snapshot.large_blobs]
            ):
                return None
        logger.warning("starting without the store, from the snapshot of %s", offer.node.name)
        return encode_snapshot(offer.snapshot)

    async def _select_offer(self, send_request: _SendRequest) -> _Offer | None:
        config, start_time = self._config, get_monotonic_time()
        own = await asyncio.to_thread(read_snapshot, get_snapshot_path(config))
        saved = await asyncio.to_thread(read_snapshot, get_disk_path(config))
        known_snapshots = [each for each in (own, saved) if each]
        nodes = self._select_nodes(known_snapshots[0].nodes if known_snapshots else ())
        responses = await asyncio.gather(*(send_request(node, _SNAPSHOT_PATH) for node in nodes))
        offers = [_Offer(own, config.address)] if own else []
        for node, (status, response) in zip(nodes, responses, strict=True):
            is_revoked = status == HTTPStatus.UNAUTHORIZED and self._is_store_node(node)
            if status == HTTPStatus.CONFLICT or is_revoked or self._has_retired_key(response):
                return None
            if response and (snapshot := decode_snapshot(response.content)):
                offers.append(
                    _Offer(replace(snapshot, confirmed_at=start_time + snapshot.confirmed_at), node)
                )
        known_snapshots += (offer.snapshot for offer in offers)

        def is_complete(snapshot: StartupSnapshot) -> bool:
            return all(snapshot.revisions.has_withdrawals_of(each.revisions) for each in known_snapshots)

        if offers := [offer for offer in offers if is_complete(offer.snapshot)]:
            return max(offers, key=lambda offer: (offer.snapshot.revisions, offer.snapshot.confirmed_at))
        is_due = start_time > self._first_attempt_time + _DISK_DELAY_SECONDS - _OUTAGE_SECONDS
        if (
            is_due
            and saved
            and is_complete(saved)
            and await self._is_confirmed(send_request, saved.revisions)
        ):
            return _Offer(
                replace(saved, confirmed_at=start_time - _CONFIRMED_DISK_AGE_SECONDS), config.address
            )
        return None

    def _has_retired_key(self, response: _Response | None) -> bool:
        return response is not None and not _list_key_digests(self._config) <= response.key_digests

    def _is_store_node(self, node: NodeAddress) -> bool:
        return any(each.name == node.name for each in get_topology(self._config).nodes)

    def _select_nodes(self, registered_nodes: Sequence[NodeAddress]) -> list[NodeAddress]:
        """Each attempt asks every store node, and another sample of the gateway nodes."""
        nodes = [
            node
            for node in registered_nodes
            if not self._is_store_node(node) and node.name != self._config.name
        ]
        sample = get_random().sample(nodes, min(len(nodes), _MAX_GATEWAY_NODE_COUNT))
        return [node for node in get_topology(self._config).nodes if node.name != self._config.name] + sample

    async def _is_confirmed(self, send_request: _SendRequest, revisions: Revisions) -> bool:
        """Each commit is on a majority of the disks, and a minority may be old. So all must answer."""
        stored_revisions, nodes = Revisions(), get_group_nodes(self._config, 0)
        start_time = get_monotonic_time()
        answers = await asyncio.gather(*(send_request(node, _DISK_PATH) for node in nodes))
        if get_monotonic_time() - start_time > _MAX_TIME_AGE_SECONDS:
            return False
        machine_times = [each.machine_time for _, each in answers if each and each.machine_time]
        self._clock.record_store_times(machine_times, len(nodes))
        for _, response in answers:
            if response is None or self._has_retired_key(response):
                return False
            if (
                response.topology_revision != get_topology(self._config).revision
            ):  # The members may be others.
                return False
            node_revisions = msgspec.msgpack.decode(response.content, type=Revisions)
            stored_revisions = merge_revisions(stored_revisions, node_revisions)
        return stored_revisions == replace(revisions, withdrawal=0)

    def _open_request(
        self, session: aiohttp.ClientSession, node: NodeAddress, path: str
    ) -> contextlib.AbstractAsyncContextManager[aiohttp.ClientResponse]:
        """A gateway node never gets another's credential."""
        config, port, headers = self._config, get_stream_port(node), dict[str, str]()
        if not self._is_store_node(node):
            port, headers = node.store_report_port, _create_peer_headers(config, config.name, node.name)
        elif config.is_gateway_node:
            credential = read_secret(SecretFiles(config.secrets_directory).node_credential)
            headers = {hdrs.AUTHORIZATION: f"Node {credential.decode()}"}
        return session.get(f"https://{node.host}:{port}{path}", headers=headers)

    async def _send_request(
        self, session: aiohttp.ClientSession, node: NodeAddress, path: str
    ) -> tuple[int, _Response | None]:
        start_time = get_monotonic_time()
        try:
            async with self._open_request(session, node, path) as response:
                head_time, body = get_monotonic_time(), await response.read()
                decoded = msgspec.msgpack.decode(body, type=_Response) if response.ok else None
                if decoded and decoded.unix_time and head_time - start_time <= _MAX_TIME_AGE_SECONDS:
                    self._clock.record_peer_time(decoded.unix_time + get_monotonic_time() - head_time)
                return response.status, decoded
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return HTTPStatus.SERVICE_UNAVAILABLE, None

    async def _fetch_blob(
        self, session: aiohttp.ClientSession, node: NodeAddress, blob: BlobReference
    ) -> bool:
        find_file = functools.partial(_find_blob_file, self._config, self._store, blob)
        if await asyncio.to_thread(find_file):
            return True
        path = get_cache_directory(self._config) / f"{blob.digest}.fetched"
        with contextlib.suppress(aiohttp.ClientError, OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            async with self._open_request(session, node, f"{_BLOB_PATH}/{blob.name}") as response:
                response.raise_for_status()
                with path.open("wb") as file:
                    async for block in response.content.iter_any():
                        await asyncio.to_thread(file.write, block)
            path.replace(path.with_suffix(".blob"))
        return await asyncio.to_thread(find_file) is not None
