"""The admin listener: authorization, errors, and the routes for monitoring."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable
from importlib import resources
from typing import Any, Literal

from aiohttp import BasicAuth, hdrs, web
from aiohttp.http_exceptions import LineTooLong
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest

from splitrank.access.change_log import current_actor, current_scope
from splitrank.access.credentials import CredentialVerifier, UnknownCredentialError
from splitrank.admin.access_api import create_credential_routes, create_device_routes
from splitrank.admin.catalog_api import create_catalog_routes
from splitrank.admin.command_limits import TooManyCommandsError
from splitrank.admin.feed_settings_api import (
    create_campaign_routes,
    create_experiment_routes,
    create_metrics_routes,
)
from splitrank.admin.lookup_api import LOOKUP_ROUTES, create_lookup_routes
from splitrank.admin.openapi import describe_routes
from splitrank.admin.operation_api import create_operation_routes
from splitrank.admin.operator import Operator
from splitrank.admin.overview import Overview, OverviewReader
from splitrank.admin.routes import MAX_BODY_BYTES, ErrorBody, Route, RouteTable, Scope, create_json_response
from splitrank.admin.status import ClusterStatus
from splitrank.catalog.blobs import MissingBlobError
from splitrank.catalog.item import CatalogBusyError
from splitrank.environment import get_monotonic_time, wait_for_settled_time
from splitrank.errors import SplitRankError
from splitrank.files.format import DamagedFileError
from splitrank.runtime.authorization import (
    Authorization,
    RevokedCredentialError,
    check_authorization,
    current_authorization,
)
from splitrank.runtime.process_pool import WorkerError
from splitrank.runtime.request_timeouts import HEAD_TIMEOUT_SECONDS
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.fencing import FencedError
from splitrank.store.follower import DECODING_ERRORS
from splitrank.store.interface import CorruptRecordError, StoreFormatError, StoreUnavailableError
from splitrank.store.quota import StoreFullError

_RESPONSE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'",
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
}
_STATUS_BY_ERROR = {
    UnknownCredentialError: 404,
    CatalogBusyError: 429,
    TooManyCommandsError: 429,
    CorruptRecordError: 500,
    DamagedFileError: 500,
    StoreFormatError: 500,
    MissingBlobError: 503,
    WorkerError: 503,
    StoreUnavailableError: 503,
    FencedError: 503,
    StoreFullError: 507,
}
_MAX_LINE_BYTES = 8190  # aiohttp's default.
_FIRST_POLL_TIMEOUT_SECONDS = 1.0
_CLOCK_TIMEOUT_SECONDS = 5.0  # From the start. A node that starts during an outage still issues tokens.
_VERSION_POLL_INTERVAL_SECONDS = 1.0


def _read_dashboard_file(name: str) -> bytes:
    return (resources.files("splitrank.admin") / "dashboard" / name).read_bytes()


def _create_monitoring_routes(
    operator: Operator, registry: CollectorRegistry, overviews: OverviewReader
) -> RouteTable:
    routes = RouteTable(Scope.METRICS)

    @routes.add("GET", "/", content_type="text/html; charset=utf-8")
    async def get_dashboard() -> bytes:
        """Get the read-only dashboard."""
        return _read_dashboard_file("index.html")

    @routes.add("GET", "/scripts/{name}.js", content_type="text/javascript; charset=utf-8")
    async def get_dashboard_script(name: Literal["dashboard", "dom", "views"]) -> bytes:
        """Get a script of the dashboard."""
        return _read_dashboard_file(f"{name}.js")

    @routes.add("GET", "/dashboard.css", content_type="text/css; charset=utf-8")
    async def get_dashboard_styles() -> bytes:
        """Get the dashboard's style sheet."""
        return _read_dashboard_file("dashboard.css")

    @routes.add("GET", "/metrics", content_type=CONTENT_TYPE_LATEST)
    async def get_metrics() -> bytes:
        """Get this node's Prometheus metrics."""
        return generate_latest(registry)

    @routes.add("GET", "/v1/status")
    async def get_status() -> ClusterStatus:
        """Get the state of the cluster from the store."""
        return await operator.get_status()

    @routes.add("GET", "/v1/overview")
    async def get_overview() -> Overview:
        """Get what this node can observe of the cluster. This answers without the store too."""
        return await overviews.read_overview()

    return routes


