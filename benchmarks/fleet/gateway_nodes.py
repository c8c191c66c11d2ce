"""Many idle gateway nodes on this host: the store nodes' load, a recall's delay, and restarts in an outage.

python -m benchmarks.fleet.gateway_nodes --gateways 64
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import aiohttp

from benchmarks.fleet.local import measure_utilizations
from benchmarks.serving.cluster import FIRST_ITEM_ID, create_items, describe_machine
from benchmarks.serving.history import CatalogChanger
from splitrank.admin.operator import Operator, open_operator
from splitrank.catalog.head import read_head
from splitrank.cluster.launcher import LocalCluster, LocalNode
from splitrank.protocol.messages import MIN_BLOCK_COUNT, SYNC_PATH, SyncRequest, SyncResponse
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import decode_response, encode_message
from splitrank.runtime.resources import get_available_cores

_WINDOW_SECONDS = 20
_SETTLING_SECONDS = 15
_RECALL_COUNT = 5
_RESTART_COUNT = 3
_POLL_SECONDS = 0.25
_TIMEOUT_SECONDS = 60.0
_MAX_STORE_CORES = 1.0
_MAX_RECALL_SECONDS = 2.0
_MAX_START_SECONDS = 10.0


class _Prober:
    def __init__(self, operator: Operator, session: aiohttp.ClientSession) -> None:
        self._operator = operator
        self._session = session
        self._device_numbers = itertools.count()

    async def fetch_revision(self, node: LocalNode) -> int:
        """Return the catalog revision that a new device gets, or 0 without an answer."""
        token = parse_token(self._operator.issue_token(f"device-{next(self._device_numbers)}"))
        request = encode_message(SyncRequest(token=token, max_block_count=MIN_BLOCK_COUNT))
        url = node.config.get_gateway_address(node.config.address).url + SYNC_PATH
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.post(url, data=request, ssl=False) as response:
                if response.ok:
                    return decode_response(await response.read(), SyncResponse).catalog_revision
        return 0

    async def measure_delay(self, nodes: Sequence[LocalNode], revision: int) -> float:
        """Return the seconds until each of `nodes` has answered with `revision`, up to _TIMEOUT_SECONDS."""

        async def wait_for_revision(node: LocalNode) -> None:
            while await self.fetch_revision(node) < revision:
                await asyncio.sleep(_POLL_SECONDS)

        start_time = time.monotonic()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*map(wait_for_revision, nodes)), _TIMEOUT_SECONDS)
        return round(time.monotonic() - start_time, 2)


async def _measure_cores(*groups: Sequence[LocalNode]) -> list[dict[str, float]]:
    """Return the busy cores of each group of nodes, by role and in all."""
    await asyncio.sleep(_SETTLING_SECONDS)
    results = []
    for group in await asyncio.gather(*(measure_utilizations(each, _WINDOW_SECONDS) for each in groups)):
        cores: Counter[str] = Counter()
        for utilization in group:
            cores.update(utilization | {"all": sum(utilization.values())})
        results.append({role: round(count, 3) for role, count in cores.items()})
    return results


async def _run_scenario(
    cluster: LocalCluster, operator: Operator, prober: _Prober, item_count: int
) -> dict[str, Any]:
    store_nodes, gateway_nodes = cluster.nodes[:3], cluster.nodes[3:]
    changes = asyncio.create_task(CatalogChanger(cluster.config, item_count, lambda _: {}).run())
    names = "store_cores", "survivor_cores", "gateway_cores"
    report: dict[str, Any] = dict(
        zip(names, await _measure_cores(store_nodes, store_nodes[:1], gateway_nodes), strict=True)
    )
    changes.cancel()
    report["recall_seconds"], report["start_seconds"] = [], []
    for index in range(_RECALL_COUNT):
        await asyncio.sleep(2.1)
        await operator.set_recalls([str(FIRST_ITEM_ID + index)], is_recalled=True)
        head = await read_head(operator.stores.control)
        assert head
        report["recall_seconds"].append(await prober.measure_delay(cluster.nodes, head.withdrawal_revision))
    await asyncio.sleep(2)
    for node in store_nodes[1:]:
        await node.kill()
    names = "survivor_cores_in_outage", "gateway_cores_in_outage"
    report |= zip(names, await _measure_cores(store_nodes[:1], gateway_nodes), strict=True)
    report["serving_in_outage"] = sum(
        map(bool, await asyncio.gather(*map(prober.fetch_revision, gateway_nodes)))
    )
    for node in [*gateway_nodes[:_RESTART_COUNT], store_nodes[0]]:
        await node.kill()
        await node.start()
        report["start_seconds"].append(await prober.measure_delay([node], head.withdrawal_revision))
    conditions = {
        "store_cores": report["store_cores"]["all"] <= _MAX_STORE_CORES,
        "recall": max(report["recall_seconds"]) <= _MAX_RECALL_SECONDS,
        "outage_load": report["survivor_cores_in_outage"]["all"] <= report["survivor_cores"]["all"],
        "outage_service": report["serving_in_outage"] == len(gateway_nodes),
        "start": max(report["start_seconds"]) <= _MAX_START_SECONDS,
    }
    return report | {"misses": [name for name, is_met in conditions.items() if not is_met]}


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", type=int, default=64, help="each takes about 300 MiB")
    parser.add_argument("--items", type=int, default=10_000)
    arguments, cores = parser.parse_args(), get_available_cores()
    print(describe_machine(), file=sys.stderr)
    settings = {"gateway": {"tls_enabled": True, "worker_count": 1}}
    store_cores = cores[: min(3, max(len(cores) // 4, 1))]
    gateway_cores = cores[len(store_cores) :] or cores
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster.create(Path(directory), node_count=3, settings=settings)
        for index, node in enumerate(cluster.nodes):
            node.cores = [store_cores[index % len(store_cores)]]
        async with cluster, open_operator(cluster.config) as operator, aiohttp.ClientSession() as session:
            await operator.import_catalog(create_items(arguments.items))
            for index in range(arguments.gateways):
                node = await cluster.add_gateway_node()
                node.cores = [gateway_cores[index % len(gateway_cores)]]
                await node.start()
                if (index + 1) % len(gateway_cores) == 0 or index + 1 == arguments.gateways:
                    await cluster.wait_until_ready()
            report = await _run_scenario(cluster, operator, _Prober(operator, session), arguments.items)
            await asyncio.gather(*(node.kill() for node in cluster.nodes))
    print(json.dumps(report))


if __name__ == "__main__":
    asyncio.run(main())
