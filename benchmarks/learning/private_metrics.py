"""The accuracy and the costs of private metrics. journal/private-metrics.md has the results.

python -m benchmarks.learning.private_metrics {fleet,devices,mechanisms,server}
python -m benchmarks.learning.private_metrics training CATALOG EVENTS

`fleet` draws sessions and noise with NumPy, and passes the payloads through the fold and the report.
`devices` runs whole sessions on the Python SDK instead.
"""

import argparse
import asyncio
import math
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from benchmarks.learning.population import BUFFER_SIZE, create_federation, print_result, read_dataset
from benchmarks.learning.robustness import open_sequences, train_versions
from fixtures.aggregation import create_table, create_upload, open_harness
from fixtures.counters import create_counter
from fixtures.scripted_gateway import VirtualPhone
from splitrank.admin.operator import Operator
from splitrank.aggregation.index.tail import TailIndex
from splitrank.aggregation.log import Head
from splitrank.aggregation.sums import Totals, sum_uploads
from splitrank.aggregation.verdicts import Policy, Quota, classify_uploads
from splitrank.aggregation.version_records import RecordCache
from splitrank.evaluation.evaluation import Evaluator
from splitrank.evaluation.projection import plan_buffers
from splitrank.evaluation.replay import Fleet
from splitrank.feed_settings.metrics_report import MetricsRow, create_rows
from splitrank.privacy.budget import PrivacyBudget, PrivacyLimits
from splitrank.protocol.digests import compute_name_code
from splitrank.protocol.rules import CampaignRule, CounterRules, FeedRules, RuleAction
from splitrank.versions.counters import CounterNames, DailyTotals, fill_cells, fold_counters

EPSILON = 4.0
SEED_COUNT = 100
TAP_RATE, CART_RATE = 0.04, 0.005
ARMS = tuple(f"test/arm-{index}" for index in range(8))
NAMES = CounterNames(("jackets", "similar"), ("sale", "sponsor"), ARMS)
_Z_SCORE = 1.96


class Source(NamedTuple):
    surface: str
    campaign: str
    reach: float
    median_tile_count: int


SOURCES = (
    Source("", "", 1.0, 40),
    Source("jackets", "", 0.2, 20),
    Source("similar", "", 0.5, 10),
    Source("", "sale", 0.9, 8),
    Source("", "sponsor", 0.7, 1),
)


def draw_sessions(
    generator: np.random.Generator, count: int, source: Source
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64]]:
    """Return the numbers of tiles, taps and cart additions. The mean of the sessions' tap rates is TAP_RATE.

    Short sessions tap more often, and shoppers differ widely.
    """
    lengths = generator.standard_normal(count)
    tile_counts = np.ceil(source.median_tile_count * np.exp(lengths)).astype(np.int64)
    tile_counts *= generator.random(count) < source.reach
    propensities = np.exp(-0.3 * lengths - 0.3**2 / 2) * generator.beta(0.6, 14.4, count)
    tap_counts = generator.binomial(tile_counts, np.minimum(propensities, 1))
    return tile_counts, tap_counts, generator.binomial(tap_counts, CART_RATE / TAP_RATE)


def sample_outcomes(generator: np.random.Generator, count: int, source: Source) -> NDArray[np.int64]:
    tile_counts, tap_counts, cart_counts = draw_sessions(generator, count, source)
    indexes = (generator.random(count) * tile_counts).astype(np.int64)
    return (tile_counts > 0).astype(np.int64) + (indexes < tap_counts) + (indexes < cart_counts)


def randomize_values(generator: np.random.Generator, values: NDArray, value_count: int) -> NDArray[np.int64]:
    is_kept = generator.random(len(values)) < math.expm1(EPSILON) / (math.expm1(EPSILON) + value_count)
    return np.where(is_kept, values, generator.integers(value_count, size=len(values)))


def report_payloads(payloads: Counter[bytes]) -> list[MetricsRow]:
    cells, ignored_count = fill_cells({(1, EPSILON): payloads}, NAMES)
    assert ignored_count == 0
    return [row for row in create_rows([DailyTotals(0, 1, 0, list(cells.items()))]) if not row.version]


def print_coverage(rows: Iterable[MetricsRow]) -> None:
    reaches = {source[:2]: source.reach for source in SOURCES}
    groups, totals = defaultdict(list), defaultdict(list)
    for row in rows:
        groups[row.surface or row.campaign or "home", "arm" if row.arm else "all"].append(row)
    for (name, devices), members in groups.items():
        fields = {}
        reach = reaches[members[0].surface, members[0].campaign]
        for metric, expected in (("reach", reach), ("tap_rate", TAP_RATE), ("cart_rate", CART_RATE)):
            rates = list(filter(None, (getattr(row, metric) for row in members)))
            hits = [rate.lower_bound <= expected <= rate.upper_bound for rate in rates]
            totals[metric] += hits
            fields[f"{metric}_coverage"] = np.mean(hits)
            fields[f"{metric}_points"] = np.mean(
                [50 * (rate.upper_bound - rate.lower_bound) for rate in rates]
            )
        counter_count = round(np.mean([row.counter_count for row in members]))
        print_result(source=name, devices=devices, counters=counter_count, intervals=len(hits), **fields)
    print_result(**{f"{metric}_coverage": np.mean(hits) for metric, hits in totals.items()})


