"""An aggregator or publisher process that signals itself at its first commit of a matching key."""

import os
import signal
import sys
from pathlib import Path

import uvloop

from splitrank.aggregation.service import run_aggregator
from splitrank.config.node import load_node_config
from splitrank.membership.connections import open_stores
from splitrank.versions.publisher import run_publisher
from tests.aggregation.harness import intercept_stores, is_writing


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
    run_role = {"aggregator": run_aggregator, "publisher": run_publisher}[role]
    await run_role(config, intercept_stores(stores, intercept))


if __name__ == "__main__":
    uvloop.run(run_process(*sys.argv[1:]))
