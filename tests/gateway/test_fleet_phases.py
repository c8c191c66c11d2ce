"""The fleet benchmark's account of where the time goes."""

import math
import time

import psutil

from benchmarks.fleet.monitor import Monitor, Sample
from benchmarks.fleet.phases import Events, format_phases, summarize_phases
from benchmarks.fleet.results import LoadResult


def _create_sample(index: int, second: int) -> Sample:
    """Node `index` is that many seconds late in each phase. Node 9 is twice as busy, and never recovers."""
    busy_seconds = 0.8 if index == 9 else 0.4
    counts = {
        "core.user": busy_seconds,
        "core.idle": 1 - busy_seconds,
        "process.gateway.user": busy_seconds,
        "gateway_syncs_total.personalized": 1000,
        "gateway_uploads_total.acknowledged": 200,
    }
    gauges = {"catalog_replicas": 2, "catalog_loaded_replicas.old": 2, "gateway_ready": second >= index - 15}
    gauges["catalog_loaded_replicas.new"] = 2 if second >= 30 + index else 1
    if second >= 50 + index:
        counts["gateway_sync_libraries_total.old_vectors"] = 1
    if 70 < second <= (math.inf if index == 9 else 70 + index):
        counts["gateway_refusals_total.overloaded"] = 50
    return Sample(f"node-{index}", 1000 + second, True, counts, gauges)


def test_phases_have_the_quantiles_of_the_nodes_and_name_the_last():
    samples = [_create_sample(index, second) for index in range(10) for second in range(-19, 121)]
    result = LoadResult(counts={"adoption": {49: 1, 60: 8, 110: 1}})
    phases = summarize_phases(samples, result, Events(1000, range(10, 20), 120, 20, {"node-0": 70}))
    assert {name: phase.get("first_p50_p90_last_s") for name, phase in phases.items()} == {
        "start": [5, 9, 13, 14],
        "steady": None,
        "spread": [10, 14, 18, 19],
        "switch": [1, 5, 9, 10],
        "loss of node-0": [1, 5, math.inf, math.inf],
        "refill": None,
    }
    assert phases["refill"]["adoption_first_p50_p90_last_s"] == [1, 12, 12, 62]
    assert phases["spread"]["servers"]["core_percent"]["user"] == 44
    last_node = phases["spread"]["last_node"]
    assert (last_node["name"], last_node["worker_us_per_sync"]) == ("node-9", 800)
    assert "spread@20 [10/14/18/19]" in format_phases(phases)


def test_monitor_counts_only_the_cpu_time_since_its_previous_sample():
    process, initial_seconds = psutil.Process(), time.process_time()
    monitor = Monitor("machine", lambda: [process])
    target_seconds = time.process_time() + 0.2
    while time.process_time() < target_seconds:
        pass
    counts = monitor.take_sample().counts
    used_seconds = sum(counts.get(f"process.{process.name()}.{state}", 0) for state in ("user", "system"))
    assert 0.15 <= used_seconds <= time.process_time() - initial_seconds + 0.05  # The kernel counts in 10 ms.
