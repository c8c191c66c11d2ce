"""The benchmarks' load generator against a real node. Each of its parameters must have an effect."""

import asyncio
import math
import shutil
import subprocess
import time
from collections import Counter

import pytest
import pytest_asyncio
from msgspec.structs import replace

from benchmarks.fleet.history import check_history, fetch_lineage
from benchmarks.fleet.load import LoadPlan, Surge, run_load
from benchmarks.fleet.local import SOURCE_ADDRESSES
from benchmarks.fleet.population import record_population
from benchmarks.fleet.results import LoadResult
from benchmarks.fleet.scenarios import Scenario, summarize_run
from benchmarks.fleet.shop import SHOPS
from benchmarks.serving.cluster import REPOSITORY, list_items_by_rank
from fixtures.cluster import run_cluster
from splitrank.catalog.item import Offer
from splitrank.simulation.checker.records import RunSettings
from splitrank.simulation.checker.verdict import Verdict, evaluate_run

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not shutil.which("go"), reason="`make go` installs Go")]

SETTINGS = {"gateway": {"tls_enabled": True, "sync_interval_seconds": 1, "hedge_delay_ms": 2000}}
SECONDS = 5


@pytest_asyncio.fixture
async def operator_and_population(tmp_path):
    subprocess.run(["make", "build/fleet-generator"], cwd=REPOSITORY, check=True)
    shop = SHOPS["reference"]

    def add_offers(item):
        offers = (Offer(region, **fields) for region, fields in sorted(shop.create_offers(item).items()))
        return replace(item, offers=tuple(offers))

    items = list(map(add_offers, list_items_by_rank(2000)))
    async with run_cluster(tmp_path / "cluster", items, settings=SETTINGS) as (cluster, operator):
        version = (await operator.publish()).model.version
        await shop.apply_settings(cluster.config, items, frozen_version=version)
        yield operator, await record_population(cluster.config, items, "reference")


async def run_plan(population, directory, start_time, **options):
    directory.mkdir()
    plan = LoadPlan(**{"device_count": 10, "warmup_seconds": 1, "sync_sample_interval": 1} | options)
    async with run_load(plan, population, start_time, directory, source_addresses=SOURCE_ADDRESSES) as result:
        await asyncio.sleep(max(start_time - time.time(), 0) + SECONDS)
    return Counter(
        {event: sum(counts.values()) for event, counts in result.counts.items()}
    ), result.wrong_answers


def test_scheduler_matches_the_vectors_and_wrong_answers_are_detected():
    subprocess.run(["make", "test-generator"], cwd=REPOSITORY, check=True)


async def test_each_option_has_its_effect_and_the_history_passes_the_checker(
    operator_and_population, tmp_path
):
    (operator, population), start_time = operator_and_population, time.time() + 1
    plans = {
        "datagram": {"udp_fraction": 1, "new_installation_fraction": 0},
        "kept": {"udp_fraction": 0, "reconnect_fraction": 0},
        "reconnecting": {"udp_fraction": 0, "reconnect_fraction": 1},
        "websocket": {
            "udp_fraction": 0,
            "reconnect_fraction": 1,
            "uses_web_sockets": True,
            "mean_session_seconds": 4,
        },
        "new": {"new_installation_fraction": 1, "mean_session_seconds": 1},
        "revoked": {"revoked_fraction": 1, "mean_session_seconds": 1},
        "sdk": {"sdk_device_count": 3},
        "blocked": {"udp_fraction": 1, "udp_blocking_time": 0},
        "surges": {
            "device_count": 0,
            "replay_fraction": 0.3,
            "surges": (Surge(0, 1, 40), Surge(0, 1, 40, True)),
        },
    }
    runs = (run_plan(population, tmp_path / name, start_time, **options) for name, options in plans.items())
    counts, wrong_answers = zip(*await asyncio.gather(*runs), strict=True)
    assert not any(wrong_answers)
    datagram, kept, reconnecting, websocket, new, revoked, sdk, blocked, surges = counts
    assert datagram["slate"] > 10 and not datagram["sync_attempt_https"]
    assert kept["handshake"] < kept["slate"] and reconnecting["handshake"] >= reconnecting["slate"] > 10
    assert 0 < websocket["websocket"] < websocket["slate"] + websocket["upload"]
    assert new["sync_attempt_https"] > 5 and new["library_fill"]
    assert revoked["sync_refusal_invalid_token"] + revoked["upload_refusal_invalid_token"] > 5
    assert sdk["valid_tile"] and not sdk["fallback_tile"]
    assert blocked["sync_attempt_datagram"] and not blocked["received_datagram"]
    assert surges["slate"] > 5 and surges["upload"] > 5

    await asyncio.sleep(1)  # For the uploads that were in flight.
    await operator.publish()
    manifests, settings = await fetch_lineage(population), RunSettings(start_time, start_time + SECONDS)

    def evaluate_histories(names):
        paths = (path for name in names for path in (tmp_path / name).iterdir())
        return evaluate_run([check_history(path, settings, manifests) for path in paths], manifests)

    verdict = evaluate_histories(plans)
    assert not {name: check.examples for name, check in verdict.checks.items() if check.violation_count}
    assert verdict.details["counted_upload_count"] > 10 and verdict.checks["S4"].checked_count > 50
    assert evaluate_histories(plans.keys() - {"surges"}).metrics["safety_violation_count"]

    unrevoked = replace(population, revoked_device_ids=[bytes([index]) * 16 for index in range(100)])
    _, wrong_answers = await run_plan(unrevoked, tmp_path / "unrevoked", time.time(), **plans["revoked"])
    assert wrong_answers.keys() == {"a revoked device was served"}


