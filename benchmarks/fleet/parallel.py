"""Runs the `capacity` scenario at several loads at once, each on its own cores and network namespace.

Usage: python -m benchmarks.fleet.parallel --directory PATH [--release PYTHON] reference:30000 simple:41100

It prints a summary of each load, and keeps the whole reports in the directory. It needs root on Linux.
"""

import argparse
import asyncio
import json
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from benchmarks.fleet.local import LocalBenchmark, add_cluster_arguments
from benchmarks.fleet.phases import format_phases
from benchmarks.fleet.scenarios import TRANSPORTS, format_summary
from benchmarks.fleet.shop import SHOPS
from benchmarks.serving.cluster import describe_machine, pin_command
from splitrank.runtime.resources import get_available_cores

_NAMESPACE_PREFIX = ("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh")


class Load(NamedTuple):
    shop_name: str
    devices_per_core: int
    transport: str = "reference"


def parse_load(text: str) -> Load:
    match text.split(":"):
        case [shop_name, count, *rest] if shop_name in SHOPS and (not rest or ":".join(rest) in TRANSPORTS):
            return Load(shop_name, int(count), *rest)
    raise argparse.ArgumentTypeError(
        f"expected a shop of {[*SHOPS]}, a count and optionally a transport of {[*TRANSPORTS]}, got {text!r}"
    )


async def run_load(arguments: argparse.Namespace, index: int, cores: Sequence[int]) -> str:
    """Return the summary of the load at `index`."""
    load, name = arguments.loads[index], f"run-{index}"
    options = {
        "--directory": arguments.directory,
        "--release": arguments.release,
        "--nodes": arguments.nodes,
        "--node-cores": arguments.node_cores,
        "--items": arguments.items,
        "--run-name": name,
        "--shop": load.shop_name,
        "--transport": load.transport,
        "--devices": load.devices_per_core * arguments.nodes * arguments.node_cores,
    }
    command = [sys.executable, "-m", "benchmarks.fleet", "local", "capacity"]
    command += [f"{option}={value}" for option, value in options.items() if value is not None]
    report_path, log_path = (arguments.directory / f"{name}.{suffix}" for suffix in ("json", "log"))
    with report_path.open("wb") as report_file, log_path.open("wb") as log_file:
        process = await asyncio.create_subprocess_exec(
            *_NAMESPACE_PREFIX,
            *pin_command(command, cores),
            stdin=subprocess.DEVNULL,
            stdout=report_file,
            stderr=log_file,
        )
    label = ":".join(map(str, load)).removesuffix(":reference")
    if await process.wait():
        return f"{label} ERROR {log_path.read_text()[-350:]}"
    report = json.loads(report_path.read_text())
    phases = f"\n{format_phases(report['phases'])}" if arguments.phases else ""
    return f"{label} {format_summary(report)}{phases}"


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("loads", type=parse_load, nargs="+", metavar="SHOP:DEVICES_PER_CORE[:TRANSPORT]")
    parser.add_argument("--directory", type=Path, required=True, help="keeps the prepared clusters")
    parser.add_argument("--prepare-only", action="store_true", help="prepare the loads' shops, and exit")
    parser.add_argument("--phases", action="store_true", help="also print where each phase's time went")
    add_cluster_arguments(parser)
    arguments, cores = parser.parse_args(), get_available_cores()
    core_count, needed_count = len(cores) // len(arguments.loads), 2 * arguments.nodes * arguments.node_cores
    if core_count < needed_count and not arguments.prepare_only:
        parser.error(f"each load needs {needed_count} cores for its nodes and devices, got {core_count}")
    benchmarks = (
        LocalBenchmark.from_arguments(arguments, arguments.directory, shop_name)
        for shop_name in {load.shop_name for load in arguments.loads}
    )
    await asyncio.gather(*(benchmark.prepare_cluster() for benchmark in benchmarks))
    if not arguments.prepare_only:
        indexes = range(len(arguments.loads))
        runs = (run_load(arguments, index, cores[index * core_count :][:core_count]) for index in indexes)
        print(describe_machine(), *await asyncio.gather(*runs), sep="\n")


if __name__ == "__main__":
    asyncio.run(main())
