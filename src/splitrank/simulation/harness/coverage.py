"""The parameters and timeline events of a workload that had no effect on its run."""

from collections.abc import Mapping, Sequence

import msgspec

from splitrank.simulation.fleet.events import get_usage_key
from splitrank.simulation.harness.timeline import EventRecord
from splitrank.simulation.workload import Workload

_COUNTED_TABLES = ("population", "behaviour", "catalog", "connectivity", "releases", "misbehaviour")
# These, and every `_fraction`, have a usage count under their own name.
_COUNTED_PARAMETERS = {
    "full_client_count",
    "privacy_pair_count",
    "flood_device_count",
    "idle_timeout_sim_s",
    "interval_sim_s",
    "replay_delay_sim_s",
}
# Each key has an effect only if the parameter that is its value has one.
_ENABLING_PARAMETERS = {
    "slow_device_factor": "slow_device_fraction",
    "tiles_per_sim_s": "full_client_count",
    "tile_rate_sigma": "full_client_count",
    "churn_weights": "churn_fraction_per_sim_hour",
    "churn_zipf_exponent": "churn_fraction_per_sim_hour",
    "reorder_delay_s": "reorder_fraction",
    "offline_median_sim_s": "offline_fraction",
    "offline_sigma": "offline_fraction",
    "late_version_lag_weights": "late_upload_fraction",
    "late_interest_skew": "late_upload_fraction",
    "clock_skew_sim_s": "clock_skew_fraction",
    "flood_requests_per_s": "flood_device_count",
}


def list_unexercised_parameters(workload: Workload, usage_counts: Mapping[str, int]) -> dict[str, str]:
    """Return the reason for each. One that is 0, or is no fraction and has its default, is omitted."""
    reasons, defaults = {}, Workload()
    for table in _COUNTED_TABLES:
        for name, value in msgspec.structs.asdict(getattr(workload, table)).items():
            is_fraction = "_fraction" in name
            if not value or (not is_fraction and value == getattr(getattr(defaults, table), name)):
                continue
            if (enabling_name := _ENABLING_PARAMETERS.get(name)) and not usage_counts.get(enabling_name):
                reasons[f"{table}.{name}"] = f"it depends on {enabling_name}, which had no effect"
            elif (is_fraction or name in _COUNTED_PARAMETERS) and not usage_counts.get(name):
                reasons[f"{table}.{name}"] = "it changed no session, message, item or version"
    if workload.cluster is not None:
        reasons["cluster"] = "the table applies only with --cluster"
    return reasons


def list_unexercised_events(
    workload: Workload, usage_counts: Mapping[str, int], records: Sequence[EventRecord]
) -> dict[str, str]:
    reasons = {}
    for record in records:
        name, event = f"timeline[{record.index}].{record.kind}", workload.timeline[record.index]
        for field in event.list_unused_fields():
            reasons[f"{name}.{field}"] = f"{field}={getattr(event, field)!r} has no meaning for this event"
        if record.error:
            reasons[name] = record.error
        elif event.is_device_event and not usage_counts.get(get_usage_key(record.index)):
            reasons[name] = "it changed no device"
        elif event.trigger == "between_model_and_slate":
            substitute = "each device's next download" if event.is_outage else "the next publication"
            reasons[f"{name}.trigger"] = f"one response carries both, so the event followed {substitute}"
    return reasons
