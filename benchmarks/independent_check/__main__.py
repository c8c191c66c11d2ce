"""Check the promises on a history recorded under faults. See journal/independent-check.md.

python -m benchmarks.independent_check [--nodes 1 3 5] [--seed 1] [--release build/release-0.4.0/source]
"""

import argparse
import asyncio
import logging
import os
import re
import shutil
import sys
import tempfile
from functools import partial
from pathlib import Path
from random import Random
from unittest.mock import patch

from benchmarks.independent_check import disks, files, partitions
from benchmarks.independent_check.apps import HOST_NAMES
from benchmarks.independent_check.faults import Nemesis
from benchmarks.independent_check.operators import list_crashed_commands
from benchmarks.independent_check.report import report_failures
from benchmarks.independent_check.traffic import Traffic, create_settings
from benchmarks.independent_check.upgrades import Upgrade
from splitrank.cluster.launcher import LocalCluster


async def record_history(
    directory,
    node_count,
    seed,
    fault_pattern,
    client_count=160,
    releases=(),
    upgrade_name=None,
    *,
    resumed_disks=None,
    has_partitions=False,
    host_names=(),
    has_images=False,
    has_tls=False,
):
    """With `upgrade_name`, the nodes start on the first of `releases`."""
    random, settings = Random(seed), create_settings(node_count, seed)
    settings["gateway"]["tls_enabled"] = has_tls
    locations = [("", "")]
    if seed % 2 == 0 and not upgrade_name:
        locations = [("near", "a"), ("near", "b"), ("far", "c")]
    cluster = (disks.ImageCluster if has_images else LocalCluster).create(
        directory / "cluster", node_count=node_count, locations=locations, settings=settings
    )
    for node in cluster.nodes:
        if not upgrade_name:
            files.configure_small_files(node)
        if has_partitions:
            partitions.assign_group_id(node)
    traffic = Traffic(cluster, directory, seed, releases, client_count, host_names)
    nemesis = Nemesis(cluster, traffic.recorder, traffic.operators, directory, random, seed, resumed_disks)
    faults = [
        each
        for each in nemesis.list_faults(upgrade_name != "backup", has_partitions).items()
        if re.search(fault_pattern, each[0])
    ]
    faults = random.sample(faults, len(faults))
    if upgrade_name:
        upgrade = Upgrade(cluster, traffic, directory, releases[0])
        faults.insert(0, (f"{upgrade_name} upgrade", partial(upgrade.run, upgrade_name)))
    authority = str(cluster.secret_files.ca_certificate)
    trust = {"SSL_CERT_FILE": authority, "NODE_EXTRA_CA_CERTS": authority} if has_tls else {}
    try:
        with files.lower_limits(), patch.dict(os.environ, trust):
            async with cluster:
                return await traffic.record_history(partial(nemesis.run, faults))
    finally:
        await disks.unmount_images(directory)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", choices=(1, 3, 5), default=(1, 3, 5))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", default="", help="inject only the faults whose name matches this pattern")
    parser.add_argument(
        "--release", type=Path, nargs="*", default=(), help="source of an earlier release's SDKs"
    )
    parser.add_argument("--upgrade", choices=("rolling", "backup"), help="start the nodes on --release too")
    parser.add_argument("--resume", choices=("intact", "old"), help="use `store resume` on such disks")
    parser.add_argument("--partitions", action="store_true", help=partitions.__doc__)
    parser.add_argument("--images", action="store_true", help=disks.__doc__)
    parser.add_argument("--tls", action="store_true", help="serve devices over TLS")
    parser.add_argument("--hosts", nargs="+", choices=HOST_NAMES, default=(), help="add native apps")
    arguments = parser.parse_args()
    if arguments.upgrade and not arguments.release:
        parser.error("--upgrade requires --release")
    if arguments.resume and (1 in arguments.nodes or arguments.upgrade == "backup"):
        parser.error("--resume requires 3 or 5 nodes, and excludes --upgrade backup")
    logging.disable(logging.WARNING)
    failure_count, releases = 0, [each.resolve() for each in arguments.release]
    for node_count in arguments.nodes:
        directory = Path(tempfile.mkdtemp(prefix="splitrank-check-"))
        print(f"{node_count} nodes, seed {arguments.seed}, in {directory}", flush=True)
        history = asyncio.run(
            record_history(
                directory,
                node_count,
                arguments.seed,
                arguments.faults,
                releases=releases,
                upgrade_name=arguments.upgrade,
                resumed_disks=arguments.resume,
                has_partitions=arguments.partitions,
                host_names=arguments.hosts,
                has_images=arguments.images,
                has_tls=arguments.tls,
            )
        )
        if not (failures := report_failures(history) + list_crashed_commands(directory)):
            shutil.rmtree(directory)
        else:
            failure_count += 1
            print(f"  FAILED; the history and the nodes' logs are in {directory}", *failures, sep="\n    ")
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
