"""The admin listener: metrics, status, the read-only dashboard, and the endpoints of the shop's backend."""

import asyncio
import hmac
import ssl
from importlib import resources

import msgspec
from aiohttp import BasicAuth, hdrs, web
from aiohttp.typedefs import Handler, Middleware
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest

from splitrank.admin.catalog_api import create_catalog_routes
from splitrank.admin.json_bodies import MAX_BODY_BYTES, create_json_response, read_body
from splitrank.admin.operator import Operator
from splitrank.catalog.item import CatalogBusyError
from splitrank.errors import SplitRankError
from splitrank.runtime.secrets import SecretFiles, read_secret
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.quota import StoreFullError

_DASHBOARD_FILES = {
    "/": ("index.html", "text/html"),
    "/dashboard.js": ("dashboard.js", "text/javascript"),
    "/dashboard.css": ("dashboard.css", "text/css"),
}
_DASHBOARD_HEADERS = {"Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'"}

_STATUS_BY_ERROR = {CatalogBusyError: 429, StoreUnavailableError: 503, StoreFullError: 507}


class TokenBody(msgspec.Struct, forbid_unknown_fields=True):
    device: str
    region: str = ""
    recent_orders: list[str] = []


def _get_presented_credential(request: web.Request) -> str:
    """A browser attaches Basic credentials to cross-site requests too, so they authorize only GET."""
    authorization = request.headers.get(hdrs.AUTHORIZATION, "")
    if authorization.startswith("Bearer "):
        return authorization.removeprefix("Bearer ")
    try:
        return BasicAuth.decode(authorization).password if request.method == hdrs.METH_GET else ""
    except ValueError:
        return ""


def _create_middleware(credential: bytes) -> Middleware:
    @web.middleware
    async def authorize_and_report_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not hmac.compare_digest(_get_presented_credential(request).encode(errors="replace"), credential):
            response = create_json_response({"error": "send the admin credential as a Bearer token"}, 401)
            response.headers[hdrs.WWW_AUTHENTICATE] = 'Basic realm="SplitRank"'
            return response
        try:
            return await handler(request)
        except SplitRankError as error:
            status = next((code for kind, code in _STATUS_BY_ERROR.items() if isinstance(error, kind)), 400)
            response = create_json_response({"error": str(error)}, status)
            if status in (429, 503):
                response.headers[hdrs.RETRY_AFTER] = "1"
            return response

    return authorize_and_report_errors


def _create_application(
    operator: Operator, registry: CollectorRegistry, credential: bytes
) -> web.Application:
    routes = web.RouteTableDef()

    async def get_dashboard_file(request: web.Request) -> web.Response:
        name, content_type = _DASHBOARD_FILES[request.path]
        text = (resources.files("splitrank.admin") / "dashboard" / name).read_text("utf-8")
        return web.Response(text=text, content_type=content_type, headers=_DASHBOARD_HEADERS)

    for path in _DASHBOARD_FILES:
        routes.get(path)(get_dashboard_file)

    @routes.get("/metrics")
    async def get_metrics(_: web.Request) -> web.Response:
        return web.Response(body=generate_latest(registry), headers={hdrs.CONTENT_TYPE: CONTENT_TYPE_LATEST})

    @routes.get("/v1/status")
    async def get_status(_: web.Request) -> web.Response:
        return create_json_response(await operator.get_status())

    @routes.post("/v1/tokens")
    async def issue_token(request: web.Request) -> web.Response:
        body = await read_body(request, TokenBody)
        token = operator.issue_token(body.device, region=body.region, recent_orders=body.recent_orders)
        return create_json_response({"token": token})

    application = web.Application(
        middlewares=[_create_middleware(credential)], client_max_size=MAX_BODY_BYTES
    )
    application.add_routes([*routes, *create_catalog_routes(operator)])
    return application


async def run_admin_listener(operator: Operator, registry: CollectorRegistry) -> None:
    """Serve until cancelled: plain HTTP on loopback, and TLS with the node's certificate elsewhere."""
    config = operator.config
    secret_files = SecretFiles(config.secrets_directory)
    credential = read_secret(secret_files.admin_credential).strip()
    if not credential:
        raise SplitRankError(f"{secret_files.admin_credential} is empty; write a long random string to it")
    tls_context = None
    if config.is_admin_tls_enabled:
        tls_context = create_mutual_tls_context(secret_files, is_server=True)
        tls_context.verify_mode = ssl.CERT_NONE  # Callers authenticate with the credential.
    runner = web.AppRunner(
        _create_application(operator, registry, credential), access_log=None, shutdown_timeout=2.0
    )
    await runner.setup()
    try:
        await web.TCPSite(
            runner, config.admin_listen_host, config.address.admin_port, ssl_context=tls_context, backlog=4096
        ).start()
        await asyncio.Future()
    finally:
        await runner.cleanup()
