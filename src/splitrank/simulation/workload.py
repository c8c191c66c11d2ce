"""The workload file of `splitrank simulate`. docs/contributor/simulation.md describes every parameter."""

from pathlib import Path
from typing import Annotated, Literal, get_args

import msgspec
from msgspec.structs import replace

from splitrank.config.section import Fraction, PositiveFloat, PositiveInt, Section
from splitrank.errors import SplitRankError

Count = Annotated[int, msgspec.Meta(ge=0, le=2**40)]
NonNegativeFloat = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
Sigma = Annotated[float, msgspec.Meta(ge=0, le=10)]
Exponent = Annotated[float, msgspec.Meta(ge=0, le=10)]

DeviceEventKind = Literal[
    "session_burst",
    "session_end",
    "upload_burst",
    "demand_shift",
    "preference_drift",
    "consent_withdrawal",
    "offline",
    "flapping",
]
OperatorEventKind = Literal[
    "item_insertion",
    "item_removal",
    "sale",
    "release_compatible",
    "release_incompatible",
    "release_defective",
    "rollback",
]
ServerFaultKind = Literal[
    "process_kill",
    "process_pause",
    "power_loss",
    "machine_loss",
    "partition",
    "partition_one_way",
    "disk_full",
    "disk_slow",
    "rolling_restart",
    "server_clock_step",
    "empty_disk",  # Kill the target, erase its disk, and start it after `duration_s`.
    "old_disk",  # Copy the target's store, and restart it from that copy after `duration_s`.
    "gateway_join",  # Add a gateway node, and drain it after `duration_s`.
    "store_node_addition",  # Add a store node, and remove the target after `duration_s`.
    "store_node_replacement",  # Replace the target, and start the new node after `duration_s`.
]
Target = Literal[
    "random",
    "busiest",
    "all",
    "upload_receiver",
    "aggregator",
    "publisher",
    "late_cohort",
    "hottest",
    "coldest",
]
Trigger = Literal["after_ack", "during_publication", "after_publication", "between_model_and_slate"]

_BURST_KINDS = {"session_burst", "upload_burst"}
_ITEM_KINDS = {"item_insertion", "item_removal", "sale"}
_NON_RELEASE_KINDS = {*get_args(DeviceEventKind), *get_args(ServerFaultKind), *_ITEM_KINDS}
_KINDS_BY_FIELD = {
    "duration_s": _NON_RELEASE_KINDS - {"preference_drift", "consent_withdrawal"},
    "fraction": _NON_RELEASE_KINDS - _BURST_KINDS,
    "factor": {*_BURST_KINDS, "disk_slow", "server_clock_step"},
    "period_s": {"flapping"},
}
_DEVICE_SELECTING_KINDS = {"session_end", "consent_withdrawal", "offline", "flapping"}
_KINDS_BY_TARGET = {
    "all": {*_DEVICE_SELECTING_KINDS, *get_args(ServerFaultKind)},
    "late_cohort": _DEVICE_SELECTING_KINDS,
    "hottest": {"item_removal", "sale", "demand_shift"},
    "coldest": {"item_removal", "sale", "demand_shift"},
}

METRIC_NAMES = (
    "safety_violation_count",
    "unresolved_upload_count",
    "generator_lag_p99_ms",
    "slate_p99_ms",
    "slate_window_p99_ms",
    "first_slate_p99_ms",
    "rerank_p99_ms",
    "candidate_count_p1",
    "slate_age_p99_sim_s",
    "valid_tile_fraction",
    "fallback_tile_fraction",
    "empty_feed_fraction",
    "repeated_tile_fraction",
    "offline_rerank_fraction",
    "reaction_fraction",
    "intent_coverage",
    "feed_lift",
    "rerank_lift",
    "model_lift",
    "late_cohort_lift",
    "version_regression",
    "control_gain_ratio",
    "new_item_exposure_ratio",
    "removal_p99_sim_s",
    "change_p99_sim_s",
    "library_fill_p99_sim_s",
    "adoption_p99_s",
    "rollback_p99_s",
    "upload_ack_p99_s",
    "upload_resolution_p99_sim_s",
    "upload_included_fraction",
    "late_included_fraction",
    "undeclared_channel_auc",
    "upload_epsilon",
    "device_daily_epsilon",
    "download_kib_per_scroll_minute",
    "overload_goodput_ratio",
    "retry_amplification",
    "recovery_s",
    "memory_growth_ratio",
)


class WorkloadError(SplitRankError):
    """A workload that cannot be run."""


