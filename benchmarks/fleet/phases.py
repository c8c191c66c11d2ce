"""Where the time of a run went: when the nodes finished each phase, and what their cores did meanwhile.

It reads the samples of monitor.py, so times have a resolution of 1 to 2 s. It is no part of the verdict.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from benchmarks.fleet.monitor import CORE_STATES, Sample
from benchmarks.fleet.results import LoadResult

_FRACTIONS = 0, 0.5, 0.9, 1
_NORMAL_SECONDS = 10
_MIN_INTERVAL_SECONDS = 5
_REFILL_SECONDS = 30
_MIN_SYNC_RATE = 20  # A node with fewer syncs may have a second without an upload.
_SLOW_ROUND_SECONDS = 0.05


class Events(NamedTuple):
    """Times are seconds since `start_time`, which is the Unix time at which the load starts."""

    start_time: float
    steady_seconds: range
    end_second: int
    reencoding_second: float | None  # When the command started.
    loss_seconds: dict[str, float]  # By the lost machine.


def _sum_counts(counts: dict[str, float], prefix: str) -> float:
    return sum(count for name, count in counts.items() if name.startswith(prefix))


def _has_loaded_two_spaces(sample: Sample) -> bool:
    counts = [count for name, count in sample.gauges.items() if name.startswith("catalog_loaded_replicas.")]
    return sum(count >= sample.gauges.get("catalog_replicas", 1) for count in counts) > 1


def _is_normal(sample: Sample) -> bool:
    """Return whether the node acknowledges uploads, and delays, drops or refuses at most 1% of its work."""
    counts, prefix = sample.counts, "gateway_request_seconds_bucket."
    rounds = {float(name.removeprefix(prefix)): n for name, n in counts.items() if name.startswith(prefix)}
    slow_count = sum(count for bound, count in rounds.items() if bound > _SLOW_ROUND_SECONDS)
    sync_count = _sum_counts(counts, "gateway_syncs_total")
    refused_count = _sum_counts(counts, "gateway_refusals") + _sum_counts(counts, "gateway_shed_datagrams")
    return sync_count < _MIN_SYNC_RATE > refused_count or (
        "gateway_uploads_total.acknowledged" in counts
        and slow_count <= 0.01 * sum(rounds.values())
        and refused_count <= 0.01 * sync_count
    )


def _find_first_time(samples: Sequence[Sample], predicate: Callable[[Sample], object]) -> float:
    return next((each.time for each in samples if predicate(each)), math.inf)


def _find_recovery_time(samples: Sequence[Sample]) -> float:
    """Return the start of the first _NORMAL_SECONDS normal samples."""
    is_normal, indexes = list(map(_is_normal, samples)), range(len(samples) - _NORMAL_SECONDS + 1)
    return next((samples[i].time - 1 for i in indexes if all(is_normal[i : i + _NORMAL_SECONDS])), math.inf)


def summarize_usage(samples: Sequence[Sample]) -> dict[str, Any]:
    """Return the percentages of the cores' time by state and by process, and the cost of a sync."""
    counts = Counter[str]()
    for sample in samples:
        counts.update(sample.counts)
    core_seconds, processes = _sum_counts(counts, "core.") or math.nan, defaultdict[str, Any](dict)
    for name, count in counts.most_common():
        if name.startswith("process.") and (percent := round(100 * count / core_seconds, 1)):
            role, _, state = name.removeprefix("process.").rpartition(".")
            processes[role][state] = percent
    sync_count = _sum_counts(counts, "gateway_syncs_total")
    worker_seconds = counts["process.gateway.user"] + counts["process.gateway.system"]
    return {
        "core_percent": {each: round(100 * counts[f"core.{each}"] / core_seconds, 1) for each in CORE_STATES},
        "process_percent": processes,
        "syncs_per_core_s": round(sync_count / core_seconds, 1),
        "worker_us_per_sync": round(1e6 * worker_seconds / sync_count) if sync_count else None,
    }


def _summarize_interval(samples: Sequence[Sample], result: LoadResult, seconds: range) -> dict[str, Any]:
    """`samples` are those of `seconds`."""
    sync_rate, packet_counts = result.get_rate("slate", seconds) or math.nan, Counter[str]()
    for sample in samples:
        side = "servers" if sample.is_server else "generators"
        packet_counts.update({f"{side}.{n}": c for n, c in sample.counts.items() if ".packets_" in n})
    datagram_events = "sync_attempt_datagram", "upload_attempt_datagram", "received_datagram"
    return {
        "seconds": [seconds.start, seconds.stop],
        "p50_p99_ms": {
            kind: [result.get_latency_ms(kind, seconds, fraction) for fraction in (0.5, 0.99)]
            for kind in ("sync", "upload", "generator_lag")
        },
        "datagrams_per_sync": round(sum(result.get_rate(e, seconds) for e in datagram_events) / sync_rate, 2),
        "packets_per_sync": {n: round(c / len(seconds) / sync_rate, 2) for n, c in packet_counts.items()},
        "servers": summarize_usage([each for each in samples if each.is_server]),
        "generators": summarize_usage([each for each in samples if not each.is_server]),
    }