@pytest.mark.parametrize(
    ("slow_seconds", "valid_count", "fallback_count", "expected_misses"),
    [
        ((), 97, 1, []),
        ((), 96, 1, ["valid_tiles"]),
        ((), 97, 2, ["fallback_tiles"]),
        ((80, 90), 97, 1, []),
        ((80, 89), 97, 1, ["window_p99"]),  # No window that starts at a multiple of 10 s after 75 s has both.
    ],
)
def test_verdict_includes_tiles_and_every_window(slow_seconds, valid_count, fallback_count, expected_misses):
    seconds, result = range(75, 145), LoadResult()
    tile_counts = {"demanded": 100, "displayed": 100, "valid": valid_count, "fallback": fallback_count}
    for second in seconds:
        result.add_latency("generator_lag", second, 0.001)
        for index in range(15):
            result.add_latency("sync", second, 0.251 if second in slow_seconds and not index else 0.01)
        for name, count in tile_counts.items():
            result.add_count(f"{name}_tile", second, count)
    verdict = Verdict({}, {"safety_violation_count": 0}, [], {"acknowledged_upload_count": 0})
    report = summarize_run(Scenario(name="steady", device_count=1), result, verdict, seconds)
    assert report["misses"] == expected_misses


@pytest.mark.parametrize(
    ("slow_seconds", "return_second", "expected_seconds"),
    [
        (range(101, 130), 107.4, (107, 23, 23)),
        ([*range(101, 130), *range(180, 210)], 107.4, (107, 23, 103)),
        ([*range(101, 130), *range(235, 240)], 107.4, (107, 23, math.inf)),
        (range(101, 130), None, (106, 24, 24)),
    ],
)
def test_recovery_counts_from_the_return_of_power_until_the_last_overload(
    slow_seconds, return_second, expected_seconds
):
    seconds, result = range(75, 240), LoadResult()
    for second in seconds:
        result.add_latency("sync", second, 2 if second in slow_seconds else 0.01)
        result.add_count("slate", second, int(second not in range(102, 120)))
    verdict = Verdict({}, {"safety_violation_count": 0}, [], {"acknowledged_upload_count": 0})
    scenario = Scenario(name="power-loss", device_count=1)
    report = summarize_run(scenario, result, verdict, seconds, return_second)
    assert (report["power_return_s"], report["first_normal_s"], report["recovery_s"]) == expected_seconds
    report = summarize_run(replace(scenario, name="zone-loss"), result, verdict, seconds, 101)
    assert (report["loss_s"], report["p99_ms_before_and_settled"]["sync"][0]) == (101, 10)
