"""Drives the reference fleet against a real cluster. README.md has examples.

`local` runs a whole scenario on this host. The other commands are the steps of a run on separate machines.
"""

import argparse
import asyncio
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from benchmarks.fleet.history import check_histories, fetch_lineage
from benchmarks.fleet.load import COMPLETION_SECONDS, run_load
from benchmarks.fleet.local import LocalBenchmark, add_cluster_arguments
from benchmarks.fleet.monitor import read_samples
from benchmarks.fleet.phases import Events, format_phases, summarize_phases
from benchmarks.fleet.population import OperatorCommands, Population, prepare_population
from benchmarks.fleet.results import LoadResult
from benchmarks.fleet.scenarios import Scenario, add_scenario_arguments, format_summary, summarize_run
from benchmarks.fleet.shop import SHOPS
from benchmarks.serving.cluster import describe_machine
from benchmarks.serving.history import CatalogChanger
from splitrank.protocol.versions import Manifest
from splitrank.simulation.checker.records import RunSettings
from splitrank.simulation.checker.summary import PartSummary, decode_compressed, encode_compressed
from splitrank.simulation.checker.verdict import evaluate_run

_PUBLICATION_SECONDS = 10
_REENCODING_LEAD_SECONDS = 10  # So it starts with the measured interval.
_PART_FORMAT = 1


class RunPart(msgspec.Struct):
    """What one generator machine measured."""

    scenario: Scenario
    start_time: float
    machine_count: int
    result: LoadResult
    summary: PartSummary
    manifests: list[Manifest]


async def run_locally(arguments: argparse.Namespace) -> None:
    """Start a cluster on this host, run the scenario with its faults, and print the report."""
    print(describe_machine(), file=sys.stderr)
    with tempfile.TemporaryDirectory() as temporary_name:
        benchmark = LocalBenchmark.from_arguments(
            arguments,
            arguments.directory or Path(temporary_name),
            arguments.shop,
            run_name=arguments.run_name,
            slowdown=arguments.slowdown,
            packet_microseconds=arguments.packet_cost,
        )
        await benchmark.prepare_cluster()
        if benchmark.client_cores:  # This process must not take a server's core.
            os.sched_setaffinity(0, benchmark.client_cores)
        report = await benchmark.run_scenario(msgspec.convert(vars(arguments), Scenario))
    print(json.dumps(report), flush=True)
    print(format_summary(report), format_phases(report["phases"]), sep="\n", file=sys.stderr)


async def prepare_cluster(arguments: argparse.Namespace) -> None:
    """On a store node of an empty cluster: import the catalog, and write the file for the generators."""
    population = await prepare_population(OperatorCommands(arguments.config), arguments.items, arguments.shop)
    arguments.output.write_bytes(msgspec.json.encode(population))


async def operate_cluster(arguments: argparse.Namespace) -> None:
    """On a store node that survives: change prices, cause the release, and publish the last uploads."""
    scenario, commands = msgspec.convert(vars(arguments), Scenario), OperatorCommands(arguments.config)
    changer = CatalogChanger(commands.config, arguments.items, SHOPS[arguments.shop].create_offers)
    changes = asyncio.create_task(changer.run())
    if scenario.name == "capacity":
        await asyncio.sleep(
            arguments.start_time + scenario.event_time - _REENCODING_LEAD_SECONDS - time.time()
        )
        await commands.run("catalog", "reencode")
    end_time = arguments.start_time + scenario.create_plan().end_seconds + COMPLETION_SECONDS
    await asyncio.sleep(end_time + 1 - time.time())
    await commands.run("publish")
    changes.cancel()


async def generate_load(arguments: argparse.Namespace) -> None:
    """On each generator machine: send its share of the load, and check its history."""
    scenario, start_time = msgspec.convert(vars(arguments), Scenario), arguments.start_time
    population = msgspec.json.decode(arguments.population.read_bytes(), type=Population)
    population.gateway_urls = arguments.gateways or population.gateway_urls
    plan = scenario.create_plan().divide(arguments.machines)
    settings = RunSettings(start_time, start_time + plan.end_seconds)
    with tempfile.TemporaryDirectory() as directory:
        async with run_load(plan, population, start_time, Path(directory)) as result:
            await asyncio.sleep(settings.end_time + COMPLETION_SECONDS + _PUBLICATION_SECONDS - time.time())
        manifests = await fetch_lineage(population)
        summary = check_histories(Path(directory), settings, manifests)
    part = RunPart(scenario, start_time, arguments.machines, result, summary, manifests)
    arguments.output.write_bytes(encode_compressed(part, _PART_FORMAT))