class RunConfig(Section, frozen=True):
    seed: int = 1
    setup_timeout_s: PositiveFloat = 600.0
    warmup_s: NonNegativeFloat = 10.0
    duration_s: PositiveFloat = 60.0
    drain_s: NonNegativeFloat = 20.0
    time_scale: PositiveFloat = 1.0


class ServerConfig(Section, frozen=True):
    machine_count: PositiveInt = 1
    cores_per_machine: PositiveFloat = 1.0


class ClusterConfig(Section, frozen=True):
    """Applied by `scale_to_cluster`. An absent parameter keeps the single-host value."""

    machine_count: PositiveInt | None = None
    cores_per_machine: PositiveFloat | None = None
    population_multiplier: PositiveFloat = 1.0
    simulator_machine_count: PositiveInt = 1
    item_count: PositiveInt | None = None


class PopulationConfig(Section, frozen=True):
    registered_count: PositiveInt = 20_000
    scrolling_count: Count = 1000
    full_client_count: Count = 100
    activity_zipf_exponent: Exponent = 0.5
    empty_cache_fraction: Fraction = 0.05
    partial_library_fraction: Fraction = 0.0
    old_app_fraction: Fraction = 0.0
    slow_device_fraction: Fraction = 0.0
    slow_device_factor: PositiveFloat = 4.0
    opt_out_fraction: Fraction = 0.0
    privacy_pair_count: Count = 0


class BehaviourConfig(Section, frozen=True):
    session_median_sim_s: PositiveFloat = 180.0
    session_sigma: Sigma = 0.8
    tiles_per_sim_s: PositiveFloat = 1.5
    tile_rate_sigma: Sigma = 0.3
    tap_probability: Fraction = 0.04
    dwell_median_sim_s: PositiveFloat = 1.2
    interest_count: NonNegativeFloat = 4.0
    intent_shift_probability: Fraction = 0.01
    position_bias_exponent: Exponent = 0.3
    deferred_upload_fraction: Fraction = 0.0


class ChurnWeights(Section, frozen=True):
    """The relative frequency of each kind of catalog change."""

    insertion: NonNegativeFloat = 0.0
    removal: NonNegativeFloat = 0.0
    price: NonNegativeFloat = 0.0
    stock: NonNegativeFloat = 0.0
    image: NonNegativeFloat = 0.0

    def __post_init__(self) -> None:
        if not any(msgspec.structs.astuple(self)):
            raise ValueError("churn_weights needs a positive weight")


class CatalogConfig(Section, frozen=True):
    item_count: PositiveInt = 50_000
    category_count: PositiveInt = 100
    item_zipf_exponent: Exponent = 1.0
    category_zipf_exponent: Exponent = 1.0
    churn_fraction_per_sim_hour: NonNegativeFloat = 0.0
    churn_weights: ChurnWeights = ChurnWeights(insertion=1, removal=1, price=1)
    churn_zipf_exponent: Exponent = 0.0


class ConnectivityConfig(Section, frozen=True):
    tls_enabled: bool = True
    idle_timeout_sim_s: NonNegativeFloat = 300.0
    reconnect_fraction: Fraction = 0.0
    rtt_median_ms: NonNegativeFloat = 60.0
    rtt_sigma: Sigma = 0.5
    downlink_median_kbit_s: PositiveFloat = 20_000.0
    uplink_median_kbit_s: PositiveFloat = 5000.0
    bandwidth_sigma: Sigma = 0.8
    request_loss_fraction: Fraction = 0.0
    response_loss_fraction: Fraction = 0.0
    reorder_fraction: Fraction = 0.0
    reorder_delay_s: NonNegativeFloat = 2.0
    offline_fraction: Fraction = 0.0
    offline_median_sim_s: PositiveFloat = 45.0
    offline_sigma: Sigma = 0.8
    late_upload_fraction: Fraction = 0.0
    late_version_lag_weights: tuple[NonNegativeFloat, ...] = (1.0, 1.0, 1.0)
    late_interest_skew: Fraction = 0.0

    def __post_init__(self) -> None:
        if self.late_upload_fraction and not any(self.late_version_lag_weights):
            raise ValueError(
                f"late_version_lag_weights needs a positive weight, got {list(self.late_version_lag_weights)}"
            )


class ReleaseConfig(Section, frozen=True):
    interval_sim_s: PositiveFloat | None = None  # Default: the server's own publication policy.
    growth_upload_count: PositiveInt | None = None  # Default: the server's own setting.


