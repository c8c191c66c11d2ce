"""Server CPU time for one session over each transport. journal/datagrams.md has the comparison.

Usage: python -m benchmarks.alternatives.transports [--items N] [--loads https:250 datagram:800,https:90]

A load lists sessions a second for each transport. A session has 4.7 syncs, a second apart, and one upload.
As in the reference fleet, half of the HTTPS devices reconnect for each request, 30% of uploads have their own
connection, and a third of sessions have a new address. There are no library fills and no catalog changes.
"""

import argparse
import asyncio
import contextlib
import gc
import math
import multiprocessing
import os
import ssl
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random

import uvloop
from msgspec.structs import replace

from benchmarks.serving.cluster import run_cluster
from benchmarks.serving.history import record_history
from benchmarks.serving.verification import draw_token
from benchmarks.slates import parse_arguments
from fixtures.datagram_client import DatagramSocket
from fixtures.http_client import HttpConnection, WebSocketConnection
from splitrank.cluster.launcher import LocalCluster
from splitrank.protocol.datagrams import (
    TICKETS_HEADER,
    TICKETS_QUERY,
    RequestKind,
    ResponseStatus,
    Ticket,
    parse_tickets,
)
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, SyncRequest, UploadKind, UploadRequest
from splitrank.protocol.wire import encode_message
from splitrank.runtime.secrets import load_token_keys
from splitrank.simulation.harness.resources import get_process_role

_RAMP_SECONDS = 9
_SESSION_TIMEOUT_SECONDS = 12
_HOST_COUNT = 32


class Generator:
    def __init__(self, port: int, cursor: SyncRequest, tokens: list[bytes]) -> None:
        self._port, self._cursor, self._tokens, self._random = port, cursor, tokens, Random()
        self._tickets: dict[str, tuple[Ticket, float]] = {}  # With the time of issue, by source host.
        self._latencies: list[float] = []
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._context.check_hostname, self._context.verify_mode = False, ssl.CERT_NONE
        self._context.set_ecdh_curve("X25519")

    async def run(self, rates: dict[str, float], seconds: float) -> list[float]:
        """Return the latencies of the syncs. A session with a refusal or a loss adds an infinite one."""
        sync = encode_message(replace(self._cursor, token=self._tokens.pop()))
        for host in (f"127.0.1.{index + 1}" for index in range(_HOST_COUNT)):
            with contextlib.closing(await HttpConnection.open(self._port, self._context, host)) as connection:
                headers = (await connection.send_request(f"{SYNC_PATH}?{TICKETS_QUERY}", sync)).headers
                self._tickets[host] = parse_tickets(headers[TICKETS_HEADER.lower()])[0], time.time()
        due_time = start_time = time.time()
        async with asyncio.TaskGroup() as group:
            while (
                due_time := due_time + self._random.expovariate(sum(rates.values()))
            ) < start_time + seconds:
                if due_time > time.time():
                    await asyncio.sleep(due_time - time.time())
                group.create_task(self._run_session(*self._random.choices(list(rates), list(rates.values()))))
        return self._latencies

    async def _run_session(self, transport: str) -> None:
        try:
            async with asyncio.timeout(_SESSION_TIMEOUT_SECONDS):
                await self._send_requests(transport)
        except (OSError, EOFError, AssertionError):
            self._latencies.append(math.inf)

    async def _send_requests(self, transport: str) -> None:
        random, connection = self._random, None
        token, host = self._tokens.pop(), random.choice(list(self._tickets))
        cursor = replace(self._cursor, token=token, slate_counter=random.randrange(1000))
        requests = [(RequestKind.OPENING_SYNC, replace(cursor, model_version=0))]
        requests += [(RequestKind.REFRESH_SYNC, cursor)] * int(3.7 + random.random())
        requests += [(RequestKind.UPLOAD, UploadRequest(token, os.urandom(16), 1, UploadKind.DELTA, b"\1"))]
        reconnects = transport == "https" and random.random() < 0.5
        for kind, request in requests:
            await asyncio.sleep(random.uniform(0.75, 1.25))
            start_time, is_upload = time.time(), kind is RequestKind.UPLOAD
            if transport == "datagram":
                await self._send_datagram(host, kind, encode_message(request))
            else:
                if connection and (reconnects or (is_upload and random.random() < 0.3)):
                    connection = connection.close()
                is_websocket = transport == "websocket" and not is_upload
                connection_type = WebSocketConnection if is_websocket else HttpConnection
                connection = connection or await connection_type.open(self._port, self._context, host)
                response = await connection.send_request(
                    UPLOADS_PATH if is_upload else SYNC_PATH, encode_message(request)
                )
                assert response.status == 200, response
            if not is_upload:
                self._latencies.append(time.time() - start_time)
        if connection:
            connection.close()

    async def _send_datagram(self, host: str, kind: RequestKind, message: bytes) -> None:
        ticket, issue_time = self._tickets[host]
        is_new_address = kind is RequestKind.OPENING_SYNC and self._random.random() < 1 / 3
        with DatagramSocket(self._port, "127.0.2.1" if is_new_address else host) as client:
            response = await client.send_request(ticket, message, kind, time.time() - issue_time)
            if response.status is ResponseStatus.RETRY:
                response = await client.send_request(response.tickets[0], message, kind)
        assert response.status is ResponseStatus.OK, response


