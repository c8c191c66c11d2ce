"""A recorded population, and federated training on it under any arrival pattern."""

import argparse
import json
import multiprocessing
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from random import Random

import numpy as np

from benchmarks.feed.quality import create_parser, open_shop
from benchmarks.feed.shop import Shop
from benchmarks.learning.recording import QualityMeter, Recording, create_fleet, record_users
from splitrank.config.aggregation import AggregationConfig
from splitrank.evaluation.federation import Federation
from splitrank.model.examples import Examples
from splitrank.model.training import train_examples
from splitrank.model.weights import Weights, create_initial_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.versions import PrivacyParameters

BUFFER_SIZE = AggregationConfig().buffer_size
FINAL_VERSION_COUNT = 20
_HELD_OUT_FRACTION = 0.4
_WARM_UP_VERSION_COUNT = 5


@dataclass(frozen=True)
class Cohort:
    examples: list[Examples]
    meter: QualityMeter

    def measure_lifts(self, models: Iterable[Weights]) -> np.ndarray:
        qualities = self.meter.measure_qualities([create_initial_weights(), *models])
        return qualities[1:] / qualities[0]

    def measure_final_lift(self, federation: Federation) -> float:
        """Return the mean lift of the last FINAL_VERSION_COUNT versions."""
        return self.measure_lifts(list(federation.weights_by_version.values())[-FINAL_VERSION_COUNT:]).mean()

    def upload_session(self, federation: Federation, lag: int = 0) -> None:
        """Train a random session on the version `lag` before the latest, and upload its delta."""
        base_version = max(federation.version - lag, 1)
        examples = federation.random.choice(self.examples)
        federation.upload_delta(
            train_examples(federation.weights_by_version[base_version], examples), base_version
        )


def create_federation(
    seed: int, federation_type: type[Federation] = Federation, privacy: PrivacyParameters = DEFAULT_PRIVACY
) -> Federation:
    return federation_type(privacy, BUFFER_SIZE, Random(seed))


def train_versions(federation: Federation, version_count: int, upload: Callable[[Federation], None]) -> None:
    last_version = federation.version + version_count
    while federation.version < last_version:
        upload(federation)


def record_cohort(shop: Shop, first_user: int, user_count: int, *, is_late_cohort: bool = False) -> Cohort:
    """Record a quarter of the users under the initial model, and the rest under a briefly trained one."""
    fleet = create_fleet(shop)

    def record(weights: Weights, start: float, end: float) -> Recording:
        users = range(first_user + int(start * user_count), first_user + int(end * user_count))
        return record_users(shop, fleet, weights, users, is_late_cohort=is_late_cohort)

    early = record(create_initial_weights(), 0, 0.25)
    federation = create_federation(shop.seed)
    train_versions(
        federation, _WARM_UP_VERSION_COUNT, Cohort(early.examples, QualityMeter([])).upload_session
    )
    later = record(federation.weights, 0.25, 1 - _HELD_OUT_FRACTION)
    held_out = record(federation.weights, 1 - _HELD_OUT_FRACTION, 1)
    return Cohort(early.examples + later.examples, QualityMeter(held_out.states))


def compute_worst_regression(lifts: np.ndarray) -> float:
    return float(max(1 - (lifts[1:] / lifts[:-1]).min(), 0))


def print_result(**fields: object) -> None:
    rounded = {
        name: round(float(value), 4) if isinstance(value, float | np.floating) else value
        for name, value in fields.items()
    }
    print(json.dumps(rounded), flush=True)


def _run_seed(
    run: Callable[[Shop, argparse.Namespace], None], arguments: argparse.Namespace, seed: int
) -> None:
    run(open_shop(arguments, seed), arguments)


def run_seeds(
    description: str | None, run: Callable[[Shop, argparse.Namespace], None], version_count: int
) -> None:
    """Parse the command line, and call `run` for each seed in its own process."""
    parser = create_parser(description)
    parser.set_defaults(items=200_000, users=700, versions=version_count)
    arguments = parser.parse_args()
    with multiprocessing.Pool(len(arguments.seeds)) as pool:
        pool.starmap(_run_seed, [(run, arguments, seed) for seed in arguments.seeds])
