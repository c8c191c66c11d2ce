"""Runs the load generator against a cluster on other machines, and merges the results of several such runs.

On each client machine, with the same --start-time and a different --seed:
    python -m benchmarks.remote_load run --config node.toml --devices 50000 --start-time T --output 1.pickle
Then, on any machine:
    python -m benchmarks.remote_load report [--release-time SECONDS | --surge RATE START END] *.pickle

First `import` loads the synthetic catalog, applies a day of changes and writes history.json, which every
client machine needs. `change` keeps changing prices until it is stopped. Cause releases and faults by hand.
"""

import argparse
import asyncio
import json
import pickle
from pathlib import Path

import msgspec

from benchmarks.devices_per_core import summarize_result
from benchmarks.overload import summarize_overload
from benchmarks.serving.cluster import create_items
from benchmarks.serving.fleet import run_fleet
from benchmarks.serving.history import CatalogChanger, CursorHistory, record_history
from benchmarks.serving.load import LoadPlan
from benchmarks.serving.results import LoadResult
from splitrank.admin.operator import open_operator
from splitrank.config.node import load_node_config
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.runtime.resources import get_available_cores


async def import_catalog(arguments: argparse.Namespace) -> None:
    config = load_node_config(arguments.config)
    async with open_operator(config) as operator:
        await operator.import_catalog(create_items(arguments.items))
    revisions = await CatalogChanger(config, arguments.items).change_prices_of_a_day()
    arguments.history.write_bytes(msgspec.json.encode(await record_history(config, revisions)))


async def change_catalog(arguments: argparse.Namespace) -> None:
    await CatalogChanger(load_node_config(arguments.config), arguments.items).run()


async def run_part(arguments: argparse.Namespace) -> None:
    config = load_node_config(arguments.config)
    async with open_operator(config) as operator:
        membership = MembershipFollower(config, operator.stores.control)
        await membership.poll_store()
    plan = LoadPlan(
        config=config,
        nodes=membership.live_nodes,
        history=msgspec.json.decode(arguments.history.read_bytes(), type=CursorHistory),
        item_count=arguments.items,
        seed=arguments.seed + int(arguments.start_time) * 1000,
        start_time=arguments.start_time,
        end=arguments.ramp_seconds + arguments.seconds,
        device_count=arguments.devices,
        ramp_end=arguments.ramp_seconds,
        reconnect_fraction=arguments.reconnect_fraction,
        is_pooled=not config.gateway.tls_enabled,
        surge_rate=arguments.surge[0],
        surge_start=arguments.surge[1],
        surge_end=arguments.surge[2],
    )
    arguments.output.write_bytes(pickle.dumps(await run_fleet(plan, get_available_cores())))


async def print_report(arguments: argparse.Namespace) -> None:
    result = LoadResult()
    for path in arguments.results:
        result.merge(pickle.loads(path.read_bytes()))
    end = arguments.ramp_seconds + arguments.seconds
    surge_rate, surge_start, surge_end = map(int, arguments.surge)
    if surge_rate:
        print(json.dumps(summarize_overload(result, surge_start, surge_end, end)))
    else:
        print(json.dumps(summarize_result(result, arguments.ramp_seconds, end, arguments.release_time)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = {"import": import_catalog, "change": change_catalog, "run": run_part, "report": print_report}
    parser.add_argument("command", choices=commands)
    parser.add_argument("results", nargs="*", type=Path)
    parser.add_argument("--config", type=Path)
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--devices", type=int, default=50_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--start-time", type=float)
    parser.add_argument("--ramp-seconds", type=int, default=75)
    parser.add_argument("--history", type=Path, default=Path("history.json"))
    parser.add_argument("--reconnect-fraction", type=float, default=0.5)
    parser.add_argument("--surge", type=float, nargs=3, default=[0, 0, 0], metavar=("RATE", "START", "END"))
    parser.add_argument("--seconds", type=int, default=45)
    parser.add_argument("--release-time", type=float, help="seconds after --start-time")
    parser.add_argument("--output", type=Path)
    arguments = parser.parse_intermixed_args()
    asyncio.run(commands[arguments.command](arguments))


if __name__ == "__main__":
    main()