def run_generator(core: int, rates: dict[str, float], seconds: float, *arguments: object) -> list[float]:
    os.sched_setaffinity(0, [core])
    gc.disable()
    return uvloop.run(Generator(*arguments).run(rates, seconds))


def read_cpu_seconds(cluster: LocalCluster) -> Counter[str]:
    processes = cluster.nodes[0].list_processes()
    return sum(
        (Counter({get_process_role(each): sum(each.cpu_times()[:2])}) for each in processes), Counter()
    )


async def measure_load(
    cluster: LocalCluster, cursor: SyncRequest, load: str, arguments: argparse.Namespace
) -> None:
    cores, seconds, random = arguments.client_cores, arguments.seconds, Random()
    rates = {name: float(rate) / len(cores) for name, rate in (each.split(":") for each in load.split(","))}
    token_keys, port = load_token_keys(cluster.secret_files.token_keys), cluster.config.address.gateway_port
    all_tokens = [[draw_token(token_keys, random, arguments.items) for _ in range(40_000)] for _ in cores]
    with ProcessPoolExecutor(len(cores), multiprocessing.get_context("spawn")) as pool:
        runs = [
            pool.submit(run_generator, core, rates, _RAMP_SECONDS + seconds, port, cursor, tokens)
            for core, tokens in zip(cores, all_tokens, strict=True)
        ]
        await asyncio.sleep(_RAMP_SECONDS)
        cpu_seconds = read_cpu_seconds(cluster)
        await asyncio.sleep(seconds)
        cpu_seconds = read_cpu_seconds(cluster) - cpu_seconds
        latencies = [latency for run in runs for latency in run.result()]
    quantiles, failure_count = statistics.quantiles(latencies, n=100), latencies.count(math.inf)
    session_count = sum(rates.values()) * len(cores) * seconds
    costs = {role: round(1e6 * value / session_count) for role, value in cpu_seconds.most_common()}
    print(
        f"{load}: µs a session {costs}; sync p50 {quantiles[49]:.3f} s, p99 {quantiles[98]:.3f} s; "
        f"{failure_count} sessions failed",
        flush=True,
    )


async def main() -> None:
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--loads", nargs="+", default=["https:250", "websocket:400", "datagram:1200"])
    arguments, settings = parse_arguments(__doc__, parser), {"gateway": {"tls_enabled": True}}
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = (arguments.directory or Path(temporary_name)) / "cluster"
        async with run_cluster(directory, [[arguments.server_core]], arguments.items, settings) as cluster:
            cursor = (await record_history(cluster.config)).fill_cursors[-1]
            for load in arguments.loads * arguments.rounds:
                await measure_load(cluster, cursor, load, arguments)


if __name__ == "__main__":
    asyncio.run(main())
