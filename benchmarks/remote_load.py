"""Runs the load generator against a cluster on other machines, and merges the results of several such runs.

On each client machine, with the same --start-time and a different --seed:
    python -m benchmarks.remote_load run --config node.toml --devices 50000 --start-time T --output 1.pickle
Then, on any machine:
    python -m benchmarks.remote_load report [--release-time SECONDS] *.pickle

The cluster must hold the synthetic catalog, which `import` loads. Cause releases and faults by hand.
"""

import argparse
import asyncio
import json
import pickle
from pathlib import Path

from benchmarks.devices_per_core import summarize_result
from benchmarks.serving.cluster import create_items
from benchmarks.serving.fleet import run_fleet
from benchmarks.serving.load import LoadPlan, LoadResult
from splitrank.admin.operator import open_operator
from splitrank.config.node import load_node_config
from splitrank.runtime.resources import get_available_cores


async def import_catalog(arguments: argparse.Namespace) -> None:
    async with open_operator(load_node_config(arguments.config)) as operator:
        await operator.import_catalog(create_items(arguments.items))


async def run_part(arguments: argparse.Namespace) -> None:
    config = load_node_config(arguments.config)
    plan = LoadPlan(
        gateways=config.list_gateway_addresses(),
        secrets_directory=config.secrets_directory,
        item_count=arguments.items,
        seed=arguments.seed + int(arguments.start_time) * 1000,
        start_time=arguments.start_time,
        end=arguments.ramp_seconds + arguments.seconds,
        device_count=arguments.devices,
        ramp_end=arguments.ramp_seconds,
        gateway_weights=[node.weight for node in config.nodes],
        is_ramp_steady=not arguments.surge,
        is_pooled=not config.gateway.tls_enabled,
    )
    arguments.output.write_bytes(pickle.dumps(await run_fleet(plan, get_available_cores())))


async def print_report(arguments: argparse.Namespace) -> None:
    result = LoadResult()
    for path in arguments.results:
        result.merge(pickle.loads(path.read_bytes()))
    end = arguments.ramp_seconds + arguments.seconds
    print(json.dumps(summarize_result(result, arguments.ramp_seconds, end, arguments.release_time)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = {"import": import_catalog, "run": run_part, "report": print_report}
    parser.add_argument("command", choices=commands)
    parser.add_argument("results", nargs="*", type=Path)
    parser.add_argument("--config", type=Path)
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--devices", type=int, default=50_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--start-time", type=float)
    parser.add_argument("--ramp-seconds", type=int, default=75)
    parser.add_argument("--surge", action="store_true", help="the initial sessions are new, and upload")
    parser.add_argument("--seconds", type=int, default=45)
    parser.add_argument("--release-time", type=float, help="seconds after --start-time")
    parser.add_argument("--output", type=Path)
    arguments = parser.parse_intermixed_args()
    asyncio.run(commands[arguments.command](arguments))


if __name__ == "__main__":
    main()
