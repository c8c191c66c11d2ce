"""A seed determines its trace, and the ledger tells right reads from wrong ones."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys

import pytest

from splitrank.simulation.scenarios.ledger import Ledger, get_true_time
from splitrank.simulation.scenarios.overrides import is_override_justified
from splitrank.simulation.server_faults.procedures import FaultRecord


def start_seeds(first_seed, last_seed, *command_prefix, **variables):
    command = [
        *command_prefix,
        sys.executable,
        "-m",
        "splitrank",
        "simulate-seeds",
        "--json",
        "--processes=1",
    ]
    return subprocess.Popen(
        [*command, str(first_seed), str(last_seed)], stdout=subprocess.PIPE, env=os.environ | variables
    )


@pytest.mark.slow
def test_trace_depends_neither_on_earlier_seeds_nor_on_the_machine():
    one_core = ("taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))) if sys.platform == "linux" else ()
    processes = [
        start_seeds(1, 4, PYTHONHASHSEED="1"),
        start_seeds(
            3,
            4,
            *one_core,
            PYTHONHASHSEED="2",
            OPENBLAS_CORETYPE="Prescott",
            TZ="Asia/Tokyo",
            USER="other",
            LOGNAME="other",
        ),
    ]
    digests, other_digests = (
        [result["trace_digest"] for result in json.loads(process.communicate()[0])] for process in processes
    )
    assert len(set(digests)) == 4 and other_digests == digests[2:]


@pytest.mark.virtual_time
@pytest.mark.parametrize(
    ("outcome", "expected_values"),
    [
        ("acknowledged", ["new"]),
        ("failed", ["old", "new"]),
        ("lost", ["old", "new"]),
        ("recent", ["old", "new"]),
    ],
)
async def test_read_may_miss_only_a_write_that_is_unacknowledged_lost_or_recent(outcome, expected_values):
    ledger = Ledger(lambda key, time: outcome == "lost" and time > start_time)
    with ledger.record_write({"key": "old"}):
        start_time = get_true_time()
    await asyncio.sleep(10)
    with contextlib.suppress(OSError), ledger.record_write({"key": "new"}):
        if outcome == "failed":
            raise OSError
    await asyncio.sleep(1)
    for value in (None, "old", "new", "other"):
        ledger.violations.clear()
        ledger.check_read("invariant", "key", value, get_true_time() - 5 * (outcome == "recent"))
        assert (not ledger.violations) == (value in expected_values)


LOSS = ("machine_replacement", "c", 10, 90)


@pytest.mark.parametrize(
    ("faults", "is_justified"),
    [
        ([LOSS, ("process_kill", "b", 15, 16)], True),
        ([LOSS, ("rolling_restart", "abc", 8, 12)], True),
        ([LOSS, ("rolling_restart", "ab", 15, 19), ("partition", "a", 14, 18)], True),
        ([("majority_loss", "bc", 10, 90)], True),
        ([LOSS], False),
        ([LOSS, ("rolling_restart", "ab", 15, 19)], False),
        ([LOSS, ("process_pause", "b", 15, 16)], False),
        ([LOSS, ("process_kill", "c", 9, 11)], False),
        ([LOSS, ("process_kill", "b", 45, 46)], False),
        ([("machine_replacement", "c", 10, 30), ("process_kill", "b", 15, 16)], False),
        ([("empty_disk", "c", 10, 90), ("process_kill", "b", 15, 16)], False),
    ],
)
def test_override_needs_a_lost_machine_and_a_coinciding_stop(faults, is_justified):
    records = [FaultRecord(kind, list(names), *times) for kind, names, *times in faults]
    assert is_override_justified(FaultRecord("store_override", [], 60), records) == is_justified


@pytest.mark.parametrize(
    ("is_outdated", "end_time", "is_justified"), [(True, 90, True), (False, 90, False), (True, 50, False)]
)
def test_restore_needs_the_override_only_with_an_outdated_topology(is_outdated, end_time, is_justified):
    records = [
        FaultRecord("majority_loss", ["b", "c"], 10, 30),
        FaultRecord("secrets_loss", ["a", "d", "e"], 40, end_time, is_topology_outdated=is_outdated),
    ]
    assert is_override_justified(FaultRecord("store_override", [], 60), records) == is_justified
