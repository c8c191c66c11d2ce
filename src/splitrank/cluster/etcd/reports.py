"""How supervisors and the operator's commands ask a node about its members: HTTP with mutual TLS."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping

import aiohttp
import msgspec
from aiohttp import web

from splitrank.cluster.etcd.decision_table import MemberReport
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.membership.placement import get_group_nodes
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.tls import create_mutual_tls_context

_REPORT_TIMEOUT_SECONDS = 2.0
_REPORT_PATH = "/v1/store-groups/{}"

ReportHandler = Callable[[bool], Awaitable[MemberReport]]  # The argument is `accept_data_loss`.


@contextlib.asynccontextmanager
async def serve_reports(config: NodeConfig, handlers: Mapping[int, ReportHandler]) -> AsyncIterator[None]:
    """GET returns a group's report. POST does too, and also carries the operator's override."""

    async def handle_request(request: web.Request) -> web.Response:
        handler = handlers_by_path.get(request.path)
        if handler is None:
            raise web.HTTPNotFound
        return web.Response(body=msgspec.json.encode(await handler(request.method == "POST")))

    handlers_by_path = {_REPORT_PATH.format(index): handler for index, handler in handlers.items()}
    application = web.Application()
    application.add_routes(
        route(_REPORT_PATH.format("{index}"), handle_request) for route in (web.get, web.post)
    )
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        context = create_mutual_tls_context(SecretFiles(config.secrets_directory), is_server=True)
        await web.TCPSite(
            runner, config.listen_host, config.address.store_report_port, ssl_context=context
        ).start()
        yield
    finally:
        await runner.cleanup()


class ReportClient:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        context = create_mutual_tls_context(SecretFiles(config.secrets_directory), is_server=False)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context),
            timeout=aiohttp.ClientTimeout(_REPORT_TIMEOUT_SECONDS),
        )

    async def fetch_reports(
        self, group_index: int, *, accept_data_loss: bool = False
    ) -> dict[str, MemberReport | None]:
        """Return the report of each node of the group, or None where there is no answer."""

        async def fetch_report(node: NodeAddress) -> MemberReport | None:
            url = f"https://{node.host}:{node.store_report_port}{_REPORT_PATH.format(group_index)}"
            try:
                async with self._session.request("POST" if accept_data_loss else "GET", url) as response:
                    return msgspec.json.decode(await response.read(), type=MemberReport)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError):
                return None

        nodes = get_group_nodes(self._config, group_index)
        reports = await asyncio.gather(*map(fetch_report, nodes))
        return {node.name: report for node, report in zip(nodes, reports, strict=True)}

    async def close(self) -> None:
        await self._session.close()