def create_routes(operator: Operator, registry: CollectorRegistry, overviews: OverviewReader) -> list[Route]:
    """The arguments are not used until a route is called."""
    description_routes = RouteTable(None)

    @description_routes.add("GET", "/v1/openapi.json")
    async def get_description() -> dict[str, Any]:
        """Get this description."""
        return describe_routes(routes)

    routes = [
        *description_routes,
        *_create_monitoring_routes(operator, registry, overviews),
        *create_device_routes(operator),
        *create_catalog_routes(operator),
        *create_lookup_routes(operator),
        *create_operation_routes(operator),
        *create_experiment_routes(operator),
        *create_campaign_routes(operator),
        *create_metrics_routes(operator),
        *create_credential_routes(operator),
    ]
    return routes


def _get_presented_secret(request: web.Request) -> str:
    """A browser attaches Basic credentials to cross-site requests too, so they authorize only GET."""
    authorization = request.headers.get(hdrs.AUTHORIZATION, "")
    if authorization.startswith("Bearer "):
        return authorization.removeprefix("Bearer ")
    try:
        return BasicAuth.decode(authorization).password if request.method == hdrs.METH_GET else ""
    except ValueError:
        return ""


def _create_error_response(status: int, message: str) -> web.Response:
    response = create_json_response(ErrorBody(message.encode(errors="replace").decode()), status)
    if status in (429, 503):
        response.headers[hdrs.RETRY_AFTER] = "1"
    return response


class _ConnectionHandler(web.RequestHandler):
    """Answers in the API's format if a request cannot be parsed, or its handler fails unexpectedly."""

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        if status >= 500:
            super().handle_error(request, status, exc, message)  # It logs the traceback.
            message = "the request failed unexpectedly; see the node's log"
        elif isinstance(exc, LineTooLong):
            message = f"a URL or header must have at most {_MAX_LINE_BYTES:,} bytes; split the request"
        else:
            message = f"invalid HTTP request: {message}"
        (response := _create_error_response(status, message)).force_close()
        return response


def _request_credential(request: web.Request) -> web.Response:
    """A Basic challenge opens the browser's sign-in box, which the dashboard's polling must not do."""
    response = _create_error_response(401, "send a valid credential as a Bearer token")
    if request.path == "/":
        response.body, response.content_type = _read_dashboard_file("signed-out.html"), "text/html"
    scheme = "Bearer" if "X-Requested-With" in request.headers else "Basic"
    response.headers[hdrs.WWW_AUTHENTICATE] = f'{scheme} realm="SplitRank"'
    return response


async def _require_current_credentials(operator: Operator, verifier: CredentialVerifier) -> None:
    """Raise until the node has seen a version. Before that, it may lack a lost cluster's revocations."""
    if not (marker_path := operator.config.credentials_marker_path).exists():
        if not await operator.get_latest_version():
            raise StoreUnavailableError(
                "credentials can only monitor before `splitrank catalog import` or "
                "`splitrank store restore`, and only those from `splitrank credential create`"
            )
        await verifier.refresh()  # A restore suspends the credentials before it publishes its version.
        with contextlib.suppress(OSError):  # On a full disk, each request repeats these reads.
            marker_path.touch(0o600)


async def _wait_for_current_credentials(operator: Operator, verifier: CredentialVerifier) -> None:
    """This lets the node issue tokens even if its first request comes during an outage of the store."""
    while True:
        with contextlib.suppress(SplitRankError, *DECODING_ERRORS):
            return await _require_current_credentials(operator, verifier)
        await asyncio.sleep(_VERSION_POLL_INTERVAL_SECONDS)


