"""Requests per server CPU second, with wrk keeping one server core busy."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import struct
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import psutil

from benchmarks.serving.cluster import REPOSITORY, get_cpu_seconds, pin_command
from splitrank.protocol.messages import SYNC_PATH

_SCRIPT = Path(__file__).with_name("replay.lua")
_CLIENT_TLS_CONFIG = Path(__file__).with_name("wrk-openssl.cnf")
_CONNECTION_COUNT = 32
_SAMPLE_COUNT = 50


@dataclass(frozen=True, kw_only=True)
class SaturationResult:
    requests_per_cpu_second: int
    bytes_per_response: int
    p99_ms: float


def get_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


@contextlib.asynccontextmanager
async def run_server(command: Sequence[object], port: int, core: int) -> AsyncIterator[psutil.Process]:
    """Run `command` on `core`, from when it listens on `port` until the context ends."""
    process = await asyncio.create_subprocess_exec(
        *pin_command(command, [core]),
        cwd=REPOSITORY,
        env={**os.environ, "PYTHONPATH": "src:.", "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"},
        start_new_session=True,
    )
    try:
        while True:
            if process.returncode is not None:
                raise RuntimeError(f"{command} exited with code {process.returncode}")
            with contextlib.suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
                break
            await asyncio.sleep(0.2)
        yield psutil.Process(process.pid)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        await process.wait()


async def fetch_responses(url: str, bodies: Sequence[bytes], duration_seconds: float = 0.0) -> list[bytes]:
    """Post `bodies` one at a time, spread over `duration_seconds`, and return the responses."""
    responses = []
    async with aiohttp.ClientSession(raise_for_status=True) as session:
        for body in bodies:
            await asyncio.sleep(duration_seconds / len(bodies))
            async with session.post(url + SYNC_PATH, data=body, ssl=False) as response:
                responses.append(await response.read())
    return responses


class SaturationLoad:
    def __init__(self, directory: Path, bodies: Sequence[bytes], client_cores: Sequence[int]) -> None:
        self.bodies = bodies
        self.sample_bodies = bodies[:: len(bodies) // _SAMPLE_COUNT]
        self.sample_responses: list[bytes] = []  # Fetched during the last measurement.
        self._client_cores = client_cores
        self._bodies_path = directory / "bodies.bin"
        self._bodies_path.write_bytes(b"".join(struct.pack("<H", len(body)) + body for body in bodies))

    async def measure(
        self, url: str, servers: Sequence[psutil.Process], seconds: int, *, is_persistent: bool = True
    ) -> SaturationResult:
        """Count the user and system time of `servers` and their descendants. Any error fails the run."""
        # More concurrent handshakes would queue long enough for admission control to reset some.
        connection_count = _CONNECTION_COUNT if is_persistent else _CONNECTION_COUNT // 4
        command = [
            *("wrk", "--threads", len(self._client_cores), "--connections", connection_count),
            *("--duration", seconds, "--script", _SCRIPT, url + SYNC_PATH, "--", self._bodies_path),
            *([] if is_persistent else ["close"]),
        ]
        cpu_seconds_before = get_cpu_seconds(servers)
        process = await asyncio.create_subprocess_exec(
            *pin_command(command, self._client_cores),
            stdout=asyncio.subprocess.PIPE,
            env={**os.environ, "OPENSSL_CONF": str(_CLIENT_TLS_CONFIG)},
        )
        self.sample_responses = await fetch_responses(url, self.sample_bodies, seconds * 0.8)
        output, _ = await process.communicate()
        cpu_seconds = get_cpu_seconds(servers) - cpu_seconds_before
        summary = json.loads(output.splitlines()[-1])
        if summary["error_count"]:
            raise RuntimeError(f"{summary['error_count']} requests to {url} failed")
        return SaturationResult(
            requests_per_cpu_second=round(summary["request_count"] / cpu_seconds),
            bytes_per_response=round(summary["byte_count"] / summary["request_count"]),
            p99_ms=summary["p99_us"] / 1000,
        )
