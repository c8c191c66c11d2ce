"""Finds the most well-served devices per core, for this release and for release 0.4.0.

Usage: python -m benchmarks.capacity_search --release PYTHON [--transports NAME...] [--directory PATH]

A round has one trial of the `capacity` scenario for each search. With at least 24 cores they
run at once, and the releases alternate on each set of cores; otherwise they run in turn.
A search that has run out of time continues when it is given the same directory again.
"""

import argparse
import asyncio
import json
import math
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from benchmarks.fleet.local import LocalBenchmark
from benchmarks.fleet.scenarios import TRANSPORTS, Scenario
from benchmarks.serving.cluster import describe_machine
from splitrank.runtime.resources import get_available_cores

_INITIAL_COUNTS = {"reference": 41_000, "reference-websocket": 41_000, "datagram": 48_000}
_INITIAL_TCP_COUNT = 15_000
_STEP_FACTOR = 1.2
_RESOLUTION_FACTOR = 1.14
_PASS_COUNT = 3
_PLANNED_TRIAL_COUNT = 6  # What `make bench` has time for. The last of them confirm a load.
_ROUND_SECONDS = 290
_MIN_CONCURRENT_CORE_COUNT = 24
_MIN_CORES_PER_TRIAL = 8


def find_bounds(trials: Sequence[dict[str, Any]]) -> tuple[int, float]:
    """Return the highest load that passed below every failure, or 0, and the lowest that failed."""
    failing_count = min(
        (each["devices_per_core"] for each in trials if not each["is_well_served"]), default=math.inf
    )
    counts = [each["devices_per_core"] for each in trials]
    return max((count for count in counts if count < failing_count), default=0), failing_count


def find_confirmed_count(trials: Sequence[dict[str, Any]]) -> int:
    """Return the highest load below every failure that passed _PASS_COUNT times, or 0."""
    counts = [
        each["devices_per_core"] for each in trials if each["devices_per_core"] < find_bounds(trials)[1]
    ]
    return max((count for count in counts if counts.count(count) >= _PASS_COUNT), default=0)


def select_next_count(trials: Sequence[dict[str, Any]], initial_count: float) -> int | None:
    """Step until a load passes and one fails, bisect, and repeat the passing load. Return None at the end."""
    passing_count, failing_count = find_bounds(trials)
    pass_count = sum(each["devices_per_core"] == passing_count for each in trials)
    must_confirm = 0 < _PLANNED_TRIAL_COUNT - len(trials) < _PASS_COUNT and pass_count < _PASS_COUNT
    if not trials:
        count = initial_count
    elif not passing_count:
        count = failing_count / _STEP_FACTOR
    elif failing_count > _RESOLUTION_FACTOR * passing_count and not must_confirm:
        count = min(passing_count * _STEP_FACTOR, math.sqrt(passing_count * failing_count))
    else:
        return None if pass_count >= _PASS_COUNT else passing_count
    return int(round(count, -2)) or None


class CapacitySearch:
    def __init__(
        self,
        directory: Path,
        item_count: int,
        node_count: int,
        transport: str,
        release_python: Path | None = None,
    ) -> None:
        self.name = "release" if release_python else transport
        self.benchmark = LocalBenchmark(
            directory=directory / f"{self.name}-{item_count}-{node_count}",
            node_count=node_count,
            item_count=item_count,
            release_python=release_python,
        )
        self._transport = transport
        self._initial_count = _INITIAL_COUNTS.get(transport, _INITIAL_TCP_COUNT)
        self._trials_path = self.benchmark.directory / "trials.json"
        self.trials = json.loads(self._trials_path.read_text()) if self._trials_path.exists() else []

    @property
    def next_count(self) -> int | None:
        return select_next_count(self.trials, self._initial_count)

    async def run_next_trial(self) -> None:
        if count := self.next_count:
            device_count = count * len(self.benchmark.server_cores)
            scenario = Scenario(name="capacity", device_count=device_count, transport=self._transport)
            try:
                report = await self.benchmark.run_scenario(scenario)
            except Exception as error:  # An overloaded cluster may fail an operator's command.
                report = {"is_well_served": False, "misses": [repr(error)]}
            self.trials.append({"devices_per_core": count} | report)
            self._trials_path.write_text(json.dumps(self.trials))
            print(self.name, json.dumps(self.trials[-1]), file=sys.stderr)

    def list_results(self) -> list[tuple[int, list[str], float]]:
        """Return each trial's devices per core, misses and slate p99 in ms. JSON has no infinity."""
        results = []
        for each in self.trials:
            p99_ms = each["p50_p99_p999_ms"]["sync"][1] if "p50_p99_p999_ms" in each else math.inf
            results.append((each["devices_per_core"], each["misses"], min(1e6, p99_ms)))
        return results


def _divide_cores(searches: Sequence[CapacitySearch]) -> bool:
    """Give each search its own cores, if there are enough, and return whether there are."""
    cores = get_available_cores()
    if len(cores) < max(_MIN_CONCURRENT_CORE_COUNT, _MIN_CORES_PER_TRIAL * len(searches)):
        return False
    client_core_count = len(cores) - sum(search.benchmark.node_count for search in searches)
    for search in searches:
        search.benchmark.server_cores = [cores.pop() for _ in range(search.benchmark.node_count)]
        search.benchmark.client_cores = [cores.pop() for _ in range(client_core_count // len(searches))]
    return True


async def search_capacities(
    directory: Path,
    item_count: int,
    release_python: Path | None,
    transports: Sequence[str],
    deadline: float,
    node_count: int = 4,
) -> list[CapacitySearch]:
    """Return this release's search for each of `transports`, and then that of 0.4.0."""
    searches = [CapacitySearch(directory, item_count, node_count, transport) for transport in transports]
    if release_python:
        searches.append(CapacitySearch(directory, item_count, node_count, "reference", release_python))
    await asyncio.gather(*(search.benchmark.prepare_cluster() for search in searches))
    while time.monotonic() + _ROUND_SECONDS < deadline and (
        pending := [each for each in searches if each.next_count]
    ):
        if _divide_cores(pending[:: (-1) ** len(pending[0].trials)]):
            await asyncio.gather(*(search.run_next_trial() for search in pending))
        else:
            await min(pending, key=lambda search: len(search.trials)).run_next_trial()
    return searches


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--release", type=Path, required=True, help="the interpreter of an installation of 0.4.0"
    )
    parser.add_argument("--transports", choices=TRANSPORTS, nargs="+", default=["reference"])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--minutes", type=float, default=43, help="the time limit")
    parser.add_argument("--directory", type=Path, help="keeps the clusters and the trials between runs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_name:
        searches = await search_capacities(
            (arguments.directory or Path(temporary_name)).absolute(),
            arguments.items,
            arguments.release.absolute(),
            arguments.transports,
            time.monotonic() + 60 * arguments.minutes,
            arguments.nodes,
        )
    print(describe_machine())
    for search in searches:
        print(search.name, find_confirmed_count(search.trials), search.list_results())


if __name__ == "__main__":
    asyncio.run(main())
