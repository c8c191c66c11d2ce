"""One node on one core, with TLS, under overload. The load generator needs about twenty other cores.

Usage: python -m benchmarks.overload [--scenario surge|upload-burst|sync-all] [--devices N] [--workers N]

surge         Finds the capacity for new sessions, each on a new connection. Then offers three times that for
              20 s on top of the resident devices, with 10% of all devices ignoring backoff.
upload-burst  Background uploads raise the resident devices' upload rate fivefold for 20 s.
sync-all      Publishes a version, after which all resident devices ask within the same instant.
"""

import argparse
import asyncio
import dataclasses
import json
import tempfile
import time
from pathlib import Path

from benchmarks.devices_per_core import MAX_SLATE_P99_MS, measure_utilizations
from benchmarks.serving.cluster import get_memory_mib, get_supervisors, run_cluster
from benchmarks.serving.core_speed import CoreSpeedProbe
from benchmarks.serving.fleet import run_fleet
from benchmarks.serving.history import record_history
from benchmarks.serving.load import MEAN_SESSION_SECONDS, LoadPlan
from benchmarks.serving.results import LAG_KINDS, SYNC_KINDS, LoadResult
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.runtime.resources import get_available_cores

_START_DELAY_SECONDS = 3
_EVENT_SECONDS = 20


async def measure_capacity(plan: LoadPlan, cores: list[int], probe: CoreSpeedProbe) -> tuple[float, float]:
    """Raise the offered rate of sessions until two steps exceed what is served, and repeat the best step.

    Return its median rate of slates, and the speed of the server's core at that time.
    """

    async def run_step(rate: float) -> tuple[float, float]:
        start_time = time.time() + _START_DELAY_SECONDS
        step = dataclasses.replace(
            plan, start_time=start_time, device_count=0, surge_rate=rate, surge_start=0, surge_end=6, end=6
        )
        slate_rate = (await run_fleet(step, cores)).get_rate("slate", 1, 6)
        return slate_rate, probe.get_speed(start_time + 1, start_time + 6)

    steps: dict[float, tuple[float, float]] = {}
    while sum(slate_rate < 0.95 * rate for rate, (slate_rate, _) in steps.items()) < 2:
        rate = 2000 * 1.25 ** len(steps)
        steps[rate] = await run_step(rate)
    best_rate = max(steps, key=steps.__getitem__)
    return sorted([steps[best_rate], await run_step(best_rate), await run_step(best_rate)])[1]


async def observe_node(cluster: LocalCluster, plan: LoadPlan) -> dict[str, object]:
    """Publish a version just before the event, and return the node's resource use."""
    await asyncio.sleep(plan.start_time + plan.surge_start - 8 - time.time())
    (utilization,) = await measure_utilizations(cluster.nodes, 5)
    initial_memory_mib = get_memory_mib(get_supervisors(cluster))
    async with open_operator(cluster.config) as operator:
        await operator.publish()
    await asyncio.sleep(plan.start_time + plan.surge_end - time.time())
    return {
        "utilization_before": round(utilization.total(), 2),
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


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scenario", choices=["surge", "upload-burst", "sync-all"], default="surge")
    parser.add_argument("--devices", type=int, default=15_000, help="resident devices")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--items", type=int, default=100_000)
    arguments = parser.parse_args()
    server_core, *client_cores = get_available_cores()[::-1]
    probe = CoreSpeedProbe(server_core)
    settings = {"gateway": {"tls_enabled": True, "worker_count": arguments.workers, "niceness": 10}}
    report: dict[str, object] = {"scenario": arguments.scenario, "devices": arguments.devices}
    start = 10 + min(arguments.devices // 1000, 75)
    overload_end = start + (1 if arguments.scenario == "sync-all" else _EVENT_SECONDS)
    end = overload_end + (70 if arguments.scenario == "surge" else 20)
    with tempfile.TemporaryDirectory() as directory:
        async with run_cluster(
            Path(directory, "cluster"), [[server_core]], arguments.items, settings
        ) as cluster:
            plan = LoadPlan(
                config=cluster.config,
                history=await record_history(cluster.config),
                item_count=arguments.items,
                seed=time.time_ns(),
                start_time=0,
                end=end,
                device_count=arguments.devices,
                ramp_end=start - 10,
                surge_start=start,
                surge_end=overload_end,
            )
            if arguments.scenario == "surge":
                probe.start()
                capacity, capacity_speed = await measure_capacity(plan, client_cores, probe)
                plan = dataclasses.replace(plan, surge_rate=3 * capacity, ignore_backoff_fraction=0.1)
            elif arguments.scenario == "upload-burst":
                plan = dataclasses.replace(
                    plan, upload_surge_rate=4 * arguments.devices / MEAN_SESSION_SECONDS
                )
            else:
                plan = dataclasses.replace(plan, sync_all_at=start)
            plan = dataclasses.replace(plan, start_time=time.time() + _START_DELAY_SECONDS)
            result, resources = await asyncio.gather(
                run_fleet(plan, client_cores), observe_node(cluster, plan)
            )
    if plan.surge_rate:
        goodput = result.get_rate("slate", start, overload_end) / capacity
        speed = probe.get_speed(plan.start_time + start, plan.start_time + overload_end)
        report |= {
            "capacity_per_s": capacity,
            "goodput_ratio": round(goodput, 2),
            "goodput_ratio_at_equal_core_speed": round(goodput * capacity_speed / speed, 2),
        }
    for event in ("slate", "upload", "handshake", "connection_failure"):
        report[f"{event}_per_s_by_10_s"] = [
            round(result.get_rate(event, second, second + 10)) for second in range(start, end, 10)
        ]
    for kind in (*SYNC_KINDS, "upload"):
        report[f"{kind}_p50_p99_ms"] = [
            result.get_latency_ms((kind,), start, overload_end, fraction) for fraction in (0.5, 0.99)
        ]
    report |= {
        "slate_p99_ms_by_5_s": [
            result.get_latency_ms(SYNC_KINDS, second, second + 5, 0.99)
            for second in range(overload_end, end, 5)
        ],
        **{
            f"{name}_p99_ms_by_second": [
                result.get_latency_ms(kinds, second, second + 1, 0.99)
                for second in range(overload_end, overload_end + 16)
            ]
            for name, kinds in (("slate", SYNC_KINDS), ("generator_lag", LAG_KINDS))
        },
        "recovery_s": get_recovery_seconds(result, overload_end, end),
        "generator_lag_p99_ms": result.get_latency_ms(LAG_KINDS, start, end, 0.99),
        "wrong_answers": result.wrong_answers,
    }
    print(json.dumps(report | resources))


if __name__ == "__main__":
    asyncio.run(main())
