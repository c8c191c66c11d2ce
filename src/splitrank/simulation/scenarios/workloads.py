"""Random timelines, and the workload of a seed."""

from collections.abc import Sequence
from random import Random
from typing import Any

import msgspec
from msgspec.structs import replace

from splitrank.simulation.sampling import create_random
from splitrank.simulation.workload import TimelineEvent, Workload

Fault = tuple[str, str]  # A kind and a target.

PROCESS_FAULTS = [
    *(
        (kind, target)
        for kind in ("process_kill", "process_pause", "power_loss")
        for target in ("random", "all")
    ),
    *((kind, "random") for kind in ("partition", "partition_one_way", "server_clock_step")),
    *((kind, "random") for kind in ("gateway_join", "store_node_addition", "store_node_replacement")),
    ("rolling_restart", "all"),
]
DISK_LOSS_FAULTS = [(kind, "random") for kind in ("empty_disk", "old_disk", "machine_loss")]
_CHILD_FAULTS = [(kind, "random") for kind in ("child_kill", "child_pause", "packet_loss")]
_DISASTER_FAULTS = [(kind, "random") for kind in ("machine_replacement", "majority_loss", "cluster_loss")]
_DECLARED_LOSS_FAULTS = [(kind, "random") for kind in ("declared_loss", "declared_loss_with_old_disks")]
_FACTORS = {"disk_slow": [20, 200, 1000], "server_clock_step": [-172800, -60, 60, 172800]}
_TRIGGERS = (None, "after_ack", "during_publication", "after_publication")
_DURATION_SECONDS = 24.0


def draw_faults(
    rng: Random, faults: Sequence[Fault], duration_seconds: float, gap_seconds: float
) -> list[TimelineEvent]:
    """Return `faults` in random orders, about `gap_seconds` apart. Some overlap."""
    events: list[dict[str, Any]] = []
    pending: list[Fault] = []
    at_seconds = gap_seconds / 2
    while at_seconds < duration_seconds - gap_seconds:
        pending = pending or rng.sample(faults, len(faults))
        kind, target = pending.pop()
        # Some faults outlast the 20 s after which a member leaves its group.
        seconds = gap_seconds * rng.choice([0.05, 0.15, 0.3] + [0.5, 0.8, 2.2] * (target != "all"))
        if kind in ("gateway_join", "store_node_addition"):
            seconds += gap_seconds  # So that the new node starts before the removal.
        events.append(
            {
                "at_s": at_seconds,
                "kind": kind,
                "duration_s": min(seconds, gap_seconds) if kind == "old_disk" else seconds,
                "target": target,
                "factor": rng.choice(_FACTORS[kind]) if kind in _FACTORS else None,
                "trigger": rng.choice(_TRIGGERS),
            }
        )
        at_seconds += gap_seconds * rng.uniform(0.4, 1.6)
    return msgspec.convert(events, list[TimelineEvent])


def draw_workload(rng: Random, seed: int) -> Workload:
    """Each seed repeats a few kinds of faults, which makes their rare combinations likely."""
    faults = rng.sample([*PROCESS_FAULTS, *DISK_LOSS_FAULTS, *_CHILD_FAULTS * 2], rng.randint(1, 5))
    timeline = draw_faults(rng, faults, _DURATION_SECONDS, rng.choice((2, 4, 10)))
    disasters = rng.choices(_DISASTER_FAULTS, k=rng.choice((0, 0, 0, 1, 2)))
    timeline += (
        draw_faults(rng, disasters, 1.5 * _DURATION_SECONDS, 10)[: len(disasters)] if disasters else ()
    )
    # It has its own generator, so that the other draws of a seed do not depend on it.
    if (resume_rng := create_random("declared loss", seed)).random() < 0.2:
        fault = resume_rng.choice(_DECLARED_LOSS_FAULTS)
        event = draw_faults(resume_rng, [fault], _DURATION_SECONDS, 10)[0]
        timeline.append(replace(event, at_s=resume_rng.uniform(1, _DURATION_SECONDS - 10)))
    elif not disasters and (outage_rng := create_random("outage", seed)).random() < 0.3:
        # A node restarts beside a silent minority, so it finds no quorum, and starts from a snapshot.
        at_seconds = outage_rng.uniform(1, _DURATION_SECONDS - 12)
        timeline.append(TimelineEvent(at_seconds, "process_pause", duration_s=11, fraction=0.4))
        timeline.append(TimelineEvent(at_seconds + outage_rng.uniform(0, 3), "process_kill", duration_s=0.1))
    # The checker assumes that the timeline makes every change of an item, and that none is lost.
    has_churn = not disasters and rng.random() < 0.3
    has_churn &= all(event.kind != "declared_loss_with_old_disks" for event in timeline)
    loss_fraction = rng.choice((0, 0.02, 0.1))
    tables = {
        "run": {
            "seed": seed,
            "warmup_s": 1,
            "duration_s": _DURATION_SECONDS,
            "drain_s": 6,
            "time_scale": 10,
        },
        "server": {"machine_count": rng.choice((3, 3, 3, 3, 3, 3, 3, 5))},
        "population": {
            "registered_count": 60,
            "scrolling_count": 4,
            "full_client_count": 1,
            "activity_zipf_exponent": 1,
        },
        "behaviour": {"session_median_sim_s": 40, "tiles_per_sim_s": 0.1},
        "catalog": {"item_count": 60, "category_count": 4, "churn_fraction_per_sim_hour": 2 * has_churn},
        "connectivity": {
            "tls_enabled": False,
            **dict.fromkeys(
                ("request_loss_fraction", "response_loss_fraction", "reorder_fraction"), loss_fraction
            ),
            "late_upload_fraction": 0.1,
        },
        "releases": {"interval_sim_s": 60},
        "misbehaviour": dict.fromkeys(
            (
                *("duplicate_upload_fraction", "conflicting_retry_fraction", "clock_skew_fraction"),
                *("app_kill_fraction", "backup_restore_fraction", "corrupt_download_fraction"),
            ),
            0.1,
        ),
        "timeline": msgspec.to_builtins(timeline),
    }
    return msgspec.convert(tables, Workload)