def create_application(
    operator: Operator, routes: list[Route], verifier: CredentialVerifier
) -> web.Application:
    scopes: dict[object, Scope | None] = {route.handle_request: route.scope for route in routes}
    clock_deadline = get_monotonic_time() + _CLOCK_TIMEOUT_SECONDS

    @web.middleware
    async def authorize_and_report_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
        if (credential := verifier.find_credential(secret := _get_presented_secret(request))) is None:
            if secret and not verifier.has_credential_list:
                return _create_error_response(
                    503, "this node has not read the credentials from the store yet"
                )
            return _request_credential(request)
        scope = None if request.match_info.http_exception is not None else scopes[request.match_info.handler]
        if scope and scope not in credential.scopes:
            if request.path == "/" and not request.headers[hdrs.AUTHORIZATION].startswith("Bearer "):
                return _request_credential(request)  # Only after a 401 does a browser ask for another one.
            return _create_error_response(403, f"the credential {credential.name!r} lacks the scope {scope}")
        current_actor.set(f"credential:{credential.name}")
        current_scope.set(scope)
        current_authorization.set(
            Authorization(secret, lambda: verifier.find_credential(secret) is not None, verifier.refresh)
        )
        if scope is not Scope.METRICS:
            await wait_for_settled_time(clock_deadline - get_monotonic_time())
        try:
            # The initial secret outlives the loss of every machine, and its revocation does not.
            if scope and (scope is not Scope.METRICS or verifier.is_initial_secret(secret)):
                await _require_current_credentials(operator, verifier)
                check_authorization()
            result = await handler(request)
            if request.method in (hdrs.METH_GET, hdrs.METH_HEAD):
                check_authorization()
            return result
        except RevokedCredentialError:
            return _request_credential(request)
        except web.HTTPClientError as error:
            response = _create_error_response(error.status, error.text or error.reason)
            response.headers.extend((hdrs.ALLOW, value) for value in error.headers.getall(hdrs.ALLOW, ()))
            return response
        except SplitRankError as error:
            status = next((code for kind, code in _STATUS_BY_ERROR.items() if isinstance(error, kind)), 400)
            return _create_error_response(status, str(error))

    async def add_headers(_: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(_RESPONSE_HEADERS)

    application = web.Application(middlewares=[authorize_and_report_errors], client_max_size=MAX_BODY_BYTES)
    application.on_response_prepare.append(add_headers)
    application.add_routes(web.route(route.method, route.path, route.handle_request) for route in routes)
    return application


async def run_admin_listener(
    operator: Operator, routes: list[Route], on_listening: Callable[[], None] = lambda: None
) -> None:
    """Serve until cancelled: plain HTTP on loopback, and TLS with the node's certificate elsewhere."""
    config = operator.config
    secret_files = SecretFiles(config.secrets_directory)
    verifier = CredentialVerifier(operator.stores.control, secret_files)
    with contextlib.suppress(TimeoutError, SplitRankError, *DECODING_ERRORS):
        # The node's copy may lack a revocation.
        async with asyncio.timeout(_FIRST_POLL_TIMEOUT_SECONDS):
            await verifier.refresh()
    tls_context = None
    if config.is_admin_tls_enabled:
        tls_context = create_mutual_tls_context(secret_files, is_server=True)
        tls_context.verify_mode = ssl.CERT_NONE  # Callers authenticate with a credential.
    if config.is_gateway_node:
        routes = [
            route for route in routes if (route.method, route.path) in {("GET", "/metrics"), *LOOKUP_ROUTES}
        ]
    application = create_application(operator, routes, verifier)
    runner, loop = web.AppRunner(application, shutdown_timeout=2.0), asyncio.get_running_loop()
    await runner.setup()
    server = runner.server
    assert server is not None
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(runner.cleanup)
        listener = await loop.create_server(
            lambda: _ConnectionHandler(
                server,
                loop=loop,
                access_log=None,  # type: ignore[arg-type]
                keepalive_timeout=HEAD_TIMEOUT_SECONDS,
            ),
            config.admin_listen_host,
            config.address.admin_port,
            ssl=tls_context,
            backlog=4096,
        )
        stack.callback(listener.close)
        on_listening()
        async with asyncio.TaskGroup() as group:
            group.create_task(verifier.run())
            group.create_task(_wait_for_current_credentials(operator, verifier))
            group.create_task(operator.change_log.buffer_item_changes())
