"""The independent check against separate machines, to which you apply the faults.

1. `python -m benchmarks.independent_check.machines init DIRECTORY HOST...` writes a directory for each node.
2. Copy each one from DIRECTORY/cluster to its host, and run `splitrank node node.toml` there.
3. On another machine, `python -m benchmarks.independent_check.machines run DIRECTORY --seconds 600` records
   and checks. Meanwhile, cut power and links within the assumptions of docs/operator/guarantees.md, with no
   outage longer than a minute. Repair every fault before that time ends. All clocks must agree to 0.1 s.
"""

import argparse
import asyncio
import logging
import sys
import time
from functools import partial
from pathlib import Path

from benchmarks.independent_check.faults import RECOVERY_TIMEOUT_SECONDS, wait_for_health, wait_for_next
from benchmarks.independent_check.report import report_failures
from benchmarks.independent_check.traffic import Traffic, create_settings
from splitrank.cluster.launcher import LocalCluster

_MIN_PRINTED_OUTAGE_SECONDS = 4


async def _watch_outages(cluster, recorder, duration_seconds):
    """An outage lasts until an upload is acknowledged, and a version is then published."""
    end_time = time.time() + duration_seconds
    recorder.fault_edge_count += 1
    print(f"apply faults until Unix time {end_time:.0f}", flush=True)
    try:
        while (start := time.time()) < end_time:
            async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
                await wait_for_next(recorder.acknowledged)
                await wait_for_next(recorder.published)
            if (seconds := time.time() - start) > _MIN_PRINTED_OUTAGE_SECONDS:
                print(f"  outage of {seconds:.1f} s from Unix time {start:.0f}", flush=True)
        await asyncio.wait_for(wait_for_health(cluster, recorder), RECOVERY_TIMEOUT_SECONDS)
    except TimeoutError:
        recorder.history.stalls.append(f"no recovery from the outage at Unix time {start:.0f}")


async def _record_history(arguments):
    cluster, releases = LocalCluster(arguments.directory / "cluster"), map(Path.resolve, arguments.release)
    for node in cluster.nodes:
        node.config.data_directory.mkdir(exist_ok=True)  # Operator commands expect a node's own machine.
    traffic = Traffic(cluster, arguments.directory, arguments.seed, releases)
    return await traffic.record_history(partial(_watch_outages, cluster, traffic.recorder, arguments.seconds))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=("init", "run"))
    parser.add_argument("directory", type=Path)
    parser.add_argument("hosts", nargs="*")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument(
        "--release", type=Path, nargs="*", default=(), help="source of an earlier release's SDKs"
    )
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    if arguments.command == "init":
        LocalCluster.create(
            arguments.directory / "cluster",
            node_count=len(arguments.hosts),
            base_port=arguments.base_port,
            hosts=arguments.hosts,
            settings=create_settings(len(arguments.hosts), arguments.seed)
            | dict.fromkeys(("listen_host", "admin_listen_host"), "0.0.0.0"),
        )
    elif failures := report_failures(asyncio.run(_record_history(arguments))):
        sys.exit("\n    ".join([f"  FAILED; the history is in {arguments.directory}", *failures]))


if __name__ == "__main__":
    main()