def simulate_fleet(seed: int, counter_count: int) -> list[MetricsRow]:
    generator, payloads = np.random.default_rng(seed), Counter[bytes]()
    shares = np.repeat([0.5, *[0.5 / (len(SOURCES) - 1)] * (len(SOURCES) - 1)], len(ARMS)) / len(ARMS)
    for index, count in enumerate(generator.multinomial(counter_count, shares).tolist()):
        source, arm = SOURCES[index // len(ARMS)], ARMS[index % len(ARMS)]
        responses = randomize_values(generator, sample_outcomes(generator, count, source), 4)
        for outcome, outcome_count in enumerate(np.bincount(responses).tolist()):
            _, request = create_counter(outcome, surface=source.surface, campaign=source.campaign, arms=[arm])
            payloads[request.payload] = outcome_count
    return report_payloads(payloads)


def measure_fleet() -> None:
    for counter_count in (1_000_000, 10_000):
        print_coverage(row for seed in range(SEED_COUNT) for row in simulate_fleet(seed, counter_count))


def simulate_device(seed: int, session_count: int) -> list[MetricsRow]:
    """A session that omits the home feed's second tile does not reach the campaign that is pinned there."""
    random, limits = Random(seed), PrivacyLimits(daily_epsilon=math.inf)
    phone = VirtualPhone(seed=seed, privacy_limits=limits, secret_random_source=Random(-seed - 1))
    item_numbers = np.arange(100, 200, dtype="<u4").tobytes()
    pin = CampaignRule(
        campaign_id=compute_name_code("sponsor"),
        action=RuleAction.PIN,
        item_numbers=item_numbers,
        positions=(2,),
    )
    counters = CounterRules(fraction=1.0, surfaces=("jackets",))
    phone.gateway.response_overrides["rules"] = FeedRules(campaigns=(pin,), counters=counters)
    phone.gateway.response_overrides["is_reranking_enabled"] = False  # Server order is quicker.
    phone.open_feed()
    device, payloads = phone.device, Counter[bytes]()
    for _ in range(session_count):
        device.start_session()
        tiles = device.get_next_tiles(random.randint(2, 12) if random.random() < SOURCES[4].reach else 1)
        if random.random() < SOURCES[1].reach:
            tiles += device.open_surface("jackets").get_next_tiles(random.randint(1, 6))
        propensity = random.betavariate(0.6, 14.4)
        for tile in tiles:
            if random.random() < propensity:
                device.record_tap(tile)
                if random.random() < CART_RATE / TAP_RATE:
                    device.record_cart_addition(tile.item_id)
        device.end_session()
        payloads.update(upload.payload for upload in device.client.uploader.queue.queued)
        device.client.discard_uploads()
        device.client.uploader.budget = PrivacyBudget()  # Its length would make each commit slower.
        phone.observer.rankings.clear()
        phone.observer.trained.clear()
    return report_payloads(payloads)


def measure_devices() -> None:
    print_coverage(row for seed in range(SEED_COUNT) for row in simulate_device(seed, 1500))


def estimate_by_each_mechanism(
    generator: np.random.Generator, count: int, source: Source
) -> dict[str, float]:
    """Return each mechanism's tap rate. Each spends the whole epsilon, and also estimates the cart rate."""

    def debias(indicators: NDArray, value_count: int, accepted_count: int = 1) -> float:
        keep = math.expm1(EPSILON) / (math.expm1(EPSILON) + value_count)
        return float((indicators.mean() - (1 - keep) * accepted_count / value_count) / keep)

    def estimate_from_outcomes(outcomes: NDArray) -> float:
        responses = randomize_values(generator, outcomes, 4)
        return debias(responses >= 2, 4, 2) / debias(responses >= 1, 4, 3)

    outcomes = sample_outcomes(generator, count, source)
    estimates = {"one tile, 4 values": estimate_from_outcomes(outcomes)}
    shown, tapped, _ = (
        debias(randomize_values(generator, part >= level, 2), 2)
        for level, part in enumerate(np.array_split(outcomes, 3), 1)
    )
    estimates["one of three questions, 1 bit"] = tapped / shown
    flip = 1 / (math.exp(EPSILON) + 1)
    bits = generator.random((count, 3)) < np.where(outcomes[:, None] == [1, 2, 3], 0.5, flip)
    shares = (bits.mean(axis=0) - flip) / (0.5 - flip)
    estimates["optimized unary encoding"] = shares[1:].sum() / shares.sum()
    tile_counts, tap_counts, cart_counts = draw_sessions(generator, count, source)
    parts = np.stack([tile_counts - tap_counts, tap_counts - cart_counts, cart_counts]) / np.maximum(
        tile_counts, 1
    )
    shares = (parts + generator.laplace(0, 2 / EPSILON, parts.shape)).mean(axis=1)
    estimates["Laplace on the session's shares"] = shares[1:].sum() / shares.sum()
    positions = generator.random(count) * np.maximum(tile_counts, 128)
    padded = sum((positions < each).astype(np.int64) for each in (tile_counts, tap_counts, cart_counts))
    estimates["one of 128 padded tiles"] = estimate_from_outcomes(padded)
    estimates["taps / tiles, without noise"] = tap_counts.sum() / tile_counts.sum()
    # Of 13 sources, a session sees about 6 and reports one. The counters of all 13 are then one sample.
    is_reported = generator.random(13 * count) < 1 / 6
    responses = randomize_values(generator, sample_outcomes(generator, 13 * count, source) * is_reported, 40)
    is_shown = (responses >= 1) & (responses <= 3)
    estimates["source in the noise, 40 values"] = debias(is_shown & (responses >= 2), 40, 2) / debias(
        is_shown, 40, 3
    )
    return estimates


def compare_mechanisms() -> None:
    generator = np.random.default_rng(0)
    for source in (SOURCES[0], SOURCES[2]._replace(reach=0.4)):
        trials = [estimate_by_each_mechanism(generator, 25_000, source) for _ in range(400)]
        for name in trials[0]:
            values = 100 * np.array([each[name] for each in trials])
            print_result(
                reach=source.reach, mechanism=name, mean=values.mean(), points=_Z_SCORE * values.std()
            )


async def measure_server() -> None:
    """The CPU time of the verdicts and the seal for 6,000 uploads, and of a fold of five minutes at peak."""
    random = Random(0)
    with tempfile.TemporaryDirectory() as directory:
        async with open_harness(Path(directory)) as harness:
            operator, records = Operator(harness.config, harness.stores), RecordCache(harness.stores.control)
            await operator.feed.set_metrics(fraction=0.1, surfaces=[str(index) for index in range(12)])
            experiments = [[f"test-{index}/{name}" for name in ("control", "a", "b")] for index in range(3)]
            for path in (path for paths in experiments for path in paths[1:]):
                await operator.feed.set_arm(*path.split("/"), fraction=0.25)
            for _ in range(50):
                await harness.publish()
            record_by_version = {version: await records.require_record(version) for version in range(1, 51)}
            policy = Policy(Head(), record_by_version, (Quota(0, 4),), False, accepts_counters=True)

            def draw_upload(fraction: float) -> tuple:
                base_version = random.randint(1, 50)
                if random.random() >= fraction:
                    return create_upload(base_version)
                surface, arms = (
                    random.choice(["", str(random.randrange(12))]),
                    map(random.choice, experiments),
                )
                return create_counter(random.randrange(4), base_version, surface=surface, arms=list(arms))

            for fraction in (0, 0.1, 1) * 3:
                table = create_table([draw_upload(fraction) for _ in range(6000)])
                batches, start = (
                    [table.slice_rows(i, i + 500) for i in range(0, 6000, 500)],
                    time.process_time(),
                )
                for batch in batches:
                    classify_uploads(batch, TailIndex().find_matches(batch), policy)
                middle = time.process_time()
                await sum_uploads(table, records)
                seconds = middle - start, time.process_time() - middle
                print_result(fraction=fraction, verdict_us=seconds[0] / 0.006, seal_us=seconds[1] / 0.006)
            tables = (create_table([draw_upload(1) for _ in range(600)]) for _ in range(600))
            seals, totals, start = (
                [await sum_uploads(each, records) for each in tables],
                Totals(),
                time.process_time(),
            )
            for base_sums in seals:
                totals.add_sums(replace(each, integer_sum=[]) for each in base_sums)
            await fold_counters(totals.list_sums(), 1, records)
            print_result(counters=360_000, fold_seconds=time.process_time() - start)


def measure_training(catalog_path: Path, events_path: Path) -> None:
    """The training weights' gain over version 1, if a share of each buffer's uploads are counters."""
    dataset = read_dataset(catalog_path, events_path)
    sequences = Evaluator().create_sequences(dataset, Fleet(Evaluator().create_server(dataset)))
    for seed in range(3):
        source = open_sequences(sequences, seed)
        initial_quality = source.measure_quality([create_federation(seed).weights])
        for upload_count in (10_000, 60_000):
            gains = {}
            for fraction in (0, 0.1, 0.3):
                sizes = [(1 - fraction) * size for size in plan_buffers(upload_count, BUFFER_SIZE)]
                weights = train_versions(create_federation(seed), source.sample, sizes, ())[-1]
                gains[f"gain_at_{fraction}"] = 100 * (source.measure_quality([weights]) - initial_quality)
            print_result(seed=seed, uploads=upload_count, **gains)


def main() -> None:
    studies = {
        "fleet": measure_fleet,
        "devices": measure_devices,
        "mechanisms": compare_mechanisms,
        "server": lambda: asyncio.run(measure_server()),
        "training": measure_training,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("study", choices=studies)
    parser.add_argument("paths", type=Path, nargs="*")
    arguments = parser.parse_args()
    studies[arguments.study](*arguments.paths)


if __name__ == "__main__":
    main()
