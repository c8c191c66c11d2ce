"""The HTTPS listener on which a store node's supervisor answers other nodes and the operator's commands."""

import contextlib
import ssl
from collections.abc import AsyncIterator, Iterable
from http import HTTPStatus

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.membership.file_holders import FILES_PATH_PREFIX
from splitrank.runtime.request_timeouts import HEAD_TIMEOUT_SECONDS, limit_body_time
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.tls import create_mutual_tls_context

# Gateway nodes have no client certificate, so the handler of each such path authorizes its requests.
GATEWAY_PATH_PREFIX = "/v1/gateways/"
PEER_TIMEOUT_SECONDS = 2.0
KEEPALIVE_SECONDS = 3600.0  # aiohttp reads the system's clock for it, so it must outlast a simulation.


@web.middleware
async def _require_certificate(request: web.Request, handler: Handler) -> web.StreamResponse:
    if not request.path.startswith(GATEWAY_PATH_PREFIX) and not request.get_extra_info("peercert"):
        raise web.HTTPForbidden(
            text="a store node's certificate is required; a gateway node needs the store nodes' release"
        )
    return await handler(request)


@web.middleware
async def read_body_first(request: web.Request, handler: Handler) -> web.StreamResponse:
    """The handler then verifies the credential after every delay that the client controls."""
    if not request.path.startswith(FILES_PATH_PREFIX):  # A file is streamed, and needs no credential.
        async with limit_body_time():
            await request.read()
    return await handler(request)


@contextlib.asynccontextmanager
async def serve_peers(
    config: NodeConfig, routes: Iterable[web.RouteDef], port: int = 0
) -> AsyncIterator[None]:
    application = web.Application(middlewares=[_require_certificate, read_body_first])
    application.add_routes(routes)
    runner = web.AppRunner(
        application, access_log=None, shutdown_timeout=0.1, keepalive_timeout=HEAD_TIMEOUT_SECONDS
    )
    await runner.setup()
    try:
        context = create_mutual_tls_context(SecretFiles(config.secrets_directory), is_server=True)
        context.verify_mode = ssl.CERT_OPTIONAL  # A certificate that is presented must still be valid.
        await web.TCPSite(
            runner, config.cluster_listen_host, port or config.address.store_report_port, ssl_context=context
        ).start()
        yield
    finally:
        await runner.cleanup()


def _get_url(node: NodeAddress, path: str) -> str:
    return f"https://{node.host}:{node.store_report_port}{path}"


class PeerClient:
    def __init__(self, config: NodeConfig) -> None:
        context = create_mutual_tls_context(SecretFiles(config.secrets_directory), is_server=False)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context, keepalive_timeout=KEEPALIVE_SECONDS),
            timeout=aiohttp.ClientTimeout(PEER_TIMEOUT_SECONDS),
            raise_for_status=True,
        )

    async def send_request(self, node: NodeAddress, path: str, body: bytes | None = None) -> bytes | None:
        """GET `path`, or POST `body` to it. Return the response's body, or None if the request failed."""
        url = _get_url(node, path)
        try:
            async with self._session.request("GET" if body is None else "POST", url, data=body) as response:
                return await response.read()
        except (aiohttp.ClientError, OSError):
            return None

    async def has_route(self, node: NodeAddress, path: str) -> bool | None:
        """Return whether the node's release serves `path`, without calling it, or None if it is silent."""
        try:
            async with self._session.options(_get_url(node, path), raise_for_status=False) as response:
                return response.status != HTTPStatus.NOT_FOUND
        except (aiohttp.ClientError, OSError):
            return None

    async def close(self) -> None:
        await self._session.close()
