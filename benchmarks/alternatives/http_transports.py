"""The gateway's request handling behind other HTTP servers. journal/http-server.md has the comparison.

Usage: python -m benchmarks.alternatives.http_transports SERVER NODE_CONFIG PORT [tls]

None of these has the shipped server's timeouts, limits or admission control, which flatters them.
"""

import asyncio
import gc
import sys
from pathlib import Path
from typing import Any

import httptools
import uvicorn
import uvloop
from granian.server.embed.asyncio import Server as GranianServer

from splitrank.config.node import load_node_config
from splitrank.gateway.https.connection_table import ServerLimits
from splitrank.gateway.https.messages import HttpCodec, Request, RequestHandler, RequestHead, Response
from splitrank.gateway.https.server import HttpServer
from splitrank.gateway.https.tls import TlsTerminator, create_gateway_tls_context
from splitrank.gateway.worker import GatewayWorker
from splitrank.membership.connections import open_stores
from splitrank.protocol.messages import CONTENT_TYPE
from splitrank.runtime.resources import raise_open_file_limit
from splitrank.runtime.secrets import SecretFiles


def answer_request(handle_requests: RequestHandler, method: str, path: str, body: bytes) -> Response:
    [response] = handle_requests(
        [Request(RequestHead(method, path, len(body), is_persistent=True), body, "127.0.0.1")], 0.0
    )
    assert isinstance(response, Response), "only requests that are answered at once are compared"
    return response


class HttptoolsProtocol(asyncio.Protocol):
    """The fastest prototype: uvloop's transports, with one httptools parser for each connection."""

    def __init__(self, handle_requests: RequestHandler) -> None:
        self._handle_requests = handle_requests
        self._parser = httptools.HttpRequestParser(self)
        self._path = self._body = b""

    def connection_made(self, transport: Any) -> None:
        self._transport = transport

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_url(self, url: bytes) -> None:
        self._path += url

    def on_body(self, body: bytes) -> None:
        self._body += body

    def on_message_complete(self) -> None:
        method, is_persistent = self._parser.get_method().decode(), self._parser.should_keep_alive()
        response = answer_request(self._handle_requests, method, self._path.decode(), self._body)
        self._path = self._body = b""
        self._transport.writelines(HttpCodec.encode_response(response, method, is_persistent=is_persistent))
        if not is_persistent:
            self._transport.close()


async def serve_shipped(worker: GatewayWorker, port: int, files: SecretFiles | None) -> None:
    limits = ServerLimits(max_connections=raise_open_file_limit() - 200, idle_timeout_seconds=150)
    tls = TlsTerminator(create_gateway_tls_context(files)) if files else None
    server = HttpServer(worker.routes.handle_requests, worker.admission, limits, tls)
    server.listen("127.0.0.1", port)
    await server.run()


async def serve_httptools(worker: GatewayWorker, port: int, files: SecretFiles | None) -> None:
    server = await asyncio.get_running_loop().create_server(
        lambda: HttptoolsProtocol(worker.routes.handle_requests),
        "127.0.0.1",
        port,
        ssl=create_gateway_tls_context(files) if files else None,
    )
    await server.serve_forever()


async def serve_uvicorn(worker: GatewayWorker, port: int, files: SecretFiles | None) -> None:
    async def serve_request(scope: Any, receive: Any, send: Any) -> None:
        request_body = (await receive())["body"]
        response = answer_request(worker.routes.handle_requests, scope["method"], scope["path"], request_body)
        head, body = response.head, response.body
        headers = [(b"content-type", CONTENT_TYPE.encode()), (b"content-length", b"%d" % len(body))]
        await send({"type": "http.response.start", "status": int(head[9:12]), "headers": headers})
        await send({"type": "http.response.body", "body": body})

    config = uvicorn.Config(
        serve_request,
        port=port,
        http="httptools",
        lifespan="off",
        access_log=False,
        log_level="warning",
        proxy_headers=False,
        timeout_keep_alive=150,
    )
    config.load()
    config.ssl = create_gateway_tls_context(files) if files else None
    await uvicorn.Server(config).serve()


async def serve_granian(worker: GatewayWorker, port: int, files: SecretFiles | None) -> None:
    async def serve_request(scope: Any, protocol: Any) -> None:
        response = answer_request(
            worker.routes.handle_requests, scope.method, scope.path, await protocol.read()
        )
        protocol.write_bytes(int(response.head[9:12]), [("content-type", CONTENT_TYPE)], response.body)

    certificate = {"ssl_cert": files.gateway_certificate, "ssl_key": files.gateway_key} if files else {}
    await GranianServer(
        serve_request, port=port, interface="rsgi", log_enabled=False, backpressure=20_000, **certificate
    ).serve()


SERVERS = {
    "shipped": serve_shipped,
    "httptools": serve_httptools,
    "uvicorn": serve_uvicorn,
    "granian": serve_granian,
}


async def main(server_name: str, config_name: str, port: str, tls: str = "") -> None:
    config = load_node_config(Path(config_name))
    raise_open_file_limit()
    worker = GatewayWorker(config, await open_stores(config))
    async with asyncio.TaskGroup() as group:
        group.create_task(worker.run_services())
        while b" 200 " not in answer_request(worker.routes.handle_requests, "GET", "/readyz", b"").head:
            await asyncio.sleep(0.1)
        gc.freeze()
        await SERVERS[server_name](worker, int(port), SecretFiles(config.secrets_directory) if tls else None)


if __name__ == "__main__":
    uvloop.run(main(*sys.argv[1:]))
