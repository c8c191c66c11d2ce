"""Server CPU time for each sync, and memory for each idle TLS connection, with every HTTP server and proxy.

Usage, after `make bench` has installed the peers: python -m benchmarks.alternatives.http_servers
A proxy's time includes the plaintext gateway behind it. The results are in journal/http-server.md.
"""

import asyncio
import contextlib
import socket
import statistics
import tempfile
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import psutil

from benchmarks.peers.nginx import configure_nginx
from benchmarks.serving.cluster import PEER_PYTHON, run_cluster
from benchmarks.serving.saturation import get_free_port, run_server
from benchmarks.slates import create_sync_load, parse_arguments
from splitrank.device.connection import format_request
from splitrank.device.gateways import parse_endpoint
from splitrank.device.transport import create_tls_context
from splitrank.protocol.messages import SYNC_PATH
from splitrank.runtime.resources import raise_open_file_limit
from splitrank.runtime.secrets import SecretFiles

_IDLE_CONNECTION_COUNT = 1500


def configure_haproxy(directory: Path, files: SecretFiles, port: int, backend_port: int) -> list[object]:
    bundle_path, path = directory / "gateway.pem", directory / "haproxy.cfg"
    bundle_path.write_bytes(files.gateway_certificate.read_bytes() + files.gateway_key.read_bytes())
    lines = [
        *("global", "nbthread 1", "maxconn 4000", "tune.ssl.cachesize 0"),
        *("listen gateway", "mode http", "http-reuse always"),
        *("timeout connect 5s", "timeout client 150s", "timeout server 15s"),
        f"bind 127.0.0.1:{port} ssl crt {bundle_path} curves X25519 no-tls-tickets",
        f"server gateway 127.0.0.1:{backend_port}",
    ]
    path.write_text("\n".join(lines) + "\n")
    return ["haproxy", "-db", "-f", path]


def configure_nginx_proxy(directory: Path, files: SecretFiles, port: int, backend_port: int) -> list[object]:
    return configure_nginx(
        directory,
        f"""
        upstream gateway {{ server 127.0.0.1:{backend_port}; keepalive 64; keepalive_requests 100000000; }}
        server {{
            listen 127.0.0.1:{port} ssl;
            ssl_certificate {files.gateway_certificate}; ssl_certificate_key {files.gateway_key};
            ssl_protocols TLSv1.3; ssl_ecdh_curve X25519; ssl_session_tickets off;
            location / {{
                proxy_pass http://gateway; proxy_http_version 1.1; proxy_set_header Connection "";
                proxy_buffer_size 32k; proxy_buffers 4 32k;
            }}
        }}
        """,
    )


def measure_idle_kib(
    url: str, servers: list[psutil.Process], bodies: Sequence[bytes], files: SecretFiles
) -> float:
    """Return the growth of resident memory for each connection that has fetched one slate."""
    endpoint, context = parse_endpoint(url), create_tls_context(files.ca_certificate)
    resident_bytes = sum(server.memory_info().rss for server in servers)
    with contextlib.ExitStack() as stack:
        for body in bodies[:_IDLE_CONNECTION_COUNT]:
            plain_socket = socket.create_connection((endpoint.host, endpoint.port))
            plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            client = stack.enter_context(context.wrap_socket(plain_socket, server_hostname=endpoint.host))
            client.sendall(format_request(endpoint, SYNC_PATH, body))
            client.recv(1)
        grown_bytes = sum(server.memory_info().rss for server in servers) - resident_bytes
    return grown_bytes / _IDLE_CONNECTION_COUNT / 1024


async def main() -> None:
    arguments = parse_arguments(__doc__)
    raise_open_file_limit()
    core, measurements = arguments.server_core, defaultdict(list)
    async with contextlib.AsyncExitStack() as stack:
        directory = arguments.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = await stack.enter_async_context(
            run_cluster(directory / "cluster", [[core]], arguments.items, {})
        )
        load, files = (
            await create_sync_load(cluster, directory, arguments.items, arguments.client_cores),
            cluster.secret_files,
        )
        targets: dict[tuple[str, str], tuple[int, list[psutil.Process]]] = {}
        for name in ("shipped", "httptools", "uvicorn", "granian"):
            for scheme in ("http", "https"):
                port = get_free_port()
                command = [PEER_PYTHON, "-m", "benchmarks.alternatives.http_transports", name]
                command += [cluster.nodes[0].config_path, port, "tls" if scheme == "https" else ""]
                targets[name, scheme] = (
                    port,
                    [await stack.enter_async_context(run_server(command, port, core))],
                )
        backend_port, backend = targets["shipped", "http"]
        for name, configure in (
            ("haproxy + shipped", configure_haproxy),
            ("nginx + shipped", configure_nginx_proxy),
        ):
            port = get_free_port()
            proxy = await stack.enter_async_context(
                run_server(configure(directory, files, port, backend_port), port, core)
            )
            targets[name, "https"] = port, [proxy, *backend]
        for round_index in range(arguments.rounds):
            for (name, scheme), (port, servers) in targets.items():
                url = f"{scheme}://127.0.0.1:{port}"
                if scheme == "https" and not round_index:
                    idle_kib = measure_idle_kib(url, servers, load.bodies, files)
                    measurements[name, "KiB for an idle TLS connection"].append(idle_kib)
                for is_persistent in (True, False) if scheme == "https" else (True,):
                    result = await load.measure(url, servers, arguments.seconds, is_persistent=is_persistent)
                    case = f"us, {scheme}, {'keep-alive' if is_persistent else 'new connection'}"
                    measurements[name, case].append(1e6 / result.requests_per_cpu_second)
    for (name, case), values in sorted(measurements.items(), key=lambda entry: entry[0][1]):
        print(f"{name:18} {statistics.median(values):5.0f} ({min(values):.0f}-{max(values):.0f}) {case}")


if __name__ == "__main__":
    asyncio.run(main())
