"""The benchmarks' load generator against a real node. Each of its parameters must have an effect."""

import asyncio
import shutil
import subprocess
import time
from collections import Counter

import pytest
import pytest_asyncio

from benchmarks.fleet.history import check_history, fetch_lineage
from benchmarks.fleet.load import LoadPlan, Surge, run_load
from benchmarks.fleet.local import SOURCE_ADDRESSES
from benchmarks.fleet.population import record_population
from benchmarks.serving.cluster import REPOSITORY
from fixtures.cluster import create_items, run_cluster
from splitrank.simulation.checker.records import RunSettings
from splitrank.simulation.checker.verdict import evaluate_run

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not shutil.which("go"), reason="`make go` installs Go")]

SETTINGS = {"gateway": {"tls_enabled": True, "sync_interval_seconds": 1, "hedge_delay_ms": 2000}}
SECONDS = 5


@pytest_asyncio.fixture
async def operator_and_population(tmp_path):
    subprocess.run(["make", "build/fleet-generator"], cwd=REPOSITORY, check=True)
    items = create_items(2000)
    async with run_cluster(tmp_path / "cluster", items, settings=SETTINGS) as (cluster, operator):
        await operator.publish()
        yield operator, await record_population(cluster.config, items)


async def run_plan(population, directory, start_time, **options):
    directory.mkdir()
    plan = LoadPlan(**{"device_count": 10, "warmup_seconds": 1, "sync_sample_interval": 1} | options)
    async with run_load(plan, population, start_time, directory, source_addresses=SOURCE_ADDRESSES) as result:
        await asyncio.sleep(start_time + SECONDS - time.time())
    assert not result.wrong_answers
    return Counter({event: sum(counts.values()) for event, counts in result.counts.items()})


def test_scheduler_matches_the_vectors_and_wrong_answers_are_detected():
    subprocess.run(["make", "test-generator"], cwd=REPOSITORY, check=True)


async def test_each_option_has_its_effect_and_the_history_passes_the_checker(
    operator_and_population, tmp_path
):
    (operator, population), start_time = operator_and_population, time.time() + 1
    plans = {
        "datagram": {"udp_fraction": 1, "new_installation_fraction": 0},
        "kept": {"udp_fraction": 0, "reconnect_fraction": 0},
        "reconnecting": {"udp_fraction": 0, "reconnect_fraction": 1, "uses_web_sockets": False},
        "websocket": {"udp_fraction": 0, "reconnect_fraction": 1, "mean_session_seconds": 4},
        "new": {"new_installation_fraction": 1, "mean_session_seconds": 1},
        "blocked": {"udp_fraction": 1, "udp_blocking_time": 0},
        "surges": {
            "device_count": 0,
            "replay_fraction": 0.3,
            "surges": (Surge(0, 1, 40), Surge(0, 1, 40, True)),
        },
    }
    runs = (run_plan(population, tmp_path / name, start_time, **options) for name, options in plans.items())
    datagram, kept, reconnecting, websocket, new, blocked, surges = await asyncio.gather(*runs)
    assert datagram["slate"] > 10 and not datagram["sync_attempt_https"]
    assert kept["handshake"] < kept["slate"] and reconnecting["handshake"] >= reconnecting["slate"] > 10
    assert 0 < websocket["websocket"] < websocket["slate"] + websocket["upload"]
    assert new["sync_attempt_https"] > 5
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
