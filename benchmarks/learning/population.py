"""What the learning benchmarks share: real logs, and a recorded population of simulated shoppers."""

import argparse
import json
import multiprocessing
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.feed.quality import create_parser, open_shop
from benchmarks.feed.shop import Shop
from benchmarks.learning.recording import QualityMeter, Recording, create_fleet, record_users
from splitrank.catalog.readers.files import read_catalog
from splitrank.config.aggregation import AggregationConfig
from splitrank.evaluation.dataset import Dataset, build_dataset
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.event_log import read_event_log
from splitrank.evaluation.federation import Federation
from splitrank.evaluation.projection import ExampleSample
from splitrank.evaluation.replay import Fleet
from splitrank.evaluation.sequences import UserSequences
from splitrank.model.examples import Examples
from splitrank.model.weights import Weights
from splitrank.privacy.codebook import compute_codeword_count
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.privacy.sampling import compute_keep_threshold

BUFFER_SIZE = AggregationConfig().buffer_size
ITEM_COUNT = 200_000
USER_COUNT = 500
ATTACKER_FRACTION = 0.05
_EPSILON = DEFAULT_PRIVACY.epsilon
# Skipping randomized response gives an attacker's uploads this mean norm, in units of `clip_norm`.
ATTACK_NORM = 2**32 / compute_keep_threshold(_EPSILON, compute_codeword_count(_EPSILON))
_HELD_OUT_USERS = range(1_000_000, 1_000_300)
_WARM_UP_VERSION_COUNT = 5


def read_dataset(catalog_path: Path, events_path: Path, *, is_validation: bool = False) -> Dataset:
    items = read_catalog(catalog_path).items
    log = read_event_log(events_path, items)
    return build_dataset(items, log, is_validation=is_validation)


def train_on_log(catalog_path: Path, events_path: Path, **options) -> tuple[UserSequences, Weights]:
    """Return the sequences without the test sessions, and the training weights."""
    dataset, evaluator = read_dataset(catalog_path, events_path, is_validation=True), Evaluator(**options)
    federation, _ = evaluator.train_model(dataset, server := evaluator.create_server(dataset))
    return evaluator.create_sequences(dataset, Fleet(server)), federation.weights


@dataclass(frozen=True)
class Cohort:
    shop: Shop
    fleet: Fleet
    examples: list[Examples]
    meter: QualityMeter

    def record_held_out(self, weights: Weights, users: range = _HELD_OUT_USERS) -> Recording:
        return record_users(self.shop, self.fleet, weights, users)

    def measure_tap_rate(self, models: Sequence[Weights]) -> float:
        """Each of `models` serves whole sessions to an equal share of the held-out users."""
        recordings = (
            self.record_held_out(weights, _HELD_OUT_USERS[index :: len(models)])
            for index, weights in enumerate(models)
        )
        return np.concatenate([recording.tap_probabilities for recording in recordings]).mean()


def create_federation(seed: int) -> Federation:
    return Federation(DEFAULT_PRIVACY, BUFFER_SIZE, Random(seed))


def train_version(federation: Federation, examples: list[Examples]) -> None:
    mean_delta = ExampleSample(examples, 1.0).estimate_mean_delta(federation, federation.version)
    federation.project_uploads(mean_delta, BUFFER_SIZE, federation.version)
    federation.publish_version()


def record_cohort(shop: Shop, user_count: int) -> Cohort:
    """Record a third of the users under the initial model, and the rest under a briefly trained one."""
    fleet, federation = create_fleet(shop), create_federation(shop.seed)
    early = record_users(shop, fleet, federation.weights, range(user_count // 3))
    for _ in range(_WARM_UP_VERSION_COUNT):
        train_version(federation, early.examples)
    later = record_users(shop, fleet, federation.weights, range(user_count // 3, user_count))
    return Cohort(shop, fleet, early.examples + later.examples, QualityMeter(later.states))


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
    parser.set_defaults(items=ITEM_COUNT, users=USER_COUNT, versions=version_count)
    arguments = parser.parse_args()
    with multiprocessing.Pool(len(arguments.seeds)) as pool:
        pool.starmap(_run_seed, [(run, arguments, seed) for seed in arguments.seeds])
