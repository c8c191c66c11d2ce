"""The shop's side of the storefront: static files, and a token and a personal slate for each visitor."""

import contextlib
import secrets
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from aiohttp import web

from splitrank.admin.lookup_api import CatalogLookups
from splitrank.admin.operator import Operator
from splitrank.errors import SplitRankError
from splitrank.protocol.messages import GatewayAddress
from splitrank.protocol.personal_slates import format_personal_slate

STATIC_DIRECTORY = Path(__file__).with_name("static")

_HOST = "127.0.0.1"
_POLICY = "default-src 'self'; connect-src *; img-src data:; frame-ancestors 'none'"


@contextlib.asynccontextmanager
async def serve_storefront(
    operator: Operator,
    gateways: Sequence[GatewayAddress],
    port: int = 0,
    recent_orders: Sequence[str] = (),
    picture_routes: Sequence[web.AbstractRouteDef] = (),
) -> AsyncIterator[str]:
    """Serve the storefront on loopback and yield its URL. The gateways must not use TLS."""
    lookups = CatalogLookups(operator)

    async def get_page(request: web.Request) -> web.FileResponse:
        return web.FileResponse(STATIC_DIRECTORY / "index.html", headers={"Content-Security-Policy": _POLICY})

    async def create_identity(request: web.Request) -> web.Response:
        return web.json_response(
            {
                "token": operator.issue_token(
                    f"storefront-{secrets.token_hex(16)}", recent_orders=recent_orders
                ),
                "gateways": [{"url": each.url} for each in gateways],
            }
        )

    async def create_personal_slate(request: web.Request) -> web.Response:
        """The visitor's orders stand in for views on a web site, which this shop does not record."""
        try:
            catalog = await lookups.get_catalog()
            slate, _ = catalog.create_slate(
                catalog.list_candidates(recent_orders), "", request.query.get("cursor", "")
            )
        except SplitRankError as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        return web.Response(text=format_personal_slate(slate), headers={"Cache-Control": "no-store"})

    application = web.Application()
    application.add_routes([web.get("/", get_page), web.post("/identity", create_identity), *picture_routes])
    application.router.add_get("/personal-slate", create_personal_slate)
    application.router.add_static("/", STATIC_DIRECTORY)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, _HOST, port).start()
        except OSError as error:
            raise SplitRankError(
                f"cannot serve the storefront on port {port}: {error.strerror}; choose another with --port"
            ) from error
        yield f"http://{_HOST}:{runner.addresses[0][1]}/"
    finally:
        await runner.cleanup()
