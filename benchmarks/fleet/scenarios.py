"""The load of each scenario, and the verdict on a run. Both are the same on one host and on many machines."""

import argparse
import math
from collections.abc import Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from benchmarks.fleet.load import LoadPlan, Surge
from benchmarks.fleet.results import LoadResult
from splitrank.simulation.checker.verdict import Verdict

DESCRIPTIONS = {
    "capacity": "a feature space change, and then the loss of the busiest machine",
    "steady": "no event",
    "saturation": "additional sessions in ten rising steps up to --rate, to find the most syncs a second",
    "overload": "for 60 s, syncs are offered at three times --rate, the result of `saturation`",
    "upload-burst": "for 60 s, uploads arrive at --rate",
    "udp-blocked": "every datagram is lost from the event on",
    "power-loss": "every node loses power for 5 s",
    "site-loss": "a site is cut off from the other nodes and from the devices",
    "mobile": "devices have a round trip of 60 ms, and 2%% of datagrams are lost in each direction",
}
TRANSPORTS = {
    "reference": {},
    "datagram": {"udp_fraction": 1.0},
    "fallback": {"udp_fraction": 0.0},
    "websocket": {"udp_fraction": 0.0, "reconnect_fraction": 1.0},
    "https": {"udp_fraction": 0.0, "uses_web_sockets": False},
}
MAX_SLATE_P99_MS = 100
POWER_LOSS_SECONDS = 5
WINDOW_SECONDS = 10
_MAX_ADOPTION_SECONDS = 120
_MIN_ADOPTION_WINDOW_SECONDS = 80  # By then every scrolling device has had a sync.
_MAX_REFILL_MINUTES = 20
_MAX_LAG_P99_MS = 20
_MAX_BACKGROUND_P99_MS = 30_000
_SURGE_SECONDS = 60
_STEP_COUNT = 10
_SYNCS_PER_DEVICE_SECOND = 4.7 / 250


class Scenario(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    device_count: int
    transport: str = "reference"
    rate: float = 0.0
    seconds: int = 0  # Of the measured interval. Default: what the scenario needs.

    @property
    def event_time(self) -> int:
        return LoadPlan(device_count=0).warmup_seconds + WINDOW_SECONDS

    def create_plan(self) -> LoadPlan:
        plan = LoadPlan(device_count=self.device_count, measured_seconds=130, **TRANSPORTS[self.transport])
        start, end = self.event_time, self.event_time + _SURGE_SECONDS
        match self.name:
            case "capacity":
                plan = replace(plan, measured_seconds=600)
            case "steady" | "power-loss" | "site-loss":
                plan = replace(plan, measured_seconds=70)
            case "saturation":
                times = [start + WINDOW_SECONDS * step for step in range(_STEP_COUNT + 1)]
                steps = (
                    Surge(*times[i : i + 2], self.rate * (i + 1) / _STEP_COUNT) for i in range(_STEP_COUNT)
                )
                plan = replace(plan, surges=tuple(steps), measured_seconds=times[-1] - plan.warmup_seconds)
            case "overload":
                surge_rate = 3 * self.rate - self.device_count * _SYNCS_PER_DEVICE_SECOND
                plan = replace(plan, surges=(Surge(start, end, surge_rate),), measured_seconds=190)
            case "upload-burst":
                surge_rate = self.rate - self.device_count / plan.mean_session_seconds
                plan = replace(plan, surges=(Surge(start, end, surge_rate, is_upload=True),))
            case "udp-blocked":
                plan = replace(plan, udp_blocking_time=start)
            case "mobile":
                plan = replace(plan, round_trip_seconds=0.06, loss_fraction=0.02)
        return replace(plan, measured_seconds=self.seconds or plan.measured_seconds)


def add_scenario_arguments(parser: argparse.ArgumentParser) -> None:
    descriptions = "; ".join(f"{name}: {text}" for name, text in DESCRIPTIONS.items())
    parser.add_argument("name", choices=DESCRIPTIONS, metavar="SCENARIO", help=descriptions)
    parser.add_argument("--devices", dest="device_count", type=int, required=True, help="scrolling at once")
    parser.add_argument("--transport", choices=TRANSPORTS, default="reference")
    parser.add_argument("--rate", type=float, default=0.0, help="requests a second")
    parser.add_argument("--seconds", type=int, default=0, help="measured after the warm-up of 75 s")


def _split_windows(seconds: range) -> Iterable[range]:
    return (seconds[index : index + WINDOW_SECONDS] for index in range(0, len(seconds), WINDOW_SECONDS))


def _get_recovery_seconds(result: LoadResult, seconds: range, kind: str = "sync") -> float:
    """Return the time until new syncs meet the latency bound in each of ten consecutive seconds."""
    is_normal = [result.get_latency_ms(kind, range(each, each + 1)) <= MAX_SLATE_P99_MS for each in seconds]
    indexes = range(len(seconds) - WINDOW_SECONDS + 1)
    return next((index for index in indexes if all(is_normal[index : index + WINDOW_SECONDS])), math.inf)


def _estimate_refill_minutes(result: LoadResult, seconds: range) -> float:
    """Return the scrolling time in which a device gets all new vectors, at the measured rate of refills."""
    if "pack" not in result.counts:  # Release 0.2.0 sends a part of them with every sync instead.
        return 0.0
    sync_count = result.get_rate("slate_lacking_vectors", seconds) / (
        result.get_rate("refill", seconds) or 1e-9
    )
    return round(sync_count / _SYNCS_PER_DEVICE_SECOND / 60, 1)


def _list_misses(scenario: Scenario, result: LoadResult, verdict: Verdict, seconds: range) -> list[str]:
    """Return the conditions of being well served that the run misses. Shedding is no way to meet them."""
    shed_rate = sum(result.get_rate(event, seconds) for event in ("degraded_slate", "outdated_slate"))
    conditions = {
        "slate_p99": result.get_latency_ms("sync", seconds) <= MAX_SLATE_P99_MS,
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


def _summarize_event(scenario: Scenario, result: LoadResult, seconds: range) -> dict[str, Any]:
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
                "goodput_ratio": round(
                    result.get_rate("slate", since_event[:_SURGE_SECONDS]) / scenario.rate, 2
                ),
                "recovery_s": _get_recovery_seconds(result, since_event[_SURGE_SECONDS:]),
                "udp_recovery_s": _get_recovery_seconds(
                    result, since_event[_SURGE_SECONDS:], "udp_device_sync"
                ),
                "removal_p99_s": result.get_latency_ms("removal_delay", range(seconds.stop)) / 1000,
            }
        case "udp-blocked":  # Every device has probed HTTPS after a minute.
            return {"fallback_syncs_per_s": round(result.get_rate("slate", since_event[_SURGE_SECONDS:]))}
        case "power-loss":
            return {"recovery_s": _get_recovery_seconds(result, since_event[POWER_LOSS_SECONDS:])}
        case "site-loss":
            return {
                "max_wait_s": {
                    kind: result.get_latency_ms(kind, since_event[:-15], 1) / 1000
                    for kind in ("sync", "upload")
                }
            }
    return {}


def summarize_run(scenario: Scenario, result: LoadResult, verdict: Verdict, seconds: range) -> dict[str, Any]:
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
        "checked_upload_count": verdict.details["acknowledged_upload_count"],
        "violations": {name: check.examples[:2] for name, check in verdict.checks.items() if check.examples},
        "wrong_answers": result.wrong_answers,
        **_summarize_event(scenario, result, seconds),
        "misses": misses,
        "is_well_served": not misses,
    }