async def print_report(arguments: argparse.Namespace) -> None:
    """On any machine: merge the outputs of `load`."""
    parts = [
        decode_compressed(path.read_bytes(), RunPart, _PART_FORMAT, str(path)) for path in arguments.parts
    ]
    if len(parts) != parts[0].machine_count:
        sys.exit(f"expected the outputs of {parts[0].machine_count} machines, got {len(parts)}")
    result, plan = LoadResult(), parts[0].scenario.create_plan()
    for part in parts:
        result.merge(part.result)
    verdict = evaluate_run((part.summary for part in parts), max((part.manifests for part in parts), key=len))
    seconds = range(plan.warmup_seconds, plan.end_seconds)
    latencies = {
        kind: [part.result.get_latency_ms(kind, seconds) for part in parts]
        for kind in ("sync", "generator_lag")
    }
    scenario, start_time = parts[0].scenario, parts[0].start_time
    loss_seconds = {name: float(loss_time) - start_time for name, loss_time in arguments.loss}
    fault_second = min(loss_seconds.values(), default=None)
    if scenario.name == "power-loss":
        fault_second = arguments.power_return and arguments.power_return - start_time
    report = summarize_run(scenario, result, verdict, seconds, fault_second)
    report = {"p99_ms_by_machine": latencies} | report
    if arguments.usage:
        reencoding_second = scenario.event_time - _REENCODING_LEAD_SECONDS
        steady_seconds = range(seconds.start, scenario.event_time)
        events = Events(start_time, steady_seconds, seconds.stop, reencoding_second, loss_seconds)
        report["phases"] = summarize_phases(read_samples(arguments.usage), result, events)
        print(format_phases(report["phases"]), file=sys.stderr)
    print(json.dumps(report))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands, parsers = parser.add_subparsers(required=True), []
    for name, function in (
        ("local", run_locally),
        ("prepare", prepare_cluster),
        ("operate", operate_cluster),
        ("load", generate_load),
        ("report", print_report),
    ):
        parsers.append(commands.add_parser(name, help=function.__doc__, description=function.__doc__))
        parsers[-1].set_defaults(run=function)
    local, prepare, operate, load, report = parsers
    for each in (local, operate, load):
        add_scenario_arguments(each)
    for each in (local, prepare, operate):
        each.add_argument("--shop", choices=SHOPS, default="reference")
    for each in (prepare, operate):
        each.add_argument("--items", type=int, default=1_000_000)
        each.add_argument("--config", type=Path, required=True, help="this node's node.toml")
    for each in (operate, load):
        each.add_argument("--start-time", type=float, required=True, help="Unix time, equal on all machines")
    for each in (prepare, load):
        each.add_argument("--output", type=Path, required=True)
    add_cluster_arguments(local)
    local.add_argument(
        "--run-name", default="run", help="the subdirectory for this run's copy of the cluster"
    )
    local.add_argument("--slowdown", type=float, default=1.0, help="slows the workers by this factor")
    local.add_argument(
        "--packet-cost", type=float, default=0.0, help="microseconds of the nodes' cores for each packet"
    )
    local.add_argument("--directory", type=Path, help="keeps the prepared cluster between runs")
    load.add_argument("--population", type=Path, required=True, help="the output of `prepare`")
    load.add_argument("--machines", type=int, default=1, help="the number of generator machines")
    load.add_argument("--gateways", nargs="+", help="the app's gateway URLs; default: the store nodes'")
    report.add_argument("parts", type=Path, nargs="+")
    report.add_argument("--usage", type=Path, nargs="+", help="the outputs of benchmarks.fleet.monitor")
    report.add_argument("--loss", nargs=2, action="append", default=[], metavar=("MACHINE", "UNIX_TIME"))
    report.add_argument(
        "--power-return", type=float, metavar="UNIX_TIME", help="default: 5 s after the slates stop"
    )
    arguments = parser.parse_args()
    asyncio.run(arguments.run(arguments))


if __name__ == "__main__":
    main()
