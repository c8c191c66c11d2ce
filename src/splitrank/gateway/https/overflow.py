"""A worker's child process, which finds the health checks among connections that the worker cannot serve.

A proxy may open checks and devices' connections with one address and one TLS library. Only a handshake then
tells them apart. The process has the worker's priority, and runs only during such an overload.
"""

import asyncio
import contextlib
import logging
import os
import socket
import sys
from collections.abc import Callable
from pathlib import Path

import uvloop
from msgspec.structs import replace

from splitrank.environment import get_monotonic_time
from splitrank.gateway.admission import LoadMonitor
from splitrank.gateway.https.connection_table import ServerLimits
from splitrank.gateway.https.health_checks import HEALTH_CHECK_PATHS, answer_health_check
from splitrank.gateway.https.listener import QueuedSocket
from splitrank.gateway.https.messages import RequestHead, Response, format_refusal
from splitrank.gateway.https.server import HttpServer
from splitrank.gateway.https.tls import TlsTerminator, create_gateway_tls_context
from splitrank.protocol.refusals import Refusal, RefusalCode
from splitrank.runtime.processes import stop_process
from splitrank.runtime.resources import raise_open_file_limit
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.signals import run_until_terminated

_MAX_DESCRIPTORS_PER_MESSAGE = 253  # Linux's SCM_MAX_FD.
_MAX_MESSAGE_BYTES = 4096
_MAX_CONNECTIONS = 8192
_RESERVED_DESCRIPTORS = 2 * _MAX_DESCRIPTORS_PER_MESSAGE
_POLL_INTERVAL_SECONDS = 1.0
_IDLE_TIMEOUT_SECONDS = 60.0
_DRAIN_TIMEOUT_SECONDS = 0.5
_STOP_TIMEOUT_SECONDS = 2.0
_OVERLOADED = format_refusal(Refusal(RefusalCode.OVERLOADED, "this gateway is shedding new connections"))

logger = logging.getLogger(__name__)


class OverflowProcess:
    """The worker's side. Each message has sockets, and a line with the worker's current unready reason."""

    def __init__(self, secrets_directory: Path, get_unready_reason: Callable[[], str]) -> None:
        self._secrets_directory = secrets_directory
        self._get_unready_reason = get_unready_reason
        self._channel: socket.socket | None = None
        self._has_sockets = asyncio.Event()
        self._last_send_time = 0.0

    def send_sockets(self, sockets: list[QueuedSocket]) -> None:
        """The caller closes `sockets`, which resets those that the process has no capacity for."""
        if self._channel is None:
            return
        self._last_send_time = get_monotonic_time()
        self._has_sockets.set()
        line = self._get_unready_reason().encode()[: _MAX_MESSAGE_BYTES - 1] + b"\n"
        with contextlib.suppress(OSError):
            for start in range(0, len(sockets), _MAX_DESCRIPTORS_PER_MESSAGE):
                batch = sockets[start : start + _MAX_DESCRIPTORS_PER_MESSAGE]
                socket.send_fds(self._channel, [line], [each.socket.fileno() for each in batch])

    async def run(self, tls: TlsTerminator) -> None:
        while True:
            self._has_sockets.clear()
            try:
                self._channel, child_channel = socket.socketpair()
                with self._channel, child_channel:
                    self._channel.setblocking(False)
                    await self._has_sockets.wait()
                    await self._run_process(child_channel, tls)
            except OSError as error:
                logger.error("cannot start the process that answers health checks in an overload: %s", error)
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _run_process(self, child_channel: socket.socket, tls: TlsTerminator) -> None:
        """Return once the process has exited, is idle or has an outdated certificate."""
        tls_context = tls.context
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", __name__, self._secrets_directory),
            stdin=child_channel.fileno(),
            env={name: value for name, value in os.environ.items() if name != "PROMETHEUS_MULTIPROC_DIR"},
        )
        try:
            while (
                process.returncode is None
                and tls.context is tls_context
                and get_monotonic_time() - self._last_send_time < _IDLE_TIMEOUT_SECONDS
            ):
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        finally:
            await stop_process(process, _STOP_TIMEOUT_SECONDS)


async def serve_overflow(channel: socket.socket, secret_files: SecretFiles) -> None:
    """Answer health checks, and refuse every other request, until the worker closes `channel`."""
    unready_reason = ""

    def handle_request(head: RequestHead, body: bytes, queue_delay: float, source_host: str) -> Response:
        is_check = head.method in ("GET", "HEAD") and head.path in HEALTH_CHECK_PATHS
        response = answer_health_check(head.path, lambda: unready_reason) if is_check else _OVERLOADED
        return replace(response, closes_connection=True)

    def receive_sockets() -> None:
        nonlocal unready_reason
        line, descriptors, _, _ = socket.recv_fds(channel, _MAX_MESSAGE_BYTES, _MAX_DESCRIPTORS_PER_MESSAGE)
        unready_reason = line.decode(errors="replace").removesuffix("\n")
        server.adopt_sockets([socket.socket(fileno=descriptor) for descriptor in descriptors])
        if not line:
            loop.remove_reader(channel)
            task.cancel()

    limits = ServerLimits(
        max_connections=min(_MAX_CONNECTIONS, raise_open_file_limit() - _RESERVED_DESCRIPTORS),
        idle_timeout_seconds=_IDLE_TIMEOUT_SECONDS,
        drain_timeout_seconds=_DRAIN_TIMEOUT_SECONDS,
    )
    tls = TlsTerminator(create_gateway_tls_context(secret_files))
    server = HttpServer(handle_request, LoadMonitor(), limits, tls)
    loop, task = asyncio.get_running_loop(), asyncio.create_task(server.run())
    loop.add_reader(channel, receive_sockets)
    await task


if __name__ == "__main__":
    uvloop.run(run_until_terminated(serve_overflow(socket.socket(fileno=0), SecretFiles(Path(sys.argv[1])))))
