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

from benchmarks.serving.cluster import CLIENT_TLS_CONFIG, REPOSITORY, get_cpu_seconds, pin_command
from splitrank.protocol.messages import SYNC_PATH

_SCRIPT = Path(__file__).with_name("replay.lua")
_CONNECTION_COUNT = 32
_SAMPLE_COUNT = 50


@dataclass(frozen=True, kw_only=True)
class SaturationResult:
    requests_per_cpu_second: int
    bytes_per_response: int
    p99_ms: float


@dataclass(frozen=True, kw_only=True)
class WrkSummary:
    request_count: int
    byte_count: int
    refusal_count: int
    error_count: int  # Of sockets, and timeouts.
    p99_us: int
    seconds: float

    @property
    def success_rate(self) -> float:
        return (self.request_count - self.refusal_count) / self.seconds


def get_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


@contextlib.asynccontextmanager
async def run_server(command: Sequence[object], port: int, *cores: int) -> AsyncIterator[psutil.Process]:
    """Run `command` on `cores`, from when it listens on `port` until the context ends."""
    process = await asyncio.create_subprocess_exec(
        *pin_command(command, cores),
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

    async def run_wrk(
        self, url: str, seconds: int, connection_count: int, *, is_persistent: bool = True, delay_ms: int = 0
    ) -> WrkSummary:
        command = [
            *(
                "wrk",
                "--threads",
                len(self._client_cores),
                "--connections",
                connection_count,
                "--timeout",
                10,
            ),
            *("--duration", seconds, "--script", _SCRIPT, url + SYNC_PATH, "--", self._bodies_path),
            *([] if is_persistent else ["close"]),
        ]
        process = await asyncio.create_subprocess_exec(
            *pin_command(command, self._client_cores),
            stdout=asyncio.subprocess.PIPE,
            env={**os.environ, "OPENSSL_CONF": str(CLIENT_TLS_CONFIG), "REPLAY_DELAY_MS": str(delay_ms)},
        )
        output, _ = await process.communicate()
        return WrkSummary(**json.loads(output.splitlines()[-1]))

    async def measure(
        self, url: str, servers: Sequence[psutil.Process], seconds: int, *, is_persistent: bool = True
    ) -> SaturationResult:
        """Count the user and system time of `servers` and their descendants. Any error fails the run."""
        cpu_seconds_before = get_cpu_seconds(servers)
        summary, self.sample_responses = await asyncio.gather(
            self.run_wrk(url, seconds, _CONNECTION_COUNT, is_persistent=is_persistent),
            fetch_responses(url, self.sample_bodies, seconds * 0.8),
        )
        cpu_seconds = get_cpu_seconds(servers) - cpu_seconds_before
        if summary.refusal_count or summary.error_count:
            raise RuntimeError(f"requests to {url} failed: {summary}")
        return SaturationResult(
            requests_per_cpu_second=round(summary.request_count / cpu_seconds),
            bytes_per_response=round(summary.byte_count / summary.request_count),
            p99_ms=summary.p99_us / 1000,
        )
