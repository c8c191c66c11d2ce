"""An aggregator or publisher process that signals itself at its first commit of a matching key."""

import os
import signal
import sys
from pathlib import Path

import uvloop

from fixtures.aggregation import intercept_stores, is_writing
from splitrank.aggregation.service import run_aggregator
from splitrank.config.node import load_node_config
from splitrank.membership.connections import open_stores
from splitrank.versions.follower import VersionFollower
from splitrank.versions.publisher import run_publisher


async def run_process(role, config_path, key_fragment, moment, signal_name):
    remaining_signals = [signal.Signals[signal_name]]

    def send_signal(keywords, current_moment):
        if remaining_signals and current_moment == moment and is_writing(keywords, key_fragment):
            os.kill(os.getpid(), remaining_signals.pop())

    async def intercept(name, keywords, call):
        send_signal(keywords, "before")
        result = await call()
        send_signal(keywords, "after")
        if is_writing(keywords, key_fragment):
            print("committed" if result else "fenced", flush=True)
        return result

    config = load_node_config(Path(config_path))
    stores = await open_stores(config)
    await stores.control.get_value("connect")
    print("ready", flush=True)
    stores = intercept_stores(stores, intercept)
    if role == "aggregator":
        await run_aggregator(config, stores, VersionFollower(stores))
    else:
        await run_publisher(config, stores)


if __name__ == "__main__":
    uvloop.run(run_process(*sys.argv[1:]))
