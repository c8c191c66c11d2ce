"""One node on one core behind nginx, which has its own cores, under more load than it can serve.

Usage: python -m benchmarks.nginx_overload [--seconds 10] [--rounds 3] [--core-fraction 1]

The proxy runs deploy/nginx.conf without TLS. The capacity is wrk's rate with 64 or 128 connections, whichever
is higher. Those steps alternate every 2 s with over three times that load, as a shared host's speed varies.
Then new installations ask for first slates, and other devices upload, under a sustained overload.
The second line of a round repeats that with no limits, one port, and 12,000 connections in a closed loop.
nginx and wrk need about eight cores for each core of the node; with fewer, set --core-fraction.
"""

import argparse
import asyncio
import json
import re
import tempfile
import time
from pathlib import Path
from statistics import mean

import aiohttp
from msgspec.structs import replace

from benchmarks.peers.nginx import configure_nginx
from benchmarks.serving.cluster import REPOSITORY, run_cluster
from benchmarks.serving.fleet import run_fleet
from benchmarks.serving.history import CursorHistory
from benchmarks.serving.load import LoadPlan
from benchmarks.serving.saturation import SaturationLoad, get_free_port, run_server
from benchmarks.serving.slow_machine import limit_core
from benchmarks.slates import WARMUP_SECONDS, create_sync_load
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.protocol.messages import SyncRequest
from splitrank.runtime.resources import get_available_cores, raise_open_file_limit
from splitrank.runtime.secrets import SecretFiles

_UNLIMITED_CONNECTION_COUNT = 12_000
_DELAY_MS = 10
_STEP_SECONDS = 2


def format_proxy_directives(
    node: NodeAddress, ports: list[int], core_fraction: float, *, has_limits: bool
) -> str:
    text = (REPOSITORY / "deploy" / "nginx.conf").read_text()
    text = re.sub(r"10\.0\.0\.1:74(\d\d)", lambda match: f"127.0.0.1:{node.base_port + int(match[1])}", text)
    for documented_port, port in zip((443, 7401, 7419), ports, strict=True):
        text = text.replace(f"listen {documented_port} ssl", f"listen 127.0.0.1:{port}")
        text = text.replace(f" {documented_port} splitrank", f" {port} splitrank")
    text = re.sub(r"ssl_certificate.*", "", text)
    if has_limits:
        return re.sub(r"(?<=max_conns=)\d+", lambda match: str(round(int(match[0]) * core_fraction)), text)
    return re.sub(r"max_conns=\d+", "", text).replace("keepalive 4096", "keepalive 256")


async def read_shed_level(config: NodeConfig, delay_seconds: float) -> float:
    await asyncio.sleep(delay_seconds)
    headers = {
        "Authorization": f"Bearer {SecretFiles(config.secrets_directory).admin_credential.read_text()}"
    }
    async with (
        aiohttp.ClientSession(headers=headers, raise_for_status=True) as session,
        session.get(f"{config.admin_url}/metrics", ssl=False) as response,
    ):
        return float(re.findall(r"(?m)^splitrank_gateway_shed_level\S* (\S+)", await response.text())[0])


async def measure_overload(
    config: NodeConfig,
    load: SaturationLoad,
    arguments: argparse.Namespace,
    client_cores: list[int],
    max_conns: int,
) -> dict[str, object]:
    url, seconds = config.gateway.load_balancer_url, arguments.seconds
    capacity = (await load.run_wrk(url, _STEP_SECONDS, 64)).success_rate
    # wrk's timers take linear time: with thousands of them it sends in bursts, between which the node idles.
    delay_ms = _DELAY_MS if max_conns else 0
    connection_count = round(
        max_conns + 3.6 * capacity * delay_ms / 1000 or _UNLIMITED_CONNECTION_COUNT * arguments.core_fraction
    )
    steps = [(64, 0), (128, 0), (connection_count, delay_ms)] * (seconds // _STEP_SECONDS if max_conns else 0)
    summaries = [await load.run_wrk(url, _STEP_SECONDS, count, delay_ms=delay) for count, delay in steps]
    plan = LoadPlan(
        config=config,
        history=CursorHistory([SyncRequest(token=b"", model_version=1)], [0]),
        item_count=arguments.items,
        seed=time.time_ns(),
        start_time=time.time() + 3,
        end=seconds,
        surge_rate=20 * arguments.core_fraction,
        upload_surge_rate=20 * arguments.core_fraction,
        surge_end=seconds,
    )
    _, devices, shed_level = await asyncio.gather(
        load.run_wrk(url, seconds + 4, connection_count, delay_ms=delay_ms),
        run_fleet(plan, client_cores[:1]),
        read_shed_level(config, seconds),
    )
    report = {
        "shed_level": shed_level,
        "first_slate_p50_max_ms": [
            devices.get_latency_ms(("first_sync",), 0, plan.end, fraction) for fraction in (0.5, 1)
        ],
        "unanswered_attempt_count": round(devices.get_rate("connection_failure", 0, 100) * 100),
    }
    if summaries:
        *capacities, goodput = (mean(each.success_rate for each in summaries[index::3]) for index in range(3))
        offered_rate = mean(each.request_count / each.seconds for each in summaries[2::3])
        report |= {
            "capacities_per_s": list(map(round, capacities)),
            "offered_ratio": round(offered_rate / max(capacities), 2),
            "goodput_ratio": round(goodput / max(capacities), 3),
        }
    return report


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--items", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--core-fraction", type=float, default=1, help="the node's share of its core")
    arguments, (*other_cores, server_core) = parser.parse_args(), get_available_cores()
    client_count = max(len(other_cores[:16]) // 3, 1)
    client_cores, proxy_cores = other_cores[:client_count], other_cores[client_count:16]
    raise_open_file_limit()
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name)
        async with run_cluster(directory / "cluster", [[server_core]], arguments.items, {}) as cluster:
            load, config = (
                await create_sync_load(cluster, directory, arguments.items, client_cores),
                cluster.config,
            )
            await load.run_wrk(cluster.gateway_urls[0], WARMUP_SECONDS, 64)
            with limit_core(server_core, arguments.core_fraction):
                for has_limits in [True, False] * arguments.rounds:
                    ports = [get_free_port() for _ in range(3)]
                    directives = format_proxy_directives(
                        config.address, ports, arguments.core_fraction, has_limits=has_limits
                    )
                    gateway = replace(
                        config.gateway,
                        load_balancer_url=f"http://127.0.0.1:{ports[0]}",
                        load_balancer_first_slate_port=ports[1] * has_limits,
                        load_balancer_background_port=ports[2] * has_limits,
                    )
                    max_conns = int(re.findall(r"max_conns=(\d+)", directives)[0]) if has_limits else 0
                    command = configure_nginx(directory, directives, worker_count=len(proxy_cores))
                    async with run_server(command, ports[0], *proxy_cores):
                        report = await measure_overload(
                            replace(config, gateway=gateway), load, arguments, client_cores, max_conns
                        )
                    print(json.dumps({"has_limits": has_limits} | report), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
