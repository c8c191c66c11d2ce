"""One node on one core, with TLS, under overload.

Usage: python -m benchmarks.overload [--scenario surge|upload-burst|sync-all] [--devices N] [--rounds N]

surge         Finds the capacity for new sessions, each on a new connection. Then offers three times that for
              20 s on top of the resident devices, with 10% of all devices ignoring backoff.
upload-burst  Background uploads raise the resident devices' upload rate fivefold for 20 s.
sync-all      Publishes a version, after which all resident devices ask within the same instant.

The load generator needs about fifteen cores for each core of the node; with fewer, set --core-fraction.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import json
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.devices_per_core import MAX_SLATE_P99_MS, measure_utilizations
from benchmarks.serving.cluster import get_memory_mib, get_supervisors, run_cluster
from benchmarks.serving.fleet import run_fleet
from benchmarks.serving.history import record_history
from benchmarks.serving.load import MEAN_SESSION_SECONDS, LoadPlan
from benchmarks.serving.results import LAG_KINDS, SYNC_KINDS, LoadResult
from benchmarks.serving.slow_machine import TUNNEL_HOSTS, limit_core, run_tunnel
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.runtime.resources import get_available_cores

_START_DELAY_SECONDS = 3
_EVENT_SECONDS = 20


async def measure_capacity(plan: LoadPlan, cores: list[int], rate: float) -> list[float]:
    """Raise the offered `rate` of sessions until two steps exceed what is served. Return each step's rate."""
    slate_rates, saturated_count = [], 0
    while saturated_count < 2:
        start_time = time.time() + _START_DELAY_SECONDS
        step = dataclasses.replace(
            plan, start_time=start_time, device_count=0, surge_rate=rate, surge_start=0, surge_end=6, end=6
        )
        slate_rates.append((await run_fleet(step, cores)).get_rate("slate", 1, 6))
        saturated_count += slate_rates[-1] < 0.95 * rate
        rate *= 1.25
    return slate_rates


async def observe_node(cluster: LocalCluster, plan: LoadPlan, core_fraction: float) -> dict[str, object]:
    """Publish a version just before the event, and return the node's resource use."""
    await asyncio.sleep(plan.start_time + plan.surge_start - 8 - time.time())
    (utilization,) = await measure_utilizations(cluster.nodes, 5)
    initial_memory_mib = get_memory_mib(get_supervisors(cluster))
    async with open_operator(cluster.config) as operator:
        await operator.publish()
    await asyncio.sleep(plan.start_time + plan.surge_end - time.time())
    return {
        "utilization_before": round(utilization.total() / core_fraction, 2),
        "memory_mib_before_and_after": [initial_memory_mib, get_memory_mib(get_supervisors(cluster))],
    }


def get_recovery_seconds(result: LoadResult, overload_end: int, end: int) -> int:
    """Return how long after `overload_end` new requests last had a p99 above the target."""
    slow_seconds = [
        second + 1
        for second in range(overload_end, end)
        if result.get_latency_ms(SYNC_KINDS, second, second + 1, 0.99) > MAX_SLATE_P99_MS
    ]
    return max(slow_seconds, default=overload_end) - overload_end


def summarize_overload(result: LoadResult, start: int, overload_end: int, end: int) -> dict[str, object]:
    """A latency runs from when a request was first due, so that of a refused device is its whole wait."""
    report: dict[str, object] = {}
    for event in ("slate", "upload", "connect", "handshake", "connection_failure"):
        report[f"{event}_per_s_by_10_s"] = [
            round(result.get_rate(event, second, second + 10)) for second in range(start, end, 10)
        ]
    for kind in (*SYNC_KINDS, "upload"):
        report[f"{kind}_p50_p99_max_ms"] = [
            result.get_latency_ms((kind,), start, overload_end, fraction) for fraction in (0.5, 0.99, 1)
        ]
    for name, kinds in (("slate", SYNC_KINDS), ("generator_lag", LAG_KINDS)):
        report[f"{name}_p99_ms_by_second"] = [
            result.get_latency_ms(kinds, second, second + 1, 0.99) for second in range(start, end)
        ]
    return report | {
        "recovery_s": get_recovery_seconds(result, overload_end, end),
        "generator_lag_p99_ms": result.get_latency_ms(LAG_KINDS, start, end, 0.99),
        "wrong_answers": result.wrong_answers,
    }


