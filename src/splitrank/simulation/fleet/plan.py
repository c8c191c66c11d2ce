"""What a part needs to know about a run, and the quantities that follow from the workload."""

import math
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import msgspec

from splitrank.catalog.item import CatalogItem
from splitrank.config.gateway import GatewayConfig
from splitrank.config.node import NodeConfig
from splitrank.gateway.directory import GatewayDirectory
from splitrank.protocol.messages import GatewayAddress
from splitrank.simulation.shop.inventory import Inventory, create_inventory
from splitrank.simulation.shop.shoppers import CALIBRATION_SESSION_COUNT
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import Workload

_HANDSHAKES_PER_SERVER_CORE_SECOND = 500  # Leaves most of a core free while the initial sessions connect.
_HANDSHAKES_PER_PART_SECOND = 200
_RAMP_WARMUP_FRACTION = 0.8
_QUARTILE_MEANS = (0.137, 0.477, 1.0, 2.386)  # Of the exponential distribution with mean 1.
_MAX_INITIAL_CHURN_FRACTION = 0.1  # Of the catalog. It bounds the set-up time.


@dataclass(frozen=True, kw_only=True)
class FleetPlan:
    """Equal in every part of a run."""

    workload: Workload
    gateways: tuple[GatewayAddress, ...]
    # With the live nodes as `nodes`. Without it, returning devices have no saved list of gateways.
    cluster_config: NodeConfig | None = None
    token_keys_path: Path
    ca_certificate_path: Path
    part_count: int
    shop_items: list[CatalogItem] | None = None  # Replaces the synthetic catalog.
    is_pooled: bool = False  # Devices share plaintext connections, as behind a load balancer.
    holdout_session_count: int = 100
    calibration_session_count: int = CALIBRATION_SESSION_COUNT
    history_directory: Path | None = None

    @cached_property
    def gateway_directory(self) -> GatewayDirectory | None:
        """The lists of gateways that devices saved before the run."""
        if self.cluster_config is None:
            return None
        directory = GatewayDirectory(self.cluster_config)
        directory.set_live_nodes(self.cluster_config.nodes)
        return directory

    @property
    def ramp_seconds(self) -> float:
        """The time over which the initial sessions connect."""
        workload = self.workload
        core_count = workload.server.machine_count * workload.server.cores_per_machine
        rate = min(
            _HANDSHAKES_PER_SERVER_CORE_SECOND * core_count, _HANDSHAKES_PER_PART_SECOND * self.part_count
        )
        # Over one mean session, handshakes arrive at their steady rate.
        steady_rate_seconds = min(
            _RAMP_WARMUP_FRACTION * workload.run.warmup_s, compute_mean_session_seconds(workload)
        )
        return max(workload.population.scrolling_count / rate, steady_rate_seconds)

    @property
    def lead_seconds(self) -> float:
        """The warm-up, extended if the initial sessions cannot connect within it."""
        return max(self.workload.run.warmup_s, self.ramp_seconds + 1)

    def get_share(self, count: int, part_index: int) -> int:
        """Return how many of `count` objects belong to one part."""
        return len(range(part_index, count, self.part_count))

    def create_inventory(self) -> Inventory:
        if self.shop_items is not None:
            return create_inventory(self.shop_items, self.workload.run.seed)
        return create_catalog(self.workload).inventory


def compute_sync_interval(workload: Workload) -> float:
    """Return the shipped sync interval, in wall seconds."""
    return GatewayConfig().sync_interval_seconds / workload.run.time_scale


def compute_mean_session_seconds(workload: Workload) -> float:
    """Return the mean duration of a session, in wall seconds."""
    behaviour = workload.behaviour
    return behaviour.session_median_sim_s * math.exp(behaviour.session_sigma**2 / 2) / workload.run.time_scale


def compute_arrival_rate(workload: Workload) -> float:
    """Return the steady number of session starts per wall second, by Little's law."""
    return workload.population.scrolling_count / compute_mean_session_seconds(workload)


def compute_churn_rates(workload: Workload) -> dict[str, float]:
    """Return the number of changed items per wall second, for each field of ChurnWeights."""
    catalog, weights = workload.catalog, msgspec.structs.asdict(workload.catalog.churn_weights)
    rate = catalog.churn_fraction_per_sim_hour * catalog.item_count * workload.run.time_scale / 3600
    return {kind: rate * weight / sum(weights.values()) for kind, weight in weights.items()}


def compute_mean_absence_seconds(workload: Workload) -> float:
    """Return the mean wall time between two sessions of a device."""
    population = workload.population
    idle_ratio = max(population.registered_count / max(population.scrolling_count, 1) - 1, 0)
    return idle_ratio * compute_mean_session_seconds(workload)


def list_initial_library_ages(workload: Workload) -> list[float]:
    """Return the wall seconds of churn that each snapshot from before the run lacks, descending to 0."""
    rate, mean_seconds = sum(compute_churn_rates(workload).values()), compute_mean_absence_seconds(workload)
    if not rate * mean_seconds:
        return [0.0]
    max_seconds = _MAX_INITIAL_CHURN_FRACTION * workload.catalog.item_count / rate
    return sorted(
        {0.0} | {min(factor * mean_seconds, max_seconds) for factor in _QUARTILE_MEANS}, reverse=True
    )


def create_catalog(workload: Workload) -> SyntheticCatalog:
    """Return the catalog, with enough items in reserve for every insertion of the run."""
    insertion_count = sum(
        math.ceil(event.get_fraction() * workload.catalog.item_count)
        for event in workload.timeline
        if event.kind == "item_insertion"
    )
    churn_count = math.ceil(compute_churn_rates(workload)["insertion"] * workload.run.duration_s)
    return SyntheticCatalog(workload.catalog, workload.run.seed, insertion_count + churn_count)
