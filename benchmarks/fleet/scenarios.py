"""The load of each scenario, and the verdict on a run. Both are the same on one host and on many machines."""

import argparse
import math
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import groupby
from typing import Any

import msgspec
from msgspec.structs import replace

from benchmarks.fleet.load import LoadPlan, Surge
from benchmarks.fleet.results import LoadResult
from benchmarks.fleet.surge import summarize_surge
from splitrank.simulation.checker.verdict import Verdict

DESCRIPTIONS = {
    "capacity": "a feature space change, and then the loss of the busiest machine. With --surge-factor, new "
    "sessions arrive that many times as often for 15 s from the change on",
    "steady": "no event",
    "saturation": "additional sessions in ten rising steps up to --rate, to find the most syncs a second",
    "overload": "for 60 s, syncs are offered at --surge-factor (3) times --rate, the result of `saturation`",
    "upload-burst": "for 60 s, uploads arrive at --rate",
    "udp-blocked": "every datagram is lost from the event on",
    "power-loss": "every node loses power for 5 s",
    "site-loss": "a site is cut off from the other nodes and from the devices",
    "zone-loss": "the nodes are in three zones, and that of the store's leader falls silent",
    "mobile": "devices have a round trip of 60 ms, and 2%% of datagrams are lost in each direction. The "
    "busiest machine is lost after 30 s",
}
TRANSPORTS = {
    "reference": {},
    "reference-websocket": {"uses_web_sockets": True},
    "datagram": {"udp_fraction": 1.0},
    "fallback": {"udp_fraction": 0.0},
    "fallback-websocket": {"udp_fraction": 0.0, "uses_web_sockets": True},
    "websocket": {"udp_fraction": 0.0, "uses_web_sockets": True, "reconnect_fraction": 1.0},
}
MAX_SLATE_P99_MS = 100
MAX_SUMMARY_LENGTH = 460  # Four fit 2,000 characters with their labels.
POWER_LOSS_SECONDS = 5
WINDOW_SECONDS = 10
_MAX_WINDOW_P99_MS = 250
_MIN_VALID_TILE_FRACTION = 0.97
_MAX_FALLBACK_TILE_FRACTION = 0.01
_SDK_DEVICE_COUNT = 100
_MAX_ADOPTION_SECONDS = 120
_MIN_ADOPTION_WINDOW_SECONDS = 80  # By then every scrolling device has had a sync.
_MAX_REFILL_MINUTES = 20
_MAX_LAG_P99_MS = 20
_MAX_BACKGROUND_P99_MS = 30_000
_SURGE_SECONDS = 60
_RELEASE_SURGE_SECONDS = 15
_STEP_COUNT = 10
_SECONDS_BEFORE_MOBILE_LOSS = 30
_SETTLING_SECONDS = {"sync": 90, "upload": 60}  # From a loss until the latency should be as before.
_SYNCS_PER_DEVICE_SECOND = 4.7 / 250


