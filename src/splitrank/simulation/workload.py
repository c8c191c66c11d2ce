"""The workload file of `splitrank simulate`, and the reference of its parameters.

Each class is one TOML table. docs/contributor/simulation.md has an example.

The harness starts the servers and acts as their operator. A full client is the SDK's `Device` with a
simulated shopper (shop/shoppers.py), whose intent is the category that they want now. A light client sends
the same requests, but ranks nothing. The drain is the end of a run, in which faults are repaired and the
remaining uploads are folded.

Names that end in `_s` or `_ms` are in wall time, and those that end in `_sim_s` are in simulated time, which
runs `time_scale` times as fast. A `_median` with a `_sigma` is a log-normal distribution, where sigma is the
standard deviation of the logarithm.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal, get_args

import msgspec
from msgspec.structs import replace

from splitrank.config.section import Fraction, PositiveFloat, PositiveInt, Section
from splitrank.errors import SplitRankError
from splitrank.simulation.metric_names import METRIC_NAMES

Count = Annotated[int, msgspec.Meta(ge=0, le=2**40)]
NonNegativeFloat = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
Sigma = Annotated[float, msgspec.Meta(ge=0, le=10)]
Exponent = Annotated[float, msgspec.Meta(ge=0, le=10)]

DeviceEventKind = Literal[
    "session_burst",  # Multiplies the arrival rate by `factor`.
    "session_end",  # Ends `fraction` of the sessions, over `duration_s` (default 1).
    # Releases uploads at `factor` times the steady arrival rate, for `duration_s` (default 10): deferred
    # ones, then those of sessions before the run.
    "upload_burst",
    "demand_shift",  # Moves `fraction` of the current and future intents to the target category.
    # Permanently redraws `fraction` of the preference coefficients, category appeals and users' tastes.
    "preference_drift",
    "consent_withdrawal",  # `fraction` of the devices withdraw consent permanently.
    "offline",  # Disconnects `fraction` of the devices. They reconnect together.
    "flapping",  # Like `offline`, but alternates every `period_s`.
]
OperatorEventKind = Literal[
    "item_insertion",  # Adds `fraction` of the initial item count, at once or spread over `duration_s`.
    "item_removal",  # Removes items likewise.
    "sale",  # Discounts items likewise.
    "release_compatible",  # Publishes now.
    "release_incompatible",  # Re-encodes the catalog, then publishes in the new feature space.
    "release_defective",  # Publishes the negated initial weights.
    # Restores the version before the defective one; without one, that before the last re-encoding, or before
    # the latest.
    "rollback",
]
# Network and disk faults use Linux namespaces and loop devices. Where the host does not permit them, the
# event is listed as not exercised. So is a partition or a lost machine or disk on a single node, and a
# permanent `machine_loss` that would remove a majority of the store's members.
# After a second fault within 20 s of a lost machine, the store waits for an operator. The harness then runs
# `splitrank store recover` in the drain, and lists a `store_override` in `details.server_faults`.
ServerFaultKind = Literal[
    "process_kill",  # Sends SIGKILL to every process of the node.
    "process_pause",  # Sends SIGSTOP to every process of the node.
    "power_loss",  # Kills the node without closing its connections, and drops its unsynchronized writes.
    "machine_loss",  # Kills the node likewise, and erases its disk. With `duration_s`, it returns empty.
    "partition",  # Drops packets between the node and the others. Devices still reach it.
    "partition_one_way",  # Drops only the packets from the node to the others.
    "disk_full",
    "disk_slow",  # Delays each write by `factor` milliseconds.
    "rolling_restart",  # Restarts the target nodes one after another, across `duration_s`.
    "server_clock_step",  # Offsets the node's wall clock by `factor` seconds.
    "empty_disk",  # Kills the target, erases its disk, and starts it after `duration_s`.
    "old_disk",  # Copies the target's store, and restarts it from that copy after `duration_s`.
    "gateway_join",  # Adds a gateway node, and drains it after `duration_s`.
    # Adds a store node, and removes the target after `duration_s`. The first node is never the target.
    "store_node_addition",
    "store_node_replacement",  # Replaces the target, and starts the new node after `duration_s`.
    # In the next five, the harness follows docs/operator/recovery.md.
    "machine_replacement",  # Loses the target for good, and replaces it after `duration_s`.
    # Cuts a minority off for `duration_s`, then loses the others. Runs `store recover`, and replaces them.
    "majority_loss",
    # Cuts a minority off, and crashes the others. Runs `store resume`, and replaces the minority after
    # `duration_s`. In half of the cases, it keeps running until then, and is reconnected after the resume.
    "declared_loss",
    # Likewise, but the minority is lost at once, and the others restart from disks that are `duration_s` old.
    "declared_loss_with_old_disks",
    # Makes a backup, and restores it after `duration_s` on erased disks. In half of the cases, the nodes also
    # lose every change to their secrets.
    "cluster_loss",
    # The next three need `--virtual`.
    "child_kill",  # Sends SIGKILL to one of the processes that the node supervises.
    "child_pause",  # Suspends some of the node's processes, each at a random await.
    "packet_loss",  # Loses the fraction `factor` of all packets.
]
# Every store node has each role, so the three roles draw a node at random without replacement, like `random`.
# `late_cohort` selects devices, and `hottest` and `coldest` select items or categories.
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
# `after_ack` and `after_publication` wait for the next one. `during_publication` races a publication that the
# harness requests. Model and slate arrive in one response, so `between_model_and_slate` is listed as not
# exercised: it disconnects each device after its next download, and is `after_publication` for other kinds.
Trigger = Literal["after_ack", "during_publication", "after_publication", "between_model_and_slate"]

_BURST_KINDS = {"session_burst", "upload_burst"}
_ITEM_KINDS = {"item_insertion", "item_removal", "sale"}
_NON_RELEASE_KINDS = {*get_args(DeviceEventKind), *get_args(ServerFaultKind), *_ITEM_KINDS}
_KINDS_BY_FIELD = {
    "duration_s": _NON_RELEASE_KINDS - {"preference_drift", "consent_withdrawal"},
    "fraction": _NON_RELEASE_KINDS - _BURST_KINDS,
    "factor": {*_BURST_KINDS, "disk_slow", "server_clock_step", "packet_loss"},
    "period_s": {"flapping"},
}
_DEVICE_SELECTING_KINDS = {"session_end", "consent_withdrawal", "offline", "flapping"}
_KINDS_BY_TARGET = {
    "all": {*_DEVICE_SELECTING_KINDS, *get_args(ServerFaultKind)},
    "late_cohort": _DEVICE_SELECTING_KINDS,
    "hottest": {"item_removal", "sale", "demand_shift"},
    "coldest": {"item_removal", "sale", "demand_shift"},
}


class WorkloadError(SplitRankError):
    """A workload that cannot be run."""


class RunConfig(Section, frozen=True):
    # Decides the catalog, users, behaviour, network and fault targets, but never privacy noise.
    seed: int = 1
    setup_timeout_s: PositiveFloat = 600.0  # For starting the servers and importing the catalog.
    # Traffic before measurement. It is extended if the initial sessions cannot connect within it.
    warmup_s: NonNegativeFloat = 10.0
    duration_s: PositiveFloat = 60.0  # The measured interval. Timeline offsets count from its start.
    # The final interval, in which faults end, sessions stop, uploads are sent, and the harness publishes.
    drain_s: NonNegativeFloat = 20.0
    # Simulated seconds per wall second, for device clocks and server policies.
    time_scale: PositiveFloat = 1.0


class ServerConfig(Section, frozen=True):
    # Nodes, each a process group with its own cores and directory. One uses SQLite, and more use etcd. With
    # 2, three nodes share the cores.
    machine_count: PositiveInt = 1
    # Rounded up. Catalog imports, changes and re-encoding run on these cores too.
    cores_per_machine: PositiveFloat = 1.0


class ClusterConfig(Section, frozen=True):
    """Applies only with `--cluster`. An absent parameter keeps the single-host value."""

    machine_count: PositiveInt | None = None
    cores_per_machine: PositiveFloat | None = None
    # Multiplies every `_count` of [population] and [misbehaviour].
    population_multiplier: PositiveFloat = 1.0
    simulator_machine_count: PositiveInt = 1  # The N of `--role I/N`, if the option gives only I.
    item_count: PositiveInt | None = None


class PopulationConfig(Section, frozen=True):
    registered_count: PositiveInt = 20_000  # Devices from which sessions are drawn.
    scrolling_count: Count = 1000  # Mean concurrent sessions. It sets the Poisson arrival rate.
    full_client_count: Count = 100  # Concurrent sessions of full clients, rounded up in each process.
    activity_zipf_exponent: Exponent = 0.5  # Skew of session frequency across devices.
    empty_cache_fraction: Fraction = 0.05  # Sessions that start with no model, library or slate.
    partial_library_fraction: Fraction = 0.0  # Devices that enter at a uniform point of their library's fill.
    # Devices whose app cannot run the served model. They show server order, which check D2 verifies, and
    # never train. Adoption, re-ranking and quality metrics leave them out; the report's
    # `old_app_fallback_tile_fraction` is their share of all tiles.
    old_app_fraction: Fraction = 0.0
    slow_device_fraction: Fraction = 0.0
    slow_device_factor: PositiveFloat = 4.0  # Multiplies a slow device's measured computation time.
    opt_out_fraction: Fraction = 0.0  # Devices without consent for uploads.
    # Additional pairs of full clients with equal orders, session times and network. One member has other
    # tastes and scrolls twice as fast, so it gives no tile or quality samples.
    privacy_pair_count: Count = 0
    # Additional uploads with random payloads, sent without an SDK. They enter only the safety checks.
    bulk_uploads_per_s: NonNegativeFloat = 0.0


class BehaviourConfig(Section, frozen=True):
    session_median_sim_s: PositiveFloat = 180.0  # Session duration.
    session_sigma: Sigma = 0.8
    tiles_per_sim_s: PositiveFloat = 1.5  # Scroll speed, which varies across sessions.
    tile_rate_sigma: Sigma = 0.3
    tap_probability: Fraction = 0.04  # The mean for a tile under popularity order.
    dwell_median_sim_s: PositiveFloat = 1.2  # Visible time of a tile under popularity order.
    interest_count: NonNegativeFloat = 4.0  # Mean number of a user's persistent category interests.
    intent_shift_probability: Fraction = 0.01  # That the session's intent is drawn again, for each tile.
    # Attention is (position + 1) to the minus this, within a viewport of 4 tiles.
    position_bias_exponent: Exponent = 0.3
    # Log odds of a tap that every shopper loses per unit of log price above the category's typical price.
    price_aversion: Exponent = 0.0
    # Sessions whose upload waits for a random time up to `duration_s` later, an `upload_burst`, the device's
    # next sync, or the drain. The SDK always trains when the session ends.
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
    item_zipf_exponent: Exponent = 1.0  # Skew of orders across a category's items.
    category_zipf_exponent: Exponent = 1.0  # Skew of intents and interests across categories.
    # Items changed, in one request each second or each 30 simulated seconds.
    churn_fraction_per_sim_hour: NonNegativeFloat = 0.0
    churn_weights: ChurnWeights = ChurnWeights(insertion=1, removal=1, price=1)
    churn_zipf_exponent: Exponent = 0.0  # Skew of price, stock and image changes toward best sellers.


class ConnectivityConfig(Section, frozen=True):
    tls_enabled: bool = True  # Each device has its own connection, and verifies the certificate.
    idle_timeout_sim_s: NonNegativeFloat = 300.0  # A connection idle for longer must be opened again.
    reconnect_fraction: Fraction = 0.0  # Devices that open a connection for every request.
    udp_blocked_fraction: Fraction = (
        0.1  # Devices whose network drops every datagram, so that they use HTTPS.
    )
    # By device. A connect, a handshake and a request each take one round trip.
    rtt_median_ms: NonNegativeFloat = 60.0
    rtt_sigma: Sigma = 0.5
    downlink_median_kbit_s: PositiveFloat = 20_000.0
    uplink_median_kbit_s: PositiveFloat = 5000.0
    bandwidth_sigma: Sigma = 0.8
    request_loss_fraction: Fraction = 0.0  # Lost before the server. A hedge or a timeout ends the wait.
    response_loss_fraction: Fraction = 0.0  # Lost after the server.
    # Requests and responses delayed by up to `reorder_delay_s`. A delayed upload still arrives after its
    # device has given up.
    reorder_fraction: Fraction = 0.0
    reorder_delay_s: NonNegativeFloat = 2.0
    offline_fraction: Fraction = 0.0  # Mean share of scrolling devices that are offline.
    offline_median_sim_s: PositiveFloat = 45.0  # Duration of an offline interval.
    offline_sigma: Sigma = 0.8
    # Devices of the late cohort, which withhold each upload until newer versions exist.
    late_upload_fraction: Fraction = 0.0
    # Relative frequency of the lags 1, 2, 3 and so on.
    late_version_lag_weights: tuple[NonNegativeFloat, ...] = (1.0, 1.0, 1.0)
    # Share of the late cohort's interests drawn from a permutation of category popularity.
    late_interest_skew: Fraction = 0.0

    def __post_init__(self) -> None:
        if self.late_upload_fraction and not any(self.late_version_lag_weights):
            raise ValueError(
                f"late_version_lag_weights needs a positive weight, got {list(self.late_version_lag_weights)}"
            )


class ReleaseConfig(Section, frozen=True):
    # Sets both the minimum and the maximum publication interval. Default: the server's own policy.
    interval_sim_s: PositiveFloat | None = None


class MisbehaviourConfig(Section, frozen=True):
    # Uploads also sent to another gateway at once, and again after `replay_delay_sim_s` or in the drain.
    duplicate_upload_fraction: Fraction = 0.0
    replay_delay_sim_s: NonNegativeFloat = 60.0
    conflicting_retry_fraction: Fraction = 0.0  # Acknowledged uploads sent again with another payload.
    # Requests accompanied by a copy that is truncated or oversized, or has wrong dimensions, NaN or an
    # unpublished base version.
    malformed_fraction: Fraction = 0.0
    unclipped_fraction: Fraction = 0.0  # Uploads accompanied by a dense one of excessive norm.
    inverted_delta_fraction: Fraction = 0.0  # Light clients that negate their deltas before the noise.
    ignore_backoff_fraction: Fraction = 0.0  # Devices that retry every failure after 0.1 s.
    # Connections that stall for up to 8 s in each transfer, within the request and before the response.
    slow_reader_fraction: Fraction = 0.0
    clock_skew_fraction: Fraction = 0.0  # Devices whose clock is wrong by up to `clock_skew_sim_s`.
    clock_skew_sim_s: NonNegativeFloat = 3600.0
    # Sessions killed before a random request, or before or after a random commit, then restarted from
    # storage.
    app_kill_fraction: Fraction = 0.0
    # Devices restored once from a copy of their storage that holds a queued upload; half or more onto a
    # second phone.
    backup_restore_fraction: Fraction = 0.0
    corrupt_download_fraction: Fraction = 0.0  # Sync responses that are truncated or have a flipped bit.
    flood_device_count: Count = 0  # Devices that request first slates in a loop.
    flood_requests_per_s: NonNegativeFloat = 50.0  # For each of them.


class TimelineEvent(Section, frozen=True):
    """One `[[timeline]]` entry. A field that its `kind` does not use is listed as not exercised."""

    at_s: NonNegativeFloat
    kind: DeviceEventKind | OperatorEventKind | ServerFaultKind
    # Time until the event ends or the fault is repaired. Default: until the drain, unless the kind states
    # another.
    duration_s: NonNegativeFloat | None = None
    target: Target = "random"
    # Default: 0.01 for items, 1 for `late_cohort`, one machine for servers, and otherwise 0.3. It may exceed
    # 1 only for `item_insertion`.
    fraction: NonNegativeFloat | None = None
    # Default: 3 for bursts, 50 for `disk_slow`, 0.2 for `packet_loss`, and 3,600 for `server_clock_step`.
    factor: Annotated[float, msgspec.Meta(ge=-1e12, le=1e12)] | None = None
    period_s: PositiveFloat | None = None  # Default: 5.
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


def _parse_override(override: str) -> dict[str, dict[str, object]]:
    try:
        return msgspec.toml.decode(override, type=dict[str, dict[str, object]])
    except msgspec.DecodeError:
        raise WorkloadError(
            f"--set must have the TOML form TABLE.PARAMETER=VALUE, got {override!r}"
        ) from None


def load_workload(path: Path, overrides: Iterable[str] = ()) -> Workload:
    """Each of `overrides` replaces a parameter of the file, as in `run.duration_s=30`."""
    try:
        tables = msgspec.toml.decode(path.read_bytes())
        for override in map(_parse_override, overrides):
            for name, values in override.items():
                tables[name] = msgspec.convert(tables.get(name, {}), dict) | values
        return msgspec.convert(tables, Workload)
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
