"""An aggregator or publisher that signals itself before its first commit of a matching key, or after its
first successful one. It prints the result of that commit."""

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

    def send_signal(current_moment):
        if is_due := bool(remaining_signals) and current_moment == moment:
            os.kill(os.getpid(), remaining_signals.pop())
        return is_due

    async def intercept(name, keywords, call):
        if not is_writing(keywords, key_fragment):
            return await call()
        was_signalled = send_signal("before")
        result = await call()
        # On a slow machine, a request can fail over to another writer, which fences this commit.
        if was_signalled or (result and send_signal("after")):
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