def _get_quantiles(values: Sequence[float], weights: Sequence[float] | None = None) -> list[float]:
    return np.quantile(values, _FRACTIONS, weights=weights, method="inverted_cdf").round(1).tolist()


def summarize_phases(samples: Sequence[Sample], result: LoadResult, events: Events) -> dict[str, Any]:
    """Return each phase's durations, the usage until 90% of the nodes had finished, and the last node's."""
    start_time, end_second = events.start_time, events.end_second
    loss_times = {name: start_time + second for name, second in events.loss_seconds.items()}
    samples = [
        s for s in samples if s.time <= min(start_time + end_second, loss_times.get(s.machine, math.inf))
    ]
    nodes = defaultdict[str, list[Sample]](list)
    for sample in samples:
        if sample.is_server:
            nodes[sample.machine].append(sample)

    def select_samples(candidates: Sequence[Sample], seconds: range) -> list[Sample]:
        return [each for each in candidates if seconds.start < each.time - start_time <= seconds.stop]

    def summarize_interval(seconds: range) -> dict[str, Any]:
        return _summarize_interval(select_samples(samples, seconds), result, seconds)

    def summarize_phase(phase_time: float, finish_times: dict[str, float]) -> dict[str, Any]:
        quantiles = _get_quantiles([max(each - phase_time, 0) for each in finish_times.values()])
        first = math.floor(phase_time - start_time)
        ends = (
            min(phase_time - start_time + max(q, _MIN_INTERVAL_SECONDS), end_second) for q in quantiles[2:]
        )
        until_most, until_last = (range(first, max(math.ceil(end), first + 1)) for end in ends)
        last_name = max(finish_times, key=finish_times.__getitem__)
        return {
            "first_p50_p90_last_s": quantiles,
            **summarize_interval(until_most),
            "last_node": {"name": last_name, **summarize_usage(select_samples(nodes[last_name], until_last))},
        }

    def find_times(predicate: Callable[[Sample], object]) -> dict[str, float]:
        return {name: _find_first_time(each, predicate) for name, each in nodes.items()}

    ready_times = find_times(lambda sample: sample.gauges.get("gateway_ready"))
    phases = {
        "start": summarize_phase(min(each[0].time for each in nodes.values()) - 1, ready_times),
        "steady": summarize_interval(events.steady_seconds),
    }
    if events.reencoding_second is not None and (adoptions := result.counts.get("adoption")):
        phases["spread"] = summarize_phase(
            start_time + events.reencoding_second, find_times(_has_loaded_two_spaces)
        )
        # Only a node that serves devices shows its switch.
        switch_times = find_times(lambda sample: "gateway_sync_libraries_total.old_vectors" in sample.counts)
        if switch_times := {name: each for name, each in switch_times.items() if math.isfinite(each)}:
            phases["switch"] = summarize_phase(start_time + min(adoptions), switch_times)
        delays = [second + 1 - min(adoptions) for second in adoptions]
        phases["refill"] = {"adoption_first_p50_p90_last_s": _get_quantiles(delays, [*adoptions.values()])}
        phases["refill"] |= summarize_interval(range(end_second - _REFILL_SECONDS, end_second))
    for lost_name, loss_time in sorted(loss_times.items(), key=lambda pair: pair[1]):
        recovery_times = {
            name: _find_recovery_time([sample for sample in each if sample.time > loss_time])
            for name, each in nodes.items()
            if loss_times.get(name, math.inf) > loss_time + _NORMAL_SECONDS
        }
        phases[f"loss of {lost_name}"] = summarize_phase(loss_time, recovery_times)
    return dict(sorted(phases.items(), key=lambda pair: pair[1]["seconds"]))


def _format_usage(usage: dict[str, Any]) -> str:
    worker = usage["process_percent"].get("gateway", {})
    percents = "/".join(f"{each:.0f}" for each in usage["core_percent"].values())
    return f"{percents} wait={worker.get('runnable', 0):.0f} {usage['worker_us_per_sync'] or '-'}us"


def format_phases(phases: dict[str, Any]) -> str:
    """Return a line for each phase. `wait` is the percentage of time in which workers waited for a core."""
    lines = [f"phase@s [first/p50/p90/last s] p50/p99 ms, % {'/'.join(CORE_STATES)}, worker per sync"]
    for name, phase in phases.items():
        line = f"{name}@{phase['seconds'][0]}"
        if durations := phase.get("first_p50_p90_last_s"):
            line += f" [{'/'.join(f'{each:.0f}' for each in durations)}]"
        for kind in ("sync", "upload") if name != "start" else ():
            line += " {}={:g}/{:g}".format(kind, *phase["p50_p99_ms"][kind])
        line += f" {_format_usage(phase['servers'])}"
        if last_node := phase.get("last_node"):
            line += f"; last {last_node['name']} {_format_usage(last_node)}"
        lines.append(line)
    return "\n".join(lines)
