"""One node on one core, with TLS, under overload. The load generator needs about ten other cores.

Usage: python -m benchmarks.overload [--scenario surge|sync-all] [--directory REUSED]

surge     Finds the capacity for new sessions, each on a new connection. Then offers three times that for
          20 s on top of the resident devices, with 10% of all devices ignoring backoff.
sync-all  Publishes a version, after which all resident devices ask within the same instant.
"""

import argparse
import asyncio
import dataclasses
import json
import tempfile
import time
from pathlib import Path

from benchmarks.devices_per_core import MAX_SLATE_P99_MS, SYNC_KINDS
from benchmarks.serving.cluster import get_memory_mib, get_supervisors, run_cluster
from benchmarks.serving.core_speed import CoreSpeedProbe
from benchmarks.serving.fleet import run_fleet
from benchmarks.serving.load import LoadPlan, LoadResult
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.runtime.resources import get_available_cores

_START_DELAY_SECONDS = 3
_EVENT_START, _SURGE_END, _END = 30, 50, 180  # By the end, every refused device has returned.


async def measure_capacity(
    plan: LoadPlan, client_cores: list[int], probe: CoreSpeedProbe
) -> tuple[float, float]:
    """Raise the offered rate of sessions until two steps exceed what is served.

    Return the highest rate of slates, and the speed of the server's core at that time.
    """
    steps, rate, saturated_count = [], 1000.0, 0
    while saturated_count < 2:
        start_time = time.time() + _START_DELAY_SECONDS
        step = dataclasses.replace(
            plan, start_time=start_time, device_count=0, surge_rate=rate, surge_end=6, end=6
        )
        slate_rate = (await run_fleet(step, client_cores)).get_rate("slate", 1, 6)
        steps.append((slate_rate, probe.get_speed(start_time + 1, start_time + 6)))
        saturated_count += slate_rate < 0.95 * rate
        rate *= 1.25
    return max(steps)


async def sample_memory(cluster: LocalCluster, plan: LoadPlan) -> list[int]:
    samples = []
    for second in range(_EVENT_START - 2, _END, 4):
        await asyncio.sleep(plan.start_time + second - time.time())
        samples.append(get_memory_mib(get_supervisors(cluster)))
    return samples


async def publish_version(cluster: LocalCluster, plan: LoadPlan) -> None:
    await asyncio.sleep(plan.start_time + _EVENT_START - 2 - time.time())
    async with open_operator(cluster.config) as operator:
        await operator.publish()


def get_recovery_seconds(result: LoadResult, overload_end: int) -> int:
    """Return how long after `overload_end` new requests last had a p99 above the target."""
    slow_seconds = [
        second + 1
        for second in range(overload_end, _END)
        if result.get_latency_ms(SYNC_KINDS, second, second + 1, 0.99) > MAX_SLATE_P99_MS
    ]
    return max(slow_seconds, default=overload_end) - overload_end


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scenario", choices=["surge", "sync-all"], default="surge")
    parser.add_argument("--devices", type=int, default=15_000, help="resident devices")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--directory", type=Path, help="keeps the cluster and its settings between runs")
    arguments = parser.parse_args()
    server_core, *client_cores = get_available_cores()[::-1]
    probe = CoreSpeedProbe(server_core)
    settings = {"gateway": {"tls_enabled": True, "worker_count": arguments.workers}}
    report: dict[str, object] = {"scenario": arguments.scenario, "devices": arguments.devices}
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = (arguments.directory or Path(temporary_name)) / "cluster"
        async with run_cluster(directory, [[server_core]], arguments.items, settings) as cluster:
            plan = LoadPlan(
                gateways=cluster.gateways,
                secrets_directory=cluster.secret_files.directory,
                item_count=arguments.items,
                seed=time.time_ns(),
                start_time=0,
                end=_END,
                device_count=arguments.devices,
                ramp_end=_EVENT_START - 3,
            )
            if arguments.scenario == "surge":
                probe.start()
                capacity, capacity_speed = await measure_capacity(plan, client_cores, probe)
                plan = dataclasses.replace(
                    plan,
                    surge_rate=3 * capacity,
                    surge_start=_EVENT_START,
                    surge_end=_SURGE_END,
                    ignore_backoff_fraction=0.1,
                )
            else:
                plan = dataclasses.replace(plan, sync_all_at=_EVENT_START)
            plan = dataclasses.replace(plan, start_time=time.time() + _START_DELAY_SECONDS)
            result, memory_samples, _ = await asyncio.gather(
                run_fleet(plan, client_cores), sample_memory(cluster, plan), publish_version(cluster, plan)
            )
    overload_end = _SURGE_END if plan.surge_rate else _EVENT_START + 1
    if plan.surge_rate:
        goodput = result.get_rate("slate", _EVENT_START, _SURGE_END) / capacity
        speed = probe.get_speed(plan.start_time + _EVENT_START, plan.start_time + _SURGE_END)
        report |= {
            "capacity_per_s": capacity,
            "goodput_ratio": round(goodput, 2),
            "goodput_ratio_at_equal_core_speed": round(goodput * capacity_speed / speed, 2),
        }
    for event in ("slate", "changes_only", "sync_attempt", "connection_failure"):
        report[f"{event}_per_s_by_5_s"] = [
            round(result.get_rate(event, second, second + 5)) for second in range(_EVENT_START, _END, 5)
        ]
    for kind in (*SYNC_KINDS, "upload"):
        report[f"{kind}_p50_p99_ms"] = [
            result.get_latency_ms((kind,), _EVENT_START, overload_end, fraction) for fraction in (0.5, 0.99)
        ]
    report |= {
        "slate_p99_ms_by_5_s": [
            result.get_latency_ms(SYNC_KINDS, second, second + 5, 0.99)
            for second in range(overload_end, _END, 5)
        ],
        "recovery_s": get_recovery_seconds(result, overload_end),
        "memory_mib_before_and_peak": [memory_samples[0], max(memory_samples)],
        "generator_lag_p99_ms": round(1000 * (result.generator_lag.get_quantile(0.99) or 0)),
        "wrong_answers": result.wrong_answers,
    }
    print(json.dumps(report))


if __name__ == "__main__":
    asyncio.run(main())
