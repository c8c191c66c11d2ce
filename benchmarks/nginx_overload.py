"""One node on one core behind nginx, which has its own cores, under more load than it can serve.

Usage: python -m benchmarks.nginx_overload [--items 100000] [--seconds 10] [--rounds 3]

wrk holds 64 connections to find the capacity, and then offers three times that over 12,000, as far as
the answers let it. Meanwhile new installations ask for first slates.
The proxy runs deploy/nginx.conf without TLS, and then the same with no limits and one port for all requests.
"""

import asyncio
import json
import re
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.peers.nginx import configure_nginx
from benchmarks.serving.cluster import REPOSITORY, run_cluster
from benchmarks.serving.fleet import run_fleet
from benchmarks.serving.history import CursorHistory
from benchmarks.serving.load import LoadPlan
from benchmarks.serving.saturation import get_free_port, run_server
from benchmarks.slates import WARMUP_SECONDS, create_sync_load, measure_node, parse_arguments
from splitrank.config.node import NodeAddress
from splitrank.protocol.messages import SyncRequest
from splitrank.runtime.resources import get_available_cores, raise_open_file_limit

_OVERLOAD_CONNECTION_COUNT = 12_000


def format_proxy_directives(node: NodeAddress, ports: list[int], *, has_limits: bool) -> str:
    text = (REPOSITORY / "deploy" / "nginx.conf").read_text()
    text = re.sub(r"10\.0\.0\.1:74(\d\d)", lambda match: f"127.0.0.1:{node.base_port + int(match[1])}", text)
    for documented_port, port in zip((443, 7401, 7419), ports, strict=True):
        text = text.replace(f"listen {documented_port} ssl", f"listen 127.0.0.1:{port}")
        text = text.replace(f" {documented_port} splitrank", f" {port} splitrank")
    text = re.sub(r"ssl_certificate.*", "", text)
    return (
        text if has_limits else re.sub(r"max_conns=\d+", "", text).replace("keepalive 4096", "keepalive 256")
    )


async def main() -> None:
    arguments = parse_arguments(__doc__)
    raise_open_file_limit()
    other_cores = get_available_cores()[:-1][:16]
    proxy_cores, client_cores = other_cores[len(other_cores) // 3 :], other_cores[: len(other_cores) // 3 + 1]
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name)
        async with run_cluster(
            directory / "cluster", [[arguments.server_core]], arguments.items, {}
        ) as cluster:
            load = await create_sync_load(cluster, directory, arguments.items, client_cores)
            await measure_node(cluster, load, WARMUP_SECONDS)
            for has_limits in [True, False] * arguments.rounds:
                ports = [get_free_port() for _ in range(3)]
                url, config = f"http://127.0.0.1:{ports[0]}", cluster.config
                directives = format_proxy_directives(config.address, ports, has_limits=has_limits)
                command = configure_nginx(directory, directives, worker_count=len(proxy_cores))
                async with run_server(command, ports[0], *proxy_cores):
                    capacity = await load.run_wrk(url, arguments.seconds, 64)
                    gateway = replace(
                        config.gateway,
                        load_balancer_url=url,
                        load_balancer_first_slate_port=ports[1] * has_limits,
                    )
                    plan = LoadPlan(
                        config=replace(config, gateway=gateway),
                        history=CursorHistory([SyncRequest(token=b"", model_version=1)], [0]),
                        item_count=arguments.items,
                        seed=time.time_ns(),
                        start_time=time.time() + 3,
                        end=arguments.seconds + 10,
                        surge_rate=20,
                        surge_end=arguments.seconds,
                    )
                    delay_ms = int(1000 * _OVERLOAD_CONNECTION_COUNT / (3.4 * capacity.success_rate))
                    overload, first_slates = await asyncio.gather(
                        load.run_wrk(
                            url, arguments.seconds + 4, _OVERLOAD_CONNECTION_COUNT, delay_ms=delay_ms
                        ),
                        run_fleet(plan, get_available_cores()[-2:-1]),
                    )
                report = {
                    "has_limits": has_limits,
                    "capacity_per_s": round(capacity.success_rate),
                    "offered_ratio": round(
                        overload.request_count / overload.seconds / capacity.success_rate, 2
                    ),
                    "goodput_ratio": round(overload.success_rate / capacity.success_rate, 2),
                    "first_slate_p50_max_ms": [
                        first_slates.get_latency_ms(("first_sync",), 0, plan.end, each) for each in (0.5, 1)
                    ],
                }
                print(json.dumps(report), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