async def run_scenario(
    cluster: LocalCluster, arguments: argparse.Namespace, client_cores: list[int]
) -> dict[str, object]:
    device_count = arguments.devices or round(15_000 * arguments.core_fraction)
    report: dict[str, object] = {"scenario": arguments.scenario, "devices": device_count}
    start = 10 + min(int(device_count / arguments.core_fraction) // 1500, 75)
    overload_end = start + (1 if arguments.scenario == "sync-all" else _EVENT_SECONDS)
    end = overload_end + (70 if arguments.scenario == "surge" else 20)
    plan = LoadPlan(
        config=cluster.config,
        # Devices take the tunnel's addresses for several gateways, and so they hedge as in a cluster.
        nodes=tuple(
            replace(cluster.config.address, name=host, host=host) for host in TUNNEL_HOSTS if arguments.tunnel
        ),
        history=await record_history(cluster.config),
        item_count=arguments.items,
        seed=time.time_ns(),
        start_time=0,
        end=end,
        device_count=device_count,
        ramp_end=start - 10,
        surge_start=start,
        surge_end=overload_end,
    )
    if arguments.scenario == "surge":
        first_rate = arguments.first_rate or 2000 * arguments.core_fraction
        report["capacity_steps_per_s"] = slate_rates = await measure_capacity(plan, client_cores, first_rate)
        plan = dataclasses.replace(plan, surge_rate=3 * max(slate_rates), ignore_backoff_fraction=0.1)
    elif arguments.scenario == "upload-burst":
        plan = dataclasses.replace(plan, upload_surge_rate=4 * device_count / MEAN_SESSION_SECONDS)
    else:
        plan = dataclasses.replace(plan, sync_all_at=start)
    plan = dataclasses.replace(plan, start_time=time.time() + _START_DELAY_SECONDS)
    result, resources = await asyncio.gather(
        run_fleet(plan, client_cores), observe_node(cluster, plan, arguments.core_fraction)
    )
    if plan.surge_rate:
        report["goodput_ratio"] = round(result.get_rate("slate", start, overload_end) / max(slate_rates), 3)
    return report | summarize_overload(result, start, overload_end, end) | resources


async def run_rounds(arguments: argparse.Namespace, cores: list[int], command_prefix: list[str]) -> None:
    host = TUNNEL_HOSTS[0] if arguments.tunnel else "127.0.0.1"
    gateway_settings = {"tls_enabled": True, "worker_count": arguments.workers, "niceness": 10}
    with tempfile.TemporaryDirectory() as directory:
        async with run_cluster(
            Path(directory, "cluster"),
            [cores[-1:]],
            arguments.items,
            {"listen_host": "0.0.0.0" if arguments.tunnel else host, "gateway": gateway_settings},
            hosts=[host],
            command_prefix=command_prefix,
        ) as cluster:
            with limit_core(cores[-1], arguments.core_fraction):
                for _ in range(arguments.rounds):
                    print(json.dumps(await run_scenario(cluster, arguments, cores[:-1])), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scenario", choices=["surge", "upload-burst", "sync-all"], default="surge")
    parser.add_argument("--devices", type=int, help="resident devices; default: 15,000 for a whole core")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--items", type=int, default=100_000)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--first-rate", type=float, help="sessions a second at which the search starts")
    parser.add_argument("--core-fraction", type=float, default=1, help="the node's share of its core")
    parser.add_argument("--tunnel", action="store_true", help="charge the node's core for every packet")
    arguments, cores = parser.parse_args(), get_available_cores()
    with run_tunnel(cores[-1]) if arguments.tunnel else contextlib.nullcontext([]) as command_prefix:
        asyncio.run(run_rounds(arguments, cores, command_prefix))


if __name__ == "__main__":
    main()
