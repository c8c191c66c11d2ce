"""Hedging policies against three real TLS gateways. Run: python -m benchmarks.alternatives.hedging

Each device syncs on its own kept-alive connection, in rounds. Between rounds the gateways are stopped with
SIGSTOP: all of them briefly (a stall), all of them most of the time (overload), or one for good (silence).
"""

import asyncio
import signal
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from fixtures.cluster import run_cluster
from splitrank.device.connection import Connection
from splitrank.device.exchange import Request
from splitrank.device.transport import Transport, TransportConfig, TransportError, create_tls_context
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message

DEVICE_COUNT = 300
ROUND_SECONDS = 2.0


class NeverHedging(Transport):
    def __init__(self, tls_context, **options):
        super().__init__(tls_context, config=TransportConfig(hedge_margin_seconds=60), **options)


class AlwaysHedging(Transport):
    def is_hedging_allowed(self):
        return True


class OneBitHedging(Transport):
    def is_hedging_allowed(self):
        return self.was_on_time


class CountingConnection(Connection):
    connect_count = 0

    async def connect(self):
        CountingConnection.connect_count += 1
        await super().connect()


class SimulatedDevice:
    def __init__(self, transport, gateways, token):
        self.transport, self.gateways = transport, gateways
        self.body = encode_message(SyncRequest(token=parse_token(token)))

    async def measure_sync(self, delay_seconds):
        await asyncio.sleep(delay_seconds)
        request = Request(
            path=SYNC_PATH,
            body=self.body,
            gateways=self.gateways,
            is_first_slate=False,
            due_time=0,
            failure_count=0,
        )
        start_time = time.perf_counter()
        try:
            current = (await self.transport.send(request)).gateway
            self.gateways = tuple(sorted(self.gateways, key=lambda gateway: gateway != current))
        except TransportError:
            pass
        return time.perf_counter() - start_time


async def run_rounds(devices, round_count):
    """Return the latencies, and the hedges for each request. A hedge always opens a connection."""
    CountingConnection.connect_count = 0
    latencies = []
    for _ in range(round_count):
        delays = np.random.default_rng().uniform(0, ROUND_SECONDS, len(devices))
        latencies += await asyncio.gather(*map(SimulatedDevice.measure_sync, devices, delays))
    return latencies, CountingConnection.connect_count / len(latencies)


async def run_rounds_with_stops(devices, round_count, nodes, running_seconds, stopped_seconds):
    rounds = asyncio.create_task(run_rounds(devices, round_count))
    while not rounds.done():
        for signal_number, seconds in ((signal.SIGSTOP, stopped_seconds), (signal.SIGCONT, running_seconds)):
            for node in nodes:
                node.send_signal(signal_number)
            await asyncio.sleep(seconds)
    return rounds.result()


async def measure_policy(policy, cluster, operator):
    context = create_tls_context(cluster.secret_files.ca_certificate)
    gateways = tuple(cluster.gateways) * 2
    devices = [
        SimulatedDevice(
            policy(context, create_connection=CountingConnection),
            gateways[index % 3 : index % 3 + 3],
            operator.issue_token(f"{policy.__name__}-{index}"),
        )
        for index in range(DEVICE_COUNT)
    ]
    await run_rounds(devices, 1)
    await run_rounds_with_stops(devices, 4, cluster.nodes, running_seconds=3.0, stopped_seconds=0.2)
    await run_rounds(devices, 1)
    cluster.nodes[0].send_signal(signal.SIGSTOP)
    latencies, _ = await run_rounds(devices, 1)
    cluster.nodes[0].send_signal(signal.SIGCONT)
    await run_rounds(devices, 1)
    _, hedge_rate = await run_rounds_with_stops(
        devices, 8, cluster.nodes, running_seconds=0.02, stopped_seconds=0.4
    )
    for device in devices:
        device.transport.close_idle_connection()
    print(
        f"{policy.__name__:<14} one gateway silent: p99 {1000 * np.percentile(latencies, 99):6.0f} ms"
        f"   all gateways slow: {hedge_rate:.2f} hedges a request",
        flush=True,
    )


async def main():
    with tempfile.TemporaryDirectory() as directory:
        settings = {"gateway": {"tls_enabled": True}}
        async with run_cluster(Path(directory), node_count=3, settings=settings) as (cluster, operator):
            for policy in [NeverHedging, AlwaysHedging, OneBitHedging, Transport] * 3:
                await measure_policy(policy, cluster, operator)


if __name__ == "__main__":
    uvloop.run(main())
