"""The short form of `python -m benchmarks.independent_check`."""

import asyncio
from itertools import product

import pytest

from benchmarks.independent_check.__main__ import record_history
from benchmarks.independent_check.apps import DATAGRAM_SDK_NAMES, SDK_NAMES
from benchmarks.independent_check.hostile_server.__main__ import find_violations
from benchmarks.independent_check.hostile_server.attack_runs import find_attack_violations
from benchmarks.independent_check.hostile_server.attacks import ATTACKS
from benchmarks.independent_check.hostile_server.scenarios import SCENARIOS
from benchmarks.independent_check.report import report_failures

pytestmark = pytest.mark.slow


async def test_promises_hold_under_faults_and_every_planted_violation_is_detected(tmp_path):
    history = await record_history(tmp_path, 3, 1, "^old disk$|suspend publications", client_count=52)
    failures = report_failures(history)
    assert not failures, f"{failures}; the history and the nodes' logs are in {tmp_path}"
    assert len(history.faults) == 2 and history.suspensions


async def test_hostile_server_learns_nothing_and_exceeds_no_limit():
    cases = list(product(SDK_NAMES, ("privacy parameters", "tags and versions")))
    results = await asyncio.gather(
        *(find_violations(sdk_name, SCENARIOS[name], 1) for sdk_name, name in cases)
    )
    assert dict(zip(cases, results, strict=True)) == {case: [] for case in cases}


@pytest.mark.parametrize(
    "name",
    ["parts reordered among forgeries", "parts of several responses", "pack resumed", "pack of another tag"],
)
async def test_attack_on_the_transport_fails(name):
    results = await asyncio.gather(
        *(find_attack_violations(each, ATTACKS[name]) for each in DATAGRAM_SDK_NAMES)
    )
    assert dict(zip(DATAGRAM_SDK_NAMES, results, strict=True)) == {each: [] for each in DATAGRAM_SDK_NAMES}