class Scenario(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    device_count: int
    transport: str = "reference"
    rate: float = 0.0
    surge_factor: float = 0.0
    has_retry_port: bool = True
    seconds: int = 0  # Of the measured interval. Default: what the scenario needs.

    @property
    def event_time(self) -> int:
        steady_seconds = _SECONDS_BEFORE_MOBILE_LOSS if self.name == "mobile" else WINDOW_SECONDS
        return LoadPlan(device_count=0).warmup_seconds + steady_seconds

    def create_plan(self) -> LoadPlan:
        plan = LoadPlan(
            device_count=self.device_count,
            measured_seconds=130,
            sdk_device_count=_SDK_DEVICE_COUNT,
            **TRANSPORTS[self.transport],
        )
        start, end = self.event_time, self.event_time + _SURGE_SECONDS
        match self.name:
            case "capacity":
                plan = replace(plan, measured_seconds=600)
                if self.surge_factor > 1:
                    surge_rate = (self.surge_factor - 1) * self.device_count / plan.mean_session_seconds
                    surge = Surge(0, _RELEASE_SURGE_SECONDS, surge_rate, follows_release=True)
                    plan = replace(plan, surges=(surge,))
            case "steady" | "site-loss":
                plan = replace(plan, measured_seconds=70)
            case "saturation":
                times = [start + WINDOW_SECONDS * step for step in range(_STEP_COUNT + 1)]
                steps = (
                    Surge(*times[i : i + 2], self.rate * (i + 1) / _STEP_COUNT) for i in range(_STEP_COUNT)
                )
                plan = replace(plan, surges=tuple(steps), measured_seconds=times[-1] - plan.warmup_seconds)
            case "overload":
                surge_rate = (
                    self.surge_factor or 3
                ) * self.rate - self.device_count * _SYNCS_PER_DEVICE_SECOND
                plan = replace(plan, surges=(Surge(start, end, surge_rate),), measured_seconds=190)
            case "upload-burst":
                surge_rate = self.rate - self.device_count / plan.mean_session_seconds
                plan = replace(plan, surges=(Surge(start, end, surge_rate, is_upload=True),))
            case "udp-blocked":
                plan = replace(plan, udp_blocking_time=start)
            case "mobile":
                plan = replace(plan, round_trip_seconds=0.06, loss_fraction=0.02, measured_seconds=150)
        return replace(plan, measured_seconds=self.seconds or plan.measured_seconds)


def add_scenario_arguments(parser: argparse.ArgumentParser) -> None:
    descriptions = "; ".join(f"{name}: {text}" for name, text in DESCRIPTIONS.items())
    parser.add_argument("name", choices=DESCRIPTIONS, metavar="SCENARIO", help=descriptions)
    parser.add_argument("--devices", dest="device_count", type=int, required=True, help="scrolling at once")
    parser.add_argument("--transport", choices=TRANSPORTS, default="reference")
    parser.add_argument("--rate", type=float, default=0.0, help="requests a second")
    parser.add_argument("--surge-factor", type=float, default=0.0, help="for `capacity` and `overload`")
    parser.add_argument(
        "--no-retry-port",
        dest="has_retry_port",
        action="store_false",
        help="on one host, turn gateway.retry_port_enabled off",
    )
    parser.add_argument("--seconds", type=int, default=0, help="measured after the warm-up of 75 s")


def _split_windows(seconds: range) -> Iterable[range]:
    return (seconds[index : index + WINDOW_SECONDS] for index in range(0, len(seconds), WINDOW_SECONDS))


def _find_worst_window(scenario: Scenario, result: LoadResult, seconds: range) -> tuple[float, int]:
    """Return the highest slate p99 in ms of any WINDOW_SECONDS after the warm-up, and their first second."""
    starts = range(scenario.create_plan().warmup_seconds, seconds.stop - WINDOW_SECONDS + 1)
    windows = ((result.get_latency_ms("sync", range(each, each + WINDOW_SECONDS)), each) for each in starts)
    return max(windows, default=(math.nan, 0))


def _list_slow_seconds(scenario: Scenario, result: LoadResult, seconds: range) -> list[int]:
    """Return those after the warm-up whose syncs alone exceed the bound of a window."""
    return [
        second
        for second in range(scenario.create_plan().warmup_seconds, seconds.stop)
        if result.get_latency_ms("sync", range(second, second + 1)) > _MAX_WINDOW_P99_MS
    ]


def _get_tile_fractions(result: LoadResult, seconds: range) -> tuple[float, float]:
    """Return the share of demanded tiles that are fresh, unrepeated and re-ranked, and that of fallbacks."""
    return (
        result.get_fraction("valid_tile", "demanded_tile", seconds),
        result.get_fraction("fallback_tile", "displayed_tile", seconds),
    )


def _get_recovery_seconds(result: LoadResult, seconds: range, kind: str = "sync") -> float:
    """Return the time until new syncs meet the latency bound in each of ten consecutive seconds."""
    is_normal = [result.get_latency_ms(kind, range(each, each + 1)) <= MAX_SLATE_P99_MS for each in seconds]
    indexes = range(len(seconds) - WINDOW_SECONDS + 1)
    return next((index for index in indexes if all(is_normal[index : index + WINDOW_SECONDS])), math.inf)


def _get_lasting_recovery_seconds(result: LoadResult, seconds: range) -> float:
    """Like `_get_recovery_seconds`, but every later window of WINDOW_SECONDS must meet the bound too."""
    start_index = 0
    for index in range(len(seconds) - WINDOW_SECONDS + 1):
        if not result.get_latency_ms("sync", seconds[index : index + WINDOW_SECONDS]) <= MAX_SLATE_P99_MS:
            start_index = index + 1
    return start_index + _get_recovery_seconds(result, seconds[start_index:])


def _summarize_power_loss(result: LoadResult, seconds: range, return_second: float | None) -> dict[str, Any]:
    """By default, the power returns POWER_LOSS_SECONDS after the last second of slates before the outage."""
    if return_second is None:
        silent_seconds = (each for each in seconds if not result.counts.get("slate", {}).get(each))
        return_second = next(silent_seconds, seconds.stop) - 1 + POWER_LOSS_SECONDS
    since_return = range(int(return_second), seconds.stop)
    return {
        "power_return_s": since_return.start,
        "first_normal_s": _get_recovery_seconds(result, since_return),
        "recovery_s": _get_lasting_recovery_seconds(result, since_return),
    }


def _summarize_loss(result: LoadResult, seconds: range, loss_second: int) -> dict[str, Any]:
    before, since_loss = range(seconds.start, loss_second), range(loss_second, seconds.stop)
    return {
        "loss_s": loss_second,
        "max_wait_s": {
            kind: result.get_latency_ms(kind, since_loss[:-15], 1) / 1000 for kind in _SETTLING_SECONDS
        },
        "p99_ms_before_and_settled": {  # A request that a loss delays may have started before it.
            kind: [result.get_latency_ms(kind, each) for each in (before[:-2], since_loss[settling_seconds:])]
            for kind, settling_seconds in _SETTLING_SECONDS.items()
        },
    }


def _summarize_backlog(scenario: Scenario, result: LoadResult, end_second: int) -> dict[str, float]:
    """Return how long the syncs that wait at `end_second` take, and how long the spare capacity needs."""
    waits = sorted(
        wait
        for second, counts in result.latencies["sync"].items()
        for microseconds, count in counts.items()
        if second < end_second and (wait := second + 0.5 + microseconds / 1e6 - end_second) > 0
        for _ in range(count)
    ) or [0.0]
    spare_rate = scenario.rate - scenario.device_count * _SYNCS_PER_DEVICE_SECOND
    p50, p99, longest = (
        round(wait) if (wait := waits[int(fraction * (len(waits) - 1))]) < 1e8 else math.inf
        for fraction in (0.5, 0.99, 1)
    )
    needed_seconds = round(len(waits) / spare_rate)
    return {
        "sync_count": len(waits),
        "needed_s": needed_seconds,
        "p50_s": p50,
        "p99_s": p99,
        "max_s": longest,
    }


def _estimate_refill_minutes(result: LoadResult, seconds: range) -> float:
    """Return the scrolling time in which a device gets all new vectors, at the measured rate of refills."""

    def get_share_per_sync(*names: str) -> float:
        share, sync_rate = (
            sum(result.get_rate(f"{name}_refill_{unit}", seconds) for name in names)
            for unit in ("ppm", "sync")
        )
        return share / 1e6 / (sync_rate or 1e-9) or 1e-9

    sync_count = 1 / get_share_per_sync("first", "later")
    # Most syncs of a run are a device's first in the new space, which has no room for further blocks.
    if (first_share := get_share_per_sync("first")) < (later_share := get_share_per_sync("later")) / 2:
        sync_count = 1 + (1 - first_share) / later_share
    return round(sync_count / _SYNCS_PER_DEVICE_SECOND / 60, 1)


def _list_misses(scenario: Scenario, result: LoadResult, verdict: Verdict, seconds: range) -> list[str]:
    """Return the conditions of being well served that the run misses. Shedding is no way to meet them."""
    shed_rate = sum(result.get_rate(event, seconds) for event in ("degraded_slate", "outdated_slate"))
    valid_fraction, fallback_fraction = _get_tile_fractions(result, seconds)
    conditions = {
        "slate_p99": result.get_latency_ms("sync", seconds) <= MAX_SLATE_P99_MS,
        "window_p99": _find_worst_window(scenario, result, seconds)[0] <= _MAX_WINDOW_P99_MS,
        "valid_tiles": valid_fraction >= _MIN_VALID_TILE_FRACTION,
        "fallback_tiles": fallback_fraction <= _MAX_FALLBACK_TILE_FRACTION,
        "full_slates": shed_rate <= 0.01 * result.get_rate("slate", seconds),
        "upload_p99": not result.get_latency_ms("upload", seconds) > _MAX_BACKGROUND_P99_MS,
        "pack_p99": not result.get_latency_ms("pack", seconds) > _MAX_BACKGROUND_P99_MS,
        "promises": not (result.wrong_answers or verdict.metrics["safety_violation_count"]),
        "generator": result.get_latency_ms("generator_lag", seconds) <= _MAX_LAG_P99_MS
        and "generator_out_of_sockets" not in result.counts,
    }
    if scenario.name == "capacity":
        conditions["adoption"] = (
            result.get_adoption_seconds() <= _MAX_ADOPTION_SECONDS
            and seconds.start <= min(result.counts["adoption"]) <= seconds.stop - _MIN_ADOPTION_WINDOW_SECONDS
        )
        conditions["refill"] = _estimate_refill_minutes(result, seconds) <= _MAX_REFILL_MINUTES
    return [name for name, is_met in conditions.items() if not is_met]


def _summarize_event(
    scenario: Scenario, result: LoadResult, seconds: range, fault_second: float | None
) -> dict[str, Any]:
    since_event = range(scenario.event_time, seconds.stop)
    match scenario.name:
        case "capacity":
            release_second = min(result.counts.get("adoption", [None]))
            return {
                "release_s": release_second,
                "adoption_p99_s": result.get_adoption_seconds(),
                "refill_minutes": _estimate_refill_minutes(result, seconds),
            }
        case "saturation":
            return {
                "max_syncs_per_s": max(result.get_rate("slate", each) for each in _split_windows(seconds))
            }
        case "overload":
            return {
                **summarize_surge(result, since_event[:_SURGE_SECONDS], scenario.rate, WINDOW_SECONDS),
                "recovery_s": _get_recovery_seconds(result, since_event[_SURGE_SECONDS:]),
                "udp_recovery_s": _get_recovery_seconds(
                    result, since_event[_SURGE_SECONDS:], "udp_device_sync"
                ),
                "p99_ms_after_surge": [
                    result.get_latency_ms("sync", range(each, each + 1))
                    for each in since_event[_SURGE_SECONDS:][: 3 * WINDOW_SECONDS]
                ],
                "removal_p99_s": result.get_latency_ms("removal_delay", range(seconds.stop)) / 1000,
                "backlog": _summarize_backlog(scenario, result, scenario.event_time + _SURGE_SECONDS),
            }
        case "udp-blocked":  # Every device has probed HTTPS after a minute.
            return {"fallback_syncs_per_s": round(result.get_rate("slate", since_event[_SURGE_SECONDS:]))}
        case "power-loss":
            return _summarize_power_loss(result, seconds, fault_second)
        case "site-loss" | "zone-loss" | "mobile":
            return _summarize_loss(result, seconds, int(fault_second or scenario.event_time))
    return {}


def summarize_run(
    scenario: Scenario,
    result: LoadResult,
    verdict: Verdict,
    seconds: range,
    fault_second: float | None = None,
) -> dict[str, Any]:
    """`fault_second` is that of the first machine's loss, or in `power-loss` that of the power's return."""
    misses, windows = _list_misses(scenario, result, verdict, seconds), list(_split_windows(seconds))
    return {
        **msgspec.structs.asdict(replace(scenario, seconds=len(seconds))),
        "rates_per_s": {event: round(result.get_rate(event, seconds), 1) for event in sorted(result.counts)},
        "rates_by_window": {
            event: [round(result.get_rate(event, window)) for window in windows]
            for event in sorted(result.counts)
        },
        "p99_ms_by_window": {
            kind: [result.get_latency_ms(kind, window) for window in windows]
            for kind in sorted(result.latencies)
        },
        "p50_p99_p999_ms": {
            kind: [result.get_latency_ms(kind, seconds, fraction) for fraction in (0.5, 0.99, 0.999)]
            for kind in sorted(result.latencies)
        },
        "worst_window_p99_ms_and_start_s": _find_worst_window(scenario, result, seconds),
        "slow_seconds": _list_slow_seconds(scenario, result, seconds),
        "valid_and_fallback_tile_fractions": _get_tile_fractions(result, seconds),
        "checked_upload_count": verdict.details["acknowledged_upload_count"],
        "violations": {name: check.examples[:2] for name, check in verdict.checks.items() if check.examples},
        "wrong_answers": result.wrong_answers,
        **_summarize_event(scenario, result, seconds, fault_second),
        "misses": misses,
        "is_well_served": not misses,
    }


def _format_utilization(utilizations: Sequence[dict[str, float]]) -> str:
    """Return each role's mean percentage of a node's core."""
    totals = sum(map(Counter, utilizations), Counter())
    return " ".join(f"{role[:4]}={100 * used / len(utilizations):.0f}" for role, used in totals.most_common())


def _format_seconds(seconds: Sequence[int]) -> str:
    """Return ascending `seconds` as ranges, such as 3-5,9."""
    runs = (
        [each for _, each in run] for _, run in groupby(enumerate(seconds), lambda pair: pair[1] - pair[0])
    )
    return ",".join(f"{run[0]}-{run[-1]}" if run[1:] else str(run[0]) for run in runs) or "none"


def format_summary(report: dict[str, Any]) -> str:
    """Return the main figures of a report of one host, in three lines and at most MAX_SUMMARY_LENGTH."""
    p99_ms = {kind: quantiles[1] for kind, quantiles in report["p50_p99_p999_ms"].items()}
    rates = report["rates_per_s"]
    verdict = "PASS" if report["is_well_served"] else f"MISS({','.join(report['misses'])})"
    worst_ms, worst_second = report["worst_window_p99_ms_and_start_s"]
    valid_fraction, fallback_fraction = report["valid_and_fallback_tile_fractions"]
    window_ms = " ".join(f"{each:g}" for each in report["p99_ms_by_window"].get("sync", ()))
    summary = (
        f"{verdict} p99={p99_ms.get('sync', math.nan):g}ms worst={worst_ms:g}ms@{worst_second}s"
        f" tiles={valid_fraction:.1%} fallback={fallback_fraction:.1%}"
        f" lag={p99_ms.get('generator_lag', math.nan):g}ms release={report.get('release_s')}s"
        f" refill={report.get('refill_minutes')}min syncs={rates.get('slate', 0):.0f}/s"
        f" tls={rates.get('handshake', 0):.0f}/s {report['memory_mib_per_node']}MiB\n"
        f" CPU% before: {_format_utilization(report['utilization_before'])}"
        f"; after: {_format_utilization(report['utilization_after'])}\n"
        f" slow s: {_format_seconds(report['slow_seconds'])[:50]}; p99 by 10 s: {window_ms}"
        f" {report['wrong_answers'] or report['violations'] or ''}"
    )
    return summary[:MAX_SUMMARY_LENGTH]
