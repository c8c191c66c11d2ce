"""The requests a second that an idle cluster of three nodes sends to etcd, and the CPU time of its processes.

python -m benchmarks.store_traffic
"""

import asyncio
import tempfile
from collections import Counter
from pathlib import Path

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from fixtures.cluster import run_cluster
from splitrank.cluster.launcher import LocalCluster
from splitrank.membership.placement import get_client_url
from splitrank.runtime.tls import create_mutual_tls_context

_WINDOW_SECONDS = 30


async def fetch_counts(cluster: LocalCluster) -> Counter[str]:
    context, counts = create_mutual_tls_context(cluster.secret_files, is_server=False), Counter[str]()
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context)) as session:
        for node in cluster.store_nodes:
            async with session.get(f"{get_client_url(node.config.address, 0)}/metrics") as response:
                families = text_string_to_metric_families(await response.text())
            for sample in (sample for family in families for sample in family.samples):
                if sample.name == "grpc_server_started_total":
                    counts[sample.labels["grpc_method"]] += sample.value
                elif sample.name == "etcd_server_proposals_committed_total":
                    counts["Raft entries"] = sample.value
    for node in cluster.nodes:
        for process in node.list_processes():
            name = "etcd" if process.name() == "etcd" else process.cmdline()[-2]
            counts[f"CPU ms of {name}"] += round(1000 * sum(process.cpu_times()[:2]))
    return counts


async def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        async with run_cluster(
            Path(directory), node_count=3, settings={"gateway": {"tls_enabled": True}}
        ) as (cluster, _):
            await asyncio.sleep(15)
            start_counts = await fetch_counts(cluster)
            await asyncio.sleep(_WINDOW_SECONDS)
            for name, count in (await fetch_counts(cluster) - start_counts).items():
                print(f"{name}: {count / _WINDOW_SECONDS:.1f}")


if __name__ == "__main__":
    asyncio.run(main())