class MisbehaviourConfig(Section, frozen=True):
    duplicate_upload_fraction: Fraction = 0.0
    replay_delay_sim_s: NonNegativeFloat = 60.0
    conflicting_retry_fraction: Fraction = 0.0
    malformed_fraction: Fraction = 0.0
    unclipped_fraction: Fraction = 0.0
    inverted_delta_fraction: Fraction = 0.0
    ignore_backoff_fraction: Fraction = 0.0
    slow_reader_fraction: Fraction = 0.0
    clock_skew_fraction: Fraction = 0.0
    clock_skew_sim_s: NonNegativeFloat = 3600.0
    app_kill_fraction: Fraction = 0.0
    backup_restore_fraction: Fraction = 0.0
    corrupt_download_fraction: Fraction = 0.0
    flood_device_count: Count = 0
    flood_requests_per_s: NonNegativeFloat = 50.0


class TimelineEvent(Section, frozen=True):
    """An absent optional field takes the default of its `kind`."""

    at_s: NonNegativeFloat
    kind: DeviceEventKind | OperatorEventKind | ServerFaultKind
    duration_s: NonNegativeFloat | None = None
    target: Target = "random"
    fraction: NonNegativeFloat | None = None  # Above 1 only for `item_insertion`.
    factor: Annotated[float, msgspec.Meta(ge=-1e12, le=1e12)] | None = None
    period_s: PositiveFloat | None = None
    trigger: Trigger | None = None

    def __post_init__(self) -> None:
        if (self.fraction or 0) > 1 and self.kind != "item_insertion":
            raise ValueError(f"fraction of {self.kind} must be in [0, 1], got {self.fraction}")
        if (self.factor or 0) < 0 and self.kind != "server_clock_step":
            raise ValueError(f"factor of {self.kind} must not be negative, got {self.factor}")

    @property
    def is_device_event(self) -> bool:
        return self.kind in get_args(DeviceEventKind)

    @property
    def is_outage(self) -> bool:
        return self.kind in ("offline", "flapping")

    def list_unused_fields(self) -> list[str]:
        """Return the given fields that have no meaning for `kind`, or that `target` overrides."""
        names = [
            name
            for name, kinds in _KINDS_BY_FIELD.items()
            if getattr(self, name) is not None and self.kind not in kinds
        ]
        if self.target != "random":
            if self.kind not in _KINDS_BY_TARGET.get(self.target, get_args(ServerFaultKind)):
                names.append("target")
            elif self.target == "all" and self.fraction not in (None, 1):
                names.append("fraction")
        return names

    def get_fraction(self) -> float:
        if self.fraction is not None:
            return self.fraction
        return 0.01 if self.kind in _ITEM_KINDS else 1.0 if self.target == "late_cohort" else 0.3

    def get_factor(self) -> float:
        return 3.0 if self.factor is None else self.factor


class Workload(Section, frozen=True):
    run: RunConfig = RunConfig()
    server: ServerConfig = ServerConfig()
    cluster: ClusterConfig | None = None
    population: PopulationConfig = PopulationConfig()
    behaviour: BehaviourConfig = BehaviourConfig()
    catalog: CatalogConfig = CatalogConfig()
    connectivity: ConnectivityConfig = ConnectivityConfig()
    releases: ReleaseConfig = ReleaseConfig()
    misbehaviour: MisbehaviourConfig = MisbehaviourConfig()
    timeline: tuple[TimelineEvent, ...] = ()
    bounds: dict[str, float] = msgspec.field(default_factory=dict, name="pass")

    def __post_init__(self) -> None:
        for bound in self.bounds:
            if not bound.startswith(("min_", "max_")) or bound[4:] not in METRIC_NAMES:
                raise ValueError(f"a key of [pass] is min_ or max_ followed by a metric, got `{bound}`")


def load_workload(path: Path) -> Workload:
    try:
        return msgspec.toml.decode(path.read_bytes(), type=Workload)
    except OSError as error:
        raise WorkloadError(f"cannot read the workload {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise WorkloadError(f"{path}: {error}; see docs/contributor/simulation.md") from error


def scale_to_cluster(workload: Workload) -> Workload:
    """Return `workload` with its `[cluster]` table applied."""
    cluster = workload.cluster or ClusterConfig()

    def multiply_counts(section: Section) -> dict[str, int]:
        return {
            name: round(getattr(section, name) * cluster.population_multiplier)
            for name in section.__struct_fields__
            if name.endswith("_count")
        }

    return replace(
        workload,
        cluster=None,
        server=ServerConfig(
            machine_count=cluster.machine_count or workload.server.machine_count,
            cores_per_machine=cluster.cores_per_machine or workload.server.cores_per_machine,
        ),
        population=replace(workload.population, **multiply_counts(workload.population)),
        misbehaviour=replace(workload.misbehaviour, **multiply_counts(workload.misbehaviour)),
        catalog=replace(workload.catalog, item_count=cluster.item_count or workload.catalog.item_count),
    )
